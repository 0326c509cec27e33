//! Every history of a small world, played on the real book.
//!
//! One hub has two accounts and two providers. Account 0, provider 0 and an auditor are honest and
//! keep watch. The others are the hub's friends: they grab all they can, twice, and always first.
//! A history is up to two roots and a few deeds, in any order, and the hub may die after any of
//! it. So every state is also played out to the last refund, and the promises are checked there.
//!
//! `DEEDS=3 cargo test --release -p meterline-settlement exhaustive -- --nocapture` goes deeper.

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{DefaultHasher, Hash as _, Hasher},
};

use meterline_protocol::{ledger::*, *};
use meterline_settlement::{Book, Operation};

use crate::{evidence::*, world::*};

/// Money moves in halves of a deposit, so that it soon runs out.
const UNIT: u64 = DEPOSIT / 2;
const FEES: u64 = 50;
const PAIRS: [(u32, u32); 4] = [(0, 0), (0, 1), (1, 0), (1, 1)];
const ACCOUNTS: Subject = Subject::Accounts { from: AccountIndex(0) };
const PROVIDER_PAGE: Subject = Subject::Providers { from: ProviderId(0) };
const OWN_PAIRS: Subject = Subject::Pairs { provider: ProviderId(0), from: AccountIndex(0) };
const LISTING: Subject = Subject::Listing { account: AccountIndex(0) };

#[derive(Clone, Copy, Debug)]
enum Move {
    /// Posts a root, and lets one block pass.
    Post,
    /// Lets blocks pass until no root is pending.
    Wait,
    /// An account signs for one more unit to a provider, and gets a receipt if it has the money.
    Pay(u32, u32),
    TopUp,
    Request(u32, u64),
    Lie(Lie),
}

#[derive(Clone, Copy, Debug)]
enum Lie {
    /// A receipt that is entered nowhere, whether or not the money is there.
    Pocket(u32, u32),
    /// Moves a unit between any two places in the hub's leaves.
    Shift(Place, Place),
    /// Raises or lowers what an account has released.
    Release(u32, bool),
    /// Publishes no more leaves, and answers demands or does not.
    Withhold { answers: bool },
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Place {
    Unspent(u32),
    Deposit(u32),
    Pair(u32, u32),
}

/// The things that honest parties do. Each can be left out, to show that the model notices.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Watch {
    Receipts,
    Leaves,
    Falls,
    Listing,
    Pages,
}

#[derive(Clone, Debug)]
struct World {
    book: Book,
    now: u64,
    /// The hub's leaves as they would be sealed now, and those of each root.
    leaves: Leaves,
    roots: Vec<Sealed>,
    lied: bool,
    publishes: bool,
    answers: bool,
    /// Each pair's newest receipt in each epoch. Every voucher that was signed has one.
    receipts: BTreeMap<(u32, u32, u32), u64>,
    neglected: Option<Watch>,
}

#[derive(Clone, Debug)]
struct Sealed {
    leaves: Leaves,
    /// Whether honest parties have its leaves, have made their demands, and have tried every charge.
    known: bool,
    demanded: bool,
    vetted: bool,
}

fn moves() -> Vec<Move> {
    let mut places =
        Vec::from_iter(PAIRS.map(|(account, provider)| Place::Pair(account, provider)));
    places.extend([0, 1].map(Place::Unspent).into_iter().chain([0, 1].map(Place::Deposit)));
    let mut lies = Vec::from_iter(PAIRS.map(|(account, provider)| Lie::Pocket(account, provider)));
    for &from in &places {
        lies.extend(places.iter().filter(|to| **to != from).map(|&to| Lie::Shift(from, to)));
    }
    for flag in [false, true] {
        lies.extend([
            Lie::Release(0, flag),
            Lie::Release(1, flag),
            Lie::Withhold { answers: flag },
        ]);
    }
    let mut moves = vec![Move::Post, Move::Wait, Move::TopUp];
    moves.extend(PAIRS.map(|(account, provider)| Move::Pay(account, provider)));
    moves.extend([Move::Request(0, UNIT), Move::Request(0, u64::MAX), Move::Request(1, u64::MAX)]);
    moves.extend(lies.into_iter().map(Move::Lie));
    moves
}

impl World {
    fn new(neglected: Option<Watch>) -> Self {
        let (book, leaves) = (SHORT.clone(), Leaves::at_genesis());
        let (roots, receipts) = Default::default();
        let (lied, publishes, answers) = (false, true, true);
        let mut world =
            Self { book, now: 1, leaves, roots, lied, publishes, answers, receipts, neglected };
        for party in [OWNERS[0][0], PROVIDERS[0]] {
            world.send(RICH, Action::Transfer { to: key(party), amount: Amount(FEES) });
        }
        world
    }

