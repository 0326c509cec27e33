//! A hub that lies is frozen before its root is final, and one that does not never is (R15).

use meterline_protocol::{ledger::*, *};
use meterline_settlement::{Book, Chain, check};

use crate::{evidence::*, world::*};

const ACCOUNTS: Subject = Subject::Accounts { from: AccountIndex(0) };
const LISTING: Subject = Subject::Listing { account: AccountIndex(0) };
const PAYER: usize = OWNERS[0][0];

/// The payer has money for fees, and these roots are posted in block 1.
fn posted(roots: &[&Leaves]) -> Book {
    let mut book = SHORT.clone();
    act(&mut book, RICH, Action::Transfer { to: key(PAYER), amount: Amount(9) }).unwrap();
    roots.iter().for_each(|leaves| leaves.post(&mut book, 0, 0));
    book
}

fn verdict(book: &Book, action: Action) -> Result<Cause, Failure> {
    act(&mut book.clone(), STRANGER, action).map(|effect| match effect {
        Effect::Frozen { cause, .. } => cause,
        other => panic!("{other:?}"),
    })
}

fn ask(book: &mut Book, sender: usize, demand: Demand, pages: u32) -> Result<u64, Failure> {
    act(book, sender, Action::Demand { demand, pages })?;
    Ok(book.demand(demand).unwrap().deadline.0)
}

fn newest_final(book: &Book) -> u32 {
    book.hub(HUB).unwrap().newest_final.map_or(0, |posted| posted.root.epoch.0)
}

#[test]
fn a_short_root_and_a_fallen_leaf_prove_themselves() {
    use {Cause::*, Failure::NoFault};
    let first = Leaves::at_genesis().pay(0, 0, 10).pay(1, 1, 5);
    let moved = Leaves::at_genesis().pay(0, 1, 9).pay(1, 1, 6);
    let book = posted(&[&first, &moved]);
    let bad = |row| Err(Failure::Row { row });
    let Action::Challenge { evidence, .. } = first.shorted(1, (0, 0, 11, 1)) else { panic!() };
    let Evidence::Shorted { mut receipt, epoch, proof, .. } = *evidence.clone() else { panic!() };
    receipt.proof = Group::sign(&[receipt.statement.hash()], &KEYS[RICH]).prove(0..1);
    let forged = |hub_key| {
        challenge(Evidence::Shorted {
            hub_key,
            receipt: receipt.clone(),
            epoch,
            proof: proof.clone(),
        })
    };
    let cases = [
        ("a receipt above its leaf", first.shorted(1, (0, 0, 11, 1)), Ok(Shorted)),
        ("an absent pair", first.shorted(1, (1, 0, 1, 1)), Ok(Shorted)),
        ("an absent provider, in a later root", moved.shorted(2, (0, 0, 10, 1)), Ok(Shorted)),
        ("a receipt at its leaf", first.shorted(1, (0, 0, 10, 1)), Err(NoFault)),
        ("a receipt of a later epoch", first.shorted(1, (0, 0, 11, 2)), Err(NoFault)),
        ("another root's proof", moved.shorted(1, (0, 0, 10, 1)), bad(BadRow::BadProof)),
        ("a root not posted", moved.shorted(3, (0, 0, 10, 1)), bad(BadRow::UnknownRoot)),
        ("a forged receipt", forged(key(HUBS[0])), bad(BadRow::BadReceipt)),
        ("the forger's own key", forged(key(RICH)), bad(BadRow::BadReceipt)),
        ("another hub", Action::Challenge { hub: HubId(1), evidence }, bad(BadRow::BadReceipt)),
    ];
    for (name, action, expected) in cases {
        assert_eq!(verdict(&book, action), expected, "{name}");
    }
    let (forward, backward) = ([(1, &first), (2, &moved)], [(2, &moved), (1, &first)]);
    for (roots, pair, expected) in
        [(forward, 0, Ok(Fell)), (forward, 1, Err(NoFault)), (backward, 1, Err(NoFault))]
    {
        assert_eq!(fell(roots, pair, pair).map(|action| verdict(&book, action)), [expected; 3]);
    }
}

