//! Recomputes every one of a hub's roots from the receipts and the ledger alone.

use std::collections::BTreeMap;

use meterline_protocol::{
    AccountIndex, AccountLeaf, Amount, Epoch, Hash, Height, Node, PairLeaf, ProviderId,
    ProviderLeaf, Root,
};
use meterline_sumtree::Tree;
use rayon::prelude::*;

use super::{Promise, Record, Violations, answers::Change};
use crate::plan::Payer;

/// What the ledger's blocks say about one hub's accounts.
#[derive(Clone, Default)]
pub struct Moves {
    pub deposits: Vec<(Height, AccountIndex, Amount)>,
    /// When each payer asked for all of its deposit back.
    pub requests: Vec<(Height, AccountIndex)>,
    pub withdrawn: BTreeMap<AccountIndex, Amount>,
}

/// A hub's books at its last root, as they should be.
pub struct Books {
    pub accounts: Vec<AccountLeaf>,
    pub earned: Vec<(ProviderId, Amount)>,
    /// The most pairs under one root.
    pub leaves: u64,
    pub roots_recomputed: u64,
    pub violations: Violations,
}

/// What one epoch changed.
#[derive(Clone, Default)]
struct Delta {
    providers: Vec<(u32, ProviderLeaf)>,
    spent: Vec<(AccountIndex, Amount)>,
}

/// `roots` are all of the hub's, oldest first.
pub fn reckon(payers: &[Payer], moves: &Moves, roots: &[Root], record: Record) -> Books {
    let Record { mut violations, changes, unsure, least_left } = record;
    check_order(roots, &mut violations);
    let (deltas, leaves) = deltas(changes);
    if deltas.len() > roots.len() + 1 {
        let evidence = format_args!("epoch {} has receipts but no root", deltas.len() - 1);
        violations.add(Promise::RootsMatchReceipts, evidence);
    }
    let leaf = |payer: &Payer| AccountLeaf { deposited: payer.deposit, ..AccountLeaf::default() };
    let accounts = payers.iter().map(leaf).collect();
    let mut books = Books { accounts, earned: Vec::new(), leaves, roots_recomputed: 0, violations };
    let (mut providers, mut seen, unchanged) = (Tree::new(), Height(0), Delta::default());
    for (place, root) in roots.iter().enumerate() {
        let delta = deltas.get(place + 1).unwrap_or(&unchanged);
        providers.update(&delta.providers);
        let sure = !unsure.contains(&root.epoch);
        books.advance(moves, seen, root, &delta.spent, sure);
        if sure {
            books.compare(root, providers.root());
        }
        seen = root.seen;
    }
    books.earned = providers.iter().map(|(id, leaf)| (ProviderId(id), leaf.earned())).collect();
    for (account, told, topped_up) in least_left {
        let (leaf, first) =
            (books.accounts[account.0 as usize], payers[account.0 as usize].deposit);
        let deposited = if topped_up { leaf.deposited } else { first };
        // What is left only falls, so it was never less than it is at the end.
        if told < (AccountLeaf { deposited, ..leaf }).available() {
            let evidence = format_args!("account {account} was told {told} is left, of {leaf:?}");
            books.violations.add(Promise::RefusalsAreJustified, evidence);
        }
    }
    books
}

fn check_order(roots: &[Root], violations: &mut Violations) {
    let mut before = (Epoch(0), Hash::default(), Height(0));
    for root in roots {
        if root.epoch != before.0.next() || root.previous != before.1 || root.seen < before.2 {
            violations.add(Promise::RootsAreInOrder, format_args!("{root:?} follows {before:?}"));
        }
        before = (root.epoch, root.id(), root.seen);
    }
}

