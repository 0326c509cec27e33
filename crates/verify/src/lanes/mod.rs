//! Eight signatures side by side, on AVX-512 IFMA.
//!
//! ZIP-215 accepts (R, s) if s < L, R and the key A are points, and 8 (s B - k A - R) = 0, where
//! k = SHA-512(R, A, message). Each lane computes s B - k A for its own signature, so a forgery
//! cannot spoil its neighbours. For an honest signature that point encodes to the very bytes of R,
//! which settles it. Only otherwise is R decoded and the full equation tried.

mod comb;
mod field;
mod point;

use std::array;
use std::sync::OnceLock;

use bytemuck::must_cast as cast;
use curve25519_dalek::{Scalar, constants::ED25519_BASEPOINT_COMPRESSED};
use sha2::{Digest, Sha512};

use self::comb::{BaseTable, KeyTable, Signs, Table};
use self::field::{LANES, Mask, Words, mask};
use self::point::{Affine, Point};
use crate::{Check, Key};

/// L, the order of the base point B.
const ORDER: Words = [0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0, 1 << 60];

/// Multiples of -A, built at the key's first check. `None` if the key is not a point.
pub type LazyTable = OnceLock<Option<KeyTable>>;

/// Exists only on a processor that can run it.
pub struct Verifier {
    /// The places of the checks that get as far as the equation.
    candidates: Vec<usize>,
    /// s B - k A, for each group of eight candidates.
    points: Vec<Point>,
}

fn supported() -> bool {
    is_x86_feature_detected!("avx512dq") && is_x86_feature_detected!("avx512ifma")
}

impl Verifier {
    pub fn detect() -> Option<Verifier> {
        supported().then(|| Verifier { candidates: Vec::new(), points: Vec::new() })
    }

    /// Sets the verdicts of the checks that hold.
    #[expect(unsafe_code)]
    pub fn verify(&mut self, checks: &[Check], verdicts: &mut [bool]) {
        // SAFETY: `detect`, the only constructor, saw that the processor has these features.
        unsafe { self.verify_in_lanes(checks, verdicts) }
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn verify_in_lanes(&mut self, checks: &[Check], verdicts: &mut [bool]) {
        build_missing_tables(checks);
        self.candidates.clear();
        self.candidates.extend((0..checks.len()).filter(|&i| {
            let s = halves(&checks[i])[1];
            table(checks[i].key).is_some() && s.iter().rev().lt(ORDER.iter().rev())
        }));
        let groups = self.candidates.chunks(LANES);
        self.points.clear();
        self.points.extend(groups.clone().map(|group| expected_r(checks, group)));
        for ((group, point), affine) in groups.zip(&self.points).zip(Affine::all(&self.points)) {
            let (claimed, expected) = (fill(group, |&i| halves(&checks[i])[0]), affine.encode());
            let mut holds = mask(|lane| claimed[lane] == expected[lane]);
            if holds != Mask::MAX {
                let (r, is_point) = Point::decode(&claimed);
                holds = is_point & point.plus(&r.negate(Mask::MAX)).has_small_order();
            }
            for (lane, &i) in group.iter().enumerate() {
                verdicts[i] = holds >> lane & 1 == 1;
            }
        }
    }
}

/// s B - k A, for the checks whose places are in `group`.
#[target_feature(enable = "avx512dq,avx512ifma")]
fn expected_r(checks: &[Check], group: &[usize]) -> Point {
    static BASE: OnceLock<BaseTable> = OnceLock::new();
    let base = BASE.get_or_init(|| {
        let (base, _) = Point::decode(&[cast(ED25519_BASEPOINT_COMPRESSED.0); LANES]);
        Table::build(base, 1).remove(0)
    });
    let keys = fill(group, |&i| table(checks[i].key).expect("a candidate's key is a point"));
    let s = fill(group, |&i| made_odd(halves(&checks[i])[1]));
    let k = fill(group, |&i| made_odd(challenge(&checks[i])));
    comb::combine(&Signs::of(&s), base, &Signs::of(&k), &keys)
}

#[target_feature(enable = "avx512dq,avx512ifma")]
fn build_missing_tables(checks: &[Check]) {
    let keys = checks.iter().map(|check| check.key);
    let mut missing = Vec::from_iter(keys.filter(|key| key.table.get().is_none()));
    missing.sort_unstable_by_key(|&key| &raw const *key);
    missing.dedup_by_key(|key| &raw const **key);
    for group in missing.chunks(LANES) {
        let (points, is_point) = Point::decode(&fill(group, |key| cast(key.bytes)));
        let tables = Table::build(points.negate(Mask::MAX), group.len());
        for (lane, (key, table)) in group.iter().zip(tables).enumerate() {
            // Another thread may have got there first, with the same table.
            key.table.get_or_init(|| (is_point >> lane & 1 == 1).then_some(table));
        }
    }
}

fn table(key: &Key) -> Option<&KeyTable> {
    key.table.get().expect("tables are built first").as_ref()
}

/// R and s.
fn halves(check: &Check) -> [Words; 2] {
    cast(*check.signature)
}

/// k, reduced modulo L.
fn challenge(Check { key, message, signature }: &Check) -> Words {
    let hash =
        Sha512::new().chain_update(&signature[..32]).chain_update(key.bytes).chain_update(message);
    cast(Scalar::from_bytes_mod_order_wide(&hash.finalize().into()).to_bytes())
}

/// Combs need odd scalars, so an even one gets L added. That changes its multiple of a point by
/// at most a point of small order, which the equation ignores.
fn made_odd(scalar: Words) -> Words {
    let (even, mut carry) = (!scalar[0] & 1, false);
    array::from_fn(|i| {
        let word;
        (word, carry) = scalar[i].carrying_add(ORDER[i] * even, carry);
        word
    })
}

/// A value for each of one to eight items. Spare lanes repeat the first.
#[inline]
fn fill<I, T: Copy>(group: &[I], value: impl Fn(&I) -> T) -> [T; LANES] {
    let mut lanes = [value(&group[0]); LANES];
    for (lane, item) in lanes.iter_mut().zip(group).skip(1) {
        *lane = value(item);
    }
    lanes
}
