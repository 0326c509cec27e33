//! Checks the changed leaves of an offered root as they arrive. It keeps no voucher.

use std::{collections::BTreeMap, sync::Arc};

use meterline_protocol::{
    AccountIndex, AccountLeaf, Amount, ProviderId, Root,
    validator::{FalseRoot, RootHeader},
};

use crate::{
    CheckedPairs, Snapshot, TreeBuilder, VoucherChecker, accounts::AccountChange, feed::Movement,
};

/// Add the offer's frames in the order in which they were sent, hash the pairs through
/// [`Self::trees`], and then [`Self::finish`].
pub struct OfferCheck {
    checker: Arc<VoucherChecker>,
    trees: TreeBuilder,
    /// All that was deposited up to the root's `seen`.
    deposited: u128,
    /// Every account that the hub or the ledger says has changed.
    accounts: BTreeMap<AccountIndex, AccountChange>,
    last_account: Option<AccountIndex>,
    last_pair: Option<(AccountIndex, ProviderId)>,
    pairs_sent: u64,
}

impl OfferCheck {
    pub(crate) fn new(
        checker: VoucherChecker,
        deposited: u128,
        movements: Vec<(AccountIndex, Movement)>,
    ) -> Self {
        let mut accounts = BTreeMap::<_, AccountChange>::new();
        for (account, movement) in movements {
            accounts.entry(account).or_default().movements.push(movement);
        }
        Self {
            trees: TreeBuilder::new(&checker.base, checker.bounds),
            checker: Arc::new(checker),
            deposited,
            accounts,
            last_account: None,
            last_pair: None,
            pairs_sent: 0,
        }
    }

    /// The leaves of the root that the offered one continues.
    pub fn base(&self) -> Arc<Snapshot> {
        self.checker.base.clone()
    }

    pub fn checker(&self) -> Arc<VoucherChecker> {
        self.checker.clone()
    }

    pub fn trees(&mut self) -> &mut TreeBuilder {
        &mut self.trees
    }

    pub fn add_accounts(&mut self, frame: &[(AccountIndex, AccountLeaf)]) -> Result<(), FalseRoot> {
        for &(account, leaf) in frame {
            if Some(account) <= self.last_account {
                return Err(FalseRoot::Malformed);
            }
            self.last_account = Some(account);
            self.checker.bounds.check_account(account)?;
            self.accounts.entry(account).or_default().offered = Some(leaf);
        }
        Ok(())
    }

    pub fn add_pairs(&mut self, frame: CheckedPairs) -> Result<(), FalseRoot> {
        let Some([first, last]) = frame.span else { return Ok(()) };
        // A pair that came twice would have its rise counted twice.
        if Some(first) <= self.last_pair {
            return Err(FalseRoot::Malformed);
        }
        self.last_pair = Some(last);
        self.pairs_sent += frame.count;
        self.checker.bounds.check_pair_count(self.pairs_sent)?;
        for run in frame.risen.chunk_by(|a, b| a.account == b.account) {
            let change = self.accounts.entry(run[0].account).or_default();
            for pair in run {
                change.rise += u128::from(pair.rise.0);
                self.trees.add_pair(pair.provider, pair.account, pair.total);
            }
        }
        Ok(())
    }

    /// Checks that `root` has the header under which the leaves are checked, and the right sum.
    pub(crate) fn check_root(&self, root: &Root) -> Result<(), FalseRoot> {
        if RootHeader::from(root) != self.checker.header {
            return Err(FalseRoot::WrongHeader);
        }
        if root.sum().map(|sum| u128::from(sum.0)) != Some(self.deposited) {
            let expected = u64::try_from(self.deposited).map_or(Amount::MAX, Amount);
            return Err(FalseRoot::WrongSum { expected });
        }
        Ok(())
    }

    /// Checks every changed account, and then that the trees give `root`.
    pub fn finish(mut self, root: Root) -> Result<Snapshot, FalseRoot> {
        self.check_root(&root)?;
        for (account, change) in self.accounts {
            let old = self.checker.base.accounts.get(account.0).copied().unwrap_or_default();
            self.trees.add_account(account, change.check(account, old)?);
        }
        self.trees.finish(root)
    }
}
