//! Fleets that come from a fleet file, with each node and part a command of its own.

use std::{
    fs,
    path::Path,
    process::{Command, Stdio},
    time::{Duration, Instant, SystemTime, UNIX_EPOCH},
};

use meterline_client::{Client, Network, Outcome, Payer, Provider};
use meterline_cluster::{LedgerSite, Plan, Site, ValidatorSite};
use meterline_fixture::{Running, command, metrics};
use meterline_protocol::{Amount, HubId};
use serde_json::Value;

const WORKLOAD: &str = "name = 'apart'\nhubs = 2\nreplicas = 1\nproviders = 20\nconnections = 6\n\
    epoch_s = 2\nwarmup_s = 1\nduration_s = 5\nclaims = { share = 1.0 }\n\
    [[stream]]\nname = 'crowd'\nrate = 500\npayers = 30\npayer_skew = 0.8\nforged = 0.01\n\
    providers_per_payer = 4\nprovider_skew = 1.0\namount = [1, 9]\nfunded = 0.9\nwithdraw = 0.1\n\
    priced = true\n";

fn meterline(folder: &Path, line: &str) -> Command {
    command(env!("CARGO_BIN_EXE_meterline"), folder, line)
}

/// What it printed, or else its complaint.
fn run(folder: &Path, line: &str) -> Result<String, String> {
    let output = meterline(folder, line).output().unwrap();
    let text = |bytes: &[u8]| String::from_utf8_lossy(bytes).into_owned();
    match output.status.success() {
        true => Ok(text(&output.stdout)),
        false => Err(text(&output.stdout) + &text(&output.stderr)),
    }
}

fn start(folder: &Path, node: &str) -> Running {
    let kind = node.parse::<meterline_cluster::NodeId>().unwrap().group.kind();
    let mut command = meterline(folder, &format!("{kind} run {node}/node.toml --tethered"));
    Running(command.stdin(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap())
}

/// Writes and starts the ledger of the file `f`, and then all other nodes.
fn found(folder: &Path) -> [Vec<Running>; 2] {
    [(); 2].map(|()| {
        let nodes = run(folder, "fleet write f .").unwrap();
        nodes.lines().map(|node| start(folder, &node[2..])).collect()
    })
}

fn list<T>(sites: &[T], fields: impl Fn(&T) -> String) -> String {
    let tables = sites.iter().map(|site| format!("{{ {} }}", fields(site)));
    format!("[{}]", tables.collect::<Vec<_>>().join(", "))
}

fn fleet_file(plan: &Plan, hubs: usize, more: &str) -> String {
    let replica =
        |Site { clients, peers, .. }: &_| format!("clients = '{clients}', peers = '{peers}'");
    let hubs = plan.hubs[..hubs].iter();
    let hubs = hubs.map(|hub| format!("[[hub]]\nreplicas = {}\n", list(&hub.replicas, replica)));
    let ledger = list(&plan.ledger, |LedgerSite { clients, admitted, peers }| {
        format!("clients = '{clients}', admitted = '{admitted}', peers = '{peers}'")
    });
    let validators = list(&plan.validators, |ValidatorSite { hubs, proofs, .. }| {
        format!("hubs = '{hubs}', proofs = '{proofs}'")
    });
    let hubs = hubs.collect::<String>();
    format!("epoch_ms = 2000\nledger = {ledger}\nvalidators = {validators}\n{more}\n{hubs}")
}

#[test]
fn the_parts_of_a_run_merge_into_one_report_only_if_all_are_there() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let mut plan = Plan::local(2, 1).unwrap();
    plan.add_local_relays(1).unwrap();
    let relays = format!("relays = [{{ address = '{}' }}]", plan.relays[0].address);
    fs::write(folder.join("f"), fleet_file(&plan, 2, &relays)).unwrap();
    fs::write(folder.join("w"), WORKLOAD).unwrap();
    let script = "w --fleet f --seed 7";
    // Three of the four validators are a quorum.
    let nodes =
        "ledger-0 ledger-1 ledger-2 validator-0 validator-1 validator-3 hub0-0 hub1-0 relay-0";
    let _nodes = Vec::from_iter(nodes.split(' ').map(|node| {
        run(folder, &format!("bench-part lay-out {script} --node {node} --into .")).unwrap();
        start(folder, node)
    }));
    let date = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() + 25;
    let parts = [
        "settle --out s",
        "generate --share 0 --of 3 --threads 1 --out a",
        "generate --share 1 --of 3 --threads 1 --out b",
        "generate --share 2 --of 3 --threads 2 --out c",
    ];
    std::thread::scope(|scope| {
        for part in parts {
            let line = format!("bench-part {part} {script} --start {date}");
            scope.spawn(move || run(folder, &line).unwrap());
        }
    });

    run(folder, &format!("bench-part merge {script} --json report --parts s a b c")).unwrap();
    let report: Value = serde_json::from_slice(&fs::read(folder.join("report")).unwrap()).unwrap();
    assert_eq!((&report["unserved"], &report["receipted"]), (&0.into(), &report["paid"]));
    assert!(report["paid"].as_u64() > Some(0) && report["roots_recomputed"].as_u64() > Some(3));
    assert_eq!(report["hubs"].as_array().unwrap().len(), 2);
    assert_eq!((&report["shape"]["senders"], &report["shape"]["relays"]), (&6.into(), &1.into()));
    if cfg!(target_os = "linux") {
        let network = &report["machines"]["generator-1"]["network"];
        assert!(network["interfaces"]["lo"]["packets_in_per_s"].as_f64() > Some(0.0), "{network}");
    }
    for (more, why) in [
        ("--parts s a c", "a generator's file is missing"),
        ("--parts s", "a generator's file is missing"),
        ("--parts a b c", "settle` is missing"),
        ("--parts s a a b c", "given twice"),
        ("--parts s a b w", "not written by this version"),
        ("--scale 2 --parts s a b c", "had another workload"),
    ] {
        let said = run(folder, &format!("bench-part merge {script} {more}")).unwrap_err();
        assert!(said.contains(why), "{more}: {said}");
    }
}

