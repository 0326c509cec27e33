//! Validators that fail, are wiped, are replaced, or survive only as a copy of a store (S1, S2, S4).

use std::{fs, process::Command, sync::Arc, time::Duration};

use meterline_client::{
    Client, Network, Outcome, Provider,
    ledger::{Ledger, ProofSource, Remote},
};
use meterline_cluster::{Group, Launch, Node, NodeId, Plan};
use meterline_host::{Os, Tls, keyfile};
use meterline_protocol::{
    Amount, Epoch, Height, HubId,
    ledger::{Action, Terms, ValidatorInfo},
};
use tokio::time::{sleep, timeout};

use crate::{
    claiming::Terminal,
    hub_life::as_owner,
    rig::{DEPOSIT, EVER, HUB, PRICE, PROGRAM, Rig, account, buy, config_of},
};

const ID: HubId = HubId(0);

fn validators(rig: &Rig) -> Vec<&Node> {
    rig.fleet.members(Group::Validators).collect()
}

async fn pass_blocks(rig: &Rig, blocks: u64) {
    let now = rig.fleet.ledger().reach(Height(0)).await.unwrap();
    rig.fleet.ledger().reach(Height(now.0 + blocks)).await.unwrap();
}

async fn await_leaves(rig: &Rig, validator: &ValidatorInfo, epoch: Epoch) {
    let holds = async {
        while !rig.client().validator_status(validator, ID).await.is_ok_and(|it| it.held >= epoch) {
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(EVER, holds).await.expect("the validator refills itself");
}

#[tokio::test]
async fn without_a_quorum_roots_wait_and_receipts_go_on_under_the_same_leader() {
    let rig = Rig::start(3).await;
    let payer = rig.payer(0).await;
    let provider = rig.provider(0);
    let validators = validators(&rig);
    validators[0].kill();
    buy(&payer, &provider).await;
    rig.assert_paid(PRICE).await;

    validators[1].pause().unwrap();
    let leader = rig.fleet.leader(HUB).await.unwrap().id;
    let epoch = buy(&payer, &provider).await.statement.epoch;
    pass_blocks(&rig, 8).await;
    assert_eq!(rig.fleet.ledger().root(ID, epoch).await, Ok(None));
    let total = buy(&payer, &provider).await.statement.total;
    assert_eq!(rig.fleet.leader(HUB).await.unwrap().id, leader);

    validators[0].start().unwrap();
    rig.assert_paid(total).await;
}

#[tokio::test]
async fn a_frozen_hubs_leaves_outlive_every_validators_disk_and_a_copy_is_enough_for_an_exit() {
    let mut plan = Plan::local(1, 1).unwrap();
    plan.terms = Terms { lease_s: 20, backlog: 1, presentation: 20, ..plan.terms };
    let rig = Rig::start_with(plan, Launch::new(PROGRAM)).await;
    let terminal = Terminal::at(&rig);
    let provider = rig.provider(0);
    buy(&rig.payer(0).await, &provider).await;
    rig.client().settled(ID).await.unwrap();

    // With no ledger to post to, the hub seals once more at most, and that root dies with it.
    rig.fleet.members(Group::Ledger).for_each(|node| node.pause().unwrap());
    sleep(Duration::from_secs(1)).await;
    let voucher = rig.sign(account(0), 0, 25);
    let Outcome::Paid(receipt) = provider.accept(voucher, None).await else { panic!() };
    rig.fleet.members(HUB).for_each(Node::kill);
    rig.fleet.members(Group::Ledger).for_each(|node| node.resume().unwrap());
    terminal.run(&format!("hub freeze {}", as_owner(&rig)), 0).await;

    let epoch = rig.client().hub(ID).await.unwrap().newest_epoch();
    for (node, info) in validators(&rig).into_iter().zip(&rig.fleet.layout().validators) {
        node.kill();
        fs::remove_dir_all(&node.data).unwrap();
        node.start().unwrap();
        await_leaves(&rig, info, epoch).await;
    }

    let validators = validators(&rig);
    validators.iter().for_each(|node| node.kill());
    let copy = terminal.path().join("data");
    assert!(
        Command::new("cp").arg("-r").arg(&validators[2].data).arg(copy).status().unwrap().success()
    );
    let address = Plan::local(0, 1).unwrap().validators.remove(0).proofs;
    let mut config = config_of(validators[2]);
    config.extend(toml::toml! {
        key_file = "agent"
        read_only = true
        proofs_listen = (address.as_str())
        network = (toml::Table::try_from(rig.fleet.network()).unwrap())
    });
    fs::write(terminal.path().join("copy.toml"), config.to_string()).unwrap();
    let _server = terminal.start("validator run copy.toml");

    let proof_sources = vec![ProofSource { key: rig.payers[0].public(), address }];
    let client = Client::connect(&Network { proof_sources, ..rig.fleet.network().clone() });
    let provider = Provider::new(&client, provider.id(), rig.providers[0].clone());
    let exit = provider.exit(ID, &[(voucher, receipt)], &[]).await.unwrap();
    assert_eq!([exit.claimed, exit.presented, exit.unpaid], [10, 15, 0].map(Amount));
    assert_eq!(client.refund(&rig.payers[0], account(0)).await, Ok(DEPOSIT - Amount(25)));
}

#[tokio::test]
async fn a_lost_validator_is_replaced_while_the_hub_serves() {
    replace_a_validator(false).await;
}

#[tokio::test]
async fn a_replaced_validators_open_connection_to_the_ledger_ends() {
    replace_a_validator(true).await;
}

async fn replace_a_validator(stays_connected: bool) {
    let mut plan = Plan::local(1, 1).unwrap();
    plan.terms = Terms { lease_s: 20, silence: 10, ..plan.terms };
    let mut changed = plan.clone();
    changed.validators[0] = Plan::local(0, 1).unwrap().validators.remove(0);
    let rig = Rig::start_with(plan, Launch::new(PROGRAM)).await;
    let terminal = Terminal::at(&rig);
    let payer = rig.payer(0).await;
    let provider = rig.provider(0);
    buy(&payer, &provider).await;
    let validators = validators(&rig);
    validators[0].kill();
    let connection = stays_connected.then(|| connect_as(validators[0]));
    if let Some(ledger) = &connection {
        ledger.hubs().await.unwrap();
    }

    let key = keyfile::generate();
    let node = NodeId { group: Group::Validators, replica: 0 };
    changed.write_validator(node, Some(&key), rig.fleet.network(), terminal.path()).unwrap();
    let _newcomer = terminal.start("validator run validator-0/node.toml");
    let new = changed.validators[0].info(key.public());
    let funding = Action::Transfer { to: new.key, amount: DEPOSIT };
    rig.fleet.ledger().execute(&rig.payers[1], funding).await.unwrap();
    let addresses = format!("--hubs {} --proofs {}", new.address, new.proof_address);
    terminal
        .run(&format!("validator register {addresses} --key validator-0/validator.key"), 0)
        .await;

    let old = rig.fleet.layout().validators[0].key;
    let proposal = terminal
        .json(&format!("hub propose-replacement --hub 0 --old {old} --new {}", new.key))
        .await;
    let owner_key = rig.fleet.layout().owner_key_file(ID);
    let mut replace = format!("hub replace-validator --key {} {proposal}", owner_key.display());
    for (approvals, validator) in validators[1..].iter().enumerate() {
        if approvals == 2 {
            assert!(terminal.run(&replace, 1).await.contains("and 3 must"));
        }
        let key = validator.folder.join("validator.key");
        let approve = format!("validator approve {proposal} --key {}", key.display());
        replace += &format!(" {}", terminal.json(&approve).await);
    }
    terminal.run(&replace, 0).await;
    assert!(terminal.run("status", 0).await.contains("incoming"));

    let replaced = async {
        while rig.client().hub(ID).await.unwrap().validators[0] != new {
            buy(&payer, &provider).await;
            pass_blocks(&rig, 1).await;
        }
    };
    timeout(EVER, replaced).await.expect("a root completes the replacement");
    // Now no quorum can do without the newcomer.
    validators[1].kill();
    rig.assert_paid(buy(&payer, &provider).await.statement.total).await;
    if let Some(ledger) = connection {
        assert!(ledger.hubs().await.is_err(), "the admitted port still answers the old key");
    }
}

fn connect_as(validator: &Node) -> Remote {
    let network = config_of(validator)["network"].clone().try_into().unwrap();
    let key = keyfile::read(&validator.folder.join("validator.key")).unwrap();
    Remote::connect_admitted(Arc::new(Tls::default()), Arc::new(Os), &network, &key, EVER)
}