    fn send(&mut self, sender: usize, action: Action) -> bool {
        let operation = Operation::of(self.book.ledger(), key(sender), action);
        self.book.execute(key(sender), &operation).is_ok()
    }

    fn total(&self, pair: (u32, u32), by_epoch: u32) -> u64 {
        let receipts = self.receipts.range((pair.0, pair.1, 0)..=(pair.0, pair.1, by_epoch));
        receipts.last().map_or(0, |(_, total)| *total)
    }

    fn receipt(&mut self, account: u32, provider: u32) {
        let total = self.total((account, provider), u32::MAX) + UNIT;
        self.receipts.insert((account, provider, self.roots.len() as u32 + 1), total);
    }

    fn available(&self, account: u32) -> u64 {
        let [deposited, spent, released] = self.leaves.accounts[account as usize];
        deposited.saturating_sub(spent + released)
    }

    fn final_epoch(&self) -> u32 {
        self.book.hub(HUB).unwrap().newest_final.map_or(0, |posted| posted.root.epoch.0)
    }

    /// `None` if the move cannot be made.
    fn make(&mut self, step: Move) -> Option<()> {
        match step {
            Move::Post => {
                let (leaves, known) = (self.leaves.clone(), self.publishes);
                let root = leaves.root(&self.book, 0, self.now - 1);
                self.send(HUBS[0], Action::PostRoot(root)).then_some(())?;
                self.roots.push(Sealed { leaves, known, demanded: false, vetted: false });
                self.block();
            }
            Move::Wait => {
                while self.final_epoch() < self.roots.len() as u32
                    && self.book.freeze(HUB).is_none()
                {
                    self.block();
                }
                self.grab(1);
            }
            Move::Pay(account, provider) => {
                (self.available(account) >= UNIT).then_some(())?;
                self.leaves = self.leaves.clone().pay(account, provider, UNIT);
                self.receipt(account, provider);
            }
            Move::TopUp => {
                let deposit = Action::Deposit { account: account(0, 0), amount: Amount(UNIT) };
                self.send(RICH, deposit).then_some(())?;
                self.block();
                self.leaves.accounts[0][0] += UNIT;
            }
            Move::Request(index, amount) => {
                let request = Action::RequestWithdrawal {
                    account: account(0, index),
                    amount: Amount(amount),
                };
                self.send(signer(index), request).then_some(())?;
                self.block();
                self.leaves.accounts[index as usize][2] += amount.min(self.available(index));
            }
            Move::Lie(lie) => self.lie(lie)?,
        }
        Some(())
    }

    fn lie(&mut self, lie: Lie) -> Option<()> {
        self.lied = true;
        let nudge = |total: &mut u64, up: bool| {
            (if up { total.checked_add(UNIT) } else { total.checked_sub(UNIT) })
                .map(|new| *total = new)
        };
        let Leaves { accounts, pairs } = &mut self.leaves;
        match lie {
            Lie::Pocket(account, provider) => self.receipt(account, provider),
            Lie::Release(account, up) => nudge(&mut accounts[account as usize][2], up)?,
            Lie::Withhold { answers } => (self.publishes, self.answers) = (false, answers),
            Lie::Shift(from, to) => {
                for (place, up) in [(from, false), (to, true)] {
                    match place {
                        Place::Unspent(account) => nudge(&mut accounts[account as usize][1], !up),
                        Place::Deposit(account) => nudge(&mut accounts[account as usize][0], up),
                        Place::Pair(account, provider) => {
                            nudge(pairs.entry((provider, account)).or_default(), up)
                        }
                    }?;
                }
            }
        }
        // A malformed leaf cannot be opened, which is the same as withholding it.
        self.leaves.accounts.iter().all(|leaf| leaf[1] <= leaf[0]).then_some(())
    }

    /// Ends a block. In the next, the hub answers what it can, and the honest parties keep watch.
    fn block(&mut self) {
        self.book.end_block();
        self.now += 1;
        for epoch in 1..=self.roots.len() as u32 {
            self.watch(epoch);
        }
        for DemandInfo { demand, .. } in self.book.open_demands(HUB) {
            let leaves = &self.roots[demand.epoch.0 as usize - 1].leaves;
            let vouchers = [0, 1].map(|provider| (provider, self.total((0, provider), u32::MAX)));
            let page = match demand.subject {
                _ if !self.answers => continue,
                LISTING => leaves.listing(0, vouchers.into_iter().filter(|(_, total)| *total > 0)),
                subject => leaves.opening(subject),
            };
            self.send(HUBS[0], answer(demand, 0, page));
        }
    }

