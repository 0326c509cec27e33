//! Many Ed25519 signatures at once, against keys known in advance.
//!
//! A verdict is that of ZIP-215 (R6), whatever else is in the batch. A batch is tried as one
//! equation, and only if that fails is each signature checked alone.

use commonware_codec::DecodeExt;
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing::{Signature, VerifyingKey};
use commonware_parallel::Sequential;
use curve25519_dalek::edwards::CompressedEdwardsY;
use rand_chacha::{ChaCha20Rng, rand_core::SeedableRng};
use sha2::{Digest, Sha256};

/// Below this many signatures the batch equation costs more than it saves.
const SMALLEST_BATCH: usize = 8;

/// A public key that is not weak, ready to check signatures.
#[derive(Debug)]
pub struct Key(VerifyingKey);

impl Key {
    /// `None` unless `bytes` is the canonical encoding of a point of prime order.
    pub fn prepare(bytes: &[u8; 32]) -> Option<Key> {
        let point = CompressedEdwardsY(*bytes).decompress()?;
        let strong =
            point.compress().0 == *bytes && !point.is_small_order() && point.is_torsion_free();
        strong.then(|| Key(VerifyingKey::decode(bytes.to_vec()).expect("any 32 bytes decode")))
    }
}

/// A claim that `key` signed `message`.
#[derive(Clone, Copy, Debug)]
pub struct Check<'a> {
    pub key: &'a Key,
    pub message: &'a [u8],
    pub signature: &'a [u8; 64],
}

impl<'a> Check<'a> {
    /// The message as the fast library wants it: a length byte, that much namespace, the rest.
    /// Every message of the protocol has this form.
    fn framed(&self) -> Option<(&'a [u8], &'a [u8])> {
        let (&len, rest) = self.message.split_first().filter(|&(&len, _)| len < 0x80)?;
        rest.split_at_checked(len.into())
    }

    fn holds(&self, signature: &Signature) -> bool {
        match self.framed() {
            Some((namespace, message)) => self.key.0.verify(namespace, message, signature),
            None => ed25519_zebra::VerificationKey::try_from(&self.key.0[..])
                .is_ok_and(|key| key.verify(&(*self.signature).into(), self.message).is_ok()),
        }
    }
}

/// Scratch space for checking signatures. Keep one for each thread.
#[derive(Debug, Default)]
pub struct Verifier {
    signatures: Vec<Signature>,
}

impl Verifier {
    pub fn new() -> Verifier {
        Verifier::default()
    }

    /// The implementation in use on this machine, for logs and reports.
    pub fn name() -> &'static str {
        "commonware-batch"
    }

    /// Replaces `verdicts` with one for each check, in order.
    pub fn verify(&mut self, checks: &[Check], verdicts: &mut Vec<bool>) {
        let decode = |check: &Check| {
            Signature::decode(check.signature.to_vec()).expect("any 64 bytes decode")
        };
        self.signatures.clear();
        self.signatures.extend(checks.iter().map(decode));
        let all_hold = checks.len() >= SMALLEST_BATCH && self.all_hold(checks);
        verdicts.clear();
        verdicts.extend(checks.iter().zip(&self.signatures).map(|(c, s)| all_hold || c.holds(s)));
    }

    fn all_hold(&self, checks: &[Check]) -> bool {
        if checks.iter().any(|check| check.framed().is_none()) {
            return false;
        }
        let entry = |i: usize, signature| {
            let (namespace, message) = checks[i].framed().expect("all are framed");
            BatchEntry { namespace, message, public_key: &checks[i].key.0, signature }
        };
        VerifyingKey::verify_batch(&mut weights(checks), &self.signatures, entry, &Sequential)
    }
}

/// The equation's weights must not be known to whoever chose the signatures. Drawing them from a
/// hash of the whole batch ensures that without a source of randomness.
fn weights(checks: &[Check]) -> ChaCha20Rng {
    let mut hash = Sha256::new();
    for Check { key, message, signature } in checks {
        for part in [&key.0[..], &signature[..], &(message.len() as u64).to_le_bytes(), message] {
            hash.update(part);
        }
    }
    ChaCha20Rng::from_seed(hash.finalize().into())
}
