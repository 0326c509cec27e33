//! Eight numbers at once, on AVX-512 IFMA.
//!
//! A number is five limbs, of weights 2^0, 2^51, ... 2^204, and a vector holds the same limb of
//! all eight. P = 267 * 2^52 bounds a product's limbs; see [`Wide::fold`].
//!
//! | | Limbs |
//! |---|---|
//! | [`Tight`] | 0 <= x < 2^51 + 2^18, as IFMA reads 52 bits |
//! | [`Wide`] | 0 <= x < P in a product; signed, of size <= 4 P, in a sum |

use std::arch::x86_64::*;

use bytemuck::{must_cast as cast, must_cast_ref as cast_ref};

use super::{Mask, Serial, Words};

const LANES: usize = 8;
const LOW_51: u64 = (1 << 51) - 1;
const P_LIMBS: [u64; 5] = [LOW_51 - 18, LOW_51, LOW_51, LOW_51, LOW_51];
const PRODUCT_BOUND: u64 = 267 << 52;

#[derive(Clone, Copy)]
struct Tight([__m512i; 5]);

#[derive(Clone, Copy)]
struct Wide([__m512i; 5]);

const fn splat(x: u64) -> __m512i {
    cast([x; LANES])
}

/// From a number for each lane to a vector for each word.
#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn transpose<'a>(lane: impl Fn(usize) -> &'a Words) -> [__m512i; 4] {
    let two = |a: usize, b: usize| cast::<_, __m512i>([*lane(a), *lane(b)]);
    let (a, b, c, d) = (two(0, 2), two(1, 3), two(4, 6), two(5, 7));
    let even = [_mm512_unpacklo_epi64(a, b), _mm512_unpacklo_epi64(c, d)];
    let odd = [_mm512_unpackhi_epi64(a, b), _mm512_unpackhi_epi64(c, d)];
    [
        _mm512_shuffle_i64x2::<0b10_00_10_00>(even[0], even[1]),
        _mm512_shuffle_i64x2::<0b10_00_10_00>(odd[0], odd[1]),
        _mm512_shuffle_i64x2::<0b11_01_11_01>(even[0], even[1]),
        _mm512_shuffle_i64x2::<0b11_01_11_01>(odd[0], odd[1]),
    ]
}

vector_field!("avx512dq", "avx512ifma");

impl Tight {
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn load<'a>(lane: impl Fn(usize) -> &'a Words) -> Tight {
        let [w0, w1, w2, w3] = transpose(lane);
        let unmasked = [
            w0,
            _mm512_or_si512(_mm512_srli_epi64::<51>(w0), _mm512_slli_epi64::<13>(w1)),
            _mm512_or_si512(_mm512_srli_epi64::<38>(w1), _mm512_slli_epi64::<26>(w2)),
            _mm512_or_si512(_mm512_srli_epi64::<25>(w2), _mm512_slli_epi64::<39>(w3)),
            _mm512_srli_epi64::<12>(w3),
        ];
        Tight(five!(|i| _mm512_and_si512(unmasked[i], splat(LOW_51))))
    }

    #[inline]
    fn lane(&self, lane: usize) -> Serial {
        Serial::new(cast_ref::<_, [[i64; LANES]; 5]>(&self.0).each_ref().map(|limb| limb[lane]))
    }

    /// IFMA splits a product at bit 52 but limbs are 51 bits apart, so a high half counts twice
    /// in the next column.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn mul(&self, other: &Tight) -> Wide {
        let (a, b) = (&self.0, &other.0);
        let mut z = [splat(0); 10];
        five!(|i| five!(|j| z[i + j + 1] = _mm512_madd52hi_epu64(z[i + j + 1], a[i], b[j])));
        double_all(&mut z);
        five!(|i| five!(|j| z[i + j] = _mm512_madd52lo_epu64(z[i + j], a[i], b[j])));
        Wide::fold(&z)
    }

    /// The same columns as `mul`, with each pair of unlike limbs multiplied once and doubled.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn square(&self) -> Wide {
        let a = &self.0;
        let mut z = [splat(0); 10];
        let unlike =
            [(0, 1), (0, 2), (0, 3), (0, 4), (1, 2), (1, 3), (1, 4), (2, 3), (2, 4), (3, 4)];
        for (i, j) in unlike {
            z[i + j + 1] = _mm512_madd52hi_epu64(z[i + j + 1], a[i], a[j]);
        }
        double_all(&mut z);
        for (i, j) in unlike {
            z[i + j] = _mm512_madd52lo_epu64(z[i + j], a[i], a[j]);
        }
        five!(|i| z[2 * i + 1] = _mm512_madd52hi_epu64(z[2 * i + 1], a[i], a[i]));
        double_all(&mut z);
        five!(|i| z[2 * i] = _mm512_madd52lo_epu64(z[2 * i], a[i], a[i]));
        Wide::fold(&z)
    }
}

#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn double_all(columns: &mut [__m512i; 10]) {
    for column in columns {
        *column = _mm512_add_epi64(*column, *column);
    }
}

impl Wide {
    /// Brings a product's ten columns down to five, as 2^255 = 19.
    ///
    /// Each half of a product of limbs is below 2^52. Counting high halves twice, the columns hold
    /// 1, 4, 7, 10, 13, 14, 11, 8, 5 and 2 of them, so the worst limb holds 1 + 19 * 14 = 267.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn fold(z: &[__m512i; 10]) -> Wide {
        Wide(five!(|i| _mm512_add_epi64(z[i], _mm512_mullo_epi64(z[i + 5], splat(19)))))
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn add(&self, other: &Wide) -> Wide {
        Wide(five!(|i| _mm512_add_epi64(self.0[i], other.0[i])))
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn sub(&self, other: &Wide) -> Wide {
        Wide(five!(|i| _mm512_sub_epi64(self.0[i], other.0[i])))
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn negate(&self, mask: Mask) -> Wide {
        Wide(five!(|i| _mm512_mask_sub_epi64(self.0[i], mask, splat(0), self.0[i])))
    }

    /// Carries every limb into the next, all at once.
    ///
    /// The limbs of 2^12 p are within 2^17 of 2^63 and 4 P < 2^62.1, so adding them leaves each
    /// limb between 0 and 2^64. A carry is then below 2^13, and 19 times one below 2^18.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn tighten(&self) -> Tight {
        let in_bounds = |limb: &i64| limb.unsigned_abs() <= 4 * PRODUCT_BOUND;
        debug_assert!(cast::<_, [[i64; LANES]; 5]>(self.0).as_flattened().iter().all(in_bounds));
        let positive = five!(|i| _mm512_add_epi64(self.0[i], splat(P_LIMBS[i] << 12)));
        let low = five!(|i| _mm512_and_si512(positive[i], splat(LOW_51)));
        let carry = five!(|i| _mm512_srli_epi64::<51>(positive[i]));
        Tight(five!(|i| match i {
            0 => _mm512_madd52lo_epu64(low[0], carry[4], splat(19)),
            _ => _mm512_add_epi64(low[i], carry[i - 1]),
        }))
    }
}

#[cfg(test)]
super::tests::field_tests! {
    detect().is_some(),
    widths: [51; 5],
    tight: |_| 0..=(1 << 51) + (1 << 18) - 1,
    product: 0..=PRODUCT_BOUND as i64 - 1,
    Tight, Wide
}
