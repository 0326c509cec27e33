//! Turns each seal into a root, in [idle] time if there is enough, and keeps what validators may need of it.
//!
//! Every replica does this, so a new leader has nothing to rebuild, and any replica can send a
//! validator the leaves. Trees are copy-on-write, so keeping a root costs only the memory of the
//! leaves that have changed since.

use std::{
    convert::Infallible,
    future::{pending, ready},
    sync::Arc,
};

use meterline_escrow::{PairTrees, PublicTrees, Resealed, Sealed};
use meterline_host::Priority;
use meterline_protocol::{Epoch, Root};
use tokio::{
    sync::{mpsc, oneshot, watch},
    time::Instant,
};

use crate::{
    Hub,
    idle::{self, IdleThreads, LARGE_SEAL},
};

/// The pairs are in at least this many shares, so that a seal that is late need not begin afresh.
const LEAST_SHARES: usize = 4;

pub enum Work {
    Seal(Arc<Sealed>),
    /// The state was replaced by a checkpoint. The next seal has every leaf.
    Forget,
}

/// A root that this replica computed, with all of its leaves.
pub struct Computed {
    pub root: Root,
    pub public: PublicTrees,
    pub pairs: Vec<PairTrees>,
    at_ms: u64,
}

/// The roots that this replica holds.
#[derive(Clone, Default)]
pub struct Held {
    newest: Option<Arc<Computed>>,
    /// The leaves that the newest seal changed, to offer to validators. They are here from before
    /// its root is computed until that root is posted.
    changes: Option<Arc<Sealed>>,
    /// Until the newest root is posted, the root before it. That is the ledger's, and so the one to
    /// refill validators with (S2).
    previous: Option<Arc<Computed>>,
}

impl Held {
    pub fn newest_root(&self) -> Option<Root> {
        self.newest.as_ref().map(|computed| computed.root)
    }

    /// The leaves in which `root` differs from the root before it.
    pub fn changes(&self, root: &Root) -> Option<Arc<Sealed>> {
        self.changes_at(root.epoch).filter(|_| self.newest_root() == Some(*root))
    }

    /// The leaves that the seal of `epoch` changed, whether or not its root has been computed.
    pub fn changes_at(&self, epoch: Epoch) -> Option<Arc<Sealed>> {
        self.changes.clone().filter(|sealed| sealed.seal.epoch == epoch)
    }
}

#[derive(Default)]
pub struct Roots(watch::Sender<Held>);

impl Roots {
    pub fn subscribe(&self) -> watch::Receiver<Held> {
        self.0.subscribe()
    }

    /// The epoch of the newest root, and when it was computed.
    pub fn newest_epoch(&self) -> Option<(Epoch, u64)> {
        self.0.borrow().newest.as_ref().map(|computed| (computed.root.epoch, computed.at_ms))
    }

    pub fn get(&self, epoch: Epoch) -> Option<Arc<Computed>> {
        let held = self.0.borrow();
        held.newest.iter().chain(&held.previous).find(|it| it.root.epoch == epoch).cloned()
    }

    /// What is replaced is freed outside the lock, since intake threads take that too.
    fn replace(&self, change: impl FnOnce(Held) -> Held) -> Held {
        let held = self.0.borrow().clone();
        self.0.send_replace(change(held))
    }
}

pub async fn run(hub: Arc<Hub>, mut seals: mpsc::Receiver<Work>) {
    let threads = hub.config.tuning.sealer_threads(&hub.host);
    let (idle, shares) =
        (IdleThreads::start(&hub, threads), LEAST_SHARES.next_multiple_of(threads) as u32);
    let mut pairs = PairTrees::shares(shares);
    let mut public = PublicTrees::default();
    let (mut unposted, mut next) = (None, None);
    loop {
        let posted = hub.when(|head| unposted.filter(|epoch| head.epochs.posted >= *epoch));
        let work = tokio::select! {
            biased;
            _ = posted => None,
            () = ready(()), if next.is_some() => next.take(),
            Some(work) = seals.recv() => Some(work),
        };
        match work {
            None => {
                let old = hub.roots.replace(|held| Held {
                    newest: held.newest,
                    changes: held.changes.filter(|it| Some(it.seal.epoch) > unposted),
                    previous: None,
                });
                if old.changes.as_ref().is_some_and(|sealed| idle::suits(&hub, sealed)) {
                    idle.free(old);
                }
                unposted = None;
            }
            Some(Work::Forget) => {
                hub.roots.replace(|_| Held::default());
                pairs = PairTrees::shares(shares);
                public = PublicTrees::default();
            }
            Some(Work::Seal(sealed)) => {
                hub.roots.replace(|held| Held { changes: Some(sealed.clone()), ..held });
                let deadline = idle::deadline(&hub, &sealed);
                let providers = tokio::select! {
                    biased;
                    never = look_ahead(&hub, &mut seals, &mut next) => match never {},
                    providers = seal_pairs(&hub, &idle, deadline, &mut pairs, &sealed) => providers,
                };
                let root;
                let (ledger, id) = (hub.config.network.ledger, hub.config.hub);
                let seal_public = move || {
                    let mut public = public.clone();
                    (public.seal(ledger, id, &sealed, &providers), public)
                };
                (root, public) = idle.run(deadline, seal_public).await;
                tracing::debug!(epoch = %root.epoch, id = %root.id(), "computed a root");
                let at_ms = hub.host.system.unix_ms();
                let computed =
                    Computed { root, public: public.clone(), pairs: pairs.clone(), at_ms };
                hub.roots.replace(|held| Held {
                    newest: Some(Arc::new(computed)),
                    previous: held.newest,
                    changes: held.changes,
                });
                unposted = Some(root.epoch);
            }
        }
    }
}

