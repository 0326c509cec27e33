//! What a checkpoint remembers of the entries that it covers, so that a history can still be told from
//! another once the log is purged.
//!
//! A **run** is one leader's entries. After a restore the same replica may lead in the same term again,
//! so runs are also told apart by where they begin, and by a **stamp**: the checksum of the first
//! batch, which names a random boot. A leader's first entry is such a batch (see `log::store`).

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    checkpoint::Header,
    log::{Index, Log},
    raft::{Ballot, Position, next_index},
};

/// Each run takes 30 bytes, and two lineages must fit in a frame. Earlier runs are forgotten, which
/// costs no data (see `guard`).
const MOST_RUNS: usize = 1 << 18;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Stamp {
    index: u64,
    checksum: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Run {
    first: Position,
    stamp: Option<Stamp>,
}

/// What is known of a run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Traits {
    began_at: Option<u64>,
    stamp: Option<Stamp>,
}

/// The newest runs, with no gap. Nothing is known of the entries before the first.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Lineage(Vec<Run>);

impl Lineage {
    /// That of a committed entry, by a checkpoint and the log after it.
    pub fn up_to(last: Position, checkpoint: Option<&Header>, log: &Log) -> Self {
        let earlier = checkpoint.map(|it| it.lineage.clone()).unwrap_or_default();
        log.with_index(|log| earlier.continued(checkpoint.and_then(|it| it.last), log, last))
    }

    /// Takes the lineage of a checkpoint at `saved` on to `last`. It is empty if the log lacks that way.
    pub fn continued(mut self, saved: Option<Position>, log: &Index, last: Position) -> Self {
        let mut known = saved;
        if self.is_empty() {
            // A checkpoint of an earlier release has none, so the log tells what it still can.
            let is_in_log = saved.is_some_and(|it| log.position(it.index) == Some(it));
            known = if is_in_log { log.purged() } else { saved };
            known.into_iter().for_each(|it| self.note(it, None));
        }
        let Some(later) = runs_in(log, next_index(known), last) else { return Self::default() };
        self.0.retain(|run| run.first.index <= last.index);
        for (first, batch) in later {
            self.note(first, None);
            batch.into_iter().for_each(|(position, checksum)| self.note(position, Some(checksum)));
        }
        self
    }

    /// Takes a later entry, with its checksum if that may be its run's stamp.
    pub fn note(&mut self, position: Position, checksum: Option<u32>) {
        let stamp = checksum.map(|checksum| Stamp { index: position.index, checksum });
        match self.0.last_mut().filter(|run| run.first.leader == position.leader) {
            Some(run) => run.stamp = run.stamp.or(stamp),
            None => self.0.push(Run { first: position, stamp }),
        }
        self.0.drain(..self.0.len().saturating_sub(MOST_RUNS));
    }

    pub fn newest(&self, count: usize) -> Self {
        Self(self.0[self.0.len().saturating_sub(count)..].to_vec())
    }

    /// The run before this entry's comes along, since it shows where that one began.
    pub fn since(&self, index: u64) -> Self {
        self.newest(self.0.iter().rev().take_while(|run| run.first.index > index).count() + 2)
    }

    /// The earliest entry of which anything is known.
    pub fn first(&self) -> Option<Position> {
        self.0.first().map(|run| run.first)
    }

    pub fn leader_at(&self, index: u64) -> Option<Ballot> {
        self.run_at(index).map(|run| run.first.leader)
    }

