//! A small world to test in: two hubs with four validators, three providers, and two payers at
//! each hub. Its windows are short, and its fees are small primes.

use std::{collections::BTreeMap, sync::LazyLock};

use meterline_protocol::{ledger::*, *};
use meterline_settlement::{Book, Operation};
use meterline_sumtree::Tree;

// Parties are indexes into `KEYS`.
pub const HUBS: [usize; 2] = [0, 1];
pub const PROVIDERS: [usize; 3] = [2, 3, 4];
/// `OWNERS[h][i]` owns account `h/i`, and is its signer too.
pub const OWNERS: [[usize; 2]; 2] = [[5, 6], [7, 8]];
/// This party has only a balance.
pub const RICH: usize = 9;
/// This party has nothing.
pub const STRANGER: usize = 10;
pub const ADMIN: usize = 11;
pub const HUB_OWNER: usize = 12;
pub const VALIDATORS: [usize; 4] = [13, 14, 15, 16];
/// A validator that is registered, and that no hub uses.
pub const SPARE: usize = 17;
pub const PAYEES: [usize; 3] = [18, 19, 20];
pub const PARTIES: usize = 21;

pub const HUB: HubId = HubId(0);
pub const BALANCE: u64 = 1000;
pub const DEPOSIT: u64 = 100;
pub const SUPPLY: u64 = BALANCE + 4 * DEPOSIT;
pub const SILENCE: u32 = 40;
pub const PRESENTATION: u32 = 4;
pub const REGISTRATION_FEE: u64 = 7;
pub const PAIR_PRICE: u64 = 3;
pub const OPENING_PAIRS: u32 = 5;
pub const OPENING_PRICE: u64 = OPENING_PAIRS as u64 * PAIR_PRICE;

/// The key of zeros has small order, so anyone can sign for it.
pub const WEAK: PublicKey = PublicKey([0; 32]);

pub static KEYS: LazyLock<[SecretKey; PARTIES]> =
    LazyLock::new(|| std::array::from_fn(|n| SecretKey::from_seed([n as u8; 32])));
static BOOK: LazyLock<Book> = LazyLock::new(|| Book::new(&genesis()).unwrap());

pub fn key(party: usize) -> PublicKey {
    KEYS[party].public()
}

pub fn account(hub: u16, index: u32) -> AccountId {
    AccountId { hub: HubId(hub), index: AccountIndex(index) }
}

pub fn admission(hot_key: PublicKey) -> Admission {
    Admission {
        key: hot_key,
        owner: key(HUB_OWNER),
        addresses: vec!["hub:7000".into()],
        relays: Vec::new(),
        validators: VALIDATORS.map(key).into(),
        quorum: 3,
        max_pairs: 100,
    }
}

/// Transactions are free here, so that any party can send one. Tests of the fee set their own.
pub fn genesis() -> Genesis {
    let funded =
        |n| GenesisAccount { owner: key(n), signer: key(n), deposit: Amount(DEPOSIT), pairs: 3 };
    let hub =
        |n| GenesisHub { admission: admission(key(n)), accounts: OWNERS[n].map(funded).into() };
    let provider = |n: usize| GenesisProvider { key: key(PROVIDERS[n]), payee: key(PAYEES[n]) };
    let validator = |n| ValidatorInfo {
        key: key(n),
        address: format!("v{n}:1"),
        proof_address: format!("v{n}:2"),
    };
    Genesis {
        salt: 7,
        admin: key(ADMIN),
        terms: Terms {
            lease_s: 6,
            silence: SILENCE,
            presentation: PRESENTATION,
            backlog: 1,
            fee: Amount::ZERO,
            registration_fee: Amount(REGISTRATION_FEE),
            opening_pairs: OPENING_PAIRS,
            pair_price: Amount(PAIR_PRICE),
        },
        balances: vec![(key(RICH), Amount(BALANCE))],
        providers: [0, 1, 2].map(provider).into(),
        validators: VALIDATORS.into_iter().chain([SPARE]).map(validator).collect(),
        hubs: HUBS.map(hub).into(),
    }
}

