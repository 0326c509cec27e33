//! The hub's dealings with the ledger and the calendar.
//!
//! Each duty looks at the replicated state, and proposes or posts what is missing. The state
//! machine and the ledger ignore repeats, so a change of leader needs no hand-over: the old one
//! drops its duties wherever they stand, and the new one starts them afresh.

use std::{
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use meterline_client::ledger::{self, Ledger};
use meterline_escrow::{Command, Head, Terms};
use meterline_protocol::{
    Epoch, Height, encode,
    ledger::{Action, Failure},
};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::{Error, Hub, answers, archivist};

/// Between a try that did not work and the next.
const PAUSE: Duration = Duration::from_millis(250);
/// A posted root shows in the feed a moment after its block. Post it again if it does not.
const POST_PATIENCE: Duration = Duration::from_secs(10);
/// A replica looks this often whether it can reach the ledger and the archive. A leader lets another
/// try after so long without. That outlasts a failover of the ledger.
const TOUCH_EVERY: Duration = Duration::from_secs(4);
const OUT_OF_TOUCH: Duration = Duration::from_secs(16);

/// Returns only if the replica must stop.
pub async fn run(hub: &Arc<Hub>, ledger: &dyn Ledger) -> Error {
    let last_write_failed = AtomicBool::new(false);
    let say = |could_lead| hub.replica.volunteer(could_lead);
    tokio::select! {
        biased;
        error = attest(hub) => error,
        error = lead(hub, ledger, &last_write_failed) => error,
        never = volunteer(|| touch(hub, ledger), &last_write_failed, say) => match never {},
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

async fn lead(hub: &Arc<Hub>, ledger: &dyn Ledger, last_write_failed: &AtomicBool) -> Error {
    let mut status = hub.replica.status();
    loop {
        // Until it serves, a new leader may still be applying old seals.
        if status.wait_for(|status| status.leading && status.serving).await.is_err() {
            return std::future::pending().await;
        }
        tokio::select! {
            biased;
            _ = status.wait_for(|status| !status.leading) => {}
            never = post(hub, ledger, last_write_failed) => match never {},
            never = answers::run(hub, ledger) => match never {},
            never = archivist::prune(hub) => match never {},
            never = keep_in_touch(hub, ledger) => match never {},
            never = seal(hub) => match never {},
            error = follow(hub, ledger) => return error,
        }
    }
}

/// Only the leader posts and answers. One that is cut off from the outside, but not from its
/// fellows, would otherwise sit there until the hub was frozen (R15).
async fn keep_in_touch(hub: &Hub, ledger: &dyn Ledger) -> Infallible {
    loop {
        match timeout(OUT_OF_TOUCH, touch(hub, ledger)).await {
            Ok(()) => sleep(TOUCH_EVERY).await,
            Err(_) => let_another_lead(hub, "cannot reach the ledger or the archive"),
        }
    }
}

/// Offers to take the lead, but only while we could post and answer with it.
async fn volunteer<F: Future>(
    touch: impl Fn() -> F,
    last_write_failed: &AtomicBool,
    say: impl Fn(bool),
) -> Infallible {
    loop {
        let is_in_touch = timeout(TOUCH_EVERY, touch()).await.is_ok();
        say(is_in_touch && !last_write_failed.load(Relaxed));
        sleep(TOUCH_EVERY).await;
    }
}

/// Returns once both the ledger and the archive have answered.
async fn touch(hub: &Hub, ledger: &dyn Ledger) {
    while ledger.hub(hub.config.hub).await.is_err() || hub.archive.reach().await.is_err() {
        sleep(PAUSE * 4).await;
    }
}

fn let_another_lead(hub: &Hub, trouble: &str) {
    tracing::warn!("{trouble}: letting another lead");
    hub.replica.step_aside();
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
async fn post(hub: &Arc<Hub>, ledger: &dyn Ledger, last_write_failed: &AtomicBool) -> Infallible {
    let (replicas, mut archived) = (hub.config.replica.members.len(), Epoch(0));
    let mut failing_since = None;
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
            last_write_failed.store(stored.is_err(), Relaxed);
            match stored {
                Ok(()) => archived = root.epoch,
                Err(error) => {
                    complain(format!("cannot archive epoch {}: {error}", root.epoch)).await;
                    // It may be only this machine that can read the archive but not write it.
                    if failing_since.get_or_insert_with(Instant::now).elapsed() > OUT_OF_TOUCH {
                        let_another_lead(hub, "cannot write the archive");
                        failing_since = None;
                    }
                    continue;
                }
            }
        }
        failing_since = None;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_replica_volunteers_only_while_it_could_settle() {
        let [is_cut_off, last_write_failed, volunteers] = [false; 3].map(AtomicBool::new);
        let touch = || async {
            while is_cut_off.load(Relaxed) {
                sleep(PAUSE).await;
            }
        };
        let rules = async {
            for (case, cut_off, failed, expected) in [
                ("cut off from the start", true, false, false),
                ("in touch", false, false, true),
                ("cut off later", true, false, false),
                ("back", false, false, true),
                ("it can read the archive, but could not write it", false, true, false),
                ("it has written since", false, false, true),
            ] {
                is_cut_off.store(cut_off, Relaxed);
                last_write_failed.store(failed, Relaxed);
                sleep(2 * TOUCH_EVERY + PAUSE).await;
                assert_eq!(volunteers.load(Relaxed), expected, "{case}");
            }
        };
        tokio::select! {
            () = rules => {}
            never = volunteer(touch, &last_write_failed, |it| volunteers.store(it, Relaxed)) => match never {},
        }
    }
}
