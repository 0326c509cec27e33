//! Recovers payments whose answer was lost, and whose hub can no longer repeat it: the hub is
//! frozen, or the attempt is past its retry horizon. The provider may be paid for them all the same.
//!
//! ```text
//! each instance                          the holder of the count
//!   polls with its unanswered payments --> reads their pairs' leaves
//!   tallies those pairs in its store   <-- asks every instance
//!                                      --> decides, once it has all the tallies (`rules`)
//!   gives its payers credit            <--
//! ```
//!
//! The holder polls itself as a member would. Only what it has given is saved, because each poll
//! repeats all the rest. An instance that is away delays the decision, and never changes it.
//!
//! A tally must not miss a receipt that comes later. A gateway's log lists its open attempts, and the
//! decision waits for them. [`Keeper::accept`] logs no attempts, so each store first raises its
//! [fence](crate::exposure::Takings::fence), after which such a late receipt must be recovered too.
//! The open attempts of a member that has left are fenced likewise, so nothing waits for them.

mod handover;
mod overlap;
mod pending;
mod rounds;
mod rules;
mod saved;
mod work;

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
};

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{AccountId, Amount, Epoch, HubId, Submission, ledger::BLOCK_INTERVAL};
use parking_lot::Mutex;
use tokio::{
    sync::{OnceCell, watch},
    time::sleep,
};

pub use self::{
    pending::Pending,
    rules::{HubTally, PairTakings, Recoveries, Tally},
};
use self::{rounds::Desk, rules::Unanswered};
use crate::{
    Error, Keeper,
    exposure::Takings,
    hubs::{Hubs, Role},
    store::HubView,
    watch::outlast,
};

/// Tells those who wait for a payment what it is owed.
type Callers = watch::Sender<Option<Amount>>;

#[derive(Default)]
pub struct Recovery {
    /// This instance's unanswered payments, each with the callers that wait for its decision.
    waiting: Mutex<BTreeMap<[u8; 8], (Unanswered, Callers)>>,
    /// It is used only if this instance holds the count.
    desk: Mutex<Desk>,
    /// It is set when this member's trial ends, which must happen only once.
    inherited: OnceCell<()>,
}

/// What an instance tells the holder, once a second.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Poll {
    pub instance: u64,
    /// Which copy of its store this is. A backup on trial has none, and polls only to see the holder.
    generation: Option<u64>,
    unanswered: Vec<Unanswered>,
    /// The answer to the question of this round.
    tally: Option<(u64, Answer)>,
}

/// An instance's answer to a [`Question`].
#[derive(BorshSerialize, BorshDeserialize)]
struct Answer {
    tally: Tally,
    pending: BTreeMap<HubId, Pending>,
}

/// The holder's answer to a [`Poll`].
#[derive(BorshSerialize, BorshDeserialize)]
pub struct News {
    decided: Vec<([u8; 8], Amount)>,
    question: Option<Question>,
}

/// The holder's request for a tally.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Question {
    round: u64,
    ceilings: Vec<(AccountId, Amount)>,
    /// An instance must know of these freezes first, so that it begins no attempt after its tally.
    frozen: Vec<HubId>,
    /// For each hub, the last epoch whose steps this round may give as credit.
    fences: Vec<(HubId, Epoch)>,
}

impl Keeper {
    /// How many submissions wait in [`Self::recover`].
    pub fn recovering(&self) -> usize {
        self.hubs.recovery.waiting.lock().len()
    }

    /// Decides a submission whose outcome is [inconclusive](meterline_client::Error::Inconclusive).
    /// Returns how much the caller owes its payer, as work or as credit: what the
    /// provider is paid for that step, and no instance has taken. Asking again gets the same answer.
    ///
    /// The voucher's signature must have been checked, and the submission must not be sent again.
    /// This waits for a validator, and for every instance that has not [left](Self::leave).
    pub async fn recover(&self, submission: &Submission) -> Result<Amount, Error> {
        self.hubs.become_named().await?;
        let Submission { voucher, attempt, price } = *submission;
        let payment = Unanswered {
            attempt: attempt.0,
            account: voucher.account,
            total: voucher.total,
            price: price.unwrap_or(voucher.total),
        };
        let mut decision = {
            let mut waiting = self.hubs.recovery.waiting.lock();
            let new = || (payment, watch::Sender::new(None));
            waiting.entry(attempt.0).or_insert_with(new).1.subscribe()
        };
        tokio::select! {
            Ok(owed) = decision.wait_for(Option::is_some) => Ok(owed.unwrap_or_default()),
            error = self.store().failed() => Err(error),
        }
    }
}

impl Recovery {
    pub fn unanswered_ids(&self) -> BTreeSet<[u8; 8]> {
        self.waiting.lock().keys().copied().collect()
    }

