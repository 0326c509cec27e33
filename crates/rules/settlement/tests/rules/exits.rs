//! The end of a hub: the three ways to freeze it, and paying out its pool (S5, S6, R12).

use meterline_odd_signatures as odd_signatures;
use meterline_protocol::{feed::*, ledger::*, *};
use meterline_settlement::Book;

use crate::world::*;

const FREEZE: Action = Action::Freeze { hub: HUB };

/// What was paid, what was short, and the bad rows.
fn present(book: &mut Book, action: Action) -> (u64, u64, Vec<(u8, BadRow)>) {
    match act(book, STRANGER, action) {
        Ok(Effect::Presented { paid, short, bad_rows, .. }) => (paid.0, short.0, bad_rows),
        other => panic!("{other:?}"),
    }
}

/// A book whose hub posted `leaves` as its only root, and was just frozen for its silence.
fn frozen_at(leaves: &Leaves) -> Book {
    let mut book = book();
    leaves.post(&mut book, 0, 0);
    pass(&mut book, SILENCE);
    act(&mut book, STRANGER, FREEZE).unwrap();
    book
}

#[test]
fn only_a_long_silence_freezes_a_hub_and_then_it_takes_nothing_more() {
    let (mut book, leaves, mine) = (book(), Leaves::at_genesis(), account(0, 0));
    pass(&mut book, 5);
    leaves.post(&mut book, 0, 3);
    pass(&mut book, SILENCE - 3);
    assert_eq!(act(&mut book, STRANGER, FREEZE), Err(Failure::NotSilent { from: Height(44) }));
    assert_eq!(act(&mut book, STRANGER, leaves.refund(0)), Err(Failure::NotFrozen));
    assert_eq!(act(&mut book, STRANGER, leaves.present(0, vec![])), Err(Failure::NotFrozen));
    leaves.post(&mut book, 0, 3);
    pass(&mut book, 1);
    let frozen = Effect::Frozen { hub: HUB, cause: Cause::Silence };
    assert_eq!(
        act(&mut book, STRANGER, FREEZE),
        Ok(frozen),
        "a root that sees nothing new is silence"
    );
    pass(&mut book, 1);

    let freeze = book.freeze(HUB).unwrap();
    assert_eq!((freeze.root.unwrap().epoch, freeze.closes), (Epoch(2), Height(48)));
    let page = book.feed(HUB, Cursor { height: Height(44), offset: 0 }).unwrap();
    assert_eq!(page.events, [Event::Block { height: Height(44) }, Event::Frozen]);
    let open = |hub| Action::OpenAccount { hub, signer: key(RICH), deposit: Amount::ZERO };
    let refused = [
        (STRANGER, FREEZE),
        (HUB_OWNER, FREEZE),
        (HUB_OWNER, Action::CloseHub { hub: HUB, successor: None }),
        (HUBS[0], certified(leaves.root(&book, 0, 4))),
        (OWNERS[0][0], Action::BuyPairs { account: mine, pairs: 1 }),
        (RICH, Action::Deposit { account: mine, amount: Amount(1) }),
        (RICH, open(HUB)),
        (RICH, leaves.withdrawal(mine, 1)),
        (OWNERS[0][0], Action::RequestWithdrawal { account: mine, amount: Amount(1) }),
    ];
    for (sender, action) in refused {
        assert_eq!(act(&mut book, sender, action), Err(Failure::Frozen));
    }
}

#[test]
fn silence_counts_from_admission_and_only_the_owner_need_not_wait() {
    let mut book = book();
    pass(&mut book, 100);
    act(&mut book, ADMIN, Action::AdmitHub(admission(key(STRANGER)))).unwrap();
    let hub = HubId(2);
    let not_silent = Err(Failure::NotSilent { from: Height(101 + u64::from(SILENCE) + 1) });
    for sender in [ADMIN, STRANGER, VALIDATORS[0]] {
        assert_eq!(act(&mut book, sender, Action::Freeze { hub }), not_silent);
    }
    let by_owner = act(&mut book.clone(), HUB_OWNER, Action::Freeze { hub });
    assert_eq!(by_owner, Ok(Effect::Frozen { hub, cause: Cause::Owner }));

    // A first root may have seen only blocks from long before the admission.
    let root = Leaves::default().root(&book, 2, 0);
    act(&mut book, RICH, signed_by(root, STRANGER, &VALIDATORS)).unwrap();
    pass(&mut book, SILENCE);
    assert_eq!(act(&mut book, RICH, Action::Freeze { hub }), not_silent);
    pass(&mut book, 1);
    assert!(act(&mut book, RICH, Action::Freeze { hub }).is_ok());
}