#[test]
fn no_folder_holds_another_groups_secret() {
    let folder = tempfile::tempdir().unwrap();
    let example = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/fleet.toml");
    fs::copy(example, folder.path().join("f")).unwrap();
    let nodes = run(folder.path(), "fleet write f out").unwrap()
        + &run(folder.path(), "fleet write f out --ledger-id 0123456789abcdef").unwrap();
    assert!(!folder.path().join("out/unfinished").exists());
    let files = nodes.lines().flat_map(|node| {
        let paths = folder.path().join(node).read_dir().unwrap().map(|it| it.unwrap().path());
        paths.filter(|path| path.is_file()).map(move |path| (node, fs::read(&path).unwrap(), path))
    });
    let files: Vec<_> = files.collect();
    let keys = files.iter().filter(|(_, _, path)| path.extension() == Some("key".as_ref()));
    assert_eq!(keys.clone().count(), 2 * 9 + 4 + 2);
    for (node, secret, path) in keys {
        let secret = secret.trim_ascii();
        let holders = files.iter().filter(|file| file.1.windows(64).any(|part| part == secret));
        let group = &node[..node.len() - 1];
        let is_own =
            ["replica.key", "validator.key", "relay.key"].iter().any(|name| path.ends_with(name));
        let expected = match is_own {
            true => vec![node.to_string()],
            false => (0..3).map(|replica| format!("{group}{replica}")).collect(),
        };
        assert_eq!(holders.map(|file| file.0).collect::<Vec<_>>(), expected);
    }
    let cold_keys = Vec::from_iter(folder.path().join("out/cold-keys").read_dir().unwrap());
    assert_eq!(cold_keys.len(), 3);
    for secret in cold_keys.into_iter().map(|file| fs::read(file.unwrap().path()).unwrap()) {
        assert!(!files.iter().any(|file| file.1.windows(64).any(|it| it == secret.trim_ascii())));
    }
    assert!(run(folder.path(), "fleet write f out").unwrap_err().contains("holds a fleet already"));
}

#[test]
fn a_wrong_fleet_file_is_refused_with_the_reason() {
    let folder = tempfile::tempdir().unwrap();
    let plan = Plan::local(1, 1).unwrap();
    let (good, LedgerSite { clients, peers, .. }) = (fleet_file(&plan, 1, ""), &plan.ledger[0]);
    for (file, why) in [
        (fleet_file(&plan, 1, "colour = 1"), "colour"),
        (fleet_file(&plan, 1, "terms.silence = 0"), "silence"),
        (fleet_file(&plan, 1, "quorum = 2"), "majority"),
        (fleet_file(&Plan::local(1, 2).unwrap(), 1, ""), "1, 3 or 5"),
        (good.replace(peers, clients), "given twice"),
        (good.replace(peers, "somewhere"), "host:port"),
    ] {
        fs::write(folder.path().join("f"), file).unwrap();
        assert!(run(folder.path(), "fleet write f out").unwrap_err().contains(why), "{why}");
        assert!(!folder.path().join("out").exists());
    }
}

