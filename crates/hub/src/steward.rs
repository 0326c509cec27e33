//! The hub's dealings with the ledger and the calendar.
//!
//! Each duty looks at the replicated state, and proposes or posts what is missing. The state
//! machine and the ledger ignore repeats, so a change of leader needs no hand-over: the old one
//! drops its duties wherever they stand, and the new one starts them afresh.

use std::{convert::Infallible, sync::Arc, time::Duration};

use meterline_client::ledger::{self, Ledger};
use meterline_escrow::{Command, Head, Terms};
use meterline_protocol::{
    Epoch, Height, encode,
    ledger::{Action, Failure},
};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::{
    Error, Hub, answers, archivist,
    duties::{self, Posting},
};

/// Between a try that did not work and the next.
const PAUSE: Duration = Duration::from_millis(250);
/// A posted root shows in the feed a moment after its block. Post it again if it does not.
const POST_PATIENCE: Duration = Duration::from_secs(10);

/// Returns only if the replica must stop.
pub async fn run(hub: &Arc<Hub>, ledger: &dyn Ledger) -> Error {
    let posting = Posting::default();
    tokio::select! {
        biased;
        error = attest(hub) => error,
        error = lead(hub, ledger, &posting) => error,
        never = duties::report(hub, ledger, &posting) => match never {},
    }
}

/// Every replica says which root it computed, and stops if the majority says otherwise (R8).
async fn attest(hub: &Hub) -> Error {
    let (replica, replicas) = (hub.config.replica.id.0, hub.config.replica.members.len());
    let (mut head, mut newest) = (hub.view.head.subscribe(), hub.roots.newest.subscribe());
    loop {
        let Head { epochs, terms, .. } = head.borrow_and_update().clone();
        // A root bears the configured name, and an attestation cannot be taken back.
        if let Some((ledger, id)) = terms.name
            && (ledger, id) != (hub.config.network.ledger, hub.config.hub)
        {
            return Error::Config(format!(
                "`hub` must be {id} and `network.ledger` {ledger}, as they are in this group's log"
            ));
        }
        let ours = newest.borrow_and_update().as_ref().map(|computed| computed.root);
        if let Some(root) = ours.filter(|root| root.epoch == epochs.seal.epoch) {
            if epochs.agreed(replicas).is_some_and(|agreed| *agreed != root) {
                return Error::Diverged(root.epoch);
            }
            if epochs.attested_by(replica).is_none() {
                propose(hub, Command::Computed { replica, root }).await;
                continue;
            }
        }
        tokio::select! {
            biased;
            _ = head.changed() => {}
            _ = newest.changed() => {}
        }
    }
}

async fn lead(hub: &Arc<Hub>, ledger: &dyn Ledger, posting: &Posting) -> Error {
    let mut status = hub.replica.status();
    loop {
        // Until it serves, a new leader may still be applying old seals.
        if status.wait_for(|status| status.leading && status.serving).await.is_err() {
            return std::future::pending().await;
        }
        tokio::select! {
            biased;
            _ = status.wait_for(|status| !status.leading) => {}
            never = post(hub, ledger, posting) => match never {},
            never = answers::run(hub, ledger) => match never {},
            never = archivist::prune(hub) => match never {},
            never = seal(hub) => match never {},
            error = follow(hub, ledger) => return error,
        }
    }
}

/// Copies the ledger's terms into the log, and then its events.
async fn follow(hub: &Hub, ledger: &dyn Ledger) -> Error {
    let terms = match terms(hub, ledger).await {
        Ok(terms) => terms,
        Err(error) => return error,
    };
    while hub.view.head.borrow().terms != terms {
        propose(hub, Command::Terms(terms)).await;
    }
    loop {
        let cursor = hub.view.head.borrow().cursor;
        match ledger.feed(hub.config.hub, cursor).await {
            Ok(Some(page)) => propose(hub, Command::Ledger(page)).await,
            Ok(None) => complain("the ledger no longer has this hub's feed from its cursor").await,
            Err(error) => complain(error).await,
        }
    }
}

