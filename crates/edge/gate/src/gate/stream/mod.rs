//! Runs a paid stream, from its first event to its charge.
//!
//! The payer's connection drives the stream, so that a token needs no switch of tasks. A second task
//! does all that concerns the store: it hears of the payer's orders, saves checkpoints, and makes the
//! charge. It also keeps the time, and when the payer hangs up it reads on to the server's next report.

mod body;
mod flow;
mod padding;
mod slow_start;

use std::{future::poll_fn, sync::Arc, task::Poll, time::Duration};

use futures_util::{
    FutureExt,
    future::{BoxFuture, OptionFuture},
};
use http_body_util::BodyExt;
use meterline_protocol::Amount;
use parking_lot::Mutex;
use tokio::{
    sync::oneshot,
    time::{Instant, MissedTickBehavior, interval_at},
};

pub use self::slow_start::respond;
use self::{
    body::{Ending, StreamBody},
    flow::{Flow, Saved, Withheld},
};
use super::{
    Gate, TICK,
    call_end::{CallEnd, MAX_STORE_DELAY},
    charge::FundedCall,
    fairness::Place,
    lines::Answer,
    model_bill::{bill, with_charge},
};
use crate::{
    billing::{self, Call, Cause, End, Event, Meter, Sent},
    failure::Failure,
    http::Body,
    instance::CutOff,
    x402::{Bill, Note, StreamError, Text},
};

/// Proxies cut a response that is silent for about a minute, which would count as a hang-up.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(15);
pub const KEEP_ALIVE: &[u8] = b": keep-alive\n\n";

/// How long released tokens wait for a checkpoint, when too few have come to make one due.
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(1);

/// Starts a stream whose request went to the server at `began`, and returns the payer's body.
pub fn start(
    gate: Arc<Gate>,
    call: Call,
    funds: FundedCall,
    place: Place,
    upstream: Answer,
    began: Instant,
) -> Body {
    gate.metrics.streams.inc();
    let (turn, cut_off) = (gate.turns.own().join(), gate.instance.cut_off());
    let flow = Flow::new(gate.clone(), call, &funds, upstream, began, turn.waker().clone());
    let flow = Arc::new(Mutex::new(flow));
    let (end, body_ended) = oneshot::channel();
    let stream = Stream {
        flow: flow.clone(),
        funds,
        saving: None,
        last_sent: (Amount::ZERO, Instant::now()),
    };
    tokio::spawn(async move {
        stream.run(body_ended, cut_off).await;
        gate.metrics.streams.dec();
        drop(place);
    });
    StreamBody::new(turn, flow, end).boxed_unsync()
}

type Payer = oneshot::Sender<Ending>;

struct Stream {
    flow: Arc<Mutex<Flow>>,
    funds: FundedCall,
    /// The checkpoint that is on its way to the store, and when it is late. It gives `None` if it fails.
    saving: Option<(BoxFuture<'static, Option<Saved>>, Instant)>,
    /// The newest checkpoint that was sent to the store, and when.
    last_sent: (Amount, Instant),
}

impl Stream {
    async fn run(mut self, body_ended: oneshot::Receiver<Payer>, mut cut_off: CutOff) {
        let Some(payer) = cut_off.unless(self.follow(body_ended)).await else {
            let Flow { ref gate, ref meter, .. } = *self.flow.lock();
            let mut end = CallEnd::new(gate.clone(), self.funds);
            end.note(Event::TokensLeft(meter.released_share()));
            return end.note(Event::CutOff);
        };
        if let (Some(ending), Some(payer)) = (cut_off.unless(self.charge()).await, payer) {
            let _ = payer.send(ending);
        }
    }

