//! A hub's rules of money.

use meterline_escrow::{Checked, Command, Escrow, Limits, Terms};
use meterline_protocol::{
    AccountIndex, Amount, Height, ProviderId, PublicKey,
    feed::{Cursor, Event, Page},
};

use crate::Dice;

/// Returns the number of receipts.
pub fn run(input: &[u8]) -> u64 {
    let (mut escrow, mut dice) = (escrow(), Dice::new(input, 0));
    while dice.has_input() {
        let batch = (0..=dice.below(4)).map(|_| Checked::Signed(dice.value()));
        escrow.apply(&Command::Vouchers(batch.collect()));
        check_balances(&escrow);
    }
    escrow.head().receipts
}

/// Three providers and three accounts, one of which holds nearly all the money there can be.
pub fn escrow() -> Escrow {
    let (mut escrow, key) = (Escrow::new(1), PublicKey([1; 32]));
    let limits = Limits { retry_horizon: 8 };
    escrow.apply(&Command::Terms(Terms { limits, lease_ms: 1, max_pairs: 9, ..Terms::default() }));
    let providers = (0..3).map(|id| Event::ProviderRegistered { provider: ProviderId(id), key });
    let accounts = (0..).zip([0, 300, u64::MAX - 300]).map(|(index, deposit)| {
        let (account, deposit) = (AccountIndex(index), Amount(deposit));
        Event::AccountOpened { account, owner: key, signer: key, deposit, pairs: 3 }
    });
    let (from, to) = (Cursor::default(), Cursor { height: Height(1), offset: 0 });
    escrow.apply(&Command::Ledger(Page { from, to, events: providers.chain(accounts).collect() }));
    escrow
}

/// Each account has spent the sum of its totals, and no more than its deposit.
pub fn check_balances(escrow: &Escrow) {
    for account in (0..3).map(AccountIndex) {
        let newest = |id| escrow.newest(account, ProviderId(id))?.read(Default::default()).ok();
        let totals: Amount = (0..3).filter_map(newest).map(|(voucher, _)| voucher.total).sum();
        let leaf = escrow.balance(account).unwrap();
        assert!(totals == leaf.spent && totals <= leaf.deposited, "{leaf:?}");
    }
}
