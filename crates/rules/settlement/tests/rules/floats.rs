//! A provider's float, and the refunds that it pays.

use meterline_protocol::{ledger::*, *};
use meterline_settlement::{Book, Chain, check};

use crate::world::*;

const PROVIDER: ProviderId = ProviderId(0);
const HOT: usize = PROVIDERS[0];
const PAYEE: usize = PAYEES[0];
const PAYER: usize = OWNERS[0][0];
const THIEF: usize = OWNERS[0][1];

fn target(target: u64) -> Action {
    Action::SetFloat { provider: PROVIDER, target: Amount(target) }
}

fn ceiling(ceiling: u64) -> Action {
    Action::SetRefundCeiling { provider: PROVIDER, ceiling: Amount(ceiling) }
}

fn fund(amount: u64) -> Action {
    Action::FundFloat { provider: PROVIDER, amount: Amount(amount) }
}

fn lock(is_locked: bool) -> Action {
    Action::LockCounts { provider: PROVIDER, is_locked }
}

fn claim(leaves: &Leaves, epoch: u32) -> Action {
    Action::Claim { provider: PROVIDER, rows: vec![leaves.row(0, epoch, 0)] }
}

fn held(book: &Book) -> u64 {
    book.float(PROVIDER).unwrap().held.0
}

/// The payer has paid 60 and the thief 8, and the first root says so.
fn after_sales(mut book: Book) -> (Book, Leaves) {
    let leaves = Leaves::at_genesis().pay(0, 0, 60).pay(1, 0, 8);
    act(&mut book, HOT, Action::NameStore { store: Some(7) }).unwrap();
    pass(&mut book, 2);
    leaves.post(&mut book, 0, 1);
    (book, leaves)
}

/// The first refund of a new store, whose first name is `origin`.
fn first_of(origin: u64, index: u32, amount: u64) -> Repayment {
    Repayment { origin, amount: Amount(amount), ..repayment(0, account(0, index), 0) }
}

fn refund(book: &mut Book, leaves: &Leaves, it: Repayment) -> Result<(), Failure> {
    act(book, HOT, leaves.repay_from_float(1, it)).map(drop)
}

#[test]
fn a_claim_pays_exactly_its_total_to_the_float_and_the_payee_whoever_sends_it() {
    let (mut book, leaves) = after_sales(book());
    assert_eq!(act(&mut book, STRANGER, target(50)), Err(Failure::NotHotKey));
    assert_eq!(book.float(PROVIDER), None);
    act(&mut book, HOT, target(50)).unwrap();
    let claimed = Effect::Claimed { provider: PROVIDER, paid: Amount(68), bad_rows: Vec::new() };
    assert_eq!(act(&mut book, STRANGER, claim(&leaves, 1)), Ok(claimed));
    assert_eq!((held(&book), balances(&book, [PAYEE])), (50, [18]));

    let set = Effect::FloatSet { provider: PROVIDER, target: Amount(0), released: Amount(50) };
    assert_eq!(act(&mut book, PAYEE, target(0)), Ok(set));
    assert_eq!((held(&book), balances(&book, [PAYEE]), money(&book)), (0, [68], SUPPLY));
}

#[test]
fn anyone_funds_a_float_and_no_claim_passes_that_on() {
    let (mut book, leaves) = after_sales(book());
    assert_eq!(act(&mut book, RICH, fund(0)), Err(Failure::ZeroAmount));
    assert!(matches!(act(&mut book, STRANGER, fund(1)), Err(Failure::InsufficientFunds { .. })));
    let elsewhere = Action::FundFloat { provider: ProviderId(9), amount: Amount(1) };
    assert_eq!(act(&mut book, RICH, elsewhere), Err(Failure::UnknownProvider));
    act(&mut book, RICH, fund(30)).unwrap();
    act(&mut book, STRANGER, claim(&leaves, 1)).unwrap();
    refund(&mut book, &leaves, first_of(1, 0, 20)).unwrap();
    let short = Failure::FloatShort { held: Amount(10), needed: Amount(11) };
    assert_eq!(refund(&mut book, &leaves, first_of(2, 0, 11)), Err(short));
    assert_eq!((balances(&book, [PAYEE, PAYER]), money(&book)), ([68, 20], SUPPLY));
}

