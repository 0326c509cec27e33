//! The store's contents as a value: a snapshot with the log's batches applied to it.

use std::{
    cmp::max_by_key,
    collections::{BTreeMap, hash_map::Entry},
    ops::Range,
};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use meterline_orders::Rows;
use meterline_protocol::{
    AccountId, Amount, Epoch, HubId, LedgerId, PublicKey, Receipt, Statement, Voucher,
};
use rusqlite::Connection;

use super::{
    batch::Batch,
    db::{self, Fault, Head, Manifest, Owner, Result, Singleton, Table},
    run::{Payment, Run},
};
use crate::{
    exposure::{HubRecord, sum},
    recovery::PairTakings,
    sales::{Day, Sales},
};

/// What a gateway owes its payers, their calls, and the payments whose outcome it does not know yet.
#[derive(Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Accounts {
    pub signers: HashMap<PublicKey, Rows>,
}

/// A receipt that may be needed as evidence.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub struct Kept {
    pub voucher: Voucher,
    pub receipt: Receipt,
    /// The record of the log that brought it.
    pub log_id: u64,
}

impl Kept {
    /// Keeps each pair's highest receipt of each epoch. It stays open for as long as a lower one would.
    pub fn add_to(mut self, receipts: &mut HashMap<(AccountId, Epoch), Self>) {
        let key = (self.voucher.account, self.receipt.statement.epoch);
        if let Some(other) = receipts.remove(&key) {
            let log_id = self.log_id.max(other.log_id);
            self = Self { log_id, ..max_by_key(self, other, |it| it.voucher.total) };
        }
        receipts.insert(key, self);
    }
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
    parts: Parts,
}

/// What a reader needs besides the open receipts, the takings and the sales.
#[derive(Clone, Copy)]
struct Parts {
    covered: bool,
    rows: bool,
}

impl Wanted {
    fn as_open(&self, hub: HubId, epoch: Epoch, log_id: u64) -> bool {
        self.hubs.get(&hub).is_some_and(|record| record.needs_receipt(epoch, log_id))
    }

    fn as_covered(&self, hub: HubId, epoch: Epoch, log_id: u64) -> bool {
        self.parts.covered && self.hubs.get(&hub).is_some_and(|it| it.is_covered(epoch, log_id))
    }
}

/// Reads the snapshot and replays the log. It leaves out the receipts that a root is known to
/// hold, and those of hubs for which `with_receipts` is false.
///
/// The caller holds the mark's lock, so that no compaction deletes records meanwhile.
pub fn load(db: &Connection, with_receipts: impl Fn(HubId) -> bool) -> Result<Loaded> {
    read(db, with_receipts, Parts { covered: false, rows: true }, HashMap::default())
}

/// As [`load`], with [`Loaded::covered`] too.
pub fn load_with_covered(db: &Connection, with_receipts: impl Fn(HubId) -> bool) -> Result<Loaded> {
    read(db, with_receipts, Parts { covered: true, rows: true }, HashMap::default())
}

/// As [`load`] or [`load_with_covered`], with no [`State::accounts`], which are most of the work.
pub fn load_without_rows(db: &Connection, hub: Option<HubId>, covered: bool) -> Result<Loaded> {
    read(db, |it| Some(it) == hub, Parts { covered, rows: false }, HashMap::default())
}

/// Loads no receipts, and [`State::pairs`] leaves out the log's above their account's ceiling.
pub fn load_up_to(db: &Connection, ceilings: HashMap<AccountId, Amount>) -> Result<Loaded> {
    read(db, |_| false, Parts { covered: false, rows: true }, ceilings)
}

