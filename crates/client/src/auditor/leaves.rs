//! A root's account and provider leaves, and what can be wrong with them.

use std::collections::BTreeMap;

use futures_util::future::{try_join, try_join_all};
use meterline_protocol::{
    AccountIndex, AccountLeaf, Epoch, Opening, PAGE, Proof, ProviderId, ProviderLeaf, Root,
    ledger::{Answer, Evidence, Subject, Told},
};
use meterline_sumtree::{Leaf, Tree};

use super::{Auditor, Sighting};
use crate::{Error, ledger};

pub struct Public {
    pub epoch: Epoch,
    accounts: Leaves<AccountLeaf>,
    providers: Leaves<ProviderLeaf>,
}

enum Leaves<L> {
    Whole(Tree<L>),
    /// The first pages in order, as the ledger has them, and their leaves.
    Pages(Vec<Opening<L>>, BTreeMap<u32, L>),
}

impl<L: Leaf + Copy> Leaves<L> {
    fn of_pages(pages: Vec<Option<Opening<L>>>) -> Option<Self> {
        let (pages, mut leaves) = (pages.into_iter().collect::<Option<Vec<_>>>()?, BTreeMap::new());
        for (number, page) in (0..).zip(&pages) {
            leaves.extend(page.walk(number * PAGE).ok()?.1.iter().copied());
        }
        Some(Self::Pages(pages, leaves))
    }

    fn iter(&self) -> Box<dyn Iterator<Item = (u32, L)> + '_> {
        match self {
            Self::Whole(tree) => Box::new(tree.iter().map(|(key, leaf)| (key, *leaf))),
            Self::Pages(_, leaves) => Box::new(leaves.iter().map(|(key, leaf)| (*key, *leaf))),
        }
    }

    fn get(&self, key: u32) -> Option<L> {
        match self {
            Self::Whole(tree) => tree.get(key).copied(),
            Self::Pages(_, leaves) => leaves.get(&key).copied(),
        }
    }

    /// `None` if the key's page was not shown.
    fn prove(&self, key: u32) -> Option<Proof<L>> {
        match self {
            Self::Whole(tree) => Some(tree.prove(key)),
            Self::Pages(pages, _) => pages.get((key / PAGE) as usize)?.prove(key).ok(),
        }
    }

    /// The first leaf that is lower in `later`, and its proof in each.
    fn fell(&self, later: &Self, lower: fn(L, Option<L>) -> bool) -> Option<(u32, [Proof<L>; 2])> {
        let mut fallen = self.iter().filter(|(key, leaf)| lower(*leaf, later.get(*key)));
        fallen.find_map(|(key, _)| Some((key, [self.prove(key)?, later.prove(key)?])))
    }
}

impl Public {
    pub fn sighting(&self) -> Sighting {
        Sighting::Sound {
            epoch: self.epoch,
            accounts: self.accounts.iter().count(),
            providers: self.providers.iter().count(),
            demanded: matches!(self.accounts, Leaves::Pages(..)),
        }
    }

    /// `told` covers every account. A leaf that is missing is as wrong as one that is invented.
    pub fn misstated(&self, told: &[Told]) -> Option<Evidence> {
        let wrong = |index: &u32| {
            let told = told.get(*index as usize).copied().unwrap_or_default();
            told.fault_in(self.accounts.get(*index).unwrap_or_default()).is_some()
        };
        let indexes = (0..told.len() as u32).chain(self.accounts.iter().map(|(index, _)| index));
        indexes.filter(wrong).find_map(|index| {
            let (account, proof) = (AccountIndex(index), self.accounts.prove(index)?);
            Some(Evidence::Account { account, epoch: self.epoch, proof })
        })
    }

    pub fn fell(&self, later: &Self) -> Option<Evidence> {
        let account = self.accounts.fell(&later.accounts, |old, new| {
            let new = new.unwrap_or_default();
            new.deposited < old.deposited || new.spent < old.spent || new.released < old.released
        });
        if let Some((index, [old, new])) = account {
            let proofs = [(self.epoch, old), (later.epoch, new)];
            return Some(Evidence::AccountFell { account: AccountIndex(index), proofs });
        }
        let (id, [old, new]) = self.providers.fell(&later.providers, |old, new| {
            new.map(|new| new.earned()).unwrap_or_default() < old.earned()
        })?;
        let proofs = [(self.epoch, old), (later.epoch, new)];
        Some(Evidence::ProviderFell { provider: ProviderId(id), proofs })
    }
}

impl Auditor {
    pub(super) async fn leaves(&self, root: &Root) -> Result<Public, Error> {
        let epoch = root.epoch;
        if let Some(trees) = self.try_archive(|it| async move { it.trees(root).await }).await? {
            let accounts = Leaves::Whole(trees.accounts);
            return Ok(Public { epoch, accounts, providers: Leaves::Whole(trees.providers) });
        }
        let accounts = (0..self.client.hub(self.hub).await?.accounts).step_by(PAGE as usize);
        let accounts = accounts.map(async |from| {
            let answer = self.demand(epoch, Subject::Accounts { from: AccountIndex(from) });
            answer.await.map(|it| if let Answer::Accounts(page) = it { Some(page) } else { None })
        });
        let providers = (0..self.client.ledger().status().await?.providers).step_by(PAGE as usize);
        let providers = providers.map(async |from| {
            let answer = self.demand(epoch, Subject::Providers { from: ProviderId(from) });
            answer.await.map(|it| if let Answer::Providers(page) = it { Some(page) } else { None })
        });
        let (accounts, providers) =
            try_join(try_join_all(accounts), try_join_all(providers)).await?;
        let (accounts, providers) = (Leaves::of_pages(accounts).zip(Leaves::of_pages(providers)))
            .ok_or(ledger::Error::Nonsense)?;
        Ok(Public { epoch, accounts, providers })
    }
}

#[cfg(test)]
mod tests {
    use meterline_protocol::Amount;

    use super::{super::Trail, *};

    fn root(epoch: u32, deposited: u64) -> Public {
        let mut accounts = Tree::new();
        accounts.update(&[(0, AccountLeaf { deposited: Amount(deposited), ..Default::default() })]);
        let (accounts, providers) = (Leaves::Whole(accounts), Leaves::Whole(Tree::new()));
        Public { epoch: Epoch(epoch), accounts, providers }
    }

    #[test]
    fn a_root_whose_audit_ends_first_is_challenged_exactly_once() {
        for has_own_fault in [false, true] {
            let mut trail = Trail::default();
            let fault = root(1, 9).fell(&root(2, 8)).filter(|_| has_own_fault);
            let first = trail.add(root(2, 8), fault).is_some();
            let second = trail.add(root(1, 9), None).is_some();
            assert_eq!((first, second), (has_own_fault, !has_own_fault));
        }
    }
}
