//! A server of one's own, which retries a submission only when its payer asks again.

use std::time::Duration;

use futures_util::future::join_all;
use meterline_client::{Error, Outcome, Provider};
use meterline_keeper::{Keeper, Policy};
use meterline_protocol::{Amount, Submission};

use crate::{start, world::PRICE};

/// Retries a submission as the documents say. Returns what its payer gets, as work or as credit.
async fn retry(keeper: &Keeper, submission: Submission) -> u64 {
    loop {
        match keeper.submit(submission).await.unwrap() {
            Outcome::Paid(_) => return PRICE,
            Outcome::Unknown { why: Error::Inconclusive { .. }, .. } => {
                return keeper.recover(&submission).await.unwrap().0;
            }
            Outcome::Refused(reason) => panic!("{reason}"),
            Outcome::Unknown { .. } => tokio::time::sleep(Duration::from_millis(100)).await,
        }
    }
}

#[tokio::test]
#[ignore = "tests/attacks/run plays it"]
async fn a_step_that_a_copy_has_recovered_is_not_served_on_the_originals_receipt() {
    let (shop, proxy) = start(|_| ()).await;
    let folder = tempfile::tempdir().unwrap();
    let open = async || {
        let provider = Provider::resume(shop.fleet.client(), shop.provider_key()).await.unwrap();
        let provider = provider.with_patience(Duration::from_secs(3));
        Keeper::open(provider, &folder.path().join("store"), Policy::default()).unwrap()
    };
    let attempt = |keeper: &Keeper, payer, step| {
        let voucher = shop.steps(payer, step).payload.voucher.into();
        keeper.provider().attempt(voucher, Some(Amount(PRICE)))
    };
    let keeper = open().await;
    assert_eq!(retry(&keeper, attempt(&keeper, 0, 1)).await, PRICE);

    proxy.mute();
    let [original, copy, honest] =
        [(0, 2), (0, 2), (1, 1)].map(|(payer, step)| attempt(&keeper, payer, step));
    for outcome in join_all([original, copy, honest].map(|it| keeper.submit(it))).await {
        assert!(matches!(outcome, Ok(Outcome::Unknown { .. })));
    }
    shop.await_root(3).await;
    drop(keeper);
    proxy.unmute();

    let keeper = open().await;
    assert_eq!(retry(&keeper, attempt(&keeper, 0, 3)).await, PRICE);
    assert_eq!(retry(&keeper, copy).await, PRICE);
    drop(keeper);
    let keeper = open().await;
    assert_eq!(retry(&keeper, original).await, 0);
    assert_eq!(retry(&keeper, honest).await, PRICE);
}
