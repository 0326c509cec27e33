//! One node, and the faults that hold it.

use std::{
    fs, io,
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use meterline_cluster::{Fleet, Group, Node};
use parking_lot::Mutex;
use rand::{RngExt, rngs::StdRng};
use rustix::process::{Pid, WaitId, WaitIdOptions, waitid};
use tokio::{
    task::spawn_blocking,
    time::{Instant, sleep},
};

use super::{
    Action,
    layer::{self, Conditions},
};

/// How long a running node may take to confirm its conditions.
const CONFIRM: Duration = Duration::from_secs(30);
const SERVES_POLL: Duration = Duration::from_millis(50);
const FLIPS_PER_FILE: usize = 3;

pub struct Victim<'a> {
    pub node: &'a Node,
    /// Where it and its fellows take each other's calls. For a relay, where the hubs take its calls.
    peers: Vec<String>,
    /// Where it takes clients.
    clients: String,
    ledger: Vec<String>,
    state: Mutex<State>,
    /// Held while its files are tampered with.
    disk: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct State {
    holds: Vec<Action>,
    paused: bool,
    /// When the benchmark last started it.
    started: Option<Instant>,
    /// `None` until a fault has needed the layer.
    conditions: Option<Conditions>,
}

impl<'a> Victim<'a> {
    pub fn new(fleet: &Fleet, node: &'a Node) -> Result<Self> {
        let config: toml::Table = fs::read_to_string(&node.config)?.parse()?;
        let mut peers = Vec::new();
        let mut clients = "listen";
        if let Some(replica) = config.get("replica") {
            let replica: meterline_replica::Config = replica.clone().try_into()?;
            peers.extend(replica.members.into_iter().map(|member| member.address));
            peers.push(replica.listen);
        } else if node.id.group == Group::Relays {
            peers.extend(fleet.layout().hubs.iter().flat_map(|(_, addresses)| addresses.clone()));
        } else {
            // A validator's peers are the hubs and the other validators, and its clients ask for proofs.
            peers.extend(fleet.layout().validators.iter().map(|it| it.address.clone()));
            clients = "proofs_listen";
        }
        let ledger = config.get("network").map(|network| network["addresses"].clone().try_into());
        Ok(Self {
            node,
            peers,
            clients: config[clients].clone().try_into()?,
            ledger: ledger.transpose()?.unwrap_or_default(),
            state: Mutex::default(),
            disk: tokio::sync::Mutex::default(),
        })
    }

    pub fn has_disk(&self) -> bool {
        self.node.id.group != Group::Relays
    }

    pub fn is_held(&self) -> bool {
        !self.state.lock().holds.is_empty()
    }

    pub fn hold(&self, action: Action) -> Result<()> {
        self.state.lock().holds.push(action);
        self.obey_holds()
    }

    pub fn release(&self, action: Action) -> Result<()> {
        let mut state = self.state.lock();
        let hold = state.holds.iter().position(|held| *held == action);
        state.holds.swap_remove(hold.expect("only a hold is released"));
        drop(state);
        self.obey_holds()
    }

    fn obey_holds(&self) -> Result<()> {
        let State { holds, paused, started, conditions } = &mut *self.state.lock();
        // A kill must not hide that the node had fallen over by itself.
        self.node.crashed()?;
        if conditions.is_some() || holds.iter().any(|action| action.needs_layer()) {
            conditions.insert(self.conditions(holds)).impose(&self.node.data)?;
        }
        if holds.iter().any(|action| action.kills()) {
            self.node.kill();
            *paused = false;
            return Ok(());
        }
        if self.node.pid().is_none() {
            *started = Some(Instant::now());
            self.node.start()?;
        }
        match (std::mem::replace(paused, holds.contains(&Action::Pause)), *paused) {
            (false, true) => self.node.pause(),
            (true, false) => self.node.resume(),
            _ => Ok(()),
        }
    }

    fn conditions(&self, holds: &[Action]) -> Conditions {
        let mut conditions = Conditions::default();
        for action in holds {
            match action {
                Action::Isolate => conditions.silent.extend_from_slice(&self.peers),
                Action::CutLedger => conditions.silent.extend_from_slice(&self.ledger),
                Action::CutClients => conditions.reset.push(self.clients.clone()),
                Action::SlowDisk => conditions.slow_disk = true,
                Action::HungDisk => conditions.hung_disk = true,
                Action::Deaf => conditions.deaf = true,
                Action::MtuHole => conditions.mtu_hole = true,
                Action::HalfFlows => conditions.half_flows = true,
                _ => {}
            }
        }
        conditions
    }

    /// Waits until a running node has its conditions in force, so that no fault is missed in silence.
    pub async fn confirm(&self) -> Result<()> {
        let deadline = Instant::now() + CONFIRM;
        let is_pending = || {
            let state = self.state.lock();
            let wanted =
                state.conditions.as_ref().filter(|_| !state.paused && self.node.pid().is_some());
            wanted.is_some_and(|wanted| !wanted.are_in_force(&self.node.data))
        };
        while is_pending() {
            self.node.crashed()?;
            ensure!(Instant::now() < deadline, "{} has no fault layer", self.node.id);
            sleep(Duration::from_millis(5)).await;
        }
        Ok(())
    }

    /// Waits until a node that was killed serves again. Returns the time from its start until then,
    /// or `None` if it has not served by the `deadline`.
    pub async fn rejoin(&self, fleet: &Fleet, deadline: Instant) -> Option<Range<Instant>> {
        while Instant::now() < deadline && self.node.crashed().is_ok() {
            // Another fault may kill and start it while it is being asked.
            let started = self.state.lock().started;
            if fleet.serves(self.node.id).await && self.state.lock().started == started {
                return Some(started?..Instant::now());
            }
            sleep(SERVES_POLL).await;
        }
        None
    }

    /// Does what remains of an action once it has a hold.
    pub async fn suffer(&self, action: Action, mut random: StdRng) -> Result<()> {
        if !self.has_disk() {
            return self.confirm().await;
        }
        let _disk = self.disk.lock().await;
        let data = self.node.data.clone();
        let tamper = move || match action {
            Action::PowerLoss => layer::lose_unsynced(&data),
            Action::Wipe => empty(&data).and_then(|()| layer::forget(&data)),
            Action::Rewind => copy(&backup(&data), &data).and_then(|()| layer::forget(&data)),
            Action::Corrupt => flip_bytes(&data, &mut random).and_then(|()| layer::forget(&data)),
            _ => Ok(()),
        };
        spawn_blocking(tamper).await?.with_context(|| format!("the disk of {}", self.node.id))?;
        self.confirm().await
    }

    /// Copies its disk as it is at one instant. It stands still meanwhile.
    pub async fn back_up(&self) -> Result<()> {
        let pid = self.node.pid().and_then(|pid| Pid::from_raw(pid as i32));
        let (pid, data) = (pid.context("a node is down")?, self.node.data.clone());
        self.node.pause()?;
        let copy_when_still = move || {
            let still = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            waitid(WaitId::Pid(pid), still)?;
            copy(&data, &backup(&data))
        };
        spawn_blocking(copy_when_still).await?.context("cannot copy a disk to rewind to")?;
        self.node.resume()
    }
}

fn backup(data: &Path) -> PathBuf {
    data.with_extension("old")
}

fn empty(folder: &Path) -> io::Result<()> {
    fs::create_dir_all(folder)?;
    fs::read_dir(folder)?.try_for_each(|entry| fs::remove_file(entry?.path()))
}

fn copy(from: &Path, to: &Path) -> io::Result<()> {
    empty(to)?;
    fs::read_dir(from)?.try_for_each(|entry| {
        let entry = entry?;
        fs::copy(entry.path(), to.join(entry.file_name())).map(drop)
    })
}

/// Spares the zeros at a file's end, which may be room set aside and not data.
fn flip_bytes(folder: &Path, random: &mut StdRng) -> io::Result<()> {
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        let bytes = fs::read(&path)?;
        let Some(last) = bytes.iter().rposition(|byte| *byte != 0) else { continue };
        let file = fs::File::options().write(true).open(path)?;
        for _ in 0..FLIPS_PER_FILE {
            let place = random.random_range(0..=last);
            file.write_all_at(&[bytes[place] ^ random.random_range(1..=u8::MAX)], place as u64)?;
        }
    }
    Ok(())
}
