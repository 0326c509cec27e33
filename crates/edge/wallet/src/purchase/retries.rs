//! Lets a retry take over a call that went unanswered, even in an earlier wallet with the same books.

use meterline_orders::CallId;

use super::Purchase;
use crate::{
    Entry, PaymentError, Request, SentCall, Units, amount, units,
    wallet::{Payee, Shared},
};

/// Each resumption has this many values of `seq` to itself, so the books need not follow each order.
const SEQS_PER_RESUMPTION: u32 = 1 << 20;

impl Shared {
    /// Whether a call is under way that has this request's name.
    pub(super) fn has_open_call(&self, request: &Request) -> bool {
        let name = request.fingerprint.map(|it| it.call);
        name.is_some() && self.calls.values().any(|it| it.fingerprint.map(|it| it.call) == name)
    }

    /// The call of which this request is a retry. If it has that call's name and other details, the
    /// earlier answer may not be its own, and a new call may be a second charge. So it is refused.
    pub(super) fn earlier_call(
        &self,
        request: &Request,
        payee: Payee,
    ) -> Result<Option<(u64, SentCall)>, PaymentError> {
        let named = request.fingerprint.and_then(|it| self.books.sent.named(it));
        let Some((call, sent)) = named.filter(|it| it.1.payee == payee) else { return Ok(None) };
        if sent.fingerprint != request.fingerprint {
            let message = "an earlier request had this Idempotency-Key and other headers: \
                send the same headers for a retry, or a new key for a new call";
            return Err(PaymentError::new("idempotency_key_reused", message));
        }
        if sent.resumptions == u8::MAX {
            let message = "the call with this Idempotency-Key has had 255 retries, and can have no \
                more: a new key makes a new call, which is charged";
            return Err(PaymentError::new("idempotency_key_reused", message));
        }
        Ok(Some((call, sent.clone())))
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

    /// Ends a call that was over before its retry came, if this is one. A key is charged once, so only a
    /// call that cost nothing may be made again.
    pub fn end_if_stale(&mut self) -> Result<bool, PaymentError> {
        let Some(held) = self.earlier_hold.filter(|_| self.is_gone) else { return Ok(false) };
        self.end_retry(held);
        if self.is_free || held == 0 {
            return Ok(true);
        }
        let message = "the call with this Idempotency-Key has been made, and its answer is not kept: \
            a new key makes a new call, which is charged";
        Err(PaymentError::new("idempotency_key_reused", message))
    }

    /// The provider will never answer the call. Its key stays in the books if it may have been charged.
    pub(super) fn record_gone(&mut self) {
        let call = self.number;
        let entry = match self.shared.books.sent.0.get(&call) {
            Some(sent) if sent.fingerprint.is_none() || sent.held == amount(0) => {
                Entry::Gone { call }
            }
            Some(sent) if !sent.has_ended => {
                Entry::Sent { call, sent: SentCall { has_ended: true, ..sent.clone() }.into() }
            }
            _ => return,
        };
        self.record(entry);
    }

    /// The retry has added nothing to what the call may have cost.
    pub(super) fn end_retry(&mut self, held: Units) {
        self.is_arriving = true;
        self.end(None, false);
        self.spenders_charge = Some((held, false));
        self.charge_spender();
    }
}
