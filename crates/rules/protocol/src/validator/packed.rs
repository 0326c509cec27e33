//! Lists of pairs, packed with LEB128 varints and delta coding, since a root can have millions.
//!
//! Both lists strictly ascend by a major and a minor number. An entry starts with how far the
//! major number rose. If it rose, or the entry is the first, the minor number follows in full.
//! Otherwise there follows how many minor numbers were skipped. So a list cannot be out of order.

use borsh::{BorshDeserialize, BorshSerialize};
use unsigned_varint::{decode, encode};

use crate::{AccountIndex, Amount, ProviderId, Signature};

/// A list is full at this many bytes, which leaves a wide margin below the longest frame.
const FULL: usize = 256 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a packed list of pairs is malformed")]
pub struct Malformed;

/// A pair's total in an offered root, and a voucher that covers it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PairChange {
    pub account: AccountIndex,
    pub provider: ProviderId,
    pub total: Amount,
    /// The voucher's total. It is higher than `total` if the payer has paid again since the seal.
    pub signed_total: Amount,
    pub signature: Signature,
}

/// Pairs with their vouchers, ascending by account and then by provider.
///
/// That order lets a validator build each payer's key table once, use it, and drop it.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PairChanges(Packed);

/// Pairs without vouchers, ascending by provider and then by account, which is the trees' order.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PairTotals(Packed);

impl PairChanges {
    /// # Panics
    /// If the pair is not after the last one, or its voucher is for less than its total.
    pub fn push(&mut self, change: &PairChange) {
        self.0.push_key(change.account.0, change.provider.0);
        self.0.push_number(change.total.0);
        self.0.push_number((change.signed_total - change.total).0);
        self.0.bytes.extend_from_slice(&change.signature.0);
    }

    /// Whether to send this list and start another.
    pub fn is_full(&self) -> bool {
        self.0.bytes.len() >= FULL
    }

    pub fn is_empty(&self) -> bool {
        self.0.bytes.is_empty()
    }

    pub fn unpack(&self) -> Result<Vec<PairChange>, Malformed> {
        self.0.unpack(|(account, provider), rest| {
            let total = Amount(take_number(rest)?);
            let signed_total = total.checked_add(Amount(take_number(rest)?))?;
            let (signature, after) = rest.split_first_chunk()?;
            *rest = after;
            Some(PairChange {
                account: AccountIndex(account),
                provider: ProviderId(provider),
                total,
                signed_total,
                signature: Signature(*signature),
            })
        })
    }
}

impl PairTotals {
    /// # Panics
    /// If the pair is not after the last one.
    pub fn push(&mut self, provider: ProviderId, account: AccountIndex, total: Amount) {
        self.0.push_key(provider.0, account.0);
        self.0.push_number(total.0);
    }

    /// Whether to send this list and start another.
    pub fn is_full(&self) -> bool {
        self.0.bytes.len() >= FULL
    }

    pub fn is_empty(&self) -> bool {
        self.0.bytes.is_empty()
    }

    pub fn unpack(&self) -> Result<Vec<(ProviderId, AccountIndex, Amount)>, Malformed> {
        self.0.unpack(|(provider, account), rest| {
            Some((ProviderId(provider), AccountIndex(account), Amount(take_number(rest)?)))
        })
    }
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
struct Packed {
    bytes: Vec<u8>,
    /// The key of the last entry pushed. A list that was received is only ever unpacked.
    #[borsh(skip)]
    last: Option<(u32, u32)>,
}

impl PartialEq for Packed {
    fn eq(&self, other: &Self) -> bool {
        self.bytes == other.bytes
    }
}

impl Eq for Packed {}

impl Packed {
    fn push_key(&mut self, major: u32, minor: u32) {
        assert!(self.last < Some((major, minor)), "pairs are pushed in strictly ascending order");
        let (rise, rest) = match self.last {
            None => (major, minor),
            Some((last_major, last_minor)) if last_major == major => (0, minor - last_minor - 1),
            Some((last_major, _)) => (major - last_major, minor),
        };
        self.push_number(rise.into());
        self.push_number(rest.into());
        self.last = Some((major, minor));
    }

    fn push_number(&mut self, number: u64) {
        self.bytes.extend_from_slice(encode::u64(number, &mut encode::u64_buffer()));
    }

    /// Decodes each entry's key, and has `take_entry` decode what follows it.
    fn unpack<T>(
        &self,
        take_entry: impl Fn((u32, u32), &mut &[u8]) -> Option<T>,
    ) -> Result<Vec<T>, Malformed> {
        let mut entries = Vec::new();
        let mut rest = &self.bytes[..];
        let mut last = None;
        while !rest.is_empty() {
            let key = take_key(&mut rest, last).ok_or(Malformed)?;
            entries.push(take_entry(key, &mut rest).ok_or(Malformed)?);
            last = Some(key);
        }
        Ok(entries)
    }
}

fn take_key(bytes: &mut &[u8], last: Option<(u32, u32)>) -> Option<(u32, u32)> {
    let rise = u32::try_from(take_number(bytes)?).ok()?;
    let rest = u32::try_from(take_number(bytes)?).ok()?;
    match last {
        None => Some((rise, rest)),
        Some((major, minor)) if rise == 0 => {
            Some((major, minor.checked_add(rest)?.checked_add(1)?))
        }
        Some((major, _)) => Some((major.checked_add(rise)?, rest)),
    }
}

fn take_number(bytes: &mut &[u8]) -> Option<u64> {
    let (number, rest) = decode::u64(bytes).ok()?;
    // The library drops the bits of a tenth byte that do not fit.
    let fits = bytes.len() - rest.len() < 10 || bytes[9] == 1;
    *bytes = rest;
    fits.then_some(number)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn extreme_pairs_survive_packing() {
        let keys = [(0, 0), (0, 1), (0, u32::MAX), (1, 0), (u32::MAX, 7), (u32::MAX, u32::MAX)];
        let pairs = keys.map(|(major, minor)| {
            (ProviderId(major), AccountIndex(minor), Amount(u64::MAX - u64::from(minor)))
        });
        let mut list = PairTotals::default();
        for (provider, account, total) in pairs {
            list.push(provider, account, total);
        }
        assert_eq!(list.unpack().unwrap(), pairs);
    }

    #[test]
    fn malformed_lists_are_refused() {
        let max = [0xff, 0xff, 0xff, 0xff, 0x0f];
        let cases = [
            ("an entry is cut short", vec![0, 0]),
            ("a varint is padded", vec![0, 0, 0x80, 0]),
            ("a total has 65 bits", [&[0, 0][..], &[0xff; 9], &[2]].concat()),
            ("an account has 33 bits", vec![0, 0x80, 0x80, 0x80, 0x80, 0x10, 1]),
            ("an account wraps", [&[0][..], &max, &[1, 0, 0, 1]].concat()),
            ("a provider wraps", [&max[..], &[0, 1, 1, 0, 1]].concat()),
        ];
        for (name, bytes) in cases {
            assert_eq!(PairTotals(Packed { bytes, last: None }).unpack(), Err(Malformed), "{name}");
        }
    }
}
