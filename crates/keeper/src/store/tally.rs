//! Reads what the store has taken from some pairs, for [`crate::recovery`].

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{AccountId, AccountIndex, Amount, HubId};
use rusqlite::Connection;

use super::{
    Store, compact,
    db::{self, Table},
    state::{self, Loaded},
};
use crate::{Error, exposure::HubRecord, recovery::Tally};

impl Store {
    /// Tallies each account in `ceilings` up to its ceiling, at a hub that the store has dealt with.
    ///
    /// It replays the log, and so must be rare or paced.
    pub(crate) async fn tally(
        &self,
        hub: HubId,
        ceilings: BTreeMap<AccountIndex, Amount>,
    ) -> Result<Tally, Error> {
        self.synced().await?;
        let id = move |index| AccountId { hub, index };
        let wanted = ceilings.clone();
        let read = self.read(move |db| {
            let up_to = wanted.iter().map(|(&index, &ceiling)| (id(index), ceiling)).collect();
            let Loaded { state, mut head, logged, .. } = state::load_up_to(db, up_to)?;
            // This record may be newer than the takings, which only makes a tally more cautious.
            let HubRecord { checked_epoch, .. } = db::get(db, Table::Hubs, hub.0.into())?;
            let logged = logged.into_iter().filter(|((other, _), _)| *other == hub);
            let mut tally = Tally {
                takings: head.takings.remove(&hub).unwrap_or_default(),
                checked_epoch,
                logged: logged.map(|((_, epoch), steps)| (epoch, steps)).collect(),
                pairs: wanted.into_keys().map(|index| (index, Default::default())).collect(),
            };
            state.accounts.signers.values().for_each(|rows| tally.note_undecided(hub, rows));
            for (&index, pair) in &mut tally.pairs {
                pair.takings = state.pairs.get(&id(index)).copied().unwrap_or_default();
            }
            Ok(tally)
        });
        let tally = read.await?;
        // A snapshot cannot be tallied up to an older leaf, so it must stay until a root passes it.
        if ceilings.iter().any(|(index, ceiling)| tally.pairs[index].takings.highest > *ceiling) {
            self.postpone_compaction().await?;
        }
        Ok(tally)
    }

    /// Changes an optional record atomically. It writes only if something changed, and does not sync.
    pub(super) async fn update_meta<R, T: Send + 'static>(
        &self,
        id: u64,
        change: impl Fn(&mut R) -> T + Send + 'static,
    ) -> Result<T, Error>
    where
        R: BorshSerialize + BorshDeserialize + Clone + Default + PartialEq,
    {
        let read = move |db: &Connection| {
            let is_saved = db::has(db, Table::Meta, id)?;
            let old = if is_saved { db::get(db, Table::Meta, id)? } else { R::default() };
            let mut new = old.clone();
            let value = change(&mut new);
            db::Result::Ok((new != old, new, value))
        };
        self.blocking(move |shared| {
            let mut db = shared.writer.lock();
            if let (false, _, value) = read(&db)? {
                return Ok(value);
            }
            let write = |db: &Connection, _: &mut _| {
                let (_, new, value) = read(db)?;
                db::put(db, Table::Meta, id, &new).map(|_| value)
            };
            Ok(db::commit(&mut db, write)?.0)
        })
        .await
    }

    pub(crate) async fn postpone_compaction(&self) -> Result<(), Error> {
        self.blocking(|shared| compact::postpone(&shared.writer.lock())).await
    }
}
