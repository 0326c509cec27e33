//! Judges each answer as it arrives.
//!
//! The rules look at what a voucher says, never at why it was sent: the replay of a voucher
//! that was refused may rightly be accepted. They rely on a pair's answers arriving in the
//! order that they were decided, except that a retry may bring an old statement late.

use std::{
    cmp::Ordering,
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use meterline_protocol::{AccountIndex, Amount, Epoch, ProviderId, Refusal, Statement, Submission};

use super::{Promise, Violations};
use crate::{plan::Payer, time::Micros};

/// Changes are kept in pieces, since doubling one long list would stall the load.
const PIECE: usize = 4096;

/// All that is remembered of a pair: half a cache line.
#[derive(Clone, Copy, Debug)]
#[repr(align(32))]
pub struct Pair {
    pub account: AccountIndex,
    pub provider: ProviderId,
    /// The highest total that its payer has signed.
    pub signed: Amount,
    /// Of its newest statement: the total, the epoch, and a digest of the rest.
    total: Amount,
    epoch: Epoch,
    digest: u32,
}

impl Pair {
    pub fn new(account: AccountIndex, provider: ProviderId, signed: Amount) -> Self {
        Self { account, provider, signed, total: Amount::ZERO, epoch: Epoch(0), digest: 0 }
    }

    /// Its highest receipted total.
    pub fn total(&self) -> Amount {
        self.total
    }

    fn key(&self) -> Key {
        (self.account, self.provider)
    }
}

type Key = (AccountIndex, ProviderId);

/// A submission, and how it went out.
#[derive(Clone, Copy, Debug)]
pub struct Sent<'a> {
    pub submission: &'a Submission,
    pub forged: bool,
    /// Whether the client said that the refusal leaves the outcome unknown.
    pub is_inconclusive: bool,
    /// Whether the client library told its provider to serve, if it went through a provider's call.
    pub is_paid: Option<bool>,
    /// The pair's receipted total when it was sent, if it may have reached the hub ahead of its
    /// predecessor. The library holds such a voucher, and may pass on its refusal after later
    /// receipts, so only this total is sure to be older than the refusal.
    pub receipted_before: Option<Amount>,
    /// It was at the hub at no time outside these.
    pub planned: Micros,
    pub answered: Micros,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// This submission raised its pair's total.
    New,
    /// It was refused as over the limit, and as far as can be told here, rightly. That refusal may
    /// have been lost with a connection.
    Unfunded,
    /// It bought nothing.
    Nothing,
}

/// A pair's total at some time in an epoch. The highest for an epoch is what its root must hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Change {
    pub provider: ProviderId,
    pub epoch: Epoch,
    pub account: AccountIndex,
    pub total: Amount,
}

/// What only the whole run can judge, for one hub.
#[derive(Default)]
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Record {
    pub violations: Violations,
    pub(super) changes: Vec<Vec<Change>>,
    /// Epochs in which some pair may have risen without its statement ever being seen.
    pub(super) unsure: BTreeSet<Epoch>,
    /// The least that each payer was told it had left, and whether its top-up was surely in.
    pub(super) least_left: Vec<(AccountIndex, Amount, bool)>,
}

impl Record {
    pub fn merge(&mut self, other: Self) {
        self.violations.merge(other.violations);
        self.changes.extend(other.changes);
        self.unsure.extend(other.unsure);
        self.least_left.extend(other.least_left);
    }

    pub(super) fn push(&mut self, change: Change) {
        match self.changes.last_mut() {
            Some(piece) if piece.len() < PIECE => piece.push(change),
            _ => self.changes.push(vec![change]),
        }
    }
}

/// A stretch of a pair's chain whose statements have not been seen.
struct Gap {
    totals: Range<Amount>,
    epochs: Range<Epoch>,
}

/// A refusal said that a payer had only `left`, so what it sends later must fit into that.
struct Allowance {
    left: Amount,
    refused: Range<Micros>,
}