/// Also makes sure that we are the hub we think we are, before any of its events is applied.
async fn terms(hub: &Hub, ledger: &dyn Ledger) -> Result<Terms, Error> {
    let (id, key, limits) = (hub.config.hub, hub.key.public(), hub.config.limits);
    loop {
        match tokio::try_join!(biased; ledger.hub(id), ledger.status()) {
            Ok((Some(info), _)) if info.key != key => {
                let theirs = info.key;
                return Err(Error::Config(format!(
                    "`key_file` holds {key}, but hub {id}'s key is {theirs}"
                )));
            }
            Ok((Some(_), status)) => {
                let lease_ms = u64::from(status.terms.lease_s) * 1000;
                if hub.config.epoch_ms > lease_ms / 2 {
                    let rule = format!(
                        "`epoch_ms` must be at most {}, half of the ledger's lease",
                        lease_ms / 2
                    );
                    return Err(Error::Config(rule));
                }
                return Ok(Terms { limits, lease_ms, name: Some((hub.config.network.ledger, id)) });
            }
            Ok((None, _)) => complain(format!("hub {id} is not registered yet")).await,
            Err(error) => complain(error).await,
        }
    }
}

/// Ends each epoch when its time is up. The first ends at once, because the lease starts with it.
async fn seal(hub: &Hub) -> Infallible {
    let length = hub.config.epoch_ms;
    loop {
        let last = hub.view.head.borrow().epochs.seal;
        // Another machine may have dated it. If its clock is ahead, the epoch is at worst doubled.
        let age = hub.host.system.unix_ms().saturating_sub(last.at_ms);
        let left = if last.epoch == Epoch(0) { 0 } else { length.saturating_sub(age) };
        sleep_until(Instant::now() + Duration::from_millis(left)).await;
        when(hub, |head| head.can_seal().then_some(())).await;
        propose(hub, Command::Seal { epoch: last.epoch.next(), at_ms: hub.host.system.unix_ms() })
            .await;
    }
}

/// Posts each root that a majority has computed, once its leaves are in the archive (R13).
async fn post(hub: &Arc<Hub>, ledger: &dyn Ledger, posting: &Posting) -> Infallible {
    let (replicas, mut archived) = (hub.config.replica.members.len(), Epoch(0));
    loop {
        let unposted = |head: &Head| {
            head.epochs
                .agreed(replicas)
                .filter(|root| root.epoch > head.epochs.posted && !head.frozen)
                .copied()
        };
        let root = when(hub, unposted).await;
        if archived < root.epoch {
            let stored = hub.aside("archivist", archivist::store(hub.clone(), root)).await;
            posting.record_write(stored.is_ok());
            match stored {
                Ok(()) => archived = root.epoch,
                Err(error) => {
                    complain(format!("cannot archive epoch {}: {error}", root.epoch)).await;
                    continue;
                }
            }
        }
        match ledger.execute(&hub.key, Action::PostRoot(root)).await {
            Ok(_) => {
                tracing::info!(epoch = %root.epoch, earned = root.providers.sum, "posted a root");
                let seen = when(hub, |head| (head.epochs.posted >= root.epoch).then_some(()));
                let _ = timeout(POST_PATIENCE, seen).await;
            }
            Err(ledger::Error::Failed(Failure::TooSoon { from })) => {
                if let Err(error) = ledger.reach(Height(from.0 - 1)).await {
                    complain(error).await;
                }
            }
            Err(error) => {
                complain(format!("cannot post the root of epoch {}: {error}", root.epoch)).await
            }
        }
    }
}

/// Waits until the state has what `find` looks for.
pub async fn when<T>(hub: &Hub, find: impl Fn(&Head) -> Option<T>) -> T {
    let mut head = hub.view.head.subscribe();
    loop {
        if let Some(found) = find(&head.borrow_and_update()) {
            return found;
        }
        head.changed().await.expect("the view holds the sender");
    }
}

/// Tries once. The caller learns from the state whether it worked.
async fn propose(hub: &Hub, command: Command) {
    if hub.replica.propose(encode(&command).into()).await.is_err() {
        sleep(PAUSE).await;
    }
}

pub async fn complain(trouble: impl std::fmt::Display) {
    tracing::warn!("settlement lags: {trouble}");
    sleep(PAUSE * 4).await;
}
