//! What the wallet offers for a place in a block. This module does no I/O.

use std::time::Duration;

use meterline_protocol::ledger::{Action, Body};
use meterline_settlement::{Book, Operation};

/// A transaction that has a deadline offers the most with its fourth blockhash.
const RISES: u32 = 3;

#[derive(Clone, Copy)]
pub struct Bids {
    pub usual: u64,
    pub most: u64,
}

impl Bids {
    /// The bid of a transaction that has a deadline, and has been bidding for `waited`. It rises
    /// by the same factor after each `step`.
    pub fn rising(self, waited: Duration, step: Duration) -> u64 {
        let rises = (waited.div_duration_f64(step) as u32).min(RISES);
        let (low, high) = (self.usual.max(1) as f64, self.most.max(self.usual) as f64);
        (low * (high / low).powf(f64::from(rises) / f64::from(RISES))).round() as u64
    }
}

/// Whether the transaction has a deadline, and would achieve something. Anyone can send an exit that
/// fails or repeats another, and must not make the wallet bid for that.
pub fn is_urgent(book: &Book, body: &Body) -> bool {
    let (hub, pairs) = match &body.action {
        Action::PostRoot { root, .. } => (root.hub, Vec::new()),
        Action::Freeze { hub } => (*hub, Vec::new()),
        Action::ProveFraud(fraud) => (fraud.receipt.statement.account.hub, Vec::new()),
        Action::Present { hub, provider, rows, .. }
        | Action::Reserve { hub, provider, rows, .. } => (
            *hub,
            Vec::from_iter(rows.iter().map(|row| (row.receipt.statement.account, *provider))),
        ),
        _ => return false,
    };
    let progress = |book: &Book| {
        let totals = pairs.iter().map(|&(account, provider)| {
            (book.presented(account, provider), book.reserved(provider, account).next())
        });
        (book.hub(hub), Vec::from_iter(totals))
    };
    let mut after = book.clone();
    after.execute(body.sender, &Operation::of(body.ledger, body.action.clone())).is_ok()
        && progress(&after) != progress(book)
}
