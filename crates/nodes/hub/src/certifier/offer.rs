//! Offers one root to one validator: the changed leaves, and a voucher for each changed pair.

use std::{convert::Infallible, future::pending, sync::Arc, time::Duration};

use futures_util::{FutureExt, future::try_join_all};
use meterline_escrow::{Seal, Sealed, SealedPair};
use meterline_protocol::{
    Attestation, Root,
    ledger::ValidatorInfo,
    validator::{HEARTBEAT, MAX_ACCOUNTS, PairChange, PairChanges, Reply, Request, RootHeader},
};
use tokio::time::{Instant, timeout};

use super::link::{self, Error, Requests};
use crate::{
    Hub,
    idle::{self, IdleThreads},
};

/// How many vouchers are read in one turn on the state machine's thread. New vouchers wait
/// meanwhile, for a few tens of microseconds.
const SLICE: usize = 512;
/// A frame's slices are asked for together, because a round trip to the state machine's thread takes
/// far longer than one slice. A frame has about 290 KB.
const SLICES_PER_FRAME: usize = 8;

pub struct Offer {
    pub changes: Arc<Sealed>,
    /// `None` in an early offer, which begins before the replicas have agreed on the root.
    pub root: Option<Root>,
}

impl Offer {
    /// Returns the root and the validator's signature on it.
    ///
    /// `timeouts` is how often an offer of this root has run out of time before.
    pub async fn make(
        &self,
        hub: &Hub,
        idle: &IdleThreads,
        validator: &ValidatorInfo,
        timeouts: u32,
    ) -> Result<(Root, Attestation), Error> {
        let first = match self.root {
            Some(root) => Request::Offer(root),
            None => Request::EarlyOffer(header(hub, &self.changes.seal)),
        };
        let (mut requests, mut replies) = link::open(hub, validator, &first).await?;
        let mut named = self.root;
        let mut reply = replies.next().await?;
        if reply == Reply::SendChanges {
            let sending = async {
                named = Some(self.send(hub, idle, &mut requests, timeouts).await?);
                Ok(())
            };
            reply = replies.after(sending).await?;
        }
        let (root, signature) = match (named, reply) {
            (Some(root), Reply::Signed(signature)) => (root, signature),
            (None, Reply::Status(_)) => return Err(Error::AlreadySigned),
            _ => return Err(Error::Unexpected),
        };
        let attestation = Attestation { key: validator.key, signature };
        if !attestation.verifies(&root.message()) {
            return Err(Error::BadSignature);
        }
        Ok((root, attestation))
    }

    /// Sends the changes and the frame that ends them. Returns the root that the validator is to sign.
    async fn send(
        &self,
        hub: &Hub,
        idle: &IdleThreads,
        requests: &mut Requests,
        timeouts: u32,
    ) -> Result<Root, Error> {
        let limit = time_limit(self.changes.pairs.count(), timeouts);
        let changes = async {
            let sent = timeout(limit, send_changes(hub, idle, requests, &self.changes)).await;
            sent.map_err(|_| Error::TooSlow)?
        };
        let (root, end) = match self.root {
            Some(root) => {
                changes.await?;
                (root, Request::OfferEnd)
            }
            None => {
                // The log forgets a root at the next seal, which may come before the last frame.
                let agreed = self.agreed_root(hub).shared();
                tokio::select! {
                    biased;
                    never = agreed.clone().then(|_| pending::<Infallible>()) => match never {},
                    sent = changes => sent?,
                }
                let root = loop {
                    match timeout(HEARTBEAT, agreed.clone()).await {
                        Ok(root) => break root,
                        Err(_) => self.keep_open(hub, requests).await?,
                    }
                };
                (root, Request::EarlyOfferEnd(root))
            }
        };
        requests.send(&end).await?;
        Ok(root)
    }

