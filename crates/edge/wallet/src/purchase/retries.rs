//! Lets a retry take over a call that went unanswered, even in an earlier wallet with the same books.

use meterline_orders::CallId;

use super::Purchase;
use crate::{
    Entry, Request, SentCall, Units, amount, units,
    wallet::{Payee, Shared},
};

/// Each resumption has this many values of `seq` to itself, so the books need not follow each order.
const SEQS_PER_RESUMPTION: u32 = 1 << 20;

impl Shared {
    /// The oldest call of which this request is a retry.
    pub(super) fn earlier_call(&self, request: &Request, payee: Payee) -> Option<(u64, SentCall)> {
        let (call, sent) = self.books.sent.named(request.fingerprint?)?;
        (sent.payee == payee && sent.resumptions < u8::MAX).then(|| (call, sent.clone()))
    }
}

impl Purchase<'_> {
    /// The call keeps its id and its hold on its spender's budget.
    pub(super) fn resume(&mut self, mut sent: SentCall) {
        sent.resumptions += 1;
        (self.id, self.day, self.highest_limit) = (sent.id, sent.day, units(sent.held));
        self.seq = u32::from(sent.resumptions) * SEQS_PER_RESUMPTION;
        (self.is_resumed, self.is_in_doubt) = (true, true);
        self.earlier_hold = Some(units(sent.held));
        self.holds().all += units(sent.held);
        self.site_mut().note_ended(&[sent.id]);
        self.record(Entry::Sent { call: self.number, sent: sent.into() });
    }

    /// Puts the call's id in the books, before an order with it leaves.
    pub(super) fn record_id(&mut self) {
        let call = self.number;
        if self.has_ended || self.shared.books.sent.0.get(&call).is_some_and(|it| it.id == self.id)
        {
            return;
        }
        let sent = SentCall {
            id: self.id,
            payee: self.terms.payee(),
            origin: self.origin.clone(),
            spender: self.spender.name.clone(),
            day: self.day,
            held: amount(self.highest_limit),
            fingerprint: self.fingerprint,
            resumptions: 0,
            has_ended: false,
        };
        self.record(Entry::Sent { call, sent: sent.into() });
    }

    pub(super) fn note_ended(&mut self, ended: &[CallId]) {
        self.site_mut().note_ended(ended);
        for id in ended {
            let is_it = |it: &SentCall| it.id == *id && it.origin == self.origin && !it.has_ended;
            if let Some((&call, sent)) = self.shared.books.sent.0.iter().find(|it| is_it(it.1)) {
                let sent = SentCall { has_ended: true, ..sent.clone() }.into();
                self.record(Entry::Sent { call, sent });
            }
        }
    }

    /// Ends a call that was over before its retry came, if this is one.
    pub fn end_if_stale(&mut self) -> bool {
        let Some(held) = self.earlier_hold.filter(|_| self.is_gone) else { return false };
        self.end_retry(held);
        true
    }

    /// The retry has added nothing to what the call may have cost.
    pub(super) fn end_retry(&mut self, held: Units) {
        self.is_arriving = true;
        self.end(None, false);
        self.spenders_charge = Some((held, false));
        self.charge_spender();
    }
}
