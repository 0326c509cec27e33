use meterline_orders::*;
use meterline_protocol::Amount;

use crate::store::*;

/// Orders a call whose first funds are 10, when `deposit` is left.
fn order(store: &mut Store, reserve: u64, deposit: Option<u64>) -> Result<CallId, Verdict> {
    let call = store.new_call();
    let mut take = store.order(call, 0, 10, partly(10));
    take.order.reserve = Some(Amount(reserve));
    take.findings.extend(deposit.map(Amount).map(Finding::HighestTotal));
    match store.take(&take) {
        Verdict::Started(_) => Ok(call),
        refusal => Err(refusal),
    }
}

#[test]
fn no_call_takes_what_the_running_streams_can_need() {
    let mut store = Store::with_credit(50);
    let first = order(&mut store, 100, None).unwrap();
    assert_eq!(order(&mut store, 100, None), Err(Verdict::AskDeposit));
    assert_eq!(order(&mut store, 100, Some(149)), Err(Verdict::Queued));
    order(&mut store, 100, Some(150)).unwrap();
    assert!(matches!(store.buy(first, 1, 30, Purpose::Resume), Verdict::Running(_)));
    assert_eq!(order(&mut store, 0, Some(159)), Err(Verdict::Queued));
    order(&mut store, 0, Some(160)).unwrap();
}

#[test]
fn a_lone_stream_that_may_need_more_than_there_is_holds_up_only_streams() {
    let mut store = Store::with_credit(50);
    order(&mut store, u64::MAX, None).unwrap();
    assert_eq!(order(&mut store, 11, Some(1000)), Err(Verdict::Queued));
    order(&mut store, 0, Some(1000)).unwrap();
}

#[test]
fn a_reserve_ends_with_its_stream_in_whatever_way_that_ends() {
    let endings: [fn(&mut Store, CallId); 3] = [
        |store, call| drop(store.finish(call, 5, false)),
        |store, call| assert!(!store.give_up(call)),
        |store, _| {
            store.instance += 1;
            store.wait(0);
        },
    ];
    for end in endings {
        let mut store = Store::with_credit(50);
        let call = order(&mut store, 100, None).unwrap();
        assert_eq!(store.rows.balance.reserved, Amount(90));
        end(&mut store, call);
        assert_eq!(store.rows.balance.reserved, Amount::ZERO);
    }
}
