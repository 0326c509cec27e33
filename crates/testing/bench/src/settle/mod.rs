//! All that a run does on the ledger: top-ups, withdrawals, claims, and reading it back.

mod claims;

use std::{collections::BTreeMap, convert::Infallible, pin::pin, sync::Arc, time::Duration};

use anyhow::{Context, Result, anyhow};
use futures_util::{
    StreamExt, TryStreamExt,
    future::{try_join, try_join_all},
    stream,
};
use meterline_client::{Client, MAX_PROOFS, Network, Proven, Route, ledger::Remote};
use meterline_host::{Os, Tls};
use meterline_protocol::{
    AccountId, AccountIndex, Amount, Epoch, Height, HubId, PublicKey, Root,
    ledger::{Action, Block, HubInfo, MAX_BLOCK},
};
use tokio::{
    select,
    sync::watch,
    task::JoinSet,
    time::{Instant, sleep_until, timeout, timeout_at},
};

use self::claims::Claimants;
use crate::{
    check::Chain,
    display::Display,
    load::News,
    observe::Observer,
    plan::{Payer, Scene},
    run::{self, launch::FEE_MONEY},
    seed::Seed,
    time::Clock,
};

/// How long a hub or its validators may fail to answer a question once all faults are over.
const PATIENCE: Duration = Duration::from_secs(60);
/// Enough transactions on their way to fill the next block, while this one's outcomes are read.
const IN_FLIGHT: usize = 2 * MAX_BLOCK + MAX_BLOCK / 2;
const LOOKUPS: usize = 128;

/// The ledger so far.
#[derive(Default)]
pub struct Followed {
    pub blocks: Vec<Block>,
    pub hubs: Vec<HubInfo>,
    /// Every root of each hub, oldest first. The ledger itself keeps only the newest.
    roots: Vec<Vec<Root>>,
}

impl Followed {
    pub fn newest(&self, hub: usize) -> Option<Root> {
        Some(self.hubs.get(hub)?.newest?.root)
    }
}

pub struct Settler {
    pub scene: Arc<Scene>,
    /// By hub, straight to its replicas.
    pub routes: Vec<Arc<Route>>,
    network: Network,
    client: Client,
    pub followed: watch::Sender<Followed>,
}

/// A client that outwaits any fault of the run.
pub fn connect(scene: &Scene, network: &Network) -> Client {
    connect_by(Tls::default(), scene, network)
}

pub fn connect_by(net: Tls, scene: &Scene, network: &Network) -> Client {
    let outage = Duration::from_secs_f64(scene.workload.duration_s) + run::PATIENCE;
    let net = Arc::new(net);
    let ledger = Remote::with_patience(net.clone(), Arc::new(Os), network, outage);
    Client::new(net, Arc::new(Os), Arc::new(ledger))
}

/// Repeats a query for proofs until some validator answers it, or `patience` runs out.
async fn proofs<T, F>(patience: Duration, query: impl Fn() -> F) -> Result<Proven<T>>
where
    F: Future<Output = Result<Proven<T>, meterline_client::Error>>,
{
    let deadline = Instant::now() + patience;
    let mut last = anyhow!("no validator gave a proof within {patience:?}");
    while let Ok(answer) = timeout_at(deadline, query()).await {
        match answer {
            Ok(proven) => return Ok(proven),
            Err(error) => last = error.into(),
        }
        tokio::task::yield_now().await;
    }
    Err(last)
}

impl Settler {
    pub fn new(scene: Arc<Scene>, network: &Network, routes: Vec<Arc<Route>>) -> Self {
        let client = connect(&scene, network);
        Self { scene, routes, network: network.clone(), client, followed: watch::Sender::default() }
    }

