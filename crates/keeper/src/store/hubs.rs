//! The records that the keeper's background work reads and changes, outside the log.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    path::Path,
};

use meterline_client::ExitProof;
use meterline_protocol::{Amount, HubId};
use rusqlite::Connection;

use super::{
    Store,
    db::{self, DueSince, Fault, Head, Singleton, Table},
};
use crate::{
    Error,
    exposure::{HubRecord, Takings},
    predecessor::Predecessor,
    recovery::Recoveries,
};

/// What the store holds about one hub, as of one commit.
#[derive(Clone, Default)]
pub(crate) struct HubView {
    pub takings: Takings,
    pub record: HubRecord,
    pub log_end: u64,
}

impl Store {
    /// The random number that names this store.
    pub fn instance(&self) -> u64 {
        self.shared.owner.instance
    }

    /// When this store was adopted, or zero if it never was.
    pub fn restored(&self) -> u64 {
        self.shared.owner.restored
    }

    pub(crate) fn file(&self) -> &Path {
        &self.shared.file
    }

    pub(crate) async fn predecessor(&self) -> Result<Option<Predecessor>, Error> {
        self.blocking(|shared| Singleton::load(&shared.writer.lock())).await
    }

    pub(crate) async fn note_predecessor(&self, predecessor: Predecessor) -> Result<(), Error> {
        let save = move |db: &Connection, _: &mut Head| Some(predecessor).save(db);
        self.blocking(move |shared| db::commit(&mut shared.writer.lock(), save).map(drop)).await
    }

    pub(crate) async fn takings(&self) -> Result<BTreeMap<HubId, Takings>, Error> {
        self.blocking(|shared| Ok(Head::load(&shared.writer.lock())?.takings)).await
    }

    /// What the store holds about a hub, if it has ever dealt with it.
    pub(crate) async fn view(&self, hub: HubId) -> Result<Option<HubView>, Error> {
        self.blocking(move |shared| read_view(&mut shared.writer.lock(), hub)).await
    }

    /// Changes what the store holds about a hub, atomically. It writes only if something changed.
    pub(crate) async fn update_hub<T: Send + 'static>(
        &self,
        hub: HubId,
        change: impl Fn(&mut HubView) -> T + Send + 'static,
    ) -> Result<T, Error> {
        self.blocking(move |shared| {
            let mut db = shared.writer.lock();
            if let Some(before) = read_view(&mut db, hub)? {
                let mut view = before.clone();
                let value = change(&mut view);
                if view.takings == before.takings && view.record == before.record {
                    return Ok(value);
                }
            }
            let (value, _) = db::commit(&mut db, |db, head| change_view(db, head, hub, change))?;
            Ok(value)
        })
        .await
    }

    /// As [`Self::update_hub`], with the hub's recoveries too. Only this change may raise the
    /// takings. It returns its limit for those, which a store that takes no lock checks as it commits.
    pub(crate) async fn update_recoveries<T: Send + 'static>(
        &self,
        hub: HubId,
        change: impl FnOnce(&mut HubView, &mut Recoveries) -> (T, Amount) + Send + 'static,
    ) -> Result<T, Error> {
        let update = move |db: &Connection, head: &mut Head| {
            takings_of(db, head, hub)?;
            let before: Recoveries = db::get(db, Table::Recoveries, hub.0.into())?;
            let mut recoveries = before.clone();
            let value = change_view(db, head, hub, |view| change(view, &mut recoveries).0)?;
            if recoveries != before {
                db::put(db, Table::Recoveries, hub.0.into(), &recoveries)?;
            }
            Ok(value)
        };
        self.blocking(move |shared| Ok(db::commit(&mut shared.writer.lock(), update)?.0)).await
    }

    /// Records whether earnings are waiting for a claim at `now_ms`. Returns since when they are.
    pub(crate) async fn note_due(&self, is_due: bool, now_ms: u64) -> Result<u64, Error> {
        self.blocking(move |shared| {
            let db = shared.writer.lock();
            let DueSince(before) = DueSince::load(&db)?;
            if before.is_some() != is_due {
                DueSince(is_due.then_some(now_ms)).save(&db)?;
            }
            Ok(before.unwrap_or(now_ms))
        })
        .await
    }

    /// Reads the proofs that were saved for presenting at `hub`.
    pub(crate) async fn exit_proofs(&self, hub: HubId) -> Result<Vec<ExitProof>, Error> {
        if let Some(proofs) = self.shared.unsaved_proofs.lock().get(&hub) {
            return Ok(proofs.clone());
        }
        self.read(move |db| {
            if !db::has(db, Table::Proofs, hub.0.into())? {
                return Ok(Vec::new());
            }
            match db::get(db, Table::Proofs, hub.0.into()) {
                Err(Fault::Damaged(why)) => {
                    tracing::warn!(%hub, why, "saved proofs are damaged, and will be fetched again");
                    Ok(Vec::new())
                }
                proofs => proofs,
            }
        })
        .await
    }

    pub(crate) async fn save_exit_proofs(
        &self,
        hub: HubId,
        proofs: Vec<ExitProof>,
    ) -> Result<(), Error> {
        // That process saves its own, and would wait for ever if this one were paused in a write.
        if self.has_other_seller() {
            self.shared.unsaved_proofs.lock().insert(hub, proofs);
            return Ok(());
        }
        self.shared.unsaved_proofs.lock().remove(&hub);
        self.blocking(move |shared| {
            db::put(&shared.writer.lock(), Table::Proofs, hub.0.into(), &proofs)
        })
        .await?;
        self.synced().await
    }
}