/// Each epoch's changes, by its number, and how many pairs there are in the end.
fn deltas(changes: Vec<Vec<Change>>) -> (Vec<Delta>, u64) {
    let mut changes: Vec<Change> = changes.into_iter().flatten().collect();
    changes.par_sort_unstable();
    let by_provider = changes.par_chunk_by(|a, b| a.provider == b.provider);
    let histories: Vec<_> = by_provider.map(history).collect();
    drop(changes);
    let (mut deltas, mut leaves) = (Vec::<Delta>::new(), 0);
    for (history, pairs) in histories {
        leaves += pairs;
        for (epoch, delta) in history {
            deltas.resize(deltas.len().max(epoch.0 as usize + 1), Delta::default());
            deltas[epoch.0 as usize].providers.extend(delta.providers);
            deltas[epoch.0 as usize].spent.extend(delta.spent);
        }
    }
    (deltas, leaves)
}

/// One provider's tree through the epochs, and its size in the end.
fn history(changes: &[Change]) -> (Vec<(Epoch, Delta)>, u64) {
    let mut tree = Tree::<PairLeaf>::new();
    let epoch = |changes: &[Change]| {
        let (mut leaves, mut spent) = (Vec::new(), Vec::new());
        for pair in changes.chunk_by(|a, b| a.account == b.account) {
            let Change { account, total, .. } = pair[pair.len() - 1];
            let before = tree.get(account.0).map_or(Amount::ZERO, |leaf| leaf.total);
            leaves.push((account.0, PairLeaf { total }));
            spent.push((account, total.saturating_sub(before)));
        }
        tree.update(&leaves);
        let providers = vec![(changes[0].provider.0, ProviderLeaf { pairs: tree.root() })];
        (changes[0].epoch, Delta { providers, spent })
    };
    let history = changes.chunk_by(|a, b| a.epoch == b.epoch).map(epoch).collect();
    (history, tree.len() as u64)
}

impl Books {
    /// Applies one epoch: the blocks after `seen` that `root` has seen, and what was `spent`.
    fn advance(
        &mut self,
        moves: &Moves,
        seen: Height,
        root: &Root,
        spent: &[(AccountIndex, Amount)],
        sure: bool,
    ) {
        let is_news = |height: Height| seen < height && height <= root.seen;
        let before = self.accounts.clone();
        for &(_, account, amount) in moves.deposits.iter().filter(|deposit| is_news(deposit.0)) {
            self.accounts[account.0 as usize].deposited += amount;
        }
        for &(account, amount) in spent {
            self.accounts[account.0 as usize].spent += amount;
        }
        for &(_, account) in moves.requests.iter().filter(|request| is_news(request.0)) {
            let (old, new) = (before[account.0 as usize], &mut self.accounts[account.0 as usize]);
            new.released = moves.withdrawn.get(&account).copied().unwrap_or_default();
            // The request came at some time in this epoch, and took all that was left then.
            if sure && new.released < old.deposited.saturating_sub(new.spent) {
                let evidence = format_args!("hub {}, account {account}: {new:?}", root.hub);
                self.violations.add(Promise::WithdrawalsPayTheUnspent, evidence);
            }
        }
    }

    fn compare(&mut self, root: &Root, providers: Node) {
        let Root { hub, epoch, .. } = *root;
        let leaves: Vec<_> = (0..).zip(self.accounts.iter().copied()).collect();
        for (account, leaf) in &leaves {
            if leaf.spent + leaf.released > leaf.deposited {
                let evidence = format_args!("account {hub}/{account} in epoch {epoch}: {leaf:?}");
                self.violations.add(Promise::SpendingIsWithinDeposits, evidence);
            }
        }
        let trees = [
            ("providers", root.providers, Some(providers)),
            ("accounts", root.accounts, Node::root_of(&leaves)),
        ];
        for (name, posted, due) in trees.into_iter().filter(|tree| Some(tree.1) != tree.2) {
            let evidence = format_args!(
                "hub {hub}, epoch {epoch}: the {name} are {posted:?}, the receipts make {due:?}"
            );
            self.violations.add(Promise::RootsMatchReceipts, evidence);
        }
        self.roots_recomputed += 1;
    }
}