    /// Every charge is tried, true or not, so this also plays those who would freeze an honest hub.
    fn watch(&mut self, epoch: u32) {
        let (at, neglected) = (epoch as usize - 1, self.neglected);
        let keeps = |watch| neglected != Some(watch);
        let pages = [(RICH, ACCOUNTS), (RICH, PROVIDER_PAGE), (PROVIDERS[0], OWN_PAIRS)];
        if !std::mem::replace(&mut self.roots[at].demanded, true) {
            let mut wanted =
                Vec::from_iter(keeps(Watch::Listing).then_some((OWNERS[0][0], LISTING)));
            wanted
                .extend(pages.into_iter().filter(|_| keeps(Watch::Pages) && !self.roots[at].known));
            for (sender, subject) in wanted {
                self.send(sender, Action::Demand { demand: demand(epoch, subject), pages: 1 });
            }
        }
        self.roots[at].known |=
            pages.iter().all(|page| self.book.answer(demand(epoch, page.1), 0).is_some());
        if self.roots[at].vetted || !self.roots[..=at].iter().all(|root| root.known) {
            return;
        }
        self.roots[at].vetted = true;
        let (leaves, mut charges) = (&self.roots[at].leaves, Vec::new());
        for (&(account, provider, due_in), &total) in &self.receipts {
            if provider == 0 && keeps(Watch::Receipts) {
                charges.push(leaves.shorted(epoch, (account, provider, total, due_in)));
            }
        }
        for n in [0, 1] {
            charges.extend(keeps(Watch::Leaves).then(|| leaves.misstated(epoch, n)));
            if at > 0 && keeps(Watch::Falls) {
                // An auditor sees accounts and providers, but no pairs.
                let roots = [(epoch - 1, &self.roots[at - 1].leaves), (epoch, leaves)];
                charges.extend(fell(roots, n, n).into_iter().take(2));
            }
        }
        charges.push(Action::Freeze { hub: HUB });
        charges.into_iter().for_each(|charge| _ = self.send(STRANGER, charge));
    }

    /// Provider `n` and account `n` ask for all that they could possibly be paid.
    fn grab(&mut self, n: u32) {
        let held = |root: &&Sealed| n == 1 || root.known;
        let (frozen_at, mut actions) = (self.final_epoch(), Vec::new());
        for (epoch, root) in (1..).zip(&self.roots).filter(|(_, root)| held(root)) {
            let rows = vec![root.leaves.row(0, epoch, n)];
            actions.push(Action::Claim { provider: ProviderId(n), rows });
            actions.push(root.leaves.withdrawal(account(0, n), epoch));
        }
        if let Some(freeze) = self.book.freeze(HUB) {
            let root = frozen_at.checked_sub(1).map(|at| &self.roots[at as usize]).filter(held);
            let leaves = root.map(|root| root.leaves.clone()).unwrap_or_default();
            if self.now <= freeze.closes.0 {
                let own = self.receipts.iter().filter(|((_, provider, _), _)| *provider == n);
                let rows = own.map(|(&(account, _, epoch), &total)| {
                    leaves.presented((account, n, total, epoch))
                });
                actions.push(leaves.present(n, rows.collect()));
            }
            actions.extend([
                leaves.refund(n),
                Action::Compensate { hub: HUB, provider: ProviderId(n) },
            ]);
        }
        actions.into_iter().for_each(|action| _ = self.send(STRANGER, action));
    }

