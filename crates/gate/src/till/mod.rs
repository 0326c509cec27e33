//! Turns a payment into funds exactly once, or into a refusal that says how to carry on.

mod book;
mod log;
mod lookup;

use std::{
    fs::{self, File},
    path::Path,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context, Result, anyhow};
use futures_util::{StreamExt, stream::FuturesUnordered};
use meterline_client::{Client, Identity, Outcome, Provider, Reason};
use meterline_host::{Os, System};
use meterline_keeper::{Keeper, Policy};
use meterline_protocol::{
    AccountId, Amount, LedgerId, ProviderId, Receipt, Refusal, SecretKey, Submission, Voucher,
    encode, hub::Party,
};
use tokio::{net::TcpListener, time::Instant};

pub(crate) use self::book::{Book, Funds, Item};
use self::{book::Attempt, lookup::Lookup};
use crate::{
    Vitals,
    failure::Failure,
    http::{self, Request, Response},
    vitals::Figures,
    x402::{self, Payload, Settlement, Standing, Text},
};

/// Outlasts a failover, and ends before the 30 s after which x402's Python middleware gives up.
const PATIENCE: Duration = Duration::from_secs(25);
/// How long an attempt of unknown outcome is kept for a retry, before we find out alone.
const GRACE: Duration = Duration::from_secs(5);

/// One provider's means of taking payments, and the folder in which it keeps its books.
pub struct Till {
    client: Client,
    keeper: Keeper,
    book: Book,
    lookup: Lookup,
    figures: Arc<Figures>,
    closed: AtomicBool,
    _lock: File,
}

/// A payment that was receipted.
pub(crate) struct Sale {
    payload: Payload,
    receipt: Receipt,
}

impl Till {
    /// Registers `key` as a provider, unless it is one already.
    pub async fn open(
        client: Client,
        key: SecretKey,
        folder: &Path,
        claim_every: Duration,
        cap: Amount,
    ) -> Result<Self> {
        let about = || format!("folder {}", folder.display());
        let _lock = lock(folder).with_context(about)?;
        let provider = Provider::register(&client, key.clone()).await?.with_patience(PATIENCE);
        // Credit is owed by one provider on one ledger, and means nothing to another.
        let own = folder.join(format!("{}-{}", client.ledger().id(), provider.id()));
        let book = Book::open(&own.join("credit")).with_context(about)?;
        // A sync would add to every first token, and a receipt is also on the hub's disks.
        let policy = Policy { threshold: Amount::MAX, age: claim_every, cap, sync: false };
        let keeper = Keeper::open(provider.clone(), &own.join("provider.receipts"), policy)?;
        let lookup =
            Lookup::new(client.clone(), Identity::new(Party::Provider(provider.id()), key));
        let (figures, closed) = Default::default();
        Ok(Self { client, keeper, book, lookup, figures, closed, _lock })
    }

    pub fn ledger(&self) -> LedgerId {
        self.client.ledger().id()
    }

    pub fn provider(&self) -> ProviderId {
        self.keeper.provider().id()
    }

    pub fn vitals(&self) -> Vitals {
        let (keeper, book) = (self.keeper.clone(), self.book.clone());
        Vitals { keeper, book, till: self.figures.clone(), gate: None }
    }

