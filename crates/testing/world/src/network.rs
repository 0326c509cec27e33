//! The network, as a program sees it through TCP and TLS.
//!
//! - **Delay:** each write travels for a random time, but never passes an earlier one.
//! - **Loss:** a lost write is sent again after a timeout, and holds up all behind it.
//! - **A cut** works in one direction. Writes wait, and arrive some time after it heals, even if
//!   their sender has died since. A partition is many cuts.
//! - **A partial fault** holds up only some of a machine's writes, as a cut does. See [`Paths`].
//! - **A narrow link** delays a write by the time that it takes to leave, in small pieces.
//! - **A reset** ends a connection and destroys what was on its way.
//! - **Duplicates** never get through TLS. They reach a node as they do in life: a reset hides
//!   whether a message arrived, and its sender repeats it on a new connection.
//! - **A machine without power** is silent. Once it is back, it resets whoever still writes to it.

use std::{
    collections::{BTreeMap, VecDeque},
    hash::{DefaultHasher, Hash, Hasher},
    task::Waker,
};

use meterline_protocol::PublicKey;

use super::{MachineId, Millis, datagrams::Datagrams};
use crate::dice::Dice;

const RETRANSMIT_MS: std::ops::RangeInclusive<Millis> = 200..=600;
const PIECE_BYTES: usize = 4096;

#[derive(Clone, Copy, Debug, Default)]
pub struct Weather {
    pub max_delay: Millis,
    /// The share of writes that are lost the first time.
    pub loss: f64,
}

/// What is wrong with the paths to and from one machine.
#[derive(Clone, Copy, Debug, Default)]
pub struct Paths {
    /// Connections that were made to it carry nothing.
    pub firewalled: bool,
    /// Its writes of more bytes than this do not arrive.
    pub mtu: Option<usize>,
    /// Half of its connections carry nothing. The value decides which half.
    pub half_flows: Option<u64>,
    /// The connections that it makes now will never carry anything.
    pub hung_calls: bool,
    /// Added to each write to or from a machine that also has a distance.
    pub distance: Millis,
    /// All its connections together send no faster than this. Those that are busy share it equally.
    pub bytes_per_ms: Option<usize>,
}

impl Paths {
    fn silences(&self, connection: u64, was_called: bool) -> bool {
        let is_on_bad_path = self.half_flows.is_some_and(|salt| {
            let mut hasher = DefaultHasher::new();
            (salt, connection).hash(&mut hasher);
            hasher.finish().is_multiple_of(2)
        });
        is_on_bad_path || (self.firewalled && was_called)
    }

    fn is_too_large(&self, segment: &Segment) -> bool {
        matches!((segment, self.mtu), (Segment::Data(bytes), Some(mtu)) if bytes.len() > mtu)
    }
}

/// A connection's number, and which of its ends: 0 dialled, 1 was called.
pub(super) type EndId = (u64, usize);

pub(super) enum Segment {
    Open(Box<Call>),
    Data(Vec<u8>),
    Close,
    Reset,
}

/// What a TLS handshake would establish.
pub(super) struct Call {
    pub address: String,
    pub wanted: PublicKey,
    pub caller: Option<PublicKey>,
    pub offers_datagrams: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Heard {
    Nothing,
    Close,
    Reset,
}

pub(super) struct End {
    machine: MachineId,
    /// Whether a program holds this end.
    held: bool,
    /// Nothing that is sent from it will ever arrive.
    lost: bool,
    outgoing: VecDeque<(Millis, Segment)>,
    /// When its last write will have left a narrow link.
    sent_by: Millis,
    pub inbox: VecDeque<u8>,
    pub heard: Heard,
    /// Bytes written here that the other end has not read.
    pub unread: usize,
    pub reader: Option<Waker>,
    pub writer: Option<Waker>,
}

impl End {
    fn new(machine: MachineId, held: bool) -> Self {
        let (outgoing, inbox, heard) = (VecDeque::new(), VecDeque::new(), Heard::Nothing);
        Self {
            machine,
            held,
            lost: false,
            outgoing,
            sent_by: 0,
            inbox,
            heard,
            unread: 0,
            reader: None,
            writer: None,
        }
    }

