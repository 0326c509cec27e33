//! Real replicas on loopback, as the client library and as a hostile client see them.

use std::{sync::Arc, time::Duration};

use futures_util::future::join_all;
use meterline_client::ledger::{Error, Ledger, Network, Remote, status_of};
use meterline_host::{Host, Net, Os, Stream, Tls, frame, reserve};
use meterline_ledger::{Config, Identity, run_with};
use meterline_protocol::{
    feed::{Cursor, Event},
    ledger::{wire::*, *},
    *,
};
use tokio::{
    io::AsyncWriteExt,
    net::TcpSocket,
    sync::{Notify, oneshot},
    task::JoinHandle,
};

const FUNDS: u64 = 1_000_000;

fn key(n: u8) -> SecretKey {
    SecretKey::from_seed([n; 32])
}

/// Tests run side by side, and a machine knows a replica by its key.
fn replica_key(folder: &tempfile::TempDir, address: &str) -> SecretKey {
    SecretKey::from_seed(
        meterline_protocol::Hash::of(&[
            folder.path().as_os_str().as_encoded_bytes(),
            address.as_bytes(),
        ])
        .0,
    )
}

fn genesis() -> Genesis {
    // Transactions are free here, so that balances show only what was transferred.
    let terms = Terms { fee: Amount::ZERO, ..Terms::default() };
    let validator =
        ValidatorInfo { key: key(5).public(), address: "v:1".into(), proof_address: "v:2".into() };
    Genesis {
        terms,
        balances: vec![(key(1).public(), Amount(FUNDS))],
        validators: vec![validator],
        ..Genesis::empty(key(1).public())
    }
}

fn admission() -> Action {
    Action::AdmitHub(Admission {
        key: key(4).public(),
        owner: key(6).public(),
        addresses: vec!["hub:1".into()],
        relays: Vec::new(),
        validators: vec![key(5).public()],
        quorum: 1,
        max_pairs: 9,
    })
}

struct Group {
    network: Network,
    configs: Vec<Config>,
    running: Vec<Option<(oneshot::Sender<()>, JoinHandle<()>)>>,
    folder: tempfile::TempDir,
    /// Held, so that no outgoing connection takes the port of a replica that is down.
    _ports: Vec<TcpSocket>,
}

