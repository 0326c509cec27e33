//! Pays unused credit back, by transfers on the ledger.
//!
//! Only a transaction that the store holds is ever sent, and it stays there until the ledger has
//! executed it or never can. So any instance may do any step, at any time, and do it again.
//!
//! A copy of the store from before a transfer would pay the same credit again. So each transfer names
//! all that its signer has had back, and the ledger, which counts that too, refuses one that is behind.

mod earlier;
mod unpaid;

use std::{collections::BTreeMap, convert::Infallible, pin::pin, time::Duration};

use futures_util::{StreamExt, future::join_all, stream};
use meterline_client::ledger::Error as LedgerError;
use meterline_host::{Os, System};
use meterline_orders::{Command, RefundStep, Refunds};
pub use meterline_orders::{MIN_REFUND, OpenRefund, Transfer};
use meterline_payments::Unavailable;
use meterline_protocol::{
    AccountId, AccountIndex, Amount, HubId, PublicKey, SecretKey,
    ledger::{Action, BLOCK_INTERVAL, HubInfo, Rejection, Repaid, Repayment, TransactionId},
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::{Error, Keeper, exposure::sum};

/// The most refunds in one round, which is a sixth of a block.
const PAGE: usize = 1000;
/// The most transfers that an instance waits for at once. That is half of what its ledger's client takes.
const MAX_SENDING: usize = 4 * PAGE;
/// All signers are searched this many times in an idle period: by default, every ten minutes.
const SEARCHES_PER_PERIOD: u32 = 144;
/// The longest that one hub's validators hold up the refunds at other hubs.
const PROOF_TIMEOUT: Duration = Duration::from_secs(10);
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Clone)]
pub struct RefundPolicy {
    /// It pays, since earnings go to the cold payee and the hot key must keep its fees (S9).
    pub key: SecretKey,
    /// Credit that has not changed for this long goes back unasked.
    pub idle: Duration,
}

/// Why some refund must wait.
#[derive(Debug, thiserror::Error)]
pub enum Obstacle {
    #[error("the refund key {key} lacks at least {lack}: transfer money to it")]
    Unfunded { key: PublicKey, lack: Amount },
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
type Page = [(PublicKey, OpenRefund)];

/// How much of a pair's total the ledger pays us.
#[derive(Clone, Copy, Default)]
struct Secured {
    total: Amount,
    is_final: bool,
}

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
            let promised = sum(progress.lock().sending.values().copied());
            let requested = self.request_for_idle(policy, &mut search).await;
            let begun = self.begin_transfers(policy, promised, after).await;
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
            let mut sending = pin!(self.send_transfer(signer, &transfer));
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
        tokio::join!(refunding, self.count_earlier_refunds(policy));
        unreachable!("the rounds never end")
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
        let is_paid = self.outcome_of(signer, transfer).await?.unwrap_or(is_paid);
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
            tracing::warn!(%kept, "some credit stays pledged, since another copy may have refunded it");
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