    fn wake(&mut self) {
        self.reader.take().into_iter().chain(self.writer.take()).for_each(Waker::wake);
    }
}

#[derive(Default)]
pub(super) struct Door {
    pub backlog: VecDeque<(EndId, Box<Call>)>,
    pub waker: Option<Waker>,
}

pub struct Network {
    pub weather: Weather,
    now: Millis,
    pub(super) dice: Dice,
    names: Vec<String>,
    powered: Vec<bool>,
    paths: Vec<Paths>,
    /// Sender and receiver, once for each cut between them.
    cuts: Vec<(MachineId, MachineId)>,
    pub(super) doors: BTreeMap<String, Door>,
    connections: BTreeMap<u64, [End; 2]>,
    pub(super) datagrams: Datagrams,
    dialled: u64,
    traffic: DefaultHasher,
}

impl Network {
    pub(super) fn new(dice: Dice) -> Self {
        Self {
            weather: Weather::default(),
            now: 0,
            dice,
            names: Vec::new(),
            powered: Vec::new(),
            paths: Vec::new(),
            cuts: Vec::new(),
            doors: BTreeMap::new(),
            connections: BTreeMap::new(),
            datagrams: Datagrams::default(),
            dialled: 0,
            traffic: DefaultHasher::new(),
        }
    }

    /// A hash of every byte sent so far, with its time and connection.
    pub fn fingerprint(&self) -> u64 {
        self.traffic.finish()
    }

    pub fn cut(&mut self, from: MachineId, to: MachineId) {
        self.cuts.push((from, to));
    }

    pub fn heal(&mut self, from: MachineId, to: MachineId) {
        let cut = self.cuts.iter().position(|cut| *cut == (from, to));
        self.cuts.swap_remove(cut.expect("only a cut can heal"));
    }

    pub fn paths(&mut self, machine: MachineId) -> &mut Paths {
        &mut self.paths[machine.0]
    }

    /// Silences for good every connection that a machine has made, as a firewall does when it loses
    /// its state. Neither end is told.
    pub fn lose_calls(&mut self, machine: MachineId) {
        let made_by_it = self.connections.values_mut().filter(|ends| ends[0].machine == machine);
        for end in made_by_it.flatten() {
            end.lost = true;
            end.outgoing.clear();
        }
    }

    /// Resets each of a machine's connections, with this probability.
    pub fn reset(&mut self, machine: MachineId, probability: f64) {
        for ends in self.connections.values_mut() {
            if ends.iter().any(|end| end.machine == machine) && self.dice.chance(probability) {
                for end in ends {
                    end.outgoing.clear();
                    end.heard = Heard::Reset;
                    end.wake();
                }
            }
        }
    }

    pub(super) fn plug_in(&mut self, name: &str) -> MachineId {
        self.names.push(name.into());
        self.powered.push(true);
        self.paths.push(Paths::default());
        MachineId(self.names.len() - 1)
    }

    pub(super) fn set_power(&mut self, machine: MachineId, on: bool) {
        self.powered[machine.0] = on;
    }

    /// `None` if no machine has that name.
    pub(super) fn dial(&mut self, from: MachineId, call: Call) -> Option<EndId> {
        let (name, _port) = call.address.split_once(':')?;
        let to = MachineId(self.names.iter().position(|known| known == name)?);
        self.dialled += 1;
        self.connections.insert(self.dialled, [End::new(from, true), End::new(to, false)]);
        self.end((self.dialled, 0)).lost = self.paths[from.0].hung_calls;
        self.send((self.dialled, 0), Segment::Open(Box::new(call)));
        Some((self.dialled, 0))
    }

    pub(super) fn end(&mut self, (connection, side): EndId) -> &mut End {
        &mut self.connections.get_mut(&connection).expect("a held connection is kept")[side]
    }

