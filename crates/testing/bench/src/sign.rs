//! Signs vouchers some thirty times faster than is safe, for keys that guard nothing.
//!
//! Nearly all the cost of an Ed25519 signature is its nonce's point, `R = rB`. These signatures
//! take theirs from a pool. They are valid, and cost a verifier what any other would, but two
//! that share a nonce **give the key away**. That is why none of this is in the client library.

use curve25519_dalek::{EdwardsPoint, Scalar, constants::EIGHT_TORSION};
use meterline_protocol::{AccountId, Amount, LedgerId, ProviderId, PublicKey, Signature, Voucher};
use rayon::prelude::*;
use sha2::{Digest, Sha512};

use crate::seed::Seed;

/// The pool's size is a power of two. It fits a core's cache, beside the keys in use.
const NONCE_BITS: u32 = 14;

/// A secret scalar and its point: a payer's signer key, or a nonce. One cache line.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub struct Secret {
    scalar: Scalar,
    point: [u8; 32],
}

impl Secret {
    pub fn new(random: [u8; 32]) -> Self {
        let scalar = Scalar::from_bytes_mod_order(random);
        Self { scalar, point: EdwardsPoint::mul_base(&scalar).compress().0 }
    }

    pub fn public(&self) -> PublicKey {
        PublicKey(self.point)
    }
}

pub struct Signer {
    ledger: LedgerId,
    nonces: Vec<Secret>,
}

impl Signer {
    pub fn new(seed: Seed, ledger: LedgerId) -> Self {
        let nonces = (0..1 << NONCE_BITS).into_par_iter();
        let mut nonces: Vec<_> = nonces.map(|n| Secret::new(seed.bytes("nonce", &[n]))).collect();
        // About one signature in a thousand is valid only by ZIP-215, because its R has a torsion
        // component. Hubs, validators and the ledger must all accept those (R6).
        let odd = nonces[1..].as_chunks_mut().0.iter_mut().zip(EIGHT_TORSION);
        for ([mixed, small_order], torsion) in odd {
            mixed.point = (EdwardsPoint::mul_base(&mixed.scalar) + torsion).compress().0;
            *small_order = Secret { scalar: Scalar::ZERO, point: torsion.compress().0 };
        }
        Self { ledger, nonces }
    }

    /// The same arguments give the same bytes, so a replay need not be stored.
    pub fn sign(
        &self,
        key: &Secret,
        account: AccountId,
        provider: ProviderId,
        total: Amount,
    ) -> Voucher {
        let pair = u64::from(account.index.0) << 32 | u64::from(provider.0);
        let mixed = (pair ^ total.0.rotate_left(16)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let nonce = &self.nonces[(mixed >> (64 - NONCE_BITS)) as usize];
        let message = Voucher::message(self.ledger, account, provider, total);
        let hash = Sha512::new().chain_update(nonce.point).chain_update(key.point);
        let challenge = Scalar::from_bytes_mod_order_wide(&hash.chain_update(message).finalize().0);
        let mut signature = [0; 64];
        signature[..32].copy_from_slice(&nonce.point);
        signature[32..].copy_from_slice((nonce.scalar + challenge * key.scalar).as_bytes());
        Voucher { account, provider, total, signature: Signature(signature) }
    }

    /// A voucher signed by someone else: well formed, so that only a full check finds it out.
    pub fn forge(&self, account: AccountId, provider: ProviderId, total: Amount) -> Voucher {
        self.sign(&self.nonces[0], account, provider, total)
    }
}

#[cfg(test)]
mod tests {
    use meterline_protocol::{AccountIndex, HubId};

    use super::*;

    #[test]
    fn a_library_accepts_signatures_and_rejects_forgeries() {
        let ledger = LedgerId([7; 8]);
        let (signer, key) = (Signer::new(Seed(1), ledger), Secret::new([9; 32]));
        let account = AccountId { hub: HubId(1), index: AccountIndex(2) };
        for total in (0..50).map(Amount) {
            let voucher = signer.sign(&key, account, ProviderId(3), total);
            assert!(voucher.is_signed_by(&key.public(), ledger));
            assert_eq!(voucher, signer.sign(&key, account, ProviderId(3), total));
            let forged = signer.forge(account, ProviderId(3), total);
            assert!(!forged.is_signed_by(&key.public(), ledger));
        }
    }
}
