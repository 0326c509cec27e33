//! Hostile bytes for all that a replica reads from a peer or from its disk. Records are also
//! spoilt *before* their checksums are made, or nothing behind a checksum would be reached.

use std::io::ErrorKind;

use bytes::Bytes;
use futures_util::FutureExt;
use meterline_fuzz::{ALLOWANCE, Dice, bounded, cases, decoder};
use meterline_host::{Host, Priority};
use openraft::raft::AppendResult;
use tokio::io::AsyncWriteExt;

use crate::{
    MAX_CHUNK_BYTES, ReplicaId,
    checkpoint::{self, Checkpoint, Folder, Header, Listed, Manifest, Stack},
    confirm::Sample,
    lanes::{Item, Sessions},
    log::{
        scan,
        segment::{self, Record},
    },
    net::{
        Call, Link, Reply,
        dedup::{Held, Omitted},
        message::{Append, Appended, Hello},
    },
    raft::{self, Ballot, Head, Kind, Position, Types},
    record,
    testing::Recorder,
    threads::Threads,
};

const SALT: u64 = 7;

#[test]
fn messages() {
    decoder::<Hello>(drop);
    decoder::<Call>(drop);
    decoder::<Reply>(drop);
    decoder::<Sample>(drop);
    decoder(|(omitted, sent): (Omitted, Vec<u8>)| {
        drop(Held::new(ReplicaId(0), 0).put_back(&omitted, sent.into()));
    });
    decoder(|appended: Appended| drop(AppendResult::<Types>::from(appended)));
    decoder(|(append, batches): (Append, Vec<u8>)| drop(append.join(batches.into(), |_| true)));
}

/// Sessions are maps, whose entries may come in any order. Nothing hashes or signs them.
#[test]
fn the_header_of_a_checkpoint() {
    cases(5000, |dice| {
        let valid = dice.encoding::<Header>();
        let bytes = dice.spoil(valid);
        let _ = bounded(&bytes, ALLOWANCE, || borsh::from_slice::<Header>(&bytes));
    });
}

#[test]
fn a_link_believes_a_members_length_up_to_its_limit() {
    cases(2000, |dice| {
        let mut valid = Vec::new();
        (0..3).for_each(|_| raft::put(&mut valid, &dice.encoding::<Call>()));
        let bytes = dice.spoil(valid);
        let (near, mut far) = tokio::io::duplex(bytes.len() + 1);
        far.write_all(&bytes).now_or_never().unwrap().unwrap();
        drop(far);
        let mut reader = Link::new(Box::new(near)).reader;
        bounded(&bytes, 2 * MAX_CHUNK_BYTES + ALLOWANCE, || {
            while let Some(Ok(_)) = reader.receive::<Call>().now_or_never() {}
        });
    });
}

#[test]
fn the_items_of_an_entry() {
    decoder::<Item>(drop);
    cases(5000, |dice| {
        let mut valid = Vec::new();
        for item in [(); 5].map(|()| dice.value::<Item>()) {
            raft::put(&mut valid, &item);
            if let Item::Command { bytes, .. } = item {
                valid.resize(valid.len() + bytes.min(300) as usize, 0);
            }
        }
        let (bytes, mut sessions) = (Bytes::from(dice.spoil(valid)), Sessions::default());
        let mut rest = bytes.clone();
        bounded(&bytes, ALLOWANCE, || {
            while let Ok((item, _)) = Item::take(&mut rest) {
                match item {
                    Item::Open { origin, generation } => sessions.open(origin, generation),
                    Item::Command { origin, ticket, .. } => drop(sessions.admit(origin, ticket)),
                    Item::Floor { .. } => {}
                }
            }
        });
    });
}

fn entry(index: u64) -> Head {
    Head { position: Position { leader: Ballot::default(), index }, kind: Kind::Batch { bytes: 3 } }
}

