//! What a stranger cannot do.

use std::{fs, os::unix::fs::PermissionsExt, time::Duration};

use futures_util::future::join_all;
use meterline_client::{Error::NoProof, ledger::Error};
use meterline_cluster::{Group, Launch, Node, Plan};
use meterline_fixture::resident_mib;
use meterline_host::{Net, Tls, keyfile};
use meterline_protocol::{
    AccountIndex, Attestation, Certificate, Epoch, HubId, ProviderId, Root, Submission, VERSION,
    hub::{Denied, Goodbye, MAX_REQUEST, Party, Query, Reply, Request},
    ledger::{Action, Failure, wire},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::{Instant, sleep, timeout},
};

use crate::{
    bad_input::earn,
    rig::{BALANCE, EVER, FEE, HUB, PRICE, PROGRAM, Raw, Rig, account, buy, config_of, framed},
};

#[tokio::test]
async fn a_stranger_cannot_read_a_pair_or_a_balance_or_pass_as_its_party() {
    let rig = Rig::start(1).await;
    earn(&rig).await;
    let (account, provider) = (AccountIndex(0), ProviderId(0));
    let queries = [Query::Balance { account }, Query::Pair { account, provider }];
    for (party, key, allowed) in [
        (Party::Payer(account), Some(&rig.payers[0]), [true, true]),
        (Party::Provider(provider), Some(&rig.providers[0]), [false, true]),
        (Party::Payer(AccountIndex(1)), Some(&rig.payers[1]), [false; 2]),
        (Party::Provider(ProviderId(1)), Some(&rig.providers[1]), [false; 2]),
        (Party::Anyone, None, [false; 2]),
    ] {
        let mut raw = rig.greet(party, key).await;
        for (query, allowed) in queries.into_iter().zip(allowed) {
            let began = Instant::now();
            let result = loop {
                match raw.call(&Request::Ask { id: 0, query }).await {
                    // While a seal is hashed. A stranger is told no at once, whatever the state.
                    Reply::Found { result: Err(Denied::Again), .. }
                        if allowed && began.elapsed() < EVER => {}
                    Reply::Found { result, .. } => break result,
                    reply => panic!("{reply:?}"),
                }
            };
            assert_eq!(result.err(), (!allowed).then_some(Denied::NotYours), "{party:?} {query:?}");
        }
    }
    for party in [Party::Payer(account), Party::Provider(provider)] {
        for key in [None, Some(&rig.providers[1])] {
            let hello = Request::Hello(rig.hello(party));
            let reply: Reply = rig.dial(HUB, key).await.call(&hello).await;
            assert_eq!(reply, Reply::Goodbye(Goodbye::WrongKey));
        }
    }

    // A pair's proof shows other customers' totals, so not even its payer gets it.
    let hub = rig.client().hub(HubId(0)).await.unwrap();
    let ask = async |key| rig.client().pair_leaves(&hub, provider, key, &[account]).await;
    let [ours, payers, theirs] =
        join_all([&rig.providers[0], &rig.payers[0], &rig.providers[1]].map(ask))
            .await
            .try_into()
            .unwrap();
    assert_eq!(ours.unwrap().items[0].total, PRICE);
    for refused in [payers, theirs] {
        let Err(NoProof { why, .. }) = refused else { panic!("{refused:?}") };
        assert_eq!(why.matches("shown only to their provider").count(), 4, "{why}");
    }
}

#[tokio::test]
async fn a_stranger_cannot_post_a_root_or_redirect_a_payout() {
    let rig = Rig::start(1).await;
    let (row, ledger, stranger) = (earn(&rig).await, rig.fleet.ledger(), &rig.providers[1]);
    let last = rig.client().hub(HubId(0)).await.unwrap().newest.unwrap().root;
    let root = Root { epoch: Epoch(last.epoch.0 + 1), previous: last.id(), ..last };
    let own = Attestation::sign(stranger, &root.message());
    let certificate = Certificate { hub: own, validators: vec![own] };
    let (posted, withdrawn, claimed) = tokio::join!(
        ledger.execute(stranger, Action::PostRoot { root: Box::new(root), certificate }),
        ledger.execute(stranger, Action::RequestWithdrawal { account: account(0), amount: PRICE }),
        ledger.execute(stranger, Action::Claim { provider: ProviderId(0), rows: vec![row] }),
    );
    assert_eq!(posted, Err(Error::Failed(Failure::NotHub)));
    assert_eq!(withdrawn, Err(Error::Failed(Failure::NotOwner)));
    // Anyone may send a claim, but it pays the provider.
    claimed.unwrap();
    assert_eq!(ledger.balance(stranger.public()).await, Ok(BALANCE - FEE - FEE - FEE));
    assert_eq!(ledger.balance(rig.payees[0].public()).await, Ok(PRICE));
}

