use meterline_protocol::{
    Amount, AttemptId, Epoch, Group, HubId, LedgerId, ProviderId, Receipt, SecretKey, Statement,
};

use super::*;
use crate::{shop::records::Run, time::SECOND};

fn hub_key() -> SecretKey {
    SecretKey::from_seed([1; 32])
}

fn receipt(total: u64, signer: &SecretKey) -> Option<Box<Receipt>> {
    let statement = Statement {
        ledger: LedgerId::default(),
        account: account_of(0, 1),
        provider: ProviderId(0),
        previous: Amount::ZERO,
        total: Amount(total),
        epoch: Epoch(0),
        attempt: AttemptId::default(),
    };
    let proof = Group::sign(&[statement.hash()], signer).prove(0..1);
    Some(Receipt { statement, proof }.into())
}

/// One payer makes a call, waits out an outage with a stream, and loses a second stream to a kill.
fn sound() -> Records {
    let call = |number: u8, vouchers: &[(i64, u64)], output: &[(i64, u64)], charged| CallRecord {
        id: Some(CallId([number; 16])),
        vouchers: vouchers.iter().map(|it| (it.0 * SECOND, it.1)).collect(),
        output: output.iter().map(|it| (it.0 * SECOND, it.1)).collect(),
        first_output: Some(output[0].0 * SECOND),
        charged,
        ..CallRecord::default()
    };
    let fixed = CallRecord {
        receipt: receipt(10, &hub_key()),
        ..call(0, &[(1, 10)], &[(2, 10)], Some(10))
    };
    let stream = call(1, &[(4, 210), (8, 410)], &[(7, 200), (9, 300)], Some(300));
    let stream = CallRecord { tokens_asked: 150, tokens_got: 150, ..stream };
    let failure = Some("stream_broken".into());
    let lost = call(2, &[(10, 510)], &[(11, 60)], None);
    let lost = CallRecord { tokens_asked: 50, tokens_got: 30, failure, ..lost };
    let calls = vec![fixed, stream, lost];
    let standing = Standing {
        receipted: 510,
        deposited: 1000,
        total: 510,
        credit: 150,
        calls: 3,
        charged: 350,
        refunded: 10,
    };
    Records {
        runs: calls.iter().map(|it| Run { call: it.id, at: 0 }).collect(),
        calls,
        standings: vec![standing],
        hub_keys: vec![hub_key().public()],
        outages: vec![(HubId(0), 3 * SECOND..6 * SECOND)],
    }
}

fn kinds(records: &Records, paid: u64, troubles: Vec<String>) -> Vec<Kind> {
    let mut found = check(records);
    found.check_claim(records, paid, troubles);
    found.0.into_keys().collect()
}

fn shift_charge(records: &mut Records, charged: u64) {
    let standing = &mut records.standings[0];
    standing.credit = standing.credit + standing.charged - charged;
    standing.charged = charged;
}

#[test]
fn a_sound_run_has_no_violation() {
    assert_eq!(kinds(&sound(), 510, Vec::new()), []);
}

#[test]
fn each_planted_error_is_caught_as_what_it_is() {
    use Kind::*;
    type Plant = fn(&mut Records);
    let planted: &[(&[Kind], Plant)] = &[
        (&[RanTwice], |it| it.runs.push(it.runs[0])),
        (&[RanUnordered], |it| it.runs.push(Run { call: None, at: 0 })),
        (&[RanUnordered], |it| it.runs.push(Run { call: Some(CallId([9; 16])), at: 0 })),
        (&[WrongAnswer], |it| it.calls[0].is_garbled = true),
        (&[WrongAnswer], |it| it.calls[1].tokens_got -= 1),
        (&[WrongAnswer, ChargedOtherThanBilled], |it| _ = it.runs.remove(0)),
        (&[WrongBill], |it| it.calls[0].charged = Some(11)),
        (&[WrongBill], |it| it.calls[0].charged = None),
        (&[WrongBill], |it| it.calls[2].failure = Some("false_bill".into())),
        (&[WrongBill], |it| (it.calls[2].charged, it.calls[2].tokens_got) = (Some(40), 19)),
        (&[FalseReceipt], |it| it.calls[0].receipt = receipt(10, &SecretKey::from_seed([2; 32]))),
        (&[FalseReceipt], |it| it.calls[0].receipt = receipt(511, &hub_key())),
        // While the hub was away, and before the stream's second payment.
        (&[OutputBeforeReceipt], |it| it.calls[1].output[0].0 = 5 * SECOND),
        (&[OutputBeforeReceipt], |it| it.calls[1].output[0].1 = 202),
        (&[ChargedOtherThanBilled], |it| shift_charge(it, 309)),
        (&[ChargedOtherThanBilled], |it| shift_charge(it, 411)),
        (&[ChargedOtherThanBilled], |it| it.standings[0].calls += 1),
        // A call that never ran is charged.
        (&[ChargedOtherThanBilled], |it| {
            (it.calls[2].first_output, it.standings[0].calls) = (None, 2);
            it.runs.pop();
        }),
        (&[Unbalanced], |it| it.standings[0].credit -= 1),
        (&[Unbalanced], |it| it.standings[0].refunded += 1),
        (&[Unbalanced], |it| it.standings[0].total -= 1),
        (&[BeyondSigned], |it| it.calls[2].vouchers[0].1 -= 1),
        (&[BeyondDeposit], |it| it.standings[0].deposited = 509),
    ];
    for (number, (expected, plant)) in planted.iter().enumerate() {
        let mut records = sound();
        plant(&mut records);
        assert_eq!(kinds(&records, 510, Vec::new()), *expected, "error {number}");
    }
    assert_eq!(kinds(&sound(), 509, Vec::new()), [ClaimDiffers]);
    assert_eq!(kinds(&sound(), 510, vec!["a hub pays less".into()]), [BooksDiffer]);
}
