//! Multiplying points that are known in advance, by signed combs (Hamburg, 2012).
//!
//! An odd number below 2^260 is a sum of 260 terms, +2^i or -2^i. Lay them out in 20 rows of 13
//! columns, and deal the rows out to a few blocks; a block's rows are its teeth. A table holds,
//! for each block, every signed sum of its teeth's points. A column then costs one addition for
//! each block, and one doubling. Half the sums are negatives of the others, and are not stored.

use bytemuck::must_cast as cast;

use super::field::{Field, MAX_LANES, Mask, ONE, Serial, Words, ZERO, each_lane, mask};
use super::point::{Addend, Affine, Point};

const ROWS: usize = 20;
const COLUMNS: usize = 13;
const KEY_BLOCKS: usize = 4;
const BASE_BLOCKS: usize = 2;

/// 64 addends: 6 KiB.
pub type KeyTable = Table<KEY_BLOCKS>;
/// 1,024 addends: 96 KiB.
pub type BaseTable = Table<BASE_BLOCKS>;

/// Multiples of one point. Row r is tooth r / BLOCKS of block r % BLOCKS.
pub struct Table<const BLOCKS: usize>(Box<[Addend]>);

/// What a block contributes to a column: twice the place of an addend in its table, plus one if it
/// is to be subtracted.
type Pick = u16;

/// A scalar times a table's point, as the addends that make it up.
pub struct Multiple<'a, const BLOCKS: usize> {
    addends: &'a [Addend],
    /// By block and column. With three columns to spare, a block's picks are one vector.
    picks: [[Pick; 16]; BLOCKS],
}

/// An odd scalar as rows of signs: bit c of a row is set if its term in column c is a plus.
#[inline(always)]
fn signs(&[w0, w1, w2, w3]: &Words) -> [u16; ROWS] {
    // With b = (n + 2^260 - 1) / 2, n is the sum of (2 b_i - 1) 2^i. For an odd n that b is
    // n + 2^260, shifted right by one.
    let words = [w0, w1, w2, w3, 1 << (ROWS * COLUMNS - 256)].map(u128::from);
    let mut rows = [0; ROWS];
    for (r, row) in rows.iter_mut().enumerate() {
        let (word, bit) = ((r * COLUMNS + 1) / 64, (r * COLUMNS + 1) % 64);
        *row = ((words[word + 1] << 64 | words[word]) >> bit) as u16;
    }
    rows
}

/// Shifts bit c of `row` into the pick of column c. Looking the bits up, a byte at a time, is what
/// lets the compiler use vectors.
#[inline(always)]
fn append_bits(picks: &mut [Pick; 16], row: u16) {
    static BITS: [[Pick; 8]; 256] = {
        let (mut bits, mut i) = ([[0; 8]; 256], 0);
        while i < 256 * 8 {
            bits[i / 8][i % 8] = (i / 8) as Pick >> (i % 8) & 1;
            i += 1;
        }
        bits
    };
    let [low, high] = row.to_le_bytes().map(|byte| BITS[usize::from(byte)]);
    for (pick, bit) in picks.iter_mut().zip(cast::<_, [Pick; 16]>([low, high])) {
        *pick = *pick << 1 | bit;
    }
}

impl<const BLOCKS: usize> Table<BLOCKS> {
    const TEETH: usize = ROWS / BLOCKS;
    /// In every stored sum the last tooth is a plus. Bit t of its place is the sign of tooth t.
    const SUMS: usize = 1 << (Self::TEETH - 1);

    /// A table for each of the first `count` lanes.
    pub fn build<F: Field>(mut point: Point<F>, count: usize) -> Vec<Self> {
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
        let table = |lane| {
            Table(addends.iter().map(|parts| parts.each_ref().map(|x| x.residue(lane))).collect())
        };
        (0..count).map(table).collect()
    }

    /// Lets a test damage the table.
    #[cfg(test)]
    pub fn addends_mut(&mut self) -> &mut [Addend] {
        &mut self.0
    }

    /// The scalar must be odd.
    #[inline(always)]
    pub fn times(&self, scalar: &Words) -> Multiple<'_, BLOCKS> {
        let rows = signs(scalar);
        let mut picks = [[0; 16]; BLOCKS];
        for (block, picks) in picks.iter_mut().enumerate() {
            *picks = [block as Pick; 16];
            let minus = !rows[ROWS - BLOCKS + block];
            for tooth in (0..Self::TEETH - 1).rev() {
                // Subtracting a sum turns all its signs.
                append_bits(picks, rows[tooth * BLOCKS + block] ^ minus);
            }
            append_bits(picks, minus);
        }
        Multiple { addends: &self.0, picks }
    }
}

