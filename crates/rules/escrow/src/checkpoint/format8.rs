//! Turns the commands and chunks of a folder of `format-8` into today's.
//!
//! That release had no voids. A voucher with the default stamp makes none, so it is decided as it was then.

use std::io;

use borsh::BorshDeserialize;
use meterline_protocol::{
    AccountIndex, AccountLeaf, Amount, AttemptId, ProviderId, Signature, encode,
    hub::{Releases, Stamp},
};

use super::{
    ACCOUNTS, OUTLINE, PROVIDERS, label,
    row::{Row, malformed},
    split,
};
use crate::{Checked, Command, Payment, Tracked, voids::SavedVoids};

/// In place of an account's number of requests for a withdrawal, which that release did not count.
/// The hub cannot match the ledger's numbers, so it keeps no record of this account's releases.
pub(crate) const UNCOUNTED: u64 = u64::MAX;

#[derive(BorshDeserialize)]
enum OldChecked {
    Signed(AccountIndex, ProviderId, Amount, AttemptId, Option<Amount>, Signature),
    KeyUnknown(AccountIndex),
}

pub fn command(old: &[u8]) -> io::Result<Vec<u8>> {
    let [0, vouchers @ ..] = old else { return Ok(encode(&borsh::from_slice::<Command>(old)?)) };
    let stamp = Stamp::default();
    let convert = |old| match old {
        OldChecked::Signed(account, provider, total, attempt, price, signature) => {
            Checked::Signed(Payment { account, provider, total, attempt, price, signature, stamp })
        }
        OldChecked::KeyUnknown(account) => Checked::KeyUnknown(account),
    };
    let vouchers = Vec::try_from_slice(vouchers)?.into_iter().map(convert);
    Ok(encode(&Command::Vouchers(vouchers.collect())))
}

/// Pairs and statements, which are nearly all of a checkpoint, have the same bytes today.
pub fn is_unchanged(layer: u64) -> bool {
    layer > label(ACCOUNTS, u32::MAX)
}

pub fn chunk(old: &[u8]) -> io::Result<Vec<u8>> {
    let (section, _, body) = split(old)?;
    let uncounted = encode(&Releases { requests: UNCOUNTED, newest: Vec::new() });
    let mut new = match section {
        OUTLINE => [body, &encode(&SavedVoids::default())].concat(),
        PROVIDERS => extend_rows::<[u8; 32]>(body, &encode(&0_u64))?,
        ACCOUNTS => extend_rows::<(Tracked<AccountLeaf>, u32, [[u8; 32]; 2])>(body, &uncounted)?,
        _ => return Err(malformed("a chunk is in another section's layer")),
    };
    new.extend_from_slice(&old[body.len()..]);
    Ok(new)
}

/// Adds a last field to each numbered row.
fn extend_rows<OldRow: BorshDeserialize>(mut rows: &[u8], field: &[u8]) -> io::Result<Vec<u8>> {
    let mut new = Vec::new();
    while !rows.is_empty() {
        let start = rows;
        u32::take(&mut rows)?;
        OldRow::deserialize(&mut rows)?;
        new.extend_from_slice(&start[..start.len() - rows.len()]);
        new.extend_from_slice(field);
    }
    Ok(new)
}