    /// The transfers under way may yet take what is `promised` of the key's money.
    async fn begin_transfers(
        &self,
        policy: &RefundPolicy,
        promised: Amount,
        after: Option<PublicKey>,
    ) -> Result {
        let mut page = self.store().open_refunds(after, PAGE).await?;
        page.retain(|(_, refund)| refund.row.transfer.is_none());
        if page.is_empty() {
            return Ok(());
        }
        self.hubs.become_named().await?;
        let fee = self.client().terms().await?.fee;
        let ancestors = self.store().ancestors().await?;
        let behind =
            join_all(page.iter().map(|(signer, it)| self.catch_up(*signer, &it.row, &ancestors)));
        let mut behind = behind.await.into_iter().collect::<Result<Vec<_>>>()?.into_iter();
        page.retain(|_| behind.next() == Some(false));
        let key = policy.key.public();
        let balance = self.client().ledger().balance(key).await?;
        let mut money = balance.saturating_sub(promised);
        let rents = self.read_rents(&page).await?;
        let cost = |(account, amount): (AccountId, Amount)| {
            amount.saturating_add(rents.get(&account).copied().unwrap_or_default())
        };
        let cost_of = |refund: &OpenRefund| refund.next.map_or(Amount::ZERO, cost);
        let lack = sum(page.iter().map(|it| cost_of(&it.1))).saturating_sub(balance);
        page.retain(|(_, refund)| cost_of(refund) <= money);
        let (secured, read_all) = self.read_secured(&page).await;
        let (mut transfers, mut dismissals) = (Vec::new(), Vec::new());
        for (signer, refund) in &page {
            let must_wait = totals(refund).any(|(account, total)| {
                secured.get(&account).is_none_or(|it| it.total < total && !it.is_final)
            });
            let version = refund.row.version;
            match next_transfer(refund, &secured).filter(|(_, amount)| *amount > fee) {
                None => dismissals.push(self.step(*signer, RefundStep::Dismiss { version })),
                Some(next) if cost(next) > money || must_wait => {}
                Some((account, amount)) => {
                    money -= cost((account, amount));
                    transfers.push((*signer, refund, account, amount));
                }
            }
        }
        self.sign_transfers(policy, transfers).await.and(all(dismissals).await).and(read_all)?;
        if lack > Amount::ZERO { Err(Obstacle::Unfunded { key, lack }) } else { Ok(()) }
    }

