//! A cluster with one provider and some payers, an API, and servers in front of it.

pub mod agent;
pub mod api;
pub mod proxy;

use std::{
    fs,
    io::{BufRead, BufReader, Write},
    path::PathBuf,
    process::{Child, Command, Stdio},
    sync::OnceLock,
    time::Duration,
};

use meterline_client::keyfile;
use meterline_cluster::{Fleet, Group, Launch, Layout, NodeId, Plan};
use meterline_gate::x402::{self, Payment, Requirements};
use meterline_host::{Os, System};
use meterline_protocol::{
    AccountId, AccountIndex, Amount, HubId, ProviderId, PublicKey, SecretKey,
    ledger::{GenesisAccount, GenesisProvider},
};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value::Null;
use tempfile::TempDir;
use tokio::{
    io::AsyncWriteExt,
    net::TcpStream,
    time::{sleep, timeout},
};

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
    /// The PostgreSQL server that several gates share, and its URL. It ends with its input.
    database: OnceLock<(Child, String)>,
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

/// All of 127/8 is loopback, so no other test has this address.
fn unused_address(port: u16) -> String {
    let [a, b, c, ..] = Os.random().to_le_bytes();
    format!("127.{}.{b}.{}:{port}", a.max(1), c.clamp(1, 254))
}

fn first_line(mut command: Command) -> (Child, String) {
    let mut process = command.stdout(Stdio::piped()).spawn().unwrap();
    let mut line = String::new();
    BufReader::new(process.stdout.as_mut().unwrap()).read_line(&mut line).unwrap();
    (process, line.trim().into())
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
        Self::plan_behind_proxy(program, plan_with_relays(1, relays)).await
    }

    pub async fn plan_behind_proxy(program: PathBuf, plan: Plan) -> (Self, Proxy) {
        Self::start_with(program, plan, 4, async |layout| {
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
        let owners = payers.iter().take(2).chain([&provider]);
        plan.balances = owners.map(|key| (key.public(), Amount(1_000_000))).collect();
        plan.hubs[0].accounts = payers.iter().map(SecretKey::public).map(account).collect();
        let layout = plan.write(folder.path()).await.unwrap();
        keyfile::write(&folder.path().join("provider.key"), &provider).unwrap();
        let prepared = prepare(&layout).await;
        let fleet = Fleet::start(layout, Launch::new(&program)).await.unwrap();
        let api = Api::start().await;
        (Self { fleet, api, program, payee, payers, folder, database: OnceLock::new() }, prepared)
    }

    /// A gate of the same name carries on in the same folder.
    pub fn gate(&self, name: &str, settings: &str) -> Server {
        self.gate_for("vllm", "", name, settings)
    }

    /// One of several gates, which all share a database.
    pub fn instance(&self) -> Server {
        self.gate("unused", &format!("store = '{}'", self.database()))
    }

    pub fn database(&self) -> &str {
        let start = || {
            let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/harness/servers.py");
            let mut command = Command::new("python3");
            command.args([script, "postgres"]).stdin(Stdio::piped());
            first_line(command)
        };
        self.database.get_or_init(start).1.trim_matches('"')
    }

    /// Calls a method of `Postgres` in `tests/harness/servers.py`, and does not wait for it.
    pub fn tell_database(&self, method: &str) {
        let mut input = self.database.get().unwrap().0.stdin.as_ref().unwrap();
        writeln!(input, "[\"{method}\"]").unwrap();
    }

    pub fn has_folder(&self, name: &str) -> bool {
        self.folder.path().join(name).exists()
    }

    /// What a gate of this name, with the default settings, says as it refuses to start.
    pub fn refusal_to_start(&self, name: &str) -> String {
        self.configure("vllm", "", name, "");
        let mut gate = self.command("gate");
        let mut gate = gate.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let has_started = BufReader::new(gate.stdout.take().unwrap()).lines().next().is_some();
        let _ = gate.kill();
        let output = gate.wait_with_output().unwrap();
        assert!(!has_started);
        String::from_utf8(output.stderr).unwrap()
    }

    /// A gate in front of this kind of `server`, whose one model has `model_settings` too.
    pub fn gate_for(
        &self,
        server: &str,
        model_settings: &str,
        name: &str,
        settings: &str,
    ) -> Server {
        self.configure(server, model_settings, name, settings);
        self.server("gate")
    }

    fn configure(&self, server: &str, model_settings: &str, name: &str, settings: &str) {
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
    }

    fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(&self.program);
        command.args(arguments.split(' ')).current_dir(self.folder.path()).env("RUST_LOG", "warn");
        command
    }

    /// Runs a command that must succeed, and returns its output.
    pub fn run(&self, arguments: &str) -> String {
        let output = self.command(arguments).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    pub fn server(&self, arguments: &str) -> Server {
        let mut command = self.command(arguments);
        let http = unused_address(9402);
        command.args(["--http", &http]);
        let (process, line) = first_line(command);
        let url = line.strip_prefix("listening on ").expect("it did not start").into();
        Server { url, http: format!("http://{http}"), process }
    }

    /// The lines of `meterline sales` for the gate of this name, without their dates.
    pub fn sales(&self, name: &str) -> Vec<String> {
        let store = format!("{name}/{}-0/provider.receipts", self.fleet.network().ledger);
        let files = format!("--network network.toml --key provider.key --receipts {store}");
        let csv = self.run(&format!("sales --from 2020-01-01 {files}"));
        csv.lines().skip(1).map(|line| line.split_once(',').unwrap().1.into()).collect()
    }

    #[allow(dead_code, reason = "only the attacks on lost answers use it")]
    pub fn provider_key(&self) -> SecretKey {
        keyfile::read(&self.folder.path().join("provider.key")).unwrap()
    }

    /// A payer's credit, by an inquiry.
    pub async fn credit(&self, gate: &Server, payer: usize) -> u64 {
        let (agent, url) = (self.agent(payer), format!("{}/work", gate.url));
        let answer = agent.send(&url, &agent.payment(&self.terms(PRICE), 0, 0), &Null).await;
        assert_eq!(answer.reason(), "meterline_inquiry");
        answer.credit()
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

impl Server {
    /// Sends a request as far as `rest` goes, which starts with the header that frames its body.
    pub async fn begin(&self, path: &str, payment: &Payment, rest: &str) -> TcpStream {
        let head = format!(
            "POST {path} HTTP/1.1\r\nhost: gate\r\npayment-signature: {}\r\n{rest}",
            x402::to_header(payment).to_str().unwrap()
        );
        let mut stream = TcpStream::connect(self.url.trim_start_matches("http://")).await.unwrap();
        stream.write_all(head.as_bytes()).await.unwrap();
        stream
    }

    /// Asks the server to stop, as an operator would, and waits until it has.
    pub async fn stop(&mut self) {
        kill_process(Pid::from_child(&self.process), Signal::TERM).unwrap();
        while self.process.try_wait().unwrap().is_none() {
            sleep(Duration::from_millis(10)).await;
        }
        assert!(self.process.wait().unwrap().success());
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}
