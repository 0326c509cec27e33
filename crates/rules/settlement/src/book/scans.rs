//! Whatever walks a table, which a program on a chain cannot do. Rules use only the first four
//! functions, which `stored` answers from counts and indexes.

use std::ops::Bound;

use meterline_protocol::{
    AccountId, Amount, Height, HubId, ProviderId, PublicKey,
    feed::{Cursor, Page},
    ledger::{AccountInfo, HubInfo, ProviderInfo, Repaid},
};

use super::{Book, Provider};
use crate::table::{Single, Table};

impl Single for super::Head {}

impl Book {
    /// How many hubs were ever admitted, and how many of them are not frozen.
    pub fn hub_counts(&self) -> (usize, usize) {
        (self.hubs.len(), self.hubs.values().filter(|hub| hub.frozen.is_none()).count())
    }

    pub(super) fn hub_with_key(&self, key: PublicKey) -> Option<HubId> {
        self.hubs.iter().find(|(_, hub)| hub.key == key).map(|(&id, _)| id)
    }

    /// The first provider that has a receipt of this account reserved.
    pub(super) fn first_reserving(&self, account: AccountId) -> Option<ProviderId> {
        let mut pairs = self.exits.reservations.by_account.range((account, ProviderId(0))..);
        let ((found, provider), ()) = pairs.next()?;
        (*found == account).then_some(*provider)
    }

    pub fn provider_count(&self) -> u32 {
        self.providers.len() as u32
    }

    /// The hubs from this id on, frozen ones included.
    pub fn hubs(&self, from: HubId) -> impl Iterator<Item = HubInfo> {
        self.hubs.range(from..).filter_map(|(&id, _)| self.hub(id))
    }

    /// The live hubs whose owners turn new accounts away.
    pub fn paused(&self) -> impl Iterator<Item = HubId> {
        self.paused.keys().copied().filter(|&id| self.live_hub(id).is_ok())
    }

    /// The hubs that have `key` as their hot key, or as a present or incoming validator's. Frozen hubs
    /// count, because their validators go on serving proofs.
    pub fn hubs_naming(&self, key: &PublicKey) -> impl Iterator<Item = HubId> {
        let naming = self.hubs.iter().filter(move |(_, hub)| {
            let is_incoming = hub.committee.pending.is_some_and(|notice| notice.new == *key);
            hub.key == *key || is_incoming || hub.committee.validators.contains(key)
        });
        naming.map(|(&id, _)| id)
    }

    pub fn is_admitted(&self, key: &PublicKey) -> bool {
        self.hubs_naming(key).next().is_some()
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

    pub fn is_provider(&self, key: &PublicKey) -> bool {
        self.provider_ids.contains_key(key)
    }

    pub fn provider_of(&self, key: &PublicKey) -> Option<ProviderInfo> {
        self.provider(*self.provider_ids.get(key)?)
    }

    /// The hub's next events, in finished blocks.
    pub fn feed(&self, hub: HubId, from: Cursor) -> Option<Page> {
        self.hubs.contains_key(&hub).then(|| self.feed.page(hub, from, self.head.now))
    }

    /// The provider's reserved totals at the hub of `from`, for that account and later ones.
    pub fn reserved(
        &self,
        provider: ProviderId,
        from: AccountId,
    ) -> impl Iterator<Item = (AccountId, Amount)> {
        let rows = self.exits.reservations.totals.range((provider, from)..);
        rows.take_while(move |((other, account), _)| *other == provider && account.hub == from.hub)
            .map(|((_, account), total)| (*account, *total))
    }

    /// What each of the provider's stores has refunded to `signer`.
    pub fn repaid(&self, provider: ProviderId, signer: PublicKey) -> Vec<Repaid> {
        self.repaid.get(&(provider, signer)).cloned().unwrap_or_default()
    }

    /// How many of the account's requests, while its hub was live, asked for what a move asks for.
    pub fn move_requests(&self, account: AccountId) -> u64 {
        self.feed.move_requests.get(&account).copied().unwrap_or_default()
    }

    pub fn first_provider_of(&self, key: &PublicKey) -> Option<ProviderId> {
        self.feed.first_providers.get(key).copied()
    }

    pub(crate) fn skip_to(&mut self, now: Height) {
        self.head.now = now;
    }

    pub(crate) fn tables(&mut self) -> impl Iterator<Item = &mut dyn Table> {
        let tables: [&mut dyn Table; _] = [
            &mut self.head,
            &mut self.balances,
            &mut self.validators,
            &mut self.hubs,
            &mut self.providers,
            &mut self.provider_ids,
            &mut self.accounts,
            &mut self.account_ids,
            &mut self.roots,
            &mut self.paid,
            &mut self.feed,
            &mut self.exits.presented,
            &mut self.exits.charged,
            &mut self.exits.recovered,
            &mut self.exits.reservations.totals,
            &mut self.exits.reservations.by_account,
            &mut self.exits.reservations.free_to_settle,
            &mut self.paused,
            &mut self.replaced_keys,
            &mut self.moves,
            &mut self.repaid,
            &mut self.floats.all,
            &mut self.floats.refunded,
            &mut self.floats.secured,
        ];
        tables.into_iter()
    }
}
