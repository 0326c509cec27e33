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
use super::field::{Field, MAX_LANES, Mask, ONE, Serial, Words, ZERO, each_lane, has, mask};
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
    let mut take = |group: &[Words], (points, is_point): &(Affine<F>, Mask)| {
        let parts = points.addends();
        let addend =
            |lane| [parts[0].residue(lane), parts[1].residue(lane), parts[2].residue(lane)];
        addends.extend((0..group.len()).map(addend));
        (0..group.len()).all(|lane| has(*is_point, lane)).then_some(())
    };
    let filled = |group| fill::<F, _, _>(group, |encoding| *encoding);
    for groups in encodings.chunks(2 * F::LANES) {
        let (first, second) = groups.split_at(groups.len().min(F::LANES));
        if second.is_empty() {
            take(first, &Affine::decode(&filled(first)))?;
        } else {
            let decoded = Affine::decode_each([&filled(first), &filled(second)]);
            take(first, &decoded[0]).and(take(second, &decoded[1]))?;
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

    /// Whether any of so many digits, from that window on, is not zero.
    fn has_any(&self, first_window: usize, count: usize) -> bool {
        self.0[first_window..][..count] != [DIGIT_BIAS; MAX_LANES][..count]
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
    let mut at_ends = vec![Sum::<F>::zero(); BUCKETS];
    for first_window in (0..WINDOWS).step_by(F::LANES).rev() {
        let windows = Schedule::of::<F>(scalars, first_window).run(points, &mut at_ends);
        for lane in (0..F::LANES).rev() {
            (0..WINDOW_BITS).for_each(|_| sum.double());
            sum = sum.plus(&windows.lane(lane));
        }
    }
    sum
}

/// The points, sorted by their digits in one window for each lane, with the largest digit first.
///
/// Each lane goes through its buckets at its own pace, so none waits for another's fuller bucket.
struct Schedule {
    /// One addition in each lane: twice the place of a point, and one more if it is to be subtracted.
    steps: Vec<[u32; MAX_LANES]>,
    /// After how many steps each lane has finished each bucket.
    ends: [[u32; MAX_LANES]; BUCKETS],
}

impl Schedule {
    /// It names no point.
    const IDLE: u32 = u32::MAX;

    /// Sorts by counting.
    fn of<F: Field>(scalars: &[Digits], first_window: usize) -> Self {
        assert!(scalars.len() < Self::IDLE as usize / 2, "a batch fits in memory");
        let scalars = (0_u32..).zip(scalars).filter(|(_, it)| it.has_any(first_window, F::LANES));
        let mut next_steps = [[0; MAX_LANES]; BUCKETS];
        for (_, scalar) in scalars.clone() {
            (0..F::LANES)
                .for_each(|lane| next_steps[scalar.bucket(first_window + lane)][lane] += 1);
        }
        let mut lengths = [0; MAX_LANES];
        for counts in next_steps[1..].iter_mut().rev() {
            for (count, length) in counts.iter_mut().zip(&mut lengths) {
                (*count, *length) = (*length, *length + *count);
            }
        }
        let mut steps =
            vec![[Self::IDLE; MAX_LANES]; lengths.into_iter().fold(0, u32::max) as usize];
        for (place, scalar) in scalars {
            for lane in 0..F::LANES {
                let bucket = scalar.bucket(first_window + lane);
                if bucket > 0 {
                    let next = &mut next_steps[bucket][lane];
                    let is_negative = scalar.is_negative(first_window + lane);
                    steps[*next as usize][lane] = 2 * place + u32::from(is_negative);
                    *next += 1;
                }
            }
        }
        Self { steps, ends: next_steps }
    }

    /// The largest bucket below `bucket` in which that lane has points, and the step that ends it.
    fn next_bucket(&self, lane: usize, bucket: usize) -> (usize, u32) {
        let next = (1..bucket).rfind(|bucket| self.has_points(*bucket, lane));
        next.map_or((0, u32::MAX), |bucket| (bucket, self.ends[bucket][lane]))
    }

    fn has_points(&self, bucket: usize, lane: usize) -> bool {
        self.ends[bucket][lane] > self.ends.get(bucket + 1).map_or(0, |before| before[lane])
    }

    /// Each lane's sum of every point times its digit.
    ///
    /// The running sum is noted at the end of each bucket, and the notes are added up. A point of
    /// bucket d is therefore counted d times.
    fn run<F: Field>(&self, points: &[Addend], at_ends: &mut [Sum<F>]) -> Point<F> {
        const IDENTITY: &Addend = &[ONE, ONE, ZERO];
        let point = |step: u32| points.get(step as usize / 2).unwrap_or(IDENTITY);
        let mut running = Sum::<F>::zero();
        let mut buckets = each_lane::<F, _>(|lane| self.next_bucket(lane, BUCKETS));
        for (done, step) in (1..).zip(&self.steps) {
            if let Some(coming) = self.steps.get(done as usize) {
                coming[..F::LANES].iter().for_each(|it| prefetch(point(*it)));
            }
            let addends = each_lane::<F, _>(|lane| point(step[lane]));
            running.add(&addends, mask::<F>(|lane| step[lane] & 1 == 1));
            for (lane, (bucket, end)) in buckets[..F::LANES].iter_mut().enumerate() {
                if *end == done {
                    at_ends[*bucket].set_lane(lane, &running);
                    (*bucket, *end) = self.next_bucket(lane, *bucket);
                }
            }
        }
        let (mut noted, mut total) = (Sum::zero(), Point::identity());
        for bucket in (1..BUCKETS).rev() {
            let lanes = (0..F::LANES).filter(|lane| self.has_points(bucket, *lane));
            match lanes.clone().count() == F::LANES {
                true => noted.clone_from(&at_ends[bucket]),
                false => lanes.for_each(|lane| noted.set_lane(lane, &at_ends[bucket])),
            }
            total = total.plus(&noted.point());
        }
        total
    }
}
