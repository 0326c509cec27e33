//! Holds the whole run against the ledger: its blocks, its roots, and where the money ended up.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{
    Amount, Root,
    ledger::{Block, Effect},
};
use rayon::prelude::*;

use super::{
    Promise, Record, Violations,
    roots::{Books, Moves, reckon},
};
use crate::plan::Payer;

// R10, written out again: a check that borrowed the ledger's constants would pass if they changed.
const BLOCK_MS: u64 = 2_000;
const BLOCK_TRANSACTIONS: usize = 6_000;
const TRANSACTION_BYTES: u64 = 32 << 10;

/// The ledger, once everything is settled.
#[derive(Clone, Default)]
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Chain {
    /// All since genesis.
    pub blocks: Vec<Block>,
    /// By hub, oldest first.
    pub roots: Vec<Vec<Root>>,
    /// By hub.
    pub pools: Vec<Amount>,
    /// What each provider's key has gained since genesis, before the fees of its transactions.
    pub balances: Vec<Amount>,
}

#[derive(Default)]
pub struct Findings {
    pub violations: Violations,
    pub paid: Amount,
    pub leaves_max: u64,
    pub roots_recomputed: u64,
}

impl Findings {
    /// What the answers alone showed.
    pub fn unsettled(records: Vec<Record>) -> Self {
        let mut findings = Self::default();
        records.into_iter().for_each(|record| findings.violations.merge(record.violations));
        findings
    }
}

/// `payers` and `records` are by hub.
pub fn audit(payers: &[Arc<[Payer]>], records: Vec<Record>, chain: &Chain) -> Findings {
    let mut findings = Findings::default();
    check_limits(&chain.blocks, &mut findings.violations);
    let (moves, paid) = read_blocks(chain, &mut findings.violations);
    let hubs = (payers, &moves, &chain.roots, records).into_par_iter();
    let books: Vec<Books> =
        hubs.map(|(payers, moves, roots, record)| reckon(payers, moves, roots, record)).collect();
    let mut earned = vec![Amount::ZERO; chain.balances.len()];
    for (hub, (books, &pool)) in books.into_iter().zip(&chain.pools).enumerate() {
        books.earned.iter().for_each(|&(id, amount)| earned[id.0 as usize] += amount);
        let due: Amount = books.accounts.iter().map(|account| account.available()).sum();
        if pool != due {
            let evidence = format_args!("hub {hub}'s pool holds {pool}; its payers are due {due}");
            findings.violations.add(Promise::ClaimsPayOnce, evidence);
        }
        findings.violations.merge(books.violations);
        findings.leaves_max = findings.leaves_max.max(books.leaves);
        findings.roots_recomputed += books.roots_recomputed;
    }
    for (provider, (earned, &holds)) in (0..).zip(earned.into_iter().zip(&chain.balances)) {
        let paid = paid.get(&provider).copied().unwrap_or_default();
        if paid != earned || holds != earned {
            let evidence =
                format_args!("provider {provider} earned {earned}, was paid {paid}, holds {holds}");
            findings.violations.add(Promise::ClaimsPayOnce, evidence);
        }
    }
    findings.paid = paid.into_values().sum();
    findings
}

fn check_limits(blocks: &[Block], violations: &mut Violations) {
    for Block { header, entries } in blocks {
        if entries.len() > BLOCK_TRANSACTIONS
            || entries.len() != header.transactions as usize
            || header.bytes > entries.len() as u64 * TRANSACTION_BYTES
        {
            let evidence = format_args!("{header:?} has {} entries", entries.len());
            violations.add(Promise::BlocksKeepTheirLimits, evidence);
        }
    }
    for [Block { header: old, .. }, Block { header: new, .. }] in blocks.array_windows() {
        // The clocks are read to the millisecond.
        if new.height.0 != old.height.0 + 1 || new.unix_ms + 1 < old.unix_ms + BLOCK_MS {
            violations.add(Promise::BlocksKeepTheirLimits, format_args!("{new:?} follows {old:?}"));
        }
    }
}

/// What happened at each hub, and what each provider was paid.
fn read_blocks(chain: &Chain, violations: &mut Violations) -> (Vec<Moves>, BTreeMap<u32, Amount>) {
    let mut moves = vec![Moves::default(); chain.roots.len()];
    let mut payouts = BTreeMap::<u32, Amount>::new();
    for Block { header, entries } in &chain.blocks {
        for entry in entries {
            match entry.outcome {
                Ok(Effect::Deposited { account, amount }) => {
                    let deposit = (header.height, account.index, amount);
                    moves[usize::from(account.hub.0)].deposits.push(deposit);
                }
                Ok(Effect::WithdrawalRequested { account, .. }) => {
                    moves[usize::from(account.hub.0)].requests.push((header.height, account.index));
                }
                Ok(Effect::Withdrawn { account, paid }) => {
                    let withdrawn = &mut moves[usize::from(account.hub.0)].withdrawn;
                    *withdrawn.entry(account.index).or_default() += paid;
                }
                Ok(Effect::Claimed { provider, paid, ref bad_rows }) => {
                    *payouts.entry(provider.0).or_default() += paid;
                    if !bad_rows.is_empty() {
                        violations.add(Promise::ClaimsPayOnce, format_args!("{entry:?}"));
                    }
                }
                Ok(_) => {}
                // Nobody in a run sends what ought to fail.
                Err(_) => violations.add(Promise::TheFleetKeepsGoing, format_args!("{entry:?}")),
            }
        }
    }
    (moves, payouts)
}

#[cfg(test)]
mod tests;
