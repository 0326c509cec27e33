//! Copies those layers of a peer's checkpoint that this replica lacks, and makes a checkpoint of them.
//!
//! Nothing changes, on disk or in the machine, until the new manifest is in place. So a crash or a
//! full disk at any point leaves the old checkpoint and its log, or else the new checkpoint.

use std::{collections::BTreeMap, convert::Infallible, io, sync::Arc};

use meterline_host::note_rare;
use tokio::sync::{mpsc, oneshot, watch};

use super::{
    Checkpoint, Checkpoints, ChunkSender, Chunks, Digests, Layer, Layers, Listed, Manifest, Stack,
    appender::{Appender, Pace},
    manifest::Written,
};

/// Enough to keep the network busy during a sync.
const CHUNKS_AHEAD: usize = 32;

/// This replica's copies of a peer's layers, whole or not, by the peer's ids.
type Copies = BTreeMap<u64, Arc<Layer>>;

#[derive(Default)]
pub struct Transfers {
    /// What the last transfer had written when it broke. The transfer under way holds the lock.
    interrupted: tokio::sync::Mutex<Copies>,
    /// Changes when a transfer begins, which ends the one before.
    began: watch::Sender<()>,
}

impl Transfers {
    pub fn forget_interrupted(&self) {
        if let Ok(mut interrupted) = self.interrupted.try_lock() {
            interrupted.clear();
        }
    }
}

/// The network's end of a checkpoint that is being received.
pub struct Receiving {
    /// The ids of the layers that this replica needs, and how many bytes of each it has already.
    pub held: oneshot::Receiver<BTreeMap<u64, u64>>,
    /// Takes the rest, with those ids.
    pub chunks: ChunkSender,
    pub saved: oneshot::Receiver<Arc<Checkpoint>>,
}

impl Checkpoints {
    /// Begins to copy a peer's checkpoint, from where an earlier transfer of its layers broke off.
    pub fn receive(self: &Arc<Self>, offered: Manifest, ancestors: Digests) -> Receiving {
        let (tell_held, held) = oneshot::channel();
        let (chunks, from_network) = mpsc::channel(CHUNKS_AHEAD);
        let (tell_saved, saved) = oneshot::channel();
        self.transfers.began.send_replace(());
        let mut next_began = self.transfers.began.subscribe();
        let this = self.clone();
        let copy = async move {
            let mut copies = this.transfers.interrupted.lock().await;
            let ours = this.on_disk().await;
            let delta = ours.as_ref().and_then(|ours| plan_delta(ours, &offered, &ancestors));
            let (our_base, wanted) = delta.unwrap_or((Layers::new(), offered.layers));
            *copies = this.copies_of(&wanted, ours, &copies)?;
            let _ = tell_held.send(copies.iter().map(|(id, copy)| (*id, copy.bytes())).collect());
            if this.fill_layers(&wanted, &copies, from_network, &mut next_began).await? {
                let copies = std::mem::take(&mut *copies);
                let Ok(mut layers) =
                    wanted.try_map(|it| Ok::<_, Infallible>(copies[&it.id].clone()));
                note_rare(if our_base.is_empty() { "whole-received" } else { "delta-received" });
                layers.base.extend(our_base);
                let checkpoint = Checkpoint::new(offered.header, layers, ancestors);
                this.name(&checkpoint).await?;
                let _ = tell_saved.send(checkpoint);
            }
            Ok(())
        };
        let alarm = self.disk.alarm.clone();
        self.disk.chores.spawn(async move { drop(alarm.check(copy.await)) });
        Receiving { held, chunks, saved }
    }

