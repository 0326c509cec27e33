//! Signatures side by side, in as many lanes as the processor has.
//!
//! ZIP-215 accepts (R, s) if s < L, R and the key A are points, and 8 (s B - k A - R) = 0, where
//! k = SHA-512(R, A, message). Each lane computes s B - k A for its own signature, so a forgery
//! cannot spoil its neighbours. For an honest signature that point encodes to the very bytes of R,
//! which settles it. Only otherwise is R decoded and the full equation tried.
//!
//! A table that was damaged in memory makes the sum leave the curve, where that equation can hold
//! for a forgery. Such a check is handed to the library, which uses none of our tables.

mod batch;
mod comb;
mod field;
mod point;
mod scalar;
mod sha512;
mod tables;
#[cfg(test)]
mod tests;

use bytemuck::must_cast as cast;
use sha2::{Digest, Sha512};

use self::comb::{Table, Terms};
use self::field::{Field, MAX_LANES, Mask, Serial, ZERO, each_lane, has};
#[cfg(target_arch = "x86_64")]
pub use self::field::{avx2, ifma};
use self::point::{Affine, Point};
use self::scalar::{is_below_order, made_odd, reduced};
pub use self::tables::KeyTables;
use self::tables::{LARGE_BASE, LargeBaseTable, SMALL_BASE};
pub use self::{field::Words, scalar::multiply_add};
use crate::{Check, Hashed, Routines, portable};

/// The place of a check that may hold, and a table of its key.
type Candidate<'a, const BLOCKS: usize, const TEETH: usize> = (usize, &'a Table<BLOCKS, TEETH>);

/// One lane, for any processor with 64-bit words in the order of a signature's bytes.
pub fn serial() -> Option<Routines> {
    cfg!(all(target_pointer_width = "64", target_endian = "little")).then(routines::<Serial>)
}

fn routines<F: Field>() -> Routines {
    Routines {
        verify: verify::<F>,
        all_hold: batch::all_hold::<F>,
        enlarge: tables::enlarge::<F>,
        challenges: hash_all::<F>,
    }
}

fn hash_all<F: Field>(inputs: &[Hashed], challenges: &mut Vec<Words>) {
    for group in inputs.chunks(F::LANES) {
        let digests = sha512::digests::<F>(group.iter().map(|input| [input, &[][..], &[]]));
        challenges.extend(digests[..group.len()].iter().map(|digest| reduced(cast(*digest))));
    }
}

/// Sets the verdicts of the checks that hold.
fn verify<F: Field>(checks: &[Check], verdicts: &mut [bool]) {
    tables::build_missing::<F>(checks.iter().map(|check| check.key));
    let (mut small, mut guards) =
        (Vec::with_capacity(checks.len()), Vec::with_capacity(checks.len()));
    for (i, check) in checks.iter().enumerate().filter(|(_, it)| is_below_order(&halves(it)[1])) {
        let tables = &check.key.tables;
        match tables.large() {
            Some(guard) => guards.push((i, guard)),
            None => small.extend(tables.small().map(|table| (i, table))),
        }
    }
    // A group has tables of one size, so those left over take the small ones' spare lanes if they fit.
    let left_over = guards.len() % F::LANES;
    if small.len() + left_over <= small.len().next_multiple_of(F::LANES) {
        let moved = guards.drain(guards.len() - left_over..);
        small.extend(moved.filter_map(|(i, _)| Some((i, checks[i].key.tables.small()?))));
    }
    let large = Vec::from_iter(guards.iter().filter_map(|(i, guard)| Some((*i, guard.as_ref()?))));
    match (&small[..], &large[..]) {
        ([only], []) => verify_alone::<F, _, _>(checks, *only, verdicts),
        ([], [only]) => verify_alone::<F, _, _>(checks, *only, verdicts),
        _ => {
            let (small, mut points) = sums::<F, _, _>(checks, &small);
            let (large, more) = sums::<F, _, _>(checks, &large);
            points.extend(more);
            judge(checks, small.chunks(F::LANES).chain(large.chunks(F::LANES)), &points, verdicts);
        }
    }
}

fn verify_alone<F: Field, const BLOCKS: usize, const TEETH: usize>(
    checks: &[Check],
    only: Candidate<BLOCKS, TEETH>,
    verdicts: &mut [bool],
) {
    let point = comb::combine_alone::<F>(&terms::<F, _, _>(checks, &[only], LARGE_BASE.get())[0]);
    judge(checks, [only.0].chunks(1), &[point], verdicts);
}

