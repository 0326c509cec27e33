//! The log on a real folder: openraft's own conformance suite, then crashes and damage.

use std::{fs, path::PathBuf};

use meterline_host::Host;
use openraft::{
    StorageError,
    testing::log::{StoreBuilder, Suite},
};
use tempfile::TempDir;

use super::*;
use crate::{
    apply::{Applier, Worker},
    checkpoint::Checkpoints,
    lanes::{Lanes, Origin},
    raft::{Runtime, Types},
    testing::Recorder,
};

struct Rig {
    folder: TempDir,
    host: Host,
    threads: Threads,
    log: Log,
}

impl Rig {
    /// A log that caches nothing.
    async fn new(segment_bytes: u64) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let host = Host::os(folder.path()).unwrap();
        Self::open(folder, host, segment_bytes).await
    }

    async fn open(folder: TempDir, host: Host, segment_bytes: u64) -> Self {
        let tuning = Tuning { segment_bytes, cache_bytes: 0, ..Tuning::default() };
        let (threads, found) = (Threads::new(host.clone()), scan(&*host.disk).unwrap());
        let disk = DiskThreads::start(&threads, Alarm::default());
        let log = Log::open(&host, &tuning, &threads, disk, found, None, false).await.unwrap();
        Self { folder, host, threads, log }
    }

    async fn stop(self) -> (TempDir, Host) {
        self.threads.join().await;
        (self.folder, self.host)
    }

    /// Syncs each entry by itself.
    async fn append(&self, term: u64, indexes: Range<u64>) {
        for index in indexes {
            self.log.push(vec![entry(term, index)], || ());
            self.log.flush().await.unwrap();
        }
    }
}

fn at(term: u64, index: u64) -> Position {
    Position { leader: Ballot { term, candidate: ReplicaId(0) }, index }
}

fn entry(term: u64, index: u64) -> (Head, Bytes) {
    let batch = Bytes::from(format!("entry {index} of term {term}"));
    (Head { position: at(term, index), kind: Kind::Batch { bytes: batch.len() as u32 } }, batch)
}

fn segments(folder: &TempDir, host: &Host) -> Vec<PathBuf> {
    let names = host.disk.list().unwrap().into_iter().filter(|name| name.starts_with(PREFIX));
    names.map(|name| folder.path().join(name)).collect()
}

impl From<u64> for ReplicaId {
    fn from(id: u64) -> Self {
        Self(id as u8)
    }
}

/// Builds the stores that the suite tests.
struct Stores;

impl StoreBuilder<Types, Log, Applier, Rig> for Stores {
    async fn build(&self) -> Result<(Rig, Log, Applier), StorageError<Types>> {
        let rig = Rig::new(200).await;
        let log = rig.log.clone();
        let agreed = watch::channel(u64::MAX).1;
        let checkpoints =
            Checkpoints::new(rig.host.clone(), log.disk.clone(), u64::MAX, agreed, None);
        let (applier, mut jobs) = Applier::new(Arc::new(checkpoints), log.clone());
        let lanes = Arc::new(Lanes::new(Origin { replica: ReplicaId(0), boot: 0 }, |_| true));
        let mut worker =
            Worker::new(Recorder(vec![]), log.clone(), lanes, Arc::default(), mpsc::channel(1).1);
        let work = async move { worker.run(&mut jobs).await.unwrap() };
        rig.threads.spawn("machine", Priority::Foreground, work);
        Ok((rig, log, applier))
    }
}

#[tokio::test]
async fn it_passes_openrafts_suite() {
    Runtime::scope(0, Suite::test_all(Stores)).await.unwrap();
}

#[tokio::test]
async fn a_restart_finds_the_vote_and_the_entries_after_truncating_purging_and_reusing_files() {
    let mut rig = Rig::new(200).await;
    rig.log.store_vote(at(7, 0).leader.vote(true)).await.unwrap();
    for round in 0..6 {
        let (term, start) = (2 * round, 20 * round);
        rig.append(term, start..start + 25).await;
        rig.log.truncate(start + 15);
        rig.append(term + 1, start + 15..start + 20).await;
        rig.log.purge_upto(at(term, start + 12));
        rig.log.flush().await.unwrap();
        if round % 2 == 1 {
            let (folder, host) = rig.stop().await;
            assert_eq!(scan(&*host.disk).unwrap().damage, None);
            rig = Rig::open(folder, host, 200).await;
        }
        let expected =
            (start + 13..start + 20).map(|i| entry(term + u64::from(i >= start + 15), i));
        assert_eq!(rig.log.read(0..999).await.unwrap(), expected.collect::<Vec<_>>());
        assert_eq!(rig.log.with_index(Index::purged), Some(at(term, start + 12)));
        assert_eq!(rig.log.ballot().term, 7);
    }
}

#[tokio::test]
async fn no_flipped_byte_shortens_the_log_in_silence() {
    let rig = Rig::new(200).await;
    rig.log.store_vote(at(7, 0).leader.vote(true)).await.unwrap();
    rig.append(1, 0..8).await;
    let (folder, host) = rig.stop().await;
    let mut noticed = 0;
    for path in segments(&folder, &host) {
        let sound = fs::read(&path).unwrap();
        let used = sound.iter().rposition(|byte| *byte != 0).map_or(0, |last| last + 1);
        for offset in 0..sound.len().min(used + 16) {
            let mut bytes = sound.clone();
            bytes[offset] ^= 1 << (offset % 8);
            fs::write(&path, bytes).unwrap();
            let found = scan(&*host.disk).unwrap();
            let is_whole =
                (found.index.last(), found.vote) == (Some(at(1, 7)), Some(at(7, 0).leader));
            assert!(is_whole || found.damage.is_some(), "byte {offset} of {path:?}");
            noticed += usize::from(found.damage.is_some());
        }
        fs::write(&path, sound).unwrap();
    }
    assert!(noticed > 8 * entry(1, 0).1.len());
}