#[test]
fn only_a_receipt_above_its_leaf_in_a_root_that_should_hold_it_proves_fraud() {
    let mut book = book();
    let first = Leaves::at_genesis().pay(0, 0, 10);
    let second = first.clone().pay(0, 0, 5);
    first.post(&mut book, 0, 0);
    second.post(&mut book, 0, 0);
    let row = |row| Err(Failure::Row { row });
    let fraud = Ok(Effect::Frozen { hub: HUB, cause: Cause::Fraud });
    let mut self_signed = first.fraud_proof(1, (0, 0, 11, 1));
    let statement = self_signed.receipt.statement;
    self_signed.receipt.proof = Group::sign(&[statement.hash()], &KEYS[RICH]).prove(0..1);
    let cases = [
        ("one unit short", first.fraud_proof(1, (0, 0, 11, 1)), fraud.clone()),
        ("short in a later root", second.fraud_proof(2, (0, 0, 16, 1)), fraud.clone()),
        ("an absent pair", first.fraud_proof(1, (1, 0, 1, 1)), fraud.clone()),
        ("an absent provider", first.fraud_proof(1, (0, 2, 1, 1)), fraud),
        ("exactly the leaf", first.fraud_proof(1, (0, 0, 10, 1)), Err(Failure::NoFraud)),
        ("not due yet", first.fraud_proof(1, (0, 0, 15, 2)), Err(Failure::NoFraud)),
        ("an older root's proof", first.fraud_proof(2, (0, 0, 15, 2)), row(BadRow::BadProof)),
        ("no such root", second.fraud_proof(3, (0, 0, 16, 1)), row(BadRow::UnknownRoot)),
        ("a forged receipt", self_signed.clone(), row(BadRow::BadReceipt)),
        ("another key", FraudProof { hub_key: key(RICH), ..self_signed }, row(BadRow::BadReceipt)),
    ];
    for (name, proof, expected) in cases {
        let outcome = act(&mut book.clone(), STRANGER, Action::ProveFraud(Box::new(proof)));
        assert_eq!(outcome, expected, "{name}");
    }
}

#[test]
fn a_hub_that_never_posted_a_root_pays_out_with_no_proofs() {
    let mut book = book();
    act(&mut book, HUB_OWNER, FREEZE).unwrap();
    let nothing = Leaves::default();
    let rows = vec![nothing.presented((0, 0, 30, 1))];
    assert_eq!(present(&mut book, nothing.present(0, rows)), (30, 0, vec![]));
    pass(&mut book, PRESENTATION + 1);
    for index in [0, 1] {
        act(&mut book, STRANGER, nothing.refund(index)).unwrap();
    }
    assert_eq!(balances(&book, [PAYEES[0], OWNERS[0][0], OWNERS[0][1]]), [30, 70, DEPOSIT]);
}

