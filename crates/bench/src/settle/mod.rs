//! All that a run does on the ledger: top-ups, withdrawals, claims, and reading it back.

mod claims;

use std::{convert::Infallible, pin::pin, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use futures_util::{
    StreamExt, TryStreamExt,
    future::{try_join, try_join_all},
    stream,
};
use meterline_client::{
    Identity, Inquirer, Network,
    ledger::{Ledger, Remote},
};
use meterline_host::{Os, Tls};
use meterline_protocol::{
    AccountId, AccountIndex, Amount, Epoch, Height, HubId,
    hub::{Finding, Query},
    ledger::{Action, Block, HubInfo, MAX_BLOCK, PostedRoot},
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
    load::{News, Scene},
    observe::Observer,
    plan::Payer,
    run,
    seed::Seed,
    time::Clock,
};

/// How long a hub may fail to answer a question once all faults are over.
const PATIENCE: Duration = Duration::from_secs(60);
/// Enough transactions on their way to fill the next block, while this one's outcomes are read.
const IN_FLIGHT: usize = 2 * MAX_BLOCK + MAX_BLOCK / 2;
const LOOKUPS: usize = 128;

/// The ledger so far.
#[derive(Default)]
pub struct Followed {
    pub blocks: Vec<Block>,
    pub hubs: Vec<HubInfo>,
}

impl Followed {
    pub fn newest_final(&self, hub: usize) -> Option<PostedRoot> {
        self.hubs.get(hub)?.newest_final
    }
}

pub struct Settler {
    scene: Arc<Scene>,
    network: Network,
    ledger: Arc<dyn Ledger>,
    pub followed: watch::Sender<Followed>,
}

fn connect(scene: &Scene, network: &Network) -> Arc<dyn Ledger> {
    let outage = Duration::from_secs_f64(scene.workload.duration_s) + run::PATIENCE;
    Arc::new(Remote::with_patience(Arc::new(Tls::default()), Arc::new(Os), network, outage))
}

impl Settler {
    pub fn new(scene: Arc<Scene>, network: &Network) -> Self {
        let (ledger, network) = (connect(&scene, network), network.clone());
        Self { scene, network, ledger, followed: watch::Sender::default() }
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
                self.ledger.reach(done?.context("a claim failed")?).await?;
            }
            Ok(Instant::now())
        });
        let last_roots = async {
            let seen = self.move_money(clock, news).await?;
            let epochs = epochs.await?;
            display.stage("waiting for the last roots to be final");
            let finality = timeout(self.scene.workload.patience(), self.finality(&epochs, seen));
            finality.await.context("the last roots did not become final")?
        };
        select! {
            finality = last_roots => finality?,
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
            let block = self.ledger.block(height).await?;
            let block = block.with_context(|| format!("the ledger has lost block {height}"))?;
            let hubs = self.ledger.hubs().await?;
            self.followed.send_modify(|followed| {
                followed.blocks.push(block);
                followed.hubs = hubs;
            });
        }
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
        let mut observer = Observer::new(&self.scene.routes[hub]);
        let deadline = clock.instant(workload.measured().end.max(clock.now())) + 2 * PATIENCE;
        let applied = timeout_at(deadline, observer.until(|status| status.next_block > height));
        applied.await.with_context(|| format!("hub {hub} never applied block {height}"))?;
        news.send_modify(|news| news.top_ups[hub][stream].end = clock.now());
        Ok(height)
    }

    /// A transaction that fails is left for the checker to find in its block.
    async fn as_owner(&self, account: AccountId, action: Action) -> Result<Height> {
        Ok(self.ledger.submit(&self.scene.keys.owner(account), action).await?.height)
    }

    /// Waits until each hub has a final root for its epoch in `epochs` that has `seen` this block.
    async fn finality(&self, epochs: &[Epoch], seen: Height) -> Result<()> {
        let is_final = |followed: &Followed| {
            epochs.iter().enumerate().all(|(hub, &epoch)| {
                followed
                    .newest_final(hub)
                    .is_some_and(|p| p.root.epoch >= epoch && p.root.seen >= seen)
            })
        };
        self.followed.subscribe().wait_for(is_final).await?;
        Ok(())
    }

    /// Takes out what the hubs' newest final roots have released.
    async fn withdraw(&self) -> Result<()> {
        try_join_all(self.hubs().map(|hub| self.withdraw_from(hub))).await.map(drop)
    }

    async fn withdraw_from(&self, hub: HubId) -> Result<()> {
        let posted = self.followed.borrow().newest_final(hub.0.into());
        let epoch = posted.context("no root is final")?.root.epoch;
        let leaving = self.payers(hub).filter(|(_, payer)| payer.withdraws_at.is_some());
        let query =
            |(id, _): (AccountId, _)| (id, Query::AccountProof { epoch, account: id.index });
        let (accounts, queries): (Vec<_>, Vec<_>) = leaving.map(query).unzip();
        let route = self.scene.routes[usize::from(hub.0)].clone();
        let proofs = Inquirer::new(route, Identity::ANYONE).ask_all(&queries, PATIENCE).await?;
        let withdraw = |(account, finding)| async move {
            let Finding::AccountProof(proof) = finding else {
                anyhow::bail!("hub {hub} gave {finding:?} for an account's proof");
            };
            self.as_owner(account, Action::Withdraw { account, epoch, proof }).await.map(drop)
        };
        let withdrawals = stream::iter(accounts.into_iter().zip(proofs)).map(withdraw);
        withdrawals.buffer_unordered(IN_FLIGHT).try_collect().await
    }

    /// Everything that the checker needs from the ledger, as of now.
    async fn chain(&self) -> Result<Chain> {
        let hubs = self.ledger.hubs().await?;
        let tip = self.ledger.reach(Height(0)).await?.0 as usize;
        let mut followed = self.followed.subscribe();
        let blocks =
            followed.wait_for(|followed| followed.blocks.len() >= tip).await?.blocks.clone();
        let mut roots = Vec::new();
        for hub in &hubs {
            let epochs = (1..=hub.newest.map_or(0, |newest| newest.root.epoch.0)).map(Epoch);
            let posted = stream::iter(epochs).map(|epoch| self.ledger.root(hub.id, epoch));
            let posted: Vec<_> = posted.buffered(LOOKUPS).try_collect().await?;
            roots.push(posted.into_iter().flatten().map(|posted| posted.root).collect());
        }
        let keys = stream::iter(&self.scene.keys.providers);
        let balances = keys.map(|key| self.ledger.balance(key.public())).buffered(LOOKUPS);
        let (pools, balances) = (hubs.iter().map(|hub| hub.pool).collect(), balances.try_collect());
        Ok(Chain { blocks, roots, pools, balances: balances.await? })
    }
}
