//! Checksums of rows in memory (R8).
//!
//! Replicas compare the results of commands, which say nothing about a row that was damaged after
//! its last use. So a row is checked before a query reads it, a command changes it, or a checkpoint
//! saves it. A mismatch stops the process. The disk holds nothing of the damage, so a restart cures it.

use meterline_protocol::AccountLeaf;

use crate::{Account, Pair, fold};

pub trait Checksummed: Sized {
    /// It differs whenever any one word does, and is zero for a default row.
    fn computed(&self) -> u64;

    fn stored(&self) -> u64;

    fn verified(&self) -> &Self {
        let is_sound = self.computed() == self.stored();
        assert!(is_sound, "a row does not match its checksum: check this replica's memory");
        self
    }
}

impl Checksummed for Pair {
    fn computed(&self) -> u64 {
        let (total, epoch) = (self.total.now().0, self.total.changed_in().0.into());
        let statement = [total, self.previous.0, epoch, u64::from_le_bytes(self.attempt.0)];
        let signature = self.signature.0.as_chunks().0.iter().copied().map(u64::from_le_bytes);
        statement.into_iter().chain(signature).fold(0, fold)
    }

    fn stored(&self) -> u64 {
        self.checksum
    }
}

impl Checksummed for Account {
    fn computed(&self) -> u64 {
        let AccountLeaf { deposited, spent, released } = self.leaf.now();
        [deposited.0, spent.0, released.0].into_iter().fold(0, fold)
    }

    fn stored(&self) -> u64 {
        self.checksum
    }
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use meterline_protocol::{
        AccountIndex, Amount, Epoch, Height, HubId, ProviderId, PublicKey, Signature,
        feed::{Cursor, Event, Page},
    };

    use crate::{Checked, Command, Escrow, Payment};

    const PAYER: AccountIndex = AccountIndex(0);
    const SHOP: ProviderId = ProviderId(0);
    const OTHER_SHOP: ProviderId = ProviderId(1);

    type Action = fn(&mut Escrow);

    fn follow(escrow: &mut Escrow, events: Vec<Event>) {
        let from = escrow.head.cursor;
        let to = Cursor { height: Height(from.height.0 + 1), offset: 0 };
        escrow.apply(&Command::Ledger(Page { from, to, events }));
    }

    fn pay(escrow: &mut Escrow, provider: ProviderId, total: u64) {
        let payment = Payment {
            account: PAYER,
            provider,
            total: Amount(total),
            attempt: total.into(),
            price: None,
            signature: Signature([7; 64]),
            stamp: Default::default(),
        };
        escrow.apply(&Command::Vouchers(vec![Checked::Signed(payment)]));
    }

    fn with_two_pairs() -> Escrow {
        let (mut escrow, key) = (Escrow::new(1), PublicKey([1; 32]));
        let deposit = Amount(1000);
        let opened =
            Event::AccountOpened { account: PAYER, owner: key, signer: key, deposit, pairs: 2 };
        let shops = [SHOP, OTHER_SHOP].map(|provider| Event::ProviderRegistered { provider, key });
        follow(&mut escrow, shops.into_iter().chain([opened]).collect());
        pay(&mut escrow, SHOP, 10);
        pay(&mut escrow, OTHER_SHOP, 20);
        escrow
    }

    fn read_pair(escrow: &mut Escrow) {
        escrow.newest(HubId(0), PAYER, SHOP);
    }

    fn save(escrow: &mut Escrow) {
        escrow.begin_checkpoint(false);
        while escrow.next_chunk().is_some() {}
    }

    fn set_total(escrow: &mut Escrow, total: u64, epoch: Epoch) {
        let tracked = &mut escrow.pairs.change_derived(0).total;
        tracked.set(Amount(total), (SHOP, PAYER), epoch, &mut escrow.changed_pairs);
    }

    fn index_entry(escrow: &mut Escrow) -> &mut (ProviderId, u32) {
        escrow.accounts.change_derived(0).pairs.iter_mut().find(|it| it.0 == SHOP).unwrap()
    }

    /// Each action must stop after the damage, and must not stop without it.
    #[track_caller]
    fn assert_stops(damage: Action, actions: &[Action]) {
        for (place, action) in actions.iter().enumerate() {
            action(&mut with_two_pairs());
            let mut escrow = with_two_pairs();
            damage(&mut escrow);
            let outcome = catch_unwind(AssertUnwindSafe(|| action(&mut escrow)));
            assert!(outcome.is_err(), "action {place} used the damaged row");
        }
    }

    #[test]
    fn a_damaged_pair_is_never_read_changed_or_saved() {
        let actions = [read_pair, |it: &mut Escrow| pay(it, SHOP, 100), save];
        assert_stops(|it| set_total(it, 10 ^ 32, it.head.epochs.open), &actions);
        assert_stops(|it| set_total(it, 10, it.head.epochs.open.next()), &actions);
        assert_stops(|it| it.pairs.change_derived(0).previous.0 ^= 1, &actions);
        assert_stops(|it| it.pairs.change_derived(0).attempt.0[7] ^= 128, &actions);
        assert_stops(|it| it.pairs.change_derived(0).signature.0[63] ^= 1, &actions);
    }

    #[test]
    fn a_damaged_index_never_yields_the_statement_of_another_pair() {
        assert_stops(|it| index_entry(it).1 ^= 1, &[read_pair]);
    }

    #[test]
    fn a_damaged_balance_is_never_read_changed_or_saved() {
        let damage = |escrow: &mut Escrow| {
            let tracked = &mut escrow.accounts.change_derived(0).leaf;
            let mut leaf = tracked.now();
            leaf.deposited.0 ^= 1 << 32;
            tracked.set(leaf, PAYER, escrow.head.epochs.open, &mut escrow.changed_accounts);
        };
        let deposit: Action =
            |it| follow(it, vec![Event::Deposited { account: PAYER, amount: Amount(1) }]);
        assert_stops(damage, &[|it| _ = it.balance(PAYER), |it| pay(it, SHOP, 100), deposit, save]);
    }

    #[test]
    #[ignore = "known bug: journal/bug-new-reads-of-state-without-a-checksum.md"]
    fn a_damaged_index_never_hides_a_pair() {
        let mut escrow = with_two_pairs();
        index_entry(&mut escrow).0.0 ^= 4;
        let read = catch_unwind(AssertUnwindSafe(|| escrow.newest(HubId(0), PAYER, SHOP)));
        assert!(!matches!(read, Ok(None)), "it said that the payer has never paid the provider");
    }
}
