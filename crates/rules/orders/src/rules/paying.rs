//! How vouchers become a balance.
//!
//! A store credits only what its own attempts have paid, so two stores never sell one payment twice.
//! Each total is credited at most once, because it must be above the pair's newest or in a gap.

use meterline_protocol::{AccountId, Amount, Epoch, Receipt, Voucher};

use super::Transaction;
use crate::{
    Attempt, AttemptKey, Command, Finding, Gap, MAX_ATTEMPTS_PER_HUB, Order, Pair, Revenue, Rows,
    Verdict,
};

/// The most attempts that one account may have open, while its hub is less than half full.
const MAX_ATTEMPTS_PER_ACCOUNT: usize = 2048;
/// Places beyond that half for the payments of calls that are under way.
const SPARE_PER_HUB: usize = 256;
/// The rest is kept for each account's first few. So it takes over 2,000 accounts to fill a
/// hub, and each of them costs a fee on the ledger.
const RESERVED_PER_ACCOUNT: usize = 8;

impl Rows {
    /// Room under the cap that is enough for a command: with any more it would do just the same.
    pub fn ample_room(&self, command: &Command) -> Amount {
        let (account, offered, findings) = match command {
            Command::Take(it) => (it.order.voucher.account, it.order.voucher.total, &it.findings),
            Command::Learn { account, findings, .. } => (*account, Amount::ZERO, findings),
            _ => return Amount::ZERO,
        };
        let proven = findings.iter().filter_map(|finding| match finding {
            Finding::Receipt(proof) => Some(proof.1.statement.total),
            Finding::Rooted(rooted) => Some(rooted.proof.1.statement.total),
            // It decides all of the pair's attempts at once, and is too rare to reckon.
            Finding::Frozen(_) | Finding::BareTakings(_) => Some(Amount::MAX),
            _ => None,
        });
        let highest = proven.fold(offered, Amount::max);
        let Some(pair) = self.pairs.get(&account) else { return highest };
        let uncredited = pair.gaps.iter().map(|gap| gap.to - gap.from).chain([pair.over_cap]);
        uncredited.fold(highest.saturating_sub(pair.newest), Amount::saturating_add)
    }
}

