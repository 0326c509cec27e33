//! The store's contents as a value: a snapshot with the log's batches applied to it.

use std::{
    collections::{BTreeMap, hash_map::Entry},
    ops::Range,
};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use meterline_protocol::{
    AccountId, Amount, AttemptId, Epoch, HubId, LedgerId, PublicKey, Receipt, Statement,
    Submission, Voucher,
};
use rusqlite::Connection;

use super::{
    batch::{Attempt, Batch},
    db::{self, Fault, Head, Manifest, Owner, Result, Singleton, Table},
    keyed::KeyedSales,
    run::{Payment, Run},
};
use crate::{
    exposure::{HubRecord, sum},
    recovery::PairTakings,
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
    pub keyed_sales: KeyedSales,
}

/// A receipt that may be needed as evidence.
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
    /// What has been taken from each account on receipts.
    pub pairs: HashMap<AccountId, PairTakings>,
    /// The sales that have not been moved to segments of their own.
    pub days: BTreeMap<Day, Sales>,
}

/// The state as of one commit, with the records that it was read from.
pub struct Loaded {
    pub state: State,
    /// Each pair's highest [covered](HubRecord::is_covered) receipt, if they were asked for.
    pub covered: HashMap<AccountId, Kept>,
    /// The steps that the log has taken since the snapshot, by the epochs on their receipts.
    pub logged: BTreeMap<(HubId, Epoch), Amount>,
    pub head: Head,
    pub manifest: Manifest,
}

/// Says which receipts a reader wants. The others are skipped without being rebuilt.
struct Wanted {
    ledger: LedgerId,
    hubs: BTreeMap<HubId, HubRecord>,
    with_covered: bool,
}

impl Wanted {
    fn as_open(&self, hub: HubId, epoch: Epoch, log_id: u64) -> bool {
        self.hubs.get(&hub).is_some_and(|record| record.needs_receipt(epoch, log_id))
    }

    fn as_covered(&self, hub: HubId, epoch: Epoch, log_id: u64) -> bool {
        self.with_covered && self.hubs.get(&hub).is_some_and(|it| it.is_covered(epoch, log_id))
    }
}

/// Reads the snapshot and replays the log. It leaves out the receipts that a root is known to
/// hold, and those of hubs for which `with_receipts` is false.
///
/// The caller holds the mark's lock, so that no compaction deletes records meanwhile.
pub fn load(db: &Connection, with_receipts: impl Fn(HubId) -> bool) -> Result<Loaded> {
    read(db, with_receipts, false, HashMap::default())
}

/// As [`load`], with [`Loaded::covered`] too.
pub fn load_with_covered(db: &Connection, with_receipts: impl Fn(HubId) -> bool) -> Result<Loaded> {
    read(db, with_receipts, true, HashMap::default())
}

/// Loads no receipts, and [`State::pairs`] leaves out the log's above their account's ceiling.
pub fn load_up_to(db: &Connection, ceilings: HashMap<AccountId, Amount>) -> Result<Loaded> {
    read(db, |_| false, false, ceilings)
}

fn read(
    db: &Connection,
    with_receipts: impl Fn(HubId) -> bool,
    with_covered: bool,
    ceilings: HashMap<AccountId, Amount>,
) -> Result<Loaded> {
    let head = Head::load(db)?;
    let manifest = Manifest::load(db)?;
    let mut wanted =
        Wanted { ledger: Owner::load(db)?.ledger, hubs: BTreeMap::new(), with_covered };
    for &hub in head.takings.keys().filter(|&&hub| with_receipts(hub)) {
        wanted.hubs.insert(hub, db::get(db, Table::Hubs, hub.0.into())?);
    }
    let mut state = if manifest.snapshot.is_empty() {
        State::default()
    } else {
        read_segments(db, manifest.snapshot.clone())?
    };
    let mut saved = Vec::<Kept>::new();
    if with_covered && !manifest.covered.is_empty() {
        saved = read_segments(db, manifest.covered.clone())?;
    }
    let open = std::mem::take(&mut state.receipts).into_values();
    let (covered, logged, changes) = Default::default();
    let mut replay = Replay { state, covered, logged, wanted, ceilings, changes };
    saved.into_iter().chain(open).for_each(|kept| replay.keep(kept));
    for id in manifest.log_start..head.log_end {
        let contradiction =
            || Fault::Damaged(format!("record {id} of the log fits no earlier one"));
        replay.apply(db::get(db, Table::Log, id)?, id).ok_or_else(contradiction)?;
    }
    let overspent = || Fault::Damaged("the log spends credit that it never gave".into());
    let covered = std::mem::take(&mut replay.covered);
    let logged = std::mem::take(&mut replay.logged);
    let state = replay.finish().ok_or_else(overspent)?;
    Ok(Loaded { state, covered, logged, head, manifest })
}

/// Reads a value that was cut into consecutive segments.
pub fn read_segments<T: BorshDeserialize>(db: &Connection, ids: Range<u64>) -> Result<T> {
    let mut bytes = Vec::new();
    for id in ids {
        bytes.extend(db::get_bytes(db, Table::Segments, id)?);
    }
    db::decode(&bytes)
}

/// A state to which the log is being applied.
struct Replay {
    state: State,
    covered: HashMap<AccountId, Kept>,
    logged: BTreeMap<(HubId, Epoch), Amount>,
    wanted: Wanted,
    ceilings: HashMap<AccountId, Amount>,
    /// Changes are added up by account, and applied to the state at the end. That saves several
    /// lookups in large tables for each payment.
    changes: HashMap<AccountId, AccountChange>,
}

