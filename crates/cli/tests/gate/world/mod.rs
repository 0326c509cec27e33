//! A cluster with one provider and some payers, an API, and servers in front of it.

pub mod agent;
pub mod api;
pub mod proxy;

use std::{
    fs,
    io::{BufRead, BufReader},
    path::PathBuf,
    process::{Child, Command, Stdio},
    time::Duration,
};

use meterline_client::keyfile;
use meterline_cluster::{Fleet, Group, Launch, Layout, NodeId, Plan};
use meterline_gate::x402::Requirements;
use meterline_host::{Os, System};
use meterline_protocol::{
    AccountId, AccountIndex, Amount, HubId, ProviderId, PublicKey, SecretKey,
    ledger::{GenesisAccount, GenesisProvider},
};
use serde_json::Value::Null;
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

use self::{
    agent::Agent,
    api::{Api, CHAT, Prompt},
    proxy::Proxy,
};

/// Every server claims this origin, as the instances behind one load balancer do.
pub const ORIGIN: &str = "https://shop.example";
pub const DEPOSIT: u64 = 1_000_000;
/// Of anything below `/work`.
pub const PRICE: u64 = 10;
/// Of 100 tokens of output, and so a call's first payment. One token has no round price, so that
/// rounding is tested.
pub const UNIT_PRICE: u64 = 150;
/// Only a hang takes this long.
pub const EVER: Duration = Duration::from_secs(120);

pub struct Shop {
    pub fleet: Fleet,
    pub api: Api,
    program: PathBuf,
    payee: PublicKey,
    payers: Vec<SecretKey>,
    folder: TempDir,
}

/// Dropping it is a crash.
pub struct Server {
    pub url: String,
    /// Where its metrics and health are.
    pub http: String,
    pub process: Child,
}

fn plan_with_relays(replicas: u8, relays: usize) -> Plan {
    let mut plan = Plan::local(1, replicas).unwrap();
    plan.add_local_relays(relays).unwrap();
    plan
}

impl Shop {
    pub async fn start(program: PathBuf, replicas: u8, payers: usize) -> Self {
        Self::start_with(program, Plan::local(1, replicas).unwrap(), payers, async |_| ()).await.0
    }

    pub async fn with_relays(program: PathBuf, replicas: u8, relays: usize) -> Self {
        Self::start_with(program, plan_with_relays(replicas, relays), 4, async |_| ()).await.0
    }

    /// With a hub of one replica, which is reached through the proxy.
    pub async fn behind_proxy(program: PathBuf, relays: usize) -> (Self, Proxy) {
        Self::start_with(program, plan_with_relays(1, relays), 4, async |layout| {
            let folder = layout.folder_of(NodeId { group: Group::Hub(HubId(0)), replica: 0 });
            Proxy::before(&folder.join("node.toml"), &layout.hubs[0].1[0]).await
        })
        .await
    }

    async fn start_with<T>(
        program: PathBuf,
        mut plan: Plan,
        payers: usize,
        prepare: impl AsyncFnOnce(&Layout) -> T,
    ) -> (Self, T) {
        let (provider, folder) = (keyfile::generate(), tempfile::tempdir().unwrap());
        let payers: Vec<_> = (0..payers).map(|_| keyfile::generate()).collect();
        let account =
            |owner| GenesisAccount { owner, signer: owner, deposit: Amount(DEPOSIT), pairs: 1 };
        plan.epoch_ms = 500;
        let payee = keyfile::generate().public();
        plan.providers = vec![GenesisProvider { key: provider.public(), payee }];
        plan.balances = vec![(provider.public(), Amount(1_000_000))];
        plan.hubs[0].accounts = payers.iter().map(SecretKey::public).map(account).collect();
        let layout = plan.write(folder.path()).await.unwrap();
        keyfile::write(&folder.path().join("provider.key"), &provider).unwrap();
        let prepared = prepare(&layout).await;
        let fleet = Fleet::start(layout, Launch::new(&program)).await.unwrap();
        (Self { fleet, api: Api::start().await, program, payee, payers, folder }, prepared)
    }

    /// A gate of the same name carries on in the same folder.
    pub fn gate(&self, name: &str, settings: &str) -> Server {
        self.gate_for("vllm", "", name, settings)
    }

