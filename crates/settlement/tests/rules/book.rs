//! The rules of money, one row each.

use meterline_protocol::{feed::*, ledger::*, *};
use meterline_settlement::{Book, Operation};

use crate::world::*;

/// The identity point, for which anyone can sign.
const WEAK: PublicKey = {
    let mut bytes = [0; 32];
    bytes[0] = 1;
    PublicKey(bytes)
};

fn book() -> Book {
    Book::new(&genesis()).unwrap()
}

fn claim(book: &mut Book, provider: u32, rows: Vec<ClaimRow>) -> (u64, Vec<(u8, BadRow)>) {
    match act(book, STRANGER, Action::Claim { provider: ProviderId(provider), rows }) {
        Ok(Effect::Claimed { paid, bad_rows, .. }) => (paid.0, bad_rows),
        other => panic!("{other:?}"),
    }
}

#[test]
fn joining_and_depositing() {
    use {Action::*, Failure::*};
    let (mine, all, more) = (account(0, 0), Amount(BALANCE), Amount(BALANCE + 1));
    let hub = |count, bond| RegisterHub { addresses: vec!["a:1".into(); count], bond };
    let open = |hub, signer, deposit| OpenAccount { hub: HubId(hub), signer, deposit };
    let short = InsufficientFunds { balance: all };
    let cases = [
        (RICH, Transfer { to: key(STRANGER), amount: all }, None),
        (RICH, Transfer { to: key(RICH), amount: all }, None),
        (RICH, Transfer { to: key(STRANGER), amount: more }, Some(short)),
        (RICH, Transfer { to: key(STRANGER), amount: Amount::ZERO }, Some(ZeroAmount)),
        (RICH, hub(3, Amount(BOND)), None),
        (RICH, hub(3, Amount(BOND - 1)), Some(SmallBond { least: Amount(BOND) })),
        (RICH, hub(3, more), Some(short)),
        (RICH, hub(0, all), Some(BadAddresses)),
        (RICH, hub(MAX_ADDRESSES + 1, all), Some(BadAddresses)),
        (HUBS[1], hub(3, all), Some(AlreadyHub { hub: HubId(1) })),
        (STRANGER, RegisterProvider, None),
        (PROVIDERS[2], RegisterProvider, Some(AlreadyProvider { provider: ProviderId(2) })),
        (RICH, open(1, key(STRANGER), all), None),
        (RICH, open(1, key(STRANGER), more), Some(short)),
        (RICH, open(2, key(STRANGER), all), Some(UnknownHub)),
        (RICH, open(1, WEAK, all), Some(WeakKey)),
        (OWNERS[0][0], open(1, key(STRANGER), Amount::ZERO), Some(AlreadyOpen { account: mine })),
        (RICH, Deposit { account: mine, amount: all }, None),
        (RICH, Deposit { account: mine, amount: more }, Some(short)),
        (RICH, Deposit { account: mine, amount: Amount::MAX }, Some(Overflow)),
        (RICH, Deposit { account: account(0, 2), amount: all }, Some(UnknownAccount)),
        (OWNERS[0][0], RequestWithdrawal { account: mine, amount: Amount::MAX }, None),
        (OWNERS[0][1], RequestWithdrawal { account: mine, amount: all }, Some(NotOwner)),
        (RICH, Claim { provider: ProviderId(3), rows: vec![] }, Some(UnknownProvider)),
    ];
    for (sender, action, expected) in cases {
        let mut book = book();
        assert_eq!(act(&mut book, sender, action.clone()).err(), expected, "{action:?}");
        assert_eq!(money(&book), SUPPLY, "{action:?}");
    }
    for action in [RegisterProvider, hub(1, all), open(0, key(RICH), Amount::ZERO)] {
        assert_eq!(
            book().execute(WEAK, &Operation::of(genesis().id(), WEAK, action)),
            Err(WeakKey)
        );
    }
}

