//! One hub's life: the ledger, the hub, its validators, two payers and two providers.
//!
//! A [`Scenario`] says who lies and how far the search goes, a [`World`] is one state of
//! everything, and an [`Action`] is one step. There is no queue of messages. Whatever could have
//! been sent may arrive at any later time, in any order and more than once, and a party that has
//! crashed is one that takes no steps. The hub's replicas are one machine.
//!
//! [`random_run`] makes longer runs that mix every fault. Each of its steps says whether the model
//! accepted the action and what the world then was, so that real code can be compared with it.

mod action;
mod choices;
mod committee;
mod float;
mod forgery;
mod hub;
mod ledger;
mod promises;
mod random;
mod receipts;
pub mod scenario;
mod validator;

use stateright::{Model, Property};
use tinyvec::ArrayVec;

pub use self::{
    action::Action,
    committee::{Committee, KEYS, KeySet, QUORUM, Replacement, SEATS},
    float::Float,
    hub::Hub,
    ledger::{Event, Ledger},
    random::{Pace, Run, Step, random_run},
    scenario::Scenario,
    validator::Validator,
};
use crate::{Clause, search::properties};

pub const ACCOUNTS: [usize; 2] = [0, 1];
pub const PROVIDERS: [usize; 2] = [0, 1];
pub const PAIRS: [(usize, usize); 4] = [(0, 0), (0, 1), (1, 0), (1, 1)];

/// An index into [`World::roots`], which stands for the root's hash.
pub type RootId = u8;
/// What a hub has before its first root. It has no leaves.
pub const NO_ROOT: RootId = 0;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct AccountLeaf {
    pub deposited: u8,
    pub spent: u8,
    pub released: u8,
}

impl AccountLeaf {
    fn available(self) -> u8 {
        self.deposited.saturating_sub(self.spent).saturating_sub(self.released)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Leaves {
    pub accounts: [AccountLeaf; 2],
    /// Each pair's total, by account and then provider. A total of zero means no leaf.
    pub pairs: [[u8; 2]; 2],
}

impl Leaves {
    pub fn earned(&self, provider: usize) -> u8 {
        self.pairs.iter().map(|totals| totals[provider]).sum()
    }

    fn pairs_of(&self, account: usize) -> u8 {
        self.pairs[account].iter().filter(|total| **total > 0).count() as u8
    }

    fn pair_count(&self) -> u8 {
        ACCOUNTS.iter().map(|account| self.pairs_of(*account)).sum()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Root {
    pub epoch: u8,
    pub previous: RootId,
    /// How many of the ledger's blocks the hub had read. Each block holds one event.
    pub seen: u8,
    pub leaves: Leaves,
    pub signed_by_hot_key: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Receipt {
    pub total: u8,
    pub epoch: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Provider {
    /// Its highest receipt from each account.
    pub receipts: [Receipt; 2],
    /// What each of its two instances has taken on receipts, true or false.
    pub taken: [u8; 2],
}

/// How much has been used of each thing that a scenario limits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Used {
    deposits: u8,
    requests: u8,
    purchases: u8,
    float_changes: u8,
    lost_stores: u8,
    approvals: u8,
    restored_hub: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct World {
    pub ledger: Ledger,
    pub hub: Hub,
    backup: Option<Hub>,
    /// Every root that anyone has made, whether or not it landed.
    pub roots: ArrayVec<[Root; 16]>,
    /// The validator that holds each key. It runs only while the committee includes its key.
    pub validators: [Validator; KEYS],
    /// The keys that liars hold. A liar signs anything, and keeps and serves nothing.
    pub liars: KeySet,
    /// A replacement that a quorum has approved, and that the owner has not yet sent.
    approval: Option<committee::Approval>,
    pub providers: [Provider; 2],
    used: Used,
}

impl World {
    pub fn new(scenario: &Scenario) -> Self {
        let mut validators = [Validator::default(); KEYS];
        validators[..SEATS].fill(Validator::holding(NO_ROOT));
        Self {
            ledger: Ledger::new(scenario),
            hub: Hub::default(),
            backup: None,
            roots: ArrayVec::from_iter([Root::default()]),
            validators,
            liars: KeySet::from_iter(0..scenario.liars),
            approval: None,
            providers: Default::default(),
            used: Used::default(),
        }
    }

    pub fn root(&self, id: RootId) -> &Root {
        &self.roots[usize::from(id)]
    }

    /// The newest root on the ledger.
    pub fn newest(&self) -> &Root {
        self.root(self.ledger.newest())
    }

    /// The roots that anyone has made.
    fn root_ids(&self) -> std::ops::Range<RootId> {
        1..self.roots.len() as RootId
    }

    /// Gives a root its id. Equal roots have the same id, as they would have the same hash.
    fn intern(&mut self, root: Root) -> RootId {
        if !self.roots.contains(&root) {
            self.roots.push(root);
        }
        self.roots.iter().position(|known| *known == root).expect("it was just added") as RootId
    }

    /// Whether an instance of a provider takes a voucher at this price (S5).
    ///
    /// The provider learns of every root at once and of no freeze, which is the worst case.
    fn has_room(&self, scenario: &Scenario, provider: usize, instance: usize, price: u8) -> bool {
        let rules = scenario.rules;
        let mut earned = self.newest().leaves.earned(provider);
        if !rules.has(Clause::OnlyLandedRootsCount) {
            for id in self.root_ids().filter(|id| self.signers(*id).len() >= QUORUM) {
                earned = earned.max(self.root(id).leaves.earned(provider));
            }
        }
        let taken = self.providers[provider].taken;
        let counted = if rules.has(Clause::InstancesShareCount) {
            taken.iter().sum()
        } else {
            taken[instance]
        };
        let next = if rules.has(Clause::CapCountsNextVoucher) { price } else { 1 };
        counted + next <= scenario.cap + earned
    }
}

impl Model for Scenario {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        vec![World::new(self)]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        world.possible_actions(self, actions);
        if world.can_forge(self) {
            for seen in 0..=world.ledger.height() + 1 {
                actions.extend(world.forgeries(self, seen).into_iter().map(Action::Forge));
            }
        }
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        world.after(self, action).filter(|next| next != world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        properties()
    }
}
