use meterline_orders::*;
use meterline_protocol::Amount;

use crate::store::*;

const HOUR_MS: u64 = 3600 * 1000;

/// Each of these endings is free, and a payer could bring it about.
#[derive(Clone, Copy, Debug)]
enum Loss {
    BrokenOff(u64),
    Failed,
    Unfetched(u64),
    Unsent,
}

/// Returns the work that went unpaid, unless the call was short.
fn lose(store: &mut Store, loss: Loss) -> Option<u64> {
    let (call, before) = (store.new_call(), store.credit());
    let take = store.order(call, 0, 100, wholly(100));
    match store.take(&take) {
        Verdict::Started(_) => {}
        Verdict::Short { .. } => return None,
        other => panic!("{other:?}"),
    }
    let read = Work { cost: Amount(100), is_read: true, ..Work::default() };
    let failed = Work { written_off: Amount(100), pledge: Amount(10), ..Work::default() };
    let break_off = |released| Command::BreakOff { call, released: Amount(released) };
    let (work, has_answer, end, released) = match loss {
        Loss::BrokenOff(released) => (read, false, break_off(released), released),
        Loss::Failed => (failed, false, Command::Read { call }, 0),
        Loss::Unfetched(released) => (read, true, break_off(released), released),
        Loss::Unsent => (read, true, Command::Cancel { call, token: take.token }, 0),
    };
    store.run(Command::Finish { call, work, has_answer });
    store.run(end);
    store.wait(RETENTION_MS * u64::from(has_answer));
    assert_eq!(before - store.credit(), released, "it pays for what left, whatever it can pledge");
    Some(100 - released)
}

// known limit: journal/bugs/gateways/unpaid-work.md
#[test]
fn a_days_unpaid_work_is_at_most_ten_times_the_credit_and_one_call() {
    use Loss::*;
    let partly = [1, 9, 50].into_iter().flat_map(|it| [BrokenOff(it), Unfetched(it)]);
    for loss in [BrokenOff(0), Failed, Unfetched(0), Unsent].into_iter().chain(partly) {
        let mut store = Store::with_credit(1000);
        for _day in 0..3 {
            let (credit, mut unpaid) = (store.credit(), 0);
            while let Some(more) = lose(&mut store, loss) {
                unpaid += more;
                assert!(unpaid <= 10 * credit + 100, "{loss:?}");
            }
            assert!(unpaid > 0 || credit < 100, "{loss:?}: the bound is renewed");
            store.wait(23 * HOUR_MS);
            assert_eq!(lose(&mut store, loss), None, "{loss:?}");
            store.wait(HOUR_MS);
            assert_eq!(store.rows.balance.pledged + store.rows.balance.unbacked, Amount::ZERO);
        }
    }
}

#[test]
fn a_pledge_that_the_credit_did_not_cover_is_paid_in_before_any_call() {
    for (purpose, need) in [(wholly(100), 10), (partly(100), 110)] {
        let mut store = Store::with_credit(100);
        while lose(&mut store, Loss::BrokenOff(0)).is_some() {}
        let call = store.new_call();
        let take = store.order(call, 0, 100, purpose.clone());
        let Reply { verdict, standing, .. } = store.run(Command::Take(take.into()));
        assert_eq!(verdict, Verdict::Short { need: Amount(need), ahead: Amount::ZERO });
        assert_eq!((standing.credit, standing.spent_total), (Amount(100), 10));
        let attempt = store.attempt(need);
        store.learn([receipt(0, attempt)]);
        assert!(matches!(store.buy(call, 1, 100, purpose), Verdict::Started(_)));
    }
}

#[test]
fn an_answer_that_nobody_fetches_stays_charged_if_its_call_had_an_effect() {
    for is_fetched in [false, true] {
        let mut store = Store::with_credit(100);
        let call = store.new_call();
        store.buy(call, 0, 100, wholly(100));
        let work = Work { cost: Amount(100), is_read: is_fetched, ..Work::default() };
        store.run(Command::Finish { call, work, has_answer: true });
        store.run(Command::BreakOff { call, released: Amount::ZERO });
        if is_fetched {
            store.buy(call, 1, 100, wholly(100));
            store.run(Command::Confirm { call });
        }
        store.wait(RETENTION_MS);
        assert_eq!((store.credit(), store.rows.calls.len()), (0, 0));
    }
}

