//! Ends a paid call. It tells a [`Closing`] what the store and the payer's connection do, and takes its steps.

use std::{future::pending, pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use futures_util::{FutureExt, future::BoxFuture};
use meterline_orders::{Command, Standing, Work};
use meterline_payments::{Finished, Refused, Released};
use meterline_protocol::Amount;
use tokio::time::{Instant, timeout_at};

use super::{
    Gate,
    charge::FundedCall,
    pieces::{self, Piece},
    served::Served,
};
use crate::{
    billing::{Cause, Charge, Closing, Ending, Event, Funds, Output, Step},
    failure::Failure,
    instance::Delivery,
    x402::Need,
};

/// A store that has not confirmed a write within this time is taken to be away.
pub const MAX_STORE_DELAY: Duration = Duration::from_secs(1);

/// What a call's commit saves: its work, and its answer for a retry.
pub type Sale = (Work, Option<Bytes>);
/// A call's charge, and where its payer then stands. The error is what the payer gets in place of its answer.
pub type Charged = Result<(Amount, Standing), Served>;

pub struct CallEnd {
    gate: Arc<Gate>,
    closing: Closing,
    /// The gateway's count of pauses that `closing` has heard of.
    pauses: u64,
    must_ask_for_funds: bool,
    /// Until its commit is sent.
    funds: Option<FundedCall>,
    released: Option<Arc<Released>>,
    /// The commit or the refund that is on its way.
    write: Option<BoxFuture<'static, (Charged, Option<Delivery>)>>,
    late_at: Option<Instant>,
    /// From its commit until its charge is final.
    delivery: Option<Delivery>,
}

impl CallEnd {
    pub fn new(gate: Arc<Gate>, mut funds: FundedCall) -> Self {
        let closing = Closing::new(funds.running.has_shared_store());
        let (pauses, released) = (funds.pauses, Some(funds.running.released()));
        Self { pauses, released, funds: Some(funds), ..Self::with(gate, closing) }
    }

    /// For a stored answer of `length` bytes, which a retry is about to get.
    pub fn of_stored(gate: Arc<Gate>, charge: Amount, length: usize, delivery: Delivery) -> Self {
        let closing = Closing::of_stored(charge, length as u64);
        Self { delivery: Some(delivery), ..Self::with(gate, closing) }
    }

    fn with(gate: Arc<Gate>, closing: Closing) -> Self {
        let (pauses, must_ask_for_funds, funds, released, write, late_at, delivery) =
            Default::default();
        Self {
            gate,
            closing,
            pauses,
            must_ask_for_funds,
            funds,
            released,
            write,
            late_at,
            delivery,
        }
    }

    pub fn funds(&self) -> Option<&FundedCall> {
        self.funds.as_ref()
    }

    /// For any event but the end of the work, which is [`Self::commit`].
    pub fn note(&mut self, event: Event) {
        self.look_for_pause();
        let step = self.closing.on(event);
        self.take(step);
    }

    /// What may leave while the work goes on. After a pause it asks the store first.
    pub async fn may_send(&mut self) -> Output {
        self.look_for_pause();
        while std::mem::take(&mut self.must_ask_for_funds)
            && let Some(funds) = &self.funds
        {
            let found = Box::pin(find_funds(&self.gate, funds)).await;
            self.take_in(Event::Funds(found));
        }
        self.closing.output()
    }

    /// Sends the call's commit, unless the call has been given up.
    pub fn commit(&mut self, ending: Ending, sale: impl FnOnce(Charge) -> Sale) {
        self.look_for_pause();
        let step = self.closing.on(Event::WorkEnded(ending));
        let Some(Step::Commit { charge, owed, is_leaving }) = step else { return };
        let mut funds = self.funds.take().expect("a call is committed once");
        self.take(Some(Step::Owe(owed)));
        if is_leaving {
            funds.running.note_leaving();
        }
        self.write = Some(finish(self.gate.clone(), funds, sale(charge)).boxed());
    }

    /// Charges a call whose payer waits to be told its charge.
    pub async fn close(&mut self, ending: Ending, sale: impl FnOnce(Charge) -> Sale) -> Charged {
        self.commit(ending, sale);
        let mut charged = None;
        while self.write.is_some() {
            charged = self.hear_store().await.or(charged);
        }
        charged.ok_or_else(unconfirmed)?
    }

    /// All that is left of the answer goes in one piece, if its payer is still there.
    pub fn send_at_once(mut self, has_hung_up: bool) {
        if has_hung_up {
            self.note(Event::PayerGone(Cause::HungUp));
        } else if self.closing.output() == Output::All {
            self.take_in(Event::EndLeaves);
        }
    }

    /// Sends each `next` piece as soon as it may leave. An answer with no last piece is cut.
    pub async fn send_the_rest(
        mut self,
        payer: pieces::Sender,
        mut next: impl FnMut() -> Option<Piece>,
        evicted: impl Future<Output = ()>,
    ) {
        let mut evicted = pin!(evicted);
        self.late_at = Some(Instant::now() + MAX_STORE_DELAY);
        while self.closing.output() != Output::Cut {
            let may_send = self.closing.output() == Output::All;
            tokio::select! {
                            biased;
                            () = &mut evicted => self.note(Event::PayerGone(Cause::NoRoom)),
                            () = payer.closed() => self.note(Event::PayerGone(Cause::HungUp)),
                            _ = self.hear_store() => {}
                            Ok(ready) = payer.reserve(), if may_send => {
                                self.look_for_pause();
                                if self.closing.output() != Output::All {
                                    continue;
                                }
                                match next() {
                                    Some(Piece::More(bytes)) => {
                                        self.take_in(Event::BytesLeft(bytes.len() as u64));
                                        ready.send(Piece::More(bytes));
                                    }
                                    Some(last) => {
                                        self.take_in(Event::EndLeaves);
                                        ready.send(last);
            break;
                                    }
                                    None => break,
                                }
                            }
                        }
        }
        drop(payer);
        while self.write.is_some() {
            self.hear_store().await;
        }
    }

    /// Waits until the write is late or has ended. It is safe to cancel.
    async fn hear_store(&mut self) -> Option<Charged> {
        let Some(write) = &mut self.write else { return pending().await };
        let written = match self.late_at {
            Some(late_at) => timeout_at(late_at, write).await.ok(),
            None => Some(write.await),
        };
        self.late_at = None;
        let Some((charged, delivery)) = written else {
            self.note(Event::CommitLate);
            return None;
        };
        (self.write, self.delivery) = (None, delivery);
        self.note(match &charged {
            Ok((charge, _)) => Event::CommitDone(*charge),
            Err(Served { amount: Err(Failure::Closed(charge)), .. }) => {
                Event::CommitFailed(*charge)
            }
            Err(_) => Event::CommitFailed(Amount::ZERO),
        });
        Some(charged)
    }

    /// For what has happened before any pause that is yet to be noticed.
    fn take_in(&mut self, event: Event) {
        let step = self.closing.on(event);
        self.take(step);
        self.look_for_pause();
    }

    fn look_for_pause(&mut self) {
        let pauses = self.gate.pauses.count();
        if std::mem::replace(&mut self.pauses, pauses) != pauses {
            let step = self.closing.on(Event::Woke);
            self.take(step);
        }
    }

    fn take(&mut self, step: Option<Step>) {
        let mut delivery = || self.delivery.take().expect("a charge is made final once");
        match step {
            None => {}
            Some(Step::AskForFunds) => self.must_ask_for_funds = true,
            Some(Step::Commit { .. }) => unreachable!("only the end of the work is committed"),
            Some(Step::Owe(owed)) => self.released.iter().for_each(|it| it.raise_to(owed)),
            Some(Step::Confirm) => delivery().confirm(),
            Some(Step::BreakOff(part)) => delivery().break_off(part),
            Some(Step::Refund(part)) => {
                let refund = delivery().refund_to(part);
                self.write = Some(refund.map(|it| (it.map_err(|_| unconfirmed()), None)).boxed());
            }
        }
    }
}

async fn finish(gate: Arc<Gate>, funds: FundedCall, sale: Sale) -> (Charged, Option<Delivery>) {
    let id = funds.running.id();
    let entry = gate.instance.unsent.add(funds.running.signer(), id);
    let instead = match funds.running.finish(sale.0, sale.1).await {
        Ok(Finished::Charged { charge, delivery, standing }) => {
            return (Ok((charge, standing)), Some(entry.charged(delivery)));
        }
        Ok(Finished::Due { funded, cost, standing }) => {
            Served::due(Need::new(&funds.path, id, funded, cost)).with_standing(standing)
        }
        Ok(Finished::Interrupted { charge, standing }) => {
            Served::from(Failure::Closed(charge)).with_standing(standing)
        }
        Err(_) => unconfirmed(),
    };
    (Err(instead), None)
}

async fn find_funds(gate: &Gate, funds: &FundedCall) -> Funds {
    let (signer, call) = (funds.running.signer(), funds.running.id());
    match funds.running.holds_funds().await {
        Ok(true) => Funds::Held,
        Ok(false) => {
            match gate.instance.keeper.orders().run(signer, Command::Read { call }, None).await {
                Ok(reply) if reply.standing.credit >= funds.funded() => Funds::Freed,
                _ => Funds::Lost,
            }
        }
        Err(_) => Funds::Lost,
    }
}

fn unconfirmed() -> Served {
    let why = "the provider's store did not confirm the charge";
    Failure::Refused(Refused::Pending(why.into())).into()
}
