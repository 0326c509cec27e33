//! Whatever an RPC node does costs time and no money.

mod fees;
mod host;
mod pace;
mod pruned;
mod quorum;
mod samples;
mod solana;
mod wallet;
mod world;

use std::{fs, time::Duration};

use futures_util::future::join_all;
use meterline_ledger_client::{Error, Ledger};
use meterline_mirror::solana::{self as client, Http, Rpc};
use meterline_protocol::{
    Amount, Epoch, Height, HubId, ProviderId, encode,
    ledger::{Action, ClaimRow, Failure, Rejection},
    relay::RelayInfo,
};
use meterline_solana_layout::Report;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    join,
    net::TcpListener,
    time::timeout,
};

use crate::{
    solana::{Faults, Node},
    world::{FREE_ACCOUNTS, World, key, pass, wallet},
};

const FEE: u64 = 1000;
const FUNDS: u64 = 1_000_000;

/// Keys 1 and 2 have `FUNDS` each, in a final block.
async fn funded() -> World {
    let world = World::new();
    world.fund(&key(1), FUNDS);
    world.fund(&key(2), FUNDS);
    pass(10).await;
    world
}

fn pay(to: u8, amount: u64) -> Action {
    Action::Transfer { to: key(to).public(), amount: Amount(amount) }
}

async fn within<T>(seconds: u64, work: impl Future<Output = T>) -> Option<T> {
    timeout(Duration::from_secs(seconds), work).await.ok()
}

#[tokio::test(start_paused = true)]
async fn each_action_is_executed_once_through_bad_nodes_forks_and_killed_mirrors() {
    const PAYMENTS: u64 = 90;
    let (mut forked, mut repeated) = (0, 0);
    for seed in 0..6 {
        let world = funded().await;
        let ignores_finality = seed % 2 == 0;
        let faults = Faults { chance: 0.1, ignores_finality, ..Faults::default() };
        let nodes = [0, 100].map(|first| Node::new(&world.solana, first + seed, faults.clone()));
        let mut mirrors = vec![world.start(0, &nodes), world.start(1, &nodes)];
        let ledger = world.client(&[0, 1]);
        let payments = join_all((1..=PAYMENTS).map(async |amount| {
            pass(amount / 6 * 5).await;
            let executed = ledger.submit(&key(1), pay(2, amount)).await.unwrap();
            assert!(executed.outcome.is_ok() && executed.height <= world.final_height());
        }));
        let blows = async {
            for (turn, mirror) in [0, 1, 0, 1, 0, 1].into_iter().enumerate() {
                pass(13).await;
                mirrors.remove(0).kill().await;
                if turn % 3 == 2 {
                    fs::remove_dir_all(world.folder(mirror)).unwrap();
                }
                mirrors.push(world.start(mirror, &nodes));
                forked += if ignores_finality { 0 } else { world.solana.fork() };
            }
        };
        within(1000, async { join!(payments, blows) }).await.expect("the payments end");

        // Every delayed copy lands by now, or never.
        pass(60).await;
        let (sum, fees) = (PAYMENTS * (PAYMENTS + 1) / 2, PAYMENTS * FEE);
        for (key, expected) in [(key(1), FUNDS - sum - fees), (key(2), FUNDS + sum)] {
            assert_eq!(world.balance(&key), expected, "seed {seed}");
            for mirror in [0, 1] {
                let shown = within(100, world.client(&[mirror]).balance(key.public())).await;
                assert_eq!(shown, Some(Ok(Amount(expected))), "seed {seed}");
            }
        }
        assert_eq!(world.balance(&wallet(0)) + world.balance(&wallet(1)), fees);
        repeated += world.solana.log.lock().iter().filter(|it| it.0.failure.is_some()).count();
        join_all(mirrors.into_iter().map(|mirror| mirror.kill())).await;
    }
    assert!(forked > 0 && repeated > 0, "the faults must have struck");
}

