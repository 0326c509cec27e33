//! Each kind of false root is refused, with the check that it fails, and changes nothing.

use std::collections::BTreeMap;

use meterline_protocol::{
    AccountId, AccountIndex, AccountLeaf, Amount, Epoch, Hash, Height, HubId, LedgerId, Node,
    PairLeaf, ProviderId, ProviderLeaf, Root, Signature, Voucher,
    feed::Event,
    validator::{FalseRoot, FalseRoot::*, PairChange, Refusal},
};

use crate::{
    HUB, Scene, certify, check_frames,
    world::{LEDGER, Offer, signer},
};

/// A hub's books, which a thief with its hot key may edit at will. The forged root's trees match
/// them, so that only the rule under test stands in the thief's way.
#[derive(Clone)]
struct Books {
    root: Root,
    accounts: BTreeMap<u32, AccountLeaf>,
    /// Each pair's total and signature, by account and provider.
    pairs: BTreeMap<(u32, u32), (u64, Signature)>,
}

fn voucher(account: u32, provider: u32, total: u64) -> Vec<u8> {
    let account = AccountId { hub: HUB, index: AccountIndex(account) };
    Voucher::message(LEDGER, account, ProviderId(provider), Amount(total)).to_vec()
}

impl Books {
    /// Sets a pair's total, with the payer's voucher, and leaves the account alone.
    fn set(&mut self, account: u32, provider: u32, total: u64) {
        let signature = signer(account).sign(&voucher(account, provider, total));
        self.pairs.insert((account, provider), (total, signature));
    }

    /// Adds a pair, and enters it in the account.
    fn pay(&mut self, account: u32, provider: u32, total: u64) {
        self.set(account, provider, total);
        self.leaf(account).spent.0 += total;
    }

    fn leaf(&mut self, account: u32) -> &mut AccountLeaf {
        self.accounts.entry(account).or_default()
    }

    fn sign_with(&mut self, signature: Signature) {
        self.pairs.get_mut(&(0, 0)).unwrap().1 = signature;
    }

    /// Offers every leaf. Leaves that have no tree are offered under the honest root's trees.
    fn offer(&self) -> Offer {
        let mut by_provider = BTreeMap::<u32, Vec<_>>::new();
        let mut pairs = Vec::new();
        for (&(account, provider), &(total, signature)) in &self.pairs {
            let total = Amount(total);
            by_provider.entry(provider).or_default().push((account, PairLeaf { total }));
            let (account, provider) = (AccountIndex(account), ProviderId(provider));
            pairs.push(PairChange { account, provider, total, signed_total: total, signature });
        }
        let leaf =
            |(id, pairs): (u32, Vec<_>)| Some((id, ProviderLeaf { pairs: Node::root_of(&pairs)? }));
        let providers: Option<Vec<_>> = by_provider.into_iter().map(leaf).collect();
        let providers = providers.and_then(|leaves| Node::root_of(&leaves));
        let accounts = Node::root_of(&Vec::from_iter(self.accounts.clone()));
        let mut root = self.root;
        if let Some(trees) = accounts.zip(providers) {
            (root.accounts, root.providers) = trees;
        }
        let accounts = self.accounts.iter().map(|(index, leaf)| (AccountIndex(*index), *leaf));
        Offer { root, accounts: accounts.collect(), pairs }
    }
}

/// In the second epoch, account 0 raises its total with provider 0 from 10 to 15. Account 1, which
/// has spent 20, asks for 70 and then spends 5 more, and account 2 deposits 50 more. After the seal,
/// account 3 opens, provider 3 registers and account 0 deposits 7.
fn second_epoch() -> (Scene, Books) {
    let mut scene = Scene::new();
    scene.hub.pay(0, 0, 15);
    scene.block(vec![
        Event::WithdrawalRequested { account: AccountIndex(1), amount: Amount(70) },
        Event::Deposited { account: AccountIndex(2), amount: Amount(50) },
    ]);
    scene.hub.pay(1, 1, 25);
    scene.hub.seal().unwrap();
    scene.hub.restart();
    let offer = scene.hub.offer();
    let late_deposit = Event::Deposited { account: AccountIndex(0), amount: Amount(7) };
    let late = vec![scene.chain.open(100), scene.chain.register(), late_deposit];
    scene.block(late);
    let pair = |it: &PairChange| ((it.account.0, it.provider.0), (it.total.0, it.signature));
    let books = Books {
        root: offer.root,
        accounts: offer.accounts.iter().map(|(account, leaf)| (account.0, *leaf)).collect(),
        pairs: offer.pairs.iter().map(pair).collect(),
    };
    assert_eq!(books.offer().root, offer.root);
    (scene, books)
}

