//! Every verifier against published vectors, against signatures made to be awkward, and against
//! two libraries: `ed25519-zebra`, which defines ZIP-215, and AWS-LC, which shares no code with
//! either. For a long run of the random cases, set `PROPTEST_CASES`.

mod backends;
mod hostile;
mod published;

use std::thread;

use aws_lc_rs::signature::{ED25519, UnparsedPublicKey};
use curve25519_dalek::constants::{ED25519_BASEPOINT_POINT as B, EIGHT_TORSION};
use curve25519_dalek::{EdwardsPoint, Scalar, edwards::CompressedEdwardsY};
use meterline_protocol::{PublicKey, Signature};
use meterline_verify::{Check, Key, Verifier};
use num_bigint::BigUint;
use proptest::prelude::*;
use sha2::{Digest, Sha512};

const MESSAGE: &[u8] = b"a voucher";

#[derive(Clone, Debug)]
struct Case {
    key: [u8; 32],
    message: Vec<u8>,
    signature: [u8; 64],
}

impl Case {
    fn new(key: [u8; 32], r: [u8; 32], s: [u8; 32], message: &[u8]) -> Case {
        Case { key, message: message.to_vec(), signature: [r, s].concat().try_into().unwrap() }
    }

    /// A signature by whoever knows the logarithms of `key` and `r`, small-order parts aside.
    fn sign((key, a): ([u8; 32], Scalar), (r, nonce): ([u8; 32], Scalar), message: &[u8]) -> Case {
        let k = Sha512::digest([&r, &key, message].concat());
        let s = nonce + Scalar::from_bytes_mod_order_wide(&k.into()) * a;
        Case::new(key, r, s.to_bytes(), message)
    }

    fn honest(seed: u8) -> Case {
        Case::sign(point([seed; 32], 0), point([!seed; 32], 0), MESSAGE)
    }

    fn zebra_accepts(&self) -> bool {
        ed25519_zebra::VerificationKey::try_from(self.key)
            .is_ok_and(|key| key.verify(&self.signature.into(), &self.message).is_ok())
    }

    fn aws_accepts(&self) -> bool {
        UnparsedPublicKey::new(&ED25519, self.key).verify(&self.message, &self.signature).is_ok()
    }
}

/// A multiple of B plus a point of small order (none for 0), and that multiple.
fn point(seed: [u8; 32], torsion: usize) -> ([u8; 32], Scalar) {
    let log = Scalar::from_bytes_mod_order(seed);
    ((EdwardsPoint::mul_base(&log) + EIGHT_TORSION[torsion]).compress().0, log)
}

/// Every encoding with a y of p or more, with either sign.
fn above_the_modulus() -> impl Iterator<Item = [u8; 32]> {
    (0xed..=0xff).flat_map(|low| {
        [0x7f, 0xff].map(|high| [&[low][..], &[0xff; 30], &[high]].concat().try_into().unwrap())
    })
}

/// The 14 encodings of the 8 points of small order.
fn small_order() -> Vec<[u8; 32]> {
    let mut all = Vec::from_iter(above_the_modulus());
    for torsion in EIGHT_TORSION {
        let mut bytes = torsion.compress().0;
        all.push(bytes);
        bytes[31] ^= 0x80;
        all.push(bytes);
    }
    all.retain(|&bytes| CompressedEdwardsY(bytes).decompress().is_some_and(|p| p.is_small_order()));
    all.sort();
    all.dedup();
    all
}

fn checks<'a>(cases: &'a [Case], keys: &'a [Key]) -> Vec<Check<'a>> {
    let check = |(case, key): (&'a Case, _)| Check {
        key,
        message: &case.message,
        signature: &case.signature,
    };
    cases.iter().zip(keys).map(check).collect()
}

