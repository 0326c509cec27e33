//! One node's process.
//!
//! A node is *tethered*: it exits when its standard input closes, which happens however its
//! parent ends. It also has a process group of its own, so that Ctrl-C reaches the parent alone.

use std::{
    collections::BTreeMap,
    fs, io,
    os::unix::process::CommandExt,
    path::PathBuf,
    process::{Child, Command, ExitStatus, Stdio},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use meterline_host::cores;
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};
use tokio::time::{Instant, sleep};

use crate::{
    Group, Layout, NodeId,
    layout::{CONFIG, DATA, MIRROR_CONFIG},
    plan::free_addresses,
};

/// How long a node may take to hand over and exit.
const GRACE: Duration = Duration::from_secs(20);

/// How nodes are started: `program [leading_args] hub|ledger|validator run node.toml --tethered`.
#[derive(Clone, Debug)]
pub struct Launch {
    pub program: PathBuf,
    pub leading_args: Vec<String>,
    /// The cores that a node is pinned to. Those not listed run wherever the caller may.
    pub cores: BTreeMap<NodeId, Vec<usize>>,
    /// Whether the ledger's nodes and the validators, unless pinned, run only on cores that would
    /// otherwise be idle.
    ///
    /// That leaves a benchmark's cores to its hub and its generator, a gain that was not measured by itself.
    /// It is off because roots are then late on a full machine. The benchmark turns it on where the hubs
    /// have 16 cores or more, and so leave some time. See `journal/decisions/certified-roots.md`.
    pub others_give_way: bool,
    /// Where a node serves its metrics and health checks. Those not listed serve none.
    pub http: BTreeMap<NodeId, String>,
}

impl Launch {
    pub fn new(program: impl Into<PathBuf>) -> Self {
        Self {
            program: program.into(),
            leading_args: Vec::new(),
            cores: BTreeMap::new(),
            others_give_way: false,
            http: BTreeMap::new(),
        }
    }

    /// Gives every node of `layout` a port on loopback for its metrics and health checks.
    pub fn with_local_http(mut self, layout: &Layout) -> Self {
        self.http.extend(layout.nodes.iter().copied().zip(free_addresses()));
        self
    }

    pub fn this_program() -> Result<Self> {
        Ok(Self::new(std::env::current_exe().context("cannot find this program's own file")?))
    }
}

/// Dropping it kills the process.
pub struct Node {
    pub id: NodeId,
    pub folder: PathBuf,
    /// The replica's disk.
    pub data: PathBuf,
    pub config: PathBuf,
    /// All that it has printed, over all its starts.
    pub log: PathBuf,
    launch: Launch,
    /// Present from a start until a kill or a stop. If it has exited, it did so unasked.
    child: Mutex<Option<Child>>,
}

impl Node {
    pub(crate) fn new(id: NodeId, layout: &Layout, launch: Launch) -> Self {
        let folder = layout.folder_of(id);
        let config = if folder.join(MIRROR_CONFIG).exists() { MIRROR_CONFIG } else { CONFIG };
        let [data, config, log] = [DATA, config, "log"].map(|name| folder.join(name));
        Self { id, folder, data, config, log, launch, child: None.into() }
    }

    /// The words of the command line that runs it, before its configuration.
    pub fn subcommand(&self) -> [&'static str; 2] {
        [self.id.group.kind(), if self.config.ends_with(MIRROR_CONFIG) { "mirror" } else { "run" }]
    }

    /// Starts the process, and does not wait for it to serve.
    pub fn start(&self) -> Result<()> {
        let mut child = self.child.lock();
        ensure!(child.is_none(), "{} is started already", self.id);
        let log = fs::File::options().create(true).append(true).open(&self.log)?;
        let mut command = Command::new(&self.launch.program);
        command.args(&self.launch.leading_args).args(self.subcommand());
        command.arg(&self.config).arg("--tethered").process_group(0);
        if let Some(address) = self.http() {
            command.args(["--http", address]);
        }
        command.stdin(Stdio::piped()).stdout(log.try_clone()?).stderr(log);
        let spawned = match self.launch.cores.get(&self.id) {
            Some(cores) => spawn_after(|| cores::pin(cores), &mut command),
            None if self.launch.others_give_way && !matches!(self.id.group, Group::Hub(_)) => {
                let prepare = || {
                    cores::take_leftovers();
                    Ok(())
                };
                spawn_after(prepare, &mut command)
            }
            None => command.spawn(),
        };
        *child = Some(spawned.with_context(|| format!("cannot start {}", self.id))?);
        Ok(())
    }

    /// Where it serves its metrics and health checks, if it does.
    pub fn http(&self) -> Option<&str> {
        self.launch.http.get(&self.id).map(String::as_str)
    }

    /// `None` if it was killed or stopped.
    pub fn pid(&self) -> Option<u32> {
        self.child.lock().as_ref().map(Child::id)
    }

    /// SIGKILL. Returns once the process is gone.
    pub fn kill(&self) {
        if let Some(mut child) = self.child.lock().take() {
            // These fail only if it is gone already.
            let _ = (child.kill(), child.wait());
        }
    }

    /// SIGTERM. Returns once it has handed over and exited, and fails unless it did so cleanly.
    pub async fn stop(&self) -> Result<()> {
        self.signal(Signal::TERM)?;
        let deadline = Instant::now() + GRACE;
        while self.exit().is_none() && Instant::now() < deadline {
            sleep(Duration::from_millis(10)).await;
        }
        let exit = self.exit();
        self.kill();
        match exit {
            Some(exit) if exit.success() => Ok(()),
            Some(exit) => bail!("{} stopped badly ({exit}){}", self.id, self.last_words()),
            None => bail!("{} did not stop within {GRACE:?}{}", self.id, self.last_words()),
        }
    }

    /// SIGSTOP.
    pub fn pause(&self) -> Result<()> {
        self.signal(Signal::STOP)
    }

    pub fn resume(&self) -> Result<()> {
        self.signal(Signal::CONT)
    }

    /// Fails, quoting the end of its log, if it has exited unasked.
    pub fn crashed(&self) -> Result<()> {
        match self.exit() {
            Some(exit) => bail!("{} exited by itself ({exit}){}", self.id, self.last_words()),
            None => Ok(()),
        }
    }

    pub(crate) fn last_words(&self) -> String {
        let log = fs::read(&self.log).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<&str> = log.lines().collect();
        let last = lines[lines.len().saturating_sub(12)..].join("\n    ");
        format!("; {} ends:\n    {last}", self.log.display())
    }

    fn exit(&self) -> Option<ExitStatus> {
        self.child.lock().as_mut()?.try_wait().ok()?
    }

    fn signal(&self, signal: Signal) -> Result<()> {
        let mut child = self.child.lock();
        // Until a child is reaped, its id cannot have passed to another process.
        let running = child.as_mut().and_then(|child| match child.try_wait() {
            Ok(None) => Some(Pid::from_child(child)),
            _ => None,
        });
        Ok(kill_process(running.with_context(|| format!("{} is not running", self.id))?, signal)?)
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.kill();
    }
}

/// A child inherits its cores and priority from the thread that starts it, so they hold from its
/// first step.
fn spawn_after(
    prepare: impl FnOnce() -> io::Result<()> + Send,
    command: &mut Command,
) -> io::Result<Child> {
    let spawn = || prepare().and_then(|()| command.spawn());
    std::thread::scope(|scope| {
        scope.spawn(spawn).join().expect("starting a process does not panic")
    })
}