#[test]
fn an_account_leaf_must_match_what_the_ledger_told_the_hub() {
    use Cause::*;
    // Each event has a block to itself: a top-up if positive, and otherwise a withdrawal request.
    // The root sees the first `seen` of them, and shows deposited, spent and released.
    let cases: [(&[i64], _, _, _); 14] = [
        (&[], 0, [100, 60, 40], None),
        (&[], 0, [100, 61, 40], Some(Overdrawn)),
        (&[], 0, [100, 1, u64::MAX], Some(Overdrawn)),
        (&[], 0, [99, 0, 0], Some(Misstated)),
        (&[5, 7], 1, [105, 0, 0], None),
        (&[5, 7], 2, [105, 0, 0], Some(Misstated)),
        (&[5, -30], 1, [105, 0, 0], None),
        (&[-30], 1, [100, 0, 30], None),
        (&[-30], 1, [100, 0, 29], Some(IgnoredWithdrawal)),
        (&[-30], 1, [100, 90, 10], None),
        (&[-30, 50], 2, [150, 100, 0], None),
        (&[-30, -30], 2, [100, 20, 30], Some(IgnoredWithdrawal)),
        (&[-900, 50, -20], 3, [150, 60, 60], None),
        (&[-900, 50, -900], 3, [150, 60, 89], Some(IgnoredWithdrawal)),
    ];
    for (events, seen, leaf, expected) in cases {
        let (mut book, account) = (SHORT.clone(), account(0, 0));
        for &event in events {
            let amount = Amount(event.unsigned_abs());
            match event > 0 {
                true => act(&mut book, RICH, Action::Deposit { account, amount }).unwrap(),
                false => {
                    act(&mut book, PAYER, Action::RequestWithdrawal { account, amount }).unwrap()
                }
            };
            pass(&mut book, 1);
        }
        let all = 200 + events[..seen as usize].iter().map(|&e| e.max(0) as u64).sum::<u64>();
        let accounts = vec![leaf, [all - leaf[0], 0, 0]];
        let leaves = Leaves { accounts, pairs: [((0, 0), leaf[1])].into() };
        leaves.post(&mut book, 0, seen);
        let expected = expected.ok_or(Failure::NoFault);
        assert_eq!(verdict(&book, leaves.misstated(1, 0)), expected, "{events:?} {leaf:?}");
        assert_eq!(verdict(&book, leaves.misstated(1, 7)), Err(Failure::NoFault));
    }
}

#[test]
fn who_may_demand_what() {
    use Failure::*;
    let pairs = |provider| Subject::Pairs { provider: ProviderId(provider), from: AccountIndex(0) };
    let cases = [
        (RICH, demand(1, ACCOUNTS), 1, None),
        (STRANGER, demand(1, ACCOUNTS), 1, Some(InsufficientFunds { balance: Amount::ZERO })),
        (RICH, demand(1, ACCOUNTS), 2, Some(BadPages { most: 1 })),
        (RICH, demand(2, ACCOUNTS), 1, Some(Row { row: BadRow::UnknownRoot })),
        (RICH, demand(1, Subject::Providers { from: ProviderId(PAGE) }), 1, None),
        (RICH, demand(1, Subject::Providers { from: ProviderId(1) }), 1, Some(NotAPage)),
        (RICH, demand(1, pairs(0)), 1, Some(NotProvider)),
        (RICH, demand(1, pairs(99)), 1, Some(UnknownProvider)),
        (RICH, demand(1, LISTING), 1, Some(NotOwner)),
        (PAYER, demand(1, LISTING), 3, None),
        (PAYER, demand(1, LISTING), 0, Some(BadPages { most: 3 })),
    ];
    for (sender, demand, pages, expected) in cases {
        let mut book = posted(&[&Leaves::at_genesis()]);
        assert_eq!(ask(&mut book, sender, demand, pages).err(), expected, "{demand:?}");
        assert_eq!(ask(&mut book, sender, demand, pages).err(), expected.or(Some(AlreadyDemanded)));
        assert_eq!(money(&book), SUPPLY);
    }
}

