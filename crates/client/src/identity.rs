//! Whom a connection speaks for.

use std::{collections::BTreeMap, sync::Arc};

use meterline_protocol::{Delegation, LedgerId, ProviderId, SecretKey, hub::Party};
use parking_lot::RwLock;

/// A party, and the key that proves it. Clones share the providers that are added later, and any new key.
#[derive(Clone, Debug)]
pub struct Identity {
    pub party: Party,
    key: Option<Arc<RwLock<SecretKey>>>,
    /// The further providers whose vouchers its connections may submit.
    delegations: Arc<RwLock<BTreeMap<ProviderId, Delegation>>>,
}

impl Identity {
    pub fn anyone() -> Self {
        Self { party: Party::Anyone, key: None, delegations: Arc::default() }
    }

    pub fn new(party: Party, key: SecretKey) -> Self {
        Self { party, key: Some(Arc::new(key.into())), delegations: Arc::default() }
    }

    pub fn key(&self) -> Option<SecretKey> {
        Some(self.key.as_ref()?.read().clone())
    }

    /// Connections that are made from now on use this key.
    pub(crate) fn replace_key(&self, new: SecretKey) {
        if let Some(key) = &self.key {
            *key.write() = new;
        }
    }

    /// Lets this identity's links submit the vouchers of another provider, whose hot key is `key`.
    /// A link sends the delegation just before that provider's first voucher on each connection.
    ///
    /// # Panics
    /// If this identity has no key.
    pub fn add_provider(&self, ledger: LedgerId, provider: ProviderId, key: &SecretKey) {
        let ours = self.key().expect("only a provider's identity can carry other providers");
        let delegation = Delegation::sign(key, ledger, provider, ours.public());
        self.delegations.write().insert(provider, delegation);
    }

    pub(crate) fn delegation(&self, provider: ProviderId) -> Option<Delegation> {
        self.delegations.read().get(&provider).copied()
    }
}
