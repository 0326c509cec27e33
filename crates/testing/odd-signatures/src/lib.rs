//! Makes the unusual Ed25519 signatures that ZIP-215 accepts, for tests and benchmarks.
//!
//! A payer with an ordinary key can make 22 kinds of valid signature, and most Ed25519 libraries
//! accept only one or two of them. A hub gives receipts for all 22. A validator or ledger that
//! refused one would therefore refuse an honest root, which ends the hub. Tests that sign only in
//! the usual way cannot notice that, so they should sign some of their vouchers with this crate.
//!
//! **Kinds 8 to 21 reveal the secret key.** Never use this crate with a key that holds real money.

use std::sync::LazyLock;

use curve25519_dalek::{EdwardsPoint, Scalar, constants::EIGHT_TORSION, scalar::clamp_integer};
use meterline_protocol::{AccountId, Amount, LedgerId, ProviderId, SecretKey, Signature, Voucher};
use sha2::{Digest, Sha512};

/// How many kinds of valid signature there are. A signature is a point R and a scalar s.
///
/// - Kind 0 is the usual signature of RFC 8032.
/// - In kinds 1 to 7, R has one of the seven nonzero points of small order added to it.
/// - In kinds 8 to 21, R is one of the 14 encodings of a point of small order.
pub const KINDS: usize = 22;

/// Signs a voucher as [`Voucher::sign`] does, but with a signature of the given kind.
///
/// The kind is taken modulo [`KINDS`], so a caller can pass a counter or a random number.
pub fn voucher(
    signer: &SecretKey,
    ledger: LedgerId,
    account: AccountId,
    provider: ProviderId,
    total: Amount,
    kind: usize,
) -> Voucher {
    let signature = sign(signer, &Voucher::message(ledger, account, provider, total), kind);
    Voucher { account, provider, total, signature }
}

/// Makes a valid signature of the given kind, modulo [`KINDS`], on any message.
pub fn sign(signer: &SecretKey, message: &[u8], kind: usize) -> Signature {
    match kind % KINDS {
        0 => signer.sign(message),
        torsion @ 1..=7 => {
            let nonce = hash_to_scalar(&[signer.expose_seed(), &[torsion as u8], message]);
            let r = EdwardsPoint::mul_base(&nonce) + EIGHT_TORSION[torsion];
            sign_with_nonce(signer, message, r.compress().0, nonce)
        }
        kind => sign_with_nonce(signer, message, SMALL_ORDER[kind - 8], Scalar::ZERO),
    }
}

/// Makes signatures that are nearly valid and that ZIP-215 refuses, each with a description.
///
/// A checker that is looser than ZIP-215 in one of the known ways accepts one of these.
pub fn invalid(signer: &SecretKey, message: &[u8]) -> [(&'static str, Signature); 5] {
    let nonce = hash_to_scalar(&[signer.expose_seed(), message]);
    let negated_r = EdwardsPoint::mul_base(&-nonce).compress().0;
    let mut not_a_point = [0; 32];
    not_a_point[0] = 2;

    // The identity is hashed in its canonical encoding, and then sent with the sign bit set.
    let identity = EdwardsPoint::default().compress().0;
    let mut reencoded = sign_with_nonce(signer, message, identity, Scalar::ZERO);
    reencoded.0[31] ^= 0x80;

    [
        ("s is not below the group order", with_order_added(signer.sign(message))),
        ("R was hashed in another encoding", reencoded),
        ("R has the wrong sign", sign_with_nonce(signer, message, negated_r, nonce)),
        ("R is not a point", sign_with_nonce(signer, message, not_a_point, Scalar::ZERO)),
        ("every byte is zero", Signature([0; 64])),
    ]
}

/// The 14 encodings of the eight points of small order, sorted.
///
/// Eight are canonical. The others have a y of p or p + 1, or a sign bit on an x of zero.
pub static SMALL_ORDER: LazyLock<Vec<[u8; 32]>> = LazyLock::new(|| {
    let mut encodings = Vec::from_iter(EIGHT_TORSION.iter().map(|point| point.compress().0));
    for low_byte in [0xed, 0xee] {
        let mut y = [0xff; 32];
        y[0] = low_byte;
        encodings.push(y);
    }
    for mut encoding in encodings.clone() {
        encoding[31] ^= 0x80;
        encodings.push(encoding);
    }
    encodings.sort_unstable();
    encodings.dedup();
    encodings
});

/// Completes a signature whose R is `nonce` times the base point, plus any point of small order.
fn sign_with_nonce(signer: &SecretKey, message: &[u8], r: [u8; 32], nonce: Scalar) -> Signature {
    let expanded = Sha512::digest(signer.expose_seed());
    let low_half = expanded[..32].try_into().expect("SHA-512 gives 64 bytes");
    let secret = Scalar::from_bytes_mod_order(clamp_integer(low_half));
    let s = nonce + hash_to_scalar(&[&r, &signer.public().0, message]) * secret;
    let mut signature = Signature([0; 64]);
    signature.0[..32].copy_from_slice(&r);
    signature.0[32..].copy_from_slice(s.as_bytes());
    signature
}

fn hash_to_scalar(parts: &[&[u8]]) -> Scalar {
    Scalar::from_bytes_mod_order_wide(&Sha512::digest(parts.concat()).into())
}

/// Adds the group order to s as an integer, by adding the largest scalar with a first carry of 1.
fn with_order_added(mut signature: Signature) -> Signature {
    let mut carry = true;
    for (byte, addend) in signature.0[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
        (*byte, carry) = byte.carrying_add(addend, carry);
    }
    signature
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use aws_lc_rs::signature::{ED25519, UnparsedPublicKey};

    use super::*;

    const MESSAGE: &[u8] = b"a voucher";

    #[test]
    fn every_kind_is_different_and_valid_for_its_own_message_only() {
        assert_eq!(SMALL_ORDER.len(), KINDS - 8);
        let signer = SecretKey::from_seed([1; 32]);
        let all = HashSet::<_>::from_iter((0..KINDS).map(|kind| sign(&signer, MESSAGE, kind)));
        assert_eq!(all.len(), KINDS);
        for signature in &all {
            assert!(signer.public().verifies(MESSAGE, signature));
            assert!(!signer.public().verifies(b"another voucher", signature));
        }
    }

    #[test]
    fn a_stricter_library_accepts_only_two_kinds() {
        let signer = SecretKey::from_seed([1; 32]);
        let strict = UnparsedPublicKey::new(&ED25519, signer.public().0);
        let accepts =
            |kind: &usize| strict.verify(MESSAGE, &sign(&signer, MESSAGE, *kind).0).is_ok();
        assert_eq!((0..KINDS).filter(accepts).count(), 2);
    }

    #[test]
    fn the_invalid_signatures_are_refused() {
        let signer = SecretKey::from_seed([1; 32]);
        for (flaw, signature) in invalid(&signer, MESSAGE) {
            assert!(!signer.public().verifies(MESSAGE, &signature), "{flaw}");
        }
    }
}
