//! Four numbers at once, on AVX2 and FMA.
//!
//! A number is five limbs, of weights 2^0, 2^51, ... 2^204, and a vector holds the same limb of
//! all four. AVX2 multiplies integers of only 32 bits, so limbs are multiplied as doubles instead,
//! exactly; see [`add_product`]. P = 2^59 bounds a product's limbs; see [`Wide::fold`].
//!
//! | | Limbs |
//! |---|---|
//! | [`Tight`] | 0 <= x < 2^51 + 2^17 |
//! | [`Wide`] | signed, of size <= P in a product and <= 4 P in a sum |

use std::arch::{asm, x86_64::*};

use bytemuck::{must_cast as cast, must_cast_ref as cast_ref};

use super::{Mask, Serial, Words};

const LANES: usize = 4;
const LOW_51: u64 = (1 << 51) - 1;
const P_LIMBS: [u64; 5] = [LOW_51 - 18, LOW_51, LOW_51, LOW_51, LOW_51];
const PRODUCT_BOUND: u64 = 1 << 59;

/// From here to twice this, doubles are the integers, and their bits count up with them.
const UNITS: f64 = (1u64 << 52) as f64;
/// From here to twice this, they are the multiples of 2^51.
const HIGH: f64 = (1u128 << 103) as f64;
/// The middle of the integers' range, which leaves room for 2^51 either way.
const LOW: f64 = 1.5 * UNITS;

#[derive(Clone, Copy)]
struct Tight([__m256i; 5]);

#[derive(Clone, Copy)]
struct Wide([__m256i; 5]);

vector_field! {
    features: "avx2", "fma"; vector: __m256i; shuffle: _mm256_shuffle_epi8; signs: _mm256_movemask_pd;
    pairs: add = _mm256_add_epi64, and = _mm256_and_si256, or = _mm256_or_si256,
        xor = _mm256_xor_si256;
    shifts: shl = _mm256_sllv_epi64, shr = _mm256_srlv_epi64;
}

const fn splat(x: u64) -> __m256i {
    cast([x; LANES])
}

const fn splat_double(x: f64) -> __m256d {
    cast([x; LANES])
}

/// What [`add_product`] adds to each column besides its halves, over all 25 products, negated.
const OWED: [__m256i; 10] = {
    let (mut owed, mut product) = ([0u64; 10], 0);
    while product < 25 {
        let column = product / 5 + product % 5;
        owed[column] = owed[column].wrapping_sub(LOW.to_bits());
        owed[column + 1] = owed[column + 1].wrapping_sub(HIGH.to_bits());
        product += 1;
    }
    unrolled!(i in 0 1 2 3 4 5 6 7 8 9, splat(owed[i]))
};

/// With a b = l + 2^51 h, and l of size at most 2^50, adds the bits of LOW + l to a column and those
/// of HIGH + 2^51 h to the next (Emmart, Zheng and Weems, 2018).
///
/// A fused multiply-add rounds only once. As 0 <= a b < 2^103, the first gives HIGH + 2^51 h, where
/// h is the nearest integer to a b / 2^51. The rest is exact: LOW - 2^51 h is a multiple of 2^51 and
/// smaller than HIGH, and adding a b to it gives the integer LOW + l.
///
/// Given intrinsics, the compiler puts off all the additions, and keeps every half on the stack.
#[inline]
#[target_feature(enable = "avx2,fma")]
#[expect(unsafe_code)]
fn add_product(columns: &mut [__m256i; 10], column: usize, a: __m256d, b: __m256d) {
    // SAFETY: these are instructions of AVX2 and FMA, and touch only the registers named. They also
    // raise the flag for an inexact result, so `preserves_flags` would be untrue.
    unsafe {
        asm!(
            "vmovapd     {half}, {HIGH}",
            "vfmadd231pd {half}, {a}, {b}",
            "vpaddq      {next}, {next}, {half}",
            "vsubpd      {half}, {BOTH}, {half}",
            "vfmadd231pd {half}, {a}, {b}",
            "vpaddq      {this}, {this}, {half}",
            a = in(ymm_reg) a,
            b = in(ymm_reg) b,
            HIGH = in(ymm_reg) splat_double(HIGH),
            BOTH = in(ymm_reg) splat_double(HIGH + LOW),
            half = out(ymm_reg) _,
            this = inout(ymm_reg) columns[column],
            next = inout(ymm_reg) columns[column + 1],
            options(nomem, nostack),
        );
    }
}

#[inline]
#[target_feature(enable = "avx2,fma")]
fn transpose(lane: impl Fn(usize) -> Words) -> [__m256i; 4] {
    let lanes = unrolled!(i in 0 1 2 3, lane(i));
    let two = |a: usize, b: usize, word: usize| -> __m256i {
        cast([lanes[a][word], lanes[a][word + 1], lanes[b][word], lanes[b][word + 1]])
    };
    let (a, b, c, d) = (two(0, 2, 0), two(1, 3, 0), two(0, 2, 2), two(1, 3, 2));
    let (w0, w1) = (_mm256_unpacklo_epi64(a, b), _mm256_unpackhi_epi64(a, b));
    [w0, w1, _mm256_unpacklo_epi64(c, d), _mm256_unpackhi_epi64(c, d)]
}

