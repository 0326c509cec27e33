//! Arithmetic modulo p = 2^255 - 19, on eight numbers at once.
//!
//! A number is five limbs, of weights 2^0, 2^51, ... 2^204, and a vector holds the same limb of
//! all eight. Two types keep the limbs in bounds:
//!
//! | | Limbs | Made by | Good for |
//! |---|---|---|---|
//! | [`Tight`] | 0 <= x < 2^51 + 2^18 | `load`, `tighten` | `mul`, `square`: IFMA reads 52 bits |
//! | [`Loose`] | signed, size <= 4 P | `mul`, `square` (0 <= x < P) | `add`, `sub`, `tighten` |
//!
//! P = 267 * 2^52 bounds a product's limbs; see [`Loose::fold`]. The one duty left to callers is
//! to add or subtract at most four products before tightening, which debug builds check.

use std::arch::x86_64::*;

use bytemuck::must_cast as cast;

pub const LANES: usize = 8;

/// One bit for each lane.
pub type Mask = __mmask8;

/// A 256-bit number, least significant word first.
pub type Words = [u64; 4];

const LOW_51: u64 = (1 << 51) - 1;
const P_LIMBS: [u64; 5] = [LOW_51 - 18, LOW_51, LOW_51, LOW_51, LOW_51];
const PRODUCT_BOUND: u64 = 267 << 52;

#[derive(Clone, Copy)]
pub struct Tight([__m512i; 5]);

#[derive(Clone, Copy)]
pub struct Loose([__m512i; 5]);

pub const fn splat(x: u64) -> __m512i {
    cast([x; LANES])
}

/// From a number for each lane to a vector for each word.
#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
pub fn transpose(lanes: [&Words; LANES]) -> [__m512i; 4] {
    let two = |a: usize, b: usize| cast::<_, __m512i>([*lanes[a], *lanes[b]]);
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

/// Five limbs, written out: a closure here might not be inlined.
macro_rules! limbs {
    (|$i:ident| $limb:expr) => { limbs!($i, $limb, 0 1 2 3 4) };
    ($i:ident, $limb:expr, $($n:literal)*) => { [$({ let $i: usize = $n; $limb }),*] };
}

impl Tight {
    pub const ZERO: Tight = Tight::constant([0; 5]);
    pub const ONE: Tight = Tight::constant([1, 0, 0, 0, 0]);

    /// The same number in every lane. Each limb must be below 2^51.
    pub const fn constant(limbs: [u64; 5]) -> Tight {
        Tight(limbs!(|i| splat(limbs[i])))
    }

    pub const fn loose(&self) -> Loose {
        Loose(self.0)
    }

    /// The low 255 bits of each lane's number.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn load(lanes: [&Words; LANES]) -> Tight {
        let [w0, w1, w2, w3] = transpose(lanes);
        let unmasked = [
            w0,
            _mm512_or_si512(_mm512_srli_epi64::<51>(w0), _mm512_slli_epi64::<13>(w1)),
            _mm512_or_si512(_mm512_srli_epi64::<38>(w1), _mm512_slli_epi64::<26>(w2)),
            _mm512_or_si512(_mm512_srli_epi64::<25>(w2), _mm512_slli_epi64::<39>(w3)),
            _mm512_srli_epi64::<12>(w3),
        ];
        Tight(limbs!(|i| _mm512_and_si512(unmasked[i], splat(LOW_51))))
    }

    /// Each lane's least residue.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn store(&self) -> [Words; LANES] {
        // The number is below 2p, and is at least p just when adding 19 carries out of bit 254.
        let mut carry = splat(19);
        for limb in self.0 {
            carry = _mm512_srli_epi64::<51>(_mm512_add_epi64(limb, carry));
        }
        carry = _mm512_mullo_epi64(carry, splat(19));
        let mut limbs = self.0;
        for limb in &mut limbs {
            let sum = _mm512_add_epi64(*limb, carry);
            (*limb, carry) = (_mm512_and_si512(sum, splat(LOW_51)), _mm512_srli_epi64::<51>(sum));
        }
        let limbs: [[u64; LANES]; 5] = cast(limbs);
        let mut lanes = [[0; 4]; LANES];
        for (lane, words) in lanes.iter_mut().enumerate() {
            for (i, word) in words.iter_mut().enumerate() {
                *word = limbs[i][lane] >> (13 * i) | limbs[i + 1][lane] << (51 - 13 * i);
            }
        }
        lanes
    }

    /// IFMA splits a product at bit 52 but limbs are 51 bits apart, so a high half counts twice
    /// in the next column.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn mul(&self, other: &Tight) -> Loose {
        let (a, b) = (&self.0, &other.0);
        let mut z = [splat(0); 10];
        limbs!(|i| limbs!(|j| z[i + j + 1] = _mm512_madd52hi_epu64(z[i + j + 1], a[i], b[j])));
        double_all(&mut z);
        limbs!(|i| limbs!(|j| z[i + j] = _mm512_madd52lo_epu64(z[i + j], a[i], b[j])));
        Loose::fold(&z)
    }

    /// The same columns as `mul`, with each pair of unlike limbs multiplied once and doubled.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn square(&self) -> Loose {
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
        limbs!(|i| z[2 * i + 1] = _mm512_madd52hi_epu64(z[2 * i + 1], a[i], a[i]));
        double_all(&mut z);
        limbs!(|i| z[2 * i] = _mm512_madd52lo_epu64(z[2 * i], a[i], a[i]));
        Loose::fold(&z)
    }

    /// `mul`, ready to be multiplied again.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn times(&self, other: &Tight) -> Tight {
        self.mul(other).tighten()
    }

    /// self^(2^n)
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn squared(&self, n: u32) -> Tight {
        let mut x = *self;
        for _ in 0..n {
            x = x.square().tighten();
        }
        x
    }

    /// self^((p - 5) / 8), which is self^(2^252 - 3). `xN` is self^(2^N - 1).
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn pow_p58(&self) -> Tight {
        let x2 = self.squared(1).times(self);
        let x4 = x2.squared(2).times(&x2);
        let x5 = x4.squared(1).times(self);
        let x10 = x5.squared(5).times(&x5);
        let x20 = x10.squared(10).times(&x10);
        let x40 = x20.squared(20).times(&x20);
        let x50 = x40.squared(10).times(&x10);
        let x100 = x50.squared(50).times(&x50);
        let x200 = x100.squared(100).times(&x100);
        let x250 = x200.squared(50).times(&x50);
        x250.squared(2).times(self)
    }

    /// self^(p - 2), as p - 2 = 8 (p - 5) / 8 + 3.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn invert(&self) -> Tight {
        self.pow_p58().squared(3).times(&self.squared(1).times(self))
    }

    /// `other` in the lanes of `mask`, `self` in the rest.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn replace(&self, mask: Mask, other: &Tight) -> Tight {
        Tight(limbs!(|i| _mm512_mask_blend_epi64(mask, self.0[i], other.0[i])))
    }
}