#[tokio::test(start_paused = true)]
async fn a_block_is_not_shown_while_the_node_hides_a_part_of_it() {
    for hidden in 0..3 {
        let world = funded().await;
        let nodes = [world.node()];
        let (_mirror, ledger) = (world.start(0, &nodes), world.client(&[0]));
        let fundings = [1, 10, 100].map(|amount| world.fund(&key(3), amount));
        nodes[0].faults.lock().hidden.insert(fundings[hidden].0);
        let head = world.solana.state_at(u64::MAX).head;
        let block = head.height_at(head.last_slot);
        assert_eq!(within(60, ledger.reach(block)).await, None);
        assert!(!world.serves(0).await);

        nodes[0].faults.lock().hidden.clear();
        within(5, ledger.reach(block)).await.unwrap().unwrap();
        assert_eq!(ledger.balance(key(3).public()).await, Ok(Amount(111)));
    }
}

#[tokio::test(start_paused = true)]
async fn what_a_fork_loses_is_never_shown() {
    for ignores_finality in [false, true] {
        let world = funded().await;
        let node = Node::new(&world.solana, 0, Faults { ignores_finality, ..Faults::default() });
        let (_mirror, ledger) = (world.start(0, &[node]), world.client(&[0]));
        world.fund(&key(3), 7);
        pass(6).await;
        assert_eq!(world.solana.fork(), 1);
        world.fund(&key(3), 20);
        pass(10).await;
        assert_eq!(within(5, ledger.balance(key(3).public())).await, Some(Ok(Amount(20))));
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_stuck_or_hides_or_drops_is_left_for_the_next() {
    let world = funded().await;
    let hidden = [world.solana.log.lock()[1].0.signature.0].into();
    let faults = [
        Faults { stuck_at: Some(world.solana.finalized()), ..Faults::default() },
        Faults { hidden, ..Faults::default() },
        Faults { drops_sends: true, ..Faults::default() },
        Faults { chance: 1.0, ..Faults::default() },
    ];
    for (mirror, faults) in (0..).zip(faults) {
        let _mirror = world.start(mirror, &[Node::new(&world.solana, 0, faults), world.node()]);
        within(20, world.client(&[mirror]).execute(&key(1), pay(2, 1))).await.unwrap().unwrap();
    }
    assert_eq!(world.balance(&key(2)), FUNDS + 4);
}

#[tokio::test(start_paused = true)]
async fn a_mirror_does_not_serve_from_a_node_that_is_stuck_in_the_past() {
    let world = funded().await;
    let node = Node::new(&world.solana, 0, Faults { stuck_at: Some(50), ..Faults::default() });
    let _mirror = world.start(0, &[node]);
    assert_eq!(within(60, world.client(&[0]).balance(key(1).public())).await, None);
}

#[tokio::test(start_paused = true)]
async fn a_mirror_does_not_serve_from_a_node_that_lags_behind_another() {
    let world = funded().await;
    let lagging = Node::new(&world.solana, 0, Faults { lag: 60, ..Faults::default() });
    let _mirror = world.start(0, &[lagging, world.node()]);
    let balance = within(5, world.client(&[0]).balance(key(1).public())).await;
    assert_eq!(balance, Some(Ok(Amount(FUNDS))));
}

#[tokio::test(start_paused = true)]
async fn a_mirror_that_cannot_carry_sends_its_clients_to_another() {
    let world = funded().await;
    let drops = Node::new(&world.solana, 0, Faults { drops_sends: true, ..Faults::default() });
    let (_first, ledger) = (world.start(0, &[drops]), world.client(&[0, 1]));
    ledger.reach(Height(0)).await.unwrap();
    let _second = world.start(1, &[world.node()]);
    within(70, ledger.execute(&key(1), pay(2, 1))).await.unwrap().unwrap();
    assert_eq!((world.balance(&key(2)), world.balance(&wallet(1))), (FUNDS + 1, FEE));
}

#[tokio::test(start_paused = true)]
async fn a_transaction_outlasts_its_blockhashes_and_expires_only_in_a_final_block() {
    let world = funded().await;
    let nodes = [world.node()];
    let (_mirror, ledger, payer) = (world.start(0, &nodes), world.client(&[0]), key(1));
    let drop_sends = |drops| nodes[0].faults.lock().drops_sends = drops;
    drop_sends(true);
    let transaction = ledger.sign(&payer, pay(2, 1)).await.unwrap();
    let heal = async {
        pass(100).await;
        drop_sends(false);
    };
    join!(within(115, ledger.send(&transaction)), heal).0.unwrap().unwrap();

    drop_sends(true);
    let transaction = ledger.sign(&payer, pay(2, 10)).await.unwrap();
    assert_eq!(within(320, ledger.send(&transaction)).await, Some(Err(Rejection::Expired.into())));
    assert!(world.final_height() >= transaction.body.expires);
    assert_eq!(world.balance(&key(2)), FUNDS + 1);
    pass(70).await;
    drop_sends(false);
    assert_eq!(world.solana.state_at(u64::MAX).marks.len(), 1);
    pass(70).await;
    assert_eq!(world.solana.state_at(u64::MAX).marks, [], "the rent is taken back");
}

#[tokio::test(start_paused = true)]
async fn a_transaction_that_was_sent_is_not_rejected_when_its_fee_runs_out() {
    let world = funded().await;
    let slow = [Node::new(&world.solana, 0, Faults { drops_sends: true, ..Faults::default() })];
    let _mirrors = (world.start(0, &slow), world.start(1, &[world.node()]));
    let (ledger, payer) = (world.client(&[0]), key(1));
    let meanwhile = async {
        world.client(&[1]).execute(&payer, pay(2, FUNDS - FEE)).await.unwrap();
        pass(30).await;
        world.fund(&payer, FEE + 5);
        slow[0].faults.lock().drops_sends = false;
    };
    join!(within(100, ledger.execute(&payer, pay(2, 5))), meanwhile).0.unwrap().unwrap();
    assert_eq!(world.balance(&key(2)), 2 * FUNDS - FEE + 5);
}

#[tokio::test(start_paused = true)]
async fn a_mirror_stops_when_its_replay_differs() {
    let changes: [fn(&mut Report); 2] =
        [|it| it.outcome = Some(Err(Failure::ZeroAmount)), |it| it.height.0 += 1];
    for change in changes {
        let world = funded().await;
        let (mirror, ledger) = (world.start(0, &[world.node()]), world.client(&[0]));
        let transaction = ledger.sign(&key(1), pay(2, 1)).await.unwrap();
        assert_eq!(within(3, ledger.send(&transaction)).await, None);
        {
            let mut log = world.solana.log.lock();
            let (_, data) = log[2].0.returned.as_mut().unwrap();
            let mut report = borsh::from_slice(data).unwrap();
            change(&mut report);
            *data = encode(&report);
        }
        assert_eq!(within(30, ledger.send(&transaction)).await, None);
        let Err(error) = within(1, mirror.0).await.unwrap().unwrap();
        assert!(matches!(error, meterline_mirror::Error::Diverged(at) if at.sequence == 3));
    }
}

#[tokio::test(start_paused = true)]
async fn a_restart_reads_all_history_only_if_its_checkpoint_is_damaged() {
    let world = funded().await;
    let mirror = world.start(0, &[world.node()]);
    pass(15).await;
    mirror.kill().await;
    let file = world.folder(0).join("checkpoint");
    let whole = fs::read(&file).unwrap();
    world.fund(&key(1), 1);
    pass(10).await;
    let balance = async || within(9, world.client(&[0]).balance(key(1).public())).await;

    let mut flipped = whole.clone();
    flipped[whole.windows(8).position(|bytes| bytes == FUNDS.to_le_bytes()).unwrap()] ^= 1;
    for (bytes, is_whole) in
        [(&whole[..], true), (&flipped, false), (&whole[..whole.len() - 36], false)]
    {
        fs::write(&file, bytes).unwrap();
        let pruned_to = world.solana.log.lock()[2].0.slot;
        let nodes = [Node::new(&world.solana, 0, Faults { pruned_to, ..Faults::default() })];
        let mirror = world.start(0, &nodes);
        assert_eq!(balance().await, is_whole.then_some(Ok(Amount(FUNDS + 1))));
        nodes[0].faults.lock().pruned_to = 0;
        assert_eq!(balance().await, Some(Ok(Amount(FUNDS + 1))));
        mirror.kill().await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_wallet_pays_for_nothing_hopeless_and_for_few_free_accounts() {
    let world = funded().await;
    world.fund(&key(3), 2 * FEE);
    pass(10).await;
    let (_mirror, ledger) = (world.start(0, &[world.node()]), world.client(&[0]));
    let relays = (0..70).map(|seed| RelayInfo { key: key(seed).public(), address: "a:1".into() });
    let wide = Action::SetHubRelays { hub: HubId(0), relays: relays.collect() };
    assert_eq!(ledger.execute(&key(1), wide).await, Err(Rejection::TooLarge.into()));
    let row = |hub| ClaimRow { hub: HubId(hub), epoch: Epoch(1), proof: Default::default() };
    let claim = Action::Claim { provider: ProviderId(0), rows: (0..5).map(row).collect() };
    assert_eq!(ledger.execute(&key(1), claim).await, Err(Rejection::TooLarge.into()));

    let attempts =
        join_all((0..10).map(async |_| ledger.submit(&key(3), pay(2, FUNDS)).await)).await;
    let is_unpaid = |it: &&_| matches!(it, Err(Error::Rejected(Rejection::CannotPayFee { .. })));
    assert_eq!(attempts.iter().filter(is_unpaid).count(), 8);
    assert!(world.solana.log.lock().iter().all(|(landed, _)| landed.failure.is_none()));

    // This leaves the sender too little to pay for an account.
    ledger.execute(&key(1), pay(2, FUNDS - 100 * FEE)).await.unwrap();
    let gifts = (10..20).map(async |to| within(30, ledger.execute(&key(1), pay(to, 1))).await);
    assert_eq!(join_all(gifts).await.iter().flatten().count(), FREE_ACCOUNTS as usize);
    within(15, ledger.execute(&key(1), pay(2, 1))).await.unwrap().unwrap();
    ledger.reach(Height(world.final_height().0 + 1800 / u64::from(FREE_ACCOUNTS))).await.unwrap();
    within(15, ledger.execute(&key(1), pay(20, 1))).await.unwrap().unwrap();
}

#[tokio::test]
async fn only_a_private_network_on_this_machine_is_used() {
    for url in ["http://192.0.2.1:8899", "http://127.0.0.1.invalid", "https://localhost", "8899"] {
        assert!(matches!(Http::local(url), Err(client::Error::NotLocal(_))), "{url}");
    }
    let tunnel = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let rpc = Http::local(&format!("http://{}", tunnel.local_addr().unwrap())).unwrap();
    tokio::spawn(async move {
        let (mut stream, _) = tunnel.accept().await.unwrap();
        while stream.read_u8().await.unwrap() != b'}' {}
        let body = r#"{"result":"5eykt4UsFv8P8NJdTREpY1vzqKqZKvdpKuc147dw2N9d"}"#;
        let answer = format!("HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n{body}", body.len());
        stream.write_all(answer.as_bytes()).await.unwrap();
    });
    let sent = rpc.send(&[0]).await;
    assert!(matches!(sent, Err(client::Error::NotLocal(why)) if why.contains("mainnet")));
}

#[tokio::test(start_paused = true)]
async fn a_confirmation_that_never_becomes_final_is_not_waited_for() {
    let world = funded().await;
    let node = Node::new(&world.solana, 0, Faults { confirms_all: true, ..Faults::default() });
    let _mirror = world.start(0, &[node]);
    within(70, world.client(&[0]).execute(&key(1), pay(2, 1))).await.unwrap().unwrap();
    pass(100).await;
    assert_eq!(world.balance(&key(2)), FUNDS + 1);
}

#[tokio::test(start_paused = true)]
async fn a_mirror_names_its_program() {
    let world = funded().await;
    let _mirror = world.start(0, &[world.node()]);
    assert_eq!(world.client(&[0]).program().await, Ok(Some(solana::PROGRAM.0)));
}

#[test]
fn a_node_at_localhost_is_reached_without_a_new_thread() {
    // No thread of this runtime's own can be started.
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .thread_stack_size(1 << 60)
        .build();
    runtime.unwrap().block_on(async {
        let server = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://localhost:{}", server.local_addr().unwrap().port());
        let node = Http::local(&url).unwrap();
        tokio::select! {
            biased;
            accepted = server.accept() => drop(accepted.unwrap()),
            answer = node.genesis() => panic!("it never connected: {answer:?}"),
        }
    });
}
