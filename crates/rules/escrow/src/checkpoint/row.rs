//! The bytes of a saved row.
//!
//! Pairs and statements are nearly all of a checkpoint. Their numbers are LEB128 varints, and an
//! amount that is close to another is saved as the difference, which makes them a third smaller.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{AccountIndex, Amount, AttemptId, ProviderId, Signature};
use unsigned_varint::{decode, encode};

use crate::{Account, Pair, checksum::Checksummed};

pub trait Row: Sized {
    fn put(&self, out: &mut Vec<u8>);

    /// Decodes a row from the front of `bytes`, and leaves the rest.
    fn take(bytes: &mut &[u8]) -> io::Result<Self>;
}

pub fn malformed(what: &'static str) -> io::Error {
    io::Error::other(what)
}

pub fn put_borsh(out: &mut Vec<u8>, value: &impl BorshSerialize) {
    value.serialize(out).expect("encoding into memory cannot fail");
}

/// The rows in a piece of a table. Each one's number is saved as the step from the last.
pub fn numbered_rows<T: Row>(mut piece: &[u8]) -> impl Iterator<Item = io::Result<(u32, T)>> {
    let mut number = 0_u32;
    std::iter::from_fn(move || {
        (!piece.is_empty()).then(|| {
            number = number.wrapping_add(u32::take(&mut piece)?);
            Ok((number, T::take(&mut piece)?))
        })
    })
}

impl Row for u64 {
    #[inline]
    fn put(&self, out: &mut Vec<u8>) {
        if *self >> 56 > 0 {
            return out.extend_from_slice(encode::u64(*self, &mut encode::u64_buffer()));
        }
        // Lengths vary, so a loop over the bytes would be mispredicted. This spreads out groups of 7 bits.
        let spread = *self & 0x0fff_ffff | (*self & 0x00ff_ffff_f000_0000) << 4;
        let spread = spread & 0x0000_3fff_0000_3fff | (spread & 0x0fff_c000_0fff_c000) << 2;
        let spread = spread & 0x007f_007f_007f_007f | (spread & 0x3f80_3f80_3f80_3f80) << 1;
        let unused_bytes = (spread | 1).leading_zeros() / 8;
        out.extend_from_slice(
            &(spread | 0x0080_8080_8080_8080 >> (8 * unused_bytes)).to_le_bytes(),
        );
        out.truncate(out.len() - unused_bytes as usize);
    }

    #[inline(always)]
    fn take(bytes: &mut &[u8]) -> io::Result<Self> {
        let (number, rest) = decode::u64(bytes).map_err(|_| malformed("a varint is malformed"))?;
        *bytes = rest;
        Ok(number)
    }
}

impl Row for u32 {
    fn put(&self, out: &mut Vec<u8>) {
        u64::from(*self).put(out);
    }

    #[inline(always)]
    fn take(bytes: &mut &[u8]) -> io::Result<Self> {
        u64::take(bytes)?.try_into().map_err(|_| malformed("a varint is too large"))
    }
}

impl<const N: usize> Row for [u8; N] {
    fn put(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(self);
    }

    #[inline]
    fn take(bytes: &mut &[u8]) -> io::Result<Self> {
        let (array, rest) = bytes.split_first_chunk().ok_or_else(|| malformed("a row is cut"))?;
        *bytes = rest;
        Ok(*array)
    }
}

/// Saves an earlier total of a pair as its distance below a `later` one.
pub fn put_below(out: &mut Vec<u8>, later: Amount, earlier: Amount) {
    (later - earlier).0.put(out);
}

#[inline(always)]
pub fn take_below(bytes: &mut &[u8], later: Amount) -> io::Result<Amount> {
    let earlier = later.0.checked_sub(u64::take(bytes)?);
    earlier.map(Amount).ok_or_else(|| malformed("a total is negative"))
}

impl Row for Account {
    fn put(&self, out: &mut Vec<u8>) {
        put_borsh(out, self.verified());
    }

    fn take(bytes: &mut &[u8]) -> io::Result<Self> {
        let account = Self::deserialize(bytes)?;
        Ok(Self { checksum: account.computed(), ..account })
    }
}

impl Row for Pair {
    fn put(&self, out: &mut Vec<u8>) {
        self.verified().total.put(out);
        put_below(out, self.total.now(), self.previous);
        self.attempt.0.put(out);
        self.account.0.put(out);
        self.provider.0.put(out);
        self.signature.0.put(out);
    }

    #[inline]
    fn take(bytes: &mut &[u8]) -> io::Result<Self> {
        let total: crate::Tracked<Amount> = Row::take(bytes)?;
        let pair = Self {
            previous: take_below(bytes, total.now())?,
            total,
            attempt: AttemptId(Row::take(bytes)?),
            account: AccountIndex(Row::take(bytes)?),
            provider: ProviderId(Row::take(bytes)?),
            signature: Signature(Row::take(bytes)?),
            checksum: 0,
        };
        Ok(Self { checksum: pair.computed(), ..pair })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn varints_of_every_length_are_the_librarys() {
        let patterns = [1 << 63, u64::MAX, 0x9e37_79b9_7f4a_7c15, 0];
        for number in (0..64).flat_map(|shift| patterns.map(|it| it >> shift)) {
            let mut bytes = vec![9];
            number.put(&mut bytes);
            assert_eq!(bytes, [&[9], encode::u64(number, &mut encode::u64_buffer())].concat());
        }
    }
}
