//! A pair whose bare vouchers an earlier release took beside its orders.

use meterline_orders::*;
use meterline_protocol::{Amount, AttemptId, Submission};

use crate::store::*;

fn found(store: &Store, highest: u64, taken: u64) -> Finding {
    let pair = store.rows.pairs.get(&ACCOUNT).map(|it| Pair::clone(it));
    let (seen, highest, taken) =
        ((pair, store.rows.balance.unspent), Amount(highest), Amount(taken));
    Finding::BareTakings(BareTakings { seen, highest, taken, ..BareTakings::default() }.into())
}

#[test]
fn the_attempts_that_a_total_has_reached_get_only_what_was_not_taken_and_only_once() {
    for (taken, credited) in [(100, 0), (95, 5), (30, 70)] {
        let mut store = Store::with_credit(0);
        let [_, _, above] = [70, 70, 120].map(|total| store.attempt(total));
        let finding = found(&store, 100, taken);
        let (findings, allowance) = (vec![finding.clone()], Allowance::default());
        let room = store.rows.ample_room(&Command::Learn {
            account: ACCOUNT,
            findings,
            allowance,
            figure_key: Default::default(),
        });
        assert_eq!(store.learn([finding.clone()]), credited);
        assert!(room.0 >= credited);
        assert_eq!(store.learn([finding]), 0);
        assert_eq!(Vec::from_iter(store.rows.attempts.keys()), [&above]);
        assert_eq!(store.learn([receipt(100, above)]), 20);
    }
}

#[test]
fn a_finding_is_ignored_if_an_attempt_was_decided_since() {
    let mut store = Store::with_credit(0);
    let [low, high] = [50, 70].map(|total| store.attempt(total));
    let stale = found(&store, 100, 80);
    assert_eq!(store.learn([receipt(60, high)]), 10);
    assert_eq!(store.learn([stale]), 0);
    assert!(store.rows.attempts.contains_key(&low));
    assert_eq!(store.learn([found(&store, 100, 90)]), 10);
}

#[test]
fn a_total_with_no_voucher_is_asked_of_the_hub_and_is_not_credited() {
    let mut store = Store::with_credit(0);
    let attempt = store.attempt(100);
    assert_eq!(store.learn([found(&store, 100, 100)]), 0);
    let call = store.new_call();
    let mut take = store.order(call, 0, 10, wholly(10));
    (take.payment, take.findings) = (Payment::Unsent([1; 8]), Vec::new());
    assert_eq!(store.take(&take), Verdict::AskNewest);
    assert_eq!(store.learn([receipt(0, attempt)]), 0);
    assert_ne!(store.take(&take), Verdict::AskNewest);
}

#[test]
fn an_unanswered_bare_attempt_stays_open_and_a_later_pass_changes_nothing() {
    let mut store = Store::with_credit(0);
    let voucher = store.payment(30).order.voucher;
    let unanswered = vec![Submission { voucher, attempt: AttemptId([7; 8]), price: None }];
    let passes = [(); 2].map(|()| {
        let Finding::BareTakings(found) = found(&store, 10, 10) else { unreachable!() };
        let found = BareTakings { unanswered: unanswered.clone(), ..*found };
        assert_eq!(store.learn([Finding::BareTakings(found.into())]), 0);
        store.wait(5000);
        store.rows.clone()
    });
    assert_eq!(passes[0], passes[1]);
    let open = AttemptKey { account: ACCOUNT, total: Amount(30), id: [7; 8] };
    assert_eq!(store.learn([receipt(10, open)]), 20);
}
