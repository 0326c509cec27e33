//! Pays unused credit back, from the [float](crate::float) on the ledger.
//!
//! Only a transaction that the store holds is ever sent, and it stays there until the ledger has
//! executed it or never can. So any instance may do any step, at any time, and do it again.
//!
//! A copy of the store from before a transfer would pay the same credit again. So each transfer names
//! all that its signer has had back, and the ledger, which counts that too, refuses one that is behind.

mod earlier;
mod funds;
mod secured;
mod unsigned;

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    pin::pin,
    time::Duration,
};

use futures_util::{StreamExt, future::join_all, stream};
use meterline_client::ledger::Error as LedgerError;
use meterline_host::{Os, System};
use meterline_orders::{Command, RefundStep, Refunds};
pub use meterline_orders::{MIN_REFUND, OpenRefund, Transfer};
use meterline_payments::Unavailable;
use meterline_protocol::{
    AccountId, Amount, Height, HubId, PublicKey,
    ledger::{
        Action, BLOCK_INTERVAL, Failure, MAX_REPAID, Rejection, Repaid, Repayment, TransactionId,
    },
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use self::{
    funds::Funds,
    secured::{Next, Proof},
};
pub use self::{funds::Waiting, unsigned::Unsigned};
use crate::{Error, Keeper, exposure::sum, pace::rest_after, watch::KEY_INTERVAL};

/// The most refunds in one round, which is a sixth of a block.
const PAGE: usize = 1000;
/// The most transfers that an instance waits for at once. That is half of what its ledger's client takes.
const MAX_SENDING: usize = 4 * PAGE;
/// All signers are searched this many times in an idle period: by default, every ten minutes.
const SEARCHES_PER_PERIOD: u32 = 144;
const WARNING_INTERVAL: Duration = Duration::from_secs(60);
/// A claim for a refund costs us fees, at a payer's bidding. So there is one in this time, and this many at once.
const REFILLS: (Duration, u32) = (Duration::from_secs(60), 16);

/// What an instance last knew of its refunds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Vitals {
    /// What the float holds.
    pub float: Amount,
    pub waiting: Waiting,
    /// What it has refunded beyond all that the store has debited.
    pub unsigned: Amount,
    has_baseline: bool,
    /// Whether the last claim for those that wait for the float has brought nothing.
    is_dry: bool,
}

#[derive(Clone)]
pub struct RefundPolicy {
    /// Credit that has not changed for this long goes back unasked.
    pub idle: Duration,
}

