//! The owner's limits: the wallet's budgets, each spender's, and the ceiling on a call.

use super::Purchase;
use crate::{Entry, PaymentError, Units, amount, units, wallet::Holds};

impl Purchase<'_> {
    /// Whether the ceiling would still allow the most that the call can cost, if this much were wasted.
    pub fn can_spare(&self, wasted: Units) -> bool {
        self.used_elsewhere + self.extra + self.most + wasted <= self.ceiling()
    }

    /// The highest limit that a stream can reach. Any other call is free if its money runs out.
    pub fn reserve(&self) -> Units {
        if self.is_stream { self.most.min(self.ceiling()) } else { 0 }
    }

    /// Whether the spender's budget has room for this limit.
    pub fn spender_allows(&self, limit: Units) -> bool {
        limit - self.highest_limit <= self.spender_left().max(0)
    }

    /// Whether the spender's budget lacks room for this limit, and its running calls may yet make it.
    pub fn awaits_spender(&self, limit: Units) -> bool {
        let holds = self.shared.holds.get(&self.spender.name).copied().unwrap_or_default();
        let others = holds.all - self.highest_limit;
        !self.has_ended
            && !self.spender_allows(limit)
            && limit - self.highest_limit <= self.spender_left() + others
            && others > holds.waiting - self.waiting_hold
    }

    pub fn note_awaiting_spender(&mut self, waits: bool) {
        let hold = if waits { self.highest_limit } else { 0 };
        let rise = hold - std::mem::replace(&mut self.waiting_hold, hold);
        if rise != 0 {
            self.holds().waiting += rise;
        }
    }

    /// Whether the pair's total may rise by this much.
    pub(super) fn check_budgets(&self, rise: Units) -> Result<(), PaymentError> {
        if rise > 0 && self.shared.books.is_outdated {
            let message = "the wallet's books are an old copy, so what is left is unknown";
            return Err(PaymentError::new("budget_spent", message));
        }
        for (name, budget, spent) in self.budgets() {
            if rise > 0 && spent + rise > budget {
                let mut error = budget_spent(rise, name, budget, spent);
                let others = spent - units(self.shared.books.signed.total);
                if name == "total budget" && others > 0 {
                    error.message += &format!(", {others} of it by other wallets with this key");
                }
                return Err(error);
            }
        }
        if self.pair().allowed + rise > u64::MAX.into() {
            let message = "the price would take the pair's total past 64 bits";
            return Err(PaymentError::new("unsupported_terms", message));
        }
        Ok(())
    }

    pub(super) fn check_ceiling(&self, limit: Units) -> Result<(), PaymentError> {
        let (all, ceiling) = (self.used_elsewhere + self.extra + limit, self.ceiling());
        if all <= ceiling {
            return Ok(());
        }
        let message =
            format!("this call would take {all}, and the ceiling on one call is {ceiling}");
        Err(PaymentError::new("over_ceiling", message).with_excess(all - ceiling))
    }

    /// Counts the limit against the spender's budget.
    pub(super) fn hold(&mut self, limit: Units) -> Result<(), PaymentError> {
        let (rise, spender) = (limit - self.highest_limit, self.spender.name.clone());
        if !self.spender_allows(limit) {
            let (name, budget, spent) = self.spender_budget();
            return Err(budget_spent(rise, &format!("{name} of {spender}"), budget, spent));
        }
        if rise > 0 {
            self.highest_limit = limit;
            self.holds().all += rise;
            self.record(Entry::Held {
                call: self.number,
                spender,
                day: self.day,
                amount: amount(rise),
            });
        }
        Ok(())
    }

    /// Gives the spender back what an ended call was not charged.
    pub(super) fn release(&mut self, charge: Units, is_known: bool) {
        let (limit, spender) = (self.highest_limit, self.spender.name.clone());
        self.note_awaiting_spender(false);
        self.holds().all -= limit;
        let released = amount(limit - charge);
        let (call, is_free_answer) =
            (self.number, charge == 0 && self.has_succeeded && !self.is_free);
        let sent = self
            .shared
            .books
            .sent
            .0
            .get(&call)
            .filter(|it| is_free_answer && it.fingerprint.is_some());
        // The books forget a call that cost nothing, so that a failure is made again.
        let kept =
            sent.map(|it| crate::SentCall { held: amount(0), has_ended: true, ..it.clone() });
        self.record(Entry::Ended { call, spender, day: self.day, released, is_known });
        if let Some(sent) = kept {
            self.record(Entry::Sent { call, sent: sent.into() });
        }
    }

    pub(super) fn ceiling(&self) -> Units {
        units(self.wallet.options.per_call)
    }

    /// The name, the size and the used part of the wallet's budget, and of that for this provider.
    pub(super) fn budgets(&self) -> [(&'static str, Units, Units); 2] {
        let (options, books) = (&self.wallet.options, &self.shared.books);
        [
            options.budget.tightest(self.shared.spent(options), books.signed.on(self.today())),
            ("budget for this provider", units(options.per_provider), self.spent_here()),
        ]
    }

    fn spender_budget(&self) -> (&'static str, Units, Units) {
        let used = self.shared.books.spenders.get(&self.spender.name);
        let (in_all, today) = used.map(|it| (it.total, it.on(self.day))).unwrap_or_default();
        self.spender.budget.tightest(in_all, today)
    }

    pub(super) fn spender_left(&self) -> Units {
        let (_, budget, spent) = self.spender_budget();
        budget - spent
    }

    pub(super) fn holds(&mut self) -> &mut Holds {
        let name = self.spender.name.clone();
        self.shared.holds.entry(name).or_default()
    }
}

fn budget_spent(rise: Units, name: &str, budget: Units, spent: Units) -> PaymentError {
    let message =
        format!("paying {rise} more would pass the {name}, with {spent} of {budget} spent");
    PaymentError::new("budget_spent", message).with_excess(rise.min(spent + rise - budget))
}
