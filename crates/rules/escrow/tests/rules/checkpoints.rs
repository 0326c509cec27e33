//! Checkpoints that share layers.

use std::{collections::BTreeMap, io};

use meterline_escrow::{Command, FIRST_SIGNATURES_LABEL, Limits, Restore, SignatureFile, Terms};
use meterline_protocol::Root;

use crate::{Hub, PROVIDERS, payment};

/// What a replica would have on its disk: the chunks of each layer, by its label.
#[derive(Clone, Default)]
pub struct Saved(pub BTreeMap<u64, Vec<Vec<u8>>>);

impl Saved {
    pub fn begin(&mut self, hub: &mut Hub, may_keep: bool) {
        let kept = hub.escrow.begin_checkpoint(may_keep);
        self.0.retain(|label, _| kept.contains(label));
        assert_eq!(self.0.len(), kept.len());
    }

    /// Saves one more chunk, and returns its size.
    pub fn step(&mut self, hub: &mut Hub) -> Option<usize> {
        let Some((label, mut chunk)) = hub.escrow.next_chunk() else {
            note_saved(hub, &self.chunks());
            hub.tidy();
            return None;
        };
        if label >= FIRST_SIGNATURES_LABEL {
            chunk = hub.escrow.completer(hub.may_lose).complete(&chunk).unwrap().0;
        }
        Some(self.0.entry(label).or_default().push_mut(chunk).len())
    }

    /// Returns how many bytes that took.
    pub fn finish(&mut self, hub: &mut Hub) -> usize {
        std::iter::from_fn(|| self.step(hub)).sum()
    }

    pub fn chunks(&self) -> Vec<&[u8]> {
        self.0.values().flatten().map(Vec::as_slice).collect()
    }

    fn bytes(&self) -> usize {
        self.chunks().iter().map(|chunk| chunk.len()).sum()
    }

    /// Makes a chunk of signatures fail its reads.
    pub fn damage(chunk: &mut Vec<u8>) {
        chunk.splice(..DAMAGE.len(), DAMAGE);
    }
}

const DAMAGE: [u8; 4] = [0xff; 4];
const SIGNATURES_SECTION: u8 = 6;

struct File(Vec<Vec<u8>>);

impl SignatureFile for File {
    fn chunk_count(&self) -> u64 {
        self.0.len() as u64
    }

    fn read_chunk(&self, place: u64) -> io::Result<Vec<u8>> {
        let chunk = Some(&self.0[place as usize]).filter(|chunk| !chunk.starts_with(&DAMAGE));
        chunk.cloned().ok_or(io::ErrorKind::InvalidData.into())
    }
}

/// Gives the hub the layers of signatures among a checkpoint's chunks.
fn note_saved(hub: &mut Hub, chunks: &[&[u8]]) {
    let mut files = BTreeMap::<u64, Vec<_>>::new();
    for chunk in chunks {
        if let [.., a, b, c, d, SIGNATURES_SECTION] = **chunk {
            let label = FIRST_SIGNATURES_LABEL + u64::from(u32::from_le_bytes([a, b, c, d]));
            files.entry(label).or_default().push(chunk.to_vec());
        }
    }
    hub.escrow.note_saved(files.into_iter().map(|(label, it)| (label, Box::new(File(it)) as _)));
}

pub fn is_restored(chunk: &[u8]) -> bool {
    chunk.last() != Some(&SIGNATURES_SECTION)
}

/// Returns the hub with its two newest roots. Threads may load chunks in any order, so this can
/// load them last first.
pub fn restore(all: &[&[u8]], backwards: bool) -> io::Result<(Hub, Vec<Root>)> {
    let mut chunks = Vec::from_iter(all.iter().filter(|chunk| is_restored(chunk)));
    if backwards {
        chunks[1..].reverse();
    }
    let (escrow, seals) = Restore::in_one_go(2, &chunks, 3)?;
    let mut hub = Hub::around(escrow);
    note_saved(&mut hub, all);
    let roots = seals.iter().map(|sealed| hub.root_of(sealed)).collect();
    Ok((hub, roots))
}

