//! What the books count, and what a signer's rows may cost it.

use meterline_orders::*;
use meterline_protocol::Amount;

use crate::store::*;

#[test]
fn a_call_is_counted_only_while_it_is_charged() {
    let mut store = Store::with_credit(100);
    let call = store.new_call();
    let settle = Purpose::Settle { item: Item::new("/", None), price: Amount(10), keep_ms: 1000 };
    let first = store.order(call, 1, 10, settle.clone());
    store.take(&first);
    store.run(Command::Cancel { call, token: first.token });
    assert_eq!(store.calls_sold, 0);
    store.buy(call, 2, 10, settle);
    assert_eq!(store.calls_sold, 1);

    for (released, sold) in [(0, 1), (4, 2)] {
        let call = store.start(10).unwrap();
        store.finish(call, 10, false);
        store.run(Command::BreakOff { call, released: Amount(released) });
        assert_eq!(store.calls_sold, sold);
    }
}

#[test]
#[should_panic(expected = "the books do not balance")]
fn nothing_is_saved_for_a_signer_that_holds_more_than_it_has() {
    let mut store = Store::with_credit(100);
    store.rows.balance.held = Amount(101);
    store.learn([]);
}

#[test]
fn calls_that_were_refused_do_not_make_later_ones_expire() {
    let mut store = Store::with_credit(0);
    for _ in 0..5000 {
        store.now_ms += 1;
        assert_eq!(store.start(10), None);
    }
    // The ledger takes a block to top the deposit up.
    store.wait(2000);
    let calls = [(); 64].map(|()| store.new_call());
    for call in calls {
        assert!(matches!(store.buy(call, 1, 10, wholly(10)), Verdict::Short { .. }));
    }
    let attempt = store.attempt(640);
    store.learn([receipt(0, attempt)]);
    for call in calls {
        assert!(matches!(store.buy(call, 2, 10, wholly(10)), Verdict::Started(_)));
    }
}

#[test]
fn credit_starts_no_call_for_an_account_until_the_key_is_proven() {
    let mut store = Store::with_credit(100);
    let attempt = store.attempt(1);
    let call = store.new_call();
    let mut take = Take { is_signer_known: false, ..store.order(call, 1, 10, wholly(10)) };
    for payment in [Payment::Unsent([1; 8]), Payment::Refused, Payment::Frozen, Payment::Delayed] {
        take.payment = payment;
        assert_eq!(store.take(&take), Verdict::AskSigner);
    }
    store.learn([receipt(0, attempt)]);
    assert!(matches!(store.take(&take), Verdict::Started(_)));
}
