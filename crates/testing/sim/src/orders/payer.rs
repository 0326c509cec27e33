//! A payer that follows the wire's rules, across a network that loses and repeats its messages.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeSet,
    sync::Arc,
    time::Duration,
};

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use meterline_orders::{CallId, MAX_UNANSWERED, Order};
use meterline_payments::Refused;
use meterline_protocol::{Amount, Voucher};
use tokio::{
    sync::mpsc::{self, UnboundedReceiver},
    time::{sleep, timeout},
};

use super::{
    INSTANCES_PER_STORE, PROVIDER, Seller,
    instance::{Kind, Request, Response, Said},
};
use crate::{dice::Dice, scenario::Payer};

const REPLY_TIMEOUT: Duration = Duration::from_secs(2);
/// A deposit that no run uses up.
const PLENTY: Amount = Amount(1 << 30);

pub struct Wallet<'a> {
    seller: &'a Arc<Seller>,
    payer: &'a Payer,
    dice: RefCell<Dice>,
    standing: Cell<i128>,
    /// The sum of the limits of the calls under way.
    open: Cell<Amount>,
    /// By store and call.
    unanswered: RefCell<BTreeSet<(usize, CallId)>>,
}

/// One call, as its payer sees it.
struct Call {
    store: usize,
    request: Request,
    responses: UnboundedReceiver<Response>,
    need: Amount,
    /// How often it has been short before it started.
    shorts: u32,
}

impl<'a> Wallet<'a> {
    pub fn new(seller: &'a Arc<Seller>, payer: &'a Payer, dice: Dice) -> Self {
        let (standing, open, unanswered) = Default::default();
        Self { seller, payer, dice: dice.into(), standing, open, unanswered }
    }

    pub async fn run(&self) -> Result<()> {
        let keep_calling = async |_| {
            while !self.seller.is_calm() {
                sleep(Duration::from_millis(self.roll(600))).await;
                join_all((0..=self.roll(2)).map(|_| self.buy(self.new_call()))).await;
            }
        };
        join_all((0..2).map(keep_calling)).await;
        while let Some((store, _)) = { self.unanswered.borrow().first().copied() } {
            let mut inquiry = Call { store, ..self.new_call() };
            (inquiry.request.kind, inquiry.request.order.limit) = (Kind::Whole, Amount::ZERO);
            self.exchange(&mut inquiry).await;
            sleep(Duration::from_millis(200)).await;
        }
        if self.payer.deposit >= PLENTY && self.seller.frozen_at.is_none() {
            // This ends only if the provider is serving again.
            while !self.buy(self.new_call()).await.0 {}
            let (_, shorts) = self.buy(self.new_call()).await;
            ensure!(shorts <= 20, "starved: a call was short {shorts} times");
        }
        Ok(())
    }

    fn new_call(&self) -> Call {
        let mut dice = self.dice.borrow_mut();
        let kind = dice.pick(&[Kind::Whole, Kind::Whole, Kind::Stream, Kind::Settle([0; 16])]);
        let first = Amount(dice.roll(1..=10));
        let is_fixed = matches!(kind, Kind::Settle(_)) || dice.chance(0.3);
        let cost = if is_fixed { first } else { Amount(dice.roll(1..=3 * first.0)) };
        let order = Order {
            signer: self.payer.signer.public(),
            voucher: self.voucher(Amount::ZERO),
            call: CallId::new(self.seller.unix_ms(), dice.any().into()),
            seq: 0,
            limit: first,
            unanswered: Vec::new(),
            reserve: None,
        };
        let (replies, responses) = mpsc::unbounded_channel();
        let request = Request { order, kind, first, cost, replies };
        let store = dice.index(self.seller.stores.len());
        Call { store, request, responses, need: Amount::ZERO, shorts: 0 }
    }