/// Returns ZIP-215's verdicts, after asserting that the ledger's check gives the same, and that
/// every backend does too, both in one batch and for each case alone. The batch equation must hold
/// for the valid cases together, and fail for each invalid one, alone and among a few valid ones.
fn verdicts(cases: &[Case]) -> Vec<bool> {
    let expected = Vec::from_iter(cases.iter().map(Case::zebra_accepts));
    for (case, expected) in cases.iter().zip(&expected) {
        let verdict = PublicKey(case.key).verifies(&case.message, &Signature(case.signature));
        assert_eq!(verdict, *expected, "the ledger's check, {case:?}");
    }
    for mut verifier in Verifier::all() {
        // New keys, so that each builds its own tables.
        let keys = Vec::from_iter(cases.iter().map(|case| Key::registered(&case.key)));
        let checks = checks(cases, &keys);
        let mut verdicts = vec![true];
        verifier.verify(&checks, &mut verdicts);
        assert_eq!(verdicts, expected, "{verifier:?}");
        for (i, check) in checks.iter().enumerate() {
            // A lone check is spread over the lanes, while two copies take one each.
            for copies in [1, 2] {
                verifier.verify(&[*check].repeat(copies), &mut verdicts);
                assert_eq!(verdicts, [expected[i]].repeat(copies), "{verifier:?}, {:?}", cases[i]);
            }
        }
        let with_verdict =
            |verdict| (0..cases.len()).filter(|&i| expected[i] == verdict).collect::<Vec<_>>();
        let valid = Vec::from_iter(with_verdict(true).into_iter().map(|i| checks[i]));
        assert!(verifier.all_hold(&valid), "{verifier:?}");
        for i in with_verdict(false) {
            let mut batch = valid[..valid.len().min(i % 10)].to_vec();
            batch.insert(i % (batch.len() + 1), checks[i]);
            assert!(!verifier.all_hold(&batch), "{verifier:?}, {:?}", cases[i]);
        }
        assert_eq!(verifier.all_hold(&checks), valid.len() == checks.len(), "{verifier:?}");
        if verifier.backend() == Verifier::name() {
            verifier.enlarge(&Vec::from_iter(&keys));
            verifier.verify(&checks, &mut verdicts);
            assert_eq!(verdicts, expected, "{verifier:?}, with large tables");
        }
    }
    expected
}

#[test]
fn weak_keys_are_refused() {
    assert!(Key::prepare(&B.compress().0).is_some());
    let mixed_order = (1..8).map(|torsion| point([7; 32], torsion).0);
    for key in small_order().into_iter().chain(mixed_order).chain(above_the_modulus()) {
        assert!(Key::prepare(&key).is_none(), "{key:?}");
    }
}

/// The kinds of case in "Taming the many EdDSAs" (Chalkias, Garillot and Nikolaenko, 2020).
#[test]
fn small_mixed_and_prime_orders_in_every_pairing() {
    let small = small_order().into_iter().map(|bytes| (bytes, Scalar::ZERO));
    let points = Vec::from_iter(small.chain((0..8).map(|torsion| point([7; 32], torsion))));
    let cases = points.iter().flat_map(|&a| points.iter().map(move |&r| Case::sign(a, r, MESSAGE)));
    let mut cases = Vec::from_iter(cases);
    assert_eq!(verdicts(&cases), [true; 22 * 22]);
    cases.iter_mut().for_each(|case| case.signature[32] ^= 1);
    assert_eq!(verdicts(&cases), [false; 22 * 22]);
}

#[test]
fn s_is_any_number_below_the_group_order() {
    // Under the identity as a key, R = s B satisfies the equation for every s.
    let case = |s: &BigUint| {
        let mut bytes = s.to_bytes_le();
        bytes.resize(32, 0);
        let bytes = bytes.try_into().unwrap();
        Case::new(point([0; 32], 0).0, point(bytes, 0).0, bytes, MESSAGE)
    };
    let order = BigUint::from_bytes_le((-Scalar::ONE).as_bytes()) + 1u8;
    let powers = (0..256).map(|bit| BigUint::from(1u8) << bit);
    let edges = powers.chain((1..16u8).map(|n| &order * n));
    let all = Vec::from_iter(edges.flat_map(|edge| [&edge - 1u8, &edge + 1u8, edge]));
    let below = Vec::from_iter(all.iter().map(|s| *s < order));
    assert_eq!(verdicts(&Vec::from_iter(all.iter().map(case))), below);
}