fn assert_refused(name: &str, forge: impl Fn(&mut Books), expected: impl Into<Refusal>) {
    let (mut scene, honest) = second_epoch();
    let mut forged = honest.clone();
    forge(&mut forged);
    assert_eq!(certify(&mut scene.validator, &forged.offer()), Err(expected.into()), "{name}");
    assert_eq!(certify(&mut scene.validator, &honest.offer()), Ok(()), "after {name}");
}

/// A name, a change to what is offered, and the refusal that it must get.
type Case<E, T = Books> = (&'static str, fn(&mut T), E);

#[test]
fn a_root_must_continue_the_ledgers_newest() {
    let behind = Refusal::LedgerBehind { read: Height(5) };
    let cases: [Case<Refusal>; 7] = [
        ("another hub", |it| it.root.hub = HubId(0), WrongHub.into()),
        ("another ledger", |it| it.root.ledger = LedgerId([0; 8]), WrongHub.into()),
        ("an old epoch", |it| it.root.epoch = Epoch(1), Refusal::Stale { newest: Epoch(1) }),
        ("a later epoch", |it| it.root.epoch = Epoch(u32::MAX), behind.clone()),
        ("another history", |it| it.root.previous = Hash::default(), WrongPrevious.into()),
        ("seen falls", |it| it.root.seen = Height(1), SeenFell { previous: Height(2) }.into()),
        ("seen is unread", |it| it.root.seen = Height(6), behind),
    ];
    for (name, forge, expected) in cases {
        assert_refused(name, forge, expected);
    }
}

#[test]
fn a_pair_must_exist_rise_and_have_its_voucher() {
    let (account, provider) = (AccountIndex(0), ProviderId(0));
    let bad_voucher = BadVoucher { account, provider };
    let cases: [Case<FalseRoot>; 11] = [
        ("no voucher", |it| it.sign_with(Signature([0; 64])), bad_voucher.clone()),
        (
            "a lower total's",
            |it| it.sign_with(signer(0).sign(&voucher(0, 0, 14))),
            bad_voucher.clone(),
        ),
        (
            "another provider's",
            |it| it.sign_with(signer(0).sign(&voucher(0, 1, 15))),
            bad_voucher.clone(),
        ),
        (
            "another signer's",
            |it| it.sign_with(signer(1).sign(&voucher(0, 0, 15))),
            bad_voucher.clone(),
        ),
        (
            "a provider after seen",
            |it| it.pay(2, 3, 1),
            UnknownProvider { provider: ProviderId(3) },
        ),
        (
            "an account after seen pays what another is charged",
            |it| {
                it.set(3, 0, 9);
                it.leaf(0).spent.0 += 9;
            },
            UnknownAccount { account: AccountIndex(3) },
        ),
        (
            "a pair falls",
            |it| {
                it.set(0, 0, 9);
                it.leaf(0).spent = Amount(9);
            },
            PairFell { account, provider },
        ),
        (
            "a pair vanishes",
            |it| {
                it.pairs.remove(&(0, 0));
                it.leaf(0).spent = Amount(0);
            },
            WrongSpent { account, expected: Amount(10) },
        ),
        ("a new pair of zero", |it| it.pay(2, 2, 0), WrongTrees),
        (
            "one pair over the limit",
            |it| [(2, 0), (2, 1), (2, 2), (0, 2)].into_iter().for_each(|(a, p)| it.pay(a, p, 1)),
            TooManyPairs { limit: 5 },
        ),
        (
            "totals that overflow a tree",
            |it| [0, 1].into_iter().for_each(|account| it.set(account, 0, u64::MAX)),
            WrongTrees,
        ),
    ];
    for (name, forge, expected) in cases {
        assert_refused(name, forge, expected);
    }
    for (name, signature) in meterline_odd_signatures::invalid(signer(0), &voucher(0, 0, 15)) {
        assert_refused(name, |it| it.sign_with(signature), bad_voucher.clone());
    }
}

#[test]
fn an_account_must_agree_with_the_ledger_and_its_pairs() {
    let [first, second, third] = [0, 1, 2].map(AccountIndex);
    let released =
        |account, least, most| WrongReleased { account, least: Amount(least), most: Amount(most) };
    let wrong_sum = WrongSum { expected: Amount(350) };
    let cases: [Case<FalseRoot>; 11] = [
        ("a deposit after seen", |it| it.leaf(0).deposited.0 += 7, wrong_sum.clone()),
        ("earnings that nobody spent", |it| it.set(2, 2, 1), wrong_sum),
        (
            "a deposit is moved",
            |it| {
                it.leaf(0).deposited.0 += 50;
                it.leaf(2).deposited.0 -= 50;
            },
            WrongDeposited { account: first, expected: Amount(100) },
        ),
        (
            "another is charged",
            |it| {
                it.leaf(0).spent.0 -= 5;
                it.leaf(2).spent.0 += 5;
            },
            WrongSpent { account: first, expected: Amount(15) },
        ),
        ("an account after seen", |it| _ = it.leaf(3), UnknownAccount { account: AccountIndex(3) }),
        ("released money is spent", |it| it.pay(1, 0, 6), Overdrawn { account: second }),
        ("more is spent than deposited", |it| it.pay(2, 0, 151), Overdrawn { account: third }),
        (
            "an account's pairs overflow",
            |it| [1, 2].into_iter().for_each(|provider| it.set(0, provider, u64::MAX / 2)),
            Overdrawn { account: first },
        ),
        ("a request is short", |it| it.leaf(1).released.0 -= 1, released(second, 70, 70)),
        ("more than was asked", |it| it.leaf(1).released.0 += 1, released(second, 70, 70)),
        ("nobody asked", |it| it.leaf(0).released.0 += 1, released(first, 0, 0)),
    ];
    for (name, forge, expected) in cases {
        assert_refused(name, forge, expected);
    }
}

#[test]
fn the_offered_leaves_must_be_the_roots() {
    let third = AccountIndex(2);
    let cases: [Case<FalseRoot, Offer>; 5] = [
        ("other accounts", |it| it.root.accounts.hash = Hash::default(), WrongTrees),
        ("other providers", |it| it.root.providers.hash = Hash::default(), WrongTrees),
        ("an account twice", |it| it.accounts.push(it.accounts[2]), Malformed),
        ("a pair twice", |it| it.pairs.push(it.pairs[1]), Malformed),
        (
            "a deposit is left out",
            |it| it.accounts.truncate(2),
            WrongDeposited { account: third, expected: Amount(150) },
        ),
    ];
    for (name, edit, expected) in cases {
        let (scene, books) = second_epoch();
        let mut offer = books.offer();
        edit(&mut offer);
        let result = check_frames(&scene.validator, &offer, offer.frames(1));
        assert_eq!(result.err(), Some(expected.into()), "{name}");
    }
}

#[test]
fn the_limit_on_pairs_counts_those_of_earlier_roots() {
    let (mut scene, mut books) = second_epoch();
    for provider in 0..3 {
        books.pay(2, provider, 1);
    }
    certify(&mut scene.validator, &books.offer()).unwrap();
    let full = books.offer().root;
    scene.chain.blocks.push(vec![crate::world::posted(&full)]);
    crate::catch_up(&mut scene.validator, &scene.chain);

    books.root = Root { epoch: Epoch(3), previous: full.id(), ..full };
    books.pay(0, 2, 1);
    let mut offer = books.offer();
    offer.pairs.retain(|pair| (pair.account.0, pair.provider.0) == (0, 2));
    assert_eq!(certify(&mut scene.validator, &offer), Err(TooManyPairs { limit: 5 }.into()));
}

#[test]
fn only_one_root_is_signed_for_an_epoch_and_none_after_a_freeze() {
    let (mut scene, first) = second_epoch();
    let mut second = first.clone();
    second.pay(2, 2, 1);
    let (first, second) = (first.offer(), second.offer());
    // Both checks are under way before either ends.
    let checked_second = check_frames(&scene.validator, &second, second.frames(2)).unwrap();
    assert_eq!(certify(&mut scene.validator, &first), Ok(()));
    let signed_another = Err(Refusal::SignedAnother { signed: first.root.id() });
    assert_eq!(scene.validator.commit(checked_second), signed_another);
    assert_eq!(certify(&mut scene.validator, &second), signed_another);
    assert_eq!(certify(&mut scene.validator, &first), Ok(()));
    scene.block(vec![Event::Frozen]);
    assert_eq!(certify(&mut scene.validator, &first), Err(Refusal::Frozen));
}
