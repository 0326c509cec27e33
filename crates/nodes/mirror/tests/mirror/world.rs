//! Real mirrors and real clients, around the model of Solana.

use std::{convert::Infallible, path::PathBuf, sync::Arc, time::Duration};

use meterline_client::Client;
use meterline_host::{Folder, Host, Probe, System};
use meterline_ledger_client::{Network, Remote, status_of};
use meterline_mirror::{
    Config, Error, Identity,
    solana::{Address, Call, Rpc, Setup, address_of, wire},
};
use meterline_protocol::{Amount, Height, SecretKey, Signature, encode, ledger::Terms};
use tempfile::TempDir;
use tokio::{task::JoinHandle, time::sleep};

use crate::{
    host::Machine,
    solana::{Faults, Node, PROGRAM, Solana},
};

pub const FREE_ACCOUNTS: u32 = 3;
pub const PRIORITY: u64 = 777;

pub fn key(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}

pub fn wallet(mirror: u8) -> SecretKey {
    key(200 + mirror)
}

pub async fn pass(seconds: u64) {
    sleep(Duration::from_secs(seconds)).await;
}

pub struct World {
    pub solana: Arc<Solana>,
    machine: Arc<Machine>,
    folder: TempDir,
}

pub struct Mirror(pub JoinHandle<Result<Infallible, Error>>);

impl Mirror {
    pub async fn kill(self) {
        self.0.abort();
        assert!(self.0.await.unwrap_err().is_cancelled());
        // Its other tasks end, and free its folder.
        sleep(Duration::from_millis(1)).await;
    }
}

impl World {
    pub fn new() -> Self {
        let (mint, admin, terms) = (Address([8; 32]), key(100).public(), Terms::default());
        let setup = Setup { cluster: [0; 32], mint, admin, terms, slots_per_height: 10 };
        Self {
            solana: Solana::new(&setup),
            machine: Arc::default(),
            folder: TempDir::new().unwrap(),
        }
    }

    pub fn node(&self) -> Arc<Node> {
        Node::new(&self.solana, 0, Faults::default())
    }

    pub fn fund(&self, to: &SecretKey, amount: u64) -> Signature {
        let from = Address(encode(&[self.machine.random(); 4]).try_into().unwrap());
        let call = Call::fund(PROGRAM, address_of(to), from, to.public(), Amount(amount));
        let blockhash = encode(&[self.solana.finalized(); 4]).try_into().unwrap();
        let signed = wire::sign(&[call], &[to], blockhash);
        self.solana.land(&signed.bytes);
        signed.signature
    }

    /// A balance as the program has it in its newest slot.
    pub fn balance(&self, key: &SecretKey) -> u64 {
        self.solana.state_at(u64::MAX).chain.book().balance(&key.public()).0
    }

    /// The newest block whose slots are all final.
    pub fn final_height(&self) -> Height {
        Height(self.solana.state_at(0).head.height_at(self.solana.finalized() + 1).0 - 1)
    }

    pub fn folder(&self, mirror: u8) -> PathBuf {
        self.folder.path().join(mirror.to_string())
    }

    pub fn start(&self, mirror: u8, nodes: &[Arc<Node>]) -> Mirror {
        let disk = Arc::new(Folder::open(&self.folder(mirror)).unwrap());
        let host = Host { net: self.machine.clone(), disk, system: self.machine.clone() };
        let config = Config {
            folder: self.folder(mirror),
            listen: format!("public:{mirror}"),
            admitted_listen: format!("admitted:{mirror}"),
            key_file: PathBuf::new(),
            wallet_file: PathBuf::new(),
            rpc: Vec::new(),
            rpc_quorum: None,
            program: PROGRAM,
            ledger: self.network(&[]).ledger,
            free_accounts_per_hour: FREE_ACCOUNTS,
            priority_lamports: PRIORITY,
            max_priority_lamports: 1000 * PRIORITY,
            listener: Default::default(),
        };
        let identity = Identity { key: key(101), wallet: wallet(mirror) };
        let nodes = nodes.iter().map(|node| node.clone() as Arc<dyn Rpc>).collect();
        let run = meterline_mirror::run_with(host, config, identity, nodes, Probe::default());
        Mirror(tokio::spawn(run))
    }

    /// It outwaits any outage.
    pub fn client(&self, mirrors: &[u8]) -> Remote {
        let (net, system) = (self.machine.clone(), self.machine.clone());
        Remote::with_patience(net, system, &self.network(mirrors), Duration::MAX)
    }

    pub fn full_client(&self, mirror: u8) -> Client {
        Client::new(self.machine.clone(), self.machine.clone(), Arc::new(self.client(&[mirror])))
    }

    /// As a command connects.
    pub fn impatient_client(&self, mirror: u8) -> Remote {
        Remote::connect(self.machine.clone(), self.machine.clone(), &self.network(&[mirror]))
    }

    pub async fn serves(&self, mirror: u8) -> bool {
        let network = self.network(&[mirror]);
        status_of(&*self.machine, &network, &network.addresses[0]).await.unwrap().serving
    }

    fn network(&self, mirrors: &[u8]) -> Network {
        Network {
            ledger: self.solana.state_at(0).head.ledger,
            key: key(101).public(),
            addresses: mirrors.iter().map(|mirror| format!("public:{mirror}")).collect(),
            proof_sources: Vec::new(),
        }
    }
}