/// It may be in the kernel's cache alone, and only the tail is synced on a restart.
#[tokio::test]
async fn a_full_segment_is_the_tail_until_the_next_is_begun() {
    let rig = Rig::new(200).await;
    // A full segment grows on until the next is ready, and some are made ahead of their use.
    let mut next = 0;
    while next < 20 || segments(&rig.folder, &rig.host).len() < 5 {
        rig.append(1, next..next + 1).await;
        next += 1;
    }
    let (folder, host) = rig.stop().await;
    let (first, later) =
        (segments(&folder, &host).remove(0), segments(&folder, &host).split_off(1));
    later.iter().for_each(|later| fs::write(later, []).unwrap());
    assert!(scan(&*host.disk).unwrap().damage.is_some(), "the next had been begun");

    // Until then, no mark follows the end of the first.
    let salt = segment::parse(&first.file_name().unwrap().to_string_lossy()).unwrap().1;
    let mut bytes = fs::read(&first).unwrap();
    bytes.truncate(memchr::memmem::rfind(&bytes, &segment::mark(salt)).unwrap());
    let mut end = Vec::new();
    record::put(&mut end, salt, &Record::End, &[]);
    assert!(bytes.ends_with(&end));
    fs::write(&first, bytes).unwrap();
    let found = scan(&*host.disk).unwrap();
    assert_eq!((found.segments.len(), found.damage), (1, None));
}

#[tokio::test]
async fn a_missing_segment_is_damage() {
    let rig = Rig::new(1).await;
    let mut next = 0;
    while segments(&rig.folder, &rig.host).len() < 5 {
        rig.append(1, next..next + 1).await;
        next += 1;
    }
    let (folder, host) = rig.stop().await;
    fs::remove_file(&segments(&folder, &host)[1]).unwrap();
    assert!(scan(&*host.disk).unwrap().damage.is_some());
}

#[tokio::test]
async fn a_torn_write_is_dropped_and_nothing_of_it_comes_back() {
    let rig = Rig::new(1 << 20).await;
    rig.append(1, 0..3).await;
    let (mut folder, mut host) = rig.stop().await;
    let path = segments(&folder, &host).remove(0);
    let salt = segment::parse(&path.file_name().unwrap().to_string_lossy()).unwrap().1;
    let mut synced = fs::read(&path).unwrap();
    let mark = segment::mark(salt);
    synced.truncate(memchr::memmem::rfind(&synced, &mark).unwrap() + mark.len());
    let record = |index| {
        let (mut bytes, (head, batch)) = (Vec::new(), entry(1, index));
        record::put(&mut bytes, salt, &Record::Entry(head), &batch);
        bytes
    };
    // Entries 3 and 4 were written together. Only part of 3 reached the disk, and perhaps all of 4.
    for (arrived, later) in [(0, record(4)), (5, vec![]), (20, vec![]), (20, record(4))] {
        let mut torn = record(3);
        torn[arrived..].fill(0);
        segments(&folder, &host).iter().for_each(|path| fs::remove_file(path).unwrap());
        fs::write(&path, [&synced[..], &torn, &later].concat()).unwrap();
        let found = scan(&*host.disk).unwrap();
        assert_eq!((found.index.last(), found.damage), (Some(at(1, 2)), None));

        let rig = Rig::open(folder, host, 1 << 20).await;
        rig.append(1, 3..4).await;
        (folder, host) = rig.stop().await;
        let found = scan(&*host.disk).unwrap();
        assert_eq!((found.index.last(), found.damage), (Some(at(1, 3)), None));
    }
}

#[tokio::test]
async fn damage_found_while_running_stops_the_replica() {
    let rig = Rig::new(1 << 20).await;
    rig.append(1, 0..3).await;
    let path = segments(&rig.folder, &rig.host).remove(0);
    let mut bytes = fs::read(&path).unwrap();
    let offset = memchr::memmem::find(&bytes, &entry(1, 0).1).unwrap();
    bytes[offset] ^= 1;
    fs::write(&path, bytes).unwrap();
    assert!(rig.log.read(0..3).await.is_err());
    assert!(matches!(rig.log.disk.alarm.reason(), Some(crate::Error::Damaged(_))));
}

#[tokio::test]
async fn the_log_gives_way_to_a_checkpoint_that_it_does_not_lead_up_to() {
    // With entries 0 to 4 of term 1: the checkpoint, then the log's purged and last positions.
    let cases = [
        (at(1, 2), None, at(1, 4)),
        (at(1, 9), Some(at(1, 9)), at(1, 9)),
        (at(2, 2), Some(at(2, 2)), at(2, 2)),
    ];
    for (checkpoint, purged, last) in cases {
        let rig = Rig::new(200).await;
        rig.append(1, 0..5).await;
        rig.log.align(checkpoint);
        assert_eq!((rig.log.with_index(Index::purged), rig.log.last()), (purged, Some(last)));
    }
}
