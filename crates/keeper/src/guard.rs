//! What the watcher does about one hub that may cheat or die: it sends the fraud proof, fetches
//! proofs ahead of a freeze, freezes a silent hub, and presents receipts after a freeze.

use std::{collections::BTreeSet, sync::Arc};

use meterline_client::{Error as ClientError, Exit};
use meterline_host::{Os, System};
use meterline_protocol::{
    AccountIndex, Amount, Height, HubId,
    ledger::{BLOCK_INTERVAL, Freeze, HubInfo, Terms},
};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::{
    Error, Keeper,
    hubs::{Hub, Hubs},
    pace::Slots,
    presenting::Backoff,
    standing::Standing,
    watch::KEY_INTERVAL,
};

/// A hub whose newest root is this many blocks old, or a quarter of the ledger's `silence`, may be
/// frozen at that root. So we fetch the proofs that presenting would need (S4).
const LATE_ROOT_BLOCKS: u64 = 150;
/// At how many hubs we fetch them in that time.
const FETCHES_AN_INTERVAL: u64 = 4;

fn late_interval(terms: &Terms) -> u64 {
    LATE_ROOT_BLOCKS.min(u64::from(terms.silence) / 4)
}

fn is_late(info: &HubInfo, now: Height, terms: &Terms) -> bool {
    info.newest.is_some_and(|newest| now.0 >= newest.posted.0 + late_interval(terms))
}

impl Keeper {
    /// As [`meterline_client::Provider::exit`], with the receipts and proofs in the store.
    ///
    /// It freezes the hub only once it can present, and so fails while no validator answers.
    ///
    /// A store that has been replaced still presents the receipts that it has open, and those that a
    /// frozen root leaves out, since no other can. It then fails as [`Self::check_store`] does,
    /// because the newer ones are elsewhere.
    pub async fn exit(&self, hub: HubId) -> Result<Exit, Error> {
        if self.store().receipts(hub).await?.is_empty()
            && let Err(refusal) = self.check_store().await
        {
            let info = self.client().hub(hub).await?;
            if info.frozen.is_none() || self.hubs.left_out_or_reserve(&info, &[]).await?.is_empty()
            {
                return Err(refusal);
            }
        }
        self.await_freeze(hub).await?;
        let mut receipts = self.store().receipts(hub).await?;
        let proofs = self.store().exit_proofs(hub).await?;
        self.hubs.raise_float_to_present(receipts.len()).await;
        // The covered receipts need a validator, so the open ones do not wait for them.
        let (exit, left_out) = tokio::join!(self.provider().exit(hub, &receipts, &proofs), async {
            self.hubs.left_out_or_reserve(&self.client().hub(hub).await?, &receipts).await
        });
        let (mut exit, left_out) = (exit?, left_out?);
        if !left_out.is_empty() {
            receipts.extend(left_out);
            exit = self.provider().exit(hub, &receipts, &proofs).await?;
        }
        self.check_store().await?;
        self.hubs.check_none_forgotten().await?;
        let unpaid = self.hubs.unpaid(&self.client().hub(hub).await?, exit.claimed).await?;
        Ok(Exit { unpaid: unpaid.max(exit.unpaid), ..exit })
    }

    /// As [`meterline_client::Client::freeze`], by [`Hubs::freeze_if_silent`].
    async fn await_freeze(&self, hub: HubId) -> Result<(), Error> {
        let first_epoch = self.client().hub(hub).await?.newest_epoch();
        let mut next = Height(0);
        loop {
            next = Height(self.client().ledger().reach(next).await?.0 + 1);
            let info = self.client().hub(hub).await?;
            if info.frozen.is_some() {
                return Ok(());
            }
            if info.newest_epoch() > first_epoch.next() {
                return Err(ClientError::Alive(hub).into());
            }
            self.hubs.freeze_if_silent(&info, next).await?;
        }
    }
}

impl Hubs {
    /// Freezes a silent hub, but only if its receipts can be presented. A freeze starts their
    /// deadline, and a hub may be silent only because its validators are away.
    async fn freeze_if_silent(&self, info: &HubInfo, now: Height) -> Result<(), Error> {
        let terms = self.provider.client().terms().await?;
        if info.frozen.is_some() || now < info.silent_from(&terms) {
            return Ok(());
        }
        // With no receipts to fetch proofs for, only our leaf shows that a validator is answering.
        if info.newest.is_some() && !self.save_exit_proofs(info).await? {
            self.provider.leaf(info).await?;
        }
        tracing::warn!(hub = %info.id, "the hub is silent: freezing it");
        Ok(self.provider.try_freeze(info.id).await?)
    }

