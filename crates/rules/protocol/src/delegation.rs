//! Which providers' vouchers a connection may submit.
//!
//! A voucher buys work only for whoever submits it first. So a server takes it only from its own
//! provider, or else anyone who saw a voucher could make its payer pay for nothing. A connection
//! proves one provider's key by TLS, and any further provider's by a [`Delegation`].

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Domain, LedgerId, ProviderId, PublicKey, SecretKey, Signature, encode_array, hub::Goodbye,
};

/// A provider's signed statement that the holder of a TLS key may submit its vouchers.
///
/// It is good until the provider's hot key is replaced. So delegate only to a key that is guarded
/// as well as the hot key is, such as another provider's key in the same process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Delegation {
    pub provider: ProviderId,
    pub signature: Signature,
}

impl Delegation {
    pub fn sign(key: &SecretKey, ledger: LedgerId, provider: ProviderId, to: PublicKey) -> Self {
        Self { provider, signature: key.sign(&Self::message(ledger, provider, to)) }
    }

    pub fn message(ledger: LedgerId, provider: ProviderId, to: PublicKey) -> [u8; 49] {
        encode_array(&(Domain::Delegation.prefix(), ledger, provider, to))
    }
}

/// The providers that one connection has proved, each with the key that it proved.
///
/// The server passes in each provider's current key, so a key that the ledger has replaced stops
/// working on connections that are already open (S9).
pub struct ProvenProviders {
    ledger: LedgerId,
    connection_key: PublicKey,
    delegated: BTreeMap<ProviderId, PublicKey>,
}

impl ProvenProviders {
    pub fn new(ledger: LedgerId, connection_key: PublicKey) -> Self {
        Self { ledger, connection_key, delegated: BTreeMap::new() }
    }

    pub fn delegated(&self) -> impl Iterator<Item = ProviderId> {
        self.delegated.keys().copied()
    }

    /// About how many bytes of memory the delegations take.
    pub fn bytes(&self) -> usize {
        2 * self.delegated.len() * size_of::<(ProviderId, PublicKey)>()
    }

    /// Adds the delegation's provider, if its `current_key` signed the delegation.
    pub fn add(
        &mut self,
        delegation: &Delegation,
        current_key: Option<PublicKey>,
    ) -> Result<(), Goodbye> {
        let provider = delegation.provider;
        if self.check(provider, current_key).is_ok() {
            return Ok(());
        }
        let key = current_key.ok_or(Goodbye::UnknownParty)?;
        let message = Delegation::message(self.ledger, provider, self.connection_key);
        if !key.verifies(&message, &delegation.signature) {
            return Err(Goodbye::NotYours { provider });
        }
        self.delegated.insert(provider, key);
        Ok(())
    }

    /// Checks that the connection may act for `provider`, whose hot key is now `current_key`.
    pub fn check(
        &self,
        provider: ProviderId,
        current_key: Option<PublicKey>,
    ) -> Result<(), Goodbye> {
        match current_key {
            Some(key) if key == self.connection_key => Ok(()),
            Some(key) if self.delegated.get(&provider) == Some(&key) => Ok(()),
            _ => Err(Goodbye::NotYours { provider }),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_providers_current_key_delegates_and_only_to_this_connection() {
        let [ours, theirs, stranger] = [1, 2, 3].map(|seed| SecretKey::from_seed([seed; 32]));
        let ledger = LedgerId([1; 8]);
        let provider = ProviderId(7);
        let sign =
            |key, ledger, to: &SecretKey| Delegation::sign(key, ledger, provider, to.public());
        let for_another = Delegation::sign(&theirs, ledger, ProviderId(8), ours.public());
        for (name, delegation, is_accepted) in [
            ("sound", sign(&theirs, ledger, &ours), true),
            ("by another key", sign(&stranger, ledger, &ours), false),
            ("to another connection", sign(&theirs, ledger, &stranger), false),
            ("on another ledger", sign(&theirs, LedgerId([2; 8]), &ours), false),
            ("for another provider", Delegation { provider, ..for_another }, false),
        ] {
            let mut proven = ProvenProviders::new(ledger, ours.public());
            let key = Some(theirs.public());
            assert!(proven.check(provider, key).is_err(), "{name}");
            assert_eq!(proven.add(&delegation, key).is_ok(), is_accepted, "{name}");
            assert_eq!(proven.check(provider, key).is_ok(), is_accepted, "{name}");
            let replaced = Some(stranger.public());
            assert!(proven.check(provider, replaced).is_err(), "{name}");
        }
    }
}
