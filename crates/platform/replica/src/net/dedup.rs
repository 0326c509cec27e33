//! Keeps the leader from sending a follower the commands that it has already: its own, and those that
//! another follower has sent it straight (see `share`). This module does no I/O.
//!
//! Both ends keep each piece under its origin's number. An append names the piece instead of carrying
//! it, and both then forget it and all older ones of that origin. So a piece is named at most once, and
//! an entry that is sent again goes whole. A follower that cannot resolve a name hangs up, and the
//! leader then forgets all that it could have named to it.
//!
//! If some follower lacks a piece, its origin is spared only in proportion to what the others forward.
//! Otherwise one with all the clients could keep commits prompt behind a leader whose link is too narrow
//! for the rest, and that leader would never hand over.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, Bytes};

use super::link::MAX_FRAME_BYTES;
use crate::{ReplicaId, error::invalid, lanes::Item, raft};

/// Of each origin. A follower keeps more than its leader, since some pieces are always on their way.
const LEADER_KEEPS_BYTES: usize = 8 << 20;
const FOLLOWER_KEEPS_BYTES: usize = 32 << 20;
/// How many bytes a follower may be spared for each that the others forward, on average.
const CREDIT_PER_BYTE: usize = 2;

/// What one append leaves out.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Omitted {
    references: Vec<Reference>,
    /// No later append will name these pieces, or older ones of their origins.
    done_with: Vec<(ReplicaId, u64)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Reference {
    /// How many of the bytes that were sent lie between the last such piece and this one.
    after: u32,
    origin: ReplicaId,
    number: u64,
    /// Of the leader's entry at this place, so that the two logs cannot differ.
    checksum: u32,
}

/// Each boot numbers its pieces from a random start, so those of two boots are far apart.
fn is_at_most(number: u64, other: u64) -> bool {
    other.wrapping_sub(number) <= u32::MAX.into()
}

#[derive(Default)]
struct Pieces {
    oldest_first: VecDeque<(u64, Bytes)>,
    bytes: usize,
    /// Of the newest piece, whether or not it is kept.
    last_number: u64,
}

impl Pieces {
    fn keep(&mut self, number: u64, piece: Bytes, most_bytes: usize) {
        self.last_number = number;
        self.bytes += piece.len();
        self.oldest_first.push_back((number, piece));
        while self.bytes > most_bytes {
            self.take(|_, _| true);
        }
    }

    /// Takes the oldest piece that is wanted, and forgets those before it.
    fn take(&mut self, is_wanted: impl Fn(u64, &[u8]) -> bool) -> Option<(u64, Bytes)> {
        let place = self.oldest_first.iter().position(|(n, piece)| is_wanted(*n, piece))?;
        self.oldest_first.drain(..=place).inspect(|(_, piece)| self.bytes -= piece.len()).last()
    }

    fn forget_upto(&mut self, number: u64) {
        while let Some((_, old)) = self.oldest_first.pop_front_if(|it| is_at_most(it.0, number)) {
            self.bytes -= old.len();
        }
    }

    fn done_with(&self) -> u64 {
        self.oldest_first.front().map_or(self.last_number, |(number, _)| number.wrapping_sub(1))
    }
}

/// What the leader has lately received, by the follower to which it may be named.
#[derive(Default)]
pub struct Received(BTreeMap<ReplicaId, Follower>);

#[derive(Default)]
struct Follower {
    /// By origin.
    pieces: BTreeMap<ReplicaId, Pieces>,
    /// How many more bytes it may be spared of pieces that another follower lacks.
    credit: usize,
}

/// Which other followers a piece's origin has sent it to.
#[derive(Clone, Copy, Default)]
pub struct Copies<'a> {
    pub holders: &'a [ReplicaId],
    pub are_all: bool,
}

impl Received {
    pub fn keep(&mut self, from: ReplicaId, number: u64, piece: &Bytes, copies: Copies) {
        for id in copies.holders.iter().chain([&from]) {
            self.0.entry(*id).or_default();
        }
        let (bytes, others) = (piece.len(), self.0.len() - 1);
        for (id, follower) in &mut self.0 {
            let is_spared = if *id == from {
                let left = follower.credit.checked_sub(if copies.are_all { 0 } else { bytes });
                left.inspect(|left| follower.credit = *left).is_some()
            } else {
                let credit = follower.credit + CREDIT_PER_BYTE * bytes / others;
                follower.credit = LEADER_KEEPS_BYTES.min(credit);
                copies.holders.contains(id)
            };
            let pieces = follower.pieces.entry(from).or_default();
            pieces.last_number = number;
            if is_spared {
                pieces.keep(number, piece.clone(), LEADER_KEEPS_BYTES);
            }
        }
    }

    pub fn forget(&mut self, follower: ReplicaId) {
        self.0.remove(&follower);
    }

    /// Drops all that a former member has forwarded, too.
    pub fn forget_member(&mut self, member: ReplicaId) {
        self.forget(member);
        self.0.values_mut().for_each(|follower| drop(follower.pieces.remove(&member)));
    }

