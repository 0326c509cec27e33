//! One instance: the real processor, with a stand-in for the gateway above it and the keeper beside it.

use std::{sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use meterline_client::{Error, Provider};
use meterline_host::Host;
use meterline_orders::{
    Allowance, CallId, InstanceId, Item, Order, Purpose, Standing, Token, Work,
};
use meterline_payments::{
    Accepted, Exposure, Finished, HubLimits, Processor, Refused, RunningCall, Unavailable,
    Unconfirmed,
};
use meterline_protocol::{AccountId, Amount, Epoch, HubId};
use parking_lot::Mutex;
use tokio::{
    sync::mpsc,
    time::{sleep, timeout},
};

use super::{HUB, INSTANCES_PER_STORE, Seller, store::Connection};
use crate::{dice::Dice, world::Exit};

const TIME_TO_PAY: Duration = Duration::from_secs(8);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// The answer is stored, and is due if it costs more than the first payment.
    Whole,
    Stream,
    /// A facilitator's settlement under this key, or its cancellation.
    Settle(Token),
    Cancel(Token),
}

#[derive(Clone)]
pub struct Request {
    pub order: Order,
    pub kind: Kind,
    pub first: Amount,
    pub cost: Amount,
    pub replies: mpsc::UnboundedSender<Response>,
}

pub struct Response {
    pub said: Said,
    pub standing: Option<Standing>,
    pub ended: Vec<CallId>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Said {
    Answer,
    /// The call needs this limit.
    Need(Amount),
    Running,
    Closed,
    Done,
    Refused(Refused),
}

#[derive(Clone)]
struct Server {
    seller: Arc<Seller>,
    store: usize,
    instance: InstanceId,
    processor: Processor,
}

pub async fn run(host: Host, seller: Arc<Seller>, index: usize) -> Exit {
    let (provider, store) = (seller.provider(&host), index / INSTANCES_PER_STORE);
    let mut dice = Dice::new(host.system.random());
    let instance = InstanceId(dice.any());
    let connection = Connection { seller: seller.clone(), store, instance, dice: dice.into() };
    let limits = HubLimits { allowance: Allowance::default(), cap: seller.cap, is_frozen: false };
    let roots = Arc::new(Roots { provider: provider.clone(), limits: limits.into() });
    let processor = Processor::new(provider, host.system, Arc::new(connection), roots.clone());
    while processor.recover().await.is_err() {}
    let (inbox, mut requests) = mpsc::unbounded_channel();
    seller.inboxes.lock().insert(index, inbox);
    let server = Server { seller, store, instance, processor };
    let serve = async {
        while let Some(request) = requests.recv().await {
            tokio::spawn(server.clone().serve(request));
        }
    };
    let follow = async {
        loop {
            let _ = timeout(Duration::from_secs(5), roots.refresh()).await;
            sleep(Duration::from_secs(1)).await;
        }
    };
    tokio::select! {
        biased;
        () = serve => Exit::Done,
        () = follow => Exit::Done,
        never = server.processor.sweep() => match never {},
    }
}

impl Server {
    async fn serve(self, request: Request) {
        let Request { ref order, kind, first, cost, .. } = request;
        let (item, token) = (Item::new("/", None), self.processor.new_token());
        let (purpose, token) = match kind {
            Kind::Settle(key) => (Purpose::Settle { item, price: cost, keep_ms: 600_000 }, key),
            Kind::Cancel(key) => {
                if self.processor.cancel(order, key).await.is_ok() {
                    request.reply(Said::Done);
                }
                return;
            }
            _ => (Purpose::Start { item, funds: first, is_whole: first == cost }, token),
        };
        let outcome = self.processor.take(order.clone(), purpose, token).await;
        let said = match outcome.result {
            Ok(Accepted::Started(call)) => self.work(call, &request).await,
            Ok(Accepted::Answered { delivery, .. }) => {
                self.seller.tally("StoredAnswer");
                self.deliver(delivery, cost)
            }
            Ok(Accepted::Settled { .. }) => Said::Answer,
            Ok(Accepted::Running(_) | Accepted::Sending) => Said::Running,
            Ok(Accepted::Due { cost, .. }) => Said::Need(cost),
            Ok(Accepted::Closed(_)) => Said::Closed,
            Ok(Accepted::Inquiry) => Said::Done,
            Err(refused) => Said::Refused(refused),
        };
        tracing::info!(account = %order.voucher.account, total = %order.voucher.total, call = %order.call, ?said, ?outcome.standing);
        let (standing, ended) = (outcome.standing, outcome.ended);
        let _ = request.replies.send(Response { said, standing, ended });
    }

