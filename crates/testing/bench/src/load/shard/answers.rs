//! What a shard does with an answer: it has the answer judged, counts it, and lets the pair go on.

use std::mem::take;

use meterline_client::link::is_paid;
use meterline_host::prefetch;
use meterline_protocol::{Amount, Refusal};

use super::{BEFORE, Flow, Shard, Token};
use crate::{
    check::{self, Verdict},
    load::{outlet::Answered, wallet::Failure},
    time::Micros,
    traffic::Kind,
};

impl Shard {
    pub(super) fn judge_answers(&mut self) {
        let (mut answers, now) = (take(&mut self.outlets.inbox.answers), self.now());
        let flows = answers.iter().map(|it| (&self.flows[it.token.flow as usize], it.token.pair));
        flows.for_each(|(flow, pair)| {
            prefetch(&flow.held);
            prefetch(&flow.source.stream);
            prefetch(&flow.source.pairs[pair as usize]);
        });
        for answered in &answers {
            self.judge(answered, now);
            self.close(answered.token, now);
        }
        answers.clear();
        self.outlets.inbox.answers = answers;
        self.submit_drafts();
    }

    /// Counts a voucher that found its sender's queue full.
    pub(super) fn shed(&mut self, token: Token) {
        if token.kind != Kind::Good {
            return;
        }
        if let Some(counts) = self.tally.counts(self.place(token)) {
            counts.shed += 1;
        }
        self.start_again(token, Verdict::Nothing, Amount::ZERO);
    }

    fn judge(&mut self, answered: &Answered, now: Micros) {
        let &Answered { ref submission, token, answer, is_inconclusive } = answered;
        let place = self.place(token);
        let sent = check::Sent {
            submission,
            forged: token.kind == Kind::Forged,
            is_inconclusive,
            is_paid: Some(answer.is_ok_and(|statement| is_paid(submission, &statement))),
            receipted_before: token.receipted_before,
            planned: token.planned,
            answered: now,
        };
        let pair = &mut self.flows[token.flow as usize].source.pairs[token.pair as usize];
        let verdict = self.checkers[place.hub].judge(pair, sent, answer);
        if let Ok(statement) = answer {
            self.epochs[place.hub] = statement.epoch.max(self.epochs[place.hub]);
        }
        if token.kind != Kind::Good || token.planned == BEFORE {
            return;
        }
        if verdict == Verdict::New {
            return self.tally.served(place, sent.answered);
        }
        let reported = match answer {
            Err(Refusal::Superseded { total } | Refusal::Underpaid { total }) => total,
            _ => Amount::ZERO,
        };
        let follows_unfunded = self.start_again(token, verdict, reported);
        if verdict == Verdict::Unfunded || follows_unfunded {
            self.tally.unfunded(place);
        }
    }

    /// In a priced stream, has the payer of a good voucher that failed go on from the pair's
    /// receipted total. That is the total that the hub `reported`, if a receipt has been lost.
    /// Returns whether the voucher was already signed when its pair was refused as over the limit.
    fn start_again(&mut self, token: Token, verdict: Verdict, reported: Amount) -> bool {
        let Flow { source, is_priced, restarts, earlier, held, .. } =
            &mut self.flows[token.flow as usize];
        if !*is_priced {
            return false;
        }
        let receipted = source.pairs[token.pair as usize].total().max(reported);
        // The replay of an abandoned voucher could be accepted, and so move its payer's total.
        earlier.retain(|it| it.pair != token.pair || it.total <= receipted);
        if let Some(waiting) = held.as_mut().and_then(|held| held.get_mut(&token.pair)) {
            waiting.retain(|order| order.model <= receipted);
        }
        let failure = Failure {
            pair: token.pair,
            serial: token.serial,
            is_over_limit: verdict == Verdict::Unfunded,
            receipted,
        };
        restarts.fail(&failure, self.next_serial)
    }

    pub(super) fn close(&mut self, token: Token, now: Micros) {
        self.in_flight -= 1;
        self.answered += 1;
        self.release(token.flow, token.pair, now);
    }
}