    /// A gate in front of this kind of `server`, whose one model has `model_settings` too.
    pub fn gate_for(
        &self,
        server: &str,
        model_settings: &str,
        name: &str,
        settings: &str,
    ) -> Server {
        let file = format!(
            "listen = '127.0.0.1:0'
            origins = ['{ORIGIN}']
            upstream = '{}'
            upstream_headers = {{ authorization = 'ours' }}
            network_file = 'network.toml'
            key_file = 'provider.key'
            folder = '{name}'
            claim_every_s = 1
            {settings}
            route = [
                {{ path = '/metered', most = {PRICE}, cost_header = 'x-cost' }},
                {{ path = '/firm/rows', per_request = {PRICE}, earned_at_first_byte = true }},
                {{ path = '/work/*', per_request = {PRICE} }},
                {{ path = '/free', per_request = 0 }},
            ]
            server = '{server}'
            [[model]]
            name = 'counter'
            input = 0
            output = '$1.50 / 1M'
            max_output = 100_000
            prepay_percent = 0
            {model_settings}",
            self.api.url
        );
        fs::write(self.folder.path().join("gate.toml"), file).unwrap();
        self.server("gate")
    }

    pub fn server(&self, arguments: &str) -> Server {
        let mut command = Command::new(&self.program);
        command.args(arguments.split(' ')).current_dir(self.folder.path()).env("RUST_LOG", "warn");
        // All of 127/8 is loopback, so no other test has this address.
        let [a, b, c, ..] = Os.random().to_le_bytes();
        let http = format!("127.{}.{b}.{}:9402", a.max(1), c.clamp(1, 254));
        command.args(["--http", &http]);
        let mut process = command.stdout(Stdio::piped()).spawn().unwrap();
        let mut line = String::new();
        BufReader::new(process.stdout.take().unwrap()).read_line(&mut line).unwrap();
        let url = line.trim().trim_start_matches("listening on ").into();
        Server { url, http: format!("http://{http}"), process }
    }

    /// The lines of `meterline sales` for the gate of this name, without their dates.
    pub fn sales(&self, name: &str) -> Vec<String> {
        let store = format!("{name}/{}-0/provider.receipts", self.fleet.network().ledger);
        let mut command = Command::new(&self.program);
        command.args(["sales", "--network", "network.toml", "--key", "provider.key"]);
        command
            .args(["--from", "2020-01-01", "--receipts", &store])
            .current_dir(self.folder.path());
        let csv = String::from_utf8(command.output().unwrap().stdout).unwrap();
        csv.lines().skip(1).map(|line| line.split_once(',').unwrap().1.into()).collect()
    }

    /// One series of a server's metrics, by its name and labels.
    pub async fn metric(&self, server: &Server, series: &str) -> f64 {
        let get = format!("GET {}/metrics", server.http);
        let page = self.agent(0).call(&get, None, &Null).await.text().await;
        let series = format!("meterline_{series} ");
        let value = page.lines().find_map(|line| line.strip_prefix(&series));
        value.unwrap_or_else(|| panic!("no {series}in {page}")).parse().unwrap()
    }

    pub async fn await_metric(&self, server: &Server, series: &str, value: u64) {
        let there = async {
            while self.metric(server, series).await != value as f64 {
                sleep(Duration::from_millis(10)).await;
            }
        };
        timeout(EVER, there).await.unwrap_or_else(|_| panic!("{series} never came to {value}"));
    }

    /// A new one each time, which knows nothing of the ones before.
    pub fn agent(&self, index: usize) -> Agent {
        let account = AccountId { hub: HubId(0), index: AccountIndex(index as u32) };
        Agent::new(self.fleet.network().ledger, account, self.payers[index].clone())
    }

    pub fn terms(&self, amount: u64) -> Requirements {
        Requirements::new(self.fleet.network().ledger, ProviderId(0), Amount(amount), None)
    }

    /// The terms of the model, as a wallet accepts them: with the first payment as their amount.
    pub async fn model_terms(&self, gate: &Server) -> Requirements {
        let line = format!("POST {}{CHAT}", gate.url);
        let offer = self.agent(0).call(&line, None, &Prompt::default().body()).await.json().await;
        let mut terms: Requirements = serde_json::from_value(offer["accepts"][0].clone()).unwrap();
        terms.amount.0 = Amount(UNIT_PRICE);
        terms
    }

    /// The hub has receipted exactly `amount`, and the servers claim it with no help.
    pub async fn assert_earned(&self, amount: u64) {
        let root = timeout(EVER, self.fleet.client().settled(HubId(0))).await.unwrap().unwrap();
        assert_eq!(root.providers.sum, amount);
        let claimed = async {
            while self.fleet.ledger().balance(self.payee).await != Ok(Amount(amount)) {
                sleep(Duration::from_millis(100)).await;
            }
        };
        timeout(EVER, claimed).await.unwrap();
        self.fleet.crashed().unwrap();
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}
