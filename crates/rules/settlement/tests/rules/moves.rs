//! Moves between hubs, the top-ups that respect them, and replaced hot keys.

use meterline_protocol::{ledger::*, *};
use meterline_settlement::Book;

use crate::world::*;

const OWNER: usize = OWNERS[0][0];
const OLD: AccountId = AccountId { hub: HUB, index: AccountIndex(0) };
const NEW: AccountId = AccountId { hub: HubId(1), index: AccountIndex(2) };

fn begin(withdrawals: u64) -> Action {
    Action::BeginMove { from: OLD, hub: NEW.hub, withdrawals, old_moves: 0 }
}

fn request(amount: Amount) -> Action {
    Action::RequestWithdrawal { account: OLD, amount }
}

fn top_up(book: &mut Book, account: AccountId) -> Result<(), Failure> {
    act(book, OWNER, Action::TopUp { account, amount: Amount(1) }).map(drop)
}

fn fund(book: &mut Book, party: usize) {
    act(book, RICH, Action::Transfer { to: key(party), amount: Amount(200) }).unwrap();
}

fn with_both_accounts() -> Book {
    let mut book = book();
    fund(&mut book, OWNER);
    let open = Action::OpenAccount { hub: NEW.hub, signer: key(OWNER), deposit: Amount::ZERO };
    act(&mut book, OWNER, open).unwrap();
    book
}

fn finish(book: &mut Book, from: AccountId, to: AccountId, amount: u64) -> Result<(), Failure> {
    act(book, OWNER, finish_move(book, OWNER, from, to, amount)).map(drop)
}

#[test]
fn a_move_deposits_its_payout_once_and_leaves_the_owners_signature() {
    let mut book = with_both_accounts();
    assert_eq!(act(&mut book, RICH, begin(0)), Err(Failure::NotOwner));
    act(&mut book, OWNER, begin(0)).unwrap();
    let before_the_payout = finish_move(&book, OWNER, OLD, NEW, 0);
    let leaves = Leaves::at_genesis().release(0, DEPOSIT);
    let root = certified(leaves.root(&book, 0, 0));
    act(&mut book, HUBS[0], root).unwrap();
    act(&mut book, STRANGER, leaves.withdrawal(OLD, 1)).unwrap();
    assert_eq!(act(&mut book, OWNER, before_the_payout), Err(Failure::StaleMove));
    let before_the_repeat = finish_move(&book, OWNER, OLD, NEW, DEPOSIT);
    act(&mut book, OWNER, begin(0)).unwrap();
    for (action, failure) in [
        (before_the_repeat, Failure::StaleMove),
        (finish_move(&book, OWNER, OLD, NEW, DEPOSIT + 1), Failure::StaleMove),
        (finish_move(&book, RICH, OLD, NEW, DEPOSIT), Failure::NotOwner),
        (finish_move(&book, OWNER, OLD, account(1, 0), DEPOSIT), Failure::NotOwner),
    ] {
        assert_eq!(act(&mut book, OWNER, action), Err(failure));
    }
    finish(&mut book, OLD, NEW, DEPOSIT).unwrap();
    assert_eq!(finish(&mut book, OLD, NEW, DEPOSIT), Err(Failure::StaleMove));

    let (old, new) = (book.record(OLD).unwrap(), book.record(NEW).unwrap());
    let SignedMove { to, expires, signature } = old.signed_move().unwrap();
    assert!(
        to == NEW
            && key(OWNER).verifies(&move_message(book.ledger(), OLD, NEW, expires), &signature)
    );
    assert_eq!((new.info.deposited.0, new.new_money().0, money(&book)), (DEPOSIT, 0, SUPPLY));
}

#[test]
fn a_move_to_a_hub_that_would_refuse_it_asks_for_nothing() {
    let pause = Action::PauseAccounts { hub: NEW.hub, paused: true };
    for (mut book, expected) in [(book(), Err(Failure::HubFull)), (with_both_accounts(), Ok(()))] {
        act(&mut book, HUB_OWNER, pause.clone()).unwrap();
        assert_eq!(act(&mut book, OWNER, begin(0)).map(drop), expected);
    }
}

#[test]
fn top_ups_follow_a_move_there_and_back() {
    let mut book = with_both_accounts();
    for (from, to) in [(OLD, NEW), (NEW, OLD)] {
        act(
            &mut book,
            OWNER,
            Action::BeginMove { from, hub: to.hub, withdrawals: 0, old_moves: 0 },
        )
        .unwrap();
        assert_eq!(top_up(&mut book, from), Err(Failure::CutOff));
        finish(&mut book, from, to, 0).unwrap();
        assert_eq!(
            [top_up(&mut book, from), top_up(&mut book, to)],
            [Err(Failure::CutOff), Ok(())]
        );
    }
}

#[test]
fn a_withdrawal_ends_top_ups_also_after_a_move() {
    let mut book = with_both_accounts();
    act(&mut book, OWNER, request(Amount(1))).unwrap();
    assert_eq!(top_up(&mut book, OLD), Err(Failure::CutOff));
    assert_eq!(act(&mut book, OWNER, begin(0)), Err(Failure::StaleMove));
    act(&mut book, OWNER, begin(1)).unwrap();
    finish(&mut book, OLD, NEW, 0).unwrap();
    assert_eq!(top_up(&mut book, NEW), Err(Failure::CutOff));
}

#[test]
fn the_request_of_an_earlier_releases_move_ends_no_top_ups() {
    let mut book = with_both_accounts();
    act(&mut book, OWNER, request(ALL_FOR_A_MOVE)).unwrap();
    let withdrawals = book.record(OLD).unwrap().withdrawals();
    let old_moves = book.move_requests(OLD);
    act(&mut book, OWNER, Action::BeginMove { from: OLD, hub: NEW.hub, withdrawals, old_moves })
        .unwrap();
    finish(&mut book, OLD, NEW, 0).unwrap();
    assert_eq!(top_up(&mut book, NEW), Ok(()));
}

#[test]
fn only_a_withdrawal_of_everything_calls_a_move_off() {
    let mut book = with_both_accounts();
    act(&mut book, OWNER, begin(0)).unwrap();
    assert_eq!(act(&mut book, OWNER, request(Amount(1))), Err(Failure::Moving { hub: NEW.hub }));
    act(&mut book, OWNER, request(Amount::MAX)).unwrap();
    assert_eq!(finish(&mut book, OLD, NEW, 0), Err(Failure::StaleMove));
}

#[test]
fn a_replaced_hot_key_never_becomes_another_providers() {
    let (mut book, old) = (book(), PROVIDERS[0]);
    [PAYEES[0], PAYEES[1], old].into_iter().for_each(|party| fund(&mut book, party));
    let replace = |book: &mut Book, id: usize, by: usize| {
        let provider = ProviderId(id as u32);
        let new_key = Attestation::sign(&KEYS[by], &provider_key_message(book.ledger(), provider));
        act(book, PAYEES[id], Action::ReplaceProviderKey { provider, new_key })
    };
    replace(&mut book, 0, STRANGER).unwrap();
    let barred = Err(Failure::ReplacedKey { provider: ProviderId(0) });
    assert_eq!(act(&mut book, old, Action::RegisterProvider { payee: key(RICH) }), barred);
    assert_eq!(replace(&mut book, 1, old), barred);
    replace(&mut book, 0, old).expect("its own payee can take it back");
}
