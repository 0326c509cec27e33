//! Turns the model's small numbers into real keys, vouchers and trees.

use std::sync::LazyLock;

use meterline_model::settlement::{self as model, ACCOUNTS, PAIRS, PROVIDERS, Scenario, World};
use meterline_protocol::{
    AccountId, AccountIndex, AccountLeaf, Amount, HubId, LedgerId, PairLeaf, ProviderId,
    ProviderLeaf, SecretKey, Voucher, validator::PairChange,
};
use meterline_sumtree::{Leaf, Tree};

pub const HUB: HubId = HubId(0);

pub struct Keys {
    pub admin: SecretKey,
    pub hot: SecretKey,
    pub owner: SecretKey,
    pub payers: [SecretKey; 2],
    pub providers: [SecretKey; 2],
    pub payees: [SecretKey; 2],
    pub validators: [SecretKey; model::KEYS],
}

pub static KEY: LazyLock<Keys> = LazyLock::new(|| {
    let key = |seed: usize| SecretKey::from_seed([seed as u8; 32]);
    Keys {
        admin: key(1),
        hot: key(2),
        owner: key(3),
        payers: [key(4), key(5)],
        providers: [key(6), key(7)],
        payees: [key(8), key(9)],
        validators: std::array::from_fn(|index| key(10 + index)),
    }
});

/// The changed leaves that a hub sends to a validator.
pub struct Offer {
    pub accounts: Vec<(AccountIndex, AccountLeaf)>,
    pub pairs: Vec<PairChange>,
}

pub fn amount(units: u8) -> Amount {
    Amount(units.into())
}

pub fn account_id(account: usize) -> AccountId {
    AccountId { hub: HUB, index: AccountIndex(account as u32) }
}

pub fn provider_id(provider: usize) -> ProviderId {
    ProviderId(provider as u32)
}

pub fn account_leaf(leaf: model::AccountLeaf) -> AccountLeaf {
    AccountLeaf {
        deposited: amount(leaf.deposited),
        spent: amount(leaf.spent),
        released: amount(leaf.released),
    }
}

/// The payer's voucher. Over all pairs and totals, these have every kind of valid signature.
pub fn voucher(ledger: LedgerId, account: usize, provider: usize, total: u8) -> Voucher {
    let kind = 4 * usize::from(total) + 2 * account + provider;
    let signer = &KEY.payers[account];
    let account = account_id(account);
    meterline_odd_signatures::voucher(
        signer,
        ledger,
        account,
        provider_id(provider),
        amount(total),
        kind,
    )
}

/// The best voucher that a thief has: the payer's if it signed that much, or else a forgery.
pub fn best_voucher(
    ledger: LedgerId,
    scenario: &Scenario,
    (account, provider): (usize, usize),
    total: u8,
) -> Voucher {
    if total <= scenario.signed[account][provider] {
        voucher(ledger, account, provider, total)
    } else {
        Voucher::sign(&KEY.hot, ledger, account_id(account), provider_id(provider), amount(total))
    }
}

pub fn forged_offer(ledger: LedgerId, scenario: &Scenario, world: &World, id: u8) -> Offer {
    let new = &world.root(id).leaves;
    let old = &world.root(world.root(id).previous).leaves;
    let mut offer = Offer { accounts: Vec::new(), pairs: Vec::new() };
    for account in ACCOUNTS.into_iter().filter(|it| new.accounts[*it] != old.accounts[*it]) {
        offer.accounts.push((account_id(account).index, account_leaf(new.accounts[account])));
    }
    for (account, provider) in PAIRS {
        let total = new.pairs[account][provider];
        if total != old.pairs[account][provider] {
            let Voucher { account, provider, total, signature } =
                best_voucher(ledger, scenario, (account, provider), total);
            let account = account.index;
            offer.pairs.push(PairChange {
                account,
                provider,
                total,
                signed_total: total,
                signature,
            });
        }
    }
    offer
}

fn tree<L: Leaf>(leaves: impl Iterator<Item = (usize, L)>) -> Tree<L> {
    let leaves = Vec::from_iter(leaves.map(|(key, leaf)| (key as u32, leaf)));
    Tree::of(&leaves).unwrap()
}

pub fn account_tree(leaves: &model::Leaves) -> Tree<AccountLeaf> {
    let present = ACCOUNTS.into_iter().filter(|it| leaves.accounts[*it] != Default::default());
    let real = present.map(|account| (account, account_leaf(leaves.accounts[account])));
    // No tree can hold an overdrawn leaf. A thief that forges one names a tree that is false in
    // another way, with a leaf for an account that does not exist.
    if real.clone().any(|(_, leaf)| leaf.sum().is_none()) {
        let deposited = leaves.accounts.iter().map(|leaf| leaf.deposited).sum::<u8>();
        let unspent = deposited.saturating_sub(leaves.earned(0) + leaves.earned(1));
        let leaf = AccountLeaf { deposited: amount(unspent), ..Default::default() };
        return tree([(99, leaf)].into_iter());
    }
    tree(real)
}

pub fn pair_tree(leaves: &model::Leaves, provider: usize) -> Tree<PairLeaf> {
    let present = ACCOUNTS.into_iter().filter(|account| leaves.pairs[*account][provider] > 0);
    tree(present.map(|it| (it, PairLeaf { total: amount(leaves.pairs[it][provider]) })))
}

pub fn provider_tree(leaves: &model::Leaves) -> Tree<ProviderLeaf> {
    let present = PROVIDERS.into_iter().filter(|provider| leaves.earned(*provider) > 0);
    tree(present.map(|it| (it, ProviderLeaf { pairs: pair_tree(leaves, it).root() })))
}
