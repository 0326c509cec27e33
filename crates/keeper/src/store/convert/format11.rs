//! Converts a store of format 11. The log keeps its records and their ids, so the store's position stays.
//!
//! The signers' rows are replayed into the snapshot, and all else is copied. To change another record,
//! rewrite it in [`upgrade`].

use std::{collections::BTreeMap, path::Path};

use borsh::BorshDeserialize;
use foldhash::HashMap;
use meterline_orders::{Rows, earlier};
use meterline_protocol::{AccountId, Amount, Epoch, HubId, PublicKey};
use rusqlite::Connection;

use super::format10;
use crate::{
    recovery::PairTakings,
    sales::{Day, Item, Sales, Totals},
    store::{
        batch::{self, RowChanges},
        compact,
        db::{self, Head, Manifest, Owner, Result, Singleton, Table},
        mark::{self, Mark},
        run::Run,
        state::{self, Accounts, Kept},
    },
};

pub const FORMAT: u32 = 11;

#[derive(Default, BorshDeserialize)]
struct State {
    signers: HashMap<PublicKey, earlier::Rows>,
    receipts: HashMap<(AccountId, Epoch), Kept>,
    pairs: HashMap<AccountId, PairTakings>,
    days: BTreeMap<Day, Sales>,
}

#[derive(BorshDeserialize)]
struct Batch {
    day: Day,
    received: BTreeMap<HubId, Amount>,
    restored_ms: Option<u64>,
    rows: Vec<RowChanges>,
    runs: Vec<Run>,
    other_takings: Vec<(AccountId, PairTakings)>,
    sales: BTreeMap<(Day, Item), Vec<(AccountId, Totals)>>,
}

/// It is one transaction, which commits only if the present reader can read the result.
pub fn upgrade(db: &mut Connection, file: &Path, mark: &Mark) -> Result<()> {
    format10::check_stopped(file, FORMAT)?;
    let synced = mark.read()?;
    db::check_pages(db)?;
    let transaction = db::begin(db)?;
    let db = &*transaction;
    let (mut head, mut manifest) = (Head::load(db)?, Manifest::load(db)?);
    mark::check(synced, head.commits)?;

    let State { signers, receipts, pairs, days } = match manifest.snapshot.is_empty() {
        true => State::default(),
        false => state::read_segments(db, manifest.snapshot.clone())?,
    };
    let mut signers = signers.into_iter().map(|(key, rows)| (key, rows.into())).collect();
    for id in manifest.log_start..head.log_end {
        let batch = take_rows(db::get(db, Table::Log, id)?, &mut signers)?;
        db::put(db, Table::Log, id, &batch)?;
    }
    signers.retain(|_, rows| !rows.is_empty());
    for Rows { balance, calls, .. } in signers.values_mut() {
        calls.values().for_each(|call| balance.count_converted(call));
    }
    let state = state::State { accounts: Accounts { signers }, receipts, pairs, days };
    db.execute("DELETE FROM segments WHERE id >= ?", [manifest.snapshot.start.cast_signed()])?;
    (manifest.snapshot, manifest.snapshot_bytes) =
        compact::write_segments(&compact::at_once(db), manifest.snapshot.start, &state)?;
    drop(state);
    manifest.save(db)?;
    Owner { format: db::FORMAT, ..Owner::load(db)? }.save(db)?;

    db::verify(db)?;
    state::load(db, |_| false)?;
    db::finish(transaction, &mut head)
}

/// Applies a batch's changes of rows, and returns the rest of it.
fn take_rows(old: Batch, signers: &mut HashMap<PublicKey, Rows>) -> Result<batch::Batch> {
    let Batch { day, received, restored_ms, rows, runs, other_takings, sales } = old;
    if let Some(now_ms) = restored_ms {
        for rows in signers.values_mut() {
            rows.restore(now_ms);
            // A restore in that format kept none.
            rows.pairs.clear();
        }
    }
    for part in rows {
        part.for_each(|signer, changes: Vec<earlier::Change>| {
            let rows = signers.entry(signer).or_default();
            changes.into_iter().for_each(|change| rows.apply(change.into()));
        })?;
    }
    Ok(batch::Batch { day, received, runs, other_takings, sales, ..batch::Batch::default() })
}
