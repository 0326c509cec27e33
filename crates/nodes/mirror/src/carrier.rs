//! Gets clients' transactions executed by the program.
//!
//! The program marks what it executes, so wrapping a transaction again, here or at another mirror,
//! never repeats it. Verdicts come only from finalized blocks, and never from an RPC node's answer.

use std::{
    collections::{BTreeMap, BTreeSet},
    future::ready,
    sync::Arc,
    time::Duration,
};

use futures_util::FutureExt;
use meterline_ledger::server::{Backend, Decision, Standing, Verdict, View};
use meterline_protocol::{
    PublicKey, SecretKey,
    ledger::{Rejection, Transaction, TransactionId},
};
use meterline_settlement::{Authentic, Envelope};
use meterline_solana_layout::{Address, Call, MAX_TRANSACTION_BYTES, Seed};
use parking_lot::Mutex;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep},
};

use crate::{
    rent::Budget,
    solana::{self, Commitment::Confirmed, Rpc, address_of, wire},
    sync::Freshness,
};

const RESEND: Duration = Duration::from_secs(2);
/// The pause doubles with each refusal up to this, so hopeless transactions cost the node little.
const MAX_PAUSE: Duration = Duration::from_secs(16);
/// After this long outside any block, a transaction's sender is told to try another mirror. This
/// one may lack SOL, or a node that sends anything on.
const PATIENCE: Duration = Duration::from_secs(45);
const SENDS_AT_ONCE: usize = 32;
/// A third of a blockhash's life. Until it is replaced, a resend is the same Solana transaction,
/// which costs no second fee.
const BLOCKHASH_USE: Duration = Duration::from_secs(10);

/// One listener's way to the chain. The two share nothing, so roots never wait behind strangers.
#[derive(Clone)]
pub struct Carrier(Arc<Shared>);

struct Shared {
    program: Address,
    wallet: SecretKey,
    view: View,
    freshness: Freshness,
    budget: Mutex<Budget>,
    /// The transactions that are being carried, by sender.
    in_flight: Mutex<BTreeMap<PublicKey, BTreeSet<TransactionId>>>,
    sends: Semaphore,
    blockhash: Mutex<Option<(Instant, [u8; 32])>>,
}

/// A transaction's entry in [`Shared::in_flight`].
struct Place<'a>(&'a Shared, &'a Envelope);

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let (mut in_flight, sender) = (self.0.in_flight.lock(), self.1.sender());
        let ids = in_flight.entry(sender).or_default();
        ids.remove(&self.1.id());
        if ids.is_empty() {
            in_flight.remove(&sender);
        }
    }
}

impl Carrier {
    pub fn new(
        program: Address,
        wallet: SecretKey,
        view: View,
        freshness: Freshness,
        budget: Budget,
    ) -> Self {
        let (budget, sends) = (Mutex::new(budget), Semaphore::new(SENDS_AT_ONCE));
        let (in_flight, blockhash) = Default::default();
        Self(Arc::new(Shared {
            program,
            wallet,
            view,
            freshness,
            budget,
            in_flight,
            sends,
            blockhash,
        }))
    }
}

impl Backend for Carrier {
    /// It is held decoded, twice, and wrapped.
    const UNANSWERED_BYTES: usize = 3 * MAX_TRANSACTION_BYTES;
    const WAITING_EVERY: Option<Duration> = Some(Duration::from_secs(2));

    /// Each mirror stands alone.
    fn standing(&self) -> Standing {
        let serving = self.0.freshness.is_serving();
        Standing { replica: 0, leader: Some(0), serving, waiting_for: Vec::new() }
    }

    async fn stops_serving(&self) {
        self.0.freshness.stops_serving().await;
    }

    async fn catch_up(&self) -> bool {
        self.0.freshness.catch_up().await
    }

    /// The transaction is carried for as long as its connection waits for the decision.
    async fn offer(&self, bytes: Vec<u8>, _: impl Fn() + Send + Sync) -> Decision {
        // Connections take turns at checking signatures.
        tokio::task::yield_now().await;
        let shared = self.0.clone();
        match shared.authenticate(&bytes) {
            Ok((authentic, transaction)) => {
                async move { shared.decide(authentic.envelope(), &transaction).await }.boxed()
            }
            Err(rejection) => ready(Some(Err(rejection))).boxed(),
        }
    }
}

impl Shared {
    fn authenticate(&self, bytes: &[u8]) -> Result<(Authentic, Transaction), Rejection> {
        if bytes.len() > MAX_TRANSACTION_BYTES {
            return Err(Rejection::TooLarge);
        }
        let ledger = self.view.chain().read(|chain| chain.book().ledger());
        let authentic = Envelope::decode_with_vault(ledger, bytes)?.authenticate()?;
        Ok((authentic, borsh::from_slice(bytes).map_err(|_| Rejection::Malformed)?))
    }

