//! Verification by a library, for processors that `lanes` does not suit: a batch is tried as one equation, and only if
//! that fails is each signature checked alone.

use ed25519_zebra::batch;
use rand_chacha::{ChaCha20Rng, rand_core::SeedableRng};
use sha2::{Digest, Sha256};

use crate::Check;

/// Below this many signatures the equation costs more than it saves.
const SMALLEST_BATCH: usize = 3;

pub fn verify(checks: &[Check], verdicts: &mut [bool]) {
    let all_hold = checks.len() >= SMALLEST_BATCH && all_hold(checks);
    for (check, verdict) in checks.iter().zip(verdicts) {
        *verdict = all_hold || item(check).verify_single().is_ok();
    }
}

fn all_hold(checks: &[Check]) -> bool {
    let mut equation = batch::Verifier::new();
    checks.iter().for_each(|check| equation.queue(item(check)));
    equation.verify(weights(checks)).is_ok()
}

fn item(check: &Check) -> batch::Item {
    (check.key.bytes.into(), (*check.signature).into(), check.message).into()
}

/// The equation's weights must not be known to whoever chose the signatures. Drawing them from a
/// hash of the whole batch ensures that without a source of randomness.
fn weights(checks: &[Check]) -> ChaCha20Rng {
    let mut hash = Sha256::new();
    for Check { key, message, signature } in checks {
        for part in [&key.bytes[..], &signature[..], &(message.len() as u64).to_le_bytes(), message]
        {
            hash.update(part);
        }
    }
    ChaCha20Rng::from_seed(hash.finalize().into())
}
