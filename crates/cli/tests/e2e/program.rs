//! The `meterline` program, as a person or a script runs it.

use std::{
    fs,
    io::{BufRead, BufReader},
    path::Path,
    process::{Command, Stdio},
    time::{Duration, Instant},
};

use meterline_cluster::Plan;
pub use meterline_fixture::{Running, said};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::rig::{EVER, PROGRAM};

pub fn meterline(folder: &Path, line: &str) -> Command {
    let mut command = meterline_fixture::command(PROGRAM, folder, line);
    command.env("TMPDIR", folder);
    command
}

/// The processes whose command line names something in `folder`.
fn running_in(folder: &Path) -> Vec<Pid> {
    let all = Command::new("ps").args(["-Awwo", "pid=,args="]).output().unwrap();
    let all = String::from_utf8_lossy(&all.stdout);
    let ours = all.lines().filter(|line| line.contains(folder.to_str().unwrap()));
    ours.filter_map(|line| Pid::from_raw(line.split_whitespace().next()?.parse().ok()?)).collect()
}

#[test]
fn the_demo_balances_and_leaves_nothing_behind() {
    balances_and_leaves_nothing_behind("demo");
}

#[test]
fn everyone_is_paid_exactly_when_a_hub_is_destroyed_under_load() {
    balances_and_leaves_nothing_behind("demo --scenario dead-hub");
}

#[test]
fn a_thief_with_a_hubs_hot_key_gets_nothing() {
    balances_and_leaves_nothing_behind("demo --scenario lying-hub");
}

#[test]
fn a_retired_hub_pays_out_its_whole_pool() {
    balances_and_leaves_nothing_behind("demo --scenario retire");
}

fn balances_and_leaves_nothing_behind(line: &str) {
    let folder = tempfile::tempdir().unwrap();
    let output = meterline(folder.path(), line).output().unwrap();
    let said = said(&output);
    assert!(output.status.success() && said.contains("The books balance to the unit."), "{said}");
    assert_eq!(running_in(folder.path()), []);
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0);
}

struct Dev {
    _running: Running,
    suggestions: Vec<String>,
}

impl Dev {
    fn start(folder: &Path, line: &str) -> Self {
        let mut child = meterline(folder, line).stdout(Stdio::piped()).spawn().unwrap();
        let lines = BufReader::new(child.stdout.as_mut().unwrap()).lines().map(Result::unwrap);
        let suggested = |line: String| Some(line.trim().strip_prefix(PROGRAM)?.trim().to_string());
        let suggestions: Vec<String> = lines.filter_map(suggested).take(3).collect();
        assert_eq!(suggestions.len(), 3, "it suggests what to try");
        Self { _running: Running(child), suggestions }
    }
}

fn await_none_in(folder: &Path) {
    let began = Instant::now();
    while !running_in(folder).is_empty() {
        assert!(began.elapsed() < EVER, "a process was left behind");
        std::thread::sleep(Duration::from_millis(50));
    }
}

#[test]
fn what_dev_suggests_works_and_its_nodes_die_with_it() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let dev = Dev::start(folder, "dev");
    for (line, words) in dev.suggestions.iter().zip(["250 in all", "was paid 250", "leader"]) {
        let output = meterline(folder, line).output().unwrap();
        assert!(output.status.success() && said(&output).contains(words), "{}", said(&output));
    }
    let second = meterline(folder, "dev").output().unwrap();
    assert!(said(&second).contains("running already"), "{}", said(&second));
    let nodes = running_in(folder);
    assert_eq!(nodes.len(), 13);
    kill_process(nodes[0], Signal::STOP).unwrap();
    drop(dev);
    await_none_in(folder);

    let dev = Dev::start(folder, "dev");
    let output = meterline(folder, &dev.suggestions[0]).output().unwrap();
    assert!(said(&output).contains("500 in all"), "it carries on: {}", said(&output));
}

