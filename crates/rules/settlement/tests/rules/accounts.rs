//! Balances, providers, accounts and allowances, the feed that reports them, and genesis.

use meterline_protocol::{feed::*, ledger::*, *};
use meterline_settlement::{Book, Operation};

use crate::world::*;

#[test]
fn joining_and_depositing() {
    use {Action::*, Failure::*};
    let mine = account(0, 0);
    let all = Amount(BALANCE);
    let more = Amount(BALANCE + 1);
    let most_deposit = BALANCE - REGISTRATION_FEE - OPENING_PRICE;
    let open =
        |hub, signer, deposit| OpenAccount { hub: HubId(hub), signer, deposit: Amount(deposit) };
    let short = InsufficientFunds { balance: all, needed: more };
    let broke = |needed| InsufficientFunds { balance: Amount::ZERO, needed: Amount(needed) };
    let register = |payee| RegisterProvider { payee };
    let cases = [
        (RICH, Transfer { to: key(STRANGER), amount: all }, None),
        (RICH, Transfer { to: key(RICH), amount: all }, None),
        (RICH, Transfer { to: key(STRANGER), amount: more }, Some(short)),
        (RICH, Transfer { to: key(STRANGER), amount: Amount::ZERO }, Some(ZeroAmount)),
        (RICH, Transfer { to: WEAK, amount: all }, Some(WeakKey)),
        (RICH, register(key(STRANGER)), None),
        (RICH, register(WEAK), Some(WeakKey)),
        (STRANGER, register(key(RICH)), Some(broke(REGISTRATION_FEE))),
        (PROVIDERS[2], register(key(RICH)), Some(AlreadyProvider { provider: ProviderId(2) })),
        (RICH, open(1, key(STRANGER), most_deposit), None),
        (RICH, open(1, key(STRANGER), most_deposit + 1), Some(short)),
        (RICH, open(1, key(STRANGER), u64::MAX), Some(Overflow)),
        (RICH, open(2, key(STRANGER), 1), Some(UnknownHub)),
        (RICH, open(1, WEAK, 1), Some(WeakKey)),
        (OWNERS[0][0], open(0, key(OWNERS[0][0]), 0), Some(AlreadyOpen { account: mine })),
        (RICH, Deposit { account: mine, amount: all }, None),
        (RICH, Deposit { account: mine, amount: more }, Some(short)),
        (RICH, Deposit { account: mine, amount: Amount::MAX }, Some(Overflow)),
        (RICH, Deposit { account: account(0, 2), amount: all }, Some(UnknownAccount)),
        (RICH, BuyPairs { account: mine, pairs: 1 }, Some(NotOwner)),
        (OWNERS[0][0], BuyPairs { account: mine, pairs: 0 }, Some(ZeroAmount)),
        (OWNERS[0][0], BuyPairs { account: mine, pairs: 2 }, Some(broke(2 * PAIR_PRICE))),
        (OWNERS[0][0], BuyPairs { account: mine, pairs: u32::MAX }, Some(Overflow)),
        (OWNERS[0][0], RequestWithdrawal { account: mine, amount: Amount::MAX }, None),
        (OWNERS[0][1], RequestWithdrawal { account: mine, amount: all }, Some(NotOwner)),
        (RICH, Claim { provider: ProviderId(3), rows: vec![] }, Some(UnknownProvider)),
    ];
    for (sender, action, expected) in cases {
        let mut book = book();
        assert_eq!(act(&mut book, sender, action.clone()).err(), expected, "{action:?}");
        assert_eq!(money(&book), SUPPLY, "{action:?}");
    }
}

#[test]
fn pairs_are_bought_from_the_hubs_owner_outside_the_pool() {
    let mut book = book();
    let open = Action::OpenAccount { hub: HUB, signer: key(STRANGER), deposit: Amount(50) };
    act(&mut book, RICH, open).unwrap();
    act(&mut book, RICH, Action::BuyPairs { account: account(0, 2), pairs: 10 }).unwrap();
    let price = OPENING_PRICE + 10 * PAIR_PRICE;
    assert_eq!(
        balances(&book, [RICH, HUB_OWNER]),
        [BALANCE - 50 - REGISTRATION_FEE - price, price]
    );
    assert_eq!(book.account(account(0, 2)).unwrap().pairs, OPENING_PAIRS + 10);
    let hub = book.hub(HUB).unwrap();
    assert_eq!([hub.pool, hub.deposited], [Amount(2 * DEPOSIT + 50); 2]);
}

#[test]
fn an_owner_has_an_account_for_each_hub_and_signer_until_the_hub_is_full() {
    let mut genesis = genesis();
    genesis.hubs[0].admission.max_pairs = 4;
    let mut book = Book::new(&genesis).unwrap();
    let mut open = |hub, signer| {
        let action =
            Action::OpenAccount { hub: HubId(hub), signer: key(signer), deposit: Amount(1) };
        act(&mut book, RICH, action).err()
    };
    assert_eq!([open(1, RICH), open(0, RICH), open(0, STRANGER)], [None; 3]);
    assert_eq!(open(0, ADMIN), Some(Failure::HubFull));
    let owned = |after| Vec::from_iter(book.accounts_of(key(RICH), after).map(|it| it.id));
    let all = owned(None);
    assert_eq!((all.len(), all[2]), (3, account(1, 2)));
    assert_eq!(owned(Some(all[0])), all[1..]);
}

