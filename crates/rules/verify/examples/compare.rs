//! Microseconds a signature for each verifier, clean and with forgeries, on one thread.
//!
//! `cargo run --release -p meterline-verify --example compare [KEYS [BACKEND]]`

use std::time::Instant;

use ed25519_zebra::{SigningKey, VerificationKeyBytes};
use meterline_verify::{Check, Key, Verifier};
use rand::{RngExt, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BATCHES: [usize; 8] = [1, 4, 8, 16, 24, 64, 128, 512];
/// A figure is the tenth percentile of many short passes, to see through other work on the machine.
const PASSES: usize = 40;
const PASS: usize = 512;
const LARGE_KEYS: usize = 8192;
/// A name, the percentage that is forged, and how many keys have large tables.
const ROWS: [(&str, u32, usize); 5] = [
    ("0% forged", 0, 0),
    ("1% forged", 1, 0),
    ("50% forged", 50, 0),
    ("large base", 0, 1),
    ("large keys", 0, LARGE_KEYS),
];
/// As long as a voucher's.
const MESSAGE: &[u8; 31] = b"\x04MLv1 a voucher of just 31 byte";
const ALTERED: &[u8; 31] = b"\x04MLv1 a voucher of just 32 byte";

fn main() {
    let count = std::env::args().nth(1).map_or(75_000, |n| n.parse().expect("a number of keys"));
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let signed = Vec::from_iter((0..count).map(|_| {
        let signer = SigningKey::from(rng.random::<[u8; 32]>());
        (VerificationKeyBytes::from(&signer).into(), signer.sign(MESSAGE).to_bytes())
    }));
    let start = Instant::now();
    assert!(signed.iter().all(|(key, _)| Key::prepare(key).is_some()));
    println!("{count} keys; prepare {:.1}", start.elapsed().as_secs_f64() * 1e6 / count as f64);

    let only = std::env::args().nth(2);
    for verifier in Verifier::all().filter(|v| only.as_ref().is_none_or(|name| name == v.backend()))
    {
        measure(verifier, &signed, &mut rng);
    }
}

fn measure(mut verifier: Verifier, signed: &[([u8; 32], [u8; 64])], rng: &mut ChaCha8Rng) {
    let keys = Vec::from_iter(signed.iter().map(|(key, _)| Key::registered(key)));
    let check = |(key, signature)| Check { key, message: MESSAGE, signature };
    let mut checks = Vec::from_iter(keys.iter().zip(signed.iter().map(|(_, s)| s)).map(check));
    println!("\n{}", verifier.backend());
    println!("a key's first check, in batches of 64: {:.1}", pass(&mut verifier, &checks, 64));
    println!("one verdict for 4,096, with 16 a key: {:.2}", one_verdict(&mut verifier, &checks));
    checks.shuffle(rng);

    println!("{:<12}{}", "batch", BATCHES.map(|batch| format!("{batch:>7}")).concat());
    let large = Vec::from_iter(checks.iter().take(LARGE_KEYS).map(|check| check.key));
    for (name, percent, large_keys) in ROWS {
        if large_keys > 0 {
            verifier.enlarge(&large[..large_keys.min(large.len())]);
        }
        if large_keys == LARGE_KEYS {
            checks.truncate(LARGE_KEYS);
        }
        for check in &mut checks {
            check.message = if rng.random_ratio(percent, 100) { ALTERED } else { MESSAGE };
        }
        // Each pass has keys of its own, so that it does not find their tables in cache.
        let mut passes = checks.chunks(PASS).cycle();
        let figures = BATCHES.map(|batch| {
            let passes = passes.by_ref().take(PASSES);
            let mut times = Vec::from_iter(passes.map(|checks| pass(&mut verifier, checks, batch)));
            times.sort_by(f64::total_cmp);
            format!("{:>7.2}", times[PASSES / 10])
        });
        println!("{name:<12}{}", figures.concat());
    }
}

/// Microseconds a signature.
fn pass(verifier: &mut Verifier, checks: &[Check], batch: usize) -> f64 {
    let mut verdicts = Vec::new();
    let start = Instant::now();
    for batch in checks.chunks(batch) {
        verifier.verify(batch, &mut verdicts);
        assert!(
            batch.iter().zip(&verdicts).all(|(check, &holds)| holds == (check.message == MESSAGE))
        );
    }
    start.elapsed().as_secs_f64() * 1e6 / checks.len() as f64
}

/// Microseconds a signature in batch verification, on frames such as a validator gets.
fn one_verdict(verifier: &mut Verifier, checks: &[Check]) -> f64 {
    let frame = Vec::from_iter(checks.iter().take(256).flat_map(|check| [*check; 16]));
    let mut times = Vec::from_iter((0..PASSES).map(|_| {
        let start = Instant::now();
        assert!(verifier.all_hold(&frame));
        start.elapsed().as_secs_f64() * 1e6 / frame.len() as f64
    }));
    times.sort_by(f64::total_cmp);
    times[PASSES / 10]
}
