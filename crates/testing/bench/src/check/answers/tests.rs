use meterline_protocol::{AccountId, HubId, LedgerId, Signature, Voucher};

use super::{Promise::*, *};

/// What came back for a voucher.
#[derive(Clone, Copy)]
enum Got {
    /// A statement for this very attempt: the previous total, and the epoch.
    Rise(u64, u32),
    /// A statement for the attempt of an earlier step: that step, the previous total, the epoch.
    Old(u64, u64, u32),
    Lower(u64),
    Over(u64),
    No(Refusal),
}
use Got::*;

const FORGED: u64 = 666;
const BAD: Got = No(Refusal::BadSignature);
/// It signs up to 100, and can top up to that between steps 4 and 5.
const SHORT: Payer = Payer {
    pairs: 1,
    stream: 0,
    needs: Amount(100),
    deposit: Amount(50),
    top_up: Amount(50),
    withdraws_at: None,
};

fn play(payer: Payer, steps: &[(u64, Got)]) -> Record {
    play_priced(payer, None, steps, |_| {})
}

/// Step n sends one voucher at time 10 n, and has its answer 5 later.
fn play_priced(
    payer: Payer,
    price: Option<Amount>,
    steps: &[(u64, Got)],
    adjust: impl Fn(&mut Sent<'_>),
) -> Record {
    let mut checker = Checker::new([payer].into(), std::iter::once(46..49).collect());
    let mut pair = Pair::new(AccountIndex(0), ProviderId(0), Amount(100));
    for (step, &(total, got)) in (0..).zip(steps) {
        let account = AccountId { hub: HubId(0), index: pair.account };
        let (provider, signature) = (pair.provider, Signature([0; 64]));
        let voucher = Voucher { account, provider, total: Amount(total), signature };
        let statement = |attempt: u64, previous, epoch| Statement {
            ledger: LedgerId::default(),
            account,
            provider,
            previous: Amount(previous),
            total: voucher.total,
            epoch: Epoch(epoch),
            attempt: attempt.into(),
        };
        let answer = match got {
            Rise(previous, epoch) => Ok(statement(step, previous, epoch)),
            Old(step, previous, epoch) => Ok(statement(step, previous, epoch)),
            Lower(total) => Err(Refusal::Superseded { total: Amount(total) }),
            Over(left) => Err(Refusal::OverLimit { available: Amount(left) }),
            No(refusal) => Err(refusal),
        };
        let submission = &Submission { voucher, attempt: step.into(), price };
        let (planned, forged) = (10 * step as Micros, total == FORGED);
        let mut sent = Sent {
            submission,
            forged,
            is_inconclusive: false,
            is_paid: None,
            receipted_before: None,
            planned,
            answered: planned + 5,
        };
        adjust(&mut sent);
        checker.judge(&mut pair, sent, answer);
    }
    checker.close(&pair);
    checker.finish()
}

fn broken(record: Record) -> Vec<Promise> {
    record.violations.into_list().iter().map(|violation| violation.promise).collect()
}

const FIRST: (u64, Got) = (10, Rise(0, 2));
const IDLE: (u64, Got) = (FORGED, BAD);

#[test]
fn lawful_histories_pass() {
    let cases: [(&str, &[_]); 7] = [
        ("a chain", &[FIRST, (20, Rise(10, 2)), (30, Rise(20, 4))]),
        ("replays", &[FIRST, (10, Old(0, 0, 2)), (20, Rise(10, 2)), (10, Lower(20))]),
        ("a forgery", &[IDLE]),
        ("a late statement", &[FIRST, (30, Rise(20, 3)), (20, Rise(10, 2))]),
        ("a replay that overtook", &[(10, Old(1, 0, 2)), (10, Rise(0, 2))]),
        ("what is left is spent", &[FIRST, (51, Over(40)), (50, Rise(10, 2))]),
        ("a top-up", &[FIRST, (60, Over(40)), IDLE, IDLE, IDLE, (60, Rise(10, 2))]),
    ];
    for (name, steps) in cases {
        assert_eq!(broken(play(SHORT, steps)), [], "{name}");
    }
}

#[test]
fn a_superseded_voucher_is_unfunded_only_if_a_short_payers_top_up_met_its_lost_answer() {
    let funded = Payer { deposit: Amount(100), ..SHORT };
    let price = Some(Amount(10));
    for (payer, (planned, answered), is_inconclusive, price, verdict) in [
        (SHORT, (40, 50), true, None, Verdict::Unfunded),
        (SHORT, (40, 50), false, None, Verdict::Nothing),
        (SHORT, (40, 50), true, price, Verdict::Nothing),
        (SHORT, (40, 45), true, None, Verdict::Nothing),
        (SHORT, (50, 55), true, None, Verdict::Nothing),
        (funded, (40, 50), true, None, Verdict::Nothing),
    ] {
        let mut checker = Checker::new([payer].into(), std::iter::once(46..49).collect());
        let mut pair = Pair::new(AccountIndex(0), ProviderId(0), Amount(100));
        let account = AccountId { hub: HubId(0), index: pair.account };
        let (provider, signature) = (pair.provider, Signature([0; 64]));
        let voucher = Voucher { account, provider, total: Amount(60), signature };
        let sent = Sent {
            submission: &Submission { voucher, attempt: 1.into(), price },
            forged: false,
            is_inconclusive,
            is_paid: None,
            receipted_before: None,
            planned,
            answered,
        };
        let superseded = Err(Refusal::Superseded { total: Amount(70) });
        assert_eq!(checker.judge(&mut pair, sent, superseded), verdict, "{sent:?}");
    }
}

#[test]
fn a_voucher_that_counts_as_unfunded_must_not_have_been_accepted() {
    let resent = |sent: &mut Sent<'_>| (sent.is_inconclusive, sent.answered) = (true, 50);
    let play = |previous| {
        play_priced(SHORT, None, &[FIRST, (60, Lower(70)), (70, Rise(previous, 2))], resent)
    };
    assert_eq!(broken(play(10)), []);
    assert_eq!(broken(play(60)), [TotalsOnlyRise]);
}

#[test]
fn each_wrong_answer_breaks_its_promise() {
    let cases: [(&[_], Promise); 18] = [
        (&[(FORGED, Rise(0, 1))], ForgeriesAreRefused),
        (&[(FORGED, Over(0))], ForgeriesAreRefused),
        (&[(10, Rise(10, 1))], TotalsOnlyRise),
        (&[FIRST, (20, Rise(0, 2))], TotalsOnlyRise),
        (&[FIRST, (30, Rise(20, 2))], TotalsOnlyRise),
        (&[FIRST, (5, Lower(9))], TotalsOnlyRise),
        (&[FIRST, (20, Over(5)), IDLE, IDLE, IDLE, (30, Rise(20, 2))], TotalsOnlyRise),
        (&[FIRST, (20, Rise(10, 1))], EpochsOnlyRise),
        (&[FIRST, (30, Rise(20, 3)), (20, Rise(10, 4))], EpochsOnlyRise),
        (&[FIRST, (10, Rise(0, 2))], ReplaysBuyNothing),
        (&[FIRST, (5, Rise(0, 2))], ReplaysBuyNothing),
        (&[FIRST, (10, Old(0, 0, 3))], ReplaysBuyNothing),
        (&[FIRST, (10, Old(7, 0, 2))], ReplaysBuyNothing),
        (&[(10, BAD)], RefusalsAreJustified),
        (&[FIRST, (20, Lower(10))], RefusalsAreJustified),
        (&[FIRST, (50, Over(40))], RefusalsAreJustified),
        (&[FIRST, (20, Over(5)), (16, Rise(10, 2))], RefusalsAreJustified),
        (&[IDLE, IDLE, IDLE, IDLE, IDLE, (60, Over(50))], RefusalsAreJustified),
    ];
    for (case, (steps, promise)) in cases.into_iter().enumerate() {
        assert_eq!(broken(play(SHORT, steps)), [promise], "case {case}");
    }
}

#[test]
fn answers_to_vouchers_with_a_price_of_ten_are_judged_by_that_price() {
    type Adjust = fn(&mut Sent<'_>);
    let early = |total| No(Refusal::Early { total: Amount(total) });
    let underpaid = |total| No(Refusal::Underpaid { total: Amount(total) });
    let plain: Adjust = |_| {};
    let paid: Adjust = |sent| sent.is_paid = Some(true);
    let refused: Adjust = |sent| sent.is_paid = Some(false);
    let held: Adjust = |sent| sent.receipted_before = Some(Amount::ZERO);
    let unseen = [FIRST, (30, early(10)), (20, Rise(10, 2)), (40, Rise(30, 2))];
    let cases: [(&str, &[_], Adjust, &[Promise]); 17] = [
        ("exact steps", &[FIRST, (20, Rise(10, 2))], paid, &[]),
        ("rightly early", &[FIRST, (30, early(10))], plain, &[]),
        ("rightly underpaid", &[FIRST, (15, underpaid(10))], plain, &[]),
        ("rightly over the limit", &[FIRST, (20, Over(9))], plain, &[]),
        ("a held refusal that is passed on late", &[FIRST, (30, early(0))], held, &[]),
        ("refused as early, and then accepted", &unseen, plain, &[TotalsOnlyRise]),
        ("too large a step", &[FIRST, (21, Rise(10, 2))], plain, &[StepsMatchPrices]),
        ("too small a step", &[FIRST, (19, Rise(10, 2))], plain, &[StepsMatchPrices]),
        ("charged and refused", &[FIRST], refused, &[StepsMatchPrices]),
        ("a replay is paid", &[FIRST, (10, Old(0, 0, 2))], paid, &[ReplaysBuyNothing]),
        ("not early", &[FIRST, (20, early(10))], plain, &[RefusalsAreJustified]),
        ("early by a lost receipt", &[FIRST, (20, early(0))], plain, &[TotalsOnlyRise]),
        ("not underpaid", &[FIRST, (20, underpaid(10))], plain, &[RefusalsAreJustified]),
        ("underpaid by a lost receipt", &[FIRST, (12, underpaid(5))], plain, &[TotalsOnlyRise]),
        ("a total never signed", &[(105, underpaid(101))], plain, &[RefusalsAreJustified]),
        ("the price fits", &[FIRST, (30, Over(10))], plain, &[RefusalsAreJustified]),
        ("over the limit but no step", &[FIRST, (15, Over(0))], plain, &[RefusalsAreJustified]),
    ];
    for (name, steps, adjust, expected) in cases {
        assert_eq!(broken(play_priced(SHORT, Some(Amount(10)), steps, adjust)), expected, "{name}");
    }
    for unpriced in [early(0), underpaid(0)] {
        assert_eq!(broken(play(SHORT, &[(10, unpriced)])), [RefusalsAreJustified]);
    }
}

#[test]
fn a_funded_payer_is_over_the_limit_only_once_it_has_asked_to_withdraw() {
    for (withdraws_at, expected) in [
        (None, vec![RefusalsAreJustified]),
        (Some(6), vec![RefusalsAreJustified]),
        (Some(4), vec![]),
    ] {
        let payer = Payer { deposit: Amount(100), top_up: Amount::ZERO, withdraws_at, ..SHORT };
        assert_eq!(broken(play(payer, &[(10, Over(0))])), expected);
    }
}

#[test]
fn only_a_voucher_of_unknown_outcome_may_have_been_accepted_unseen_and_leaves_its_epochs_unsure() {
    let record = play(SHORT, &[FIRST, (60, Over(40)), IDLE, IDLE, IDLE, (70, Rise(60, 4))]);
    assert_eq!(broken(record), [TotalsOnlyRise]);
    let superseded = [FIRST, (20, Lower(30)), (30, Rise(20, 4))];
    assert_eq!(broken(play(SHORT, &superseded)), [TotalsOnlyRise]);
    let record = play_priced(SHORT, None, &superseded, |sent| sent.is_inconclusive = true);
    assert_eq!(record.unsure, [Epoch(2), Epoch(3)].into());
    assert_eq!(broken(record), []);
}

#[test]
fn the_last_total_of_each_epoch_is_kept() {
    let record = play(SHORT, &[FIRST, (20, Rise(10, 2)), (30, Rise(20, 4))]);
    let changes =
        record.changes.concat().into_iter().map(|change| (change.epoch.0, change.total.0));
    assert_eq!(changes.collect::<Vec<_>>(), [(2, 20), (4, 30)]);
}
