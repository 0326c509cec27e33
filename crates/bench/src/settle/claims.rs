//! Providers claim what they have earned: from all hubs in one transaction, as far as it holds.
//!
//! Like real ones, they do not wait for each other. Only the ledger's full queue holds them back.

use std::{convert::Infallible, sync::Arc, time::Duration};

use anyhow::{Context, Error, Result, bail};
use futures_util::future::join_all;
use meterline_client::{Identity, Inquirer, STRAGGLERS, Trouble, ledger::Ledger};
use meterline_protocol::{
    Amount, Epoch, Height, HubId, ProviderId, Root, encode,
    hub::{Finding, Query},
    ledger::{Action, ClaimRow, MAX_ROWS, MAX_TRANSACTION},
};
use rand::RngExt;
use tokio::{select, sync::watch, task::JoinSet, time::timeout};

use super::{Followed, PATIENCE, Settler, connect};
use crate::{
    load::Scene,
    seed::{Draws, Seed},
};

/// What one task fetches and checks in a few seconds.
const PROOFS_A_GROUP: usize = 400_000;
/// How many providers fetch their proofs together.
const PARTY: usize = 256;
/// While faults may be under way, a hub that gives no proofs for this long is left for later.
const IMPATIENCE: Duration = Duration::from_secs(3);
/// More than all of a claim but its rows.
const ENVELOPE: usize = 256;

/// A group of providers, with connections of its own.
pub struct Claimants {
    scene: Arc<Scene>,
    ledger: Arc<dyn Ledger>,
    followed: watch::Receiver<Followed>,
    providers: Vec<ProviderId>,
    draws: Draws,
    /// By hub.
    inquirers: Vec<Inquirer>,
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
        let Settler { scene, followed, .. } = settler;
        let (routes, providers) = (&scene.routes, scene.workload.providers);
        let groups = (providers as usize * routes.len()).div_ceil(PROOFS_A_GROUP);
        let group = |group: usize| Self {
            scene: scene.clone(),
            ledger: connect(scene, &settler.network),
            followed: followed.subscribe(),
            providers: (0..providers).skip(group).step_by(groups).map(ProviderId).collect(),
            draws: seed.draws("claims", &[group as _]),
            inquirers: routes
                .iter()
                .map(|to| Inquirer::new(to.clone(), Identity::ANYONE))
                .collect(),
            claimed: vec![vec![Amount::ZERO; providers as usize]; routes.len()],
            sent: JoinSet::new(),
        };
        (0..groups).map(group).collect()
    }

    /// Claims as roots become final until the run has `ended`, and then all that is left. Gives
    /// a height by which all of it is paid.
    pub async fn run(mut self, mut ended: watch::Receiver<bool>) -> Result<Height> {
        select! {
            _ = ended.wait_for(|ended| *ended) => {}
            Err(error) = self.keep_claiming() => return Err(error),
        }
        self.claim_all().await?;
        Ok(self.ledger.reach(Height(0)).await?)
    }

    /// The workload's share of providers claim against each root as it becomes final. Never
    /// returns unless it fails, and is safe to cancel.
    async fn keep_claiming(&mut self) -> Result<Infallible> {
        let share = self.scene.workload.claims.unwrap_or_default().share;
        let (mut parties, mut epochs) = (self.parties(share), vec![Epoch(0); self.inquirers.len()]);
        loop {
            self.gather(&mut epochs).await;
            while let Some(done) = self.sent.try_join_next() {
                done??;
            }
            for party in parties.iter_mut().filter(|party| Arc::strong_count(&party.waiting) == 1) {
                // A hub may be out of reach during a fault, but its proofs are never wrong.
                self.claim(party, IMPATIENCE).await?;
            }
            self.followed.changed().await?;
        }
    }

    /// As a watcher does: once a hub has a final root that is newer than `epochs`, waits a while
    /// for the others to have one.
    async fn gather(&mut self, epochs: &mut [Epoch]) {
        let epoch = |at: &Followed, hub| at.newest_final(hub).map_or(Epoch(0), |it| it.root.epoch);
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
            if let Some(unreached) = self.claim(&mut party, PATIENCE).await? {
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
        let epochs = vec![Epoch(0); self.inquirers.len()];
        chosen
            .chunks(PARTY)
            .map(|ids| Party {
                providers: ids.into(),
                epochs: epochs.clone(),
                waiting: Arc::default(),
            })
            .collect()
    }

    /// A hub that gives no proofs does not hold up the claims on the others, and is returned.
    async fn claim(&mut self, party: &mut Party, patience: Duration) -> Result<Option<Error>> {
        let news = self.inquirers.iter_mut().enumerate().filter_map(|(hub, inquirer)| {
            let root = self.followed.borrow().newest_final(hub)?.root;
            let providers = &party.providers;
            let fetch = async move { (root, fetch(inquirer, root, providers, patience).await) };
            (root.epoch > party.epochs[hub]).then_some(fetch)
        });
        let (mut claims, mut unreached) = (vec![Vec::new(); party.providers.len()], None);
        for (Root { hub: HubId(hub), epoch, .. }, rows) in join_all(news).await {
            let rows = match rows {
                Err(error) if error.is::<Trouble>() => {
                    unreached = Some(error);
                    continue;
                }
                rows => rows?,
            };
            party.epochs[usize::from(hub)] = epoch;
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
        Ok(unreached)
    }

    /// A repeat is a transaction of its own, so that the ledger cannot know it by its id.
    fn send(&mut self, party: &Party, provider: ProviderId, rows: Vec<ClaimRow>) {
        let (scene, ledger) = (&self.scene, &self.ledger);
        let repeated = self.draws.random_bool(scene.workload.claims.unwrap_or_default().repeated);
        for action in
            std::iter::repeat_n(Action::Claim { provider, rows }, 1 + usize::from(repeated))
        {
            let (ledger, key) = (ledger.clone(), scene.keys.providers[provider.0 as usize].clone());
            let waiting = party.waiting.clone();
            self.sent.spawn(async move {
                Ok(ledger.submit(&key, action).await.map(|_| drop(waiting))?)
            });
        }
    }
}

/// Each provider's row for `root`, and what it proves that the provider has earned.
async fn fetch(
    inquirer: &mut Inquirer,
    root: Root,
    providers: &[ProviderId],
    patience: Duration,
) -> Result<Vec<(ClaimRow, Amount)>> {
    let Root { hub, epoch, .. } = root;
    let query = |&provider| Query::ProviderProof { epoch, provider };
    let findings =
        inquirer.ask_all(&providers.iter().map(query).collect::<Vec<_>>(), patience).await;
    let findings =
        findings.with_context(|| format!("hub {hub} gives no proofs for epoch {epoch}"))?;
    let row = |(provider, finding): (&ProviderId, Finding)| {
        let Finding::ProviderProof(proof) = finding else {
            bail!("hub {hub} gave {finding:?} for a provider's proof");
        };
        let leaf = proof.verify(&root.providers, provider.0);
        let leaf =
            leaf.with_context(|| format!("hub {hub}, epoch {epoch}, provider {provider}"))?;
        let earned = leaf.map_or(Amount::ZERO, |leaf| leaf.earned());
        Ok((ClaimRow { hub, epoch, proof }, earned))
    };
    providers.iter().zip(findings).map(row).collect()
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