#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn double_all(columns: &mut [__m512i; 10]) {
    for column in columns {
        *column = _mm512_add_epi64(*column, *column);
    }
}

impl Loose {
    /// Brings a product's ten columns down to five, as 2^255 = 19.
    ///
    /// Each half of a product of limbs is below 2^52. Counting high halves twice, the columns hold
    /// 1, 4, 7, 10, 13, 14, 11, 8, 5 and 2 of them, so the worst limb holds 1 + 19 * 14 = 267.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn fold(z: &[__m512i; 10]) -> Loose {
        Loose(limbs!(|i| _mm512_add_epi64(z[i], _mm512_mullo_epi64(z[i + 5], splat(19)))))
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn add(&self, other: &Loose) -> Loose {
        Loose(limbs!(|i| _mm512_add_epi64(self.0[i], other.0[i])))
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn sub(&self, other: &Loose) -> Loose {
        Loose(limbs!(|i| _mm512_sub_epi64(self.0[i], other.0[i])))
    }

    /// Negates the lanes of `mask`.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn negate(&self, mask: Mask) -> Loose {
        Loose(limbs!(|i| _mm512_mask_sub_epi64(self.0[i], mask, splat(0), self.0[i])))
    }

    /// Carries every limb into the next, all at once.
    ///
    /// The limbs of 2^12 p are within 2^17 of 2^63 and 4 P < 2^62.1, so adding them leaves each
    /// limb between 0 and 2^64. A carry is then below 2^13, and 19 times one below 2^18.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn tighten(&self) -> Tight {
        let in_bounds = |limb: &i64| limb.unsigned_abs() <= 4 * PRODUCT_BOUND;
        debug_assert!(cast::<_, [[i64; LANES]; 5]>(self.0).as_flattened().iter().all(in_bounds));
        let positive = limbs!(|i| _mm512_add_epi64(self.0[i], splat(P_LIMBS[i] << 12)));
        let low = limbs!(|i| _mm512_and_si512(positive[i], splat(LOW_51)));
        let carry = limbs!(|i| _mm512_srli_epi64::<51>(positive[i]));
        Tight(limbs!(|i| match i {
            0 => _mm512_madd52lo_epu64(low[0], carry[4], splat(19)),
            _ => _mm512_add_epi64(low[i], carry[i - 1]),
        }))
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn is_zero(&self) -> Mask {
        let residues = self.tighten().store();
        mask(|lane| residues[lane] == [0; 4])
    }
}

/// The lanes for which `test` holds.
#[inline]
pub fn mask(test: impl Fn(usize) -> bool) -> Mask {
    (0..LANES).fold(0, |mask, lane| mask | Mask::from(test(lane)) << lane)
}

/// Inverts them all for the price of one inversion and three multiplications each. None may be
/// zero.
#[target_feature(enable = "avx512dq,avx512ifma")]
pub fn invert_all(numbers: &mut [Tight]) {
    let mut products_before = Vec::with_capacity(numbers.len());
    let mut product = Tight::ONE;
    for number in &*numbers {
        products_before.push(product);
        product = product.times(number);
    }
    let mut inverse = product.invert();
    for (number, before) in numbers.iter_mut().zip(&products_before).rev() {
        (*number, inverse) = (inverse.times(before), inverse.times(number));
    }
}

#[cfg(test)]
mod tests;
