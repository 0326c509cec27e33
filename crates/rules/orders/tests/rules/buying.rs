use meterline_orders::*;
use meterline_protocol::Amount;

use crate::store::*;

pub fn charge(verdict: Verdict) -> Option<(Ending, u64)> {
    let Verdict::Closed { closed, .. } = verdict else { return None };
    Some((closed.ending, closed.charge.0))
}

#[test]
fn a_used_order_is_worth_nothing_even_after_its_row_is_dropped() {
    let mut store = Store::with_credit(100);
    let call = store.start(10).unwrap();
    store.finish(call, 7, true);
    store.run(Command::Confirm { call });
    assert_eq!(store.buy(call, 0, 10, wholly(10)), Verdict::Replay);
    assert_eq!(charge(store.buy(call, 1, 10, wholly(10))), Some((Ending::Finished, 7)));
    store.wait(RETENTION_MS);
    store.now_ms -= RETENTION_MS;
    assert_eq!(store.buy(call, 2, 10, wholly(10)), Verdict::Expired);
    assert_eq!((store.rows.calls.len(), store.credit()), (0, 93));
}

#[test]
fn a_failure_that_another_call_follows_is_kept_for_45_minutes() {
    let mut store = Store::with_credit(100);
    let [failed, withdrawn, last] = [1, 2, 3].map(|it| CallId::new(store.now_ms, it << 32));
    store.buy(failed, 1, 10, wholly(10));
    store.finish(failed, 0, true);
    let mut take = store.order(last, 1, 10, wholly(10));
    take.order.unanswered = [failed, withdrawn].into();
    store.take(&take);
    store.finish(last, 0, true);
    for (minutes, rows) in [(44, 2), (2, 0)] {
        store.wait(minutes * 60_000);
        assert_eq!(store.rows.calls.len(), rows);
    }
}

#[test]
fn an_id_that_was_too_old_starts_nothing_after_the_clock_is_put_back() {
    let mut store = Store::with_credit(100);
    let old = CallId::new(store.now_ms - RETENTION_MS, 0);
    let early = CallId::new(store.now_ms + RETENTION_MS, 0);
    for call in [old, early] {
        assert_eq!(store.buy(call, 1, 10, wholly(10)), Verdict::Expired);
    }
    store.now_ms -= 5000;
    assert_eq!(store.buy(old, 2, 10, wholly(10)), Verdict::Expired);
    assert!(store.start(10).is_some());
}

#[test]
fn a_clock_that_was_a_day_ahead_locks_no_payer_out() {
    let mut store = Store::with_credit(100);
    let right_ms = store.now_ms;
    store.now_ms += 24 * 3600 * 1000;
    let used = store.start(10).unwrap();
    store.finish(used, 10, true);
    store.run(Command::Confirm { call: used });
    store.wait(RETENTION_MS);
    store.now_ms = right_ms;
    assert_eq!(store.buy(used, 1, 10, wholly(10)), Verdict::Expired);
    let call = CallId::new(store.run(Command::Read { call: used }).now_ms, 0);
    assert!(matches!(store.buy(call, 1, 10, wholly(10)), Verdict::Started(_)));
}

#[test]
fn a_backup_keeps_its_credit_and_takes_no_earlier_order() {
    let mut store = Store::with_credit(100);
    store.start(10).unwrap();
    store.attempt(5);
    let used_since = store.new_call();
    store.rows.restore(store.now_ms);
    assert_eq!(store.buy(used_since, 1, 10, wholly(10)), Verdict::Expired);
    assert_eq!((store.credit(), store.rows.attempts.len()), (100, 0));
}

#[test]
fn parallel_calls_on_money_for_ten_get_ten_answers_and_the_rest_are_free() {
    for payment in [Payment::Refused, Payment::Reached] {
        let mut store = Store::with_credit(62_000);
        let calls = Vec::from_iter((0..40).map(|_| store.start(1500).unwrap()));
        calls.iter().for_each(|&call| drop(store.finish(call, 6057, true)));
        let mut pay = |call| {
            let take = Take { payment, ..store.order(call, 1, 6057, Purpose::Resume) };
            let is_paid = charge(store.take(&take)).is_some();
            // The server sees a spent deposit, but not a spent budget.
            if !is_paid && payment == Payment::Reached {
                store.give_up(call);
            }
            is_paid
        };
        assert_eq!(calls.iter().filter(|&&call| pay(call)).count(), 10);
        store.wait(60_000);
        assert_eq!((store.credit(), store.rows.balance.due), (62_000 - 60_570, Amount::ZERO));
    }
}

