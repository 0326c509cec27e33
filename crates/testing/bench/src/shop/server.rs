//! A server that is no node of the fleet: a gateway, a database, nginx or the API.

use std::{
    fs,
    path::{Path, PathBuf},
    process::{Child, Command, Output, Stdio},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use meterline_host::cores;
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};
use tokio::{net::TcpStream, time::sleep};

use crate::run::PATIENCE;

const POLL: Duration = Duration::from_millis(10);

/// Dropping it kills the process, and those that it has started.
pub struct Server {
    pub name: String,
    pub address: String,
    /// Empty for those of the caller.
    cores: Vec<usize>,
    log: PathBuf,
    command: Mutex<Command>,
    /// Succeeds once it serves, if to take a connection does not show that.
    probe: Option<Mutex<Command>>,
    child: Mutex<Option<Child>>,
}

impl Server {
    pub fn new(name: String, address: String, command: Command, folder: &Path) -> Self {
        let (log, command) = (folder.join(format!("{name}.log")), command.into());
        Self { name, address, cores: Vec::new(), log, command, probe: None, child: None.into() }
    }

    pub fn on_cores(mut self, cores: &[usize]) -> Self {
        self.cores = cores.into();
        self
    }

    pub fn with_probe(mut self, probe: Command) -> Self {
        self.probe = Some(probe.into());
        self
    }

    /// Returns once it serves.
    pub async fn start(&self) -> Result<()> {
        self.spawn().with_context(|| format!("cannot start {}", self.name))?;
        let deadline = Instant::now() + 5 * PATIENCE;
        while !self.serves().await {
            self.crashed()?;
            ensure!(Instant::now() < deadline, "{} does not serve{}", self.name, self.last_words());
            sleep(POLL).await;
        }
        Ok(())
    }

    fn spawn(&self) -> Result<()> {
        let log = fs::File::options().create(true).append(true).open(&self.log)?;
        // A child has the cores of the thread that starts it.
        let spawn = || {
            if !self.cores.is_empty() {
                cores::pin(&self.cores)?;
            }
            let mut command = self.command.lock();
            command.stdin(Stdio::piped()).stdout(log.try_clone()?).stderr(log).spawn()
        };
        let child = std::thread::scope(|scope| scope.spawn(spawn).join().expect("it cannot panic"));
        *self.child.lock() = Some(child?);
        Ok(())
    }

    async fn serves(&self) -> bool {
        match &self.probe {
            Some(probe) => run(&mut probe.lock()).is_ok(),
            None => TcpStream::connect(&self.address).await.is_ok(),
        }
    }

    /// Its process and then that one's children, while it runs.
    pub fn pids(&self) -> Vec<u32> {
        let mut child = self.child.lock();
        let running = child.as_mut().and_then(|it| it.try_wait().ok()?.is_none().then(|| it.id()));
        let Some(pid) = running else { return Vec::new() };
        let children = fs::read_to_string(format!("/proc/{pid}/task/{pid}/children"));
        let children = children.unwrap_or_default();
        [pid].into_iter().chain(children.split(' ').filter_map(|it| it.parse().ok())).collect()
    }

    /// A stopped parent neither starts children nor reaps them, so their ids stay theirs.
    pub fn pause(&self) {
        signal(self.pids().iter().take(1), Signal::STOP);
        signal(self.pids().iter(), Signal::STOP);
    }

    pub fn resume(&self) {
        signal(self.pids().iter().rev(), Signal::CONT);
    }

    /// Returns once all of its processes have ended.
    pub fn kill(&self) {
        self.pause();
        let pids = self.pids();
        signal(pids.iter().skip(1), Signal::KILL);
        let lives = |pid: &u32| {
            fs::read_to_string(format!("/proc/{pid}/stat")).is_ok_and(|it| !it.contains(") Z "))
        };
        while pids.iter().skip(1).any(lives) {
            std::thread::sleep(POLL);
        }
        if let Some(mut child) = self.child.lock().take() {
            // These fail only if it is gone already.
            let _ = (child.kill(), child.wait());
        }
    }

    /// Asks it to stop, and kills it if it takes long.
    pub fn stop(&self, by: Signal) {
        self.resume();
        signal(self.pids().iter().take(1), by);
        let deadline = Instant::now() + PATIENCE / 4;
        while !self.pids().is_empty() && Instant::now() < deadline {
            std::thread::sleep(POLL);
        }
        self.kill();
    }

    /// Fails, quoting the end of its log, if it has exited unasked.
    pub fn crashed(&self) -> Result<()> {
        match self.child.lock().as_mut().and_then(|it| it.try_wait().ok()?) {
            Some(exit) => bail!("{} exited by itself ({exit}){}", self.name, self.last_words()),
            None => Ok(()),
        }
    }

    fn last_words(&self) -> String {
        let log = fs::read_to_string(&self.log).unwrap_or_default();
        let lines = Vec::from_iter(log.lines());
        format!("; its log ends:\n    {}", lines[lines.len().saturating_sub(12)..].join("\n    "))
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.kill();
    }
}

fn signal<'a>(pids: impl Iterator<Item = &'a u32>, signal: Signal) {
    for pid in pids.filter_map(|pid| Pid::from_raw(*pid as i32)) {
        // A child may just have ended.
        let _ = kill_process(pid, signal);
    }
}

/// Runs a command that must succeed.
pub fn run(command: &mut Command) -> Result<Output> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    let said = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{command:?} failed: {}", said.trim());
    Ok(output)
}
