//! Verdicts. Every table starts with one account that has deposited 100.

use meterline_escrow::{Applied, Checked, Command, Limits, Payment, Terms};
use meterline_protocol::{
    AccountIndex, Amount, Epoch, Hash, HubId, PublicKey,
    Refusal::*,
    feed::Event,
    hub::{Answer, Answer::Refused, Step},
};

use crate::{Hub, payment};

enum Row {
    Pay(Payment, Answer),
    Ledger(Event),
    Set(Terms),
    Drain,
}
use Row::*;

#[track_caller]
fn check(rows: &[Row]) {
    let mut hub = Hub::with_deposits(&[100]);
    for (number, row) in rows.iter().enumerate() {
        match *row {
            Pay(payment, expected) => assert_eq!(hub.pay(payment), expected, "row {number}"),
            Ledger(event) => hub.block(vec![event]),
            Set(ref terms) => drop(hub.escrow.apply(&Command::Terms(terms.clone()))),
            Drain => drop(hub.escrow.apply(&Command::Drain)),
        }
    }
}

fn to(provider: u32, total: u64, attempt: u64) -> Payment {
    payment(0, provider, total, attempt)
}

fn priced(price: u64, payment: Payment) -> Payment {
    Payment { price: Some(Amount(price)), ..payment }
}

fn receipt(previous: u64, attempt: u64) -> Answer {
    Answer::Receipted(Step { previous: Amount(previous), epoch: Epoch(1), attempt: attempt.into() })
}

#[test]
fn one_deposit_covers_all_providers_to_the_unit() {
    check(&[
        Pay(to(0, 60, 1), receipt(0, 1)),
        Pay(to(1, 41, 2), Refused(OverLimit { available: Amount(40) })),
        Pay(to(1, u64::MAX, 3), Refused(OverLimit { available: Amount(40) })),
        Pay(to(1, 40, 4), receipt(0, 4)),
        Pay(to(0, 61, 5), Refused(OverLimit { available: Amount(0) })),
        Pay(to(0, 60, 1), receipt(0, 1)),
        Ledger(Event::Deposited { account: AccountIndex(0), amount: Amount(1) }),
        Pay(to(0, 61, 5), receipt(60, 5)),
    ]);
}

#[test]
fn a_retry_gets_its_own_statement_and_a_replay_buys_nothing() {
    check(&[
        Pay(to(0, 0, 1), Refused(Superseded { total: Amount(0) })),
        Pay(to(0, 10, 1), receipt(0, 1)),
        Pay(to(0, 10, 2), receipt(0, 1)),
        Pay(to(0, 30, 3), receipt(10, 3)),
        Pay(to(0, 10, 1), receipt(0, 1)),
        Pay(to(0, 10, 2), Refused(Superseded { total: Amount(30) })),
        Pay(to(0, 20, 1), Refused(Superseded { total: Amount(30) })),
    ]);
}

#[test]
fn beyond_the_horizon_only_the_newest_statement_can_be_had() {
    check(&[
        Set(Terms { limits: Limits { retry_horizon: 1 }, ..Terms::default() }),
        Pay(to(0, 1, 1), receipt(0, 1)),
        Pay(to(1, 1, 2), receipt(0, 2)),
        Pay(to(1, 2, 3), receipt(1, 3)),
        Pay(to(1, 3, 4), receipt(2, 4)),
        Pay(to(1, 1, 2), Refused(Superseded { total: Amount(3) })),
        Pay(to(1, 2, 3), receipt(1, 3)),
        Pay(to(0, 1, 1), receipt(0, 1)),
    ]);
}

#[test]
fn a_priced_voucher_is_an_exact_step() {
    check(&[
        Pay(priced(10, to(0, 20, 2)), Refused(Early { total: Amount(0) })),
        Pay(priced(10, to(0, 10, 1)), receipt(0, 1)),
        Pay(priced(10, to(0, 19, 3)), Refused(Underpaid { total: Amount(10) })),
        Pay(priced(10, to(0, 20, 2)), receipt(10, 2)),
        Pay(priced(10, to(0, 10, 1)), receipt(0, 1)),
    ]);
}

#[test]
fn a_withdrawal_releases_only_what_is_unspent() {
    let withdraw = |amount| Ledger(Event::WithdrawalRequested { account: AccountIndex(0), amount });
    check(&[
        Pay(to(0, 30, 1), receipt(0, 1)),
        withdraw(Amount(50)),
        Pay(to(0, 51, 2), Refused(OverLimit { available: Amount(20) })),
        withdraw(Amount::MAX),
        Pay(to(0, 31, 3), Refused(OverLimit { available: Amount(0) })),
        Ledger(Event::Deposited { account: AccountIndex(0), amount: Amount(5) }),
        Pay(to(0, 35, 4), receipt(30, 4)),
    ]);
}

#[test]
fn a_full_hub_refuses_new_pairs_and_serves_the_old() {
    check(&[
        Set(Terms { max_pairs: 1, ..Terms::default() }),
        Pay(to(0, 1, 1), receipt(0, 1)),
        Pay(to(1, 1, 2), Refused(HubFull)),
        Pay(to(0, 2, 3), receipt(1, 3)),
    ]);
}

