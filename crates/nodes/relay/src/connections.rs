//! One thread's connections, by slot.
//!
//! A quiet provider's state has left the cache by the time of its next frame. So connections are
//! visited in small batches, and each batch's memory is asked for before any of it is used.

use std::{mem::take, task::Context};

use meterline_host::{
    Incoming,
    datagram::{Datagram, Way},
    deadlines::Deadlines,
    prefetch,
    ready::Ready,
};
use meterline_listener::{Place, Runner};
use tokio::time::Instant;

use crate::{
    channel::ChannelId, connection::Connection, hub_links::LinksByHub, session::Session,
    worker::Worker,
};

const BATCH: usize = 16;
/// The most that one read takes. It is what an established provider may read in a turn.
const READ_BYTES: usize = 16 << 10;

pub struct Connections {
    slots: Vec<Option<Box<Connection>>>,
    free: Vec<usize>,
    woken: Ready,
    /// Those that have been given replies outside their turns.
    answered: Vec<usize>,
    /// When the answers that an [outbox](crate::outbox) holds must leave.
    holds: Deadlines,
    input: Vec<u8>,
}

impl Default for Connections {
    fn default() -> Self {
        let (slots, free, woken, answered, holds) = Default::default();
        Self { slots, free, woken, answered, holds, input: vec![0; READ_BYTES] }
    }
}

impl Connections {
    pub fn open(
        &mut self,
        incoming: Box<dyn Incoming>,
        place: Place,
        runner: &Runner,
        serial: u64,
    ) {
        let slot = self.free.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        let waker = self.woken.waker(slot);
        waker.wake_by_ref();
        let session = Session::new(slot, serial, place.clone());
        let connection = Connection::new(incoming, session, runner.meter(place), waker);
        self.slots[slot] = Some(Box::new(connection));
    }

    pub fn take_woken(&mut self, cx: &Context<'_>, slots: &mut Vec<usize>) {
        self.woken.take(cx).clone_into(slots);
    }

    /// Has each connection find out in its next turn which of its hubs are unreachable.
    pub fn note_reach_changed(&mut self) {
        for connection in self.slots.iter_mut().flatten() {
            connection.session.has_reach_changed = true;
            connection.waker.wake_by_ref();
        }
    }

    pub fn give_turns(&mut self, slots: &[usize], worker: &mut Worker) {
        for batch in slots.chunks(BATCH) {
            self.each(batch).for_each(prefetch);
            self.each(batch).for_each(|connection| connection.prefetch_for_turn(&worker.keys));
            for &slot in batch {
                let Some(connection) = &mut self.slots[slot] else { continue };
                let is_open = connection.take_turn(worker, &mut self.input);
                self.settle(slot, is_open, &mut worker.links);
            }
        }
    }

    /// Hands each datagram to its connection, which then has a turn.
    pub fn receive(&mut self, datagrams: &mut [Datagram], worker: &mut Worker) {
        let slot_of = |datagram: &Datagram| datagram.id().map_or(usize::MAX, |id| id.slot as usize);
        for batch in datagrams.chunks_mut(BATCH) {
            let addressed = batch.iter().filter_map(|it| self.slots.get(slot_of(it))?.as_deref());
            addressed.clone().for_each(prefetch);
            addressed.for_each(|connection| connection.prefetch_for_turn(&worker.keys));
            for datagram in batch {
                let slot = slot_of(datagram);
                if let Some(Some(connection)) = self.slots.get_mut(slot)
                    && connection.receive(datagram, worker)
                {
                    let is_open = connection.take_turn(worker, &mut self.input);
                    self.settle(slot, is_open, &mut worker.links);
                }
            }
        }
    }

    /// Writes the replies that are due. Call it last in a pass.
    pub fn write(&mut self, worker: &mut Worker, cx: &mut Context<'_>) {
        let mut slots = take(&mut self.answered);
        loop {
            for batch in slots.chunks(BATCH) {
                self.each(batch).for_each(|connection| connection.prefetch_stream(Way::Out));
                let mut now = Instant::now();
                for &slot in batch {
                    let Some(connection) = &mut self.slots[slot] else { continue };
                    connection.is_answered = false;
                    let is_open = connection.write(worker, &mut now);
                    self.settle(slot, is_open, &mut worker.links);
                }
            }
            slots.clear();
            self.holds.poll(cx, |slot| slots.push(slot));
            if slots.is_empty() {
                break;
            }
        }
        self.answered = slots;
    }

    fn each(&self, slots: &[usize]) -> impl Iterator<Item = &Connection> {
        slots.iter().filter_map(|slot| self.slots[*slot].as_deref())
    }

    /// Follows up on a turn or a write.
    fn settle(&mut self, slot: usize, is_open: bool, links: &mut LinksByHub) {
        let connection = self.slots[slot].as_mut().expect("it has just run");
        if is_open {
            connection.charge(links);
            let due = connection.session.outbox.held_until();
            if std::mem::replace(&mut connection.held_until, due) != due {
                self.holds.set(slot, due);
            }
        } else {
            connection.session.channels.leave(links);
            self.slots[slot] = None;
            self.free.push(slot);
        }
    }

    /// Asks for the memory of the sessions that are about to be [answered](Self::answer).
    pub fn prefetch(&self, channels: impl Iterator<Item = ChannelId> + Clone) {
        let connections = channels.filter_map(|id| self.slots[id.slot as usize].as_deref());
        connections.clone().for_each(prefetch);
        connections.for_each(|connection| connection.session.channels.prefetch());
    }

    /// A channel's session, if the channel is still open.
    pub fn session(&self, id: ChannelId) -> Option<&Session> {
        let session = &self.slots[id.slot as usize].as_ref()?.session;
        session.channels.is_open(id).then_some(session)
    }

    /// As [`Self::session`]. What is put in its outbox is written at the end of the pass.
    pub fn answer(&mut self, id: ChannelId) -> Option<&mut Session> {
        self.session(id)?;
        let connection = self.slots[id.slot as usize].as_mut()?;
        if !std::mem::replace(&mut connection.is_answered, true) {
            self.answered.push(id.slot as usize);
        }
        Some(&mut connection.session)
    }
}
