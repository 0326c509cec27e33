//! A provider's default cap on its exposure at one hub (S5).
//!
//! Exposure is what the provider has taken on the hub's receipts, less what it has earned in the
//! newest root. The default cap is what it took in the last window of time whose takings that root
//! has paid in full, and at least a floor. The real window is ten minutes.
//!
//! Honest customers pay at a steady rate throughout. The cap must not stop them while roots are
//! less than a window late, and a lying hub must not be able to raise it by its choice of roots.

use stateright::{Model, Property};

use crate::{
    Clause, Promises, Rules, Violation,
    search::{properties, require},
};

/// What honest customers pay in each tick.
const RATE: u8 = 2;
/// The window, in ticks.
const WINDOW: usize = 2;
const STEADY_CAP: u8 = RATE * WINDOW as u8;
const FLOOR: u8 = 1;
const MOST_TICKS: usize = 10;
const MOST_ROOTS: usize = 6;

/// What the hub does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Behaviour {
    /// It pays each tick's takings within a window, and dates its roots truly.
    Honest,
    /// It may post roots as late as it likes.
    Withholds,
    /// It may also give its roots earlier dates.
    Backdates,
    /// It may also root payments from an account of its own that the provider never saw.
    GivesGifts,
    /// It withholds roots, and buys as much credit from the provider as the cap allows.
    BuysCredit,
}

pub struct DefaultCap {
    pub rules: Rules,
    pub hub: Behaviour,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Root {
    earned: u8,
    /// The tick at which the hub says that it sealed the root.
    dated: usize,
    landed: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct History {
    /// All that the provider had taken by the end of each tick. The last tick is the current one.
    taken: Vec<u8>,
    roots: Vec<Root>,
    stopped_a_customer: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Tick,
    Post(Root),
    BuyCredit,
}

impl History {
    fn now(&self) -> usize {
        self.taken.len() - 1
    }

    fn newest(&self) -> Root {
        *self.roots.last().expect("a history starts with roots")
    }

    /// Takings less earnings. A gift can make that negative.
    fn exposure(&self) -> i16 {
        i16::from(self.taken[self.now()]) - i16::from(self.newest().earned)
    }

    /// The last tick whose takings the newest root pays in full.
    fn paid_through(&self) -> usize {
        self.taken.partition_point(|taken| *taken <= self.newest().earned) - 1
    }

    /// The most that roots have paid for the takings of any one window.
    fn most_paid_in_a_window(&self) -> u8 {
        let paid = |taken: u8| taken.min(self.newest().earned);
        let windows = self.taken.windows(WINDOW + 1).map(|it| paid(it[WINDOW]) - paid(it[0]));
        windows.max().expect("a history starts with a window")
    }

    /// The rule as first written: what was earned in the window before the newest root.
    fn earned_in_window(&self, time: impl Fn(&Root) -> usize) -> u8 {
        let newest = self.newest();
        let baseline = self.roots.iter().rfind(|root| time(root) + WINDOW <= time(&newest));
        newest.earned - baseline.expect("a history starts with a window of roots").earned
    }
}

impl DefaultCap {
    fn cap(&self, history: &History) -> u8 {
        let recent = if !self.rules.has(Clause::CapGrows) {
            0
        } else if !self.rules.has(Clause::CapUsesOwnClock) {
            history.earned_in_window(|root| root.dated)
        } else if !self.rules.has(Clause::CapUsesTakings) {
            history.earned_in_window(|root| root.landed)
        } else {
            let end = history.paid_through();
            history.taken[end] - history.taken[end - WINDOW]
        };
        recent.max(FLOOR)
    }

    /// How much more the provider will take.
    fn room(&self, history: &History) -> u8 {
        (i16::from(self.cap(history)) - history.exposure()).max(0) as u8
    }

    fn possible_roots(&self, history: &History, actions: &mut Vec<Action>) {
        let newest = history.newest();
        let gift = if self.hub == Behaviour::GivesGifts { STEADY_CAP } else { 0 };
        let may_backdate = matches!(self.hub, Behaviour::Backdates | Behaviour::GivesGifts);
        for sealed in newest.dated..=history.now() {
            for earned in [history.taken[sealed], history.taken[sealed] + gift] {
                for dated in [sealed, if may_backdate { newest.dated } else { sealed }] {
                    if earned > newest.earned {
                        actions.push(Action::Post(Root { earned, dated, landed: history.now() }));
                    }
                }
            }
        }
    }
}

impl Model for DefaultCap {
    type State = History;
    type Action = Action;

    /// The provider has had one window of steady traffic, all of it paid on time.
    fn init_states(&self) -> Vec<History> {
        let taken = Vec::from_iter((0..=WINDOW as u8).map(|tick| tick * RATE));
        let root = |tick| Root { earned: taken[tick], dated: tick, landed: tick };
        let roots = (0..=WINDOW).map(root).collect();
        vec![History { taken, roots, stopped_a_customer: false }]
    }

    fn actions(&self, history: &History, actions: &mut Vec<Action>) {
        let must_post_first =
            self.hub == Behaviour::Honest && history.now() >= history.paid_through() + WINDOW;
        if history.now() < MOST_TICKS && !must_post_first {
            actions.push(Action::Tick);
        }
        if history.roots.len() < MOST_ROOTS {
            self.possible_roots(history, actions);
        }
        if self.hub == Behaviour::BuysCredit && history.now() > WINDOW {
            actions.push(Action::BuyCredit);
        }
    }

    fn next_state(&self, history: &History, action: Action) -> Option<History> {
        let mut next = history.clone();
        let room = self.room(history);
        match action {
            Action::Tick => {
                next.stopped_a_customer |= room < RATE;
                next.taken.push(history.taken[history.now()] + room.min(RATE));
            }
            Action::Post(root) => next.roots.push(root),
            Action::BuyCredit => next.taken[history.now()] += room,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        properties()
    }
}

impl Promises for DefaultCap {
    fn check(&self, history: &History) -> Result<(), Violation> {
        let is_honest = self.hub == Behaviour::Honest;
        require(!(is_honest && history.stopped_a_customer), Violation::SteadyProviderStopped)?;
        // Credit that a liar really pays for is traffic like any other, so it must pay first.
        let buys_credit = self.hub == Behaviour::BuysCredit;
        let most = if buys_credit { history.most_paid_in_a_window() } else { STEADY_CAP };
        require(history.exposure() <= most.into(), Violation::LiarRaisesCap)
    }
}
