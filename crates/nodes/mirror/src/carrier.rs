//! Gets clients' transactions executed by the program.
//!
//! The program marks what it executes, so wrapping a transaction again, here or at another mirror,
//! never repeats it. Verdicts come only from finalized blocks, and never from an RPC node's answer.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    future::ready,
    sync::Arc,
    time::Duration,
};

use futures_util::{FutureExt, StreamExt, stream};
use meterline_ledger::server::{Backend, Copies, Decision, Standing, Verdict, View};
use meterline_protocol::{
    Amount, Height, PublicKey, SecretKey,
    ledger::{
        Rejection, Transaction, TransactionId,
        wire::{Finding, Query},
    },
};
use meterline_settlement::{Authentic, Envelope};
use meterline_solana_layout::{
    Address, Call, MAX_TRANSACTION_BYTES, Rent, Seed,
    data::{self, Table},
};
use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, watch},
    time::{Instant, sleep, timeout},
};

use crate::{
    Config,
    bids::{Bids, is_urgent},
    rent::{Budget, can_pay_rent},
    replay::Finished,
    solana::{self, Commitment::Confirmed, Rpc, address_of, wire},
    stakes::{Fate, Stake, Stakes},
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
/// Longer than any blockhash lasts.
const BLOCKHASH_LIFE: Duration = Duration::from_secs(70);
const SETTLE_EVERY: Duration = Duration::from_secs(1);

/// One listener's way to the chain. The two share nothing, so roots never wait behind strangers.
#[derive(Clone)]
pub struct Carrier(Arc<Shared>);

struct Shared {
    program: Address,
    wallet: SecretKey,
    view: View,
    newest: watch::Receiver<Finished>,
    freshness: Freshness,
    budget: Mutex<Budget>,
    stakes: Mutex<Stakes>,
    bids: Bids,
    /// The transactions that are being carried, by sender.
    in_flight: Mutex<BTreeMap<PublicKey, BTreeSet<TransactionId>>>,
    /// Those of them whose senders pay for their new accounts.
    renting: Mutex<BTreeSet<TransactionId>>,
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
        self.0.renting.lock().remove(&self.1.id());
        if ids.is_empty() {
            in_flight.remove(&sender);
        }
    }
}

impl Carrier {
    pub fn new(
        config: &Config,
        wallet: SecretKey,
        view: View,
        newest: watch::Receiver<Finished>,
        freshness: Freshness,
    ) -> Self {
        Self(Arc::new(Shared {
            program: config.program,
            wallet,
            view,
            newest,
            freshness,
            budget: Mutex::new(Budget::new(config.free_accounts_per_hour)),
            stakes: Mutex::default(),
            bids: Bids { usual: config.priority_lamports, most: config.max_priority_lamports },
            in_flight: Mutex::default(),
            renting: Mutex::default(),
            sends: Semaphore::new(SENDS_AT_ONCE),
            blockhash: Mutex::default(),
        }))
    }

    /// Finds out what became of each fee. It does not depend on the sender's staying connected.
    pub async fn keep_settling(&self) -> Infallible {
        let mut attempt = 0;
        loop {
            sleep(SETTLE_EVERY).await;
            let rpc = self.0.freshness.node(attempt);
            let settle = |stake: Stake| async move {
                if let Ok(Some(fate)) = self.0.fate(rpc, &stake).await {
                    self.0.stakes.lock().settle(&stake, fate, Instant::now());
                }
            };
            let open = self.0.stakes.lock().open(Instant::now());
            // A node that does not answer must not hold up the turn of one that does.
            let _ = timeout(RESEND, stream::iter(open).for_each_concurrent(SENDS_AT_ONCE, settle))
                .await;
            attempt += 1;
        }
    }
}

impl Backend for Carrier {
    /// It is held decoded, twice, and wrapped.
    const UNANSWERED_BYTES: usize = 3 * MAX_TRANSACTION_BYTES;
    const WAITING_EVERY: Option<Duration> = Some(Duration::from_secs(2));

