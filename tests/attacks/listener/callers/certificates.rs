//! A stranger whose TLS certificate is followed by thousands of empty ones, or whose hello is padded.

use std::{sync::Arc, time::Duration};

use futures_util::{StreamExt, stream};
use meterline_cluster::Group;
use meterline_host::frame;
use meterline_protocol::{SecretKey, VERSION, hub, ledger::wire};
use rustls::{
    ClientConfig, ClientConnection,
    crypto::aws_lc_rs,
    pki_types::{CertificateDer, PrivatePkcs8KeyDer},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::sleep,
};
use tokio_rustls::TlsConnector;

use super::{EPOCH_MS, HUB};
use crate::{
    trusting::Trusting,
    world::{Kind, World, resident_mib},
};

const CONNECTIONS: u64 = 1000;
/// Each takes five bytes of a handshake message, which may have 64 KiB.
const EMPTY_CERTIFICATES: usize = 13_000;
/// More than the buffers of TLS and the 16 KiB that are not counted can take together.
const MOST_KIB_A_CONNECTION: u64 = 128;
/// As docs/overload.md says.
const MOST_KIB_A_HANDSHAKE: u64 = 64;

fn der(tag: u8, parts: &[&[u8]]) -> Vec<u8> {
    let body = parts.concat();
    assert!(body.len() < 128);
    [&[tag, body.len() as u8], &body[..]].concat()
}

/// The least that is taken for a certificate of `key`.
fn certificate(key: &SecretKey) -> CertificateDer<'static> {
    let (ed25519, empty) = (b"\x30\x05\x06\x03\x2b\x65\x70", b"\x30\x00");
    let info = der(0x30, &[ed25519, &der(0x03, &[&[0], &key.public().0])]);
    let version_and_serial = b"\xa0\x03\x02\x01\x02\x02\x01\x01";
    let body = der(0x30, &[version_and_serial, ed25519, empty, empty, empty, &info]);
    der(0x30, &[&body, ed25519, &der(0x03, &[&[0]])]).into()
}

fn connector(empty_certificates: usize) -> TlsConnector {
    let key = SecretKey::from_seed([9; 32]);
    let prefix = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
    let private = PrivatePkcs8KeyDer::from([&prefix[..], key.expose_seed()].concat());
    let mut chain = vec![certificate(&key)];
    chain.resize(1 + empty_certificates, Vec::new().into());
    let config = ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into())
        .with_safe_default_protocol_versions()
        .unwrap()
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(Trusting))
        .with_client_auth_cert(chain, private.into());
    Arc::new(config.unwrap()).into()
}

async fn strangers_take_little_memory(empty_certificates: usize) {
    let world = World::with_many_places(EPOCH_MS).await;
    let (ledger, layout) = (world.fleet.network().ledger, world.fleet.layout());
    let (mut to_hub, mut to_ledger) = (Vec::new(), Vec::new());
    let hello = hub::Hello { version: VERSION, ledger, hub: HUB, party: hub::Party::Anyone };
    frame::put(&mut to_hub, &hub::Request::Hello(hello));
    frame::put(&mut to_ledger, &wire::Request::Hello { version: VERSION, ledger });
    let tls = connector(empty_certificates);
    let mut most_kib = 0;
    for (group, address, hello) in [
        (Group::Hub(HUB), world.target(Kind::Hub).address, to_hub),
        (Group::Ledger, world.fleet.network().addresses[0].clone(), to_ledger),
        (Group::Validators, layout.validators[0].proof_address.clone(), Vec::new()),
        (Group::Relays, world.target(Kind::Relay).address, Vec::new()),
    ] {
        let node = world.fleet.members(group).next().unwrap();
        let before = resident_mib(node);
        let connect = async |_| {
            let tcp = TcpStream::connect(&address).await.ok()?;
            let mut stream = tls.connect("127.0.0.1".try_into().unwrap(), tcp).await.ok()?;
            stream.write_all(&hello).await.ok()?;
            stream.flush().await.ok()?;
            Some(stream.into_inner().0)
        };
        let connecting = stream::iter(0..CONNECTIONS).map(connect).buffer_unordered(16);
        let _open: Vec<_> = connecting.collect().await;
        sleep(Duration::from_secs(1)).await;
        let grown = resident_mib(node).saturating_sub(before) << 10;
        println!("{group:?} grew by {} MiB, or {} KiB each", grown >> 10, grown / CONNECTIONS);
        most_kib = most_kib.max(grown / CONNECTIONS);
    }
    world.fleet.crashed().unwrap();
    assert!(most_kib <= MOST_KIB_A_CONNECTION);
}

#[tokio::test]
#[ignore = "run by tests/attacks/run"]
async fn a_long_chain_of_certificates_takes_no_memory() {
    strangers_take_little_memory(EMPTY_CERTIFICATES).await;
}

/// The control.
#[tokio::test]
#[ignore = "run by tests/attacks/run"]
async fn one_certificate_takes_little_memory() {
    strangers_take_little_memory(0).await;
}

/// The strangers never finish their handshakes.
#[tokio::test]
#[ignore = "run by tests/attacks/run"]
async fn a_long_hello_takes_little_memory() {
    // The first is about the longest that TLS allows, and the second that a node takes.
    for padding_kib in [60, 6] {
        let world = World::with_many_places(EPOCH_MS).await;
        let mut config = ClientConfig::clone(connector(0).config());
        config.alpn_protocols = vec![vec![b'a'; 255]; 4 * padding_kib];
        let client = ClientConnection::new(config.into(), "127.0.0.1".try_into().unwrap());
        let (mut client, mut hello) = (client.unwrap(), Vec::new());
        while client.wants_write() {
            client.write_tls(&mut hello).unwrap();
        }
        let node = world.fleet.members(Group::Ledger).next().unwrap();
        let before = resident_mib(node);
        let connect = async |_| {
            let mut tcp = TcpStream::connect(&world.fleet.network().addresses[0]).await.ok()?;
            tcp.write_all(&hello).await.ok()?;
            tcp.read_u8().await.ok()?;
            Some(tcp)
        };
        let connecting = stream::iter(0..CONNECTIONS).map(connect).buffer_unordered(16);
        let _open: Vec<_> = connecting.collect().await;
        let grown_kib = (resident_mib(node).saturating_sub(before) << 10) / CONNECTIONS;
        println!("a hello of {} bytes took {grown_kib} KiB", hello.len());
        world.fleet.crashed().unwrap();
        assert!(grown_kib <= MOST_KIB_A_HANDSHAKE);
    }
}
