//! One validator that signs nothing, and uses up the bytes or the time of one other validator.

use std::{io::Write, sync::Arc, time::Duration};

use futures_util::future::join_all;
use meterline_client::{Outcome, Provider};
use meterline_cluster::{Group, NodeId};
use meterline_host::{Net, Tls, frame, keyfile};
use meterline_protocol::{
    Amount, ProviderId, SecretKey, VERSION, Voucher,
    ledger::ValidatorInfo,
    validator::{MAX_FRAME, Request},
};
use rustls::{ClientConfig, pki_types::PrivatePkcs8KeyDer};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    runtime::Builder,
    sync::oneshot,
    task::JoinSet,
    time::{Instant, interval, sleep, timeout},
};
use tokio_rustls::{TlsConnector, client::TlsStream};

use super::HUB;
use crate::{
    rekey::UPDATES_A_BYTE,
    trusting::Trusting,
    world::{World, account, payer_key, provider_key},
};

/// With each payer paying each provider, an offer has a full frame of 4,096 pairs, even if a seal falls among the payments.
const PROVIDERS: u32 = 10;
const PAYERS: u32 = 900;
/// Six epochs.
const PATIENCE: Duration = Duration::from_secs(30);

#[derive(Clone, Copy)]
enum Attack {
    /// Each connection sends so many bytes of a frame, which the victim keeps for 5 s.
    Hold(usize),
    /// Each connection sends about 128 KiB of TLS key updates, which is all one turn.
    Rekey,
}

#[derive(Clone)]
struct Liar {
    key: SecretKey,
    tls: TlsConnector,
    victim: ValidatorInfo,
    /// A hello, and the length of a frame.
    opening: Vec<u8>,
}

impl Liar {
    /// Takes over the key and the certificate of validator 3, and kills it.
    async fn new(world: &World) -> Self {
        let node = NodeId { group: Group::Validators, replica: 3 };
        let key =
            keyfile::read(&world.fleet.layout().folder_of(node).join("validator.key")).unwrap();
        let validators = &world.fleet.layout().validators;
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let config = ClientConfig::builder_with_provider(provider);
        let config = config.with_safe_default_protocol_versions().unwrap().dangerous();
        let config = config.with_custom_certificate_verifier(Arc::new(Trusting));
        let anonymous = TlsConnector::from(Arc::new(config.clone().with_no_client_auth()));
        let own = connect(&anonymous, &validators[3].proof_address).await.unwrap();
        let certificates = own.get_ref().1.peer_certificates().unwrap().to_vec();
        world.fleet.node(node).kill();
        let prefix = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
        let private = PrivatePkcs8KeyDer::from([&prefix[..], key.expose_seed()].concat());
        let tls = Arc::new(config.with_client_auth_cert(certificates, private.into()).unwrap());
        let mut opening = Vec::new();
        let ledger = world.fleet.network().ledger;
        frame::put(&mut opening, &Request::Hello { version: VERSION, ledger, hub: HUB });
        opening.extend((MAX_FRAME as u32).to_le_bytes());
        Self { key, tls: tls.into(), victim: validators[0].clone(), opening }
    }

    /// Attacks until the result is dropped. It has threads of its own, since it can use up two, and
    /// the test's honest clients would then wait behind it without reading their answers.
    fn start(self, attack: Attack) -> oneshot::Sender<()> {
        let (stop, stopped) = oneshot::channel();
        std::thread::spawn(move || {
            let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build();
            let runtime = runtime.unwrap();
            runtime.spawn(self.keep_connecting(attack));
            let _ = stopped.blocking_recv();
        });
        stop
    }

    async fn keep_connecting(self, attack: Attack) {
        let a_second = if matches!(attack, Attack::Rekey) { 200 } else { 400 };
        let mut ticks = interval(Duration::from_secs(1) / a_second);
        let mut connections = JoinSet::new();
        loop {
            ticks.tick().await;
            while connections.try_join_next().is_some() {}
            match attack {
                Attack::Hold(bytes) => connections.spawn(self.clone().hold(bytes)),
                Attack::Rekey => connections.spawn(self.clone().rekey()),
            };
        }
    }