    /// The references to the pieces in `batches` that the `follower` has, and the rest of their bytes.
    pub fn leave_out(
        &mut self,
        follower: ReplicaId,
        batches: Vec<Bytes>,
    ) -> io::Result<(Omitted, Vec<Bytes>)> {
        let Some(Follower { pieces, .. }) = self.0.get_mut(&follower) else {
            return Ok((Omitted::default(), batches));
        };
        let (mut references, mut parts, mut after) = (Vec::new(), Vec::new(), 0);
        for mut batch in batches {
            let mut rest = batch.clone();
            while !rest.is_empty() && pieces.values().any(|it| it.bytes > 0) {
                let here = rest.clone();
                let origin = Item::take(&mut rest)?.0.origin().replica;
                if let Some(pieces) = pieces.get_mut(&origin)
                    && let Some((number, piece)) = pieces.take(|_, piece| here.starts_with(piece))
                {
                    let before = batch.split_to(batch.len() - here.len());
                    let after = (std::mem::take(&mut after) + before.len()) as u32;
                    let checksum = crc32fast::hash(&piece);
                    references.push(Reference { after, origin, number, checksum });
                    parts.push(before);
                    batch.advance(piece.len());
                    rest = batch.clone();
                }
            }
            after += batch.len();
            parts.push(batch);
        }
        let done_with = pieces.iter().map(|(origin, it)| (*origin, it.done_with())).collect();
        Ok((Omitted { references, done_with }, parts))
    }
}

/// What a follower has lately forwarded, or been sent by other followers.
pub struct Held {
    me: ReplicaId,
    by_origin: BTreeMap<ReplicaId, Pieces>,
}

impl Held {
    /// Numbers go on from the `boot`, which is random, so that no earlier process has used them.
    pub fn new(me: ReplicaId, boot: u64) -> Self {
        Self { me, by_origin: [(me, Pieces { last_number: boot, ..Pieces::default() })].into() }
    }

    /// Returns the number under which the piece is to be sent.
    pub fn keep_own(&mut self, piece: Bytes) -> u64 {
        let number = self.by_origin[&self.me].last_number.wrapping_add(1);
        self.keep(self.me, number, piece);
        number
    }

    pub fn keep(&mut self, origin: ReplicaId, number: u64, piece: Bytes) {
        self.by_origin.entry(origin).or_default().keep(number, piece, FOLLOWER_KEEPS_BYTES);
    }

    pub fn forget_member(&mut self, peer: ReplicaId) {
        self.by_origin.remove(&peer);
    }

    /// The origin of a named piece that may still be on its way.
    pub fn awaited(&self, omitted: &Omitted) -> Option<ReplicaId> {
        let is_past = |it: &Reference| {
            let newest = self.by_origin.get(&it.origin).map(|pieces| pieces.last_number);
            it.origin == self.me || newest.is_some_and(|newest| is_at_most(it.number, newest))
        };
        omitted.references.iter().find(|it| !is_past(it)).map(|it| it.origin)
    }