pub fn set_horizon(hub: &mut Hub, retry_horizon: u32) {
    let terms = Terms { limits: Limits { retry_horizon }, ..hub.escrow.head().terms.clone() };
    hub.escrow.apply(&Command::Terms(terms));
}

pub const ACCOUNTS: u32 = 5000;
pub const PAIRS: u32 = ACCOUNTS * PROVIDERS;

/// Raises some scattered pairs to `total`, each with a signature of its own.
pub fn pay(hub: &mut Hub, pairs: std::ops::Range<u32>, total: u64) {
    for n in pairs.map(|n| n * 7919 % PAIRS) {
        let mut payment = payment(n / PROVIDERS, n % PROVIDERS, total, total);
        payment.signature.0[..4].copy_from_slice(&n.to_le_bytes());
        hub.pay(payment);
    }
}

#[test]
fn a_checkpoint_writes_what_changed_and_its_layers_stay_within_twice_the_state() {
    let mut hub = Hub::with_deposits(&[1000; ACCOUNTS as usize]);
    set_horizon(&mut hub, 1000);
    pay(&mut hub, 0..PAIRS, 1);
    let mut saved = Saved::default();
    saved.begin(&mut hub, true);
    let whole = saved.finish(&mut hub);
    for total in 2..40 {
        pay(&mut hub, 0..100, total);
        saved.begin(&mut hub, true);
        assert!(saved.finish(&mut hub) < whole / 40, "the same few pairs change");
    }
    let mut written = Vec::new();
    for total in 40..140 {
        let first = total as u32 * 500;
        pay(&mut hub, first..first + 500, total);
        saved.begin(&mut hub, true);
        written.push(saved.finish(&mut hub));
        assert!(saved.bytes() < whole * 9 / 4, "other pairs change each time");
    }
    assert!(written.iter().any(|bytes| *bytes > whole / 2), "nothing was compacted");
    assert!(written.iter().sum::<usize>() < written.len() * whole / 6);
}

/// Each round goes on from a restored copy, so what a restore remembers of the layers is used too.
#[test]
fn layers_of_many_pages_restore_every_pair_and_every_statement_within_the_horizon() {
    let [mut hub, mut twin] = [(); 2].map(|()| Hub::with_deposits(&[1000; ACCOUNTS as usize]));
    let mut saved = Saved::default();
    let sizes = [9000, 100, 15_000, 0, 8192, 3000, 3000, 12_000, 50, 7000];
    for (total, size) in (1..).zip(sizes) {
        for hub in [&mut hub, &mut twin] {
            set_horizon(hub, if total < 8 { 20_000 } else { 9000 });
            pay(hub, 0..size, total);
        }
        saved.begin(&mut twin, true);
        // The checkpoint must not see these.
        while saved.step(&mut twin).is_some() {
            pay(&mut twin, 0..size / 2, 100);
        }
        twin = restore(&saved.chunks(), total % 2 == 0).unwrap().0;
        for n in 0..PAIRS {
            let (account, provider) = (n / PROVIDERS, n % PROVIDERS);
            let newest = |hub: &Hub| hub.newest(account, provider);
            assert_eq!(newest(&twin), newest(&hub));
            for old in 1..newest(&hub).map_or(0, |(voucher, _)| voucher.total.0) {
                let retry = payment(account, provider, old, old);
                assert_eq!(twin.pay(retry), hub.pay(retry));
            }
        }
    }
    assert_eq!((twin.seal(0), twin.escrow.head()), (hub.seal(0), hub.escrow.head()));
}

#[test]
fn a_checkpoint_that_follows_an_unfinished_one_keeps_nothing() {
    let mut hub = Hub::with_deposits(&[1000; 10]);
    let mut saved = Saved::default();
    saved.begin(&mut hub, true);
    saved.finish(&mut hub);
    hub.pay(payment(0, 0, 1, 1));
    assert!(!hub.escrow.begin_checkpoint(true).is_empty());
    assert!(hub.escrow.begin_checkpoint(true).is_empty());
}