    async fn decide(&self, envelope: &Envelope, transaction: &Transaction) -> Option<Verdict> {
        let mut admitted = self.admit(envelope, transaction);
        if let Err(Err(Rejection::CannotPayFee { .. } | Rejection::TooEarly { .. })) = admitted {
            // The sender may have seen a block at another mirror that this one lacks.
            self.freshness.catch_up().await.then_some(())?;
            admitted = self.admit(envelope, transaction);
        }
        let _place = match admitted {
            Ok(place) => place,
            Err(verdict) => return Some(verdict),
        };
        tokio::select! {
            biased;
            verdict = self.final_verdict(envelope) => verdict,
            () = self.keep_sending(transaction) => None,
        }
    }

    /// Takes a transaction on, unless it can be answered at once. A copy of one that is in flight
    /// needs no place.
    fn admit<'a>(
        &'a self,
        envelope: &'a Envelope,
        transaction: &Transaction,
    ) -> Result<Option<Place<'a>>, Verdict> {
        let chain = self.view.chain();
        chain.read(|chain| chain.screen(envelope)).map_or(Ok(()), Err)?;
        if !self.wrap(transaction).fits() {
            return Err(Err(Rejection::TooLarge));
        }
        let mut in_flight = self.in_flight.lock();
        if let Some(ahead) = in_flight.get(&envelope.sender()) {
            if ahead.contains(&envelope.id()) {
                return Ok(None);
            }
            // Or they would all pass their simulations, and then fail at the wallet's expense.
            chain.read(|chain| chain.can_pay_behind(envelope, ahead)).map_err(Err)?;
        }
        let is_budgeted = chain.read(|chain| Budget::covers(chain.book(), envelope.action()));
        if is_budgeted && !self.budget.lock().take(Instant::now()) {
            return Err(Err(Rejection::QueueFull));
        }
        in_flight.entry(envelope.sender()).or_default().insert(envelope.id());
        Ok(Some(Place(self, envelope)))
    }

    /// Whoever has seen a transaction can carry it until it expires. So once it has been sent, no
    /// rejection may be given but `Expired`: its sender would take any other to mean that it is void.
    async fn final_verdict(&self, envelope: &Envelope) -> Option<Verdict> {
        let mut tip = self.view.tip.clone();
        loop {
            let chain = tip.borrow_and_update().chain.clone();
            match chain.read(|chain| chain.screen(envelope)) {
                Some(verdict @ (Ok(_) | Err(Rejection::Expired))) => return Some(verdict),
                Some(Err(Rejection::Forgotten)) => return None,
                _ => drop(chain),
            }
            tip.changed().await.ok()?;
        }
    }

    /// Returns only when it gives up.
    async fn keep_sending(&self, transaction: &Transaction) {
        let (mut attempt, mut pause, mut since) = (0, RESEND, Instant::now());
        loop {
            match self.send(self.freshness.node(attempt), transaction).await {
                Ok(true) => since = Instant::now(),
                sent if since.elapsed() > PATIENCE => {
                    let why = sent.map_or_else(|it| it.to_string(), |_| "it does not land".into());
                    return tracing::warn!(id = %transaction.id(), why, "cannot carry a transaction");
                }
                Err(solana::Error::Refused(_)) => {
                    (attempt, pause) = (attempt + 1, MAX_PAUSE.min(2 * pause));
                }
                // A node can take a transaction and drop it, so the next attempt is at another.
                _ => attempt += 1,
            }
            sleep(pause).await;
        }
    }

    /// Sends a transaction, unless it is in a confirmed block. Says whether it is.
    async fn send(&self, rpc: &dyn Rpc, transaction: &Transaction) -> solana::Result<bool> {
        let _turn = self.sends.acquire().await;
        let mark = Seed::Mark(transaction.id()).address(&self.program);
        if rpc.account(mark, Confirmed).await?.1.is_some_and(|mark| mark.owner == self.program) {
            return Ok(true);
        }
        let blockhash = self.blockhash(rpc).await?;
        let signed = wire::sign(&[self.wrap(transaction)], &[&self.wallet], blockhash);
        rpc.send(&signed.bytes).await.map(|()| false)
    }

    fn wrap(&self, transaction: &Transaction) -> Call {
        let (chain, carrier) = (self.view.chain(), address_of(&self.wallet));
        chain.read(|chain| Call::execute(self.program, carrier, chain.book(), transaction))
    }

    async fn blockhash(&self, rpc: &dyn Rpc) -> solana::Result<[u8; 32]> {
        let known = || self.blockhash.lock().filter(|(at, _)| at.elapsed() < BLOCKHASH_USE);
        if let Some((_, blockhash)) = known() {
            return Ok(blockhash);
        }
        let fetched = (Instant::now(), rpc.blockhash().await?);
        let chosen = known().unwrap_or(fetched);
        Ok(self.blockhash.lock().insert(chosen).1)
    }
}
