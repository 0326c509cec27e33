//! Times decoding and deciding: `cargo run --release -p meterline-escrow --example decide [PAIRS]`.
//!
//! It fills a hub with pairs, five million an epoch, and pays 16 of each account's at random. Then it
//! saves a checkpoint after every five million more payments, restores the last on 8 threads, and
//! hashes its trees.

use std::{
    collections::BTreeMap,
    thread,
    time::{Duration, Instant},
};

use meterline_escrow::{
    Checked, Command, Escrow, FIRST_SIGNATURES_LABEL, PairTrees, Payment, Restore,
};
use meterline_protocol::{feed::*, *};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ACCOUNTS: u64 = 75_000;
const PROVIDERS: u64 = 40_000;
const THREADS: u32 = 8;
const NEW_PAIRS_AN_EPOCH: u64 = 5_000_000;
const MOST_ACTIVE: u32 = 3_000_000;

/// The chunks of each layer, by its label.
type Saved = BTreeMap<u64, Vec<Vec<u8>>>;

fn main() {
    let pairs = std::env::args()
        .nth(1)
        .map_or(1_200_000, |pairs| pairs.parse().expect("a number of pairs"));
    let (mut escrow, key) = (Escrow::new(1), PublicKey([1; 32]));
    let providers =
        (0..PROVIDERS as u32).map(|n| Event::ProviderRegistered { provider: ProviderId(n), key });
    let accounts = (0..ACCOUNTS as u32).map(|n| Event::AccountOpened {
        account: AccountIndex(n),
        owner: key,
        signer: key,
        deposit: Amount(1 << 45),
        pairs: u32::MAX,
    });
    let (from, to) = (Cursor::default(), Cursor { height: Height(1), offset: 0 });
    escrow.apply(&Command::Ledger(Page { from, to, events: providers.chain(accounts).collect() }));

    let mut saved = Saved::new();
    // The last two epochs are empty, so that all pairs of a large hub turn idle.
    for first in (0..pairs + 2 * NEW_PAIRS_AN_EPOCH).step_by(NEW_PAIRS_AN_EPOCH as usize) {
        let new = first..pairs.min(first + NEW_PAIRS_AN_EPOCH);
        pay(&mut escrow, "new pairs", new.map(|pair| (pair, 1)));
        end_epoch(&mut escrow);
        save(&mut escrow, &mut saved);
    }
    let at_random =
        |n: u64| (n.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 20) % (16 * ACCOUNTS).min(pairs);
    pay(&mut escrow, "pairs unpaid for two epochs", (2..200_000).map(|n| (at_random(n), n)));
    pay(&mut escrow, "old pairs", (200_000..20_000_000).map(|n| (at_random(n), n)));

    end_epoch(&mut escrow);
    save(&mut escrow, &mut saved);
    for first in (20_000_000..45_000_000).step_by(5_000_000) {
        pay(&mut escrow, "old pairs", (first..first + 5_000_000).map(|n| (at_random(n), n)));
        save(&mut escrow, &mut saved);
    }
    drop(escrow);
    restore(&saved);
}

fn end_epoch(escrow: &mut Escrow) {
    let (epoch, from) = (escrow.head().epochs.open, escrow.head().cursor);
    escrow.apply(&Command::Seal { epoch, at_ms: 0 });
    let ((ledger, hub, previous, seen), empty) = (Default::default(), Node::EMPTY);
    let root = Root { ledger, hub, epoch, previous, seen, accounts: empty, providers: empty };
    escrow.apply(&Command::Computed { replica: 0, root });
    let to = Cursor { height: Height(from.height.0 + 1), offset: 0 };
    let events = vec![Event::RootPosted { epoch, id: root.id() }];
    escrow.apply(&Command::Ledger(Page { from, to, events }));
    tidy(escrow);
}

fn tidy(escrow: &mut Escrow) {
    let (start, mut calls) = (Instant::now(), 0);
    while escrow.needs_tidying(MOST_ACTIVE) {
        escrow.tidy(MOST_ACTIVE);
        calls += 1;
    }
    println!("tidying: {:?} in {calls} calls; {} idle", start.elapsed(), escrow.idle_pair_count());
}

