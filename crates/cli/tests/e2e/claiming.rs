//! A provider that keeps its receipts, and leaves the rest to the watcher.

use std::{fs, path::Path, process::Stdio, time::Duration};

use futures_util::future::join_all;
use meterline_client::{Error, Outcome, Reason};
use meterline_cluster::{Launch, Plan};
use meterline_host::keyfile;
use meterline_keeper::{Keeper, Policy};
use meterline_protocol::{Amount, Height, HubId, encode};
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use crate::{
    program::{Running, meterline, said},
    rig::{EVER, HUB, PRICE, PROGRAM, Rig, account},
};

/// Runs the program as provider 0 or payer 0, whose keys are `shop` and `agent`.
pub struct Desk(tempfile::TempDir);

impl Desk {
    pub fn at(rig: &Rig) -> Self {
        let folder = tempfile::tempdir().unwrap();
        keyfile::write(&folder.path().join("shop"), &rig.providers[0]).unwrap();
        keyfile::write(&folder.path().join("agent"), &rig.payers[0]).unwrap();
        fs::write(folder.path().join("net"), toml::to_string(rig.fleet.network()).unwrap())
            .unwrap();
        Self(folder)
    }

    pub fn path(&self) -> &Path {
        self.0.path()
    }

    /// Its standard output, or all that it said if it is to fail.
    pub async fn run(&self, line: &str, code: i32) -> String {
        let mut command = meterline(self.path(), &format!("{line} --network net"));
        let output = tokio::task::spawn_blocking(move || command.output().unwrap());
        let output = timeout(EVER, output).await.unwrap().unwrap();
        assert_eq!(output.status.code(), Some(code), "{line}: {}", said(&output));
        if code == 0 { String::from_utf8(output.stdout).unwrap() } else { said(&output) }
    }

    pub fn start(&self, line: &str) -> Running {
        let mut command = meterline(self.path(), &format!("{line} --network net"));
        Running(command.stdout(Stdio::null()).spawn().unwrap())
    }

    pub async fn accept(&self, rig: &Rig, total: u64) -> String {
        let voucher = json!(rig.sign(account(0), 0, total));
        self.run(&format!("accept {voucher} --key shop --json"), 0).await
    }
}

pub async fn await_earnings(rig: &Rig, amount: u64) {
    let (ledger, key) = (rig.fleet.ledger(), rig.providers[0].public());
    let paid = async {
        while ledger.balance(key).await != Ok(Amount(amount)) {
            sleep(Duration::from_millis(200)).await;
        }
    };
    timeout(EVER, paid).await.unwrap_or_else(|_| panic!("never paid {amount}"));
}

#[tokio::test]
async fn the_watcher_claims_at_its_threshold_or_its_age_and_survives_being_killed() {
    let rig = Rig::start(1).await;
    let (desk, ledger) = (Desk::at(&rig), rig.fleet.ledger());
    let watcher = desk.start("claim --watch --threshold 100 --key shop");
    desk.accept(&rig, 99).await;
    rig.client().settled(HubId(0)).await.unwrap();
    ledger.reach(Height(ledger.reach(Height(0)).await.unwrap().0 + 3)).await.unwrap();
    let csv = "role,hub,deposited,receipted,sealed,claimable,paid\n";
    assert_eq!(
        desk.run("statement --csv --key shop", 0).await,
        format!("{csv}provider,0,,99,99,99,0\n")
    );

    desk.accept(&rig, 100).await;
    await_earnings(&rig, 100).await;
    desk.accept(&rig, 107).await;
    drop(watcher);
    let _watcher = desk.start("claim --watch --age-s 3 --key shop");
    await_earnings(&rig, 107).await;

    let statement = desk.run("statement --json --key shop", 0).await;
    let line = &serde_json::from_str::<Value>(&statement).unwrap()["lines"][0];
    assert_eq!(
        ["receipted", "sealed", "claimable", "paid"].map(|it| &line[it]),
        [107, 107, 0, 107]
    );
    let payer = desk.run("statement --csv --key agent", 0).await;
    assert_eq!(payer, format!("{csv}payer,0,1000000,107,107,0,0\n"));
}

