//! Signs vouchers some thirty times faster than is safe, for keys that guard nothing.
//!
//! Nearly all the cost of an Ed25519 signature is its nonce's point, `R = rB`. These signatures
//! take theirs from a pool. They are valid, and cost a verifier what any other would, but two
//! that share a nonce **give the key away**. That is why none of this is in the client library.

use curve25519_dalek::{
    EdwardsPoint, Scalar, constants::EIGHT_TORSION, edwards::CompressedEdwardsY,
};
use meterline_host::prefetch;
use meterline_protocol::{AccountId, Amount, LedgerId, ProviderId, PublicKey, Signature, Voucher};
use meterline_verify::{Hashed, Verifier, Words, multiply_add};
use rayon::prelude::*;

use crate::seed::Seed;

/// The pool's size is a power of two. It fits a core's cache, beside the keys in use.
const NONCE_BITS: u32 = 14;

/// A secret scalar and its point: a payer's signer key, or a nonce. One cache line.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub struct Secret {
    scalar: Words,
    point: [u8; 32],
}

impl Secret {
    pub fn new(random: [u8; 32]) -> Self {
        let scalar = Scalar::from_bytes_mod_order(random);
        let words = std::array::from_fn(|i| u64::from_le_bytes(scalar.as_bytes().as_chunks().0[i]));
        Self { scalar: words, point: EdwardsPoint::mul_base(&scalar).compress().0 }
    }

    pub fn public(&self) -> PublicKey {
        PublicKey(self.point)
    }
}

/// A voucher that has yet to be signed.
#[derive(Clone, Copy)]
pub struct Unsigned {
    pub account: AccountId,
    pub provider: ProviderId,
    pub total: Amount,
}

pub struct Signer {
    ledger: LedgerId,
    nonces: Vec<Secret>,
    hasher: Verifier,
}

impl Signer {
    pub fn new(seed: Seed, ledger: LedgerId) -> Self {
        let nonces = (0..1 << NONCE_BITS).into_par_iter();
        let mut nonces: Vec<_> = nonces.map(|n| Secret::new(seed.bytes("nonce", &[n]))).collect();
        // About one signature in a thousand is valid only by ZIP-215, because its R has a torsion
        // component. Hubs, validators and the ledger must all accept those (R6).
        let odd = nonces[1..].as_chunks_mut().0.iter_mut().zip(EIGHT_TORSION);
        for ([mixed, small_order], torsion) in odd {
            let point = CompressedEdwardsY(mixed.point).decompress().expect("a nonce has a point");
            mixed.point = (point + torsion).compress().0;
            *small_order = Secret { scalar: [0; 4], point: torsion.compress().0 };
        }
        Self { ledger, nonces, hasher: Verifier::new() }
    }

    /// Signs each with its key. The same voucher gives the same bytes, so a replay need not be stored.
    pub fn sign<'a>(
        &self,
        vouchers: impl Iterator<Item = (&'a Secret, Unsigned)> + Clone,
    ) -> impl Iterator<Item = Voucher> {
        for (key, voucher) in vouchers.clone() {
            prefetch(key);
            prefetch(self.nonce(voucher));
        }
        let hashed = |(key, voucher @ Unsigned { account, provider, total }): (&Secret, _)| {
            let mut hashed: Hashed = [0; _];
            hashed[..32].copy_from_slice(&self.nonce(voucher).point);
            hashed[32..64].copy_from_slice(&key.point);
            hashed[64..].copy_from_slice(&Voucher::message(self.ledger, account, provider, total));
            hashed
        };
        let inputs = Vec::from_iter(vouchers.clone().map(hashed));
        let mut challenges = Vec::with_capacity(inputs.len());
        self.hasher.challenges(&inputs, &mut challenges);
        vouchers.zip(challenges).map(|((key, voucher), challenge)| {
            let (nonce, Unsigned { account, provider, total }) = (self.nonce(voucher), voucher);
            let response = multiply_add(&challenge, &key.scalar, nonce.scalar);
            let mut signature = [0; 64];
            signature[..32].copy_from_slice(&nonce.point);
            signature[32..].copy_from_slice(response.map(u64::to_le_bytes).as_flattened());
            Voucher { account, provider, total, signature: Signature(signature) }
        })
    }

    fn nonce(&self, Unsigned { account, provider, total }: Unsigned) -> &Secret {
        let pair = u64::from(account.index.0) << 32 | u64::from(provider.0);
        let mixed = (pair ^ total.0.rotate_left(16)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        &self.nonces[(mixed >> (64 - NONCE_BITS)) as usize]
    }

    /// Someone else's key. Its vouchers are well formed, so that only a full check finds them out.
    pub fn forger(&self) -> &Secret {
        &self.nonces[0]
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
        let unsigned = |total| Unsigned { account, provider: ProviderId(3), total };
        let vouchers = signer.sign((0..50).map(|total| (&key, unsigned(Amount(total)))));
        let vouchers = Vec::from_iter(vouchers);
        assert!(vouchers.iter().map(|voucher| voucher.total.0).eq(0..50));
        for voucher in vouchers {
            let alone =
                |key| signer.sign([(key, unsigned(voucher.total))].into_iter()).next().unwrap();
            assert!(voucher.is_signed_by(&key.public(), ledger));
            assert_eq!(voucher, alone(&key));
            assert!(!alone(signer.forger()).is_signed_by(&key.public(), ledger));
        }
    }
}