#[test]
fn a_script_can_take_new_keys_from_deposit_to_withdrawal() {
    let folder = tempfile::tempdir().unwrap();
    let _dev = Dev::start(folder.path(), "dev --replicas 1");
    let run = |line: &str, code: i32, expected: Value| {
        let output = meterline(folder.path(), line).arg("--json").output().unwrap();
        assert_eq!(output.status.code(), Some(code), "{line}: {}", said(&output));
        let got: Value = serde_json::from_slice(&output.stdout).unwrap();
        for (pointer, value) in expected.as_object().unwrap() {
            assert_eq!(got.pointer(pointer), Some(value), "{line}: {got}");
        }
        got
    };
    let fails = |line: &str, words: &str| {
        let error = run(line, 1, json!({}))["error"].to_string();
        assert!(error.contains(words), "{line}: {error}");
    };
    let agent = run("keys new agent", 0, json!({}))["public"].clone();
    let shop = run("keys new shop", 0, json!({}))["public"].clone();
    let payee = run("keys new payee", 0, json!({}))["public"].clone();
    run("keys show agent", 0, json!({ "/public": agent }));
    fails("keys new agent", "exists");
    fails("pay 5 --to 0 --key agent", "open one");
    fails("claim --key shop", "register it");
    fails("status --network nowhere", "meterline dev");

    let register = format!("register --key shop --payee {}", payee.as_str().unwrap());
    fails(&register, "the fee is 1000");
    for (to, amount) in [(&agent, 300_000), (&shop, 200_000)] {
        let to = to.as_str().unwrap();
        run(&format!("transfer {amount} --key .meterline/spare.key --to {to}"), 0, json!({}));
    }
    fails(&format!("transfer 5 --key agent --to {}", "00".repeat(32)), "weak");
    run(&register, 0, json!({ "/provider": 1 }));
    fails("deposit 98000 --hub 1 --key agent", "at most 88000");
    fails("deposit 600 --hub 7 --key agent", "no hub 7");
    run("deposit 600 --hub 1 --key agent", 0, json!({ "/account": "1/0", "/available": 600 }));
    run("deposit 100 --key agent", 0, json!({ "/available": 700 }));
    run(
        "pay 30 --to 1 --key agent --provider-key shop",
        0,
        json!({ "/receipt/statement/total": 30 }),
    );
    fails("pay 671 --to 1 --key agent", "only 670");
    run("pay 5 --to 0 --key agent --provider-key shop", 1, json!({ "/reason": "not_ours" }));
    let voucher = run("pay 12 --to 1 --key agent", 0, json!({ "/total": 42 }));
    let accept = format!("accept {voucher} --price 12 --key shop");
    run(&format!("{accept} --request first"), 0, json!({ "/outcome": "paid" }));
    run(
        &format!("{accept} --request second"),
        1,
        json!({ "/outcome": "refused", "/reason": "replay" }),
    );
    fails("pay 1 --to 1 --key agent --provider-key shop", "a store counts");

    run("withdraw 58 --key agent", 0, json!({ "/paid": 58, "/available": 600 }));
    run("withdraw --collect --key agent", 0, json!({ "/paid": 0 }));
    run("claim --key shop", 0, json!({ "/paid": 42 }));
    run("proof 1/0 --key shop", 0, json!({ "/total": 42 }));
    // The agent has paid for opening its account, and for four more transactions.
    let left = 300_000 - 201_000 - 4 * 1000 - 700 + 58;
    run("status --key agent", 0, json!({ "/balance": left, "/account/spent": 42 }));
    // The shop has paid for registering, for naming its store, and for one claim.
    run("status --key shop", 0, json!({ "/balance": 97_000, "/provider/claimed": 42 }));
    run("status --key payee", 0, json!({ "/balance": 42 }));
    run("status", 0, json!({ "/hubs/1/pool": 600, "/hubs/1/replicas/0/status/receipts": 2 }));
}

