//! The program's commands for a provider's receipts and proofs.

use std::{fs, path::Path, process::Stdio};

use meterline_cluster::{Launch, Plan};
use meterline_host::keyfile;
use meterline_protocol::{HubId, encode};
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::{
    program::{Running, meterline, said},
    rig::{EVER, HUB, PROGRAM, Rig, account},
};

/// Runs the program as provider 0 or payer 0, whose keys are `shop` and `agent`.
pub struct Terminal(tempfile::TempDir);

impl Terminal {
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

    /// The result of a command that must succeed, as JSON.
    pub async fn json(&self, line: &str) -> Value {
        serde_json::from_str(&self.run(&format!("{line} --json"), 0).await).unwrap()
    }

    pub fn start(&self, line: &str) -> Running {
        let mut command = meterline(self.path(), &format!("{line} --network net"));
        Running(command.stdout(Stdio::null()).spawn().unwrap())
    }

    pub async fn accept(&self, rig: &Rig, total: u64) -> String {
        let voucher = json!(rig.sign(account(0), 0, total));
        self.run(&format!("accept {voucher} --request job --key shop --json"), 0).await
    }
}

#[tokio::test]
async fn receipts_and_proofs_are_verified_with_everything_stopped() {
    let rig = Rig::start(1).await;
    let (terminal, key) = (Terminal::at(&rig), rig.door(HUB).1);
    let accepted = terminal.accept(&rig, 777).await;
    rig.client().settled(HubId(0)).await.unwrap();
    let proof = terminal.run("proof 0/0 --key shop --json", 0).await;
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
        (&proof, &ours, 1, "checks only a receipt"),
        (&accepted, &format!("{ours} --root {}", root.id()), 1, "checks only a proof"),
        (&accepted.replace("\"paid\"", "\"refused\""), &ours, 1, "do not serve"),
        (&"{}".into(), "", 1, "no receipt or proof"),
    ] {
        fs::write(terminal.path().join("it"), text).unwrap();
        let said = terminal.run(&format!("verify it{options}"), code).await;
        assert!(said.contains(words), "{words}: {said}");
    }
}

#[tokio::test]
async fn waiting_for_a_dead_hub_ends_with_advice() {
    let rig = Rig::start_with(Plan::local(2, 1).unwrap(), Launch::new(PROGRAM)).await;
    let terminal = Terminal::at(&rig);
    meterline_host::keyfile::write(&terminal.path().join("mover"), &rig.payers[1]).unwrap();
    rig.fleet.members(HUB).for_each(|node| node.kill());
    let (claim, withdraw, moved) = tokio::join!(
        terminal.run("claim --wait --key shop", 1),
        // Their requests for a withdrawal are on the ledger, and the hub may yet honour them.
        terminal.run("withdraw --key agent", 3),
        terminal.run("move --to 1 --key mover", 3)
    );
    assert!(moved.contains("hub 0 is down"), "{moved}");
    assert!(claim.contains("hub 0 is down"), "{claim}");
    assert!(withdraw.contains("hub 0 is down") && withdraw.contains("--collect"), "{withdraw}");
    assert!(terminal.run("move --to 1 --key agent", 1).await.contains("hub 0 is down"));
    for payer in 0..2 {
        assert_eq!(rig.client().account(account(payer)).await.unwrap().requests, 1);
    }
}
