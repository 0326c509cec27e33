//! The datagrams beside a connection. Whatever holds up that connection's writes loses them.
//!
//! Each connection also draws a [`Path`], which it keeps.

use std::{
    collections::{BTreeMap, VecDeque},
    net::{IpAddr, Ipv6Addr, SocketAddr},
    sync::Arc,
    task::{Context, Poll, Waker},
};

use meterline_host::{
    datagram::{Datagram, DatagramSocket},
    note_rare,
};
use parking_lot::Mutex;

use super::{Millis, Network, network::EndId};
use crate::dice::Dice;

/// More than this many unread datagrams overflow a socket.
const MAX_UNREAD: usize = 256;
const CALLERS_PORT: u16 = 1;
const SPOOFED_PORT: u16 = 2;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Path {
    Sound,
    Blocked,
    /// It loses, copies, delays, replays, alters and spoofs.
    Hostile,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Name {
    /// By its connection's number.
    Caller(u64),
    /// By its address and its place.
    Server(String, u8),
}

#[derive(Default)]
pub(super) struct Datagrams {
    /// By connection: the address that was called.
    flows: BTreeMap<u64, (String, Path)>,
    mailboxes: BTreeMap<Name, (VecDeque<Datagram>, Option<Waker>)>,
    /// By when each is due: its sender, and where it goes.
    flying: BTreeMap<Millis, Vec<(EndId, Name, Datagram)>>,
}

pub(super) struct Socket {
    network: Arc<Mutex<Network>>,
    name: Name,
}

impl Socket {
    pub fn listen(
        network: &Arc<Mutex<Network>>,
        address: &str,
        place: u8,
    ) -> Box<dyn DatagramSocket> {
        Self::open(network, Name::Server(address.into(), place))
    }

    pub fn beside(
        network: &Arc<Mutex<Network>>,
        connection: u64,
        address: &str,
    ) -> Box<dyn DatagramSocket> {
        let path = network.lock().dice.pick(&[
            Path::Sound,
            Path::Sound,
            Path::Hostile,
            Path::Hostile,
            Path::Blocked,
        ]);
        network.lock().datagrams.flows.insert(connection, (address.into(), path));
        Self::open(network, Name::Caller(connection))
    }

    fn open(network: &Arc<Mutex<Network>>, name: Name) -> Box<dyn DatagramSocket> {
        network.lock().datagrams.mailboxes.insert(name.clone(), Default::default());
        Box::new(Self { network: network.clone(), name })
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        let datagrams = &mut self.network.lock().datagrams;
        datagrams.mailboxes.remove(&self.name);
        if let Name::Caller(connection) = &self.name {
            datagrams.flows.remove(connection);
        }
    }
}

impl DatagramSocket for Socket {
    fn poll_receive(&mut self, cx: &mut Context<'_>, datagrams: &mut [Datagram]) -> Poll<usize> {
        let mut network = self.network.lock();
        let (unread, reader) = network.datagrams.mailboxes.get_mut(&self.name).expect("it is ours");
        if unread.is_empty() {
            *reader = Some(cx.waker().clone());
            return Poll::Pending;
        }
        let count = datagrams.len().min(unread.len());
        datagrams.iter_mut().zip(unread.drain(..count)).for_each(|(place, it)| *place = it);
        Poll::Ready(count)
    }

    fn send(&mut self, datagrams: &[Datagram]) {
        for datagram in datagrams {
            let from = match (&self.name, datagram.peer.map(|peer| (peer.ip(), peer.port()))) {
                (Name::Caller(connection), _) => (*connection, 0),
                (_, Some((IpAddr::V6(ip), CALLERS_PORT))) => (ip.to_bits() as u64, 1),
                _ => continue,
            };
            self.network.lock().send_datagram(from, datagram);
        }
    }
}

fn address_of(connection: u64, port: u16) -> Option<SocketAddr> {
    Some((Ipv6Addr::from_bits(connection.into()), port).into())
}

impl Network {
    fn send_datagram(&mut self, from: EndId, datagram: &Datagram) {
        let Some((address, path)) = self.datagrams.flows.get(&from.0).cloned() else { return };
        let due = self.travel(from, &datagram.bytes[..datagram.length]);
        if path == Path::Blocked || self.dice.chance(self.weather.loss) || !self.is_powered(from) {
            return;
        }
        let datagram = Datagram { peer: address_of(from.0, CALLERS_PORT), ..*datagram };
        let copies = match path == Path::Hostile && self.dice.chance(0.3) {
            true => mistreat(datagram, from.0, &mut self.dice),
            false => vec![(0, datagram)],
        };
        for (delay, copy) in copies {
            let to = match from {
                (_, 0) => Name::Server(address.clone(), copy.bytes[0]),
                (connection, _) => Name::Caller(connection),
            };
            self.datagrams.flying.entry(due + delay).or_default().push((from, to, copy));
        }
    }

    pub(super) fn deliver_datagrams(&mut self, now: Millis) {
        while let Some(due) = self.datagrams.flying.first_entry().filter(|it| *it.key() <= now) {
            for (from, to, datagram) in due.remove() {
                if self.lets_pass(from, datagram.length)
                    && let Some((unread, reader)) = self.datagrams.mailboxes.get_mut(&to)
                    && unread.len() < MAX_UNREAD
                {
                    unread.push_back(datagram);
                    reader.take().into_iter().for_each(Waker::wake);
                }
            }
        }
    }
}

/// What arrives in place of a datagram, and how much later.
fn mistreat(datagram: Datagram, connection: u64, dice: &mut Dice) -> Vec<(Millis, Datagram)> {
    let mut other = Datagram { peer: address_of(connection, SPOOFED_PORT), ..datagram };
    let (what, copies) = match dice.index(16) {
        0 => ("datagram-lost", Vec::new()),
        1 => ("datagram-spoofed", vec![(0, other), (1, datagram)]),
        2..5 => ("datagram-copied", vec![(0, datagram); 2]),
        5..8 => ("datagram-replayed", vec![(0, datagram), (dice.roll(1..=5000), other)]),
        8..11 => {
            other.bytes[dice.index(other.length)] ^= 1 << dice.index(8);
            ("datagram-altered", vec![(0, other), (0, datagram)])
        }
        _ => ("datagram-delayed", vec![(dice.roll(1..=30), datagram)]),
    };
    note_rare(what);
    copies
}
