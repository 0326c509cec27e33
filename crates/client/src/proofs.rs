//! Fetches Merkle proofs from a hub's validators (S4).
//!
//! Nothing that a validator says is trusted. Every proof is verified against a root that is on the
//! ledger, so one honest validator is enough. Requests are hedged: if one validator is slow, fails
//! or lies, the next is asked.
//!
//! Every provider asks for its own leaf all day, so that must take one connection. A client stays
//! with the validator that last answered it, and such queries go one after another. Routine ones are
//! not hedged, since a hedge costs a handshake, and those would keep slow validators slow.

mod routine;

use std::{collections::VecDeque, pin::pin, time::Duration};

use futures_util::{FutureExt, StreamExt, stream::FuturesUnordered};
use meterline_host::{
    Stream, frame,
    patience::{sleep, timeout},
};
use meterline_protocol::{
    AccountIndex, AccountLeaf, Amount, Epoch, HubId, Node, PairProof, Proof, ProviderId,
    ProviderLeaf, PublicKey, Root, SecretKey, VERSION,
    ledger::{HubInfo, ValidatorInfo},
    validator::{
        Status,
        proofs::{Finding, MAX_REPLY, MAX_WAIT, Query, Reply, Request},
    },
};
use meterline_sumtree::Leaf;
use parking_lot::Mutex;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep_until},
};

use crate::{Client, Error, PATIENCE, ledger::ProofSource};

/// How long one validator has to itself before the next is asked too.
const HEDGE_DELAY: Duration = Duration::from_millis(250);
/// How long one validator may take. It may first wait for a root that has only just landed.
const REQUEST_TIMEOUT: Duration = MAX_WAIT.saturating_add(Duration::from_secs(3));
/// The most queries that one client has under way, and the most idle connections that it keeps.
const MAX_CONNECTIONS: usize = 32;
/// A validator closes a connection that has been idle for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// When no validator has answered, the pause before the next try doubles up to this.
const MAX_PAUSE: Duration = Duration::from_secs(2);
const SILENT: &str = "it does not answer";

/// Leaves under one root that is on the ledger, in the order in which they were asked for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proven<T> {
    /// The hub's newest root as the caller knew it, or a later one.
    pub root: Root,
    pub items: Vec<T>,
}

/// A leaf with its proof.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProvenLeaf<L> {
    /// It is `None` if the leaf is proven absent.
    pub leaf: Option<L>,
    pub proof: Proof<L>,
}

/// A pair's total with its proof.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProvenPair {
    /// It is zero if the pair is proven absent.
    pub total: Amount,
    pub proof: PairProof,
}

/// A validator's reply, or why there is none.
type Answer = Result<Reply, String>;

/// Connections to validators that are kept between queries.
pub(crate) struct ConnectionPool {
    queries: Semaphore,
    /// Hedged queries for one provider's leaf wait here.
    urgent: tokio::sync::Mutex<()>,
    routine: routine::Queues,
    /// Each with when it was last used. The most recent is last.
    idle: Mutex<VecDeque<(Connection, Instant)>>,
}

struct Connection {
    source: ProofSource,
    /// The key that we proved to the validator.
    ours: Option<PublicKey>,
    stream: Stream,
    reader: frame::Reader,
}

impl Default for ConnectionPool {
    fn default() -> Self {
        Self {
            queries: Semaphore::new(MAX_CONNECTIONS),
            urgent: tokio::sync::Mutex::default(),
            routine: routine::Queues::default(),
            idle: Mutex::default(),
        }
    }
}

impl ConnectionPool {
    fn take(&self, source: &ProofSource, ours: Option<PublicKey>) -> Option<Connection> {
        let mut idle = self.idle.lock();
        let found = idle.iter().rposition(|(it, _)| it.source == *source && it.ours == ours)?;
        idle.remove(found).map(|(connection, _)| connection)
    }

    fn put_back(&self, connection: Connection) {
        let mut idle = self.idle.lock();
        idle.retain(|(_, used)| used.elapsed() < IDLE_TIMEOUT);
        if idle.len() == MAX_CONNECTIONS {
            idle.pop_front();
        }
        idle.push_back((connection, Instant::now()));
    }

    /// Which of the `sources` was the last to answer on a connection that is idle now, and still open.
    /// A full validator closes some, and would stay full if their clients all came back.
    fn last_used(&self, sources: &[ProofSource]) -> Option<usize> {
        let mut idle = self.idle.lock();
        idle.retain_mut(|(kept, _)| kept.reader.fill(&mut kept.stream).now_or_never().is_none());
        idle.iter().rev().find_map(|(kept, _)| sources.iter().position(|it| *it == kept.source))
    }

