//! A model of restored groups: replicas, their restart barrier, the guard, and anchors at validators.
//! A start is decided by the real `anchor::rule`.
//!
//! Any step may be put off for ever, which covers partitions and dead machines. A restore gives a replica any earlier log on a machine that suspects nothing, so the
//! records in /var/tmp get no credit. The former machine may return, rebooted or left on.

mod state;
mod tests;

use std::collections::BTreeMap;

use meterline_protocol::{PublicKey, ledger::ValidatorInfo};
use stateright::{Model, Property};

use self::state::{Log, Machine, Mode, State};
use crate::anchor::{
    Committee,
    rule::{Decision, Evidence, Word, decide},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Broken {
    /// A commit lacks a confirmed entry. That is ruled out only while a minority went back.
    Kept,
    /// A commit lacks an anchor that a quorum has held. Once a former machine has returned, two histories
    /// can start before either is anchored, so a later anchor counts only from the next moment with no
    /// running majority. A leader that has removed itself can anchor an entry that no member has any
    /// more, so there an anchor counts from the next restore.
    Anchored,
    /// A replica drops an entry that it knows to be committed.
    Erased,
    /// A log joins two histories.
    Mixed,
    /// A start or the present leader is refused, although only a minority went back.
    Alarm,
}

type Next<const N: usize> = Result<State<N>, Broken>;
type Emit<'a, const N: usize> = &'a mut dyn FnMut(Step, Next<N>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    Elect(Log),
    Write(Log),
    Append { leader: Log, follower: Log },
    Commit(Log),
    Anchor(Log),
    Kill(Log),
    PowerCut(Log),
    Restore { from: Log, to: Log },
    Return { from: Log, to: Log, mode: Mode },
    Start { log: Log, shown: Log, resumes: bool },
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mistake {
    PromiseAll,
    NoFloor,
    NeverAsk,
    CountItself,
    CountWaitingPeers,
    ResumedStartDoesNotAsk,
    AskTooFew,
    ForgetTheAnchor,
    AnchorBeforeTheCommit,
    NoGuard,
    NoRuns,
}

/// What a leader may do to the last seat.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Change {
    Promote,
    Remove,
}

#[derive(Clone, Copy, Debug)]
struct Group<const N: usize> {
    runs: u8,
    writes: u8,
    restores: u8,
    returns: u8,
    /// Kills and power cuts. Without a limit they are not counted.
    stops: Option<u8>,
    /// Leaves out kills, and appends that commit nothing.
    is_coarse: bool,
    /// One stands for a quorum. Three stand for four with a liar, which confirms all and shows nothing.
    validators: usize,
    change: Option<Change>,
    mistake: Option<Mistake>,
}

/// The members of a set, which has one bit for each.
fn members(set: u8) -> impl Iterator<Item = usize> + Clone {
    (0..8).filter(move |it| set >> it & 1 == 1)
}

fn subsets(of: u8, size: usize) -> impl Iterator<Item = u8> {
    (0..=of).filter(move |it| it & !of == 0 && it.count_ones() as usize == size)
}

impl<const N: usize> Group<N> {
    fn makes(&self, mistake: Mistake) -> bool {
        self.mistake == Some(mistake)
    }

    fn contains(&self, log: Log, point: Log) -> bool {
        let hidden = if self.makes(Mistake::NoRuns) { 4 } else { 0 };
        log.entry(point.len()) >> hidden == point.entry(point.len()) >> hidden
    }

    fn voters(&self, log: Log) -> u8 {
        let lacks_last = self.change.is_some_and(|it| (it == Change::Remove) == log.has_change());
        (1 << (N - usize::from(lacks_last))) - 1
    }

    fn majority(&self, log: Log) -> usize {
        self.voters(log).count_ones() as usize / 2 + 1
    }

    fn minority(&self) -> u8 {
        (N as u8 - u8::from(self.change.is_some()) - 1) / 2
    }

    fn promises_all(&self, state: &State<N>) -> bool {
        state.restores <= self.minority() || self.makes(Mistake::PromiseAll)
    }

    fn tidy(&self, state: State<N>) -> Next<N> {
        let is_owed =
            self.change != Some(Change::Remove) && (state.returns == 0 || state.is_down());
        let owed = if is_owed { state.anchored } else { state.owed };
        Ok(State { owed, ..state }.tidy(self.change.is_some()))
    }

    fn committee(&self) -> Committee {
        let info = |place| ValidatorInfo {
            key: PublicKey([place as u8; 32]),
            address: String::new(),
            proof_address: String::new(),
        };
        let quorum = if self.makes(Mistake::AskTooFew) { 1 } else { self.validators / 2 + 1 };
        Committee::new(&Vec::from_iter((0..self.validators).map(info)), quorum as u8, true)
    }

    /// The newest log that a start has heard of. A replica's counts only if it votes by that log.
    fn newest(&self, state: &State<N>, seat: usize, peers: u8) -> Log {
        let logs = members(peers).map(|it| (it, state.machine(it).log));
        let logs = logs.filter(|(it, log)| self.voters(*log) >> it & 1 == 1).map(|(_, log)| log);
        logs.chain([state.machine(seat).log]).max_by_key(|it| it.end()).unwrap()
    }

    fn start(&self, state: &State<N>, seat: usize, peers: u8, resumes: bool, emit: Emit<N>) {
        let newest = self.newest(state, seat, peers);
        let is_open = |it: &Machine| it.is_open() || self.makes(Mistake::CountWaitingPeers);
        let voters = members(peers & self.voters(newest)).map(|it| state.machine(it));
        let running = voters.filter(|it| it.mode == Mode::Running && is_open(it));
        let commits = || running.clone().flat_map(|it| [it.shown, it.committed()]);
        let counted = running.clone().count() + usize::from(self.makes(Mistake::CountItself));
        let has_majority = counted >= self.majority(newest);
        let committees = [self.committee()];
        for asked in 0..if has_majority { 1 } else { 1u8 << self.validators } {
            let anchors = members(asked).map(|it| state.validators[it]);
            let word = |anchor| match self.contains(newest, anchor) {
                true => Word::Agrees { era: 0 },
                false => Word::Objects { era: 0 },
            };
            let keys = members(asked).map(|place| (PublicKey([place as u8; 32]), String::new()));
            let decision = decide(&Evidence {
                running: counted,
                holds_their_commits: commits().all(|it| self.contains(newest, it)),
                majority: self.majority(newest),
                committees: &committees,
                words: &BTreeMap::from_iter(keys.zip(anchors.clone().map(word))),
                is_overdue: true,
                era: 0,
                is_waived: self.makes(Mistake::NeverAsk)
                    || resumes && self.makes(Mistake::ResumedStartDoesNotAsk),
            });
            let shown = commits().filter(|_| has_majority).chain(anchors);
            let shown = shown.max_by_key(|it| it.len()).unwrap_or_default();
            let step = Step::Start { log: state.machine(seat).log, shown, resumes };
            let is_refused = decision != Decision::Wait || has_majority;
            if decision == Decision::Go {
                emit(step, self.started(state, seat, peers, resumes, shown));
            } else if is_refused && state.restores <= self.minority() && !resumes {
                // One that resumes may yet hear a newer log.
                emit(step, Err(Broken::Alarm));
            }
        }
    }

    fn started(
        &self,
        state: &State<N>,
        seat: usize,
        peers: u8,
        resumes: bool,
        shown: Log,
    ) -> Next<N> {
        let shown = if self.makes(Mistake::ForgetTheAnchor) { Log::default() } else { shown };
        let (mut me, mut next) =
            (Machine { mode: Mode::Running, shown, ..state.machine(seat) }, *state);
        if !resumes {
            me.term = members(peers).map(|it| state.machine(it).term).fold(me.term, u8::max);
            let floor = self.newest(state, seat, peers).end();
            me.floor = if self.makes(Mistake::NoFloor) { (0, 0) } else { floor };
            // The new incarnation replaces all earlier ones at its peers.
            me.knows = 0;
            members(peers).for_each(|it| next.seats[it].0.knows &= !((1 | 1 << N) << seat));
        }
        self.tidy(next.with(seat, me))
    }

    fn starts(&self, state: &State<N>, seat: usize, emit: Emit<N>) {
        let (me, others) = (state.machine(seat), ((1 << N) - 1) & !(1 << seat));
        self.start(state, seat, others, false, emit);
        let know_each_other =
            |set: u8| members(set).all(|it| (state.machine(it).knows as u8 | 1 << it) & set == set);
        let vouches = |peers: u8, log| {
            let voters = self.voters(log) & (peers | 1 << seat);
            subsets(voters, self.majority(log)).any(|it| know_each_other(it | 1 << seat))
        };
        for peers in (0..=others).filter(|it| it & !others == 0 && me.mode == Mode::Restarted) {
            if vouches(peers, me.log) && vouches(peers, self.newest(state, seat, peers)) {
                self.start(state, seat, peers, true, emit);
            }
        }
    }

    /// `None` if the guard refuses the leader.
    fn append(&self, state: &State<N>, from: usize, to: usize) -> Option<Next<N>> {
        let (leader, follower) = (state.machine(from), state.machine(to));
        let (log, own) = (leader.log, follower.committed());
        if !self.contains(log, own) || !self.contains(log, follower.shown) {
            let is_newest = state.seats.iter().all(|it| it.0.term <= leader.term);
            if state.restores <= self.minority() && is_newest {
                return Some(Err(Broken::Alarm));
            }
            self.makes(Mistake::NoGuard).then_some(())?;
        }
        let mut prefixes = (0..=follower.log.len()).map(|len| follower.log.up_to(len));
        let same = prefixes.rfind(|it| self.contains(log, *it)).unwrap();
        let known = follower.known.max(leader.known);
        Some(match () {
            () if !log.has(same) => Err(Broken::Mixed),
            () if !log.has(own) => Err(Broken::Erased),
            () => {
                Ok(state
                    .with(to, Machine { term: leader.term, log, known, leads: false, ..follower }))
            }
        })
    }

    fn replicate(&self, state: &State<N>, seat: usize, emit: Emit<N>) {
        let leader = state.machine(seat);
        let log = leader.log;
        let followers = state.running(seat, |it| it.term <= leader.term);
        for to in members(followers).filter(|_| !self.is_coarse) {
            if let Some(next) = self.append(state, seat, to) {
                let step = Step::Append { leader: log, follower: state.machine(to).log };
                emit(step, next.and_then(|it| self.tidy(it)));
            }
        }
        let needed = self.majority(log) - usize::from(self.voters(log) >> seat & 1);
        for quorum in subsets(followers & self.voters(log), needed) {
            let append = |state: State<N>, to| self.append(&state, seat, to)?.ok();
            let Some(next) = members(quorum).try_fold(*state, append) else { continue };
            let confirmed = if self.promises_all(state) { log } else { Log::default() };
            let next = next.with(seat, Machine { known: log.len(), ..leader });
            emit(
                Step::Commit(log),
                match () {
                    () if !log.has(state.owed) => Err(Broken::Anchored),
                    () if !log.has(state.confirmed) => Err(Broken::Kept),
                    () => self.tidy(State { confirmed, ..next }),
                },
            );
        }
    }

    fn elect(&self, state: &State<N>, seat: usize, emit: Emit<N>) {
        let me = state.machine(seat);
        let is_voter = self.voters(me.log) >> seat & 1 == 1;
        if state.runs == self.runs || !is_voter || !me.is_open() || !self.contains(me.log, me.shown)
        {
            return;
        }
        let willing = state.running(seat, |it| me.log.end() >= it.floor.max(it.log.end()));
        for quorum in subsets(willing & self.voters(me.log), self.majority(me.log) - 1) {
            let term = members(quorum).map(|it| state.machine(it).term).fold(me.term, u8::max) + 1;
            let log = me.log.push(term << 4 | state.runs);
            let mut next = State { runs: state.runs + 1, ..*state };
            for it in members(quorum) {
                next = next.with(it, Machine { term, leads: false, ..state.machine(it) });
            }
            emit(
                Step::Elect(log),
                self.tidy(next.with(seat, Machine { term, log, leads: true, ..me })),
            );
        }
    }

    fn write(&self, state: &State<N>, seat: usize, emit: Emit<N>) {
        let me = state.machine(seat);
        if state.writes < self.writes {
            let log = me.log.push(me.log.entry(me.log.len()) & !Log::CHANGE);
            let next = State { writes: state.writes + 1, ..*state };
            emit(Step::Write(log), self.tidy(next.with(seat, Machine { log, ..me })));
        }
        // A leader changes the members only once it has committed an entry of its own.
        if self.change.is_some() && !me.log.has_change() && me.known == me.log.len() {
            let log = me.log.push(me.log.entry(me.log.len()) | Log::CHANGE);
            emit(Step::Write(log), self.tidy(state.with(seat, Machine { log, ..me })));
        }
    }

    fn anchor(&self, state: &State<N>, leader: Machine, emit: Emit<N>) {
        let is_early = self.makes(Mistake::AnchorBeforeTheCommit);
        let point = if is_early { leader.log } else { leader.committed() };
        for place in (0..self.validators).filter(|it| self.contains(point, state.validators[*it])) {
            let mut next = *state;
            next.validators[place] = point;
            next.validators[..self.validators].sort();
            for it in (1..=point.len()).map(|len| point.up_to(len)) {
                let holders = next.validators.iter().filter(|held| held.has(it)).count();
                if holders > self.validators / 2 && it.has(next.anchored) {
                    next.anchored = it;
                }
            }
            emit(Step::Anchor(point), self.tidy(next));
        }
    }

    fn faults(&self, state: &State<N>, seat: usize, emit: Emit<N>) {
        let (me, former) = state.seats[seat];
        if me.mode != Mode::Rebooted && self.stops != Some(state.stops) {
            let next = State { stops: state.stops + u8::from(self.stops.is_some()), ..*state };
            emit(Step::PowerCut(me.log), self.tidy(next.with(seat, me.stopped(false))));
            if me.mode == Mode::Running && !self.is_coarse {
                emit(Step::Kill(me.log), self.tidy(next.with(seat, me.stopped(true))));
            }
        }
        if me.mode == Mode::Running {
            return;
        }
        let mut go_back = |step, mut next: State<N>| {
            next.confirmed = if self.promises_all(&next) { next.confirmed } else { Log::default() };
            emit(step, self.tidy(next));
        };
        for len in (0..=me.log.len()).filter(|_| state.restores < self.restores) {
            let (log, known) = (me.log.up_to(len), me.known.min(len));
            let mut next = State { restores: state.restores + 1, ..*state };
            next.owed = if self.change.is_some() { state.anchored } else { state.owed };
            let left = (state.returns < self.returns).then_some(me);
            next.seats[seat] =
                (Machine { term: log.end().0, log, known, ..Machine::default() }, left);
            next.rename(seat, seat + N);
            go_back(Step::Restore { from: me.log, to: log }, next);
        }
        if let Some(former) = former.filter(|_| state.returns < self.returns) {
            // It is an old disk too, so no minority is claimed from here on.
            let restores = state.restores.max(self.minority() + 1);
            let mut next = State { returns: state.returns + 1, restores, ..*state };
            next.seats[seat] = (former, None);
            next.rename(seat + N, seat);
            if next.returns == self.returns {
                next.seats.iter_mut().for_each(|it| it.1 = None);
            }
            go_back(Step::Return { from: me.log, to: former.log, mode: former.mode }, next);
        }
    }
}

impl<const N: usize> Model for Group<N> {
    type State = Next<N>;
    type Action = (Step, Next<N>);

    fn init_states(&self) -> Vec<Self::State> {
        vec![self.tidy(State::founded())]
    }

    fn actions(&self, state: &Self::State, actions: &mut Vec<Self::Action>) {
        let Ok(state) = state else { return };
        let emit = &mut |step, next| actions.push((step, next));
        for seat in 0..N {
            let me = state.machine(seat);
            self.faults(state, seat, emit);
            match me.mode {
                Mode::Running => self.elect(state, seat, emit),
                Mode::Rebooted | Mode::Restarted => self.starts(state, seat, emit),
            }
            if me.leads {
                self.replicate(state, seat, emit);
                self.write(state, seat, emit);
                self.anchor(state, me, emit);
            }
        }
    }

    fn next_state(&self, _: &Self::State, (_, next): Self::Action) -> Option<Self::State> {
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("sound", |_, state: &Self::State| state.is_ok())]
    }
}