#[test]
fn a_hub_joins_a_running_fleet_and_takes_a_payment() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let [_, payer, provider, owner] = ["hub", "payer", "provider", "owner"].map(|name| {
        let key = meterline_host::keyfile::generate();
        meterline_host::keyfile::write(&folder.join(name), &key).unwrap();
        key.public()
    });
    let plan = Plan::local(2, 1).unwrap();
    let more = format!("balances = [['{provider}', 500_000], ['{payer}', 500_000]]");
    fs::write(folder.join("f"), fleet_file(&plan, 1, &more)).unwrap();
    let _nodes = found(folder);
    let ask = |line: &str| run(folder, &format!("{line} --network network.toml"));
    assert!(ask("register --key provider").unwrap_err().contains("--payee"));
    ask(&format!("register --key provider --payee {provider}")).unwrap();

    let add = "fleet add-hub f . --key hub --admin cold-keys/admin.key";
    assert!(ask(add).unwrap_err().contains("an `owner`"));
    let list_hubs = |hubs| {
        let file = fleet_file(&plan, hubs, &more) + &format!("owner = '{owner}'");
        fs::write(folder.join("f"), file).unwrap();
    };
    list_hubs(1);
    assert!(ask(add).unwrap_err().contains("admitted already"));
    list_hubs(2);
    assert!(ask(add).unwrap_err().contains("its `key`"));
    let new_hub = fs::read_to_string(folder.join("f")).unwrap();
    let new_hub = &new_hub[new_hub.rfind("[[hub]]").unwrap()..];
    let with_keys = fs::read_to_string(folder.join("fleet.toml")).unwrap();
    fs::write(folder.join("f"), with_keys + new_hub).unwrap();
    assert!(ask("fleet add-hub f . --key hub --admin payer").unwrap_err().contains("admin key"));
    assert_eq!(ask(add).unwrap(), "./hub1-0\n");
    let _newcomer = start(folder, "hub1-0");
    ask("deposit 90 --hub 1 --key payer").unwrap();
    ask("pay 7 --to 0 --key payer --provider-key provider").unwrap();
    assert!(ask("status --key payer").unwrap().contains("account   1/0"));
}

#[tokio::test]
async fn relays_come_and_go_and_a_running_provider_follows() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let [payer, provider] = [(); 2].map(|()| meterline_host::keyfile::generate());
    let mut plan = Plan::local(1, 1).unwrap();
    plan.add_local_relays(3).unwrap();
    let balances = [&payer, &provider].map(|key| format!("['{}', 500_000]", key.public()));
    let write_file = |relay: usize| {
        let relays = format!("relays = [{{ address = '{}' }}]", plan.relays[relay].address);
        let more = format!("balances = [{}]\n{relays}", balances.join(", "));
        fs::write(folder.join("f"), fleet_file(&plan, 1, &more)).unwrap();
    };
    write_file(0);
    let _nodes = found(folder);
    let client = Client::connect(&Network::read(folder.join("network.toml")).unwrap());
    let provider = Provider::register(&client, provider, payer.public()).await.unwrap();
    let payer = Payer::open(&client, payer, HubId(0), Amount(100_000)).await.unwrap();
    let buy = async || {
        let voucher = payer.pay(provider.id(), Amount(1)).await.unwrap();
        assert!(matches!(provider.accept(voucher, Some(Amount(1))).await, Outcome::Paid(_)));
    };
    buy().await;

    let set_relays = |into: &str| {
        let owner = "--hub 0 --key cold-keys/hub0-owner.key";
        run(folder, &format!("fleet set-relays f {into} {owner} --network network.toml"))
    };
    write_file(1);
    // The old relay's key may be stolen, so the new one must not inherit it.
    assert!(set_relays(".").unwrap_err().contains("another relay's"));
    assert_eq!(set_relays("more").unwrap(), "more/relay-0\n");
    // The file now names the new key, so a repeat changes nothing.
    assert_eq!(set_relays("more").unwrap(), "");
    let http = &plan.relays[2].address;
    let mut relay = meterline(folder, &format!("relay run more/relay-0/node.toml --http {http}"));
    let _relay = Running(relay.stderr(Stdio::null()).spawn().unwrap());
    let has_relayed = async || {
        let page = metrics::page(http).await.ok()?;
        page.lines()
            .find(|line| line.starts_with("meterline_relay_receipted"))
            .map(|it| !it.ends_with(" 0"))
    };
    let began = Instant::now();
    while has_relayed().await != Some(true) {
        assert!(began.elapsed() < Duration::from_secs(60), "the provider has not moved");
        buy().await;
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}