    /// Runs `query` after those that came before it, so that it finds their connection idle. One that
    /// is slow holds up the next for no longer than [`HEDGE_DELAY`].
    async fn in_turn<T>(&self, query: impl Future<Output = T>) -> T {
        let (turn, mut query) = (self.urgent.lock().await, pin!(query));
        if let Ok(answer) = timeout(HEDGE_DELAY, &mut query).await {
            return answer;
        }
        drop(turn);
        query.await
    }
}

/// Each call for leaves takes at most [`crate::MAX_PROOFS`] keys.
impl Client {
    /// What one validator says about one hub, or why it said nothing.
    pub async fn validator_status(
        &self,
        validator: &ValidatorInfo,
        hub: HubId,
    ) -> Result<Status, String> {
        let ledger = self.ledger().id();
        let request =
            Request { version: VERSION, ledger, hub, at_least: Epoch(0), query: Query::Status };
        match timeout(REQUEST_TIMEOUT, self.exchange(&validator.into(), None, &request)).await {
            Ok(answer) => match finding_in(answer)? {
                Finding::Status(status) => Ok(status),
                _ => Err("it answered another question".into()),
            },
            Err(_) => Err(SILENT.into()),
        }
    }

    pub async fn account_leaves(
        &self,
        hub: &HubInfo,
        accounts: &[AccountIndex],
    ) -> Result<Proven<ProvenLeaf<AccountLeaf>>, Error> {
        let verify = |finding| {
            let Finding::Accounts { root, proofs } = finding else { return None };
            let items = verify_all(&root.accounts, accounts.iter().map(|it| it.0), proofs)?;
            Some(Proven { root, items })
        };
        self.fetch(hub, Query::Accounts(accounts.to_vec()), None, false, verify).await
    }

    pub async fn provider_leaves(
        &self,
        hub: &HubInfo,
        providers: &[ProviderId],
    ) -> Result<Proven<ProvenLeaf<ProviderLeaf>>, Error> {
        self.fetch_provider_leaves(hub, providers, false).await
    }

    /// One provider's leaf, for a check that nobody waits for. A validator may take 5 s over it
    /// before the next is asked.
    pub async fn routine_provider_leaf(
        &self,
        hub: &HubInfo,
        provider: ProviderId,
    ) -> Result<Proven<ProvenLeaf<ProviderLeaf>>, Error> {
        self.fetch_provider_leaves(hub, &[provider], true).await
    }

    async fn fetch_provider_leaves(
        &self,
        hub: &HubInfo,
        providers: &[ProviderId],
        is_routine: bool,
    ) -> Result<Proven<ProvenLeaf<ProviderLeaf>>, Error> {
        let verify = |finding| {
            let Finding::Providers { root, proofs } = finding else { return None };
            let items = verify_all(&root.providers, providers.iter().map(|it| it.0), proofs)?;
            Some(Proven { root, items })
        };
        self.fetch(hub, Query::Providers(providers.to_vec()), None, is_routine, verify).await
    }

    /// `key` must be the provider's hot key, because validators show pairs to nobody else.
    pub async fn pair_leaves(
        &self,
        hub: &HubInfo,
        provider: ProviderId,
        key: &SecretKey,
        accounts: &[AccountIndex],
    ) -> Result<Proven<ProvenPair>, Error> {
        let verify = |finding| {
            let Finding::Pairs { root, provider: above, proofs } = finding else { return None };
            if proofs.len() != accounts.len() {
                return None;
            }
            let mut items = Vec::with_capacity(proofs.len());
            for (pair, &account) in proofs.into_iter().zip(accounts) {
                let proof = PairProof { provider: above.clone(), pair };
                let total = proof.verify(&root, account, provider).ok()?;
                items.push(ProvenPair { total, proof });
            }
            Some(Proven { root, items })
        };
        let query = Query::Pairs { provider, accounts: accounts.to_vec() };
        self.fetch(hub, query, Some(key), false, verify).await
    }

    /// Asks the hub's validators until `verify` accepts an answer whose root is on the ledger.
    async fn fetch<T>(
        &self,
        hub: &HubInfo,
        query: Query,
        key: Option<&SecretKey>,
        is_routine: bool,
        verify: impl Fn(Finding) -> Option<Proven<T>>,
    ) -> Result<Proven<T>, Error> {
        let known = hub.newest.ok_or(Error::NoRoot(hub.id))?.root;
        let takes_turns = matches!(&query, Query::Providers(providers) if providers.len() == 1);
        let ledger = self.ledger().id();
        let request =
            Request { version: VERSION, ledger, hub: hub.id, at_least: known.epoch, query };
        let _permit = self.connections.queries.acquire().await;

        let accept = async |answer| {
            let proven = verify(finding_in(answer)?).ok_or("it sent a false proof")?;
            self.confirm(&known, &proven.root).await?;
            Ok::<_, String>(proven)
        };
        let attempt = async |source: &ProofSource| {
            let ask = pin!(async { accept(self.exchange(source, key, &request).await).await });
            let asked = timeout(REQUEST_TIMEOUT, ask).await.unwrap_or_else(|_| Err(SILENT.into()));
            asked.map_err(|why| format!("{}: {why}", source.address))
        };
        let (deadline, mut pause) = (Instant::now() + PATIENCE, HEDGE_DELAY);
        loop {
            let ask_all = async {
                let sources = self.proof_sources(hub);
                hedge(sources.iter().map(&attempt), HEDGE_DELAY).await
            };
            let asked = if is_routine {
                self.ask_routinely(hub, &request, &accept).await
            } else if takes_turns {
                self.connections.in_turn(ask_all).await
            } else {
                ask_all.await
            };
            pause = MAX_PAUSE.min(2 * pause);
            match asked {
                Ok(proven) => return Ok(proven),
                Err(why) if Instant::now() >= deadline => {
                    return Err(Error::NoProof { hub: hub.id, why: why.join("; ") });
                }
                Err(_) => sleep_until(deadline.min(Instant::now() + pause)).await,
            }
        }
    }

