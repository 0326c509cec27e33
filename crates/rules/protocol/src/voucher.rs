//! A payer's signed running total, and the form in which a provider hands it to a hub.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    AccountId, Amount, AttemptId, Domain, LedgerId, ProviderId, PublicKey, SecretKey, Signature,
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
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Submission {
    pub voucher: Voucher,
    pub attempt: AttemptId,
    /// If given, the voucher is accepted only as a step of exactly this size (R5).
    pub price: Option<Amount>,
}