#[test]
fn a_root_follows_the_one_before_and_accounts_for_every_unit() {
    use Failure::*;
    let (mut book, mut leaves) = (book(), Leaves::at_genesis().pay(0, 0, 10));
    pass(&mut book, 1);
    leaves.post(&mut book, 0, 1);
    act(&mut book, RICH, Action::Deposit { account: account(0, 1), amount: Amount(5) }).unwrap();
    pass(&mut book, 1);
    leaves.accounts[1][0] += 5;
    let good = leaves.root(&book, 0, 2);
    let [sum, old_sum] = [205, 200].map(|sum| WrongSum { deposited: Amount(sum) });
    let cases: [(fn(&mut Root), _); 11] = [
        (|r| r.ledger.0[0] ^= 1, ForeignRoot),
        (|r| r.hub = HubId(1), NotHub),
        (|r| r.hub = HubId(2), UnknownHub),
        (|r| r.epoch = Epoch(1), WrongEpoch { expected: Epoch(2) }),
        (|r| r.epoch = Epoch(3), WrongEpoch { expected: Epoch(2) }),
        (|r| r.previous = Hash::default(), WrongPrevious),
        (|r| r.seen = Height(0), WrongSeen { least: Height(1) }),
        (|r| r.seen = Height(3), WrongSeen { least: Height(1) }),
        (|r| r.seen = Height(1), old_sum),
        (|r| r.providers.sum = u64::MAX, sum),
        (|r| (r.providers.sum, r.accounts.sum) = (9, 196), EarningsFell { earned: Amount(10) }),
    ];
    for (spoil, expected) in cases {
        let mut root = good;
        spoil(&mut root);
        assert_eq!(act(&mut book, HUBS[0], Action::PostRoot(root)), Err(expected));
    }
    assert_eq!(act(&mut book, STRANGER, Action::PostRoot(good)), Err(NotHub));
    let posted = act(&mut book, HUBS[0], Action::PostRoot(good));
    assert_eq!(posted, Ok(Effect::RootPosted { hub: HubId(0), epoch: Epoch(2) }));
    let before = book.clone();
    assert_eq!(act(&mut book, HUBS[0], Action::PostRoot(good)), posted);
    assert_eq!(book, before, "a root that is posted twice is there once");
}

#[test]
fn claims_are_cumulative_and_their_rows_stand_alone() {
    use BadRow::*;
    let mut book = book();
    let first = Leaves::at_genesis().pay(0, 0, 10).pay(1, 0, 5).pay(1, 1, 7);
    let (second, other) = (first.clone().pay(0, 0, 20), Leaves::at_genesis().pay(0, 0, 1));
    first.post(&mut book, 0, 0);
    other.post(&mut book, 1, 0);
    pass(&mut book, FINALITY);
    second.post(&mut book, 0, 0);
    assert_eq!(claim(&mut book, 0, vec![first.row(0, 1, 0)]), (0, vec![(0, NotFinal)]));
    pass(&mut book, 1);
    let rows = vec![
        second.row(0, 2, 0),
        first.row(0, 3, 0),
        first.row(9, 1, 0),
        second.row(0, 1, 0),
        first.row(0, 1, 1),
        first.row(1, 1, 0),
        first.row(0, 1, 0),
        first.row(0, 1, 0),
        other.row(1, 1, 0),
    ];
    let bad = [NotFinal, UnknownRoot, UnknownRoot, BadProof, BadProof, BadProof];
    assert_eq!(claim(&mut book, 0, rows), (16, (0..).zip(bad).collect()));
    assert_eq!(claim(&mut book, 2, vec![first.row(0, 1, 0)]), (0, vec![(0, BadProof)]));
    pass(&mut book, FINALITY);
    assert_eq!(claim(&mut book, 0, vec![second.row(0, 2, 0), first.row(0, 1, 0)]), (20, vec![]));
    assert_eq!(claim(&mut book, 0, vec![second.row(0, 2, 0)]), (0, vec![]));
    assert_eq!(claim(&mut book, 1, vec![first.row(0, 1, 1)]), (7, vec![]), "old roots stay good");

    let paid = book.provider(ProviderId(0)).unwrap().paid;
    assert_eq!(paid, [(HubId(0), Amount(35)), (HubId(1), Amount(1))]);
    assert_eq!([PROVIDERS[0], STRANGER].map(|n| book.balance(&key(n)).0), [36, 0]);
    assert_eq!(money(&book), SUPPLY);
}

#[test]
fn a_withdrawal_pays_the_owner_what_was_released_once() {
    let (mut book, mine) = (book(), account(0, 1));
    let leaves = Leaves::at_genesis().pay(1, 0, 60).release(1, 40);
    let paid = |paid| Ok(Effect::Withdrawn { account: mine, paid: Amount(paid) });
    leaves.post(&mut book, 0, 0);
    let early = act(&mut book, STRANGER, leaves.withdrawal(mine, 1));
    assert_eq!(early, Err(Failure::Row { row: BadRow::NotFinal }));
    pass(&mut book, FINALITY + 1);
    let proof = leaves.account_tree().prove(1);
    let stolen = Action::Withdraw { account: account(0, 0), epoch: Epoch(1), proof };
    for false_one in [stolen, leaves.clone().release(1, 1).withdrawal(mine, 1)] {
        assert_eq!(
            act(&mut book, STRANGER, false_one),
            Err(Failure::Row { row: BadRow::BadProof })
        );
    }
    assert_eq!(act(&mut book, STRANGER, leaves.withdrawal(mine, 1)), paid(40));
    assert_eq!(act(&mut book, STRANGER, leaves.withdrawal(mine, 1)), paid(0));
    assert_eq!([OWNERS[0][1], STRANGER].map(|n| book.balance(&key(n)).0), [40, 0]);
}