#[tokio::test]
async fn a_stranger_cannot_speak_to_a_group_or_take_a_place_in_it() {
    let rig = Rig::start(3).await;
    let stranger = keyfile::generate();
    for node in rig.fleet.nodes().iter().filter(|node| node.id.replica == 0) {
        if node.id.group == Group::Validators {
            continue;
        }
        let member = &config_of(node)["replica"]["members"][0];
        let (address, key) = (member["address"].as_str().unwrap(), member["key"].as_str().unwrap());
        // Not even the key that the group shows its clients opens this door.
        let outward = keyfile::read(&node.folder.join(format!("{}.key", node.id.group.kind())));
        for ours in [None, Some(&stranger), Some(&outward.unwrap())] {
            let mut stream =
                Tls::default().dial(address, key.parse().unwrap(), ours).await.unwrap();
            let mut heard = Vec::new();
            let _ = timeout(EVER, stream.read_to_end(&mut heard)).await.expect("it hangs up");
            assert_eq!(heard, b"");
        }
    }

    // Two impostors have everything but a replica's key: its address, its disk, the hub's key.
    // They make a majority and run Raft at the third, which must follow neither.
    let nodes: Vec<&Node> = rig.fleet.members(HUB).collect();
    let mut configs: Vec<String> = nodes.iter().map(|it| config_of(it).to_string()).collect();
    for node in &nodes[1..] {
        node.kill();
        let (file, fake) = (node.folder.join("replica.key"), keyfile::generate());
        let real = keyfile::read(&file).unwrap().public().to_string();
        fs::remove_file(&file).unwrap();
        keyfile::write(&file, &fake).unwrap();
        configs.iter_mut().for_each(|it| *it = it.replace(&real, &fake.public().to_string()));
    }
    for (node, config) in nodes.iter().zip(configs).skip(1) {
        fs::write(&node.config, &config).unwrap();
        fs::remove_dir_all(&node.data).unwrap();
        fs::create_dir(&node.data).unwrap();
        let hub: meterline_hub::Config = config_of(node).try_into().unwrap();
        let replica = hub.replica.of_hub(hub.network.ledger, hub.hub);
        meterline_cluster::found(&node.data, &replica).await.unwrap();
        node.start().unwrap();
    }
    sleep(Duration::from_secs(5)).await;
    let status = rig.fleet.route(HubId(0)).status(0, EVER).await.unwrap();
    assert!(!status.serving && status.leader.is_none_or(|leader| leader == 0), "{status:?}");
    assert_eq!(status.accounts, 2, "its state is its own");
    nodes[0].crashed().unwrap();
}

