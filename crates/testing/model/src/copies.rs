//! Copies of a provider's store, under its anchors and with its signer's credit in each attempt id.
//!
//! There are one signer, two hubs, and two places that can each hold a copy and run it at any time.
//! A copy is taken at any moment, and may replace the original. No machine and no ledger knows
//! anything, and no start asks a hub. Any step may be put off for ever, which covers cuts and dead hubs.
//!
//! Only credit that is spent with no voucher waits for an anchor, be it for a sale or for a refund.
//! All that is spent must have been paid, but for the three [limits](Limit). A store that has never
//! been copied is never refused, and has exactly its signer's credit.

use stateright::{Model, Property};

use crate::{
    Promises, Violation,
    search::{properties, require},
};

const VOUCHER: u8 = 2;
const HUBS: [usize; 2] = [0, 1];

#[derive(Clone, Copy, Debug)]
pub struct Copies {
    pub runs: u8,
    pub calls: u8,
    pub copies: u8,
    /// Whether hub 0 can freeze.
    pub may_freeze: bool,
    /// Whether a store that is behind a pair's total catches up from the attempt id.
    pub catches_up: bool,
    pub mistake: Option<Mistake>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mistake {
    NoWait,
    /// A sale waits only for an anchor that may be older than its order.
    NoNewCount,
    WaitsOnlyForTheOrdersHub,
    /// A sale with a voucher is anchored only at that voucher's hub.
    FollowsUpOnlyAtTheOrdersHub,
    NoRuns,
    NoSwap,
    /// The anchor leaves before its count is saved.
    EarlyAnchor,
    /// The promise is made without this limit.
    Denies(Limit),
}

/// What may be spent twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Limit {
    /// The price of a sale with no voucher that was under way when the copy was made.
    UnderWay,
    /// The older credit that sales with a voucher have spent, until they are anchored. With it goes
    /// the credit in an attempt id from which a copy has caught up, if it contained that hub's anchor.
    Unanchored,
    /// A copy's credit, and what it has caught up on, once every hub that it knew for the signer has frozen.
    Frozen,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Anchor {
    run: u8,
    count: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Hub {
    anchor: Anchor,
    total: u8,
    /// The credit in its newest attempt id.
    figure: u8,
}

/// Sets of hubs have a bit for each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Store {
    /// Four bits for each count, which name its run.
    history: u64,
    credit: u8,
    newest: [u8; 2],
    /// As [`Limit::Unanchored`]. It is the checker's figure, and no part of the store.
    unanchored: u8,
    memory: Memory,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Memory {
    /// Zero is stopped.
    run: u8,
    /// The hubs that a sale with no voucher still waits for, if there is such a sale.
    awaited: Option<u8>,
    /// The hubs that have yet to get an anchor of the last sale, and whether the count has risen since.
    owed: u8,
    is_counted: bool,
    /// The hubs whose present anchor it has found in its history.
    has_read: u8,
    /// The hubs that it has asked for the pair's total in this run.
    has_asked: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    places: [Option<Store>; 2],
    hubs: [Hub; 2],
    is_frozen: bool,
    spent: u8,
    excused: u8,
    excused_by_a_freeze: u8,
    was_refused: bool,
    runs: u8,
    calls: u8,
    copies: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Freeze,
    At(usize, Step),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Start,
    Crash,
    CopyToTheOtherPlace,
    AskTotal { hub: usize },
    SellForVoucher { hub: usize, price: u8 },
    TakeOrderWithoutVoucher { hub: usize },
    SpendCredit,
    Count,
    ReadAnchor { hub: usize },
    KeepAnchor { hub: usize },
}

impl Store {
    fn count(&self) -> u8 {
        (u64::BITS - self.history.leading_zeros()).div_ceil(4) as u8
    }

    fn advance(&mut self) {
        self.history |= u64::from(self.memory.run) << (4 * self.count());
    }

    fn contains(&self, Anchor { run, count }: Anchor) -> bool {
        count == 0 || (self.history >> (4 * (count - 1))) as u8 & 15 == run
    }

    fn pairs(&self) -> u8 {
        u8::from(self.newest[0] > 0) | u8::from(self.newest[1] > 0) << 1
    }

    fn stopped(self) -> Self {
        Self { memory: Memory::default(), ..self }
    }
}

impl World {
    /// If all of these hubs are frozen, the other stands in.
    fn live(&self, hubs: u8) -> u8 {
        if self.is_frozen && hubs != 0 { 0b10 } else { hubs }
    }
}

impl Copies {
    fn makes(&self, mistake: Mistake) -> bool {
        self.mistake == Some(mistake)
    }

    fn excuse(&self, limit: Limit, amount: u8) -> u8 {
        if self.makes(Mistake::Denies(limit)) { 0 } else { amount }
    }

    fn steps(&self, world: &World, me: &Store) -> Vec<Step> {
        let Memory { run, awaited, owed, is_counted, has_read, has_asked } = me.memory;
        let mut steps =
            Vec::from_iter((world.copies < self.copies).then_some(Step::CopyToTheOtherPlace));
        if run == 0 {
            steps.extend((world.runs < self.runs).then_some(Step::Start));
            return steps;
        }
        // With no start to follow, a crash is the same as steps that are put off.
        steps.extend((world.runs < self.runs).then_some(Step::Crash));
        steps.extend((awaited.is_some_and(|it| world.live(it) == 0)).then_some(Step::SpendCredit));
        steps.extend((owed != 0 && !is_counted).then_some(Step::Count));
        let wanted = world.live(awaited.unwrap_or(0) | if is_counted { owed } else { 0 });
        let may_sell = awaited.is_none() && world.calls < self.calls;
        for hub in HUBS {
            steps.extend(
                (may_sell && me.credit > 0).then_some(Step::TakeOrderWithoutVoucher { hub }),
            );
            if hub == 0 && world.is_frozen {
                continue;
            }
            if may_sell && has_asked >> hub & 1 == 0 {
                steps.push(Step::AskTotal { hub });
            } else if may_sell {
                // The dearer call needs older credit as well as its voucher.
                let prices = [1, VOUCHER + 1].into_iter().filter(|it| *it <= me.credit + VOUCHER);
                steps.extend(prices.map(|price| Step::SellForVoucher { hub, price }));
            }
            if wanted >> hub & 1 == 1 {
                let may_keep = has_read >> hub & 1 == 1 || world.hubs[hub].anchor.run == run;
                steps.push(if may_keep {
                    Step::KeepAnchor { hub }
                } else {
                    Step::ReadAnchor { hub }
                });
            }
        }
        steps
    }

    fn copy(&self, world: &mut World, me: &Store, other: usize) {
        let under_way = u8::from(me.memory.awaited.is_some());
        let replaced = world.places[other].map_or(0, |it| it.unanchored);
        world.excused += self.excuse(Limit::UnderWay, under_way) + replaced;
        if self.may_freeze && me.pairs() == 0b01 {
            world.excused_by_a_freeze += self.excuse(Limit::Frozen, me.credit);
        }
        world.copies += 1;
        world.places[other] = Some(Store { unanchored: 0, ..me.stopped() });
    }

    fn ask_total(&self, world: &mut World, me: &mut Store, hub: usize) {
        let Hub { anchor, total, figure } = world.hubs[hub];
        let rise = total - me.newest[hub];
        if self.catches_up && rise > 0 {
            me.credit = match me.newest[1 - hub] {
                0 => figure.min(me.credit + rise),
                _ => me.credit + figure.min(rise),
            };
            world.excused += self.excuse(Limit::Unanchored, figure * u8::from(me.contains(anchor)));
            if self.may_freeze && hub == 0 {
                world.excused_by_a_freeze += self.excuse(Limit::Frozen, figure);
            }
        }
        me.newest[hub] = total;
        me.memory.has_asked |= 1 << hub;
    }

    fn sell_for_voucher(&self, world: &mut World, me: &mut Store, hub: usize, price: u8) {
        let at = &mut world.hubs[hub];
        (at.total, at.figure) = (at.total + VOUCHER, me.credit + VOUCHER);
        (me.credit, me.newest[hub]) = (at.figure - price, at.total);
        me.unanchored += self.excuse(Limit::Unanchored, price.saturating_sub(VOUCHER));
        (world.spent, world.calls) = (world.spent + price, world.calls + 1);
        let is_narrow = self.makes(Mistake::FollowsUpOnlyAtTheOrdersHub);
        me.memory.owed |= if is_narrow { 1 << hub } else { me.pairs() };
        me.memory.is_counted = false;
    }

    fn take_order(&self, me: &mut Store, hub: usize) {
        if !self.makes(Mistake::NoNewCount) || me.count() == 0 {
            me.advance();
        }
        me.memory.is_counted = true;
        me.memory.awaited = Some(match self.mistake {
            Some(Mistake::NoWait) => 0,
            Some(Mistake::WaitsOnlyForTheOrdersHub) => 1 << hub,
            _ => 1 << hub | me.pairs(),
        });
    }

    fn read_anchor(&self, world: &mut World, me: &mut Store, hub: usize) {
        let held = world.hubs[hub].anchor;
        if me.contains(held) || (self.makes(Mistake::NoRuns) && me.count() >= held.count) {
            me.memory.has_read |= 1 << hub;
        } else {
            world.was_refused = true;
            *me = me.stopped();
        }
    }

    fn keep_anchor(&self, world: &mut World, me: &mut Store, hub: usize, other: usize) {
        let count = me.count() + u8::from(self.makes(Mistake::EarlyAnchor));
        world.hubs[hub].anchor = Anchor { run: me.memory.run, count };
        if let Some(other) = world.places[other].as_mut().filter(|_| !self.makes(Mistake::NoSwap)) {
            other.memory.has_read &= !(1 << hub);
        }
        let (memory, left) = (&mut me.memory, |hubs| world.live(hubs) & !(1 << hub));
        memory.has_read &= !(1 << hub);
        memory.awaited = memory.awaited.map(left);
        if memory.is_counted && memory.owed != 0 {
            memory.owed = left(memory.owed);
            me.unanchored *= u8::from(memory.owed != 0);
        }
    }
}

impl Model for Copies {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let store = Store { memory: Memory { run: 1, ..Memory::default() }, ..Store::default() };
        vec![World { places: [Some(store), None], runs: 1, ..World::default() }]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        actions.extend((self.may_freeze && !world.is_frozen).then_some(Action::Freeze));
        for (place, me) in world.places.iter().enumerate() {
            let steps = me.iter().flat_map(|me| self.steps(world, me));
            actions.extend(steps.map(|step| Action::At(place, step)));
        }
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let Action::At(place, step) = action else {
            return Some(World { is_frozen: true, ..*world });
        };
        let (mut world, mut me) = (*world, world.places[place]?);
        match step {
            Step::Start => {
                world.runs += 1;
                me.memory.run = world.runs;
            }
            Step::Crash => me = me.stopped(),
            Step::CopyToTheOtherPlace => self.copy(&mut world, &me, 1 - place),
            Step::AskTotal { hub } => self.ask_total(&mut world, &mut me, hub),
            Step::SellForVoucher { hub, price } => {
                self.sell_for_voucher(&mut world, &mut me, hub, price)
            }
            Step::TakeOrderWithoutVoucher { hub } => {
                world.calls += 1;
                self.take_order(&mut me, hub);
            }
            Step::SpendCredit => {
                (me.credit, world.spent) = (me.credit - 1, world.spent + 1);
                me.memory = Memory { awaited: None, is_counted: false, ..me.memory };
            }
            Step::Count => {
                me.advance();
                me.memory.is_counted = true;
            }
            Step::ReadAnchor { hub } => self.read_anchor(&mut world, &mut me, hub),
            Step::KeepAnchor { hub } => self.keep_anchor(&mut world, &mut me, hub, 1 - place),
        }
        world.places[place] = Some(me);
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        properties()
    }
}

impl Promises for Copies {
    fn check(&self, world: &World) -> Result<(), Violation> {
        let (paid, stores) =
            (world.hubs[0].total + world.hubs[1].total, world.places.iter().flatten());
        if world.copies == 0 {
            require(!world.was_refused, Violation::SoundStoreRefused)?;
            let credit: u8 = stores.map(|it| it.credit).sum();
            return require(world.spent + credit == paid, Violation::CreditIsNotExact);
        }
        let unanchored: u8 = stores.map(|it| it.unanchored).sum();
        let frozen = world.excused_by_a_freeze * u8::from(world.is_frozen);
        require(
            world.spent <= paid + world.excused + unanchored + frozen,
            Violation::CreditSpentTwice,
        )
    }
}
