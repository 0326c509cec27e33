//! Multiplying points that are known in advance, by signed combs (Hamburg, 2012).
//!
//! An odd number below 2^m is a sum of m terms, +2^i or -2^i. Lay them out in rows and
//! columns, and deal the rows out to a few blocks; a block's rows are its teeth. A table holds,
//! for each block, every signed sum of its teeth's points. A column then costs one addition for
//! each block, and one doubling. Half the sums are negatives of the others, and are not stored.

use bytemuck::must_cast as cast;
use prefetch_index::prefetch_index;

use super::field::{Field, MAX_LANES, Mask, ONE, Serial, Words, ZERO};
use super::point::{Addend, Affine, Point};

const MAX_BLOCKS: usize = 4;
const MAX_COLUMNS: usize = 16;
/// Tables are rarely in cache, so addends are fetched this many additions before they are needed.
const FETCH_AHEAD: usize = 4;
/// This bounds the memory that building a table takes.
const SUMS_AN_INVERSION: usize = 512;

/// Multiples of one point. Row r is tooth r / BLOCKS of block r % BLOCKS.
pub struct Table<const BLOCKS: usize, const TEETH: usize>(Box<[Addend]>);

/// What a block contributes to a column: twice the place of an addend in its table, plus one if it
/// is to be subtracted.
type Pick = u32;

/// A scalar times a table's point, as the addends that make it up.
pub struct Multiple<'a> {
    addends: &'a [Addend],
    blocks: usize,
    columns: usize,
    /// By block and column. A block's picks are one vector.
    picks: [[Pick; MAX_COLUMNS]; MAX_BLOCKS],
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

impl<const BLOCKS: usize, const TEETH: usize> Table<BLOCKS, TEETH> {
    const ROWS: usize = BLOCKS * TEETH;
    const COLUMNS: usize = 256_usize.div_ceil(Self::ROWS);
    /// In every stored sum the last tooth is a plus. Bit t of its place is the sign of tooth t.
    const SUMS: usize = 1 << (TEETH - 1);

    /// A table for each of the first `count` lanes.
    pub fn build<F: Field>(mut point: Point<F>, count: usize) -> Vec<Self> {
        let mut rows = vec![point; Self::ROWS];
        for row in &mut rows[1..] {
            (0..Self::COLUMNS).for_each(|_| point.double());
            *row = point;
        }
        let mut sums = Vec::with_capacity(BLOCKS * Self::SUMS);
        for block in 0..BLOCKS {
            let teeth = (0..TEETH - 1).map(|tooth| rows[tooth * BLOCKS + block]);
            let last = rows[Self::ROWS - BLOCKS + block];
            sums.push(teeth.clone().fold(last, |sum, tooth| sum.plus(&tooth.negate(Mask::MAX))));
            // Turning a tooth from minus to plus adds it twice.
            for mut tooth in teeth {
                tooth.double();
                for i in block * Self::SUMS..sums.len() {
                    sums.push(sums[i].plus(&tooth));
                }
            }
        }
        let mut tables = Vec::from_iter((0..count).map(|_| Vec::with_capacity(sums.len())));
        for parts in sums.chunks(SUMS_AN_INVERSION).flat_map(Affine::all).map(|sum| sum.addends()) {
            for (lane, table) in tables.iter_mut().enumerate() {
                table.push(parts.each_ref().map(|x| x.residue(lane)));
            }
        }
        tables.into_iter().map(|table| Table(table.into())).collect()
    }

    /// Lets a test damage the table.
    #[cfg(test)]
    pub fn addends_mut(&mut self) -> &mut [Addend] {
        &mut self.0
    }

    /// The scalar must be odd.
    #[inline(always)]
    pub fn times(&self, &[w0, w1, w2, w3]: &Words) -> Multiple<'_> {
        const { assert!(BLOCKS <= MAX_BLOCKS && Self::COLUMNS <= MAX_COLUMNS) };
        // With b = (n + 2^m - 1) / 2, n is the sum of (2 b_i - 1) 2^i. For an odd n that b is
        // n + 2^m, shifted right by one.
        let words = [w0, w1, w2, w3, 1 << (Self::ROWS * Self::COLUMNS - 256)].map(u128::from);
        // Bit c is set if the row's term in column c is a plus.
        let signs = |row: usize| {
            let (word, bit) = ((row * Self::COLUMNS + 1) / 64, (row * Self::COLUMNS + 1) % 64);
            ((words[word + 1] << 64 | words[word]) >> bit) as u16
        };
        let mut picks = [[0; MAX_COLUMNS]; MAX_BLOCKS];
        for (block, picks) in picks[..BLOCKS].iter_mut().enumerate() {
            picks.fill(block as Pick);
            let minus = !signs(Self::ROWS - BLOCKS + block);
            for tooth in (0..TEETH - 1).rev() {
                // Subtracting a sum turns all its signs.
                append_bits(picks, signs(tooth * BLOCKS + block) ^ minus);
            }
            append_bits(picks, minus);
        }
        Multiple { addends: &self.0, blocks: BLOCKS, columns: Self::COLUMNS, picks }
    }
}

