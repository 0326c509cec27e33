//! A keeper that cannot look at the ledger or a hub does not conclude that nothing has
//! changed.

use std::{io, sync::Arc, time::Duration};

use async_trait::async_trait;
use meterline_client::{Client, Outcome, Provider, ledger::Remote};
use meterline_cluster::Group;
use meterline_host::{Listener, Net, Os, Stream, Tls};
use meterline_keeper::{Keeper, Policy};
use meterline_protocol::{Epoch, ProviderId, PublicKey, SecretKey, ledger::Terms};
use tokio::{sync::watch, time::sleep};

use crate::shop::{HUB, Shop, until};

/// The real network, until it is cut. Its connections then end, and no new one opens.
struct Cable(watch::Receiver<bool>);

#[async_trait]
impl Net for Cable {
    async fn listen(&self, _: &str, _: &SecretKey) -> io::Result<Box<dyn Listener>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    async fn dial(&self, to: &str, key: PublicKey, ours: Option<&SecretKey>) -> io::Result<Stream> {
        let mut is_cut = self.0.clone();
        if *is_cut.borrow() {
            return Err(io::ErrorKind::HostUnreachable.into());
        }
        let mut stream = Tls::default().dial(to, key, ours).await?;
        let (near, mut far) = tokio::io::duplex(1 << 16);
        tokio::spawn(async move {
            tokio::select! {
                _ = tokio::io::copy_bidirectional(&mut far, &mut stream) => {}
                _ = is_cut.wait_for(|is_cut| *is_cut) => {}
            }
        });
        Ok(Box::new(near))
    }
}

#[tokio::test]
async fn a_keeper_that_is_cut_off_from_the_ledger_goes_on_taking_payments() {
    let shop = Shop::start(Terms::default()).await;
    let (cut, is_cut) = watch::channel(false);
    let ledger = Remote::connect(Arc::new(Cable(is_cut)), Arc::new(Os), shop.fleet.network());
    let client = Client::new(Arc::new(Tls::default()), Arc::new(Os), Arc::new(ledger));
    let provider = Provider::new(&client, ProviderId(0), shop.key.clone());
    let keeper = Keeper::open(provider, &shop.file(), Policy::default()).unwrap();
    shop.pay(&keeper, 0, 1).await;
    // An idle keeper does not follow the hub, so its view is old even before the cut.
    let idle_from = shop.fleet.client().settled(HUB).await.unwrap().epoch;
    shop.fleet.client().root_holding(HUB, Epoch(idle_from.0 + 6)).await.unwrap();

    cut.send_replace(true);
    let rooted = async || shop.fleet.client().hub(HUB).await.unwrap().newest_epoch();
    let mut total = 1;
    while rooted().await < Epoch(idle_from.0 + 12) {
        total += 1;
        shop.pay(&keeper, 0, total).await;
        sleep(Duration::from_millis(200)).await;
    }
}

#[tokio::test]
async fn a_keeper_with_an_unanswered_payment_learns_that_its_dead_hub_is_frozen() {
    let shop = Shop::start(Terms::default()).await;
    let provider = shop.provider().with_patience(Duration::from_secs(10));
    let keeper = Keeper::open(provider, &shop.file(), Policy::default()).unwrap();
    shop.pay(&keeper, 0, 1).await;
    until("no open receipt", async || keeper.store().receipts(HUB).await.unwrap().is_empty()).await;

    shop.kill(Group::Hub(HUB));
    let outcome = keeper.accept(shop.sign(0, 2), None).await.unwrap();
    assert!(matches!(outcome, Outcome::Unknown { .. }), "{outcome:?}");
    shop.freeze().await;
    until("the news of the freeze", async || keeper.exposure()[0].is_frozen).await;
}
