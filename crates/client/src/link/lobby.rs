//! Vouchers that have overtaken their predecessors, and when to send each again. Pure.
//!
//! A predecessor may come by another instance, so only the hub can say when the gap has closed. It
//! decides in the order of its log, and one commit can hold many tries. So a voucher whose turn is
//! near is sent on every tick, without waiting for answers, and a pair's go in order. A chain then
//! moves on by a step or more for each tick of each instance, however long a commit takes.
//! A payer could keep that up by closing a gap slowly, so the pause also follows the speed at which it closes.

use std::{collections::BTreeMap, mem::take, time::Duration};

use meterline_protocol::{AccountId, Amount, ProviderId, Refusal, Submission};
use tokio::time::Instant;

use super::{Sent, Verified, dead_ends::DeadEnds, decision::Decision};

/// No copy of an early voucher leaves later than this after its call began, whatever the time was
/// spent on. The answer is due within 10 s, and the last copy's commit may need the rest.
pub const LAST_TRY: Duration = Duration::from_secs(8);
/// How long an early voucher waits for its predecessors. They were all sent before it, and a failover
/// can keep one of them, on another instance's link, for about this long.
const HOLD: Duration = Duration::from_secs(3);
/// It waits longer only while its pair's total keeps moving. The next predecessor is then in a lobby
/// too, so this allows for that one's backoff, of at most a quarter of [`HOLD`], and for its commit.
const NEXT_STEP: Duration = Duration::from_millis(1500);
/// Timers round this up to their next millisecond.
const TICK: Duration = Duration::from_micros(100);
/// Each step beyond these adds a millisecond to the pause.
const NEAR: u64 = 24;
/// A tiny step behind a large one looks hundreds of steps ahead, so long pauses must be earned by waiting.
const FIRST_PAUSE: Duration = Duration::from_millis(40);
/// The most copies of one voucher that are unanswered.
const COPIES: u8 = 8;

/// Sorts a pair's vouchers by their totals.
type Ticket = (AccountId, ProviderId, Amount, u64);

/// The token of a link whose sink has a [`Lobby`].
#[derive(Debug)]
pub enum Waiter<C> {
    Caller(C),
    /// A copy that the lobby has sent.
    Lobby(Ticket),
}

/// It stands between a link's answers and the callers, of type `C`. Each guest has a caller who waits
/// for it, so those bound it.
pub struct Lobby<C> {
    guests: BTreeMap<Ticket, Guest<C>>,
    entered: u64,
    dead_ends: DeadEnds,
    /// When the next copy is due, unless the guests have changed since.
    due: Option<Instant>,
    has_changed: bool,
}

struct Guest<C> {
    submission: Submission,
    caller: C,
    entered: Instant,
    last_try: Instant,
    /// The newest, and for how long it has been the same.
    refusal: Refusal,
    since: Instant,
    still_for: Duration,
    /// How long the gap would take to close, at the speed of its last change.
    time_to_close: Duration,
    sent: Instant,
    unanswered: u8,
    /// The refusal of a copy that may have been accepted first. No other refusal outweighs it.
    inconclusive: Option<Refusal>,
}

impl<C> Default for Lobby<C> {
    fn default() -> Self {
        let (guests, entered, dead_ends, due, has_changed) = Default::default();
        Self { guests, entered, dead_ends, due, has_changed }
    }
}

