//! Points of the curve -x^2 + y^2 = 1 + d x^2 y^2, one in each lane.
//!
//! The formulas are those of Hisil, Wong, Carter and Dawson (2008). They are complete: any two
//! points of the curve add correctly, and Z is never zero.

use std::{
    array,
    sync::atomic::{Ordering::SeqCst, compiler_fence},
};

use super::comb::prefetch;
use super::field::{
    Chains, Field, Loose, MAX_LANES, Mask, ONE, Serial, Words, ZERO, has, invert_all, mask,
};

/// -121665 / 121666
const D: Words = [0x75eb4dca135978a3, 0x00700a4d4141d8ab, 0x8cc740797779e898, 0x52036cee2b6ffe73];
const TWO_D: Words =
    [0xebd69b9426b2f159, 0x00e0149a8283b156, 0x198e80f2eef3d130, 0x2406d9dc56dffce7];
const SQRT_MINUS_ONE: Words =
    [0xc4ee1b274a0ea0b0, 0x2f431806ad2fe478, 0x2b4d00993dfbd7a7, 0x2b8324804fc1df0b];

/// (x, y) = (X / Z, Y / Z), and T = X Y / Z. Each coordinate is no larger than one product.
#[derive(Clone, Copy)]
pub struct Point<F: Field> {
    x: F::Loose,
    y: F::Loose,
    z: F::Loose,
    t: F::Loose,
}

/// A point with Z = 1.
pub struct Affine<F> {
    x: F,
    y: F,
}

/// One point, in the form that is cheapest to add: y + x, y - x and 2 d x y.
pub type Addend = [Words; 3];

/// A sum of addends. P - Q is -(-P + Q), so it is kept negated in the lanes that last subtracted, and
/// every lane reads its addend alike.
#[derive(Clone)]
pub struct Sum<F: Field> {
    turned: Point<F>,
    negative: Mask,
}

impl<F: Field> Point<F> {
    pub fn identity() -> Self {
        F::with_features(
            #[inline(always)]
            || {
                let (zero, one) = (F::splat(&ZERO).loose(), F::splat(&ONE).loose());
                Point { x: zero, y: one, z: one, t: zero }
            },
        )
    }

    /// The points, and which lanes held one. The rest get the identity, so that no lane is ever off
    /// the curve. As ZIP-215 requires, y may be p or more, and x may be a negative zero. Otherwise
    /// this is RFC 8032, section 5.1.3.
    pub fn decode(encodings: &[Words]) -> (Self, Mask) {
        let [(Affine { x, y }, is_point)] = Affine::<F>::decode_each([encodings]);
        (Point { x: x.loose(), y: y.loose(), z: F::splat(&ONE).loose(), t: x.mul(&y) }, is_point)
    }

    pub fn lane(&self, lane: usize) -> Point<Serial> {
        let [x, y, z, t] = [&self.x, &self.y, &self.z, &self.t].map(|c| c.tighten().lane(lane));
        Point { x, y, z, t }
    }

    /// Negates the lanes of `mask`.
    pub fn negate(&self, mask: Mask) -> Self {
        F::with_features(
            #[inline(always)]
            || Point { x: self.x.negate(mask), t: self.t.negate(mask), ..*self },
        )
    }

    pub fn double(&mut self) {
        F::with_features(
            #[inline(always)]
            || {
                let (xx, yy) = (self.x.tighten().square(), self.y.tighten().square());
                let zz = self.z.tighten().square();
                let (g, h) = (yy.sub(&xx), yy.add(&xx));
                let e = self.x.add(&self.y).tighten().square().sub(&h);
                // The most products ever summed: four.
                let f = zz.add(&zz).sub(&g);
                self.complete(e, f, g, h);
            },
        )
    }

    pub fn plus(&self, other: &Self) -> Self {
        F::with_features(
            #[inline(always)]
            || {
                let a = self.y.sub(&self.x).tighten().mul(&other.y.sub(&other.x).tighten());
                let b = self.y.add(&self.x).tighten().mul(&other.y.add(&other.x).tighten());
                let c = self.t.tighten().mul(&other.t.tighten().times(&F::splat(&TWO_D)));
                let d = self.z.tighten().mul(&other.z.add(&other.z).tighten());
                let mut sum = *self;
                sum.complete(b.sub(&a), d.sub(&c), d.add(&c), b.add(&a));
                sum
            },
        )
    }

    /// Becomes (e / g, h / f), which is how both adding and doubling end.
    #[inline(always)]
    fn complete(&mut self, e: F::Loose, f: F::Loose, g: F::Loose, h: F::Loose) {
        let (e, f, g, h) = (e.tighten(), f.tighten(), g.tighten(), h.tighten());
        self.x = e.mul(&f);
        self.z = g.mul(&f);
        self.y = g.mul(&h);
        self.t = e.mul(&h);
    }

    /// The lanes in which eight times the point is the identity.
    pub fn has_small_order(mut self) -> Mask {
        self.double();
        self.double();
        // The points with x = 0 are the two that double to the identity.
        self.x.is_zero()
    }
}

impl<F: Field> Sum<F> {
    pub fn zero() -> Self {
        Sum { turned: Point::identity(), negative: 0 }
    }

    pub fn point(&self) -> Point<F> {
        self.turned.negate(self.negative)
    }

    /// Copies one lane of `other`, and keeps the rest.
    pub fn set_lane(&mut self, lane: usize, other: &Self) {
        let (Point { x, y, z, t }, from) = (&mut self.turned, &other.turned);
        x.set_lane(lane, &from.x);
        y.set_lane(lane, &from.y);
        z.set_lane(lane, &from.z);
        t.set_lane(lane, &from.t);
        self.negative ^= (self.negative ^ other.negative) & 1 << lane;
    }

