//! Points of the curve -x^2 + y^2 = 1 + d x^2 y^2, eight at once.
//!
//! The formulas are those of Hisil, Wong, Carter and Dawson (2008). They are complete: any two
//! points of the curve add correctly, and Z is never zero.

use super::field::{LANES, Loose, Mask, Tight, Words, invert_all, mask};

/// -121665 / 121666
const D: Tight = Tight::constant([
    0x34dca135978a3,
    0x1a8283b156ebd,
    0x5e7a26001c029,
    0x739c663a03cbb,
    0x52036cee2b6ff,
]);
const TWO_D: Tight = Tight::constant([
    0x69b9426b2f159,
    0x35050762add7a,
    0x3cf44c0038052,
    0x6738cc7407977,
    0x2406d9dc56dff,
]);
const SQRT_MINUS_ONE: Tight = Tight::constant([
    0x61b274a0ea0b0,
    0xd5a5fc8f189d,
    0x7ef5e9cbd0c60,
    0x78595a6804c9e,
    0x2b8324804fc1d,
]);

/// (x, y) = (X / Z, Y / Z), and T = X Y / Z. Each coordinate is no larger than one product.
#[derive(Clone, Copy)]
pub struct Point {
    x: Loose,
    y: Loose,
    z: Loose,
    t: Loose,
}

/// A point with Z = 1.
pub struct Affine {
    x: Tight,
    y: Tight,
}

/// One point, in the form that is cheapest to add: y + x, y - x and 2 d x y.
pub type Addend = [Words; 3];

impl Point {
    pub const IDENTITY: Point = Point {
        x: Tight::ZERO.loose(),
        y: Tight::ONE.loose(),
        z: Tight::ONE.loose(),
        t: Tight::ZERO.loose(),
    };

    /// The points, and which lanes held one. The rest get the identity, so that no lane is ever off
    /// the curve. As ZIP-215 requires, y may be p or more, and x may be a negative zero. Otherwise
    /// this is RFC 8032, section 5.1.3.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn decode(encodings: &[Words; LANES]) -> (Point, Mask) {
        let (y, one) = (Tight::load(encodings.each_ref()), Tight::ONE.loose());
        let u = y.square().sub(&one).tighten();
        let v = y.times(&y).mul(&D).add(&one).tighten();
        let v2 = v.times(&v);
        let uv3 = u.times(&v).times(&v2);
        let x = uv3.times(&uv3.times(&v2).times(&v2).pow_p58());
        let vx2 = v.mul(&x.times(&x));
        let (right, turned) = (vx2.sub(&u.loose()).is_zero(), vx2.add(&u.loose()).is_zero());
        let is_point = right | turned;
        let x = x.replace(turned, &x.times(&SQRT_MINUS_ONE)).replace(!is_point, &Tight::ZERO);
        let y = y.replace(!is_point, &Tight::ONE);
        let residues = x.store();
        let wrong_sign = mask(|lane| residues[lane][0] & 1 != encodings[lane][3] >> 63);
        let point = Point { x: x.loose(), y: y.loose(), z: one, t: x.mul(&y) };
        (point.negate(wrong_sign), is_point)
    }

    /// Negates the lanes of `mask`.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn negate(&self, mask: Mask) -> Point {
        Point { x: self.x.negate(mask), t: self.t.negate(mask), ..*self }
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn double(&mut self) {
        let (xx, yy) = (self.x.tighten().square(), self.y.tighten().square());
        let zz = self.z.tighten().square();
        let (g, h) = (yy.sub(&xx), yy.add(&xx));
        let e = self.x.add(&self.y).tighten().square().sub(&h);
        // The most products ever summed: four.
        let f = zz.add(&zz).sub(&g);
        self.complete(e, f, g, h);
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn plus(&self, other: &Point) -> Point {
        let a = self.y.sub(&self.x).tighten().mul(&other.y.sub(&other.x).tighten());
        let b = self.y.add(&self.x).tighten().mul(&other.y.add(&other.x).tighten());
        let c = self.t.tighten().mul(&other.t.tighten().times(&TWO_D));
        let d = self.z.tighten().mul(&other.z.add(&other.z).tighten());
        let mut sum = *self;
        sum.complete(b.sub(&a), d.sub(&c), d.add(&c), b.add(&a));
        sum
    }

    /// Adds each lane's addend, or in the lanes of `negative` subtracts it. This is `plus` where
    /// the other Z is 1, and most of a signature's cost.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn add(&mut self, addends: [&Addend; LANES], negative: Mask) {
        // Negating a point swaps y + x with y - x.
        let (mut sums, mut differences, mut products) =
            ([&[0; 4]; LANES], [&[0; 4]; LANES], [&[0; 4]; LANES]);
        for (lane, addend) in addends.into_iter().enumerate() {
            let swap = usize::from(negative >> lane & 1);
            (sums[lane], differences[lane], products[lane]) =
                (&addend[swap], &addend[swap ^ 1], &addend[2]);
        }
        let a = self.y.sub(&self.x).tighten().mul(&Tight::load(differences));
        let b = self.y.add(&self.x).tighten().mul(&Tight::load(sums));
        let c = self.t.tighten().mul(&Tight::load(products)).negate(negative);
        let d = self.z.add(&self.z);
        self.complete(b.sub(&a), d.sub(&c), d.add(&c), b.add(&a));
    }

    /// Becomes (e / g, h / f), which is how both adding and doubling end.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn complete(&mut self, e: Loose, f: Loose, g: Loose, h: Loose) {
        let (e, f, g, h) = (e.tighten(), f.tighten(), g.tighten(), h.tighten());
        (self.x, self.y) = (e.mul(&f), g.mul(&h));
        (self.t, self.z) = (e.mul(&h), f.mul(&g));
    }

    /// The lanes in which eight times the point is the identity.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn has_small_order(mut self) -> Mask {
        self.double();
        self.double();
        // The points with x = 0 are the two that double to the identity.
        self.x.is_zero()
    }
}

impl Affine {
    /// Divides out every Z, with one inversion in all.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn all(points: &[Point]) -> impl Iterator<Item = Affine> {
        let mut inverses = Vec::from_iter(points.iter().map(|point| point.z.tighten()));
        invert_all(&mut inverses);
        points.iter().zip(inverses).map(|(point, inverse)| Affine {
            x: point.x.tighten().times(&inverse),
            y: point.y.tighten().times(&inverse),
        })
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn encode(&self) -> [Words; LANES] {
        let mut encodings = self.y.store();
        for (encoding, x) in encodings.iter_mut().zip(self.x.store()) {
            encoding[3] |= x[0] << 63;
        }
        encodings
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn addends(&self) -> [Addend; LANES] {
        let (x, y) = (self.x.loose(), self.y.loose());
        let (sums, differences) = (y.add(&x).tighten().store(), y.sub(&x).tighten().store());
        let products = self.x.times(&self.y).times(&TWO_D).store();
        std::array::from_fn(|lane| [sums[lane], differences[lane], products[lane]])
    }
}
