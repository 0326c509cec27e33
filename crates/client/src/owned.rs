//! One owner's accounts, and which of them follows which by the ledger's record of its moves.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter,
};

use meterline_protocol::{
    AccountId, Amount, PublicKey,
    ledger::{AccountInfo, AccountRecord, Successor},
};

use crate::{Client, Error};

pub struct Owned {
    records: BTreeMap<AccountId, AccountRecord>,
    /// Accounts that were opened for a move which has not reached them.
    unused: BTreeSet<AccountId>,
}

impl Client {
    pub async fn owned(&self, owner: PublicKey) -> Result<Owned, Error> {
        Ok(Owned::new(&self.ledger().records_of(owner).await?))
    }

    pub async fn record(&self, account: AccountId) -> Result<AccountRecord, Error> {
        self.ledger().record(account).await?.ok_or(Error::UnknownAccount(account))
    }
}

impl Owned {
    fn new(records: &[AccountRecord]) -> Self {
        let reached =
            BTreeSet::from_iter(records.iter().filter_map(|it| Some(it.signed_move()?.to)));
        let is_used = |it: &&AccountRecord| {
            it.info.deposited > Amount::ZERO
                || it.info.requests > 0
                || reached.contains(&it.info.id)
        };
        let signers = BTreeSet::from_iter(records.iter().filter(is_used).map(|it| it.info.signer));
        let unused = records.iter().filter(|it| !is_used(it) && signers.contains(&it.info.signer));
        Self {
            unused: unused.map(|it| it.info.id).collect(),
            records: records.iter().map(|it| (it.info.id, *it)).collect(),
        }
    }

    /// All of them, by hub.
    pub fn iter(&self) -> impl Iterator<Item = &AccountRecord> {
        self.records.values()
    }

    /// Whether its signer is meant to pay from it.
    pub fn is_current(&self, account: &AccountRecord) -> bool {
        account.moves.successor == Successor::None && !self.unused.contains(&account.info.id)
    }

    /// Oldest first, but with the current ones after all others.
    pub fn ranked(&self) -> Vec<AccountInfo> {
        let mut all = Vec::from_iter(self.iter());
        all.sort_by_key(|it| (self.is_current(it), it.info.opened, it.info.id));
        all.into_iter().map(|it| it.info).collect()
    }

    /// The last of [`Self::ranked`] that is `wanted`.
    pub fn newest(&self, wanted: impl FnMut(&AccountInfo) -> bool) -> Option<AccountInfo> {
        self.ranked().into_iter().rfind(wanted)
    }

    /// This account, and then each one's successor.
    pub fn path(&self, from: AccountId) -> impl Iterator<Item = &AccountRecord> {
        let next = |it: &&AccountRecord| self.records.get(&it.signed_move()?.to);
        // The pages of a long list are of different blocks, so they can show a ring.
        iter::successors(self.records.get(&from), next).take(self.records.len())
    }

    /// The account that has this one's money: itself, unless a move has left it vacant.
    pub fn follow(&self, account: AccountId) -> AccountId {
        self.path(account).find(|it| !it.is_vacant()).map_or(account, |it| it.info.id)
    }

    /// Every account whose money a wallet that starts at `account` can reach, at once or when a
    /// pending move ends.
    pub fn within_reach(&self, account: AccountId) -> Vec<AccountRecord> {
        let path = Vec::from_iter(self.path(account).copied());
        let is_on_its_way = |it: &&AccountRecord| {
            let goal = it.moves.pending.map(|pending| (pending.hub, it.info.signer));
            path.iter().any(|to| goal == Some((to.info.id.hub, to.info.signer)))
                && !path.contains(it)
        };
        self.iter()
            .filter(is_on_its_way)
            .chain(&path)
            .filter(|it| !it.is_vacant())
            .copied()
            .collect()
    }

    /// What each signer was ever given, in all its accounts. Money that has moved counts once.
    pub fn given(&self) -> BTreeMap<PublicKey, Amount> {
        let mut given = BTreeMap::<_, Amount>::new();
        for account in self.iter() {
            let sum = given.entry(account.info.signer).or_default();
            *sum = sum.saturating_add(account.new_money());
        }
        given
    }
}
