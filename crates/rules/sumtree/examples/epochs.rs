//! Measures a hub's pair trees on one thread: memory, and the time to seal, compare and prove.
//!
//! `cargo run --release -p meterline-sumtree --example epochs [PROVIDERS [compact]]`
//!
//! Each provider has 1,250 of 75,000 accounts, so 40,000 providers have 50 million pairs. About one pair
//! in fifty changes in an epoch, while the previous root is kept.

use std::{hint::black_box, time::Instant};

use borsh::BorshSerialize;
use meterline_sumtree::{Leaf, Tree};
use rand::{RngExt, SeedableRng, seq::index::sample};
use rand_chacha::ChaCha8Rng;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Clone, PartialEq, BorshSerialize)]
struct Total(u64);

impl Leaf for Total {
    const TAG: u8 = 4;

    fn sum(&self) -> Option<u64> {
        Some(self.0)
    }
}

fn resident_bytes() -> f64 {
    let pages = std::fs::read_to_string("/proc/self/statm").expect("this is Linux");
    pages.split(' ').nth(1).unwrap().parse::<f64>().unwrap() * 4096.0
}

/// Microseconds for each of `count` things.
fn time(count: usize, work: impl FnOnce()) -> f64 {
    let began = Instant::now();
    work();
    began.elapsed().as_secs_f64() * 1e6 / count as f64
}

fn main() {
    let providers = std::env::args().nth(1).map_or(40_000, |n| n.parse().expect("a number"));
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    let mut trees = vec![Tree::new(); providers];
    if std::env::args().nth(2).is_some_and(|word| word == "compact") {
        trees.iter_mut().for_each(Tree::keep_compact);
    }
    let mut active = Vec::new();
    let build = time(providers * 1250, || {
        for tree in &mut trees {
            let mut keys = Vec::from_iter(sample(rng, 75_000, 1250).iter().map(|key| key as u32));
            keys.sort_unstable();
            tree.update(&Vec::from_iter(keys.iter().map(|key| (*key, Total(1)))));
            active.push(Vec::from_iter(keys.iter().copied().filter(|_| rng.random_ratio(1, 50))));
        }
    });
    let bytes = resident_bytes() / (providers * 1250) as f64;
    println!("each leaf: {bytes:.1} bytes, {build:.2} µs to build");

    let changes = active.iter().map(Vec::len).sum();
    for epoch in 2..5 {
        let previous = trees.clone();
        let seal = time(changes, || {
            let raised = |keys: &Vec<_>| Vec::from_iter(keys.iter().map(|it| (*it, Total(epoch))));
            Tree::update_each(trees.iter_mut().zip(active.iter().map(raised)));
        });
        let compare = time(changes, || {
            let found = trees.iter().zip(&previous).flat_map(|(new, old)| new.changes_since(old));
            assert_eq!(found.count(), changes);
        });
        let free = time(changes, || drop(previous));
        println!("each change, in µs: {seal:.2} to seal, {compare:.2} to list, {free:.2} to free");
    }
    let prove = time(providers, || trees.iter().for_each(|it| drop(black_box(it.prove(40_000)))));
    println!("each proof: {prove:.1} µs");
}
