//! One voucher's way to one of three outcomes (R3).

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use meterline_protocol::{
    Amount, HubId, ProviderId, Receipt, Refusal, Statement, Submission, Voucher,
};
use parking_lot::Mutex;
use tokio::{
    sync::oneshot,
    time::{Instant, sleep, timeout},
};

use crate::{
    Client, Error, Identity, PATIENCE, Trouble,
    link::{Limits, Link, Sent, Sink, Verified},
};

/// How long an early voucher waits while its pair's total stands still. A failover can keep its
/// predecessor, on another instance's link, for about this long.
const HOLD: Duration = Duration::from_secs(3);
/// A tiny step behind a large one looks hundreds of steps ahead, so long turns must be earned by waiting.
const FIRST_TURN: Duration = Duration::from_millis(40);

#[must_use = "serve only if it is `Paid`"]
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// This call, and no other, made the total rise. Serve, and keep the receipt with its voucher.
    Paid(Receipt),
    /// Do not serve. After a failover, see [`crate::Provider::has_strayed`].
    Refused(Reason),
    /// The voucher may or may not have been taken. [`crate::Provider::submit`] the same submission to find out.
    Unknown { submission: Submission, why: Error },
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Reason {
    #[error(transparent)]
    Hub(Refusal),
    /// With the receipt that the earlier attempt got (R4).
    #[error("this voucher has bought work already: sign a higher one")]
    Replay(Receipt),
    #[error("the voucher pays another provider: sign one for provider {ours}")]
    NotOurs { ours: ProviderId },
    #[error("the ledger knows no hub {0}: check the account")]
    UnknownHub(HubId),
    /// The provider's own limit (R16). The hub was not asked.
    #[error("the provider takes at most {room} more through this hub just now: pay less, or later")]
    OverCap { room: Amount },
}

impl Reason {
    /// Whether no copy of the submission can be taken later either. A total never falls, but a
    /// gap closes and a deposit is topped up.
    pub fn is_final(&self) -> bool {
        use Refusal::*;
        match self {
            Self::Hub(Superseded { .. } | Underpaid { .. }) | Self::Replay(_) => true,
            Self::Hub(WrongHub { .. } | BadSignature | Frozen) => true,
            Self::NotOurs { .. } | Self::UnknownHub(_) => true,
            Self::Hub(Early { .. } | OverLimit { .. }) | Self::OverCap { .. } => false,
            Self::Hub(UnknownAccount | UnknownProvider | TooManyPairs) => false,
        }
    }
}

type Waiter = oneshot::Sender<Result<Receipt, Refusal>>;

/// When a link last lost sight of a submission that it had sent, or perhaps had.
type Strayed = Arc<Mutex<Option<Instant>>>;

struct Wake(Strayed);

impl Sink for Wake {
    type Token = Waiter;

    fn deliver(&mut self, sent: Sent<Waiter>, outcome: Result<Verified<'_>, Refusal>) {
        if sent.resent {
            *self.0.lock() = Some(Instant::now());
        }
        let _ = sent.token.send(outcome.map(|verified| verified.receipt()));
    }

    fn wants(&self, waiter: &Waiter) -> bool {
        *self.0.lock() = Some(Instant::now());
        !waiter.is_closed()
    }
}

struct Way {
    link: Link<Waiter>,
    strayed: Strayed,
}

/// Carries submissions to their hubs in one party's name. Clones share one link to each hub.
#[derive(Clone)]
pub(crate) struct Courier {
    client: Client,
    pub identity: Identity,
    pub patience: Duration,
    ways: Arc<Mutex<BTreeMap<HubId, Arc<Way>>>>,
}

impl Courier {
    pub fn new(client: &Client, identity: Identity) -> Self {
        Self { client: client.clone(), identity, patience: PATIENCE, ways: Arc::default() }
    }