    async fn work(&self, mut call: RunningCall, request: &Request) -> Said {
        call.begin();
        self.seller.note_work(self.store, call.id(), |work| work.runs += 1);
        sleep(Duration::from_millis(10 * request.cost.0)).await;
        let (cost, answer) = match request.kind {
            Kind::Stream => (self.stream(&mut call, request).await, None),
            _ => (request.cost, Some(Bytes::from_static(b"answer"))),
        };
        let (written_off, time_to_pay_ms) = (request.cost - cost, TIME_TO_PAY.as_millis() as u64);
        let work = Work { cost, written_off, pledge: written_off, time_to_pay_ms, is_read: false };
        match call.finish(work, answer).await {
            Ok(Finished::Charged { delivery, .. }) => self.deliver(delivery, cost),
            Ok(Finished::Due { cost, .. }) => Said::Need(cost),
            Ok(Finished::Interrupted { .. }) => Said::Closed,
            Err(why) => Said::Refused(why.into()),
        }
    }

    /// Returns how much it has released.
    async fn stream(&self, call: &mut RunningCall, request: &Request) -> Amount {
        loop {
            let released = call.progress().funded.min(request.cost);
            self.seller.note_work(self.store, call.id(), |work| work.released = released);
            if released == request.cost {
                return released;
            }
            call.checkpoint(released).await;
            request.reply(Said::Need(request.cost.min(released + request.first)));
            if !timeout(TIME_TO_PAY, call.changed()).await.is_ok_and(|it| it.funded > released) {
                return released;
            }
        }
    }

    /// The answer is earned for good once its confirmation is saved.
    fn deliver(&self, delivery: Unconfirmed, worth: Amount) -> Said {
        let (this, call) = (self.clone(), delivery.id());
        self.seller.note_work(self.store, call, |work| work.released = worth);
        delivery.confirm();
        tokio::spawn(async move {
            this.processor.flush().await;
            // Only an instance that has lost its lease gives an answer away.
            let now_ms = this.seller.unix_ms();
            if !this.seller.stores[this.store].lock().has_lapsed(this.instance, now_ms) {
                this.seller.note_work(this.store, call, |work| work.earned = worth);
            }
        });
        Said::Answer
    }
}

impl Request {
    fn reply(&self, said: Said) {
        let _ = self.replies.send(Response { said, standing: None, ended: Vec::new() });
    }
}

/// The instance's view of the hub on the ledger.
struct Roots {
    provider: Provider,
    limits: Mutex<HubLimits>,
}

impl Roots {
    async fn refresh(&self) -> Result<(), Error> {
        let hub = self.provider.client().hub(HUB).await?;
        let earned = match self.provider.leaf(&hub).await {
            Err(Error::NoRoot(_)) => Amount::ZERO,
            found => found?.1.leaf.map_or(Amount::ZERO, |leaf| leaf.earned()),
        };
        let mut limits = self.limits.lock();
        limits.is_frozen |= hub.frozen.is_some();
        // After a freeze the watcher presents every receipt, which makes room for it.
        let limit = if limits.is_frozen { Amount(1 << 50) } else { earned + limits.cap };
        limits.allowance = Allowance { limit, rooted: hub.newest_epoch() };
        Ok(())
    }
}

#[async_trait]
impl Exposure for Roots {
    async fn limits(&self, _: HubId) -> Result<Option<HubLimits>, Unavailable> {
        Ok(Some(*self.limits.lock()))
    }

    async fn is_plausible(&self, _: HubId, _: Epoch) -> bool {
        true
    }

    async fn expect_news(&self, _: HubId) {}

    async fn frozen_total(&self, account: AccountId) -> Result<Amount, Unavailable> {
        rooted_total(&self.provider, account).await.map_err(|why| Unavailable(why.to_string()))
    }
}

pub async fn rooted_total(provider: &Provider, account: AccountId) -> Result<Amount, Error> {
    match provider.prove(account).await {
        Err(Error::NoRoot(_)) => Ok(Amount::ZERO),
        proven => Ok(proven?.total),
    }
}
