use meterline_orders::*;
use meterline_protocol::{
    AccountId, Amount, Attestation, Height, LedgerId, ProviderId, SecretKey, encode,
    ledger::{Action, Repaid, Repayment, StorePosition, Transaction},
};

use crate::store::{ACCOUNT, Store, receipt, wholly};

/// `other_credit` has come from no pair that the store knows.
fn paid(total: u64, other_credit: u64) -> Store {
    let mut store = Store::with_credit(other_credit);
    let attempt = store.attempt(total);
    store.learn([receipt(0, attempt)]);
    store
}

fn ask(store: &mut Store) -> CallId {
    let call = store.new_call();
    assert_eq!(store.buy(call, REFUND_SEQ, 0, Purpose::Resume), Verdict::Done);
    call
}

fn next(store: &Store) -> Option<u64> {
    Some(store.rows.open_refund()?.next?.1.0)
}

/// The commands that begin the next transfer, and that end it.
fn transfer(store: &Store, nonce: u64) -> (Command, impl Fn(bool) -> Command + use<>) {
    let OpenRefund { row: Refunds { version, .. }, next, .. } = store.rows.open_refund().unwrap();
    let ((account, amount), key) = (next.unwrap(), SecretKey::from_seed([2; 32]));
    let action = Action::Transfer { to: key.public(), amount };
    let signed = Transaction::sign(&key, LedgerId::default(), Height(1), nonce, action);
    let transaction = signed.id();
    let begin = RefundStep::Begin { version, account, amount, transaction: signed.into() };
    (Command::Refund(begin), move |is_paid| {
        Command::Refund(RefundStep::End { transaction, is_paid })
    })
}

#[test]
fn of_rival_late_and_repeated_steps_only_one_debits() {
    let mut store = paid(500_000, 0);
    ask(&mut store);
    let [(first, end_first), (rival, end_rival)] = [1, 2].map(|nonce| transfer(&store, nonce));
    for command in [first.clone(), rival.clone(), end_rival(false)] {
        store.run(command);
        assert_eq!(store.credit(), 0);
    }
    for command in [end_first(false), first.clone(), end_first(true)] {
        store.run(command);
        assert_eq!(store.credit(), 500_000);
    }
    let (second, end_second) = transfer(&store, 3);
    store.run(second.clone());
    store.run(end_second(true));
    assert!(!store.rows.has_open_refund());

    let attempt = store.attempt(1_000_000);
    store.learn([receipt(500_000, attempt)]);
    ask(&mut store);
    for command in [first, rival, second, end_second(false)] {
        store.run(command);
        assert_eq!(store.credit(), 500_000);
    }
    assert_eq!(store.rows.refunds.unwrap().paid, [(ACCOUNT, Amount(500_000))].into());
}

#[test]
fn credit_can_be_spent_until_its_transfer_begins_and_only_what_is_free_goes_back() {
    let mut store = paid(500_000, 0);
    ask(&mut store);
    let (stale, _) = transfer(&store, 1);
    let call = store.start(150_000).unwrap();
    store.run(stale);
    assert_eq!(next(&store), Some(350_000));
    store.finish(call, 900_000, true);
    assert_eq!(next(&store), Some(350_000), "a due call keeps its funds");
    assert!(store.give_up(call));
    assert_eq!((store.credit(), next(&store)), (500_000, Some(350_000)), "they are pledged");
    store.start(250_001).unwrap();
    assert_eq!(next(&store), Some(99_999));
}

#[test]
fn an_account_gets_no_more_than_it_paid_and_a_request_covers_no_later_payment() {
    let mut store = paid(200_000, 700_000);
    ask(&mut store);
    assert_eq!(next(&store), Some(200_000));

    let mut store = paid(200_000, 0);
    let call = ask(&mut store);
    let attempt = store.attempt(900_000);
    store.learn([receipt(200_000, attempt)]);
    store.buy(call, REFUND_SEQ, 0, Purpose::Resume);
    store.wait(RETENTION_MS);
    assert_eq!(store.buy(call, REFUND_SEQ, 0, Purpose::Resume), Verdict::Expired);
    assert_eq!(next(&store), Some(200_000));
}

