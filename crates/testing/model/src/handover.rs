//! When a hub's leader gives way to another replica because a root is late (S4).
//!
//! Any replica that has sealed the epoch collects validators' signatures, and shares them through
//! the hub's log. Only the leader posts the root, for which it needs the seal and the ledger.
//! The search starts from every pattern of such faults, and holds the pattern still. One validator
//! is down, and another lies: it may answer any replicas it likes, and change its mind at any time.

use stateright::{Model, Property};

use crate::{
    Clause, Promises, Rules, Violation,
    search::{properties, require},
};

const REPLICAS: usize = 3;

pub struct Handover {
    pub rules: Rules,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Replica {
    reaches_ledger: bool,
    has_sealed: bool,
    /// Only two honest validators are up, so a replica sees a quorum only if the liar answers it.
    sees_quorum: bool,
}

impl Replica {
    fn can_post(self) -> bool {
        self.reaches_ledger && self.has_sealed
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Group {
    replicas: [Replica; REPLICAS],
    leader: usize,
    handovers: usize,
    deposed_an_able_leader: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    GiveWay { to: usize },
    LiarChangesItsAnswer { to: usize },
}

impl Handover {
    /// What a replica is able to do, with what matters most first.
    fn abilities(&self, replica: Replica) -> [bool; 3] {
        let satisfies_validators =
            replica.sees_quorum || self.rules.has(Clause::ValidatorsDoNotDepose);
        [replica.reaches_ledger, replica.has_sealed, satisfies_validators]
    }

    fn gives_way(&self, group: &Group, to: usize) -> bool {
        let leader = self.abilities(group.replicas[group.leader]);
        let follower = self.abilities(group.replicas[to]);
        let is_better_at_something = follower.iter().zip(&leader).any(|(its, ours)| its > ours);
        self.rules.has(Clause::LeaderGivesWay)
            && is_better_at_something
            && self.rules.passes(Clause::SuccessorIsBetter, follower > leader)
    }
}

impl Model for Handover {
    type State = Group;
    type Action = Action;

    fn init_states(&self) -> Vec<Group> {
        let group = |pattern: usize| Group {
            replicas: std::array::from_fn(|replica| Replica {
                reaches_ledger: pattern >> (2 * replica) & 1 == 1,
                has_sealed: pattern >> (2 * replica) & 2 == 2,
                sees_quorum: false,
            }),
            leader: 0,
            handovers: 0,
            deposed_an_able_leader: false,
        };
        (0..1 << (2 * REPLICAS)).map(group).collect()
    }

    fn actions(&self, _: &Group, actions: &mut Vec<Action>) {
        for to in 0..REPLICAS {
            actions.extend([Action::GiveWay { to }, Action::LiarChangesItsAnswer { to }]);
        }
    }

    fn next_state(&self, group: &Group, action: Action) -> Option<Group> {
        let mut next = group.clone();
        match action {
            Action::GiveWay { to } if self.gives_way(group, to) => {
                next.deposed_an_able_leader |= group.replicas[group.leader].can_post();
                next.leader = to;
                next.handovers += 1;
            }
            Action::GiveWay { .. } => return None,
            Action::LiarChangesItsAnswer { to } => next.replicas[to].sees_quorum ^= true,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        properties()
    }
}

impl Promises for Handover {
    fn check(&self, group: &Group) -> Result<(), Violation> {
        require(!group.deposed_an_able_leader, Violation::LeaderDeposedNeedlessly)?;
        require(group.handovers < REPLICAS, Violation::LeadershipNeverSettles)?;
        let has_settled = !(0..REPLICAS).any(|to| self.gives_way(group, to));
        let anyone_can_post = group.replicas.iter().any(|replica| replica.can_post());
        let leader_can_post = group.replicas[group.leader].can_post();
        require(leader_can_post || !anyone_can_post || !has_settled, Violation::LeaderBlocksRoots)
    }
}
