//! Lanes: ordered, exactly-once streams of commands into the log, from any replica.
//!
//! A lane keeps each command until this replica has applied it. `forward` sends what is kept to
//! the leader, all of it again whenever anything may have been lost; the leader `merge`s what it is
//! sent into log entries; and `sessions` drops the repeats.

mod cadence;
pub mod forward;
pub mod merge;
mod sessions;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeSet, VecDeque},
    io,
    sync::Arc,
};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};

pub use self::sessions::{Item, Origin, Session, Sessions, Ticket};
use crate::{Broken, Full, ReplicaId, error::invalid};

/// The longest command.
pub const MAX_COMMAND_BYTES: usize = 4 << 20;
/// How many of a lane's commands may be waiting for their outputs to be taken.
pub const MAX_IN_FLIGHT: usize = 128;

/// The machine's [`crate::Machine::is_well_formed`].
pub type CommandCheck = fn(&[u8]) -> bool;

/// Decodes every item and command in a batch that a peer has sent, before it may be appended.
/// If a follower forwarded the batch, all its items must be that follower's own.
pub fn check_batch(
    mut batch: Bytes,
    forwarded_by: Option<ReplicaId>,
    is_well_formed: CommandCheck,
) -> io::Result<()> {
    while !batch.is_empty() {
        let (item, command) = Item::take(&mut batch)?;
        if forwarded_by.is_some_and(|peer| peer != item.origin().replica) {
            return Err(invalid("a replica forwarded another's commands"));
        }
        if matches!(item, Item::Command { .. }) && !is_well_formed(&command) {
            tracing::warn!("refused a command that cannot be decoded: check the peers' versions");
            return Err(invalid("a command that cannot be decoded"));
        }
    }
    Ok(())
}

/// Commands are applied in the order proposed, once each, through any change of leader.
/// Dropping a lane abandons what is in flight; what does get applied is always a prefix.
pub struct Lane<O> {
    lanes: Arc<Lanes<O>>,
    /// Its slot and number. None if it was broken from the start.
    id: Option<(u16, u64)>,
    outputs: mpsc::UnboundedReceiver<O>,
    in_flight: usize,
}

impl<O> Lane<O> {
    /// # Panics
    /// If the command is longer than [`MAX_COMMAND_BYTES`], or if the machine cannot decode it.
    /// Either is a bug in this process, and it is better to stop one replica than all of them.
    pub fn propose(&mut self, command: Bytes) -> Result<(), Full> {
        assert!(command.len() <= MAX_COMMAND_BYTES, "a command is at most 4 MiB");
        assert!((self.lanes.is_well_formed)(&command), "the machine cannot decode this command");
        if self.in_flight == MAX_IN_FLIGHT {
            return Err(Full);
        }
        self.in_flight += 1;
        let Some((slot, lane)) = self.id else { return Ok(()) };
        let mut table = self.lanes.table.lock();
        if let Some(open) = table.lane(slot, lane) {
            open.commands.push_back(command);
            table.kept += 1;
            table.proposed += 1;
            table.unsent.insert(slot);
            drop(table);
            self.lanes.news.notify_one();
        }
        Ok(())
    }

    /// The output of the oldest command in flight. Cancel-safe. Pends while there is none.
    pub async fn next(&mut self) -> Result<O, Broken> {
        let output = self.outputs.recv().await.ok_or(Broken)?;
        self.in_flight -= 1;
        Ok(output)
    }

    /// As [`Self::next`], with the outputs behind it that are ready too.
    pub async fn all_ready(&mut self) -> Result<Vec<O>, Broken> {
        let mut outputs = Vec::new();
        self.in_flight -= self.outputs.recv_many(&mut outputs, MAX_IN_FLIGHT).await;
        if outputs.is_empty() { Err(Broken) } else { Ok(outputs) }
    }

    /// Commands whose outputs have not been taken.
    pub fn in_flight(&self) -> usize {
        self.in_flight
    }
}

impl<O> Drop for Lane<O> {
    fn drop(&mut self) {
        let mut table = self.lanes.table.lock();
        if let Some((slot, _)) = self.id.filter(|(slot, lane)| table.lane(*slot, *lane).is_some()) {
            table.close(slot);
        }
    }
}

/// All of this process's lanes.
pub(crate) struct Lanes<O> {
    pub origin: Origin,
    is_well_formed: CommandCheck,
    table: Mutex<Table<O>>,
    /// There may be something to send.
    news: Notify,
}

struct Table<O> {
    slots: Vec<Option<Open<O>>>,
    free: Vec<u16>,
    unsent: BTreeSet<u16>,
    lanes_made: u64,
    /// Commands not yet applied, and those that have been.
    kept: usize,
    applied: u64,
    proposed: u64,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Opening { generation: u64, is_sent: bool },
    Open,
    Closed,
}

struct Open<O> {
    lane: u64,
    /// The sequence number of the first of `commands`.
    applied: u64,
    commands: VecDeque<Bytes>,
    sent: usize,
    outputs: mpsc::UnboundedSender<O>,
}

impl<O> Table<O> {
    fn lane(&mut self, slot: u16, lane: u64) -> Option<&mut Open<O>> {
        self.slots.get_mut(usize::from(slot))?.as_mut().filter(|open| open.lane == lane)
    }

    fn vacancy(&mut self) -> Option<u16> {
        self.free.pop().or_else(|| {
            let slot = u16::try_from(self.slots.len()).ok()?;
            self.slots.push(None);
            Some(slot)
        })
    }