impl<C> Lobby<C> {
    /// Takes what a link delivers, and returns the decision if that ends a call. If the voucher is
    /// held instead, no copy of it is sent after its caller's `last_try`.
    #[inline]
    pub fn hear<'a>(
        &mut self,
        sent: Sent<Waiter<C>>,
        outcome: Result<Verified<'a>, Refusal>,
        now: impl FnOnce() -> Instant,
        last_try: impl FnOnce(&C) -> Instant,
    ) -> Option<(C, Decision<'a>)> {
        let decision = Decision::of(&sent, outcome);
        match (sent.token, decision) {
            // No predecessor can make a step of 0 fit, and its refusal says nothing of the true price.
            (Waiter::Caller(caller), Decision::Refused(refusal))
                if sent.submission.price != Some(Amount::ZERO) =>
            {
                let now = now();
                if !self.dead_ends.is_worth_holding(&sent.submission, refusal, now) {
                    return Some((caller, decision));
                }
                let last_try = last_try(&caller);
                self.enter(sent.submission, caller, refusal, now, last_try);
                None
            }
            (Waiter::Caller(caller), _) => Some((caller, decision)),
            (Waiter::Lobby(ticket), _) => {
                Some((self.hear_copy(ticket, decision, now())?, decision))
            }
        }
    }

    fn enter(
        &mut self,
        submission: Submission,
        caller: C,
        refusal: Refusal,
        now: Instant,
        last_try: Instant,
    ) {
        let voucher = submission.voucher;
        let (entered, since, sent, (still_for, unanswered)) = (now, now, now, Default::default());
        let guest = Guest {
            submission,
            caller,
            entered,
            last_try,
            refusal,
            since,
            still_for,
            time_to_close: Duration::ZERO,
            sent,
            unanswered,
            inconclusive: None,
        };
        self.entered += 1;
        self.guests.insert((voucher.account, voucher.provider, voucher.total, self.entered), guest);
        self.has_changed = true;
    }

    /// Returns the caller if the copy has a receipt.
    fn hear_copy(&mut self, ticket: Ticket, decision: Decision<'_>, now: Instant) -> Option<C> {
        let guest = self.guests.get_mut(&ticket)?;
        self.has_changed = true;
        let refusal = match decision {
            Decision::Refused(refusal) => refusal,
            Decision::Inconclusive(refusal) => *guest.inconclusive.insert(refusal),
            Decision::Receipted(_) => return self.guests.remove(&ticket).map(|guest| guest.caller),
        };
        if refusal != guest.refusal {
            guest.time_to_close = guest.time_to_close(refusal, now).unwrap_or_default();
            (guest.refusal, guest.since) = (refusal, now);
        }
        guest.still_for = now - guest.since;
        guest.unanswered -= 1;
        None
    }

    /// Who waits for a copy's answer, unless that call has ended.
    pub fn caller<'a>(&'a self, waiter: &'a Waiter<C>) -> Option<&'a C> {
        match waiter {
            Waiter::Caller(caller) => Some(caller),
            Waiter::Lobby(ticket) => self.guests.get(ticket).map(|guest| &guest.caller),
        }
    }

    /// Ends the calls of those who wait in vain, with the refusal of the last copy. Says when the
    /// next copy is due.
    pub fn tidy(
        &mut self,
        now: Instant,
        is_waiting: impl Fn(&C) -> bool,
        mut end: impl FnMut(Submission, C, Decision<'static>),
    ) -> Option<Instant> {
        if !take(&mut self.has_changed) {
            return self.due;
        }
        self.guests.retain(|_, guest| is_waiting(&guest.caller));
        let is_over =
            |_: &_, guest: &mut Guest<C>| guest.unanswered == 0 && guest.due(now).is_none();
        for (_, guest) in self.guests.extract_if(.., is_over) {
            let refused = Decision::Refused(guest.refusal);
            end(
                guest.submission,
                guest.caller,
                guest.inconclusive.map_or(refused, Decision::Inconclusive),
            );
        }
        self.due = self.guests.values().filter_map(|guest| guest.due(now)).min();
        self.due
    }

    /// Hands the copies that are due to `send`, which says whether it took them.
    pub fn send(
        &mut self,
        now: Instant,
        is_waiting: impl Fn(&C) -> bool,
        mut send: impl FnMut(Submission, Waiter<C>) -> bool,
    ) {
        if self.due.is_none_or(|due| now < due) && !self.has_changed {
            return;
        }
        self.has_changed = true;
        for (&ticket, guest) in &mut self.guests {
            if is_waiting(&guest.caller) && guest.due(now).is_some_and(|due| due <= now) {
                guest.sent = now;
                guest.unanswered += u8::from(send(guest.submission, Waiter::Lobby(ticket)));
            }
        }
    }
}

