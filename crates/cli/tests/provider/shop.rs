//! A running fleet with one provider, and payers at hub 0.

use std::{
    path::PathBuf,
    process::{Child, Command, Output, Stdio},
    sync::{Arc, Mutex},
    time::Duration,
};

use futures_util::future::try_join_all;
use meterline_client::{Outcome, Provider};
use meterline_cluster::{Fleet, Group, Launch, NodeId, Plan};
use meterline_host::{Tls, keyfile};
use meterline_keeper::{Keeper, Location, Policy, store::Purpose};
use meterline_liar::Thief;
use meterline_protocol::{
    AccountId, AccountIndex, Amount, Height, HubId, ProviderId, Receipt, SecretKey, Voucher,
    ledger::{Action, GenesisAccount, GenesisProvider, Terms},
};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

const PROGRAM: &str = env!("CARGO_BIN_EXE_meterline");
pub const HUB: HubId = HubId(0);
pub const DEPOSIT: Amount = Amount(1000);
/// More than fit in one transaction.
pub const PAYERS: u32 = 80;
/// Only a hang takes this long.
const EVER: Duration = Duration::from_secs(120);

pub struct Shop {
    pub fleet: Fleet,
    pub key: SecretKey,
    pub payers: Vec<SecretKey>,
    payee: SecretKey,
    folder: TempDir,
}

/// A process that is killed when this is dropped.
pub struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

pub fn account(index: u32) -> AccountId {
    AccountId { hub: HUB, index: AccountIndex(index) }
}

/// Adds about 600 KB to the store's log, and nothing to its takings.
pub async fn fill_log(keeper: &Keeper, voucher: Voucher, receipt: &Receipt) {
    try_join_all((0..3500).map(|_| keeper.keep(voucher, receipt, Purpose::Evidence)))
        .await
        .unwrap();
}

