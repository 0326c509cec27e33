//! One thread's submissions on their way through the log: checked going in, signed coming out.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use meterline_escrow::{Checked, Command};
use meterline_protocol::{
    Group, Hash, Refusal, Submission, Voucher, encode,
    hub::{Answer, Reply},
};
use meterline_verify::{Check, Verifier};

use super::desk::{Client, Desk};
use crate::Hub;

/// A batch stops growing here, so that the sockets are never left alone for long.
const FULL: usize = 256;
/// A group is signed once it has this many statements. Twice as many would halve the signatures,
/// and add a hash to each proof.
const GROUP: usize = 64;

#[derive(Default)]
pub struct Batch {
    submissions: Vec<Submission>,
    /// Who sent each run of them.
    turns: Vec<(Arc<Client>, usize)>,
    /// For each, the refusal that it earned without the log, if any.
    refused: Vec<Option<Refusal>>,
}

impl Batch {
    pub fn gather(desk: &Desk) -> Self {
        let mut batch = Self::default();
        while !batch.is_full()
            && let Some(turn) = desk.next_turn(&mut batch.submissions)
        {
            batch.turns.push(turn);
        }
        batch
    }

    pub fn is_full(&self) -> bool {
        self.submissions.len() >= FULL
    }

    /// Checks every signature (R1), and returns the command for the log. A wrong hub or a forgery
    /// stays out of it: no state could change that verdict.
    pub fn check(&mut self, hub: &Hub, verifier: &mut Verifier) -> Bytes {
        let (ledger, this) = (hub.config.network.ledger, hub.config.hub);
        let vouchers = || self.submissions.iter().map(|submission| &submission.voucher);
        let messages: Vec<_> =
            vouchers().map(|v| Voucher::message(ledger, v.account, v.provider, v.total)).collect();
        let signers: Vec<_> = vouchers()
            .map(|voucher| match hub.view.directory.account(voucher.account.index) {
                _ if voucher.account.hub != this => Err(Refusal::WrongHub { this }),
                Some(account) => account.signer().map(Some).ok_or(Refusal::BadSignature),
                None => Ok(None),
            })
            .collect();
        let checks: Vec<_> = (vouchers().zip(&messages).zip(&signers))
            .filter_map(|((voucher, message), signer)| {
                Some(Check { key: signer.ok()??, message, signature: &voucher.signature.0 })
            })
            .collect();
        let mut verdicts = Vec::with_capacity(checks.len());
        verifier.verify(&checks, &mut verdicts);

        let (mut verdicts, mut checked) = (verdicts.into_iter(), Vec::with_capacity(signers.len()));
        let sort = |(submission, signer): (&Submission, Result<Option<_>, _>)| {
            checked.push(match signer {
                Err(refusal) => return Some(refusal),
                Ok(None) => Checked::KeyUnknown(submission.voucher.account.index),
                Ok(Some(_)) if verdicts.next() == Some(true) => Checked::Signed(submission.into()),
                Ok(Some(_)) => return Some(Refusal::BadSignature),
            });
            None
        };
        self.refused = self.submissions.iter().zip(signers).map(sort).collect();
        encode(&Command::Vouchers(checked)).into()
    }

    /// Signs and sends the answers. `verdicts` come only from applying a committed entry, so no
    /// receipt can be made for a voucher that a majority has not synced (R2).
    pub fn answer(self, hub: &Hub, verdicts: Vec<Answer>) {
        let (leased, mut verdicts) = (hub.holds_lease(), verdicts.into_iter());
        let mut answers = self.submissions.iter().zip(self.refused).map(|(submission, refused)| {
            let answer = refused.map(Answer::Refused).or_else(|| verdicts.next());
            match answer.expect("the escrow answers every voucher") {
                Answer::Receipted(_) if !leased => (submission, Answer::Again),
                answer => (submission, answer),
            }
        });
        let mut group = Unsigned::default();
        for (client, count) in self.turns {
            group.add(hub, client, answers.by_ref().take(count));
            if group.statements.len() >= GROUP {
                group.sign_and_send(hub);
            }
        }
        group.sign_and_send(hub);
    }
}

/// Answers that will share a signature. Each client's statements lie together, so they share a
/// proof as well.
#[derive(Default)]
struct Unsigned {
    statements: Vec<Hash>,
    replies: Vec<(Arc<Client>, Vec<Answer>, Range<usize>)>,
}

impl Unsigned {
    fn add<'a>(
        &mut self,
        hub: &Hub,
        client: Arc<Client>,
        answers: impl Iterator<Item = (&'a Submission, Answer)>,
    ) {
        let first = self.statements.len();
        let note = |(submission, answer): (&Submission, Answer)| {
            if let Answer::Receipted(step) = answer {
                self.statements
                    .push(step.statement(hub.config.network.ledger, &submission.voucher).hash());
            }
            answer
        };
        let answers = answers.map(note).collect();
        self.replies.push((client, answers, first..self.statements.len()));
    }

    fn sign_and_send(&mut self, hub: &Hub) {
        let group = (!self.statements.is_empty()).then(|| Group::sign(&self.statements, &hub.key));
        for (client, answers, run) in self.replies.drain(..) {
            let proof = group.as_ref().filter(|_| !run.is_empty()).map(|group| group.prove(run));
            client.reply(&Reply::Answers { answers, proof });
        }
        self.statements.clear();
    }
}
