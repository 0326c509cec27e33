//! Many Ed25519 signatures at once, against keys known in advance.
//!
//! Every verdict is exactly that of ZIP-215 (R6), whatever the machine and whatever else is in
//! the batch. A processor with AVX-512 IFMA checks eight signatures side by side, with a table
//! for each key (`lanes`). Any other uses a library (`portable`).
//!
//! Nothing here is secret, so nothing needs to run in constant time.

#[cfg(target_arch = "x86_64")]
mod lanes;
mod portable;

use std::fmt;

use curve25519_dalek::edwards::CompressedEdwardsY;

/// A public key. Keep it for as long as it may sign: its first check costs as much as dozens,
/// and may leave it holding a table of 6 KiB that makes the later ones fast.
pub struct Key {
    bytes: [u8; 32],
    #[cfg(target_arch = "x86_64")]
    table: lanes::LazyTable,
}

impl Key {
    /// `None` if the key is weak: anything but the canonical encoding of a point of prime order.
    /// Finding that out costs about as much as a library's check of one signature.
    pub fn prepare(bytes: &[u8; 32]) -> Option<Key> {
        let point = CompressedEdwardsY(*bytes).decompress()?;
        let canonical = point.compress().0 == *bytes;
        (canonical && !point.is_small_order() && point.is_torsion_free())
            .then(|| Key::registered(bytes))
    }

    /// A key that the ledger has already found not to be weak. This costs nothing.
    ///
    /// Verdicts are those of ZIP-215 for any bytes at all, but under a weak key they prove little.
    pub fn registered(bytes: &[u8; 32]) -> Key {
        Key {
            bytes: *bytes,
            #[cfg(target_arch = "x86_64")]
            table: lanes::LazyTable::new(),
        }
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Key").finish_non_exhaustive()
    }
}

/// A claim that `key` signed `message`.
#[derive(Clone, Copy, Debug)]
pub struct Check<'a> {
    pub key: &'a Key,
    pub message: &'a [u8],
    pub signature: &'a [u8; 64],
}

/// Checks signatures. It holds scratch space, so keep one for each thread.
pub struct Verifier(Engine);

enum Engine {
    #[cfg(target_arch = "x86_64")]
    Lanes(lanes::Verifier),
    Portable,
}

impl Verifier {
    /// The fastest that this machine can run.
    pub fn new() -> Verifier {
        #[cfg(target_arch = "x86_64")]
        if let Some(lanes) = lanes::Verifier::detect() {
            return Verifier(Engine::Lanes(lanes));
        }
        Verifier::portable()
    }

    /// The one that every machine can run.
    pub fn portable() -> Verifier {
        Verifier(Engine::Portable)
    }

    /// What [`Verifier::new`] chooses on this machine, for logs and reports.
    pub fn name() -> &'static str {
        match Verifier::new().0 {
            #[cfg(target_arch = "x86_64")]
            Engine::Lanes(_) => "avx512-ifma",
            Engine::Portable => "ed25519-zebra",
        }
    }

    /// Replaces `verdicts` with one for each check, in order.
    pub fn verify(&mut self, checks: &[Check], verdicts: &mut Vec<bool>) {
        verdicts.clear();
        verdicts.resize(checks.len(), false);
        match &mut self.0 {
            #[cfg(target_arch = "x86_64")]
            Engine::Lanes(lanes) => lanes.verify(checks, verdicts),
            Engine::Portable => portable::verify(checks, verdicts),
        }
    }
}

impl Default for Verifier {
    fn default() -> Verifier {
        Verifier::new()
    }
}

impl fmt::Debug for Verifier {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Verifier").finish_non_exhaustive()
    }
}