    /// Runs beside the load. `epochs` comes when that has ended: each hub's last with a receipt.
    /// Gives the ledger once everyone is paid, and how long the last claims took.
    pub async fn settle(
        &self,
        clock: Clock,
        seed: Seed,
        news: &watch::Sender<News>,
        epochs: impl Future<Output = Result<Vec<Epoch>>>,
        display: &Display,
    ) -> Result<(Chain, Duration)> {
        let ended = watch::Sender::new(false);
        let groups = Claimants::groups(self, seed).into_iter();
        let mut groups = JoinSet::from_iter(groups.map(|group| group.run(ended.subscribe())));
        let mut claims = pin!(async {
            while let Some(done) = groups.join_next().await {
                // A group has its own connection, whose replica may be a block ahead of ours.
                self.client.ledger().reach(done?.context("a claim failed")?).await?;
            }
            Ok(Instant::now())
        });
        let last_roots = async {
            let seen = self.move_money(clock, news).await?;
            let epochs = epochs.await?;
            display.stage("waiting for the last roots");
            let landed = timeout(self.scene.workload.patience(), self.await_roots(&epochs, seen));
            landed.await.context("the last roots did not reach the ledger")?
        };
        select! {
            landed = last_roots => landed?,
            Err(error) = &mut claims => return Err(error),
        }
        display.stage("claiming");
        let began = Instant::now();
        ended.send_replace(true);
        let (paid, ()) = try_join(claims, self.withdraw()).await?;
        Ok((self.chain().await?, paid - began))
    }

    /// Reads every block as it is made, since the ledger keeps only the recent ones.
    pub async fn follow(&self) -> Result<Infallible> {
        loop {
            let height = Height(self.followed.borrow().blocks.len() as u64 + 1);
            let block = self.client.ledger().block(height).await?;
            let block = block.with_context(|| format!("the ledger has lost block {height}"))?;
            let hubs = self.client.ledger().hubs().await?;
            let mut roots = Vec::new();
            for hub in &hubs {
                roots.push(self.new_roots(hub).await?);
            }
            self.followed.send_modify(|followed| {
                followed.blocks.push(block);
                followed.roots.resize(hubs.len(), Vec::new());
                for (known, new) in followed.roots.iter_mut().zip(roots) {
                    known.extend(new);
                }
                followed.hubs = hubs;
            });
        }
    }

    /// The hub's roots since the last that was followed.
    async fn new_roots(&self, hub: &HubInfo) -> Result<Vec<Root>> {
        let known = self.followed.borrow().roots.get(usize::from(hub.id.0)).map_or(0, Vec::len);
        let mut roots = Vec::new();
        for epoch in (known as u32 + 1..=hub.newest_epoch().0).map(Epoch) {
            let mut posted = hub.newest.filter(|newest| newest.root.epoch == epoch);
            if posted.is_none() {
                posted = self.client.ledger().root(hub.id, epoch).await?;
            }
            roots.push(posted.with_context(|| format!("the ledger has lost root {epoch}"))?.root);
        }
        Ok(roots)
    }

    fn payers(&self, hub: HubId) -> impl Iterator<Item = (AccountId, &Payer)> {
        let accounts = (0..).map(move |index| AccountId { hub, index: AccountIndex(index) });
        accounts.zip(self.scene.payers[usize::from(hub.0)].iter())
    }

    fn hubs(&self) -> impl Iterator<Item = HubId> + use<> {
        (0..self.scene.workload.hubs).map(HubId)
    }

    /// Makes the top-ups and withdrawal requests, each at its time. Gives the last one's block.
    async fn move_money(&self, clock: Clock, news: &watch::Sender<News>) -> Result<Height> {
        let streams = 0..self.scene.workload.streams.len();
        let streams = self.hubs().flat_map(|hub| streams.clone().map(move |stream| (hub, stream)));
        let top_ups = streams.map(|(hub, stream)| self.top_up(hub, stream, clock, news));
        let payers = self.hubs().flat_map(|hub| self.payers(hub));
        let requests = payers.filter_map(|(account, payer)| {
            let at = clock.instant(payer.withdraws_at?);
            Some(async move {
                sleep_until(at).await;
                let amount = payer.deposit + payer.top_up;
                self.as_owner(account, Action::RequestWithdrawal { account, amount }).await
            })
        });
        let (top_ups, requests) = try_join(try_join_all(top_ups), try_join_all(requests)).await?;
        Ok(top_ups.into_iter().chain(requests).max().unwrap_or_default())
    }

