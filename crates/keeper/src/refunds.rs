//! Pays unused credit back, by transfers on the ledger.
//!
//! Only a transaction that the store holds is ever sent, and it stays there until the ledger has
//! executed it or never can. So any instance may do any step, at any time, and do it again.
//!
//! A copy of the store from before a transfer would pay the same credit again. So none is sent until
//! [the ledger refuses](crate::leap) all such copies.

use std::{collections::BTreeMap, convert::Infallible, time::Duration};

use futures_util::future::join_all;
use meterline_client::ledger::Error as LedgerError;
use meterline_host::{Os, System};
use meterline_orders::{Command, RefundStep};
pub use meterline_orders::{MIN_REFUND, OpenRefund, Transfer};
use meterline_payments::Unavailable;
use meterline_protocol::{
    AccountId, AccountIndex, Amount, HubId, PublicKey, SecretKey,
    ledger::{Action, BLOCK_INTERVAL, Rejection},
};
use tokio::time::{Instant, sleep, timeout};

use crate::{Error, Keeper};

/// The most refunds in one round, which is a sixth of a block.
const PAGE: usize = 1000;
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

impl Keeper {
    /// Pays the refunds that payers ask for, and those of idle credit. The keeper must have been
    /// [opened to sell](Self::open_to_sell). All trouble is logged, and outlasted.
    pub async fn keep_refunding(&self, policy: &RefundPolicy) -> Infallible {
        let (mut after, mut warn_at) = (None, Instant::now());
        let mut search = Search { at: Instant::now(), after: None };
        loop {
            let outcomes = [
                self.request_for_idle(policy.idle, &mut search).await,
                self.begin_transfers(&policy.key, after).await,
                self.send_transfers(&policy.key, &mut after).await,
            ];
            if Instant::now() >= warn_at {
                for why in outcomes.into_iter().filter_map(Result::err) {
                    tracing::warn!(%why, "refunds are waiting");
                    warn_at = Instant::now() + WARNING_INTERVAL;
                }
            }
            sleep(BLOCK_INTERVAL / 2).await;
        }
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
        self.outdate_copies_without(&[transfer.transaction.id()], None).await?;
        let is_paid = self.outcome_of(transfer).await?.unwrap_or(is_paid);
        self.end_transfer(signer, transfer, is_paid).await.map(|()| is_paid)
    }

    /// Lets a signer's pledged credit be refunded, on the caller's word that it is owed.
    pub async fn release_credit(&self, signer: PublicKey) -> Result {
        self.step(signer, RefundStep::Release).await
    }

    async fn request_for_idle(&self, idle: Duration, search: &mut Search) -> Result {
        if Instant::now() < search.at {
            return Ok(());
        }
        let since_s = (Os.unix_ms() / 1000).saturating_sub(idle.as_secs()) as u32;
        let signers = self.store().idle_signers(since_s, search.after, PAGE).await?;
        search.after = signers.get(PAGE - 1).copied();
        if search.after.is_none() {
            search.at = Instant::now() + idle / SEARCHES_PER_PERIOD;
        }
        all(signers.into_iter().map(|it| self.step(it, RefundStep::RequestIfIdle { since_s })))
            .await
    }