    /// Undoes [`Received::leave_out`].
    pub fn put_back(&mut self, omitted: &Omitted, mut sent: Bytes) -> io::Result<Bytes> {
        let mut parts = Vec::new();
        for &Reference { after, origin, number, checksum } in &omitted.references {
            parts.push(raft::take_bytes(&mut sent, after as usize)?);
            let pieces = self.by_origin.get_mut(&origin);
            let piece = pieces.and_then(|it| it.take(|kept, _| kept == number)).map(|it| it.1);
            let piece = piece.filter(|piece| crc32fast::hash(piece) == checksum);
            parts
                .push(piece.ok_or_else(|| invalid("the leader names commands that are not here"))?);
        }
        for (origin, number) in &omitted.done_with {
            self.by_origin.entry(*origin).and_modify(|pieces| pieces.forget_upto(*number));
        }
        if parts.is_empty() {
            return Ok(sent);
        }
        parts.push(sent);
        if parts.iter().map(Bytes::len).sum::<usize>() > MAX_FRAME_BYTES {
            return Err(invalid("entries that no frame would hold"));
        }
        Ok(parts.concat().into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::lanes::{Origin, Ticket};

    const FOLLOWER: ReplicaId = ReplicaId(1);
    const OTHER: ReplicaId = ReplicaId(2);
    const NO_COPIES: Copies = Copies { holders: &[], are_all: false };
    const COPIED: Copies = Copies { holders: &[FOLLOWER], are_all: true };

    /// Two commands of one replica.
    fn piece(replica: u8, sequence: u64) -> Bytes {
        let (origin, mut piece) = (Origin { replica: ReplicaId(replica), boot: 0 }, Vec::new());
        for slot in 0..2 {
            let ticket = Ticket { slot, lane: 1, sequence };
            raft::put(&mut piece, &(Item::Command { origin, ticket, bytes: 8 }, sequence));
        }
        piece.into()
    }

    fn after_forwarding(count: u64) -> (Held, Received) {
        let (mut follower, mut leader) = (Held::new(FOLLOWER, u64::MAX - 1), Received::default());
        leader.0.entry(FOLLOWER).or_default().credit = 1 << 30;
        for piece in (0..count).map(|sequence| piece(FOLLOWER.0, sequence)) {
            leader.keep(FOLLOWER, follower.keep_own(piece.clone()), &piece, NO_COPIES);
        }
        (follower, leader)
    }

    /// How many bytes the follower and the leader keep.
    fn kept(follower: &Held, leader: &Received) -> [usize; 2] {
        [&follower.by_origin, &leader.0[&FOLLOWER].pieces]
            .map(|by_origin| by_origin.values().map(|it| it.bytes).sum())
    }

    #[test]
    fn entries_arrive_whole_and_the_pieces_that_a_follower_has_are_left_out_once() {
        let (mut follower, mut leader) = after_forwarding(5);
        // The other's piece 0 was not copied, and the leader was not told of the copy of piece 2.
        for (number, copies) in [(0, NO_COPIES), (1, COPIED), (2, NO_COPIES)] {
            leader.keep(OTHER, number, &piece(2, number), copies);
        }
        (1..3).for_each(|number| follower.keep(OTHER, number, piece(2, number)));
        // Its own piece 1 was lost at the leader, and piece 9 is from before that led.
        let entries: [&[_]; 3] =
            [&[(1, 9), (1, 0), (0, 0)], &[(2, 0), (1, 2), (1, 3)], &[(1, 4), (2, 1), (2, 2)]];
        let batch = |pieces: &[_]| pieces.iter().flat_map(|&(id, n)| piece(id, n)).collect();
        let batches: [Bytes; 3] = entries.map(batch);
        for pieces_sent in [4, 9] {
            let (omitted, parts) = leader.leave_out(FOLLOWER, batches.to_vec()).unwrap();
            assert_eq!(parts.concat().len(), pieces_sent * piece(0, 0).len());
            let arrived = follower.put_back(&omitted, parts.concat().into());
            assert_eq!(arrived.unwrap(), batches.concat());
            assert_eq!(kept(&follower, &leader), [0, 0]);
        }
    }

    #[test]
    fn a_follower_that_lacks_a_piece_or_has_another_under_its_number_takes_nothing() {
        let (_, mut leader) = after_forwarding(1);
        let (omitted, _) = leader.leave_out(FOLLOWER, vec![piece(1, 0)]).unwrap();
        let (mut follower, _) = after_forwarding(0);
        assert_eq!(follower.awaited(&omitted), None);
        assert!(follower.put_back(&omitted, Bytes::new()).is_err());
        assert_eq!(follower.keep_own(piece(1, 1)), omitted.references[0].number);
        assert!(follower.put_back(&omitted, Bytes::new()).is_err());
    }

    #[test]
    fn anothers_piece_is_awaited_until_it_or_a_later_one_of_its_boot_has_come() {
        for (case, arrival, is_awaited, is_taken) in [
            ("an earlier one", 6, true, false),
            ("one of another boot", 1 << 40, true, false),
            ("that one", 7, false, true),
            ("a later one", 8, false, false),
        ] {
            let (mut follower, mut leader) = after_forwarding(0);
            leader.keep(OTHER, 7, &piece(2, 7), COPIED);
            let (omitted, _) = leader.leave_out(FOLLOWER, vec![piece(2, 7)]).unwrap();
            assert_eq!(follower.awaited(&omitted), Some(OTHER));
            follower.keep(OTHER, arrival, piece(2, arrival));
            assert_eq!(follower.awaited(&omitted).is_some(), is_awaited, "{case}");
            assert_eq!(follower.put_back(&omitted, Bytes::new()).is_ok(), is_taken, "{case}");
        }
    }

    #[test]
    fn a_follower_is_spared_only_as_far_as_the_other_has_clients_or_copies() {
        let copied = Copies { holders: &[OTHER], are_all: true };
        for (other_every, copies, spared) in [
            (1, NO_COPIES, 99),
            (2, NO_COPIES, 98),
            (4, NO_COPIES, 48),
            (1000, NO_COPIES, 0),
            (1000, copied, 100),
        ] {
            let mut leader = Received::default();
            for number in 1..=100 {
                leader.keep(FOLLOWER, number, &piece(1, number), copies);
                if number % other_every == 0 {
                    leader.keep(OTHER, number, &piece(2, number), NO_COPIES);
                }
            }
            let batches = (1..=100).map(|number| piece(1, number)).collect();
            assert_eq!(leader.leave_out(FOLLOWER, batches).unwrap().0.references.len(), spared);
        }
    }

    #[test]
    fn pieces_that_are_never_named_take_bounded_memory() {
        let ((mut follower, mut leader), piece) = (after_forwarding(0), vec![0; 1 << 20].into());
        for _ in 0..100 {
            leader.keep(FOLLOWER, follower.keep_own(Bytes::clone(&piece)), &piece, NO_COPIES);
        }
        assert_eq!(kept(&follower, &leader), [FOLLOWER_KEEPS_BYTES, LEADER_KEEPS_BYTES]);
        let (omitted, _) = leader.leave_out(FOLLOWER, Vec::new()).unwrap();
        follower.put_back(&omitted, Bytes::new()).unwrap();
        assert_eq!(kept(&follower, &leader), [LEADER_KEEPS_BYTES; 2]);
    }
}
