//! Large batches of awkward signatures, with forgeries whose errors cancel in a plain sum.

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::*;

/// Valid under ZIP-215. Runs of them share a key, and keys and nonces often have small-order parts.
fn valid_batch(rng: &mut StdRng, small: &[[u8; 32]], size: usize) -> Vec<Case> {
    let any_point = |rng: &mut StdRng| {
        if rng.random_ratio(1, 8) {
            (*small.choose(rng).unwrap(), Scalar::ZERO)
        } else {
            point(rng.random(), rng.random_range(0..8))
        }
    };
    let longest_run = *[1, 3, 100].choose(rng).unwrap();
    let mut cases = Vec::new();
    while cases.len() < size {
        let key = any_point(rng);
        for _ in 0..rng.random_range(1..=longest_run) {
            cases.push(Case::sign(key, any_point(rng), &rng.random::<[u8; 31]>()));
        }
    }
    cases
}

fn add_to_s(case: &mut Case, change: Scalar) {
    let s = Scalar::from_bytes_mod_order(case.signature[32..].try_into().unwrap());
    case.signature[32..].copy_from_slice((s + change).as_bytes());
}

fn assert_all_hold(cases: &[Case], expected: bool, what: &str) {
    let keys = Vec::from_iter(cases.iter().map(|case| Key::registered(&case.key)));
    for mut verifier in Verifier::all() {
        assert_eq!(verifier.all_hold(&checks(cases, &keys)), expected, "{verifier:?}: {what}");
    }
}

#[test]
fn forgeries_that_cancel_do_not_pass_in_a_large_batch() {
    let small = small_order();
    let rounds = std::env::var("PROPTEST_CASES").map_or(12, |it| it.parse().unwrap());
    for seed in 0..rounds {
        let rng = &mut StdRng::seed_from_u64(seed);
        let valid = valid_batch(rng, &small, [2, 64, 257, 1500][seed as usize % 4]);
        assert!(valid.iter().all(Case::zebra_accepts));
        assert_all_hold(&valid, true, "valid");

        let first = rng.random_range(0..valid.len() - 1);
        let forge = |what: &str, change: &dyn Fn(&mut [Case])| {
            let mut cases = valid.clone();
            change(&mut cases[first..first + 2]);
            assert_all_hold(&cases, cases[first..first + 2].iter().all(Case::zebra_accepts), what);
        };
        let error = Scalar::from_bytes_mod_order(rng.random());
        forge("opposite errors", &|two| {
            add_to_s(&mut two[0], error);
            add_to_s(&mut two[1], -error);
        });
        forge("swapped s", &|two| {
            let [one, other] = two else { unreachable!() };
            one.signature[32..].swap_with_slice(&mut other.signature[32..]);
        });
        forge("s plus the order", &|two| {
            add_order(&mut two[0]);
        });
        let bit = rng.random_range(0..768);
        forge("one flipped bit", &|two| match bit / 8 {
            byte @ ..64 => two[0].signature[byte] ^= 1 << (bit % 8),
            byte => two[0].key[byte - 64] ^= 1 << (bit % 8),
        });
    }
}

fn add_order(case: &mut Case) {
    let order = BigUint::from_bytes_le((-Scalar::ONE).as_bytes()) + 1u8;
    let s = BigUint::from_bytes_le(&case.signature[32..]) + order;
    case.signature[32..].copy_from_slice(&s.to_bytes_le());
}