    /// Each mirror stands alone.
    fn standing(&self) -> Standing {
        let serving = self.0.freshness.is_ready();
        Standing { replica: 0, leader: Some(0), serving, waiting_for: Vec::new() }
    }

    async fn stops_serving(&self) {
        self.0.freshness.stops_serving().await;
    }

    async fn catch_up(&self) -> bool {
        self.0.freshness.catch_up().await
    }

    fn find(&self, _: &View, query: Query) -> Option<(Height, Finding)> {
        let newest = self.0.newest.borrow().clone();
        let finding = match query {
            Query::Program => Finding::Program(Some(self.0.program.0)),
            Query::RepayRent { .. } if self.0.budget.lock().has_room(Instant::now()) => {
                Finding::Rent(Amount::ZERO)
            }
            _ => return newest.find(query),
        };
        Some((newest.chain.height(), finding))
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
        let envelope = Envelope::decode_with_vault(ledger, bytes)?;
        // As on the mock, this comes before the signature, since that rejection would be final.
        if envelope.expires() == Height(u64::MAX) {
            return Err(Rejection::TooEarly { height: self.view.height() });
        }
        let authentic = envelope.authenticate()?;
        Ok((authentic, borsh::from_slice(bytes).map_err(|_| Rejection::Malformed)?))
    }

    async fn decide(&self, envelope: &Envelope, transaction: &Transaction) -> Option<Verdict> {
        let mut admitted = self.admit(envelope, transaction);
        if let Err(Err(Rejection::CannotPayFee { .. } | Rejection::TooEarly { .. })) = admitted {
            // The sender may have seen a block at another mirror that this one lacks.
            self.freshness.catch_up().await.then_some(())?;
            admitted = self.admit(envelope, transaction);
        }
        let (_place, is_for_rent) = match admitted {
            Ok(admitted) => admitted,
            Err(verdict) => return Some(verdict),
        };
        tokio::select! {
            biased;
            verdict = self.final_verdict(envelope) => verdict,
            () = self.keep_sending(transaction, is_for_rent) => None,
        }
    }