#[test]
fn only_an_idle_signer_is_refunded_unasked_and_none_of_a_restored_backup() {
    let mut store = paid(500_000, 0);
    let if_idle = |since_s| Command::Refund(RefundStep::RequestIfIdle { since_s });
    let paid_s = store.rows.idle_since_s().unwrap();
    store.wait(1000);
    let call = store.start(10).unwrap();
    store.finish(call, 10, false);
    store.run(if_idle(paid_s));
    assert_eq!(next(&store), None);
    store.run(if_idle(paid_s + 1));
    assert_eq!(next(&store), Some(499_990));
    store.rows.restore(store.now_ms);
    store.run(if_idle(u32::MAX));
    assert!(!store.rows.has_open_refund());
}

/// The store learns the pair's total again, as it does before any order.
fn restore(store: &mut Store, total: u64) {
    store.rows.restore(store.now_ms);
    store.wait(1);
    store.learn([receipt(0, AttemptKey { account: ACCOUNT, total: Amount(total), id: [9; 8] })]);
}

#[test]
fn a_backups_credit_buys_work_and_is_cash_only_on_the_providers_word() {
    let mut store = paid(500_000, 0);
    restore(&mut store, 500_000);
    ask(&mut store);
    assert_eq!((store.credit(), next(&store)), (500_000, None));

    let call = store.new_call();
    assert!(matches!(store.buy(call, 1, 200_000, wholly(200_000)), Verdict::Started(_)));
    store.finish(call, 200_000, false);
    let attempt = store.attempt(650_000);
    store.learn([receipt(500_000, attempt)]);
    ask(&mut store);
    assert_eq!(next(&store), Some(150_000), "what it has paid since goes back as ever");

    store.run(Command::Refund(RefundStep::Release));
    ask(&mut store);
    assert_eq!(next(&store), Some(450_000));
}

#[test]
fn a_backups_transfer_that_has_expired_is_not_made_again() {
    let mut store = paid(500_000, 0);
    ask(&mut store);
    let (begin, end) = transfer(&store, 1);
    store.run(begin);
    restore(&mut store, 500_000);
    let attempt = store.attempt(650_000);
    store.learn([receipt(500_000, attempt)]);
    ask(&mut store);
    store.run(end(false));
    ask(&mut store);
    assert_eq!((store.credit(), next(&store)), (650_000, Some(150_000)));
}

#[test]
fn a_charge_that_is_undone_does_not_turn_a_backups_credit_into_cash() {
    let mut store = paid(500_000, 0);
    restore(&mut store, 500_000);
    let (call, item) = (store.new_call(), Item::new("/", None));
    let settle = Purpose::Settle { item, price: Amount(200_000), keep_ms: RETENTION_MS };
    let take = store.order(call, 1, 200_000, settle);
    assert!(matches!(store.take(&take), Verdict::Settled { .. }));
    store.run(Command::Cancel { call, token: take.token });

    let call = store.new_call();
    store.buy(call, 1, 200_000, wholly(200_000));
    store.finish(call, 200_000, false);
    assert_eq!(store.credit(), 300_000);
    store.run(Command::TakeBack { call });
    ask(&mut store);
    assert_eq!((store.credit(), next(&store)), (500_000, None));
}

