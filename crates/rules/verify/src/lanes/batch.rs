//! Batch verification: one equation that holds only if every signature of a batch does.
//!
//! Each signature's equation, 8 (R + k A - s B) = 0, is multiplied by an unpredictable weight of 127
//! bits, and the results are added. ZIP-215 was written so that this agrees with checking each
//! alone: valid signatures always pass, and a batch with a forgery passes with a chance of 2^-127.
//! The terms of one key merge into one, so no key needs a table.
//!
//! The sum is computed by Pippenger's bucket method. Each scalar is cut into windows of one byte,
//! and each lane works on a different window.

use std::array;

use bytemuck::must_cast as cast;
use curve25519_dalek::{Scalar, constants::ED25519_BASEPOINT_COMPRESSED};
use rand_chacha::rand_core::Rng;

use super::comb::prefetch;
use super::field::{Field, MAX_LANES, ONE, Serial, Words, ZERO, has, mask};
use super::point::{Addend, Affine, Point, Sum};
use super::scalar::{add_multiple, is_below_order};
use super::{challenges, fill, halves};
use crate::{Check, portable};

const WINDOWS: usize = 32;
const WINDOW_BITS: usize = 8;
/// A digit is from -127 to 128. Its size names its bucket, and bucket 0 adds nothing.
const BUCKETS: usize = 129;
const DIGIT_BIAS: u8 = 127;

/// Whether every check holds. Checks under one key should be next to each other.
pub fn all_hold<F: Field>(checks: &[Check]) -> bool {
    let mut weights = portable::weights(checks);
    let mut encodings = Vec::new();
    let mut scalars = Vec::new();
    let mut base_scalar = WeightedSum::default();
    let hash = |group: &[Check]| challenges::<F>(group.iter()).into_iter().take(group.len());
    let mut challenges = checks.chunks(F::LANES).flat_map(hash);
    for same_key in checks.chunk_by(|a, b| a.key.bytes == b.key.bytes) {
        let mut key_scalar = WeightedSum::default();
        for (check, challenge) in same_key.iter().zip(&mut challenges) {
            let [r, s] = halves(check);
            if !is_below_order(&s) {
                return false;
            }
            let weight = [weights.next_u64(), weights.next_u64() >> 1];
            base_scalar.add(weight, &s);
            key_scalar.add(weight, &challenge);
            encodings.push(r);
            scalars.push(Digits::of([weight[0], weight[1], 0, 0]));
        }
        encodings.push(cast(same_key[0].key.bytes));
        scalars.push(Digits::of(cast(key_scalar.reduced().to_bytes())));
    }
    encodings.push(cast(ED25519_BASEPOINT_COMPRESSED.0));
    scalars.push(Digits::of(cast((-base_scalar.reduced()).to_bytes())));

    let Some(points) = decode_all::<F>(&encodings) else { return false };
    is_zero_times_eight(sum_of_multiples::<F>(&points, &scalars))
}

/// A sum that damaged memory has collapsed to (0, 0) looks like a point of small order, but it is not
/// on the curve.
pub(super) fn is_zero_times_eight(sum: Point<Serial>) -> bool {
    let is_on_curve = Affine::all(&[sum]).all(|sum| has(sum.is_on_curve(), 0));
    is_on_curve && has(sum.has_small_order(), 0)
}

/// `None` if any encoding is not that of a point.
pub(super) fn decode_all<F: Field>(encodings: &[Words]) -> Option<Vec<Addend>> {
    let mut addends = Vec::with_capacity(encodings.len());
    for group in encodings.chunks(F::LANES) {
        let (points, is_point) = Affine::<F>::decode(&fill::<F, _, _>(group, |encoding| *encoding));
        let parts = points.addends();
        for lane in 0..group.len() {
            if !has(is_point, lane) {
                return None;
            }
            addends.push(parts.each_ref().map(|part| part.residue(lane)));
        }
    }
    Some(addends)
}

/// A sum of scalars times their weights, which is reduced only once, at the end.
///
/// Each product has at most 384 bits, so 512 bits hold the sum of any batch.
#[derive(Default)]
pub(super) struct WeightedSum([u64; 8]);

impl WeightedSum {
    pub fn add(&mut self, weight: [u64; 2], scalar: &Words) {
        for (place, factor) in weight.into_iter().enumerate() {
            let (low, high) = self.0[place..].split_first_chunk_mut().expect("there are 8 words");
            let mut carry = add_multiple(low, scalar, factor);
            for word in high {
                (*word, carry) = carry.carrying_mul_add(1, *word, 0);
            }
        }
    }

