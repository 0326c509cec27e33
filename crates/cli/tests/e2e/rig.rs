//! A running fleet with two payers at hub 0 and two providers, and ways to talk to it raw.

use std::fs;

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_client::{Outcome, Payer, Provider};
use meterline_cluster::{Group, Launch, Node, Plan};
pub use meterline_fixture::{EVER, account, until as eventually};
use meterline_fixture::{Fixture, Parties, extends_fixture};
use meterline_host::{Net, Stream, Tls, frame, keyfile};
use meterline_protocol::{
    AccountId, Amount, HubId, ProviderId, PublicKey, Receipt, SecretKey, VERSION, Voucher,
    hub::{Hello, Party, Reply, Request},
};
use tokio::{io::AsyncWriteExt, time::timeout};

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_meterline");
pub const HUB: Group = Group::Hub(HubId(0));
pub const DEPOSIT: Amount = Amount(1_000_000);
/// What each payer and each provider's hot key holds on the ledger besides.
pub const BALANCE: Amount = Amount(5_000_000);
/// What one transaction costs.
pub const FEE: Amount = Amount(1000);
pub const PRICE: Amount = Amount(10);

pub struct Rig {
    fixture: Fixture,
    pub payers: [SecretKey; 2],
    pub providers: [SecretKey; 2],
    /// The keys that the providers' earnings go to.
    pub payees: [SecretKey; 2],
}

extends_fixture!(Rig);

impl Rig {
    pub async fn start(replicas: u8) -> Self {
        Self::start_with(Plan::local(1, replicas).unwrap(), Launch::new(PROGRAM)).await
    }

    pub async fn start_with(mut plan: Plan, launch: Launch) -> Self {
        let [payers, providers, payees] = [(); 3].map(|()| [(); 2].map(|()| keyfile::generate()));
        plan.epoch_ms = 500;
        for (key, payee) in providers.iter().zip(&payees) {
            plan.add_provider(key, payee, BALANCE);
        }
        for key in &payers {
            plan.balances.push((key.public(), BALANCE));
            plan.add_payer(key, DEPOSIT, plan.terms.opening_pairs);
        }
        let fixture = Fixture::start(plan, async |layout| launch.with_local_http(layout)).await;
        Self { fixture, payers, providers, payees }
    }

    /// A new instance each time, which knows nothing of the ones before.
    pub async fn payer(&self, index: usize) -> Payer {
        Payer::resume(self.client(), self.payers[index].clone()).await.unwrap()
    }

    /// A new instance each time, with connections of its own.
    pub fn provider(&self, id: usize) -> Provider {
        self.provider_with(id as u32, &self.providers[id])
    }

    /// By payer 0.
    pub fn sign(&self, account: AccountId, provider: u32, total: u64) -> Voucher {
        let ledger = self.ledger_id();
        Voucher::sign(&self.payers[0], ledger, account, ProviderId(provider), Amount(total))
    }

    /// Provider 0 claims, and its payee ends up holding exactly `receipted`.
    pub async fn assert_paid(&self, receipted: Amount) {
        timeout(EVER, self.client().settled(HubId(0))).await.unwrap().unwrap();
        let claim = self.provider(0).claim().await.unwrap();
        assert_eq!(claim.missed, []);
        assert_eq!(self.fleet.ledger().balance(self.payees[0].public()).await, Ok(receipted));
        self.fleet.crashed().unwrap();
    }

    /// The address at which a group's first node takes clients, and the key it shows them.
    pub fn door(&self, group: Group) -> (&str, PublicKey) {
        self.public_ports(group)[0]
    }

    pub async fn dial(&self, group: Group, key: Option<&SecretKey>) -> Raw {
        let (address, theirs) = self.door(group);
        Raw::new(Tls::default().dial(address, theirs, key).await.unwrap())
    }

    pub fn hello(&self, party: Party) -> Hello {
        Hello { version: VERSION, ledger: self.ledger_id(), hub: HubId(0), party }
    }

    pub async fn greet(&self, party: Party, key: Option<&SecretKey>) -> Raw {
        let mut raw = self.dial(HUB, key).await;
        assert_eq!(raw.call::<Reply>(&Request::Hello(self.hello(party))).await, Reply::Welcome);
        raw
    }
}

/// One request, which must be receipted as a step of exactly the price.
pub async fn buy(payer: &Payer, provider: &Provider) -> Receipt {
    let voucher = payer.pay(provider.id(), PRICE).await.unwrap();
    let outcome = provider.accept(voucher, Some(PRICE)).await;
    let Outcome::Paid(receipt) = outcome else { panic!("{voucher:?} got {outcome:?}") };
    assert_eq!(receipt.statement.previous + PRICE, voucher.total);
    receipt
}

pub fn config_of(node: &Node) -> toml::Table {
    fs::read_to_string(&node.config).unwrap().parse().unwrap()
}

pub fn framed(message: &impl BorshSerialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    frame::put(&mut bytes, message);
    bytes
}

/// A connection with no library to keep it polite.
pub struct Raw {
    pub stream: Stream,
    reader: frame::Reader,
}

impl Raw {
    pub fn new(stream: Stream) -> Self {
        Self { stream, reader: frame::Reader::new(1 << 20) }
    }

    pub async fn write(&mut self, bytes: &[u8]) {
        self.stream.write_all(bytes).await.unwrap();
        self.stream.flush().await.unwrap();
    }

    pub async fn next<T: BorshDeserialize>(&mut self) -> Result<T, frame::Error> {
        timeout(EVER, self.reader.next(&mut self.stream)).await.unwrap()
    }

    pub async fn call<T: BorshDeserialize>(&mut self, request: &impl BorshSerialize) -> T {
        self.write(&framed(request)).await;
        self.next().await.unwrap()
    }
}
