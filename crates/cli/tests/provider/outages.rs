//! A keeper that cannot look at the ledger, a hub or its count does not conclude that nothing has
//! changed.

use std::{io, sync::Arc, time::Duration};

use async_trait::async_trait;
use meterline_client::{Client, Outcome, Provider, ledger::Remote};
use meterline_cluster::Group;
use meterline_host::{Listener, Net, Os, Stream, Tls};
use meterline_keeper::{Keeper, Policy, Sharing};
use meterline_protocol::{Amount, Epoch, ProviderId, PublicKey, SecretKey, ledger::Terms};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::watch,
    time::sleep,
};

use crate::shop::{HUB, Shop, until, unused_address};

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

#[tokio::test]
async fn a_restarted_member_guards_its_receipts_while_the_holder_is_away() {
    let terms =
        Terms { lease_s: 20, silence: 14, presentation: 12, backlog: 2, ..Terms::default() };
    let shop = Shop::start(terms).await;
    let (policy, address) = (Policy::default(), unused_address());
    let holder = shop.instance("a", policy, Sharing::Hold(address.clone()), &shop.key).await;
    let join = async || shop.instance("b", policy, Sharing::Join(address.clone()), &shop.key).await;
    // Without validators the hub's lease runs out, so the store is created first.
    let member = join().await;
    shop.kill(Group::Validators);
    shop.pay(&member, 0, 90).await;
    drop(member);
    shop.kill(Group::Hub(HUB));
    shop.restart(Group::Validators);
    drop(holder);

    let member = join().await;
    tokio::select! {
        error = member.watch() => panic!("{error}"),
        () = shop.await_earnings(90) => {}
    }
    assert_eq!(member.exposure()[0].room, Amount::ZERO, "only the holder can grant room");
}

/// Passes one connection on, and holds each of its answers up for the current delay.
async fn delay_answers(
    mut near: TcpStream,
    to: String,
    delay: watch::Receiver<Duration>,
) -> io::Result<()> {
    let mut far = TcpStream::connect(to).await?;
    let ((mut requests, mut back), (mut answers, mut forth)) = (near.split(), far.split());
    let delayed = async {
        let mut bytes = vec![0; 1 << 16];
        while let length @ 1.. = answers.read(&mut bytes).await? {
            let delay = *delay.borrow();
            sleep(delay).await;
            back.write_all(&bytes[..length]).await?;
        }
        Ok(())
    };
    tokio::try_join!(tokio::io::copy(&mut requests, &mut forth), delayed).map(drop)
}

#[tokio::test]
async fn a_member_is_granted_room_by_a_holder_that_answers_slowly() {
    let shop = Shop::start(Terms::default()).await;
    let (policy, address) = (Policy::default(), unused_address());
    let _holder = shop.instance("a", policy, Sharing::Hold(address.clone()), &shop.key).await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let proxy = listener.local_addr().unwrap().to_string();
    let (slow_down, delay) = watch::channel(Duration::ZERO);
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            tokio::spawn(delay_answers(near, address.clone(), delay.clone()));
        }
    });
    let member = shop.instance("b", policy, Sharing::Join(proxy), &shop.key).await;
    shop.pay(&member, 0, 1).await;

    slow_down.send_replace(Duration::from_secs(4));
    shop.pay(&member, 1, 500).await;
}
