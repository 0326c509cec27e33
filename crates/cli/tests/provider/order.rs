//! One payer's vouchers never change their order.

use std::time::Duration;

use meterline_client::Outcome;
use meterline_keeper::Policy;
use meterline_protocol::Amount;
use tokio::{task::JoinSet, time::sleep};

use crate::shop::Shop;

/// The vouchers go on arriving while the store is named and the hub is counted, and afterwards.
#[tokio::test]
async fn a_keepers_first_payments_keep_their_order() {
    const COUNT: u64 = 8000;
    let shop = Shop::start_with(|plan| plan.hubs[0].accounts[0].deposit = Amount(COUNT)).await;
    let vouchers = Vec::from_iter((1..=COUNT).map(|total| shop.sign(0, total)));
    let keeper = shop.keeper(Policy::default());
    let mut calls = JoinSet::new();
    for vouchers in vouchers.chunks(2) {
        for &voucher in vouchers {
            let keeper = keeper.clone();
            calls.spawn(async move { keeper.accept(voucher, None).await.unwrap() });
        }
        sleep(Duration::from_micros(1)).await;
    }
    let mut unpaid = calls.join_all().await;
    unpaid.retain(|outcome| !matches!(outcome, Outcome::Paid(_)));
    assert!(unpaid.is_empty(), "{} were not paid, such as {:?}", unpaid.len(), unpaid[0]);
}
