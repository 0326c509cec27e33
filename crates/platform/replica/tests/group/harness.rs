//! Starts, stops and watches a group, and writes to it.

use std::{
    fs,
    net::{Ipv4Addr, TcpListener},
    ops::Range,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures_util::FutureExt;
use meterline_host::{Host, keyfile};
use meterline_protocol::SecretKey;
use meterline_replica::{Config, Error, Lane, Machine, Member, Replica, ReplicaId, Status, Tuning};
use meterline_world::{Exit, MachineId, script::Stage};
use tempfile::TempDir;
use tokio::{sync::oneshot, task::JoinHandle, time::sleep};

use crate::{
    faults::{Faults, Faulty},
    machine::{Tape, command},
    restart::watermark,
};

/// Only there to end a test that hangs.
const PATIENCE: Duration = Duration::from_secs(60);

/// Long enough for several elections, if the barrier allowed any.
pub const A_WHILE: Duration = Duration::from_secs(2);

/// The promised limit on a failover.
pub const PROMISED: Duration = Duration::from_secs(10);

pub async fn soon<T>(what: &str, work: impl Future<Output = T>) -> T {
    tokio::time::timeout(PATIENCE, work).await.unwrap_or_else(|_| panic!("gave up on: {what}"))
}

pub async fn until<T>(what: &str, mut look: impl AsyncFnMut() -> Option<T>) -> T {
    soon(what, async {
        loop {
            if let Some(found) = look().await {
                return found;
            }
            sleep(Duration::from_millis(10)).await;
        }
    })
    .await
}

/// Below the range from which outgoing connections get ports, so that none takes it meanwhile.
/// Each process has its own loopback address, since several run at once in the search for planted bugs.
pub fn free_address() -> String {
    static TRIED: AtomicU32 = AtomicU32::new(0);
    if let Some(stage) = Stage::current() {
        let name = format!("machine-{}", TRIED.fetch_add(1, Relaxed));
        stage.with(|world| world.add(&name));
        return format!("{name}:1");
    }
    let host = Ipv4Addr::from(u32::from(Ipv4Addr::new(127, 128, 0, 0)) + std::process::id());
    let port = || 10_000 + TRIED.fetch_add(1, Relaxed) % 20_000;
    let mut addresses = std::iter::repeat_with(|| format!("{host}:{}", port()));
    addresses.find(|address| TcpListener::bind(address).is_ok()).unwrap()
}

pub struct Node {
    pub config: Config,
    pub key: SecretKey,
    pub folder: PathBuf,
    pub faults: Arc<Faults>,
    pub glitch: Arc<AtomicBool>,
    pub apply_ms: Arc<AtomicU64>,
    replica: Option<Replica<Tape>>,
}

impl Node {
    /// Its folder is real, wherever it runs.
    async fn host(&self) -> Host {
        let real = until("a free folder", async || Host::os(&self.folder).ok()).await;
        let net = Arc::new(Faulty(real.net, self.faults.clone()));
        let disk = Arc::new(Faulty(real.disk, self.faults.clone()));
        Host { net, disk, system: Arc::new(Faulty(real.system, self.faults.clone())) }
    }

    fn simulated_machine(&self) -> Option<(Stage, MachineId)> {
        let (stage, name) = (Stage::current()?, self.config.listen.split_once(':')?.0);
        let machine = stage.with(|world| world.find(name));
        Some((stage, machine))
    }

    async fn run(&self, tape: Tape) -> Result<Replica<Tape>, Error> {
        let (host, config, key) = (self.host().await, self.config.clone(), self.key.clone());
        let Some((stage, machine)) = self.simulated_machine() else {
            return Replica::start(host, config, key, tape).await;
        };
        let (faults, (started, replica)) = (self.faults.clone(), oneshot::channel());
        stage.kill(machine).await;
        stage.start(machine, async move |Host { net, system, .. }| {
            let net = Arc::new(Faulty(net, faults.clone()));
            let host = Host { net, disk: host.disk, system: Arc::new(Faulty(system, faults)) };
            let _ = started.send(Replica::start(host, config, key, tape).await);
            std::future::pending::<Exit>().await
        });
        replica.await.expect("it runs until it is killed")
    }
}

/// Makes tests of these functions that run in real time, in simulated time, or both. Simulated threads
/// take turns, so a test that blocks one needs real time.
macro_rules! tests {
    (real: [$($real:ident),* $(,)?], simulated: [$($simulated:ident),* $(,)?]) => {
        mod real {
            $(#[tokio::test] async fn $real() { super::$real().await })*
        }
        mod simulated {
            $(#[test] fn $simulated() { meterline_world::script::play(0, super::$simulated()) })*
        }
    };
}
pub(crate) use tests;

pub struct Group {
    pub nodes: Vec<Node>,
    root: TempDir,
}

impl Group {
    /// Its logs are purged often, and most of what is left is not cached.
    pub async fn created(size: u8) -> Self {
        let filter = tracing_subscriber::EnvFilter::from_default_env();
        let _ = tracing_subscriber::fmt().with_env_filter(filter).with_test_writer().try_init();
        // A simulated sync takes no time, so there are many.
        let parent = Stage::current().map_or_else(std::env::temp_dir, |_| "/dev/shm".into());
        let root = tempfile::tempdir_in(parent).unwrap();
        let keys: Vec<_> = (0..size).map(|_| keyfile::generate()).collect();
        let member = |key: &SecretKey| Member::new(free_address(), key.public());
        let members: Vec<_> = keys.iter().map(member).collect();
        let mut nodes = Vec::new();
        for ((id, key), Member { address, .. }) in (0..).zip(keys).zip(&members) {
            let mut config = Config::new(ReplicaId(id), address.clone(), members.clone());
            config.group = "tape".into();
            config.tuning = Tuning {
                deadline_ms: PATIENCE.as_millis() as u64,
                streams: 3,
                segment_bytes: 64 << 10,
                cache_bytes: 32 << 10,
                checkpoint_floor_bytes: 512 << 10,
                ..Tuning::default()
            };
            let folder = root.path().join(id.to_string());
            let (faults, glitch, apply_ms) = Default::default();
            let node = Node { config, key, folder, faults, glitch, apply_ms, replica: None };
            meterline_replica::create(&node.host().await, &node.config).await.unwrap();
            nodes.push(node);
        }
        Self { nodes, root }
    }

    /// Makes a node for the last of these members, with an empty folder. Returns its id.
    pub fn push(&mut self, key: SecretKey, members: Vec<Member>) -> usize {
        let (id, listen) = (self.nodes.len(), members.last().unwrap().address.clone());
        let config =
            Config { id: ReplicaId(id as u8), listen, members, ..self.nodes[0].config.clone() };
        let folder = self.root.path().join(id.to_string());
        let (faults, glitch, apply_ms) = Default::default();
        self.nodes.push(Node { config, key, folder, faults, glitch, apply_ms, replica: None });
        id
    }

    pub async fn serving(size: u8) -> Self {
        Self::created(size).await.started().await
    }

    /// For a test in which no lane may break: only a replica that lags for seconds is sent a checkpoint.
    pub async fn keeping_its_log(size: u8) -> Self {
        let mut group = Self::created(size).await;
        group.nodes.iter_mut().for_each(|n| n.config.tuning.checkpoint_floor_bytes = 1 << 40);
        group.started().await
    }

    pub async fn started(mut self) -> Self {
        self.start(self.all()).await;
        for id in self.all() {
            self.until_status(id, "serving", |status| status.serving).await;
        }
        self
    }

    pub fn all(&self) -> Range<usize> {
        0..self.nodes.len()
    }

    pub fn replica(&self, id: usize) -> &Replica<Tape> {
        self.nodes[id].replica.as_ref().expect("it is running")
    }

    pub fn status(&self, id: usize) -> Status {
        self.replica(id).status().borrow().clone()
    }

    pub async fn try_start(&mut self, id: usize) -> Result<(), Error> {
        let node = &mut self.nodes[id];
        let mut tape = Tape::default();
        tape.glitch = node.glitch.clone();
        tape.apply_ms = node.apply_ms.clone();
        node.replica = Some(node.run(tape).await?);
        Ok(())
    }

    pub async fn start(&mut self, ids: impl IntoIterator<Item = usize>) {
        for id in ids {
            self.try_start(id).await.unwrap();
        }
    }

    /// Stops them without notice, and waits until they have let go of their folders.
    pub async fn kill(&mut self, ids: impl IntoIterator<Item = usize> + Clone) {
        ids.clone().into_iter().for_each(|id| self.nodes[id].replica = None);
        for id in ids {
            if let Some((stage, machine)) = self.nodes[id].simulated_machine() {
                stage.kill(machine).await;
            }
            until("a free folder", async || Host::os(&self.nodes[id].folder).ok()).await;
        }
    }

    pub async fn until_status(&self, id: usize, what: &str, holds: impl Fn(&Status) -> bool) {
        until(what, async || holds(&self.status(id)).then_some(())).await;
    }

    pub async fn leader(&self) -> usize {
        let leads = |id: &usize| self.status(*id).leading && self.status(*id).serving;
        until("a leader", async || self.running().find(leads)).await
    }

    pub async fn follower(&self) -> usize {
        let leader = self.leader().await;
        self.running().find(|id| *id != leader).unwrap()
    }

    fn running(&self) -> impl Iterator<Item = usize> {
        self.all().filter(|id| self.nodes[*id].replica.is_some())
    }

    /// One at a time, so that each is a log entry.
    pub async fn write(&self, through: usize, writer: u32, counts: Range<u32>) {
        for count in counts {
            assert_eq!(self.replica(through).propose(command(writer, count)).await, Ok(count));
        }
    }

    /// Like `write`, where no majority has the same results: each is applied, and none is answered.
    pub async fn write_unanswered(&self, through: usize, writer: u32, counts: Range<u32>) {
        let replica = self.replica(through);
        for count in counts {
            let mut lane = replica.lane();
            lane.propose(command(writer, count)).unwrap();
            let is_applied = move |tape: &Tape| tape.of(writer).len() > count as usize;
            let applied = async {
                while !replica.peek(is_applied).await.unwrap() {
                    sleep(Duration::from_millis(1)).await;
                }
            };
            soon("a command to be applied", applied).await;
            assert!(!matches!(lane.next().now_or_never(), Some(Ok(_))), "{count} was answered");
        }
    }

    /// Every running replica has exactly these many commands of each writer, in order, and all
    /// have the writers interleaved alike.
    pub async fn expect(&self, written: &[(u32, u32)]) {
        let mut digests = Vec::new();
        for id in self.running() {
            for &(writer, count) in written {
                let counts = self.replica(id).read(move |tape| tape.of(writer)).await.unwrap();
                assert!(counts.iter().copied().eq(0..count), "replica {id}, writer {writer}");
            }
            digests.push(self.replica(id).read(Tape::digest).await.unwrap());
        }
        assert!(digests.iter().all(|digest| *digest == digests[0]));
    }

    /// A stopped replica's files whose names begin with `prefix`.
    pub fn files(&self, id: usize, prefix: &str) -> Vec<PathBuf> {
        files(&self.nodes[id].folder, prefix)
    }

    pub fn wipe(&self, id: usize) {
        self.files(id, "").iter().for_each(|file| fs::remove_file(file).unwrap());
    }

    /// Drops what a stopped replica's machine held in memory, as a loss of power would.
    pub fn lose_memory(&self, id: usize) {
        meterline_host::memory::forget(&self.nodes[id].folder).unwrap();
    }

    pub fn back_up(&self, id: usize) {
        copy(&self.nodes[id].folder, &self.root.path().join(format!("{id}-old")));
    }

    /// Replaces the log and the checkpoint of one stopped replica with those of another. It gets that
    /// one's watermark too, since its own could show them to be old.
    pub fn copy_state(&self, from: usize, to: usize) {
        self.lose_memory(to);
        let file = self.nodes[to].faults.lasting_file.lock().clone().unwrap();
        file.write_at(&watermark(self, from), 0).unwrap();
        for prefix in ["log-", "checkpoint", "generation-"] {
            self.files(to, prefix).iter().for_each(|file| fs::remove_file(file).unwrap());
            for file in self.files(from, prefix) {
                fs::copy(&file, self.nodes[to].folder.join(file.file_name().unwrap())).unwrap();
            }
        }
    }

    pub fn rewind(&self, id: usize) {
        self.wipe(id);
        copy(&self.root.path().join(format!("{id}-old")), &self.nodes[id].folder);
    }
}

fn files(folder: &Path, prefix: &str) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).unwrap().map(Result::unwrap);
    let named = entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(prefix));
    let mut files: Vec<_> = named.map(|entry| entry.path()).collect();
    files.sort();
    files
}