#[test]
fn a_due_call_takes_no_other_calls_money_while_the_deposit_lasts() {
    let mut store = Store::with_credit(25);
    let [call, other] = [(); 2].map(|()| store.start(10).unwrap());
    store.finish(call, 20, true);
    store.finish(other, 20, true);
    let waiting = store.new_call();
    store.buy(waiting, 1, 10, partly(10));
    let short = Verdict::Short { need: Amount(15), ahead: Amount(10) };
    assert_eq!(store.buy(call, 1, 20, Purpose::Resume), short);
    let take = Take { payment: Payment::Refused, ..store.order(call, 2, 20, Purpose::Resume) };
    assert_eq!(charge(store.take(&take)), Some((Ending::Finished, 20)));
}

#[test]
fn the_same_money_never_funds_two_withheld_answers_but_still_buys_work() {
    let mut store = Store::with_credit(30);
    let mut withheld = 0;
    while let Some(call) = store.start(10).filter(|_| withheld < 9) {
        store.finish(call, 100, true);
        // A call that holds the money meanwhile, and then fails, must not free it.
        let (other, all) = (store.new_call(), store.credit());
        store.buy(other, 0, all, wholly(all));
        store.give_up(call);
        store.finish(other, 0, false);
        withheld += 1;
    }
    assert_eq!((withheld, store.credit()), (3, 30));
    let call = store.new_call();
    store.buy(call, 0, 30, wholly(30));
    assert_eq!(charge(store.finish(call, 30, true)), Some((Ending::Finished, 30)));
    assert_eq!(store.rows.balance.pledged, Amount::ZERO);
}

#[test]
fn a_due_answer_that_the_store_has_dropped_is_free_but_cannot_be_repeated_for_nothing() {
    let mut store = Store::with_credit(100);
    let call = store.start(10).unwrap();
    store.finish(call, 100, true);
    assert_eq!(charge(store.buy(call, 1, 100, Purpose::Resume)), Some((Ending::Finished, 100)));
    store.run(Command::LoseAnswer { call });
    assert_eq!((store.start(10), store.credit()), (None, 100));
}

#[test]
fn a_short_call_keeps_its_place_for_a_while() {
    let mut store = Store::with_credit(8);
    let [early, late] = [(); 2].map(|()| store.new_call());
    let short = |need, ahead| Verdict::Short { need: Amount(need), ahead: Amount(ahead) };
    assert_eq!(store.buy(early, 1, 10, wholly(10)), short(2, 0));
    assert_eq!(store.buy(late, 1, 5, wholly(5)), short(7, 10));
    assert_eq!(store.buy(early, 2, 10, wholly(10)), short(2, 0));
    store.wait(1000);
    assert_eq!(store.buy(late, 2, 5, wholly(5)), short(7, 10));
    store.wait(1000);
    assert!(matches!(store.buy(late, 3, 5, wholly(5)), Verdict::Started(_)));
}

#[test]
fn a_place_outlasts_a_stall_that_silences_all_calls() {
    let short = |need, ahead| Verdict::Short { need: Amount(need), ahead: Amount(ahead) };
    let mut stalled = Store::with_credit(8);
    let [early, late] = [(); 2].map(|()| stalled.new_call());
    assert_eq!(stalled.buy(early, 1, 10, wholly(10)), short(2, 0));
    let after = |ms| {
        let mut store = stalled.clone();
        store.wait(ms);
        store
    };
    let mut store = after(29_000);
    assert_eq!(store.buy(late, 1, 5, wholly(5)), short(7, 10));
    store.wait(750);
    assert!(matches!(store.buy(late, 2, 5, wholly(5)), Verdict::Started(_)));
    // A payer that cannot ask again is not held up by it, and after half a minute nobody is.
    assert!(matches!(after(2000).buy(late, 0, 5, wholly(5)), Verdict::Started(_)));
    assert!(matches!(after(30_000).buy(late, 1, 5, wholly(5)), Verdict::Started(_)));
}

#[test]
fn a_place_lasts_while_its_voucher_is_at_the_hub() {
    let short = |need, ahead| Verdict::Short { need: Amount(need), ahead: Amount(ahead) };
    let mut store = Store::with_credit(0);
    let mut paying = store.payment(10);
    (paying.order.seq, paying.order.limit, paying.purpose) = (2, Amount(10), wholly(10));
    let (early, late) = (paying.order.call, store.new_call());
    assert_eq!(store.buy(early, 1, 10, wholly(10)), short(10, 0));
    let Verdict::Send(attempt) = store.take(&paying) else { panic!("it was not sent") };
    for seq in 1..10 {
        store.wait(1000);
        assert_eq!(store.buy(late, seq, 5, wholly(5)), short(15, 10));
    }
    // Another request finds the receipt first.
    store.wait(1900);
    store.learn([receipt(0, attempt)]);
    store.wait(200);
    assert_eq!(store.buy(late, 10, 5, wholly(5)), short(15, 10));
    assert!(matches!(store.buy(early, 3, 10, wholly(10)), Verdict::Started(_)));
}

