use meterline_orders::*;
use meterline_protocol::{AccountId, AccountIndex, Amount, HubId, ProviderId, PublicKey};

use crate::store::*;

#[test]
fn receipts_and_presumptions_credit_the_same_in_any_order() {
    for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
        let mut store = Store::with_credit(0);
        let [low, middle, high] = [15, 20, 30].map(|total| store.attempt(total));
        let findings = [Finding::Forgotten(low), receipt(0, middle), receipt(20, high)];
        let received: u64 = order.iter().map(|&it| store.learn([findings[it].clone()])).sum();
        assert_eq!((received, store.rows.undecided().count()), (30, 0), "{order:?}");
    }
}

#[test]
fn what_another_store_was_paid_is_not_credited() {
    let mut store = Store::with_credit(0);
    let [shared, superseded, ours] = [10, 1000, 1001].map(|total| store.attempt(total));
    assert_eq!(store.learn([receipt(0, AttemptKey { id: [9; 8], ..shared })]), 0);
    assert_eq!(store.learn([receipt(1000, ours), Finding::Refused(superseded)]), 1);
    assert_eq!(store.learn([Finding::Forgotten(superseded), Finding::Forgotten(shared)]), 0);
}

#[test]
fn an_attempt_is_presumed_paid_only_below_a_receipt() {
    let mut store = Store::with_credit(0);
    let attempt = store.attempt(10);
    assert_eq!(store.learn([Finding::Forgotten(attempt)]), 0);
    assert_eq!(store.rows.attempts.len(), 1);
}

#[test]
fn money_over_the_cap_waits_for_room() {
    let mut store = Store::with_credit(0);
    let attempt = store.attempt(10);
    store.limit = 4;
    assert_eq!(store.offer(5), Verdict::AtCap { room: Amount(4) });
    assert_eq!(store.learn([receipt(0, attempt)]), 4);
    assert_eq!(store.rows.undecided().count(), 1);
    store.limit = 100;
    assert_eq!((store.learn([]), store.credit()), (6, 10));
}

#[test]
fn a_call_is_served_from_the_part_of_its_payment_that_fits_under_the_cap() {
    let mut store = Store::with_credit(0);
    let (attempt, call) = (store.attempt(314), store.new_call());
    store.limit = 250;
    let take =
        Take { findings: vec![receipt(0, attempt)], ..store.order(call, 1, 250, wholly(250)) };
    let reply = store.run(Command::Take(take.into()));
    assert!(matches!(reply.verdict, Verdict::Started(_)));
    assert_eq!((reply.received.0, store.rows.pairs[&ACCOUNT].over_cap.0), (250, 64));
}

#[test]
fn a_frozen_root_decides_the_attempts_and_later_receipts_are_not_kept() {
    let mut store = Store::with_credit(0);
    let [_, late] = [10, 25].map(|total| store.attempt(total));
    assert_eq!(store.learn([Finding::Frozen(Amount(10))]), 10);
    assert_eq!((store.learn([receipt(10, late)]), store.evidence), (0, 0));
}

#[test]
fn a_frozen_hub_is_no_refusal_while_an_attempt_may_have_paid() {
    let mut store = Store::with_credit(0);
    store.attempt(10);
    let call = store.new_call();
    let repeat = Take { payment: Payment::Frozen, ..store.order(call, 1, 10, wholly(10)) };
    assert!(matches!(store.take(&repeat), Verdict::Fetch(_)));
    store.learn([Finding::Frozen(Amount(10))]);
    assert!(matches!(store.take(&repeat), Verdict::Started(_)));
}

#[test]
fn one_account_cannot_fill_its_hub() {
    let mut store = Store::with_credit(0);
    let sent = (1..3000).take_while(|&total| store.offer(total) != Verdict::TooManyAttempts);
    assert_eq!(sent.count(), 2048);
}

#[test]
fn no_payer_fills_its_hub_and_no_hub_fills_another() {
    let (mut store, mut table) = (Store::with_credit(0), Table::default());
    let mut flood = |table: &mut Table, hub, index: u32| {
        let account = AccountId { hub: HubId(hub), index: AccountIndex(index) };
        let mut signer = PublicKey([hub as u8; 32]);
        signer.0[..4].copy_from_slice(&index.to_le_bytes());
        let is_sent = |&total: &u64| {
            let mut take = store.payment(total);
            (take.order.signer, take.order.voucher.account) = (signer, account);
            let context = Context {
                now_ms: store.now_ms,
                instance: InstanceId(0),
                run: 0,
                is_alive: &|_| true,
                taken: Amount::ZERO,
                hub_attempts: table.attempts_at(account.hub),
            };
            let (reply, _) =
                table.run(ProviderId(0), signer, &Command::Take(take.into()), &context);
            matches!(reply.verdict, Verdict::Send(_))
        };
        (1..3000).take_while(is_sent).count()
    };
    assert_eq!(flood(&mut table, 0, 0), 2048);
    let mut accounts = 1;
    while table.attempts_at(HubId(0)) < MAX_ATTEMPTS_PER_HUB {
        assert!(flood(&mut table, 0, accounts) >= 8);
        accounts += 1;
    }
    assert!(accounts > 2000, "{accounts}");
    assert_eq!(table.attempts_at(HubId(0)), MAX_ATTEMPTS_PER_HUB);
    assert_eq!(flood(&mut table, 0, accounts), 0);
    assert_eq!(flood(&mut table, 1, 0), 2048);
}

#[test]
fn half_of_a_hub_is_kept_for_each_accounts_first_payments() {
    let (full, half) = (MAX_ATTEMPTS_PER_HUB, MAX_ATTEMPTS_PER_HUB / 2);
    for (hub_attempts, places) in [(half, 8), (full - 1, 8), (full, 0)] {
        let mut store = Store::with_credit(0);
        store.hub_attempts = hub_attempts;
        let sent = (1..99).take_while(|&total| store.offer(total) != Verdict::TooManyAttempts);
        assert_eq!(sent.count(), places);
    }
}

#[test]
fn a_call_that_is_under_way_has_spare_places_and_no_more() {
    let half = MAX_ATTEMPTS_PER_HUB / 2;
    for (hub_attempts, is_due, has_place) in
        [(0, false, true), (half, true, true), (half + 256, false, false)]
    {
        let mut store = Store::with_credit(10);
        let call = store.start(10).unwrap();
        if is_due {
            store.finish(call, 20, true);
        }
        store.hub_attempts = hub_attempts;
        assert!((1..3000).any(|total| store.offer(total) == Verdict::TooManyAttempts));
        let mut take = store.order(call, 1, 20, Purpose::Resume);
        (take.order.voucher.total, take.payment) = (Amount(5000), Payment::Unsent([1; 8]));
        assert_eq!(matches!(store.take(&take), Verdict::Send(_)), has_place);
    }
}

#[test]
fn an_overtaken_order_does_not_leave_a_paid_one_short() {
    let mut store = Store::with_credit(0);
    let [low, overtaken, high] = [10, 20, 30].map(|total| store.attempt(total));
    store.learn([receipt(0, low), Finding::Refused(overtaken)]);
    let [first, mut second] = [low, overtaken].map(|attempt| {
        let call = store.new_call();
        let mut take = store.order(call, 0, 10, wholly(10));
        take.order.voucher.total = attempt.total;
        take
    });
    if store.take(&second) == Verdict::AskNewest {
        second.findings.push(receipt(10, high));
    }
    for take in [second, first] {
        assert!(matches!(store.take(&take), Verdict::Started(_)));
    }
}
