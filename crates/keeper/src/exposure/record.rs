//! A store's record of one hub: its count, and which receipts it must still keep.

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{Amount, Epoch};

use super::{Count, Takings};

/// What a store knows about one hub, besides its [`Takings`].
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HubRecord {
    pub count: Count,
    /// A fencing token, without which the count is not restarted. It is drawn while the store has no
    /// name, and revoked before the named store takes anything.
    pub restart_token: Option<u64>,
    /// The root of this epoch holds the receipts of its epoch or earlier that the log had before
    /// the record `checked_log_end`.
    pub checked_epoch: Epoch,
    pub checked_log_end: u64,
    /// The same for the receipts that were compared with their pairs' leaves. The other checked ones
    /// are only *covered*: a root's sum pays for them, or else for as many steps that nobody took.
    pub compared_epoch: Epoch,
    pub compared_log_end: u64,
    /// The hub is frozen and has paid all that it ever will, so it needs no more attention.
    pub is_retired: bool,
    /// What it had left unpaid then. The receipts that showed it are dropped.
    pub lost: Amount,
}

impl HubRecord {
    /// Whether a receipt is open: no root is known to hold it.
    pub fn needs_receipt(&self, epoch: Epoch, log_id: u64) -> bool {
        let is_checked = epoch <= self.checked_epoch && log_id < self.checked_log_end;
        !is_checked && !self.is_retired
    }

    /// Whether a receipt is covered. Each pair's highest such receipt is kept as evidence.
    pub fn is_covered(&self, epoch: Epoch, log_id: u64) -> bool {
        let is_compared = epoch <= self.compared_epoch && log_id < self.compared_log_end;
        !self.needs_receipt(epoch, log_id) && !is_compared && !self.is_retired
    }

    /// Whether any receipt may be covered.
    pub fn has_covered(&self) -> bool {
        self.compared_epoch < self.checked_epoch || self.compared_log_end < self.checked_log_end
    }

    /// Notes that the hub has paid all that it ever will. The count stays, because an instance that
    /// was away may yet have to recover a payment.
    pub fn retire(&mut self, takings: &mut Takings, lost: Amount) {
        self.is_retired = true;
        self.lost = self.lost.max(lost);
        self.count.samples.clear();
        takings.checked = takings.total;
    }

    /// Notes that a root was found to hold the receipts that it should.
    pub fn note_checked(&mut self, takings: &mut Takings, check: Checked) {
        let is_news = check.epoch > self.checked_epoch || check.due > takings.checked;
        if is_news && check.epoch >= self.checked_epoch && check.log_end >= self.checked_log_end {
            self.checked_epoch = check.epoch;
            self.checked_log_end = check.log_end;
            takings.checked = takings.checked.max(check.due);
            takings.by_epoch.retain(|&epoch, _| epoch > check.epoch);
        }
    }

    /// As [`Self::note_checked`], for a check that compared each receipt with its pair's leaf.
    pub fn note_compared(&mut self, takings: &mut Takings, check: Checked) {
        self.note_checked(takings, check);
        if check.epoch >= self.compared_epoch && check.log_end >= self.compared_log_end {
            (self.compared_epoch, self.compared_log_end) = (check.epoch, check.log_end);
        }
    }
}

/// The extent of one check of a store's receipts against a root.
#[derive(Clone, Copy, Debug)]
pub struct Checked {
    pub epoch: Epoch,
    /// The end of the log, and [`Takings::due`], when the check began.
    pub log_end: u64,
    pub due: Amount,
}