#[test]
fn the_least_refund_is_for_all_of_a_signers_accounts_together() {
    let mut store = paid(80_000, 70_000);
    let if_idle = Command::Refund(RefundStep::RequestIfIdle { since_s: u32::MAX });
    store.run(if_idle.clone());
    assert_eq!(next(&store), None);
    let pair = Pair { newest: Amount(70_000), ..*store.rows.pairs[&ACCOUNT].clone() };
    store.rows.pairs.insert("1/0".parse().unwrap(), pair.into());
    store.run(if_idle);
    for share in [80_000, 70_000] {
        assert_eq!(next(&store), Some(share));
        let (begin, end) = transfer(&store, share);
        store.run(begin);
        store.run(end(true));
    }
    assert_eq!((store.credit(), store.rows.has_open_refund()), (0, false));
}

#[test]
fn credit_with_no_pair_is_refunded_at_a_frozen_hub_up_to_what_its_account_paid() {
    for (secured, refund) in [(0, None), (200_000, Some(200_000)), (900_000, Some(300_000))] {
        let mut store = Store::with_credit(300_000);
        let call = store.new_call();
        let mut take = store.order(call, REFUND_SEQ, 0, Purpose::Resume);
        take.payment = Payment::Frozen;
        assert_eq!(store.take(&take), Verdict::AskSecured);
        take.findings.push(Finding::Secured(Amount(secured)));
        assert_eq!(store.take(&take), Verdict::Done);
        assert_eq!((next(&store), store.credit()), (refund, 300_000));
    }
}

#[test]
fn what_another_copy_has_refunded_is_debited_once_and_what_is_in_doubt_is_pledged() {
    // The other copy has refunded 200,000, when it knew of these totals.
    for (totals, credit) in [(500_000, 300_000), (200_000, 300_000), (50_000, 450_000)] {
        let mut store = paid(500_000, 0);
        ask(&mut store);
        let (stale, _) = transfer(&store, 1);
        let catch_up = catch_up(&[(ACCOUNT, 200_000)], totals, Vec::new());
        for command in [catch_up.clone(), catch_up, stale] {
            store.run(command);
            assert_eq!((store.credit(), next(&store)), (credit, Some(300_000)));
        }
        let row = store.rows.refunds.unwrap();
        assert_eq!((row.paid_for(ACCOUNT).0, row.status().paid.0), (200_000, 0));
    }
}

/// The store that is named 1 has refunded so much.
fn catch_up(refunded: &[(AccountId, u64)], totals: u64, ancestors: Vec<u64>) -> Command {
    let count = |&(account, total)| Repaid {
        origin: 1,
        account,
        total: Amount(total),
        store: 1,
        totals: Amount(totals),
    };
    Command::Refund(RefundStep::CatchUp { counts: refunded.iter().map(count).collect(), ancestors })
}

#[test]
fn another_copys_refunds_count_for_their_own_accounts_once_every_payment_is_decided() {
    let (mut store, other) = (paid(100_000, 200_000), "1/0".parse().unwrap());
    let pair = Pair { newest: Amount(200_000), ..*store.rows.pairs[&ACCOUNT].clone() };
    store.rows.pairs.insert(other, pair.into());
    let catch_up = catch_up(&[(ACCOUNT, 300_000), (other, 200_000)], 500_000, Vec::new());
    let attempt = store.attempt(300_000);
    store.run(catch_up.clone());
    store.learn([receipt(100_000, attempt)]);
    store.run(catch_up);
    let paid = [ACCOUNT, other].map(|it| store.rows.refunds.as_ref().unwrap().paid_for(it).0);
    assert_eq!((store.credit(), paid), (0, [300_000, 200_000]));
}

#[test]
fn a_backup_that_is_restored_twice_has_its_credit_released_once() {
    let mut store = paid(200_000, 0);
    store.rows.restore(store.now_ms);
    store.run(catch_up(&[(ACCOUNT, 200_000)], 200_000, vec![0]));
    assert_eq!(store.credit(), 0);
}

