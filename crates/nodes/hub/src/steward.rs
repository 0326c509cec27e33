//! The hub's dealings with the ledger and the calendar.
//!
//! Each duty looks at the replicated state, and proposes or posts what is missing. The state
//! machine and the ledger ignore repeats, so a change of leader needs no hand-over: the old one
//! drops its duties wherever they stand, and the new one starts them afresh.

use std::{convert::Infallible, sync::atomic::Ordering::Relaxed, time::Duration};

use meterline_escrow::{Command, Head, Terms};
use meterline_host::Host;
use meterline_ledger_client::{Error as LedgerError, Ledger};
use meterline_protocol::{
    Attestation, Certificate, Epoch, Height, PublicKey, Root,
    ledger::{Action, HubInfo, wire::Goodbye},
};
use meterline_replica::Label;
use tokio::time::{Instant, sleep, timeout};

use crate::{Config, Error, Hub, exposure::EarlySeals};

/// The backoff after a proposal that failed.
const PAUSE: Duration = Duration::from_millis(250);
/// A posted root shows in the feed a moment after its block. It is posted again if it does not.
const POST_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a root that could be posted waits for the signatures that would complete a replacement.
const REPLACEMENT_WAIT: Duration = Duration::from_secs(3);
/// The key that the ledger has confirmed, for a start while the ledger is away. It never changes.
const HOT_KEY: Label = Label("hot-key-");
/// The ledger's lease, which never changes either, once a start has failed for it.
const LEASE_MS: Label = Label("lease-ms-");

/// Opening the log adds a file, and a start that fails may be repeated for days. So this checks the
/// settings first, against what earlier runs have noted.
pub fn check_notes(host: &Host, config: &Config, key: PublicKey) -> Result<(), Error> {
    if let Some(right) = HOT_KEY.values::<PublicKey>(host)?.iter().find(|it| **it != key) {
        return Err(Error::Config(format!(
            "`key_file` holds {key}, but this hub's key is {right}"
        )));
    }
    LEASE_MS.values(host)?.into_iter().try_for_each(|lease_ms| check_epoch_of(config, lease_ms))
}

/// Returns only if the replica must stop.
pub async fn run(hub: &Hub, ledger: &dyn Ledger) -> Error {
    tokio::select! {
        biased;
        error = attest(hub) => error,
        error = lead(hub, ledger) => error,
        Err(error) = check_key_once(hub, ledger) => error,
    }
}

/// Were only leaders to check the hot key, a rolling restart would take a wrong file to all.
async fn check_key_once(hub: &Hub, ledger: &dyn Ledger) -> Result<(), Error> {
    let key = hub.key.public();
    let confirmed: Vec<PublicKey> = HOT_KEY.values(&hub.host)?;
    // By then the hub has been admitted for a while, and the ledger never turns its key away again.
    hub.when(|head| (head.epochs.posted > Epoch(0)).then_some(())).await;
    loop {
        match ledger.hub(hub.config.hub).await {
            Ok(Some(info)) => {
                check_key(hub, &info)?;
                if confirmed.is_empty()
                    && let Err(error) = HOT_KEY.add(&hub.host, key)
                {
                    tracing::warn!(%error, "cannot note the hub's key in its folder");
                }
                return Ok(());
            }
            Err(LedgerError::Goodbye(Goodbye::NotAdmitted)) => {
                return Err(Error::Config(format!(
                    "`key_file` holds {key}, which is no hub's key"
                )));
            }
            _ => sleep(PAUSE * 4).await,
        }
    }
}

/// A hub gives no receipt before its first root is on the ledger (R14), so until then it can be founded.
pub async fn has_no_root(hub: &Hub, ledger: &dyn Ledger) -> bool {
    admission(hub, ledger).await.newest.is_none()
}

