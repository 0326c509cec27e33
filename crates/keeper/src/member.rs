//! A member's side of a shared count: it reports to the holder, and leaves when it stops.

use std::{collections::BTreeSet, sync::atomic::Ordering::SeqCst};

use meterline_protocol::{Amount, Epoch, HubId};

use crate::{
    Error,
    exposure::{Allowance, Forfeit, Grant, Report, RootCheck},
    hubs::{Hub, Hubs, Role},
    recovery::PairTally,
    share::Holder,
    standing::Standing,
    store::HubView,
};

impl Hubs {
    /// Gives a member's unused allowances back, so that other instances can use that room, and
    /// leaves its tally with the holder, so that they can recover payments without it.
    pub async fn leave(&self) -> Result<(), Error> {
        let Role::Member(holder) = &self.role else { return Ok(()) };
        self.has_left.store(true, SeqCst);
        for hub in self.all() {
            let _turn = hub.counting.lock().await;
            let limit = hub.standing.lock().allowance.limit;
            let give_back = move |view: &mut HubView| {
                view.takings.set_aside += limit.saturating_sub(view.takings.used());
                view.takings.clone()
            };
            let takings = self.store.update_hub(hub.id, give_back).await?;
            self.store.synced().await?;
            let instance = self.store.instance();
            self.report(holder, hub.id, &Report { instance, takings, need: None }).await?;
        }
        let mut tally = self.store.tally(None, BTreeSet::new()).await?;
        // Nothing need wait for our open attempts, because the holder fences them.
        tally.values_mut().flat_map(|hub| hub.pairs.values_mut()).for_each(PairTally::forget_open);
        holder.leave(self.store.instance(), tally).await
    }

    /// Undoes [`Self::leave`]. The holder learns of it from the next report.
    pub fn rejoin(&self) {
        if self.has_left.load(SeqCst) {
            self.has_left.store(false, SeqCst);
        }
    }

    /// The holder's spare room cannot be had without it, even at a hub that has nothing to report.
    /// Such a hub then reports until the holder answers.
    pub fn note_holder_away(&self) {
        for hub in self.all() {
            let mut standing = hub.standing.lock();
            standing.is_wanted |= std::mem::take(&mut standing.allowance.spare) > Amount::ZERO;
        }
    }

    /// Reports the takings, and asks for an allowance in which `need` fits.
    pub async fn ask_holder(
        &self,
        hub: &Hub,
        holder: &Holder,
        need: Amount,
    ) -> Result<(HubView, Allowance), Error> {
        let Standing { earnings, allowance, .. } = *hub.standing.lock();
        let prepare = move |view: &mut HubView| {
            if let Some(earnings) = earnings {
                view.record.count.note_root(earnings, &view.takings);
            }
            view.record.count.restart(Epoch(0));
            view.record.is_member = true;
            if need == Amount::ZERO {
                view.takings.give_back_surplus(allowance.limit);
            }
            view.clone()
        };
        let view = self.store.update_hub(hub.id, prepare).await?;
        // The holder may grant to others what we give back, so we must never forget that we did.
        self.store.synced().await?;
        let ask = async {
            let forfeit = self.forfeit(holder, hub.id, &view).await?;
            let (takings, need) = (view.takings.clone(), Some(need.saturating_add(forfeit.amount)));
            let report = Report { instance: self.store.instance(), takings, need };
            Ok::<_, Error>((self.report(holder, hub.id, &report).await?, forfeit))
        };
        let (grant, mut forfeit) = ask.await.inspect_err(|_| {
            // The holder's figures grow old, but the watcher must still see our own receipts.
            let mut standing = hub.standing.lock();
            standing.allowance.spare = Amount::ZERO;
            standing.allowance.exposure = standing.exposure();
            // Nobody tells us whether a root pays for them, so it must compare them itself.
            standing.allowance.root = RootCheck::Suspect(standing.rooted());
            standing.note_count(&view);
            standing.is_wanted = true;
        })?;
        if forfeit.began != grant.began {
            forfeit.amount = Amount::ZERO;
        }
        let catch_up = move |view: &mut HubView| {
            view.record.forfeit = forfeit;
            view.takings.total = view.takings.total.max(grant.total);
            view.takings.set_aside = view.takings.set_aside.max(grant.set_aside);
            view.takings.fence = view.takings.fence.max(grant.fence);
            view.takings.attempt_fence = view.takings.attempt_fence.max(grant.attempt_fence);
            view.takings.note_beginning(grant.began);
        };
        self.store.update_hub(hub.id, catch_up).await?;
        let limit = grant.allowance.limit.saturating_sub(forfeit.amount);
        Ok((view, Allowance { limit, ..grant.allowance }))
    }

    /// After a restore, this asks the holder what we have in hand, without asking for more.
    async fn forfeit(&self, holder: &Holder, hub: HubId, view: &HubView) -> Result<Forfeit, Error> {
        let restored = self.store.restored();
        if view.record.forfeit.restored == restored {
            return Ok(view.record.forfeit);
        }
        let takings = view.takings.clone();
        let report = Report { instance: self.store.instance(), takings, need: None };
        let grant = self.report(holder, hub, &report).await?;
        let amount = grant.allowance.limit.saturating_sub(grant.total + grant.set_aside);
        let forfeit = Forfeit { restored, began: grant.began, amount };
        self.store.update_hub(hub, move |view| view.record.forfeit = forfeit).await?;
        Ok(forfeit)
    }

    /// Sends a report. A count that is new to us may first ask about our open attempts.
    async fn report(&self, holder: &Holder, hub: HubId, report: &Report) -> Result<Grant, Error> {
        let mut undecided = None;
        loop {
            if let Some(grant) = holder.report(hub, report, undecided).await? {
                return Ok(grant);
            }
            undecided = Some(self.store.accounts().await?.undecided(hub));
        }
    }
}
