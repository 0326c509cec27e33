//! Signatures side by side, in as many lanes as the processor has.
//!
//! ZIP-215 accepts (R, s) if s < L, R and the key A are points, and 8 (s B - k A - R) = 0, where
//! k = SHA-512(R, A, message). Each lane computes s B - k A for its own signature, so a forgery
//! cannot spoil its neighbours. For an honest signature that point encodes to the very bytes of R,
//! which settles it. Only otherwise is R decoded and the full equation tried.
//!
//! A table that was damaged in memory makes the sum leave the curve, where that equation can hold
//! for a forgery. Such a check is handed to the library, which uses none of our tables.

#[macro_use]
mod field;

mod batch;
mod comb;
mod point;
mod scalar;
mod sha512;
mod tables;
#[cfg(test)]
mod tests;

use bytemuck::must_cast as cast;
use sha2::{Digest, Sha512};

use self::comb::{Sums, Terms};
use self::field::{Field, MAX_LANES, Mask, Serial, ZERO, each_lane, has};
#[cfg(target_arch = "x86_64")]
pub use self::field::{avx2, ifma};
use self::point::{Addend, Affine, Point};
use self::scalar::{is_below_order, made_odd, reduced};
pub use self::tables::KeyTables;
use self::tables::{LARGE_BASE, LargeBase, LargeKey, SMALL_BASE, SmallBase, SmallKey};
pub use self::{field::Words, scalar::multiply_add};
use crate::{Check, Hashed, Routines, portable};

/// The place of a check that may hold, and a table of its key.
type Candidate<'a> = (usize, &'a [Addend]);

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
        let digests = sha512::digests::<F>(group.iter().map(|input| {
            let (points, message) = input.as_chunks();
            (&points[0], &points[1], message)
        }));
        challenges.extend(digests[..group.len()].iter().map(|digest| reduced(*digest)));
    }
}

/// Sets the verdicts of the checks that hold.
fn verify<F: Field>(checks: &[Check], verdicts: &mut [bool]) {
    tables::build_missing::<F>(checks.iter().map(|check| check.key));
    let pinned = &crossbeam_epoch::pin();
    let [mut small, mut large] = [(); 2].map(|()| Vec::with_capacity(checks.len()));
    for (i, check) in checks.iter().enumerate().filter(|(_, it)| is_below_order(&halves(it)[1])) {
        let tables = &check.key.tables;
        match tables.large(pinned) {
            Some(table) => large.push((i, table)),
            None => small.extend(tables.small().map(|table| (i, table))),
        }
    }
    // A group has tables of one size, so those left over take the small ones' spare lanes if they fit.
    let left_over = large.len() % F::LANES;
    if small.len() + left_over <= small.len().next_multiple_of(F::LANES) {
        let moved = large.drain(large.len() - left_over..);
        small.extend(moved.filter_map(|(i, _)| Some((i, checks[i].key.tables.small()?))));
    }
    let groups = small.chunks(F::LANES).chain(large.chunks(F::LANES));
    let terms = &mut Terms::default();
    if let ([only], []) | ([], [only]) = (&small[..], &large[..]) {
        multiply::<F>(checks, &[*only], terms);
        return judge(checks, groups, &[comb::sum_alone::<F>(terms, 0)], verdicts);
    }
    let mut sums = Sums::<F>::new(groups.clone().count());
    for group in groups.clone() {
        multiply::<F>(checks, group, terms);
        sums.push(terms);
    }
    judge(checks, groups, &sums.finish(), verdicts);
}

/// Compares R with s B - k A, which `points` holds for the checks of `groups`.
fn judge<'a, F: Field>(
    checks: &[Check],
    groups: impl Iterator<Item = &'a [Candidate<'a>]>,
    points: &[Point<F>],
    verdicts: &mut [bool],
) {
    for ((group, point), affine) in groups.zip(points).zip(Affine::all(points)) {
        let claimed = fill::<F, _, _>(group, |&(i, _)| halves(&checks[i])[0]);
        let mut holds = Mask::MAX;
        let mut is_on_curve = Mask::MAX;
        // A sum that has collapsed to (0, 0) encodes as zeros, so a match on zeros proves nothing.
        let is_in_doubt = |lane| claimed[lane] != affine.encode(lane) || claimed[lane] == ZERO;
        if (0..group.len()).any(is_in_doubt) {
            is_on_curve = affine.is_on_curve();
            let (r, is_point) = Point::decode(&claimed);
            holds = is_point & point.plus(&r.negate(Mask::MAX)).has_small_order();
        }
        for (lane, &(i, _)) in group.iter().enumerate() {
            if has(is_on_curve, lane) {
                verdicts[i] = has(holds, lane);
            } else {
                portable::verify(&checks[i..=i], &mut verdicts[i..=i]);
            }
        }
    }
}

/// Sets the terms to s B and -k A, for each of a group whose tables are of one size.
fn multiply<'a, F: Field>(checks: &[Check], group: &[Candidate<'a>], [s_b, k_a]: &mut Terms<'a>) {
    let k = challenges::<F>(group.iter().map(|(i, _)| &checks[*i]));
    let k = &each_lane::<F, _>(|lane| made_odd(k[lane]));
    let s = &fill::<F, _, _>(group, |&(i, _)| made_odd(halves(&checks[i])[1]));
    let tables = fill::<F, _, _>(group, |&(_, table)| table);
    match LARGE_BASE.get() {
        Some(base) => LargeBase::multiply::<F>([base; _], s, s_b),
        None => SmallBase::multiply::<F>([&SMALL_BASE; _], s, s_b),
    }
    match tables[0].len() {
        LargeKey::ADDENDS => LargeKey::multiply::<F>(tables, k, k_a),
        _ => SmallKey::multiply::<F>(tables, k, k_a),
    }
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
    if group.len() > 1 && group.clone().all(|check| check.message.len() <= sha512::MAX_MESSAGE) {
        let inputs = group.map(|it| (&it.signature.as_chunks().0[0], &it.key.bytes, it.message));
        lanes.zip(sha512::digests::<F>(inputs)).for_each(|(k, digest)| *k = reduced(digest));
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

/// A value for each item, in a lane of its own. Spare lanes repeat the first.
fn fill<F: Field, T, V: Copy>(group: &[T], value: impl Fn(&T) -> V) -> [V; MAX_LANES] {
    each_lane::<F, _>(|lane| value(group.get(lane).unwrap_or(&group[0])))
}