#[test]
fn a_demand_holds_finality_until_its_answer_could_be_disputed_and_silence_freezes() {
    let (leaves, wanted) = (Leaves::at_genesis().pay(0, 0, 10), demand(1, ACCOUNTS));
    let mut book = posted(&[&leaves, &leaves]);
    pass(&mut book, FINALITY);
    assert_eq!(ask(&mut book, RICH, wanted, 1), Ok(3 + u64::from(ANSWER)));
    pass(&mut book, ANSWER);
    assert_eq!(ask(&mut book, PAYER, demand(2, LISTING), 1), Err(Failure::TooLate));
    assert_eq!((newest_final(&book), book.open_demands(HUB).len()), (0, 1));

    let mut withheld = book.clone();
    pass(&mut withheld, 1);
    assert_eq!(withheld.freeze(HUB).map(|f| (f.cause, f.root)), Some((Cause::Unanswered, None)));

    let good = answer(wanted, 0, leaves.opening(ACCOUNTS));
    let refused = [
        (STRANGER, good.clone(), Failure::NotHub),
        (HUBS[0], answer(wanted, 1, leaves.opening(ACCOUNTS)), Failure::NoDemand),
        (HUBS[0], answer(wanted, 0, Leaves::at_genesis().opening(ACCOUNTS)), Failure::BadAnswer),
        (HUBS[0], answer(wanted, 0, leaves.listing(0, [])), Failure::BadAnswer),
    ];
    for (sender, action, expected) in refused {
        assert_eq!(act(&mut book, sender, action), Err(expected));
    }
    for _ in 0..FINALITY {
        act(&mut book, HUBS[0], good.clone()).unwrap();
        pass(&mut book, 1);
    }
    assert_eq!((newest_final(&book), book.answer(wanted, 0)), (0, Some(&leaves.opening(ACCOUNTS))));
    pass(&mut book, 1);
    assert_eq!(newest_final(&book), 2);

    // Only the newest final root takes demands, and they hold up the next.
    assert_eq!(ask(&mut book, PAYER, demand(1, LISTING), 1), Err(Failure::TooLate));
    leaves.post(&mut book, 0, 0);
    ask(&mut book, RICH, demand(2, ACCOUNTS), 1).unwrap();
    pass(&mut book, FINALITY + 1);
    assert_eq!(ask(&mut book, PAYER, demand(2, LISTING), 1), Err(Failure::TooLate));
    assert_eq!((newest_final(&book), book.freeze(HUB)), (2, None));
}

#[test]
fn a_listing_must_show_signed_pairs_that_add_up_to_what_was_spent() {
    let honest = (0..12).fold(Leaves::at_genesis(), |leaves, provider| leaves.pay(0, provider, 2));
    // One unit more is charged, and goes to a friend through another account's pair.
    let mut greedy = honest.clone();
    greedy.accounts[0][1] += 1;
    greedy.pairs.insert((1, 1), 1);
    // Each page is its number, its providers and their vouchers' totals.
    type Pages<'a> = &'a [(u32, std::ops::Range<u32>, u64)];
    let cases: [(&str, &Leaves, u32, Pages, bool); 9] = [
        ("in order", &honest, 2, &[(0, 0..10, 2), (1, 10..12, 2)], true),
        ("backwards, newer vouchers", &honest, 3, &[(1, 10..12, 9), (0, 0..10, 9)], true),
        ("more pairs than were paid for", &honest, 1, &[(0, 0..10, 2)], true),
        ("a short page", &honest, 1, &[(0, 0..9, 2)], false),
        ("a long page", &honest, 2, &[(0, 0..12, 2)], false),
        ("an empty page", &honest, 2, &[(0, 0..0, 2)], false),
        ("lower vouchers", &honest, 2, &[(0, 0..10, 2), (1, 10..12, 1)], false),
        ("pairs listed twice", &honest, 3, &[(2, 8..10, 2), (0, 0..10, 2)], false),
        ("an overcharge", &greedy, 2, &[(0, 0..10, 9), (1, 10..12, 9)], false),
    ];
    for (name, leaves, paid_for, pages, discharged) in cases {
        let (mut book, wanted) = (posted(&[leaves]), demand(1, LISTING));
        ask(&mut book, PAYER, wanted, paid_for).unwrap();
        for (page, providers, total) in pages {
            let rows = providers.clone().map(|provider| (provider, *total));
            let _ = act(&mut book, HUBS[0], answer(wanted, *page, leaves.listing(0, rows)));
        }
        pass(&mut book, ANSWER + 1);
        assert_eq!(
            (book.freeze(HUB).is_none(), newest_final(&book) == 1),
            (discharged, discharged),
            "{name}"
        );
    }
}

