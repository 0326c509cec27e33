//! One number, in ordinary 64-bit registers.
//!
//! A number is five signed limbs, of weights 2^0, 2^51, ... 2^204. A product's are of size at most
//! P = 2^51 + 2^18, and so are those of a vector's lane. Limbs of size 4 P can be multiplied as they
//! are, so one type is both tight and loose, and a tightened sum still counts as all its terms.
//! Nothing overflows: the arithmetic is wrapping only to spare it the checks.

use super::{Chains, Field, Loose, MAX_LANES, Mask, Word, Words, has};

const LOW_51: i64 = (1 << 51) - 1;
const PRODUCT_BOUND: i64 = (1 << 51) + (1 << 18);

#[derive(Clone, Copy)]
pub struct Serial([i64; 5]);

impl Serial {
    #[inline(always)]
    pub fn new(limbs: [i64; 5]) -> Serial {
        debug_assert!(limbs.iter().all(|limb| limb.abs() <= 4 * PRODUCT_BOUND));
        Serial(limbs)
    }

    /// From limbs of these weights that are from 0 to 2^60.
    #[cfg(target_arch = "x86_64")]
    #[inline(always)]
    pub fn carrying(limbs: [i64; 5]) -> Serial {
        Serial(carried(limbs))
    }

    /// The least residue.
    pub fn store(&self) -> Words {
        // With 8 p added the limbs are positive, and once they are carried the number is below 2 p.
        let bias = five!(|i| 8 * if i == 0 { LOW_51 - 18 } else { LOW_51 });
        let mut limbs = carried(five!(|i| self.0[i].wrapping_add(bias[i])));
        // It is at least p just when adding 19 carries out of bit 254.
        let mut carry = 19 * limbs.iter().fold(19, |carry, limb| limb.wrapping_add(carry) >> 51);
        for limb in &mut limbs {
            let sum = limb.wrapping_add(carry);
            (*limb, carry) = (sum & LOW_51, sum >> 51);
        }
        unrolled!(i in 0 1 2 3, (limbs[i] >> (13 * i) | limbs[i + 1] << (51 - 13 * i)) as u64)
    }

    /// self^(p - 2), as p - 2 = 8 (p - 5) / 8 + 3.
    pub fn invert(&self) -> Serial {
        Chains([*self]).pow_p58().0[0].squared(3).times(&self.squared(1).times(self))
    }

    /// A column is at most 77 (4 P)^2 < 2^113, and the last, which has no 19 in it, 5 (4 P)^2. So
    /// the first carries are below 2^62, even the one that is multiplied by 19, and the second
    /// below 2^11.
    #[inline(always)]
    fn from_columns(z: [i128; 5]) -> Serial {
        Serial(carried(carry_in(five!(|i| z[i] as i64), five!(|i| (z[i] >> 51) as i64))))
    }
}

/// Carries every limb into the next, all at once.
#[inline(always)]
fn carried(limbs: [i64; 5]) -> [i64; 5] {
    carry_in(limbs, five!(|i| limbs[i] >> 51))
}

/// Each limb's low 51 bits, plus the carry out of the one before, where 2^255 = 19.
#[inline(always)]
fn carry_in(limbs: [i64; 5], mut carries: [i64; 5]) -> [i64; 5] {
    carries[4] = carries[4].wrapping_mul(19);
    five!(|i| (limbs[i] & LOW_51).wrapping_add(carries[(i + 4) % 5]))
}

#[inline(always)]
fn dot<const N: usize>(pairs: [(i64, i64); N]) -> i128 {
    pairs.iter().fold(0, |sum, &(a, b)| sum.wrapping_add(i128::from(a) * i128::from(b)))
}

impl Field for Serial {
    const LANES: usize = 1;
    type Loose = Serial;
    type Word = u64;

    /// One copy of each point formula fits the processor's cache of decoded instructions.
    #[inline(never)]
    fn with_features<T>(work: impl FnOnce() -> T) -> T {
        work()
    }

