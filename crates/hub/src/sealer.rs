//! Turns each seal into a root, on background threads, and keeps the trees that proofs come from.
//!
//! Every replica does this, so a new leader has nothing to rebuild and any replica serves proofs.

use std::{collections::VecDeque, sync::Arc};

use meterline_escrow::{PairTrees, PublicTrees, Resealed, Sealed};
use meterline_host::Priority;
use meterline_protocol::{AccountIndex, Epoch, PairProof, ProviderId, Root, archive::Run};
use parking_lot::Mutex;
use tokio::sync::{RwLock, mpsc, oneshot, watch};

use crate::Hub;

/// Proofs are served for this many roots before the newest final one, since a claimant's news of
/// the ledger may be older than ours. Later roots are kept too, at a few megabytes each.
const FINAL_ROOTS_KEPT: u32 = 4;
/// Demands can put off finality for as long as someone pays. Past this many roots, those in the
/// middle are dropped, and come back from the archive in their turn.
const ROOTS_KEPT: usize = 512;

/// Fewer changed pairs than this take one thread a few seconds at most. More threads would have
/// the root sooner, and make receipts wait meanwhile.
const LARGE_SEAL: u32 = 4_000_000;

pub enum Work {
    Seal(Box<Sealed>),
    /// The state was replaced by a checkpoint. The next seal has every leaf.
    Forget,
}

/// A root that this replica computed.
pub struct Computed {
    pub root: Root,
    pub trees: PublicTrees,
    pub at_ms: u64,
}

pub struct Roots {
    pub newest: watch::Sender<Option<Arc<Computed>>>,
    recent: Mutex<VecDeque<Arc<Computed>>>,
    /// Too large to keep for any root but the newest, which changes only under the write lock.
    pairs: RwLock<Vec<PairTrees>>,
    /// What the newest seal changed, for the archive, in the order of providers.
    changes: Mutex<(Epoch, Arc<[Run]>)>,
}

impl Roots {
    pub fn new(threads: usize) -> Self {
        let pairs = RwLock::new(PairTrees::shares(threads as u32));
        let (recent, changes) = Default::default();
        Self { newest: watch::Sender::new(None), recent, pairs, changes }
    }

    pub fn get(&self, epoch: Epoch) -> Option<Arc<Computed>> {
        self.recent.lock().iter().rev().find(|computed| computed.root.epoch == epoch).cloned()
    }

    /// `None` while a seal is being hashed, and before the first.
    pub fn prove_pair(
        &self,
        account: AccountIndex,
        provider: ProviderId,
    ) -> Option<(Root, PairProof)> {
        let pairs = self.pairs.try_read().ok().filter(|shares| !shares.is_empty())?;
        let newest = self.newest.borrow().clone()?;
        let pair = PairTrees::prove(&pairs, account, provider);
        Some((newest.root, PairProof { provider: newest.trees.providers.prove(provider.0), pair }))
    }

    pub fn changes(&self, epoch: Epoch) -> Option<Arc<[Run]>> {
        let (newest, runs) = self.changes.lock().clone();
        (newest == epoch).then_some(runs)
    }

    /// All of a provider's pairs, if the root of `epoch` is still the newest.
    pub async fn pairs_of(&self, epoch: Epoch, provider: ProviderId) -> Option<Run> {
        let pairs = self.pairs.read().await;
        self.newest.borrow().as_ref().filter(|newest| newest.root.epoch == epoch)?;
        Some(Run::whole(provider, PairTrees::of(&pairs, provider)?))
    }

    fn keep(&self, computed: Computed, claimable: Epoch) {
        let computed = Arc::new(computed);
        self.newest.send_replace(Some(computed.clone()));
        let mut recent = self.recent.lock();
        recent.push_back(computed);
        let outdated =
            recent.partition_point(|old| old.root.epoch.0 + FINAL_ROOTS_KEPT < claimable.0);
        // Freed after the lock is let go, since intake threads take it too.
        let _outdated: Vec<_> = recent.drain(..outdated).collect();
        let _surplus = (recent.len() > ROOTS_KEPT).then(|| recent.remove(ROOTS_KEPT / 2));
        drop(recent);
    }
}

pub async fn run(hub: Arc<Hub>, mut seals: mpsc::Receiver<Work>) {
    let mut trees = PublicTrees::default();
    while let Some(work) = seals.recv().await {
        let mut pairs = hub.roots.pairs.write().await;
        let sealed: Arc<Sealed> = match work {
            Work::Seal(sealed) => sealed.into(),
            Work::Forget => {
                hub.roots.newest.send_replace(None);
                (*pairs, trees) = (PairTrees::shares(pairs.len() as u32), PublicTrees::default());
                continue;
            }
        };
        let mut providers = seal_pairs(&hub, &mut pairs, &sealed).await;
        let root = trees.seal(hub.config.network.ledger, hub.config.hub, &sealed, &providers);
        tracing::debug!(epoch = %root.epoch, id = %root.id(), "computed a root");
        let computed = Computed { root, trees: trees.clone(), at_ms: hub.host.system.unix_ms() };
        providers.sort_unstable_by_key(|(_, run)| run.provider);
        let changes = (root.epoch, providers.into_iter().map(|(_, run)| run).collect());
        let _older = std::mem::replace(&mut *hub.roots.changes.lock(), changes);
        let claimable = hub.view.head.borrow().epochs.claimable;
        hub.roots.keep(computed, claimable);
    }
}

/// Lends each share to a thread of its own, if the seal is large.
async fn seal_pairs(hub: &Hub, shares: &mut Vec<PairTrees>, sealed: &Arc<Sealed>) -> Vec<Resealed> {
    if sealed.pairs.count() < LARGE_SEAL {
        return shares.iter_mut().flat_map(|share| share.seal(sealed)).collect();
    }
    let lend = |mut share: PairTrees| {
        let (sealed, (give_back, returned)) = (sealed.clone(), oneshot::channel());
        hub.host.spawn("sealer", Priority::Background, async move {
            let providers = share.seal(&sealed);
            let _ = give_back.send((share, providers));
        });
        returned
    };
    let lent: Vec<_> = shares.drain(..).map(lend).collect();
    let mut providers = Vec::new();
    for returned in lent {
        let (share, leaves) = returned.await.expect("the thread runs to its end");
        shares.push(share);
        providers.extend(leaves);
    }
    providers
}

#[cfg(test)]
mod tests {
    use meterline_protocol::{Node, ledger::Terms};

    use super::*;

    #[test]
    fn the_newest_final_root_can_be_proven_even_with_a_root_in_every_block() {
        let (roots, finality) = (Roots::new(1), Terms::default().finality);
        for epoch in 1..3 * finality {
            let root = Root {
                ledger: Default::default(),
                hub: Default::default(),
                epoch: Epoch(epoch),
                previous: Default::default(),
                seen: Default::default(),
                accounts: Node::EMPTY,
                providers: Node::EMPTY,
            };
            let claimable = Epoch(epoch.saturating_sub(finality + 1));
            roots.keep(Computed { root, trees: PublicTrees::default(), at_ms: 0 }, claimable);
            assert!(claimable == Epoch(0) || roots.get(claimable).is_some(), "at epoch {epoch}");
            assert!(roots.recent.lock().len() as u32 <= finality + FINAL_ROOTS_KEPT + 2);
        }
    }
}
