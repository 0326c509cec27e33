//! The holder keeps a copy of each member's tally, in case that member's store is lost.
//!
//! A member sends it as it sells, and when it leaves. A backup that takes the member's place reads
//! it back before its first payment. If no store does, recovery uses the holder's copy as it is.

use std::{collections::BTreeMap, convert::Infallible, time::Duration};

use meterline_protocol::{Amount, HubId, ledger::BLOCK_INTERVAL};
use tokio::time::sleep;

use super::Tally;
use crate::{
    Error,
    hubs::{Hubs, Role},
    store::HubView,
    watch::outlast,
};

/// A tally reads the store's snapshot and its log. Tallies are paced to read this much a second.
const BYTES_PER_SECOND: u64 = 1 << 20;

impl Hubs {
    /// Sends a member's tally to the holder whenever it has sold, until the store fails.
    pub async fn keep_saving_tally(&self) -> Result<Infallible, Error> {
        let Role::Member(holder) = &self.role else { return std::future::pending().await };
        let mut saved = BTreeMap::<HubId, Amount>::new();
        loop {
            sleep(BLOCK_INTERVAL / 2).await;
            if holder.may_have_changed() {
                saved.clear();
            }
            let mut totals = BTreeMap::from_iter(
                self.store.takings().await?.into_iter().map(|(hub, it)| (hub, it.total)),
            );
            totals.retain(|hub, total| *total > saved.get(hub).copied().unwrap_or_default());
            if totals.is_empty() || self.store.is_trial() || holder.trouble().is_some() {
                continue;
            }
            let mut tally = self.store.tally(None, self.recovery.unanswered_ids()).await?;
            tally.retain(|hub, _| totals.contains_key(hub));
            let sent = holder.save_tally(self.store.instance(), tally, false).await;
            outlast("send a tally to the holder", sent.map(|()| saved.extend(totals))).await?;
            sleep(Duration::from_secs(self.store.tally_bytes().await? / BYTES_PER_SECOND)).await;
        }
    }

    /// Saves a member's tally, as the holder.
    pub async fn keep_tally(
        &self,
        instance: u64,
        tally: Tally,
        is_leaving: bool,
    ) -> Result<(), Error> {
        for (hub, tally) in tally {
            self.store
                .update_recoveries(hub, move |view, recoveries| {
                    if is_leaving {
                        view.record.count.note_leaving(instance);
                        view.record.count.note_left_attempts(instance, tally.has_open_attempts());
                    }
                    recoveries.saved.entry(instance).or_default().merge(tally);
                })
                .await?;
        }
        self.store.witnessed().await
    }

    /// Has a member's backup take that member's place. It first learns what it has missed.
    pub async fn end_trial(&self) -> Result<(), Error> {
        let (Role::Member(holder), true) = (&self.role, self.store.is_trial()) else {
            return Ok(());
        };
        let inherit = async || {
            let saved = holder.read_tally(self.store.instance()).await?;
            let mut own = self.store.tally(None, self.recovery.unanswered_ids()).await?;
            for (hub, saved) in saved {
                let own = own.remove(&hub).unwrap_or_default();
                self.store.update_recoveries(hub, move |_, it| it.inherit(&saved, &own)).await?;
            }
            // A backup's count lacks the later sales, so it must never be handed over.
            for hub in self.store.takings().await?.into_keys() {
                let join = |view: &mut HubView| view.record.become_member(None, &view.takings);
                self.store.update_hub(hub, join).await?;
            }
            self.store.end_trial().await?;
            // Its next report on each hub ends the allowance of the copy that it replaces.
            self.all().iter().for_each(|hub| hub.standing.lock().is_wanted = true);
            Ok::<_, Error>(())
        };
        self.recovery.inherited.get_or_try_init(inherit).await.map(drop)
    }
}