    /// Takes a transaction on, unless it can be answered at once. A copy of one that is in flight
    /// needs no place. The second value says whether its sender pays for its new accounts.
    fn admit<'a>(
        &'a self,
        envelope: &'a Envelope,
        transaction: &Transaction,
    ) -> Result<(Option<Place<'a>>, bool), Verdict> {
        let chain = self.chain_for(transaction);
        chain.read(|chain| chain.screen(envelope)).map_or(Ok(()), Err)?;
        if !self.wrap(transaction).can_run(envelope.action()) {
            return Err(Err(Rejection::TooLarge));
        }
        let mut in_flight = self.in_flight.lock();
        if let Some(ahead) = in_flight.get(&envelope.sender()) {
            if ahead.contains(&envelope.id()) {
                return Ok((None, self.renting.lock().contains(&envelope.id())));
            }
            // Or they would all pass their simulations, and then fail at the wallet's expense.
            chain.read(|chain| chain.can_pay_behind(envelope, ahead)).map_err(Err)?;
        }
        let is_budgeted = chain.read(|chain| Budget::covers(chain.book(), envelope.action()));
        let is_for_rent = is_budgeted && !self.budget.lock().take(Instant::now());
        if is_for_rent {
            if !chain.read(|chain| can_pay_rent(chain.book(), &transaction.body)) {
                return Err(Err(Rejection::QueueFull));
            }
            self.renting.lock().insert(envelope.id());
        }
        in_flight.entry(envelope.sender()).or_default().insert(envelope.id());
        Ok((Some(Place(self, envelope)), is_for_rent))
    }

    /// The newest block, with every row that the transaction may touch.
    fn chain_for(&self, Transaction { body, .. }: &Transaction) -> Copies {
        let Finished { mut chain, mut restored, .. } = self.newest.borrow().clone();
        restored.name_for(&mut chain, body.sender, &body.action);
        chain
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
    async fn keep_sending(&self, transaction: &Transaction, is_for_rent: bool) {
        let (mut attempt, mut pause, mut since) = (0, RESEND, Instant::now());
        let mut confirmed: Option<Instant> = None;
        loop {
            let rpc = self.freshness.node(attempt);
            // A block that is not final by then is on a dead fork, or is the node's invention.
            let trusts_marks = confirmed.is_none_or(|at| at.elapsed() < PATIENCE);
            match self.send(rpc, transaction, is_for_rent, since, trusts_marks).await {
                Ok(true) => {
                    since = Instant::now();
                    confirmed.get_or_insert(since);
                }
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

    /// Sends a transaction that has waited from `since`, unless we trust the node's word that it is
    /// in a confirmed block. Says whether that is so.
    async fn send(
        &self,
        rpc: &dyn Rpc,
        transaction: &Transaction,
        is_for_rent: bool,
        since: Instant,
        trusts_marks: bool,
    ) -> solana::Result<bool> {
        let _turn = self.sends.acquire().await;
        let (sender, id) = (transaction.body.sender, transaction.id());
        if trusts_marks && self.carrier_of(rpc, id).await?.is_some() {
            return Ok(true);
        }
        let (fetched, blockhash) = self.blockhash(rpc).await?;
        // The bid changes only with the blockhash, or it would make one more copy that can land.
        let is_urgent =
            || self.chain_for(transaction).read(|it| is_urgent(it.book(), &transaction.body));
        let bid = match fetched.checked_duration_since(since + RESEND) {
            None => 0,
            Some(waited) if is_urgent() => self.bids.rising(waited, BLOCKHASH_USE),
            Some(_) => self.bids.usual,
        };
        let call = self.wrap(transaction);
        let call = if is_for_rent { call.for_rent(transaction) } else { call };
        let signed = wire::sign_bidding(&[call], &[&self.wallet], blockhash, bid);
        let stake = Stake { sender, id, signature: signed.signature, placed: Instant::now() };
        if !self.stakes.lock().place(stake) {
            return Err(solana::Error::NoCredit);
        }
        let sent = rpc.send(&signed.bytes).await;
        if let Err(solana::Error::Refused(_)) = sent {
            self.stakes.lock().refused(&stake);
        }
        sent.map(|()| false)
    }

    /// Who carried the transaction, if it is in a confirmed block.
    async fn carrier_of(
        &self,
        rpc: &dyn Rpc,
        id: TransactionId,
    ) -> solana::Result<Option<Address>> {
        let (_, mark) = rpc.account(Seed::Mark(id).address(&self.program), Confirmed).await?;
        let mark = mark.filter(|mark| mark.owner == self.program);
        Ok(mark.and_then(|mark| data::read(&mark.data, Table::Rent)).map(|rent: Rent| rent.payer))
    }

    /// `None` while it may still land.
    async fn fate(&self, rpc: &dyn Rpc, stake: &Stake) -> solana::Result<Option<Fate>> {
        let Some(landed) = rpc.transaction(stake.signature, Confirmed).await? else {
            return Ok((stake.placed.elapsed() > BLOCKHASH_LIFE).then_some(Fate::Void));
        };
        if landed.failure.is_none() {
            return Ok(Some(Fate::Paid));
        }
        let is_ours = self.carrier_of(rpc, stake.id).await? == Some(address_of(&self.wallet));
        Ok(Some(if is_ours { Fate::Void } else { Fate::Lost }))
    }

    fn wrap(&self, transaction: &Transaction) -> Call {
        let (chain, carrier) = (self.view.chain(), address_of(&self.wallet));
        chain.read(|chain| Call::execute(self.program, carrier, chain.book(), transaction))
    }

    /// The blockhash in use, and when it was fetched.
    async fn blockhash(&self, rpc: &dyn Rpc) -> solana::Result<(Instant, [u8; 32])> {
        let known = || self.blockhash.lock().filter(|(at, _)| at.elapsed() < BLOCKHASH_USE);
        if let Some(known) = known() {
            return Ok(known);
        }
        let fetched = (Instant::now(), rpc.blockhash().await?);
        let chosen = known().unwrap_or(fetched);
        Ok(*self.blockhash.lock().insert(chosen))
    }
}