#[test]
fn a_thief_with_the_hot_key_gets_back_only_what_it_paid_over_all_stores() {
    let (mut book, leaves) = after_sales(book());
    act(&mut book, RICH, fund(500)).unwrap();
    let stranger = act(&mut book, THIEF, leaves.repay_from_float(1, first_of(1, 1, 1)));
    assert_eq!(stranger, Err(Failure::NotHotKey));
    for (origin, amount) in (100..).zip((1..=60).rev()) {
        let paid = refund(&mut book, &leaves, first_of(origin, 1, amount));
        let left = Amount(if amount > 8 { 8 } else { 0 });
        assert_eq!(paid, if amount == 8 { Ok(()) } else { Err(Failure::NeverPaid { left }) });
    }
    let bad = |row| Err(Failure::Row { row });
    let richer = leaves.clone().pay(1, 0, 50);
    assert_eq!(refund(&mut book, &richer, first_of(1, 1, 1)), bad(BadRow::BadProof));
    let later = act(&mut book, HOT, richer.repay_from_float(2, first_of(1, 1, 1)));
    assert_eq!(later.map(drop), bad(BadRow::UnknownRoot));
    assert_eq!(balances(&book, [THIEF]), [8]);
    assert_eq!(book.refunded(PROVIDER, account(0, 1)), Amount(8));
}

#[test]
fn what_a_refund_key_paid_counts_and_no_copy_repeats_a_refund() {
    let (mut book, leaves) = after_sales(book());
    act(&mut book, RICH, fund(500)).unwrap();
    let old = repay(book.ledger(), HOT, first_of(1, 0, 40));
    act(&mut book, RICH, old).unwrap();
    assert_eq!(refund(&mut book, &leaves, first_of(1, 0, 5)), Err(Failure::AlreadyRepaid));
    let left = Amount(20);
    assert_eq!(refund(&mut book, &leaves, first_of(2, 0, 21)), Err(Failure::NeverPaid { left }));
    // A new store that has taken in the ledger's count does not have it counted twice.
    let next = Repayment { before: Amount(40), ..first_of(2, 0, 20) };
    refund(&mut book, &leaves, next).unwrap();
    assert_eq!(refund(&mut book, &leaves, next), Err(Failure::AlreadyRepaid));
    assert_eq!(book.refunded(PROVIDER, account(0, 0)), Amount(60));
}

#[test]
fn refunds_wait_at_the_ceiling_for_the_next_day_or_the_payee() {
    let (mut book, leaves) = after_sales(book());
    act(&mut book, RICH, fund(500)).unwrap();
    assert_eq!(book.float(PROVIDER).unwrap().ceiling, DEFAULT_CEILING);
    assert_eq!(act(&mut book, HOT, ceiling(u64::MAX)), Err(Failure::NotPayee));
    act(&mut book, PAYEE, ceiling(10)).unwrap();
    refund(&mut book, &leaves, first_of(1, 0, 7)).unwrap();
    let full = Err(Failure::AtCeiling { room: Amount(3), until: Height(3 + REFUND_DAY) });
    assert_eq!(refund(&mut book, &leaves, first_of(2, 0, 4)), full);
    // Neither a new target nor the day's last block makes room.
    act(&mut book, HOT, target(400)).unwrap();
    pass(&mut book, REFUND_DAY as u32 - 1);
    assert_eq!(refund(&mut book, &leaves, first_of(2, 0, 4)), full);
    pass(&mut book, 1);
    refund(&mut book, &leaves, first_of(2, 0, 10)).unwrap();
    act(&mut book, PAYEE, ceiling(15)).unwrap();
    refund(&mut book, &leaves, first_of(3, 0, 5)).unwrap();
    assert!(refund(&mut book, &leaves, first_of(4, 0, 1)).is_err());
    assert_eq!(balances(&book, [PAYER]), [22]);
}

#[test]
fn a_presented_receipt_fills_the_float_and_counts_as_far_as_it_was_paid() {
    let (mut book, leaves) = after_sales(book());
    act(&mut book, HOT, target(500)).unwrap();
    act(&mut book, HUB_OWNER, Action::Freeze { hub: HUB }).unwrap();
    // The hub has receipted more than the deposit of 100.
    act(&mut book, STRANGER, leaves.present(0, vec![leaves.presented((0, 0, 120, 2))])).unwrap();
    act(&mut book, STRANGER, claim(&leaves, 1)).unwrap();
    assert_eq!((held(&book), balances(&book, [PAYEE])), (108, [0]));
    pass(&mut book, 10 * PRESENTATION);
    let unproven = |it: Repayment| Action::RepayFromFloat { repayment: it.into(), proof: None };
    let never_paid = |left| Err(Failure::NeverPaid { left: Amount(left) });
    assert_eq!(act(&mut book, HOT, unproven(first_of(1, 1, 1))), never_paid(0));
    assert_eq!(act(&mut book, HOT, unproven(first_of(1, 0, 101))), never_paid(100));
    act(&mut book, HOT, unproven(first_of(1, 0, 100))).unwrap();
    assert_eq!((balances(&book, [PAYER]), money(&book)), ([100], SUPPLY));
}