fn read(
    db: &Connection,
    with_receipts: impl Fn(HubId) -> bool,
    parts: Parts,
    ceilings: HashMap<AccountId, Amount>,
) -> Result<Loaded> {
    let head = Head::load(db)?;
    let manifest = Manifest::load(db)?;
    let mut wanted = Wanted { ledger: Owner::load(db)?.ledger, hubs: BTreeMap::new(), parts };
    for &hub in head.takings.keys().filter(|&&hub| with_receipts(hub)) {
        wanted.hubs.insert(hub, db::get(db, Table::Hubs, hub.0.into())?);
    }
    let mut state = if manifest.snapshot.is_empty() {
        State::default()
    } else {
        read_segments(db, manifest.snapshot.clone())?
    };
    let mut saved = Vec::<Kept>::new();
    if parts.covered && !manifest.covered.is_empty() {
        saved = read_segments(db, manifest.covered.clone())?;
    }
    let open = std::mem::take(&mut state.receipts).into_values();
    let (covered, logged) = Default::default();
    let mut replay = Replay { state, covered, logged, wanted, ceilings };
    saved.into_iter().chain(open).for_each(|kept| replay.keep(kept));
    for id in manifest.log_start..head.log_end {
        replay.apply(db::get(db, Table::Log, id)?, id)?;
    }
    let Replay { mut state, covered, logged, .. } = replay;
    state.accounts.signers.retain(|_, rows| parts.rows && !rows.is_empty());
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
}

impl Replay {
    fn apply(&mut self, batch: Batch, log_id: u64) -> Result<()> {
        let State { accounts, pairs, days, .. } = &mut self.state;
        if let Some(now_ms) = batch.restored_ms {
            accounts.signers.values_mut().for_each(|rows| rows.restore(now_ms));
        }
        for part in batch.rows.iter().filter(|_| self.wanted.parts.rows) {
            part.for_each(|signer, changes| {
                let rows = accounts.signers.entry(signer).or_default();
                changes.into_iter().for_each(|change| rows.apply(change));
            })?;
        }
        // No ceiling applies to these, since they may lie on either side of it.
        for (account, takings) in batch.other_takings {
            pairs.entry(account).or_default().add(takings);
        }
        for (hub, amount) in batch.received {
            days.entry(batch.day).or_default().receive(hub, amount);
        }
        for ((day, item), payers) in batch.sales {
            days.entry(day).or_default().sell(item, payers);
        }
        batch.runs.iter().try_for_each(|run| self.apply_run(run, log_id)).ok_or_else(|| {
            Fault::Damaged(format!(
                "record {log_id} of the log has receipts that do not fit their proof"
            ))
        })
    }

    /// Returns `None` if its receipts cannot be rebuilt.
    fn apply_run(&mut self, run: &Run, log_id: u64) -> Option<()> {
        let mut vouchers = Vec::with_capacity(run.payments.len());
        let mut statements = Vec::with_capacity(run.payments.len());
        let mut steps = Amount::ZERO;
        for &Payment { voucher, previous, attempt, is_step_taken } in &run.payments {
            let step = voucher.total.saturating_sub(previous);
            let taken = if is_step_taken { step } else { Amount::ZERO };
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

    fn note_receipt(&mut self, voucher: &Voucher, taken: Amount) {
        if self.ceilings.get(&voucher.account).is_none_or(|&ceiling| voucher.total <= ceiling) {
            let receipt = PairTakings::of_step(taken, voucher.total);
            self.state.pairs.entry(voucher.account).or_default().add(receipt);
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
}

pub fn keep_higher<K>(entry: Entry<K, Kept>, kept: Kept) {
    match entry {
        Entry::Occupied(older) if older.get().voucher.total > kept.voucher.total => {}
        entry => drop(entry.insert_entry(kept)),
    }
}

impl Accounts {
    /// The most that the undecided payments at a hub can bring.
    pub(crate) fn undecided(&self, hub: HubId) -> Amount {
        let mut amounts = Vec::new();
        for rows in self.signers.values() {
            for account in rows.undecided().filter(|account| account.hub == hub) {
                let pair = &rows.pairs[&account];
                let highest = rows.attempts_of(account).last().map(|(key, _)| key.total);
                amounts.extend(highest.map(|total| total.saturating_sub(pair.newest)));
                amounts
                    .extend(pair.gaps.iter().map(|gap| gap.to - gap.from).chain([pair.over_cap]));
            }
        }
        sum(amounts)
    }
}