    /// The network file's sources, and then the hub's validators. The one that we are connected to
    /// comes first. The others start at a random one, so that clients spread over them.
    fn proof_sources(&self, hub: &HubInfo) -> Vec<ProofSource> {
        let incoming = hub.pending_replacement.as_ref().map(|pending| (&pending.new).into());
        let mut others = Vec::from_iter(hub.validators.iter().map(ProofSource::from));
        let connected = self.connections.last_used(&others).map(|place| others.remove(place));
        let first = self.system.random() as usize % others.len().max(1);
        others.rotate_left(first);
        let listed = connected.into_iter().chain(others).chain(incoming);
        self.extra_proof_sources.iter().cloned().chain(listed).collect()
    }

    /// Sends one request. A kept connection may have been closed meanwhile, so if it fails, the
    /// request is repeated on a new one.
    async fn exchange(
        &self,
        source: &ProofSource,
        key: Option<&SecretKey>,
        request: &Request,
    ) -> Answer {
        let ours = key.map(SecretKey::public);
        if let Some(kept) = self.connections.take(source, ours)
            && let Ok(reply) = self.exchange_on(kept, request).await
        {
            return Ok(reply);
        }
        let stream = self.net.dial(&source.address, source.key, key).await;
        let stream = stream.map_err(|error| error.to_string())?;
        let reader = frame::Reader::new(MAX_REPLY);
        let connection = Connection { source: source.clone(), ours, stream, reader };
        self.exchange_on(connection, request).await.map_err(|error| error.to_string())
    }

    async fn exchange_on(
        &self,
        mut connection: Connection,
        request: &Request,
    ) -> Result<Reply, frame::Error> {
        frame::send(&mut connection.stream, request).await?;
        let reply = connection.reader.next(&mut connection.stream).await?;
        self.connections.put_back(connection);
        Ok(reply)
    }

    /// Checks that `root` is `known`, or a later root of the same hub on the ledger.
    async fn confirm(&self, known: &Root, root: &Root) -> Result<(), String> {
        if root == known {
            return Ok(());
        }
        if root.epoch > known.epoch {
            let posted = self.ledger().root(known.hub, root.epoch).await;
            if posted.map_err(|error| error.to_string())?.is_some_and(|it| it.root == *root) {
                return Ok(());
            }
        }
        Err("its root is not the ledger's newest".into())
    }
}

fn finding_in(answer: Answer) -> Result<Finding, String> {
    answer?.map_err(|denied| denied.to_string())
}

fn verify_all<L: Leaf + Copy>(
    tree: &Node,
    keys: impl ExactSizeIterator<Item = u32>,
    proofs: Vec<Proof<L>>,
) -> Option<Vec<ProvenLeaf<L>>> {
    if proofs.len() != keys.len() {
        return None;
    }
    let verify = |(key, proof): (u32, Proof<L>)| {
        let leaf = proof.verify(tree, key).ok()?.copied();
        Some(ProvenLeaf { leaf, proof })
    };
    keys.zip(proofs).map(verify).collect()
}

/// Returns the first success, or else all the failures. Each attempt starts when an earlier one
/// fails, or after `delay`.
async fn hedge<T, E>(
    attempts: impl IntoIterator<Item = impl Future<Output = Result<T, E>>>,
    delay: Duration,
) -> Result<T, Vec<E>> {
    let mut waiting = VecDeque::from_iter(attempts);
    let mut running = FuturesUnordered::new();
    let mut failures = Vec::new();
    loop {
        if let Some(next) = waiting.pop_front() {
            running.push(next);
        }
        tokio::select! {
            biased;
            finished = running.next() => match finished {
                Some(Ok(value)) => return Ok(value),
                Some(Err(failure)) => failures.push(failure),
                None => return Err(failures),
            },
            () = sleep(delay), if !waiting.is_empty() => {}
        }
    }
}

#[cfg(test)]
mod tests;
