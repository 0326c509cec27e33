//! Reads what a store has taken from each pair, for [`crate::recovery`].

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
use meterline_protocol::{AccountId, Amount, HubId, Submission};

use super::{
    Store, compact,
    db::{self, Head, Manifest, Singleton, Table},
    state,
};
use crate::{
    Error,
    exposure::HubRecord,
    recovery::{HubTally, Pending, Recoveries, Tally},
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
        Ok(self.tally_with_pending(ceilings, unanswered).await?.0)
    }

    /// As [`Self::tally`], with what is pending for all accounts as of the same commit.
    pub(crate) async fn tally_with_pending(
        &self,
        ceilings: Option<HashMap<AccountId, Amount>>,
        unanswered: BTreeSet<[u8; 8]>,
    ) -> Result<(Tally, BTreeMap<HubId, Pending>), Error> {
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
            for (&account, &takings) in &loaded.state.pairs {
                if is_wanted(account) {
                    tally.entry(account.hub).or_default().pair(account.index).takings.add(takings);
                }
            }
            let mut pending =
                BTreeMap::from_iter(tally.keys().map(|&hub| (hub, Pending::default())));
            for ((hub, epoch), steps) in loaded.logged {
                pending.entry(hub).or_default().logged.insert(epoch, steps);
            }
            let attempts = loaded.state.accounts.attempts;
            for (_, attempt) in attempts.iter().filter(|(id, _)| !unanswered.contains(*id)) {
                let Submission { voucher, price, .. } = attempt.submission;
                let AccountId { hub, index } = voucher.account;
                if is_wanted(voucher.account) {
                    tally.entry(hub).or_default().pair(index).note_open(voucher.total);
                }
                let pair = pending.entry(hub).or_default().pairs.entry(index).or_default();
                pair.takings =
                    loaded.state.pairs.get(&voucher.account).copied().unwrap_or_default();
                pair.attempts.push((voucher.total, price.unwrap_or(voucher.total)));
            }
            Ok((tally, pending, is_snapshot_ahead))
        });
        let (tally, pending, is_snapshot_ahead) = read.await?;
        // A snapshot cannot be tallied up to an older leaf, so it must stay until a root passes it.
        if is_snapshot_ahead {
            self.postpone_compaction().await?;
        }
        Ok((tally, pending))
    }

    pub(crate) async fn postpone_compaction(&self) -> Result<(), Error> {
        self.blocking(|shared| compact::postpone(&shared.writer.lock())).await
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
