//! A hub that dies for good (R12), and the bond of one that lied (R16).

use meterline_protocol::{feed::*, ledger::*, *};
use meterline_settlement::Book;

use crate::{evidence::*, world::*};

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
    let mut book = SHORT.clone();
    leaves.post(&mut book, 0, 0);
    pass(&mut book, SILENCE);
    act(&mut book, STRANGER, FREEZE).unwrap();
    book
}

fn balances<const N: usize>(book: &Book, parties: [usize; N]) -> [u64; N] {
    assert_eq!(money(book), SUPPLY);
    parties.map(|party| book.balance(&key(party)).0)
}

#[test]
fn only_a_long_silence_freezes_a_hub_and_then_it_takes_nothing_more() {
    let (mut book, leaves, mine) = (SHORT.clone(), Leaves::at_genesis(), account(0, 0));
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
    pass(&mut book, 2 * FINALITY);

    let freeze = book.freeze(HUB).unwrap();
    assert_eq!((freeze.root.unwrap().epoch, freeze.closes), (Epoch(1), Height(48)));
    assert_eq!(book.root(HUB, Epoch(2)).unwrap().finalized, None, "a pending root is void");
    let page = book.feed(HUB, Cursor { height: Height(44), offset: 0 }).unwrap();
    assert_eq!(page.events, [Event::Frozen]);
    let open = |hub| Action::OpenAccount { hub, signer: key(RICH), deposit: Amount::ZERO };
    let refused = [
        (STRANGER, FREEZE),
        (HUBS[0], Action::PostRoot(leaves.root(&book, 0, 4))),
        (RICH, Action::Deposit { account: mine, amount: Amount(1) }),
        (RICH, open(HUB)),
        (RICH, leaves.withdrawal(mine, 1)),
        (OWNERS[0][0], Action::RequestWithdrawal { account: mine, amount: Amount(1) }),
    ];
    for (sender, action) in refused {
        assert_eq!(act(&mut book, sender, action), Err(Failure::Frozen));
    }
    assert!(act(&mut book, OWNERS[0][0], open(HubId(1))).is_ok(), "its payers may move on");
}

#[test]
fn everyone_ends_right_to_the_unit() {
    let (mut book, mine) = (SHORT.clone(), account(0, 0));
    let leaves = Leaves::at_genesis().pay(0, 0, 30).pay(1, 1, 5).release(0, 20).release(1, 7);
    leaves.post(&mut book, 0, 0);
    pass(&mut book, FINALITY + 1);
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
    assert_eq!(balances(&book, PROVIDERS), [135, 5, 0]);
    assert_eq!(balances(&book, OWNERS[0]), [20, 94]);
    assert_eq!(balances(&book, [RICH, HUBS[0], STRANGER]), [BALANCE - 54, BOND, 0]);
    assert_eq!(book.hub(HUB).unwrap().pool, Amount::ZERO);
}

#[test]
fn a_false_row_pays_nothing_and_spoils_no_other() {
    use BadRow::*;
    let leaves = Leaves::at_genesis().pay(0, 0, 30).pay(1, 0, 1);
    let cases: [(fn(&mut PresentedRow), _); 8] = [
        (|row| row.receipt.statement.total.0 += 1, BadReceipt),
        (|row| row.receipt = signed((0, 1, 40, 2)).0, BadReceipt),
        (|row| row.voucher = signed((0, 0, 39, 2)).1, BadVoucher),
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
fn a_hub_that_reused_released_money_pays_from_its_bond_and_other_payers_do_not() {
    // Two providers' receipts against the 10 that account 0 has left, and what the bond adds.
    for (totals, expected) in [([30, 5], [30, 5]), ([100, 60], [40, 20]), ([u64::MAX; 2], [34, 25])]
    {
        let (mut book, leaves) = (SHORT.clone(), Leaves::at_genesis().release(0, 90));
        leaves.post(&mut book, 0, 0);
        pass(&mut book, SILENCE);
        act(&mut book, STRANGER, leaves.withdrawal(account(0, 0), 1)).unwrap();
        act(&mut book, STRANGER, FREEZE).unwrap();
        for (provider, total) in (0..).zip(totals) {
            let rows = vec![leaves.presented((0, provider, total, 2))];
            present(&mut book, leaves.present(provider, rows));
        }
        pass(&mut book, PRESENTATION + 1);
        for n in [0, 1, 0, 1] {
            act(&mut book, STRANGER, Action::Compensate { hub: HUB, provider: ProviderId(n) })
                .unwrap();
            act(&mut book, STRANGER, leaves.refund(n)).unwrap();
        }
        assert_eq!(balances(&book, [PROVIDERS[0], PROVIDERS[1]]), expected);
        assert_eq!(balances(&book, [OWNERS[0][0], OWNERS[0][1], HUBS[0]]), [90, DEPOSIT, 0]);
    }
}

/// The limit that docs/guarantees.md states. Account 1 and provider 1 are the liar's own.
#[test]
fn an_invented_shortfall_wins_back_the_bond_and_nothing_else() {
    let leaves = Leaves::at_genesis().pay(0, 0, 30);
    let mut book = frozen_at(&leaves);
    for paid in [(1, 1, u64::MAX, 2), (0, 0, 50, 2), (1, 0, 40, 2)] {
        present(&mut book, leaves.present(paid.1, vec![leaves.presented(paid)]));
    }
    pass(&mut book, PRESENTATION + 1);
    for n in [1, 0] {
        let provider = ProviderId(n);
        let claim = Action::Claim { provider, rows: vec![leaves.row(0, 1, n)] };
        for action in [claim, Action::Compensate { hub: HUB, provider }, leaves.refund(n)] {
            act(&mut book, STRANGER, action).unwrap();
        }
    }
    // Provider 0 has all that an honest payer owed it, and none of the 40 from the liar's.
    assert_eq!(balances(&book, [PROVIDERS[0], OWNERS[0][0]]), [50, 50]);
    assert_eq!(balances(&book, [PROVIDERS[1], OWNERS[0][1]]), [DEPOSIT + BOND - 1, 0]);
}
