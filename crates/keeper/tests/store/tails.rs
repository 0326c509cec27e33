//! A small round syncs its three files at once. The power then fails, and the log loses that round too.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use meterline_host::memory;
use meterline_keeper::{Error, store::Store};
use meterline_orders::{Command, Work};
use meterline_payments::Store as _;
use meterline_protocol::{Amount, Epoch};
use parking_lot::{Condvar, Mutex};

use crate::{
    Contents, contents, lay_out, open, payers, play, read_files, start,
    traffic::{CHARGE, LEDGER, PROVIDER, STEP, offer, receipted, receipts, sent, vouchers},
};

static WATCH: Mutex<Option<Watch>> = Mutex::new(None);
static SYNCED: Condvar = Condvar::new();

struct Watch {
    folder: PathBuf,
    witness: String,
    /// What the mark and the witness had at this round's syncs.
    guards: BTreeMap<PathBuf, Vec<u8>>,
    was_at_once: bool,
}

/// This test's part of the replaced `fsync`. The log's sync ends only after the two others.
pub fn sync(path: &Path) {
    let mut watch = WATCH.lock();
    let Some(it) = &mut *watch else { return };
    if path == it.folder.join("store-synced") || path.ends_with(&it.witness) {
        it.guards.insert(path.into(), fs::read(path).unwrap());
        SYNCED.notify_all();
    } else if path == it.folder.join("store-wal") {
        let is_early = |it: &mut Option<Watch>| it.as_ref().unwrap().guards.len() < 2;
        let waited = SYNCED.wait_while_for(&mut watch, is_early, Duration::from_secs(20));
        watch.as_mut().unwrap().was_at_once = !waited.timed_out();
    }
}

struct Round {
    /// The store's folder before it.
    before: [Vec<u8>; 3],
    mark: Vec<u8>,
    witness: (PathBuf, Vec<u8>),
    confirmed: Contents,
}

fn open_newest(folder: &Path) -> Result<Store, Error> {
    Store::open_newest(&folder.join("store"), LEDGER, PROVIDER, true)
}

async fn play_a_call() -> Vec<Round> {
    let temporary = tempfile::tempdir().unwrap();
    let (folder, payers) = (temporary.path().canonicalize().unwrap(), payers(1));
    let store = open_newest(&folder).unwrap();
    store.start_selling().await.unwrap();
    play(&store, &payers, 1).await;
    let voucher = vouchers(&payers, STEP + STEP)[0];
    let (offer, mut rounds) = (offer(voucher, &start(), 2), Vec::new());
    let (signer, call) = (offer.order.signer, offer.order.call);
    let mut run = async |command| {
        let (before, witness) = (read_files(&folder), format!("store-{:016x}-0", store.instance()));
        let guards = BTreeMap::new();
        *WATCH.lock() = Some(Watch { folder: folder.clone(), witness, guards, was_at_once: false });
        let verdict = store.run(signer, command, None).await.unwrap().verdict;
        let Watch { mut guards, was_at_once, .. } = WATCH.lock().take().unwrap();
        assert!(was_at_once, "{verdict:?}");
        let mark = guards.remove(&folder.join("store-synced")).unwrap();
        let (witness, confirmed) = (guards.pop_first().unwrap(), contents(&store).await.unwrap());
        rounds.push(Round { before, mark, witness, confirmed });
        verdict
    };
    let id = sent(&run(Command::Take(offer.clone().into())).await);
    let paid = receipts(&[(voucher, id)], Epoch(1)).remove(0);
    run(Command::Take(receipted(offer, paid).into())).await;
    let work = Work { cost: CHARGE - Amount(1), ..Work::default() };
    run(Command::Finish { call, work, has_answer: false }).await;
    run(Command::Confirm { call }).await;
    memory::forget(&folder).unwrap();
    rounds
}

/// The copy has then gone as far as its store, by a record of the same length but of another day.
fn replace_the_last_record(folder: &Path) {
    fs::remove_file(folder.join("store-synced")).unwrap();
    let db = rusqlite::Connection::open(folder.join("store")).unwrap();
    let last = "SELECT id, body FROM log ORDER BY id DESC LIMIT 1";
    let (id, mut body) = db.query_row(last, [], |row| <(i64, Vec<u8>)>::try_from(row)).unwrap();
    body[0] ^= 1;
    body.truncate(body.len() - 4);
    body.extend(crc32fast::hash(&[&b"log"[..], &id.to_le_bytes(), &body].concat()).to_le_bytes());
    db.execute("UPDATE log SET body = ? WHERE id = ?", (body, id)).unwrap();
}

#[tokio::test]
async fn a_round_whose_syncs_were_at_once_outlasts_damage_and_an_old_copy_after_a_power_cut() {
    let rounds = play_a_call().await;
    for (number, round) in rounds.iter().enumerate() {
        // The cut has also torn all that the next round wrote behind the number.
        let mut mark = round.mark.clone();
        let next = rounds.get(number + 1).into_iter().flat_map(|it| &it.mark);
        for (byte, next) in mark.iter_mut().zip(next).skip(16).filter(|(it, next)| *it != *next) {
            *byte = !next;
        }
        let [main, wal, _] = round.before.clone();
        let damaged = lay_out(&[main, wal, mark]);
        assert_eq!(contents(&open(damaged.path()).unwrap()).await.unwrap(), round.confirmed);

        for (age, earlier) in rounds[..=number].iter().rev().enumerate() {
            let copy = lay_out(&earlier.before);
            fs::write(&round.witness.0, &round.witness.1).unwrap();
            match open_newest(copy.path()) {
                Ok(store) => assert_eq!(contents(&store).await.unwrap(), round.confirmed),
                Err(why) => assert!(age > 0 && why.to_string().contains("an old copy"), "{why}"),
            }
            memory::forget(copy.path()).unwrap();
            memory::forget_lasting(copy.path()).unwrap();
        }

        let twin = lay_out(&round.before);
        replace_the_last_record(twin.path());
        fs::write(&round.witness.0, &round.witness.1).unwrap();
        let refusal = open_newest(twin.path()).err().map(|it| it.to_string());
        assert!(refusal.as_ref().is_some_and(|it| it.contains("an old copy")), "{refusal:?}");
        memory::forget(twin.path()).unwrap();
        memory::forget_lasting(twin.path()).unwrap();
    }
}