impl<C> Guest<C> {
    fn time_to_close(&self, newest: Refusal, now: Instant) -> Option<Duration> {
        let (Refusal::Early { total: before }, Refusal::Early { total }) = (self.refusal, newest)
        else {
            return None;
        };
        let Submission { voucher, price, .. } = self.submission;
        let left = voucher.total.saturating_sub(total).saturating_sub(price?);
        let times = left.0.checked_div(total.saturating_sub(before).0)?;
        Some((now - self.since).saturating_mul(times.try_into().unwrap_or(u32::MAX)))
    }

    fn due(&self, now: Instant) -> Option<Instant> {
        let Refusal::Early { total } = self.refusal else { return None };
        let Submission { voucher, price, .. } = self.submission;
        let steps = voucher.total.saturating_sub(total).0 / price.map_or(1, |it| it.0.max(1));
        let far = Duration::from_millis(steps.saturating_sub(NEAR).min(500));
        let earned = FIRST_PAUSE + (self.sent - self.entered);
        // The last copy leaves when the hold ends, so that the backoff does not lengthen the hold.
        let hold_end = (self.since + NEXT_STEP).max(self.entered + HOLD).min(self.last_try);
        let slow = (self.time_to_close / u32::from(COPIES)).min((self.sent - self.entered) / 4);
        let due = (self.sent + TICK + self.still_for / 4 + slow + far.min(earned)).min(hold_end);
        let last_heard = self.since + self.still_for;
        let may = self.unanswered < COPIES && last_heard <= hold_end && self.sent < hold_end;
        (may && due.max(now) <= self.last_try).then_some(due)
    }
}

#[cfg(test)]
mod tests {
    use meterline_protocol::{Signature, Voucher};
    use tokio::sync::oneshot;

    use super::*;

    type Answer = Decision<'static>;
    type Caller = oneshot::Sender<Answer>;
    type Lobby = super::Lobby<Caller>;

    const MS: Duration = Duration::from_millis(1);
    const EARLY: Refusal = Refusal::Early { total: Amount::ZERO };

    fn enter(lobby: &mut Lobby, total: u64, now: Instant) -> oneshot::Receiver<Answer> {
        let (account, signature) = ("0/0".parse().unwrap(), Signature::default());
        let voucher = Voucher { account, provider: ProviderId(0), total: Amount(total), signature };
        let submission = Submission { voucher, attempt: total.into(), price: Some(Amount(1)) };
        let (caller, answer) = oneshot::channel();
        lobby.enter(submission, caller, EARLY, now, now + 7000 * MS);
        answer
    }

    fn tick(lobby: &mut Lobby, now: Instant) -> Vec<Ticket> {
        let mut sent = Vec::new();
        let is_waiting = |caller: &Caller| !caller.is_closed();
        lobby.send(now, is_waiting, |_, waiter| {
            let Waiter::Lobby(ticket) = waiter else { panic!("a copy has no caller") };
            sent.push(ticket);
            true
        });
        lobby.tidy(now, is_waiting, |_, caller, answer| caller.send(answer).unwrap());
        sent
    }

    #[test]
    fn near_vouchers_go_in_order_on_each_tick_until_enough_are_unanswered() {
        let (mut lobby, began) = (Lobby::default(), Instant::now());
        let mut callers = Vec::from([7, 2, 900, 5, 3].map(|it| enter(&mut lobby, it, began)));
        callers.pop();
        for ms in 1..=41 {
            let sent = tick(&mut lobby, began + ms * MS).into_iter().map(|ticket| ticket.2.0);
            let expected = match ms {
                ..=8 => &[2, 5, 7][..],
                41 => &[900],
                _ => &[],
            };
            assert_eq!(sent.collect::<Vec<_>>(), expected, "{ms}");
        }
    }

