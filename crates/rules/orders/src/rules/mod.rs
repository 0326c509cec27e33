//! Runs one command on one signer's rows, and records what it changed.

mod books;
mod buying;
mod catching_up;
mod claiming;
mod closing;
mod converting;
mod delivery;
mod paying;
mod pledging;
mod queue;
mod refunding;
mod reserving;

use meterline_protocol::{AccountId, Amount, ProviderId, Voucher};
use smallvec::SmallVec;

pub use self::converting::BareTakings;
use crate::{
    Allowance, Attempt, AttemptKey, Balance, Call, CallId, Change, Command, Context, Effects,
    FigureKey, Pair, RETENTION_MS, Reply, Rows, SignersHubs, Standing, State, Verdict,
};

/// The most rows that a signer can have for calls that never ran, which cost it nothing.
const MAX_UNUSED_ROWS: u32 = 4096;

struct Transaction<'a> {
    rows: &'a mut Rows,
    context: &'a Context<'a>,
    allowance: Allowance,
    figure_key: FigureKey,
    /// It has over a kilobyte, so it is not moved.
    effects: &'a mut Effects,
    changed: Changed,
    ended: Vec<CallId>,
    /// By how much the funds in running calls' rows have risen.
    newly_held: i128,
}

/// A key may be listed twice.
#[derive(Default)]
struct Changed {
    queue: bool,
    refunds: bool,
    pairs: Keys<AccountId>,
    attempts: Keys<AttemptKey>,
    calls: Keys<CallId>,
}

type Keys<K> = SmallVec<[K; 2]>;

impl Rows {
    /// Runs a command, and leaves the rows as its effects would. `provider` is the store's.
    pub fn run(
        &mut self,
        provider: ProviderId,
        command: &Command,
        context: &Context,
    ) -> (Reply, Effects) {
        let (before, mut effects) = (self.balance, Effects::default());
        let mut transaction = Transaction {
            rows: self,
            context,
            allowance: command.hub().unwrap_or_default().1,
            figure_key: command.figure_key(),
            effects: &mut effects,
            changed: Changed::default(),
            ended: Vec::new(),
            newly_held: 0,
        };
        if !matches!(command, Command::Read { .. }) {
            transaction.end_old_pledge();
            transaction.keep_places_of_payers();
        }
        let verdict = transaction.decide(command);
        if let Command::Take(take) = command {
            transaction.claim_attempts(&take.order);
        }
        transaction.check_books(before);
        // No later call has to make up for the due calls' funds that this one has used.
        let balance = &mut transaction.rows.balance;
        balance.due = balance.due.min(balance.unspent - balance.held);
        transaction.back_pledge();
        let read = if let Command::Read { call } = *command { Some(call) } else { None };
        let last = read.and_then(|call| transaction.rows.calls.get(&call)?.last);
        let reply = Reply {
            seq: last.map_or(0, |it| it.0),
            attempts: read.map(|call| transaction.attempts_for(call)).unwrap_or_default(),
            verdict,
            standing: transaction.standing(provider, command),
            now_ms: transaction.time_for_new_calls(),
            ended: std::mem::take(&mut transaction.ended),
            received: transaction.received(),
            written_off: transaction.written_off(),
            hubs: transaction.hubs(command),
        };
        transaction.list_changes(before);
        (reply, effects)
    }
}

