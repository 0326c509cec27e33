//! A keeper gives orders their limits, and has their receipts paid.

use std::time::Duration;

use meterline_host::{Os, System};
use meterline_keeper::{Keeper, Policy};
use meterline_orders::{CallId, Command, Finding, Item, Order, Payment, Purpose, Take, Verdict};
use meterline_payments::Exposure;
use meterline_protocol::{
    Amount, AttemptId, Receipt, Statement, Submission, Voucher, ledger::Terms,
};

use crate::shop::{HUB, Shop, account, until};

/// Writes down an attempt at a payer's first step, as a gateway does.
pub async fn open_attempt(shop: &Shop, keeper: &Keeper, payer: u32, total: u64) -> Submission {
    let (signer, voucher) = (shop.payers[payer as usize].public(), shop.sign(payer, total));
    let (submission, call) =
        (keeper.provider().attempt(voucher, None), CallId::new(Os.unix_ms(), 0));
    let take = Take {
        order: Order {
            signer,
            voucher,
            call,
            seq: 0,
            limit: voucher.total,
            unanswered: vec![],
            reserve: None,
        },
        purpose: Purpose::Start {
            item: Item::new("/", None),
            funds: voucher.total,
            is_whole: true,
        },
        token: [0; 16],
        payment: Payment::Unsent(submission.attempt.0),
        is_signer_known: true,
        figure_key: Default::default(),
        findings: vec![Finding::NoReceipt, Finding::Asked],
        allowance: keeper.limits(HUB).await.unwrap().unwrap().allowance,
    };
    let reply = keeper.orders().run(signer, Command::Take(take.into()), None).await.unwrap();
    let Verdict::Send(key) = reply.verdict else { panic!("{reply:?}") };
    Submission { attempt: AttemptId(key.id), ..submission }
}

/// Does what a sweep does for a pair, and returns its payer's credit.
pub async fn sweep(
    shop: &Shop,
    keeper: &Keeper,
    payer: u32,
    found: Option<(Voucher, Receipt)>,
) -> u64 {
    keeper.expect_news(HUB).await;
    let learn = Command::Learn {
        figure_key: Default::default(),
        account: account(payer),
        findings: Vec::from_iter(found.map(|it| Finding::Receipt(it.into()))),
        allowance: keeper.limits(HUB).await.unwrap().unwrap().allowance,
    };
    let signer = shop.payers[payer as usize].public();
    keeper.orders().run(signer, learn, None).await.unwrap().standing.credit.0
}

#[tokio::test]
async fn a_receipt_that_arrives_after_the_news_of_a_freeze_is_credit_and_is_paid() {
    const PRICE: u64 = 10;
    let (shop, mut thief) = Shop::with_a_thief(Terms::default()).await;
    let policy = Policy { age: Duration::ZERO, cap: Some(Amount(PRICE)), ..Policy::default() };
    let keeper = shop.instance("gate", policy).await;

    // The frozen root will hold the first payment, and the others must be presented.
    let mut in_flight = Vec::new();
    for payer in 0..3 {
        let Submission { voucher, attempt, .. } = open_attempt(&shop, &keeper, payer, PRICE).await;
        let statement = thief.receipt(voucher).statement;
        in_flight.push((voucher, thief.sign(Statement { attempt, ..statement })));
        if payer == 0 {
            thief.post().await.unwrap();
        }
    }
    shop.freeze().await;
    keeper.expect_news(HUB).await;
    let has_news = async || {
        let exposure = keeper.exposure()[0];
        exposure.is_frozen && exposure.room == Amount(2 * PRICE)
    };
    until("the news of the freeze and its root", has_news).await;

    // The third does not fit, because the cap holds after a freeze as it did before.
    let mut credit = Vec::new();
    for (payer, found) in (0..).zip(in_flight) {
        credit.push(sweep(&shop, &keeper, payer, Some(found)).await);
    }
    assert_eq!(credit, [PRICE, PRICE, 0]);
    assert_eq!(keeper.frozen_total(account(0)).await, Ok(Amount(PRICE)));

    // What is presented makes room for it.
    let watcher = keeper.clone();
    tokio::spawn(async move { watcher.watch().await });
    until("room", async || sweep(&shop, &keeper, 2, None).await == PRICE).await;
    shop.await_earnings(3 * PRICE).await;
}