impl Group {
    async fn start(size: u8, max_connections: usize) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let port = |_| reserve(([127, 0, 0, 1], 0).into()).unwrap();
        let ports = Vec::from_iter((0..3 * size).map(port));
        let mut addresses =
            Vec::from_iter(ports.iter().map(|p| p.local_addr().unwrap().to_string()));
        let admitted = addresses.split_off(2 * usize::from(size));
        let peers = addresses.split_off(size.into());
        let member = |at: &String| {
            format!("{{ address = '{at}', key = '{}' }}", replica_key(&folder, at).public())
        };
        let members = Vec::from_iter(peers.iter().map(member)).join(", ");
        let config = |n: usize| {
            let (folder, listen, peer) = (folder.path().display(), &addresses[n], &peers[n]);
            let admitted = &admitted[n];
            let text = format!(
                "folder = '{folder}/{n}'\n listen = '{listen}'\n listener.connections = {max_connections}
                admitted_listen = '{admitted}'
 genesis_file = ''\n key_file = ''\n replica_key_file = ''
                [replica]\n id = {n}\n listen = '{peer}'\n members = [{members}]
                [replica.tuning]\n checkpoint_floor_bytes = 65536\n segment_bytes = 65536"
            );
            toml::from_str::<Config>(&text).unwrap()
        };
        let configs = Vec::from_iter((0..size.into()).map(config));
        let network = Network {
            ledger: genesis().id(),
            key: key(99).public(),
            addresses,
            proof_sources: Vec::new(),
        };
        let running = configs.iter().map(|_| None).collect();
        let mut group = Self { network, configs, running, folder, _ports: ports };
        for n in 0..size.into() {
            let config = &group.configs[n];
            let host = Host::os(&config.folder).unwrap();
            let founding = config.replica.clone().of_ledger(group.network.ledger);
            meterline_replica::create(&host, &founding).await.unwrap();
            group.run(n, host);
        }
        group
    }

    fn run(&mut self, n: usize, host: Host) {
        let identity = Identity {
            key: key(99),
            replica_key: replica_key(&self.folder, &self.configs[n].replica.listen),
        };
        let (stop, stopped) = oneshot::channel();
        let shutdown = async { drop(stopped.await) };
        let node = run_with(
            host,
            self.configs[n].clone(),
            identity,
            genesis(),
            Default::default(),
            shutdown,
        );
        self.running[n] = Some((stop, tokio::spawn(async { node.await.unwrap() })));
    }

    async fn stop(&mut self, n: usize) {
        let (stop, node) = self.running[n].take().unwrap();
        drop(stop);
        node.await.unwrap();
    }

    fn client(&self, addresses: Vec<String>) -> Remote {
        let network = Network { addresses, ..self.network.clone() };
        Remote::connect(Arc::new(Tls::default()), Arc::new(Os), &network)
    }

    async fn dial(&self) -> Stream {
        Tls::default().dial(&self.network.addresses[0], self.network.key, None).await.unwrap()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn money_moves_once_and_blocks_keep_their_distance_while_leaders_come_and_go() {
    let mut group = Group::start(3, 64).await;
    let ledger = group.client(group.network.addresses.clone());
    let (payer, payee) = (key(1), key(2).public());
    let pay = || Action::Transfer { to: payee, amount: Amount(1) };
    let saved = ledger.sign(&payer, pay()).await.unwrap();
    let first = ledger.send(&saved).await.unwrap();
    for round in 1..=2 {
        let leader = loop {
            if let Some(leader) = ledger.status().await.unwrap().leader {
                break usize::from(leader);
            }
        };
        let payments = join_all((0..1500).map(|_| ledger.execute(&payer, pay())));
        let (paid, ()) = tokio::join!(payments, group.stop(leader));
        assert!(paid.iter().all(Result::is_ok), "{paid:?}");
        assert_eq!(ledger.balance(payee).await, Ok(Amount(1 + 1500 * round)));

        // It returns with an empty disk, and a client of it alone sees all that happened.
        let fresh = group.configs[leader].folder.with_extension(round.to_string());
        group.run(leader, Host::os(&fresh).unwrap());
        let returned = group.client(vec![group.network.addresses[leader].clone()]);
        assert_eq!(returned.send(&saved).await, Ok(first.clone()));
        assert_eq!(returned.balance(payee).await, Ok(Amount(1 + 1500 * round)));
    }
    let heights = (1..=ledger.reach(Height(0)).await.unwrap().0).map(Height);
    let blocks = join_all(heights.map(|height| ledger.block(height))).await;
    let blocks = Vec::from_iter(blocks.into_iter().map(|block| block.unwrap().unwrap()));
    assert_eq!(blocks.iter().map(|block| block.entries.len()).sum::<usize>(), 3001);
    assert!(blocks.is_sorted_by(|a, b| a.header.unix_ms + 2000 <= b.header.unix_ms));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hub_hears_of_its_accounts_and_mistakes_are_named() {
    let group = Group::start(1, 64).await;
    let (ledger, rich, hub) = (group.client(group.network.addresses.clone()), key(1), HubId(0));
    assert_eq!(ledger.execute(&key(2), admission()).await, Err(Failure::NotAdmin.into()));
    assert_eq!(ledger.execute(&rich, admission()).await, Ok(Effect::HubAdmitted { hub }));

    let (owner, signer, deposit) = (rich.public(), key(3).public(), Amount(9));
    let follow = async {
        let mut from = Cursor::default();
        loop {
            let page = ledger.feed(hub, from).await.unwrap().unwrap();
            assert!(page.to > from, "a long poll waits for a block");
            match page.events[..] {
                [] => from = page.to,
                _ => return page.events,
            }
        }
    };
    let open = ledger.execute(&rich, Action::OpenAccount { hub, signer, deposit });
    let (events, _) = tokio::join!(follow, open);
    let opened =
        Event::AccountOpened { account: AccountIndex(0), owner, signer, deposit, pairs: 1000 };
    assert_eq!(events[1..], [opened]);
    assert_eq!(ledger.accounts_of(owner).await.unwrap()[0].deposited, deposit);

    let mut forged = ledger.sign(&rich, Action::RegisterProvider { payee: owner }).await.unwrap();
    forged.body.nonce ^= 1;
    assert_eq!(ledger.send(&forged).await, Err(Rejection::BadSignature.into()));
    let other = Network { ledger: LedgerId([0; 8]), ..group.network.clone() };
    let lost = Remote::connect(Arc::new(Tls::default()), Arc::new(Os), &other);
    let wrong = Goodbye::WrongLedger { ledger: group.network.ledger };
    assert_eq!(lost.hubs().await, Err(Error::Goodbye(wrong)));
    let status = status_of(&Tls::default(), &other, &other.addresses[0]).await.unwrap();
    assert_eq!((status.leader, status.terms), (Some(0), genesis().terms));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_second_listener_serves_only_admitted_hubs_and_their_validators() {
    let group = Group::start(1, 64).await;
    let addresses = vec![group.configs[0].admitted_listen.clone()];
    let network = Network { addresses: addresses.clone(), ..group.network.clone() };
    let is_served = async |party: u8| {
        let net = Arc::new(Tls::default());
        let patience = Duration::from_secs(30);
        let ledger = Remote::connect_admitted(net, Arc::new(Os), &network, &key(party), patience);
        match ledger.hubs().await {
            Ok(_) => true,
            Err(Error::Goodbye(Goodbye::NotAdmitted)) => false,
            Err(error) => panic!("{error}"),
        }
    };
    // These are the admin, the hub's hot key, its validator and its owner.
    let parties = [1, 4, 5, 6];
    assert_eq!(join_all(parties.map(is_served)).await, [false; 4]);
    group.client(group.network.addresses.clone()).execute(&key(1), admission()).await.unwrap();
    assert_eq!(join_all(parties.map(is_served)).await, [false, true, true, false]);
    assert_eq!(group.client(addresses).hubs().await, Err(Goodbye::NotAdmitted.into()));
}

#[tokio::test(flavor = "multi_thread")]
async fn hostile_connections_are_told_why_and_keep_nobody_out() {
    let group = Group::start(1, 8).await;
    let ledger = group.client(group.network.addresses.clone());
    ledger.reach(Height(0)).await.unwrap();
    let framed = |request: Request| encode(&encode(&request));
    let hello = |version| framed(Request::Hello { version, ledger: group.network.ledger });
    let cases = [
        (hello(VERSION + 1), "version 6"),
        (framed(Request::Submit { id: 0, transaction: vec![] }), "open with a hello"),
        ([hello(VERSION), hello(VERSION)].concat(), "only once"),
        ([hello(VERSION), encode(&vec![9u8])].concat(), "malformed"),
        (encode(&u32::MAX), "over the limit"),
    ];
    for (bytes, expected) in cases {
        let (mut stream, mut reader) = (group.dial().await, frame::Reader::new(MAX_REPLY));
        stream.write_all(&bytes).await.unwrap();
        stream.flush().await.unwrap();
        let goodbye = loop {
            if let Reply::Goodbye(goodbye) = reader.next(&mut stream).await.unwrap() {
                break goodbye.to_string();
            }
        };
        assert!(goodbye.contains(expected), "{goodbye}");
    }

    let mut silent = Vec::new();
    for _ in 0..24 {
        silent.push(group.dial().await);
    }
    // One that asks without reading is made to wait, rather than have its answers pile up.
    let mut flooder = group.dial().await;
    flooder.write_all(&hello(VERSION)).await.unwrap();
    let (questions, mut sent) = (framed(Request::Status { id: 0 }).repeat(10_000), 0);
    let second = Duration::from_secs(1);
    while let Ok(Ok(())) = tokio::time::timeout(second, flooder.write_all(&questions)).await {
        sent += questions.len();
        assert!(sent < 100 << 20, "the replica reads without limit");
    }
    assert_eq!(ledger.balance(key(1).public()).await, Ok(Amount(FUNDS)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_queue_makes_senders_wait_rather_than_fail() {
    let group = Group::start(1, 64).await;
    let clients = [(); 3].map(|()| group.client(group.network.addresses.clone()));
    let (payer, to) = (key(1), key(2).public());
    // Half as many again as the ordinary class holds.
    let senders = clients.iter().flat_map(|ledger| std::iter::repeat_n(ledger, MAX_BLOCK));
    let pay = || Action::Transfer { to, amount: Amount(1) };
    let paid = join_all(senders.map(|ledger| ledger.execute(&payer, pay()))).await;
    assert_eq!(paid.iter().find(|outcome| outcome.is_err()), None);
    assert_eq!(clients[0].balance(to).await, Ok(Amount(3 * MAX_BLOCK as u64)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_leaves_a_replica_that_freezes_and_sends_again() {
    let group = Group::start(1, 64).await;
    // Each connection through this relay falls silent, without closing, when it is told to.
    let relay = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let ledger = group.client(vec![relay.local_addr().unwrap().to_string()]);
    let (freeze, replica) = (Arc::new(Notify::new()), group.network.addresses[0].clone());
    let frozen = freeze.clone();
    tokio::spawn(async move {
        let mut held = Vec::new();
        while let Ok((mut near, _)) = relay.accept().await {
            let Ok(mut far) = tokio::net::TcpStream::connect(&replica).await else { continue };
            tokio::select! {
                _ = tokio::io::copy_bidirectional(&mut near, &mut far) => {}
                () = frozen.notified() => held.push((near, far)),
            }
        }
    });
    let to = key(2).public();
    let transfer = ledger.sign(&key(1), Action::Transfer { to, amount: Amount(1) }).await.unwrap();
    freeze.notify_one();
    assert!(ledger.send(&transfer).await.unwrap().outcome.is_ok());
    assert_eq!(ledger.balance(to).await, Ok(Amount(1)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transaction_whose_answer_never_comes_is_undecided_and_can_be_sent_again() {
    let group = Group::start(1, 64).await;
    let direct = group.client(group.network.addresses.clone());
    direct.reach(Height(1)).await.unwrap();
    // This relay carries one connection. Once it is told to, it passes on no more of the replies.
    let relay = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let addresses = vec![relay.local_addr().unwrap().to_string()];
    let network = Network { addresses, ..group.network.clone() };
    let ledger =
        Remote::with_patience(Arc::new(Tls::default()), Arc::new(Os), &network, Duration::ZERO);
    let (mut near, _) = relay.accept().await.unwrap();
    let mut far = tokio::net::TcpStream::connect(&group.network.addresses[0]).await.unwrap();
    drop(relay);
    tokio::select! {
        _ = tokio::io::copy_bidirectional(&mut near, &mut far) => panic!("the connection ended"),
        height = ledger.reach(Height(0)) => height.unwrap(),
    };

    let (payer, to) = (key(1), key(2).public());
    let transfer = ledger.execute(&payer, Action::Transfer { to, amount: Amount(5) });
    let (result, _) = tokio::join!(transfer, tokio::io::copy(&mut near, &mut far));
    let Err(Error::Undecided(undecided)) = result else { panic!("{result:?}") };
    assert!(direct.send(&undecided.transaction).await.unwrap().outcome.is_ok());
    assert_eq!(direct.balance(to).await, Ok(Amount(5)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_stays_while_its_transaction_is_waiting() {
    let port = reserve(([127, 0, 0, 1], 0).into()).unwrap();
    let address = port.local_addr().unwrap().to_string();
    let mut socket = Tls::default().listen(&address, &key(99)).await.unwrap();
    let (ledger, addresses) = (genesis().id(), vec![address]);
    let network = Network { ledger, key: key(99).public(), addresses, proof_sources: Vec::new() };
    let client = Remote::connect(Arc::new(Tls::default()), Arc::new(Os), &network);
    // This replica serves one connection, and answers later than a client waits for a silent one.
    let replica = async {
        let (mut stream, _) = socket.accept().await.secure().await.unwrap();
        let mut reader = frame::Reader::new(MAX_REQUEST);
        let _hello: Request = reader.next(&mut stream).await.unwrap();
        frame::send(&mut stream, &Reply::Welcome { height: Height(1) }).await.unwrap();
        let Ok(Request::Submit { id, .. }) = reader.next(&mut stream).await else { panic!() };
        for _ in 0..50 {
            frame::send(&mut stream, &Reply::Waiting { id }).await.unwrap();
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
        let answer = Reply::Submitted { id, result: Err(Rejection::WeakKey) };
        frame::send(&mut stream, &answer).await.unwrap();
        stream
    };
    let sender = key(1);
    let (result, _stream) = tokio::join!(client.submit(&sender, admission()), replica);
    assert_eq!(result, Err(Rejection::WeakKey.into()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_quiet_connection_hears_little_but_new_blocks() {
    let group = Group::start(1, 8).await;
    let ledger = group.client(group.network.addresses.clone());
    let first = ledger.reach(Height(1)).await.unwrap();
    let began = std::time::Instant::now();
    let (mut stream, mut reader) = (group.dial().await, frame::Reader::new(MAX_REPLY));
    let hello = Request::QuietHello { version: VERSION, ledger: group.network.ledger };
    frame::send(&mut stream, &hello).await.unwrap();
    let mut heights = Vec::new();
    while heights.last().is_none_or(|last: &Height| last.0 < first.0 + 2) {
        if let Reply::Tip { height } = reader.next(&mut stream).await.unwrap() {
            heights.push(height);
        }
    }
    let repeats = heights.windows(2).filter(|pair| pair[0] == pair[1]).count() as u32;
    assert!(QUIET_HEARTBEAT * repeats <= began.elapsed(), "{heights:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ledger_that_knows_no_quiet_hello_and_no_pause_still_serves() {
    let port = reserve(([127, 0, 0, 1], 0).into()).unwrap();
    let address = port.local_addr().unwrap().to_string();
    let mut socket = Tls::default().listen(&address, &key(99)).await.unwrap();
    let serve = async |incoming: Box<dyn meterline_host::Incoming>| {
        let (mut stream, _) = incoming.secure().await.ok()?;
        let (mut reader, height) = (frame::Reader::new(MAX_REQUEST), Height(7));
        loop {
            let reply = match reader.next(&mut stream).await.ok()? {
                Request::Hello { .. } => Reply::Welcome { height },
                Request::Ask { id, query: Query::Balance(_), .. } => {
                    Reply::Found { id, height, finding: Finding::Balance(Amount(3)) }
                }
                _ => break,
            };
            frame::send(&mut stream, &reply).await.ok()?;
        }
        frame::send(&mut stream, &Reply::Goodbye(Goodbye::Malformed(String::new()))).await.ok()
    };
    tokio::spawn(async move {
        loop {
            tokio::spawn(serve(socket.accept().await));
        }
    });
    let (ledger, addresses) = (genesis().id(), vec![address]);
    let network = Network { ledger, key: key(99).public(), addresses, proof_sources: Vec::new() };
    let ledger = Remote::connect(Arc::new(Tls::default()), Arc::new(Os), &network);
    let answers = tokio::join!(ledger.paused_hubs(), ledger.balance(key(1).public()));
    assert_eq!(answers, (Ok(Vec::new()), Ok(Amount(3))));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_genesis_with_a_key_that_anyone_can_sign_for_gets_no_block() {
    let mut group = Group::start(1, 10).await;
    group.stop(0).await;
    let (Action::AdmitHub(admission), weak) = (admission(), PublicKey([0; 32])) else { panic!() };
    let accounts =
        vec![GenesisAccount { owner: key(1).public(), signer: weak, deposit: Amount(1), pairs: 1 }];
    let genesis = Genesis { hubs: vec![GenesisHub { admission, accounts }], ..genesis() };
    let config = group.configs[0].clone();
    let host = Host::os(&group.folder.path().join("weak")).unwrap();
    meterline_replica::create(&host, &config.replica.clone().of_ledger(genesis.id()))
        .await
        .unwrap();
    let identity =
        Identity { key: key(99), replica_key: replica_key(&group.folder, &config.replica.listen) };
    let patience = tokio::time::sleep(Duration::from_secs(60));
    let ended = run_with(host, config, identity, genesis, Default::default(), patience).await;
    assert!(ended.unwrap_err().to_string().contains("anyone could sign"));
}