    #[test]
    fn no_refusal_is_passed_on_while_a_copy_could_still_be_accepted() {
        let (mut lobby, began) = (Lobby::default(), Instant::now());
        let mut caller = enter(&mut lobby, 2, began);
        let copies = [1, 2].map(|ms| tick(&mut lobby, began + ms * MS)[0]);
        let over = Refusal::OverLimit { available: Amount::ZERO };
        for (copy, heard) in copies.into_iter().zip([false, true]) {
            lobby.hear_copy(copy, Answer::Refused(over), began + 3 * MS);
            assert_eq!(tick(&mut lobby, began + 4 * MS), []);
            let answer = caller.try_recv();
            assert_eq!(answer.is_ok(), heard);
            assert_eq!(matches!(answer, Ok(Answer::Refused(it)) if it == over), heard);
        }
    }

    #[test]
    fn one_inconclusive_copy_leaves_the_outcome_unknown() {
        let (mut lobby, began) = (Lobby::default(), Instant::now());
        let mut caller = enter(&mut lobby, 2, began);
        let copies = [1, 2].map(|ms| tick(&mut lobby, began + ms * MS)[0]);
        lobby.hear_copy(copies[0], Answer::Inconclusive(Refusal::Frozen), began + 3 * MS);
        lobby.hear_copy(copies[1], Answer::Refused(Refusal::Frozen), began + 3 * MS);
        tick(&mut lobby, began + 4 * MS);
        assert!(matches!(caller.try_recv(), Ok(Answer::Inconclusive(Refusal::Frozen))));
    }

    #[test]
    fn a_gap_that_stays_open_costs_few_tries_and_ends_in_a_refusal() {
        let (mut lobby, began) = (Lobby::default(), Instant::now());
        let (mut caller, mut now, mut tries) = (enter(&mut lobby, 2, began), began, 0);
        while caller.is_empty() {
            now += MS;
            for copy in tick(&mut lobby, now) {
                lobby.hear_copy(copy, Answer::Refused(EARLY), now);
                tries += 1;
            }
        }
        assert!(matches!(caller.try_recv(), Ok(Answer::Refused(EARLY))));
        let held = now - began;
        assert!((HOLD..=HOLD + MS).contains(&held) && tries < 40, "{held:?}, {tries}");
    }

    #[test]
    fn a_gap_that_closes_slowly_costs_no_more_tries_than_one_that_stays_open() {
        let (mut lobby, began) = (Lobby::default(), Instant::now());
        let (_caller, mut tries) = (enter(&mut lobby, NEAR, began), 0);
        // Its payer lets one predecessor through every 100 ms.
        for ms in 1..2000 {
            let (now, total) = (began + ms * MS, Amount(u64::from(ms / 100)));
            for copy in tick(&mut lobby, now) {
                lobby.hear_copy(copy, Answer::Refused(Refusal::Early { total }), now);
                tries += 1;
            }
        }
        assert!(tries < 40, "{tries}");
    }

    #[test]
    fn a_total_that_moves_lengthens_the_hold_only_by_the_wait_for_its_next_step() {
        // When the total rises, and when the hold ends, in ms.
        let cases: [(&[u32], u32); 4] = [
            (&[500], 3000),
            (&[2500], 4000),
            (&[2500, 3500, 4500, 5500], 7000),
            (&[2500, 3500, 4500, 5500, 6500, 7500, 8500], 7000),
        ];
        for (rises, expected) in cases {
            let mut lobby = Lobby::default();
            let began = Instant::now();
            let caller = enter(&mut lobby, 9, began);
            let mut ms = 0;
            while caller.is_empty() {
                ms += 1;
                let total = Amount(rises.iter().filter(|rise| **rise <= ms).count() as u64);
                for copy in tick(&mut lobby, began + ms * MS) {
                    lobby.hear_copy(
                        copy,
                        Answer::Refused(Refusal::Early { total }),
                        began + ms * MS,
                    );
                }
            }
            // A rise is seen only by the next copy.
            assert!((expected..expected + 750).contains(&ms), "{rises:?}: {ms}");
        }
    }
}
