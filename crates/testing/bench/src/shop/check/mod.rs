//! Joins the wallets' and the API's records by call, and those with the store's and the roots' by payer.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use foldhash::HashMap;
use meterline_orders::CallId;
use rayon::prelude::*;
use serde::Serialize;

use super::{
    records::{CallRecord, Records, Standing},
    spec::TOKEN_PRICE,
    wallets::account_of,
};
use crate::time::{MILLISECOND, Micros};

/// A signal takes a moment to stop every thread of a process.
const STOPPING: Micros = 50 * MILLISECOND;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    RanTwice,
    RanUnordered,
    WrongAnswer,
    WrongBill,
    FalseReceipt,
    OutputBeforeReceipt,
    ChargedOtherThanBilled,
    Unbalanced,
    BeyondSigned,
    BeyondDeposit,
    ClaimDiffers,
    BooksDiffer,
    FailedWithoutFault,
}

/// How often each promise was broken, and the first case.
#[derive(Debug, Default, Serialize)]
pub struct Violations(pub BTreeMap<Kind, Cases>);

#[derive(Debug, Serialize)]
pub struct Cases {
    pub count: u64,
    pub first: String,
}

impl Violations {
    pub fn add(&mut self, kind: Kind, case: impl FnOnce() -> String) {
        self.0.entry(kind).or_insert_with(|| Cases { count: 0, first: case() }).count += 1;
    }

    /// Whether all of them may end by themselves, once the calls of a dead gateway are closed and
    /// the payments whose answers were lost are recovered.
    pub fn may_heal(&self) -> bool {
        let heals = |it: &Kind| matches!(it, Kind::Unbalanced | Kind::ChargedOtherThanBilled);
        !self.0.is_empty() && self.0.keys().all(heals)
    }

    /// `paid` is what the ledger has paid the provider, and `troubles` are from its books.
    pub fn check_claim(&mut self, records: &Records, paid: u64, troubles: Vec<String>) {
        let receipted: u64 = records.standings.iter().map(|it| it.receipted).sum();
        if paid != receipted {
            self.add(Kind::ClaimDiffers, || format!("{paid} is paid, and {receipted} receipted"));
        }
        troubles.into_iter().for_each(|it| self.add(Kind::BooksDiffer, || it));
    }
}

pub fn check(records: &Records) -> Violations {
    let mut found = Violations::default();
    let mut runs =
        HashMap::<CallId, u32>::from_iter(records.calls.iter().filter_map(|it| Some((it.id?, 0))));
    for run in &records.runs {
        match run.call.and_then(|id| runs.get_mut(&id)) {
            Some(count) => *count += 1,
            None => found.add(Kind::RanUnordered, || format!("the API had {run:?}")),
        }
    }
    let mut by_payer = vec![Vec::new(); records.standings.len()];
    for call in &records.calls {
        let runs = call.id.map_or(0, |id| runs[&id]);
        check_call(call, runs, &mut found);
        by_payer[call.payer as usize].push((call, runs > 0));
    }
    let false_receipts = records.calls.par_iter().filter(|it| has_false_receipt(it, records));
    for call in false_receipts.collect::<Vec<_>>() {
        found.add(Kind::FalseReceipt, || format!("{call:?}"));
    }
    for ((payer, standing), calls) in (0..).zip(&records.standings).zip(by_payer) {
        check_money(payer, standing, &calls, &mut found);
        check_order_of_events(payer, records, &calls, &mut found);
    }
    found
}