/// A multiple of the base point and a multiple of a key.
pub type Terms<'a> = [Multiple<'a>; 2];

/// One addition.
#[derive(Clone, Copy)]
struct Step {
    term: usize,
    block: usize,
    column: usize,
}

impl Step {
    /// The addend, and whether it is to be subtracted.
    #[inline(always)]
    fn of<'a>(self, terms: &Terms<'a>) -> (&'a Addend, bool) {
        let Multiple { addends, picks, .. } = &terms[self.term];
        let pick = picks[self.block][self.column];
        (&addends[(pick >> 1) as usize], pick & 1 == 1)
    }
}

/// The additions that sum any terms whose tables have these sizes, highest column first.
fn steps(terms: &Terms) -> Vec<Step> {
    let mut steps = Vec::with_capacity(terms.iter().map(|it| it.blocks * it.columns).sum());
    for column in (0..MAX_COLUMNS).rev() {
        for term in (0..terms.len()).filter(|&term| column < terms[term].columns) {
            steps.extend((0..terms[term].blocks).map(|block| Step { term, block, column }));
        }
    }
    steps
}

/// What each lane adds in one step.
#[derive(Clone, Copy)]
struct Addition<'a> {
    addends: [&'a Addend; MAX_LANES],
    negative: Mask,
}

impl<'a> Addition<'a> {
    /// Spare lanes add the identity.
    const NOTHING: Self = Self { addends: [&[ONE, ONE, ZERO]; MAX_LANES], negative: 0 };

    /// Takes an addend for each of the first lanes, and starts to fetch it.
    #[inline(always)]
    fn fetch(&mut self, picks: impl Iterator<Item = (&'a Addend, bool)>) {
        *self = Self::NOTHING;
        for (lane, (addend, is_negative)) in (0..MAX_LANES).zip(picks) {
            prefetch(addend);
            self.addends[lane] = addend;
            self.negative |= Mask::from(is_negative) << lane;
        }
    }
}

/// The sum of each lane's terms, for each group. All must have tables of the same sizes.
pub fn combine<'a, F: Field>(groups: impl Iterator<Item = Vec<Terms<'a>>>) -> Vec<Point<F>> {
    let mut groups = groups.peekable();
    let Some(first) = groups.peek() else { return Vec::new() };
    let steps = steps(&first[0]);
    let mut ring = [Addition::NOTHING; FETCH_AHEAD];
    for (addition, step) in ring.iter_mut().zip(&steps) {
        addition.fetch(first.iter().map(|terms| step.of(terms)));
    }
    let mut sums = Vec::with_capacity(groups.size_hint().0);
    while let Some(group) = groups.next() {
        let next = groups.peek().map_or(&[][..], |next| next);
        let mut sum = Point::identity();
        for (place, step) in steps.iter().enumerate() {
            let addition = &mut ring[place % FETCH_AHEAD];
            match steps.get(place + 1).is_some_and(|next| next.column < step.column) {
                true => sum.add_and_double(&addition.addends, addition.negative),
                false => sum.add(&addition.addends, addition.negative),
            }
            let (lanes, coming) = match steps.get(place + FETCH_AHEAD) {
                Some(&coming) => (&group[..], coming),
                None => (next, steps[place + FETCH_AHEAD - steps.len()]),
            };
            addition.fetch(lanes.iter().map(|terms| coming.of(terms)));
        }
        sums.push(sum);
    }
    sums
}

/// The sum of one check's terms. Empty lanes cost as much as full ones, so its blocks are dealt out
/// to the lanes, whose sums are added at the end.
pub fn combine_alone<F: Field>(terms: &Terms) -> Point<Serial> {
    let steps = steps(terms);
    steps.iter().for_each(|step| prefetch(step.of(terms).0));
    let mut sum = Point::<F>::identity();
    for column in steps.chunk_by(|a, b| a.column == b.column) {
        for steps in column.chunks(F::LANES) {
            let mut addition = Addition::NOTHING;
            addition.fetch(steps.iter().map(|step| step.of(terms)));
            sum.add(&addition.addends, addition.negative);
        }
        if column[0].column > 0 {
            sum.double();
        }
    }
    let lanes = F::LANES.min(terms.iter().map(|term| term.blocks).sum());
    (1..lanes).fold(sum.lane(0), |total, lane| total.plus(&sum.lane(lane)))
}

/// An addend lies across two cache lines.
#[inline(always)]
pub fn prefetch(addend: &Addend) {
    let words = addend.as_flattened();
    prefetch_index(words, 0);
    prefetch_index(words, words.len() - 1);
}
