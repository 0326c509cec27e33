//! A hub's whole life, and a provider's keys, through the program's commands (S1, S6, S9).

use std::fs;

use meterline_client::{Outcome, Reason};
use meterline_cluster::{Group, Launch, Plan};
use meterline_host::keyfile;
use meterline_keeper::statement::of_payer;
use meterline_protocol::{
    Amount, HubId, Refusal,
    ledger::{Action, Terms},
};
use serde_json::json;

use crate::{
    claiming::Terminal,
    rig::{DEPOSIT, HUB, PRICE, PROGRAM, Rig, account, buy},
};

/// The options that make a command act on hub 0 as its owner.
pub fn as_owner(rig: &Rig) -> String {
    format!("--hub 0 --key {}", rig.fleet.layout().owner_key_file(HubId(0)).display())
}

#[tokio::test]
async fn a_hub_is_retired_and_its_payers_move_before_or_after_the_freeze() {
    let mut plan = Plan::local(2, 1).unwrap();
    plan.terms = Terms { lease_s: 20, backlog: 1, presentation: 11, ..plan.terms };
    let rig = Rig::start_with(plan, Launch::new(PROGRAM)).await;
    let terminal = Terminal::at(&rig);
    keyfile::write(&terminal.path().join("laggard"), &rig.payers[1]).unwrap();
    let owner = as_owner(&rig);
    let provider = rig.provider(0);
    let laggard = rig.payer(1).await;
    buy(&rig.payer(0).await, &provider).await;

    assert!(terminal.run("move --key agent", 1).await.contains("no successor"));
    assert!(terminal.run("hub close --hub 0 --key agent", 1).await.contains("owner key"));
    assert!(terminal.run("hub freeze --hub 0 --key agent", 1).await.contains("not silent"));
    terminal.run(&format!("hub close --successor 1 {owner}"), 0).await;
    assert!(terminal.run("deposit 5 --key agent", 1).await.contains("move to hub 1"));
    assert!(terminal.run("status", 0).await.contains("hub 0 (closed: move to hub 1)"));
    let moved = terminal.json("move --key agent").await;
    assert_eq!((&moved["account"], &moved["deposited"]), (&json!("1/0"), &json!(DEPOSIT - PRICE)));
    let voucher = serde_json::from_value(terminal.json("pay 7 --to 1 --key agent").await).unwrap();
    assert!(matches!(rig.provider(1).accept(voucher, None).await, Outcome::Paid(_)));

    buy(&laggard, &provider).await;
    terminal.run(&format!("hub drain {owner}"), 0).await;
    let voucher = laggard.pay(provider.id(), PRICE).await.unwrap();
    let retired = Reason::Hub(Refusal::Retired { successor: Some(HubId(1)) });
    assert_eq!(provider.accept(voucher, Some(PRICE)).await, Outcome::Refused(retired));
    assert_eq!(terminal.json(&format!("hub freeze {owner}")).await["freeze"]["cause"], "owner");
    rig.fleet.members(HUB).for_each(|node| node.kill());

    let moved = terminal.json("move --key laggard").await;
    assert_eq!((&moved["account"], &moved["deposited"]), (&json!("1/1"), &json!(DEPOSIT - PRICE)));
    let paid = terminal.json(&format!("hub wind-up {owner}")).await;
    assert_eq!(paid, json!({ "hub": 0, "claimed": 20, "refunded": 0, "pool": 0 }));
    assert_eq!(rig.fleet.ledger().balance(rig.payees[0].public()).await, Ok(Amount(20)));
    let status = terminal.json("status").await;
    assert!(status["hubs"][0]["validator_status"].is_array(), "providers still need them");

    let statement = terminal.run("statement --csv --key shop", 0).await;
    assert!(statement.contains("\nprovider,0,,0,20,0,20\n"), "{statement}");
    // Statements need no validator for a hub that has paid out. They still do for its successor.
    rig.fleet.members(Group::Validators).for_each(|node| node.kill());
    let statement = terminal.run("statement --csv --key shop", 1).await;
    assert!(statement.contains("\nprovider,0,,0,20,0,20\n"), "{statement}");
    assert!(!statement.contains("hub 0"), "{statement}");
    let old = rig.client().account(account(1)).await.unwrap();
    let spent = of_payer(rig.client(), &old, rig.payers[1].clone()).await.unwrap();
    assert_eq!((spent.paid, spent.trouble), (DEPOSIT - PRICE, None));
}

