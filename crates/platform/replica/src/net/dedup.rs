//! Keeps the leader from sending a follower the commands that it got from that follower. This module
//! does no I/O.
//!
//! Both keep each forwarded piece under a number. An append names the piece instead of carrying it,
//! and both then forget it and all older ones. So a piece is named at most once, and an entry that is
//! sent again goes whole. A follower that cannot resolve a name hangs up, and the leader then forgets
//! all of its pieces.
//!
//! A follower is spared only in proportion to what the others forward. Otherwise one with all the
//! clients could keep commits prompt behind a leader whose link is too narrow for the rest, and that
//! leader would never hand over.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, Bytes};

use super::link::MAX_FRAME_BYTES;
use crate::{ReplicaId, error::invalid, lanes::Item, raft};

/// A follower keeps more than its leader, since some pieces are always on their way.
const LEADER_KEEPS_BYTES: usize = 8 << 20;
const FOLLOWER_KEEPS_BYTES: usize = 32 << 20;
/// How many bytes a follower may be spared for each that the others forward, on average.
const CREDIT_PER_BYTE: usize = 2;

/// What one append leaves out.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Omitted {
    references: Vec<Reference>,
    /// No later append will name this piece, or an older one.
    done_with: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Reference {
    /// How many of the bytes that were sent lie between the last such piece and this one.
    after: u32,
    number: u64,
    /// Of the leader's entry at this place, so that the two logs cannot differ.
    checksum: u32,
}

#[derive(Default)]
struct Pieces {
    oldest_first: VecDeque<(u64, Bytes)>,
    bytes: usize,
}

impl Pieces {
    fn keep(&mut self, number: u64, piece: Bytes, most_bytes: usize) {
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
}

/// What the leader has lately received from each follower.
#[derive(Default)]
pub struct Received(BTreeMap<ReplicaId, Follower>);

#[derive(Default)]
struct Follower {
    pieces: Pieces,
    /// How many more bytes it may be spared.
    credit: usize,
    last_number: u64,
}

impl Received {
    pub fn keep(&mut self, from: ReplicaId, number: u64, piece: Bytes) {
        let (bytes, sender) = (piece.len(), self.0.entry(from).or_default());
        sender.last_number = number;
        if let Some(left) = sender.credit.checked_sub(bytes) {
            sender.credit = left;
            sender.pieces.keep(number, piece, LEADER_KEEPS_BYTES);
        }
        let others = self.0.len() - 1;
        for (_, other) in self.0.iter_mut().filter(|(id, _)| **id != from) {
            other.credit = LEADER_KEEPS_BYTES.min(other.credit + CREDIT_PER_BYTE * bytes / others);
        }
    }

    pub fn forget(&mut self, follower: ReplicaId) {
        self.0.remove(&follower);
    }

    /// The references to the `follower`'s pieces in `batches`, and the rest of their bytes.
    pub fn leave_out(
        &mut self,
        follower: ReplicaId,
        batches: Vec<Bytes>,
    ) -> io::Result<(Omitted, Vec<Bytes>)> {
        let Some(Follower { pieces, last_number, .. }) = self.0.get_mut(&follower) else {
            return Ok((Omitted::default(), batches));
        };
        let (mut references, mut parts, mut after) = (Vec::new(), Vec::new(), 0);
        for mut batch in batches {
            let mut rest = batch.clone();
            while !rest.is_empty() && pieces.bytes > 0 {
                let here = rest.clone();
                if Item::take(&mut rest)?.0.origin().replica == follower
                    && let Some((number, piece)) = pieces.take(|_, piece| here.starts_with(piece))
                {
                    let before = batch.split_to(batch.len() - here.len());
                    let after = (std::mem::take(&mut after) + before.len()) as u32;
                    references.push(Reference { after, number, checksum: crc32fast::hash(&piece) });
                    parts.push(before);
                    batch.advance(piece.len());
                    rest = batch.clone();
                }
            }
            after += batch.len();
            parts.push(batch);
        }
        let done_with =
            pieces.oldest_first.front().map_or(*last_number, |(n, _)| n.wrapping_sub(1));
        Ok((Omitted { references, done_with: Some(done_with) }, parts))
    }
}

/// What this replica has lately forwarded.
pub struct Forwarded {
    pieces: Pieces,
    last_number: u64,
}

impl Forwarded {
    /// Numbers go on from the `boot`, which is random, so that no earlier process has used them.
    pub fn new(boot: u64) -> Self {
        Self { pieces: Pieces::default(), last_number: boot }
    }

    /// Returns the number under which the piece is to be sent.
    pub fn keep(&mut self, piece: Bytes) -> u64 {
        self.last_number = self.last_number.wrapping_add(1);
        self.pieces.keep(self.last_number, piece, FOLLOWER_KEEPS_BYTES);
        self.last_number
    }