#[test]
fn a_provider_names_one_store_at_a_time() {
    let mut book = book();
    let provider = ProviderId(0);
    let named = Ok(Effect::StoreNamed { provider });
    let steps = [
        (PAYEES[0], Some(1), Err(Failure::UnknownProvider), None),
        (PROVIDERS[0], Some(1), named.clone(), Some(1)),
        (PROVIDERS[0], Some(1), named.clone(), Some(1)),
        (PROVIDERS[0], Some(2), Err(Failure::OtherStore), Some(1)),
        (PROVIDERS[0], None, named.clone(), None),
        (PROVIDERS[0], Some(2), named, Some(2)),
    ];
    for (sender, store, outcome, afterwards) in steps {
        assert_eq!(act(&mut book, sender, Action::NameStore { store }), outcome);
        assert_eq!(book.provider(provider).unwrap().store, afterwards);
    }
}

#[test]
fn a_stores_position_only_rises_and_outlasts_its_name() {
    let mut book = book();
    let at = |store, generation, records| StorePosition { store, generation, records };
    let name = |store| Action::NameStore { store };
    let advance = |position| Action::AdvanceStore { position };
    let steps = [
        (name(Some(2)), None, at(2, 0, 0)),
        (advance(at(2, 0, 9)), None, at(2, 0, 9)),
        (advance(at(2, 1, 5)), None, at(2, 1, 5)),
        (advance(at(2, 0, 10)), None, at(2, 1, 5)),
        (advance(at(3, 2, 6)), Some(Failure::OtherStore), at(2, 1, 5)),
        (name(None), None, at(2, 1, 5)),
        (advance(at(2, 1, 6)), Some(Failure::OtherStore), at(2, 1, 5)),
        (name(Some(2)), None, at(2, 1, 5)),
        (name(None), None, at(2, 1, 5)),
        (name(Some(1)), None, at(1, 0, 0)),
    ];
    for (action, failure, afterwards) in steps {
        assert_eq!(act(&mut book, PROVIDERS[0], action).err(), failure);
        assert_eq!(book.provider(ProviderId(0)).unwrap().last_store, Some(afterwards));
    }
    assert_eq!(act(&mut book, PAYEES[0], advance(at(1, 0, 1))), Err(Failure::UnknownProvider));
}

#[test]
fn only_the_payee_replaces_a_hot_key_and_only_by_one_that_agrees() {
    let mut book = book();
    let provider = ProviderId(0);
    let fund = Action::Transfer { to: key(PAYEES[0]), amount: Amount(REGISTRATION_FEE) };
    act(&mut book, RICH, fund).unwrap();
    let ledger = book.ledger();
    let consent = |by: usize, id| Attestation::sign(&KEYS[by], &provider_key_message(ledger, id));
    let replace = |new_key| Action::ReplaceProviderKey { provider, new_key };
    let cases = [
        (PROVIDERS[0], consent(STRANGER, provider), Failure::NotPayee),
        (PAYEES[1], consent(STRANGER, provider), Failure::NotPayee),
        (PAYEES[0], consent(STRANGER, ProviderId(1)), Failure::NoConsent),
        (
            PAYEES[0],
            Attestation { key: key(RICH), ..consent(STRANGER, provider) },
            Failure::NoConsent,
        ),
        (PAYEES[0], Attestation { key: WEAK, signature: Signature::default() }, Failure::WeakKey),
        (
            PAYEES[0],
            consent(PROVIDERS[1], provider),
            Failure::AlreadyProvider { provider: ProviderId(1) },
        ),
    ];
    for (sender, new_key, expected) in cases {
        assert_eq!(act(&mut book, sender, replace(new_key)), Err(expected));
    }
    act(&mut book, PAYEES[0], replace(consent(STRANGER, provider))).unwrap();
    assert_eq!(book.provider_of(&key(PROVIDERS[0])), None);
    let found = book.provider_of(&key(STRANGER)).unwrap();
    assert_eq!((found.id, found.payee), (provider, key(PAYEES[0])));
    pass(&mut book, 1);
    for hub in [HubId(0), HubId(1)] {
        let page = book.feed(hub, Cursor { height: Height(1), offset: 0 }).unwrap();
        assert_eq!(page.events[1..], [Event::ProviderKeyReplaced { provider, key: key(STRANGER) }]);
    }
}