impl Tight {
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn load<'a>(lane: impl Fn(usize) -> &'a Words) -> Tight {
        let [w0, w1, w2, w3] = transpose(|i| *lane(i));
        let unmasked = [
            w0,
            _mm256_or_si256(_mm256_srli_epi64::<51>(w0), _mm256_slli_epi64::<13>(w1)),
            _mm256_or_si256(_mm256_srli_epi64::<38>(w1), _mm256_slli_epi64::<26>(w2)),
            _mm256_or_si256(_mm256_srli_epi64::<25>(w2), _mm256_slli_epi64::<39>(w3)),
            _mm256_srli_epi64::<12>(w3),
        ];
        Tight(five!(|i| _mm256_and_si256(unmasked[i], splat(LOW_51))))
    }

    #[inline]
    fn lane(&self, lane: usize) -> Serial {
        Serial::new(cast_ref::<_, [[i64; LANES]; 5]>(&self.0).each_ref().map(|limb| limb[lane]))
    }

    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn loose(&self) -> Wide {
        Wide(self.0)
    }

    /// AVX2 has no instruction for this, but setting the bits of UNITS in a limb adds UNITS to it.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn doubles(&self) -> [__m256d; 5] {
        let units = splat_double(UNITS);
        five!(|i| _mm256_sub_pd(_mm256_or_pd(cast(self.0[i]), units), units))
    }

    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn mul(&self, other: &Tight) -> Wide {
        let (a, b) = (self.doubles(), other.doubles());
        let mut z = OWED;
        five!(|i| five!(|j| add_product(&mut z, i + j, a[i], b[j])));
        Wide::fold(&z)
    }

    /// The same columns as `mul`, with each pair of unlike limbs multiplied once and doubled.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn square(&self) -> Wide {
        let a = self.doubles();
        let mut z = [splat(0); 10];
        five!(|i| five!(|j| if i < j {
            add_product(&mut z, i + j, a[i], a[j]);
        }));
        for (column, owed) in z.iter_mut().zip(OWED) {
            *column = _mm256_add_epi64(_mm256_add_epi64(*column, *column), owed);
        }
        five!(|i| add_product(&mut z, 2 * i, a[i], a[i]));
        Wide::fold(&z)
    }
}

impl Wide {
    /// Brings a product's ten columns down to five, as 2^255 = 19.
    ///
    /// A column holds at most five low halves and five high ones, which are below 2^51 + 2^19. So
    /// it is of size less than 2^54, and a limb less than 20 * 2^54.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn fold(z: &[__m256i; 10]) -> Wide {
        Wide(five!(|i| {
            let thrice = _mm256_add_epi64(z[i + 5], _mm256_slli_epi64::<1>(z[i + 5]));
            _mm256_add_epi64(z[i], _mm256_add_epi64(thrice, _mm256_slli_epi64::<4>(z[i + 5])))
        }))
    }

    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn add(&self, other: &Wide) -> Wide {
        Wide(five!(|i| _mm256_add_epi64(self.0[i], other.0[i])))
    }

    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn sub(&self, other: &Wide) -> Wide {
        Wide(five!(|i| _mm256_sub_epi64(self.0[i], other.0[i])))
    }

    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn negate(&self, mask: Mask) -> Wide {
        let bits = cast([1u64, 2, 4, 8]);
        let ones = _mm256_cmpeq_epi64(_mm256_and_si256(splat(mask.into()), bits), bits);
        Wide(five!(|i| _mm256_sub_epi64(_mm256_xor_si256(self.0[i], ones), ones)))
    }

    /// Carries every limb into the next, all at once.
    ///
    /// The limbs of 2^11 p are within 2^16 of 2^62 and 4 P = 2^61, so adding them leaves each limb
    /// between 0 and 2^63. A carry is then below 2^12, and 19 times one below 2^17.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn tighten(&self) -> Tight {
        let in_bounds = |limb: &i64| limb.unsigned_abs() <= 4 * PRODUCT_BOUND;
        debug_assert!(cast::<_, [[i64; LANES]; 5]>(self.0).as_flattened().iter().all(in_bounds));
        let positive = five!(|i| _mm256_add_epi64(self.0[i], splat(P_LIMBS[i] << 11)));
        let low = five!(|i| _mm256_and_si256(positive[i], splat(LOW_51)));
        let mut carry = five!(|i| _mm256_srli_epi64::<51>(positive[i]));
        carry[4] = _mm256_mul_epu32(carry[4], splat(19));
        Tight(five!(|i| _mm256_add_epi64(low[i], carry[(i + 4) % 5])))
    }
}

#[cfg(test)]
super::tests::field_tests! {
    detect().is_some(),
    widths: [51; 5],
    tight: |_| 0..=(1 << 51) + (1 << 17) - 1,
    product: -(PRODUCT_BOUND as i64)..=PRODUCT_BOUND as i64,
    Tight, Wide
}
