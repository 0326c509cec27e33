//! A link's sink. It feeds the link from its fair queue, and splits each frame of the hub's answers
//! into one frame for each run of a provider's submissions.
//!
//! A run's receipts are neighbours in the hub's signed group. So its proof is cut from the hub's
//! proof, and the relay needs no key that signs receipts.

use std::{
    cell::Cell,
    mem::{replace, take},
    ops::Range,
};

use meterline_client::link::{Full, Sent, Sink, Verified};
use meterline_listener::Rates;
use meterline_protocol::{
    Group, Refusal, Statement, Submission,
    hub::{Answer, Answers, Stamp, Step},
};
use tokio::time::Instant;

use crate::{channel::Origin, connections::Connections, hub_links::LinkQueue, upstream::Counters};

pub struct Splitter<'a> {
    pub connections: &'a mut Connections,
    pub queue: &'a mut LinkQueue,
    /// The most that the link takes from the queue at once.
    pub turn: usize,
    pub rates: &'a Rates,
    pub counters: &'a mut Counters,
    pub runs: &'a mut Runs,
}

/// What has been delivered of one frame.
#[derive(Default)]
pub struct Runs {
    runs: Vec<Run>,
    /// The spare submissions that were answered, and that were dropped, since the queue was last told.
    spare_answered: usize,
    spare_dropped: Cell<usize>,
}

/// The answers to consecutive submissions of one channel.
struct Run {
    first: Origin,
    resent: bool,
    answers: Vec<Answer>,
    /// Where its receipts are in the hub's group.
    places: Option<Range<usize>>,
}

impl Run {
    fn continues_with(&self, sent: &Sent<Origin>) -> bool {
        self.first.after(self.answers.len()).is_same_submission(sent.token)
            && self.resent == sent.resent
    }
}

impl Splitter<'_> {
    /// Call it after the link has run.
    pub fn report_dropped(&mut self) {
        self.queue.waiting.dropped(self.runs.spare_dropped.take());
    }

    fn add(&mut self, sent: &Sent<Origin>, answer: Answer, place: Option<usize>) {
        let Runs { runs, spare_answered, .. } = self.runs;
        *spare_answered += usize::from(sent.token.is_spare);
        self.counters.resent += u64::from(sent.resent);
        if !runs.last().is_some_and(|run| run.continues_with(sent)) {
            let &Sent { token: first, resent, .. } = sent;
            runs.push(Run { first, resent, answers: Vec::new(), places: None });
        }
        let run = runs.last_mut().expect("a run was just made");
        run.answers.push(answer);
        if let Some(place) = place {
            run.places.get_or_insert(place..place).end = place + 1;
        }
    }

    fn put_off(&mut self, origins: &[Origin]) {
        self.counters.again += origins.len() as u64;
        for run in origins.chunk_by(|a, b| a.after(1).is_same_submission(*b)) {
            if let Some(session) = self.connections.answer(run[0].channel) {
                session.put_off(run[0], run.len());
            }
        }
    }
}

impl Sink for Splitter<'_> {
    type Token = Origin;

    const FORWARDS: bool = true;

    fn voids(&mut self, count: u64) {
        self.queue.voids = count;
    }

    fn deliver(&mut self, sent: Sent<Origin>, outcome: Result<Verified<'_>, Refusal>) {
        match outcome {
            Ok(verified) => {
                let Statement { previous, epoch, attempt, .. } = verified.statement;
                let answer = Answer::Receipted(Step { previous, epoch, attempt });
                self.counters.receipted += 1;
                self.add(&sent, answer, Some(verified.place()));
            }
            Err(refusal) => {
                self.counters.refused += 1;
                self.add(&sent, Answer::Refused(refusal), None);
            }
        }
    }

    /// The provider sends it again. If the link did, every other provider's vouchers would wait for it.
    fn again(&mut self, sent: Sent<Origin>) -> Option<Sent<Origin>> {
        self.counters.again += 1;
        self.add(&sent, Answer::Again, None);
        None
    }

    fn frame_delivered(&mut self, group: Option<&Group>) {
        self.connections.prefetch(self.runs.runs.iter().map(|run| run.first.channel));
        for Run { first, resent, answers, places } in self.runs.runs.drain(..) {
            let Some(session) = self.connections.answer(first.channel) else { continue };
            let proof = group.zip(places).map(|(group, places)| group.prove(places));
            session.tell_voids(first, self.queue.voids);
            session.answer(first, Answers { first: first.number, resent, answers, proof });
        }
        let (waiting, now) = (&mut self.queue.waiting, Instant::now());
        waiting.answered(take(&mut self.runs.spare_answered), now);
        waiting.cover_waiting(self.rates.allowances(now), now);
    }

    fn refill(
        &mut self,
        mut submit: impl FnMut(Submission, Stamp, Origin) -> Result<(), Full<Origin>>,
    ) -> bool {
        self.report_dropped();
        let waiting = &mut self.queue.waiting;
        if !waiting.has_turn() {
            return false;
        }
        let mut items = Vec::new();
        let allowances = self.rates.allowances(Instant::now());
        let Some(turn) = waiting.next_turn(self.turn, allowances, &mut items) else { return false };
        if let (Some(payer), Some((_, (_, origin)))) = (turn.hold_back, items.first())
            && let Some(session) = self.connections.answer(origin.channel)
        {
            session.outbox.reply(origin.channel.number, &session.place.hold_back(payer));
        }
        let (is_spare, count) = (turn.is_spare, items.len());
        items.retain(|(_, (_, origin))| self.connections.session(origin.channel).is_some());
        let is_taken = |&&(submission, (stamp, origin)): &&_| {
            submit(submission, stamp, Origin { is_spare, ..origin }).is_ok()
        };
        let taken = items.iter().take_while(is_taken).count();
        if is_spare {
            waiting.dropped(count - taken);
        }
        if taken < items.len() {
            // The link has no room for the next, and the sender's later ones must not overtake it.
            let rest = items.drain(taken..).chain(waiting.take_all(turn.sender));
            self.put_off(&Vec::from_iter(rest.map(|(_, (_, origin))| origin)));
        }
        true
    }

    fn kept(&self) -> usize {
        self.queue.waiting.len()
    }

    /// In a flood, spare submissions wait at the hub. Established providers must not wait for them too.
    fn prepare_to_move(&mut self, is_moving: bool) -> bool {
        let was_moving = replace(&mut self.queue.is_moving, is_moving);
        (is_moving || was_moving) && self.queue.waiting.close_spare_line(is_moving)
    }

    fn wants(&self, origin: &Origin) -> bool {
        let is_wanted = self.connections.session(origin.channel).is_some();
        if !is_wanted && origin.is_spare {
            self.runs.spare_dropped.update(|count| count + 1);
        }
        is_wanted
    }
}
