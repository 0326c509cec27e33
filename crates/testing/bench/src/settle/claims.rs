//! Providers claim what they have earned: from all hubs in one transaction, as far as it holds.
//!
//! Like real ones, they do not wait for each other. Only the ledger's full queue holds them back.

use std::{convert::Infallible, sync::Arc, time::Duration};

use anyhow::{Error, Result};
use futures_util::future::{join_all, try_join_all};
use meterline_client::{Client, MAX_PROOFS, STRAGGLERS};
use meterline_protocol::{
    Amount, Epoch, Height, ProviderId, encode,
    ledger::{Action, ClaimRow, HubInfo, MAX_ROWS, MAX_TRANSACTION},
};
use rand::RngExt;
use tokio::{select, sync::watch, task::JoinSet, time::timeout};

use super::{Followed, PATIENCE, Settler, connect, proofs};
use crate::{
    plan::Scene,
    seed::{Draws, Seed},
};

/// What one task fetches and checks in a few seconds.
const PROOFS_A_GROUP: usize = 400_000;
/// How many providers fetch their proofs together.
const PARTY: usize = 256;
/// While faults may be under way, a hub whose validators give no proofs for this long is left for later.
const IMPATIENCE: Duration = Duration::from_secs(3);
/// More than all of a claim but its rows.
const ENVELOPE: usize = 256;

/// A group of providers, with connections of its own.
pub struct Claimants {
    scene: Arc<Scene>,
    client: Client,
    followed: watch::Receiver<Followed>,
    providers: Vec<ProviderId>,
    draws: Draws,
    /// By hub, then by provider: what it has claimed so far.
    claimed: Vec<Vec<Amount>>,
    sent: JoinSet<Result<()>>,
}

/// Some providers, and the newest root of each hub that they have claimed against.
struct Party {
    providers: Vec<ProviderId>,
    epochs: Vec<Epoch>,
    /// Each of their claims holds a copy until it is in a block.
    waiting: Arc<()>,
}

impl Claimants {
    /// All the providers, in as many groups as it takes to outrun the ledger.
    pub fn groups(settler: &Settler, seed: Seed) -> Vec<Self> {
        let Settler { scene, routes, followed, .. } = settler;
        let providers = scene.workload.all_providers();
        let groups = (providers as usize * routes.len()).div_ceil(PROOFS_A_GROUP);
        let group = |group: usize| Self {
            scene: scene.clone(),
            client: connect(scene, &settler.network),
            followed: followed.subscribe(),
            providers: (0..providers).skip(group).step_by(groups).map(ProviderId).collect(),
            draws: seed.draws("claims", &[group as _]),
            claimed: vec![vec![Amount::ZERO; providers as usize]; routes.len()],
            sent: JoinSet::new(),
        };
        (0..groups).map(group).collect()
    }

    /// Claims as roots land until the run has `ended`, and then all that is left. Gives
    /// a height by which all of it is paid.
    pub async fn run(mut self, mut ended: watch::Receiver<bool>) -> Result<Height> {
        select! {
            _ = ended.wait_for(|ended| *ended) => {}
            Err(error) = self.keep_claiming() => return Err(error),
        }
        self.claim_all().await?;
        Ok(self.client.ledger().reach(Height(0)).await?)
    }

    /// The workload's share of providers claim against each root as it lands, unless watchers do
    /// the claiming. Never returns unless it fails, and is safe to cancel.
    async fn keep_claiming(&mut self) -> Result<Infallible> {
        let share = self.scene.workload.claims.filter(|it| !it.watch).unwrap_or_default().share;
        let (mut parties, mut epochs) = (self.parties(share), vec![Epoch(0); self.claimed.len()]);
        loop {
            self.gather(&mut epochs).await;
            while let Some(done) = self.sent.try_join_next() {
                done??;
            }
            for party in parties.iter_mut().filter(|party| Arc::strong_count(&party.waiting) == 1) {
                // The validators may be out of reach during a fault.
                self.claim(party, IMPATIENCE).await;
            }
            self.followed.changed().await?;
        }
    }

    /// As a watcher does: once a hub has a root that is newer than `epochs`, waits a while
    /// for the others to have one.
    async fn gather(&mut self, epochs: &mut [Epoch]) {
        let epoch = |at: &Followed, hub| at.newest(hub).map_or(Epoch(0), |root| root.epoch);
        let news =
            |at: &Followed| (0..epochs.len()).filter(|&hub| epoch(at, hub) > epochs[hub]).count();
        if news(&self.followed.borrow()) > 0 {
            let _ =
                timeout(STRAGGLERS, self.followed.wait_for(|at| news(at) == epochs.len())).await;
        }
        let now = self.followed.borrow();
        epochs.iter_mut().enumerate().for_each(|(hub, known)| *known = epoch(&now, hub));
    }

