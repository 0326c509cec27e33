//! The store's contents as a value: a snapshot with the log's batches applied to it.

use std::{
    collections::{BTreeMap, hash_map::Entry},
    ops::Range,
};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use meterline_protocol::{
    AccountId, Amount, AttemptId, Epoch, HubId, LedgerId, PublicKey, Receipt, Statement, Voucher,
};
use rusqlite::Connection;

use super::{
    batch::{Attempt, Batch},
    db::{self, Fault, Head, Manifest, Owner, Result, Singleton, Table},
    run::{Payment, Run},
};
use crate::{
    exposure::HubRecord,
    sales::{Day, Sales},
};

/// What a gateway owes its payers, and the payments whose outcome it does not know yet.
#[derive(Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Accounts {
    /// The signer of each account that has paid.
    pub signers: HashMap<AccountId, PublicKey>,
    /// What each signer has paid and not spent, at all hubs together. Zeros are left out.
    pub credit: HashMap<PublicKey, Amount>,
    /// The open attempts, by their ids.
    pub attempts: HashMap<[u8; 8], Attempt>,
    /// The numbers of those attempts that are in doubt.
    pub doubts: HashMap<[u8; 8], u64>,
}

/// A receipt that no root is known to hold yet.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub struct Kept {
    pub voucher: Voucher,
    pub receipt: Receipt,
    /// The record of the log that brought it.
    log_id: u64,
}

#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct State {
    pub accounts: Accounts,
    /// Each pair's highest receipt of each epoch.
    pub receipts: HashMap<(AccountId, Epoch), Kept>,
    /// The sales that have not been moved to segments of their own.
    pub days: BTreeMap<Day, Sales>,
}

/// The state as of one commit, with the records that it was read from.
pub struct Loaded {
    pub state: State,
    pub head: Head,
    pub manifest: Manifest,
}

/// Says which receipts a reader wants. The others are skipped without being rebuilt.
struct Wanted {
    ledger: LedgerId,
    hubs: BTreeMap<HubId, HubRecord>,
}

impl Wanted {
    fn wants(&self, hub: HubId, epoch: Epoch, log_id: u64) -> bool {
        self.hubs.get(&hub).is_some_and(|record| record.needs_receipt(epoch, log_id))
    }
}

/// Reads the snapshot and replays the log. It leaves out the receipts that a root is known to
/// hold, and those of hubs for which `with_receipts` is false.
///
/// The caller holds the mark's lock, so that no compaction deletes records meanwhile.
pub fn load(db: &Connection, with_receipts: impl Fn(HubId) -> bool) -> Result<Loaded> {
    let head = Head::load(db)?;
    let manifest = Manifest::load(db)?;
    let mut wanted = Wanted { ledger: Owner::load(db)?.ledger, hubs: BTreeMap::new() };
    for &hub in head.takings.keys().filter(|&&hub| with_receipts(hub)) {
        wanted.hubs.insert(hub, db::get(db, Table::Hubs, hub.0.into())?);
    }
    let mut state = if manifest.snapshot.is_empty() {
        State::default()
    } else {
        read_segments(db, manifest.snapshot.clone())?
    };
    state.receipts.retain(|(account, epoch), kept| wanted.wants(account.hub, *epoch, kept.log_id));
    for id in manifest.log_start..head.log_end {
        let contradiction =
            || Fault::Damaged(format!("record {id} of the log fits no earlier one"));
        state.apply(db::get(db, Table::Log, id)?, id, &wanted).ok_or_else(contradiction)?;
    }
    Ok(Loaded { state, head, manifest })
}

/// Reads a value that was cut into consecutive segments.
pub fn read_segments<T: BorshDeserialize>(db: &Connection, ids: Range<u64>) -> Result<T> {
    let mut bytes = Vec::new();
    for id in ids {
        bytes.extend(db::get_bytes(db, Table::Segments, id)?);
    }
    db::decode(&bytes)
}

impl State {
    /// Returns `None` if the batch refers to an attempt, a signer or credit that does not exist.
    fn apply(&mut self, batch: Batch, log_id: u64, wanted: &Wanted) -> Option<()> {
        self.accounts.signers.extend(batch.signers);
        for attempt in batch.attempts {
            self.accounts.attempts.insert(attempt.submission.attempt.0, attempt);
        }
        for (attempt, number) in batch.doubts {
            self.accounts.doubts.insert(attempt.0, number);
        }
        for run in &batch.runs {
            self.apply_run(run, batch.day, log_id, wanted)?;
        }
        for attempt in batch.refusals {
            self.accounts.close(attempt)?;
        }
        // A sale may spend what a correction in the same batch gave back.
        let changes = || batch.sales.values().flatten();
        for (account, totals) in changes().filter(|(_, totals)| totals.charged < 0) {
            self.accounts.add_credit(*account, Amount(totals.charged.unsigned_abs()))?;
        }
        for (account, totals) in changes().filter(|(_, totals)| totals.charged > 0) {
            self.accounts.spend_credit(*account, Amount(totals.charged.unsigned_abs()))?;
        }
        for ((day, item), payers) in batch.sales {
            self.days.entry(day).or_default().sell(item, payers);
        }
        Some(())
    }

    fn apply_run(&mut self, run: &Run, day: Day, log_id: u64, wanted: &Wanted) -> Option<()> {
        let mut vouchers = Vec::with_capacity(run.payments.len());
        let mut statements = Vec::with_capacity(run.payments.len());
        for payment in &run.payments {
            let (voucher, previous, attempt) = match *payment {
                Payment::Kept { voucher, previous, attempt } => (voucher, previous, attempt),
                Payment::Credited(attempt) => {
                    let submission = self.accounts.close(attempt)?.submission;
                    let voucher = submission.voucher;
                    let step = submission.price?;
                    self.accounts.add_credit(voucher.account, step)?;
                    self.days.entry(day).or_default().receive(voucher.account.hub, step);
                    (voucher, voucher.total.checked_sub(step)?, attempt)
                }
            };
            vouchers.push(voucher);
            statements.push(Statement {
                ledger: wanted.ledger,
                account: voucher.account,
                provider: voucher.provider,
                previous,
                total: voucher.total,
                epoch: run.epoch,
                attempt,
            });
        }
        if wanted.wants(vouchers.first()?.account.hub, run.epoch, log_id) {
            for (voucher, receipt) in vouchers.into_iter().zip(run.receipts(&statements)?) {
                self.keep(Kept { voucher, receipt, log_id });
            }
        }
        Some(())
    }

    fn keep(&mut self, kept: Kept) {
        match self.receipts.entry((kept.voucher.account, kept.receipt.statement.epoch)) {
            Entry::Occupied(older) if older.get().voucher.total > kept.voucher.total => {}
            entry => drop(entry.insert_entry(kept)),
        }
    }
}

impl Accounts {
    fn close(&mut self, attempt: AttemptId) -> Option<Attempt> {
        self.doubts.remove(&attempt.0);
        self.attempts.remove(&attempt.0)
    }

    fn add_credit(&mut self, account: AccountId, amount: Amount) -> Option<()> {
        let credit = self.credit.entry(*self.signers.get(&account)?).or_default();
        *credit = credit.checked_add(amount)?;
        Some(())
    }

    fn spend_credit(&mut self, account: AccountId, amount: Amount) -> Option<()> {
        let signer = self.signers.get(&account)?;
        let credit = self.credit.get_mut(signer)?;
        *credit = credit.checked_sub(amount)?;
        if *credit == Amount::ZERO {
            self.credit.remove(signer);
        }
        Some(())
    }
}
