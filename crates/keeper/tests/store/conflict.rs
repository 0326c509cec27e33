//! Another process takes the room on which the seller's commands have just run.

use meterline_keeper::store::{Deposit, Purpose};
use meterline_orders::{Command, Take, Verdict, Work};
use meterline_payments::Store as _;
use meterline_protocol::{Amount, Epoch};

use crate::{
    open, open_to_sell, payers, start,
    traffic::{CHARGE, STEP, offer, order, payments, receipted, receipts, sent, vouchers},
};

#[tokio::test]
async fn commands_that_ran_on_room_which_was_gone_are_undone_and_run_again() {
    let folder = tempfile::tempdir().unwrap();
    let (seller, other) = (open_to_sell(folder.path()).await, open(folder.path()).unwrap());
    let (payers, limit) = (payers(3), Amount(1 << 40));
    let vouchers = vouchers(&payers[..2], STEP);
    let (bystander, call) =
        order(&seller, (&vouchers[..1], Epoch(1)), &start(), 0).await.unwrap().0[0];
    let take = |mut take: Take| {
        take.allowance.limit = limit;
        seller.run(take.order.signer, Command::Take(take.into()), None)
    };
    let offer = offer(vouchers[1], &start(), 0);
    let signer = offer.order.signer;
    let id = sent(&take(offer.clone()).await.unwrap().verdict);
    let receipted = receipted(offer, receipts(&[(vouchers[1], id)], Epoch(1)).remove(0));

    let (voucher, mut receipt) =
        payments(&payers[2..], limit - STEP - Amount(7), Epoch(1)).remove(0);
    receipt.statement.previous = Amount::ZERO;
    let deposit = Deposit { voucher, receipt, purpose: Purpose::Work, rooted: Epoch(0), limit };
    assert!(other.deposit(deposit).await.unwrap().is_taken);

    let work = Work { cost: CHARGE, ..Work::default() };
    let finish = seller.run(bystander, Command::Finish { call, work, has_answer: false }, None);
    let (finished, taken) = tokio::try_join!(finish, take(receipted)).unwrap();
    assert!(matches!(finished.verdict, Verdict::Closed { must_confirm: true, .. }));
    assert_eq!((taken.verdict, taken.received), (Verdict::AtCap { room: Amount::ZERO }, Amount(7)));
    let signers = other.accounts().await.unwrap().signers;
    assert_eq!(signers[&bystander].balance.unspent, STEP - CHARGE);
    assert_eq!(signers[&signer].pairs[&payers[1]].over_cap, STEP - Amount(7));
    assert_eq!(seller.totals().unwrap().unspent, STEP - CHARGE + Amount(7));
}
