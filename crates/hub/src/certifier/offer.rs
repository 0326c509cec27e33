//! Offers one root to one validator: the changed leaves, and a voucher for each changed pair.

use std::time::Duration;

use futures_util::future::try_join_all;
use meterline_escrow::{Sealed, SealedPair};
use meterline_protocol::{
    Attestation, Root,
    ledger::ValidatorInfo,
    validator::{MAX_ACCOUNTS, PairChange, PairChanges, Reply, Request},
};
use tokio::time::{Instant, timeout};

use super::link::{self, Error, Requests};
use crate::Hub;

/// How many vouchers are read in one turn on the state machine's thread. New vouchers wait
/// meanwhile, for a few tens of microseconds.
const SLICE: usize = 512;
/// A frame's slices are asked for together, because a round trip to the state machine's thread takes
/// far longer than one slice. A frame has about 290 KB.
const SLICES_PER_FRAME: usize = 8;

/// `timeouts` is how often an offer of this root has run out of time before.
pub async fn offer(
    hub: &Hub,
    validator: &ValidatorInfo,
    root: Root,
    changes: &Sealed,
    timeouts: u32,
) -> Result<Attestation, Error> {
    let (mut requests, mut replies) = link::open(hub, validator, &Request::Offer(root)).await?;
    let mut reply = replies.next().await?;
    if reply == Reply::SendChanges {
        let limit = time_limit(changes.pairs.count(), timeouts);
        let sending = timeout(limit, send_changes(hub, &mut requests, changes));
        reply = replies.after(async { sending.await.map_err(|_| Error::TooSlow)? }).await?;
    }
    let Reply::Signed(signature) = reply else { return Err(Error::Unexpected) };
    let attestation = Attestation { key: validator.key, signature };
    if !attestation.verifies(&root.message()) {
        return Err(Error::BadSignature);
    }
    Ok(attestation)
}

/// A replica with a slow link would keep the validator from the other replicas, which wait for
/// their turn. So it gives up below 100,000 pairs a second, which is 7 MB/s. The limit doubles
/// with each timeout, so that the root gets through even if every link is slow.
fn time_limit(pairs: u32, timeouts: u32) -> Duration {
    (Duration::from_secs(10) + Duration::from_micros(10) * pairs) * (1 << timeouts.min(16))
}

async fn send_changes(hub: &Hub, requests: &mut Requests, changes: &Sealed) -> Result<(), Error> {
    let began = Instant::now();
    let mut accounts: Vec<_> = changes.accounts.iter().collect();
    accounts.sort_unstable_by_key(|(index, _)| *index);
    for frame in accounts.chunks(hub.host.system.threshold(MAX_ACCOUNTS)) {
        requests.send(&Request::Accounts(frame.to_vec())).await?;
    }
    let slice_length = hub.host.system.threshold(SLICE);
    let frame_length = slice_length * hub.host.system.threshold(SLICES_PER_FRAME);
    for wave in changes.pairs_by_account() {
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
    requests.send(&Request::OfferEnd).await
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
