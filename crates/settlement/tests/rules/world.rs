//! A small world to test in: two hubs, three providers, and two payers at each hub.

use std::{collections::BTreeMap, sync::LazyLock};

use meterline_protocol::{ledger::*, *};
use meterline_settlement::{Book, Operation};
use meterline_sumtree::Tree;

pub const HUBS: [usize; 2] = [0, 1];
pub const PROVIDERS: [usize; 3] = [2, 3, 4];
/// `OWNERS[h][i]` owns account `h/i`, and is its signer too.
pub const OWNERS: [[usize; 2]; 2] = [[5, 6], [7, 8]];
/// Has only a balance.
pub const RICH: usize = 9;
/// Has nothing.
pub const STRANGER: usize = 10;
pub const BALANCE: u64 = 1000;
pub const DEPOSIT: u64 = 100;
pub const BOND: u64 = 50;
pub const FINALITY: u32 = 2;
pub const SUPPLY: u64 = BALANCE + 4 * DEPOSIT + 2 * BOND;

pub static KEYS: LazyLock<[SecretKey; 11]> =
    LazyLock::new(|| std::array::from_fn(|n| SecretKey::from_seed([n as u8; 32])));

pub fn key(party: usize) -> PublicKey {
    KEYS[party].public()
}

pub fn account(hub: u16, index: u32) -> AccountId {
    AccountId { hub: HubId(hub), index: AccountIndex(index) }
}

pub fn genesis() -> Genesis {
    let funded = |n| GenesisAccount { owner: key(n), signer: key(n), deposit: Amount(DEPOSIT) };
    let hub = |n| GenesisHub {
        key: key(n),
        addresses: vec![format!("hub{n}:7000")],
        bond: Amount(BOND),
        accounts: OWNERS[n].map(funded).into(),
    };
    Genesis {
        salt: 7,
        terms: Terms { finality: FINALITY, root_gap: 0, bond: Amount(BOND), ..Terms::default() },
        balances: vec![(key(RICH), Amount(BALANCE))],
        providers: PROVIDERS.map(key).into(),
        hubs: HUBS.map(hub).into(),
    }
}

/// Executes one action. If it fails, it must have changed nothing.
pub fn act(book: &mut Book, sender: usize, action: Action) -> Outcome {
    let before = book.clone();
    let outcome = book.execute(key(sender), &Operation::of(book.ledger(), key(sender), action));
    assert!(outcome.is_ok() || *book == before, "{outcome:?} changed the book");
    outcome
}

pub fn pass(book: &mut Book, blocks: u32) {
    (0..blocks).for_each(|_| book.end_block());
}

/// All the money that the book shows, wherever it is.
pub fn money(book: &Book) -> u64 {
    let balances = KEYS.iter().map(|key| book.balance(&key.public()));
    let held: Amount = balances.chain(book.hubs().iter().map(|hub| hub.pool + hub.bond)).sum();
    (held + book.burned()).0
}

/// What a hub says under one root, true or not.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Leaves {
    /// Deposited, spent and released.
    pub accounts: Vec<[u64; 3]>,
    /// By provider and account.
    pub pairs: BTreeMap<(u32, u32), u64>,
}

impl Leaves {
    pub fn at_genesis() -> Self {
        Self { accounts: vec![[DEPOSIT, 0, 0]; 2], pairs: BTreeMap::new() }
    }

    pub fn pay(mut self, account: u32, provider: u32, amount: u64) -> Self {
        self.accounts[account as usize][1] += amount;
        *self.pairs.entry((provider, account)).or_default() += amount;
        self
    }

    pub fn release(mut self, account: u32, amount: u64) -> Self {
        self.accounts[account as usize][2] += amount;
        self
    }

    pub fn earned(&self, provider: u32) -> u64 {
        self.pairs.iter().filter(|((to, _), _)| *to == provider).map(|(_, total)| total).sum()
    }

    pub fn account_tree(&self) -> Tree<AccountLeaf> {
        tree((0..).zip(&self.accounts).map(|(index, leaf)| {
            let [deposited, spent, released] = leaf.map(Amount);
            (index, AccountLeaf { deposited, spent, released })
        }))
    }

    pub fn pair_tree(&self, provider: u32) -> Tree<PairLeaf> {
        let pairs = self.pairs.range((provider, 0)..=(provider, u32::MAX));
        tree(pairs.map(|(&(_, account), &total)| (account, PairLeaf { total: Amount(total) })))
    }

    pub fn provider_tree(&self) -> Tree<ProviderLeaf> {
        let leaf = |&(id, _): &(u32, u32)| (id, ProviderLeaf { pairs: self.pair_tree(id).root() });
        tree(BTreeMap::from_iter(self.pairs.keys().map(leaf)))
    }

    /// The hub's next root over these leaves.
    pub fn root(&self, book: &Book, hub: u16, seen: u64) -> Root {
        let before = book.hub(HubId(hub)).unwrap().newest.map(|posted| posted.root);
        Root {
            ledger: book.ledger(),
            hub: HubId(hub),
            epoch: before.map_or(Epoch(1), |before| before.epoch.next()),
            previous: before.as_ref().map(Root::id).unwrap_or_default(),
            seen: Height(seen),
            accounts: self.account_tree().root(),
            providers: self.provider_tree().root(),
        }
    }

    pub fn post(&self, book: &mut Book, hub: u16, seen: u64) {
        let root = self.root(book, hub, seen);
        act(book, hub.into(), Action::PostRoot(root)).unwrap();
    }

    pub fn row(&self, hub: u16, epoch: u32, provider: u32) -> ClaimRow {
        let proof = self.provider_tree().prove(provider);
        ClaimRow { hub: HubId(hub), epoch: Epoch(epoch), proof }
    }

    pub fn withdrawal(&self, account: AccountId, epoch: u32) -> Action {
        let proof = self.account_tree().prove(account.index.0);
        Action::Withdraw { account, epoch: Epoch(epoch), proof }
    }
}

pub fn tree<L: meterline_sumtree::Leaf>(leaves: impl IntoIterator<Item = (u32, L)>) -> Tree<L> {
    let mut tree = Tree::new();
    tree.update(&Vec::from_iter(leaves));
    tree
}
