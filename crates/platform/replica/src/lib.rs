//! Keeps any deterministic [`Machine`] the same on one replica, or on three to seven.
//!
//! ```text
//!  any thread      raft thread                                   machine thread    any thread
//!  Lane::propose -> forward -> (leader) merge -> Raft -> commit -> skip repeats  -> Lane::next
//!                                                 |                and apply
//!                                    log thread: write, sync           |
//!                                                          chores thread: checkpoints
//! ```
//!
//! Consensus is openraft's. Around it are the parts that it leaves to us:
//!
//! - `lanes`: ordered, exactly-once proposals from any replica, whoever leads.
//! - `log`, `checkpoint`, `recover`, `quarantine`: what is on disk, and what to do when that is damaged.
//! - `format`, `identity`: which version wrote a folder, and which replica of which group.
//! - `scrub`: finds damage while the replica runs.
//! - `apply`: the machine's thread.
//! - `membership`: who is in the group, and how an operator changes that.
//! - `net`: authenticated links between replicas.
//! - `barrier`, `rejoin`, `log::witness`, `incarnation`, `watermark`, `adoption`: the restart
//!   barrier (R7), which keeps a replica with an old disk from voting.
//! - `anchor`, `fork`: a group that was restored does not start, and overwrites no newer disk.
//! - `confirm`, `audit`: an answer waits until a majority has the same results, and a replica whose
//!   results differ stops (R8).
//! - `leadership`, `timeouts`: a leader that makes no progress is replaced.
//! - `policy`, `monitor`, `trim`, `laggards`: when to serve, checkpoint and purge.

mod adoption;
mod anchor;
mod apply;
mod audit;
mod barrier;
mod checkpoint;
mod config;
mod confirm;
mod error;
mod fork;
mod format;
pub mod founding_date;
#[cfg(test)]
mod fuzz;
mod identity;
mod incarnation;
mod label;
mod laggards;
mod lanes;
mod leadership;
mod log;
mod membership;
#[cfg(test)]
mod model;
mod monitor;
mod net;
mod node;
mod policy;
mod promptness;
mod pulse;
mod quarantine;
mod raft;
mod reads;
mod record;
mod recover;
mod rejoin;
mod replica;
mod roster;
mod scrub;
#[cfg(test)]
mod testing;
mod threads;
mod timeouts;
mod trim;
mod watermark;

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
};

pub use anchor::{Anchoring, Committee, Keepers};
pub use checkpoint::{ChunkReader, Completer, FIRST_ON_DEMAND_LABEL, OnDemandLayer, UnreadChunk};
pub use config::{Config, Member, ReplicaId, Tuning};
pub use error::{Broken, Error, Full, Unknown};
pub use format::NAME as FOLDER_FORMAT;
pub use label::Label;
pub use lanes::{Lane, MAX_COMMAND_BYTES, MAX_IN_FLIGHT};
pub use leadership::duty::Duty;
pub use membership::{
    Endpoint, admin,
    change::{Change, Refusal},
};
pub use recover::{create, owns_folder};
pub use replica::{Replica, Status};

/// The version of the protocol between replicas.
pub const PROTOCOL: u8 = net::message::Hello::VERSION;

/// The most that [`Machine::next_chunk`] may return.
pub const MAX_CHUNK_BYTES: usize = 16 << 20;

/// Shows readers a state of the machine. It runs on any thread, and must be brief.
pub type Publication = Box<dyn FnOnce() + Send>;

/// The state that is replicated. Every replica of a group must start from an equal one.
pub trait Machine: Send + 'static {
    type Output: Send + 'static;

    /// Whether [`Machine::apply`] can decode this command. No replica appends a command that fails
    /// this check, because once committed it would stop every replica at every start.
    fn is_well_formed(command: &[u8]) -> bool;

    /// Deterministic. If this process is the proposer, it gets the output once a majority has the
    /// same digest. Otherwise the output is dropped.
    fn apply(&mut self, command: &[u8]) -> Self::Output;

    /// What the last command has made for readers that use neither a command nor a read. It runs
    /// once a majority has the same digest (R8), and before any later answer leaves. Each stands for
    /// all before it, which may then never run.
    fn take_publication(&mut self) -> Option<Publication> {
        None
    }

    /// A rolling hash of all results so far (R8). It is part of the checkpoint, and cheap to read.
    fn digest(&self) -> u64;

    /// Fixes the state to be saved, in about constant time. Abandons an unfinished checkpoint.
    ///
    /// A checkpoint is a set of layers, which the machine labels. This returns the labels of those
    /// that it shares with the last checkpoint that the machine saved or restored. Unless
    /// `may_keep`, there must be none.
    fn begin_checkpoint(&mut self, may_keep: bool) -> BTreeSet<u64>;

    /// The next piece (about 256 KiB) of the state as it was then, and the label of the new layer
    /// that it belongs to. Called between commands.
    fn next_chunk(&mut self) -> Option<(u64, Vec<u8>)>;

    /// For the [on-demand layers](FIRST_ON_DEMAND_LABEL) of the checkpoint that has just begun. If no
    /// peer can repair this replica, the machine `may_lose` what it cannot read of the older ones.
    fn completer(&self, _may_lose: bool) -> Completer {
        Box::new(Ok)
    }

    /// The checkpoint that the machine last began or restored is durable, and has these on-demand layers.
    fn note_saved(&mut self, _: BTreeMap<u64, OnDemandLayer>) {}

    /// Whether [`Machine::tidy`] has work to do.
    fn needs_tidying(&self) -> bool {
        false
    }

    /// Does a little work that changes no result. Called between commands.
    fn tidy(&mut self) {}

    /// Whether a checkpoint would free so much memory that it should not wait. Asked after tidying.
    fn wants_checkpoint(&self) -> bool {
        false
    }

    /// Whether so much memory waits for checkpoints that they must gain on the commands. They are then
    /// not paced, and commands wait if the disk is still too slow.
    fn is_checkpoint_urgent(&self) -> bool {
        false
    }

    /// Replaces the whole state with a checkpoint's, and abandons an unfinished checkpoint.
    /// It is given no chunks of on-demand layers.
    ///
    /// Damage shows only when its chunk is read. If this fails, a machine that has applied nothing
    /// yet must be as it was, since the replica will then start without the checkpoint.
    fn restore(&mut self, chunks: ChunkReader) -> impl Future<Output = io::Result<()>> + Send;

    /// Brings the state up to a peer's newer checkpoint, given only those of its layers that were
    /// written after this state, or after an earlier one. So a new layer must hold all that has
    /// changed since the last checkpoint, in a form that means the same on every replica.
    ///
    /// To the machine's own checkpoints this is like any commands, and an unfinished one goes on.
    /// If it fails, the replica stops. A machine that keeps no layers is never asked.
    fn apply_delta(&mut self, _: ChunkReader) -> impl Future<Output = io::Result<()>> + Send {
        async { Err(io::Error::other("this machine's checkpoints are always whole")) }
    }

    /// A command that gives the results which this one gave in a folder of `format-8`.
    fn command_from_format_8(old: &[u8]) -> io::Result<Vec<u8>> {
        Ok(old.to_vec())
    }

    /// The chunks that take the place of a layer of `format-8`, unless it can stay as it is.
    fn layer_from_format_8(_label: u64, _old: ChunkReader) -> io::Result<Option<Vec<Vec<u8>>>> {
        Ok(None)
    }
}
