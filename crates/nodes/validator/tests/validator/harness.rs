//! Real validators on loopback, a ledger that makes blocks when it is told to, and a hub's side of
//! the protocol.

use std::{io, path::PathBuf, sync::Arc, time::Duration};

use async_trait::async_trait;
use meterline_host::{Host, Net, Probe, Stream, Tls, frame, reserve};
use meterline_ledger_client::Network;
use meterline_protocol::{
    Amount, Epoch, Height, HubId, LedgerId, Root, SecretKey, VERSION,
    feed::{Cursor, Event, MAX_PAGE, Page},
    ledger::{HubInfo, PostedRoot, ValidatorInfo},
    validator::{MAX_FRAME, Refusal, Reply, Request},
};
use meterline_validator::{Config, HubVitals, LedgerReader, Store, Vitals, run_with_ledger, store};
use tempfile::TempDir;
use tokio::{
    net::{TcpSocket, TcpStream},
    sync::watch,
    task::JoinHandle,
};

use crate::world::{Chain, LEDGER, posted};

/// Far longer than anything takes, even on a busy machine.
const DEADLINE: Duration = Duration::from_secs(120);

pub fn hot_key(hub: HubId) -> SecretKey {
    SecretKey::from_seed([100 + hub.0 as u8; 32])
}