fn read_view(db: &mut Connection, hub: HubId) -> db::Result<Option<HubView>> {
    let reading = db.transaction()?;
    let mut head = Head::load(&reading)?;
    let Some(takings) = head.takings.remove(&hub) else { return Ok(None) };
    let record = db::get(&reading, Table::Hubs, hub.0.into())?;
    Ok(Some(HubView { takings, record, log_end: head.log_end }))
}

fn change_view<T>(
    db: &Connection,
    head: &mut Head,
    hub: HubId,
    change: impl FnOnce(&mut HubView) -> T,
) -> db::Result<T> {
    let takings = takings_of(db, head, hub)?.clone();
    let record = db::get(db, Table::Hubs, hub.0.into())?;
    let mut view = HubView { takings, record, log_end: head.log_end };
    let value = change(&mut view);
    head.takings.insert(hub, view.takings);
    db::put(db, Table::Hubs, hub.0.into(), &view.record)?;
    Ok(value)
}

/// Returns a hub's entry in the head. A hub that is new gets its record in the same transaction.
pub fn takings_of<'a>(
    db: &Connection,
    head: &'a mut Head,
    hub: HubId,
) -> db::Result<&'a mut Takings> {
    match head.takings.entry(hub) {
        Entry::Occupied(entry) => Ok(entry.into_mut()),
        Entry::Vacant(entry) => {
            db::put(db, Table::Hubs, hub.0.into(), &HubRecord::default())?;
            db::put(db, Table::Recoveries, hub.0.into(), &Recoveries::default())?;
            Ok(entry.insert(Takings::default()))
        }
    }
}

#[cfg(test)]
mod tests {
    use meterline_protocol::{LedgerId, ProviderId};

    use super::*;

    #[tokio::test]
    async fn an_age_runs_from_when_something_was_first_due_across_restarts() {
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join("store");
        let steps =
            [(true, 10, 10), (true, 20, 10), (false, 30, 10), (true, 40, 40), (true, 50, 40)];
        for (is_due, now_ms, since_ms) in steps {
            let store = Store::open(&file, LedgerId::default(), ProviderId(0), true).unwrap();
            assert_eq!(store.note_due(is_due, now_ms).await.unwrap(), since_ms);
        }
    }
}
