//! Multiplying points that are known in advance, by signed combs (Hamburg, 2012).
//!
//! An odd number below 2^260 is a sum of 260 terms, +2^i or -2^i. Lay them out in 20 rows of 13
//! columns, and deal the rows out to a few blocks; a block's rows are its teeth. A table holds,
//! for each block, every signed sum of its teeth's points. A column then costs one addition for
//! each block, and one doubling. Half the sums are negatives of the others, and are not stored.

use std::arch::x86_64::*;
use std::array;

use bytemuck::must_cast as cast;

use super::field::{LANES, Mask, Words, splat, transpose};
use super::point::{Addend, Affine, Point};

const ROWS: usize = 20;
const COLUMNS: usize = 13;

/// 64 addends: 6 KiB.
pub type KeyTable = Table<4>;
/// 1,024 addends: 96 KiB.
pub type BaseTable = Table<2>;

/// Multiples of one point. Row r is tooth r / BLOCKS of block r % BLOCKS.
pub struct Table<const BLOCKS: usize>(Box<[Addend]>);

/// Eight scalars as rows of signs: bit c of a row is set if its term in column c is a plus.
pub struct Signs([__m512i; ROWS]);

impl Signs {
    /// Each scalar must be odd.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn of(scalars: &[Words; LANES]) -> Signs {
        // With b = (n + 2^260 - 1) / 2, n is the sum of (2 b_i - 1) 2^i. For an odd n that b is
        // n + 2^260, shifted right by one.
        let [w0, w1, w2, w3] = transpose(scalars.each_ref());
        let words = [w0, w1, w2, w3, splat(1 << 4)];
        let mut rows = [splat(0); ROWS];
        for (r, row) in rows.iter_mut().enumerate() {
            let (word, bit) = ((r * COLUMNS + 1) / 64, (r * COLUMNS + 1) as u64 % 64);
            let low = _mm512_srlv_epi64(words[word], splat(bit));
            *row = _mm512_or_si512(low, _mm512_sllv_epi64(words[word + 1], splat(64 - bit)));
        }
        Signs(rows)
    }
}

/// What one block contributes to one column: where each lane's addend is in its table, and the
/// lanes that subtract theirs.
#[derive(Clone, Copy, Default)]
struct Pick {
    places: [u16; LANES],
    negative: Mask,
}

impl<const BLOCKS: usize> Table<BLOCKS> {
    const TEETH: usize = ROWS / BLOCKS;
    /// In every stored sum the last tooth is a plus. Bit t of its place is the sign of tooth t.
    const SUMS: usize = 1 << (Self::TEETH - 1);

    /// A table for each of the first `count` lanes.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn build(mut point: Point, count: usize) -> Vec<Self> {
        let mut rows = [point; ROWS];
        for row in &mut rows[1..] {
            (0..COLUMNS).for_each(|_| point.double());
            *row = point;
        }
        let mut sums = Vec::with_capacity(BLOCKS * Self::SUMS);
        for block in 0..BLOCKS {
            let teeth = (0..Self::TEETH - 1).map(|tooth| rows[tooth * BLOCKS + block]);
            let last = rows[ROWS - BLOCKS + block];
            sums.push(teeth.clone().fold(last, |sum, tooth| sum.plus(&tooth.negate(Mask::MAX))));
            // Turning a tooth from minus to plus adds it twice.
            for mut tooth in teeth {
                tooth.double();
                for i in block * Self::SUMS..sums.len() {
                    sums.push(sums[i].plus(&tooth));
                }
            }
        }
        let addends = Vec::from_iter(Affine::all(&sums).map(|sum| sum.addends()));
        (0..count).map(|lane| Table(addends.iter().map(|all| all[lane]).collect())).collect()
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn picks(signs: &Signs) -> [[Pick; BLOCKS]; COLUMNS] {
        let mut picks = [[Pick::default(); BLOCKS]; COLUMNS];
        for (column, picks) in picks.iter_mut().enumerate() {
            for (block, pick) in picks.iter_mut().enumerate() {
                let minus = |tooth| {
                    _mm512_testn_epi64_mask(signs.0[tooth * BLOCKS + block], splat(1 << column))
                };
                let negative = minus(Self::TEETH - 1);
                let mut place = splat(0);
                for tooth in 0..Self::TEETH - 1 {
                    place = _mm512_mask_or_epi64(place, minus(tooth), place, splat(1 << tooth));
                }
                // Subtracting a sum turns all its signs.
                place =
                    _mm512_mask_xor_epi64(place, !negative, place, splat(Self::SUMS as u64 - 1));
                place = _mm512_add_epi64(place, splat((block * Self::SUMS) as u64));
                *pick = Pick { places: cast(_mm512_cvtepi64_epi16(place)), negative };
            }
        }
        picks
    }
}

impl Pick {
    #[inline]
    fn addends<'a>(&self, tables: &[&'a [Addend]; LANES]) -> [&'a Addend; LANES] {
        array::from_fn(|lane| &tables[lane][usize::from(self.places[lane])])
    }

    /// An addend lies across two cache lines.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn prefetch(&self, tables: &[&[Addend]; LANES]) {
        for addend in self.addends(tables) {
            _mm_prefetch::<_MM_HINT_T0>((&raw const addend[0][0]).cast());
            _mm_prefetch::<_MM_HINT_T0>((&raw const addend[2][3]).cast());
        }
    }
}

/// In each lane, `s` times the base's point plus `k` times the key's.
#[target_feature(enable = "avx512dq,avx512ifma")]
pub fn combine(s: &Signs, base: &BaseTable, k: &Signs, keys: &[&KeyTable; LANES]) -> Point {
    let (base, keys) = ([&*base.0; LANES], keys.map(|table| &*table.0));
    // A key's table is rarely in cache, so its addends are fetched a column ahead.
    let from_keys = KeyTable::picks(k);
    from_keys[COLUMNS - 1].iter().for_each(|pick| pick.prefetch(&keys));
    let from_base = BaseTable::picks(s);
    let mut sum = Point::IDENTITY;
    for column in (0..COLUMNS).rev() {
        for pick in &from_base[column] {
            sum.add(pick.addends(&base), pick.negative);
        }
        for (pick, next) in from_keys[column].iter().zip(&from_keys[column.saturating_sub(1)]) {
            next.prefetch(&keys);
            sum.add(pick.addends(&keys), pick.negative);
        }
        if column > 0 {
            sum.double();
        }
    }
    sum
}