#[test]
fn a_listing_signed_by_a_key_of_the_hubs_choosing_is_no_answer() {
    let leaves = Leaves::at_genesis().pay(0, 0, 2);
    let (mut book, wanted) = (posted(&[&leaves]), demand(1, LISTING));
    ask(&mut book, PAYER, wanted, 1).unwrap();
    let Answer::Listing { account: leaf, mut rows, .. } = leaves.listing(0, [(0, 2)]) else {
        panic!()
    };
    let own = Voucher::sign(&KEYS[HUBS[0]], book.ledger(), account(0, 0), ProviderId(0), Amount(2));
    rows[0].voucher = own.signature;
    for signer in [key(HUBS[0]), key(PAYER)] {
        let forged = Answer::Listing { signer, account: leaf.clone(), rows: rows.clone() };
        assert_eq!(act(&mut book, HUBS[0], answer(wanted, 0, forged)), Err(Failure::BadAnswer));
    }
}

#[test]
fn no_heap_of_demands_freezes_a_hub_that_keeps_answering_after_a_failover() {
    let leaves = Leaves::at_genesis();
    let mut book = posted(&[&leaves]);
    let mut subjects = (0..).map(|n| Subject::Accounts { from: AccountIndex(n * PAGE) });
    for block in 0..130 {
        for subject in subjects.by_ref().take(if block < 3 { 300 } else { 0 }) {
            ask(&mut book, RICH, demand(1, subject), 1).unwrap();
        }
        let rate = if block < ANSWER { 0 } else { ANSWER_RATE as usize };
        for DemandInfo { demand, .. } in book.open_demands(HUB).into_iter().take(rate) {
            act(&mut book, HUBS[0], answer(demand, 0, leaves.opening(demand.subject))).unwrap();
        }
        pass(&mut book, 1);
    }
    assert_eq!((book.freeze(HUB), newest_final(&book)), (None, 1));
}

#[test]
fn a_hub_that_withholds_every_root_can_charge_its_auditors_for_only_a_few() {
    let mut genesis = genesis();
    genesis.terms = Terms { bond: Amount(BOND), page_fee: Amount(1), ..Terms::default() };
    let leaves = Leaves::at_genesis();
    for (withholds, roots_in_a_window) in [(false, 30), (true, 8)] {
        let mut book = Book::new(&genesis).unwrap();
        for _ in 0..genesis.terms.finality {
            while let root = leaves.root(&book, 0, 0)
                && act(&mut book, HUBS[0], Action::PostRoot(root))
                    .inspect_err(|why| assert!(matches!(why, Failure::TooSoon { .. })))
                    .is_ok()
            {
                assert!(root.epoch.0 <= roots_in_a_window);
                let wanted = demand(root.epoch.0, ACCOUNTS);
                if withholds {
                    ask(&mut book, RICH, wanted, 1).unwrap();
                    act(&mut book, HUBS[0], answer(wanted, 0, leaves.opening(ACCOUNTS))).unwrap();
                }
            }
            pass(&mut book, 1);
        }
        assert_eq!(book.hub(HUB).unwrap().newest.unwrap().root.epoch, Epoch(roots_in_a_window));
    }
}

#[test]
fn the_wide_gap_lasts_through_the_last_block_of_a_hold() {
    let mut genesis = genesis();
    genesis.terms = Terms { root_gap: 1, page_fee: Amount(1), ..genesis.terms };
    let leaves = Leaves::at_genesis();
    for (blocks, is_too_soon) in [(FINALITY - 1, true), (FINALITY, true), (FINALITY + 1, false)] {
        let (mut book, wanted) = (Book::new(&genesis).unwrap(), demand(1, ACCOUNTS));
        let post = |book: &mut Book| {
            let root = leaves.root(book, 0, 0);
            act(book, HUBS[0], Action::PostRoot(root))
        };
        post(&mut book).unwrap();
        ask(&mut book, RICH, wanted, 1).unwrap();
        act(&mut book, HUBS[0], answer(wanted, 0, leaves.opening(ACCOUNTS))).unwrap();
        pass(&mut book, blocks);
        let posted = post(&mut book);
        assert_eq!(matches!(posted, Err(Failure::TooSoon { .. })), is_too_soon, "after {blocks}");
        assert_eq!(posted.is_ok(), !is_too_soon);
    }
}