    /// What the key must pay on Solana beside each next transfer.
    async fn read_rents(&self, page: &Page) -> Result<BTreeMap<AccountId, Amount>> {
        let accounts = Vec::from_iter(page.iter().filter_map(|it| Some(it.1.next?.0)));
        let rents = accounts.into_iter().map(|account| async move {
            Ok((account, self.client().ledger().repay_rent(self.provider().id(), account).await?))
        });
        join_all(rents).await.into_iter().collect()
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

    fn origin(&self, ancestors: &[u64]) -> u64 {
        ancestors.first().copied().unwrap_or(self.store().instance())
    }

    async fn sign_transfers(
        &self,
        policy: &RefundPolicy,
        transfers: Vec<(PublicKey, &OpenRefund, AccountId, Amount)>,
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
        let mut steps = Vec::new();
        for (signer, refund, account, amount) in transfers {
            steps.push(async move {
                let (counts, row) = (self.repaid(signer, origin).await?, &refund.row);
                if !row.news_in(&counts).is_empty() {
                    return Ok(());
                }
                let action = self.provider().repay(Repayment {
                    provider,
                    position,
                    origin,
                    account,
                    amount: amount - fee,
                    before: row.paid_for(account),
                    seen: Repaid::sum(&counts, origin),
                    totals: sum(totals(refund).map(|it| it.1)),
                });
                let transaction = self.client().ledger().sign(&policy.key, action).await?.into();
                let version = row.version;
                self.step(signer, RefundStep::Begin { version, account, amount, transaction }).await
            });
        }
        all(steps).await
    }

    /// It leaves out the pairs of hubs that cannot be asked, and says why.
    async fn read_secured(&self, page: &Page) -> (BTreeMap<AccountId, Secured>, Result) {
        let mut by_hub = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (account, total) in page.iter().flat_map(|(_, refund)| totals(refund)) {
            by_hub.entry(account.hub).or_default().insert(account.index, total);
        }
        let reads = by_hub.into_iter().map(|(hub, accounts)| async move {
            let read = timeout(PROOF_TIMEOUT, self.read_secured_at(hub, accounts)).await;
            read.unwrap_or(Err(Obstacle::NoProofs(hub)))
        });
        let (mut secured, mut outcome) = (BTreeMap::new(), Ok(()));
        for read in join_all(reads).await {
            outcome = outcome.and(read.map(|pairs| secured.extend(pairs)));
        }
        (secured, outcome)
    }

    async fn read_secured_at(
        &self,
        hub: HubId,
        accounts: BTreeMap<AccountIndex, Amount>,
    ) -> Result<Vec<(AccountId, Secured)>> {
        let info = &self.client().hub(hub).await?;
        let leaves = self.read_rooted(info, accounts).await?;
        // A reserved receipt is still to be paid. This is read first, since settling makes it a presented one.
        let reserved = &match info.window_closed {
            true => BTreeMap::from_iter(
                self.client().ledger().reserved(hub, self.provider().id()).await?,
            ),
            false => BTreeMap::new(),
        };
        let pairs = leaves.into_iter().map(|(index, mut total)| async move {
            let account = AccountId { hub, index };
            if info.frozen.is_some() {
                let presented = self.client().ledger().presented(account, self.provider().id());
                total = total.max(presented.await?.unwrap_or_default());
            }
            let is_final = info.window_closed && !reserved.contains_key(&account);
            Ok((account, Secured { total, is_final }))
        });
        join_all(pairs).await.into_iter().collect()
    }

    /// The pairs' leaves. A hub that has paid out may have no validator left, and then each of these
    /// `totals` counts as short by all that the hub left unpaid, unless its root is known to hold it.
    async fn read_rooted(
        &self,
        info: &HubInfo,
        mut totals: BTreeMap<AccountIndex, Amount>,
    ) -> Result<BTreeMap<AccountIndex, Amount>> {
        let accounts = Vec::from_iter(totals.keys().copied());
        let leaves = self.hubs.read_leaves(info, &accounts);
        if !info.has_paid_out() {
            return Ok(leaves.await?.1);
        }
        let unpaid = self.hubs.unpaid_by_sums(info, self.hubs.earnings(info).await?.earned).await?;
        if unpaid > Amount::ZERO
            && let Ok(Ok((_, leaves))) = timeout(PROOF_TIMEOUT / 2, leaves).await
        {
            return Ok(leaves);
        }
        let unrooted = self.hubs.unrooted_accounts(info.id).await?;
        for (account, total) in &mut totals {
            if unrooted.as_ref().is_none_or(|it| it.contains(account)) {
                *total = total.saturating_sub(unpaid);
            }
        }
        Ok(totals)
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

    async fn send_transfer(&self, signer: PublicKey, transfer: &Transfer) -> Result {
        let is_paid =
            self.outcome_of(signer, transfer).await?.ok_or(Obstacle::Forgotten(signer))?;
        self.end_transfer(signer, transfer, is_paid).await
    }

    /// Sends the transfer, and says whether it was paid. The ledger can forget that only of a plain
    /// transfer, which release 0.2.0 made.
    async fn outcome_of(&self, signer: PublicKey, transfer: &Transfer) -> Result<Option<bool>> {
        match self.client().ledger().send(&transfer.transaction).await {
            Ok(executed) => Ok(Some(executed.outcome.is_ok())),
            Err(LedgerError::Rejected(why)) if why.is_final() => Ok(Some(false)),
            Err(LedgerError::Undecided(it)) if it.why == Rejection::Forgotten.into() => {
                let Action::Repay { repayment, .. } = &transfer.transaction.body.action else {
                    return Ok(None);
                };
                Ok(Some(repayment.is_within(&self.repaid(signer, repayment.origin).await?)))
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

/// As [`OpenRefund::next`], but what a frozen hub never paid us stays credit.
fn next_transfer(
    refund: &OpenRefund,
    secured: &BTreeMap<AccountId, Secured>,
) -> Option<(AccountId, Amount)> {
    let unpaid = |(account, total): (AccountId, Amount)| {
        secured
            .get(&account)
            .filter(|it| it.is_final)
            .map_or(Amount::ZERO, |it| total.saturating_sub(it.total))
    };
    let withheld = sum(totals(refund).map(unpaid));
    if withheld == Amount::ZERO {
        return refund.next;
    }
    let share = |it: (AccountId, Amount)| {
        ((it.1 - unpaid(it)).saturating_sub(refund.row.paid_for(it.0)), it.0)
    };
    let (share, account) = totals(refund).map(share).max()?;
    Some((account, share.min(refund.free.saturating_sub(withheld))))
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