    /// Sends an empty frame if this replica serves and is still hashing. After a restart that outlasts
    /// the validator's idle timeout, and all the leaves would be sent and checked again.
    async fn keep_open(&self, hub: &Hub, requests: &mut Requests) -> Result<(), Error> {
        let is_hashing =
            hub.roots.newest_epoch().is_none_or(|(it, _)| it < self.changes.seal.epoch);
        if is_hashing && hub.replica.status().borrow().serving {
            requests.send(&Request::Accounts(Vec::new())).await?;
        }
        Ok(())
    }

    /// A validator signs one root for each epoch, so it is asked only for the majority's (S3). If
    /// that is long in coming, the validator closes the connection, and a usual offer follows later.
    async fn agreed_root(&self, hub: &Hub) -> Root {
        let is_ours = |root: &Root| root.epoch == self.changes.seal.epoch;
        hub.when(|head| head.epochs.agreed(&hub.voters()).copied().filter(is_ours)).await
    }
}

fn header(hub: &Hub, seal: &Seal) -> RootHeader {
    let &Seal { epoch, previous, seen, .. } = seal;
    RootHeader { ledger: hub.config.network.ledger, hub: hub.config.hub, epoch, previous, seen }
}

/// A replica with a slow link would keep the validator from the other replicas, which wait for
/// their turn. So it gives up below 100,000 pairs a second, which is 7 MB/s. The limit doubles
/// with each timeout, so that the root gets through even if every link is slow.
fn time_limit(pairs: u32, timeouts: u32) -> Duration {
    (Duration::from_secs(10) + Duration::from_micros(10) * pairs) * (1 << timeouts.min(16))
}

async fn send_changes(
    hub: &Hub,
    idle: &IdleThreads,
    requests: &mut Requests,
    changes: &Arc<Sealed>,
) -> Result<(), Error> {
    let began = Instant::now();
    let mut accounts: Vec<_> = changes.accounts.iter().collect();
    accounts.sort_unstable_by_key(|(index, _)| *index);
    for frame in accounts.chunks(hub.host.system.threshold(MAX_ACCOUNTS)) {
        requests.send(&Request::Accounts(frame.to_vec())).await?;
    }
    let slice_length = hub.host.system.threshold(SLICE);
    let frame_length = slice_length * hub.host.system.threshold(SLICES_PER_FRAME);
    for wave in sorted_pairs(hub, idle, changes).await {
        for pairs in wave.chunks(frame_length) {
            let reads = pairs.chunks(slice_length).map(|slice| with_vouchers(hub, slice));
            let mut frame = PairChanges::default();
            for change in try_join_all(reads).await?.iter().flatten() {
                frame.push(change);
            }
            requests.send(&Request::Pairs(frame)).await?;
        }
    }
    tracing::debug!(pairs = changes.pairs.count(), took = ?began.elapsed(), "sent a root's leaves");
    Ok(())
}

/// The waves of a large seal are sorted one at a time, since all of them would take much memory.
async fn sorted_pairs<'a>(
    hub: &Hub,
    idle: &IdleThreads,
    changes: &'a Arc<Sealed>,
) -> Box<dyn Iterator<Item = Vec<SealedPair>> + Send + 'a> {
    if changes.pairs.count() as usize >= idle::LARGE_SEAL {
        return Box::new(changes.pairs_by_account());
    }
    let (deadline, changes) = (idle::deadline(hub, changes), changes.clone());
    let sort = move || Vec::from_iter(changes.pairs_by_account());
    Box::new(idle.run(deadline, sort).await.into_iter())
}

/// Reads the pairs' vouchers from the live state, so that the hub keeps no second copy of them.
async fn with_vouchers(hub: &Hub, pairs: &[SealedPair]) -> Result<Vec<PairChange>, Error> {
    let wanted = pairs.to_vec();
    let read = hub.replica.peek(move |machine| machine.escrow.newest_vouchers(&wanted)).await;
    let vouchers = read.ok().flatten().ok_or(Error::Restoring)?;
    let mut changes = Vec::with_capacity(pairs.len());
    for (&(account, provider, total), (signed_total, signature)) in pairs.iter().zip(vouchers) {
        if signed_total < total {
            return Err(Error::Restoring);
        }
        changes.push(PairChange { account, provider, total, signed_total, signature });
    }
    Ok(changes)
}
