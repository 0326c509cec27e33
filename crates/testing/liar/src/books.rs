//! All the leaves of a root, in a form that is easy to falsify.

use std::collections::BTreeMap;

use meterline_protocol::{
    AccountIndex, AccountLeaf, Amount, PairLeaf, PairProof, ProviderId, ProviderLeaf, Signature,
    Voucher,
    validator::{MAX_ACCOUNTS, PairChange, PairChanges, Request},
};
use meterline_sumtree::Tree;

#[derive(Clone, Debug, Default)]
pub struct Books {
    accounts: BTreeMap<AccountIndex, AccountLeaf>,
    pairs: BTreeMap<(AccountIndex, ProviderId), Pair>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Pair {
    total: Amount,
    /// The total and the signature of the newest voucher, if the payer has signed one.
    voucher: Option<(Amount, Signature)>,
}

impl Books {
    /// An account's leaf, to read or to falsify.
    pub fn account(&mut self, account: AccountIndex) -> &mut AccountLeaf {
        self.accounts.entry(account).or_default()
    }

    pub fn total(&self, account: AccountIndex, provider: ProviderId) -> Amount {
        self.pairs.get(&(account, provider)).map_or(Amount::ZERO, |pair| pair.total)
    }

    /// Raises a pair to its voucher's total as an honest hub would, but with no check.
    pub fn enter(&mut self, voucher: &Voucher) {
        let account = voucher.account.index;
        self.set(account, voucher.provider, voucher.total);
        let pair = self.pairs.entry((account, voucher.provider)).or_default();
        pair.voucher = Some((voucher.total, voucher.signature));
    }

    /// Sets a pair's total to anything. The account's `spent` follows, so that the root adds up.
    pub fn set(&mut self, account: AccountIndex, provider: ProviderId, total: Amount) {
        let pair = self.pairs.entry((account, provider)).or_default();
        let old = std::mem::replace(&mut pair.total, total);
        let leaf = self.account(account);
        leaf.spent = leaf.spent + total - old;
    }

    /// The proof of a pair's total in the root of these books.
    pub fn prove_pair(&self, account: AccountIndex, provider: ProviderId) -> PairProof {
        let pair = self.pair_tree(provider).prove(account.0);
        PairProof { provider: self.provider_tree().prove(provider.0), pair }
    }

    /// A tree cannot hold an account that has spent more than it deposited, so such an account is
    /// hashed as if it had spent just its deposit. Validators are still sent its true leaf.
    pub fn account_tree(&self) -> Tree<AccountLeaf> {
        let hashable = |(index, leaf): (&AccountIndex, &AccountLeaf)| {
            (index.0, AccountLeaf { spent: leaf.spent.min(leaf.deposited), ..*leaf })
        };
        let mut tree = Tree::new();
        tree.update(&Vec::from_iter(self.accounts.iter().map(hashable)));
        tree
    }

    pub fn provider_tree(&self) -> Tree<ProviderLeaf> {
        let mut leaves = BTreeMap::new();
        for (&(_, provider), _) in self.listed_pairs() {
            let leaf = || ProviderLeaf { pairs: self.pair_tree(provider).root() };
            leaves.entry(provider.0).or_insert_with(leaf);
        }
        let mut tree = Tree::new();
        tree.update(&Vec::from_iter(leaves));
        tree
    }

    fn pair_tree(&self, provider: ProviderId) -> Tree<PairLeaf> {
        let theirs = self.listed_pairs().filter(|((_, paid), _)| *paid == provider);
        let leaves = theirs.map(|((account, _), pair)| (account.0, PairLeaf { total: pair.total }));
        let mut tree = Tree::new();
        tree.update(&Vec::from_iter(leaves));
        tree
    }

    /// A pair whose total is zero has no leaf.
    fn listed_pairs(&self) -> impl Iterator<Item = (&(AccountIndex, ProviderId), &Pair)> {
        self.pairs.iter().filter(|(_, pair)| pair.total > Amount::ZERO)
    }

    /// The frames that offer every leaf to a validator, whether it has changed or not.
    pub(crate) fn frames(&self) -> Vec<Request> {
        let accounts = Vec::from_iter(self.accounts.clone());
        let frames = accounts.chunks(MAX_ACCOUNTS).map(|leaves| Request::Accounts(leaves.to_vec()));
        let mut frames: Vec<_> = frames.collect();
        let mut pairs = PairChanges::default();
        for (&(account, provider), &Pair { total, voucher }) in self.listed_pairs() {
            // A total above its voucher is passed off as the one that was signed.
            let (signed_total, signature) = voucher.unwrap_or((total, Signature([1; 64])));
            let signed_total = signed_total.max(total);
            pairs.push(&PairChange { account, provider, total, signed_total, signature });
            if pairs.is_full() {
                frames.push(Request::Pairs(std::mem::take(&mut pairs)));
            }
        }
        if !pairs.is_empty() {
            frames.push(Request::Pairs(pairs));
        }
        frames.push(Request::OfferEnd);
        frames
    }
}
