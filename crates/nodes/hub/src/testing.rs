//! One replica of a hub of three, for unit tests. It has no peers and runs none of the hub's tasks:
//! a test applies commands to its machine by hand, and then calls the code that it is about.

use std::sync::Arc;

use meterline_escrow::{Checked, Command, Verdicts};
use meterline_host::{Host, keyfile};
use meterline_ledger_client::Network;
use meterline_protocol::{
    AccountId, AccountIndex, Amount, AttemptId, Epoch, Height, HubId, ProviderId, Submission,
    Voucher, encode,
    feed::{Cursor, Event, Page},
};
use meterline_replica::{Machine as _, Member, Replica, ReplicaId};
use tempfile::TempDir;
use tokio::sync::{mpsc, watch};

use crate::{
    Config, Hub, Phase,
    machine::Machine,
    sealer::{Roots, Work},
};

const PAYER: AccountIndex = AccountIndex(0);
pub const PROVIDERS: u32 = 3;

pub struct TestHub {
    pub hub: Arc<Hub>,
    machine: Machine,
    _folder: TempDir,
}

impl TestHub {
    /// The hub knows of one account and of [`PROVIDERS`] providers. Its seals come with it.
    pub async fn new() -> (Self, mpsc::Receiver<Work>) {
        let folder = tempfile::tempdir().unwrap();
        let host = Host::os(folder.path()).unwrap();
        let keys = [(); 3].map(|()| keyfile::generate());
        let address = || String::from("127.0.0.1:0");
        let members = keys.iter().map(|key| Member::new(address(), key.public()));
        let config = Config {
            hub: HubId(0),
            folder: folder.path().into(),
            listen: address(),
            key_file: Default::default(),
            replica_key_file: Default::default(),
            epoch_ms: 1000,
            replica: meterline_replica::Config::new(ReplicaId(0), address(), members.collect()),
            network: Network {
                ledger: Default::default(),
                key: keys[0].public(),
                addresses: vec![address()],
                proof_sources: vec![],
            },
            limits: Default::default(),
            private_listen: None,
            listener: Default::default(),
            tuning: Default::default(),
        };
        let idle = Machine::new(host.system.clone()).0;
        let replica = Replica::start(host.clone(), config.replica.clone(), keys[0].clone(), idle);
        let (machine, view, seals) = Machine::new(host.system.clone());
        let hub = Arc::new(Hub {
            replication_sent_bytes: Arc::default(),
            client_sent_bytes: Arc::default(),
            replica: replica.await.unwrap(),
            roots: Roots::default(),
            readers: Default::default(),
            validators: Default::default(),
            fees: Default::default(),
            tally: Default::default(),
            ledgers_anchor: Default::default(),
            anchors: Default::default(),
            phase: watch::Sender::new(Phase::Away),
            key: keyfile::generate(),
            host,
            config,
            view,
        });
        let mut this = Self { hub, machine, _folder: folder };
        this.apply(&Command::Ledger(genesis()));
        (this, seals)
    }

    pub fn apply(&mut self, command: &Command) -> Verdicts {
        self.machine.apply(&encode(command))
    }

    /// Has the payer raise its total with a provider. The machine does not check the signature.
    pub fn pay(&mut self, provider: ProviderId, total: Amount) -> (Submission, Verdicts) {
        let account = AccountId { hub: self.hub.config.hub, index: PAYER };
        let ledger = self.hub.config.network.ledger;
        let voucher = Voucher::sign(&self.hub.key, ledger, account, provider, total);
        let submission = Submission { voucher, attempt: AttemptId::default(), price: None };
        let verdicts = self.apply(&Command::Vouchers(vec![Checked::Signed((&submission).into())]));
        (submission, verdicts)
    }

    pub fn seal_first_epoch(&mut self) {
        self.apply(&Command::Seal { epoch: Epoch(1), at_ms: 0 });
    }
}

fn genesis() -> Page {
    let key = || keyfile::generate().public();
    let register = |id| Event::ProviderRegistered { provider: ProviderId(id), key: key() };
    let mut events: Vec<_> = (0..PROVIDERS).map(register).collect();
    events.push(Event::AccountOpened {
        account: PAYER,
        owner: key(),
        signer: key(),
        deposit: Amount(1000),
        pairs: PROVIDERS,
    });
    Page { from: Cursor::default(), to: Cursor { height: Height(1), offset: 0 }, events }
}