impl Transaction<'_> {
    fn decide(&mut self, command: &Command) -> Verdict {
        match *command {
            Command::Take(ref take) => return self.take(take),
            Command::Read { call } => return self.outcome(call, None),
            Command::Finish { call, work, has_answer } => {
                if has_answer {
                    self.late_answer(call, work.cost);
                }
                return self.finish(call, work, has_answer);
            }
            Command::Checkpoint { call, charge } => {
                self.checkpoint(call, charge);
                self.late_checkpoint(call, charge);
                return self.outcome(call, None);
            }
            Command::Learn { account, ref findings, .. } => {
                return self.learn(account, findings).unwrap_or(Verdict::Done);
            }
            Command::Extend { call, work_ms } => self.extend(call, work_ms),
            Command::Confirm { call } => self.confirm(call),
            Command::BreakOff { call, released } => self.break_off(call, released),
            Command::TakeBack { call } => self.take_back(call),
            Command::LoseAnswer { call } => self.lose_answer(call),
            Command::Cancel { call, token } => self.cancel(call, token),
            Command::Unstart { call, token } => self.unstart(call, token),
            Command::Sweep { ref calls } => calls.iter().for_each(|&call| self.sweep(call)),
            Command::Refund(ref step) => self.refund_step(step),
        }
        Verdict::Done
    }

    fn standing(&self, provider: ProviderId, command: &Command) -> Standing {
        let account = match command {
            Command::Take(take) => Some(take.order.voucher.account),
            Command::Finish { call, .. } => self.job(*call).map(|job| job.account),
            _ => None,
        };
        let pair = account.map(|account| self.pair(account)).unwrap_or_default();
        let Balance { unspent, held, pledged, unbacked, .. } = self.rows.balance;
        let left = self.paid_and_unspent(&pair) - wide(pledged) - wide(unbacked);
        let voucher =
            |(account, signature)| Voucher { account, provider, total: pair.newest, signature };
        let asks = matches!(command, Command::Take(take) if take.order.asks_for_refund());
        let refunds = self.rows.refunds.as_ref();
        Standing {
            newest: account.zip(pair.signature).map(voucher),
            spent_total: wide(pair.newest) - left,
            credit: unspent - held,
            refund: asks.then(|| refunds.map(|it| it.status()).unwrap_or_default()),
        }
    }

    /// The balance, with what this pair has paid that is still to join it.
    fn paid_and_unspent(&self, pair: &Pair) -> i128 {
        let gaps = pair.gaps.iter().map(|gap| wide(gap.to - gap.from));
        wide(self.rows.balance.unspent) + wide(pair.over_cap) + gaps.sum::<i128>()
    }

    fn hubs(&self, command: &Command) -> SignersHubs {
        let own = command.hub().map(|(hub, _)| hub);
        let others = self.rows.pairs.keys().map(|it| it.hub).filter(|it| Some(*it) != own);
        let mut hubs = SignersHubs::from_iter(own.into_iter().chain(others));
        hubs.dedup();
        hubs
    }

    fn received(&self) -> Amount {
        self.effects.revenue.iter().map(|revenue| revenue.amount).sum()
    }

    fn written_off(&self) -> Amount {
        let amounts = self.effects.sales.iter().map(|sale| sale.written_off);
        amounts.fold(Amount::ZERO, Amount::saturating_add)
    }

    fn list_changes(self, before: Balance) {
        let Self { rows, effects, changed, context, .. } = self;
        if rows.balance.unspent != before.unspent {
            rows.balance.changed_s = (context.now_ms / 1000) as u32;
        }
        let (pairs, attempts) = (distinct(changed.pairs), distinct(changed.attempts));
        let (calls, changes) = (distinct(changed.calls), &mut effects.changes);
        changes.extend((rows.balance != before).then_some(Change::Balance(rows.balance)));
        changes.extend(changed.queue.then(|| Change::Queue(rows.queue.clone())));
        if changed.refunds {
            changes.push(Change::Refunds(rows.refunds.clone()));
        }
        for account in pairs {
            // A pair that has paid nothing leaves no row, since its key may not be the account's.
            if !rows.pairs[&account].has_paid() && rows.attempts_of(account).next().is_none() {
                rows.apply(Change::Pair(account, None));
            }
            changes.push(Change::Pair(account, rows.pairs.get(&account).map(|it| Pair::clone(it))));
        }
        let attempt = |key| Change::Attempt(key, rows.attempts.get(&key).copied());
        changes.extend(attempts.into_iter().map(attempt));
        let call = |id| Change::Call(id, rows.calls.get(&id).map(|it| Call::clone(it)));
        changes.extend(calls.into_iter().map(call));
    }

    fn pair(&self, account: AccountId) -> Pair {
        self.rows.pairs.get(&account).map_or_else(Pair::default, |it| Pair::clone(it))
    }

    fn has_paid(&self, account: AccountId) -> bool {
        self.rows.pairs.get(&account).is_some_and(|pair| pair.has_paid())
    }

    fn set_pair(&mut self, account: AccountId, pair: Pair) {
        let row = &mut **self.rows.pairs.entry(account).or_default();
        if *row != pair || !pair.has_paid() {
            self.changed.pairs.push(account);
            *row = pair;
        }
    }

    fn set_attempt(&mut self, key: AttemptKey, attempt: Option<Attempt>) {
        if self.rows.attempts.get(&key) != attempt.as_ref() {
            self.changed.attempts.push(key);
            self.rows.apply(Change::Attempt(key, attempt));
        }
    }

    /// The state in the call's row, or that of a new one.
    fn state(&self, id: CallId) -> State {
        let until_ms = self.context.now_ms + unused_row_ms(self.rows.balance.unused_rows);
        let new = State::Unfunded { until_ms };
        self.rows.calls.get(&id).map_or(new, |call| call.state.clone())
    }

    fn set_state(&mut self, id: CallId, state: State) {
        let (balance, row) = (&mut self.rows.balance, self.rows.calls.get_mut(&id));
        let old = row.as_ref().map(|call| &call.state);
        if old == Some(&state) {
            return;
        }
        if old.is_none() && !state.has_run() && balance.unused_rows >= MAX_UNUSED_ROWS {
            return self.drop_call(id);
        }
        balance.unused_rows += u32::from(!state.has_run());
        balance.unused_rows -= u32::from(old.is_some_and(|old| !old.has_run()));
        let others = balance.reserved.saturating_sub(old.map_or(Amount::ZERO, State::reserved));
        balance.reserved = others.saturating_add(state.reserved());
        let others =
            balance.unconfirmed.saturating_sub(old.map_or(Amount::ZERO, State::unconfirmed));
        balance.unconfirmed = others.saturating_add(state.unconfirmed());
        self.newly_held += wide(state.held()) - wide(old.map_or(Amount::ZERO, State::held));
        self.changed.calls.push(id);
        if let Some(call) = row {
            call.state = state;
        } else {
            self.rows.calls.insert(
                id,
                Call { last: None, cancelled: Vec::new(), paid_by: None, state }.into(),
            );
        }
    }

    /// Notes a request in the call's row. `change` leaves the state alone, and says if it did anything.
    fn note_request(&mut self, id: CallId, change: impl FnOnce(&mut Call) -> bool) {
        if !self.rows.calls.contains_key(&id) {
            self.set_state(id, self.state(id));
        }
        if self.rows.calls.get_mut(&id).is_some_and(|call| change(call)) {
            self.changed.calls.push(id);
        }
    }

    /// The floor takes the place of the row, so none of the call's orders can be used again.
    fn drop_call(&mut self, id: CallId) {
        let balance = &mut self.rows.balance;
        balance.floor_ms = balance.floor_ms.max(id.unix_ms());
        if let Some(call) = self.rows.calls.get(&id) {
            balance.unused_rows -= u32::from(!call.state.has_run());
            balance.unconfirmed = balance.unconfirmed.saturating_sub(call.state.unconfirmed());
            self.changed.calls.push(id);
            self.rows.apply(Change::Call(id, None));
        }
    }

    fn retention_end(&self) -> u64 {
        self.context.now_ms + RETENTION_MS
    }
}

/// How long a new row is kept, if its signer has `rows` unused ones. Once half of the places are taken,
/// each tenth of the rest halves that, down to about a second. So some place is always soon free, and
/// the floor, which replaces the rows, stays behind the calls that are under way.
fn unused_row_ms(rows: u32) -> u64 {
    let half = MAX_UNUSED_ROWS / 2;
    RETENTION_MS >> (10 * rows.saturating_sub(half).min(half) / half)
}

fn distinct<K: Ord>(mut keys: Keys<K>) -> Keys<K> {
    keys.sort_unstable();
    keys.dedup();
    keys
}

/// Payers and hubs choose many of the amounts, so sums are made where they cannot overflow.
fn wide(amount: Amount) -> i128 {
    amount.0.into()
}
