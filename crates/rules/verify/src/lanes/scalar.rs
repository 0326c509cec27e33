//! Scalars, modulo L, the order of the base point.
//!
//! Adding L to a scalar changes its multiple of a point by at most a point of small order, which
//! the equation ignores. So any residue that fits 256 bits will do, and need not be the least.

use std::array;

use super::field::Words;

/// L = 2^252 + c, with c below 2^125.
const ORDER: Words = [0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0, 1 << 60];
const EIGHT_C: Words = [ORDER[0] << 3, ORDER[1] << 3 | ORDER[0] >> 61, 0, 0];
/// 2^256, 2^320, 2^384 and 2^448, modulo L.
const WEIGHTS: [Words; 4] = [
    [0xd6ec31748d98951d, 0xc6ef5bf4737dcf70, 0xfffffffffffffffe, 0x0fffffffffffffff],
    [0x5812631a5cf5d3ed, 0x93b8c838d39a5e06, 0xb2106215d086329a, 0x0ffffffffffffffe],
    [0x39822129a02a6271, 0xb64a7f435e4fdd95, 0x7ed9ce5a30a2c131, 0x02106215d086329a],
    [0x79daf520a00acb65, 0xe24babbe38d1d7a9, 0xb399411b7c309a3d, 0x0ed9ce5a30a2c131],
];

pub fn is_below_order(scalar: &Words) -> bool {
    scalar.iter().rev().lt(ORDER.iter().rev())
}

/// A residue below 2^255 + L of a 512-bit number, given as its low half and its high one.
pub fn reduced([mut low, high]: [Words; 2]) -> Words {
    // Each weight is below 2^252, so the sum is below 2^319.
    let mut top = 0;
    for (word, weight) in high.into_iter().zip(&WEIGHTS) {
        top += add_multiple(&mut low, weight, word);
    }
    // 2^255 = -8 c. What is taken away is below 2^192, so adding L first keeps the rest positive.
    let mut excess = [0; 4];
    add_multiple(&mut excess, &EIGHT_C, top << 1 | low[3] >> 63);
    low[3] &= u64::MAX >> 1;
    add_multiple(&mut low, &ORDER, 1);
    let mut borrow = false;
    array::from_fn(|i| {
        let word;
        (word, borrow) = low[i].borrowing_sub(excess[i], borrow);
        word
    })
}

/// The least residue of `a` times `b`, plus `c`.
pub fn multiply_add(a: &Words, b: &Words, c: Words) -> Words {
    const MINUS_ORDER: Words = [ORDER[0].wrapping_neg(), !ORDER[1], !ORDER[2], !ORDER[3]];
    let (mut low, mut high) = ([0; 4], c);
    for (low, factor) in low.iter_mut().zip(a) {
        let carry = add_multiple(&mut high, b, *factor);
        (*low, high) = (high[0], [high[1], high[2], high[3], carry]);
    }
    let mut residue = reduced([low, high]);
    // This leaves less than 2^253, which is below 2 L.
    let multiples = (residue[3] >> 60).saturating_sub(1);
    add_multiple(&mut residue, &MINUS_ORDER, multiples);
    let is_too_large = !is_below_order(&residue);
    add_multiple(&mut residue, &MINUS_ORDER, is_too_large.into());
    residue
}

/// Combs need odd scalars, so an even one gets L added. It must be below 2^256 - L.
pub fn made_odd(mut scalar: Words) -> Words {
    let even = !scalar[0] & 1;
    let carry = add_multiple(&mut scalar, &ORDER, even);
    debug_assert_eq!(carry, 0);
    scalar
}

/// Adds `number` times `factor` to `sum`, and returns the word that is carried out.
#[inline(always)]
pub fn add_multiple(sum: &mut Words, number: &Words, factor: u64) -> u64 {
    let mut carry = 0;
    for (sum, word) in sum.iter_mut().zip(number) {
        (*sum, carry) = word.carrying_mul_add(factor, *sum, carry);
    }
    carry
}

#[cfg(test)]
mod tests {
    use bytemuck::must_cast as cast;
    use curve25519_dalek::Scalar;
    use proptest::prelude::*;

    use super::*;

    fn check(words: [u64; 8]) {
        let ours = made_odd(reduced(cast(words)));
        let theirs = Scalar::from_bytes_mod_order_wide(&cast(words));
        assert_eq!((ours[0] & 1, Scalar::from_bytes_mod_order(cast(ours))), (1, theirs));
        let [a, b]: [Words; 2] = cast(words);
        let [x, y] = [a, b].map(|words| Scalar::from_bytes_mod_order(cast(words)));
        assert_eq!(cast::<_, [u8; 32]>(multiply_add(&a, &b, b)), (x * y + y).to_bytes());
    }

    /// A hash never comes near these. At 2^255, nothing is left to take the excess from.
    #[test]
    fn residues_are_right_for_every_mix_of_extreme_words() {
        for mix in 0..1 << 16 {
            check(array::from_fn(|i| [0, 1, 1 << 63, u64::MAX][mix >> (2 * i) & 3]));
        }
    }

    proptest! {
        #[test]
        fn residues_are_right_for_any_words(words: [u64; 8]) {
            check(words);
        }
    }
}