    pub(super) fn send(&mut self, from: EndId, segment: Segment) {
        let machine = self.end(from).machine;
        if !self.powered[machine.0] || self.end(from).lost {
            return;
        }
        let mut due =
            self.travel(from, if let Segment::Data(bytes) = &segment { bytes } else { &[] });
        if self.dice.chance(self.weather.loss) {
            due += self.dice.roll(RETRANSMIT_MS);
        }
        let (Segment::Data(bytes), Some(rate)) = (&segment, self.paths[machine.0].bytes_per_ms)
        else {
            return self.end(from).outgoing.push_back((due, segment));
        };
        let now = self.now;
        self.end(from).sent_by = self.end(from).sent_by.max(now);
        let ends = self.connections.values().flatten();
        let busy = ends.filter(|end| end.machine == machine && end.sent_by >= now).count();
        let end = self.end(from);
        for piece in bytes.chunks(PIECE_BYTES) {
            end.sent_by += (piece.len() * busy / rate) as Millis;
            end.outgoing.push_back((due + end.sent_by - now, Segment::Data(piece.to_vec())));
        }
    }

    /// Notes that `bytes` were sent, and draws when they arrive if nothing goes wrong.
    pub(super) fn travel(&mut self, from: EndId, bytes: &[u8]) -> Millis {
        (self.now, from, bytes).hash(&mut self.traffic);
        let [one, other] = self.connections[&from.0].each_ref().map(|end| end.machine.0);
        let distance = self.paths[one].distance.min(self.paths[other].distance);
        self.now + distance + self.dice.roll(0..=self.weather.max_delay)
    }

    pub(super) fn is_powered(&self, (connection, side): EndId) -> bool {
        self.powered[self.connections[&connection][side].machine.0]
    }

    /// Whether a datagram of this `length` gets from this end of a connection to the other.
    pub(super) fn lets_pass(&self, (connection, side): EndId, length: usize) -> bool {
        let Some(ends) = self.connections.get(&connection) else { return false };
        let (from, to) = (ends[side].machine, ends[1 - side].machine);
        !ends[side].lost
            && !self.cuts.contains(&(from, to))
            && self.powered[to.0]
            && !self.paths[from.0].silences(connection, side == 1)
            && !self.paths[to.0].silences(connection, side == 0)
            && self.paths[from.0].mtu.is_none_or(|mtu| length <= mtu)
    }

    /// The program has let go of its end.
    pub(super) fn release(&mut self, id: EndId) {
        self.send(id, Segment::Close);
        self.end(id).held = false;
    }

    pub(super) fn deliver(&mut self, now: Millis) {
        self.now = now;
        self.deliver_datagrams(now);
        let mut arrived = Vec::new();
        self.connections.retain(|&connection, ends| {
            let before = arrived.len();
            for side in 0..2 {
                let way = (ends[side].machine, ends[1 - side].machine);
                let outgoing = &mut ends[side].outgoing;
                let sender = &self.paths[way.0.0];
                let receiver = &self.paths[way.1.0];
                while let Some((due, next)) = outgoing.front_mut().filter(|(due, _)| *due <= now) {
                    let is_held_up = self.cuts.contains(&way)
                        || !self.powered[way.1.0]
                        || sender.silences(connection, side == 1)
                        || receiver.silences(connection, side == 0)
                        || sender.is_too_large(next);
                    if is_held_up {
                        *due = now + self.dice.roll(RETRANSMIT_MS);
                    } else if let Some((_, segment)) = outgoing.pop_front() {
                        arrived.push(((connection, 1 - side), segment));
                    }
                }
            }
            arrived.len() > before || ends.iter().any(|end| end.held || !end.outgoing.is_empty())
        });
        for (to, segment) in arrived {
            self.receive(to, segment);
        }
    }

    fn receive(&mut self, to: EndId, segment: Segment) {
        let end = self.end(to);
        end.wake();
        match segment {
            Segment::Open(call) => match self.doors.get_mut(&call.address) {
                Some(door) => {
                    door.backlog.push_back((to, call));
                    door.waker.take().into_iter().for_each(Waker::wake);
                    self.end(to).held = true;
                }
                None => self.send(to, Segment::Reset),
            },
            Segment::Data(bytes) if end.held => end.inbox.extend(bytes),
            Segment::Data(_) => self.send(to, Segment::Reset),
            Segment::Close if end.heard == Heard::Nothing => end.heard = Heard::Close,
            Segment::Close => {}
            Segment::Reset => end.heard = Heard::Reset,
        }
    }
}