#[test]
fn an_r_that_differs_only_in_sign_fails() {
    let (r, nonce) = point([9; 32], 0);
    assert_eq!(verdicts(&[Case::sign(point([7; 32], 0), (r, -nonce), MESSAGE)]), [false]);
}

#[test]
fn bytes_that_are_no_point_spoil_only_their_own_check() {
    let odd = above_the_modulus().flat_map(|bytes| {
        let (odd, fine) = ((bytes, Scalar::ZERO), point([7; 32], 0));
        [Case::sign(odd, fine, MESSAGE), Case::honest(1), Case::sign(fine, odd, MESSAGE)]
    });
    assert!(verdicts(&Vec::from_iter(odd)).chunks(3).all(|three| three[1]));
}

#[test]
fn a_forgery_anywhere_fails_alone() {
    for (len, forged) in
        [0, 1, 3, 4, 5, 8, 9, 17].into_iter().flat_map(|n| (0..=n).map(move |i| (n, i)))
    {
        let mut cases = Vec::from_iter((1..=len as u8).map(Case::honest));
        if let Some(case) = cases.get_mut(forged) {
            case.message.push(0);
        }
        assert_eq!(verdicts(&cases), Vec::from_iter((0..len).map(|i| i != forged)));
    }
}

#[test]
fn forgeries_cannot_cancel_each_other() {
    let mut cases = vec![Case::honest(1); 8];
    let s = Scalar::from_bytes_mod_order(cases[0].signature[32..].try_into().unwrap());
    cases[0].signature[32..].copy_from_slice((s + Scalar::ONE).as_bytes());
    cases[1].signature[32..].copy_from_slice((s - Scalar::ONE).as_bytes());
    assert_eq!(verdicts(&cases), [false, false, true, true, true, true, true, true]);
}

#[test]
fn threads_may_meet_a_new_key_at_once_and_repeatedly() {
    let cases = Vec::from_iter((1..=100).map(Case::honest));
    let keys = Vec::from_iter(cases.iter().map(|case| Key::prepare(&case.key).unwrap()));
    let checks = checks(&cases, &keys).repeat(3);
    thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| {
                let mut verdicts = Vec::new();
                Verifier::new().verify(&checks, &mut verdicts);
                assert_eq!(verdicts, [true; 300]);
            });
        }
    });
}

/// A signature, perhaps with small-order parts and perhaps with one bit of anything flipped, and
/// whether it has no such parts.
fn random_case() -> impl Strategy<Value = (Case, bool)> {
    let any_point = || (any::<[u8; 32]>(), prop_oneof![3 => Just(0), 1 => 1..8usize]);
    let message = prop::collection::vec(any::<u8>(), 0..200);
    let flip = any::<Option<(prop::sample::Index, u8)>>();
    (any_point(), any_point(), message, flip).prop_map(|(a, r, message, flip)| {
        let mut case = Case::sign(point(a.0, a.1), point(r.0, r.1), &message);
        if let Some((at, bit)) = flip {
            let mut bytes = case.key.iter_mut().chain(&mut case.signature).chain(&mut case.message);
            *bytes.nth(at.index(96 + message.len())).unwrap() ^= 1 << (bit % 8);
        }
        (case, (a.1, r.1) == (0, 0))
    })
}

proptest! {
    #[test]
    fn the_libraries_agree(batch in prop::collection::vec(random_case(), 0..40)) {
        let (cases, prime_order): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
        for ((case, prime_order), verdict) in cases.iter().zip(prime_order).zip(verdicts(&cases)) {
            // AWS-LC does not multiply by 8, so it refuses most signatures with small-order parts.
            prop_assert!(case.aws_accepts() == verdict || (verdict && !prime_order));
        }
    }
}
