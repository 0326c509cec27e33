//! Verification by a library, for processors that `lanes` does not suit: a batch is tried as one equation, and only if
//! that fails is each signature checked alone.

use curve25519_dalek::Scalar;
use ed25519_zebra::batch;
use rand_chacha::{ChaCha20Rng, rand_core::SeedableRng};
use sha2::{Digest, Sha256, Sha512};

use crate::{Check, Hashed, Routines, Words};

pub(crate) const ROUTINES: Routines = Routines { verify, all_hold, enlarge: |_| {}, challenges };

fn challenges(inputs: &[Hashed], challenges: &mut Vec<Words>) {
    challenges.extend(inputs.iter().map(|input| {
        let k = Scalar::from_bytes_mod_order_wide(&Sha512::digest(input).0).to_bytes();
        std::array::from_fn(|i| u64::from_le_bytes(k.as_chunks().0[i]))
    }));
}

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
pub fn weights(checks: &[Check]) -> ChaCha20Rng {
    let mut hash = Sha256::new();
    for Check { key, message, signature } in checks {
        for part in [&key.bytes[..], &signature[..], &(message.len() as u64).to_le_bytes(), message]
        {
            hash.update(part);
        }
    }
    ChaCha20Rng::from_seed(hash.finalize().into())
}

#[cfg(test)]
mod tests {
    use rand::RngExt;

    use super::*;
    use crate::Key;

    /// Whoever could change a signature without changing the weights could make two forgeries cancel.
    #[test]
    fn the_weights_depend_on_every_part_of_every_check() {
        let keys = [Key::registered(&[1; 32]), Key::registered(&[2; 32])];
        let check = Check { key: &keys[0], message: b"one", signature: &[0; 64] };
        let mut other_s = [0; 64];
        other_s[63] = 1;
        let first_weight = |checks: [Check; 3]| weights(&checks).random::<u128>();
        for changed in [
            Check { key: &keys[1], ..check },
            Check { message: b"two", ..check },
            Check { signature: &other_s, ..check },
        ] {
            for place in 0..3 {
                let mut checks = [check; 3];
                checks[place] = changed;
                assert_ne!(first_weight(checks), first_weight([check; 3]));
            }
        }
    }
}
