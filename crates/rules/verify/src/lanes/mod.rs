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
#[cfg(test)]
mod tests;

use std::sync::{LazyLock, OnceLock};

use bytemuck::must_cast as cast;
use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;
use sha2::{Digest, Sha512};

use self::comb::{BaseTable, KeyTable, Table, Terms};
use self::field::{Field, MAX_LANES, Mask, Serial, Words, ZERO, each_lane, has};
#[cfg(target_arch = "x86_64")]
pub use self::field::{avx2, ifma};
use self::point::{Affine, Point};
use self::scalar::{is_below_order, made_odd, reduced};
use crate::{Check, Key, Routines, portable};

/// Multiples of -A, built at the key's first check. `None` if the key is not a point.
pub type LazyTable = OnceLock<Option<KeyTable>>;

static BASE: LazyLock<BaseTable> = LazyLock::new(|| {
    let (base, _) = Point::<Serial>::decode(&[cast(ED25519_BASEPOINT_COMPRESSED.0)]);
    Table::build(base, 1).remove(0)
});

/// One lane, for any processor with 64-bit words in the order of a signature's bytes.
pub fn serial() -> Option<Routines> {
    cfg!(all(target_pointer_width = "64", target_endian = "little")).then(routines::<Serial>)
}

fn routines<F: Field>() -> Routines {
    Routines { verify: verify::<F>, all_hold: batch::all_hold::<F> }
}

/// Sets the verdicts of the checks that hold.
fn verify<F: Field>(checks: &[Check], verdicts: &mut [bool]) {
    build_missing_tables::<F>(checks);
    let candidates = Vec::from_iter((0..checks.len()).filter(|&i| {
        let s = halves(&checks[i])[1];
        table(checks[i].key).is_some() && is_below_order(&s)
    }));
    if let [only] = candidates[..] {
        let point = comb::combine_alone::<F>(&terms::<F>(&checks[only]));
        return judge(checks, &candidates, &[point], verdicts);
    }
    let points = Vec::from_iter(candidates.chunks(F::LANES).map(|group| {
        comb::combine::<F>(&Vec::from_iter(group.iter().map(|&i| terms::<F>(&checks[i]))))
    }));
    judge(checks, &candidates, &points, verdicts);
}

/// Compares R with s B - k A, which `points` holds for the checks whose places are in `candidates`.
fn judge<F: Field>(
    checks: &[Check],
    candidates: &[usize],
    points: &[Point<F>],
    verdicts: &mut [bool],
) {
    let groups = candidates.chunks(F::LANES);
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

/// s B and -k A.
fn terms<'a, F: Field>(check: &Check<'a>) -> Terms<'a> {
    let key = table(check.key).expect("a candidate's key is a point");
    let (s, k) = (made_odd(halves(check)[1]), made_odd(challenge(check)));
    F::with_features(
        #[inline(always)]
        || (BASE.times(&s), key.times(&k)),
    )
}

fn build_missing_tables<F: Field>(checks: &[Check]) {
    let keys = checks.iter().map(|check| check.key);
    let mut missing = Vec::from_iter(keys.filter(|key| key.table.get().is_none()));
    missing.sort_unstable_by_key(|&key| &raw const *key);
    missing.dedup_by_key(|key| &raw const **key);
    for group in missing.chunks(F::LANES) {
        match group {
            [_] => build_tables::<Serial>(group),
            _ => build_tables::<F>(group),
        }
    }
}

fn build_tables<F: Field>(keys: &[&Key]) {
    let (points, is_point) = Point::<F>::decode(&fill::<F, _>(keys, |key| cast(key.bytes)));
    let tables = Table::build(points.negate(Mask::MAX), keys.len());
    for (lane, (key, table)) in keys.iter().zip(tables).enumerate() {
        // Another thread may have got there first, with the same table.
        key.table.get_or_init(|| has(is_point, lane).then_some(table));
    }
}

fn table(key: &Key) -> Option<&KeyTable> {
    key.table.get().expect("tables are built first").as_ref()
}

/// R and s.
fn halves(check: &Check) -> [Words; 2] {
    cast(*check.signature)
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