/// Sends `bytes` over and over and reads nothing, until the node stops reading or hangs up.
async fn flood(mut raw: Raw, bytes: Vec<u8>) -> Raw {
    let bytes = bytes.repeat(MAX_REQUEST / bytes.len() + 1);
    for _ in 0..(1 << 30) / bytes.len() {
        let written = timeout(Duration::from_secs(2), raw.stream.write_all(&bytes)).await;
        if !matches!(written, Ok(Ok(()))) {
            return raw;
        }
    }
    panic!("the node took a gibibyte from a connection that reads nothing");
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn silent_slow_and_flooding_connections_do_not_exhaust_memory() {
    let rig = Rig::start(1).await;
    let (payer, provider) = (rig.payer(0).await, rig.provider(0));
    buy(&payer, &provider).await;
    let before: Vec<u64> = rig.fleet.nodes().iter().map(resident_mib).collect();

    let (mut silent, mut slow, mut floods) = (Vec::new(), Vec::new(), Vec::new());
    for group in [HUB, Group::Ledger, Group::Validators] {
        for _ in 0..150 {
            silent.push(TcpStream::connect(rig.door(group).0).await.unwrap());
            let mut raw = rig.dial(group, None).await;
            // All of the largest frame but its last byte. The node may hang up sooner.
            let _ = raw.stream.write_all(&framed(&[0_u8; MAX_REQUEST])[..MAX_REQUEST + 3]).await;
            slow.push(raw);
        }
    }
    let voucher = rig.sign(account(0), 0, PRICE.0);
    let replays = Request::submit(vec![Submission { voucher, attempt: 1.into(), price: None }]);
    let pair = Query::Pair { account: AccountIndex(0), provider: ProviderId(1) };
    let asks = [Query::Status, pair].map(|query| Request::Ask { id: 0, query });
    for request in asks.iter().chain([&replays]) {
        let raw = rig.greet(Party::Provider(ProviderId(1)), Some(&rig.providers[1])).await;
        floods.push(flood(raw, framed(request)));
    }
    let mut raw = rig.dial(Group::Ledger, None).await;
    raw.write(&framed(&wire::Request::Hello { version: VERSION, ledger: rig.ledger_id() })).await;
    let query = wire::Query::Hubs { from: HubId(0) };
    let ask = wire::Request::Ask { id: 0, at_least: Default::default(), query };
    floods.push(flood(raw, framed(&ask)));
    let _still_open = join_all(floods).await;

    for (node, before) in rig.fleet.nodes().iter().zip(before) {
        let after = resident_mib(node);
        assert!(after < before + 200, "{} grew from {before} to {after} MiB", node.id);
    }
    buy(&payer, &rig.provider(0)).await;
    rig.assert_paid(PRICE + PRICE).await;
}

#[tokio::test]
async fn strangers_who_take_every_anonymous_place_do_not_stop_a_claim() {
    const PLACES: usize = 8;
    /// A hub closes an idle stranger after a minute in any case.
    const BEFORE_IDLE: std::time::Duration = std::time::Duration::from_secs(20);
    let mut plan = Plan::local(1, 1).unwrap();
    plan.hub_tuning = toml::toml! { listener = { connections = PLACES } };
    let rig = Rig::start_with(plan, Launch::new(PROGRAM)).await;
    buy(&rig.payer(0).await, &rig.provider(0)).await;
    rig.client().settled(HubId(0)).await.unwrap();
    let mut squatters = Vec::new();
    for _ in 0..PLACES {
        squatters.push(rig.greet(Party::Anyone, None).await);
    }
    // The newcomer is welcomed, and a stranger is dropped for it, so the cap still holds.
    let _newcomer = rig.greet(Party::Anyone, None).await;
    let closings = squatters.iter_mut().map(|squatter| Box::pin(squatter.next::<Reply>()));
    let first_closed =
        tokio::time::timeout(BEFORE_IDLE, futures_util::future::select_all(closings));
    assert!(first_closed.await.unwrap().0.is_err());
    // Strangers hold every place again when the claim is made.
    squatters.push(rig.greet(Party::Anyone, None).await);
    rig.assert_paid(PRICE).await;
}

#[tokio::test]
async fn a_fleet_that_listens_everywhere_keeps_its_private_ports_on_their_own_hosts() {
    let mut plan = Plan::local(1, 1).unwrap();
    plan.add_local_private_ports().unwrap();
    plan.listen = Some([0, 0, 0, 0].into());
    let folder = tempfile::tempdir().unwrap();
    let layout = plan.write(folder.path()).await.unwrap();
    for &node in &layout.nodes {
        let config = fs::read_to_string(layout.folder_of(node).join("node.toml")).unwrap();
        let public = if node.group.kind() == "validator" { "proofs_listen" } else { "listen" };
        let table: toml::Table = config.parse().unwrap();
        assert!(table[public].as_str().unwrap().starts_with("0.0.0.0:"), "{config}");
        assert_eq!(config.matches("0.0.0.0").count(), 1, "{config}");
    }
}

#[tokio::test]
async fn a_relay_uses_the_private_port_of_a_hub_and_a_provider_may_not() {
    let mut plan = Plan::local(1, 1).unwrap();
    plan.add_local_relays(1).unwrap();
    plan.add_local_private_ports().unwrap();
    let private = plan.hubs[0].replicas[0].private.clone().unwrap();
    let rig = Rig::start_with(plan, Launch::new(PROGRAM)).await;
    let layout = rig.fleet.layout();

    let stream = Tls::default().dial(&private, layout.hubs[0].0, Some(&rig.providers[0])).await;
    let hello = Request::Hello(rig.hello(Party::Provider(ProviderId(0))));
    let reply: Reply = Raw::new(stream.unwrap()).call(&hello).await;
    assert!(matches!(reply, Reply::Goodbye(Goodbye::Malformed(_))), "{reply:?}");

    // The hub comes back with its public port somewhere else, so only the private one is left.
    let payer = rig.payer(0).await;
    let voucher = payer.pay(ProviderId(0), PRICE).await.unwrap();
    let replica = rig.fleet.members(HUB).next().unwrap();
    replica.stop().await.unwrap();
    let mut config = config_of(replica);
    config["listen"] = "127.0.0.1:0".into();
    fs::write(&replica.config, config.to_string()).unwrap();
    replica.start().unwrap();
    let provider = rig.provider(0).with_patience(EVER);
    let outcome = provider.accept(voucher, Some(PRICE)).await;
    assert!(matches!(outcome, meterline_client::Outcome::Paid(_)), "{outcome:?}");
}

#[tokio::test]
async fn keys_are_private_and_never_logged() {
    let mut launch = Launch::new("env");
    launch.leading_args = vec!["RUST_LOG=trace".into(), PROGRAM.into()];
    let rig = Rig::start_with(Plan::local(1, 3).unwrap(), launch).await;
    buy(&rig.payer(0).await, &rig.provider(0)).await;
    let mut written = String::new();
    let mut keys = Vec::new();
    for node in rig.fleet.nodes() {
        node.stop().await.unwrap();
        written += &String::from_utf8_lossy(&fs::read(&node.log).unwrap());
        written += &fs::read_to_string(&node.config).unwrap();
        for name in [&format!("{}.key", node.id.group.kind()), "replica.key"] {
            let file = node.folder.join(name);
            if node.id.group == Group::Validators && name == "replica.key" {
                continue;
            }
            assert_eq!(fs::metadata(&file).unwrap().permissions().mode() & 0o777, 0o600);
            keys.push(keyfile::read(&file).unwrap());
        }
    }
    assert!(written.contains("DEBUG"), "the logs are at their most talkative");
    for seed in keys.iter().map(|key| &key.expose_seed()[..16]) {
        let listed = format!("{seed:?}");
        for form in [&hex::encode(seed), &hex::encode_upper(seed), listed.trim_matches(['[', ']'])]
        {
            assert!(!written.contains(form));
        }
    }
}