#[test]
fn an_owner_needs_the_signers_key_only_to_pay() {
    let folder = tempfile::tempdir().unwrap();
    let _dev = Dev::start(folder.path(), "dev --hubs 2 --replicas 1");
    for (line, succeeds, words) in [
        ("keys new hot", true, ""),
        ("deposit 50 --hub 0 --signer hot", true, "spend 50"),
        ("deposit 20", true, "spend 70"),
        ("pay 5 --to 0", false, "sign"),
        ("pay 5 --to 0 --signer hot --provider-key .meterline/provider.key", true, "5 in all"),
        ("deposit 20 --signer .meterline/payer.key", true, "new account 0/2"),
        ("withdraw --account 0/1", true, "Withdrew 65"),
        // A top-up finds its account, although the owner's newest one is at another hub.
        ("deposit 9 --hub 1", true, "new account 1/0"),
        ("deposit 30 --signer hot", true, "in account 0/1, which can now spend 30"),
        ("deposit 4 --account 0/2", true, "in account 0/2, which can now spend 24"),
        ("deposit 4 --account 0/0", false, "owns no account 0/0"),
    ] {
        let mut command = meterline(folder.path(), line);
        let output = command.env("METERLINE_KEY", ".meterline/spare.key").output().unwrap();
        assert_eq!(output.status.success(), succeeds, "{line}: {}", said(&output));
        assert!(said(&output).contains(words), "{line}: {}", said(&output));
    }
}

#[tokio::test]
async fn a_wrong_configuration_is_named() {
    let folder = tempfile::tempdir().unwrap();
    Plan::local(1, 3).unwrap().write(folder.path()).await.unwrap();
    let cases = [
        ("hub run", "epoch_ms =", "epoch_s =", "unknown field `epoch_s`"),
        ("hub run", "epoch_ms = 2000", "", "missing field `epoch_ms`"),
        ("hub run", "epoch_ms = 2000", "epoch_ms = 0", "`epoch_ms` must be"),
        ("hub run", "hub = 0", "hub = ", "wrong.toml"),
        ("hub run", "\"hub.key\"", "\"lost.key\"", "key file lost.key"),
        ("hub run", "\"hub.key\"", "\"node.toml\"", "chmod 600"),
        ("hub run", "\"replica.key\"", "\"hub.key\"", "key"),
        ("hub run", "id = 0", "id = 7", "members"),
        ("hub run", "listen = \"", "listen = \"nowhere", "cannot listen on nowhere"),
        ("hub run", "addresses = [", "addresses = [\"ledger.example\", ", "host:port"),
        ("hub found", "", "", "only once"),
        ("ledger run", "\"genesis.bin\"", "\"node.toml\"", "not a genesis file"),
        ("ledger run", "\"genesis.bin\"", "\"lost.bin\"", "lost.bin"),
        ("validator run", "proofs_listen =", "proofs =", "unknown field `proofs`"),
        ("validator run", "\"validator.key\"", "\"lost.key\"", "key file lost.key"),
    ];
    for (command, from, to, words) in cases {
        let node = &format!("{}-0", command.split(' ').next().unwrap().replace("hub", "hub0"));
        let good = fs::read_to_string(folder.path().join(node).join("node.toml")).unwrap();
        assert!(good.contains(from));
        fs::write(folder.path().join(node).join("wrong.toml"), good.replace(from, to)).unwrap();
        let output = meterline(folder.path(), &format!("{command} {node}/wrong.toml")).output();
        let output = output.unwrap();
        assert_eq!(output.status.code(), Some(1), "{}", said(&output));
        assert!(said(&output).contains(words), "{words}: {}", said(&output));
    }
}

#[test]
fn the_version_names_the_formats_that_are_written() {
    let output = meterline(Path::new("."), "--version").output().unwrap();
    for line in [
        format!("\nprotocol: {}\n", meterline_protocol::VERSION),
        format!("\nprovider_store: {}\n", meterline_keeper::store::FORMAT),
        "\nreplica_folder: format-".into(),
        "\nvalidator_store: MLleaf".into(),
        "\ncommit: ".into(),
    ] {
        assert!(said(&output).contains(&line), "{line}: {}", said(&output));
    }
}