    /// The lane's owner, if it is still there, finds it broken.
    fn close(&mut self, slot: u16) {
        if let Some(open) = self.slots[usize::from(slot)].take() {
            self.kept -= open.commands.len();
            self.unsent.remove(&slot);
            self.free.push(slot);
        }
    }
}

impl<O> Lanes<O> {
    pub fn new(origin: Origin, is_well_formed: CommandCheck) -> Self {
        let table = Table {
            slots: Vec::new(),
            free: Vec::new(),
            unsent: BTreeSet::new(),
            lanes_made: 0,
            kept: 0,
            applied: 0,
            proposed: 0,
            stage: Stage::Opening { generation: 1, is_sent: false },
        };
        Self { origin, is_well_formed, table: Mutex::new(table), news: Notify::new() }
    }

    pub fn lane(self: &Arc<Self>) -> Lane<O> {
        let (sender, outputs) = mpsc::unbounded_channel();
        let mut table = self.table.lock();
        let slot = if table.stage == Stage::Closed { None } else { table.vacancy() };
        let id = slot.map(|slot| {
            table.lanes_made += 1;
            let (lane, commands) = (table.lanes_made, VecDeque::new());
            let open = Open { lane, applied: 0, commands, sent: 0, outputs: sender };
            table.slots[usize::from(slot)] = Some(open);
            (slot, lane)
        });
        Lane { lanes: self.clone(), id, outputs, in_flight: 0 }
    }

    /// Whether this boot's session has been applied here, and with it all that came before.
    pub fn is_open(&self) -> bool {
        self.table.lock().stage == Stage::Open
    }

    /// If anything is waiting to be applied: a count that rises whenever something is.
    pub fn progress(&self) -> Option<u64> {
        let table = self.table.lock();
        (table.kept > 0 || table.stage != Stage::Open).then_some(table.applied)
    }

    /// How many commands have been proposed, and how many of those were applied or abandoned.
    pub fn proposed_and_ended(&self) -> (u64, u64) {
        let table = self.table.lock();
        (table.proposed, table.proposed - table.kept as u64)
    }

    /// One of our commands has been applied, and need not be sent again.
    pub fn note_applied(&self, ticket: Ticket) {
        let mut table = self.table.lock();
        table.applied += 1;
        let Some(open) = table.lane(ticket.slot, ticket.lane) else { return };
        assert_eq!(open.applied, ticket.sequence, "a lane's commands are applied in order");
        let command = open.commands.pop_front();
        open.applied += 1;
        open.sent = open.sent.saturating_sub(1);
        table.kept -= 1;
        // Freeing a command takes longer than all the rest.
        drop(table);
        drop(command);
    }

    /// Hands over the output of an applied command. A lane's outputs must come in order.
    pub fn deliver(&self, ticket: Ticket, output: O) {
        let outputs = self.table.lock().lane(ticket.slot, ticket.lane).map(|it| it.outputs.clone());
        if let Some(outputs) = outputs {
            let _ = outputs.send(output);
        }
    }

    /// Breaks the lane of an applied command whose output will never be delivered.
    pub fn abandon(&self, ticket: Ticket) {
        let mut table = self.table.lock();
        if table.lane(ticket.slot, ticket.lane).is_some() {
            table.close(ticket.slot);
        }
    }

    /// Catches up with our replica's session, after an `Open` or a restored checkpoint.
    /// Lanes whose outputs the checkpoint skipped are broken.
    pub fn follow(&self, session: &Session) {
        let mut table = self.table.lock();
        let is_ours = session.boot == self.origin.boot;
        match table.stage {
            Stage::Opening { .. } if is_ours => table.stage = Stage::Open,
            Stage::Opening { generation, .. } if generation <= session.generation => {
                table.stage = Stage::Opening { generation: session.generation + 1, is_sent: false };
            }
            _ => {}
        }
        for (&slot, &(lane, applied)) in session.slots.iter().filter(|_| is_ours) {
            if table.lane(slot, lane).is_some_and(|open| open.applied < applied) {
                table.close(slot);
            }
        }
        self.news.notify_one();
    }

    /// Breaks every lane, now and from now on.
    pub fn close(&self) {
        let mut table = self.table.lock();
        table.stage = Stage::Closed;
        (0..=u16::MAX).take(table.slots.len()).for_each(|slot| table.close(slot));
    }

    /// Counts nothing as sent.
    fn rewind(&self) {
        let table = &mut *self.table.lock();
        if let Stage::Opening { is_sent, .. } = &mut table.stage {
            *is_sent = false;
        }
        for (slot, open) in (0..=u16::MAX).zip(&mut table.slots) {
            if let Some(open) = open {
                open.sent = 0;
                table.unsent.insert(slot);
            }
        }
    }

    /// All that should be sent now, which then counts as sent.
    fn take_unsent(&self) -> Vec<(Item, Bytes)> {
        let (origin, table) = (self.origin, &mut *self.table.lock());
        let mut items = Vec::new();
        if let Stage::Opening { generation, is_sent } = &mut table.stage {
            if !std::mem::replace(is_sent, true) {
                items.push((Item::Open { origin, generation: *generation }, Bytes::new()));
            }
            return items;
        }
        while let Some(slot) = table.unsent.pop_first() {
            let open =
                table.slots[usize::from(slot)].as_mut().expect("closed slots are not listed");
            for (sequence, command) in (open.applied..).zip(&open.commands).skip(open.sent) {
                let ticket = Ticket { slot, lane: open.lane, sequence };
                let item = Item::Command { origin, ticket, bytes: command.len() as u32 };
                items.push((item, command.clone()));
            }
            open.sent = open.commands.len();
        }
        items
    }
}