    async fn hold(mut self, bytes: usize) -> Option<()> {
        let net = Tls::default();
        let mut stream =
            net.dial(&self.victim.address, self.victim.key, Some(&self.key)).await.ok()?;
        self.opening.resize(self.opening.len() + bytes, 0);
        stream.write_all(&self.opening).await.ok()?;
        stream.flush().await.ok()?;
        stream.read_u8().await.ok().map(drop)
    }

    async fn rekey(self) -> Option<()> {
        let (mut tcp, mut tls) = connect(&self.tls, &self.victim.address).await?.into_inner();
        tls.writer().write_all(&self.opening).ok()?;
        let mut records = Vec::new();
        while records.len() < 128 << 10 {
            for _ in 0..UPDATES_A_BYTE {
                tls.refresh_traffic_keys().ok()?;
            }
            tls.writer().write_all(&[0]).ok()?;
            while tls.wants_write() {
                tls.write_tls(&mut records).ok()?;
            }
        }
        tcp.write_all(&records).await.ok()?;
        drop(records);
        tcp.read_u8().await.ok().map(drop)
    }
}

async fn connect(tls: &TlsConnector, address: &str) -> Option<TlsStream<TcpStream>> {
    let tcp = TcpStream::connect(address).await.ok()?;
    tls.connect("127.0.0.1".try_into().unwrap(), tcp).await.ok()
}

async fn a_root_lands_in_spite_of(attack: Attack) {
    let world = World::with_many_places(5000).await;
    let (client, ledger) = (world.fleet.client(), world.fleet.network().ledger);
    let liar = Liar::new(&world).await;
    client.settled(HUB).await.unwrap();
    let attack = liar.start(attack);
    sleep(Duration::from_secs(10)).await;

    let mut payments = Vec::new();
    for id in (0..PROVIDERS).map(ProviderId) {
        let provider = Provider::new(client, id, provider_key(id.0));
        for payer in 0..PAYERS {
            let voucher = Voucher::sign(&payer_key(payer), ledger, account(payer), id, Amount(1));
            let provider = provider.clone();
            payments.push(async move { provider.accept(voucher, None).await });
        }
    }
    let epoch_of = |outcome| match outcome {
        Outcome::Paid(receipt) => receipt.statement.epoch,
        other => panic!("{other:?}"),
    };
    let epoch = join_all(payments).await.into_iter().map(epoch_of).max().unwrap();

    let paid = Instant::now();
    let landed = timeout(PATIENCE, client.root_holding(HUB, epoch)).await;
    drop(attack);
    println!("the attack ended {:.1?} after the payments", paid.elapsed());
    client.root_holding(HUB, epoch).await.unwrap();
    println!("the root landed {:.1?} after them", paid.elapsed());
    world.fleet.crashed().unwrap();
    assert!(matches!(landed, Ok(Ok(_))), "one validator kept the root of epoch {epoch} out");
}

/// Each of these buffers is 256 KiB, and together they are over the budget. The hub's is 512 KiB.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "run by tests/attacks/run"]
async fn a_validator_that_spends_anothers_bytes_does_not_stop_roots() {
    a_root_lands_in_spite_of(Attack::Hold(130 << 10)).await;
}

/// The control: buffers of 128 KiB, which fit the budget.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "run by tests/attacks/run"]
async fn a_validator_that_spends_some_of_anothers_bytes_does_not_stop_roots() {
    a_root_lands_in_spite_of(Attack::Hold(120 << 10)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "run by tests/attacks/run"]
async fn a_validator_that_spends_anothers_time_does_not_stop_roots() {
    a_root_lands_in_spite_of(Attack::Rekey).await;
}