#[test]
fn what_an_earlier_ancestor_refunded_comes_out_of_no_credit_that_was_paid_since() {
    for (restored, left) in [(200_000, 0), (150_000, 50_000), (0, 200_000)] {
        let mut store = paid(200_000, 0);
        store.rows.balance.unspent = Amount(restored);
        store.rows.restore(store.now_ms);
        (store.rows.balance.unspent, store.rows.balance.pledged) =
            (Amount(200_000), Amount(200_000));
        restore(&mut store, 400_000);
        store.run(catch_up(&[(ACCOUNT, 200_000)], 200_000, vec![1, 2]));
        assert_eq!(store.credit(), left);
    }
}

#[test]
fn what_the_original_refunded_comes_out_of_the_backups_credit_alone() {
    let mut store = paid(200_000, 0);
    restore(&mut store, 500_000);
    let attempt = store.attempt(650_000);
    store.learn([receipt(500_000, attempt)]);
    ask(&mut store);
    store.run(catch_up(&[(ACCOUNT, 500_000)], 500_000, vec![1]));
    assert_eq!((store.credit(), next(&store)), (150_000, Some(150_000)));
}

#[test]
fn a_lost_stores_refunds_take_no_more_than_the_backup_had() {
    let mut store = paid(200_000, 0);
    restore(&mut store, 500_000);
    let attempt = store.attempt(650_000);
    store.learn([receipt(500_000, attempt)]);
    store.rows.balance.pledged = store.rows.balance.unspent;
    for refunded in [300_000, 500_000] {
        store.run(catch_up(&[(ACCOUNT, refunded)], 500_000, vec![1]));
        assert_eq!(store.credit(), 150_000);
    }
}

#[test]
fn a_restored_transfer_that_failed_and_was_paid_by_another_is_not_released() {
    let mut store = paid(200_000, 0);
    ask(&mut store);
    let (begin, end) = transfer(&store, 1);
    store.run(begin);
    store.rows.restore(store.now_ms);
    store.run(end(false));
    store.run(catch_up(&[(ACCOUNT, 200_000)], 200_000, vec![1]));
    assert_eq!(store.credit(), 0);
}

#[test]
fn credit_that_was_pledged_before_a_backup_is_released_but_for_what_was_ever_refunded() {
    for refunded in [0, 150_000, 200_000] {
        let mut store = paid(200_000, 0);
        store.rows.balance.pledged = Amount(200_000);
        restore(&mut store, 400_000);
        store.run(catch_up(&[(ACCOUNT, refunded)], 200_000, vec![1, 2]));
        store.run(Command::Refund(RefundStep::Release));
        assert_eq!((store.credit(), store.rows.balance.pledged.0), (200_000, refunded));
    }
}

#[test]
fn a_repayment_that_an_earlier_format_saved_as_text_is_converted() {
    let (key, account, amount) = (SecretKey::from_seed([2; 32]), ACCOUNT, Amount(255));
    let (provider, position) =
        (ProviderId(0), StorePosition { store: 1, generation: 0, records: 0 });
    let repayment = Repayment {
        provider,
        position,
        account,
        amount,
        origin: 1,
        seen: amount,
        before: amount,
        totals: amount,
    };
    let action =
        Action::Repay { repayment: repayment.into(), hot_key: Attestation::sign(&key, &[]) };
    let transaction = Transaction::sign(&key, LedgerId::default(), Height(1), 0, action);
    let address = encode(&transaction).into_iter().map(char::from).collect();
    let action = Action::RegisterValidator { address, proof_address: String::new() };
    let saved = Transaction::sign(&key, LedgerId::default(), Height(u64::MAX), 0, action);
    // A change of the row of refunds, with a version, no request, this transfer, and nothing paid.
    let row = (1_u64, None::<u8>, Some((account, amount, 0_u64, saved)), 0_u32);
    let change: earlier::Change = borsh::from_slice(&encode(&(5_u8, Some(row)))).unwrap();
    let mut rows = Rows::default();
    rows.apply(change.into());
    let transfer = Transfer { account, amount, at_ms: 0, transaction };
    assert_eq!(rows.refunds.unwrap().transfer, Some(transfer));
}
