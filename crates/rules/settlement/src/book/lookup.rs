//! Reading the book.

use std::ops::Bound;

use meterline_protocol::{
    AccountId, Amount, Epoch, HubId, LedgerId, ProviderId, PublicKey,
    feed::{Cursor, Page},
    ledger::{
        AccountInfo, HubInfo, PendingReplacement, PostedRoot, ProviderInfo, Terms, ValidatorInfo,
    },
};

use super::{Book, Provider, hubs::Committee};

impl Book {
    pub fn ledger(&self) -> LedgerId {
        self.head.ledger
    }

    pub fn terms(&self) -> Terms {
        self.head.terms
    }

    /// All the fees that were ever burned.
    pub fn burned(&self) -> Amount {
        self.head.burned
    }

    pub fn balance(&self, key: &PublicKey) -> Amount {
        self.balances.get(key).copied().unwrap_or_default()
    }

    pub fn hub(&self, id: HubId) -> Option<HubInfo> {
        let hub = self.hubs.get(&id)?;
        let Committee { validators, quorum, pending, replacements } = &hub.committee;
        Some(HubInfo {
            id,
            key: hub.key,
            owner: hub.owner,
            addresses: hub.addresses.clone(),
            relays: hub.relays.clone(),
            validators: validators.iter().map(|key| self.validators[key].clone()).collect(),
            quorum: *quorum,
            replacements: *replacements,
            pending_replacement: pending.map(|notice| PendingReplacement {
                old: notice.old,
                new: self.validators[&notice.new].clone(),
                due: notice.due,
            }),
            max_pairs: hub.max_pairs,
            admitted: hub.admitted,
            deposited: hub.deposited,
            pool: hub.pool,
            accounts: hub.accounts,
            newest: self.root(id, hub.newest),
            closed: hub.closed,
            frozen: hub.frozen.map(|(height, _)| height),
            window_closed: self.freeze(id).is_some_and(|freeze| self.head.now > freeze.closes),
        })
    }

    /// The hubs from this id on, frozen ones included.
    pub fn hubs(&self, from: HubId) -> impl Iterator<Item = HubInfo> {
        self.hubs.range(from..).filter_map(|(&id, _)| self.hub(id))
    }

    /// Whether `key` is the hot key of `hub`, and that hub is live.
    pub fn is_hot_key(&self, hub: HubId, key: &PublicKey) -> bool {
        self.live_hub(hub).is_ok_and(|hub| hub.key == *key)
    }

    /// Whether `key` is an admitted hub's hot key, or belongs to a present or incoming validator
    /// of one. Frozen hubs count, because their validators go on serving proofs.
    pub fn is_admitted(&self, key: &PublicKey) -> bool {
        self.hubs.values().any(|hub| {
            let is_incoming = hub.committee.pending.is_some_and(|notice| notice.new == *key);
            hub.key == *key || is_incoming || hub.committee.validators.contains(key)
        })
    }

    pub fn validator(&self, key: &PublicKey) -> Option<ValidatorInfo> {
        self.validators.get(key).cloned()
    }

    pub fn root(&self, hub: HubId, epoch: Epoch) -> Option<PostedRoot> {
        self.roots.get(&(hub, epoch)).copied()
    }

    pub fn account(&self, id: AccountId) -> Option<AccountInfo> {
        self.accounts.get(&id).copied()
    }

    /// The accounts that `owner` owns, in the order of their hubs and then of their signers. With
    /// `after`, the list starts behind that account.
    pub fn accounts_of(
        &self,
        owner: PublicKey,
        after: Option<AccountId>,
    ) -> impl Iterator<Item = AccountInfo> {
        let start = match after.and_then(|id| self.accounts.get(&id)) {
            Some(last) => Bound::Excluded((owner, last.id.hub, last.signer)),
            None => Bound::Included((owner, HubId(0), PublicKey([0; 32]))),
        };
        let following = self.account_ids.range((start, Bound::Unbounded));
        following.take_while(move |(key, _)| key.0 == owner).map(|(_, id)| self.accounts[id])
    }

    pub fn provider(&self, id: ProviderId) -> Option<ProviderInfo> {
        let &Provider { key, payee, store, last_store } = self.providers.get(&id)?;
        let paid = self.paid.range((id, HubId(0))..=(id, HubId(u16::MAX)));
        let paid = paid.map(|(&(_, hub), &amount)| (hub, amount)).collect();
        Some(ProviderInfo { id, key, payee, paid, store, last_store })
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
