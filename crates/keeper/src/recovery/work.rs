//! Recovery for a caller that gives no credit, to whom it matters which of a pair's steps is owed.

use meterline_protocol::{Amount, AttemptId, Submission, Voucher, ledger::BLOCK_INTERVAL};
use tokio::time::sleep;

use super::overlap::{self, Span, Verdict};
use crate::{Error, Keeper, outage::outlast};

impl Keeper {
    /// Writes an attempt down before [`Self::submit_new`] or [`Self::submit`] sends it, so that
    /// [`Self::recover_work`] and [`Self::rivals`] know of it if its answer is lost. A caller that
    /// does this for one attempt must do it for all.
    pub async fn note_attempt(&self, submission: &Submission) -> Result<(), Error> {
        self.store().check_newest()?;
        self.store().remember_attempt(*submission).await
    }

    /// Whether the attempt was [written down](Self::note_attempt), and has not been refused.
    pub async fn has_noted(&self, submission: &Submission) -> Result<bool, Error> {
        Ok(self.store().attempts_of(submission.voucher.account).await?.contains(submission))
    }

    /// The step that the store has taken for this very attempt, if it remembers one.
    pub async fn taken_by(&self, submission: &Submission) -> Result<Option<Amount>, Error> {
        let Submission { voucher, attempt, .. } = *submission;
        let mut steps = self.store().steps_of(voucher.account).await?.into_iter().map(|it| it.0);
        let own = steps.find(|&(taker, .., total)| (taker, total) == (attempt, voucher.total));
        // The process that took it may have been killed before its sync.
        self.store().synced().await?;
        Ok(own.map(|(.., previous, total)| total.saturating_sub(previous)))
    }

    /// As [`Self::recover`], for a caller that gives no credit, and takes its payments by
    /// [`Self::submit`]. It matters to such a caller which of a pair's steps is owed, so a step that
    /// the store remembers is owed only to the attempt that took it.
    pub async fn recover_work(&self, submission: &Submission) -> Result<Amount, Error> {
        let Submission { voucher, attempt, price } = *submission;
        if let Some(step) = self.taken_by(submission).await? {
            return Ok(step);
        }
        let steps = self.store().steps_of(voucher.account).await?;
        let start = voucher.total.saturating_sub(price.unwrap_or(Amount(1)));
        let mut most = price;
        for ((_, _, previous, total), is_recovered) in steps {
            // A pair's receipts do not overlap, so the hub cannot have accepted this voucher too.
            let overlaps = previous < voucher.total && start < total;
            if total == voucher.total || (overlaps && !is_recovered) {
                return Ok(Amount::ZERO);
            }
            // A step begins no lower than where an earlier one ended.
            if price.is_none() && total < voucher.total {
                most = Some(most.unwrap_or(Amount::MAX).min(voucher.total - total));
            }
        }
        if self.judge(submission).await? == Verdict::Displaced {
            return Ok(Amount::ZERO);
        }
        let owed = self.recover(&Submission { price: most, ..*submission }).await?;
        if owed >= price.unwrap_or(Amount(1)) {
            let Voucher { account, total, .. } = voucher;
            self.store()
                .remember_step((attempt, account, total.saturating_sub(owed), total))
                .await?;
        }
        Ok(owed)
    }

    /// The other unanswered attempts that the hub may have accepted in place of this one, or for a
    /// part of its sum. If there are any, [`Self::recover_work`] gives what the payer is owed to
    /// whichever asks first, since nothing can show whose step it was.
    pub async fn rivals(&self, submission: &Submission) -> Result<Vec<AttemptId>, Error> {
        Ok(match self.judge(submission).await? {
            Verdict::Displaced => Vec::new(),
            Verdict::Rivals(rivals) => rivals,
        })
    }

    async fn judge(&self, submission: &Submission) -> Result<Verdict, Error> {
        let (Voucher { account, total, .. }, asked) = (submission.voucher, Span::from(submission));
        // The root is read first, since every step that it holds was written down before that.
        let mut rooted = None;
        loop {
            let steps = self.store().steps_of(account).await?;
            let receipted = steps.iter().filter(|(_, is_recovered)| !is_recovered).map(|it| it.0);
            let below = receipted.clone().map(|(.., to)| to).filter(|&to| to < total).max();
            let above = receipted.filter(|&(.., to)| to >= total).map(|(.., from, _)| from).min();
            let attempts = self.store().attempts_of(account).await?;
            let others = attempts.iter().filter(|it| it.attempt != submission.attempt);
            let is_above = |it: &Span| below.is_none_or(|below| it.can_be_above(below));
            let others = Vec::from_iter(others.map(Span::from).filter(is_above));
            let is_contested = others.iter().any(|other| other.competes_with(&asked));
            match above.or(rooted) {
                Some(reached) if is_contested && reached >= total => {
                    return Ok(overlap::judge(asked, &others, reached));
                }
                None if is_contested => rooted = Some(self.await_total(submission.voucher).await?),
                _ => return Ok(Verdict::Rivals(Vec::new())),
            }
        }
    }

    /// The pair's total in a root that has reached the voucher's, or in a frozen one.
    async fn await_total(&self, Voucher { account, total, .. }: Voucher) -> Result<Amount, Error> {
        loop {
            let read = async {
                let info = self.client().hub(account.hub).await?;
                let (_, leaves) = self.hubs.read_leaves(&info, &[account.index]).await?;
                Ok((leaves[&account.index], info.frozen.is_some()))
            };
            match read.await {
                Ok((leaf, is_frozen)) if is_frozen || leaf >= total => return Ok(leaf),
                Ok(_) => sleep(BLOCK_INTERVAL).await,
                Err(error) => outlast("read a pair's total", Err(error)).await?,
            }
        }
    }
}
