//! The real hub's state machine and trees, as one replica.

use meterline_escrow::{
    Applied, Checked, Command, Escrow, PairTrees, Payment, PublicTrees, Sealed, Terms,
};
use meterline_model::settlement::{ACCOUNTS, Scenario, World};
use meterline_protocol::{
    LedgerId, Root, Submission, Voucher, feed::Page, hub::Answer, validator::PairChange,
};

use crate::translate::{HUB, Offer, account_id, account_leaf};

pub struct Hub {
    escrow: Escrow,
    pair_trees: PairTrees,
    public_trees: PublicTrees,
    sealed: Option<Sealed>,
}

impl Hub {
    pub fn new(scenario: &Scenario) -> Self {
        let mut escrow = Escrow::new(1);
        let mut terms = Terms { max_pairs: scenario.pair_limit.into(), ..Terms::default() };
        terms.limits.retry_horizon = 64;
        escrow.apply(&Command::Terms(terms));
        let pair_trees = PairTrees::shares(1).remove(0);
        Self { escrow, pair_trees, public_trees: PublicTrees::default(), sealed: None }
    }

    pub fn read(&mut self, page: Page) {
        self.escrow.apply(&Command::Ledger(page));
    }

    /// Returns whether the voucher gets a receipt.
    pub fn pay(&mut self, voucher: Voucher) -> bool {
        let submission = Submission { voucher, attempt: voucher.total.0.into(), price: None };
        let command = Command::Vouchers(vec![Checked::Signed(Payment::from(&submission))]);
        let Applied::Answers(verdicts) = self.escrow.apply(&command) else {
            panic!("a voucher got no answer");
        };
        matches!(verdicts.answers[0], Answer::Receipted(_))
    }

    pub fn seal(&mut self, ledger: LedgerId) -> Root {
        let command = Command::Seal { epoch: self.escrow.head().epochs.open, at_ms: 0 };
        let Applied::Sealed(sealed) = self.escrow.apply(&command) else {
            panic!("the hub refused to seal");
        };
        let providers = self.pair_trees.seal(&sealed);
        let root = self.public_trees.seal(ledger, HUB, &sealed, &providers);
        self.escrow.apply(&Command::Computed { replica: 0, root });
        self.sealed = Some(*sealed);
        root
    }

    /// The leaves that the newest seal changed, each pair with the voucher that the hub has now.
    pub fn offer(&self) -> Offer {
        let sealed = self.sealed.as_ref().expect("the hub has sealed");
        let mut accounts = Vec::from_iter(sealed.accounts.iter());
        accounts.sort_by_key(|(account, _)| *account);
        let changed = Vec::from_iter(sealed.pairs_by_account().flatten());
        let vouchers = self.escrow.newest_vouchers(&changed).expect("every pair has a voucher");
        let change = |((account, provider, total), (signed_total, signature))| PairChange {
            account,
            provider,
            total,
            signed_total,
            signature,
        };
        Offer { accounts, pairs: changed.into_iter().zip(vouchers).map(change).collect() }
    }

    pub fn assert_agrees(&self, world: &World) {
        let head = self.escrow.head();
        assert_eq!(head.frozen || head.foreign_root.is_some(), world.hub.is_stopped);
        for account in ACCOUNTS {
            let leaf = self.escrow.balance(account_id(account).index).unwrap_or_default();
            assert_eq!(leaf, account_leaf(world.hub.leaves.accounts[account]));
        }
    }
}
