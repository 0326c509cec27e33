//! One owner's accounts, and which of them follows which by the ledger's record of its moves.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter,
};

use meterline_protocol::{
    AccountId, Amount, PublicKey,
    feed::Event,
    ledger::{AccountInfo, AccountRecord, Successor},
};

use crate::{Client, Error};

pub struct Owned {
    records: BTreeMap<AccountId, AccountRecord>,
    /// The successors of other accounts.
    reached: BTreeSet<AccountId>,
    /// Accounts that were opened for a move which has not reached them.
    unused: BTreeSet<AccountId>,
}

impl Client {
    pub async fn owned(&self, owner: PublicKey) -> Result<Owned, Error> {
        Ok(Owned::new(&self.ledger().records_of(owner).await?))
    }

    /// As [`Self::owned`], but no deposit makes an abandoned move's account current, since that may
    /// be a stranger's.
    pub async fn owned_for_top_ups(&self, owner: PublicKey) -> Result<Owned, Error> {
        let mut owned = self.owned(owner).await?;
        for account in owned.possible_goals() {
            if self.was_opened_empty(&account).await? {
                owned.unused.insert(account.id);
            }
        }
        Ok(owned)
    }

    async fn was_opened_empty(&self, info: &AccountInfo) -> Result<bool, Error> {
        let opening = |_, event| match event {
            Event::AccountOpened { account, deposit, .. } if account == info.id.index => {
                Some(deposit)
            }
            _ => None,
        };
        Ok(self.events(info.id.hub, info.opened, info.opened, opening).await? == [Amount::ZERO])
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
            reached,
        }
    }

    /// Accounts that have money, and yet may have been opened for a move that has not reached them.
    /// Anyone can deposit in such an account.
    fn possible_goals(&self) -> Vec<AccountInfo> {
        let has_begun = |it: &AccountRecord| it.moves.emptied > Amount::ZERO;
        let movers =
            BTreeSet::from_iter(self.iter().filter(|it| has_begun(it)).map(|it| it.info.signer));
        let may_be_one = |it: &&AccountRecord| {
            let was_reached =
                self.reached.contains(&it.info.id) || it.moves.received > Amount::ZERO;
            movers.contains(&it.info.signer)
                && self.is_current(it)
                && !has_begun(it)
                && !was_reached
        };
        self.iter().filter(may_be_one).map(|it| it.info).collect()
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

    /// Every account whose money a wallet that starts at `account` can surely reach, at once or when
    /// a pending move ends.
    pub fn within_reach(&self, account: AccountId) -> Vec<AccountRecord> {
        let mut path = Vec::from_iter(self.path(account).copied());
        if let [only] = self.unrecorded_goals(account)[..]
            && !path.contains(&only)
        {
            path.push(only);
        }
        let is_beside_it = |it: &&AccountRecord| {
            let goal = it.moves.pending.map(|pending| (pending.hub, it.info.signer));
            path.iter().any(|to| goal == Some((to.info.id.hub, to.info.signer)))
                && !path.contains(it)
        };
        self.iter()
            .filter(is_beside_it)
            .chain(&path)
            .filter(|it| !it.is_vacant())
            .copied()
            .collect()
    }

    /// Where the money may be, if the path from `account` ends with a move that release 0.2.0 made.
    pub fn unrecorded_goals(&self, account: AccountId) -> Vec<AccountRecord> {
        let last =
            self.path(account).last().filter(|it| it.moves.successor == Successor::Unrecorded);
        let may_be_next = |it: &&AccountRecord| {
            it.info.deposited > Amount::ZERO
                && last.is_some_and(|last| last != *it && last.info.signer == it.info.signer)
        };
        let goals =
            BTreeSet::from_iter(self.iter().filter(may_be_next).map(|it| self.follow(it.info.id)));
        goals.iter().map(|goal| self.records[goal]).collect()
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

#[cfg(test)]
mod tests {
    use borsh::BorshDeserialize;
    use meterline_protocol::ledger::Moves;

    use super::*;

    #[test]
    fn an_unrecorded_move_is_followed_only_if_its_signer_has_one_other_account() {
        let zeroed = AccountInfo::deserialize(&mut &[0; 256][..]).unwrap();
        let accounts = [("0/0", 1, 5), ("1/0", 1, 0), ("1/1", 2, 0), ("2/0", 1, 0)];
        let records = accounts.map(|(id, signer, moved)| {
            let (id, signer) = (id.parse().unwrap(), PublicKey([signer; 32]));
            let info =
                AccountInfo { id, signer, moved: Amount(moved), deposited: Amount(5), ..zeroed };
            AccountRecord { info, moves: Moves::initial(&info) }
        });
        let (from, all) = (records[0].info.id, Owned::new(&records));
        assert_eq!(Owned::new(&records[..3]).within_reach(from), records[..2]);
        assert_eq!(all.within_reach(from), records[..1]);
        assert_eq!(all.unrecorded_goals(from), [records[1], records[3]]);
    }
}