    /// Goes on until the stream has ended. Returns its payer, unless that has hung up.
    async fn follow(&mut self, mut body_ended: oneshot::Receiver<Payer>) -> Option<Payer> {
        let needs_store = self.flow.lock().needs_store.clone();
        let mut ticks = interval_at(Instant::now() + TICK, TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut has_hung_up = false;
        loop {
            let expects_order = self.flow.lock().expects_order();
            let flow = &self.flow;
            let read_for_the_payer = poll_fn(move |context| {
                let mut flow = flow.lock();
                if has_hung_up || flow.is_payer_behind {
                    flow.advance(context);
                    flow.wake_if_due();
                }
                if has_hung_up && flow.has_ended() { Poll::Ready(()) } else { Poll::Pending }
            });
            tokio::select! {
                payer = &mut body_ended, if !has_hung_up => {
                    if payer.is_ok() {
                        return payer.ok();
                    }
                    has_hung_up = true;
                    self.flow.lock().hang_up();
                    self.save_checkpoint(true);
                }
                () = read_for_the_payer => return None,
                () = needs_store.notified() => self.save_checkpoint(false),
                Some(saved) = OptionFuture::from(self.saving.as_mut().map(|it| &mut it.0)) => {
                    self.saving = None;
                    // Its reply shows whether another instance has closed the call.
                    self.funds.running.refresh();
                    self.flow.lock().note_orders(&self.funds.running);
                    match saved {
                        Some(saved) => self.flow.lock().note_saved(saved),
                        None => self.flow.lock().is_store_away = true,
                    }
                }
                _ = self.funds.running.changed(), if expects_order => {
                    self.flow.lock().note_orders(&self.funds.running);
                }
                _ = ticks.tick() => {
                    let is_late = self.saving.as_ref().is_some_and(|it| it.1 <= Instant::now());
                    self.flow.lock().is_store_away |= is_late;
                    self.funds.running.refresh();
                    self.flow.lock().note_orders(&self.funds.running);
                    self.flow.lock().tick();
                    // The funds of a call that was closed are free, so its last output is charged at once.
                    let has_failed = self.flow.lock().is_store_away;
                    self.save_checkpoint(has_failed || self.funds.running.is_closed());
                }
            }
        }
    }

    /// Saves the cost of what was released, if that is due, or `is_urgent` and anything is unsaved.
    fn save_checkpoint(&mut self, is_urgent: bool) {
        let Flow { ref gate, ref meter, ref out, checkpoint, is_store_away, .. } =
            *self.flow.lock();
        let released = meter.released_share().max(checkpoint);
        let is_urgent = is_urgent && (released > checkpoint || is_store_away);
        if (is_urgent || meter.wants_checkpoint(checkpoint)) && self.saving.is_none() {
            let saved = Saved { checkpoint: released, pauses: gate.pauses.count() };
            let saving = self.funds.running.checkpoint(released);
            let saving = saving.map(move |is_saved| is_saved.then_some(saved)).boxed();
            self.saving = Some((saving, Instant::now() + MAX_STORE_DELAY));
        } else if released > self.last_sent.0
            && out.is_empty()
            && self.last_sent.1.elapsed() >= CHECKPOINT_INTERVAL
        {
            // The stream does not wait for this one.
            drop(self.funds.running.checkpoint(released));
        } else {
            return;
        }
        self.last_sent = (released, Instant::now());
    }

    async fn charge(self) -> Ending {
        let flow = Arc::into_inner(self.flow).expect("the body has let go of it").into_inner();
        let Flow { gate, call, meter, upstream, mut out, stopped, withheld, .. } = flow;
        let model = &call.model.name;
        let (price, funded) = (call.price_of(meter.outcome()), self.funds.funded());
        let (cause, worth) = cause_and_worth(&meter, withheld, stopped.as_ref(), price);
        let ending = billing::Ending {
            cause,
            sent: Sent::Tokens(worth),
            price: price.min(funded),
            is_funded: price <= funded && withheld.is_none(),
            is_earned_early: call.model.earned_at_first_byte
                && meter.has_released_text()
                && withheld.is_none(),
        };
        gate.note_input(self.funds.running.signer(), &call, meter.is_beyond_bound());
        let mut last_event = match (stopped, meter.end()) {
            (Some(error), _) => Err(error),
            (None, Some(End::Done(last))) => Ok(last.clone()),
            (None, Some(End::Failed(why))) => {
                let message = format!("the model server failed: {why}");
                tracing::warn!(model, "{message}");
                Err(StreamError { code: "upstream_failed", message })
            }
            (None, None) => unreachable!("only a stream that has ended is charged"),
        };
        if meter.beat_speed() {
            tracing::warn!(
                model,
                "an answer was faster than `tokens_per_s`, so some of it may have been released unpaid"
            );
        }
        // Closing the connection stops the server. After a whole answer it is kept a moment longer, so
        // that the response can end and the connection be reused.
        let _upstream = last_event.is_ok().then_some(upstream);
        let mut billed = None;
        let sale = |charge| {
            let (mut work, bill) = bill(&call, meter.outcome(), charge, &gate.metrics);
            if cause == Cause::Unpaid && meter.has_running_counts() {
                // No count shows what the server did in a silence, but it was taken to pass the funds.
                work.written_off = work.written_off.max(funded.saturating_sub(work.cost));
                work.pledge = work.written_off;
            }
            billed = Some(bill);
            (work, None)
        };
        let mut end = CallEnd::new(gate.clone(), self.funds);
        end.note(Event::TokensLeft(meter.released_share()));
        let charged = end.close(ending, sale).await;
        end.send_at_once(false);
        let known = charged.map(Some).unwrap_or_else(|served| {
            let failure = served.amount.expect_err("only a call with an answer becomes due");
            last_event = Err(StreamError { code: failure.code(), message: failure.to_string() });
            // After any other failure the charge is unknown, and no bill may guess it.
            let Failure::Closed(charge) = failure else { return None };
            Some((charge, served.standing?))
        });
        if let Some((bill, (charged, standing))) = billed.zip(known) {
            let bill = Bill { credit: Text(standing.credit), ..with_charge(bill, charged) };
            Note::Bill(bill).write(&mut out);
        }
        gate.metrics.ends.count(last_event.as_ref().map_or_else(|error| error.code, |_| "done"));
        match &last_event {
            Ok(last) => out.extend_from_slice(last),
            Err(error) => error.write(&mut out),
        }
        Ending { bytes: out, is_whole: last_event.is_ok() }
    }
}

/// Why a stream of this `price` has ended, and what its released events are worth.
fn cause_and_worth(
    meter: &Meter,
    withheld: Option<Withheld>,
    stopped: Option<&StreamError>,
    price: Amount,
) -> (Cause, Amount) {
    // A reader may leave just as its wallet pays, and the server's report shows all of the work.
    let was_left = stopped.is_some_and(|it| it.code == "hung_up")
        && meter.has_released_text()
        && !meter.has_running_counts();
    match (withheld, stopped, meter.end()) {
        (Some(Withheld::Unpaid), ..) if was_left => (Cause::HungUp, meter.cost_if_withheld()),
        (Some(Withheld::Unpaid), ..) => (Cause::Unpaid, meter.cost_if_withheld()),
        (Some(Withheld::InOutage), ..) => (Cause::Failed, meter.cost_if_withheld()),
        (None, Some(_), _) => (Cause::HungUp, meter.worth_if_left()),
        (None, None, Some(End::Done(_))) => (Cause::Answered, price),
        (None, None, _) if meter.has_released_text() => (Cause::Failed, price),
        (None, None, _) => (Cause::Failed, Amount::ZERO),
    }
}