#[derive(Default)]
struct AccountChange {
    credit: i64,
    takings: PairTakings,
}

impl Replay {
    /// Returns `None` if the batch refers to an attempt that is not open.
    fn apply(&mut self, batch: Batch, log_id: u64) -> Option<()> {
        let accounts = &mut self.state.accounts;
        accounts.signers.extend(batch.signers);
        for attempt in batch.attempts {
            accounts.attempts.insert(attempt.submission.attempt.0, attempt);
        }
        for (key, sale) in batch.keyed_sales {
            accounts.keyed_sales.set(key, sale);
        }
        for run in &batch.runs {
            self.apply_run(run, batch.day, log_id)?;
        }
        for (attempt, amount) in batch.recoveries {
            let account = self.state.accounts.close(attempt)?.submission.voucher.account;
            self.credit(account, amount, batch.day);
        }
        for attempt in batch.refusals {
            self.state.accounts.close(attempt)?;
        }
        for ((day, item), payers) in batch.sales {
            for (account, totals) in &payers {
                self.changes.entry(*account).or_default().credit -= totals.charged;
            }
            self.state.days.entry(day).or_default().sell(item, payers);
        }
        Some(())
    }

    fn apply_run(&mut self, run: &Run, day: Day, log_id: u64) -> Option<()> {
        let mut vouchers = Vec::with_capacity(run.payments.len());
        let mut statements = Vec::with_capacity(run.payments.len());
        let mut steps = Amount::ZERO;
        for payment in &run.payments {
            let (voucher, previous, attempt, taken) = match *payment {
                Payment::Kept { voucher, previous, attempt, is_step_taken } => {
                    let step = voucher.total.saturating_sub(previous);
                    (voucher, previous, attempt, if is_step_taken { step } else { Amount::ZERO })
                }
                Payment::Credited(attempt) => {
                    let Submission { voucher, price, .. } =
                        self.state.accounts.close(attempt)?.submission;
                    let step = price?;
                    self.credit(voucher.account, step, day);
                    (voucher, voucher.total.checked_sub(step)?, attempt, step)
                }
            };
            self.note_receipt(&voucher, taken);
            steps = steps.saturating_add(taken);
            vouchers.push(voucher);
            statements.push(Statement {
                ledger: self.wanted.ledger,
                account: voucher.account,
                provider: voucher.provider,
                previous,
                total: voucher.total,
                epoch: run.epoch,
                attempt,
            });
        }
        let (hub, wanted) = (vouchers.first()?.account.hub, &self.wanted);
        let logged = self.logged.entry((hub, run.epoch)).or_default();
        *logged = logged.saturating_add(steps);
        if wanted.as_open(hub, run.epoch, log_id) || wanted.as_covered(hub, run.epoch, log_id) {
            for (voucher, receipt) in vouchers.into_iter().zip(run.receipts(&statements)?) {
                self.keep(Kept { voucher, receipt, log_id });
            }
        }
        Some(())
    }

    fn credit(&mut self, account: AccountId, amount: Amount, day: Day) {
        self.changes.entry(account).or_default().credit += amount.0 as i64;
        self.state.days.entry(day).or_default().receive(account.hub, amount);
    }

    fn note_receipt(&mut self, voucher: &Voucher, taken: Amount) {
        if self.ceilings.get(&voucher.account).is_none_or(|&ceiling| voucher.total <= ceiling) {
            let receipt = PairTakings::of_step(taken, voucher.total);
            self.changes.entry(voucher.account).or_default().takings.add(receipt);
        }
    }

    fn keep(&mut self, kept: Kept) {
        let (account, epoch) = (kept.voucher.account, kept.receipt.statement.epoch);
        if self.wanted.as_open(account.hub, epoch, kept.log_id) {
            keep_higher(self.state.receipts.entry((account, epoch)), kept);
        } else if self.wanted.as_covered(account.hub, epoch, kept.log_id) {
            keep_higher(self.covered.entry(account), kept);
        }
    }

    /// Returns `None` if an account has no signer, or a signer's credit would be negative.
    fn finish(mut self) -> Option<State> {
        let accounts = &mut self.state.accounts;
        let mut by_signer = HashMap::<PublicKey, i64>::default();
        for (account, change) in self.changes {
            self.state.pairs.entry(account).or_default().add(change.takings);
            if change.credit != 0 {
                *by_signer.entry(*accounts.signers.get(&account)?).or_default() += change.credit;
            }
        }
        for (signer, change) in by_signer {
            let before = accounts.credit.remove(&signer).unwrap_or_default();
            let after = before.0.checked_add_signed(change)?;
            if after > 0 {
                accounts.credit.insert(signer, Amount(after));
            }
        }
        Some(self.state)
    }
}

fn keep_higher<K>(entry: Entry<K, Kept>, kept: Kept) {
    match entry {
        Entry::Occupied(older) if older.get().voucher.total > kept.voucher.total => {}
        entry => drop(entry.insert_entry(kept)),
    }
}

impl Accounts {
    /// What the open attempts at a hub come to.
    pub(crate) fn undecided(&self, hub: HubId) -> Amount {
        let open = self.attempts.values().map(|attempt| attempt.submission);
        sum(open.filter(|it| it.voucher.account.hub == hub).filter_map(|it| it.price))
    }

    fn close(&mut self, attempt: AttemptId) -> Option<Attempt> {
        self.attempts.remove(&attempt.0)
    }
}