/// Ten entries, each synced by itself, with what `between` adds after each.
fn segment(mut between: impl FnMut(&mut Vec<u8>)) -> Vec<u8> {
    let mut bytes = segment::mark(SALT);
    for index in 0..10 {
        record::put(&mut bytes, SALT, &Record::Entry(entry(index)), b"abc");
        bytes.extend(segment::mark(SALT));
        between(&mut bytes);
    }
    bytes
}

/// Puts `bytes` in a folder as the file `name`, and has `read` read them.
fn reading<T>(name: String, read: impl Fn(&Host) -> T) -> impl Fn(&[u8]) -> T {
    let folder = tempfile::tempdir().unwrap();
    let host = Host::os(folder.path()).unwrap();
    let file = host.disk.create(&name).unwrap();
    move |bytes| {
        let _kept = &folder;
        file.write_at(bytes, 0).and_then(|()| file.resize(bytes.len() as u64)).unwrap();
        bounded(bytes, ALLOWANCE, || read(&host))
    }
}

#[test]
fn log_segments() {
    decoder::<Record>(drop);
    let read = reading(segment::name(0, SALT), |host| scan(&*host.disk).unwrap());
    cases(2000, |dice| {
        let found = read(&dice.spoil(segment(|_| ())));
        assert!(found.first().is_none_or(|head| *head == entry(head.position.index)));
        read(&segment(|bytes| {
            if dice.below(4) == 0 {
                let valid = dice.encoding::<Record>();
                record::put(bytes, SALT, &(), &dice.spoil(valid));
            }
        }))
        .reaches(dice.value());
    });
}

/// A manifest that lists one layer, and that layer.
fn checkpoint(dice: &mut Dice, spoil: fn(&mut Dice, Vec<u8>) -> Vec<u8>) -> [Vec<u8>; 2] {
    let mut layer = Vec::new();
    for chunk in ["abc", "def"] {
        let salt = SALT + layer.len() as u64;
        record::put(&mut layer, salt, &(), chunk.as_bytes());
    }
    let layers =
        Stack::whole([(0, Listed { id: SALT, bytes: layer.len() as u64, written_at: 1 })].into());
    let body = borsh::to_vec(&Manifest { header: dice.value(), layers }).unwrap();
    [Manifest::file(&spoil(dice, body)), layer]
}

#[tokio::test]
async fn checkpoint_files() {
    let path = tempfile::tempdir().unwrap();
    let host = Host::os(path.path()).unwrap();
    let threads = Threads::new(host.clone());
    let chores = threads.helper("chores", Priority::Background);
    let folder = Folder { disk: host.disk.clone(), chores };
    let names = [checkpoint::NAME.into(), format!("{}{SALT:016x}", checkpoint::LAYER_PREFIX)];
    let files = names.map(|name| host.disk.create(&name).unwrap());
    let read = |contents: &[Vec<u8>; 2]| {
        for (file, bytes) in files.iter().zip(contents) {
            file.write_at(bytes, 0).and_then(|()| file.resize(bytes.len() as u64)).unwrap();
        }
        bounded(&contents.concat(), ALLOWANCE, || {
            let checkpoint = Checkpoint::find(&folder)?.unwrap();
            checkpoint.restore(&mut Recorder(vec![])).now_or_never().unwrap()
        })
    };
    cases(2000, |dice| {
        for which in 0..2 {
            let valid = checkpoint(dice, |_, body| body);
            let mut spoilt = valid.clone();
            spoilt[which] = dice.spoil(valid[which].clone());
            let outcome = read(&spoilt);
            assert_eq!(outcome.is_ok(), spoilt[which].starts_with(&valid[which]));
            assert!(outcome.err().is_none_or(|error| error.kind() == ErrorKind::InvalidData));
        }
        // Any other error would stop the replica, where this one has it repaired.
        if let Err(error) = read(&checkpoint(dice, Dice::spoil)) {
            assert_eq!(error.kind(), ErrorKind::InvalidData);
        }
    });
    threads.join().await;
}
