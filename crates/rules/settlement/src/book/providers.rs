//! Providers: each has a hot key with which it works, and a cold payee key that is paid (S9).

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{
    ProviderId, PublicKey,
    feed::Event,
    ledger::{Effect, Failure, Outcome, StorePosition},
};

use super::Book;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Provider {
    pub key: PublicKey,
    pub payee: PublicKey,
    pub store: Option<u64>,
    pub last_store: Option<StorePosition>,
}

impl Book {
    pub(super) fn register_provider(&mut self, key: PublicKey, payee: PublicKey) -> Outcome {
        self.check_unused(&key, None)?;
        self.charge_registration(key)?;
        Ok(Effect::ProviderRegistered { provider: self.add_provider(key, payee) })
    }

    pub(super) fn add_provider(&mut self, key: PublicKey, payee: PublicKey) -> ProviderId {
        let provider = ProviderId(self.provider_count());
        self.providers.insert(provider, Provider { key, payee, store: None, last_store: None });
        self.provider_ids.insert(key, provider);
        self.feed.tell(None, self.head.now, Event::ProviderRegistered { provider, key });
        provider
    }

    /// Whoever holds the old key must not make it another provider's, or a gateway that still lists
    /// that key would sell for a stranger's payee.
    pub(super) fn replace_provider_key(
        &mut self,
        sender: PublicKey,
        provider: ProviderId,
        key: PublicKey,
    ) -> Outcome {
        let old = self.known_provider(provider)?.key;
        let effect = self.swap_provider_key(sender, provider, key)?;
        self.replaced_keys.insert(old, provider);
        Ok(effect)
    }

    /// Changes a hot key. Vouchers name the provider's id and not its key, so no pair changes.
    pub(super) fn swap_provider_key(
        &mut self,
        sender: PublicKey,
        provider: ProviderId,
        key: PublicKey,
    ) -> Outcome {
        let old = self.known_provider(provider)?;
        if old.payee != sender {
            return Err(Failure::NotPayee);
        }
        self.check_unused(&key, Some(provider))?;
        // Every hub must process the event, as it must a registration, so it costs as much.
        self.charge_registration(sender)?;
        self.provider_ids.remove(&old.key);
        self.provider_ids.insert(key, provider);
        self.providers[&provider].key = key;
        self.feed.tell(None, self.head.now, Event::ProviderKeyReplaced { provider, key });
        Ok(Effect::ProviderKeyReplaced { provider })
    }

    /// A compare-and-set, so that only one of several stores that start together is named.
    pub(super) fn name_store(&mut self, sender: PublicKey, store: Option<u64>) -> Outcome {
        let &provider = self.provider_ids.get(&sender).ok_or(Failure::UnknownProvider)?;
        let named = self.known_provider(provider)?.store;
        if named.is_some() && store.is_some() && named != store {
            return Err(Failure::OtherStore);
        }
        let record = &mut self.providers[&provider];
        record.store = store;
        if let Some(store) = store
            && record.last_store.is_none_or(|last| last.store != store)
        {
            record.last_store = Some(StorePosition { store, generation: 0, records: 0 });
        }
        Ok(Effect::StoreNamed { provider })
    }

    pub(super) fn advance_store(&mut self, sender: PublicKey, position: StorePosition) -> Outcome {
        let &provider = self.provider_ids.get(&sender).ok_or(Failure::UnknownProvider)?;
        if self.known_provider(provider)?.store != Some(position.store) {
            return Err(Failure::OtherStore);
        }
        let last = &mut self.providers[&provider].last_store;
        *last = Some(position).max(*last);
        Ok(Effect::StoreNamed { provider })
    }

    /// Fails if `key` is some provider's hot key, or was replaced at another than `taker`.
    pub(crate) fn check_unused(
        &self,
        key: &PublicKey,
        taker: Option<ProviderId>,
    ) -> Result<(), Failure> {
        if let Some(&provider) = self.provider_ids.get(key) {
            return Err(Failure::AlreadyProvider { provider });
        }
        match self.replaced_keys.get(key) {
            Some(&provider) if Some(provider) != taker => Err(Failure::ReplacedKey { provider }),
            _ => Ok(()),
        }
    }

    pub(super) fn known_provider(&self, id: ProviderId) -> Result<Provider, Failure> {
        self.providers.get(&id).copied().ok_or(Failure::UnknownProvider)
    }
}
