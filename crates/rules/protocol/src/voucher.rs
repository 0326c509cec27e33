//! A payer's signed running total, and the form in which a provider hands it to a hub.

use borsh::{BorshDeserialize, BorshSerialize, io};
use serde::{Deserialize, Serialize};

use crate::{
    AccountId, AccountIndex, Amount, AttemptId, Domain, HubId, LedgerId, ProviderId, PublicKey,
    SecretKey, Signature, field,
};

/// "This account has paid this provider `total` in all, ever."
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Voucher {
    pub account: AccountId,
    pub provider: ProviderId,
    pub total: Amount,
    pub signature: Signature,
}

impl Voucher {
    /// What the account's signer signs. Short enough that a check hashes one SHA-512 block.
    #[inline]
    pub fn message(
        ledger: LedgerId,
        account: AccountId,
        provider: ProviderId,
        total: Amount,
    ) -> [u8; 31] {
        crate::encode_array(&(Domain::Voucher.prefix(), ledger, account, provider, total))
    }

    pub fn sign(
        signer: &SecretKey,
        ledger: LedgerId,
        account: AccountId,
        provider: ProviderId,
        total: Amount,
    ) -> Self {
        let signature = signer.sign(&Self::message(ledger, account, provider, total));
        Self { account, provider, total, signature }
    }

    pub fn is_signed_by(&self, signer: &PublicKey, ledger: LedgerId) -> bool {
        let message = Self::message(ledger, self.account, self.provider, self.total);
        signer.verifies(&message, &self.signature)
    }
}

/// One try at turning a voucher into a receipt. A retry sends the same bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(Serialize, Deserialize)]
pub struct Submission {
    pub voucher: Voucher,
    pub attempt: AttemptId,
    /// If given, the voucher is accepted only as a step of exactly this size (R5).
    pub price: Option<Amount>,
}

/// The bytes that precede the price. They are moved as one record, since a submission passes four
/// coders on its way, and field by field those wait for each other's stores.
const FIXED_BYTES: usize = 90;

impl BorshSerialize for Submission {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Voucher { account, provider, total, signature } = &self.voucher;
        let mut bytes = [0; FIXED_BYTES];
        bytes[..2].copy_from_slice(&account.hub.0.to_le_bytes());
        bytes[2..6].copy_from_slice(&account.index.0.to_le_bytes());
        bytes[6..10].copy_from_slice(&provider.0.to_le_bytes());
        bytes[10..18].copy_from_slice(&total.0.to_le_bytes());
        bytes[18..82].copy_from_slice(&signature.0);
        bytes[82..].copy_from_slice(&self.attempt.0);
        writer.write_all(&bytes)?;
        BorshSerialize::serialize(&self.price.map(|price| price.0), writer)
    }
}

impl BorshDeserialize for Submission {
    #[inline]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let bytes = <[u8; FIXED_BYTES]>::deserialize_reader(reader)?;
        let account = AccountId {
            hub: HubId(u16::from_le_bytes(field(&bytes, 0))),
            index: AccountIndex(u32::from_le_bytes(field(&bytes, 2))),
        };
        let voucher = Voucher {
            account,
            provider: ProviderId(u32::from_le_bytes(field(&bytes, 6))),
            total: Amount(u64::from_le_bytes(field(&bytes, 10))),
            signature: Signature(field(&bytes, 18)),
        };
        let price = Option::deserialize_reader(reader)?.map(Amount);
        Ok(Self { voucher, attempt: AttemptId(field(&bytes, 82)), price })
    }
}
