//! Which changes of membership are allowed, and the steps that they take. This module does no I/O.

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::ledger::{MAX_ADDRESS, MAX_ADDRESSES};

use super::{Endpoint, Membership, Role, Seat};
use crate::ReplicaId;

const MIN_VOTERS: usize = 3;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Change {
    /// As a learner.
    Add(Endpoint),
    Promote(ReplicaId),
    Move {
        id: ReplicaId,
        address: String,
    },
    Remove(ReplicaId),
    /// Makes a learner again of a member whose promotion has stopped halfway.
    Unstage(ReplicaId),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Refusal {
    #[error("a group of one cannot be changed")]
    GroupOfOne,
    #[error("replica {0} is not a member")]
    NoSuchMember(ReplicaId),
    #[error("a group has at most {MAX_ADDRESSES} members: remove one first")]
    TooMany,
    #[error("this group has used up its ids")]
    NoIdLeft,
    #[error("a group keeps at least {MIN_VOTERS} voters: add and promote another replica first")]
    TooFew,
    #[error("an address has 1 to {MAX_ADDRESS} bytes")]
    BadAddress,
    #[error("that key is or was replica {0}'s: make a new one")]
    KeyInUse(ReplicaId),
    #[error("replica {0} is down or has not caught up: start it, and wait until it serves")]
    NotReady(ReplicaId),
    #[error("the voters that serve would not be a majority: start the others first")]
    NoMajority,
    #[error("replica {0} is running, so it is not lost")]
    Running(ReplicaId),
    #[error(
        "half or more of the voters would be lost, without their data, or on machines that have \
         not run them before, so confirmed data could be gone: see \
         \"A lost majority\" in docs/operations.md"
    )]
    MajorityLost,
    #[error(
        "every log that can be reached is from before the members in this replica's file, so it \
         lacks confirmed data: start the other members"
    )]
    Outdated,
    #[error(
        "this replica's disk is empty, damaged or known to be old, so it cannot be adopted: see \
         \"A lost majority\" in docs/operations.md"
    )]
    LostData,
    #[error(
        "this replica's log ends at entry {entry}. If its folder is a backup, or has been used \
         elsewhere since it was copied, adopting it loses confirmed data. Only if it is the last \
         that this replica wrote, repeat the command with `--start {start}`"
    )]
    NameTheStart { entry: u64, start: u64 },
    #[error(
        "nothing outside this group shows that its state is current: see this replica's log. If you \
         are sure that it is no old copy, repeat the command with `--start {start}`"
    )]
    Unanchored { start: u64 },
    #[error(
        "this replica's disk holds another history than a peer's, so to adopt it would erase \
         confirmed data: see \"Two histories\" in docs/operations.md"
    )]
    Forked,
}

/// What the leader knows when it plans a step.
pub struct Planner<'a> {
    pub membership: &'a Membership,
    /// The members that serve, and have that membership in their logs.
    pub ready: &'a [ReplicaId],
    /// Of all members, and of those former ones that the leader knows of.
    pub endpoints: &'a [(ReplicaId, Endpoint)],
}

impl Planner<'_> {
    /// The next membership on the way, or `None` if the change has been made.
    pub fn step(&self, change: &Change) -> Result<Option<Membership>, Refusal> {
        if self.membership.seats.len() == 1 {
            return Err(Refusal::GroupOfOne);
        }
        let mut next = self.membership.clone();
        match change {
            Change::Add(endpoint) => self.add(&mut next, endpoint)?,
            Change::Promote(id) => self.promote(&mut next, *id)?,
            Change::Move { id, address } => self.relocate(&mut next, *id, address)?,
            Change::Remove(id) => remove(&mut next, *id)?,
            Change::Unstage(id) => {
                if let role @ Role::Staging = &mut seat_of(&mut next, *id)?.role {
                    *role = Role::Learner;
                }
            }
        }
        if next == *self.membership {
            return Ok(None);
        }
        // A replica is down while it moves.
        let stays = |voter: &ReplicaId| !matches!(change, Change::Move { id, .. } if id == voter);
        if next.voters().filter(|id| self.ready.contains(id) && stays(id)).count() < next.majority()
        {
            return Err(Refusal::NoMajority);
        }
        Ok(Some(next))
    }

    fn add(&self, next: &mut Membership, endpoint: &Endpoint) -> Result<(), Refusal> {
        check_address(&endpoint.address)?;
        if next.seats.iter().any(|seat| seat.endpoint.as_ref() == Some(endpoint)) {
            return Ok(());
        }
        let mut known = self.endpoints.iter().filter(|(id, _)| *id < next.next_id);
        if let Some((id, _)) = known.find(|(_, other)| other.key == endpoint.key) {
            return Err(Refusal::KeyInUse(*id));
        }
        if next.seats.len() >= MAX_ADDRESSES {
            return Err(Refusal::TooMany);
        }
        let has_free_slot = |id: &ReplicaId| next.ids().all(|other| other.slot() != id.slot());
        let id = (next.next_id.0..u8::MAX - 1).map(ReplicaId).find(has_free_slot);
        let id = id.ok_or(Refusal::NoIdLeft)?;
        next.seats.push(Seat { id, role: Role::Learner, endpoint: Some(endpoint.clone()) });
        next.next_id = ReplicaId(id.0 + 1);
        Ok(())
    }

    fn promote(&self, next: &mut Membership, id: ReplicaId) -> Result<(), Refusal> {
        let role = &mut seat_of(next, id)?.role;
        *role = match role {
            Role::Learner => Role::Staging,
            Role::Staging => Role::Voter,
            Role::Voter => return Ok(()),
        };
        // An odd number of voters tolerates one more old disk. Those disks and a voter that had never
        // heard of the new members could otherwise pass for the whole of the smaller group.
        let needs_all = self.membership.voters().count().is_multiple_of(2);
        let mut needed = self.membership.voters().filter(|_| needs_all).chain([id]);
        needed.find(|id| !self.ready.contains(id)).map_or(Ok(()), |id| Err(Refusal::NotReady(id)))
    }

    fn relocate(&self, next: &mut Membership, id: ReplicaId, to: &str) -> Result<(), Refusal> {
        check_address(to)?;
        let known = self.endpoints.iter().find(|(other, _)| *other == id);
        let (_, Endpoint { key, .. }) = known.ok_or(Refusal::NoSuchMember(id))?;
        seat_of(next, id)?.endpoint = Some(Endpoint { address: to.into(), key: *key });
        Ok(())
    }
}

