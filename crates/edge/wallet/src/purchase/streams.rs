//! When a stream may start. Streams that shared too little money would all be cut short.

use std::time::Duration;

use super::{CallState, Purchase};
use crate::{PaymentError, Units, messages::Report, units};

/// How long a provider's word on the deposit lets streams start, and how long it holds one back.
const AMPLE_FOR: Duration = Duration::from_secs(60);
const SCARCE_FOR: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
pub enum Start {
    Done,
    /// The provider must first be asked about the deposit.
    Ask,
    /// Its spender's own, so no other spender's call need wait behind it.
    LacksOwnBudget,
    LacksBudget,
    LacksDeposit,
}

impl Purchase<'_> {
    /// Sets its first limit, unless it shares money with streams that could not all be finished.
    pub fn start_stream(&mut self) -> Result<Start, PaymentError> {
        let (price, payee) = (units(self.terms.price), self.terms.payee());
        let [wallet, provider] = self.budgets().map(|(_, budget, spent)| budget - spent);
        if self.starves_spender() || self.awaits_spender(price) {
            return Ok(Start::LacksOwnBudget);
        }
        if self.starves(|_| true, wallet) || self.starves(|it| it.terms.payee() == payee, provider)
        {
            return Ok(Start::LacksBudget);
        }
        // A provider keeps enough for its own streams, but cannot see what the wallet does elsewhere.
        let pays_elsewhere =
            || self.streams().any(|it| it.terms.payee() != payee) || self.recent_elsewhere() > 0;
        if self.shared.spending.len() > 1 && self.starves(|_| true, 0) && pays_elsewhere() {
            let (site, now) = (self.site(), self.wallet.environment.now());
            let is_scarce =
                site.most_spent.is_some_and(|most| self.starves(|_| true, most - self.spent()));
            let lifetime = if is_scarce { SCARCE_FOR } else { AMPLE_FOR };
            if site.asked_at.is_none_or(|at| now > at + lifetime) {
                return Ok(Start::Ask);
            } else if is_scarce {
                return Ok(Start::LacksDeposit);
            }
        }
        self.shared.streams.insert(self.number);
        self.is_stream = true;
        self.set_limit(price).map(|()| Start::Done)
    }

    /// What cannot be learnt holds no stream back.
    pub fn hear_deposit(&mut self, report: Option<&Report>) {
        self.site_mut().asked_at = Some(self.wallet.environment.now());
        self.site_mut().most_spent = report.and_then(|report| {
            let unseen = (self.pair().allowed - report.total).max(0) + self.recent_elsewhere();
            Some(self.spent() + report.available? - unseen)
        });
    }

    /// Whether the wallet would have to sign more than `left`, for it and the streams that `share` that.
    fn starves(&self, shares: impl Fn(&CallState) -> bool, left: Units) -> bool {
        let pairs = self.streams().filter(|it| shares(it)).map(|it| it.pair);
        let mut others = Vec::from_iter(pairs.filter(|it| *it != self.pair));
        others.sort_unstable();
        others.dedup();
        let elsewhere: Units = others.iter().map(|it| self.shared.pairs[*it].room).sum();
        let pair = self.pair();
        let unpaid = self.wanted().map_or(pair.room, |wanted| wanted - pair.allowed);
        self.exceeds(shares, left.max(0) - unpaid - elsewhere)
    }

    fn starves_spender(&self) -> bool {
        self.exceeds(|it| it.spender.name == self.spender.name, self.spender_left().max(0))
    }

    /// Whether its limit and theirs can rise by more than `room`, while any of them is being read.
    fn exceeds(&self, shares: impl Fn(&CallState) -> bool, room: Units) -> bool {
        let (sharing, ceiling) = (|| self.streams().filter(|it| shares(it)), self.ceiling());
        let rest: Units = sharing().map(|it| it.most.min(ceiling) - it.limit).sum();
        rest + self.most.min(ceiling) > room && !sharing().all(|it| self.is_unread(it))
    }

    fn streams(&self) -> impl Iterator<Item = &CallState> {
        self.shared.streams.iter().map(|it| &*self.shared.calls[it])
    }

    fn spent(&self) -> Units {
        units(self.shared.books.signed.total)
    }

    fn recent_elsewhere(&self) -> Units {
        let (payee, now) = (self.terms.payee(), self.wallet.environment.now());
        self.shared.spending.iter().filter(|it| *it.0 != payee).map(|it| it.1.recent(now)).sum()
    }
}