/// What the ledger says of this hub, once it says anything.
pub async fn admission(hub: &Hub, ledger: &dyn Ledger) -> HubInfo {
    let id = hub.config.hub;
    loop {
        match ledger.hub(id).await {
            Ok(Some(info)) => return info,
            Ok(None) => complain(format!("hub {id} is not admitted yet")).await,
            Err(error) => complain(error).await,
        }
    }
}

/// Every replica says which root it computed, and stops if the majority says otherwise (R8).
async fn attest(hub: &Hub) -> Error {
    let replica = hub.config.replica.id.0;
    let mut head = hub.view.head.subscribe();
    let mut newest = hub.roots.subscribe();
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
        // Were only leaders to check this, a rolling restart would take a bad value to all.
        if terms.lease_ms > 0
            && let Err(error) = check_epoch(hub, terms.lease_ms)
        {
            return error;
        }
        let ours = newest.borrow_and_update().newest_root();
        if let Some(root) = ours.filter(|root| root.epoch == epochs.seal.epoch) {
            if epochs.agreed(&hub.voters()).is_some_and(|agreed| *agreed != root) {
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

async fn lead(hub: &Hub, ledger: &dyn Ledger) -> Error {
    let mut status = hub.replica.status();
    loop {
        // Until it serves, a new leader may still be applying old seals.
        if status.wait_for(|status| status.leading && status.serving).await.is_err() {
            return std::future::pending().await;
        }
        tokio::select! {
            biased;
            _ = status.wait_for(|status| !status.leading) => {}
            never = post(hub, ledger) => match never {},
            never = seal(hub) => match never {},
            error = follow(hub, ledger) => return error,
        }
    }
}

/// Copies the hub's terms and its events from the ledger into the log.
async fn follow(hub: &Hub, ledger: &dyn Ledger) -> Error {
    // The first copy makes sure that we are the hub we think we are, before any event is applied.
    if let Err(error) = copy_terms(hub, ledger).await {
        return error;
    }
    tokio::select! {
        biased;
        never = copy_events(hub, ledger) => match never {},
        error = keep_copying_terms(hub, ledger) => error,
    }
}

async fn copy_events(hub: &Hub, ledger: &dyn Ledger) -> Infallible {
    loop {
        let cursor = hub.view.head.borrow().cursor;
        match ledger.feed(hub.config.hub, cursor).await {
            Ok(Some(page)) => propose(hub, Command::Ledger(page)).await,
            Ok(None) => complain("the ledger no longer has this hub's feed from its cursor").await,
            Err(error) => complain(error).await,
        }
    }
}

/// Validators and their addresses can change in any block, and the feed has no event for that.
async fn keep_copying_terms(hub: &Hub, ledger: &dyn Ledger) -> Error {
    let mut copied_at = Height(0);
    loop {
        copied_at = hub.when(|head| Some(head.cursor.height).filter(|at| *at > copied_at)).await;
        if let Err(error) = copy_terms(hub, ledger).await {
            return error;
        }
    }
}

async fn copy_terms(hub: &Hub, ledger: &dyn Ledger) -> Result<(), Error> {
    let terms = loop {
        match tokio::join!(biased; admission(hub, ledger), ledger.status()) {
            (info, Ok(status)) => break terms(hub, info, status.terms.lease())?,
            (_, Err(error)) => complain(error).await,
        }
    };
    while hub.view.head.borrow().terms != terms {
        propose(hub, Command::Terms(terms.clone())).await;
    }
    Ok(())
}

/// Combines what the ledger says with this replica's configuration, if the two fit.
fn terms(hub: &Hub, info: HubInfo, lease: Duration) -> Result<Terms, Error> {
    check_key(hub, &info)?;
    let lease_ms = lease.as_millis() as u64;
    check_epoch(hub, lease_ms)?;
    Ok(Terms {
        limits: hub.config.limits,
        lease_ms,
        name: Some((hub.config.network.ledger, info.id)),
        owner: Some(info.owner),
        relays: info.relays.iter().map(|relay| relay.key).collect(),
        max_pairs: info.max_pairs,
        validators: info.validators,
        quorum: info.quorum,
        replacement: info.pending_replacement,
    })
}

fn check_key(hub: &Hub, info: &HubInfo) -> Result<(), Error> {
    let key = hub.key.public();
    if info.key != key {
        let rule = format!("`key_file` holds {key}, but hub {}'s key is {}", info.id, info.key);
        return Err(Error::Config(rule));
    }
    Ok(())
}

fn check_epoch(hub: &Hub, lease_ms: u64) -> Result<(), Error> {
    check_epoch_of(&hub.config, lease_ms).inspect_err(|_| {
        if let Err(error) = LEASE_MS.add(&hub.host, lease_ms) {
            tracing::warn!(%error, "cannot note the ledger's lease in the hub's folder");
        }
    })
}

fn check_epoch_of(config: &Config, lease_ms: u64) -> Result<(), Error> {
    if config.epoch_ms > lease_ms / 2 {
        let rule =
            format!("`epoch_ms` must be at most {}, half of the ledger's lease", lease_ms / 2);
        return Err(Error::Config(rule));
    }
    Ok(())
}

/// Ends each epoch when its time is up, even if nothing has changed. That renews the lease, and
/// lets everyone tell a hub that is idle from one that is dead. It ends one early if a provider
/// may be about to wait for its root.
async fn seal(hub: &Hub) -> Infallible {
    let mut early = EarlySeals::new(Duration::from_millis(hub.config.epoch_ms), Instant::now());
    loop {
        let needed = hub.when(|head| {
            let is_needed = hub.view.near_cap_in.load(Relaxed) == head.epochs.open.0;
            (is_needed && head.can_seal() && early.has_one(Instant::now()))
                .then_some(head.epochs.open)
        });
        let (epoch, is_early) = tokio::select! {
            biased;
            epoch = until_seal_is_due(hub) => (epoch, false),
            epoch = needed => (epoch, true),
        };
        if is_early {
            tracing::info!(%epoch, "sealing early, since a provider may be near its cap");
            early.spend(Instant::now());
        }
        hub.when(|head| head.can_seal().then_some(())).await;
        // An old copy's root could pass for the real hub's, or take the signatures that that one needs.
        let _ = hub.replica.status().wait_for(|status| status.is_anchored).await;
        propose(hub, Command::Seal { epoch, at_ms: hub.host.system.unix_ms() }).await;
    }
}

/// Returns the open epoch once a timer or the date says that it is over. The lease runs by the
/// date, so after a step forward it may end long before the timer does.
async fn until_seal_is_due(hub: &Hub) -> Epoch {
    let last = hub.view.head.borrow().epochs.seal;
    let left = || {
        // Another machine may have dated it. If its clock is ahead, the epoch is at worst doubled.
        let age_ms = hub.host.system.unix_ms().saturating_sub(last.at_ms);
        Duration::from_millis(hub.config.epoch_ms.saturating_sub(age_ms))
    };
    // The head changes with every block, so the date is read at least that often.
    let is_due = hub.when(|head| {
        // The lease starts with the first root, and a draining hub has no vouchers to wait for.
        let is_last = head.last_intake_epoch == Some(head.epochs.open);
        (last.epoch == Epoch(0) || is_last || left().is_zero()).then_some(())
    });
    let _ = timeout(left(), is_due).await;
    last.epoch.next()
}

/// Posts each root once the log holds a quorum's signatures on it (S3).
async fn post(hub: &Hub, ledger: &dyn Ledger) -> Infallible {
    let certified = |head: &Head| certified_root(hub, head);
    loop {
        hub.when(certified).await;
        // If the outgoing validator were always among the first to sign, it would never be replaced.
        let complete = hub.when(|head| (head.completes_replacement() != Some(false)).then_some(()));
        let _ = timeout(REPLACEMENT_WAIT, complete).await;
        let (root, validators) = hub.when(certified).await;
        let hub_signature = Attestation::sign(&hub.key, &root.message());
        let certificate = Certificate { hub: hub_signature, validators };
        match ledger.execute(&hub.key, Action::PostRoot { root: Box::new(root), certificate }).await
        {
            Ok(_) => {
                tracing::info!(epoch = %root.epoch, earned = root.providers.sum, "posted a root");
                let seen = hub.when(|head| (head.epochs.posted >= root.epoch).then_some(()));
                let _ = timeout(POST_TIMEOUT, seen).await;
            }
            Err(error) => {
                complain(format!("cannot post the root of epoch {}: {error}", root.epoch)).await
            }
        }
    }
}

/// The root to post, if a majority of replicas has computed it (R8) and a quorum has signed it.
fn certified_root(hub: &Hub, head: &Head) -> Option<(Root, Vec<Attestation>)> {
    Some((head.unposted_root(&hub.voters())?, head.quorum_signatures()?.to_vec()))
}

/// Tries once. The caller learns from the state whether it worked.
async fn propose(hub: &Hub, command: Command) {
    if hub.propose(command).await.is_err() {
        sleep(PAUSE).await;
    }
}

async fn complain(trouble: impl std::fmt::Display) {
    tracing::warn!("settlement lags: {trouble}");
    sleep(PAUSE * 4).await;
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, atomic::AtomicU64};

    use futures_util::FutureExt;
    use meterline_host::{Job, Os, Priority, System};

    use super::*;
    use crate::{sealer, testing::TestHub};

    /// This machine, with a date that the test sets.
    struct Dated(AtomicU64);

    impl System for Dated {
        fn spawn(&self, name: &str, priority: Priority, job: Job) {
            Os.spawn(name, priority, job);
        }

        fn cores(&self) -> usize {
            Os.cores()
        }

        fn stolen(&self) -> Option<Duration> {
            None
        }

        fn descriptors(&self) -> usize {
            Os.descriptors()
        }

        fn unix_ms(&self) -> u64 {
            self.0.load(Relaxed)
        }

        fn random(&self) -> u64 {
            Os.random()
        }
    }

    #[tokio::test]
    async fn a_step_of_the_clock_past_the_epochs_end_makes_a_seal_due_at_the_next_block() {
        const HOUR_MS: u64 = 3_600_000;
        let (mut test, _seals) = TestHub::new().await;
        let clock = Arc::new(Dated(AtomicU64::new(0)));
        let hub = Arc::get_mut(&mut test.hub).unwrap();
        hub.host.system = clock.clone();
        hub.config.epoch_ms = HOUR_MS;
        test.seal_first_epoch();
        let mut due = std::pin::pin!(until_seal_is_due(&test.hub));
        for (date_ms, epoch) in [(0, None), (HOUR_MS - 1, None), (HOUR_MS, Some(Epoch(2)))] {
            clock.0.store(date_ms, Relaxed);
            test.hub.view.head.send_modify(|_| {});
            assert_eq!(due.as_mut().now_or_never(), epoch);
        }
    }

    #[tokio::test]
    async fn a_root_is_posted_only_once_a_majority_has_computed_it() {
        let (mut test, seals) = TestHub::new().await;
        let hub = test.hub.clone();
        tokio::spawn(sealer::run(hub.clone(), seals));
        test.seal_first_epoch();
        let mut roots = hub.roots.subscribe();
        let computed = roots.wait_for(|roots| roots.newest_root().is_some()).await;
        let root = computed.unwrap().newest_root().unwrap();
        for (replica, is_majority) in [(0, false), (1, true)] {
            test.apply(&Command::Computed { replica, root });
            // With a quorum of none, only the replicas can hold the root back.
            let mut head = hub.view.head.borrow().clone();
            head.terms.quorum = 0;
            assert_eq!(certified_root(&hub, &head).is_some(), is_majority);
        }
    }
}
