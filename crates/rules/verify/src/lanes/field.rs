//! Arithmetic modulo p = 2^255 - 19, on a number in each lane.
//!
//! There is a backend for each kind of processor, and each states the bounds of its limbs. Two
//! types keep them there: a [`Field`] number can be multiplied, and a [`Loose`] one added. The one
//! duty left to callers is to add or subtract at most four products between one multiplication and
//! the next, which debug builds check.

/// An array of limbs, written out: a loop might not be unrolled, nor a closure inlined.
macro_rules! unrolled {
    ($i:ident in $($n:literal)*, $limb:expr) => { [$({ let $i: usize = $n; $limb }),*] };
}

macro_rules! five {
    (|$i:ident| $limb:expr) => { unrolled!($i in 0 1 2 3 4, $limb) };
}

macro_rules! sixteen {
    (|$i:ident| $item:expr) => { unrolled!($i in 0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15, $item) };
}

#[cfg(target_arch = "x86_64")]
#[macro_use]
mod vector;

#[cfg(target_arch = "x86_64")]
pub mod avx2;
#[cfg(target_arch = "x86_64")]
pub mod ifma;
mod serial;
#[cfg(test)]
mod tests;

pub use serial::Serial;

/// One bit for each lane. Bits beyond the last lane mean nothing.
pub type Mask = u8;

pub const MAX_LANES: usize = Mask::BITS as usize;

/// A 256-bit number, least significant word first.
pub type Words = [u64; 4];

pub const ZERO: Words = [0; 4];
pub const ONE: Words = [1, 0, 0, 0];

/// A number in each lane, with limbs tight enough to multiply.
pub trait Field: Copy {
    const LANES: usize;
    type Loose: Loose<Tight = Self>;
    type Word: Word;

    /// Runs `work`, compiled for this backend's instructions so that the arithmetic in it can be
    /// inlined. That is only a matter of speed. Mark the closure `#[inline(always)]`.
    fn with_features<T>(work: impl FnOnce() -> T) -> T;

    /// The low 255 bits of each lane's number.
    fn load<'a>(lane: impl Fn(usize) -> &'a Words) -> Self;
    fn lane(&self, lane: usize) -> Serial;
    fn loose(&self) -> Self::Loose;
    fn mul(&self, other: &Self) -> Self::Loose;
    fn square(&self) -> Self::Loose;

    /// The same number in every lane.
    #[inline(always)]
    fn splat(number: &Words) -> Self {
        Self::load(|_| number)
    }

    /// One lane's least residue.
    fn residue(&self, lane: usize) -> Words {
        self.lane(lane).store()
    }

    /// `mul`, ready to be multiplied again.
    fn times(&self, other: &Self) -> Self {
        Self::with_features(
            #[inline(always)]
            || self.mul(other).tighten(),
        )
    }

    /// self^(2^n)
    fn squared(&self, n: u32) -> Self {
        Chains([*self]).squared(n).0[0]
    }
}

/// Numbers that take the same steps. Each squaring waits for the last, so two chains fill the processor
/// better than one.
#[derive(Clone, Copy)]
pub struct Chains<F, const N: usize>(pub [F; N]);

impl<F: Field, const N: usize> Chains<F, N> {
    fn squared(&self, n: u32) -> Self {
        F::with_features(
            #[inline(always)]
            || {
                let mut chains = self.0;
                for _ in 0..n {
                    for x in &mut chains {
                        *x = x.square().tighten();
                    }
                }
                Self(chains)
            },
        )
    }

    fn times(mut self, other: &Self) -> Self {
        self.0.iter_mut().zip(&other.0).for_each(|(x, factor)| *x = x.times(factor));
        self
    }

    /// self^((p - 5) / 8), which is self^(2^252 - 3). `xN` is self^(2^N - 1).
    pub fn pow_p58(&self) -> Self {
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
}

/// A product in each lane, or a sum of a few.
pub trait Loose: Copy {
    type Tight: Field;

    fn add(&self, other: &Self) -> Self;
    fn sub(&self, other: &Self) -> Self;
    /// Negates the lanes of `mask`.
    fn negate(&self, mask: Mask) -> Self;
    fn tighten(&self) -> Self::Tight;
    /// Copies one lane of `other`, and keeps the rest.
    fn set_lane(&mut self, lane: usize, other: &Self);

    fn is_zero(&self) -> Mask {
        let tight = self.tighten();
        mask::<Self::Tight>(|lane| tight.residue(lane) == ZERO)
    }
}

/// 64 bits in each lane, for hashing and for reading scalars.
pub trait Word: Copy {
    fn splat(word: u64) -> Self;
    /// From a number for each lane to a vector for each of its words.
    fn transpose(lane: impl Fn(usize) -> Words) -> [Self; 4];
    fn lanes(self) -> [u64; MAX_LANES];
    /// The lanes whose highest bit is set.
    fn signs(self) -> Mask;
    /// It wraps around.
    fn add(self, other: Self) -> Self;
    fn and(self, other: Self) -> Self;
    fn or(self, other: Self) -> Self;
    fn xor(self, other: Self) -> Self;
    /// By less than 64, like the next.
    fn shl(self, bits: usize) -> Self;
    fn shr(self, bits: usize) -> Self;
    fn swap_bytes(self) -> Self;

    #[inline(always)]
    fn rotate_right(self, bits: usize) -> Self {
        self.shr(bits).or(self.shl(64 - bits))
    }
}

/// The lanes for which `test` holds.
#[inline]
pub fn mask<F: Field>(test: impl Fn(usize) -> bool) -> Mask {
    (0..F::LANES).fold(0, |mask, lane| mask | Mask::from(test(lane)) << lane)
}

#[inline]
pub fn has(mask: Mask, lane: usize) -> bool {
    mask >> lane & 1 == 1
}

/// A value for each lane, and then padding: an array's length cannot depend on `F`.
#[inline(always)]
pub fn each_lane<F: Field, T: Copy>(value: impl Fn(usize) -> T) -> [T; MAX_LANES] {
    let mut lanes = [value(0); MAX_LANES];
    (1..F::LANES).for_each(|lane| lanes[lane] = value(lane));
    lanes
}

/// Inverts every lane of every number for the price of one inversion, and three multiplications
/// each. None may be zero.
pub fn invert_all<F: Field>(numbers: &mut [F]) {
    // An inversion is one long chain of squarings, which is soonest done without vectors.
    share_inversion(numbers, |product| {
        let mut lanes = each_lane::<F, _>(|lane| product.lane(lane));
        share_inversion(&mut lanes[..F::LANES], Serial::invert);
        let inverses = each_lane::<F, _>(|lane| lanes[lane].store());
        F::load(|lane| &inverses[lane])
    });
}

/// Montgomery's trick.
fn share_inversion<F: Field>(numbers: &mut [F], invert: impl FnOnce(&F) -> F) {
    let Some((first, rest)) = numbers.split_first_mut() else { return };
    let mut products_before = Vec::with_capacity(rest.len());
    let mut product = *first;
    for number in &*rest {
        products_before.push(product);
        product = product.times(number);
    }
    let mut inverse = invert(&product);
    for (number, before) in rest.iter_mut().zip(&products_before).rev() {
        (*number, inverse) = (inverse.times(before), inverse.times(number));
    }
    *first = inverse;
}