/// Polls until `find` finds something.
pub async fn eventually<T>(what: &str, mut find: impl AsyncFnMut() -> Option<T>) -> T {
    let poll = async {
        loop {
            if let Some(found) = find().await {
                return found;
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(DEADLINE, poll).await.unwrap_or_else(|_| panic!("never saw that {what}"))
}

/// Each hub's record and feed, by its id. It checks nothing.
#[derive(Default)]
pub struct ScriptedLedger(pub watch::Sender<Vec<(HubInfo, Chain)>>);

impl ScriptedLedger {
    /// Adds a hub whose feed so far is `chain`. All hubs are admitted before the first block.
    pub fn admit(&self, chain: Chain, validators: Vec<ValidatorInfo>, max_pairs: u32) {
        let id = HubId(self.0.borrow().len() as u16);
        let info = HubInfo {
            id,
            key: hot_key(id).public(),
            owner: hot_key(id).public(),
            addresses: Vec::new(),
            relays: Vec::new(),
            quorum: validators.len() as u8 / 2 + 1,
            validators,
            replacements: 0,
            pending_replacement: None,
            max_pairs,
            admitted: Height(0),
            deposited: Amount(1),
            pool: Amount(1),
            accounts: chain.accounts,
            newest: None,
            closed: None,
            frozen: None,
            window_closed: false,
        };
        self.0.send_modify(|hubs| hubs.push((info, chain)));
    }

    /// Makes a block, in which `change` happens to one hub and returns that hub's events.
    pub fn block(&self, hub: HubId, change: impl FnOnce(&mut HubInfo, Height) -> Vec<Event>) {
        self.0.send_modify(|hubs| {
            hubs.iter_mut().for_each(|(_, chain)| chain.blocks.push(Vec::new()));
            let (info, chain) = &mut hubs[usize::from(hub.0)];
            let height = chain.blocks.len() - 1;
            chain.blocks[height] = change(info, Height(height as u64));
        });
    }

    pub fn post(&self, root: Root) {
        self.block(root.hub, |info, height| {
            info.newest = Some(PostedRoot { root, posted: height });
            vec![posted(&root)]
        });
    }
}

#[async_trait]
impl LedgerReader for ScriptedLedger {
    fn id(&self) -> LedgerId {
        LEDGER
    }

    async fn reach(&self, height: Height) -> io::Result<Height> {
        let tip = |hubs: &Vec<(_, Chain)>| Height(hubs[0].1.blocks.len() as u64 - 1);
        Ok(tip(&self.0.subscribe().wait_for(|hubs| tip(hubs) >= height).await.unwrap()))
    }

    async fn hubs(&self) -> io::Result<Vec<HubInfo>> {
        Ok(self.0.borrow().iter().map(|(info, _)| info.clone()).collect())
    }

    async fn feed(&self, hub: HubId, from: Cursor) -> io::Result<Page> {
        self.reach(from.height).await?;
        Ok(self.0.borrow()[usize::from(hub.0)].1.page(from, MAX_PAGE))
    }
}

pub struct Validator {
    pub key: SecretKey,
    pub info: ValidatorInfo,
    pub config: Config,
    /// Used in place of the folder, if set.
    pub store: Option<Arc<dyn Store>>,
    folder: TempDir,
    probe: Probe<Vitals>,
    task: Option<JoinHandle<()>>,
    _ports: [TcpSocket; 2],
}

impl Validator {
    pub fn new(number: u8) -> Self {
        let key = SecretKey::from_seed([200 + number; 32]);
        let ports = [(); 2].map(|()| reserve("127.0.0.1:0".parse().unwrap()).unwrap());
        let [address, proof_address] =
            ports.each_ref().map(|it| it.local_addr().unwrap().to_string());
        let folder = tempfile::tempdir().unwrap();
        let config = Config {
            folder: folder.path().into(),
            key_file: PathBuf::new(),
            store: None,
            listen: address.clone(),
            proofs_listen: proof_address.clone(),
            threads: Some(2),
            read_only: false,
            listener: Default::default(),
            network: Network {
                ledger: LEDGER,
                key: key.public(),
                addresses: Vec::new(),
                proof_sources: Vec::new(),
            },
        };
        let info = ValidatorInfo { key: key.public(), address, proof_address };
        Self {
            key,
            info,
            config,
            store: None,
            folder,
            probe: Probe::default(),
            task: None,
            _ports: ports,
        }
    }

    /// Returns once it has loaded hub 0.
    pub async fn start(&mut self, ledger: &Arc<ScriptedLedger>) {
        self.launch(ledger).await;
        self.until("it has loaded its store", |hub| hub.is_loaded).await;
    }

    pub async fn launch(&mut self, ledger: &Arc<ScriptedLedger>) {
        // The threads of an earlier run keep the folder until they have ended.
        let host =
            eventually("the folder is free", async || Host::os(self.folder.path()).ok()).await;
        let store = self.store.clone().unwrap_or_else(|| store::on_disk(&host));
        self.probe = Probe::default();
        let (config, key, probe) = (self.config.clone(), self.key.clone(), self.probe.clone());
        let run = run_with_ledger(
            host,
            config,
            key,
            store,
            ledger.clone(),
            probe,
            std::future::pending(),
        );
        self.task = Some(tokio::spawn(async { run.await.unwrap() }));
    }

    /// Stops it wherever it is, and waits until its threads have ended.
    pub async fn kill(&mut self) {
        let task = self.task.take().unwrap();
        task.abort();
        let _ = task.await;
        // The listeners' threads do not hold the folder, so they can outlast its lock.
        for address in [&self.info.address, &self.info.proof_address] {
            eventually("the port is free", async || TcpStream::connect(address).await.err()).await;
        }
        eventually("the folder is free", async || Host::os(self.folder.path()).ok()).await;
    }

    pub fn vitals(&self) -> Vitals {
        self.probe.read().unwrap_or_default()
    }

    /// Waits for something about hub 0.
    pub async fn until(&self, what: &str, is_so: impl Fn(&HubVitals) -> bool) -> HubVitals {
        eventually(what, async || self.vitals().hubs.into_iter().next().filter(&is_so)).await
    }

    pub async fn until_it_holds(&self, root: &Root) -> HubVitals {
        self.until("it holds the root", |hub| hub.status.held == root.epoch).await
    }

    /// The store's files, in the order of their names.
    pub fn files(&self) -> Vec<PathBuf> {
        let entries = std::fs::read_dir(self.folder.path()).unwrap();
        let mut files: Vec<_> = entries.map(|entry| entry.unwrap().path()).collect();
        files.sort();
        files
    }

    pub fn wipe(&self) {
        for file in self.files() {
            let _ = std::fs::remove_file(file);
        }
    }

    pub async fn dial(&self, hub: HubId, key: &SecretKey) -> Peer {
        self.greet(key, &Request::Hello { version: VERSION, ledger: LEDGER, hub }).await
    }

    pub async fn greet(&self, key: &SecretKey, hello: &Request) -> Peer {
        let stream =
            Tls::default().dial(&self.info.address, self.info.key, Some(key)).await.unwrap();
        let mut peer = Peer { stream, frames: frame::Reader::new(MAX_FRAME) };
        peer.send(hello).await;
        peer
    }

    /// Offers hub 0's refill to a validator that holds nothing, until it takes it.
    pub async fn until_it_asks_the_hub(&self) -> Peer {
        eventually("it wants the hub's refill", async || {
            let mut hub = self.dial(HubId(0), &hot_key(HubId(0))).await;
            hub.send(&Request::OfferRefill).await;
            (hub.reply().await == Ok(Reply::SendRefill { have: Epoch(0) })).then_some(hub)
        })
        .await
    }

    /// Offers a root as its hub. Returns whether the validator asked for the frames.
    pub async fn offer(&self, root: Root, frames: &[Request]) -> Result<bool, Refusal> {
        self.offer_with(Request::Offer(root), root, frames).await
    }

    /// As [`Self::offer`], with this as the first request.
    pub async fn offer_with(
        &self,
        first: Request,
        root: Root,
        frames: &[Request],
    ) -> Result<bool, Refusal> {
        let mut peer = self.dial(root.hub, &hot_key(root.hub)).await;
        peer.send(&first).await;
        let mut reply = peer.reply().await?;
        let was_asked = reply == Reply::SendChanges;
        if was_asked {
            for frame in frames {
                peer.send(frame).await;
            }
            reply = peer.reply().await?;
        }
        let Reply::Signed(signature) = reply else { panic!("unexpected {reply:?}") };
        assert!(self.info.key.verifies(&root.message(), &signature));
        Ok(was_asked)
    }
}

impl Drop for Validator {
    fn drop(&mut self) {
        self.task.iter().for_each(JoinHandle::abort);
    }
}

/// A connection to a peer listener.
pub struct Peer {
    pub stream: Stream,
    frames: frame::Reader,
}

impl Peer {
    /// A write may fail because of a refusal, which the next read shows.
    pub async fn send(&mut self, request: &Request) {
        let _ = frame::send(&mut self.stream, request).await;
    }

    /// The next reply that is not a heartbeat.
    pub async fn reply(&mut self) -> Result<Reply, Refusal> {
        loop {
            match self.frames.next(&mut self.stream).await.unwrap() {
                Reply::Working(_) => {}
                Reply::Refused(refusal) => return Err(refusal),
                reply => return Ok(reply),
            }
        }
    }
}