    /// Whether the two have different runs under one ballot, which Raft would take for the same.
    pub fn contradicts(&self, other: &Self) -> bool {
        self.0.iter().enumerate().any(|(ours, run)| {
            let theirs = other.0.binary_search_by_key(&run.first.leader, |it| it.first.leader);
            theirs.is_ok_and(|theirs| self.traits(ours).differ(other.traits(theirs)))
        })
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Those of this entry's run, as far as it had come by then.
    pub fn traits_at(&self, index: u64) -> Traits {
        let run = self.0.iter().rposition(|run| run.first.index <= index);
        let traits = run.map(|run| self.traits(run)).unwrap_or_default();
        Traits { stamp: traits.stamp.filter(|stamp| stamp.index <= index), ..traits }
    }

    fn traits(&self, run: usize) -> Traits {
        // The first run may have begun before the lineage did.
        Traits { began_at: (run > 0).then_some(self.0[run].first.index), stamp: self.0[run].stamp }
    }

    /// Whether this history is known to have another entry there. The index must be one that it reaches.
    pub fn excludes(&self, position: Position, theirs: Traits) -> bool {
        self.leader_at(position.index).is_some_and(|leader| {
            leader != position.leader || self.traits_at(position.index).differ(theirs)
        })
    }

    fn run_at(&self, index: u64) -> Option<&Run> {
        self.0.iter().rfind(|run| run.first.index <= index)
    }
}

impl Traits {
    /// Whether these are known to be of two runs.
    fn differ(self, other: Self) -> bool {
        // A log that begins within a run leaves the stamp to a later batch.
        let differs = |(ours, theirs): (Stamp, Stamp)| ours.index == theirs.index && ours != theirs;
        self.began_at.zip(other.began_at).is_some_and(|(ours, theirs)| ours != theirs)
            || self.stamp.zip(other.stamp).is_some_and(differs)
    }
}

/// A run's first entry, and its first batch with that one's checksum.
type Found = (Position, Option<(Position, u32)>);

/// The runs from an index up to `last`. `None` if the log lacks any of those entries.
fn runs_in(log: &Index, mut from: u64, last: Position) -> Option<Vec<Found>> {
    let mut runs = Vec::new();
    while from <= last.index {
        let first = log.position(from).filter(|_| log.position(last.index) == Some(last))?;
        let (mut end, mut high) = (from + 1, last.index + 1);
        while end < high {
            let middle = end.midpoint(high);
            if log.position(middle)?.leader == first.leader {
                end = middle + 1;
            } else {
                high = middle;
            }
        }
        let batch = log.slots(from..end).find(|slot| slot.head.batch_bytes() > 0);
        runs.push((first, batch.and_then(|slot| Some((slot.head.position, slot.stamp?)))));
        from = end;
    }
    Some(runs)
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use bytes::Bytes;
    use meterline_host::Host;
    use openraft::storage::{IOFlushed, RaftLogStorage};

    use super::*;
    use crate::{
        ReplicaId, Tuning,
        checkpoint::{Manifest, Stack},
        log::{DiskThreads, Found},
        raft::{Ballot, Head, Kind},
        threads::Threads,
    };

    fn at(term: u64, index: u64) -> Position {
        Position { leader: Ballot { term, candidate: ReplicaId(1) }, index }
    }

    /// Of a log with these terms, after checkpoints at these indexes. A run begins with a blank entry.
    async fn lineage(folder: &Path, terms: &[u64], batch: &'static str, saved: &[u64]) -> Lineage {
        let host = Host::os(folder).unwrap();
        let threads = Threads::new(host.clone());
        let disk = DiskThreads::start(&threads, Default::default());
        let tuning = Tuning::default();
        let log = Log::open(&host, &tuning, &threads, disk, Found::default(), None, false).await;
        let mut log = log.unwrap();
        let entries = (0..terms.len()).map(|index| {
            let is_first = index == 0 || terms[index - 1] != terms[index];
            let kind = if is_first { Kind::Blank } else { Kind::Batch { bytes: batch.len() as _ } };
            Head { position: at(terms[index], index as u64), kind }.join(Bytes::from(batch))
        });
        log.append(Vec::from_iter(entries), IOFlushed::noop()).await.unwrap();
        let mut header = Header::default();
        for last in saved.iter().map(|index| at(terms[*index as usize], *index)) {
            let lineage = Lineage::up_to(last, Some(&header), &log);
            header = Header { last: Some(last), lineage, ..header };
            log.purge(last.into()).await.unwrap();
        }
        threads.join().await;
        header.lineage
    }

    #[tokio::test]
    async fn it_excludes_only_the_entries_of_other_histories_wherever_the_checkpoints_were() {
        let terms = [1, 1, 1, 2, 4, 4, 4, 4, 4, 5, 5];
        let of = async |batch, saved: &[u64]| {
            lineage(tempfile::tempdir().unwrap().path(), &terms, batch, saved).await
        };
        let (ours, other) = (of("ours", &[10]).await, of("other", &[10]).await);
        for index in 0..=10 {
            assert_eq!(of("ours", &[index, 10]).await, ours, "a checkpoint at {index}");
            let term = terms[index as usize];
            assert!(!ours.excludes(at(term, index), ours.traits_at(index)));
            assert!(ours.excludes(at(term + 1, index), Traits::default()));
            let is_blank = [0, 3, 4, 9].contains(&index);
            assert_eq!(ours.excludes(at(term, index), other.traits_at(index)), !is_blank);
        }
    }

    #[test]
    fn a_leaders_runs_differ_if_they_are_known_to_begin_at_other_entries() {
        let of = |firsts: &[Position]| {
            Lineage(Vec::from_iter(firsts.iter().map(|&first| Run { first, stamp: None })))
        };
        let (ours, other) = (of(&[at(1, 0), at(2, 18)]), of(&[at(1, 0), at(2, 26)]));
        let cut = of(&[at(2, 26)]);
        let excludes = |a: &Lineage, b: &Lineage| a.excludes(at(2, 30), b.traits_at(30));
        assert!(excludes(&ours, &other) && excludes(&other, &ours));
        assert!(!excludes(&ours, &ours) && !excludes(&ours, &cut) && !excludes(&cut, &ours));
    }

    #[test]
    fn it_is_bounded_and_excludes_nothing_that_it_has_forgotten() {
        let mut lineage = Lineage::default();
        (0..=MOST_RUNS as u64).for_each(|term| lineage.note(at(term, 10 * term), None));
        assert_eq!(lineage.0.len(), MOST_RUNS);
        assert_eq!(
            [9, 10].map(|index| lineage.excludes(at(0, index), Traits::default())),
            [false, true]
        );
    }

    #[test]
    fn a_manifest_keeps_it_and_one_of_an_earlier_release_has_none() {
        let lineage = Lineage(vec![Run { first: at(1, 2), stamp: None }]);
        let layers = Stack::whole([].into());
        let manifest = Manifest { header: Header { lineage, ..Header::default() }, layers };
        let earlier = borsh::to_vec(&(&manifest.header, &manifest.layers)).unwrap();
        let present = borsh::to_vec(&manifest).unwrap();
        let read = |bytes| borsh::from_slice::<Manifest>(bytes).unwrap().header.lineage;
        assert_eq!([read(&earlier), read(&present)], [Lineage::default(), manifest.header.lineage]);
    }
}