#[test]
fn the_largest_answers_fit_a_transaction() {
    // These keys give the last one the deepest walk there is.
    let comb = || (0..32).map(|bit| u32::MAX ^ 1 << (31 - bit)).chain([u32::MAX]);
    let provider = ProviderLeaf { pairs: Node::EMPTY };
    let providers =
        tree(comb().take(23).chain(u32::MAX - PAGE + 1..=u32::MAX).map(|key| (key, provider)));
    let pair = tree(comb().map(|key| (key, PairLeaf { total: Amount(1) }))).prove(u32::MAX);
    let proof = PairProof { provider: providers.prove(u32::MAX), pair };
    let row = ListedPair {
        provider: ProviderId(0),
        signed: Amount(1),
        voucher: Signature([0; 64]),
        proof,
    };
    let account = tree(comb().map(|key| (key, AccountLeaf::default()))).prove(u32::MAX);
    let listing = Answer::Listing { signer: key(PAYER), account, rows: vec![row; LISTED_ROWS] };
    for page in [listing, Answer::Providers(providers.open(u32::MAX))] {
        let action = answer(demand(1, LISTING), 0, page);
        let bytes = encode(&Transaction::sign(&KEYS[0], SHORT.ledger(), Height(1), 0, action));
        assert!((20_000..=MAX_TRANSACTION).contains(&bytes.len()), "{}", bytes.len());
    }
}

#[test]
fn only_a_dispute_that_would_work_jumps_the_queue_and_a_checkpoint_keeps_it_all() {
    let mut genesis = genesis();
    genesis.terms.page_fee = Amount(1);
    let (mut chain, ledger) = (Chain::new(&genesis).unwrap(), genesis.id());
    let mut block = |sent: Vec<(usize, Action)>| {
        for (sender, action) in sent {
            let transaction = Transaction::sign(&KEYS[sender], ledger, Height(9), 0, action);
            chain.admit(check(ledger, &encode(&transaction)).unwrap()).unwrap();
        }
        let (mut restored, Queued { hubs, disputes, ordinary, .. }) =
            (Chain::default(), chain.queued());
        chain.save().for_each(|chunk| restored.load(&chunk).unwrap());
        assert_eq!(restored, chain);
        chain.make_block(0);
        [hubs, disputes, ordinary]
    };
    let leaves = Leaves::at_genesis().release(0, DEPOSIT + 1);
    let root = leaves.root(&Book::new(&genesis).unwrap(), 0, 0);
    let ask = Action::Demand { demand: demand(1, ACCOUNTS), pages: 1 };
    let reply = answer(demand(1, ACCOUNTS), 0, leaves.opening(ACCOUNTS));
    assert_eq!(block(vec![(HUBS[0], Action::PostRoot(root))]), [1, 0, 0]);
    assert_eq!(block(vec![(RICH, ask.clone()), (STRANGER, ask)]), [0, 1, 1]);
    assert_eq!(block(vec![(HUBS[0], reply.clone()), (STRANGER, reply)]), [1, 0, 1]);
    assert_eq!(
        block(vec![(RICH, leaves.misstated(1, 0)), (RICH, leaves.misstated(1, 1))]),
        [1, 0, 1]
    );
    assert_eq!(block(vec![(RICH, leaves.present(0, vec![]))]), [0, 0, 1]);
}

#[test]
fn a_leaf_hidden_past_the_last_party_pays_nothing_once_that_party_exists() {
    // Account 1 is the liar's. No auditor that has to demand pages looks for provider 25 or for
    // account 2 in the second root, or would see that the same 100 has moved.
    let (shown, mut hidden) =
        (Leaves::at_genesis().pay(1, 0, 100), Leaves::at_genesis().pay(1, 25, 100));
    hidden.accounts.push([0, 0, 100]);
    let mut book = posted(&[&shown, &hidden]);
    pass(&mut book, FINALITY + 1);
    act(&mut book, RICH, Action::RegisterProvider).unwrap();
    act(&mut book, RICH, Action::OpenAccount { hub: HUB, signer: key(RICH), deposit: Amount(100) })
        .unwrap();
    let provider = ProviderId(25);
    assert_eq!(
        act(&mut book, RICH, Action::Claim { provider, rows: vec![hidden.row(0, 2, 25)] }),
        Ok(Effect::Claimed { provider, paid: Amount::ZERO, bad_rows: vec![(0, BadRow::BadProof)] })
    );
    assert_eq!(
        act(&mut book, RICH, hidden.withdrawal(account(0, 2), 2)),
        Ok(Effect::Withdrawn { account: account(0, 2), paid: Amount::ZERO })
    );
}

#[test]
fn what_was_told_can_be_asked_for_any_block() {
    let told = |seen| SHORT.told(HUB, Height(seen), AccountIndex(0));
    assert_eq!(told(u64::MAX), told(0));
}
