//! The bytes of every account but the vault.
//!
//! ```text
//! account = table*                                    by tag; an empty table is left out
//! table   = tag: u8, width: u16, count: u32, row*     by number
//! row     = number: u32, value: [u8; width]           integers are little-endian
//! ```
//!
//! Rows are found by bisection, so nobody can make an account too long to use.

use alloc::vec::Vec;
use core::ops::Range;

use borsh::BorshDeserialize;
use meterline_protocol::encode;

const HEADER: usize = 7;
const NUMBER: usize = 4;

/// A table's tag. The first two hold a [`crate::Head`] and a [`crate::Rent`], and the rest hold the
/// book's rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Table {
    Head = 1,
    Rent,
    Counts,
    Balance,
    Validator,
    Hub,
    HubId,
    Roots,
    Provider,
    ProviderId,
    Paid,
    Recovered,
    AccountId,
    Account,
    Charged,
    Reserving,
    Presented,
    Reserved,
    FreeToSettle,
    Paused,
    ReplacedKey,
    Moves,
    Repaid,
    Float,
    Refunded,
    Secured,
}

/// Where a table is, or where it would be if it had a row.
struct Span {
    start: usize,
    width: usize,
    count: usize,
}

impl Span {
    fn of(data: &[u8], table: Table) -> Self {
        let mut start = 0;
        while let Some(&[tag, w0, w1, c0, c1, c2, c3]) = data.get(start..start + HEADER) {
            let width = u16::from_le_bytes([w0, w1]).into();
            let span = Self { start, width, count: u32::from_le_bytes([c0, c1, c2, c3]) as usize };
            // A stranger can give the program an account that is full of zeros.
            if tag == 0 || tag > table as u8 || span.row(span.count) > data.len() {
                break;
            }
            if tag == table as u8 {
                return span;
            }
            start = span.row(span.count);
        }
        Self { start, width: 0, count: 0 }
    }

    fn row(&self, index: usize) -> usize {
        // A u32 times a u16 cannot wrap, and the VM is slow to check a product.
        self.start + HEADER + index.wrapping_mul(NUMBER + self.width)
    }

    fn number(&self, data: &[u8], index: usize) -> u32 {
        u32::from_le_bytes(*data[self.row(index)..].first_chunk().expect("the table is whole"))
    }

    fn search(&self, data: &[u8], number: u32) -> Result<usize, usize> {
        let (mut low, mut high) = (0, self.count);
        while low < high {
            let middle = (low + high) / 2;
            match self.number(data, middle) {
                found if found == number => return Ok(middle),
                found if found < number => low = middle + 1,
                _ => high = middle,
            }
        }
        Err(low)
    }
}

pub fn get(data: &[u8], table: Table, number: u32) -> Option<&[u8]> {
    let span = Span::of(data, table);
    let index = span.search(data, number).ok()?;
    Some(&data[span.row(index) + NUMBER..span.row(index + 1)])
}

/// The value of a table that has one row. A balance that has none is zero.
pub fn read<T: BorshDeserialize>(data: &[u8], table: Table) -> Option<T> {
    borsh::from_slice(get(data, table, 0)?).ok()
}

/// The least number in a table.
pub fn first(data: &[u8], table: Table) -> Option<u32> {
    let span = Span::of(data, table);
    (span.count > 0).then(|| span.number(data, 0))
}

/// A table's rows, with their numbers.
pub fn rows(data: &[u8], table: Table) -> impl Iterator<Item = (u32, &[u8])> {
    let span = Span::of(data, table);
    (0..span.count)
        .map(move |at| (span.number(data, at), &data[span.row(at) + NUMBER..span.row(at + 1)]))
}

/// The ranges to replace, in this order, so as to set a row or remove it.
pub fn edits(
    data: &[u8],
    table: Table,
    number: u32,
    value: Option<&[u8]>,
) -> [(Range<usize>, Vec<u8>); 2] {
    let old = Span::of(data, table);
    let found = old.search(data, number);
    let (Ok(index) | Err(index)) = found;
    let others = old.count - usize::from(found.is_ok());
    let (width, count) = value.map_or((old.width, others), |value| (value.len(), others + 1));
    assert!(others == 0 || width == old.width, "a table's rows have one width");

    let width = u16::try_from(width).expect("a row is shorter than 64 KiB");
    let header = if count == 0 { Vec::new() } else { encode(&(table as u8, width, count as u32)) };
    let old_header = old.start..old.start + if old.count == 0 { 0 } else { HEADER };
    let row = value.map(|value| [&number.to_le_bytes(), value].concat()).unwrap_or_default();
    let start = old.row(index) - HEADER + header.len();
    let old_row = start..start + if found.is_ok() { NUMBER + old.width } else { 0 };
    [(old_header, header), (old_row, row)]
}
