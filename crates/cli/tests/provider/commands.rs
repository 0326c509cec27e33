//! A provider's commands never say that all is well when it is not.

use meterline_cluster::Group;
use meterline_keeper::{Error, Keeper, Policy, Sharing};
use meterline_protocol::{Amount, ledger::Terms};

use crate::shop::{HUB, Shop, unused_address};

/// The store takes 90, which no root will hold, and the hub dies.
async fn lose_the_hub_with_a_receipt_open(shop: &Shop, keeper: Keeper) {
    shop.kill(Group::Validators);
    shop.pay(&keeper, 1, 90).await;
    shop.kill(Group::Hub(HUB));
    shop.restart(Group::Validators);
}

#[tokio::test]
async fn whatever_is_given_the_wrong_store_names_the_right_one_and_changes_nothing() {
    let shop = Shop::start(Terms::default()).await;
    let policy = Policy::default();
    let empty = shop.file().with_file_name("empty");
    let early = Keeper::open(shop.provider(), &empty, policy).unwrap();
    // As a gateway does, this keeps its store elsewhere than beside the key.
    let gateway = shop.instance("gate", policy, Sharing::Alone, &shop.key).await;
    lose_the_hub_with_a_receipt_open(&shop, gateway).await;
    shop.freeze().await;

    let named = format!("{:016x}", shop.provider().info().await.unwrap().store.unwrap());
    let fee_money = shop.fee_money().await;
    let accept = format!("accept {}", serde_json::json!(shop.sign(2, 1)));
    for command in ["exit --hub 0", "claim --watch", "statement", "sales", &accept] {
        for store in ["", " --receipts empty"] {
            let (code, said) = shop.try_run(&format!("{command}{store}")).await;
            assert!(code == 1 && said.contains(&named), "{command}{store}: {code}: {said}");
        }
    }
    let (provider, file) = (shop.provider(), shop.file());
    let second = Keeper::open_shared(provider, &file, policy, &Sharing::Alone, &shop.key).await;
    assert!(matches!(second, Err(Error::OtherStore { found: None, .. })));
    assert!(matches!(early.watch().await, Error::OtherStore { .. }));
    assert!(matches!(early.exit(HUB).await, Err(Error::OtherStore { .. })));
    assert!(!file.exists());
    assert_eq!(shop.fee_money().await, fee_money);

    shop.run("exit --hub 0 --receipts gate").await;
    assert_eq!(shop.earnings().await, Amount(90));
}

#[tokio::test]
async fn a_member_and_a_store_that_was_replaced_can_still_present_their_receipts() {
    let shop = Shop::start(Terms::default()).await;
    let (policy, address) = (Policy::default(), unused_address());
    shop.kill(Group::Validators);
    shop.pay(&shop.instance("old", policy, Sharing::Alone, &shop.key).await, 0, 7).await;
    shop.provider().name_store(None).await.unwrap();
    let _holder = shop.instance("holder", policy, Sharing::Hold(address.clone()), &shop.key).await;
    let member = shop.instance("member", policy, Sharing::Join(address), &shop.key).await;
    lose_the_hub_with_a_receipt_open(&shop, member).await;
    shop.freeze().await;

    let (code, said) = shop.try_run("exit --hub 0 --receipts old").await;
    assert!(code == 1 && said.contains("the ledger names"), "{code}: {said}");
    assert_eq!(shop.earnings().await, Amount(7));
    assert!(shop.run("exit --hub 0 --receipts member").await.contains("other instances"));
    assert_eq!(shop.earnings().await, Amount(97));
}