    /// Undoes [`Received::leave_out`].
    pub fn put_back(&mut self, omitted: &Omitted, mut sent: Bytes) -> io::Result<Bytes> {
        let mut parts = Vec::new();
        for &Reference { after, number, checksum } in &omitted.references {
            parts.push(raft::take_bytes(&mut sent, after as usize)?);
            let piece = self.pieces.take(|kept, _| kept == number).map(|(_, piece)| piece);
            let piece = piece.filter(|piece| crc32fast::hash(piece) == checksum);
            parts
                .push(piece.ok_or_else(|| invalid("the leader names commands that are not here"))?);
        }
        self.pieces.take(|kept, _| Some(kept) == omitted.done_with);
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

    /// Two commands of one replica.
    fn piece(replica: u8, sequence: u64) -> Bytes {
        let (origin, mut piece) = (Origin { replica: ReplicaId(replica), boot: 0 }, Vec::new());
        for slot in 0..2 {
            let ticket = Ticket { slot, lane: 1, sequence };
            raft::put(&mut piece, &(Item::Command { origin, ticket, bytes: 8 }, sequence));
        }
        piece.into()
    }

    fn after_forwarding(count: u64) -> (Forwarded, Received) {
        let (mut follower, mut leader) = (Forwarded::new(u64::MAX - 1), Received::default());
        leader.0.entry(FOLLOWER).or_default().credit = usize::MAX;
        for piece in (0..count).map(|sequence| piece(FOLLOWER.0, sequence)) {
            leader.keep(FOLLOWER, follower.keep(piece.clone()), piece);
        }
        (follower, leader)
    }

    #[test]
    fn entries_arrive_whole_and_a_followers_own_pieces_are_left_out_once() {
        let (mut follower, mut leader) = after_forwarding(5);
        // Piece 1 was lost at the leader, and piece 9 is from before it led.
        let entries: [&[_]; 3] =
            [&[(1, 9), (1, 0), (0, 0)], &[(2, 0), (1, 2), (1, 3)], &[(1, 4), (2, 1)]];
        let batch = |pieces: &[_]| pieces.iter().flat_map(|&(id, n)| piece(id, n)).collect();
        let batches: [Bytes; 3] = entries.map(batch);
        for pieces_sent in [4, 8] {
            let (omitted, parts) = leader.leave_out(FOLLOWER, batches.to_vec()).unwrap();
            assert_eq!(parts.concat().len(), pieces_sent * piece(0, 0).len());
            let arrived = follower.put_back(&omitted, parts.concat().into());
            assert_eq!(arrived.unwrap(), batches.concat());
            assert_eq!((follower.pieces.bytes, leader.0[&FOLLOWER].pieces.bytes), (0, 0));
        }
    }

    #[test]
    fn a_follower_that_lacks_a_piece_or_has_another_under_its_number_takes_nothing() {
        let (_, mut leader) = after_forwarding(1);
        let (omitted, _) = leader.leave_out(FOLLOWER, vec![piece(1, 0)]).unwrap();
        let (mut follower, _) = after_forwarding(0);
        assert!(follower.put_back(&omitted, Bytes::new()).is_err());
        assert_eq!(follower.keep(piece(1, 1)), omitted.references[0].number);
        assert!(follower.put_back(&omitted, Bytes::new()).is_err());
    }

    #[test]
    fn a_follower_is_spared_only_as_far_as_the_other_has_clients_too() {
        for (other_every, spared) in [(1, 99), (2, 98), (4, 48), (1000, 0)] {
            let mut leader = Received::default();
            for number in 1..=100 {
                leader.keep(FOLLOWER, number, piece(1, number));
                if number % other_every == 0 {
                    leader.keep(ReplicaId(2), number, piece(2, number));
                }
            }
            let batches = (1..=100).map(|number| piece(1, number)).collect();
            assert_eq!(leader.leave_out(FOLLOWER, batches).unwrap().0.references.len(), spared);
        }
    }

    #[test]
    fn pieces_that_are_never_named_take_bounded_memory() {
        let ((mut follower, mut leader), piece) = (after_forwarding(0), vec![0; 1 << 20].into());
        (0..100).for_each(|_| {
            leader.keep(FOLLOWER, follower.keep(Bytes::clone(&piece)), piece.clone())
        });
        assert_eq!(follower.pieces.bytes, FOLLOWER_KEEPS_BYTES);
        assert_eq!(leader.0[&FOLLOWER].pieces.bytes, LEADER_KEEPS_BYTES);
        let (omitted, _) = leader.leave_out(FOLLOWER, Vec::new()).unwrap();
        follower.put_back(&omitted, Bytes::new()).unwrap();
        assert_eq!(follower.pieces.bytes, LEADER_KEEPS_BYTES);
    }
}
