//! The scenarios. Each is searched exhaustively, and spends its limits on one part of the rules.

use crate::{Clause, Rules};

/// Who takes part, who lies, and how much may happen.
#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    pub name: &'static str,
    pub rules: Rules,

    /// The honest hub takes steps. It may stall or stop for good at any moment.
    pub honest_hub_runs: bool,
    /// The honest hub is still there whenever a validator needs a refill.
    pub hub_stays_up: bool,
    /// If set, the hub is prompt: it reads each root within this many ticks of the seal.
    pub root_delay: Option<u8>,
    /// The hub may be restored from a backup once, after which it counts as lying.
    pub restore: bool,
    /// A thief has the hot key. Payers and providers may be in league with it.
    pub hot_key_stolen: bool,

    /// How many of the founding validators lie.
    pub liars: usize,
    /// The honest validators all sign and catch up together, which makes far fewer states.
    pub validators_in_step: bool,
    /// How many stores are wiped or rewound in all.
    pub lost_stores: u8,
    /// How many validators may lie or be recovering from a lost store at the same time.
    pub faulty_at_once: usize,
    pub replacements: u8,
    pub unused_keys_leak: bool,

    /// Claims, withdrawals, presenting and refunds are steps. Otherwise only the exit makes them.
    pub payouts: bool,
    /// Reserving and settling are steps too, and providers reserve at the end of the window.
    pub reservations: bool,
    pub lost_receipts: bool,
    pub closing: bool,
    /// How many of the two providers are registered.
    pub providers: usize,
    /// By account and provider: the payer has signed every total up to this one.
    pub signed: [[u8; 2]; 2],
    /// The first deposits. An account with none is opened by a later deposit.
    pub opening: [u8; 2],
    pub deposits: u8,
    pub requests: u8,
    /// How many times one more pair is bought.
    pub purchases: u8,
    /// How many times the float is funded, or its target or its ceiling is set.
    pub float_changes: u8,
    /// The ceiling on refunds until the payee sets another, and the ticks for which it counts.
    pub ceiling: u8,
    pub day: u8,
    /// The sizes of deposits, requests and changes to the float.
    pub amounts: &'static [u8],
    pub prices: &'static [u8],
    /// How many pairs come with an account.
    pub allowance: u8,
    pub pair_limit: u8,
    /// Each provider's cap on its exposure.
    pub cap: u8,
    /// How many roots are made in all.
    pub roots: usize,

    /// The tick at which the hub is admitted, and how many ticks may follow.
    pub admitted_at: u8,
    pub ticks: u8,
    pub lease: u8,
    pub silence: u8,
    pub presentation: u8,
}

impl Scenario {
    /// The lease in force. Two clauses only constrain it, so removing one picks a lease that breaks it.
    pub(super) fn lease(&self) -> u8 {
        match (self.rules, self.root_delay) {
            (Rules::Without(Clause::LeaseExceedsTwoDelays), Some(delay)) => 2 * delay,
            (Rules::Without(Clause::WindowOutlastsLease), _) => self.presentation + 1,
            _ => self.lease,
        }
    }

    /// The ticks from the announcement of a replacement until it is due.
    pub(super) fn notice(&self) -> u8 {
        if self.rules.has(Clause::NoticeOutlastsSilence) { 2 * self.silence } else { self.silence }
    }
}

/// The smallest scenario with an honest hub, from which the others are derived.
pub(super) const HONEST: Scenario = Scenario {
    name: "",
    rules: Rules::All,
    honest_hub_runs: true,
    hub_stays_up: false,
    root_delay: None,
    restore: false,
    hot_key_stolen: false,
    liars: 0,
    validators_in_step: true,
    lost_stores: 0,
    faulty_at_once: 2,
    replacements: 0,
    unused_keys_leak: false,
    payouts: false,
    reservations: false,
    lost_receipts: false,
    closing: false,
    providers: 2,
    signed: [[1, 0], [0, 0]],
    opening: [2, 0],
    deposits: 0,
    requests: 0,
    purchases: 0,
    float_changes: 0,
    ceiling: 1,
    day: 1,
    amounts: &[2],
    prices: &[1],
    allowance: 2,
    pair_limit: 4,
    cap: 2,
    roots: 2,
    admitted_at: 0,
    ticks: 0,
    lease: 1,
    silence: 1,
    presentation: 1,
};

const THIEF: Scenario = Scenario { honest_hub_runs: false, hot_key_stolen: true, cap: 0, ..HONEST };
const HONEST_APART: Scenario = Scenario { validators_in_step: false, ..HONEST };
const THIEF_APART: Scenario = Scenario { validators_in_step: false, ..THIEF };
/// Payer 0 has signed for less than a deposit of two, and payer 1 for more.
const BOTH_PAY: [[u8; 2]; 2] = [[1, 0], [2, 1]];

