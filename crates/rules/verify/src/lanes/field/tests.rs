//! Each backend against big integers, with limbs at the very edges of their stated bounds.
//! Signatures almost never get there.

use std::ops::RangeInclusive;

use num_bigint::BigInt;
use proptest::prelude::*;

use super::*;

type Bounds = RangeInclusive<i64>;

/// A backend's bounds, and a way in and out of its types. Limbs are listed by weight, then by lane.
pub struct Backend<F: Field> {
    pub widths: &'static [u64],
    /// For a limb of this width.
    pub tight: fn(u64) -> Bounds,
    pub product: Bounds,
    pub make_tight: fn(&[i64]) -> F,
    pub make_loose: fn(&[i64]) -> F::Loose,
    pub limbs: fn(&F::Loose) -> &[i64],
}

macro_rules! field_tests {
    ($supported:expr, widths: $widths:expr, tight: $tight:expr, product: $product:expr,
     $Tight:ident, $Loose:ident) => {
        #[test]
        fn arithmetic_is_right_and_stays_in_bounds() {
            use bytemuck::{cast_slice, pod_read_unaligned};
            let backend = super::tests::Backend {
                widths: &$widths,
                tight: $tight,
                product: $product,
                make_tight: |limbs| $Tight(pod_read_unaligned(cast_slice(limbs))),
                make_loose: |limbs| $Loose(pod_read_unaligned(cast_slice(limbs))),
                limbs: |loose| cast_slice(&loose.0),
            };
            if $supported {
                backend.check_random_limbs();
                backend.check_numbers_around_p();
                crate::lanes::tests::check_chosen_scalars_and_points::<$Tight>();
            }
        }
    };
}
pub(super) use field_tests;

fn residue(n: BigInt) -> BigInt {
    let p = (BigInt::from(1) << 255) - 19;
    (n % &p + &p) % &p
}

impl<F: Field> Backend<F> {
    pub fn check_random_limbs(&self) {
        let (tight, most) = (self.random(self.tight), 4 * self.product.end());
        let loose = self.random(|_| -most..=most);
        proptest!(|(a in &tight, b in &tight, loose in loose, mask: Mask)| {
            self.check(&a, &b, &loose, mask);
        });
    }

    pub fn check_numbers_around_p(&self) {
        let largest = Vec::from_iter(self.each_width().map(|width| *(self.tight)(width).end()));
        for excess in [-2, -1, 0, 1, 18, 19, 20, 38] {
            let mut near_p = Vec::from_iter(self.each_width().map(|width| (1 << width) - 1));
            near_p[..F::LANES].iter_mut().for_each(|limb| *limb += excess - 18);
            self.check(&near_p, &largest, &near_p, 0);
        }
        self.check(&largest, &largest, &largest, Mask::MAX);
    }

    fn each_width(&self) -> impl Iterator<Item = u64> {
        self.widths.iter().flat_map(|&width| [width].repeat(F::LANES))
    }

    /// Limbs within bounds, most often at their ends or where a carry begins.
    fn random(&self, bounds: impl Fn(u64) -> Bounds) -> Vec<BoxedStrategy<i64>> {
        let limb = |width| {
            let (any, full) = (bounds(width), 1i64 << width);
            let (min, max, near_p) = (Just(*any.start()), Just(*any.end()), full - 21..full + 2);
            prop_oneof![3 => max, 1 => min, 1 => 0..20i64, 2 => near_p, 2 => any].boxed()
        };
        self.each_width().map(limb).collect()
    }

    fn value(&self, number: &F::Loose, lane: usize) -> BigInt {
        let limbs = (self.limbs)(number).chunks(F::LANES).zip(self.widths);
        residue(limbs.rev().fold(BigInt::ZERO, |high, (limb, width)| (high << width) + limb[lane]))
    }

    fn within(&self, number: &F::Loose, bounds: impl Fn(u64) -> Bounds) -> bool {
        (self.limbs)(number).iter().zip(self.each_width()).all(|(x, w)| bounds(w).contains(x))
    }

    fn check(&self, a: &[i64], b: &[i64], loose: &[i64], mask: Mask) {
        let (a, b, loose) = ((self.make_tight)(a), (self.make_tight)(b), (self.make_loose)(loose));
        let (product, square, tight) = (a.mul(&b), a.square(), loose.tighten().loose());
        assert!(self.within(&product, |_| self.product.clone()));
        assert!(self.within(&square, |_| self.product.clone()));
        assert!(self.within(&tight, self.tight));
        let stored = each_lane::<F, _>(|lane| a.residue(lane));
        let loaded = F::load(|lane| &stored[lane]).loose();
        let (mut nonzero, one) = (a.loose(), F::splat(&ONE).loose());
        for lane in (0..F::LANES).filter(|lane| has(a.loose().is_zero(), *lane)) {
            nonzero.set_lane(lane, &one);
        }
        let nonzero = nonzero.tighten();
        let mut inverse = [nonzero];
        invert_all(&mut inverse);
        for (lane, words) in stored[..F::LANES].iter().enumerate() {
            let value = |number: &F::Loose| self.value(number, lane);
            let (a, b) = (value(&a.loose()), value(&b.loose()));
            assert_eq!(value(&product), residue(&a * &b));
            assert_eq!(value(&square), residue(&a * &a));
            assert_eq!(value(&tight), value(&loose));
            let sign = if has(mask, lane) { -1 } else { 1 };
            assert_eq!(value(&loose.negate(mask)), residue(value(&loose) * sign));
            assert_eq!(words.iter().rev().fold(BigInt::ZERO, |high, word| (high << 64) + word), a);
            assert_eq!(value(&loaded), a);
            assert_eq!(value(&nonzero.mul(&inverse[0])), BigInt::from(1));
        }
    }
}
