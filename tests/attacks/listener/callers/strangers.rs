//! One source address that replays a ClientHello, and closes each connection at once.

use std::{
    io,
    net::{Ipv4Addr, SocketAddr},
    os::fd::AsRawFd,
    sync::Arc,
    thread,
    time::Duration,
};

use meterline_client::{Client, Provider};
use meterline_protocol::{AccountIndex, ProviderId};
use rustls::{ClientConfig, ClientConnection, RootCertStore, crypto::aws_lc_rs};
use tokio::{
    io::AsyncWriteExt,
    net::TcpSocket,
    sync::{Semaphore, oneshot},
    time::{Instant, sleep, timeout},
};

use super::{Calls, EPOCH_MS, HUB, PROMISE, pay, providers};
use crate::world::{Kind, World, provider_key};

const GAP: Duration = Duration::from_millis(500);
/// It must be more than one thread can answer, which was about 7,500 where this was written.
const HELLOS_A_SECOND: f64 = 12_000.0;
const SOURCE: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);
/// The most connections that the attacker has open.
const MAX_OPEN: usize = 200;

fn client_hello() -> Vec<u8> {
    let mut provider = aws_lc_rs::default_provider();
    provider.kx_groups = vec![aws_lc_rs::kx_group::X25519];
    let config = ClientConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(RootCertStore::empty())
        .with_no_client_auth();
    let mut connection =
        ClientConnection::new(config.into(), "127.0.0.1".try_into().unwrap()).unwrap();
    let mut bytes = Vec::new();
    connection.write_tls(&mut bytes).unwrap();
    bytes
}

/// Floods `target` until `stop` is closed.
async fn flood(target: SocketAddr, rate: f64, mut stop: oneshot::Receiver<()>) {
    let hello: Arc<[u8]> = client_hello().into();
    let open = Arc::new(Semaphore::new(MAX_OPEN));
    let (began, mut sent) = (Instant::now(), 0.0);
    while stop.try_recv() == Err(oneshot::error::TryRecvError::Empty) {
        sleep(Duration::from_millis(1)).await;
        while sent < began.elapsed().as_secs_f64() * rate
            && let Ok(permit) = open.clone().try_acquire_owned()
        {
            sent += 1.0;
            let hello = hello.clone();
            tokio::spawn(async move {
                let _ = replay(target, &hello).await;
                drop(permit);
            });
        }
    }
    let rate = sent / began.elapsed().as_secs_f64();
    println!("tried {rate:.0} hellos a second, of {} bytes each", hello.len());
}

async fn replay(target: SocketAddr, hello: &[u8]) -> io::Result<()> {
    let socket = TcpSocket::new_v4()?;
    choose_port_late(&socket);
    socket.bind((SOURCE, 0).into())?;
    timeout(Duration::from_millis(5), socket.connect(target)).await??.write_all(hello).await
}

/// Sets `IP_BIND_ADDRESS_NO_PORT`. Otherwise each `bind` would search thousands of ports.
#[expect(unsafe_code, reason = "no safe wrapper has this option")]
fn choose_port_late(socket: &TcpSocket) {
    unsafe extern "C" {
        fn setsockopt(fd: i32, level: i32, name: i32, value: *const i32, size: u32) -> i32;
    }
    // SAFETY: the kernel only reads the value, which has this size and outlives the call.
    unsafe { setsockopt(socket.as_raw_fd(), 0, 24, &1, 4) };
}

async fn withstand(world: &World, target: &str, rate: f64, calls: Vec<(&str, Calls)>) {
    sleep(Duration::from_secs(5)).await;
    let (target, (stop, stopped)) = (target.parse().unwrap(), oneshot::channel());
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let attacker = thread::spawn(move || runtime.block_on(flood(target, rate, stopped)));
    sleep(Duration::from_secs(5)).await;
    let began = Instant::now();
    sleep(PROMISE).await;
    let ended = calls.into_iter().map(|(name, calls)| calls.failures(name, began));
    let failures: usize = futures_util::future::join_all(ended).await.into_iter().sum();
    drop(stop);
    attacker.join().unwrap();
    world.fleet.crashed().unwrap();
    assert_eq!(failures, 0);
}

async fn providers_get_in(kind: Kind, rate: f64) {
    let world = World::with_many_places(EPOCH_MS).await;
    let connect = providers(&world, kind);
    let newcomers = Calls::every(GAP, move |turn| pay(connect(turn), 1));
    let (connect, mut provider) = (providers(&world, kind), None);
    let connected = Calls::every(GAP / 50, move |turn| {
        pay(provider.get_or_insert_with(|| connect(0)).clone(), turn)
    });
    let calls = vec![("new connections", newcomers), ("a connected provider", connected)];
    withstand(&world, &world.target(kind).address, rate, calls).await;
}

#[tokio::test]
#[ignore = "run by tests/attacks/run"]
async fn one_address_cannot_keep_providers_out_of_a_hub() {
    providers_get_in(Kind::Hub, HELLOS_A_SECOND).await;
}

#[tokio::test]
#[ignore = "run by tests/attacks/run"]
async fn one_address_cannot_keep_providers_out_of_a_relay() {
    providers_get_in(Kind::Relay, HELLOS_A_SECOND).await;
}

#[tokio::test]
#[ignore = "run by tests/attacks/run"]
async fn one_address_cannot_keep_transactions_out_of_the_ledger() {
    transactions_get_in(HELLOS_A_SECOND).await;
}

/// The control: a flood that one thread can answer.
#[tokio::test]
#[ignore = "run by tests/attacks/run"]
async fn a_thousand_hellos_a_second_keep_nobody_out() {
    providers_get_in(Kind::Relay, 1000.0).await;
    transactions_get_in(1000.0).await;
}

async fn transactions_get_in(rate: f64) {
    let world = World::with_many_places(EPOCH_MS).await;
    let network = world.fleet.network().clone();
    let claims = Calls::every(GAP, move |turn| {
        let claimant =
            Provider::new(&Client::connect(&network), ProviderId(turn), provider_key(turn));
        async move { claimant.name_store(Some(1)).await.is_ok() }
    });
    let (network, mut client) = (world.fleet.network().clone(), None);
    let connected = Calls::every(GAP, move |turn| {
        let client = client.get_or_insert_with(|| Client::connect(&network));
        let claimant = Provider::new(client, ProviderId(500 + turn), provider_key(500 + turn));
        async move { claimant.name_store(Some(1)).await.is_ok() }
    });
    let calls = vec![("new clients' transactions", claims), ("a connected client's", connected)];
    withstand(&world, &world.fleet.network().addresses[0], rate, calls).await;
}

#[tokio::test]
#[ignore = "run by tests/attacks/run"]
async fn one_address_cannot_keep_proofs_from_providers() {
    let world = World::with_many_places(EPOCH_MS).await;
    world.fleet.client().settled(HUB).await.unwrap();
    let mut hub = world.fleet.client().hub(HUB).await.unwrap();
    // The others would need a flood each.
    hub.validators.truncate(1);
    let (target, network) =
        (hub.validators[0].proof_address.clone(), world.fleet.network().clone());
    let proofs = Calls::every(GAP, move |_| {
        let (client, hub) = (Client::connect(&network), hub.clone());
        async move {
            let (key, accounts) = (provider_key(0), [AccountIndex(0)]);
            client.pair_leaves(&hub, ProviderId(0), &key, &accounts).await.is_ok()
        }
    });
    withstand(&world, &target, HELLOS_A_SECOND, vec![("proofs", proofs)]).await;
}