#[test]
fn a_read_costs_the_most_that_any_request_got_and_nothing_if_its_gateway_died() {
    for (tries, credit, pledged) in [(&[90, 0][..], 10, 1), (&[], 100, 0)] {
        let mut store = Store::with_credit(100);
        let call = store.new_call();
        store.buy(call, 0, 100, wholly(100));
        let work = Work { cost: Amount(100), is_read: true, ..Work::default() };
        store.run(Command::Finish { call, work, has_answer: true });
        for &released in tries {
            store.run(Command::BreakOff { call, released: Amount(released) });
        }
        store.instance += 1;
        store.wait(RETENTION_MS);
        assert_eq!((store.credit(), store.rows.balance.pledged.0), (credit, pledged));
    }
}

fn paid(total: u64) -> Store {
    let mut store = Store::with_credit(0);
    let attempt = store.attempt(total);
    store.learn([receipt(0, attempt)]);
    store
}

/// What the search for idle credit makes a request for.
fn search(store: &mut Store) -> Option<u64> {
    let since_s = ((store.now_ms - 24 * HOUR_MS) / 1000) as u32;
    store.rows.idle_since_s().filter(|it| *it <= since_s)?;
    store.run(Command::Refund(RefundStep::RequestIfIdle { since_s }));
    Some(store.rows.open_refund()?.next?.1.0)
}

#[test]
fn pledged_credit_goes_back_after_a_day_if_it_was_asked_for_or_is_idle() {
    for (credit, asks, sells, refund) in [
        (100, true, false, Some(100)),
        (100, true, true, None),
        (100, false, false, None),
        (MIN_REFUND.0, false, false, Some(MIN_REFUND.0)),
    ] {
        let mut store = paid(credit);
        (0..10).for_each(|_| _ = lose(&mut store, Loss::Failed));
        if asks {
            let call = store.new_call();
            store.buy(call, REFUND_SEQ, 0, Purpose::Resume);
        }
        if sells {
            let call = store.new_call();
            store.buy(call, 0, 1, wholly(1));
            store.finish(call, 1, false);
        }
        store.now_ms += 23 * HOUR_MS;
        assert_eq!(search(&mut store), None);
        store.now_ms += HOUR_MS;
        assert_eq!(search(&mut store), refund);
    }
}

#[test]
fn restored_credit_stays_pledged_whatever_passes_through_it() {
    let mut store = paid(100);
    store.rows.restore(store.now_ms);
    for loss in [Loss::BrokenOff(0), Loss::Failed, Loss::Unfetched(0), Loss::Unsent] {
        store.wait(1);
        assert_eq!(lose(&mut store, loss), Some(100));
        store.wait(PLEDGE_MS);
        assert_eq!((store.rows.balance.pledged.0, store.rows.balance.unbacked.0), (100, 0));
    }
    assert_eq!(lose(&mut store, Loss::BrokenOff(30)), Some(70));
    store.wait(PLEDGE_MS);
    assert_eq!((store.rows.balance.pledged.0, store.rows.balance.doubted.0), (70, 70));
}

#[test]
fn a_call_knows_its_attempt_whichever_command_found_it_paid() {
    for finder in ["its own order", "the sweep", "nobody"] {
        let mut store = paid(100);
        let mut first = store.payment(200);
        let (call, Verdict::Send(attempt)) = (first.order.call, store.take(&first)) else {
            panic!()
        };
        let later = store.attempt(300);
        store.learn([receipt(200, later)]);
        (first.payment, first.purpose) = (Payment::Reached, wholly(100));
        match finder {
            "its own order" => first.findings.push(receipt(100, attempt)),
            "the sweep" => _ = store.learn([receipt(100, attempt)]),
            _ => {}
        }
        assert_eq!(store.run(Command::Read { call }).attempts, [attempt], "{finder}");
        assert!(matches!(store.take(&first), Verdict::Started(_)));
        assert_eq!(store.run(Command::Read { call }).attempts, [attempt], "{finder}");
        let claimed = store.rows.calls[&call].paid_by;
        assert_eq!(claimed, (finder != "nobody").then_some(attempt));
    }
}

#[test]
fn a_due_calls_funds_start_no_other_although_a_free_call_has_passed_through_them() {
    let settle = Purpose::Settle { item: Item::new("/", None), price: Amount(100), keep_ms: 1 };
    for purpose in [wholly(100), settle] {
        let mut store = Store::with_credit(100);
        let (due, call) = (store.start(100).unwrap(), store.new_call());
        store.finish(due, 1000, true);
        let mut pooling = store.order(call, 0, 100, purpose);
        pooling.payment = Payment::Refused;
        store.take(&pooling);
        assert_eq!(store.credit(), 0);
        store.run(Command::Cancel { call, token: pooling.token });
        assert_eq!((store.credit(), store.start(100)), (100, None));
    }
}
