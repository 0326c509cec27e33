//! A provider that keeps no count, beside one that does.

use meterline_client::{Outcome, Provider, Reason};
use meterline_keeper::Policy;
use meterline_protocol::ledger::Terms;

use crate::shop::Shop;

#[tokio::test]
#[ignore = "known bug: journal/bug-new-bare-provider-beside-a-later-store.md"]
async fn a_bare_provider_takes_nothing_after_a_store_is_named_later() {
    let shop = Shop::start(Terms::default()).await;
    let bare = Provider::resume(shop.fleet.client(), shop.provider().key()).await.unwrap();
    shop.pay(&shop.keeper(Policy::default()), 0, 1).await;
    assert_eq!(bare.accept(shop.sign(0, 2), None).await, Outcome::Refused(Reason::HasStore));
}