    /// The instances that the holder has heard from lately.
    pub fn present(&self) -> BTreeSet<u64> {
        self.desk.lock().present()
    }

    /// Answers a poll, as the holder.
    pub fn answer(&self, poll: Poll) -> News {
        self.desk.lock().answer(poll)
    }

    fn unanswered(&self) -> Vec<Unanswered> {
        let mut waiting = self.waiting.lock();
        waiting.retain(|_, (_, callers)| !callers.is_closed());
        waiting.values().map(|(payment, _)| *payment).collect()
    }

    fn announce(&self, decided: Vec<([u8; 8], Amount)>) {
        let mut waiting = self.waiting.lock();
        for (attempt, owed) in decided {
            if let Some((_, callers)) = waiting.remove(&attempt) {
                callers.send_replace(Some(owed));
            }
        }
    }
}

impl Hubs {
    /// Polls the holder until the store fails.
    pub async fn keep_polling(&self) -> Result<Infallible, Error> {
        loop {
            match self.poll().await {
                // The holder is away, which the instance's health check already says.
                Err(Error::Count { .. }) => self.note_holder_away(),
                polled => outlast("make a tally", polled).await?,
            }
            sleep(BLOCK_INTERVAL / 2).await;
        }
    }

    async fn poll(&self) -> Result<(), Error> {
        // A backup speaks for its member once it has a payment of its own to take, or to ask about.
        if !self.recovery.unanswered().is_empty() {
            self.end_trial().await?;
        }
        let Some(question) = self.send_poll(None).await? else { return Ok(()) };
        for &hub in &question.frozen {
            if self.look_up(hub).await?.standing.lock().info.frozen.is_none() {
                return Ok(());
            }
        }
        for &(hub, epoch) in &question.fences {
            let raise =
                move |view: &mut HubView| view.takings.fence = view.takings.fence.max(Some(epoch));
            self.store.update_hub(hub, raise).await?;
        }
        let ceilings = question.ceilings.into_iter().collect();
        let unanswered = self.recovery.unanswered_ids();
        let (tally, mut pending) =
            self.store.tally_with_pending(Some(ceilings), unanswered).await?;
        pending.retain(|hub, _| question.fences.iter().any(|(asked, _)| asked == hub));
        // At a frozen hub every open attempt counts, since a presented receipt may pay for it.
        for &(hub, epoch) in question.fences.iter().filter(|it| !question.frozen.contains(&it.0)) {
            if let (Some(pending), Some(tally)) = (pending.get_mut(&hub), tally.get(&hub)) {
                self.narrow(pending, hub, epoch, &tally.takings).await?;
            }
        }
        // A root that leaves out one of our receipts would take that much from what is owed. This
        // comes after the tally, which is of no use once a later root has been checked.
        for (hub, _) in question.fences {
            let info = self.look_up(hub).await?.standing.lock().info.clone();
            if info.frozen.is_none() {
                self.compare(&info).await?;
            }
        }
        self.send_poll(Some((question.round, Answer { tally, pending }))).await.map(drop)
    }

    /// Narrows what is pending to a live hub's root of `epoch`. Most open attempts of a busy
    /// gateway are newer than that root, which their pairs' leaves show.
    async fn narrow(
        &self,
        pending: &mut Pending,
        hub: HubId,
        epoch: Epoch,
        takings: &Takings,
    ) -> Result<(), Error> {
        let info = self.look_up(hub).await?.standing.lock().info.clone();
        let accounts = Vec::from_iter(pending.pairs.keys().copied());
        let read = self.read_leaves(&info, &accounts).await.ok();
        pending.leaves = read.filter(|(root, _)| root.epoch >= epoch).unwrap_or_default().1;
        pending.logged.retain(|&logged, _| logged > epoch);
        if pending.backdated(takings, epoch) > Amount::ZERO {
            self.store.postpone_compaction().await?;
        }
        Ok(())
    }

    async fn send_poll(&self, tally: Option<(u64, Answer)>) -> Result<Option<Question>, Error> {
        let instance = self.store.instance();
        let is_trial = self.store.is_trial() && matches!(self.role, Role::Member(_));
        let generation = (!is_trial).then(|| self.store.restored());
        let poll = Poll { instance, generation, unanswered: self.recovery.unanswered(), tally };
        let news = match &self.role {
            Role::Member(holder) => {
                // The holder may have begun a new count, which we join by reporting.
                for hub in self.all() {
                    let is_asking = poll.unanswered.iter().any(|it| it.account.hub == hub.id);
                    hub.standing.lock().is_wanted |= is_asking;
                }
                holder.poll(poll).await?
            }
            Role::AsBefore | Role::Holder => self.recovery.answer(poll),
        };
        self.recovery.announce(news.decided);
        Ok(news.question)
    }
}
