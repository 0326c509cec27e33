//! Each pair's total only rises, one voucher at a time, and no receipt is ever taken back.
//!
//! A pair's statements must join up into one chain from zero. The only gap allowed is a voucher
//! whose caller was told that its outcome is unknown. One that was refused is never charged.

use std::collections::{BTreeMap, BTreeSet};

use meterline_protocol::{Amount, Epoch, Statement};

use super::{Chains, Verdict, require};
use crate::record::{Closing, Exchange, Record};

#[derive(Default)]
pub struct Chain<'a> {
    pub exchanges: Vec<&'a Exchange>,
    pub statements: BTreeMap<Amount, Statement>,
}

pub fn build<'a>(record: &'a Record, closing: &Closing) -> Result<Chains<'a>, String> {
    let mut chains = Chains::new();
    for exchange in &record.exchanges {
        chains.entry(exchange.pair()).or_default().exchanges.push(exchange);
    }
    let returned = record.exchanges.iter().filter_map(Exchange::statement);
    let returned = returned.chain(record.readings.iter().copied());
    for statement in returned.chain(closing.newest.values().copied()) {
        let chain = chains.entry((statement.account, statement.provider)).or_default();
        let first = *chain.statements.entry(statement.total).or_insert(statement);
        require!(first == statement, "lost receipt: {first:?} was later told as {statement:?}");
    }
    chains.values().try_for_each(Chain::check)?;
    Ok(chains)
}

/// The hub ends up with each pair's highest receipted total.
pub fn check_ends(chains: &Chains<'_>, closing: &Closing) -> Verdict {
    for (pair, chain) in chains {
        let (highest, held) = (chain.statements.values().next_back(), closing.newest.get(pair));
        require!(
            highest == held,
            "lost receipt: {highest:?} was returned, but the hub has {held:?}"
        );
    }
    Ok(())
}

impl Chain<'_> {
    pub fn highest(&self) -> Amount {
        self.statements.keys().next_back().copied().unwrap_or_default()
    }

    /// Whether the pair's total can ever have been this.
    pub fn passes(&self, total: Amount) -> bool {
        let next = self.statements.range(total..).next();
        total == Amount::ZERO
            || next.is_some_and(|(&at, next)| {
                at == total || (total <= next.previous && self.may_have_slipped_in(total))
            })
    }

    /// What the total can have been when `epoch` was sealed: one value, unless a gap is just there.
    pub fn totals_at(&self, epoch: Epoch) -> BTreeSet<Amount> {
        let sealed = self.statements.values().rfind(|statement| statement.epoch <= epoch);
        let later = self.statements.values().find(|statement| statement.epoch > epoch);
        let least = sealed.map_or(Amount::ZERO, |statement| statement.total);
        let gap = least..=later.map_or(least, |statement| statement.previous);
        let sent = self.exchanges.iter().map(|exchange| exchange.total());
        sent.filter(|total| gap.contains(total) && self.passes(*total)).chain([least]).collect()
    }

    pub fn with_total(&self, total: Amount) -> impl Iterator<Item = &Exchange> {
        let genuine = self.exchanges.iter().copied().filter(|exchange| !exchange.forged);
        genuine.filter(move |exchange| exchange.total() == total)
    }

    fn may_have_slipped_in(&self, total: Amount) -> bool {
        self.with_total(total)
            .any(|exchange| exchange.statement().is_none() && !exchange.was_refused())
    }

    fn check(&self) -> Verdict {
        let mut before: Option<&Statement> = None;
        for statement in self.statements.values() {
            let Statement { previous, total, epoch, .. } = *statement;
            let reached = before.map_or(Amount::ZERO, |before| before.total);
            require!(previous < total, "total fell: {statement:?}");
            require!(previous >= reached, "lost receipt: {statement:?} forgets {before:?}");
            require!(
                previous == reached || self.may_have_slipped_in(previous),
                "refused and charged: {statement:?} builds on a total that was refused or never sent"
            );
            require!(
                before.is_none_or(|before| before.epoch <= epoch),
                "wrong epoch: {statement:?} comes after {before:?}"
            );
            let earners = || self.with_total(total).filter(|exchange| earned(exchange, statement));
            require!(
                earners().next().is_some(),
                "false receipt: no genuine submission at that price stands behind {statement:?}"
            );
            require!(!earners().all(Exchange::was_refused), "refused and charged: {statement:?}");
            before = Some(statement);
        }
        Ok(())
    }
}

/// Whether this exchange can be the one that raised the total.
fn earned(exchange: &Exchange, statement: &Statement) -> bool {
    exchange.submission.attempt == statement.attempt
        && exchange
            .submission
            .price
            .is_none_or(|price| price == statement.total - statement.previous)
}
