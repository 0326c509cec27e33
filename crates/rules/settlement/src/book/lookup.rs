//! Reading the book.

use meterline_protocol::{
    AccountId, Amount, Epoch, HubId, LedgerId, PublicKey,
    ledger::{AccountInfo, HubInfo, PendingReplacement, PostedRoot, Terms, ValidatorInfo},
};

use super::{Book, hubs::Committee};

impl Book {
    pub fn ledger(&self) -> LedgerId {
        self.head.ledger
    }

    pub fn admin(&self) -> PublicKey {
        self.head.admin.expect("the book has been filled")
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

    /// Whether `key` is the hot key of `hub`, and that hub is live.
    pub fn is_hot_key(&self, hub: HubId, key: &PublicKey) -> bool {
        self.live_hub(hub).is_ok_and(|hub| hub.key == *key)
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
}
