//! Recovery for a caller that gives no credit, to whom it matters which of a pair's steps is owed.

use std::fmt;

use meterline_protocol::{
    AccountId, Amount, AttemptId, Hash, Submission, Voucher, encode, ledger::BLOCK_INTERVAL,
};
use tokio::time::sleep;

use super::{
    overlap::{self, Span, Verdict},
    pair_record::Group,
};
use crate::{Error, Keeper, outage::outlast};

/// An attempt that went unanswered is remembered for this long, which outlasts a freeze and its window.
pub const UNANSWERED_DAYS: u32 = 90;

/// What several attempts of one pair have paid together. Only their hub knew which of them it accepted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Undivided {
    /// It is the same whichever of the attempts is asked about, and however often.
    pub id: AttemptId,
    pub account: AccountId,
    pub sum: Amount,
    pub attempts: Vec<AttemptId>,
}

impl fmt::Display for Undivided {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { id, account, sum, attempts } = self;
        let attempts = Vec::from_iter(attempts.iter().map(AttemptId::to_string)).join(", ");
        write!(
            f,
            "account {account} is owed {sum} in all for the attempts {attempts}, whose answers were \
             lost. It is not known which of them the hub accepted. Give that sum once, as work or as \
             credit, under the id {id}"
        )
    }
}

impl Keeper {
    /// Writes down an attempt that the caller is about to send by itself, so that
    /// [`Self::recover_work`] knows of it if its answer is lost. [`Self::submit_new`] and
    /// [`Self::submit`] do this for theirs.
    pub async fn note_attempt(&self, submission: &Submission) -> Result<(), Error> {
        self.objection(submission).await?;
        self.note_in_turn(*submission, true).await.map(drop)
    }

