//! What a keeper has in memory about one hub, and the decisions that it takes from that alone.
//!
//! It is as old as the last lookup, and a lookup that failed says nothing about the hub.

use std::time::Duration;

use meterline_protocol::{
    Amount, Epoch,
    ledger::{BLOCK_INTERVAL, HubInfo},
};
use tokio::time::Instant;

use crate::{
    exposure::{Allowance, Earnings, RootCheck, Takings},
    store::HubView,
};

/// How far a receipt's epoch may be ahead of the newest root. One epoch may be sealed and one
/// open, and two more allow for our view of the ledger being a little old.
const MAX_EPOCHS_AHEAD: u32 = 4;
/// A hub is followed closely once this fraction of its cap is in use. So roots that we have not read
/// never take up more room than that, which is 30 s of the default cap's ten minutes. It would be too
/// late to read them once the validators have gone.
const URGENT_FRACTION: u64 = 20;
/// A payment counts as under way for this long after it was offered. That is longer than a gateway
/// takes to try an unanswered one again.
const PAYMENT_LIFETIME: Duration = Duration::from_secs(60);

#[derive(Clone, Debug)]
pub struct Standing {
    /// The ledger's record of the hub, when we last looked.
    pub info: HubInfo,
    learned: Instant,
    /// Whether a lookup has gone unanswered since then.
    is_cut_off: bool,
    /// When a payment at this hub was last offered to us.
    offered: Option<Instant>,
    /// Our leaf in the newest root that we have read.
    pub earnings: Option<Earnings>,
    /// The allowance as of the last recount, and the store's takings at that time.
    pub allowance: Allowance,
    pub takings: Takings,
    /// [`Takings::total`] as of the last bare voucher.
    pub used: Amount,
    /// What our presented receipts had been paid, when a payment last wanted room at this frozen hub.
    pub presented: Amount,
    /// Whether there has been a recount since this process started.
    pub is_counted: bool,
    pub is_retired: bool,
    /// Whether the store may have receipts that only a root's sum has covered.
    pub has_covered: bool,
    /// The hub is to be looked up, because its turn has come or somebody is waiting for room.
    pub is_wanted: bool,
    /// Whether the ledger or all the validators left the last look unanswered.
    pub has_failed: bool,
}

impl Standing {
    pub fn new(info: HubInfo) -> Self {
        Self {
            info,
            learned: Instant::now(),
            is_cut_off: false,
            offered: None,
            earnings: None,
            allowance: Allowance::default(),
            takings: Takings::default(),
            presented: Amount::ZERO,
            used: Amount::ZERO,
            is_counted: false,
            is_retired: false,
            has_covered: false,
            is_wanted: false,
            has_failed: false,
        }
    }

    /// Takes newer news of the hub.
    pub fn learn(&mut self, info: HubInfo) {
        let progress =
            |info: &HubInfo| (info.frozen.is_some(), info.newest.map(|it| it.root.epoch));
        if progress(&info) < progress(&self.info) {
            return;
        }
        self.info = info;
        self.learned = Instant::now();
        self.is_cut_off = false;
    }

    /// Notes that the ledger did not answer. The hub is looked up again until it does.
    pub fn note_no_news(&mut self) {
        self.is_cut_off = true;
        self.want_news();
    }

    pub fn note_offer(&mut self) {
        self.offered = Some(Instant::now());
    }

    /// Whether a payment may be waiting for the hub's answer.
    pub fn expects_an_answer(&self) -> bool {
        let is_recent = self.offered.is_some_and(|offered| offered.elapsed() < PAYMENT_LIFETIME);
        is_recent && self.info.frozen.is_none()
    }

    /// The epoch of the hub's newest root.
    pub fn rooted(&self) -> Epoch {
        self.info.newest_epoch()
    }

    /// Whether we have yet to read our leaf in the newest root.
    pub fn is_behind(&self) -> bool {
        self.earnings.is_none_or(|earnings| earnings.epoch < self.rooted())
    }

    /// Whether a root that we have not read would matter too much to wait for the hub's turn.
    pub fn is_urgent(&self) -> bool {
        if self.info.frozen.is_some() {
            return self.is_behind();
        }
        self.room() == Amount::ZERO || self.exposure().0 > self.allowance.cap.0 / URGENT_FRACTION
    }

    /// Whether the store's receipts must be compared with their pairs' leaves.
    pub fn is_suspect(&self) -> bool {
        matches!(self.allowance.root, RootCheck::Suspect(_))
    }

    /// A receipt dated far ahead could not be held against any root until then. While we cannot see
    /// the ledger, the hub may have posted a root in every block, and the cap alone protects us.
    pub fn is_plausible(&self, epoch: Epoch) -> bool {
        let mut unseen = 0;
        if self.is_cut_off {
            unseen = self.learned.elapsed().div_duration_f64(BLOCK_INTERVAL) as u32;
        }
        epoch.0 <= self.rooted().0.saturating_add(MAX_EPOCHS_AHEAD).saturating_add(unseen)
    }

    /// What orders may raise the takings to. A retired hub will pay no more than it has.
    pub fn limit_for_orders(&self) -> Amount {
        let Allowance { limit, earned, .. } = self.allowance;
        let limit = if self.is_retired { earned } else { limit };
        limit.saturating_add(self.presented)
    }

    /// The largest step that fits under the cap just now.
    pub fn room(&self) -> Amount {
        self.allowance.limit.saturating_sub(self.used)
    }

    pub fn exposure(&self) -> Amount {
        self.allowance.exposure + self.used.saturating_sub(self.takings.total)
    }

    /// Takes what the store holds about the hub, at a recount.
    pub fn note_count(&mut self, view: &HubView) {
        self.earnings = self.earnings.max(view.record.count.newest);
        self.used = view.takings.total;
        self.takings = view.takings.clone();
        self.is_retired = view.record.is_retired;
        self.has_covered = view.record.has_covered();
        self.is_counted = true;
    }

    pub fn note_used(&mut self, used: Amount) {
        self.used = self.used.max(used);
    }

    pub fn want_news(&mut self) {
        self.is_wanted = true;
    }
}

#[cfg(test)]
mod tests {
    use borsh::BorshDeserialize;

    use super::*;

    #[test]
    fn a_hub_is_urgent_until_it_has_room_and_once_a_twentieth_of_its_cap_is_in_use() {
        let mut standing = Standing::new(HubInfo::deserialize(&mut &[0; 1024][..]).unwrap());
        standing.allowance.cap = Amount(2000);
        assert!(standing.is_urgent(), "a new count has no room before its first root");
        standing.allowance.limit = Amount(2000);
        for (used, is_urgent) in [(0, false), (100, false), (101, true), (1000, true)] {
            standing.note_used(Amount(used));
            assert_eq!(standing.is_urgent(), is_urgent, "{used}");
        }
    }
}
