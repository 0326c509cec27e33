//! Reading the book.

use meterline_protocol::{
    AccountId, Amount, Epoch, HubId, LedgerId, ProviderId, PublicKey,
    feed::{Cursor, Page},
    ledger::{AccountInfo, HubInfo, PostedRoot, ProviderInfo, Terms},
};

use super::{Account, Book};

impl Book {
    pub fn ledger(&self) -> LedgerId {
        self.head.ledger
    }

    pub fn terms(&self) -> Terms {
        self.head.terms
    }

    /// The fees of all demands.
    pub fn burned(&self) -> Amount {
        self.head.burned
    }

    pub fn balance(&self, key: &PublicKey) -> Amount {
        self.balances.get(key).copied().unwrap_or_default()
    }

    pub fn hub(&self, id: HubId) -> Option<HubInfo> {
        self.hubs.get(&id).map(|hub| HubInfo {
            id,
            key: hub.key,
            addresses: hub.addresses.clone(),
            bond: hub.bond,
            deposited: self.deposited_by(id, self.head.now),
            pool: hub.pool,
            accounts: hub.accounts,
            newest: self.root(id, hub.newest),
            newest_final: self.root(id, hub.newest_final),
            frozen: hub.frozen.map(|frozen| frozen.height),
        })
    }

    pub fn hubs(&self) -> Vec<HubInfo> {
        self.hubs.keys().filter_map(|&id| self.hub(id)).collect()
    }

    pub fn root(&self, hub: HubId, epoch: Epoch) -> Option<PostedRoot> {
        self.roots.get(&(hub, epoch)).copied()
    }

    pub fn account(&self, id: AccountId) -> Option<AccountInfo> {
        let &Account { owner, signer, told, withdrawn } = self.accounts.get(&id)?;
        Some(AccountInfo { id, owner, signer, deposited: told.deposited, withdrawn })
    }

    pub fn account_of(&self, owner: &PublicKey) -> Option<AccountInfo> {
        self.account(*self.owners.get(owner)?)
    }

    pub fn provider(&self, id: ProviderId) -> Option<ProviderInfo> {
        let paid = self.paid.range((id, HubId(0))..=(id, HubId(u16::MAX)));
        let paid = paid.map(|(&(_, hub), &amount)| (hub, amount)).collect();
        Some(ProviderInfo { id, key: self.providers.get(&id)?.key, paid })
    }

    pub fn provider_of(&self, key: &PublicKey) -> Option<ProviderInfo> {
        self.provider(*self.provider_ids.get(key)?)
    }

    pub fn provider_count(&self) -> u32 {
        self.providers.len() as u32
    }

    /// The hub's next events, in finished blocks.
    pub fn feed(&self, hub: HubId, from: Cursor) -> Option<Page> {
        self.hubs.contains_key(&hub).then(|| self.feed.page(hub, from, self.head.now))
    }
}
