//! A cluster with one provider and some payers, an API, and servers in front of it.

pub mod agent;
pub mod api;

use std::{
    fs, io,
    path::PathBuf,
    process::{Command, Stdio},
    sync::OnceLock,
};

use meterline_client::keyfile;
use meterline_cluster::{Group, Launch, Layout, NodeId, Plan};
pub use meterline_fixture::EVER;
use meterline_fixture::{
    Fixture, Parties, Postgres, Proxy, Running, account, command, extends_fixture, metrics, until,
    until_promptly, unused_address,
};
use meterline_gate::x402::{self, Payment, Requirements};
use meterline_protocol::{Amount, HubId, ProviderId, PublicKey, SecretKey};
use serde_json::Value::Null;
use tokio::{io::AsyncWriteExt, net::TcpStream, time::timeout};

use self::{
    agent::Agent,
    api::{Api, CHAT, Prompt},
};

/// Every server claims this origin, as the instances behind one load balancer do.
pub const ORIGIN: &str = "https://shop.example";
pub const DEPOSIT: u64 = 1_000_000;
/// Of anything below `/work`.
pub const PRICE: u64 = 10;
/// Of 100 tokens of output, and so a call's first payment. One token has no round price, so that
/// rounding is tested.
pub const UNIT_PRICE: u64 = 150;

pub struct Shop {
    fixture: Fixture,
    pub api: Api,
    program: PathBuf,
    payee: PublicKey,
    payers: Vec<SecretKey>,
    /// The server that several gates share.
    database: OnceLock<Postgres>,
}

extends_fixture!(Shop);

/// Dropping it is a crash.
pub struct Server {
    pub url: String,
    /// Where its metrics and health are.
    pub http: String,
    pub process: Running,
}

fn plan_with_relays(replicas: u8, relays: usize) -> Plan {
    let mut plan = Plan::local(1, replicas).unwrap();
    plan.add_local_relays(relays).unwrap();
    plan
}

impl Shop {
    pub async fn start(program: PathBuf, replicas: u8, payers: usize) -> Self {
        Self::start_with(program, Plan::local(1, replicas).unwrap(), payers, async |_| ()).await
    }

    pub async fn with_relays(program: PathBuf, replicas: u8, relays: usize) -> Self {
        Self::start_with(program, plan_with_relays(replicas, relays), 4, async |_| ()).await
    }

    /// With a hub of one replica, which is reached through the proxy.
    pub async fn behind_proxy(program: PathBuf, relays: usize) -> (Self, Proxy) {
        Self::plan_behind_proxy(program, plan_with_relays(1, relays)).await
    }

    pub async fn plan_behind_proxy(program: PathBuf, plan: Plan) -> (Self, Proxy) {
        let proxy = Proxy::default();
        let shop = Self::start_with(program, plan, 4, async |layout| {
            let folder = layout.folder_of(NodeId { group: Group::Hub(HubId(0)), replica: 0 });
            proxy.stand_before(&folder.join("node.toml"), &layout.hubs[0].1[0]).await;
        })
        .await;
        (shop, proxy)
    }

    async fn start_with(
        program: PathBuf,
        mut plan: Plan,
        payers: usize,
        prepare: impl AsyncFnOnce(&Layout),
    ) -> Self {
        let (provider, payee) = (keyfile::generate(), keyfile::generate());
        let payers: Vec<_> = (0..payers).map(|_| keyfile::generate()).collect();
        plan.epoch_ms = 500;
        plan.balances =
            payers.iter().take(2).map(|key| (key.public(), Amount(1_000_000))).collect();
        plan.add_provider(&provider, &payee, Amount(1_000_000));
        payers.iter().for_each(|payer| plan.add_payer(payer, Amount(DEPOSIT), 1));
        let fixture = Fixture::start(plan, async |layout| {
            prepare(layout).await;
            Launch::new(&program)
        })
        .await;
        keyfile::write(&fixture.folder().join("provider.key"), &provider).unwrap();
        let (api, payee) = (Api::start().await, payee.public());
        Self { fixture, api, program, payee, payers, database: OnceLock::new() }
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
        &self.database.get_or_init(Postgres::start).url
    }

    pub fn tell_database(&self, method: &str) {
        self.database.get().unwrap().tell(&[method]);
    }

    pub fn sql(&mut self, text: &str) -> String {
        self.database.get_mut().unwrap().sql(text)
    }

    pub fn has_folder(&self, name: &str) -> bool {
        self.folder().join(name).exists()
    }

    /// What a gate of this name, with the default settings, says as it refuses to start.
    pub fn refusal_to_start(&self, name: &str) -> String {
        self.configure("vllm", "", name, "");
        let (mut gate, line) =
            Running::with_first_line(self.command("gate").stderr(Stdio::piped()));
        assert_eq!(line, "", "it has started");
        io::read_to_string(gate.stderr.take().unwrap()).unwrap()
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
        fs::write(self.folder().join("gate.toml"), file).unwrap();
    }

    fn command(&self, arguments: &str) -> Command {
        let mut command = command(&self.program, self.folder(), arguments);
        command.env("RUST_LOG", "warn");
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
        let (process, line) = Running::with_first_line(&mut command);
        let url = line.strip_prefix("listening on ").expect("it did not start").into();
        Server { url, http: format!("http://{http}"), process }
    }

    /// The lines of `meterline sales` for the gate of this name, without their dates.
    pub fn sales(&self, name: &str) -> Vec<String> {
        let store = format!("{name}/{}-0/provider.receipts", self.ledger_id());
        let files = format!("--network network.toml --key provider.key --receipts {store}");
        let csv = self.run(&format!("sales --from 2020-01-01 {files}"));
        csv.lines().skip(1).map(|line| line.split_once(',').unwrap().1.into()).collect()
    }

    #[allow(dead_code, reason = "only the attacks on lost answers use it")]
    pub fn provider_key(&self) -> SecretKey {
        keyfile::read(&self.folder().join("provider.key")).unwrap()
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
        metrics::value(server.http.trim_start_matches("http://"), series).await
    }

    pub async fn await_metric(&self, server: &Server, series: &str, value: u64) {
        let is_there = async || self.metric(server, series).await == value as f64;
        until_promptly(&format!("{series} to come to {value}"), is_there).await;
    }

    /// A new one each time, which knows nothing of the ones before.
    pub fn agent(&self, index: usize) -> Agent {
        Agent::new(self.ledger_id(), account(index as u32), self.payers[index].clone())
    }

    pub fn terms(&self, amount: u64) -> Requirements {
        Requirements::new(self.ledger_id(), ProviderId(0), Amount(amount), None)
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
        // The payers' credit stays in the float.
        let is_claimed = async || {
            let ledger = self.fleet.ledger();
            let float =
                ledger.float(meterline_protocol::ProviderId(0)).await.unwrap().unwrap_or_default();
            ledger.balance(self.payee).await.map(|it| it + float.held) == Ok(Amount(amount))
        };
        until("the claim", is_claimed).await;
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
        self.process.stop().await;
    }
}