fn save(escrow: &mut Escrow, saved: &mut Saved) {
    let start = Instant::now();
    let kept = escrow.begin_checkpoint(true);
    let beginning = start.elapsed();
    saved.retain(|label, _| kept.contains(label));
    let mut written = 0;
    while let Some((label, chunk)) = escrow.next_chunk() {
        written += chunk.len();
        if label < FIRST_SIGNATURES_LABEL {
            saved.entry(label).or_default().push(chunk);
        }
    }
    let all: usize = saved.values().flatten().map(Vec::len).sum();
    let [written, all] = [written, all].map(|bytes| bytes / 1_000_000);
    println!(
        "checkpoint: begun in {beginning:?}; {written} MB in {:?}; a start reads {all}",
        start.elapsed()
    );
    escrow.note_saved(std::iter::empty());
    tidy(escrow);
}

fn restore(saved: &Saved) {
    let start = Instant::now();
    let chunks = Vec::from_iter(saved.values().flatten());
    let restore = Restore::new(2, chunks[0]).expect("an outline");
    on_threads(THREADS, |thread| {
        let ours = chunks[1..].iter().skip(thread as usize).step_by(THREADS as usize);
        ours.for_each(|chunk| restore.load(chunk).expect("a sound chunk"));
    });
    println!("restore: rows read after {:?}", start.elapsed());
    let loaded = restore.loaded().expect("all rows");
    let scans = on_threads(THREADS + 1, |part| loaded.scan(part, THREADS).expect("sound pairs"));
    println!("restore: pairs scanned and history indexed after {:?}", start.elapsed());
    let shares = on_threads(THREADS, |share| loaded.index(&scans, share, THREADS));
    let (_restored, seals) = loaded.finish(scans, shares).expect("sound accounts");
    println!("restore: pairs indexed after {:?}", start.elapsed());
    let _trees = on_threads(THREADS, |share| {
        let mut trees = PairTrees::shares(THREADS).swap_remove(share as usize);
        seals.iter().for_each(|sealed| _ = trees.seal(sealed));
        trees
    });
    println!("restore: trees hashed after {:?}", start.elapsed());
}

fn on_threads<T: Send>(count: u32, job: impl Fn(u32) -> T + Sync) -> Vec<T> {
    let job = &job;
    thread::scope(|scope| {
        let threads = Vec::from_iter((0..count).map(|number| scope.spawn(move || job(number))));
        threads.into_iter().map(|thread| thread.join().expect("it does not panic")).collect()
    })
}

fn pay(escrow: &mut Escrow, name: &str, vouchers: impl Iterator<Item = (u64, u64)>) {
    let mut vouchers = vouchers.map(|(pair, total)| {
        Checked::Signed(Payment {
            account: AccountIndex((pair % ACCOUNTS) as u32),
            provider: ProviderId(
                ((pair % ACCOUNTS * 31 + pair / ACCOUNTS * 59) % PROVIDERS) as u32,
            ),
            total: Amount(total),
            attempt: total.into(),
            price: None,
            signature: Signature::default(),
            stamp: meterline_protocol::hub::Stamp { voids: 0, is_repeat: false },
        })
    });
    let (mut all, mut worst, before) = (Duration::ZERO, Duration::ZERO, escrow.head().receipts);
    while let batch = vouchers.by_ref().take(64).collect::<Vec<_>>()
        && !batch.is_empty()
    {
        let bytes = Command::pack(&batch);
        let start = Instant::now();
        escrow.apply(&Command::decode(&bytes).expect("it was just encoded"));
        (all, worst) = (all + start.elapsed(), worst.max(start.elapsed()));
    }
    let Some(each) = (all.as_nanos() as u64).checked_div(escrow.head().receipts - before) else {
        return;
    };
    println!("{name}: {each} ns a voucher; the slowest batch of 64 took {worst:?}");
}