/// Why some refund must wait.
#[derive(Debug, thiserror::Error)]
pub enum Obstacle {
    #[error(
        "refunds of {0} are beyond the daily ceiling: the payee can raise it with `meterline float --ceiling`"
    )]
    AtCeiling(Amount),
    #[error(
        "the float lacks the money for refunds of {0}: later earnings fill it, and so does `meterline float --fund`"
    )]
    Unfunded(Amount),
    #[error("the hot key cannot spare the fees for refunds of {0}: transfer money to it")]
    NoFees(Amount),
    #[error(
        "the ledger no longer knows whether signer {0} had its refund: see `meterline refunds`"
    )]
    Forgotten(PublicKey),
    #[error("signer {0} has a payment or a refund under way: let a gateway finish that first")]
    Undecided(PublicKey),
    #[error("the ledger has not decided transaction {0} within a minute")]
    Slow(TransactionId),
    #[error("no validator of hub {0} has answered")]
    NoProofs(HubId),
    #[error(
        "a hub of signer {0} is down and not frozen, so it cannot show that the credit is unspent"
    )]
    Unanchored(PublicKey),
    #[error(
        "the ledger's counts for signer {0} lack earlier refunds, or are full: the payee can run \
         `meterline float --unlock-counts`"
    )]
    Uncounted(PublicKey),
    #[error(
        "the hot key cannot spare the fee that locks its counts of refunds: transfer money to it"
    )]
    Unlocked,
    #[error(transparent)]
    Keeper(#[from] Error),
    #[error(transparent)]
    Client(#[from] meterline_client::Error),
    #[error(transparent)]
    Ledger(#[from] LedgerError),
    #[error(transparent)]
    Store(#[from] Unavailable),
}

type Result<T = (), E = Obstacle> = std::result::Result<T, E>;
/// A transfer that was executed and not paid has a failure.
type Paid = Result<(), Option<Failure>>;
type Page = [(PublicKey, OpenRefund)];

/// When and where the search for idle credit goes on. A signer that cannot be paid stays idle.
struct Search {
    at: Instant,
    after: Option<PublicKey>,
}

/// What one instance's rounds share with the transfers that they have started.
#[derive(Default)]
struct Progress {
    sending: BTreeMap<TransactionId, Amount>,
    /// The last trouble of any of them.
    obstacle: Option<Obstacle>,
    /// Accounts whose receipts were presented before there was a float. The ledger has no note of those.
    unnoted: BTreeSet<AccountId>,
    /// Refunds that wait for money are not proven again until then.
    rests_until: Option<Instant>,
}

impl RefundPolicy {
    fn idle_since_s(&self) -> u32 {
        (Os.unix_ms() / 1000).saturating_sub(self.idle.as_secs()) as u32
    }
}

impl Keeper {
    /// Pays the refunds that payers ask for, and those of idle credit. The keeper must have been
    /// [opened to sell](Self::open_to_sell). All trouble is logged, and outlasted.
    pub async fn keep_refunding(&self, policy: &RefundPolicy) -> Infallible {
        let progress = &Mutex::new(Progress::default());
        let start = (Search { at: Instant::now(), after: None }, None, Instant::now());
        let rounds = stream::unfold(start, |(mut search, mut after, mut warn_at)| async move {
            sleep(BLOCK_INTERVAL / 2).await;
            let requested = self.request_for_idle(policy, &mut search).await;
            let begun = self.begin_transfers(policy, progress, after).await;
            let mut unsent = Vec::new();
            let found = self.find_unsent(progress, &mut after).await.map(|it| unsent = it);
            let obstacles =
                [requested.err(), begun.err(), found.err(), progress.lock().obstacle.take()];
            if Instant::now() >= warn_at {
                for why in obstacles.into_iter().flatten() {
                    tracing::warn!(%why, "refunds are waiting");
                    warn_at = Instant::now() + WARNING_INTERVAL;
                }
            }
            Some((stream::iter(unsent), (search, after, warn_at)))
        });
        // No round waits for a transfer, so one that is stuck holds up only its own signer.
        let send = |(signer, transfer): (PublicKey, Transfer)| async move {
            let mut sending = pin!(self.send_transfer(signer, &transfer, progress));
            let sent = loop {
                match timeout(WARNING_INTERVAL, &mut sending).await {
                    Ok(sent) => break sent,
                    Err(_) => {
                        progress.lock().obstacle = Some(Obstacle::Slow(transfer.transaction.id()))
                    }
                }
            };
            let mut progress = progress.lock();
            progress.sending.remove(&transfer.transaction.id());
            progress.obstacle = sent.err().or(progress.obstacle.take());
        };
        let refunding = rounds.flatten().for_each_concurrent(MAX_SENDING, send);
        tokio::join!(
            Box::pin(refunding),
            Box::pin(self.count_earlier_refunds()),
            Box::pin(self.keep_raising_the_float()),
            Box::pin(self.keep_refilling()),
            Box::pin(self.keep_checking_refunds()),
        );
        unreachable!("the rounds never end")
    }

    pub fn refund_vitals(&self) -> Vitals {
        *self.hubs.refunds.lock()
    }

    /// Credit is in the float only once it has been claimed, so a refund does not wait for the next claim.
    async fn keep_refilling(&self) -> Infallible {
        let (mut paid_until, (interval, burst)) = (Instant::now(), REFILLS);
        loop {
            sleep(BLOCK_INTERVAL / 4).await;
            let is_short = self.refund_vitals().waiting.for_float > Amount::ZERO;
            self.hubs.refunds.lock().is_dry &= is_short;
            if !is_short || paid_until > Instant::now() + interval * burst {
                continue;
            }
            let refilled = self.refill().await;
            self.hubs.refunds.lock().is_dry = matches!(refilled, Ok(false));
            match refilled {
                Ok(true) => paid_until = paid_until.max(Instant::now()) + interval,
                Ok(false) => sleep(KEY_INTERVAL).await,
                Err(error) => {
                    tracing::warn!(%error, "cannot claim for refunds just now");
                    paid_until = paid_until.max(Instant::now()) + interval;
                    sleep(BLOCK_INTERVAL).await;
                }
            }
            // The next round shows whether that was enough.
            sleep(BLOCK_INTERVAL).await;
        }
    }

    /// Returns whether anything was claimed.
    async fn refill(&self) -> Result<bool, Error> {
        let (takings, mut hubs) =
            (self.store().takings().await?, self.client().ledger().hubs().await?);
        hubs.retain(|hub| takings.get(&hub.id).is_some_and(|it| it.total > Amount::ZERO));
        let claim = self.hubs.claim_with_spare_fees(&hubs).await?;
        Ok(claim.is_some_and(|it| !it.rows.is_empty()))
    }

    /// All refunds that are requested or under way.
    pub async fn open_refunds(&self) -> Result<Vec<(PublicKey, OpenRefund)>, Error> {
        self.store().open_refunds(None, u32::MAX as usize).await
    }

    /// Ends a transfer on the caller's word, unless the ledger still knows. Returns whether it was paid.
    pub async fn resolve_refund(
        &self,
        signer: PublicKey,
        transfer: &Transfer,
        is_paid: bool,
    ) -> Result<bool> {
        let is_paid = self.outcome_of(signer, transfer).await?.map_or(is_paid, |it| it.is_ok());
        self.end_transfer(signer, transfer, is_paid).await.map(|()| is_paid)
    }

    /// Lets a signer's pledged credit be refunded, on the caller's word that it is owed. What another
    /// copy has refunded is debited first. Returns what was released, if the store knows the signer.
    pub async fn release_credit(&self, signer: PublicKey) -> Result<Option<Amount>> {
        let read = async || Ok::<_, Error>(self.store().accounts().await?.signers.remove(&signer));
        // From then on, the ledger takes no refund of another store.
        self.hubs.ask_to_be_named().await?;
        let Some(rows) = read().await? else { return Ok(None) };
        let ancestors = self.store().ancestors().await?;
        self.catch_up(signer, &rows.refunds.unwrap_or_default(), &ancestors).await?;
        let rows = read().await?.unwrap_or_default();
        if self.catch_up(signer, &rows.refunds.unwrap_or_default(), &ancestors).await? {
            return Err(Obstacle::Undecided(signer));
        }
        self.step(signer, RefundStep::Release).await?;
        let kept = read().await?.unwrap_or_default().balance.pledged;
        if kept > Amount::ZERO {
            tracing::warn!(%kept, "some credit stays pledged, since another copy or an earlier release may have refunded it");
        }
        Ok(Some(rows.balance.pledged.saturating_sub(kept)))
    }

    async fn request_for_idle(&self, policy: &RefundPolicy, search: &mut Search) -> Result {
        if Instant::now() < search.at {
            return Ok(());
        }
        let since_s = policy.idle_since_s();
        let signers = self.store().idle_signers(since_s, search.after, PAGE).await?;
        search.after = signers.get(PAGE - 1).copied();
        if search.after.is_none() {
            search.at = Instant::now() + policy.idle / SEARCHES_PER_PERIOD;
        }
        all(signers.into_iter().map(|it| self.step(it, RefundStep::RequestIfIdle { since_s })))
            .await
    }

    async fn begin_transfers(
        &self,
        policy: &RefundPolicy,
        progress: &Mutex<Progress>,
        after: Option<PublicKey>,
    ) -> Result {
        if progress.lock().rests_until.is_some_and(|it| Instant::now() < it) {
            return Ok(());
        }
        let mut page = self.store().open_refunds(after, PAGE).await?;
        // These are read before the float, so a transfer that is paid meanwhile counts twice, and never not at all.
        let mut under_way = progress.lock().sending.clone();
        let transfers = page.iter().filter_map(|it| it.1.row.transfer.as_ref());
        under_way.extend(transfers.map(|it| (it.transaction.id(), it.amount)));
        page.retain(|(_, refund)| refund.row.transfer.is_none());
        if page.is_empty() {
            self.hubs.refunds.lock().waiting = Waiting::default();
            return Ok(());
        }
        let began = Instant::now();
        self.hubs.become_named().await?;
        let (ledger, fee) = (self.client().ledger(), self.client().terms().await?.fee);
        let ancestors = self.store().ancestors().await?;
        let behind =
            join_all(page.iter().map(|(signer, it)| self.catch_up(*signer, &it.row, &ancestors)));
        let mut behind = behind.await.into_iter().collect::<Result<Vec<_>>>()?.into_iter();
        page.retain(|_| behind.next() == Some(false));
        let (page, too_small): (Vec<_>, Vec<_>) =
            page.into_iter().partition(|it| it.1.next.is_some_and(|(_, amount)| amount > fee));
        let unnoted = progress.lock().unnoted.clone();
        let (mut secured, mut read_all) = self.read_secured(&page, &unnoted).await;
        let (mut ready, mut dismissed) = (Vec::new(), Vec::from_iter(&too_small));
        for open @ (signer, refund) in &page {
            match secured::next(refund, &secured, fee) {
                Next::Pay(account, amount) => ready.push((*signer, refund, account, amount)),
                Next::AwaitRoot => {}
                Next::AwaitProof(hub) => read_all = read_all.and(Err(Obstacle::NoProofs(hub))),
                Next::Dismiss => dismissed.push(open),
            }
        }
        let (mut transfers, mut waiting) = (Vec::new(), Waiting::default());
        if !ready.is_empty() {
            // One that goes in parts takes all that is left, so it comes last.
            ready.sort_by_key(|it| it.3);
            let rents = ready.iter().map(|it| ledger.repay_rent(self.provider().id(), it.2));
            let rents = join_all(Vec::from_iter(rents)).await;
            let advanced = Amount(fee.0.saturating_mul(under_way.len() as u64));
            let spare = self.hubs.spare_money().await?.saturating_sub(advanced);
            let (float, now) = (self.hubs.float().await?, ledger.reach(Height(0)).await?);
            let mut funds = Funds::new(&float, now, sum(under_way.into_values()), spare, fee);
            funds.is_dry = self.refund_vitals().is_dry;
            for ((signer, refund, account, wanted), rent) in ready.into_iter().zip(rents) {
                if let Some(amount) = funds.take(wanted, rent?) {
                    let proof = secured.remove(&account).and_then(|it| it.proof);
                    transfers.push((signer, refund, account, amount, proof));
                }
            }
            waiting = funds.waiting;
        }
        self.hubs.refunds.lock().waiting = waiting;
        if transfers.is_empty() && waiting != Waiting::default() {
            progress.lock().rests_until =
                Some(Instant::now() + rest_after(began).min(KEY_INTERVAL));
        }
        let dismiss = |(signer, it): &(PublicKey, OpenRefund)| {
            self.step(*signer, RefundStep::Dismiss { version: it.row.version })
        };
        let dismissals = Vec::from_iter(dismissed.into_iter().map(dismiss));
        self.sign_transfers(policy, transfers).await.and(all(dismissals).await).and(read_all)?;
        match waiting {
            Waiting { for_ceiling: it, .. } if it > Amount::ZERO => Err(Obstacle::AtCeiling(it)),
            Waiting { for_fees: it, .. } if it > Amount::ZERO => Err(Obstacle::NoFees(it)),
            Waiting { for_float: it, .. } if it > Amount::ZERO => Err(Obstacle::Unfunded(it)),
            _ => Ok(()),
        }
    }

    /// Tells the store what its other copies have refunded, and returns whether `row` was behind that.
    async fn catch_up(&self, signer: PublicKey, row: &Refunds, ancestors: &[u64]) -> Result<bool> {
        let counts = self.repaid(signer, self.origin(ancestors)).await?;
        let amount = sum(row.news_in(&counts).into_iter().map(|it| it.1));
        if amount > Amount::ZERO {
            tracing::warn!(%signer, %amount, "another copy of this store has refunded credit");
            self.step(signer, RefundStep::CatchUp { counts, ancestors: ancestors.into() }).await?;
        }
        Ok(amount > Amount::ZERO)
    }

    pub(crate) fn origin(&self, ancestors: &[u64]) -> u64 {
        ancestors.first().copied().unwrap_or(self.store().instance())
    }

    async fn sign_transfers(
        &self,
        policy: &RefundPolicy,
        transfers: Vec<(PublicKey, &OpenRefund, AccountId, Amount, Proof)>,
    ) -> Result {
        if transfers.is_empty() {
            return Ok(());
        }
        self.provider().check_key().await?;
        self.hubs.ask_to_be_named().await?;
        let (provider, fee) = (self.provider().id(), self.client().terms().await?.fee);
        // The position stops older copies from selling this credit. But a copy that no payer uses
        // must not outdate the one that they do.
        if transfers.iter().any(|it| it.1.changed_s <= policy.idle_since_s()) {
            self.hubs.witnesses.check(self.store()).await?;
        }
        let position = self.store().durable_position().await?;
        let origin = self.origin(&self.store().ancestors().await?);
        let (mut steps, is_locked) = (Vec::new(), self.hubs.float().await?.has_locked_counts);
        for (signer, refund, account, amount, proof) in transfers {
            steps.push(async move {
                let mut counts = self.client().ledger().repaid(provider, signer).await?;
                let (is_full, row) = (counts.len() >= MAX_REPAID, &refund.row);
                counts.retain(|it| it.origin == origin);
                if !row.news_in(&counts).is_empty() {
                    return Ok(());
                }
                let has_room = !is_full
                    || counts.iter().any(|it| [account, Repaid::OTHERS].contains(&it.account));
                let is_counted = earlier::is_counted(&counts, account, row.paid_for(account));
                if is_locked && !(has_room && is_counted) {
                    return Err(Obstacle::Uncounted(signer));
                }
                // Another copy may have sold this credit, and only the signer's hubs would know.
                let hubs =
                    BTreeSet::from_iter(totals(refund).map(|it| it.0.hub).chain([account.hub]));
                let hubs = Vec::from_iter(hubs);
                if !self.hubs.anchor(&hubs, 0).await? {
                    return Err(Obstacle::Unanchored(signer));
                }
                let repayment = Box::new(Repayment {
                    provider,
                    position,
                    origin,
                    account,
                    amount: amount - fee,
                    before: row.paid_for(account),
                    seen: Repaid::sum(&counts, origin),
                    totals: sum(totals(refund).map(|it| it.1)),
                });
                let (key, action) =
                    (self.provider().key(), Action::RepayFromFloat { repayment, proof });
                let transaction = self.client().ledger().sign(&key, action).await?.into();
                let version = row.version;
                self.step(signer, RefundStep::Begin { version, account, amount, transaction })
                    .await?;
                self.hubs.owe_anchors(&hubs);
                Ok(())
            });
        }
        all(steps).await
    }

    /// Takes on one page's transfers that are not being sent, and moves `after` on to the next page.
    async fn find_unsent(
        &self,
        progress: &Mutex<Progress>,
        after: &mut Option<PublicKey>,
    ) -> Result<Vec<(PublicKey, Transfer)>> {
        let page = self.store().open_refunds(*after, PAGE).await?;
        *after = page.get(PAGE - 1).map(|(signer, _)| *signer);
        let mut unsent = Vec::from_iter(
            page.into_iter().filter_map(|(signer, it)| Some((signer, it.row.transfer?))),
        );
        unsent.retain(|(_, it)| !progress.lock().sending.contains_key(&it.transaction.id()));
        if !unsent.is_empty() {
            // A failover that undid the debit would leave the credit to be spent again.
            self.store().durable_position().await?;
        }
        progress
            .lock()
            .sending
            .extend(unsent.iter().map(|(_, it)| (it.transaction.id(), it.amount)));
        Ok(unsent)
    }

    async fn send_transfer(
        &self,
        signer: PublicKey,
        transfer: &Transfer,
        progress: &Mutex<Progress>,
    ) -> Result {
        let outcome =
            self.outcome_of(signer, transfer).await?.ok_or(Obstacle::Forgotten(signer))?;
        if let Err(Some(Failure::NeverPaid { .. })) = outcome {
            progress.lock().unnoted.insert(transfer.account);
        }
        self.end_transfer(signer, transfer, outcome.is_ok()).await
    }

    /// Sends the transfer, and says whether it was paid. The ledger can forget that only of a plain
    /// transfer, which release 0.2.0 made.
    async fn outcome_of(&self, signer: PublicKey, transfer: &Transfer) -> Result<Option<Paid>> {
        match self.client().ledger().send(&transfer.transaction).await {
            Ok(executed) => Ok(Some(executed.outcome.map(drop).map_err(Some))),
            Err(LedgerError::Rejected(why)) if why.is_final() => Ok(Some(Err(None))),
            Err(LedgerError::Undecided(it)) if it.why == Rejection::Forgotten.into() => {
                let (Action::Repay { repayment, .. } | Action::RepayFromFloat { repayment, .. }) =
                    &transfer.transaction.body.action
                else {
                    return Ok(None);
                };
                let is_paid = repayment.is_within(&self.repaid(signer, repayment.origin).await?);
                Ok(Some(if is_paid { Ok(()) } else { Err(None) }))
            }
            Err(error) => Err(error.into()),
        }
    }

    async fn repaid(&self, signer: PublicKey, origin: u64) -> Result<Vec<Repaid>> {
        let counts = self.client().ledger().repaid(self.provider().id(), signer).await?;
        Ok(counts.into_iter().filter(|it| it.origin == origin).collect())
    }

    async fn end_transfer(&self, signer: PublicKey, transfer: &Transfer, is_paid: bool) -> Result {
        let (Transfer { account, amount, .. }, transaction) = (transfer, transfer.transaction.id());
        tracing::info!(%account, %amount, %transaction, is_paid, "a refund's transfer has ended");
        self.step(signer, RefundStep::End { transaction, is_paid }).await
    }

    async fn step(&self, signer: PublicKey, step: RefundStep) -> Result {
        self.orders().run(signer, Command::Refund(step), None).await?;
        Ok(())
    }
}

/// The totals that roots must hold. A pair whose first voucher is undecided has none yet.
fn totals(refund: &OpenRefund) -> impl Iterator<Item = (AccountId, Amount)> {
    let all = refund.row.request.iter().flat_map(|it| &it.totals).copied();
    all.filter(|(_, total)| *total > Amount::ZERO)
}

/// It waits for every one, even after an error: no transfer may be read while its commit is under way.
async fn all(steps: impl IntoIterator<Item = impl Future<Output = Result>>) -> Result {
    join_all(steps).await.into_iter().collect()
}