/// The candidates' places, and s B - k A for each group of them.
fn sums<F: Field, const BLOCKS: usize, const TEETH: usize>(
    checks: &[Check],
    candidates: &[Candidate<BLOCKS, TEETH>],
) -> (Vec<usize>, Vec<Point<F>>) {
    // It is read once, since all groups need the same size, and another thread may be building it.
    let base = LARGE_BASE.get();
    let groups = candidates.chunks(F::LANES).map(|group| terms::<F, _, _>(checks, group, base));
    (candidates.iter().map(|(i, _)| *i).collect(), comb::combine(groups))
}

/// Compares R with s B - k A, which `points` holds for the checks whose places are in `groups`.
fn judge<'a, F: Field>(
    checks: &[Check],
    groups: impl Iterator<Item = &'a [usize]>,
    points: &[Point<F>],
    verdicts: &mut [bool],
) {
    for ((group, point), affine) in groups.zip(points).zip(Affine::all(points)) {
        let claimed = fill::<F, _>(group, |&i| halves(&checks[i])[0]);
        let mut holds = Mask::MAX;
        let mut is_on_curve = Mask::MAX;
        // A sum that has collapsed to (0, 0) encodes as zeros, so a match on zeros proves nothing.
        let is_in_doubt = |lane| claimed[lane] != affine.encode(lane) || claimed[lane] == ZERO;
        if (0..group.len()).any(is_in_doubt) {
            is_on_curve = affine.is_on_curve();
            let (r, is_point) = Point::decode(&claimed);
            holds = is_point & point.plus(&r.negate(Mask::MAX)).has_small_order();
        }
        for (lane, &i) in group.iter().enumerate() {
            if has(is_on_curve, lane) {
                verdicts[i] = has(holds, lane);
            } else {
                portable::verify(&checks[i..=i], &mut verdicts[i..=i]);
            }
        }
    }
}

/// s B and -k A, for each of a group.
fn terms<'a, F: Field, const BLOCKS: usize, const TEETH: usize>(
    checks: &[Check],
    group: &[Candidate<'a, BLOCKS, TEETH>],
    base: Option<&'a LargeBaseTable>,
) -> Vec<Terms<'a>> {
    let challenges = challenges::<F>(group.iter().map(|(i, _)| &checks[*i]));
    let mut terms = Vec::with_capacity(group.len());
    for (&(i, key), k) in group.iter().zip(challenges) {
        let (s, k) = (made_odd(halves(&checks[i])[1]), made_odd(k));
        F::with_features(
            #[inline(always)]
            || match base {
                Some(large) => terms.push([large.times(&s), key.times(&k)]),
                None => terms.push([SMALL_BASE.times(&s), key.times(&k)]),
            },
        );
    }
    terms
}

/// R and s.
fn halves(check: &Check) -> [Words; 2] {
    cast(*check.signature)
}

/// The [`challenge`] of each check of a group.
fn challenges<'a, F: Field>(
    group: impl ExactSizeIterator<Item = &'a Check<'a>> + Clone,
) -> [Words; MAX_LANES] {
    let mut challenges = [ZERO; MAX_LANES];
    let lanes = challenges.iter_mut().take(group.len());
    if group.len() > 1 && group.clone().all(|check| 64 + check.message.len() <= sha512::MAX_BYTES) {
        let inputs = group.map(|check| [&check.signature[..32], &check.key.bytes, check.message]);
        lanes.zip(sha512::digests::<F>(inputs)).for_each(|(k, digest)| *k = reduced(cast(digest)));
    } else {
        lanes.zip(group).for_each(|(k, check)| *k = challenge(check));
    }
    challenges
}

/// k, modulo L.
fn challenge(Check { key, message, signature }: &Check) -> Words {
    let hash =
        Sha512::new().chain_update(&signature[..32]).chain_update(key.bytes).chain_update(message);
    reduced(cast::<[u8; 64], _>(hash.finalize().into()))
}

/// A number for each item, in a lane of its own. Spare lanes repeat the first.
fn fill<F: Field, T>(group: &[T], number: impl Fn(&T) -> Words) -> [Words; MAX_LANES] {
    each_lane::<F, _>(|lane| number(group.get(lane).unwrap_or(&group[0])))
}
