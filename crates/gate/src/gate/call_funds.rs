//! The money of one model call, from its first payment to its bill.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use meterline_protocol::{Amount, PublicKey};
use tokio::time::Instant;

use super::{Gate, charge::Charge, fairness::Place, stream::TICK};
use crate::{
    billing::{Call, Outcome},
    till::{Funds, Item},
    x402::{Bill, CallBill, Payload, Text},
};

/// A payer can have a payment held at will, by leaving a gap below it. So once its time has been
/// extended by this much, a further payment adds nothing.
const MAX_EXTENSION: Duration = Duration::from_secs(7);

/// If this is dropped without a bill, what was not charged at a checkpoint is credit.
pub struct CallFunds {
    pub gate: Arc<Gate>,
    pub call: Call,
    funds: Funds,
    item: Item,
    /// What checkpoints have charged so far. It is no longer part of `funds`.
    charged: Amount,
    /// Its place among the calls under way.
    place: Option<Place>,
    /// Whether its payer's hub has failed to answer at some time during the call.
    has_met_outage: bool,
    /// Whether we have turned away a payment that the call needed.
    has_turned_away: bool,
    /// The most that its bill may charge.
    limit: Amount,
    last_tick: Option<Instant>,
    lost_time: Duration,
    /// When the last of that ended.
    lost_until: Instant,
    /// Its payer's newest payment, if that was undecided at the last tick or has come since.
    paying: Option<Weak<()>>,
    /// For how long we have held its payer's payments since it was asked for money.
    extension: Duration,
}

impl CallFunds {
    pub fn new(gate: Arc<Gate>, call: Call, funds: Funds, item: Item) -> Self {
        let place = gate.open_calls.take(funds.signer());
        Self {
            gate,
            call,
            funds,
            item,
            charged: Amount::ZERO,
            place,
            has_met_outage: false,
            has_turned_away: false,
            limit: Amount::MAX,
            last_tick: None,
            lost_time: Duration::ZERO,
            lost_until: Instant::now(),
            paying: None,
            extension: Duration::ZERO,
        }
    }

    /// Whether the call may run. If not, the gateway or this payer has too many under way.
    pub fn has_place(&self) -> bool {
        self.place.is_some()
    }

    /// How long the call may wait for its money. That is shorter while the places for calls are
    /// scarce, unless the payer may be unable to pay because of its hub. It is longer by the time for
    /// which we have held its payments.
    pub fn payment_timeout(&mut self) -> Duration {
        let usual = self.gate.config.payment_timeout();
        self.has_met_outage |= !self.gate.till.is_answering(self.funds.account().hub);
        let given =
            if self.has_met_outage { usual } else { self.gate.open_calls.payment_timeout(usual) };
        given + self.extension
    }

    /// Call it at least every [`TICK`] while the call may be waiting for money.
    pub fn tick(&mut self) {
        let now = Instant::now();
        let gap = self.last_tick.replace(now).map_or(Duration::ZERO, |last| now - last);
        if gap > 2 * TICK || self.gate.till.sync_delay() > TICK {
            self.lost_time += gap;
            self.lost_until = now;
        } else if self.paying.is_some() {
            self.extension += gap;
        }
        self.paying.take_if(|payment| payment.strong_count() == 0);
    }

    /// The payer is asked for more money, and its time starts again.
    pub fn note_asked(&mut self) {
        self.extension = Duration::ZERO;
    }

    pub fn note_paying(&mut self, payment: &Payload, undecided: Weak<()>) {
        if self.is_asked_for(payment) && self.extension < MAX_EXTENSION {
            self.paying = Some(undecided);
        }
    }

    /// The time that the payer has had to pay since `start`. It leaves out the time in which we were
    /// paused or our store was stalled, as far as that can have been after `start`.
    pub fn time_since(&self, start: Instant) -> Duration {
        let lost = self.lost_time.min(self.lost_until.saturating_duration_since(start));
        start.elapsed().saturating_sub(lost)
    }

    /// Notes a payment that could not be taken.
    pub fn note_turned_away(&mut self, payment: &Payload) {
        self.has_turned_away |= self.is_asked_for(payment);
    }

