//! The submissions that a link has taken on and not yet delivered. No socket, no timer.
//!
//! A window passes only once in each wait, so a fixed one would cap the link's rate, and most of
//! all after a failover, when waits are long and a backlog must be cleared. So one that is in use
//! widens as answers come, and narrows when the hub says that submissions are queueing there.

use std::collections::VecDeque;

use meterline_host::frame;
use meterline_protocol::{
    AccountIndex, Group, GroupProof, Hash, Submission,
    hub::{Answer, MAX_SUBMISSIONS, Request},
};
use tokio::time::Instant;

use super::{Sent, Sink, Verified, pace::Pace};
use crate::{Route, Trouble};

/// It widens by one for each so many answers, up to this many times its first size.
const GROWTH: usize = 4;
const WIDEST: usize = 8;

pub struct Window<T> {
    first: usize,
    limit: usize,
    /// In the order of submission. The first `sent` are on their way.
    open: VecDeque<Sent<T>>,
    sent: usize,
    pace: Pace,
    /// Answered "again". They are older than all that are open, so nothing is sent past them.
    again: Vec<Sent<T>>,
    batch: Vec<Submission>,
    hashes: Vec<Hash>,
}

impl<T> Window<T> {
    pub fn new(limit: usize) -> Self {
        let (pace, again, batch, hashes) = Default::default();
        Self { first: limit, limit, open: VecDeque::new(), sent: 0, pace, again, batch, hashes }
    }

    pub fn narrow(&mut self) {
        self.limit = (self.limit * 3 / 4).max(self.first);
    }

    pub fn awaits_answers(&self) -> bool {
        self.sent > 0
    }

    /// Whether some must be sent again before any other is.
    pub fn is_held(&self) -> bool {
        !self.again.is_empty()
    }

    pub fn has_room(&self) -> bool {
        !self.is_held() && self.open.len() < self.limit
    }

    /// Whose submissions the next answers are for.
    pub fn payers(&self) -> impl Iterator<Item = AccountIndex> {
        self.open.range(..self.sent).map(Sent::payer)
    }

    /// Takes on as many as fit.
    pub fn admit(&mut self, queue: &mut VecDeque<Sent<T>>) {
        if self.has_room() {
            let count = queue.len().min(self.limit - self.open.len());
            self.open.extend(queue.drain(..count));
        }
    }

    /// Appends the frames for all that may be sent now, and says when the rest may be.
    pub fn send(&mut self, out: &mut Vec<u8>) -> Option<Instant> {
        while !self.is_held() && self.sent < self.open.len() {
            let now = Instant::now();
            let due = self.pace.wait(self.open.len() - self.sent, now);
            // A full window cannot gather more, so it does not wait.
            if due.is_some() && self.has_room() {
                return due;
            }
            let mut batch = std::mem::take(&mut self.batch);
            batch.clear();
            batch.extend(
                self.open.range(self.sent..).take(MAX_SUBMISSIONS).map(|open| open.submission),
            );
            self.sent += batch.len();
            self.pace.sent(batch.len(), now);
            let request = Request::Submit(batch);
            frame::put(out, &request);
            if let Request::Submit(batch) = request {
                self.batch = batch;
            }
        }
        None
    }

    /// Starts over from the oldest whose outcome is unknown. No answer may be on its way.
    pub fn rewind(&mut self, wanted: impl Fn(&T) -> bool) {
        self.open.range_mut(..self.sent).for_each(|open| open.resent = true);
        self.again.drain(..).rev().for_each(|again| self.open.push_front(again));
        self.open.retain(|open| wanted(&open.token));
        (self.sent, self.pace) = (0, Pace::default());
    }

    /// Delivers a frame's answers: all of them, or none if its receipts do not hold.
    pub fn answer(
        &mut self,
        route: &Route,
        answers: &[Answer],
        proof: Option<&GroupProof>,
        sink: &mut impl Sink<Token = T>,
    ) -> Result<(), Trouble> {
        let group = self.verify(route, answers, proof)?;
        let mut place = proof.map_or(0, |proof| usize::from(proof.first));
        if self.open.len() >= self.limit / 2 {
            self.limit = (self.limit + answers.len() / GROWTH).min(self.first * WIDEST);
        }
        self.sent -= answers.len();
        self.pace.answered(answers.len(), Instant::now());
        for (answer, sent) in answers.iter().zip(self.open.drain(..answers.len())) {
            match *answer {
                Answer::Receipted(step) => {
                    let statement = step.statement(route.ledger(), &sent.submission.voucher);
                    let group = group.as_ref().expect("receipts come with a group");
                    sink.deliver(sent, Ok(Verified { statement, group, place }));
                    place += 1;
                }
                Answer::Refused(refusal) => sink.deliver(sent, Err(refusal)),
                Answer::Again => {
                    let put_off = sent.put_off.saturating_add(1);
                    self.again.push(Sent { resent: true, put_off, ..sent });
                }
            }
        }
        Ok(())
    }

    /// Statements are rebuilt from what we sent, so a receipt for anything else cannot pass.
    fn verify(
        &mut self,
        route: &Route,
        answers: &[Answer],
        proof: Option<&GroupProof>,
    ) -> Result<Option<Group>, Trouble> {
        if answers.len() > self.sent {
            return Err(Trouble::nonsense("more answers than submissions"));
        }
        self.hashes.clear();
        for (answer, Sent { submission, .. }) in answers.iter().zip(&self.open) {
            if let Answer::Receipted(step) = answer {
                self.hashes.push(step.statement(route.ledger(), &submission.voucher).hash());
            }
        }
        match proof {
            None if self.hashes.is_empty() => Ok(None),
            None => Err(Trouble::nonsense("receipts without a proof")),
            Some(proof) => {
                let group = Group::rebuild(&self.hashes, proof)?;
                route.check((group.message(), proof.signature))?;
                Ok(Some(group))
            }
        }
    }
}
