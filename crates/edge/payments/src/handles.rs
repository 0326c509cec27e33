//! A request's hold on its call. If one is dropped, the payer keeps what it had no answer for.

use std::{
    future::pending,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use bytes::Bytes;
use meterline_orders::{
    CallId, Closed, Command, Ending, Progress, Reply, Standing, Token, Verdict, Work,
};
use meterline_protocol::{Amount, PublicKey};
use tokio::{
    sync::watch,
    task::JoinSet,
    time::{Instant, sleep},
};

use crate::{
    Unavailable,
    processor::{HAND_BACK_AFTER, HUB_TIMEOUT, STORE_RETRY, Shared},
};

/// A call that waits for its payer reads a shared store after a quarter of the time that it has
/// waited, within these bounds.
const POLL: [Duration; 2] = [Duration::from_millis(5), Duration::from_millis(500)];

/// Cancels what one request did, if it is dropped while it is armed.
pub(crate) struct CancelGuard {
    pub shared: Arc<Shared>,
    pub signer: PublicKey,
    pub call: CallId,
    pub token: Token,
    pub is_armed: bool,
    pub has_worked: bool,
    pub released: Option<Arc<Released>>,
}

/// The worth of a call's output that has left ahead of its charge. If the call then fails to finish,
/// it is charged that much, however long the store is away.
/// The last owner saves it, so it can still be raised after [`RunningCall::finish`] has failed.
pub struct Released {
    shared: Arc<Shared>,
    signer: PublicKey,
    call: CallId,
    unsaved: AtomicU64,
}

impl Released {
    pub fn raise_to(&self, worth: Amount) {
        self.unsaved.fetch_max(worth.0, SeqCst);
    }

    fn checkpoint(&self) -> Option<Command> {
        let charge = Amount(self.unsaved.load(SeqCst));
        (charge > Amount::ZERO).then_some(Command::Checkpoint { call: self.call, charge })
    }
}

impl Drop for Released {
    fn drop(&mut self) {
        if let Some(checkpoint) = self.checkpoint() {
            self.shared.run_in_background(self.signer, vec![checkpoint], || ());
        }
    }
}

impl CancelGuard {
    /// It must come before the command that frees the call's funds.
    fn last_checkpoint(&self) -> Option<Command> {
        self.released.as_ref()?.checkpoint()
    }

    /// It outlasts a failover of the store.
    pub async fn run(&self, command: Command, answer: Option<Bytes>) -> Result<Reply, Unavailable> {
        let deadline = Instant::now() + HUB_TIMEOUT;
        loop {
            match self.shared.run_with_answer(self.signer, command.clone(), answer.clone()).await {
                Err(_) if Instant::now() < deadline => sleep(STORE_RETRY).await,
                result => return result,
            }
        }
    }
}

impl Drop for CancelGuard {
    fn drop(&mut self) {
        if self.is_armed {
            let Self { call, token, has_worked, .. } = *self;
            let command = if has_worked {
                Command::Cancel { call, token }
            } else {
                Command::Unstart { call, token }
            };
            let commands = self.last_checkpoint().into_iter().chain([command]).collect();
            self.shared.run_in_background(self.signer, commands, || ());
        }
    }
}

/// A call whose work this request does. If it is dropped, the call is charged its checkpoint, or is
/// left for a retry to run if its work had not [begun](Self::begin).
pub struct RunningCall {
    guard: CancelGuard,
    progress: Progress,
    is_closed: bool,
    /// Whether its payer can fetch a stored answer from another instance.
    may_hand_back: bool,
    is_leaving: bool,
    news: Subscription,
}

/// A running call's entry in [`Shared::running`].
struct Subscription {
    shared: Arc<Shared>,
    key: (CallId, PublicKey),
    verdicts: watch::Receiver<Option<Verdict>>,
    /// Reads a shared store for as long as the call waits for its payer.
    polling: Option<JoinSet<()>>,
}

impl Drop for Subscription {
    fn drop(&mut self) {
        self.shared.running.lock().remove(&self.key);
    }
}

/// How a call ended, and where its payer then stood.
pub enum Finished {
    /// The charge is durable, so the answer may leave.
    Charged { charge: Amount, delivery: Unconfirmed, standing: Standing },
    /// The answer is stored. It must not leave until an order has paid for it.
    Due { funded: Amount, cost: Amount, standing: Standing },
    /// Another instance took this one for dead, and closed the call. The answer must not leave.
    Interrupted { charge: Amount, standing: Standing },
}

/// A charge whose answer has yet to leave. If this is dropped, or the instance dies, the charge is
/// taken back when its payer says that it had no answer.
pub struct Unconfirmed(pub(crate) CancelGuard);

impl RunningCall {
    pub(crate) fn new(guard: CancelGuard, progress: Progress, may_hand_back: bool) -> Self {
        let (shared, key) = (guard.shared.clone(), (guard.call, guard.signer));
        let (sender, verdicts) = watch::channel(None);
        shared.running.lock().insert(key, sender);
        let news = Subscription { shared, key, verdicts, polling: None };
        Self { guard, progress, is_closed: false, may_hand_back, is_leaving: false, news }
    }

    /// Call it before any of the work is done. The call then never runs again.
    pub fn begin(&mut self) {
        self.guard.has_worked = true;
    }

    pub fn id(&self) -> CallId {
        self.guard.call
    }

    pub fn signer(&self) -> PublicKey {
        self.guard.signer
    }

    /// As of the last [`Self::changed`] or [`Self::refresh`]. Release only what `funded` covers.
    pub fn progress(&self) -> Progress {
        self.progress
    }

    /// Whether another instance is known to have closed the call. It will get no more money.
    pub fn is_closed(&self) -> bool {
        self.is_closed
    }

    /// Waits until the payer has raised the funds, declined or left, at any instance, or the call
    /// has been closed. It is safe to cancel. Call it only while the payer has been asked for money,
    /// because from then until it resolves a shared store is polled.
    pub async fn changed(&mut self) -> Progress {
        let (before, news) = (self.progress, &mut self.news);
        if self.is_closed {
            return pending().await;
        }
        let polling = news.polling.get_or_insert_default();
        if polling.is_empty() {
            polling.spawn(poll(news.shared.clone(), self.guard.signer, self.guard.call));
        }
        while self.progress == before && !self.is_closed {
            self.news.verdicts.changed().await.expect("the sender is kept until we are dropped");
            self.refresh();
        }
        self.progress
    }

    /// Takes in what this instance has heard of the call, and does not read the store.
    pub fn refresh(&mut self) {
        match *self.news.verdicts.borrow_and_update() {
            Some(Verdict::Running(new)) if new != self.progress => self.progress = new,
            Some(Verdict::Running(_)) | None => return,
            Some(_) => self.is_closed = true,
        }
        self.news.polling = None;
    }

    /// Saves what the call is charged if this instance dies. It is on its way when this returns, so
    /// the future, which says whether it was saved, may be dropped.
    pub fn checkpoint(&self, charge: Amount) -> impl Future<Output = bool> + Send + use<> {
        let (shared, signer, call) = (self.guard.shared.clone(), self.signer(), self.id());
        let saving = tokio::spawn(async move {
            let reply = shared.run(signer, Command::Checkpoint { call, charge }).await;
            reply.map(|reply| shared.announce(signer, call, &reply.verdict)).is_ok()
        });
        async { saving.await.unwrap_or(false) }
    }

    pub fn released(&mut self) -> Arc<Released> {
        let CancelGuard { ref shared, signer, call, ref mut released, .. } = self.guard;
        let new = || Released { shared: shared.clone(), signer, call, unsaved: 0.into() }.into();
        released.get_or_insert_with(new).clone()
    }

    /// Its answer will leave whole even if the call was closed, so [`Self::finish`] charges and stores it then too.
    pub fn note_leaving(&mut self) {
        self.is_leaving = true;
    }

    /// Whether the store can be away while this process lives, or another instance can close the call.
    pub fn has_shared_store(&self) -> bool {
        self.guard.shared.store.is_shared()
    }

    /// Asks the store whether the call's funds are still held. It outlasts a failover.
    pub async fn holds_funds(&self) -> Result<bool, Unavailable> {
        let reply = self.guard.run(Command::Read { call: self.id() }, None).await?;
        Ok(matches!(reply.verdict, Verdict::Running(_)))
    }

    /// It rises with each retry of the call, at any instance.
    pub async fn newest_seq(&self) -> Result<u32, Unavailable> {
        Ok(self.guard.shared.run(self.signer(), Command::Read { call: self.id() }).await?.seq)
    }

    /// Saves the charge and the answer in one commit. It outlasts a failover of the store. After an
    /// error the answer must not leave, and a retry of the order finds out what was saved.
    ///
    /// If this instance loses the store, and a retry can fetch the answer, it fails early. The commit
    /// is then still tried for as long.
    pub async fn finish(self, work: Work, answer: Option<Bytes>) -> Result<Finished, Unavailable> {
        if !self.may_hand_back || answer.is_none() {
            return self.save(work, answer).await;
        }
        let (shared, released) = (self.guard.shared.clone(), self.guard.released.clone());
        let lost = async move {
            sleep(HAND_BACK_AFTER).await;
            loop {
                let has_left = released.as_ref().is_some_and(|it| it.checkpoint().is_some());
                if let Some(why) = shared.health.lock().store_trouble.clone().filter(|_| !has_left)
                {
                    return why;
                }
                sleep(STORE_RETRY).await;
            }
        };
        let mut saving = Box::pin(self.save(work, answer));
        tokio::select! {
            biased;
            finished = &mut saving => finished,
            why = lost => {
                tokio::spawn(saving);
                Err(why)
            }
        }
    }

    async fn save(self, work: Work, answer: Option<Bytes>) -> Result<Finished, Unavailable> {
        let mut guard = self.guard;
        let command = Command::Finish { call: guard.call, work, has_answer: answer.is_some() };
        let whole = (self.is_leaving && answer.is_some())
            .then_some(Command::Checkpoint { call: guard.call, charge: work.cost });
        let mut reply = guard.run(command.clone(), answer.clone()).await?;
        if matches!(reply.verdict, Verdict::Closed { closed, .. } if closed.ending != Ending::Finished)
            && let Some(checkpoint) = whole.or_else(|| guard.last_checkpoint())
        {
            guard.run(checkpoint, None).await?;
            // The repeat stores an answer that is now paid for, and gives the new charge and standing.
            reply = guard.run(command, answer).await?;
        }
        let standing = reply.standing;
        guard.is_armed = matches!(reply.verdict, Verdict::Closed { must_confirm: true, .. });
        Ok(match reply.verdict {
            Verdict::Closed { closed: Closed { ending: Ending::Finished, charge, .. }, .. } => {
                guard.released.take().inspect(|it| it.unsaved.store(0, SeqCst));
                Finished::Charged { charge, delivery: Unconfirmed(guard), standing }
            }
            Verdict::Due { funded, cost } => Finished::Due { funded, cost, standing },
            Verdict::Closed { closed, .. } => {
                Finished::Interrupted { charge: closed.charge, standing }
            }
            _ => Finished::Interrupted { charge: Amount::ZERO, standing },
        })
    }
}

impl Unconfirmed {
    pub fn id(&self) -> CallId {
        self.0.call
    }

    pub fn signer(&self) -> PublicKey {
        self.0.signer
    }

    /// The answer is leaving, so the charge stands.
    pub fn confirm(self) {
        self.confirm_then(|| ());
    }

    /// As [`Self::confirm`], and calls `saved` once the store has that.
    pub fn confirm_then(self, saved: impl FnOnce() + Send + 'static) {
        let call = self.id();
        self.end(Command::Confirm { call }, saved);
    }

    /// The payer's connection ended when only `released` of the answer's worth had left. It calls
    /// `saved` once the store has that.
    pub fn break_off_then(self, released: Amount, saved: impl FnOnce() + Send + 'static) {
        let call = self.id();
        self.end(Command::BreakOff { call, released }, saved);
    }

    /// As [`Self::break_off_then`], and gives the call's last charge and where its payer then stands.
    pub async fn break_off(mut self, released: Amount) -> Result<(Amount, Standing), Unavailable> {
        let call = self.id();
        self.0.run(Command::BreakOff { call, released }, None).await?;
        self.0.is_armed = false;
        // It changes nothing in a call that is closed.
        let repeat = Command::Finish { call, work: Work::default(), has_answer: false };
        match self.0.run(repeat, None).await? {
            Reply { verdict: Verdict::Closed { closed, .. }, standing, .. } => {
                Ok((closed.charge, standing))
            }
            _ => Err(Unavailable("the store no longer has the call".into())),
        }
    }

    /// The answer will not leave, through no fault of its payer's.
    pub fn take_back(self) {
        let call = self.id();
        self.end(Command::TakeBack { call }, || ());
    }

    fn end(mut self, command: Command, saved: impl FnOnce() + Send + 'static) {
        if std::mem::take(&mut self.0.is_armed) {
            self.0.shared.run_in_background(self.0.signer, vec![command], saved);
        } else {
            saved();
        }
    }
}

impl Shared {
    /// Tells a call that runs here what a commit has shown of it. Replies can overtake each other,
    /// so only what is newer is passed on.
    pub fn announce(&self, signer: PublicKey, call: CallId, verdict: &Verdict) {
        let running = self.running.lock();
        let Some(sender) = running.get(&(call, signer)) else { return };
        sender.send_if_modified(|known| {
            let age = |it: &Progress| (it.funded, it.declined, it.is_abandoned);
            let is_newer = match (&*known, verdict) {
                (Some(Verdict::Running(old)), Verdict::Running(new)) => age(new) > age(old),
                (None, Verdict::Running(_)) | (_, Verdict::Closed { .. }) => true,
                _ => false,
            };
            if is_newer {
                *known = Some(verdict.clone());
            }
            is_newer
        });
    }
}

/// A store of our own is read once, in case an order came before the call was subscribed.
async fn poll(shared: Arc<Shared>, signer: PublicKey, call: CallId) {
    let began = Instant::now();
    loop {
        sleep((began.elapsed() / 4).clamp(POLL[0], POLL[1])).await;
        if let Ok(reply) = shared.run(signer, Command::Read { call }).await {
            shared.announce(signer, call, &reply.verdict);
        }
        if !shared.store.is_shared() {
            return;
        }
    }
}
