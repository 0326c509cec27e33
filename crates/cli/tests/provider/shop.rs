//! A running fleet with one provider, and payers at hub 0.

use std::{
    path::PathBuf,
    process::{Command, Stdio},
    sync::Arc,
};

use futures_util::future::try_join_all;
use meterline_client::{Outcome, Provider};
use meterline_cluster::{Group, Launch, NodeId, Plan};
use meterline_fixture::{Fixture, Parties, Running, command, extends_fixture, said};
pub use meterline_fixture::{account, until};
use meterline_host::{Tls, keyfile};
use meterline_keeper::{Keeper, Location, Policy, store::Purpose};
use meterline_liar::Thief;
use meterline_protocol::{Amount, HubId, ProviderId, Receipt, SecretKey, Voucher, ledger::Terms};
use rustix::process::Signal;

const PROGRAM: &str = env!("CARGO_BIN_EXE_meterline");
pub const HUB: HubId = HubId(0);
pub const DEPOSIT: Amount = Amount(1000);
/// More than fit in one transaction.
pub const PAYERS: u32 = 80;

pub struct Shop {
    fixture: Fixture,
    pub key: SecretKey,
    pub payers: Vec<SecretKey>,
    pub payee: SecretKey,
}

extends_fixture!(Shop);

/// Adds about 600 KB to the store's log, and nothing to its takings.
pub async fn fill_log(keeper: &Keeper, voucher: Voucher, receipt: &Receipt) {
    try_join_all((0..3500).map(|_| keeper.keep(voucher, receipt, Purpose::Evidence)))
        .await
        .unwrap();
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
        let key = keyfile::generate();
        let payee = keyfile::generate();
        let payers = Vec::from_iter((0..PAYERS).map(|_| keyfile::generate()));
        let mut plan = Plan::local(2, 1).unwrap();
        plan.epoch_ms = 500;
        plan.add_provider(&key, &payee, Amount(1_000_000));
        payers.iter().for_each(|payer| plan.add_payer(payer, DEPOSIT, 1));
        adjust(&mut plan);
        let fixture = Fixture::start(plan, async |layout| {
            layout.nodes.retain(|node| runs_hub || node.group != Group::Hub(HUB));
            Launch::new(PROGRAM)
        })
        .await;
        keyfile::write(&fixture.folder().join("shop.key"), &key).unwrap();
        Self { fixture, key, payers, payee }
    }

    pub fn provider(&self) -> Provider {
        self.provider_with(0, &self.key)
    }

    /// The store that the program uses too.
    pub fn file(&self) -> PathBuf {
        self.folder().join("shop.receipts")
    }

    pub fn keeper(&self, policy: Policy) -> Keeper {
        Keeper::open(self.provider(), &self.file(), policy).unwrap()
    }

    /// An instance with a store of its own.
    pub async fn instance(&self, name: &str, policy: Policy) -> Keeper {
        let file = self.folder().join(name);
        Keeper::open_to_sell(self.provider(), &Location::File(file), policy).await.unwrap()
    }

    pub fn sign(&self, payer: u32, total: u64) -> Voucher {
        let key = &self.payers[payer as usize];
        Voucher::sign(key, self.ledger_id(), account(payer), ProviderId(0), Amount(total))
    }

    pub async fn pay(&self, keeper: &Keeper, payer: u32, total: u64) {
        let outcome = keeper.accept(self.sign(payer, total), None).await.unwrap();
        assert!(matches!(outcome, Outcome::Paid(_)), "{outcome:?}");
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

    /// Runs the program as the provider, and returns its standard output.
    pub async fn run(&self, line: &str) -> String {
        let output = Running::output(self.command(line), async { None }).await;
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
        let output = Running::output(self.command(line), signal).await;
        (output.status.code().unwrap(), said(&output))
    }

    pub fn spawn(&self, line: &str) -> Running {
        Running(self.command(line).stdout(Stdio::null()).spawn().unwrap())
    }

    /// As [`Self::spawn`], and returns a function that reads what the program has logged so far.
    pub fn spawn_logged(&self, line: &str) -> (Running, impl Fn() -> String + use<>) {
        let path = self.folder().join("log");
        let log = std::fs::File::create(&path).unwrap();
        let running =
            Running(self.command(line).env_remove("RUST_LOG").stderr(log).spawn().unwrap());
        (running, move || std::fs::read_to_string(&path).unwrap())
    }

    fn command(&self, line: &str) -> Command {
        command(PROGRAM, self.folder(), &format!("{line} --key shop.key --network network.toml"))
    }
}
