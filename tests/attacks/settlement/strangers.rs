//! Strangers who have money, and no key of any hub.

use futures_util::future::join_all;
use meterline_client::{Outcome, Reason};
use meterline_host::keyfile;
use meterline_keeper::Policy;
use meterline_protocol::{
    AccountId, Amount, HubId, ProviderId, PublicKey, Voucher,
    ledger::{Action, Admission, Effect, Failure, MAX_HUBS},
};

use crate::{
    WEALTH,
    shop::{HUB, Shop, account, until},
};

fn new_hub(owner: PublicKey, validator: PublicKey) -> Action {
    Action::AdmitHub(Admission {
        key: keyfile::generate().public(),
        owner,
        addresses: vec!["127.0.0.1:1".into()],
        relays: Vec::new(),
        validators: vec![validator],
        quorum: 1,
        max_pairs: 1,
    })
}

#[tokio::test]
#[ignore = "tests/attacks/run plays it"]
async fn a_stranger_gets_no_hub_and_dead_hubs_keep_no_place() {
    let stranger = keyfile::generate();
    let owner = keyfile::generate();
    let shop = Shop::start_with(|plan| {
        plan.balances.extend([(stranger.public(), WEALTH), (owner.public(), WEALTH)]);
    })
    .await;
    let nowhere = String::from("127.0.0.1:1");
    let register = Action::RegisterValidator { address: nowhere.clone(), proof_address: nowhere };
    shop.act(&stranger, register).await.unwrap();
    let admission = || new_hub(owner.public(), stranger.public());

    let tries = join_all((0..MAX_HUBS).map(|_| shop.act(&stranger, admission()))).await;
    assert!(tries.iter().all(|outcome| *outcome == Err(Failure::NotAdmin)));
    let own_hub = AccountId { hub: HubId(2), ..account(0) };
    let voucher =
        Voucher::sign(&stranger, shop.fleet.network().ledger, own_hub, ProviderId(0), Amount(1));
    let outcome = shop.keeper(Policy::default()).accept(voucher, None).await.unwrap();
    assert_eq!(outcome, Outcome::Refused(Reason::UnknownHub(own_hub.hub)));

    // The admin itself fills every place. The fleet began with two hubs.
    let admin = keyfile::read(&shop.fleet.layout().admin_key_file()).unwrap();
    let admitted = join_all((2..MAX_HUBS).map(|_| shop.act(&admin, admission()))).await;
    assert!(admitted.iter().all(Result::is_ok));
    assert_eq!(shop.act(&admin, admission()).await, Err(Failure::TooManyHubs));
    shop.act(&owner, Action::Freeze { hub: HubId(2) }).await.unwrap();
    let unused_id = HubId(MAX_HUBS as u16);
    assert_eq!(shop.act(&admin, admission()).await, Ok(Effect::HubAdmitted { hub: unused_id }));
}

#[tokio::test]
#[ignore = "tests/attacks/run plays it"]
async fn a_gift_in_every_root_costs_a_provider_nothing() {
    let shop = Shop::start_with(|_| {}).await;
    shop.name_store().await;
    let fee_money = shop.balance(&shop.key).await;
    let keeper = shop.keeper(Policy::default());
    let _watcher = shop.spawn("claim --watch");
    for round in 1..=4 {
        join_all((1..20).map(|payer| shop.pay(&keeper, payer, 10 * round))).await;
        // The store never sees this voucher, so no root holds exactly the store's receipts.
        let gift = shop.provider().accept(shop.sign(0, round), None).await;
        assert!(matches!(gift, Outcome::Paid(_)), "{gift:?}");
        shop.fleet.client().settled(HUB).await.unwrap();
    }
    let is_checked = async || keeper.store().receipts(HUB).await.unwrap().is_empty();
    until("the receipts to be checked", is_checked).await;
    shop.await_blocks(2).await;
    assert_eq!(shop.balance(&shop.key).await, fee_money);
    assert_eq!(shop.hub().await.frozen, None);
    shop.run("claim").await;
    assert_eq!(shop.earnings().await, Amount(19 * 40 + 4));
}
