//! The watcher: after every block, check each hub's new roots, and claim if it is time.
//!
//! Every step can be done twice, and what is left to do follows from the ledger and the file.
//! So a restart needs no recovery, and two watchers do no harm.

use std::{collections::BTreeMap, convert::Infallible, time::Duration};

use futures_util::{StreamExt, future::try_join, stream::FuturesUnordered};
use meterline_client::STRAGGLERS;
use meterline_host::{Os, System};
use meterline_protocol::{
    Amount, Epoch, Height, HubId,
    ledger::{BLOCK_INTERVAL, HubInfo},
};
use parking_lot::Mutex;
use tokio::{sync::watch, time::sleep};

use crate::{Error, Keeper, risk::Standing, store::tables};

/// What each hub's newest final root shows us to have earned.
type Earned = Mutex<BTreeMap<HubId, (Epoch, Amount)>>;
pub type News = watch::Receiver<Vec<HubInfo>>;

impl Keeper {
    /// Runs until the file fails. Trouble with a hub or the ledger is logged, and outlasted.
    pub async fn watch(&self) -> Error {
        let (mut news, earned) = (self.news.clone(), Earned::default());
        news.mark_changed();
        // Each hub has a loop of its own, so that a dead one holds up no other.
        let (mut hubs, mut followed) = (FuturesUnordered::new(), 0);
        let mut chores = std::pin::pin!(async {
            tokio::try_join!(self.keep_syncing(), self.keep_claiming(self.news.clone(), &earned))
        });
        loop {
            tokio::select! {
                Err(error) = &mut chores => return error,
                Some(Err(error)) = hubs.next() => return error,
                _ = news.changed() => {
                    let count = news.borrow().len();
                    hubs.extend((followed..count).map(|hub| self.follow(hub, news.clone(), &earned)));
                    followed = followed.max(count);
                }
            }
        }
    }

    /// Tells of the hubs after every block. It runs with or without a watcher, which may be in
    /// another process, since the cap and the refusal of frozen hubs depend on it.
    pub(crate) async fn follow_ledger(self, tell: watch::Sender<Vec<HubInfo>>) {
        let (ledger, mut next) = (self.client().ledger(), Height(0));
        loop {
            let step = async {
                next = Height(ledger.reach(next).await?.0 + 1);
                let hubs = ledger.hubs().await?;
                for hub in &hubs {
                    self.learn(Standing::of(hub)).await?;
                }
                tell.send_replace(hubs);
                Ok::<_, Error>(())
            };
            if let Err(error) = step.await {
                tracing::warn!(%error, "cannot follow the ledger just now");
                sleep(BLOCK_INTERVAL).await;
            }
        }
    }

    async fn keep_syncing(&self) -> Result<Infallible, Error> {
        loop {
            sleep(BLOCK_INTERVAL).await;
            self.store.sync().await?;
        }
    }

    async fn follow(&self, place: usize, mut news: News, earned: &Earned) -> Result<(), Error> {
        let hub = news.borrow()[place].id;
        let guards = try_join(self.check_roots(hub, news.clone()), self.recover(hub, news.clone()));
        let finals = async {
            loop {
                let info = news.borrow_and_update()[place].clone();
                outlast("see what is due", self.note_final(&info, earned).await).await?;
                news.changed().await.expect("the sender outlives us");
            }
        };
        try_join(guards, finals).await.map(|(_, ())| ())
    }

    async fn note_final(&self, info: &HubInfo, earned: &Earned) -> Result<(), Error> {
        let Some(root) = info.newest.map(|posted| posted.root) else { return Ok(()) };
        if earned.lock().get(&root.hub).is_none_or(|(epoch, _)| *epoch < root.epoch) {
            self.store.with(move |db| tables::prune(db, root.hub, root.epoch)).await?;
            let leaf = self.provider.leaf(info).await?.1.leaf;
            let amount = leaf.map_or(Amount::ZERO, |leaf| leaf.earned());
            earned.lock().insert(root.hub, (root.epoch, amount));
        }
        Ok(())
    }

    async fn keep_claiming(&self, mut news: News, earned: &Earned) -> Result<Infallible, Error> {
        loop {
            news.changed().await.expect("the sender outlives us");
            let sealed = news.borrow().iter().filter(|hub| hub.newest.is_some()).count();
            outlast("claim", self.claim_if_due(earned, sealed).await).await?;
        }
    }

    /// `sealed` is how many hubs have a final root.
    async fn claim_if_due(&self, earned: &Earned, sealed: usize) -> Result<(), Error> {
        let earned = earned.lock().clone();
        let Some(us) = self.client().ledger().provider(self.provider.id()).await? else {
            return Ok(());
        };
        let owed =
            |(hub, (_, all)): (&HubId, &(Epoch, Amount))| all.saturating_sub(us.paid_by(*hub));
        let due = Amount(earned.iter().map(owed).fold(0, |sum, due| due.0.saturating_add(sum)));
        if due == Amount::ZERO {
            // After a restart, a hub that has not been heard from may still owe.
            let all_heard = earned.len() >= sealed;
            return if all_heard { self.store.with(tables::nothing_due).await } else { Ok(()) };
        }
        let now = Os.unix_ms();
        let since = self.store.with(move |db| tables::due_since(db, now)).await?;
        let age = Duration::from_millis(now.abs_diff(since));
        let gathering = age < STRAGGLERS && earned.iter().any(|hub| owed(hub) == Amount::ZERO);
        if gathering || due < self.policy.threshold && age < self.policy.age {
            return Ok(());
        }
        let claim = self.provider.claim().await?;
        tracing::info!(paid = %claim.paid, hubs = claim.rows.len(), "claimed");
        for (hub, error) in &claim.missed {
            tracing::warn!(%hub, %error, "cannot claim from a hub; its earnings stay due");
        }
        self.store.with(tables::nothing_due).await
    }
}

/// Passes on a failure of the file. Any other is tried again, a block later.
pub async fn outlast(what: &str, result: Result<(), Error>) -> Result<(), Error> {
    if let Err(Error::Client(error)) = &result {
        tracing::warn!(%error, "cannot {what} just now");
        sleep(BLOCK_INTERVAL).await;
        return Ok(());
    }
    result
}