#[test]
fn a_feed_holds_every_event_of_finished_blocks_once_and_in_order() {
    let mut book = book();
    let top_up = |hub| Action::Deposit { account: account(hub, 1), amount: Amount(1) };
    let request = Action::RequestWithdrawal { account: account(0, 0), amount: Amount(3) };
    let request = Operation::of(book.ledger(), request);
    for _ in 0..MAX_PAGE {
        book.execute(key(OWNERS[0][0]), &request).unwrap();
    }
    act(&mut book, RICH, Action::RegisterProvider { payee: key(RICH) }).unwrap();
    act(&mut book, RICH, top_up(1)).unwrap();
    Leaves::at_genesis().post(&mut book, 0, 0);
    pass(&mut book, 4);
    act(&mut book, RICH, top_up(0)).unwrap();

    let registered = |id, n| Event::ProviderRegistered { provider: ProviderId(id), key: key(n) };
    let mut expected = Vec::from_iter((0..).zip(PROVIDERS).map(|(id, n)| registered(id, n)));
    for (account, owner) in (0..).map(AccountIndex).zip(OWNERS[0].map(key)) {
        let deposit = Amount(DEPOSIT);
        expected.push(Event::AccountOpened { account, owner, signer: owner, deposit, pairs: 3 });
    }
    expected.push(registered(3, RICH));
    let requested = Event::WithdrawalRequested { account: AccountIndex(0), amount: Amount(3) };
    expected.extend([requested; MAX_PAGE]);
    let id = book.root(HUB, Epoch(1)).unwrap().root.id();
    expected.push(Event::RootPosted { epoch: Epoch(1), id });

    let at = |height, offset| Cursor { height: Height(height), offset };
    let page = |from| book.feed(HUB, from).unwrap();
    let block = |height| Event::Block { height: Height(height) };
    let first = page(at(0, 0));
    let second = page(first.to);
    assert_eq!((first.to.height, second.to), (Height(1), at(5, 0)));
    assert_eq!(
        [first.events[0], first.events[6], second.events[0]],
        [block(0), block(1), block(1)]
    );
    let mut events = [first.events, second.events].concat();
    events.retain(|event| !matches!(event, Event::Block { .. }));
    assert_eq!(events, expected);
    assert_eq!(page(at(0, 4)).events[..4], [block(0), expected[4], block(1), expected[5]]);
    assert_eq!(page(at(5, 0)), Page { from: at(5, 0), to: at(5, 0), events: vec![] });
    assert_eq!(book.feed(HubId(2), at(0, 0)), None);
}

#[test]
fn a_genesis_that_breaks_a_rule_is_refused() {
    let cases: [(fn(&mut Genesis), _); 14] = [
        (|g| g.balances.push((key(RICH), Amount::MAX)), "more than 2^64"),
        (|g| g.providers.push(g.providers[0]), "already provider 0"),
        (|g| g.admin = WEAK, "weak"),
        (|g| g.providers[0].key = WEAK, "weak"),
        (|g| g.providers[0].payee = WEAK, "weak"),
        (|g| g.validators[4].key = WEAK, "weak"),
        (|g| g.hubs[0].admission.owner = WEAK, "weak"),
        (|g| g.validators.clear(), "has no addresses"),
        (|g| g.hubs[0].accounts[1] = g.hubs[0].accounts[0], "already has account 0/0"),
        (|g| g.hubs[0].admission.quorum = 2, "majority"),
        (|g| g.hubs[0].admission.addresses.clear(), "addresses"),
        (|g| g.terms.presentation = 3, "`presentation` must be at least 4"),
        (|g| g.terms.lease_s = 5, "`lease_s` must be at least 6"),
        (|g| g.terms.silence = 2, "`silence` must be at least 3"),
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

#[test]
fn one_payout_is_deposited_at_another_hub_once() {
    let (mut book, from, owner) = (book(), account(0, 0), OWNERS[0][0]);
    act(&mut book, RICH, Action::Transfer { to: key(owner), amount: Amount(BALANCE) }).unwrap();
    let leaves = Leaves::at_genesis().release(0, 7);
    let root = certified(leaves.root(&book, 0, 0));
    act(&mut book, HUBS[0], root).unwrap();
    act(&mut book, STRANGER, leaves.withdrawal(from, 1)).unwrap();

    let account = account(1, 2);
    for (sender, since, amount, outcome) in [
        (RICH, 0, 7, Err(Failure::NotOwner)),
        (owner, 7, 0, Ok(Effect::AccountOpened { account, deposit: Amount::ZERO })),
        (owner, 0, 7, Ok(Effect::Deposited { account, amount: Amount(7) })),
        (owner, 0, 7, Err(Failure::AlreadyMoved)),
    ] {
        let (since, amount) = (Amount(since), Amount(amount));
        let action = Action::Redeposit { from, since, until: Amount(7), hub: HubId(1), amount };
        assert_eq!(act(&mut book, sender, action), outcome);
        assert_eq!(money(&book), SUPPLY);
    }
}

#[test]
fn every_key_of_small_order_is_found_in_a_genesis() {
    assert_eq!(genesis().forgeable_key(), None);
    for weak in meterline_odd_signatures::SMALL_ORDER.iter().copied().map(PublicKey) {
        let [mut first, mut second] = [genesis(), genesis()];
        (first.hubs[0].accounts[1].owner, second.hubs[1].accounts[0].signer) = (weak, weak);
        assert_eq!([first, second].map(|it| it.forgeable_key()), [Some(weak); 2]);
    }
}
