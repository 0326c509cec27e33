//! Microseconds a signature for each verifier, clean and with forgeries, on one thread.
//!
//! `cargo run --release -p meterline-verify --example compare [KEYS]`

use std::time::Instant;

use ed25519_zebra::{SigningKey, VerificationKeyBytes};
use meterline_verify::{Check, Key, Verifier};
use rand::{RngExt, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BATCHES: [usize; 8] = [1, 4, 8, 16, 24, 64, 128, 512];
const PASSES: usize = 5;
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
    let keys = Vec::from_iter(signed.iter().map(|(key, _)| Key::prepare(key).expect("not weak")));
    println!("{count} keys; prepare {:.1}", start.elapsed().as_secs_f64() * 1e6 / count as f64);

    let check = |(key, (_, signature))| Check { key, message: MESSAGE, signature };
    let pairs = keys.iter().zip(signed.iter().map(|(key, signature)| (key, signature)));
    let mut checks = Vec::from_iter(pairs.map(check));
    println!(
        "a key's first check, in batches of 64: {:.1}",
        pass(&mut Verifier::new(), &checks, 64)
    );
    checks.shuffle(&mut rng);

    println!("{:<28}{}", "batch", BATCHES.map(|batch| format!("{batch:>7}")).concat());
    let candidates = [
        (Verifier::name(), Verifier::new(), count / PASSES),
        ("portable", Verifier::portable(), 2_048),
    ];
    for (name, mut verifier, per_pass) in candidates {
        for percent in [0, 1, 50] {
            for check in &mut checks {
                check.message = if rng.random_ratio(percent, 100) { ALTERED } else { MESSAGE };
            }
            let medians = BATCHES.map(|batch| {
                // Each pass has keys of its own, so that it does not find their tables in cache.
                let passes = checks.chunks(per_pass).cycle().take(PASSES);
                let mut times =
                    Vec::from_iter(passes.map(|checks| pass(&mut verifier, checks, batch)));
                times.sort_by(f64::total_cmp);
                format!("{:>7.2}", times[PASSES / 2])
            });
            println!("{:<28}{}", format!("{name}, {percent}% forged"), medians.concat());
        }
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
