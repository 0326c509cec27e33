//! A member's side of a shared count: it reports to the holder, and leaves when it stops.

use std::{collections::BTreeSet, sync::atomic::Ordering::SeqCst};

use meterline_protocol::Amount;

use crate::{
    Error,
    exposure::{Allowance, Grant, Report, RootCheck, Takings},
    hubs::{Hub, Hubs, Role},
    share::Holder,
    store::HubView,
};

impl Hubs {
    /// Gives a member's unused allowances back, so that other instances can use that room, and
    /// leaves its tally with the holder, so that they can recover payments without it.
    pub async fn leave(&self) -> Result<(), Error> {
        let Role::Member(holder) = &self.role else { return self.leave_named().await };
        if self.store.is_trial() {
            return Ok(());
        }
        self.has_left.store(true, SeqCst);
        for hub in self.all() {
            let _turn = hub.counting.lock().await;
            let limit = hub.standing.lock().allowance.limit;
            let give_back = move |view: &mut HubView| {
                view.takings.give_back_all(limit);
                view.takings.clone()
            };
            let takings = self.store.update_hub(hub.id, give_back).await?;
            self.store.synced().await?;
            self.report(holder, &hub, takings, None).await?;
        }
        let tally = self.store.tally(None, BTreeSet::new()).await?;
        holder.save_tally(self.store.instance(), tally, true).await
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
            if std::mem::take(&mut standing.allowance.spare) > Amount::ZERO {
                (standing.is_wanted, standing.has_missed_holder) = (true, true);
            }
        }
    }

    /// Reports the takings, and asks for an allowance in which `need` fits.
    pub async fn ask_holder(
        &self,
        hub: &Hub,
        holder: &Holder,
        need: Amount,
    ) -> Result<(HubView, Allowance), Error> {
        let limit = hub.standing.lock().allowance.limit;
        let (view, allowance) = self.ask_once(hub, holder, need, limit).await?;
        // After a restart only the holder knows what we have in hand. A frozen hub may be retired
        // before the next recount, so that is given back now.
        if need == Amount::ZERO && hub.is_frozen() && allowance.limit > view.takings.used() {
            return self.ask_once(hub, holder, need, allowance.limit).await;
        }
        Ok((view, allowance))
    }

    /// It first gives back the part of `limit` that is not needed. At a frozen hub that is all of
    /// it, so that the holder can tell that we will take no more than we have reported.
    async fn ask_once(
        &self,
        hub: &Hub,
        holder: &Holder,
        need: Amount,
        limit: Amount,
    ) -> Result<(HubView, Allowance), Error> {
        let earnings = hub.standing.lock().earnings;
        let is_frozen = hub.is_frozen();
        let is_on_trial = self.store.is_trial() && need == Amount::ZERO;
        let is_backup = self.store.is_trial();
        let prepare = move |view: &mut HubView| {
            // A former holder keeps its count until a holder answers, because it may yet hold the next.
            if is_backup || !view.record.count.has_history() {
                view.record.become_member(earnings, &view.takings);
            }
            match need {
                Amount::ZERO if is_frozen => view.takings.give_back_all(limit),
                Amount::ZERO => view.takings.give_back_surplus(limit),
                _ => {}
            }
            view.clone()
        };
        let view = self.store.update_hub(hub.id, prepare).await?;
        // The holder may grant to others what we give back, so we must never forget that we did.
        self.store.synced().await?;
        let grant = self.report(holder, hub, view.takings.clone(), Some(need)).await;
        let grant = grant.inspect_err(|_| {
            // The holder's figures grow old, but the watcher must still see our own receipts.
            let mut standing = hub.standing.lock();
            standing.allowance.spare = Amount::ZERO;
            standing.allowance.exposure = standing.exposure();
            // Nobody tells us whether a root pays for them, so it must compare them itself.
            standing.allowance.root = RootCheck::Suspect(standing.rooted());
            standing.note_count(&view);
            (standing.is_wanted, standing.has_missed_holder) = (true, true);
        })?;
        let total = self.store.update_hub(hub.id, |view| view.takings.total).await?;
        if total < grant.reported {
            return Err(self.store.end_as_old("its holder has heard of later sales"));
        }
        let catch_up = move |view: &mut HubView| {
            view.record.become_member(earnings, &view.takings);
            view.takings.total = view.takings.total.max(grant.total);
            view.takings.set_aside = view.takings.set_aside.max(grant.set_aside);
            view.takings.fence = view.takings.fence.max(grant.fence);
            view.takings.attempt_fence = view.takings.attempt_fence.max(grant.attempt_fence);
            // The report that ends a trial must show which count the backup is from.
            if !is_on_trial {
                view.takings.note_beginning(grant.began);
            }
        };
        self.store.update_hub(hub.id, catch_up).await?;
        Ok((view, grant.allowance))
    }

    /// Sends a report. A count that is new to us may first ask about our open attempts.
    async fn report(
        &self,
        holder: &Holder,
        hub: &Hub,
        takings: Takings,
        need: Option<Amount>,
    ) -> Result<Grant, Error> {
        if need > Some(Amount::ZERO) {
            self.end_trial().await?;
        }
        let (instance, restored) = (self.store.instance(), self.store.restored());
        // A backup's count lacks the later sales. None is left once its trial has ended.
        let is_in_use = !self.store.is_trial();
        let view = self.store.view(hub.id).await?.filter(|it| is_in_use && !it.record.is_member);
        let report = Report {
            instance,
            restored,
            adopted_from: self.store.adopted_from(),
            is_in_use,
            knows_of_freeze: hub.is_frozen(),
            handover: view.map(|it| it.record.count.hand_over(&it.takings)),
            takings,
            need,
        };
        let mut undecided = None;
        loop {
            if let Some(grant) = holder.report(hub.id, &report, undecided).await? {
                return Ok(grant);
            }
            // The holder takes the handover only from the next report, so it has these first.
            if report.handover.is_some() {
                self.hand_over_recoveries(holder, hub.id).await?;
            }
            undecided = Some(self.store.accounts().await?.undecided(hub.id));
        }
    }
}
