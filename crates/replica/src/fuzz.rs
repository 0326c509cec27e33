//! Hostile bytes for all that a replica reads from a peer or from its disk. Records are also
//! spoilt *before* their checksums are made, or nothing behind a checksum would be reached.

use bytes::Bytes;
use futures_util::FutureExt;
use meterline_fuzz::{ALLOWANCE, Dice, bounded, cases, decoder};
use meterline_host::{Host, Priority};
use openraft::raft::AppendResult;
use tokio::io::AsyncWriteExt;

use crate::{
    MAX_CHUNK_BYTES,
    checkpoint::{self, Checkpoint, Header, Part},
    lanes::{Item, Sessions},
    log::{
        scan,
        segment::{self, Record},
    },
    net::{
        Call, Link, Reply,
        message::{Append, Appended, Hello},
    },
    raft::{self, Ballot, Head, Kind, Position, Types},
    record,
    threads::Threads,
};

const SALT: u64 = 7;

#[test]
fn messages() {
    decoder::<Hello>(drop);
    decoder::<Call>(drop);
    decoder::<Reply>(drop);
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

fn checkpoint(dice: &mut Dice, spoil: fn(&mut Dice, Vec<u8>) -> Vec<u8>) -> Vec<u8> {
    let (mut bytes, header) = (Vec::new(), Part::Header(dice.value()));
    for (part, tail) in [(header, ""), (Part::Chunk, "abc"), (Part::Chunk, "abc"), (Part::End, "")]
    {
        let (offset, body) = (bytes.len() as u64, borsh::to_vec(&part).unwrap());
        record::put(&mut bytes, offset, &(), &spoil(dice, [&body, tail.as_bytes()].concat()));
    }
    bytes
}

#[tokio::test]
async fn checkpoint_files() {
    let folder = tempfile::tempdir().unwrap();
    let threads = Threads::new(Host::os(folder.path()).unwrap());
    let chores = threads.helper("chores", Priority::Background);
    let read =
        reading(checkpoint::NAME.into(), |host| Checkpoint::find(&*host.disk, chores.clone()));
    cases(2000, |dice| {
        let valid = checkpoint(dice, |_, body| body);
        let bytes = dice.spoil(valid.clone());
        assert_eq!(read(&bytes).is_ok(), bytes.starts_with(&valid));
        let resealed =
            checkpoint(dice, |dice, body| if dice.below(3) == 0 { dice.spoil(body) } else { body });
        // Any other error would stop the replica, where this one has it repaired.
        if let Err(error) = read(&resealed) {
            assert_eq!(error.kind(), std::io::ErrorKind::InvalidData);
        }
    });
    threads.join().await;
}
