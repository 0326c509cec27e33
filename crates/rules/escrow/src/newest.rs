//! Reads of a pair's newest voucher.

use std::io;

use meterline_protocol::{
    AccountId, AccountIndex, Amount, HubId, ProviderId, Signature, Voucher, hub::Step,
};

use crate::{
    Escrow, SealedPair,
    checkpoint::signatures::Signatures,
    pairs::{Kept, Packed},
};

const LOOKED_UP_TOGETHER: usize = 64;

/// A pair's newest statement at one instant. It stays readable, whatever becomes of the pair.
pub struct Newest {
    number: u32,
    statement: Packed,
    signature: Kept,
    saved: Signatures,
}

impl Newest {
    /// Whether [`Self::read`] waits for the disk.
    pub fn is_on_disk(&self) -> bool {
        matches!(self.signature, Kept::OnDisk(_))
    }

    /// The voucher, and the rest of its statement.
    pub fn read(&self, hub: HubId) -> io::Result<(Voucher, Step)> {
        let signature = match self.signature {
            Kept::InMemory(signature) => signature,
            Kept::OnDisk(stamp) => self.saved.read(self.number, stamp)?,
        };
        let Packed { account: index, provider, total, step } = self.statement;
        Ok((Voucher { account: AccountId { hub, index }, provider, total, signature }, step))
    }
}

impl Escrow {
    pub fn newest(&self, account: AccountIndex, provider: ProviderId) -> Option<Newest> {
        let number = self.accounts.get(account.0)?.pairs.verified_row_of(provider)?;
        let (statement, signature) = self.pairs.read(number);
        let is_its_row = (statement.account, statement.provider) == (account, provider);
        assert!(is_its_row, "an index leads to another pair: check this replica's memory");
        Some(Newest { number, statement, signature, saved: self.signatures.clone() })
    }

    /// The total and the signature of each pair's newest voucher, or `None` if a pair is unknown or
    /// idle. No pair that the newest seal changed is idle.
    ///
    /// A payment overwrites its pair's voucher, so the total may be above the sealed one. That is
    /// enough for a validator (S2). The lookup goes one level at a time, so that the cache misses
    /// of different pairs overlap.
    pub fn newest_vouchers(&self, pairs: &[SealedPair]) -> Option<Vec<(Amount, Signature)>> {
        let mut vouchers = Vec::with_capacity(pairs.len());
        for pairs in pairs.chunks(LOOKED_UP_TOGETHER) {
            let mut rows = [0; LOOKED_UP_TOGETHER];
            let rows = &mut rows[..pairs.len()];
            for (row, &(index, provider, _)) in rows.iter_mut().zip(pairs) {
                *row = self.accounts.get(index.0)?.row_of(provider)?;
                self.pairs.warm_entry(*row);
            }
            rows.iter().for_each(|row| self.pairs.warm_row(*row));
            for row in rows {
                let pair = self.pairs.unpacked(*row)?;
                vouchers.push((pair.total.now(), pair.signature));
            }
        }
        Some(vouchers)
    }
}
