use meterline_orders::*;
use meterline_protocol::Amount;

use crate::store::*;

/// Returns what the call costs in the end.
fn lose_answer(store: &mut Store, has_answer: bool, released: u64) -> u64 {
    let (call, before) = (store.new_call(), store.credit());
    store.buy(call, 0, 100, wholly(100));
    store.finish(call, 100, has_answer);
    if !has_answer {
        assert!(matches!(store.buy(call, 1, 100, wholly(100)), Verdict::Running(_)));
    }
    store.run(Command::BreakOff { call, released: Amount(released) });
    assert!(store.give_up(call));
    before - store.credit()
}

#[test]
fn a_lost_answer_costs_what_has_left_unless_it_is_stored() {
    for (has_answer, released, charge) in [(false, 0, 0), (false, 30, 30), (true, 0, 100)] {
        assert_eq!(lose_answer(&mut Store::with_credit(100), has_answer, released), charge);
    }
}

#[test]
fn a_lost_answer_that_the_store_drops_before_a_retry_has_it_costs_what_has_left() {
    for (is_fetched, credit) in [(false, 70), (true, 0)] {
        let mut store = Store::with_credit(100);
        let call = store.new_call();
        store.buy(call, 0, 100, wholly(100));
        store.finish(call, 100, true);
        store.run(Command::BreakOff { call, released: Amount(30) });
        let retry = store.buy(call, 1, 100, wholly(100));
        assert!(matches!(retry, Verdict::Closed { must_confirm: true, .. }), "{retry:?}");
        for used in [0, 1] {
            assert!(matches!(store.buy(call, used, 100, wholly(100)), Verdict::Replay));
        }
        if is_fetched {
            store.run(Command::Confirm { call });
        }
        store.run(Command::LoseAnswer { call });
        assert_eq!(store.credit(), credit);
    }
}

#[test]
fn an_answer_that_broke_off_outlasts_a_gateway_that_ends_during_its_retry() {
    let mut store = Store::with_credit(100);
    let call = store.new_call();
    store.buy(call, 0, 100, wholly(100));
    store.finish(call, 100, true);
    store.run(Command::BreakOff { call, released: Amount(90) });
    store.buy(call, 1, 100, wholly(100));
    store.run(Command::TakeBack { call });
    let retry = store.buy(call, 2, 100, wholly(100));
    assert!(matches!(retry, Verdict::Closed { closed, .. } if closed.has_answer), "{retry:?}");
    assert_eq!(store.credit(), 0);
}

#[test]
fn a_late_checkpoint_is_charged_within_the_calls_funds_and_the_free_credit() {
    for (released, held, credit, written_off) in [(7, 0, 93, 0), (50, 0, 90, 0), (10, 94, 0, 4)] {
        let mut store = Store::with_credit(100);
        let call = store.start(10).unwrap();
        store.run(Command::Checkpoint { call, charge: Amount(4) });
        store.instance += 1;
        store.wait(0);
        store.start(held);
        let reply = store.run(Command::Checkpoint { call, charge: Amount(released) });
        assert_eq!((store.credit(), reply.written_off.0), (credit, written_off));
    }
}

#[test]
fn a_late_checkpoint_keeps_a_finished_calls_charge_and_never_raises_it() {
    let mut store = Store::with_credit(100);
    let call = store.start(10).unwrap();
    store.finish(call, 6, false);
    store.run(Command::Checkpoint { call, charge: Amount(9) });
    store.instance += 1;
    assert_eq!((store.give_up(call), store.credit()), (true, 94));
}

#[test]
fn a_due_answer_that_its_gateway_never_sent_pledges_nothing() {
    for has_gateway_ended in [true, false] {
        let mut store = Store::with_credit(100);
        let call = store.new_call();
        store.buy(call, 1, 10, partly(10));
        assert!(matches!(store.finish(call, 100, true), Verdict::Due { .. }));
        store.buy(call, 2, 100, Purpose::Resume);
        assert_eq!(store.credit(), 0);
        store.run(match has_gateway_ended {
            true => Command::TakeBack { call },
            false => Command::LoseAnswer { call },
        });
        assert_eq!(store.credit(), 100);
        // Pledged credit starts only calls that are paid in full.
        let next = store.new_call();
        let verdict = store.buy(next, 1, 100, partly(100));
        assert_eq!(matches!(verdict, Verdict::Short { .. }), !has_gateway_ended, "{verdict:?}");
    }
}

#[test]
fn a_charge_that_a_retry_was_told_never_rises() {
    let mut store = Store::with_credit(100);
    let call = store.start(10).unwrap();
    store.run(Command::Checkpoint { call, charge: Amount(4) });
    store.instance += 1;
    let told = store.buy(call, 1, 10, partly(10));
    assert!(
        matches!(told, Verdict::Closed { closed, .. } if closed.charge == Amount(4)),
        "{told:?}"
    );
    store.run(Command::Checkpoint { call, charge: Amount(9) });
    assert_eq!(store.credit(), 96);
}

#[test]
fn pledged_credit_that_a_call_holds_is_set_aside_once_and_stays_pledged() {
    let mut store = Store::with_credit(200);
    store.rows.balance.pledged = Amount(100);
    store.rows.balance.pledged_s = (store.now_ms / 1000) as u32;
    let whole = store.new_call();
    store.buy(whole, 0, 100, wholly(100));
    let part = store.start(100).expect("the other half is neither held nor pledged");
    [whole, part].into_iter().for_each(|call| drop(store.finish(call, 0, false)));
    assert_eq!((store.credit(), store.rows.balance.pledged), (200, Amount(100)));
}

#[test]
fn a_pledge_that_a_running_call_holds_makes_no_room_for_more_refunds() {
    let mut store = Store::with_credit(200);
    store.rows.balance.pledged = Amount(200);
    store.rows.balance.pledged_s = (store.now_ms / 1000) as u32;
    let parked = store.new_call();
    store.buy(parked, 0, 100, wholly(100));
    assert_eq!(lose_answer(&mut store, false, 0), 0);
    let next = store.new_call();
    assert!(matches!(store.buy(next, 0, 100, wholly(100)), Verdict::Short { .. }));
}

/// Returns the order that has paid for a due answer, and is to send it.
fn pay_for_a_due_answer(store: &mut Store) -> Take {
    let call = store.start(10).unwrap();
    store.finish(call, 100, true);
    let paying = store.order(call, 1, 100, Purpose::Resume);
    assert!(matches!(store.take(&paying), Verdict::Closed { must_confirm: true, .. }));
    paying
}

#[test]
fn an_answer_that_two_requests_both_failed_to_send_is_not_charged() {
    let mut store = Store::with_credit(100);
    let first = pay_for_a_due_answer(&mut store);
    let call = first.order.call;
    let retry = store.order(call, 2, 100, Purpose::Resume);
    store.take(&retry);
    store.run(Command::Unstart { call, token: retry.token });
    assert!(!store.give_up(call), "the first may still send it");
    store.run(Command::Unstart { call, token: first.token });
    assert_eq!((store.give_up(call), store.credit()), (true, 100));
}

#[test]
fn an_answer_whose_two_senders_both_ended_is_not_charged() {
    let mut store = Store::with_credit(100);
    let call = pay_for_a_due_answer(&mut store).order.call;
    assert_eq!(store.buy(call, 2, 100, Purpose::Resume), Verdict::Sending);
    store.instance += 1;
    assert_eq!((store.give_up(call), store.credit()), (true, 100));
}