#[test]
fn everyone_ends_right_to_the_unit() {
    let (mut book, mine) = (book(), account(0, 0));
    let leaves = Leaves::at_genesis().pay(0, 0, 30).pay(1, 1, 5).release(0, 20).release(1, 7);
    leaves.post(&mut book, 0, 0);
    act(&mut book, STRANGER, leaves.withdrawal(mine, 1)).unwrap();
    act(&mut book, RICH, Action::Deposit { account: mine, amount: Amount(50) }).unwrap();
    let open = Action::OpenAccount { hub: HUB, signer: key(RICH), deposit: Amount(10) };
    act(&mut book, RICH, open).unwrap();
    pass(&mut book, SILENCE);
    act(&mut book, STRANGER, FREEZE).unwrap();

    // Newer receipts: into the top-up, in a new pair, and from an account that no root has seen.
    let newer =
        [(0, 0, 20, 1), (0, 0, 90, 2), (0, 0, 130, 2), (0, 0, 90, 2), (1, 0, 1, 3), (2, 0, 4, 2)];
    let mut rows = newer.map(|paid| leaves.presented(paid));
    (rows[5].pair, rows[5].account) = Default::default();
    pass(&mut book, PRESENTATION);
    assert_eq!(present(&mut book, leaves.present(0, rows.to_vec())), (105, 0, vec![]));
    assert_eq!(present(&mut book, leaves.present(0, rows.to_vec())), (0, 0, vec![]));
    let closes = book.freeze(HUB).unwrap().closes;
    assert_eq!(act(&mut book, STRANGER, leaves.refund(0)), Err(Failure::WindowOpen { closes }));
    pass(&mut book, 1);
    let late = leaves.present(1, vec![leaves.presented((1, 1, 6, 2))]);
    assert_eq!(act(&mut book, STRANGER, late), Err(Failure::WindowClosed { closes }));
    let false_leaf = act(&mut book, STRANGER, Leaves::at_genesis().refund(1));
    assert_eq!(false_leaf, Err(Failure::Row { row: BadRow::BadProof }));

    for n in [0, 1, 2, 0, 1, 2] {
        act(&mut book, STRANGER, leaves.refund(n)).unwrap();
        let claim = Action::Claim { provider: ProviderId(n), rows: vec![leaves.row(0, 1, n)] };
        act(&mut book, STRANGER, claim).unwrap();
    }
    assert_eq!(balances(&book, PAYEES), [135, 5, 0]);
    assert_eq!(balances(&book, OWNERS[0]), [20, 94]);
    assert_eq!(
        balances(&book, [RICH, STRANGER]),
        [BALANCE - 54 - REGISTRATION_FEE - OPENING_PRICE, 0]
    );
    assert_eq!(book.recovered(HUB, ProviderId(0)), Amount(105));
    assert_eq!(book.hub(HUB).unwrap().pool, Amount::ZERO);
}

#[test]
fn a_reserved_receipt_is_paid_once_after_the_window_and_before_its_payers_refund() {
    let leaves = Leaves::at_genesis().pay(0, 0, 30).pay(1, 0, 5);
    let mut book = frozen_at(&leaves);
    let ours = leaves.reserve(0, &[(0, 0, 50, 2), (0, 0, 40, 2), (1, 0, 5, 1)]);
    assert_eq!(act(&mut book, STRANGER, ours.clone()), Err(Failure::UnknownProvider));
    act(&mut book, PROVIDERS[0], ours.clone()).unwrap();
    act(&mut book, PROVIDERS[1], leaves.reserve(1, &[(0, 1, 7, 2), (1, 1, 2, 2)])).unwrap();
    assert_eq!(balances(&book, PAYEES), [0, 0, 0]);
    // Presenting ends a reservation only if it reaches the reserved total.
    let rows = [(0, 1, 3, 2), (1, 1, 2, 2)].map(|paid| leaves.presented(paid));
    assert_eq!(present(&mut book, leaves.present(1, rows.into())), (5, 0, vec![]));
    let reserved = Vec::from_iter(book.reserved(ProviderId(1), account(0, 0)));
    assert_eq!(reserved, [(account(0, 0), Amount(7))]);

    pass(&mut book, PRESENTATION + 1);
    assert!(matches!(act(&mut book, PROVIDERS[0], ours), Err(Failure::WindowClosed { .. })));
    let false_leaves = act(&mut book, STRANGER, Leaves::at_genesis().settle(0, 0));
    assert_eq!(false_leaves, Err(Failure::Row { row: BadRow::BadProof }));
    for (index, provider, due) in [(0, 0, 20), (0, 1, 4), (1, 0, 0)] {
        let refund = act(&mut book, STRANGER, leaves.refund(index));
        assert_eq!(refund, Err(Failure::Reserved { provider: ProviderId(provider) }));
        for due in [due, 0] {
            assert_eq!(present(&mut book, leaves.settle(index, provider)), (due, 0, vec![]));
        }
    }
    for index in [0, 1] {
        act(&mut book, STRANGER, leaves.refund(index)).unwrap();
    }
    assert_eq!(balances(&book, PAYEES), [20, 9, 0]);
    assert_eq!(book.hub(HUB).unwrap().pool, Amount(35), "only the root's earnings are left");
}

