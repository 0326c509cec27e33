//! Checks one frame of an offer's pairs. Frames are independent, so any thread may check any.

use std::sync::Arc;

use meterline_protocol::{
    AccountId, AccountIndex, Amount, ProviderId, PublicKey, Voucher,
    validator::{FalseRoot, PairChange, PairChanges, RootHeader},
};
use meterline_sumtree::Tree;
use meterline_verify::{Check, Key, Verifier};

use crate::{Snapshot, builder::Bounds};

/// Batch verification has a fixed cost, and fewer signatures than this are cheaper to check singly.
const SMALLEST_BATCH: usize = 64;
/// How many signatures are checked singly at a time. Their key tables, of 6.6 KB each, are then dropped.
const SINGLY: usize = 256;

/// All that is needed to check the pairs of one offered root.
pub struct VoucherChecker {
    pub(crate) header: RootHeader,
    /// The leaves of the root before.
    pub(crate) base: Arc<Snapshot>,
    pub(crate) signers: Arc<Vec<PublicKey>>,
    pub(crate) bounds: Bounds,
}

/// A frame whose pairs all exist, have not fallen, and are covered by their payers' vouchers.
pub struct CheckedPairs {
    /// The frame's first and last pair, unless it is empty.
    pub(crate) span: Option<[(AccountIndex, ProviderId); 2]>,
    pub(crate) count: u64,
    pub(crate) risen: Vec<RisenPair>,
}

pub(crate) struct RisenPair {
    pub account: AccountIndex,
    pub provider: ProviderId,
    pub total: Amount,
    pub rise: Amount,
}

impl VoucherChecker {
    pub fn check(&self, frame: &PairChanges) -> Result<CheckedPairs, FalseRoot> {
        let changes = frame.unpack().or(Err(FalseRoot::Malformed))?;
        let mut risen = Vec::with_capacity(changes.len());
        let mut vouchers = Vec::with_capacity(changes.len());
        let no_pairs = Tree::new();
        let old_pairs = |provider| self.base.pairs_of(provider).unwrap_or(&no_pairs);
        let old = Tree::get_each(changes.iter().map(|it| (old_pairs(it.provider), it.account.0)));
        let old_totals =
            Vec::from_iter(old.iter().map(|it| it.map_or(Amount::ZERO, |it| it.total)));
        for (change, old) in changes.iter().zip(old_totals) {
            let &PairChange { account, provider, total, .. } = change;
            self.bounds.check_pair(account, provider)?;
            let rise = total.checked_sub(old).ok_or(FalseRoot::PairFell { account, provider })?;
            // A restarted hub sends unchanged pairs too, and they need no voucher.
            if rise > Amount::ZERO {
                risen.push(RisenPair { account, provider, total, rise });
                vouchers.push(change);
            }
        }
        self.verify(&vouchers)?;
        let key = |change: &PairChange| (change.account, change.provider);
        let span = changes.first().zip(changes.last()).map(|(first, last)| [key(first), key(last)]);
        Ok(CheckedPairs { span, count: changes.len() as u64, risen })
    }

    /// Verifies by ZIP-215, exactly as the hub did. A stricter rule would refuse honest roots.
    ///
    /// One equation settles a frame of good vouchers. Only single checks ever refuse one.
    fn verify(&self, vouchers: &[&PairChange]) -> Result<(), FalseRoot> {
        if vouchers.len() >= SMALLEST_BATCH
            && self.with_checks(vouchers, |checks| Verifier::new().all_hold(checks))
        {
            return Ok(());
        }
        for some in vouchers.chunks(SINGLY) {
            let mut verdicts = Vec::new();
            self.with_checks(some, |checks| {
                Verifier::new().verify(checks, &mut verdicts);
            });
            if let Some(place) = verdicts.iter().position(|is_valid| !is_valid) {
                let &PairChange { account, provider, .. } = some[place];
                return Err(FalseRoot::BadVoucher { account, provider });
            }
        }
        Ok(())
    }

    /// Calls `verify` with a check for each voucher. The checks borrow keys that last only that long.
    fn with_checks<T>(&self, vouchers: &[&PairChange], verify: impl FnOnce(&[Check]) -> T) -> T {
        let by_account = || vouchers.chunk_by(|a, b| a.account == b.account);
        let signer = |run: &[&PairChange]| &self.signers[run[0].account.0 as usize];
        let keys: Vec<Key> = by_account().map(|run| Key::registered(&signer(run).0)).collect();
        let key_of_each =
            by_account().zip(&keys).flat_map(|(run, key)| run.iter().map(move |_| key));
        let messages: Vec<_> = vouchers.iter().map(|change| self.message(change)).collect();
        let checks: Vec<Check> = (vouchers.iter().zip(&messages).zip(key_of_each))
            .map(|((change, message), key)| Check { key, message, signature: &change.signature.0 })
            .collect();
        verify(&checks)
    }

    fn message(&self, change: &PairChange) -> [u8; 31] {
        let account = AccountId { hub: self.header.hub, index: change.account };
        Voucher::message(self.header.ledger, account, change.provider, change.signed_total)
    }
}