fn check_call(call: &CallRecord, runs: u32, found: &mut Violations) {
    let mut note = |kind, is_broken: bool| {
        is_broken.then(|| found.add(kind, || format!("the API ran this {runs} times: {call:?}")))
    };
    let is_whole = call.failure.is_none();
    note(Kind::RanTwice, runs > 1);
    let is_made_up = call.first_output.is_some() && runs == 0;
    let is_cut = is_whole && call.tokens_got != call.tokens_asked;
    note(Kind::WrongAnswer, call.is_garbled || is_made_up || is_cut);
    let is_billed_right = match call.charged {
        _ if is_whole => call.charged == Some(call.full_price()),
        // A bill comes after all the output that it is for.
        Some(charged) => charged <= TOKEN_PRICE * u64::from(call.tokens_got),
        None => true,
    };
    note(Kind::WrongBill, !is_billed_right || call.failure.as_deref() == Some("false_bill"));
}

fn has_false_receipt(call: &CallRecord, records: &Records) -> bool {
    let Some(receipt) = &call.receipt else { return false };
    let account = account_of(call.payer, records.hub_keys.len());
    receipt.statement.account != account
        || receipt.statement.total.0 > records.standings[call.payer as usize].receipted
        || receipt.verify(&records.hub_keys[usize::from(account.hub.0)]).is_err()
}

/// `calls` are all of the payer's, each with whether it ran.
fn check_money(payer: u32, it: &Standing, calls: &[(&CallRecord, bool)], found: &mut Violations) {
    // A call that had no bill costs nothing unless it ran, and then at most its price.
    let (mut billed, mut in_doubt, mut most_calls, mut signed) = (0, 0, 0, 0);
    for (call, has_run) in calls {
        match call.charged {
            Some(charged) => billed += charged,
            None if *has_run => in_doubt += call.full_price(),
            None => {}
        }
        most_calls += u64::from(*has_run);
        signed = call.vouchers.iter().fold(signed, |most, voucher| voucher.1.max(most));
    }
    let mut note = |kind, is_broken: bool| {
        let seen = format_args!("signed {signed}, had bills for {billed} and none for {in_doubt}");
        is_broken.then(|| found.add(kind, || format!("payer {payer} {seen}: {it:?}")))
    };
    let is_as_billed = (billed..=billed + in_doubt).contains(&it.charged) && it.calls <= most_calls;
    note(Kind::ChargedOtherThanBilled, !is_as_billed);
    let accounted = it.charged + it.credit + it.refunded;
    note(Kind::Unbalanced, it.receipted != accounted || it.receipted != it.total);
    note(Kind::BeyondSigned, it.receipted > signed);
    note(Kind::BeyondDeposit, it.receipted > it.deposited);
}

/// At no time has a payer had more billed output than its hub can have receipted by then. The hub
/// cannot have receipted a voucher before it was sent, nor while none of its replicas ran.
fn check_order_of_events(
    payer: u32,
    records: &Records,
    calls: &[(&CallRecord, bool)],
    found: &mut Violations,
) {
    let hub = account_of(payer, records.hub_keys.len()).hub;
    let earliest_receipt = |sent: Micros| {
        let outages = records.outages.iter().filter(|it| it.0 == hub).map(|it| &it.1);
        outages.filter(|it| sent > it.start + STOPPING).fold(sent, |at, it| at.max(it.end))
    };
    // The time, whether it is output, and the total or the rise of the output's price.
    let mut events = Vec::new();
    for (call, _) in calls {
        events.extend(call.vouchers.iter().map(|it| (earliest_receipt(it.0), false, it.1)));
        let mut before = 0;
        for (at, price) in &call.output {
            let price = call.charged.unwrap_or(0).min(*price);
            events.push((*at, true, price - std::mem::replace(&mut before, price)));
        }
    }
    events.sort_unstable();
    let (mut receipted, mut had) = (0, 0);
    for (at, is_output, amount) in events {
        if !is_output {
            receipted = amount.min(records.standings[payer as usize].receipted).max(receipted);
            continue;
        }
        had += amount;
        if had > receipted {
            return found.add(Kind::OutputBeforeReceipt, || {
                format!(
                    "at {at} us payer {payer} had output for {had}, and receipts for {receipted}"
                )
            });
        }
    }
}
