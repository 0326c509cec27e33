//! Takes in what became of an order and of a call, and tells the environment of each payment.

use meterline_protocol::{LedgerId, Voucher};

use super::{Purchase, SHARED_FOR_CALLS};
use crate::{
    Entry, Lost, Payment, Status, Target, Units, amount,
    call_state::Sent,
    messages::{Report, Settlement},
    transport::Reply,
    units,
};

/// What was in doubt before an order left, and is so again if that order is known to have done nothing.
pub struct Doubts {
    is_in_doubt: bool,
    untold: Option<Sent>,
}

/// Who has signed the total that a server reports.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Author {
    Unproven,
    /// It has the wallet's key.
    AnotherWallet,
    /// It has the mark of the wallet's books too.
    TheseBooks,
}

impl Purchase<'_> {
    /// An order is in doubt from before it leaves, since the caller may give up at any time.
    pub fn note_sending(&mut self, order: Sent) -> Doubts {
        if self.untold.is_some_and(|untold| untold.total != order.total) {
            self.tell_unknown();
        }
        let before = Doubts { is_in_doubt: self.is_in_doubt, untold: self.untold };
        self.is_in_doubt = true;
        self.untold.get_or_insert(order);
        before
    }

    /// The voucher that would prove a reported total, if that total is news and is not the order's.
    pub fn unproven(&self, order: Sent, report: &Report) -> Option<(Voucher, LedgerId)> {
        let is_news = report.total > self.pair().settled && report.total != order.total;
        is_news.then_some((self.voucher(report.total, report.signature?), self.terms.ledger))
    }

    pub fn note_reply<B>(
        &mut self,
        (order, before): (Sent, Doubts),
        target: Target,
        reply: &Reply<B>,
        author: Author,
    ) {
        let code = reply.code();
        // A store can fail between a payment and its record.
        let is_busy = code == Some("meterline_busy");
        let may_have_acted = reply.is_undecided(target) && !is_busy;
        if matches!(reply.response, Err(Lost::Unsent(_))) || !may_have_acted {
            self.is_in_doubt = before.is_in_doubt;
            if !is_busy {
                self.untold = before.untold;
            }
        } else {
            self.earlier_hold = None;
        }
        self.note_closing(reply);
        let Some(settlement) = &reply.settlement else { return };
        self.hear(order, settlement, author);
        self.earlier_hold = self.earlier_hold.filter(|_| code.is_some());
        self.time_to_pay = self.time_to_pay.max(settlement.time_to_pay);
        self.has_begun |= matches!(code, None | Some("meterline_running"));
        self.is_in_doubt &= code.is_some();
        self.may_be_recorded |= is_busy;
        // A server repeats a receipt to its call's later orders, in case the reply was lost.
        let is_news = self.untold.unwrap_or(order).amount > 0;
        // It tells nothing yet of a voucher that the total has reached: another's receipt may cover that.
        if let Some(paid) = settlement.paid.filter(|_| is_news) {
            self.untold = None;
            self.tell(paid, Status::Paid);
        } else if self.untold.is_none() && self.pair().settled < order.total {
            // These speak only of the call. Its voucher may still be waiting at the hub.
            let is_open = matches!(code, None | Some("meterline_closed" | "meterline_running"));
            self.tell(order.amount, if is_open { Status::Unknown } else { Status::Refused });
        }
    }

    pub fn note_closing<B>(&mut self, reply: &Reply<B>) {
        self.is_free = reply.code() == Some("meterline_closed") && !reply.may_be_cancelled();
        self.is_gone = matches!(reply.code(), Some("meterline_closed" | "meterline_expired"));
    }

    pub fn charge_spender(&mut self) {
        match self.spenders_charge.take() {
            Some((_, false)) if self.is_free => self.release(0, true),
            Some((charge, is_known)) => self.release(charge, is_known),
            None => {}
        }
    }

    fn hear(&mut self, order: Sent, settlement: &Settlement, author: Author) {
        if let Some(now_ms) = settlement.now_ms {
            self.site_mut().skew_ms = now_ms.wrapping_sub(self.wallet.environment.unix_ms());
        }
        let Some(report) = &settlement.report else { return };
        let is_proven = report.total == order.total || author != Author::Unproven;
        if report.total > self.pair().settled && is_proven {
            self.note_paid(report.total, author);
        }
        self.pair_mut().has_history = true;
        // A fixed price has no bill, and may be in the standing. Only a base that is too low corrects itself.
        let may_be_charged = self.standing().base.is_none()
            && settlement.error.is_none()
            && !self.terms.bills_by_usage;
        let billed = match &settlement.bill {
            Some(bill) => units(bill.charged.0).min(self.highest_limit),
            None if may_be_charged => self.limit,
            None => 0,
        };
        self.standing_mut().hear(report, order.billed + billed, order.version);
        self.note_ended(&report.ended);
        self.need = report.need.unwrap_or(0);
    }

    fn note_paid(&mut self, total: Units, author: Author) {
        if self.shared.books.ledger.is_none() {
            self.record(Entry::PaidOn { ledger: self.terms.ledger.0 });
        }
        let pair = self.pair_mut();
        pair.settled = total;
        if total <= pair.allowed {
            return;
        }
        pair.allowed = total;
        // The first that a wallet hears may be of an earlier one's.
        if pair.has_history {
            pair.shared_for = SHARED_FOR_CALLS;
        }
        if author == Author::TheseBooks {
            return self.record(Entry::Outdated);
        }
        // The wallet may now sign that total too, so its books must have it.
        let (call, pair, day) = (self.number, self.terms.pair(self.account), self.today());
        self.record(Entry::Signed { call, pair, day, amount: amount(0), total: amount(total) });
    }

    /// Has later orders say that no answer came, so that the server ends the call or takes its charge back.
    pub fn give_up(&mut self) {
        let id = self.id;
        self.spenders_charge = self.spenders_charge.map(|(charge, _)| (charge, false));
        if !std::mem::replace(&mut self.is_given_up, true) {
            // To list a model's call would drop its due answer, which a retry would have made again.
            if self.fingerprint.is_some() && self.terms.bills_by_usage && !self.is_metered {
                let now = self.wallet.environment.now();
                self.site_mut().give_up_later(id, now);
            } else {
                self.site_mut().give_up(id);
            }
        }
    }

    /// Ends a call that has had no bill. It does nothing to one that has.
    pub fn close(&mut self) {
        if self.has_ended {
            return;
        }
        let may_be_charged = self.has_begun || self.is_in_doubt;
        if may_be_charged || self.may_be_recorded {
            self.give_up();
        }
        if let Some(held) = self.earlier_hold.filter(|_| !self.has_begun) {
            return self.end_retry(held);
        }
        self.end((!may_be_charged).then_some(0), may_be_charged);
    }

    /// `charge` is `None` if it is unknown.
    pub fn end(&mut self, charge: Option<Units>, had_funds: bool) {
        if std::mem::replace(&mut self.has_ended, true) {
            return;
        }
        let (number, limit) = (self.number, self.limit);
        let billed = charge.unwrap_or(Units::MAX).min(self.highest_limit);
        self.spenders_charge = Some((billed, charge.is_some()));
        if !self.is_arriving {
            self.charge_spender();
        }
        self.shared.streams.remove(&number);
        if charge.is_none() {
            self.standing_mut().replace_base(None);
        }
        let pair = self.pair_mut();
        pair.has_history |= charge.is_none();
        pair.remove_call(number, limit);
        pair.billed += billed;
        pair.releases += u64::from(had_funds);
        pair.shared_for = pair.shared_for.saturating_sub(1);
        self.tell_uncovered();
    }

    /// Once no call is open, tells what the wallet may have paid, although no receipt has covered it.
    pub(super) fn tell_uncovered(&mut self) {
        let pair = self.pair_mut();
        if pair.limits == 0 {
            let uncovered = (pair.untold - (pair.allowed - pair.settled)).max(0);
            pair.untold = pair.untold.max(uncovered);
            self.tell(uncovered, Status::Unknown);
        }
    }

    pub fn tell_unknown(&mut self) {
        if let Some(order) = self.untold.take() {
            self.tell(order.amount, Status::Unknown);
        }
    }

    fn tell(&mut self, paid: Units, status: Status) {
        if paid == 0 {
            return;
        }
        if status != Status::Refused {
            self.pair_mut().untold -= paid;
        }
        let payment = Payment { provider: self.terms.provider, amount: amount(paid), status };
        self.wallet.environment.on_payment(payment);
    }
}
