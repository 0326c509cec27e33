//! A provider's exposure at one hub, and the cap on it (S5). This module does no I/O.
//!
//! Exposure is all that the provider has taken on the hub's receipts, as work or as credit, less
//! what it has earned in a root on the ledger. Both are running totals, so a hub gains nothing by
//! repeating or backdating a receipt, or by posting empty roots.

mod record;
mod takings;

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{Amount, Epoch};

pub use self::{
    record::{Checked, HubRecord},
    takings::Takings,
};

/// The default cap is never below 1,000.00.
pub const MIN_DEFAULT_CAP: Amount = Amount(1_000_000_000);
/// The default cap is the takings of this long a time.
const CAP_WINDOW_MS: u64 = 10 * 60 * 1000;
const SAMPLE_INTERVAL_MS: u64 = 10 * 1000;
/// No store takes more than this at one hub, whatever its cap. It keeps all sums far from overflow.
const MAX_LIMIT: Amount = Amount(1 << 55);

/// The provider's leaf in one root.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Earnings {
    pub epoch: Epoch,
    pub earned: Amount,
}

/// What the count allows the store, and what it says about the hub.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Allowance {
    /// The store's [`Takings::total`] may rise to this.
    pub limit: Amount,
    /// What the newest root pays for this count's payments.
    pub earned: Amount,
    pub cap: Amount,
    pub exposure: Amount,
    pub root: RootCheck,
}

/// How a root's sum for the provider compares with what it took up to that epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RootCheck {
    /// No root has been read yet.
    #[default]
    Unknown,
    /// The root's sum pays for all of it, so those receipts are no longer open.
    Covers(Epoch),
    /// It may not. The receipts must be compared with their pairs' leaves, one by one.
    Suspect(Epoch),
}

/// The count of a provider's exposure at one hub.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Count {
    pub newest: Option<Earnings>,
    /// What the provider had earned before this count began. It is set by the first root read.
    pub base: Option<Amount>,
    /// The epoch of that root.
    pub began: Option<Epoch>,
    /// The hub's newest root when the count was restarted. An older one cannot set the base, or all
    /// that was earned in between would become room.
    pub not_before: Epoch,
    /// If this count follows another in the same store, the part of the base that the old one can
    /// account for. The rest may be steps whose answers were lost.
    pub explained: Option<Amount>,
    /// Whether another store held the count after the old one. Its sales are not explained either.
    pub is_after_another: bool,
    /// The prices of the attempts that were open when this count began.
    pub undecided: Amount,
    /// The part of our own total that the base assumes its root to hold.
    pub assumed: Amount,
    /// The takings over time, by our own clock, oldest first.
    pub samples: VecDeque<Sample>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Sample {
    unix_ms: u64,
    taken: Amount,
}

impl Count {
    pub fn note_root(&mut self, root: Earnings, own: &Takings) {
        if self.newest.is_none_or(|newest| newest.epoch < root.epoch) {
            self.newest = Some(root);
        }
        if let (None, Some(root)) = (self.base, self.newest)
            && root.epoch >= self.not_before
        {
            self.assumed = own.due(root.epoch);
            self.base = Some(root.earned.saturating_sub(self.assumed));
            self.began = Some(root.epoch);
        }
    }

    /// The count that follows this one when its store is named anew. It starts at the root of
    /// `rooted`, or a later one. `undecided` is what the store's open attempts come to.
    pub fn successor(&self, rooted: Epoch, undecided: Amount, own: &Takings) -> Self {
        Self {
            not_before: rooted,
            explained: self.explained_base(own).or(self.explained),
            is_after_another: self.is_after_another && self.base.is_none(),
            undecided,
            ..Self::default()
        }
    }

    pub fn note_other_store(&mut self) {
        self.is_after_another = true;
    }

    /// What this count could not account for may still be owed, and late steps are in the takings.
    fn explained_base(&self, own: &Takings) -> Option<Amount> {
        self.base.map(|base| base.saturating_sub(self.late(own).max(self.unexplained(base))))
    }

    pub fn began(&self) -> Option<Epoch> {
        self.began
    }

    /// Samples the takings for the default cap, and forgets the samples that no longer bear on it.
    pub fn note_time(&mut self, unix_ms: u64, own: &Takings) {
        // If the clock has gone back, or this reading is late, no time counts as having passed.
        let back = self.samples.back().map_or(0, |last| last.unix_ms.saturating_sub(unix_ms));
        self.samples.retain(|sample| sample.unix_ms >= back);
        self.samples.iter_mut().for_each(|sample| sample.unix_ms -= back);
        if self.samples.back().is_none_or(|last| unix_ms - last.unix_ms >= SAMPLE_INTERVAL_MS) {
            self.samples.push_back(Sample { unix_ms, taken: own.total });
        }
        if let Some((start, _)) = self.window() {
            self.samples.retain(|sample| sample.unix_ms >= start.unix_ms);
        }
    }