/// The book of [`genesis`], about to make block 1.
pub fn book() -> Book {
    BOOK.clone()
}

/// Executes one action. If it fails, it must have changed nothing.
pub fn act(book: &mut Book, sender: usize, action: Action) -> Outcome {
    let before = book.clone();
    let outcome = book.execute(key(sender), &Operation::of(book.ledger(), action));
    assert!(outcome.is_ok() || *book == before, "{outcome:?} changed the book");
    outcome
}

pub fn pass(book: &mut Book, blocks: u32) {
    (0..blocks).for_each(|_| book.end_block());
}

/// All the money that the book shows, wherever it is.
pub fn money(book: &Book) -> u64 {
    let balances = KEYS.iter().map(|key| book.balance(&key.public()));
    let held: Amount = balances.chain(book.hubs(HUB).map(|hub| hub.pool)).sum();
    let floats = (0..book.provider_count()).filter_map(|id| book.float(ProviderId(id)));
    floats.map(|it| it.held.0).sum::<u64>() + (held + book.burned()).0
}

/// These parties' balances, after a check that no money was made or lost.
pub fn balances<const N: usize>(book: &Book, parties: [usize; N]) -> [u64; N] {
    assert_eq!(money(book), SUPPLY);
    parties.map(|party| book.balance(&key(party)).0)
}

pub fn attestations(signers: &[usize], message: &[u8]) -> Vec<Attestation> {
    signers.iter().map(|&signer| Attestation::sign(&KEYS[signer], message)).collect()
}

/// Ends the move of `from` as the book now has it, with the signature of `owner`.
pub fn finish_move(
    book: &Book,
    owner: usize,
    from: AccountId,
    to: AccountId,
    amount: u64,
) -> Action {
    let AccountInfo { requests, withdrawn, .. } = book.account(from).unwrap();
    let owner = Attestation::sign(&KEYS[owner], &move_message(book.ledger(), from, to, 9));
    Action::FinishMove { from, to, requests, withdrawn, amount: Amount(amount), expires: 9, owner }
}

/// A refund of 5 by `provider`, from the store that is named 7.
pub fn repayment(provider: u32, account: AccountId, before: u64) -> Repayment {
    let (provider, position) =
        (ProviderId(provider), StorePosition { store: 7, generation: 0, records: 9 });
    let (amount, before, totals) = (Amount(5), Amount(before), Amount(50));
    Repayment { provider, position, origin: 6, account, amount, before, seen: before, totals }
}

pub fn repay(ledger: LedgerId, hot_key: usize, repayment: Repayment) -> Action {
    let hot_key = Attestation::sign(&KEYS[hot_key], &repayment.message(ledger));
    Action::Repay { repayment: repayment.into(), hot_key }
}

/// Posts `root` with the signatures of `hot_key` and `validators`.
pub fn signed_by(root: Root, hot_key: usize, validators: &[usize]) -> Action {
    let hub = Attestation::sign(&KEYS[hot_key], &root.message());
    let certificate = Certificate { hub, validators: attestations(validators, &root.message()) };
    Action::PostRoot { root: Box::new(root), certificate }
}

/// Posts `root` with the signatures of its hub and of a quorum.
pub fn certified(root: Root) -> Action {
    signed_by(root, root.hub.0.into(), &VALIDATORS[..3])
}

/// A receipt's account, provider, total and epoch, at [`HUB`].
pub type Paid = (u32, u32, u64, u32);

/// The hub's receipt, and the signature of its voucher.
pub fn receipted(paid: Paid) -> (Receipt, Signature) {
    receipted_on(BOOK.ledger(), paid)
}

