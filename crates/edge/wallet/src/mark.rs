//! Signs vouchers so that their books can recognise them later.
//!
//! A provider shows each pair's newest voucher. If that is above what the books have, it is either
//! another wallet's, or the books are an old copy. A voucher has no field to tell which. But Ed25519
//! lets a signer choose the secret from which its nonces come, and here that depends on the books' mark.

use ed25519_dalek::{
    VerifyingKey,
    hazmat::{ExpandedSecretKey, raw_sign},
};
use meterline_protocol::{LedgerId, SecretKey, Signature, Voucher};
use sha2::{Digest, Sha256, Sha512};

pub struct MarkedSigner {
    secret: ExpandedSecretKey,
    public: VerifyingKey,
}

impl MarkedSigner {
    pub fn new(signer: &SecretKey, mark: [u8; 32]) -> Self {
        let mut secret = ExpandedSecretKey::from(signer.expose_seed());
        secret.hash_prefix = Sha256::digest([secret.hash_prefix, mark].as_flattened()).into();
        Self { public: VerifyingKey::from(&secret), secret }
    }

    /// The same voucher, with this signer's signature in place of its own.
    pub fn sign(&self, voucher: Voucher, ledger: LedgerId) -> Voucher {
        let message = Voucher::message(ledger, voucher.account, voucher.provider, voucher.total);
        let signature = raw_sign::<Sha512>(&self.secret, &message, &self.public);
        Voucher { signature: Signature(signature.to_bytes()), ..voucher }
    }
}
