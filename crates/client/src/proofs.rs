//! Fetches Merkle proofs from a hub's validators (S4).
//!
//! Nothing that a validator says is trusted. Every proof is verified against a root that is on the
//! ledger, so one honest validator is enough. Requests are hedged: if one validator is slow, fails
//! or lies, the next is asked.

use std::{collections::VecDeque, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use meterline_host::{Stream, frame};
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
    time::{Instant, sleep, timeout},
};

use crate::{Client, Error, PATIENCE, ledger::ProofSource};

/// How long one validator has to itself before the next is asked too.
const HEDGE_DELAY: Duration = Duration::from_millis(250);
/// How long one validator may take. It may first wait for a root that has only just landed.
const REQUEST_TIMEOUT: Duration = MAX_WAIT.saturating_add(Duration::from_secs(3));
/// The most queries that one client has under way, and the most idle connections that it keeps.
const MAX_CONNECTIONS: usize = 32;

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

/// Connections to validators that are kept between queries.
pub(crate) struct ConnectionPool {
    queries: Semaphore,
    /// The most recently used is last.
    idle: Mutex<VecDeque<Connection>>,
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
        Self { queries: Semaphore::new(MAX_CONNECTIONS), idle: Mutex::default() }
    }
}

impl ConnectionPool {
    fn take(&self, source: &ProofSource, ours: Option<PublicKey>) -> Option<Connection> {
        let mut idle = self.idle.lock();
        let found = idle.iter().rposition(|it| it.source == *source && it.ours == ours)?;
        idle.remove(found)
    }

    fn put_back(&self, connection: Connection) {
        let mut idle = self.idle.lock();
        if idle.len() == MAX_CONNECTIONS {
            idle.pop_front();
        }
        idle.push_back(connection);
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
            Ok(Ok(Finding::Status(status))) => Ok(status),
            Ok(Ok(_)) => Err("it answered another question".into()),
            Ok(Err(why)) => Err(why),
            Err(_) => Err("it does not answer".into()),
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
        self.fetch(hub, Query::Accounts(accounts.to_vec()), None, verify).await
    }

    pub async fn provider_leaves(
        &self,
        hub: &HubInfo,
        providers: &[ProviderId],
    ) -> Result<Proven<ProvenLeaf<ProviderLeaf>>, Error> {
        let verify = |finding| {
            let Finding::Providers { root, proofs } = finding else { return None };
            let items = verify_all(&root.providers, providers.iter().map(|it| it.0), proofs)?;
            Some(Proven { root, items })
        };
        self.fetch(hub, Query::Providers(providers.to_vec()), None, verify).await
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
        self.fetch(hub, query, Some(key), verify).await
    }

    /// Asks the hub's validators until `verify` accepts an answer whose root is on the ledger.
    async fn fetch<T>(
        &self,
        hub: &HubInfo,
        query: Query,
        key: Option<&SecretKey>,
        verify: impl Fn(Finding) -> Option<Proven<T>>,
    ) -> Result<Proven<T>, Error> {
        let known = hub.newest.ok_or(Error::NoRoot(hub.id))?.root;
        let ledger = self.ledger().id();
        let request =
            Request { version: VERSION, ledger, hub: hub.id, at_least: known.epoch, query };
        let sources = self.proof_sources(hub);
        let _permit = self.connections.queries.acquire().await;

        let ask = async |source: &ProofSource| {
            let finding = self.exchange(source, key, &request).await?;
            let proven = verify(finding).ok_or("it sent a false proof")?;
            self.confirm(&known, &proven.root).await?;
            Ok::<_, String>(proven)
        };
        let attempt = async |source: &ProofSource| {
            let asked = timeout(REQUEST_TIMEOUT, ask(source)).await;
            let asked = asked.unwrap_or_else(|_| Err("it does not answer".into()));
            asked.map_err(|why| format!("{}: {why}", source.address))
        };
        let deadline = Instant::now() + PATIENCE;
        loop {
            match hedge(sources.iter().map(&attempt)).await {
                Ok(proven) => return Ok(proven),
                Err(why) if Instant::now() >= deadline => {
                    return Err(Error::NoProof { hub: hub.id, why: why.join("; ") });
                }
                Err(_) => sleep(2 * HEDGE_DELAY).await,
            }
        }
    }

    /// The network file's sources, and then the hub's validators. Those start at a random one, so
    /// that clients spread over them.
    fn proof_sources(&self, hub: &HubInfo) -> Vec<ProofSource> {
        let incoming = hub.pending_replacement.as_ref().map(|pending| &pending.new);
        let mut validators = Vec::from_iter(&hub.validators);
        let first = self.system.random() as usize % validators.len().max(1);
        validators.rotate_left(first);
        let listed = validators.into_iter().chain(incoming).map(ProofSource::from);
        self.extra_proof_sources.iter().cloned().chain(listed).collect()
    }

    /// Sends one request. A kept connection may have been closed meanwhile, so if it fails, the
    /// request is repeated on a new one.
    async fn exchange(
        &self,
        source: &ProofSource,
        key: Option<&SecretKey>,
        request: &Request,
    ) -> Result<Finding, String> {
        let ours = key.map(SecretKey::public);
        if let Some(kept) = self.connections.take(source, ours)
            && let Ok(reply) = self.exchange_on(kept, request).await
        {
            return reply.map_err(|denied| denied.to_string());
        }
        let stream = self.net.dial(&source.address, source.key, key).await;
        let stream = stream.map_err(|error| error.to_string())?;
        let reader = frame::Reader::new(MAX_REPLY);
        let connection = Connection { source: source.clone(), ours, stream, reader };
        let reply = self.exchange_on(connection, request).await;
        reply.map_err(|error| error.to_string())?.map_err(|denied| denied.to_string())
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
/// fails, or after [`HEDGE_DELAY`].
async fn hedge<T, E>(
    attempts: impl IntoIterator<Item = impl Future<Output = Result<T, E>>>,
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
            () = sleep(HEDGE_DELAY), if !waiting.is_empty() => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_hedged_request_waits_only_for_the_first_success() {
        /// How many milliseconds an attempt takes, and whether it succeeds.
        type Attempt = (u64, bool);
        let cases: [(&[Attempt], Option<usize>, u64); 5] = [
            (&[(10, true), (1, true)], Some(0), 10),
            (&[(10, false), (5, true)], Some(1), 15),
            (&[(9000, true), (5, true)], Some(1), 255),
            (&[(400, true), (9000, true), (1, true)], Some(0), 400),
            (&[(300, false), (10, false)], None, 300),
        ];
        for (attempts, winner, took_ms) in cases {
            let began = Instant::now();
            let attempt = async |(index, &(ms, succeeds)): (usize, &Attempt)| {
                sleep(Duration::from_millis(ms)).await;
                if succeeds { Ok(index) } else { Err(index) }
            };
            let result = hedge(attempts.iter().enumerate().map(&attempt)).await;
            assert_eq!(result.ok(), winner, "{attempts:?}");
            assert_eq!(began.elapsed(), Duration::from_millis(took_ms), "{attempts:?}");
        }
    }
}