fn remove(next: &mut Membership, id: ReplicaId) -> Result<(), Refusal> {
    if next.has_removed(id) {
        return Ok(());
    }
    match &mut seat_of(next, id)?.role {
        role @ Role::Voter => *role = Role::Staging,
        Role::Learner | Role::Staging => next.seats.retain(|seat| seat.id != id),
    }
    if next.voters().count() < MIN_VOTERS { Err(Refusal::TooFew) } else { Ok(()) }
}

fn seat_of(membership: &mut Membership, id: ReplicaId) -> Result<&mut Seat, Refusal> {
    membership.seats.iter_mut().find(|seat| seat.id == id).ok_or(Refusal::NoSuchMember(id))
}

fn check_address(address: &str) -> Result<(), Refusal> {
    if (1..=MAX_ADDRESS).contains(&address.len()) { Ok(()) } else { Err(Refusal::BadAddress) }
}

#[cfg(test)]
mod tests {
    use meterline_protocol::PublicKey;

    use super::{Change::*, Refusal::*, *};

    const ROLES: [Role; 3] = [Role::Learner, Role::Staging, Role::Voter];

    fn endpoint(key: u8) -> Endpoint {
        Endpoint { address: "host:1".into(), key: PublicKey([key; 32]) }
    }

    /// One letter for each id: its role's, in capitals if it is ready, or `-` if it is gone.
    fn step(group: &str, change: &Change) -> Result<Option<String>, Refusal> {
        let letters = || (0..).map(ReplicaId).zip(group.chars());
        let seat = |(id, letter): (ReplicaId, char)| Seat {
            id,
            role: ROLES["lsv".find(letter.to_ascii_lowercase()).unwrap()],
            endpoint: Some(endpoint(id.0)),
        };
        let seats = letters().filter(|(_, letter)| *letter != '-').map(seat).collect();
        let membership = &Membership { seats, next_id: ReplicaId(group.len() as u8) };
        let ready = &Vec::from_iter(letters().filter(|it| it.1.is_uppercase()).map(|it| it.0));
        let endpoints = &Vec::from_iter(letters().map(|(id, _)| (id, endpoint(id.0))));
        let spell = |next: Membership| {
            let letter = |id| next.seat(id).map_or('-', |it| ['l', 's', 'v'][it.role as usize]);
            (0..next.next_id.0).map(ReplicaId).map(letter).collect()
        };
        Ok(Planner { membership, ready, endpoints }.step(change)?.map(spell))
    }

    #[test]
    fn a_change_takes_one_step_at_a_time_and_never_costs_the_majority() {
        let id = ReplicaId;
        let move_to = |address: &str| Move { id: id(2), address: address.into() };
        let cases = [
            ("VVV", Add(endpoint(99)), Ok(Some("vvvl"))),
            ("VVVl", Add(endpoint(3)), Ok(None)),
            ("VVV-", Add(endpoint(99)), Ok(Some("vvv-l"))),
            ("VV-----V", Add(endpoint(99)), Ok(Some("vv-----v--l"))),
            ("VVV-", Add(endpoint(3)), Err(KeyInUse(id(3)))),
            ("VVVVVLL", Add(endpoint(99)), Err(TooMany)),
            ("V", Add(endpoint(99)), Err(GroupOfOne)),
            ("VVvL", Promote(id(3)), Ok(Some("vvvs"))),
            ("VVvS", Promote(id(3)), Ok(Some("vvvv"))),
            ("VVvVS", Promote(id(4)), Err(NotReady(id(2)))),
            ("VVVs", Unstage(id(3)), Ok(Some("vvvl"))),
            ("VVVv", Unstage(id(3)), Ok(None)),
            ("VVVv", Promote(id(3)), Ok(None)),
            ("VVVl", Promote(id(3)), Err(NotReady(id(3)))),
            ("VVvVL", Promote(id(4)), Err(NotReady(id(2)))),
            ("VVV-", Promote(id(3)), Err(NoSuchMember(id(3)))),
            ("VVv", move_to("host:2"), Ok(Some("vvv"))),
            ("VvV", move_to("host:2"), Err(NoMajority)),
            ("VVV", move_to(""), Err(BadAddress)),
            ("VVvV", Remove(id(2)), Ok(Some("vvsv"))),
            ("VVsV", Remove(id(2)), Ok(Some("vv-v"))),
            ("VV-V", Remove(id(2)), Ok(None)),
            ("VVVvv", Remove(id(2)), Err(NoMajority)),
            ("VVVL", Remove(id(2)), Err(TooFew)),
            ("VVV", Remove(id(3)), Err(NoSuchMember(id(3)))),
        ];
        for (group, change, expected) in cases {
            let expected = expected.map(|next| next.map(String::from));
            assert_eq!(step(group, &change), expected, "{group}: {change:?}");
        }
    }
}