/// As [`receipted`], for a book with another genesis.
pub fn receipted_on(
    ledger: LedgerId,
    (index, provider, total, epoch): Paid,
) -> (Receipt, Signature) {
    let statement = Statement {
        ledger,
        account: account(0, index),
        provider: ProviderId(provider),
        previous: Amount::ZERO,
        total: Amount(total),
        epoch: Epoch(epoch),
        attempt: AttemptId::default(),
    };
    let Statement { ledger, account, provider, total, .. } = statement;
    let proof = Group::sign(&[statement.hash()], &KEYS[HUBS[0]]).prove(0..1);
    let voucher = Voucher::sign(&KEYS[signer(index)], ledger, account, provider, total);
    (Receipt { statement, proof }, voucher.signature)
}

/// Accounts after those of genesis are opened by [`RICH`].
pub fn signer(account: u32) -> usize {
    OWNERS[0].get(account as usize).copied().unwrap_or(RICH)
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
        act(book, STRANGER, certified(root)).unwrap();
    }

    pub fn row(&self, hub: u16, epoch: u32, provider: u32) -> ClaimRow {
        let proof = self.provider_tree().prove(provider);
        ClaimRow { hub: HubId(hub), epoch: Epoch(epoch), proof }
    }

    pub fn withdrawal(&self, account: AccountId, epoch: u32) -> Action {
        let proof = self.account_tree().prove(account.index.0);
        Action::Withdraw { account, epoch: Epoch(epoch), proof }
    }

    /// Holds a receipt against these leaves, as the root of `epoch`.
    pub fn fraud_proof(&self, epoch: u32, paid @ (account, provider, ..): Paid) -> FraudProof {
        let pair = self.pair_tree(provider).prove(account);
        let proof = PairProof { provider: self.provider_tree().prove(provider), pair };
        FraudProof { hub_key: key(HUBS[0]), receipt: receipted(paid).0, epoch: Epoch(epoch), proof }
    }

    pub fn presented(&self, paid @ (account, provider, ..): Paid) -> PresentedRow {
        let (receipt, voucher) = receipted(paid);
        PresentedRow {
            receipt,
            signer: key(signer(account)),
            voucher,
            pair: self.pair_tree(provider).prove(account),
            account: self.account_tree().prove(account),
        }
    }

    pub fn present(&self, provider: u32, rows: Vec<PresentedRow>) -> Action {
        let proof = self.provider_tree().prove(provider);
        let provider = ProviderId(provider);
        Action::Present { hub: HUB, hub_key: key(HUBS[0]), provider, proof, rows }
    }

    /// Reserves these receipts, with no proofs.
    pub fn reserve(&self, provider: u32, receipts: &[Paid]) -> Action {
        let bare = |&paid| PresentedRow {
            pair: Proof::default(),
            account: Proof::default(),
            ..self.presented(paid)
        };
        let rows = receipts.iter().map(bare).collect();
        Action::Reserve { hub: HUB, hub_key: key(HUBS[0]), provider: ProviderId(provider), rows }
    }

    pub fn settle(&self, index: u32, provider: u32) -> Action {
        let pair = self.pair_tree(provider).prove(index);
        let pair = PairProof { provider: self.provider_tree().prove(provider), pair };
        let leaf = self.account_tree().prove(index);
        Action::Settle {
            account: account(0, index),
            provider: ProviderId(provider),
            pair,
            leaf,
            keep: Amount::ZERO,
        }
    }

    /// With the pair's proof in these leaves, as the root of `epoch`.
    pub fn repay_from_float(&self, epoch: u32, repayment: Repayment) -> Action {
        let (provider, index) = (repayment.provider.0, repayment.account.index.0);
        let pair = self.pair_tree(provider).prove(index);
        let proof = PairProof { provider: self.provider_tree().prove(provider), pair }.into();
        Action::RepayFromFloat { repayment: repayment.into(), proof: Some((Epoch(epoch), proof)) }
    }

    pub fn refund(&self, index: u32) -> Action {
        Action::Refund { account: account(0, index), proof: self.account_tree().prove(index) }
    }
}

pub fn tree<L: meterline_sumtree::Leaf>(leaves: impl IntoIterator<Item = (u32, L)>) -> Tree<L> {
    let mut tree = Tree::new();
    tree.update(&Vec::from_iter(leaves));
    tree
}