/// After a restart, every tree is rebuilt before the newest seal is hashed. Validators can check
/// that seal's changes meanwhile.
async fn look_ahead(
    hub: &Hub,
    seals: &mut mpsc::Receiver<Work>,
    next: &mut Option<Work>,
) -> Infallible {
    *next = seals.recv().await;
    if let Some(Work::Seal(sealed)) = next {
        hub.roots.replace(|held| Held { changes: Some(sealed.clone()), ..held });
    }
    pending().await
}

async fn seal_pairs(
    hub: &Hub,
    idle: &IdleThreads,
    deadline: Instant,
    shares: &mut Vec<PairTrees>,
    sealed: &Arc<Sealed>,
) -> Vec<Resealed> {
    if sealed.pair_count() as usize >= hub.host.system.threshold(LARGE_SEAL) {
        meterline_host::note_rare("large-seal");
        return seal_in_parallel(hub, shares, sealed).await;
    }
    let (count, old, sealed) = (shares.len(), std::mem::take(shares), sealed.clone());
    let seal = move |index: usize| seal_share(old[index].clone(), &sealed);
    collect(idle.map(count, deadline, seal).await, shares)
}

/// Divides the shares among threads of their own.
async fn seal_in_parallel(
    hub: &Hub,
    shares: &mut Vec<PairTrees>,
    sealed: &Arc<Sealed>,
) -> Vec<Resealed> {
    let mut lent = Vec::new();
    for threads_left in (1..=hub.config.tuning.sealer_threads(&hub.host)).rev() {
        let own = Vec::from_iter(shares.drain(..shares.len() / threads_left));
        let (sealed, (give_back, returned)) = (sealed.clone(), oneshot::channel::<Vec<_>>());
        hub.host.spawn("sealer", Priority::Background, async move {
            let _ = give_back.send(own.into_iter().map(|it| seal_share(it, &sealed)).collect());
        });
        lent.push(returned);
    }
    let mut results = Vec::new();
    for returned in lent {
        results.extend(returned.await.expect("the thread runs to its end"));
    }
    collect(results, shares)
}

fn seal_share(mut share: PairTrees, sealed: &Sealed) -> (PairTrees, Vec<Resealed>) {
    let providers = share.seal(sealed);
    (share, providers)
}

/// The shares must come back in their order, because a provider's share is found by its position.
fn collect(results: Vec<(PairTrees, Vec<Resealed>)>, shares: &mut Vec<PairTrees>) -> Vec<Resealed> {
    let mut providers = Vec::new();
    for (share, leaves) in results {
        shares.push(share);
        providers.extend(leaves);
    }
    providers
}

#[cfg(test)]
mod tests {
    use meterline_protocol::{Amount, ProviderId};

    use super::*;
    use crate::testing::{PROVIDERS, TestHub};

    #[tokio::test]
    async fn a_large_seal_gives_the_same_trees_as_a_small_one() {
        let (mut test, mut seals) = TestHub::new().await;
        for provider in 0..PROVIDERS {
            test.pay(ProviderId(provider), Amount(10 + u64::from(provider)));
        }
        test.seal_first_epoch();
        let Some(Work::Seal(sealed)) = seals.recv().await else { panic!("no seal") };

        let mut whole = PairTrees::shares(1);
        whole[0].seal(&sealed);
        let mut shares = PairTrees::shares(PROVIDERS);
        assert_eq!(seal_in_parallel(&test.hub, &mut shares, &sealed).await.len(), shares.len());
        for provider in (0..PROVIDERS).map(ProviderId) {
            let root = |shares| PairTrees::of(shares, provider).map(|tree| tree.root());
            assert_eq!(root(&shares), root(&whole));
        }
    }
}
