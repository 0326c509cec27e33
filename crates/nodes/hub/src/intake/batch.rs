//! One thread's submissions on their way through the log: checked going in, signed coming out.

use bytes::Bytes;
use meterline_escrow::{Checked, Command, Payment, Verdicts};
use meterline_protocol::{
    Group, Refusal, Statement, Voucher,
    hub::{Answer, Answers},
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
    taken: Taken,
    /// The places of those that were refused without the log, in order.
    refused: Vec<(usize, Refusal)>,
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
        let taken = desk.take(Self::full_size(hub), hub.view.load.rates.allowances(began));
        Self { began, taken, refused: Vec::new() }
    }

    #[cfg(test)]
    pub fn of(submissions: Vec<meterline_protocol::Submission>) -> Self {
        let items = submissions.into_iter().map(|it| (it, Default::default())).collect();
        let taken = Taken { items, ..Taken::default() };
        Self { began: Instant::now(), taken, refused: Vec::new() }
    }

    pub fn len(&self) -> usize {
        self.taken.items.len()
    }

    pub fn is_full(&self, hub: &Hub) -> bool {
        self.len() >= Self::full_size(hub)
    }

    fn vouchers(&self) -> impl ExactSizeIterator<Item = &Voucher> {
        self.taken.items.iter().map(|(submission, _)| &submission.voucher)
    }

    /// A slow machine is given a short window, and needs small batches for the same reason.
    fn full_size(hub: &Hub) -> usize {
        FULL.min(hub.config.tuning.window / BATCHES_A_WINDOW)
    }

    /// Checks every signature (R1), and returns the command for the log. A wrong hub or a forgery
    /// stays out of it: no state could change that verdict.
    pub fn check(&mut self, hub: &Hub, verifier: &mut Verifier) -> Bytes {
        let (ledger, this) = (hub.config.network.ledger, hub.config.hub);
        let directory = &hub.view.directory;
        let messages = Vec::from_iter(self.vouchers().map(|voucher| {
            directory.prefetch_signer(voucher.account.index);
            Voucher::message(ledger, voucher.account, voucher.provider, voucher.total)
        }));
        let signers = Vec::from_iter(self.vouchers().map(|Voucher { account, .. }| {
            if account.hub != this {
                return Err(Refusal::WrongHub { this });
            }
            directory.signer(account.index).map(|key| key.ok_or(Refusal::BadSignature)).transpose()
        }));
        let mut checks = Vec::with_capacity(signers.len());
        for ((voucher, message), signer) in self.vouchers().zip(&messages).zip(&signers) {
            if let Ok(Some(key)) = signer {
                checks.push(Check { key, message, signature: &voucher.signature.0 });
            }
        }
        let mut verdicts = Vec::with_capacity(checks.len());
        verifier.verify(&checks, &mut verdicts);

        let (mut verdicts, mut checked) = (verdicts.into_iter(), Vec::with_capacity(signers.len()));
        for (place, (item, signer)) in self.taken.items.iter().zip(signers).enumerate() {
            let &(ref submission, (_, stamp)) = item;
            let (account, payment) =
                (submission.voucher.account.index, || Payment { stamp, ..submission.into() });
            match signer {
                Err(refusal) => self.refused.push((place, refusal)),
                Ok(None) if stamp.is_repeat => {
                    checked.push(Checked::KeyUnknownRepeat((&payment()).into()));
                }
                Ok(None) => checked.push(Checked::KeyUnknown(account)),
                Ok(Some(_)) if verdicts.next() == Some(true) => {
                    checked.push(Checked::Signed(payment()));
                }
                Ok(Some(_)) => {
                    directory.verify_signer(account);
                    self.refused.push((place, Refusal::BadSignature));
                }
            }
        }
        Command::pack(&checked).into()
    }

    /// Answers batches that have come back from the log, with as few signatures as it may.
    pub fn answer_all(hub: &Hub, desk: &Desk, decided: impl Iterator<Item = (Self, Verdicts)>) {
        let (mut decided, mut together) = (decided.peekable(), Vec::new());
        while let Some((batch, verdicts)) = decided.next() {
            let (mut count, voids) = (batch.len(), verdicts.voids);
            together.push((batch, verdicts));
            while let Some(next) = decided.next_if(|(next, more)| {
                count + next.len() <= MOST_SIGNED_TOGETHER && more.voids == voids
            }) {
                count += next.0.len();
                together.push(next);
            }
            Self::answer(hub, desk, &together);
            together.clear();
        }
    }

    /// Each submission's answer, given the verdicts on those that went through the log.
    fn answers(&self, verdicts: &Verdicts) -> impl Iterator<Item = Answer> {
        let (mut refused, mut decided) = (self.refused.iter().peekable(), verdicts.answers.iter());
        (0..self.len()).map(move |place| match refused.next_if(|(next, _)| *next == place) {
            Some(&(_, refusal)) => Answer::Refused(refusal),
            None => *decided.next().expect("the escrow answers every voucher"),
        })
    }

    /// Signs and sends the answers. Verdicts come only from applying a committed entry, so no
    /// receipt can be made for a voucher that a majority has not synced (R2).
    fn answer(hub: &Hub, desk: &Desk, together: &[(Self, Verdicts)]) {
        let batches = || together.iter().map(|(batch, _)| batch);
        let (began, voids) = (together[0].0.began, together[0].1.voids);
        let count = batches().map(Self::len).sum();
        desk.answered(count, batches().map(|batch| batch.taken.spare).sum());
        let (ledger, leased) = (hub.config.network.ledger, hub.holds_lease());
        let (mut answers, mut statements) = (Vec::with_capacity(count), Vec::with_capacity(count));
        for (batch, verdicts) in together {
            answers.extend(batch.vouchers().zip(batch.answers(verdicts)).map(|it| match it {
                (voucher, Answer::Receipted(step)) if leased => {
                    statements.push(step.statement(ledger, voucher));
                    Answer::Receipted(step)
                }
                (_, Answer::Receipted(_)) => Answer::Again,
                (_, answer) => answer,
            }));
        }
        let hashes = Statement::hashes(statements.into_iter());
        let group = (!hashes.is_empty()).then(|| Group::sign(&hashes, &hub.key));
        hub.tally.note(&answers, began.elapsed());

        // Each client's statements lie together in the group, so they share a proof as well.
        let (mut answers, mut run) = (&answers[..], 0..0);
        let mut reply = Answers { first: 0, resent: false, answers: Vec::new(), proof: None };
        for Run { client, first, count } in batches().flat_map(|batch| &batch.taken.runs) {
            let own = answers.split_off(..*count).expect("the runs add up to the batch");
            let receipts = own.iter().filter(|answer| matches!(answer, Answer::Receipted(_)));
            run = run.end..run.end + receipts.count();
            own.clone_into(&mut reply.answers);
            let proof = group.as_ref().filter(|_| !run.is_empty()).map(|it| it.prove(run.clone()));
            reply = client.answer(Answers { first: *first, proof, ..reply }, voids);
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
            Batch::answer(&test.hub, &Desk::new(64), &[(Batch::of(vec![submission]), verdicts)]);
            let answered = test.hub.tally.read();
            assert_eq!((answered.receipted, answered.again), (receipted, again));
        }
    }
}