    /// A payment from another account, or one that is larger than any that the call asks for, may
    /// have been made to fail.
    fn is_asked_for(&self, payment: &Payload) -> bool {
        payment.voucher.account == self.funds.account()
            && payment.signer == self.signer()
            && payment.step.0 <= self.call.quote.most.0
    }

    /// Whether the payer may have been willing to pay, and unable to through no fault of its own.
    pub fn was_unable_to_pay(&self) -> bool {
        self.has_turned_away || self.has_met_outage
    }

    /// Charges nothing for work of which nothing was released, and writes its cost off.
    pub fn close_free(mut self, work: Outcome) -> impl Future<Output = Bill> + Send {
        let lost = work.cost(&self.call.model);
        self.funds.write_off(lost, &self.item);
        self.gate.figures.unpaid.inc_by(lost.0);
        self.close(Outcome::default())
    }

    /// Has the bill write off all beyond `limit`, for work of which some was never released.
    pub fn charge_at_most(&mut self, limit: Amount) {
        self.limit = limit;
    }

    pub fn signer(&self) -> PublicKey {
        self.funds.signer()
    }

    /// All that the call has been given.
    pub fn total(&self) -> Amount {
        self.charged + self.funds.amount()
    }

    /// Draws on the payer's credit until the total is `target`. Returns what is still missing.
    pub fn draw(&mut self, target: Amount) -> Amount {
        if self.total() < target {
            self.funds.fill(target - self.charged);
        }
        target.saturating_sub(self.total())
    }

    /// Adds a payment. One by another signer stays that signer's credit.
    pub fn add(&mut self, payment: Funds) {
        self.funds.absorb(payment);
    }

    /// Charges for what was released so far, so that a crash of the gateway does not give it away.
    /// It does nothing for a rise below `least_rise`, since each charge is a write to the store.
    pub fn checkpoint(&mut self, cost: Amount, least_rise: Amount) {
        let rise = cost.min(self.total()).saturating_sub(self.charged);
        if rise > Amount::ZERO && rise >= least_rise {
            self.funds.charge(rise, &self.item);
            self.charged += rise;
        }
    }

    /// Bills the work and earns the charge, which is on disk when the bill is returned.
    pub fn close(self, work: Outcome) -> impl Future<Output = Bill> + Send {
        let (bill, charge) = self.bill(work);
        let earned = charge.earn();
        async move {
            earned.await;
            bill
        }
    }

    /// Bills the work, as far as the funds and the payer's credit reach. A shortfall is written
    /// off: a debt would not stop a cheat, who can open another account, and could lock an honest
    /// payer out. The rest of the funds is credit. The charge is what no checkpoint has taken.
    pub fn bill(mut self, work: Outcome) -> (Bill, Charge) {
        let outcome = Outcome { usage: self.call.bounded(work.usage), ..work };
        let cost = outcome.cost(&self.call.model);
        let payable = cost.min(self.limit);
        let charged = payable - self.draw(payable);
        let unpaid = cost - charged;
        let rest = charged.saturating_sub(self.charged);
        self.funds.refund(self.charged.saturating_sub(charged), &self.item);
        // The provider's books also show the work that was beyond the bounds.
        let lost = work.cost(&self.call.model) - charged;
        self.funds.write_off(lost, &self.item);
        let Self { gate, call, funds, item, .. } = self;
        gate.figures.count_call(&outcome, lost);
        if work.usage.all_input() > call.quote.input_bound {
            tracing::warn!(
                model = call.model.name,
                tokens = work.usage.all_input(),
                bound = call.quote.input_bound,
                "a prompt had more tokens than its bound: raise `template_tokens`, `image_tokens` or `context`"
            );
        }
        let signer = funds.signer();
        let charge = Charge::new(gate.clone(), funds, rest, item);
        let bill = Bill {
            call: Some(CallBill { model: call.model.name.clone(), outcome, unpaid: Text(unpaid) }),
            charged: Text(charged),
            credit: Text(gate.till.credit(signer)),
        };
        (bill, charge)
    }
}