    /// A layer for each that is wanted. It is empty, unless some or all of it has been copied before.
    fn copies_of(
        &self,
        wanted: &Stack<Listed>,
        ours: Option<Arc<Checkpoint>>,
        interrupted: &Copies,
    ) -> io::Result<Copies> {
        let finished = ours.iter().flat_map(|checkpoint| checkpoint.layers.values());
        let earlier = finished.chain(interrupted.values()).filter(|layer| !layer.is_damaged());
        let earlier: BTreeMap<_, _> = earlier.map(|layer| (layer.source, layer)).collect();
        let mut copies = Copies::new();
        for listed in wanted.values() {
            let copy = match earlier.get(&Some(listed.id)) {
                Some(&copy) => copy.clone(),
                None => self.create_layer(listed.written_at, Some(listed.id))?,
            };
            if copy.bytes() > 0 && interrupted.contains_key(&listed.id) {
                note_rare("transfer-resumed");
            }
            copies.insert(listed.id, copy);
        }
        Ok(copies)
    }

    /// Returns whether every layer is whole. Whatever has come is synced either way.
    /// It is not paced, since the sender already yields to the group's commits.
    async fn fill_layers(
        &self,
        wanted: &Stack<Listed>,
        layers: &Copies,
        mut chunks: Chunks,
        next_began: &mut watch::Receiver<()>,
    ) -> io::Result<bool> {
        let sizes = BTreeMap::from_iter(wanted.values().map(|listed| (listed.id, listed.bytes)));
        let is_whole = |id: &u64| layers[id].bytes() == sizes[id];
        let (mut appender, pace) = (Appender::new(), Pace::unlimited(&*self.host.system));
        loop {
            let chunk = tokio::select! {
                biased;
                _ = next_began.changed() => None,
                chunk = chunks.recv() => chunk.flatten(),
            };
            let is_wanted = |(id, _): &(u64, _)| layers.contains_key(id) && !is_whole(id);
            let Some((id, chunk)) = chunk.filter(is_wanted) else { break };
            appender.append(&layers[&id], &chunk, pace).await?;
        }
        appender.sync().await?;
        Ok(layers.keys().all(is_whole))
    }
}

/// Our own base, and the offered layers that go on top of it, unless it takes all of them.
///
/// The digests must show that our checkpoint leads to the offered one. Indexes cannot: a group that
/// has gone on without some of its data has used them again for other entries.
fn plan_delta(
    ours: &Checkpoint,
    offered: &Manifest,
    ancestors: &Digests,
) -> Option<(Layers, Stack<Listed>)> {
    let is_ancestor = *ancestors.get(&ours.header.index())? == ours.header.digest?;
    let base = &ours.layers.base;
    let since = base.values().map(Written::written_at).max()?;
    let is_sound = !base.values().any(|layer| layer.is_damaged());
    let wanted = Stack { base: BTreeMap::new(), deltas: offered.layers.after(since)? };
    (is_ancestor && is_sound && since <= offered.header.index()).then(|| (base.clone(), wanted))
}

#[cfg(test)]
mod tests {
    use meterline_host::Host;

    use super::*;
    use crate::{checkpoint::Header, log::DiskThreads, record, threads::Threads};

    #[tokio::test]
    async fn half_of_a_layer_is_no_checkpoint_and_the_next_transfer_completes_it() {
        let folder = tempfile::tempdir().unwrap();
        let host = Host::os(folder.path()).unwrap();
        let threads = Threads::new(host.clone());
        let disk = DiskThreads::start(&threads, Default::default());
        let checkpoints = Arc::new(Checkpoints::new(host, disk, 1, watch::channel(0).1, None));
        let mut stored = Vec::new();
        record::put(&mut stored, 0, &(), b"half");
        let half = stored.len() as u64;
        let layers = Stack::whole([(0, Listed { id: 7, bytes: 2 * half, written_at: 0 })].into());
        let offered = Manifest { header: Header::default(), layers };

        for (had, is_whole) in [(0, false), (half, true)] {
            let Receiving { held, chunks, saved } =
                checkpoints.receive(offered.clone(), Digests::new());
            assert_eq!(held.await.unwrap(), [(7, had)].into());
            chunks.send(Some((7, "half".into()))).await.unwrap();
            drop(chunks);
            assert_eq!(saved.await.is_ok(), is_whole);
            assert_eq!(checkpoints.on_disk().await.is_some(), is_whole);
        }
        threads.join().await;
    }
}