impl<const BLOCKS: usize> Multiple<'_, BLOCKS> {
    #[inline(always)]
    fn addend(&self, block: usize, column: usize) -> &Addend {
        &self.addends[usize::from(self.picks[block][column] >> 1)]
    }

    #[inline(always)]
    fn is_negative(&self, block: usize, column: usize) -> bool {
        self.picks[block][column] & 1 == 1
    }

    #[inline(always)]
    fn add_to<F: Field>(
        sum: &mut Point<F>,
        lanes: &[&Self; MAX_LANES],
        block: usize,
        column: usize,
    ) {
        let addends = each_lane::<F, _>(|lane| lanes[lane].addend(block, column));
        sum.add(&addends, mask::<F>(|lane| lanes[lane].is_negative(block, column)));
    }
}

/// A multiple of the base point and a multiple of a key.
pub type Terms<'a> = (Multiple<'a, BASE_BLOCKS>, Multiple<'a, KEY_BLOCKS>);

/// The sum of each lane's terms.
pub fn combine<F: Field>(terms: &[Terms]) -> Point<F> {
    // Spare lanes repeat the first.
    let terms = each_lane::<F, _>(|lane| terms.get(lane).unwrap_or(&terms[0]));
    let (bases, keys) = (terms.map(|term| &term.0), terms.map(|term| &term.1));
    // A key's table is rarely in cache, so its addends are fetched a column ahead.
    let fetch = |block, column| {
        keys[..F::LANES].iter().for_each(|key| prefetch(key.addend(block, column)));
    };
    (0..KEY_BLOCKS).for_each(|block| fetch(block, COLUMNS - 1));
    let mut sum = Point::identity();
    for column in (0..COLUMNS).rev() {
        for block in 0..BASE_BLOCKS {
            Multiple::add_to(&mut sum, &bases, block, column);
        }
        for block in 0..KEY_BLOCKS {
            if column > 0 {
                fetch(block, column - 1);
            }
            Multiple::add_to(&mut sum, &keys, block, column);
        }
        if column > 0 {
            sum.double();
        }
    }
    sum
}

/// The sum of one check's terms. Empty lanes cost as much as full ones, so its blocks are dealt out
/// to the lanes, whose sums are added at the end.
pub fn combine_alone<F: Field>((base, key): &Terms) -> Point<Serial> {
    const BLOCKS: usize = KEY_BLOCKS + BASE_BLOCKS;
    let pick = |block: usize, column| match block {
        ..KEY_BLOCKS => (key.addend(block, column), key.is_negative(block, column)),
        KEY_BLOCKS..BLOCKS => {
            (base.addend(block - KEY_BLOCKS, column), base.is_negative(block - KEY_BLOCKS, column))
        }
        // The identity.
        _ => (&[ONE, ONE, ZERO], false),
    };
    let mut sum = Point::<F>::identity();
    for column in (0..COLUMNS).rev() {
        (0..BLOCKS).for_each(|block| prefetch(pick(block, column.saturating_sub(1)).0));
        for first in (0..BLOCKS).step_by(F::LANES) {
            let picks = each_lane::<F, _>(|lane| pick(first + lane, column));
            sum.add(&picks.map(|(addend, _)| addend), mask::<F>(|lane| picks[lane].1));
        }
        if column > 0 {
            sum.double();
        }
    }
    (1..F::LANES.min(BLOCKS)).fold(sum.lane(0), |total, lane| total.plus(&sum.lane(lane)))
}

/// An addend lies across two cache lines. Stable Rust has no such hint for other processors.
#[inline(always)]
#[cfg_attr(target_arch = "x86_64", expect(unsafe_code))]
#[cfg_attr(not(target_arch = "x86_64"), expect(unused_variables))]
pub fn prefetch(addend: &Addend) {
    #[cfg(target_arch = "x86_64")]
    for word in [&addend[0][0], &addend[2][3]] {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        // SAFETY: every x86-64 processor has SSE.
        unsafe { _mm_prefetch::<_MM_HINT_T0>((&raw const *word).cast()) }
    }
}