#[test]
fn the_payers_word_takes_a_charge_back_only_if_its_instance_died_before_confirming() {
    for (is_confirmed, is_dead, has_ended, credit) in
        [(false, false, false, 90), (true, true, true, 90), (false, true, true, 96)]
    {
        let mut store = Store::with_credit(100);
        let call = store.start(10).unwrap();
        store.run(Command::Checkpoint { call, charge: Amount(4) });
        store.finish(call, 10, false);
        if is_confirmed {
            store.run(Command::Confirm { call });
        }
        store.instance += u64::from(is_dead);
        store.wait(if is_dead { 100 * RETENTION_MS } else { 0 });
        assert_eq!((store.give_up(call), store.credit()), (has_ended, credit));
    }
}

#[test]
fn a_dead_instances_call_is_closed_at_its_checkpoint_and_its_late_result_is_discarded() {
    let mut store = Store::with_credit(100);
    let call = store.start(10).unwrap();
    store.run(Command::Checkpoint { call, charge: Amount(4) });
    store.instance += 1;
    store.wait(0);
    assert_eq!(charge(store.finish(call, 10, true)), Some((Ending::Interrupted, 4)));
    assert_eq!(store.credit(), 96);
}

#[test]
fn a_call_that_was_given_up_never_starts_however_many_there_are() {
    let mut store = Store::with_credit(100);
    for _ in 0..5000 {
        store.now_ms += 1;
        let call = store.new_call();
        assert!(store.give_up(call));
        store.buy(call, 1, 10, wholly(10));
    }
    assert_eq!((store.credit(), store.rows.calls.len()), (100, 4096));
    store.now_ms += 1;
    assert!(store.start(10).is_some());
}

#[test]
fn only_its_own_key_gets_or_cancels_a_settlement_whichever_comes_first() {
    let mut store = Store::with_credit(100);
    let call = store.new_call();
    let settle = Purpose::Settle { item: Item::new("/", None), price: Amount(10), keep_ms: 1000 };
    let [overtaken, first, retry] = [1, 1, 2].map(|seq| store.order(call, seq, 10, settle.clone()));
    store.run(Command::Cancel { call, token: overtaken.token });
    assert_eq!(store.take(&overtaken), Verdict::Replay);
    assert_eq!(store.take(&first), Verdict::Settled { charge: Amount(10) });
    assert_eq!(charge(store.take(&retry)), Some((Ending::Settled, 10)));
    store.run(Command::Cancel { call, token: retry.token });
    assert!(store.give_up(call));
    assert_eq!(store.credit(), 90);
    store.run(Command::Cancel { call, token: first.token });
    for late_copy in [first, retry] {
        assert_eq!((store.take(&late_copy), store.credit()), (Verdict::Replay, 100));
    }
}

#[test]
fn a_top_up_adds_its_limit_once() {
    let mut store = Store::with_credit(100);
    let (stream, top_up) = (store.start(10).unwrap(), store.new_call());
    for seq in [0, 0, 1] {
        store.buy(top_up, seq, 5, Purpose::TopUp(stream));
        assert_eq!(store.credit(), 85);
    }
}

#[test]
fn the_largest_amounts_are_refused_and_overflow_nothing() {
    let mut store = Store::with_credit(100);
    let running = store.start(10).unwrap();
    for purpose in [wholly(u64::MAX), partly(u64::MAX), Purpose::TopUp(running)] {
        let call = store.new_call();
        assert!(matches!(store.buy(call, 1, u64::MAX, purpose), Verdict::Short { .. }));
    }
    assert!(matches!(store.offer(u64::MAX), Verdict::AtCap { .. }));
}

#[test]
fn a_new_call_does_not_pay_for_a_due_one_whose_funds_were_pooled() {
    let mut store = Store::with_credit(200);
    let [answered, left] = [(); 2].map(|()| store.start(100).unwrap());
    for call in [answered, left] {
        store.finish(call, 200, true);
    }
    let mut last = store.order(answered, 1, 200, Purpose::Resume);
    last.payment = Payment::Refused;
    assert!(matches!(store.take(&last), Verdict::Closed { .. }));

    let new = store.new_call();
    let short = |need| Verdict::Short { need: Amount(need), ahead: Amount::ZERO };
    assert_eq!(store.buy(new, 0, 1, wholly(1)), short(1));
    assert_eq!(store.buy(left, 1, 200, Purpose::Resume), short(200));
    assert!(store.give_up(left));
    assert_eq!(store.rows.balance.due, Amount::ZERO);
}
