//! Pledges, which bound the work that a payer can have unpaid. They cost it time, and never money.
//!
//! Where a payer could have caused a free ending, some of its credit is pledged. Charges use that credit
//! first, and what is left is free again after a day. If the credit cannot cover a pledge, the payer
//! starts no call until it has paid the rest in, or that day is over.

use meterline_protocol::Amount;

use super::Transaction;
use crate::{Balance, CallId, PLEDGE_MS, State};

impl Transaction<'_> {
    /// Pledged credit is used first. Returns how much of `amount` it makes up.
    pub(super) fn take_pledged(&mut self, amount: Amount) -> Amount {
        let part = self.rows.balance.pledged.min(amount);
        self.rows.balance.pledged -= part;
        part
    }

    /// Pledges as much of `amount` as there is credit, and starts the day again.
    pub(super) fn pledge(&mut self, amount: Amount) {
        let balance = &mut self.rows.balance;
        balance.pledged = (balance.pledged + amount).min(balance.unspent);
        if amount > Amount::ZERO {
            balance.pledged_s = (self.context.now_ms / 1000) as u32;
        }
    }

    /// As [`Self::pledge`], but what the credit does not cover is still asked for.
    pub(super) fn demand_pledge(&mut self, amount: Amount) {
        if amount > Amount::ZERO {
            let balance = &mut self.rows.balance;
            balance.unbacked = balance.unbacked.saturating_add(amount);
            balance.pledged_s = (self.context.now_ms / 1000) as u32;
            self.back_pledge();
        }
    }

    /// Pledges credit that another copy of the store may have sold or refunded. No time ends that.
    pub(super) fn doubt(&mut self, amount: Amount) {
        self.pledge(amount);
        let balance = &mut self.rows.balance;
        balance.doubted = (balance.doubted + amount).min(balance.unspent);
    }

    /// A call is about to take `amount`. What that has of due calls' funds answers for their work, so it
    /// is taken as pledged credit, and comes back as such. A due call's own charge never comes back free.
    pub(super) fn pledge_pooled(&mut self, id: CallId, amount: Amount) {
        let Balance { unspent, held, due, .. } = self.rows.balance;
        let pooled = amount.saturating_sub((unspent - held).saturating_sub(due));
        if pooled > Amount::ZERO && !matches!(self.state(id), State::Due { .. }) {
            self.pledge(pooled);
        }
    }

    pub(super) fn back_pledge(&mut self) {
        let Balance { unspent, held, due, pledged, unbacked, .. } = &mut self.rows.balance;
        let room = [*held, *due, *pledged].into_iter().fold(*unspent, Amount::saturating_sub);
        let backed = room.min(*unbacked);
        (*pledged, *unbacked) = (*pledged + backed, *unbacked - backed);
    }

    pub(super) fn end_old_pledge(&mut self) {
        let balance = &mut self.rows.balance;
        if u64::from(balance.pledged_s) * 1000 + PLEDGE_MS <= self.context.now_ms {
            balance.pledged = balance.pledged.min(balance.doubted);
            balance.unbacked = Amount::ZERO;
        }
    }
}