#[test]
fn an_owner_settles_each_reserved_pair_once_for_free_whoever_came_first() {
    let leaves = Leaves::at_genesis().pay(0, 0, 30);
    const FEE: u64 = 11;
    let mut genesis = genesis();
    genesis.terms.fee = Amount(FEE);
    let (mut book, owner) = (Book::new(&genesis).unwrap(), OWNERS[0][0]);
    leaves.post(&mut book, 0, 0);
    act(&mut book, HUB_OWNER, FREEZE).unwrap();
    for paid @ (_, provider, ..) in [(0, 0, 30, 1), (0, 1, 7, 2)] {
        let mut reserve = leaves.reserve(provider, &[paid]);
        let Action::Reserve { rows, .. } = &mut reserve else { unreachable!() };
        (rows[0].receipt, rows[0].voucher) = receipted_on(book.ledger(), paid);
        act(&mut book, PROVIDERS[provider as usize], reserve).unwrap();
    }
    act(&mut book, RICH, Action::Transfer { to: key(owner), amount: Amount(5 * FEE) }).unwrap();
    let cost = |book: &mut Book, sender, provider| {
        let [before] = balances(book, [sender]);
        book.charge_fee(key(sender)).unwrap();
        act(book, sender, leaves.settle(0, provider)).unwrap();
        before - balances(book, [sender])[0]
    };
    assert_eq!(cost(&mut book, owner, 1), FEE, "the window is open");
    pass(&mut book, PRESENTATION + 1);
    let steps = [(RICH, 0, FEE), (owner, 0, 0), (owner, 0, FEE), (owner, 1, 0), (owner, 2, FEE)];
    for (sender, provider, fee) in steps {
        assert_eq!(cost(&mut book, sender, provider), fee, "{sender} for {provider}");
    }
}

#[test]
fn a_false_row_pays_nothing_and_spoils_no_other() {
    use BadRow::*;
    let leaves = Leaves::at_genesis().pay(0, 0, 30).pay(1, 0, 1);
    let cases: [(fn(&mut PresentedRow), _); 8] = [
        (|row| row.receipt.statement.total.0 += 1, BadReceipt),
        (|row| row.receipt = receipted((0, 1, 40, 2)).0, BadReceipt),
        (|row| row.voucher = receipted((0, 0, 39, 2)).1, BadVoucher),
        (|row| row.signer = key(STRANGER), BadVoucher),
        (
            |row| {
                let Statement { ledger, account, provider, total, .. } = row.receipt.statement;
                let own = Voucher::sign(&KEYS[STRANGER], ledger, account, provider, total);
                (row.signer, row.voucher) = (key(STRANGER), own.signature);
            },
            BadVoucher,
        ),
        (|row| row.pair = Proof::default(), BadProof),
        (|row| row.account = Proof::default(), BadProof),
        (|row| row.pair = Leaves::at_genesis().pay(0, 0, 1).pair_tree(0).prove(0), BadProof),
    ];
    for (spoil, expected) in cases {
        let mut rows = [(0, 0, 40, 2), (1, 0, 3, 2)].map(|paid| leaves.presented(paid));
        spoil(&mut rows[0]);
        let outcome = present(&mut frozen_at(&leaves), leaves.present(0, rows.into()));
        assert_eq!(outcome, (2, 0, vec![(0, expected)]));
    }
    let mut row = leaves.presented((0, 0, 40, 2));
    row.receipt.proof = Group::sign(&[row.receipt.statement.hash()], &KEYS[STRANGER]).prove(0..1);
    let (hub_key, provider, proof) =
        (key(STRANGER), ProviderId(0), leaves.provider_tree().prove(0));
    let home_made = Action::Present { hub: HUB, hub_key, provider, proof, rows: vec![row] };
    let outcome = act(&mut frozen_at(&leaves), STRANGER, home_made);
    assert_eq!(outcome, Err(Failure::Row { row: BadReceipt }));
}