fn copy(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for file in files(from, "") {
        fs::copy(&file, to.join(file.file_name().unwrap())).unwrap();
    }
}

/// Keeps one lane busy, and checks every output.
pub struct Writer {
    name: u32,
    confirmed: Arc<AtomicU32>,
    finish: Arc<AtomicBool>,
    task: JoinHandle<()>,
}

impl Writer {
    const IN_FLIGHT: usize = 16;

    pub fn start(mut lane: Lane<u32>, name: u32) -> Self {
        let (confirmed, finish) = <(Arc<AtomicU32>, Arc<AtomicBool>)>::default();
        let (count, told_to_finish) = (confirmed.clone(), finish.clone());
        let task = tokio::spawn(async move {
            let mut proposed = 0;
            while !told_to_finish.load(Relaxed) || lane.in_flight() > 0 {
                while !told_to_finish.load(Relaxed) && lane.in_flight() < Self::IN_FLIGHT {
                    lane.propose(command(name, proposed)).unwrap();
                    proposed += 1;
                }
                assert_eq!(lane.next().await, Ok(count.load(Relaxed)));
                count.fetch_add(1, Relaxed);
            }
        });
        Self { name, confirmed, finish, task }
    }

    /// Waits for commands that have not been proposed yet to be confirmed.
    pub async fn makes_progress(&self) {
        let goal = self.confirmed.load(Relaxed) + 4 * Self::IN_FLIGHT as u32;
        until("progress", async || (self.confirmed.load(Relaxed) > goal).then_some(())).await;
    }

    /// Its name, and how many commands it wrote.
    pub async fn finish(self) -> (u32, u32) {
        self.finish.store(true, Relaxed);
        soon("the last outputs", self.task).await.unwrap();
        (self.name, self.confirmed.load(Relaxed))
    }
}
