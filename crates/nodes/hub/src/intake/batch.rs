//! One thread's submissions on their way through the log: checked going in, signed coming out.

use bytes::Bytes;
use meterline_escrow::{Checked, Command, Payment, Verdicts};
use meterline_protocol::{
    Group, Refusal, Submission, Voucher,
    hub::{Answer, Stamp},
};
use meterline_verify::{Check, Verifier};
use tokio::time::Instant;

use super::desk::{Desk, Run, Taken};
use crate::Hub;

/// A batch stops growing here, so that the sockets are never left alone for long.
pub const FULL: usize = 256;
/// Batches that come back from the log together share one signature, up to this many submissions.
/// Each doubling adds a hash to the proofs.
const MOST_SIGNED_TOGETHER: usize = 512;
const BATCHES_A_WINDOW: usize = 16;

pub struct Batch {
    began: Instant,
    submissions: Vec<Submission>,
    stamps: Vec<Stamp>,
    /// Who sent each run of them.
    runs: Vec<Run>,
    /// How many of them came from the queue's spare line.
    spare: usize,
    /// For each, the refusal that it earned without the log, if any.
    refused: Vec<Option<Refusal>>,
}

impl Batch {
    /// How many submissions are worth a batch, with so many batches `ahead` of it: any at all
    /// behind ten, and a full one behind fifty. So a log that is slow or far away gets larger
    /// batches, evenly spaced, and a lane's places are not spent on a few vouchers each.
    pub fn least(ahead: usize) -> usize {
        (ahead.pow(3) / 512).min(FULL)
    }

    pub fn gather(hub: &Hub, desk: &Desk) -> Self {
        let began = Instant::now();
        let Taken { submissions, stamps, runs, spare } =
            desk.take(Self::full_size(hub), hub.view.load.rates.allowances(began));
        Self { began, submissions, stamps, runs, spare, refused: Vec::new() }
    }

    #[cfg(test)]
    pub fn of(submissions: Vec<Submission>) -> Self {
        let stamps = vec![Stamp::default(); submissions.len()];
        Self {
            began: Instant::now(),
            submissions,
            stamps,
            runs: Vec::new(),
            spare: 0,
            refused: Vec::new(),
        }
    }

    pub fn len(&self) -> usize {
        self.submissions.len()
    }

    pub fn is_full(&self, hub: &Hub) -> bool {
        self.submissions.len() >= Self::full_size(hub)
    }

    /// A slow machine is given a short window, and needs small batches for the same reason.
    fn full_size(hub: &Hub) -> usize {
        FULL.min(hub.config.tuning.window / BATCHES_A_WINDOW)
    }

    /// Checks every signature (R1), and returns the command for the log. A wrong hub or a forgery
    /// stays out of it: no state could change that verdict.
    pub fn check(&mut self, hub: &Hub, verifier: &mut Verifier) -> Bytes {
        let (ledger, this) = (hub.config.network.ledger, hub.config.hub);
        let vouchers = || self.submissions.iter().map(|submission| &submission.voucher);
        vouchers().for_each(|voucher| hub.view.directory.prefetch_signer(voucher.account.index));
        let messages: Vec<_> =
            vouchers().map(|v| Voucher::message(ledger, v.account, v.provider, v.total)).collect();
        let signers: Vec<_> = vouchers()
            .map(|voucher| match hub.view.directory.account(voucher.account.index) {
                _ if voucher.account.hub != this => Err(Refusal::WrongHub { this }),
                Some(account) => account.signer().map(Some).ok_or(Refusal::BadSignature),
                None => Ok(None),
            })
            .collect();
        let mut checks = Vec::with_capacity(signers.len());
        for ((voucher, message), signer) in vouchers().zip(&messages).zip(&signers) {
            if let Ok(Some(key)) = signer {
                checks.push(Check { key, message, signature: &voucher.signature.0 });
            }
        }
        let mut verdicts = Vec::with_capacity(checks.len());
        verifier.verify(&checks, &mut verdicts);

        let (mut verdicts, mut checked) = (verdicts.into_iter(), Vec::with_capacity(signers.len()));
        let sort =
            |((submission, &stamp), signer): ((&Submission, &Stamp), Result<Option<_>, _>)| {
                let payment = Payment { stamp, ..submission.into() };
                checked.push(match signer {
                    Err(refusal) => return Some(refusal),
                    Ok(None) if stamp.is_repeat => Checked::KeyUnknownRepeat((&payment).into()),
                    Ok(None) => Checked::KeyUnknown(payment.account),
                    Ok(Some(_)) if verdicts.next() == Some(true) => Checked::Signed(payment),
                    Ok(Some(_)) => {
                        hub.view
                            .directory
                            .account(payment.account)
                            .inspect(|it| it.verify_signer());
                        return Some(Refusal::BadSignature);
                    }
                });
                None
            };
        self.refused = self.submissions.iter().zip(&self.stamps).zip(signers).map(sort).collect();
        Command::pack(&checked).into()
    }

