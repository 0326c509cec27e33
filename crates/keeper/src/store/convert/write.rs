//! Writes the contents of format 10 as a snapshot of the present format, over the records that held them.

use std::{collections::BTreeMap, path::Path};

use foldhash::HashMap;
use meterline_orders::Rows;
use meterline_protocol::{AccountId, Amount};
use rusqlite::Connection;

use super::{
    MergedNames, attempts, format1,
    format10::{Contents, records},
};
use crate::{
    exposure::{Count, HubRecord, Takings, sum},
    recovery::Recoveries,
    sales::Day,
    store::{
        compact,
        db::{self, Fault, Head, Manifest, Owner, Result, Singleton, Table},
        state::{self, Accounts, State, keep_higher},
    },
};

/// It is one transaction, which commits only if the present reader finds the same credit.
pub fn write(db: &mut Connection, file: &Path, old: Contents) -> Result<()> {
    let transaction = db::begin(db)?;
    let db = &*transaction;
    if old.owner.format == format1::FORMAT {
        format1::complete(db, file, old.owner)?;
    }
    db.execute_batch("DELETE FROM log; DELETE FROM segments")?;
    db.execute_batch(db::ANSWERS_SCHEMA)?;
    db.execute_batch(db::REQUESTS_SCHEMA)?;
    Owner { format: db::FORMAT, ..old.owner }.save(db)?;
    MergedNames(old.names.clone()).save(db)?;

    let mut head = Head { commits: old.commits, log_end: old.log_end, ..Head::default() };
    let mut state = State { accounts: accounts(&old), ..State::default() };
    let mut records = BTreeMap::new();
    for (id, hub) in old.hubs {
        head.takings.insert(id, hub.takings.upgrade());
        db::put(db, Table::Hubs, id.0.into(), records.entry(id).or_insert(hub.record.upgrade()))?;
        db::put(db, Table::Recoveries, id.0.into(), &Recoveries { given: hub.recoveries.given })?;
    }
    let mut covered = HashMap::default();
    for ((account, epoch), kept) in old.state.receipts {
        let Some(record) = records.get(&account.hub) else { continue };
        if record.needs_receipt(epoch, kept.log_id) {
            state.receipts.insert((account, epoch), kept);
        } else if record.is_covered(epoch, kept.log_id) {
            keep_higher(covered.entry(account), kept);
        }
    }
    (state.pairs, state.days) = (old.state.pairs.into_iter().collect(), old.state.days);
    let mut manifest = Manifest { log_start: head.log_end, ..Manifest::default() };
    compact::write_snapshot(&compact::at_once(db), state, covered, &mut manifest, Day::today())?;
    manifest.save(db)?;
    head.save(db)?;

    db::verify(db)?;
    let signers = state::load(db, |_| false)?.state.accounts.signers;
    let credit = sum(signers.values().map(|rows| rows.balance.unspent));
    if credit != sum(old.state.credit.into_values()) {
        return Err(Fault::Other("its credit changed in conversion, so that was undone".into()));
    }
    db::finish(transaction, &mut head)
}

fn accounts(Contents { state, hubs, .. }: &Contents) -> Accounts {
    let credit = state.credit.iter().filter(|(_, credit)| **credit > Amount::ZERO);
    let mut signers =
        HashMap::from_iter(credit.map(|(key, credit)| (*key, Rows::with_credit(*credit))));
    let mut open = BTreeMap::<_, Vec<_>>::new();
    for attempt in state.attempts.values() {
        let account = attempt.submission.voucher.account;
        // An attempt names its key only if that is not known to be the account's. No hub takes another's.
        let known = state.signers.get(&account).copied();
        if let Some(signer) =
            attempt.signer.or(known).filter(|it| known.is_none_or(|key| key == *it))
        {
            open.entry((signer, account)).or_default().push(attempt.submission);
        }
    }
    let mut recovered = BTreeMap::<_, Amount>::new();
    for (&hub, old) in hubs {
        for &(index, amount) in old.recoveries.given.values() {
            *recovered.entry(AccountId { hub, index }).or_default() += amount;
        }
    }
    for ((signer, account), steps) in open {
        let takings = state.pairs.get(&account).copied().unwrap_or_default();
        let recovered = recovered.get(&account).copied().unwrap_or_default();
        let (pair, attempts) = attempts::reopen(steps, takings, recovered);
        let rows = signers.entry(signer).or_default();
        rows.pairs.insert(account, pair.into());
        rows.attempts.extend(attempts);
    }
    Accounts { signers }
}

impl records::Takings {
    pub fn upgrade(&self) -> Takings {
        let &Self { total, checked, began, late, fence, .. } = self;
        Takings { total, checked, by_epoch: self.by_epoch.clone(), began, late, fence }
    }
}

impl records::HubRecord {
    pub fn upgrade(&self) -> HubRecord {
        let old = &self.count;
        HubRecord {
            count: Count {
                newest: old.newest,
                base: old.base,
                began: old.began,
                not_before: old.not_before,
                explained: old.explained,
                is_after_another: old.is_after_another,
                undecided: old.undecided,
                assumed: old.assumed,
                samples: old.samples.clone(),
            },
            restart_token: None,
            checked_epoch: self.checked.0,
            checked_log_end: self.checked.1,
            compared_epoch: self.compared.0,
            compared_log_end: self.compared.1,
            is_retired: self.is_retired,
            lost: self.lost,
        }
    }
}
