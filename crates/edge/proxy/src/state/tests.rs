use std::{fs, path::Path};

use meterline_protocol::{Amount, ProviderId, PublicKey};
use meterline_wallet::{Day, Entry, Environment, PairId};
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
    let (folder, calls) = (folder.path(), SEGMENTS_KEPT + 2);
    drop(save(folder, 1..=calls, 1));
    assert_eq!(segment_numbers(folder).unwrap().len() as u64, SEGMENTS_KEPT);
    fs::write(segment_path(folder, 9), "x").unwrap();
    let history = History::read(folder, 2).unwrap();
    assert_eq!(history.books.spenders["a"].total, Amount(10 * calls));
    assert_eq!(Vec::from_iter(history.calls.iter().map(|it| it.unix_ms)), [calls - 1, calls]);
    assert_eq!(history.damaged, [segment_path(folder, 9)]);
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
