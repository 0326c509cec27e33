//! The field against big integers, with limbs at the very edges of their stated bounds. Signatures
//! almost never get there.

use num_bigint::BigInt;
use proptest::prelude::*;

use super::*;

type Limbs = [[i64; LANES]; 5];

const TIGHT_MAX: i64 = (1 << 51) + (1 << 18) - 1;
const LOOSE_MAX: i64 = 4 * PRODUCT_BOUND as i64;

/// Limbs in a range, most often at its ends or where a carry begins.
fn limbs(min: i64, max: i64) -> impl Strategy<Value = Limbs> {
    let near_p = LOW_51 as i64 - 20..LOW_51 as i64 + 3;
    let limb =
        prop_oneof![3 => Just(max), 1 => Just(min), 1 => 0..20i64, 2 => near_p, 2 => min..=max];
    prop::array::uniform5(prop::array::uniform8(limb))
}

fn value(vectors: [__m512i; 5], lane: usize) -> BigInt {
    cast::<_, Limbs>(vectors)
        .iter()
        .rev()
        .fold(BigInt::ZERO, |high, limb| (high << 51) + limb[lane])
}

fn residue(n: BigInt) -> BigInt {
    let p = (BigInt::from(1) << 255) - 19;
    (n % &p + &p) % &p
}

fn within(vectors: [__m512i; 5], max: i64) -> bool {
    cast::<_, Limbs>(vectors).as_flattened().iter().all(|limb| (0..=max).contains(limb))
}

#[target_feature(enable = "avx512dq,avx512ifma")]
fn check_in_lanes(a: Tight, b: Tight, loose: Loose) {
    let (product, square, tight) = (a.mul(&b), a.square(), loose.tighten());
    assert!(within(product.0, PRODUCT_BOUND as i64 - 1));
    assert!(within(square.0, PRODUCT_BOUND as i64 - 1));
    assert!(within(tight.0, TIGHT_MAX));
    let (stored, unit) = (a.store(), a.mul(&a.invert()));
    let loaded = Tight::load(stored.each_ref());
    for (lane, words) in stored.iter().enumerate() {
        let (a, b) = (value(a.0, lane), value(b.0, lane));
        assert_eq!(residue(value(product.0, lane)), residue(&a * &b));
        assert_eq!(residue(value(square.0, lane)), residue(&a * &a));
        assert_eq!(residue(value(tight.0, lane)), residue(value(loose.0, lane)));
        let a = residue(a);
        assert_eq!(words.iter().rev().fold(BigInt::ZERO, |high, word| (high << 64) + word), a);
        assert_eq!(value(loaded.0, lane), a);
        assert_eq!(residue(value(unit.0, lane)), BigInt::from(a != BigInt::ZERO));
    }
}

#[expect(unsafe_code)]
fn check(a: Limbs, b: Limbs, loose: Limbs) {
    if crate::lanes::supported() {
        // SAFETY: the processor has the features.
        unsafe { check_in_lanes(Tight(cast(a)), Tight(cast(b)), Loose(cast(loose))) }
    }
}

proptest! {
    #[test]
    fn arithmetic_is_right_and_stays_in_bounds(
        a in limbs(0, TIGHT_MAX),
        b in limbs(0, TIGHT_MAX),
        loose in limbs(-LOOSE_MAX, LOOSE_MAX),
    ) {
        check(a, b, loose);
    }
}

#[test]
fn numbers_around_p_have_one_residue() {
    let mut around_p = P_LIMBS.map(|limb| [limb as i64; LANES]);
    around_p[0] = [-2, -1, 0, 1, 18, 19, 20, 38].map(|excess| P_LIMBS[0] as i64 + excess);
    check(around_p, [[TIGHT_MAX; LANES]; 5], around_p);
}
