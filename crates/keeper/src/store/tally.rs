//! Reads what a store has taken from each pair, for [`crate::recovery`].

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
use meterline_protocol::{AccountId, Amount, HubId};

use super::{
    Store, compact,
    db::{self, Head, Manifest, Singleton, Table},
    state,
};
use crate::{
    Error,
    exposure::HubRecord,
    recovery::{HubTally, Recoveries, Tally},
};

impl Store {
    /// Tallies each account in `ceilings` up to its ceiling, or else every account in full.
    /// The attempts in `unanswered` can get no receipt, so they do not count as open.
    ///
    /// It replays the log, and so must be rare or paced.
    pub(crate) async fn tally(
        &self,
        ceilings: Option<HashMap<AccountId, Amount>>,
        unanswered: BTreeSet<[u8; 8]>,
    ) -> Result<Tally, Error> {
        self.synced().await?;
        let read = self.read(move |db| {
            let loaded = state::load_up_to(db, ceilings.clone().unwrap_or_default())?;
            let is_wanted = |account| ceilings.as_ref().is_none_or(|it| it.contains_key(&account));
            let mut tally = Tally::new();
            for (hub, takings) in loaded.head.takings {
                // This record may be newer than the takings, which only makes a tally more cautious.
                let HubRecord { checked_epoch, .. } = db::get(db, Table::Hubs, hub.0.into())?;
                let mut of_hub = HubTally { takings, checked_epoch, ..HubTally::default() };
                let Recoveries { inherited, .. } = db::get(db, Table::Recoveries, hub.0.into())?;
                for (index, takings) in inherited {
                    if is_wanted(AccountId { hub, index }) {
                        of_hub.pair(index).takings = takings;
                    }
                }
                tally.insert(hub, of_hub);
            }
            let is_above = |(account, ceiling): (&AccountId, &Amount)| {
                loaded.state.pairs.get(account).is_some_and(|pair| pair.highest > *ceiling)
            };
            let is_snapshot_ahead = ceilings.iter().flatten().any(is_above);
            for (account, takings) in loaded.state.pairs {
                if is_wanted(account) {
                    tally.entry(account.hub).or_default().pair(account.index).takings.add(takings);
                }
            }
            for (id, attempt) in loaded.state.accounts.attempts {
                let voucher = attempt.submission.voucher;
                if is_wanted(voucher.account) && !unanswered.contains(&id) {
                    let hub = tally.entry(voucher.account.hub).or_default();
                    hub.pair(voucher.account.index).note_open(voucher.total);
                }
            }
            Ok((tally, is_snapshot_ahead))
        });
        let (tally, is_snapshot_ahead) = read.await?;
        // A snapshot cannot be tallied up to an older leaf, so it must stay until a root passes it.
        if is_snapshot_ahead {
            self.blocking(|shared| compact::postpone(&shared.writer.lock())).await?;
        }
        Ok(tally)
    }

    /// How much [`Self::tally`] would read.
    pub(crate) async fn tally_bytes(&self) -> Result<u64, Error> {
        self.read(|db| {
            let manifest = Manifest::load(db)?;
            Ok(manifest.snapshot_bytes + Head::load(db)?.log_bytes - manifest.log_bytes)
        })
        .await
    }

    /// The tallies that this store has saved at one hub, by member.
    pub(crate) async fn saved_tallies(&self, hub: HubId) -> Result<BTreeMap<u64, HubTally>, Error> {
        self.read(move |db| match Head::load(db)?.takings.contains_key(&hub) {
            true => Ok(db::get::<Recoveries>(db, Table::Recoveries, hub.0.into())?.saved),
            false => Ok(BTreeMap::new()),
        })
        .await
    }

    /// The tally that this store has saved for one of its members.
    pub(crate) async fn saved_tally(&self, instance: u64) -> Result<Tally, Error> {
        self.read(move |db| {
            let mut tally = Tally::new();
            for hub in Head::load(db)?.takings.into_keys() {
                let Recoveries { mut saved, .. } = db::get(db, Table::Recoveries, hub.0.into())?;
                tally.extend(saved.remove(&instance).map(|it| (hub, it)));
            }
            Ok(tally)
        })
        .await
    }
}
