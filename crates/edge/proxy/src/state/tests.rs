use std::{fs, path::Path};

use borsh::BorshDeserialize;
use meterline_protocol::{Amount, ProviderId, PublicKey};
use meterline_wallet::{Day, Entry, Environment, PairId, SentCall};
use tempfile::tempdir;

use super::{
    History, Log,
    files::{Appender, SEGMENT_BYTES, SEGMENTS_KEPT, Segment, segment_numbers, segment_path},
};

const SIGNER: PublicKey = PublicKey([7; 32]);

/// A call that signs 10, and holds 10.
fn call(call: u64) -> [Entry; 3] {
    let (provider, day, amount) = (ProviderId(7), Day(1), Amount(10));
    let pair = PairId { ledger: [0; 8], account: "0/0".parse().unwrap(), provider };
    [
        Entry::Opened {
            call,
            unix_ms: call,
            spender: "a".into(),
            provider,
            request: "GET /".into(),
        },
        Entry::Held { call, spender: "a".into(), day, amount },
        Entry::Signed { call, pair, day, amount, total: Amount(10 * call) },
    ]
}

fn save(folder: &Path, calls: impl IntoIterator<Item = u64>, segment_bytes: u64) -> Appender {
    let mut log = Appender::open(folder, SIGNER, segment_bytes).unwrap();
    calls.into_iter().for_each(|number| log.append(&call(number)).unwrap());
    log.sync().unwrap();
    log
}

fn signed(folder: &Path) -> u64 {
    Segment::newest(folder).unwrap().unwrap().books.signed.total.0
}

#[test]
fn any_loss_of_what_was_synced_is_refused_and_left_as_it_is() {
    let folder = tempdir().unwrap();
    let folder = folder.path();
    drop(save(folder, 1..=2, SEGMENT_BYTES));
    for path in [folder.join("head"), segment_path(folder, 1)] {
        let sound = fs::read(&path).unwrap();
        for at in 0..sound.len() {
            let mut flipped = sound.clone();
            flipped[at] ^= 1;
            for bytes in [&flipped[..], &sound[..at]] {
                fs::remove_file(&path).unwrap();
                fs::write(&path, bytes).unwrap();
                assert!(
                    Segment::newest(folder).is_err_and(|it| it.to_string().contains("damaged"))
                );
            }
        }
        assert!(Appender::open(folder, SIGNER, SEGMENT_BYTES).is_err());
        assert_eq!(fs::read(&path).unwrap(), sound[..sound.len() - 1]);
        fs::remove_file(&path).unwrap();
        assert!(Appender::open(folder, SIGNER, SEGMENT_BYTES).is_err() && !path.exists());
        fs::write(&path, sound).unwrap();
    }
    assert_eq!(signed(folder), 20);
}

#[test]
fn a_loss_of_power_costs_only_a_torn_write() {
    let folder = tempdir().unwrap();
    let (folder, segment) = (folder.path(), segment_path(folder.path(), 1));
    drop(save(folder, [1], SEGMENT_BYTES));
    let old_head = fs::read(folder.join("head")).unwrap();
    save(folder, [2], SEGMENT_BYTES).append(&call(3)).unwrap();
    fs::write(folder.join("head"), &old_head).unwrap();
    let bytes = fs::read(&segment).unwrap();
    fs::write(&segment, &bytes[..bytes.len() - 1]).unwrap();
    assert_eq!(signed(folder), 20);

    // The head may also be from before a new segment.
    drop(save(folder, [3], 1));
    fs::write(folder.join("head"), &old_head).unwrap();
    assert_eq!(save(folder, [4], SEGMENT_BYTES).books.signed.total, Amount(40));
    assert!(History::read(folder, 9).unwrap().damaged.is_empty());
}

#[test]
fn old_segments_are_removed_and_their_sums_stay() {
    let folder = tempdir().unwrap();
    let (folder, calls) = (folder.path(), 10 * SEGMENTS_KEPT);
    drop(save(folder, 1..=calls, 1000));
    let numbers = segment_numbers(folder).unwrap();
    assert!(numbers[0] > 1 && numbers.len() as u64 == SEGMENTS_KEPT, "{numbers:?}");
    fs::write(segment_path(folder, numbers[9]), "x").unwrap();
    let history = History::read(folder, 2).unwrap();
    assert_eq!(history.books.spenders["a"].total, Amount(10 * calls));
    assert_eq!(Vec::from_iter(history.calls.iter().map(|it| it.unix_ms)), [calls - 1, calls]);
    assert_eq!(history.damaged, [segment_path(folder, numbers[9])]);
}

#[test]
fn books_that_are_larger_than_a_segment_neither_push_calls_out_nor_fill_the_disk() {
    let folder = tempdir().unwrap();
    let (folder, room) = (folder.path(), SEGMENTS_KEPT * 1000);
    let sent = SentCall::deserialize(&mut &[0; 256][..]).unwrap();
    let mut log = Appender::open(folder, SIGNER, 1000).unwrap();
    let large = (1..=100).map(|call| Entry::Sent { call, sent: sent.clone().into() });
    log.append(&Vec::from_iter(large)).unwrap();
    let books = borsh::to_vec(&log.books).unwrap().len() as u64;
    assert!(books > 5000, "{books}");
    for number in 101..=2000 {
        log.append(&call(number)).unwrap();
        if number % 300 == 0 {
            drop(log);
            log = Appender::open(folder, SIGNER, 1000).unwrap();
        }
    }
    log.sync().unwrap();
    let calls_in_room = room / (8 + borsh::to_vec(&call(1)[..]).unwrap().len() as u64);
    let listed = History::read(folder, 2000).unwrap().calls.len() as u64;
    assert!((calls_in_room..1900).contains(&listed), "{listed} of {calls_in_room}");
    let files = fs::read_dir(folder).unwrap().map(|it| it.unwrap().metadata().unwrap().len());
    assert!(files.sum::<u64>() < 2 * room + 5 * books);
}

#[tokio::test]
async fn a_sync_returns_only_once_the_head_covers_its_entries() {
    let folder = tempdir().unwrap();
    let (log, _, writer) = Log::open(folder.path(), SIGNER).unwrap();
    let head = || fs::read(folder.path().join("head")).unwrap();
    for number in 1..=10 {
        let before = head();
        call(number).into_iter().for_each(|entry| log.record(entry));
        log.sync().await.unwrap();
        assert_ne!(head(), before);
        assert_eq!(signed(folder.path()), 10 * number);
    }
    writer.finish().unwrap();
}