    pub fn reduced(&self) -> Scalar {
        Scalar::from_bytes_mod_order_wide(&cast(self.0))
    }
}

/// A scalar in base 256 with signed digits, least significant first. Each is stored with
/// [`DIGIT_BIAS`] added.
pub(super) struct Digits([u8; WINDOWS]);

impl Digits {
    /// The scalar must be below 2^255. One below 2^127 has only 16 digits that are not zero.
    pub fn of(scalar: Words) -> Self {
        let mut carry = false;
        let biased: Words = array::from_fn(|i| {
            let word;
            (word, carry) = scalar[i].carrying_add(u64::from_le_bytes([DIGIT_BIAS; 8]), carry);
            word
        });
        assert!(!carry, "a scalar is below 2^255");
        Self(cast(biased))
    }

    fn bucket(&self, window: usize) -> usize {
        self.0[window].abs_diff(DIGIT_BIAS).into()
    }

    fn is_negative(&self, window: usize) -> bool {
        self.0[window] < DIGIT_BIAS
    }
}

/// The sum of each point times its scalar.
pub(super) fn sum_of_multiples<F: Field>(points: &[Addend], scalars: &[Digits]) -> Point<Serial> {
    let mut sum = Point::<Serial>::identity();
    for first_window in (0..WINDOWS).step_by(F::LANES).rev() {
        let windows = Schedule::of::<F>(points, scalars, first_window).run::<F>();
        for lane in (0..F::LANES).rev() {
            (0..WINDOW_BITS).for_each(|_| sum.double());
            sum = sum.plus(&windows.lane(lane));
        }
    }
    sum
}

/// The points, sorted by their digits in one window for each lane, with the largest digit first.
///
/// The lanes go through the buckets together, so each bucket takes as many steps as its fullest lane
/// needs, and the other lanes add the identity meanwhile.
struct Schedule<'a> {
    steps: Vec<Step<'a>>,
    /// How many steps each bucket has.
    lengths: [usize; BUCKETS],
}

/// One addition in each lane.
#[derive(Clone, Copy)]
struct Step<'a> {
    points: [&'a Addend; MAX_LANES],
    is_negative: [bool; MAX_LANES],
}

impl<'a> Schedule<'a> {
    const IDLE: Step<'static> =
        Step { points: [&[ONE, ONE, ZERO]; MAX_LANES], is_negative: [false; MAX_LANES] };

    /// Sorts by counting.
    fn of<F: Field>(points: &'a [Addend], scalars: &[Digits], first_window: usize) -> Self {
        let mut counts = [[0; MAX_LANES]; BUCKETS];
        for scalar in scalars {
            (0..F::LANES).for_each(|lane| counts[scalar.bucket(first_window + lane)][lane] += 1);
        }
        let mut lengths = [0; BUCKETS];
        let mut next_step = [[0; MAX_LANES]; BUCKETS];
        let mut length = 0;
        for bucket in (1..BUCKETS).rev() {
            next_step[bucket] = [length; MAX_LANES];
            lengths[bucket] = counts[bucket].into_iter().fold(0, usize::max);
            length += lengths[bucket];
        }
        let mut steps = vec![Self::IDLE; length];
        for (point, scalar) in points.iter().zip(scalars) {
            for lane in 0..F::LANES {
                let bucket = scalar.bucket(first_window + lane);
                if bucket > 0 {
                    let step = &mut steps[next_step[bucket][lane]];
                    step.points[lane] = point;
                    step.is_negative[lane] = scalar.is_negative(first_window + lane);
                    next_step[bucket][lane] += 1;
                }
            }
        }
        Self { steps, lengths }
    }

    /// Each lane's sum of every point times its digit.
    ///
    /// The running sum is added to the total after each bucket. A point of bucket d is therefore
    /// counted d times.
    fn run<F: Field>(&self) -> Point<F> {
        let mut running = Sum::<F>::zero();
        let mut total = Point::<F>::identity();
        let mut next = 0;
        for &length in self.lengths[1..].iter().rev() {
            for place in next..next + length {
                if let Some(coming) = self.steps.get(place + 1) {
                    coming.points[..F::LANES].iter().for_each(|point| prefetch(point));
                }
                let step = &self.steps[place];

                running.add(&step.points, mask::<F>(|lane| step.is_negative[lane]));
            }
            next += length;
            total = total.plus(&running.point());
        }
        total
    }
}