#[test]
fn the_float_pays_a_refunds_fee_and_it_counts_under_both_bounds() {
    let mut genesis = genesis();
    genesis.terms.fee = Amount(2);
    let mut chain = Chain::new(&genesis).unwrap();
    let (book, leaves) = after_sales(chain.book().clone());
    *chain.book_mut() = book;
    act(chain.book_mut(), RICH, fund(100)).unwrap();
    act(chain.book_mut(), RICH, Action::Transfer { to: key(HOT), amount: Amount(2) }).unwrap();
    let left = Amount(8);
    let too_much = refund(chain.book_mut(), &leaves, first_of(1, 1, 7));
    assert_eq!(too_much, Err(Failure::NeverPaid { left }));

    let (ledger, action) = (genesis.id(), leaves.repay_from_float(1, first_of(1, 1, 6)));
    let signed = Transaction::sign(&KEYS[HOT], ledger, Height(9), 0, action);
    chain.admit(check(ledger, &encode(&signed)).unwrap()).unwrap();
    assert_eq!(chain.queued().claims, 1);
    chain.make_block(0);
    let float = chain.book().float(PROVIDER).unwrap();
    assert_eq!([float.held, float.today, float.refunded], [92, 8, 8].map(Amount));
    assert_eq!(balances(chain.book(), [HOT, THIEF]), [2, 6]);
}

#[test]
fn a_thief_of_the_hot_key_bars_no_refund_once_that_key_is_replaced() {
    let (mut book, leaves) = after_sales(book());
    act(&mut book, RICH, fund(500)).unwrap();
    act(&mut book, HOT, lock(true)).unwrap();
    assert_eq!(act(&mut book, HOT, lock(false)), Err(Failure::NotPayee));
    let inflated = |amount| Repayment { before: Amount(1 << 60), ..first_of(1, 0, amount) };
    let theft = repay(book.ledger(), HOT, inflated(0));
    assert_eq!(act(&mut book, THIEF, theft), Err(Failure::CountsLocked));
    assert_eq!(refund(&mut book, &leaves, inflated(1)), Err(Failure::CountsLocked));
    let new_key = Attestation::sign(&KEYS[SPARE], &provider_key_message(book.ledger(), PROVIDER));
    act(&mut book, RICH, Action::Transfer { to: key(PAYEE), amount: Amount(50) }).unwrap();
    act(&mut book, PAYEE, Action::ReplaceProviderKey { provider: PROVIDER, new_key }).unwrap();
    let refunded = act(&mut book, SPARE, leaves.repay_from_float(1, first_of(2, 0, 20)));
    assert_eq!(refunded.map(drop), Ok(()));
}

#[test]
fn stores_that_a_thief_makes_up_drop_no_true_count_and_the_payee_can_make_room() {
    let (mut book, leaves) = after_sales(book());
    act(&mut book, RICH, fund(500)).unwrap();
    act(&mut book, HOT, lock(true)).unwrap();
    refund(&mut book, &leaves, first_of(1, 0, 20)).unwrap();
    for origin in 100..100 + MAX_REPAID as u64 {
        let theft = repay(book.ledger(), HOT, first_of(origin, 0, 1));
        let is_full = origin == 99 + MAX_REPAID as u64;
        assert_eq!(act(&mut book, RICH, theft).err(), is_full.then_some(Failure::Overflow));
    }
    assert_eq!(refund(&mut book, &leaves, first_of(2, 0, 20)), Err(Failure::Overflow));
    act(&mut book, PAYEE, lock(false)).unwrap();
    refund(&mut book, &leaves, first_of(2, 0, 20)).unwrap();
    for origin in [1, 2] {
        let repeated = refund(&mut book, &leaves, first_of(origin, 0, 20));
        assert_eq!(repeated, Err(Failure::AlreadyRepaid));
    }
}

#[test]
fn the_payee_lets_earlier_refunds_be_counted_after_all() {
    let (mut book, leaves) = after_sales(book());
    act(&mut book, RICH, fund(500)).unwrap();
    assert_eq!(act(&mut book, STRANGER, lock(true)), Err(Failure::NotHotKey));
    act(&mut book, HOT, lock(true)).unwrap();
    let next = Repayment { before: Amount(40), ..first_of(1, 0, 20) };
    assert_eq!(refund(&mut book, &leaves, next), Err(Failure::CountsLocked));
    act(&mut book, PAYEE, lock(false)).unwrap();
    refund(&mut book, &leaves, next).unwrap();
}