    /// Every provider claims whatever is left, and waits until it is paid.
    async fn claim_all(&mut self) -> Result<()> {
        for mut party in self.parties(1.0) {
            if let Some(unreached) = self.claim(&mut party, PATIENCE).await {
                return Err(unreached);
            }
        }
        while let Some(done) = self.sent.join_next().await {
            done??;
        }
        Ok(())
    }

    fn parties(&mut self, share: f64) -> Vec<Party> {
        let all = self.providers.iter().copied();
        let chosen: Vec<_> = all.filter(|_| self.draws.random_bool(share)).collect();
        let epochs = vec![Epoch(0); self.claimed.len()];
        chosen
            .chunks(PARTY)
            .map(|ids| Party {
                providers: ids.into(),
                epochs: epochs.clone(),
                waiting: Arc::default(),
            })
            .collect()
    }

    /// A hub without proofs does not hold up the claims on the others. Returns why it had none.
    async fn claim(&mut self, party: &mut Party, patience: Duration) -> Option<Error> {
        let has_news = |hub: &&HubInfo| hub.newest_epoch() > party.epochs[usize::from(hub.id.0)];
        let hubs = Vec::from_iter(self.followed.borrow().hubs.iter().filter(has_news).cloned());
        let fetched = hubs.iter().map(|hub| fetch(&self.client, hub, &party.providers, patience));
        let fetched = join_all(fetched).await;
        let mut claims = vec![Vec::new(); party.providers.len()];
        let mut unreached = None;
        for (info, rows) in hubs.iter().zip(fetched) {
            let hub = info.id.0;
            let rows = match rows {
                Ok(rows) => rows,
                Err(error) => {
                    unreached = Some(error);
                    continue;
                }
            };
            party.epochs[usize::from(hub)] = info.newest_epoch();
            for ((provider, claim), (row, earned)) in
                party.providers.iter().zip(&mut claims).zip(rows)
            {
                let claimed = &mut self.claimed[usize::from(hub)][provider.0 as usize];
                if earned > *claimed {
                    *claimed = earned;
                    claim.push(row);
                }
            }
        }
        for (&provider, rows) in party.providers.iter().zip(claims) {
            split(rows).into_iter().for_each(|rows| self.send(party, provider, rows));
        }
        unreached
    }

    /// A repeat is a transaction of its own, so that the ledger cannot know it by its id.
    fn send(&mut self, party: &Party, provider: ProviderId, rows: Vec<ClaimRow>) {
        let (scene, ledger) = (&self.scene, self.client.ledger());
        let repeated = self.draws.random_bool(scene.workload.claims.unwrap_or_default().repeated);
        for action in
            std::iter::repeat_n(Action::Claim { provider, rows }, 1 + usize::from(repeated))
        {
            let (ledger, key) = (ledger.clone(), scene.keys.provider(provider).clone());
            let waiting = party.waiting.clone();
            self.sent.spawn(async move {
                Ok(ledger.submit(&key, action).await.map(|_| drop(waiting))?)
            });
        }
    }
}

/// Each provider's row for the hub's newest root, and what it proves that the provider has earned.
async fn fetch(
    client: &Client,
    hub: &HubInfo,
    providers: &[ProviderId],
    patience: Duration,
) -> Result<Vec<(ClaimRow, Amount)>> {
    let mut batches = Vec::new();
    for batch in providers.chunks(MAX_PROOFS) {
        batches.push(proofs(patience, || client.provider_leaves(hub, batch)));
    }
    let mut rows = Vec::with_capacity(providers.len());
    for proven in try_join_all(batches).await? {
        for found in proven.items {
            let earned = found.leaf.map_or(Amount::ZERO, |leaf| leaf.earned());
            let row = ClaimRow { hub: hub.id, epoch: proven.root.epoch, proof: found.proof };
            rows.push((row, earned));
        }
    }
    Ok(rows)
}

/// Cuts one provider's rows into transactions that the ledger takes.
fn split(rows: Vec<ClaimRow>) -> Vec<Vec<ClaimRow>> {
    let (mut claims, mut room) = (Vec::<Vec<_>>::new(), 0);
    for row in rows {
        let size = encode(&row).len();
        match claims.last_mut() {
            Some(claim) if size <= room && claim.len() < MAX_ROWS => claim.push(row),
            _ => {
                claims.push(vec![row]);
                room = MAX_TRANSACTION - ENVELOPE;
            }
        }
        room -= size;
    }
    claims
}
