//! A provider that keeps no count, beside one that does.

use meterline_client::{Outcome, Provider, Reason};
use meterline_keeper::Policy;
use meterline_protocol::ledger::Terms;

use crate::shop::{Shop, until};

#[tokio::test]
async fn a_running_bare_provider_stops_once_it_learns_of_a_store() {
    let shop = Shop::start(Terms::default()).await;
    let bare = Provider::resume(shop.fleet.client(), shop.provider().key()).await.unwrap();
    assert!(matches!(bare.accept(shop.sign(1, 1), None).await, Outcome::Paid(_)));
    shop.provider().name_store(Some(7)).await.unwrap();
    let has_store = Outcome::Refused(Reason::HasStore);
    until("a refusal", async || bare.accept(shop.sign(1, 1), None).await == has_store).await;
    assert_eq!(bare.accept(shop.sign(1, 2), None).await, has_store);

    shop.provider().name_store(None).await.unwrap();
    let is_paid = async || matches!(bare.accept(shop.sign(1, 2), None).await, Outcome::Paid(_));
    until("a sale", is_paid).await;
}

#[tokio::test]
#[ignore = "known bug: journal/bugs/stores/bare-provider-beside-a-later-store.md"]
async fn a_bare_provider_takes_nothing_after_a_store_is_named_later() {
    let shop = Shop::start(Terms::default()).await;
    let bare = Provider::resume(shop.fleet.client(), shop.provider().key()).await.unwrap();
    shop.pay(&shop.keeper(Policy::default()), 0, 1).await;
    assert_eq!(bare.accept(shop.sign(0, 2), None).await, Outcome::Refused(Reason::HasStore));
}