    /// The hub dies here. Plays on to the end, and returns the first promise that was broken.
    fn broken_promise(mut self) -> Option<&'static str> {
        // Receipts that are newer than a root are the best material for framing an honest hub.
        for epoch in 1..=if self.lied { 0 } else { self.roots.len() as u32 } {
            self.roots[epoch as usize - 1].vetted = false;
            self.watch(epoch);
        }
        let framed = !self.lied && self.book.freeze(HUB).is_some();
        self.answers = false;
        while self.book.freeze(HUB).is_none() {
            self.block();
            self.send(STRANGER, Action::Freeze { hub: HUB });
        }
        let mut paid_twice = false;
        for _ in ["in the window", "after it"] {
            [1, 0].into_iter().for_each(|n| self.grab(n));
            let once = self.book.clone();
            [1, 0].into_iter().for_each(|n| self.grab(n));
            paid_twice |= once != self.book;
            (0..=PRESENTATION).for_each(|_| self.block());
        }
        let receipted =
            |provider, epoch| self.total((0, provider), epoch) + self.total((1, provider), epoch);
        let signed =
            |account| self.total((account, 0), u32::MAX) + self.total((account, 1), u32::MAX);
        let got = |provider| {
            let Recovered { paid, compensated, .. } =
                self.book.recovered(HUB, ProviderId(provider));
            (self.book.provider(ProviderId(provider)).unwrap().paid_by(HUB) + paid + compensated).0
        };
        let lost = |index| {
            self.book.account(account(0, index)).map(|a| (a.deposited - a.withdrawn).0).unwrap()
        };
        let hub = self.book.hub(HUB).unwrap();
        let paid_out = got(0) + got(1) + hub.deposited.0 - lost(0) - lost(1);
        let from_bond = [0, 1]
            .map(|n| self.book.recovered(HUB, ProviderId(n)).compensated.0)
            .iter()
            .sum::<u64>();
        let exact =
            [0, 1].iter().all(|&n| got(n) == receipted(n, u32::MAX) && lost(n) == signed(n));
        let promises = [
            (money(&self.book) == SUPPLY, "money is neither made nor lost"),
            (paid_out - from_bond + hub.pool.0 == hub.deposited.0, "payouts never exceed deposits"),
            (!paid_twice, "nothing is paid twice"),
            (!framed, "an honest hub that is up is not frozen"),
            (self.lied || exact, "at an honest hub, everyone ends right to the unit"),
            (lost(0) <= signed(0), "a payer loses at most what it signed"),
            (
                got(0) >= receipted(0, self.final_epoch()),
                "a provider keeps all up to the last final root",
            ),
        ];
        promises.into_iter().find(|(kept, _)| !kept).map(|(_, promise)| promise)
    }
}

struct Search {
    moves: Vec<Move>,
    seen: BTreeSet<u64>,
    causes: BTreeSet<String>,
    history: Vec<Move>,
}

impl Search {
    /// Starts from genesis, and from a final root with something in it to steal.
    fn run(deeds: u32, neglected: Option<Watch>) -> Result<Self, String> {
        let (seen, causes, history) = Default::default();
        let mut search = Self { moves: moves(), seen, causes, history };
        let busy =
            [Move::Pay(0, 0), Move::Pay(1, 1), Move::Request(1, UNIT), Move::Post, Move::Wait];
        for opening in [&busy[..], &[]] {
            let mut world = World::new(neglected);
            opening.iter().for_each(|&step| world.make(step).unwrap());
            search.history = opening.into();
            search.explore(&world, deeds, 2)?;
        }
        Ok(search)
    }

    fn explore(&mut self, world: &World, deeds: u32, roots: u32) -> Result<(), String> {
        let mut hasher = DefaultHasher::new();
        (format!("{world:?}"), deeds, roots).hash(&mut hasher);
        if !self.seen.insert(hasher.finish()) {
            return Ok(());
        }
        if let Some(promise) = world.clone().broken_promise() {
            return Err(format!("broken: {promise}, after {:?}", self.history));
        }
        let frozen = world.book.freeze(HUB).map(|freeze| format!("{:?}", freeze.cause));
        self.causes.extend(frozen);
        for step in self.moves.clone() {
            let left = match step {
                Move::Wait => Some((deeds, roots)),
                Move::Post => roots.checked_sub(1).map(|roots| (deeds, roots)),
                // False leaves matter only if a root is still to come.
                Move::Lie(Lie::Shift(..) | Lie::Release(..)) if roots == 0 => None,
                _ => deeds.checked_sub(1).map(|deeds| (deeds, roots)),
            };
            let Some((deeds, roots)) = left else { continue };
            let mut next = world.clone();
            if next.make(step).is_some() {
                self.history.push(step);
                self.explore(&next, deeds, roots)?;
                self.history.pop();
            }
        }
        Ok(())
    }
}

#[test]
fn every_small_history_keeps_the_promises() {
    let deeds = std::env::var("DEEDS").map_or(2, |deeds| deeds.parse().unwrap());
    let search = Search::run(deeds, None).unwrap_or_else(|broken| panic!("{broken}"));
    println!("{} states, with {deeds} deeds", search.seen.len());
    let all = ["Fell", "IgnoredWithdrawal", "Misstated", "Overdrawn", "Shorted", "Unanswered"];
    assert_eq!(Vec::from_iter(search.causes), all);
}

#[test]
fn each_kind_of_watching_is_needed() {
    for watch in [Watch::Receipts, Watch::Leaves, Watch::Falls, Watch::Listing, Watch::Pages] {
        let broken = (1..=2).find_map(|deeds| Search::run(deeds, Some(watch)).err());
        println!("without {watch:?}, {}", broken.unwrap_or_else(|| panic!("{watch:?} is idle")));
    }
}
