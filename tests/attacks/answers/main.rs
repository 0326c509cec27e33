//! A hub's answer to a payment is lost, and the hub can never repeat it. If the provider is paid for
//! that step, the payer must get it as credit, once. A payer that only pretends must get nothing.
//!
//! The tests are marked as ignored only so that `./check` plays them once, through `tests/attacks/run`.

mod freezes;
mod library;
mod live_hubs;
#[allow(dead_code, reason = "the gateway's own tests use the rest")]
#[path = "../../../crates/cli/tests/gate/world/mod.rs"]
mod world;

use std::time::Duration;

use meterline_client::keyfile;
use meterline_cluster::{Group, Plan};
use meterline_fixture::Proxy;
use meterline_gate::x402::Payment;
use meterline_protocol::{HubId, SecretKey, ledger::Action};
use serde_json::Value::Null;
use tokio::{
    net::TcpStream,
    time::{sleep, timeout},
};

use self::world::{DEPOSIT, EVER, PRICE, Server, Shop};

const HUB: HubId = HubId(0);
/// The hub refuses a voucher for this many steps.
const BEYOND_DEPOSIT: u64 = DEPOSIT / PRICE + 1;

async fn start(adjust: impl FnOnce(&mut Plan)) -> (Shop, Proxy) {
    let mut plan = Plan::local(1, 1).unwrap();
    adjust(&mut plan);
    Shop::plan_behind_proxy(env!("CARGO_BIN_EXE_meterline").into(), plan).await
}

impl Shop {
    /// An order at one price, whose voucher has a total of `steps` prices.
    fn steps(&self, payer: usize, steps: u64) -> Payment {
        self.agent(payer).payment(&self.terms(PRICE), steps * PRICE, PRICE)
    }

    /// Buys work with the payer's step number `step`, counting from 1.
    async fn buy_step(&self, gate: &Server, payer: usize, step: u64) {
        let payment = self.steps(payer, step);
        let answer = self.agent(payer).send(&format!("{}/work", gate.url), &payment, &Null).await;
        assert_eq!(answer.status(), 200, "{}", answer.reason());
    }

    /// Has each of these payers buy its first step. No voucher leaves before its pair's total is known.
    async fn introduce(&self, gate: &Server, payers: usize) {
        for payer in 0..payers {
            self.buy_step(gate, payer, 1).await;
        }
    }

    /// Orders a new call with a voucher that has bought work already.
    async fn replay_in_vain(&self, gate: &Server, payer: usize, steps: u64) {
        let (url, payment) = (format!("{}/work", gate.url), self.steps(payer, steps));
        assert_eq!(self.agent(payer).send(&url, &payment, &Null).await.reason(), "meterline_short");
    }

    /// Sends payments while the hub's answers are being lost, and waits until all are undecided.
    async fn leave_undecided(&self, gate: &Server, payments: &[Payment]) -> Vec<TcpStream> {
        let (mut requests, before) =
            (Vec::new(), self.metric(gate, "till_undecided").await as usize);
        for payment in payments {
            requests.push(gate.begin("/work", payment, "\r\n").await);
        }
        self.await_metric(gate, "till_undecided", (before + payments.len()) as u64).await;
        requests
    }

    /// Waits until a root on the ledger pays this many steps.
    async fn await_root(&self, steps: u64) {
        let newest = async || self.fleet.client().hub(HUB).await.unwrap().newest;
        let rooted = async {
            while newest().await.is_none_or(|it| it.root.providers.sum < steps * PRICE) {
                sleep(Duration::from_millis(100)).await;
            }
        };
        timeout(EVER, rooted).await.unwrap();
    }

    fn owner(&self) -> SecretKey {
        keyfile::read(&self.fleet.layout().owner_key_file(HUB)).unwrap()
    }

    async fn kill_and_freeze_hub(&self) {
        self.fleet.members(Group::Hub(HUB)).for_each(|node| node.kill());
        self.fleet.ledger().execute(&self.owner(), Action::Freeze { hub: HUB }).await.unwrap();
    }

    /// Waits until the store has decided every payment. Returns all that it owes, in steps.
    async fn credit_once_decided(&self, server: &Server) -> f64 {
        self.await_metric(server, "till_undecided", 0).await;
        self.metric(server, "till_owed").await / PRICE as f64
    }
}