#[test]
fn a_lying_hub_cannot_reach_past_its_own_pool() {
    let mut book = book();
    let to = |provider| Leaves::at_genesis().pay(0, provider, 100).pay(1, provider, 50);
    let last = to(1).release(1, u64::MAX);
    to(0).post(&mut book, 0, 0);
    last.post(&mut book, 0, 0);
    pass(&mut book, FINALITY + 1);
    assert_eq!(claim(&mut book, 0, vec![to(0).row(0, 1, 0)]), (150, vec![]));
    assert_eq!(claim(&mut book, 1, vec![last.row(0, 2, 1)]), (50, vec![(0, BadRow::PoolEmpty)]));
    act(&mut book, STRANGER, last.withdrawal(account(0, 1), 2)).unwrap();
    assert_eq!(Vec::from_iter(book.hubs().iter().map(|hub| hub.pool.0)), [0, 2 * DEPOSIT]);
    assert_eq!(book.provider(ProviderId(1)).unwrap().paid_by(HubId(0)), Amount(50));
    assert_eq!(money(&book), SUPPLY);
}

#[test]
fn a_feed_holds_every_event_of_finished_blocks_once_and_in_order() {
    let mut book = book();
    let top_up = |hub| Action::Deposit { account: account(hub, 1), amount: Amount(1) };
    let request = Action::RequestWithdrawal { account: account(0, 0), amount: Amount(3) };
    let request = Operation::of(book.ledger(), key(OWNERS[0][0]), request);
    for _ in 0..MAX_PAGE {
        book.execute(key(OWNERS[0][0]), &request).unwrap();
    }
    act(&mut book, STRANGER, Action::RegisterProvider).unwrap();
    act(&mut book, RICH, top_up(1)).unwrap();
    Leaves::at_genesis().post(&mut book, 0, 0);
    pass(&mut book, 4);
    act(&mut book, RICH, top_up(0)).unwrap();

    let registered = |id, n| Event::ProviderRegistered { provider: ProviderId(id), key: key(n) };
    let mut expected = Vec::from_iter((0..).zip(PROVIDERS).map(|(id, n)| registered(id, n)));
    expected.extend((0..).zip(OWNERS[0].map(key)).map(|(index, owner)| {
        let (account, deposit) = (AccountIndex(index), Amount(DEPOSIT));
        Event::AccountOpened { account, owner, signer: owner, deposit }
    }));
    expected.push(registered(3, STRANGER));
    let requested = Event::WithdrawalRequested { account: AccountIndex(0), amount: Amount(3) };
    expected.extend([requested; MAX_PAGE]);
    let id = book.root(HubId(0), Epoch(1)).unwrap().root.id();
    expected
        .extend([Event::RootPosted { epoch: Epoch(1), id }, Event::RootFinal { epoch: Epoch(1) }]);

    let at = |height, offset| Cursor { height: Height(height), offset };
    let page = |from| book.feed(HubId(0), from).unwrap();
    let (first, second) = (page(at(0, 0)), page(at(1, MAX_PAGE as u32 - 5)));
    assert_eq!((first.to, second.to), (second.from, at(5, 0)));
    assert_eq!([first.events, second.events].concat(), expected);
    assert_eq!(page(at(0, 4)).events[..2], expected[4..6]);
    assert_eq!(page(at(5, 0)), Page { from: at(5, 0), to: at(5, 0), events: vec![] });
    assert_eq!(book.feed(HubId(2), at(0, 0)), None);
}

#[test]
fn a_genesis_that_breaks_a_rule_is_refused() {
    let cases: [(fn(&mut Genesis), _); 10] = [
        (|g| g.balances.push((key(RICH), Amount::MAX)), "more than 2^64"),
        (|g| g.providers.push(g.providers[0]), "already provider 0"),
        (|g| g.providers.push(WEAK), "weak"),
        (|g| g.hubs[1].accounts[0] = g.hubs[0].accounts[0], "already owns account 0/0"),
        (|g| g.hubs[0].bond.0 -= 1, "bond must be at least 50"),
        (|g| g.hubs[0].addresses.clear(), "addresses"),
        (|g| g.terms.finality = 0, "`finality` must be at least 1"),
        (|g| g.terms.presentation = 1199, "`presentation` must be at least 1200"),
        (|g| g.terms.root_gap = 19, "`lease_s` must be at least 608"),
        (|g| g.terms.silence = 299, "`silence` must be at least 300"),
    ];
    for (spoil, expected) in cases {
        let mut genesis = genesis();
        spoil(&mut genesis);
        let error = Book::new(&genesis).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
    let bytes = genesis().to_bytes();
    assert_eq!(Genesis::from_bytes(&bytes), Ok(genesis()));
    assert_eq!(Genesis::from_bytes(&bytes[1..]), Err(BadGenesis::NotGenesis));
    assert!(matches!(Genesis::from_bytes(&bytes[..99]), Err(BadGenesis::Damaged(_))));
}