    /// Notes are written side by side, and their vouchers go on in the order in which they came.
    /// Returns false for the retry of what an earlier store may have sent, which gets no note.
    pub(crate) async fn note_in_turn(
        &self,
        submission: Submission,
        is_new: bool,
    ) -> Result<bool, Error> {
        let AccountId { hub, index } = submission.voucher.account;
        let turn = self.hubs.recovery.noting.turn((hub, index.0 as u8), false);
        let note = async {
            if !is_new && self.is_below_floor(submission.voucher).await? == Some(true) {
                return Ok(false);
            }
            self.store().remember_attempt(submission, 0).await.map(|()| true)
        };
        tokio::join!(biased; turn, note).1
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
    ///
    /// Where that cannot be known, it fails with [`Error::Undivided`] or [`Error::EarlierStore`].
    pub async fn recover_work(&self, submission: &Submission) -> Result<Amount, Error> {
        if let Some(step) = self.taken_by(submission).await? {
            return Ok(step);
        }
        self.hubs.become_named().await?;
        let is_earlier = self.is_below_floor(submission.voucher).await?;
        let recoveries = self.store().recoveries(submission.voucher.account.hub).await?;
        let is_given = recoveries.given.contains_key(&submission.attempt.0);
        if !is_given && is_earlier != Some(false) {
            if !self.has_noted(submission).await? {
                return Err(Error::EarlierStore);
            }
            // It was first sent when the pair had reached its total already.
            if is_earlier == Some(true) {
                return Ok(Amount::ZERO);
            }
        }
        let owed = self.find_owed(submission, is_given).await?;
        if owed == Amount::ZERO && is_earlier.is_some() {
            self.store().forget_attempt(*submission).await?;
        }
        Ok(owed)
    }

    /// Whether the pair had reached the voucher when a later count first met it. `None` means that
    /// this count has not met it.
    async fn is_below_floor(&self, voucher: Voucher) -> Result<Option<bool>, Error> {
        let Voucher { account, total, .. } = voucher;
        let Some(count) = self.hubs.later_count(account.hub).await? else { return Ok(Some(false)) };
        let record = self.store().pair_record(account).await?;
        Ok(record.floor_in(count).map(|floor| total <= floor && record.group_at(total).is_none()))
    }

    async fn find_owed(&self, submission: &Submission, is_given: bool) -> Result<Amount, Error> {
        let Submission { voucher, attempt, price } = *submission;
        let Voucher { account, total, .. } = voucher;
        let mut most = price;
        if !is_given {
            let Some(below) = self.lowest_start(submission).await? else { return Ok(Amount::ZERO) };
            if let Some(group) = self.store().pair_record(account).await?.group_at(total) {
                return self.recover_group(voucher, group.clone()).await;
            }
            match self.judge(submission).await? {
                Verdict::Displaced => return Ok(Amount::ZERO),
                Verdict::Accepted(step) => most = Some(step),
                Verdict::Alone => most = price.or(Some(total - below)),
                Verdict::Shared(new) => {
                    let group =
                        self.store().update_pair(account, move |it| it.join(total, new.clone()));
                    return self.recover_group(voucher, group.await?).await;
                }
            }
        }
        let owed = self.recover(&Submission { price: most, ..*submission }).await?;
        if owed >= price.unwrap_or(Amount(1)) {
            // The attempt must not outlast its step, or it would pass for unanswered again.
            self.store().remember_attempt(*submission, 0).await?;
            self.store()
                .remember_step((attempt, account, total.saturating_sub(owed), total))
                .await?;
        }
        Ok(owed)
    }

    /// The other unanswered attempts that the hub may have accepted in place of this one, or for a
    /// part of its sum. If there are any, what they paid is [`Undivided`].
    pub async fn rivals(&self, submission: &Submission) -> Result<Vec<AttemptId>, Error> {
        let Voucher { account, total, .. } = submission.voucher;
        let mut attempts = match self.store().pair_record(account).await?.group_at(total) {
            Some(group) => group.attempts.clone(),
            None => match self.judge(submission).await? {
                Verdict::Displaced | Verdict::Accepted(_) | Verdict::Alone => Vec::new(),
                Verdict::Shared(group) => group.attempts,
            },
        };
        attempts.retain(|&it| it != submission.attempt);
        Ok(attempts)
    }

    /// Recovers a group's whole range as one step, under an id of its own.
    async fn recover_group(&self, voucher: Voucher, group: Group) -> Result<Amount, Error> {
        let (Group { from, to, attempts }, account) = (group, voucher.account);
        let name = Hash::of(&[&encode(&("undivided", account, to, &attempts))]);
        let id = AttemptId(*name.0.first_chunk().expect("a hash is longer than an id"));
        let voucher = Voucher { total: to, ..voucher };
        match self.recover(&Submission { voucher, attempt: id, price: Some(to - from) }).await? {
            Amount::ZERO => Ok(Amount::ZERO),
            sum => Err(Error::Undivided(Undivided { id, account, sum, attempts }.into())),
        }
    }

    /// Where the last step below the voucher ended, or `None` if another attempt has taken its place.
    async fn lowest_start(&self, submission: &Submission) -> Result<Option<Amount>, Error> {
        let Submission { voucher, price, .. } = *submission;
        let start = voucher.total.saturating_sub(price.unwrap_or(Amount(1)));
        let mut below = Amount::ZERO;
        for ((.., previous, total), is_recovered) in self.store().steps_of(voucher.account).await? {
            // A pair's receipts do not overlap, so the hub cannot have accepted this voucher too.
            let overlaps = previous < voucher.total && start < total;
            if total == voucher.total || (overlaps && !is_recovered) {
                return Ok(None);
            }
            if total < voucher.total {
                below = below.max(total);
            }
        }
        Ok(Some(below))
    }

    async fn judge(&self, submission: &Submission) -> Result<Verdict, Error> {
        let Voucher { account, total, .. } = submission.voucher;
        let verdict = self.judge_beside(submission, None).await?;
        let Verdict::Shared(group) = &verdict else { return Ok(verdict) };
        // A hub that still answers knows the pair's newest step, which may be one of these.
        let newest = self.hubs.lookup.receipted(account).await.flatten().map(|it| it.1.statement);
        match newest.filter(|it| group.attempts.contains(&it.attempt)) {
            None => Ok(verdict),
            Some(it) if it.attempt == submission.attempt => {
                Ok(Verdict::Accepted(total.saturating_sub(it.previous)))
            }
            Some(it) if it.previous < total => Ok(Verdict::Displaced),
            Some(it) => self.judge_beside(submission, Some((it.previous, it.total))).await,
        }
    }

    /// `proven` are the totals before and after a step that the store does not have.
    async fn judge_beside(
        &self,
        submission: &Submission,
        proven: Option<(Amount, Amount)>,
    ) -> Result<Verdict, Error> {
        let (Voucher { account, total, .. }, asked) = (submission.voucher, Span::from(submission));
        // The root is read first, since every step that it holds was written down before that.
        let mut rooted = None;
        loop {
            let steps = self.store().steps_of(account).await?;
            let mut known = Vec::from_iter(steps.iter().map(|&((.., from, to), _)| (from, to)));
            known.extend(self.store().pair_record(account).await?.closed().chain(proven));
            let below = known.iter().map(|it| it.1).filter(|&to| to < total).max();
            let above = known.iter().filter(|it| it.1 >= total).map(|it| it.0).min();
            let below = below.unwrap_or_default();
            let mut others = self.store().attempts_of(account).await?;
            let has_step = |id| steps.iter().any(|(step, _)| step.0 == id);
            others.retain(|it| it.attempt != submission.attempt && !has_step(it.attempt));
            let others = others.iter().map(Span::from).filter(|it| it.can_be_above(below));
            let others = Vec::from_iter(others);
            let is_contested = others.iter().any(|other| other.competes_with(&asked));
            match above.or(rooted) {
                Some(reached) if is_contested && reached >= total => {
                    return Ok(overlap::judge(asked, &others, below, reached));
                }
                None if is_contested => rooted = Some(self.await_total(submission.voucher).await?),
                _ => return Ok(Verdict::Alone),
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