    pub fn double(&mut self) {
        self.turned.double();
    }

    /// Adds each lane's addend, or in the lanes of `negative` subtracts it. This is [`Point::plus`]
    /// where the other Z is 1, and most of a signature's cost.
    #[inline(always)]
    pub fn add(&mut self, addends: &[&Addend; MAX_LANES], negative: Mask) {
        self.add_fetching(addends, negative, addends, false);
    }

    /// As [`Self::add`], and then doubles if asked, which spares the addition a multiplication.
    ///
    /// It fetches the `coming` addends meanwhile, a lane at a time. A core can wait for only so many
    /// cache lines, and it stands still while more are asked for.
    #[inline(always)]
    pub fn add_fetching(
        &mut self,
        addends: &[&Addend; MAX_LANES],
        negative: Mask,
        coming: &[&Addend; MAX_LANES],
        then_doubles: bool,
    ) {
        let turn = std::mem::replace(&mut self.negative, negative) ^ negative;
        let point = &mut self.turned;
        F::with_features(
            #[inline(always)]
            move || {
                fetch::<F>(coming, 0);
                let (x, t) = (point.x.negate(turn), point.t.negate(turn));
                let a = point.y.sub(&x).tighten().mul(&F::load(|lane| &addends[lane][1]));
                fetch::<F>(coming, 4);
                let b = point.y.add(&x).tighten().mul(&F::load(|lane| &addends[lane][0]));
                fetch::<F>(coming, 1);
                let c = t.tighten().mul(&F::load(|lane| &addends[lane][2]));
                fetch::<F>(coming, 5);
                let d = point.z.add(&point.z);
                let (e, f) = (b.sub(&a).tighten(), d.sub(&c).tighten());
                let (g, h) = (d.add(&c).tighten(), b.add(&a).tighten());
                fetch::<F>(coming, 2);
                point.x = e.mul(&f);
                fetch::<F>(coming, 6);
                point.z = g.mul(&f);
                fetch::<F>(coming, 3);
                point.y = g.mul(&h);
                fetch::<F>(coming, 7);
                if !then_doubles {
                    point.t = e.mul(&h);
                }
            },
        );
        if then_doubles {
            self.double();
        }
    }
}

/// Without the fence, the compiler would gather all lanes' fetches in one place.
#[inline(always)]
fn fetch<F: Field>(coming: &[&Addend; MAX_LANES], lane: usize) {
    if lane < F::LANES {
        compiler_fence(SeqCst);
        prefetch(coming[lane]);
    }
}

impl<F: Field> Affine<F> {
    /// As [`Point::decode`], whose points have a Z of 1.
    pub fn decode(encodings: &[Words]) -> (Self, Mask) {
        let [decoded] = Self::decode_each([encodings]);
        decoded
    }

    /// The same for several groups, whose square roots are taken side by side.
    pub fn decode_each<const N: usize>(groups: [&[Words]; N]) -> [(Self, Mask); N] {
        let one = F::splat(&ONE).loose();
        let fractions = groups.map(|encodings| {
            let y = F::load(|lane| &encodings[lane]);
            let u = y.square().sub(&one).tighten();
            let v = y.times(&y).mul(&F::splat(&D)).add(&one).tighten();
            let v2 = v.times(&v);
            let uv3 = u.times(&v).times(&v2);
            [u, v, uv3, uv3.times(&v2).times(&v2)]
        });
        let Chains(powers) = Chains(fractions.map(|[.., uv7]| uv7)).pow_p58();
        array::from_fn(|group| {
            let (encodings, [u, v, uv3, _]) = (groups[group], &fractions[group]);
            let x = uv3.times(&powers[group]);
            let vx2 = v.mul(&x.times(&x));
            let (right, turned) = (vx2.sub(&u.loose()).is_zero(), vx2.add(&u.loose()).is_zero());
            let is_point = right | turned;
            let x = x.times(&F::load(|lane| match (has(turned, lane), has(right, lane)) {
                (true, _) => &SQRT_MINUS_ONE,
                (false, true) => &ONE,
                (false, false) => &ZERO,
            }));
            let y = F::load(|lane| if has(is_point, lane) { &encodings[lane] } else { &ONE });
            let wrong_sign = mask::<F>(|lane| x.residue(lane)[0] & 1 != encodings[lane][3] >> 63);
            (Affine { x: x.loose().negate(wrong_sign).tighten(), y }, is_point)
        })
    }

    /// Divides out every Z, with one inversion in all.
    pub fn all(points: &[Point<F>]) -> impl Iterator<Item = Self> {
        let mut inverses = Vec::from_iter(points.iter().map(|point| point.z.tighten()));
        invert_all(&mut inverses);
        points.iter().zip(inverses).map(|(point, inverse)| Affine {
            x: point.x.tighten().times(&inverse),
            y: point.y.tighten().times(&inverse),
        })
    }

    /// The lanes that satisfy the curve's equation. Only damaged memory or a bug fails this.
    pub fn is_on_curve(&self) -> Mask {
        let xx = self.x.times(&self.x);
        let yy = self.y.times(&self.y);
        let right_side = xx.times(&yy).mul(&F::splat(&D)).add(&F::splat(&ONE).loose());
        yy.loose().sub(&xx.loose()).sub(&right_side).is_zero()
    }

    pub fn encode(&self, lane: usize) -> Words {
        let mut encoding = self.y.residue(lane);
        encoding[3] |= self.x.residue(lane)[0] << 63;
        encoding
    }

    /// The three parts of each lane's [`Addend`].
    pub fn addends(&self) -> [F; 3] {
        let (x, y) = (self.x.loose(), self.y.loose());
        [y.add(&x).tighten(), y.sub(&x).tighten(), self.x.times(&self.y).times(&F::splat(&TWO_D))]
    }
}