    /// Returns whether the call was answered, and how often it was short before it started.
    async fn buy(&self, mut call: Call) -> (bool, u32) {
        self.open.update(|open| open + call.request.order.limit);
        let is_answered = loop {
            let order = &call.request.order;
            let (id, limit) = ((call.store, order.call), order.limit);
            match self.exchange(&mut call).await {
                Some(Said::Answer) => break true,
                Some(Said::Need(more)) if more > limit && !self.chance(0.1) => {
                    self.open.update(|open| open + more - limit);
                    call.request.order.limit = more;
                }
                Some(Said::Refused(Refused::Short { need, .. })) => {
                    call.need = need;
                    call.shorts += u32::from(limit == call.request.first);
                }
                Some(Said::Closed | Said::Need(_) | Said::Refused(Refused::Voucher { .. })) => {
                    break !self.unanswered.borrow_mut().insert(id);
                }
                _ if self.chance(0.1) => break !self.unanswered.borrow_mut().insert(id),
                _ => sleep(Duration::from_millis(self.roll(400))).await,
            }
        };
        self.open.update(|open| open - call.request.order.limit);
        (is_answered, call.shorts)
    }

    /// Sends the call's next order, and takes the next reply to any of its orders.
    async fn exchange(&self, call: &mut Call) -> Option<Said> {
        let wanted = u64::try_from(self.standing.get() + i128::from(self.open.get().0));
        let order = &mut call.request.order;
        order.voucher = self.voucher(call.need.max(Amount(wanted.unwrap_or(0))));
        order.seq += 1;
        let at_store = |&(store, id): &(usize, CallId)| (store == call.store).then_some(id);
        order.unanswered =
            self.unanswered.borrow().iter().filter_map(at_store).take(MAX_UNANSWERED).collect();
        let Kind::Settle(_) = call.request.kind else { return self.send(call).await };

        // A service works only for a success under its own key, and cancels the key otherwise.
        let key = u128::from(self.dice.borrow_mut().any()).to_le_bytes();
        (call.request.replies, call.responses) = mpsc::unbounded_channel();
        call.request.kind = Kind::Settle(key);
        let said = self.send(call).await;
        let Request { ref order, cost, .. } = call.request;
        if said == Some(Said::Answer) {
            let done = super::WorkDone { runs: 1, released: cost, earned: cost };
            self.seller.note_work(call.store, order.call, |work| *work = done);
        } else {
            call.request.kind = Kind::Cancel(key);
            while self.send(call).await != Some(Said::Done) {}
            call.request.kind = Kind::Settle(key);
        }
        said
    }

    async fn send(&self, call: &mut Call) -> Option<Said> {
        for _ in 0..usize::from(!self.chance(0.03)) + usize::from(self.chance(0.1)) {
            let index = call.store * INSTANCES_PER_STORE + self.roll(2) as usize;
            let inbox = self.seller.inboxes.lock().get(&index).cloned();
            let delay = self.roll(if self.chance(0.05) { 4000 } else { 20 });
            let request = call.request.clone();
            tokio::spawn(async move {
                sleep(Duration::from_millis(delay)).await;
                inbox.map(|inbox| inbox.send(request).is_ok())
            });
        }
        let response = timeout(REPLY_TIMEOUT, call.responses.recv()).await.ok()??;
        if self.chance(0.03) {
            return None;
        }
        response.standing.inspect(|standing| self.standing.set(standing.spent_total));
        self.unanswered.borrow_mut().retain(|(_, id)| !response.ended.contains(id));
        Some(response.said)
    }

    fn voucher(&self, total: Amount) -> Voucher {
        let account = self.payer.account.expect("it is in the genesis");
        Voucher::sign(&self.payer.signer, self.seller.scenario.ledger, account, PROVIDER, total)
    }

    fn roll(&self, most: u64) -> u64 {
        self.dice.borrow_mut().roll(0..=most)
    }

    /// Nothing goes wrong once the faults are over.
    fn chance(&self, probability: f64) -> bool {
        !self.seller.is_calm() && self.dice.borrow_mut().chance(probability)
    }
}
