//! What some commands add to a commit. It is gathered apart from the commit, on any thread.

use std::{collections::BTreeMap, ops::Range};

use bytes::Bytes;
use meterline_orders::{Change, Command, Effects, Item, Reply, Revenue, Table, Verdict};
use meterline_protocol::{AccountId, Amount, HubId, PublicKey, Receipt, Statement};
use tokio::sync::oneshot;

use super::{answers, batch::RowEncoder, run::Payment};
use crate::{
    recovery::PairTakings,
    retention::{answer_expiry_ms, is_answer_owed},
    sales::{Day, Totals},
};

pub struct Request {
    pub signer: PublicKey,
    pub command: Command,
    pub answer: Option<Bytes>,
}

/// Commands have run on room that others took first. The rows must be loaded anew.
#[derive(Debug, PartialEq, Eq)]
pub struct Conflict;

pub struct Caller {
    pub saved: oneshot::Sender<Result<(), Conflict>>,
    pub is_interim: bool,
}

/// Whether a reply only sends its request to the hub or the ledger, and so confirms nothing to a payer.
pub fn is_interim(reply: &Reply) -> bool {
    use Verdict::{AskAnchor, AskDeposit, AskNewest, AskRooted, AskSigner, Fetch, Send};
    reply.received == Amount::ZERO
        && matches!(
            reply.verdict,
            Send(_) | Fetch(_) | AskNewest | AskRooted(_) | AskSigner | AskDeposit | AskAnchor
        )
}

/// The fields that a [`Batch`](super::batch::Batch) has too mean the same.
#[derive(Default)]
pub struct Output {
    pub rows: RowEncoder,
    pub other_takings: Vec<(AccountId, PairTakings)>,
    pub sales: BTreeMap<(Day, Item), Vec<(AccountId, Totals)>>,
    pub receipts: Vec<(Payment, Receipt)>,
    pub revenue: Vec<Revenue>,
    /// For each command that has a hub, its parts of `revenue` and of `receipts`.
    pub at_hubs: Vec<(HubId, Range<usize>, Range<usize>)>,
    /// Each with the time until which it is kept.
    pub answers: Vec<(answers::Key, Bytes, u64)>,
    /// Whether each call that has changed is now owed an answer.
    pub owed: Vec<(answers::Key, bool)>,
    /// Those that have their replies, and wait to hear that they hold.
    pub callers: Vec<Caller>,
    pub replies: Vec<(oneshot::Sender<Reply>, Reply)>,
    pub has_changes: bool,
    /// Whether a payer waits for any of the commands.
    pub is_urgent: bool,
}

impl Output {
    pub fn is_empty(&self) -> bool {
        self.callers.is_empty() && self.replies.is_empty()
    }

    /// Adds a command that has just run on `table`.
    pub fn add(&mut self, table: &Table, request: &Request, effects: Effects) {
        let Effects { changes, receipts, revenue, sales } = effects;
        let (signer, mut revenue) = (request.signer, &revenue[..]);
        self.has_changes = true;
        self.rows.push(signer, &changes);
        for change in &changes {
            if let Change::Call(id, Some(call)) = change {
                self.owed.push(((signer, *id), is_answer_owed(call)));
            }
        }
        if let Some((hub, _)) = request.command.hub() {
            let (paid, kept) = (self.revenue.len(), self.receipts.len());
            self.at_hubs.push((hub, paid..paid + revenue.len(), kept..kept + receipts.len()));
            self.revenue.extend(revenue);
        }
        for (voucher, receipt) in receipts {
            let said = &receipt.statement;
            let payment = Payment::new(voucher, said, is_step_taken(said, &mut revenue));
            self.receipts.push((payment, receipt));
        }
        for &Revenue { account, amount, start, .. } in revenue {
            let pair = table.get(signer).and_then(|rows| rows.pairs.get(&account));
            let newest = pair.map_or(Amount::ZERO, |pair| pair.newest);
            self.other_takings.push((account, PairTakings::between(amount, start, newest)));
        }
        for sale in sales {
            let sold = (sale.account, (&sale).into());
            self.sales.entry((Day::of(sale.unix_ms), sale.item)).or_default().push(sold);
        }
    }

    pub fn add_answer(&mut self, request: &Request, verdict: &Verdict, now_ms: u64) {
        if let (Some(answer), Command::Finish { call, work, .. }) =
            (request.answer.clone(), &request.command)
        {
            let until_ms = answer_expiry_ms(work, verdict, now_ms);
            self.answers.push(((request.signer, *call), answer, until_ms));
        }
    }
}

/// Whether a command's revenue is just the step of this receipt. If so, it is removed.
pub fn is_step_taken(said: &Statement, revenue: &mut &[Revenue]) -> bool {
    let step = said.total.saturating_sub(said.previous);
    matches!(revenue, [only] if only.amount == step) && revenue.split_off_first().is_some()
}
