//! Every root is recomputed from the receipts and the ledger's deposits, and must come out the same.
//!
//! Two things no client saw: where in a gap of a pair's chain a seal fell, and how much a nearly
//! empty account had left when a withdrawal reached the hub. For those, each value that the
//! promises allow is tried.

use std::collections::BTreeMap;

use meterline_protocol::{
    AccountId, AccountIndex, AccountLeaf, Amount, Epoch, Height, HubId, Node, PairLeaf, ProviderId,
    ProviderLeaf, Root,
};

use super::{Chains, Verdict, funds::Funds, require};
use crate::{
    record::{Closing, Pair},
    scenario::Scenario,
};

pub type Sealed = BTreeMap<(HubId, Epoch), Leaves>;

#[derive(Debug, Default)]
pub struct Leaves {
    seen: Option<Height>,
    accounts: BTreeMap<AccountIndex, AccountLeaf>,
    pairs: BTreeMap<Pair, Amount>,
}

impl Leaves {
    pub fn earned(&self, provider: ProviderId) -> Amount {
        self.pairs.iter().filter(|(pair, _)| pair.1 == provider).map(|(_, total)| *total).sum()
    }

    pub fn released(&self, account: AccountIndex) -> Amount {
        self.accounts.get(&account).map_or(Amount::ZERO, |leaf| leaf.released)
    }
}

pub fn recompute(closing: &Closing, chains: &Chains<'_>, funds: &Funds) -> Result<Sealed, String> {
    let (mut sealed, nothing) = (Sealed::new(), Leaves::default());
    for (&(hub, epoch), root) in &closing.roots {
        let last = (hub, Epoch(epoch.0 - 1));
        let chained = root.previous == closing.roots.get(&last).map(Root::id).unwrap_or_default();
        require!(chained, "wrong root: {root:?} does not follow the one before");
        let before = sealed.get(&last).unwrap_or(&nothing);
        let pairs = pairs(root, before, chains)?;
        let accounts = accounts(root, before, &pairs, funds)?;
        sealed.insert((hub, epoch), Leaves { seen: Some(root.seen), accounts, pairs });
    }
    for statement in chains.values().flat_map(|chain| chain.statements.values()) {
        let is_sealed = sealed.contains_key(&(statement.account.hub, statement.epoch));
        require!(is_sealed, "wrong root: none has the epoch of {statement:?}");
    }
    Ok(sealed)
}

/// No root has more pairs than its hub may hold, or than their accounts had bought by then (S8).
pub fn check_pair_limits(scenario: &Scenario, sealed: &Sealed, funds: &Funds) -> Verdict {
    for ((hub, epoch), leaves) in sealed {
        let mut counts = BTreeMap::<AccountId, u32>::new();
        for ((account, _), _) in leaves.pairs.iter().filter(|(_, total)| **total > Amount::ZERO) {
            *counts.entry(*account).or_default() += 1;
        }
        let all: u32 = counts.values().sum();
        let limit = scenario.settings.max_pairs;
        require!(all <= limit, "too many pairs: root {epoch} of hub {hub} has {all} of {limit}");
        for (account, count) in counts {
            let bought = funds.allowances(account, leaves.seen.unwrap_or_default()).last();
            require!(
                Some(count) <= bought,
                "too many pairs: {account} has {count} in root {epoch}, and bought {bought:?}"
            );
        }
    }
    Ok(())
}

fn pairs(
    root: &Root,
    before: &Leaves,
    chains: &Chains<'_>,
) -> Result<BTreeMap<Pair, Amount>, String> {
    let here = chains.iter().filter(|(pair, _)| pair.0.hub == root.hub);
    let choices: Vec<Vec<(Pair, Amount)>> = here
        .map(|(&pair, chain)| {
            let risen = |total: &Amount| before.pairs.get(&pair).is_none_or(|old| total >= old);
            chain
                .totals_at(root.epoch)
                .into_iter()
                .filter(risen)
                .map(|total| (pair, total))
                .collect()
        })
        .collect();
    let fits = |pairs: &[(Pair, Amount)]| {
        pairs.iter().map(|(_, total)| total.0).sum::<u64>() == root.providers.sum
            && providers_top(pairs) == Some(root.providers)
    };
    let found = search(&choices, &mut Vec::new(), &fits);
    found.ok_or_else(|| format!("wrong root: the receipts give {choices:?}, and not {root:?}"))
}

fn providers_top(pairs: &[(Pair, Amount)]) -> Option<Node> {
    let mut trees = BTreeMap::<u32, Vec<_>>::new();
    for &((account, provider), total) in pairs.iter().filter(|(_, total)| *total > Amount::ZERO) {
        trees.entry(provider.0).or_default().push((account.index.0, PairLeaf { total }));
    }
    let leaf =
        |(id, tree): (u32, Vec<_>)| Some((id, ProviderLeaf { pairs: Node::root_of(&tree)? }));
    Node::root_of(&trees.into_iter().map(leaf).collect::<Option<Vec<_>>>()?)
}

fn accounts(
    root: &Root,
    before: &Leaves,
    pairs: &BTreeMap<Pair, Amount>,
    funds: &Funds,
) -> Result<BTreeMap<AccountIndex, AccountLeaf>, String> {
    // A hub releases what was asked for, and less only if that left nothing at the time.
    let leaves = |account: AccountId| {
        let spent =
            pairs.iter().filter(|(pair, _)| pair.0 == account).map(|(_, total)| *total).sum();
        let deposited = funds.deposited(account, root.seen);
        let asked_before = before.seen.map_or(Amount::ZERO, |seen| funds.requested(account, seen));
        let least = before.released(account.index);
        let most = least + funds.requested(account, root.seen) - asked_before;
        let old = before.accounts.get(&account.index);
        let emptied = old.map_or(funds.opening(account), |old| old.deposited).saturating_sub(spent);
        let releases = (emptied.clamp(least, most).0..=most.0).rev().map(Amount);
        let covered = releases.filter(|released| spent + *released <= deposited);
        covered
            .map(|released| (account.index, AccountLeaf { deposited, spent, released }))
            .collect()
    };
    let choices: Vec<Vec<_>> = funds.accounts(root.hub, root.seen).map(leaves).collect();
    let fits = |leaves: &[(AccountIndex, AccountLeaf)]| {
        let leaves: Vec<_> = leaves.iter().map(|(index, leaf)| (index.0, *leaf)).collect();
        Node::root_of(&leaves) == Some(root.accounts)
    };
    search(&choices, &mut Vec::new(), &fits).ok_or_else(|| {
        let likeliest: Vec<_> = choices.iter().map(|leaves| leaves.first()).collect();
        format!("wrong root: the accounts should be {likeliest:?}, which is not {root:?}")
    })
}

/// Finds a way to take one of each set of choices that fits.
fn search<K: Ord + Copy, V: Copy>(
    choices: &[Vec<(K, V)>],
    taken: &mut Vec<(K, V)>,
    fits: &impl Fn(&[(K, V)]) -> bool,
) -> Option<BTreeMap<K, V>> {
    let Some((first, rest)) = choices.split_first() else {
        return fits(taken).then(|| taken.iter().copied().collect());
    };
    first.iter().find_map(|&choice| {
        taken.push(choice);
        let found = search(rest, taken, fits);
        taken.pop();
        found
    })
}
