//! A command's bytes in the log. Vouchers are nearly all that replicas send and write, so they are
//! packed: about 82 bytes each, of which 72 are the signature and the attempt. Borsh has every other
//! command, and the vouchers of logs up to `format-15`.
//!
//! After the tag, each voucher begins with a [`Shape`]. Its account, provider, total and price follow,
//! each without its high zero bytes. Then come its stamp's voids if they differ from the voucher's
//! before, its attempt and its signature.

use borsh::BorshDeserialize;
use meterline_protocol::{AccountIndex, Amount, AttemptId, ProviderId, Signature, hub::Stamp};

use crate::{Checked, Command, Payment};

/// Far above the tags that Borsh gives to the variants of [`Command`].
const PACKED: u8 = 0x80;
const SHORTEST_SIGNED: usize = 77;
const LONGEST_SIGNED: usize = 106;

/// From the lowest bit up: the lengths of the account, the provider and the total, each less one, in
/// 2, 2 and 3 bits. Then the length of the price in 4 bits, which is 0 without one. Then two flags.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Shape(u16);

impl Shape {
    const IS_REPEAT: u16 = 1 << 11;
    const HAS_VOIDS: u16 = 1 << 12;
    /// A [`Checked`] follows in Borsh.
    const UNSIGNED: Self = Self(u16::MAX);

    fn of(payment: &Payment, has_voids: bool) -> Self {
        let length = |number: u64| (number | 1).ilog2() as u16 / 8;
        Self(
            length(payment.account.0.into())
                | length(payment.provider.0.into()) << 2
                | length(payment.total.0) << 4
                | payment.price.map_or(0, |price| length(price.0) + 1) << 7
                | if payment.stamp.is_repeat { Self::IS_REPEAT } else { 0 }
                | if has_voids { Self::HAS_VOIDS } else { 0 },
        )
    }

    /// Of the account, the provider, the total, the price and the voids.
    fn lengths(self) -> [usize; 5] {
        let bits = usize::from(self.0);
        let voids = if self.0 & Self::HAS_VOIDS == 0 { 0 } else { 8 };
        [(bits & 3) + 1, (bits >> 2 & 3) + 1, (bits >> 4 & 7) + 1, bits >> 7 & 15, voids]
    }
}

impl Command {
    /// The bytes of a [`Self::Vouchers`] with these vouchers.
    pub fn pack(vouchers: &[Checked]) -> Vec<u8> {
        let (mut out, mut voids) = (Vec::with_capacity(1 + LONGEST_SIGNED * vouchers.len()), 0);
        out.push(PACKED);
        for voucher in vouchers {
            if let Checked::Signed(payment) = voucher {
                put_payment(&mut out, payment, payment.stamp.voids != voids);
                voids = payment.stamp.voids;
            } else {
                let unsigned = (Shape::UNSIGNED.0, voucher);
                borsh::to_writer(&mut out, &unsigned).expect("memory takes it all");
            }
        }
        out
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let [PACKED, batch @ ..] = bytes else { return borsh::from_slice(bytes).ok() };
        let mut vouchers = Vec::with_capacity(batch.len() / SHORTEST_SIGNED);
        for_each_voucher(batch, |voucher| vouchers.push(voucher))?;
        Some(Self::Vouchers(vouchers))
    }

    /// Whether [`Self::decode`] would succeed. It copies no packed voucher.
    pub fn is_well_formed(bytes: &[u8]) -> bool {
        match bytes {
            [PACKED, batch @ ..] => for_each_voucher(batch, |_| {}).is_some(),
            _ => Self::decode(bytes).is_some(),
        }
    }
}

#[inline(always)]
fn put_payment(out: &mut Vec<u8>, payment: &Payment, has_voids: bool) {
    let Payment { account, provider, total, attempt, price, signature, stamp } = payment;
    let shape = Shape::of(payment, has_voids);
    let price = price.map_or(0, |price| price.0);
    let numbers = [account.0.into(), provider.0.into(), total.0, price, stamp.voids];
    out.extend_from_slice(&shape.0.to_le_bytes());
    for (number, length) in numbers.into_iter().zip(shape.lengths()) {
        // A copy of a fixed length is one instruction.
        out.extend_from_slice(&number.to_le_bytes());
        out.truncate(out.len() - 8 + length);
    }
    out.extend_from_slice(&attempt.0);
    out.extend_from_slice(&signature.0);
}

#[inline(always)]
fn for_each_voucher(mut bytes: &[u8], mut visit: impl FnMut(Checked)) -> Option<()> {
    let mut voids = 0;
    while !bytes.is_empty() {
        match Shape(u16::from_le_bytes(take(&mut bytes)?)) {
            Shape::UNSIGNED => visit(Checked::deserialize(&mut bytes).ok()?),
            shape => visit(Checked::Signed(take_payment(&mut bytes, shape, &mut voids)?)),
        }
    }
    Some(())
}