#[rustfmt::skip]
pub const ALL: &[Scenario] = &[
    Scenario { name: "new hub", admitted_at: 2, ticks: 2, silence: 2, ..HONEST },
    Scenario { name: "prompt hub", root_delay: Some(1), ticks: 4, roots: 5, lease: 3, silence: 4, presentation: 3, ..HONEST },
    Scenario { name: "slow hub", ticks: 3, payouts: true, closing: true, deposits: 1, ..HONEST },
    Scenario { name: "payouts", signed: BOTH_PAY, deposits: 1, requests: 1, ticks: 1, payouts: true, ..HONEST },
    Scenario { name: "reservations", signed: [[2, 1], [0, 0]], deposits: 1, ticks: 1, payouts: true, reservations: true, roots: 1, ..HONEST },
    Scenario { name: "float", signed: [[2, 0], [1, 0]], opening: [2, 1], providers: 1, float_changes: 2, ticks: 1, payouts: true, roots: 1, ..HONEST },
    Scenario { name: "withdrawals", signed: [[2, 1], [0, 0]], deposits: 1, requests: 2, amounts: &[1, 2], lost_receipts: true, roots: 1, ..HONEST },
    Scenario { name: "busy pair", signed: [[2, 0], [0, 0]], requests: 1, lost_receipts: true, roots: 3, ..HONEST },
    Scenario { name: "buying pairs", signed: [[1, 1], [1, 1]], opening: [2, 2], allowance: 1, pair_limit: 2, purchases: 2, ticks: 1, ..HONEST },
    Scenario { name: "one lost store at a time", lost_stores: 4, faulty_at_once: 1, roots: 1, ..HONEST_APART },
    Scenario { name: "lost stores and a liar", liars: 1, lost_stores: 2, ..HONEST_APART },
    Scenario { name: "all stores lost", lost_stores: 4, faulty_at_once: 4, hub_stays_up: true, roots: 1, ..HONEST_APART },
    Scenario { name: "three liars", liars: 3, hub_stays_up: true, roots: 3, ..HONEST_APART },
    Scenario { name: "restored hub", restore: true, signed: [[2, 2], [0, 0]], ticks: 1, roots: 3, ..HONEST },
    Scenario { name: "replacement", liars: 1, replacements: 1, lost_stores: 1, ticks: 2, roots: 1, signed: [[0; 2]; 2], ..HONEST_APART },
    Scenario { name: "two replacements", replacements: 2, ticks: 4, roots: 3, signed: [[0; 2]; 2], ..HONEST },

    Scenario { name: "thief and the cap", prices: &[1, 2], cap: 2, signed: BOTH_PAY, opening: [2, 2], pair_limit: 2, ..THIEF },
    Scenario { name: "thief and time", requests: 1, ticks: 3, silence: 2, roots: 3, signed: [[0; 2]; 2], ..THIEF },
    Scenario { name: "thief and an unknown provider", providers: 1, signed: BOTH_PAY, opening: [2, 2], roots: 1, ..THIEF },
    Scenario { name: "thief and payouts", signed: BOTH_PAY, deposits: 1, requests: 1, ticks: 1, payouts: true, roots: 1, ..THIEF },
    Scenario { name: "thief and reservations", signed: BOTH_PAY, opening: [2, 2], ticks: 1, payouts: true, reservations: true, roots: 1, ..THIEF },
    Scenario { name: "thief and a float", signed: [[3, 0], [0, 0]], providers: 1, float_changes: 1, ceiling: 3, ticks: 1, payouts: true, roots: 1, ..THIEF },
    Scenario { name: "thief and two roots", signed: BOTH_PAY, opening: [2, 2], ticks: 1, payouts: true, ..THIEF },
    Scenario { name: "thief and one lost store at a time", lost_stores: 3, faulty_at_once: 1, roots: 1, ..THIEF_APART },
    Scenario { name: "thief, lost stores and a liar", liars: 1, lost_stores: 2, ..THIEF_APART },
    Scenario { name: "thief and two liars", liars: 2, cap: 1, roots: 3, ..THIEF_APART },
    Scenario { name: "thief and three liars", liars: 3, opening: [2, 2], ticks: 1, payouts: true, roots: 1, ..THIEF },
    Scenario { name: "thief and a replacement", liars: 2, replacements: 1, unused_keys_leak: true, ticks: 3, signed: [[0; 2]; 2], ..THIEF_APART },
    Scenario { name: "thief and the notice", replacements: 1, requests: 1, ticks: 4, silence: 2, signed: [[0; 2]; 2], ..THIEF },
];

pub fn named(name: &str) -> Scenario {
    *ALL.iter().find(|scenario| scenario.name == name).expect("no scenario has that name")
}
