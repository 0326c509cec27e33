//! An operator changes the replicas of a hub and of the ledger, by the steps in the documents.

use std::{cell::Cell, fs, path::Path};

use meterline_cluster::Plan;
use meterline_protocol::{Amount, HubId};
use serde_json::{Value, json};

use crate::{
    program::{Running, meterline, said},
    relays::rig_with_relays,
    rig::{HUB, PRICE, Rig, buy, eventually},
};

/// The exit code and the output of a command that is run in the fleet's folder.
async fn run(rig: &Rig, line: &str) -> (i32, Value) {
    let mut command = meterline(folder(rig), &format!("{line} --json --network network.toml"));
    let output = tokio::task::spawn_blocking(move || command.output()).await.unwrap().unwrap();
    let json =
        serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{}", said(&output)));
    (output.status.code().unwrap(), json)
}

async fn until_done(rig: &Rig, line: &str) -> Value {
    let mut last = (0, Value::Null);
    eventually(line, async || {
        last = run(rig, line).await;
        println!("{line}: {last:?}");
        last.0 == 0
    })
    .await;
    last.1
}

fn folder(rig: &Rig) -> &Path {
    rig.fleet.nodes()[0].folder.parent().unwrap()
}

/// Returns the new voter's process, and its address for clients.
async fn add_voter(rig: &Rig, id: u8) -> (Running, String) {
    let (old, new) = (folder(rig).join("hub0-0"), folder(rig).join(format!("hub0-{id}")));
    fs::create_dir_all(new.join("data")).unwrap();
    fs::copy(old.join("hub.key"), new.join("hub.key")).unwrap();
    let key = until_done(rig, &format!("keys new hub0-{id}/replica.key")).await;
    let site = Plan::local(1, 1).unwrap().hubs.remove(0).replicas.remove(0);
    let add = format!("hub member add {} {}", site.peers, key["public"].as_str().unwrap());
    let added = until_done(rig, &format!("{add} --node hub0-0/node.toml")).await;
    assert_eq!(added["id"], id);

    let mut config: toml::Table =
        fs::read_to_string(old.join("node.toml")).unwrap().parse().unwrap();
    config.extend(added["replica_table"].as_str().unwrap().parse::<toml::Table>().unwrap());
    config["listen"] = site.clients.as_str().into();
    config.remove("private_listen");
    fs::write(new.join("node.toml"), config.to_string()).unwrap();
    let mut command = meterline(&new, "hub run node.toml");
    let process =
        Running(command.stderr(fs::File::create(new.join("log")).unwrap()).spawn().unwrap());
    until_done(rig, &format!("hub member promote {id} --node hub0-0/node.toml")).await;
    (process, site.clients)
}

#[tokio::test]
async fn a_hub_grows_to_five_and_drops_two_founders_and_no_payment_fails() {
    let rig = rig_with_relays(1, 3, 1).await;
    let (paid, is_done) = (Cell::new(Amount::ZERO), Cell::new(false));
    let pay = async |payer| {
        let (payer, provider) = (rig.payer(payer).await, rig.provider(0));
        while !is_done.get() {
            buy(&payer, &provider).await;
            paid.set(paid.get() + PRICE);
        }
    };
    let operate = async {
        let added = [add_voter(&rig, 3).await, add_voter(&rig, 4).await];
        let addresses = [rig.door(HUB).0, &added[0].1, &added[1].1].join(" ");
        let owner = rig.fleet.layout().owner_key_file(HubId(0));
        until_done(
            &rig,
            &format!("hub set-addresses {addresses} --hub 0 --key {}", owner.display()),
        )
        .await;
        for node in rig.fleet.members(HUB).skip(1) {
            until_done(
                &rig,
                &format!("hub member remove {} --node hub0-3/node.toml", node.id.replica),
            )
            .await;
            eventually("it stops", async || node.crashed().is_err()).await;
            assert!(node.crashed().unwrap_err().to_string().contains("removed from its group"));
            node.kill();
        }
        // The relay and the clients now have to find the new replicas, and those have to post a root.
        rig.fleet.members(HUB).next().unwrap().stop().await.unwrap();
        let before = paid.get();
        eventually("more payments", async || paid.get() > before + PRICE + PRICE).await;
        is_done.set(true);
        added
    };
    let ((), (), _running) = tokio::join!(pay(0), pay(1), operate);
    rig.assert_paid(paid.get()).await;

    let listed = until_done(&rig, "hub member list --node hub0-4/node.toml").await;
    let ids = Vec::from_iter(listed["members"].as_array().unwrap().iter().map(|it| &it["id"]));
    assert_eq!(json!([ids, listed["members"][0]["state"]]), json!([[0, 3, 4], "unreachable"]));
    let log = fs::read_to_string(folder(&rig).join("hub0-3/log")).unwrap();
    assert!(log.contains("an operator's command") && log.contains("Remove"), "{log}");
    let listed = until_done(&rig, "ledger member list --node ledger-0/node.toml").await;
    assert_eq!(listed["members"].as_array().unwrap().len(), rig.fleet.network().addresses.len());
}
