//! What a shard does with an answer: it has the answer judged, counts it, and lets the pair go on.

use meterline_client::{Error, Outcome, Reason, Trouble, link::Sent};
use meterline_protocol::{Amount, Refusal, Statement, Submission};

use super::{BEFORE, Flow, Shard, Token};
use crate::{
    check::{self, Promise, Verdict},
    load::{outlet::Return, wallet::Failure},
    traffic::Kind,
};

impl Shard {
    /// Takes an answer from a link.
    pub fn receive(&mut self, sent: &Sent<Token>, answer: Result<Statement, Refusal>) {
        let is_inconclusive = answer.is_err_and(|refusal| sent.is_inconclusive(refusal));
        self.judge(&sent.submission, sent.token, is_inconclusive, None, answer);
        self.close(sent.token);
    }

    /// Takes the outcome of a provider's call.
    pub fn finish_call(&mut self, Return { submission, token, outcome }: Return) {
        let is_inconclusive = matches!(outcome, Outcome::Unknown { .. });
        let mut judge = |is_paid, answer| {
            self.judge(&submission, token, is_inconclusive, Some(is_paid), answer);
        };
        match outcome {
            Outcome::Paid(receipt) => judge(true, Ok(receipt.statement)),
            Outcome::Refused(Reason::Replay(receipt)) => judge(false, Ok(receipt.statement)),
            Outcome::Refused(Reason::Hub(refusal))
            | Outcome::Unknown { why: Error::Inconclusive { refusal, .. }, .. } => {
                judge(false, Err(refusal))
            }
            Outcome::Refused(reason) => {
                let evidence = format_args!("{submission:?} was refused unasked: {reason}");
                self.violations.add(Promise::RefusalsAreJustified, evidence);
            }
            Outcome::Unknown { .. } => self.shed(token),
        }
        self.close(token);
    }

    pub fn trouble(&mut self, trouble: &Trouble) {
        self.reconnections += 1;
        if trouble.is_misconduct() {
            self.violations.add(Promise::ReceiptsVerify, trouble);
        }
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

    fn judge(
        &mut self,
        submission: &Submission,
        token: Token,
        is_inconclusive: bool,
        is_paid: Option<bool>,
        answer: Result<Statement, Refusal>,
    ) {
        let place = self.place(token);
        let sent = check::Sent {
            submission,
            forged: token.kind == Kind::Forged,
            is_inconclusive,
            is_paid,
            receipted_before: token.receipted_before,
            planned: token.planned,
            answered: self.now(),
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

    fn close(&mut self, token: Token) {
        self.in_flight -= 1;
        self.answered += 1;
        if self.flows[token.flow as usize].held.is_some() {
            self.release(token.flow, token.pair, self.now());
        }
    }
}