/// Waits until `condition` holds.
pub async fn until(what: &str, condition: impl AsyncFn() -> bool) {
    let waiting = async {
        while !condition().await {
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(EVER, waiting).await.unwrap_or_else(|_| panic!("waited in vain for {what}"));
}

impl Shop {
    pub async fn start(terms: Terms) -> Self {
        Self::start_with(|plan| plan.terms = terms).await
    }

    /// `adjust` may change the plan, which already has the provider and the payers' accounts.
    pub async fn start_with(adjust: impl FnOnce(&mut Plan)) -> Self {
        Self::launch(adjust, true).await
    }

    /// The hub never runs, and a thief has its hot key.
    pub async fn with_a_thief(terms: Terms) -> (Self, Thief) {
        let shop = Self::launch(|plan| plan.terms = terms, false).await;
        let key = shop.key_of(NodeId { group: Group::Hub(HUB), replica: 0 });
        let mut thief = Thief::new(shop.fleet.ledger(), Arc::new(Tls::default()), HUB, key);
        thief.catch_up().await.unwrap();
        (shop, thief)
    }

    async fn launch(adjust: impl FnOnce(&mut Plan), runs_hub: bool) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let key = keyfile::generate();
        let payee = keyfile::generate();
        let payers = Vec::from_iter((0..PAYERS).map(|_| keyfile::generate()));
        let opened = |owner| GenesisAccount { owner, signer: owner, deposit: DEPOSIT, pairs: 1 };
        let mut plan = Plan::local(2, 1).unwrap();
        plan.epoch_ms = 500;
        plan.providers = vec![GenesisProvider { key: key.public(), payee: payee.public() }];
        plan.balances = vec![(key.public(), Amount(1_000_000))];
        plan.hubs[0].accounts = payers.iter().map(SecretKey::public).map(opened).collect();
        adjust(&mut plan);
        keyfile::write(&folder.path().join("shop.key"), &key).unwrap();
        let mut layout = plan.write(folder.path()).await.unwrap();
        layout.nodes.retain(|node| runs_hub || node.group != Group::Hub(HUB));
        let fleet = Fleet::start(layout, Launch::new(PROGRAM)).await.unwrap();
        Self { fleet, key, payers, payee, folder }
    }

    /// A hub's hot key, or a validator's key.
    pub fn key_of(&self, node: NodeId) -> SecretKey {
        let file = self.fleet.layout().folder_of(node).join(format!("{}.key", node.group.kind()));
        keyfile::read(&file).unwrap()
    }

    pub fn provider(&self) -> Provider {
        Provider::new(self.fleet.client(), ProviderId(0), self.key.clone())
    }

    /// The store that the program uses too.
    pub fn file(&self) -> PathBuf {
        self.folder.path().join("shop.receipts")
    }

    pub fn keeper(&self, policy: Policy) -> Keeper {
        Keeper::open(self.provider(), &self.file(), policy).unwrap()
    }

    /// An instance with a store of its own.
    pub async fn instance(&self, name: &str, policy: Policy) -> Keeper {
        let file = self.folder.path().join(name);
        Keeper::open_to_sell(self.provider(), &Location::File(file), policy).await.unwrap()
    }

    pub fn sign(&self, payer: u32, total: u64) -> Voucher {
        let key = &self.payers[payer as usize];
        Voucher::sign(
            key,
            self.fleet.network().ledger,
            account(payer),
            ProviderId(0),
            Amount(total),
        )
    }

    pub async fn pay(&self, keeper: &Keeper, payer: u32, total: u64) {
        let outcome = keeper.accept(self.sign(payer, total), None).await.unwrap();
        assert!(matches!(outcome, Outcome::Paid(_)), "{outcome:?}");
    }

    pub fn kill(&self, group: Group) {
        self.fleet.members(group).for_each(|node| node.kill());
    }

    pub fn restart(&self, group: Group) {
        self.fleet.members(group).for_each(|node| node.start().unwrap());
    }

    /// Has the owner freeze the hub.
    pub async fn freeze(&self) {
        let owner = keyfile::read(&self.fleet.layout().owner_key_file(HUB)).unwrap();
        self.fleet.ledger().execute(&owner, Action::Freeze { hub: HUB }).await.unwrap();
    }

    /// What the hot key has for fees.
    pub async fn fee_money(&self) -> Amount {
        self.fleet.ledger().balance(self.key.public()).await.unwrap()
    }

    pub async fn earnings(&self) -> Amount {
        self.fleet.ledger().balance(self.payee.public()).await.unwrap()
    }

    pub async fn await_earnings(&self, amount: u64) {
        until(&format!("earnings of {amount}"), async || self.earnings().await == Amount(amount))
            .await;
    }

    pub async fn await_blocks(&self, count: u64) {
        let now = self.fleet.ledger().reach(Height(0)).await.unwrap();
        self.fleet.ledger().reach(Height(now.0 + count)).await.unwrap();
    }

    /// Runs the program as the provider, and returns its standard output.
    pub async fn run(&self, line: &str) -> String {
        let output = self.output(line, async { None }).await;
        assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    /// As [`Self::run`], but returns its exit code, and all that it said.
    pub async fn try_run(&self, line: &str) -> (i32, String) {
        self.try_run_until(line, async { None }).await
    }

    /// As [`Self::try_run`], and sends it the signal when there is one.
    pub async fn try_run_until(
        &self,
        line: &str,
        signal: impl Future<Output = Option<Signal>>,
    ) -> (i32, String) {
        let Output { status, stdout, stderr } = self.output(line, signal).await;
        (status.code().unwrap(), String::from_utf8([stdout, stderr].concat()).unwrap())
    }

    async fn output(&self, line: &str, signal: impl Future<Output = Option<Signal>>) -> Output {
        let [stdout, stderr] = [(); 2].map(|()| tempfile::NamedTempFile::new().unwrap());
        let mut command = self.command(line);
        command.stdout(stdout.reopen().unwrap()).stderr(stderr.reopen().unwrap());
        let running = Mutex::new(Running(command.spawn().unwrap()));
        if let Some(signal) = signal.await {
            kill_process(Pid::from_child(&running.lock().unwrap().0), signal).unwrap();
        }
        let status = || running.lock().unwrap().0.try_wait().unwrap();
        until(line, async || status().is_some()).await;
        let read = |file| std::fs::read(file).unwrap();
        Output { status: status().unwrap(), stdout: read(stdout), stderr: read(stderr) }
    }

    pub fn spawn(&self, line: &str) -> Running {
        Running(self.command(line).stdout(Stdio::null()).spawn().unwrap())
    }

    /// As [`Self::spawn`], and returns a function that reads what the program has logged so far.
    pub fn spawn_logged(&self, line: &str) -> (Running, impl Fn() -> String + use<>) {
        let path = self.folder.path().join("log");
        let log = std::fs::File::create(&path).unwrap();
        let running =
            Running(self.command(line).env_remove("RUST_LOG").stderr(log).spawn().unwrap());
        (running, move || std::fs::read_to_string(&path).unwrap())
    }

    fn command(&self, line: &str) -> Command {
        let mut command = Command::new(PROGRAM);
        command.args(line.split(' ')).args(["--key", "shop.key", "--network", "network.toml"]);
        command.current_dir(self.folder.path());
        command
    }
}