#[test]
fn receipts_beyond_a_deposit_touch_neither_other_payers_nor_rooted_earnings() {
    // Two providers' receipts against the 10 that account 0 has left, and what each is short.
    for (totals, short) in [([30, 5], [20, 5]), ([u64::MAX; 2], [u64::MAX - 10, u64::MAX])] {
        let mut book = book();
        let leaves = Leaves::at_genesis().release(0, 70).pay(0, 2, 20);
        leaves.post(&mut book, 0, 0);
        act(&mut book, STRANGER, leaves.withdrawal(account(0, 0), 1)).unwrap();
        act(&mut book, HUB_OWNER, FREEZE).unwrap();
        for (provider, (total, short)) in (0..).zip(totals.into_iter().zip(short)) {
            let rows = vec![leaves.presented((0, provider, total, 2))];
            assert_eq!(present(&mut book, leaves.present(provider, rows)).1, short);
        }
        pass(&mut book, PRESENTATION + 1);
        for index in [0, 1, 0, 1] {
            act(&mut book, STRANGER, leaves.refund(index)).unwrap();
        }
        let claim = Action::Claim { provider: ProviderId(2), rows: vec![leaves.row(0, 1, 2)] };
        act(&mut book, STRANGER, claim).unwrap();
        assert_eq!(balances(&book, PAYEES), [10, 0, 20]);
        assert_eq!(balances(&book, OWNERS[0]), [70, DEPOSIT]);
    }
}

#[test]
fn a_presented_voucher_may_have_any_valid_signature() {
    let leaves = Leaves::at_genesis();
    let mut book = frozen_at(&leaves);
    let row = |kind| {
        let mut row = leaves.presented((0, 0, kind as u64 + 1, 2));
        let Statement { ledger, account, provider, total, .. } = row.receipt.statement;
        let signer = &KEYS[OWNERS[0][0]];
        row.voucher =
            odd_signatures::voucher(signer, ledger, account, provider, total, kind).signature;
        row
    };
    let rows = (0..odd_signatures::KINDS).map(row).collect();
    assert_eq!(present(&mut book, leaves.present(0, rows)), (22, 0, vec![]));
}

#[test]
#[ignore = "known bug: journal/bugs/solana/reservations-lock-a-mirrors-rent.md"]
fn a_reservation_pays_its_carrier_for_the_account_that_it_locks() {
    let (mut book, leaves, provider) = (book(), Leaves::at_genesis(), PROVIDERS[1]);
    let root = certified(leaves.root(&book, 0, 0));
    act(&mut book, HUBS[0], root).unwrap();
    act(&mut book, HUB_OWNER, Action::Freeze { hub: HUB }).unwrap();
    let (ledger, action) = (book.ledger(), leaves.reserve(1, &[(1, 1, 5, 2)]));
    let signed = encode(&Transaction::sign(&KEYS[provider], ledger, Height(99), 0, action));
    book.carry(key(SPARE), &meterline_settlement::check(ledger, &signed).unwrap())
        .unwrap()
        .unwrap();
    assert_eq!(book.reserved(ProviderId(1), account(0, 0)).count(), 1);
    assert!(book.balance(&key(SPARE)) >= book.terms().registration_fee);
}

#[test]
#[ignore = "known bug: journal/bugs/solana/providers-ids-can-be-used-up.md"]
fn a_providers_id_costs_more_than_its_rent_although_its_sender_carries_it() {
    let (mut book, action) = (book(), Action::RegisterProvider { payee: key(RICH) });
    let (ledger, before) = (book.ledger(), book.balance(&key(RICH)));
    let signed = encode(&Transaction::sign(&KEYS[RICH], ledger, Height(99), 0, action));
    book.carry(key(RICH), &meterline_settlement::check(ledger, &signed).unwrap()).unwrap().unwrap();
    assert!(book.balance(&key(RICH)) < before);
}