    /// As [`http::serve`], with the till's chores beside it. Fails if the disk does.
    pub(crate) async fn serve<F: Future<Output = Response> + Send + 'static>(
        &self,
        on: TcpListener,
        most: usize,
        answer: impl Fn(Request) -> F + Clone + Send + 'static,
        shutdown: impl Future<Output = ()>,
    ) -> Result<()> {
        let mut serving = pin!(http::serve(on, most, answer, async {
            shutdown.await;
            self.figures.stopping.store(true, Relaxed);
        }));
        let book = &self.book.log;
        let ended = tokio::select! {
            unfinished = &mut serving => Ok(unfinished),
            () = self.keep_adopting() => unreachable!("it never ends"),
            why = self.keeper.watch() => Err(why.to_string()),
            why = book.failed() => Err(why),
        };
        self.closed.store(true, Relaxed);
        let saved = async {
            ended?.shutdown().await;
            book.synced().await
        };
        let saved = saved.await;
        saved.map_err(|why| anyhow!("cannot write to the folder, so no payment is safe: {why}"))
    }

    /// Whether it is we who are cutting off the requests under way.
    pub(crate) fn is_closed(&self) -> bool {
        self.closed.load(Relaxed)
    }

    /// Takes a payment. The funds are its step.
    pub(crate) async fn take(&self, payload: Payload) -> Result<(Funds, Sale), Failure> {
        let (voucher, began) = (payload.voucher.into(), Instant::now());
        self.screen(&voucher).await?;
        let fresh =
            Submission { voucher, attempt: Os.random().into(), price: Some(payload.step.0) };
        let decided = self.decide(self.book.attempt(fresh).ok_or(Failure::Busy)?).await;
        self.figures.waits.observe(began.elapsed().as_secs_f64());
        match decided? {
            Ok((funds, receipt)) => Ok((funds, Sale { payload, receipt })),
            Err(reason) => Err(self.correct(voucher, reason).await),
        }
    }

    /// Takes a payment, and makes it up to `price` from credit. Credit is touched only after a
    /// receipt, which shows that this is the payer and not a copy of its header.
    pub(crate) async fn buy(
        &self,
        payload: Payload,
        price: Amount,
    ) -> Result<(Funds, Sale), Failure> {
        let (mut funds, sale) = self.take(payload).await?;
        funds.fill(price);
        if funds.amount() < price {
            drop(funds);
            self.saved().await;
            let standing =
                Standing { voucher: Some(payload.voucher), ..self.settlement(&sale).extra };
            return Err(Failure::Short(price, standing.into()));
        }
        funds.trim(price);
        Ok((funds, sale))
    }

    /// Whether a voucher is genuine and not spent yet. Takes nothing.
    pub(crate) async fn inspect(&self, voucher: Voucher) -> Result<(), Failure> {
        if !self.screen(&voucher).await? {
            return Err(Failure::Busy);
        }
        match self.lookup.newest(voucher.account, voucher.provider).await.ok_or(Failure::Busy)? {
            Some(Voucher { total, .. }) if total >= voucher.total => {
                Err(self.correct(voucher, Reason::Hub(Refusal::Superseded { total })).await)
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn credit(&self, account: AccountId) -> Amount {
        self.book.credit(account)
    }

    /// Waits until all credit so far would survive a cut in power.
    pub(crate) async fn saved(&self) {
        if self.book.log.synced().await.is_err() {
            // The server is stopping, and must promise nothing meanwhile.
            std::future::pending().await
        }
    }

    pub(crate) fn settlement(&self, Sale { payload, receipt }: &Sale) -> Settlement {
        let Payload { voucher, step, .. } = *payload;
        Settlement {
            success: true,
            transaction: voucher.id(),
            network: x402::network(self.ledger()),
            payer: Some(voucher.account),
            amount: Some(step),
            extra: Standing {
                total: Some(voucher.total),
                credit: Some(Text(self.credit(voucher.account))),
                receipt: Some(hex::encode(encode(receipt))),
                ..Standing::default()
            },
            ..Settlement::default()
        }
    }

    /// What to tell the payer of a failure. It is counted here.
    pub(crate) fn refusal(&self, failure: &Failure, payload: Option<Payload>) -> Settlement {
        tracing::debug!(%failure, "a payment bought nothing");
        self.figures.payments.count(failure.code());
        failure.settlement(self.ledger(), payload)
    }

    async fn screen(&self, voucher: &Voucher) -> Result<bool, Failure> {
        if voucher.provider != self.provider() {
            let reason = Reason::NotOurs { ours: self.provider() };
            return Err(Failure::Refused(reason.into(), Box::default()));
        }
        Ok(self.lookup.screen(voucher).await?)
    }

    async fn decide(&self, attempt: Attempt) -> Result<Result<(Funds, Receipt), Reason>, Failure> {
        let Ok(outcome) = self.keeper.submit(attempt.submission).await else {
            // The watcher is about to stop the server, and the attempt is in the book.
            return std::future::pending().await;
        };
        match outcome {
            Outcome::Paid(receipt) => {
                let funds = attempt.paid(receipt.statement.total - receipt.statement.previous);
                self.figures.received.inc_by(funds.amount().0);
                self.figures.payments.count("paid");
                Ok(Ok((funds, receipt)))
            }
            Outcome::Refused(reason) => {
                if !reason.is_final() && self.may_have_strayed(&attempt) {
                    attempt.doubted();
                } else {
                    attempt.refused();
                }
                Ok(Err(reason))
            }
            Outcome::Unknown { why, .. } => Err(Failure::Pending(why.into())),
        }
    }

    fn may_have_strayed(&self, attempt: &Attempt) -> bool {
        let hub = attempt.submission.voucher.account.hub;
        attempt.begun.is_none_or(|begun| self.keeper.provider().has_strayed(hub, begun))
    }

    /// Adds to a refusal what the agent needs in order to sign a voucher that fits. The hub gives
    /// these reasons only for a genuine voucher, so a stranger learns nothing.
    async fn correct(&self, voucher: Voucher, reason: Reason) -> Failure {
        use Refusal::{Early, OverLimit, Superseded, Underpaid};
        let mut standing = Standing::default();
        let pair = match reason {
            Reason::Replay(ref receipt) => {
                standing.receipt = Some(hex::encode(encode(receipt)));
                Some((voucher.total, Some(voucher)))
            }
            Reason::Hub(Superseded { total } | Early { total } | Underpaid { total }) => {
                let newest = self.lookup.newest(voucher.account, voucher.provider).await.flatten();
                Some((newest.map_or(total, |newest| newest.total), newest))
            }
            Reason::Hub(OverLimit { available }) => {
                standing.available = Some(Text(available));
                None
            }
            _ => None,
        };
        if let Some((total, newest)) = pair {
            (standing.total, standing.voucher) = (Some(Text(total)), newest.map(Into::into));
            standing.credit = Some(Text(self.credit(voucher.account)));
        }
        Failure::Refused(reason.into(), standing.into())
    }

    /// Finds out what became of payments whose requests have gone. Their funds become credit.
    async fn keep_adopting(&self) {
        let (mut ticks, mut open) = (tokio::time::interval(GRACE / 5), FuturesUnordered::new());
        loop {
            tokio::select! {
                _ = ticks.tick() => {
                    open.extend(self.book.adopt(GRACE).into_iter().map(|it| self.look_into(it)));
                }
                Some(()) = open.next() => {}
            }
        }
    }

    /// A doubt's payer was told no, so it is submitted again only once that can take nothing.
    async fn look_into(&self, attempt: Attempt) {
        let Voucher { account, provider, total, .. } = attempt.submission.voucher;
        if attempt.is_doubt() {
            let newest = self.lookup.newest(account, provider).await.flatten();
            if newest.is_none_or(|newest| newest.total < total) {
                return;
            }
        }
        let _ = self.decide(attempt).await;
    }
}

/// Two processes in one folder would each give out the same credit.
fn lock(folder: &Path) -> Result<File> {
    fs::create_dir_all(folder)?;
    let file = File::create(folder.join("lock"))?;
    file.try_lock().context("another process is using it: give each instance its own")?;
    Ok(file)
}