    /// Makes sure that the store has the proofs of all its open receipts, under the hub's newest
    /// root. Returns whether there are any such receipts.
    async fn save_exit_proofs(&self, info: &HubInfo) -> Result<bool, Error> {
        let receipts = self.store.receipts(info.id).await?;
        let accounts = receipts.iter().map(|it| it.0.account.index).collect();
        if let Some(pairs) = self.save_proofs(info, accounts).await? {
            tracing::info!(hub = %info.id, pairs, "a root is late: saved proofs");
        }
        Ok(!receipts.is_empty())
    }

    /// A refund needs its pair's proof, and a frozen hub's validators need not outlast its credit.
    async fn save_refund_proofs(&self, info: &HubInfo) -> Result<(), Error> {
        let accounts = self.accounts_with_credit(info.id).await?;
        if let Some(pairs) = self.save_proofs(info, accounts).await? {
            tracing::info!(hub = %info.id, pairs, "the hub is frozen: saved the proofs for refunds");
        }
        Ok(())
    }

    /// Returns how many the store has now, if any were `missing`.
    async fn save_proofs(
        &self,
        info: &HubInfo,
        mut missing: BTreeSet<AccountIndex>,
    ) -> Result<Option<usize>, Error> {
        let Some(newest) = info.newest else { return Ok(None) };
        let mut proofs = self.store.exit_proofs(info.id).await?;
        proofs.retain(|proof| proof.root == newest.root);
        for proof in &proofs {
            missing.remove(&proof.account);
        }
        if missing.is_empty() {
            return Ok(None);
        }
        proofs.extend(self.provider.exit_proofs(info, &Vec::from_iter(missing)).await?);
        let pairs = proofs.len();
        self.store.save_exit_proofs(info.id, proofs).await.map(|()| Some(pairs))
    }

    /// Keeps only the proofs that refunds need: those of accounts with credit, and those that say whose
    /// receipts were left `unpaid`. Once the hub has paid out, its validators are not waited for.
    async fn keep_last_proofs(&self, info: &HubInfo, unpaid: Amount) -> Result<(), Error> {
        let mut needed = self.accounts_with_credit(info.id).await?;
        if unpaid > Amount::ZERO {
            let kept = self.store.uncompared_receipts(info.id).await?;
            needed.extend(kept.iter().map(|it| it.0.account.index));
        }
        match self.save_proofs(info, needed.clone()).await {
            Err(Error::Client(_)) if info.has_paid_out() && unpaid == Amount::ZERO => {}
            saved => drop(saved?),
        }
        let mut proofs = self.store.exit_proofs(info.id).await?;
        proofs.retain(|it| needed.contains(&it.account));
        self.store.save_exit_proofs(info.id, proofs).await
    }
}

/// The watcher's progress at one hub. All of it can be lost, at the price of doing a step again.
pub struct Guard {
    hubs: Arc<Hubs>,
    hub: Arc<Hub>,
    terms: Terms,
    slots: Arc<Mutex<Slots>>,
    /// The block of the hub's newest root, and the block at which we next fetch proofs under it.
    prefetch: Option<(Height, Height)>,
    freeze: Option<Freeze>,
    /// The takings when we last presented. Another process may add receipts.
    presented: Option<Amount>,
    backoff: Backoff,
    /// The takings when we last saved the proofs for refunds.
    proven: Option<Amount>,
}

impl Guard {
    /// What all the guards of one watcher share.
    pub fn slots(terms: &Terms) -> Arc<Mutex<Slots>> {
        Arc::new(Slots::new(late_interval(terms) / FETCHES_AN_INTERVAL, Os.random()).into())
    }

    pub fn new(hubs: Arc<Hubs>, hub: Arc<Hub>, terms: Terms, slots: Arc<Mutex<Slots>>) -> Self {
        Self {
            hubs,
            hub,
            terms,
            slots,
            prefetch: None,
            freeze: None,
            presented: None,
            backoff: Backoff::default(),
            proven: None,
        }
    }

    pub fn has_work(standing: &Standing, now: Height, terms: &Terms) -> bool {
        let Standing { info, takings, .. } = standing;
        let is_overdue = is_late(info, now, terms) || now >= info.silent_from(terms);
        let must_compare = standing.is_suspect() && (takings.is_open() || standing.has_covered);
        let has_work = info.frozen.is_some() || must_compare || (is_overdue && takings.is_open());
        standing.is_counted && !standing.is_retired && has_work
    }

    pub async fn look_after(&mut self) -> Result<(), Error> {
        let now = self.hubs.provider.client().ledger().reach(Height(0)).await?;
        let standing = self.hub.standing.lock().clone();
        if standing.info.frozen.is_some() {
            return self.recover(&standing, now).await;
        }
        let has_later_receipts = standing.takings.total > standing.takings.due(standing.rooted());
        let is_owed = has_later_receipts || standing.exposure() > Amount::ZERO;
        if is_owed && now >= standing.info.silent_from(&self.terms) {
            return self.freeze_if_silent(now).await;
        }
        if standing.is_suspect() {
            self.hubs.compare(&standing.info).await?;
        }
        if has_later_receipts {
            self.prefetch_if_late(&standing.info, now).await?;
        }
        Ok(())
    }