#[inline(always)]
fn take_payment(bytes: &mut &[u8], shape: Shape, voids: &mut u64) -> Option<Payment> {
    let [account, provider, total, price, new_voids] = shape.lengths();
    if price > 8 || shape.0 >= Shape::HAS_VOIDS << 1 {
        return None;
    }
    // The attempt follows, so there are always eight bytes to read.
    let mut number = |length: usize| {
        let word = u64::from_le_bytes(*bytes.first_chunk()?);
        *bytes = bytes.get(length..)?;
        Some(word & u64::MAX >> (64 - 8 * length))
    };
    let (account, provider, total) = (number(account)?, number(provider)?, number(total)?);
    let price = if price == 0 { None } else { Some(Amount(number(price)?)) };
    if new_voids > 0 {
        *voids = number(new_voids)?;
    }
    Some(Payment {
        account: AccountIndex(account as u32),
        provider: ProviderId(provider as u32),
        total: Amount(total),
        price,
        stamp: Stamp { voids: *voids, is_repeat: shape.0 & Shape::IS_REPEAT != 0 },
        attempt: AttemptId(take(bytes)?),
        signature: Signature(take(bytes)?),
    })
}

fn take<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    bytes.split_off(..N)?.try_into().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn payment(account: u64, provider: u64, total: u64, price: Option<u64>, voids: u64) -> Payment {
        Payment {
            account: AccountIndex(account as u32),
            provider: ProviderId(provider as u32),
            total: Amount(total),
            attempt: AttemptId([0xfe; 8]),
            price: price.map(Amount),
            signature: Signature([0xfd; 64]),
            stamp: Stamp { voids, is_repeat: total % 2 == 1 },
        }
    }

    #[test]
    fn numbers_of_every_length_come_back_as_they_were() {
        let edges = (0..64).step_by(8).flat_map(|bits| [(1 << bits) - 1, 1 << bits]);
        let edges = Vec::from_iter(edges.chain([u64::MAX]));
        let mut vouchers = Vec::new();
        for (&one, &other) in edges.iter().flat_map(|one| edges.iter().map(move |it| (one, it))) {
            let unpriced = payment(other, one, other, None, one);
            vouchers.extend([
                Checked::Signed(payment(one, other, one, Some(other), other)),
                Checked::KeyUnknown(unpriced.account),
                Checked::Signed(unpriced),
                Checked::KeyUnknownRepeat((&unpriced).into()),
                Checked::Signed(payment(one, one, other, Some(one), one)),
            ]);
        }
        for vouchers in [vouchers, Vec::new()] {
            let command = Command::Vouchers(vouchers.clone());
            assert_eq!(Command::decode(&Command::pack(&vouchers)).as_ref(), Some(&command));
            assert_eq!(Command::decode(&borsh::to_vec(&command).unwrap()), Some(command));
        }
    }

    #[test]
    fn a_usual_voucher_takes_82_bytes() {
        let most = u64::MAX;
        for (payment, bytes) in [
            (payment(0, 0, 0, None, 0), SHORTEST_SIGNED),
            (payment(100_000, 200, 60_000, Some(1500), 0), 82),
            (payment(most, most, most, Some(most), most), LONGEST_SIGNED),
        ] {
            assert_eq!(Command::pack(&[Checked::Signed(payment)]).len(), 1 + bytes);
        }
    }

    #[test]
    fn whatever_is_well_formed_decodes_whatever_byte_is_changed_cut_or_added() {
        let [first, last] = [payment(1, 2, 3, None, 6), payment(1, 300, 4, Some(8), 6)];
        let vouchers = [
            Checked::Signed(first),
            Checked::KeyUnknown(AccountIndex(7)),
            Checked::KeyUnknownRepeat((&first).into()),
            Checked::Signed(last),
        ];
        let decodes = |bytes: &[u8]| {
            assert_eq!(Command::is_well_formed(bytes), Command::decode(bytes).is_some());
            Command::is_well_formed(bytes)
        };
        let bytes = Command::pack(&vouchers);
        assert!(!decodes(&[&bytes[..], &[0]].concat()));
        let whole = Vec::from_iter((0..4).map(|count| Command::pack(&vouchers[..count]).len()));
        for place in 0..bytes.len() {
            assert_eq!(decodes(&bytes[..place]), whole.contains(&place));
            for byte in 0..=255 {
                decodes(&[&bytes[..place], &[byte], &bytes[place + 1..]].concat());
            }
        }
    }
}