#[tokio::test]
async fn no_more_than_the_cap_is_served_between_final_roots() {
    let mut plan = Plan::local(1, 1).unwrap();
    plan.terms.finality = 10_000;
    let (rig, folder) =
        (Rig::start_with(plan, Launch::new(PROGRAM)).await, tempfile::tempdir().unwrap());
    let (file, payer) = (folder.path().join("kept"), rig.payer(0).await);
    let policy = Policy { cap: Some(Amount(55)), ..Policy::default() };
    let keeper = Keeper::open(rig.provider(0), &file, policy).unwrap();
    let buy = async |keeper: &Keeper| {
        let voucher = payer.pay(keeper.provider().id(), PRICE).await.unwrap();
        keeper.accept(voucher, Some(PRICE)).await.unwrap()
    };
    let mut served = 0;
    for outcome in join_all((0..20).map(|_| buy(&keeper))).await {
        match outcome {
            Outcome::Paid(_) => served += 1,
            Outcome::Unknown { why: Error::AtCap(_), .. } => {}
            Outcome::Refused(Reason::OverCap { .. }) => {}
            other => panic!("{other:?}"),
        }
    }
    assert_eq!(served, 5);

    let restarted = Keeper::open(rig.provider(0), &file, policy).unwrap();
    assert!(matches!(buy(&restarted).await, Outcome::Refused(Reason::OverCap { .. })));
    let stranger = Keeper::open(rig.provider(1), &file, policy).err().unwrap().to_string();
    assert!(stranger.contains("belongs to provider 0"), "{stranger}");
}

#[tokio::test]
async fn a_final_root_makes_room_under_the_cap() {
    let (rig, folder) = (Rig::start(1).await, tempfile::tempdir().unwrap());
    let policy = Policy { cap: Some(PRICE), threshold: Amount(1), ..Policy::default() };
    // As if in another process: the keeper that serves is told nothing by the one that watches.
    let keeper = Keeper::open(rig.provider(0), &folder.path().join("kept"), policy).unwrap();
    let watcher = Keeper::open(rig.provider(0), &folder.path().join("kept"), policy).unwrap();
    tokio::spawn(async move { watcher.watch().await });
    for total in [10, 20] {
        let outcome = keeper.accept(rig.sign(account(0), 0, total), Some(PRICE)).await.unwrap();
        assert!(matches!(outcome, Outcome::Paid(_)), "{outcome:?}");
        await_earnings(&rig, total).await;
    }
}

#[tokio::test]
async fn receipts_and_proofs_are_verified_with_everything_stopped() {
    let rig = Rig::start(1).await;
    let (desk, key) = (Desk::at(&rig), rig.door(HUB).1);
    let accepted = desk.accept(&rig, 777).await;
    rig.client().settled(HubId(0)).await.unwrap();
    let proof = desk.run("proof 0/0 --key shop --json", 0).await;
    let field = |text: &str, name: &str| serde_json::from_str::<Value>(text).unwrap()[name].take();
    let receipt: meterline_protocol::Receipt =
        serde_json::from_value(field(&accepted, "receipt")).unwrap();
    let root: meterline_protocol::Root = serde_json::from_value(field(&proof, "root")).unwrap();
    let (ours, theirs) =
        (format!(" --hub-key {key}"), format!(" --hub-key {}", rig.payers[0].public()));
    drop(rig);

    let more = |text: &str| text.replace("\"total\":777", "\"total\":778");
    for (text, options, code, words) in [
        (&accepted, &*ours, 0, "777 in all"),
        (&hex::encode(encode(&receipt)), &ours, 0, "777 in all"),
        (&more(&accepted), &ours, 1, "not signed by this hub"),
        (&accepted, &theirs, 1, "not signed by this hub"),
        (&accepted, "", 1, "--hub-key"),
        (&proof, &format!(" --root {}", root.id()), 0, "provider 0 777"),
        (&proof, "", 0, "check that this one is on the ledger"),
        (&proof, " --root 00", 1, "another root"),
        (&more(&proof), "", 1, "does not lead to its root"),
        (&"{}".into(), "", 1, "no receipt or proof"),
    ] {
        fs::write(desk.path().join("it"), text).unwrap();
        let said = desk.run(&format!("verify it{options}"), code).await;
        assert!(said.contains(words), "{words}: {said}");
    }
}

#[tokio::test]
async fn waiting_for_a_dead_hub_ends_with_advice() {
    let rig = Rig::start(1).await;
    let desk = Desk::at(&rig);
    rig.fleet.members(HUB).for_each(|node| node.kill());
    let (claim, withdraw) =
        tokio::join!(desk.run("claim --wait --key shop", 1), desk.run("withdraw --key agent", 1));
    assert!(claim.contains("hub 0 is down"), "{claim}");
    assert!(withdraw.contains("hub 0"), "{withdraw}");
}
