//! The bytes of Solana's transactions.

use meterline_protocol::{SecretKey, Signature, encode};
use meterline_solana_layout::{AccountMeta, Call, HEAP_BYTES};

use super::address_of;

const VERSION_0: u8 = 0x80;
const VERSION_1: u8 = 0x81;
/// Two bits for the priority fee, and one for each of the three limits. Each stands for four bytes.
const SETTINGS: u32 = 0b1_1111;
/// The most that Solana allows of each. In version 1 the fee depends on neither.
const COMPUTE_UNITS: u32 = 1_400_000;
const LOADED_BYTES: u32 = 64 << 20;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Signed {
    /// The payer's, by which Solana knows the transaction.
    pub signature: Signature,
    pub bytes: Vec<u8>,
}

/// Makes a transaction of version 1, which the first key pays for. The same arguments give the same
/// bytes. It panics unless `keys` has every signer's.
pub fn sign(calls: &[Call], keys: &[&SecretKey], blockhash: [u8; 32]) -> Signed {
    sign_bidding(calls, keys, blockhash, 0)
}

/// As [`sign`], with a priority fee in lamports.
pub fn sign_bidding(calls: &[Call], keys: &[&SecretKey], blockhash: [u8; 32], bid: u64) -> Signed {
    let payer = AccountMeta { address: address_of(keys[0]), is_signer: true, is_writable: true };
    let mut all = vec![payer];
    for call in calls {
        let program = AccountMeta { address: call.program, is_signer: false, is_writable: false };
        for &account in call.accounts.iter().chain([&program]) {
            match all.iter_mut().find(|known| known.address == account.address) {
                Some(known) => {
                    known.is_signer |= account.is_signer;
                    known.is_writable |= account.is_writable;
                }
                None => all.push(account),
            }
        }
    }
    all.sort_by_key(|account| (!account.is_signer, !account.is_writable));
    let (signers, others) = all.split_at(all.partition_point(|account| account.is_signer));
    let read_only = |list: &[AccountMeta]| list.iter().filter(|it| !it.is_writable).count() as u8;
    let index = |address| all.iter().position(|it| it.address == address).expect("listed") as u8;

    let mut bytes = vec![VERSION_1, signers.len() as u8, read_only(signers), read_only(others)];
    bytes.extend(encode(&(SETTINGS, blockhash, calls.len() as u8, all.len() as u8)));
    bytes.extend(all.iter().flat_map(|account| account.address.0));
    bytes.extend(encode(&(bid, COMPUTE_UNITS, LOADED_BYTES, HEAP_BYTES)));
    for Call { program, accounts, data } in calls {
        bytes.extend(encode(&(index(*program), accounts.len() as u8, data.len() as u16)));
    }
    for call in calls {
        bytes.extend(call.accounts.iter().map(|account| index(account.address)));
        bytes.extend(&call.data);
    }
    let signatures = Vec::from_iter(signers.iter().map(|signer| {
        let key = keys.iter().find(|key| address_of(key) == signer.address);
        key.expect("every signer's key is given").sign(&bytes)
    }));
    bytes.extend(signatures.iter().flat_map(|signature| signature.0));
    Signed { signature: signatures[0], bytes }
}

/// The data of a transaction's last instruction. Other carriers may use any version.
pub fn last_instruction(transaction: &[u8]) -> Option<&[u8]> {
    let mut rest = Reader(transaction);
    if *transaction.first()? == VERSION_1 { rest.version_1() } else { rest.before_version_1() }
}

struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    fn version_1(&mut self) -> Option<&'a [u8]> {
        let header = self.take(42)?;
        let settings: u32 = header[4..8].iter().map(|byte| byte.count_ones()).sum();
        let (calls, addresses) = (usize::from(header[40]), usize::from(header[41]));
        self.take(32 * addresses + 4 * settings as usize)?;
        let mut data = None;
        for &[_, accounts, low, high] in self.take(4 * calls)?.as_chunks().0 {
            self.take(accounts.into())?;
            data = Some(self.take(u16::from_le_bytes([low, high]).into())?);
        }
        data
    }

    fn before_version_1(&mut self) -> Option<&'a [u8]> {
        let _signatures = self.list(64)?;
        let _header = self.take(3 + usize::from(*self.0.first()? == VERSION_0))?;
        let (_addresses, _blockhash) = (self.list(32)?, self.take(32)?);
        let mut data = None;
        for _ in 0..self.length()? {
            let (_program, _accounts) = (self.take(1)?, self.list(1)?);
            data = Some(self.list(1)?);
        }
        data
    }

    fn take(&mut self, count: usize) -> Option<&'a [u8]> {
        self.0.split_off(..count)
    }

    fn list(&mut self, width: usize) -> Option<&'a [u8]> {
        let length = self.length()?;
        self.take(length * width)
    }

    /// Up to three bytes of seven bits each, the lowest first.
    fn length(&mut self) -> Option<usize> {
        let last = self.0.iter().take(3).position(|byte| byte & 0x80 == 0)?;
        let bytes = self.take(last + 1)?.iter().rev();
        Some(bytes.fold(0, |length, byte| length << 7 | usize::from(byte & 0x7f)))
    }
}

#[cfg(test)]
mod tests {
    use meterline_protocol::Amount;
    use meterline_solana_layout::Address;

    use super::*;

    #[test]
    fn the_last_instruction_is_found_in_every_version_and_in_no_part_of_one() {
        let key = SecretKey::from_seed([1; 32]);
        let (program, from) = (Address([2; 32]), Address([3; 32]));
        let fund = |units| Call::fund(program, address_of(&key), from, key.public(), Amount(units));
        assert_eq!(sign(&[fund(1)], &[&key], [0; 32]).bytes.len(), fund(1).transaction_bytes());
        let signed = sign(&[fund(1), fund(2)], &[&key], [0; 32]).bytes;
        let message = signed[..signed.len() - 64].to_vec();

        let older = |version: &[u8]| {
            let calls: &[u8] = &[2, 1, 0, 1, 5, 1, 1, 0, 0xac, 2];
            let parts: [&[u8]; _] =
                [&[1], &[9; 64], version, &[1, 0, 1, 2], &[8; 96], calls, &[7; 300]];
            (parts.concat(), vec![7; 300])
        };
        for (bytes, data) in [(message, fund(2).data), older(&[]), older(&[VERSION_0])] {
            assert_eq!(last_instruction(&bytes), Some(&data[..]));
            assert!((0..bytes.len()).all(|end| last_instruction(&bytes[..end]).is_none()));
        }
    }
}