    #[inline(always)]
    fn load<'a>(lane: impl Fn(usize) -> &'a Words) -> Serial {
        let [w0, w1, w2, w3] = *lane(0);
        let limbs = [w0, w0 >> 51 | w1 << 13, w1 >> 38 | w2 << 26, w2 >> 25 | w3 << 39, w3 >> 12];
        Serial(five!(|i| limbs[i] as i64 & LOW_51))
    }

    fn lane(&self, _: usize) -> Serial {
        *self
    }

    fn loose(&self) -> Serial {
        *self
    }

    #[inline(always)]
    fn mul(&self, other: &Serial) -> Serial {
        let (a, b) = (&self.0, &other.0);
        let b19 = five!(|i| b[i].wrapping_mul(19));
        let factor = |k: usize, i: usize| if i <= k { b[k - i] } else { b19[k + 5 - i] };
        Serial::from_columns(five!(|k| dot(five!(|i| (a[i], factor(k, i))))))
    }

    #[inline(always)]
    fn square(&self) -> Serial {
        let a = &self.0;
        let (a2, a19) = (five!(|i| a[i] << 1), five!(|i| a[i].wrapping_mul(19)));
        Serial::from_columns([
            dot([(a[0], a[0]), (a2[1], a19[4]), (a2[2], a19[3])]),
            dot([(a2[0], a[1]), (a2[2], a19[4]), (a[3], a19[3])]),
            dot([(a2[0], a[2]), (a[1], a[1]), (a2[3], a19[4])]),
            dot([(a2[0], a[3]), (a2[1], a[2]), (a[4], a19[4])]),
            dot([(a2[0], a[4]), (a2[1], a[3]), (a[2], a[2])]),
        ])
    }
}

impl Loose for Serial {
    type Tight = Serial;

    #[inline(always)]
    fn add(&self, other: &Serial) -> Serial {
        Serial(five!(|i| self.0[i].wrapping_add(other.0[i])))
    }

    #[inline(always)]
    fn sub(&self, other: &Serial) -> Serial {
        Serial(five!(|i| self.0[i].wrapping_sub(other.0[i])))
    }

    /// Without a branch, which would be guessed wrong half the time.
    #[inline(always)]
    fn negate(&self, mask: Mask) -> Serial {
        let ones = -i64::from(has(mask, 0));
        Serial(five!(|i| (self.0[i] ^ ones).wrapping_sub(ones)))
    }

    #[inline(always)]
    fn tighten(&self) -> Serial {
        Serial::new(self.0)
    }

    #[inline(always)]
    fn set_lane(&mut self, _: usize, other: &Serial) {
        *self = *other;
    }
}

impl Word for u64 {
    fn splat(word: u64) -> u64 {
        word
    }

    fn transpose(lane: impl Fn(usize) -> Words) -> Words {
        lane(0)
    }

    fn lanes(self) -> [u64; MAX_LANES] {
        [self; MAX_LANES]
    }

    fn signs(self) -> Mask {
        (self >> 63) as Mask
    }

    fn add(self, other: u64) -> u64 {
        self.wrapping_add(other)
    }

    fn and(self, other: u64) -> u64 {
        self & other
    }

    fn or(self, other: u64) -> u64 {
        self | other
    }

    fn xor(self, other: u64) -> u64 {
        self ^ other
    }

    fn shl(self, bits: usize) -> u64 {
        self << bits
    }

    fn shr(self, bits: usize) -> u64 {
        self >> bits
    }

    fn swap_bytes(self) -> u64 {
        u64::swap_bytes(self)
    }
}

#[cfg(test)]
super::tests::field_tests! {
    true,
    widths: [51; 5],
    tight: |_| -4 * PRODUCT_BOUND..=4 * PRODUCT_BOUND,
    product: -PRODUCT_BOUND..=PRODUCT_BOUND,
    Serial, Serial
}