/// For some of one hub's pairs.
pub struct Checker {
    payers: Arc<[Payer]>,
    /// By stream: its top-ups reach the hub at no time outside these.
    top_ups: Vec<Range<Micros>>,
    record: Record,
    gaps: BTreeMap<Key, Vec<Gap>>,
    /// Vouchers that were superseded when they were sent again, so that their outcome is unknown.
    unknown: BTreeSet<(Key, Amount)>,
    allowances: HashMap<AccountIndex, Allowance>,
    least_left: HashMap<(AccountIndex, bool), Amount>,
}

/// The promise, and what is wrong with the answer.
type Wrong = (Promise, &'static str);

impl Checker {
    pub fn new(payers: Arc<[Payer]>, top_ups: Vec<Range<Micros>>) -> Self {
        let (record, gaps, unknown, allowances, least_left) = Default::default();
        Self { payers, top_ups, record, gaps, unknown, allowances, least_left }
    }

    pub fn set_top_ups(&mut self, top_ups: &[Range<Micros>]) {
        self.top_ups.clone_from_slice(top_ups);
    }

    /// `answer` has had its signature checked.
    pub fn judge(
        &mut self,
        pair: &mut Pair,
        sent: Sent<'_>,
        answer: Result<Statement, Refusal>,
    ) -> Verdict {
        let (total, epoch) = (pair.total, pair.epoch);
        let judged = match answer {
            Err(Refusal::BadSignature) if sent.forged => Ok(Verdict::Nothing),
            _ if sent.forged => Err((Promise::ForgeriesAreRefused, "it is forged")),
            Ok(statement) if statement.attempt == sent.submission.attempt => {
                let risen = self.rise(pair, sent, &statement);
                risen.and_then(|()| paid_its_price(sent, &statement)).map(|()| Verdict::New)
            }
            Ok(_) if sent.is_paid == Some(true) => {
                Err((Promise::ReplaysBuyNothing, "another attempt's receipt counts as payment"))
            }
            Ok(statement) => original(pair, &statement).map(|()| Verdict::Nothing),
            Err(refusal) => self.refusal(pair, sent, refusal),
        };
        judged.unwrap_or_else(|(promise, wrong)| {
            let Submission { voucher, attempt, .. } = sent.submission;
            let evidence = format_args!(
                "{wrong}: {} to provider {} stood at {total} in epoch {epoch}; the voucher for {} \
                 (attempt {attempt}) got {answer:?} at {} us",
                voucher.account, voucher.provider, voucher.total, sent.answered
            );
            self.record.violations.add(promise, evidence);
            Verdict::Nothing
        })
    }

    /// Takes a pair's last word. Call it for each, before [`Self::finish`].
    pub fn close(&mut self, pair: &Pair) {
        if pair.total > Amount::ZERO {
            let Pair { provider, epoch, account, total, .. } = *pair;
            self.record.push(Change { provider, epoch, account, total });
        }
    }

    /// A gap is lawful only if it ends at a voucher whose receipt may have been lost.
    pub fn finish(mut self) -> Record {
        for (key @ (account, provider), gaps) in self.gaps {
            for Gap { totals, epochs } in gaps {
                self.record.unsure.extend((epochs.start.0..epochs.end.0).map(Epoch));
                if !self.unknown.contains(&(key, totals.end)) {
                    let evidence = format_args!(
                        "account {account} to provider {provider} went from {} to {} with no receipt",
                        totals.start, totals.end
                    );
                    self.record.violations.add(Promise::TotalsOnlyRise, evidence);
                }
            }
        }
        let least_left = self.least_left.into_iter();
        self.record.least_left = least_left.map(|((at, full), left)| (at, left, full)).collect();
        self.record
    }

    fn rise(&mut self, pair: &mut Pair, sent: Sent<'_>, new: &Statement) -> Result<(), Wrong> {
        if new.previous >= new.total {
            return Err((Promise::TotalsOnlyRise, "the statement does not rise"));
        }
        if new.total <= pair.total {
            self.fill_gap(pair, new)?;
            return self.spend(sent, new);
        }
        // Even a wrong statement becomes the pair's newest, so that one bug is reported once.
        let old = *pair;
        (pair.total, pair.epoch, pair.digest) = (new.total, new.epoch, digest(new));
        if new.epoch != old.epoch {
            self.close(&old);
        }
        if new.previous < old.total {
            return Err((Promise::TotalsOnlyRise, "the chain forks, so a receipt was lost"));
        }
        if new.epoch < old.epoch.max(Epoch(1)) {
            return Err((Promise::EpochsOnlyRise, "the epoch fell"));
        }
        if new.previous > old.total {
            let gap = Gap { totals: old.total..new.previous, epochs: old.epoch..new.epoch };
            self.gaps.entry(pair.key()).or_default().push(gap);
        }
        self.spend(sent, new)
    }

    fn fill_gap(&mut self, pair: &Pair, late: &Statement) -> Result<(), Wrong> {
        const AGAIN: Wrong = (Promise::ReplaysBuyNothing, "a total that was paid is paid again");
        let gaps = self.gaps.get_mut(&pair.key()).ok_or(AGAIN)?;
        let holds = |gap: &Gap| gap.totals.start <= late.previous && late.total <= gap.totals.end;
        let Gap { totals, epochs } = gaps.swap_remove(gaps.iter().position(holds).ok_or(AGAIN)?);
        let below = Gap { totals: totals.start..late.previous, epochs: epochs.start..late.epoch };
        let above = Gap { totals: late.total..totals.end, epochs: late.epoch..epochs.end };
        gaps.extend([below, above].into_iter().filter(|gap| !gap.totals.is_empty()));
        self.close(&Pair { total: late.total, epoch: late.epoch, ..*pair });
        if !(epochs.start..=epochs.end).contains(&late.epoch) {
            return Err((Promise::EpochsOnlyRise, "the epoch is not between its neighbours'"));
        }
        Ok(())
    }

    fn spend(&mut self, sent: Sent<'_>, statement: &Statement) -> Result<(), Wrong> {
        let account = statement.account.index;
        let Some(Allowance { left, refused }) = self.allowances.get_mut(&account) else {
            return Ok(());
        };
        let top_up = &self.top_ups[self.payers[account.0 as usize].stream];
        if top_up.start <= sent.answered && refused.start <= top_up.end {
            self.allowances.remove(&account);
        } else if sent.planned > refused.end {
            let wrong = "it is more than an earlier refusal said was left";
            let rest = left.checked_sub(statement.total - statement.previous);
            *left = rest.ok_or((Promise::RefusalsAreJustified, wrong))?;
        }
        Ok(())
    }

    fn refusal(&mut self, pair: &Pair, sent: Sent<'_>, why: Refusal) -> Result<Verdict, Wrong> {
        let asked = sent.submission.voucher.total;
        let price = sent.submission.price;
        let receipted = sent.receipted_before.unwrap_or(pair.total);
        // How the step from the hub's `total` compares with the price, if there is such a step.
        let step = |total: Amount| {
            let is_possible = total < asked && total <= pair.signed;
            price.filter(|_| is_possible).map(|price| (asked - total).cmp(&price))
        };
        match why {
            Refusal::Superseded { total }
            | Refusal::Early { total }
            | Refusal::Underpaid { total }
                if total < receipted =>
            {
                Err((Promise::TotalsOnlyRise, "the hub's total is below a receipt"))
            }
            Refusal::Underpaid { total } if step(total) == Some(Ordering::Less) => {
                Ok(Verdict::Nothing)
            }
            Refusal::Early { total } if step(total) == Some(Ordering::Greater) => {
                Ok(Verdict::Nothing)
            }
            Refusal::Superseded { total } if (asked..=pair.signed).contains(&total) => {
                // If it was accepted after all, its pair's chain has a gap that nothing explains.
                if self.hides_an_over_limit(pair, sent) {
                    return Ok(Verdict::Unfunded);
                }
                if sent.is_inconclusive {
                    self.unknown.insert((pair.key(), asked));
                }
                Ok(Verdict::Nothing)
            }
            Refusal::OverLimit { .. } if price.is_some_and(|price| asked < receipted + price) => {
                Err((Promise::RefusalsAreJustified, "it is not a step of its price"))
            }
            Refusal::OverLimit { available }
                if price.unwrap_or(asked.saturating_sub(pair.total)) <= available =>
            {
                Err((Promise::RefusalsAreJustified, "it fits into what is left"))
            }
            Refusal::OverLimit { available } => self.over_limit(pair, sent, available),
            _ => Err((Promise::RefusalsAreJustified, "the reason is not true")),
        }
    }

    /// Whether a superseded voucher may have lost a refusal as over the limit. A top-up must then
    /// have come while it waited, so that a later voucher of its pair could be accepted.
    fn hides_an_over_limit(&self, pair: &Pair, sent: Sent<'_>) -> bool {
        let payer = &self.payers[pair.account.0 as usize];
        let top_up = &self.top_ups[payer.stream];
        let was_short = payer.deposit < payer.needs && payer.top_up > Amount::ZERO;
        let met_the_top_up = sent.planned <= top_up.end && top_up.start <= sent.answered;
        sent.is_inconclusive && sent.submission.price.is_none() && was_short && met_the_top_up
    }

    fn over_limit(&mut self, pair: &Pair, sent: Sent<'_>, left: Amount) -> Result<Verdict, Wrong> {
        let payer = &self.payers[pair.account.0 as usize];
        let top_up = &self.top_ups[payer.stream];
        let topped_up = sent.planned > top_up.end;
        let deposited = payer.deposit + if topped_up { payer.top_up } else { Amount::ZERO };
        if deposited >= payer.needs && payer.withdraws_at.is_none_or(|at| sent.answered < at) {
            return Err((Promise::RefusalsAreJustified, "its deposit covers all it ever signs"));
        }
        let least = self.least_left.entry((pair.account, topped_up)).or_insert(left);
        *least = left.min(*least);
        let stands =
            |old: &Allowance| old.left <= left && (old.refused.start > top_up.end) == topped_up;
        if !self.allowances.get(&pair.account).is_some_and(stands) {
            let refused = sent.planned..sent.answered;
            self.allowances.insert(pair.account, Allowance { left, refused });
        }
        Ok(Verdict::Unfunded)
    }
}

/// The statement of this very attempt, which is known to rise.
fn paid_its_price(sent: Sent<'_>, statement: &Statement) -> Result<(), Wrong> {
    let rise = statement.total - statement.previous;
    if sent.submission.price.is_some_and(|price| price != rise) {
        return Err((Promise::StepsMatchPrices, "the total rose by another amount than the price"));
    }
    if sent.is_paid == Some(false) {
        return Err((Promise::StepsMatchPrices, "the payer was charged, and the call was refused"));
    }
    Ok(())
}

/// Another attempt's statement. If it is news, that attempt's own answer will add it to the chain.
fn original(pair: &Pair, statement: &Statement) -> Result<(), Wrong> {
    let is_original = match statement.total.cmp(&pair.total) {
        Ordering::Less => statement.epoch <= pair.epoch,
        Ordering::Equal => (statement.epoch, digest(statement)) == (pair.epoch, pair.digest),
        Ordering::Greater => statement.previous >= pair.total,
    };
    is_original
        .then_some(())
        .ok_or((Promise::ReplaysBuyNothing, "it is not the original statement"))
}

fn digest(statement: &Statement) -> u32 {
    let mixed = statement.previous.0 ^ u64::from_le_bytes(statement.attempt.0).rotate_left(32);
    (mixed.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32
}

#[cfg(test)]
mod tests;