    async fn prefetch_if_late(&mut self, info: &HubInfo, now: Height) -> Result<(), Error> {
        let Some(newest) = info.newest.filter(|_| is_late(info, now, &self.terms)) else {
            return Ok(());
        };
        let book = |from| (newest.posted, self.slots.lock().book(info.id, from));
        self.prefetch.take_if(|(posted, _)| *posted != newest.posted);
        if now < self.prefetch.get_or_insert_with(|| book(now)).1 {
            return Ok(());
        }
        self.prefetch = Some(book(Height(now.0 + late_interval(&self.terms))));
        // A freeze starts a deadline, so it must not go unnoticed while no validator answers.
        tokio::select! {
            saved = self.hubs.save_exit_proofs(info) => saved.map(drop),
            () = self.moves_on(info) => Ok(()),
        }
    }

    /// Resolves when the ledger shows the hub frozen, or with a newer root.
    async fn moves_on(&self, from: &HubInfo) {
        let has_moved =
            |hub: Arc<Hub>| hub.is_frozen() || hub.standing.lock().rooted() > from.newest_epoch();
        while !self.hubs.look_up(self.hub.id).await.is_ok_and(has_moved) {
            sleep(BLOCK_INTERVAL / 2).await;
        }
    }

    async fn freeze_if_silent(&self, now: Height) -> Result<(), Error> {
        let info = self.hubs.look_up(self.hub.id).await?.standing.lock().info.clone();
        self.hubs.freeze_if_silent(&info, now).await?;
        self.hubs.look_up(info.id).await.map(drop)
    }

    /// Presents the open receipts while the window lasts, and then retires the hub.
    async fn recover(&mut self, standing: &Standing, now: Height) -> Result<(), Error> {
        let freeze = match self.freeze {
            Some(freeze) => freeze,
            None => *self.freeze.insert(self.hubs.provider.freeze(self.hub.id).await?),
        };
        if now >= freeze.closes {
            return self.retire().await;
        }
        let presented = self.present_if_due(standing, now, freeze).await;
        if self.proven != Some(standing.takings.total) {
            // Presenting must get its next try in time.
            let patience = BLOCK_INTERVAL * ((freeze.closes.0 - now.0) / 8).clamp(1, 300) as u32;
            if let Ok(saved) = timeout(patience, self.hubs.save_refund_proofs(&standing.info)).await
            {
                self.proven = saved.is_ok().then_some(standing.takings.total);
                return presented.and(saved);
            }
        }
        presented
    }

    async fn present_if_due(
        &mut self,
        standing: &Standing,
        now: Height,
        freeze: Freeze,
    ) -> Result<(), Error> {
        if self.presented == Some(standing.takings.total) || !self.backoff.is_due(now, &freeze) {
            return Ok(());
        }
        // Half of the window stays ours, whatever the instance whose turn it is does.
        let patience =
            BLOCK_INTERVAL * u32::try_from(freeze.closes.0 - now.0).unwrap_or(u32::MAX) / 2;
        let name = format!("present at {}", self.hub.id);
        let present = Box::pin(self.hubs.present(&standing.info, &freeze));
        Box::pin(self.hubs.store.in_turn(&name, patience, present)).await?;
        self.presented = Some(standing.takings.total);
        Ok(())
    }

    /// Claims the last of what a frozen hub owes. After that it is never looked at again.
    async fn retire(&self) -> Result<(), Error> {
        // A frozen hub is not followed, but its pool still changes.
        let info = &self.hubs.provider.client().hub(self.hub.id).await?;
        if !self
            .hubs
            .provider
            .client()
            .ledger()
            .reserved(info.id, self.hubs.provider.id())
            .await?
            .is_empty()
        {
            self.hubs.raise_float_to_present(0).await;
        }
        // Receipts that must wait do not hold up the claim.
        let kept = self.hubs.kept_fees(&[info.id]).await?;
        let settled = self.hubs.provider.settle_reserved_keeping(info.id, kept).await;
        let Some(mut claim) = self.hubs.claim_with_spare_fees(std::slice::from_ref(info)).await?
        else {
            sleep(KEY_INTERVAL).await;
            return Ok(settled?);
        };
        if let Some((_, error)) = claim.missed.pop() {
            return Err(error.into());
        }
        settled?;
        let claimed = self.hubs.provider.info().await?.paid_by(info.id);
        let unpaid = self.hubs.unpaid(info, claimed).await?;
        self.hubs.keep_last_proofs(info, unpaid).await?;
        if unpaid > Amount::ZERO {
            tracing::error!(hub = %info.id, %unpaid, "the frozen hub will never pay some receipts");
        }
        self.hubs
            .store
            .update_hub(info.id, move |view| view.record.retire(&mut view.takings, unpaid))
            .await?;
        self.hub.standing.lock().is_retired = true;
        Ok(())
    }
}