    async fn begin_transfers(&self, key: &SecretKey, after: Option<PublicKey>) -> Result {
        let mut page = self.store().open_refunds(after, PAGE).await?;
        page.retain(|(_, refund)| refund.row.transfer.is_none());
        if page.is_empty() {
            return Ok(());
        }
        self.hubs.become_named().await?;
        let fee = self.client().terms().await?.fee;
        let mut money = self.client().ledger().balance(key.public()).await?;
        let amount_of = |refund: &OpenRefund| refund.next.map_or(Amount::ZERO, |it| it.1);
        let lack = page.iter().map(|it| amount_of(&it.1)).sum::<Amount>().saturating_sub(money);
        page.retain(|(_, refund)| amount_of(refund) <= money);
        let (secured, read_all) = self.read_secured(&page).await;
        let (mut transfers, mut dismissals) = (Vec::new(), Vec::new());
        for (signer, refund) in &page {
            let short = Vec::from_iter(totals(refund).filter_map(|(account, total)| {
                Some(secured.get(&account).copied().unwrap_or_default())
                    .filter(|it| it.total < total)
            }));
            let (version, is_hopeless) = (refund.row.version, short.iter().any(|it| it.is_final));
            match refund.next.filter(|(_, amount)| *amount > fee && !is_hopeless) {
                None => dismissals.push(self.step(*signer, RefundStep::Dismiss { version })),
                Some((_, amount)) if amount > money || !short.is_empty() => {}
                Some((account, amount)) => {
                    money -= amount;
                    transfers.push(async move {
                        let to = self.client().account(account).await?.owner;
                        let action = Action::Transfer { to, amount: amount - fee };
                        let transaction = self.client().ledger().sign(key, action).await?.into();
                        let begin = RefundStep::Begin { version, account, amount, transaction };
                        self.step(*signer, begin).await
                    });
                }
            }
        }
        all(transfers).await.and(all(dismissals).await).and(read_all)?;
        if lack > Amount::ZERO {
            Err(Obstacle::Unfunded { key: key.public(), lack })
        } else {
            Ok(())
        }
    }

    /// It leaves out the pairs of hubs that cannot be asked, and says why.
    async fn read_secured(&self, page: &Page) -> (BTreeMap<AccountId, Secured>, Result) {
        let mut by_hub = BTreeMap::<_, Vec<_>>::new();
        for (account, _) in page.iter().flat_map(|(_, refund)| totals(refund)) {
            by_hub.entry(account.hub).or_default().push(account.index);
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
        mut accounts: Vec<AccountIndex>,
    ) -> Result<Vec<(AccountId, Secured)>> {
        accounts.sort_unstable();
        accounts.dedup();
        let info = &self.client().hub(hub).await?;
        let (_, leaves) = self.hubs.read_leaves(info, &accounts).await?;
        let pairs = leaves.into_iter().map(|(index, mut total)| async move {
            let account = AccountId { hub, index };
            if info.frozen.is_some() {
                let presented = self.client().ledger().presented(account, self.provider().id());
                total = total.max(presented.await?.unwrap_or_default());
            }
            Ok((account, Secured { total, is_final: info.window_closed }))
        });
        join_all(pairs).await.into_iter().collect()
    }

    /// Sees one page's transfers into a block, and moves `after` on to the next page.
    async fn send_transfers(&self, key: &SecretKey, after: &mut Option<PublicKey>) -> Result {
        let start = *after;
        let page = self.store().open_refunds(start, PAGE).await?;
        *after = page.get(PAGE - 1).map(|(signer, _)| *signer);
        let ids = Vec::from_iter(transfers(&page).map(|(_, it)| it.transaction.id()));
        if ids.is_empty() {
            return Ok(());
        }
        self.outdate_copies_without(&ids, Some(key)).await?;
        // The first reading may have shown a commit that a failover has undone since.
        let page = self.store().open_refunds(start, PAGE).await?;
        let safe = transfers(&page).filter(|(_, it)| ids.contains(&it.transaction.id()));
        all(safe.map(|(signer, transfer)| self.send_transfer(signer, transfer)).collect::<Vec<_>>())
            .await
    }

    async fn send_transfer(&self, signer: PublicKey, transfer: &Transfer) -> Result {
        let is_paid = self.outcome_of(transfer).await?.ok_or(Obstacle::Forgotten(signer))?;
        self.end_transfer(signer, transfer, is_paid).await
    }

    /// Sends the transfer, and says whether it was paid, unless the ledger has forgotten.
    async fn outcome_of(&self, transfer: &Transfer) -> Result<Option<bool>> {
        match self.client().ledger().send(&transfer.transaction).await {
            Ok(executed) => Ok(Some(executed.outcome.is_ok())),
            Err(LedgerError::Rejected(why)) if why.is_final() => Ok(Some(false)),
            Err(LedgerError::Undecided(it)) if it.why == Rejection::Forgotten.into() => Ok(None),
            Err(error) => Err(error.into()),
        }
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

fn transfers(page: &Page) -> impl Iterator<Item = (PublicKey, &Transfer)> {
    page.iter().filter_map(|(signer, refund)| Some((*signer, refund.row.transfer.as_ref()?)))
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