#[test]
fn an_account_has_as_many_pairs_as_it_has_bought() {
    let account = AccountIndex(1);
    let key = PublicKey([3; 32]);
    check(&[
        Ledger(Event::AccountOpened {
            account,
            owner: key,
            signer: key,
            deposit: Amount(9),
            pairs: 1,
        }),
        Pay(payment(1, 0, 1, 1), receipt(0, 1)),
        Pay(payment(1, 1, 1, 2), Refused(AllowanceUsed { allowance: 1 })),
        Pay(payment(1, 0, 2, 3), receipt(1, 3)),
        Pay(to(1, 1, 4), receipt(0, 4)),
        Ledger(Event::PairsBought { account, pairs: 1 }),
        Pay(payment(1, 1, 1, 2), receipt(0, 2)),
        Pay(payment(1, 2, 1, 5), Refused(AllowanceUsed { allowance: 2 })),
        // Buying more would not help at a full hub, so that refusal comes first.
        Set(Terms { max_pairs: 3, ..Terms::default() }),
        Pay(payment(1, 2, 1, 5), Refused(HubFull)),
    ]);
}

#[test]
fn only_a_closed_hub_drains_and_it_still_answers_retries() {
    let successor = Some(HubId(7));
    check(&[
        Drain,
        Pay(to(0, 1, 1), receipt(0, 1)),
        Ledger(Event::Closed { successor: None }),
        Pay(to(0, 2, 2), receipt(1, 2)),
        Drain,
        Pay(to(0, 3, 3), Refused(Retired { successor: None })),
        Ledger(Event::Closed { successor }),
        Pay(to(1, 1, 4), Refused(Retired { successor })),
        Pay(to(0, 1, 1), receipt(0, 1)),
        Pay(to(0, 2, 2), receipt(1, 2)),
    ]);
}

#[test]
fn a_hub_that_has_read_a_foreign_root_decides_nothing_until_it_is_frozen() {
    check(&[
        Pay(to(0, 1, 1), receipt(0, 1)),
        Ledger(Event::RootPosted { epoch: Epoch(1), id: Hash([1; 32]) }),
        Pay(to(0, 1, 1), Answer::Again),
        Pay(to(0, 101, 2), Answer::Again),
        Pay(payment(1, 0, 1, 3), Answer::Again),
        Ledger(Event::Frozen),
        Pay(to(0, 2, 4), Refused(Frozen)),
    ]);
}

#[test]
fn strangers_and_frozen_hubs_get_and_give_nothing() {
    check(&[
        Pay(payment(1, 0, 1, 1), Refused(UnknownAccount)),
        Pay(to(3, 1, 1), Refused(UnknownProvider)),
        Pay(to(0, 1, 1), receipt(0, 1)),
        Ledger(Event::Frozen),
        Pay(to(0, 1, 1), Refused(Frozen)),
        Pay(to(0, 2, 2), Refused(Frozen)),
    ]);
}

#[test]
fn a_replica_that_lags_does_not_refuse_an_account_that_exists() {
    let batch = [0, 1].map(|account| Checked::KeyUnknown(AccountIndex(account)));
    assert_eq!(
        Hub::with_deposits(&[100]).submit(batch.into()),
        [Answer::Again, Refused(UnknownAccount)]
    );
}

#[test]
fn a_voucher_that_is_passed_for_want_of_its_key_is_paid_for_once() {
    let (first, second, total) = (to(0, 10, 1), to(0, 20, 2), Amount::ZERO);
    let cases = [
        (
            [first, second],
            [receipt(0, 2), Refused(Superseded { total: Amount(20) }), receipt(0, 2)],
        ),
        (
            [first, second].map(|it| priced(10, it)),
            [Refused(Early { total }), receipt(0, 1), receipt(10, 2)],
        ),
    ];
    for ([first, second], due) in cases {
        let again = [second, first, second].map(Checked::Signed);
        let batch = [Checked::KeyUnknown(first.account)].into_iter().chain(again).collect();
        let answers = Hub::with_deposits(&[100]).submit(batch);
        assert_eq!(answers.split_first(), Some((&Answer::Again, &due[..])));
    }
}

#[test]
fn a_receipt_that_was_given_before_is_marked_as_a_repeat() {
    let batch = [5, 5, 4, 6, 5].map(|total| Checked::Signed(payment(0, 0, total, total)));
    let applied = Hub::with_deposits(&[100]).escrow.apply(&Command::Vouchers(batch.into()));
    assert!(matches!(applied, Applied::Answers(verdicts) if verdicts.repeats == [1, 4]));
}

#[test]
fn a_hub_stops_only_at_a_shown_statement_that_it_lacks() {
    let statement = |account, provider, total| meterline_protocol::Statement {
        ledger: Default::default(),
        account: format!("0/{account}").parse().unwrap(),
        provider: meterline_protocol::ProviderId(provider),
        previous: Amount::ZERO,
        total: Amount(total),
        epoch: meterline_protocol::Epoch(1),
        attempt: 1.into(),
    };
    for (shown, stops) in [
        (statement(0, 0, 5), false),
        (statement(0, 0, 10), false),
        (statement(0, 0, 11), true),
        (statement(0, 1, 1), true),
        (statement(0, 99, 1), true),
        (statement(7, 0, 1), true),
    ] {
        let mut hub = Hub::with_deposits(&[100]);
        hub.pay(payment(0, 0, 10, 1));
        hub.escrow.apply(&Command::Shown(shown));
        assert_eq!(
            hub.pay(payment(0, 0, 20, 2)) == meterline_protocol::hub::Answer::Again,
            stops,
            "{shown:?}"
        );
    }
}
