//! Reads a command's bytes. Every replica reads each voucher twice, so a signed one is cut from
//! the slice here, several times faster than through Borsh's reader. Borsh reads everything else.

use borsh::BorshDeserialize;
use meterline_protocol::{AccountIndex, Amount, AttemptId, ProviderId, Signature, hub::Stamp};

use crate::{Checked, Command, Payment};

/// The tags of [`Command::Vouchers`] and [`Checked::Signed`].
const VOUCHERS: u8 = 10;
const SIGNED: u8 = 0;
/// The length of a signed voucher with no price.
const SHORTEST_SIGNED: usize = 99;

impl Command {
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let [VOUCHERS, batch @ ..] = bytes else { return borsh::from_slice(bytes).ok() };
        let mut vouchers = Vec::with_capacity(batch.len() / SHORTEST_SIGNED);
        for_each_voucher(batch, |voucher| vouchers.push(voucher))?;
        Some(Self::Vouchers(vouchers))
    }

    /// Whether [`Self::decode`] would succeed. It copies no voucher.
    pub fn is_well_formed(bytes: &[u8]) -> bool {
        match bytes {
            [VOUCHERS, batch @ ..] => for_each_voucher(batch, |_| {}).is_some(),
            _ => Self::decode(bytes).is_some(),
        }
    }
}

fn for_each_voucher(mut bytes: &[u8], mut visit: impl FnMut(Checked)) -> Option<()> {
    for _ in 0..u32::from_le_bytes(take(&mut bytes)?) {
        if let [SIGNED, rest @ ..] = bytes {
            bytes = rest;
            visit(Checked::Signed(take_payment(&mut bytes)?));
        } else {
            visit(Checked::deserialize(&mut bytes).ok()?);
        }
    }
    bytes.is_empty().then_some(())
}

#[inline(always)]
fn take_payment(bytes: &mut &[u8]) -> Option<Payment> {
    let amount = |bytes: &mut &[u8]| take(bytes).map(u64::from_le_bytes).map(Amount);
    Some(Payment {
        account: AccountIndex(u32::from_le_bytes(take(bytes)?)),
        provider: ProviderId(u32::from_le_bytes(take(bytes)?)),
        total: amount(bytes)?,
        attempt: AttemptId(take(bytes)?),
        price: if take_flag(bytes)? { Some(amount(bytes)?) } else { None },
        signature: Signature(take(bytes)?),
        stamp: Stamp { voids: u64::from_le_bytes(take(bytes)?), is_repeat: take_flag(bytes)? },
    })
}

fn take_flag(bytes: &mut &[u8]) -> Option<bool> {
    let [flag] = take(bytes)?;
    (flag <= 1).then_some(flag == 1)
}

fn take<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    bytes.split_off(..N)?.try_into().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_agrees_with_borsh_whatever_byte_is_changed_cut_or_added() {
        let payment = Payment {
            account: AccountIndex(1),
            provider: ProviderId(2),
            total: Amount(3),
            attempt: 4.into(),
            price: None,
            signature: Signature([5; 64]),
            stamp: Stamp { voids: 6, is_repeat: true },
        };
        let vouchers = Command::Vouchers(vec![
            Checked::Signed(payment),
            Checked::KeyUnknown(AccountIndex(7)),
            Checked::KeyUnknownRepeat((&payment).into()),
            Checked::Signed(Payment { price: Some(Amount(8)), ..payment }),
        ]);
        let check = |bytes: &[u8]| {
            let expected = borsh::from_slice::<Command>(bytes).ok();
            assert_eq!(Command::is_well_formed(bytes), expected.is_some());
            assert_eq!(Command::decode(bytes), expected);
        };
        for command in [vouchers, Command::Vouchers(Vec::new()), Command::Drain] {
            let bytes = borsh::to_vec(&command).unwrap();
            check(&[&bytes[..], &[0]].concat());
            for place in 0..bytes.len() {
                check(&bytes[..place]);
                (0..=255)
                    .for_each(|it| check(&[&bytes[..place], &[it], &bytes[place + 1..]].concat()));
            }
        }
        assert_eq!(borsh::object_length(&Checked::Signed(payment)).unwrap(), SHORTEST_SIGNED);
    }
}
