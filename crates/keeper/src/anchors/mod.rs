//! A store keeps an [`Anchor`] at each hub, and only a copy that contains it may replace it.
//!
//! ```text
//! a sale with no voucher, or a refund:  raise the count --> its signer's hubs swap --> commit it
//! all business:                         commit it --> once a second: raise the count --> they swap
//! ```
//!
//! The count is raised in a commit of its own, which all that wait at that moment share. So a copy
//! that has the anchor and lacks the sale was made while that sale was under way. And a sale that
//! cannot be anchored has nothing to undo.

mod history;
mod progress;
mod witnesses;

use std::{collections::BTreeMap, convert::Infallible, sync::Arc, time::Duration};

use futures_util::{
    StreamExt,
    future::{join_all, try_join_all},
    stream::FuturesUnordered,
};
use meterline_client::Inquirer;
use meterline_host::{Os, System};
use meterline_protocol::{
    HubId,
    anchor::{Anchor, Keep, Part},
    hub::{Finding, Query},
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use self::progress::StepNumber;
pub use self::{
    history::{Evidence, History, Secret, Step, Verdict},
    progress::{Business, Progress},
    witnesses::Witnesses,
};
use crate::{Error, Keeper, Storage, hubs::Hubs};

pub const LACKS_A_SALE: &str = "a hub has its word for a sale that it lacks";

const PART: Part = Part(0);
/// Business that waits for no anchor shares one at each hub in this long.
const INTERVAL: Duration = Duration::from_secs(1);
/// A hub that has not taken such an anchor is left alone for this long.
const RETRY_PAUSE: Duration = Duration::from_secs(2);
/// How long one try waits for a hub. It is enough to leave a silent replica for another.
const PATIENCE: Duration = Duration::from_secs(3);
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a process that is ending waits for its last anchors.
const LAST_PATIENCE: Duration = Duration::from_secs(2);
/// How often one try is beaten by other writers, before it gives up.
const MAX_SWAPS: usize = 8;

/// One process's anchors.
#[derive(Default)]
pub struct Anchors {
    /// The newest step that was written. Steps take turns, so that one serves all who were waiting.
    written: tokio::sync::Mutex<(StepNumber, Anchor)>,
    /// The newest that is durable.
    newest: Mutex<(StepNumber, Anchor)>,
    lanes: Mutex<BTreeMap<HubId, Arc<tokio::sync::Mutex<Lane>>>>,
}

/// A hub has one of a process's anchors under way at a time.
#[derive(Default)]
struct Lane {
    inquirer: Option<Inquirer>,
    /// The newest step that the hub has taken.
    kept: StepNumber,
    failed_at: Option<Instant>,
}

impl Keeper {
    /// Waits a moment for the hubs to have an anchor of the newest sale. Call it before the process ends.
    pub async fn await_witness(&self) {
        let Some(progress) = self.store().progress().filter(|_| self.hubs.was_named()) else {
            return;
        };
        let owed = progress.owed().into_iter().map(|(hub, step)| self.hubs.follow_up(hub, step));
        let _ = timeout(LAST_PATIENCE, join_all(owed)).await;
    }
}

impl Storage {
    async fn history(&self) -> Result<History, Error> {
        self.update_history(|it| it.clone()).await
    }
}

impl Hubs {
    /// Asks all hubs once in a process's life, and again if its database has restarted or been promoted.
    pub async fn check_witnesses(&self) -> Result<(), Error> {
        let check = async || {
            self.witnesses.check(&self.store).await?;
            if let Storage::Postgres(database) = &self.store {
                database.check_new_servers_with(self.witnesses.clone());
            }
            Ok(())
        };
        match self.store.progress() {
            Some(_) => self.has_asked_witnesses.get_or_try_init(check).await.copied(),
            None => Ok(()),
        }
    }

    /// Tries once to leave an anchor of a commit from after now with each of these hubs that is live.
    /// If it returns true, no copy from before now can spend their payers' credit without a voucher.
    /// If this copy is found to be old, the store fails for good.
    pub async fn anchor(&self, hubs: &[HubId], call_ms: u64) -> Result<bool, Error> {
        match self.store.progress() {
            Some(progress) => self.anchor_step(hubs, progress.next_step(call_ms)).await,
            None => Ok(true),
        }
    }

    /// Has the hubs get an anchor soon, which nothing waits for.
    pub fn owe_anchors(&self, hubs: &[HubId]) {
        if let Some(progress) = self.store.progress() {
            hubs.iter().for_each(|hub| progress.note(Business::at(*hub)));
        }
    }

    /// Anchors all business that has waited for none.
    pub async fn keep_anchoring(&self) -> Infallible {
        let Some(progress) = self.store.progress() else { return std::future::pending().await };
        let (mut tries, mut busy, mut due) = (FuturesUnordered::new(), Vec::new(), Instant::now());
        loop {
            // A process that takes no payments may be presenting an old copy's receipts.
            let mut owed = if self.was_named() { progress.owed() } else { BTreeMap::new() };
            owed.retain(|hub, _| !busy.contains(hub));
            if !owed.is_empty() && due <= Instant::now() {
                due = Instant::now() + INTERVAL;
                for (hub, step) in std::mem::take(&mut owed) {
                    busy.push(hub);
                    tries.push(async move {
                        if !self.follow_up(hub, step).await {
                            sleep(RETRY_PAUSE).await;
                        }
                        hub
                    });
                }
            }
            tokio::select! {
                biased;
                Some(hub) = tries.next() => busy.retain(|it| *it != hub),
                () = sleep_until(due), if !owed.is_empty() => {}
                () = progress.news.notified() => {}
            }
        }
    }

    async fn follow_up(&self, hub: HubId, step: StepNumber) -> bool {
        let is_anchored = matches!(self.anchor_step(&[hub], step).await, Ok(true));
        if let Some(progress) = self.store.progress().filter(|_| is_anchored) {
            progress.note_anchored(hub, step);
        }
        is_anchored
    }

    /// If all of the hubs are frozen, the lowest live one stands in, on which all copies agree.
    async fn anchor_step(&self, hubs: &[HubId], step: StepNumber) -> Result<bool, Error> {
        let mut live =
            Vec::from_iter(hubs.iter().copied().filter(|it| self.witnesses.is_live(*it)));
        if live.is_empty() {
            live.extend(self.witnesses.live().first());
        }
        if !live.is_empty() {
            self.reach(step).await?;
        }
        let kept = try_join_all(live.into_iter().map(|hub| self.anchor_at(hub, step))).await?;
        Ok(!kept.contains(&false))
    }

    /// Raises the store's count durably, unless that step has been taken.
    async fn reach(&self, step: StepNumber) -> Result<(), Error> {
        let is_reached = self.anchors.newest.lock().0 >= step;
        let Some(progress) = self.store.progress().filter(|_| !is_reached) else { return Ok(()) };
        let mut turn = self.anchors.written.lock().await;
        if turn.0 < step {
            let (number, latest_call_ms) = progress.begin_step();
            let secret = self.witnesses.derived_secret();
            let step = Step { secret, new_run: Os.random(), latest_call_ms };
            *turn = (number, self.store.advance(step).await?);
        }
        let written = *turn;
        // A file's syncs overlap, so that no step first sits out another's.
        drop(turn);
        if let Storage::File(store) = &self.store {
            store.log_synced().await?;
        }
        let mut newest = self.anchors.newest.lock();
        if newest.0 < written.0 {
            *newest = written;
        }
        Ok(())
    }

    /// Those who were waiting share a failure, or each would wait out the same outage in turn.
    async fn anchor_at(&self, hub: HubId, step: StepNumber) -> Result<bool, Error> {
        let (arrived, lane) =
            (Instant::now(), self.anchors.lanes.lock().entry(hub).or_default().clone());
        let mut lane = lane.lock().await;
        if lane.kept < step && lane.failed_at < Some(arrived) {
            let (number, anchor) = *self.anchors.newest.lock();
            if timeout(PATIENCE, self.swap(hub, &mut lane, anchor)).await.unwrap_or(Ok(false))? {
                lane.kept = number;
                self.witnesses.note_anchor(hub);
            } else {
                // A dead hub cannot say that it is frozen.
                let _ = timeout(LOOKUP_TIMEOUT, self.look_up(hub)).await;
                lane.failed_at = Some(Instant::now());
            }
        }
        Ok(lane.kept >= step)
    }

    /// Returns whether the hub holds this anchor, or a later one of this copy's.
    async fn swap(&self, hub: HubId, lane: &mut Lane, anchor: Anchor) -> Result<bool, Error> {
        let Some(info) = self.witnesses.info(hub) else { return Ok(false) };
        let inquirer = lane.inquirer.get_or_insert_with(|| {
            Inquirer::new(self.provider.client().route_to(&info), self.provider.identity().clone())
        });
        let mut keep = Keep { provider: self.provider.id(), part: PART, anchor, replaces: None };
        for _ in 0..MAX_SWAPS {
            let held = match inquirer.ask(Query::KeepAnchor(keep), PATIENCE).await {
                Ok(Finding::Anchors(instead)) if instead.is_empty() => return Ok(true),
                Ok(Finding::Anchors(instead)) => instead[0],
                _ => break,
            };
            let (history, derived) = (self.store.history().await?, self.witnesses.derived_secret());
            match history.judge(derived, &held) {
                Verdict::Contained if held.count >= anchor.count => return Ok(true),
                Verdict::Contained | Verdict::Foreign => keep.replaces = Some(held.tag),
                // A database looks again, since that may have been a former primary's answer.
                Verdict::Lacking => {
                    let evidence = Evidence { derived, anchors: vec![held] };
                    self.store.check_anchors(&evidence).await.inspect_err(|error| {
                        if error.is_fatal() {
                            self.store.stop(error.clone());
                        }
                    })?;
                    break;
                }
            }
        }
        Ok(false)
    }
}