    async fn top_up(
        &self,
        hub: HubId,
        stream: usize,
        clock: Clock,
        news: &watch::Sender<News>,
    ) -> Result<Height> {
        let workload = &self.scene.workload;
        let Some(at) = workload.streams[stream].top_up_s else { return Ok(Height(0)) };
        sleep_until(clock.instant(workload.time(at))).await;
        let payers =
            self.payers(hub).filter(|(_, p)| p.stream == stream && p.top_up > Amount::ZERO);
        let deposits = payers.map(|(account, payer)| (account, payer.top_up)).collect::<Vec<_>>();
        let deposits = stream::iter(deposits)
            .map(|(account, amount)| self.as_owner(account, Action::Deposit { account, amount }));
        let heights: Vec<_> = deposits.buffer_unordered(IN_FLIGHT).try_collect().await?;
        let height = heights.into_iter().max().unwrap_or_default();
        let hub = usize::from(hub.0);
        let mut observer = Observer::new(&self.routes[hub]);
        let deadline = clock.instant(workload.measured().end.max(clock.now())) + 2 * PATIENCE;
        let applied = timeout_at(deadline, observer.until(|status| status.next_block > height));
        applied.await.with_context(|| format!("hub {hub} never applied block {height}"))?;
        news.send_modify(|news| news.top_ups[hub][stream].end = clock.now());
        Ok(height)
    }

    /// A transaction that fails is left for the checker to find in its block.
    async fn as_owner(&self, account: AccountId, action: Action) -> Result<Height> {
        Ok(self.client.ledger().submit(&self.scene.keys.owner(account), action).await?.height)
    }

    /// Waits until each hub has a root for its epoch in `epochs` that has `seen` this block.
    async fn await_roots(&self, epochs: &[Epoch], seen: Height) -> Result<()> {
        let is_final = |followed: &Followed| {
            epochs.iter().enumerate().all(|(hub, &epoch)| {
                followed.newest(hub).is_some_and(|root| root.epoch >= epoch && root.seen >= seen)
            })
        };
        self.followed.subscribe().wait_for(is_final).await?;
        Ok(())
    }

    /// Takes out what the hubs' newest roots have released.
    async fn withdraw(&self) -> Result<()> {
        try_join_all(self.hubs().map(|hub| self.withdraw_from(hub))).await.map(drop)
    }

    async fn withdraw_from(&self, hub: HubId) -> Result<()> {
        let info = self.client.hub(hub).await?;
        let leaving = self.payers(hub).filter(|(_, payer)| payer.withdraws_at.is_some());
        let leaving = Vec::from_iter(leaving.map(|(account, _)| account.index));
        let mut actions = Vec::new();
        for batch in leaving.chunks(MAX_PROOFS) {
            let proven = proofs(PATIENCE, || self.client.account_leaves(&info, batch)).await?;
            for (&index, found) in batch.iter().zip(proven.items) {
                let account = AccountId { hub, index };
                let epoch = proven.root.epoch;
                actions.push((account, Action::Withdraw { account, epoch, proof: found.proof }));
            }
        }
        let sent = stream::iter(actions).map(|(account, action)| self.as_owner(account, action));
        sent.buffer_unordered(IN_FLIGHT).map_ok(drop).try_collect().await
    }

    /// Everything that the checker needs from the ledger, as of now.
    async fn chain(&self) -> Result<Chain> {
        let ledger = self.client.ledger();
        let pools = ledger.hubs().await?.iter().map(|hub| hub.pool).collect();
        let tip = ledger.reach(Height(0)).await?.0 as usize;
        let mut followed = self.followed.subscribe();
        let mut chain = {
            let followed = followed.wait_for(|followed| followed.blocks.len() >= tip).await?;
            let blocks = followed.blocks.clone();
            Chain { blocks, roots: followed.roots.clone(), pools, balances: Vec::new() }
        };
        let fee = self.client.terms().await?.fee;
        let mut fees = BTreeMap::<PublicKey, Amount>::new();
        for entry in chain.blocks.iter().flat_map(|block| &block.entries) {
            *fees.entry(entry.sender).or_default() += fee;
        }
        let keys = Vec::from_iter(self.scene.keys.providers.iter().map(|key| key.public()));
        let balances = stream::iter(keys.clone()).map(|key| ledger.balance(key)).buffered(LOOKUPS);
        for (key, balance) in keys.iter().zip(balances.try_collect::<Vec<_>>().await?) {
            let before_fees = balance + fees.get(key).copied().unwrap_or_default();
            let gained = before_fees.checked_sub(FEE_MONEY);
            chain.balances.push(gained.with_context(|| format!("{key} paid more than its fees"))?);
        }
        Ok(chain)
    }
}