#[tokio::test]
async fn a_payer_exits_a_dead_hub_exactly_once_and_deposits_at_another() {
    let mut plan = Plan::local(2, 1).unwrap();
    plan.terms = Terms { lease_s: 20, silence: 14, backlog: 2, presentation: 12, ..plan.terms };
    let rig = Rig::start_with(plan, Launch::new(PROGRAM)).await;
    let terminal = Terminal::at(&rig);
    terminal.accept(&rig, 7).await;
    rig.client().settled(HubId(0)).await.unwrap();
    let header = "role,hub,deposited,receipted,sealed,claimable,paid";
    let statement = terminal.run("statement --csv --key agent", 0).await;
    assert_eq!(statement, format!("{header}\npayer,0,{},7,7,0,0\n", DEPOSIT.0));
    assert!(terminal.run("exit --key agent", 1).await.contains("is posting roots"));

    rig.fleet.members(HUB).for_each(|node| node.kill());
    let rest = DEPOSIT - Amount(7);
    for refunded in [rest, Amount::ZERO] {
        assert_eq!(terminal.json("exit --key agent").await["payer"]["refunded"], json!(refunded));
    }
    let statement = terminal.run("statement --csv --key agent", 0).await;
    assert_eq!(statement, format!("{header}\npayer,0,{},,7,,{}\n", DEPOSIT.0, rest.0));

    assert!(terminal.run("deposit 5 --key agent", 1).await.contains("frozen"));
    assert_eq!(terminal.json("deposit 5 --hub 1 --key agent").await["available"], 5);
}

#[tokio::test]
async fn running_clients_follow_a_hub_to_new_addresses() {
    let rig = Rig::start(1).await;
    let payer = rig.payer(0).await;
    let provider = rig.provider(0);
    buy(&payer, &provider).await;

    let old = rig.door(HUB).0;
    let new = Plan::local(1, 1).unwrap().hubs[0].addresses().remove(0);
    let node = rig.fleet.members(HUB).next().unwrap();
    for line in [
        format!("hub set-addresses {new} nonsense {}", as_owner(&rig)),
        format!("validator register --hubs x --proofs {new} --key agent"),
    ] {
        assert!(Terminal::at(&rig).run(&line, 2).await.contains("host:port"), "{line}");
    }
    Terminal::at(&rig).run(&format!("hub set-addresses {new} {}", as_owner(&rig)), 0).await;
    node.stop().await.unwrap();
    fs::write(&node.config, fs::read_to_string(&node.config).unwrap().replace(old, &new)).unwrap();
    node.start().unwrap();

    buy(&payer, &provider).await;
    assert_eq!(payer.balance().await.unwrap().spent, PRICE + PRICE);
    rig.assert_paid(PRICE + PRICE).await;
}

#[tokio::test]
async fn a_payee_replaces_a_stolen_hot_key_and_loses_no_earnings() {
    let rig = Rig::start(1).await;
    let terminal = Terminal::at(&rig);
    buy(&rig.payer(0).await, &rig.provider(0)).await;
    keyfile::write(&terminal.path().join("payee"), &rig.payees[0]).unwrap();
    let new = terminal.json("keys new fresh").await["public"].as_str().unwrap().parse().unwrap();
    let replace = "replace-key --provider 0 --new-key fresh";
    assert!(terminal.run(&format!("{replace} --key shop"), 1).await.contains("payee key"));

    let terms = rig.client().terms().await.unwrap();
    let amount = terms.fee + terms.registration_fee;
    for to in [rig.payees[0].public(), new] {
        rig.fleet.ledger().execute(&rig.payers[1], Action::Transfer { to, amount }).await.unwrap();
    }
    terminal.run(&format!("{replace} --key payee"), 0).await;
    rig.client().settled(HubId(0)).await.unwrap();

    let voucher = terminal.json("pay 10 --to 0 --key agent").await;
    let stale =
        rig.provider(0).accept(serde_json::from_value(voucher.clone()).unwrap(), None).await;
    assert!(format!("{stale:?}").contains("WrongKey"), "{stale:?}");
    assert_eq!(
        terminal.json(&format!("accept {voucher} --request job --key fresh")).await["outcome"],
        "paid"
    );
    assert_eq!(terminal.json("claim --wait --key fresh").await["paid"], 20);
    assert_eq!(terminal.json("proof 0/0 --key fresh").await["total"], 20);
    assert_eq!(rig.fleet.ledger().balance(rig.payees[0].public()).await, Ok(Amount(20)));
}
