//! Answers that have been computed, and wait for the results behind them to be confirmed.

use std::collections::VecDeque;

use parking_lot::Mutex;

use crate::Publication;

/// Far more than the lanes and reads that can be waiting. It bounds those whose callers have left.
const MOST_HELD: usize = 65_536;
/// Each may keep a whole old state alive. Only a replica that replays a long log has more.
const MOST_PUBLICATIONS: usize = 16;

/// It is called once: with `true` if the answer may leave, and with `false` if it never will.
type Answer = Box<dyn FnOnce(bool) + Send>;

#[derive(Default)]
pub struct Outbox(Mutex<Held>);

#[derive(Default)]
struct Held {
    /// Each with the index of the last entry that it rests on, oldest first.
    answers: VecDeque<(u64, Answer)>,
    publications: VecDeque<(u64, Publication)>,
    /// What rests on entries up to this index may leave.
    confirmed: u64,
    released: u64,
}

impl Outbox {
    /// Only the machine's thread calls this, so the indexes never fall.
    pub fn hold(&self, index: u64, answer: impl FnOnce(bool) + Send + 'static) {
        let mut held = self.0.lock();
        let is_confirmed = index <= held.confirmed;
        if is_confirmed || held.answers.len() == MOST_HELD {
            return answer(is_confirmed);
        }
        held.answers.push_back((index, Box::new(answer)));
    }

    /// Like `hold`, but the oldest makes way if there are too many, since the newer ones stand for it.
    pub fn publish(&self, index: u64, publication: Publication) {
        let mut held = self.0.lock();
        if index <= held.confirmed {
            return publication();
        }
        if held.publications.len() == MOST_PUBLICATIONS {
            held.publications.pop_front();
        }
        held.publications.push_back((index, publication));
    }

    /// Lets all that rests on entries up to `index` leave. The lock is kept, to keep them in order.
    pub fn release(&self, index: u64) {
        let mut held = self.0.lock();
        held.confirmed = index.max(held.confirmed);
        while let Some((_, publish)) = held.publications.pop_front_if(|(at, _)| *at <= index) {
            publish();
        }
        while let Some((_, answer)) = held.answers.pop_front_if(|(at, _)| *at <= index) {
            held.released += 1;
            answer(true);
        }
    }

    /// Gives up all that is held. Once the state is replaced, no digest says whether it was right.
    pub fn discard(&self) {
        let mut held = self.0.lock();
        held.publications.clear();
        held.answers.drain(..).for_each(|(_, answer)| answer(false));
    }

    /// If anything is held: a count that rises whenever something leaves.
    pub fn progress(&self) -> Option<u64> {
        let held = self.0.lock();
        (!held.answers.is_empty()).then_some(held.released)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn an_answer_leaves_in_its_turn_once_confirmed_and_never_once_discarded() {
        let (outbox, (sender, outcomes)) = (Outbox::default(), mpsc::channel());
        let hold = |index| {
            let sender = sender.clone();
            outbox.hold(index, move |leaves| sender.send((index, leaves)).unwrap());
        };
        (1..=3).for_each(hold);
        assert_eq!((outcomes.try_iter().count(), outbox.progress()), (0, Some(0)));
        outbox.release(2);
        outbox.discard();
        outbox.release(9);
        hold(9);
        assert!(outcomes.try_iter().eq([(1, true), (2, true), (3, false), (9, true)]));
        assert_eq!(outbox.progress(), None);
    }
}