impl Transaction<'_> {
    /// Returns [`Verdict::Send`], or why the voucher must wait. It must be above the pair's total.
    pub(super) fn open_attempt(
        &mut self,
        order: &Order,
        id: [u8; 8],
        is_under_way: bool,
    ) -> Verdict {
        let Voucher { account, total, signature, .. } = order.voucher;
        let key = AttemptKey { account, total, id };
        let same_total = self.rows.attempts_within(account, total - Amount(1), total);
        if let Some(open) =
            same_total.map(|it| it.0).find(|it| it.random_part() == key.random_part())
        {
            return Verdict::Send(open);
        }
        let (room, pair) = (self.room(), self.pair(account));
        if total - pair.newest > room {
            return Verdict::AtCap { room };
        }
        let (open, at_hub) = (self.rows.attempts_of(account).count(), self.context.hub_attempts);
        let has_place = match open < RESERVED_PER_ACCOUNT {
            true => at_hub < MAX_ATTEMPTS_PER_HUB,
            // Work has been done for such a call, so new calls must not keep its payment out.
            false if is_under_way => {
                open < 2 * MAX_ATTEMPTS_PER_ACCOUNT
                    && at_hub < MAX_ATTEMPTS_PER_HUB / 2 + SPARE_PER_HUB
            }
            false => open < MAX_ATTEMPTS_PER_ACCOUNT && at_hub < MAX_ATTEMPTS_PER_HUB / 2,
        };
        if !has_place {
            return Verdict::TooManyAttempts;
        }
        let (opened_ms, call) = (self.context.now_ms, Some(order.call));
        let attempt = Attempt { signature, opened_ms, low: Amount::ZERO, call };
        let key = key.with_figure(self.figure_at(account, &pair, total), self.figure_key);
        self.set_attempt(key, Some(attempt));
        Verdict::Send(key)
    }

    /// Returns what must be found first, if it meets a receipt that the store has missed.
    pub(super) fn learn(&mut self, account: AccountId, findings: &[Finding]) -> Option<Verdict> {
        let tells_total = |it: &Finding| {
            matches!(
                it,
                Finding::Receipt(_)
                    | Finding::NoReceipt
                    | Finding::Secured(_)
                    | Finding::BareTakings(_)
                    | Finding::Rooted(_)
            )
        };
        if !self.rows.pairs.contains_key(&account) && !findings.iter().any(tells_total) {
            return None;
        }
        let (mut pair, mut behind) = (self.pair(account), None);
        let (waiting, epoch) = (std::mem::take(&mut pair.over_cap), pair.epoch);
        let start = pair.newest.saturating_sub(waiting);
        self.credit(account, &mut pair, start, waiting, epoch);
        for finding in findings {
            match *finding {
                Finding::Secured(total) if self.rows.attempts_of(account).next().is_none() => {
                    (pair.newest, pair.is_final) = (pair.newest.max(total), true);
                }
                _ if pair.is_final => {}
                Finding::Receipt(ref proof) if self.missed_figure(&pair, proof).is_some() => {
                    behind = Some(Verdict::AskRooted(proof.clone()));
                }
                Finding::Rooted(ref rooted) => match self.missed_figure(&pair, &rooted.proof) {
                    Some(figure) if !rooted.is_booked => {
                        self.catch_up_with(&mut pair, rooted, figure)
                    }
                    _ => self.note_receipt(&mut pair, &rooted.proof.0, &rooted.proof.1),
                },
                Finding::Asked if behind.is_none() => pair.run = self.context.run,
                Finding::Receipt(ref proof) => self.note_receipt(&mut pair, &proof.0, &proof.1),
                Finding::NoReceipt
                | Finding::Asked
                | Finding::HighestTotal(_)
                | Finding::UnknownAccounts
                | Finding::Unanchored
                | Finding::Secured(_) => {}
                Finding::Refused(key) => self.set_attempt(key, None),
                Finding::Forgotten(key) => self.presume_paid(&mut pair, key),
                Finding::Frozen(rooted) => self.make_final(account, &mut pair, rooted),
                Finding::BareTakings(ref found) => self.convert(account, &mut pair, found),
            }
        }
        // What lies above a gap's highest attempt was paid to someone else.
        pair.gaps.retain_mut(|gap| {
            let highest = self.rows.attempts_within(account, gap.from, gap.to).next_back();
            highest.inspect(|(key, _)| gap.to = key.total).is_some()
        });
        pair.gaps.shrink_to_fit();
        self.set_pair(account, pair);
        behind
    }

    fn note_receipt(&mut self, pair: &mut Pair, voucher: &Voucher, receipt: &Receipt) {
        let (account, said) = (voucher.account, &receipt.statement);
        // A receipt that pays for none of our attempts would only be presented at its payer's cost.
        if self.rows.attempts_within(account, Amount::ZERO, said.total).next().is_some() {
            self.effects.receipts.push((*voucher, receipt.clone()));
        }
        let key = AttemptKey { account, total: said.total, id: said.attempt.0 };
        let is_ours = self.rows.attempts.contains_key(&key);
        pair.epoch = pair.epoch.max(said.epoch);
        pair.raise(said.total, voucher.signature);
        if self.rows.attempts.contains_key(&key) {
            self.note_paid(pair, key);
        }
        let unseen = self.explain(account, pair, said.previous.min(said.total), said.total);
        if is_ours {
            self.set_attempt(key, None);
            self.credit(account, pair, said.previous, unseen, said.epoch);
        }
    }

    /// Nobody can say whose attempt raised the total, so the payer is favoured. That is exact while
    /// the provider has one store, and is the only rule that a second store can fool.
    fn presume_paid(&mut self, pair: &mut Pair, key: AttemptKey) {
        let Some(attempt) = self.rows.attempts.get(&key).filter(|_| key.total <= pair.newest)
        else {
            return;
        };
        let gap = pair.gaps.iter().find(|gap| gap.from < key.total && key.total <= gap.to);
        let from = gap.map_or(key.total, |gap| gap.from.max(attempt.low));
        let unseen = self.explain(key.account, pair, from, key.total);
        self.set_attempt(key, None);
        self.credit(key.account, pair, from, unseen, pair.epoch);
    }

    /// The ledger pays the pair's total in the last root, or our highest receipt once it is presented.
    fn make_final(&mut self, account: AccountId, pair: &mut Pair, rooted: Amount) {
        for (key, attempt) in Vec::from_iter(self.rows.attempts_of(account)) {
            if key.total <= rooted {
                pair.raise(key.total, attempt.signature);
            }
            self.presume_paid(pair, key);
            self.set_attempt(key, None);
        }
        pair.is_final = true;
    }

    /// Closes the gaps and the attempts within `(from, to]`, and returns how much of it was in gaps.
    pub(super) fn explain(
        &mut self,
        account: AccountId,
        pair: &mut Pair,
        from: Amount,
        to: Amount,
    ) -> Amount {
        let lowest = |rows: &Rows| rows.attempts_within(account, from, to).next();
        while let Some((key, _)) = lowest(self.rows) {
            self.set_attempt(key, None);
        }
        let mut unseen = Amount::ZERO;
        for gap in std::mem::take(&mut pair.gaps) {
            unseen += gap.to.min(to).saturating_sub(gap.from.max(from));
            let rest = [Gap { to: gap.to.min(from), ..gap }, Gap { from: gap.from.max(to), ..gap }];
            pair.gaps.extend(rest.into_iter().filter(|gap| gap.from < gap.to));
        }
        unseen
    }

    /// Adds to the balance as much as fits under the cap. The rest waits for a root.
    pub(super) fn credit(
        &mut self,
        account: AccountId,
        pair: &mut Pair,
        start: Amount,
        paid: Amount,
        epoch: Epoch,
    ) {
        let amount = paid.min(self.room());
        pair.over_cap += paid - amount;
        if amount > Amount::ZERO {
            self.rows.balance.unspent += amount;
            let epoch = epoch.max(self.allowance.rooted);
            self.effects.revenue.push(Revenue { account, epoch, amount, start });
        }
    }

    fn room(&self) -> Amount {
        self.allowance.limit.saturating_sub(self.context.taken).saturating_sub(self.received())
    }
}
