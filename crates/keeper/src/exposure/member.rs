//! What the holder of a count knows of one member.

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{Amount, Epoch};

use super::{Report, Takings};

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Member {
    /// Its newest report.
    pub takings: Takings,
    /// The part of its total that was in a root before it joined.
    pub before: Amount,
    /// Its [limit](super::Allowance::limit), which never falls.
    pub limit: Amount,
    /// It has stopped, and has left its tally with the holder.
    pub has_left: bool,
    /// Whether it had open attempts when it last left. A root may pay for those.
    pub left_attempts: bool,
    /// The [`Report::restored`] of the copy of its store that has the allowance.
    pub restored: u64,
    /// The highest total that this copy has reported, or the files from which it was adopted.
    pub reported: Amount,
    /// The part of the limit that earlier copies had in hand. They may have spent it without
    /// reporting that, or may yet do so, and so it stays reserved.
    pub forfeited: Amount,
    /// The part of that which is unspent on the provider's word, since it adopted those copies' files.
    pub vouched: Amount,
    /// Its [`Takings::attempt_fence`].
    pub attempt_fence: Option<Epoch>,
}

impl Member {
    pub fn hear(&mut self, report: &Takings) {
        let set_aside = self.takings.set_aside.max(report.set_aside);
        if report.total >= self.takings.total {
            self.takings = report.clone();
        }
        self.takings.set_aside = set_aside;
        self.limit = self.limit.max(self.takings.used());
    }

    /// A backup from before this count may have taken more by then than the copy that joined it.
    pub fn note_earlier_takings(&mut self, total: Amount) {
        let earlier = total.saturating_sub(self.takings.total);
        self.before += earlier;
        self.limit += earlier;
    }

    /// Gives the allowance to the copy that sent `report`, which has been heard. `is_newest` says that
    /// this copy was behind no earlier report.
    pub fn replace_copy(&mut self, report: &Report, is_newest: bool) {
        if report.adopted_from != Some(self.restored) {
            self.reported = Amount::ZERO;
        } else if is_newest {
            self.vouched += self.unused();
        }
        self.restored = report.restored;
        self.forfeited = self.limit - self.takings.used();
        self.vouched = self.vouched.min(self.forfeited);
    }

    /// The allowance that the copy in use has in hand.
    pub fn unused(&self) -> Amount {
        self.limit.saturating_sub(self.takings.used() + self.forfeited)
    }

    /// The most that it can have taken since it joined.
    pub fn held(&self) -> Amount {
        self.limit.saturating_sub(self.takings.set_aside + self.before)
    }
}
