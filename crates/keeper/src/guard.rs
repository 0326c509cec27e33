//! What the watcher does about one hub that may lie or die: check, freeze, present.

use std::{collections::BTreeSet, convert::Infallible};

use futures_util::{StreamExt, stream::FuturesUnordered};
use meterline_client::{Error as Trouble, Exit, ledger};
use meterline_protocol::{Amount, Epoch, Height, HubId, Receipt, Voucher, ledger::Freeze};
use tokio::sync::Mutex;

use crate::{
    Error, Keeper,
    risk::Standing,
    store::tables,
    watch::{News, outlast},
};

impl Keeper {
    /// As [`meterline_client::Provider::exit`], with the receipts in our file.
    pub async fn exit(&self, hub: HubId) -> Result<Exit, Error> {
        let freeze = self.provider.freeze(hub).await?;
        Ok(self.provider.exit(hub, &self.evidence(hub, &freeze).await?, &[]).await?)
    }

    /// Checks overlap, or a hub could stall on one root until it was too late to dispute the next.
    pub(crate) async fn check_roots(
        &self,
        hub: HubId,
        mut news: News,
    ) -> Result<Infallible, Error> {
        let mut next = self.store.with(move |db| tables::checked(db, hub)).await?.next();
        let (turn, mut open) = (Mutex::new(()), BTreeSet::new());
        let mut checks = FuturesUnordered::new();
        news.mark_changed();
        loop {
            tokio::select! {
                _ = news.changed() => {
                    let now = Standing::of(&news.borrow()[usize::from(hub.0)]);
                    next = next.max(now.last_final);
                    while next <= now.posted && !now.frozen {
                        checks.push(self.insist(hub, next, &turn));
                        open.insert(next);
                        next = next.next();
                    }
                }
                Some(done) = checks.next() => {
                    open.remove(&done?);
                    let all_up_to = Epoch(open.first().unwrap_or(&next).0 - 1);
                    self.store.with(move |db| tables::note_checked(db, hub, all_up_to)).await?;
                }
            }
        }
    }

    /// Tries until the root is checked, or it no longer matters. Returns its epoch.
    async fn insist(&self, hub: HubId, epoch: Epoch, turn: &Mutex<()>) -> Result<Epoch, Error> {
        loop {
            match self.check(hub, epoch, turn).await {
                Ok(()) | Err(Error::Client(Trouble::Frozen(_))) => return Ok(epoch),
                Err(Error::Client(Trouble::Ledger(ledger::Error::Failed(why)))) => {
                    tracing::error!(%hub, %epoch, "a root is unchecked: the archive lacks it, and {why}");
                    return Ok(epoch);
                }
                failed => outlast("check a root", failed).await?,
            }
            let now = self.standing(hub).await?;
            if now.frozen || now.last_final > epoch {
                return Ok(epoch);
            }
        }
    }

    async fn check(&self, hub: HubId, epoch: Epoch, turn: &Mutex<()>) -> Result<(), Error> {
        // After a restart there may be dozens, and each holds every pair in memory.
        let turn = turn.lock().await;
        let kept = self.store.highest(hub, epoch).await?;
        if kept.is_empty() {
            return Ok(());
        }
        drop(turn);
        let receipts = Vec::from_iter(kept.into_iter().map(|(_, receipt)| receipt));
        Ok(self.provider.check(&self.client().hub(hub).await?, &receipts).await?)
    }

    /// Freezes a silent hub if we have receipts that are in no final root. Once it is frozen, for
    /// whatever cause, gets them paid.
    pub(crate) async fn recover(&self, hub: HubId, mut news: News) -> Result<Infallible, Error> {
        let (mut presented, mut done) = (None, false);
        while !done {
            let info = news.borrow_and_update()[usize::from(hub.0)].clone();
            let step = async {
                let (ledger, exposed) = (self.client().ledger(), self.standing(hub).await?.exposed);
                let now = ledger.reach(Height(0)).await?;
                if info.frozen.is_none() {
                    let seen = info.newest.map_or(0, |newest| newest.root.seen.0);
                    if exposed > Amount::ZERO && now.0 >= seen + self.silence().await? {
                        tracing::warn!(%hub, %exposed, "the hub is silent: freezing it");
                        self.provider.freeze(hub).await?;
                    }
                    return Ok(());
                }
                let freeze = self.provider.freeze(hub).await?;
                if now >= freeze.closes {
                    done = true;
                // Another process may still add receipts to the file.
                } else if presented != Some(exposed) {
                    let kept = self.evidence(hub, &freeze).await?;
                    let paid = self.provider.present(hub, &freeze, &kept, &[]).await?;
                    tracing::warn!(%hub, %paid, "the hub is frozen, as {}: presented", freeze.cause);
                    presented = Some(exposed);
                }
                Ok(())
            };
            outlast("get out of a hub", step.await).await?;
            news.changed().await.expect("the sender outlives us");
        }
        std::future::pending().await
    }

    async fn silence(&self) -> Result<u64, Error> {
        let status = async || self.client().ledger().status().await.map(|it| it.terms.silence);
        Ok(u64::from(*self.silence.get_or_try_init(status).await?))
    }

    /// Each pair's highest receipt, and the one that the frozen root should hold.
    async fn evidence(
        &self,
        hub: HubId,
        freeze: &Freeze,
    ) -> Result<Vec<(Voucher, Receipt)>, Error> {
        let mut kept = self.store.highest(hub, Epoch(u32::MAX)).await?;
        kept.extend(self.store.highest(hub, freeze.root.map_or(Epoch(0), |it| it.epoch)).await?);
        Ok(kept)
    }
}