    /// `cap` is `None` for the default.
    ///
    /// There is no room until a root has been read. That root could not show whether it pays for
    /// what we took before reading it, so a dishonest hub would keep that much besides the cap.
    pub fn allowance(&self, own: &Takings, cap: Option<Amount>) -> Allowance {
        let cap = cap.unwrap_or_else(|| self.default_cap());
        let limit = match self.base {
            Some(_) => self.earned().min(MAX_LIMIT) + cap.min(MAX_LIMIT),
            None => Amount::ZERO,
        };
        Allowance {
            limit: limit.min(MAX_LIMIT),
            earned: self
                .newest
                .and_then(|it| self.earned_for(it.earned, own))
                .unwrap_or_default()
                .min(MAX_LIMIT),
            cap,
            exposure: own.total.saturating_sub(self.earned()),
            root: self.check(own),
        }
    }

    /// The part of all earnings that is for this count's payments, unless no root has been read yet.
    ///
    /// That includes the payments that were under way when it began, although its base holds them.
    /// The cap makes no such allowance, because a dishonest hub could have it by backdating.
    pub fn earned_for(&self, earned: Amount, own: &Takings) -> Option<Amount> {
        let base = self.base?;
        let under_way = self.late(own).max(self.undecided.min(self.unexplained(base)));
        Some(earned.saturating_sub(base.saturating_sub(under_way)))
    }

    fn late(&self, own: &Takings) -> Amount {
        if own.began == self.began { own.late } else { Amount::ZERO }
    }

    fn unexplained(&self, base: Amount) -> Amount {
        let explained = self.explained.filter(|_| !self.is_after_another);
        explained.map_or(Amount::ZERO, |explained| base.saturating_sub(explained))
    }

    /// By how much a root falls short of what was taken up to its epoch.
    pub fn shortfall(&self, root: Earnings, own: &Takings) -> Amount {
        let earned = self.earned_for(root.earned, own).unwrap_or(root.earned);
        own.due(root.epoch).saturating_sub(earned)
    }

    /// What has been taken beyond a frozen root's earnings and the presented receipts.
    pub fn unpaid(&self, root: Earnings, presented: Amount, own: &Takings) -> Amount {
        let earned = self.earned_for(root.earned, own).unwrap_or(root.earned);
        own.total.saturating_sub(earned).saturating_sub(presented)
    }

    /// What the provider has earned since the count began.
    fn earned(&self) -> Amount {
        match (self.newest, self.base) {
            (Some(newest), Some(base)) => newest.earned.saturating_sub(base),
            _ => Amount::ZERO,
        }
    }

    /// The sums say nothing of the receipts from before the count began, which its base assumes to
    /// be in a root. Those must be compared with their leaves.
    fn check(&self, own: &Takings) -> RootCheck {
        let (Some(root), Some(base)) = (self.newest, self.base) else { return RootCheck::Unknown };
        let is_short = root.earned.saturating_sub(base) < own.due(root.epoch);
        if is_short || own.checked < self.assumed {
            RootCheck::Suspect(root.epoch)
        } else {
            RootCheck::Covers(root.epoch)
        }
    }

    /// The last ten minutes of takings that the newest root pays for. They are timed by our own
    /// clock, because the hub chooses when its roots land and what they say of the time.
    ///
    /// There is no ceiling, since any ceiling stops some steady provider. A dishonest hub can raise
    /// the cap only by first paying us that much, in earnest and within ten minutes.
    fn default_cap(&self) -> Amount {
        let earned = self.window().map_or(Amount::ZERO, |(start, end)| end.taken - start.taken);
        earned.max(MIN_DEFAULT_CAP)
    }

    fn window(&self) -> Option<(Sample, Sample)> {
        let earned = self.earned();
        let end = self.samples.iter().rfind(|sample| sample.taken <= earned)?;
        let start = self.samples.iter().find(|it| it.unix_ms + CAP_WINDOW_MS >= end.unix_ms)?;
        Some((*start, *end))
    }
}

pub fn sum(amounts: impl IntoIterator<Item = Amount>) -> Amount {
    Amount(amounts.into_iter().fold(0, |sum, amount| amount.0.saturating_add(sum)))
}

#[cfg(test)]
mod tests;