    /// A first attempt at `voucher`.
    pub fn attempt(&self, voucher: Voucher, price: Option<Amount>) -> Submission {
        Submission { voucher, price, attempt: self.client.system.random().into() }
    }

    pub async fn submit(&self, submission: Submission) -> Outcome {
        let hub = submission.voucher.account.hub;
        let why = match timeout(self.patience, self.decide(submission)).await {
            Ok(Ok(Ok(receipt))) if is_paid(&submission, &receipt.statement) => {
                return Outcome::Paid(receipt);
            }
            Ok(Ok(Ok(receipt))) => return Outcome::Refused(Reason::Replay(receipt)),
            Ok(Ok(Err(refusal))) => return Outcome::Refused(Reason::Hub(refusal)),
            Ok(Err(Error::UnknownHub(hub))) => return Outcome::Refused(Reason::UnknownHub(hub)),
            Ok(Err(why)) => why,
            Err(_) => {
                let trouble = self.ways.lock().get(&hub).and_then(|way| way.link.trouble());
                Error::Hub { hub, trouble: trouble.unwrap_or(Trouble::Silent) }
            }
        };
        Outcome::Unknown { submission, why }
    }

    pub fn has_strayed(&self, hub: HubId, since: Instant) -> bool {
        self.ways.lock().get(&hub).is_some_and(|way| *way.strayed.lock() >= Some(since))
    }

    async fn decide(&self, submission: Submission) -> Result<Result<Receipt, Refusal>, Error> {
        let hub = submission.voucher.account.hub;
        // Holding ends in time for its last try to be answered, or a refusal would become unknown.
        let (began, last_try) = (Instant::now(), self.patience - self.patience / 10);
        let Way { link, .. } = &*self.way(hub).await?;
        let mut standstill: Option<(Amount, Instant)> = None;
        loop {
            let (waiter, answer) = oneshot::channel();
            link.submit(submission, waiter).map_err(|_| Error::at(hub)(Trouble::Backlog))?;
            let answer = answer.await.map_err(|_| Error::at(hub)(Trouble::Silent))?;
            let Err(Refusal::Early { total }) = answer else { return Ok(answer) };
            standstill = standstill.filter(|&(before, _)| before == total);
            let still_for = standstill.get_or_insert((total, Instant::now())).1.elapsed();
            let turn = turn(&submission, total).min(FIRST_TURN + began.elapsed());
            let pause = still_for / 4 + turn;
            if still_for > HOLD || began.elapsed() + pause > last_try {
                return Ok(answer);
            }
            sleep(pause).await;
        }
    }

    async fn way(&self, hub: HubId) -> Result<Arc<Way>, Error> {
        if let Some(way) = self.ways.lock().get(&hub) {
            return Ok(way.clone());
        }
        let (route, strayed) = (self.client.route(hub).await?, Strayed::default());
        let open = || {
            let wake = Wake(strayed.clone());
            let link = Link::open(route, self.identity.clone(), Limits::default(), wake);
            Arc::new(Way { link, strayed })
        };
        Ok(self.ways.lock().entry(hub).or_insert_with(open).clone())
    }
}

/// A repeat gets its original statement whatever price it names. So the attempt id is not enough:
/// a payer that knew it could have gone ahead of us with a smaller step.
fn is_paid(submission: &Submission, statement: &Statement) -> bool {
    let rise = statement.total.saturating_sub(statement.previous);
    statement.attempt == submission.attempt
        && rise > Amount::ZERO
        && submission.price.is_none_or(|price| price == rise)
}

/// An early voucher waits longer the further ahead it is. So a burst that arrived shuffled comes
/// back nearly sorted, though its instances know nothing of each other.
fn turn(submission: &Submission, total: Amount) -> Duration {
    let ahead = submission.voucher.total.saturating_sub(total);
    let steps = ahead.0 / submission.price.map_or(1, |price| price.0.max(1));
    Duration::from_millis(steps.saturating_sub(1).clamp(1, 500))
}