    /// Answers batches that have come back from the log, with as few signatures as it may.
    pub fn answer_all(hub: &Hub, desk: &Desk, decided: impl Iterator<Item = (Self, Verdicts)>) {
        let mut decided = decided.peekable();
        while let Some((mut batch, mut verdicts)) = decided.next() {
            while let Some((next, more)) = decided.next_if(|(next, more)| {
                batch.len() + next.len() <= MOST_SIGNED_TOGETHER && more.voids == verdicts.voids
            }) {
                batch.append(next);
                verdicts.answers.extend(more.answers);
            }
            batch.answer(hub, verdicts, desk);
        }
    }

    fn append(&mut self, next: Self) {
        self.submissions.extend(next.submissions);
        self.refused.extend(next.refused);
        self.runs.extend(next.runs);
        self.spare += next.spare;
    }

    /// Signs and sends the answers. `verdicts` come only from applying a committed entry, so no
    /// receipt can be made for a voucher that a majority has not synced (R2).
    fn answer(self, hub: &Hub, verdicts: Verdicts, desk: &Desk) {
        desk.answered(self.len(), self.spare);
        let voids = verdicts.voids;
        let (leased, mut verdicts) = (hub.holds_lease(), verdicts.answers.into_iter());
        let mut statements = Vec::with_capacity(self.submissions.len());
        let answer = |(submission, refused): (&Submission, Option<Refusal>)| {
            let answer = refused.map(Answer::Refused).or_else(|| verdicts.next());
            match answer.expect("the escrow answers every voucher") {
                Answer::Receipted(step) if leased => {
                    let statement = step.statement(hub.config.network.ledger, &submission.voucher);
                    statements.push(statement.hash());
                    Answer::Receipted(step)
                }
                Answer::Receipted(_) => Answer::Again,
                answer => answer,
            }
        };
        let answers: Vec<_> = self.submissions.iter().zip(self.refused).map(answer).collect();
        let group = (!statements.is_empty()).then(|| Group::sign(&statements, &hub.key));
        hub.tally.note(&answers, self.began.elapsed());

        // Each client's statements lie together in the group, so they share a proof as well.
        let (mut answers, mut run) = (answers.into_iter(), 0..0);
        for Run { client, first, count } in self.runs {
            let answers: Vec<_> = answers.by_ref().take(count).collect();
            let receipts = answers.iter().filter(|answer| matches!(answer, Answer::Receipted(_)));
            run = run.end..run.end + receipts.count();
            let proof = group.as_ref().filter(|_| !run.is_empty()).map(|it| it.prove(run.clone()));
            client.answer(first, answers, proof, voids);
        }
    }
}

#[cfg(test)]
mod tests {
    use meterline_protocol::{Amount, Epoch, ProviderId};

    use super::*;
    use crate::testing::TestHub;

    /// A batch that was admitted under the lease can come back from the log after its end (R14).
    #[tokio::test]
    async fn no_receipt_is_signed_once_the_lease_has_ended() {
        for (lease_ms, receipted, again) in [(u64::MAX, 1, 0), (1, 0, 1)] {
            let (mut test, _seals) = TestHub::new().await;
            let (submission, verdicts) = test.pay(ProviderId(0), Amount(10));
            test.hub.view.head.send_modify(|head| {
                head.epochs.posted = Epoch(1);
                head.terms.lease_ms = lease_ms;
                head.update_checksum();
            });
            let batch = Batch { refused: vec![None], ..Batch::of(vec![submission]) };
            batch.answer(&test.hub, verdicts, &Desk::new(64));
            let answered = test.hub.tally.read();
            assert_eq!((answered.receipted, answered.again), (receipted, again));
        }
    }
}
