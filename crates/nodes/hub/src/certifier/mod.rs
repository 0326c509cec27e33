//! Collects the validators' signatures on each root, and refills validators that need it (S2, S3).
//!
//! Every replica runs one task for each validator, and the tasks share nothing. So a validator
//! that is dead, slow or lying delays only its own signature.
//!
//! Sending a root's leaves is heavy, so validators are spread over the replicas. Each validator
//! has a first replica, which makes its offer at the seal. The others follow in turn, a second
//! apart, unless its signature is in the log by then. A validator takes one offer at a time and
//! lets the rest wait. So if the first replica is down, or its copy of a voucher is damaged and
//! refused, the next one takes over with no coordination.
//!
//! No replica waits for the root. If its turn comes first, it makes an early offer, so that the
//! validator checks the vouchers while the replicas hash, and names the root once they agree on it.
//!
//! A signature goes into the log, and whichever replica leads posts the root once there is a quorum.

mod link;
mod offer;
mod refill;

use std::{collections::BTreeMap, convert::Infallible, sync::Arc, time::Duration};

use futures_util::future::join_all;
use meterline_escrow::{Command, Head};
use meterline_protocol::{
    Epoch, PublicKey, Root,
    hub::{ValidatorState, ValidatorStatus},
    ledger::{MAX_VALIDATORS, ValidatorInfo},
    validator::Refusal,
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use self::{link::Error, offer::Offer};
use crate::{Hub, idle::IdleThreads, sealer::Held};

/// How much longer each replica waits before its offer than the one before it in turn.
const TURN: Duration = Duration::from_secs(1);
/// How often a replica asks a validator for its status, and whether it needs a refill.
const POLL_INTERVAL: Duration = Duration::from_secs(4);
/// The backoff after an offer that failed. It doubles up to [`POLL_INTERVAL`].
const FIRST_BACKOFF: Duration = Duration::from_millis(250);

/// A validator is reported as behind once an exchange with it has lasted this long.
const SLOW: Duration = Duration::from_secs(10);

/// What this replica last learned about each validator, for its status and metrics.
#[derive(Default)]
pub struct ValidatorStates(Mutex<BTreeMap<PublicKey, ValidatorStatus>>);

impl ValidatorStates {
    pub fn status(&self, info: &ValidatorInfo) -> ValidatorStatus {
        self.0.lock().get(&info.key).cloned().unwrap_or_else(|| ValidatorStatus {
            key: info.key,
            address: info.address.clone(),
            state: ValidatorState::Unreachable,
            holds: Epoch(0),
            problem: "this replica has not asked it yet".into(),
        })
    }
}

pub async fn run(hub: Arc<Hub>) {
    // The last place is for the incoming validator of a replacement.
    join_all((0..=MAX_VALIDATORS).map(|place| serve_place(&hub, place))).await;
}

/// Deals with whichever validator is at this place in the hub's list.
///
/// A validator can change its own address in every block. That must restart only its own task,
/// because otherwise no offer that takes longer than a block would ever reach the others.
async fn serve_place(hub: &Hub, place: usize) -> Infallible {
    let listed = |head: &Head| head.terms.signers().nth(place).cloned();
    let own_turn = || {
        let voters = hub.voters();
        let rank = voters.iter().position(|id| *id == hub.config.replica.id.0);
        // A learner comes last.
        rank.map_or(voters.len(), |rank| turn(rank, voters.len(), place))
    };
    loop {
        let validator = hub.when(listed).await;
        let turn = own_turn();
        let changed = hub.when(|head| {
            (listed(head).as_ref() != Some(&validator) || own_turn() != turn).then_some(())
        });
        tokio::select! {
            biased;
            () = changed => {}
            never = Certifier::new(hub, &validator, TURN * turn as u32).run() => match never {},
        }
        hub.validators.0.lock().remove(&validator.key);
    }
}

/// How many replicas offer a root to the validator at `place` before this one does.
fn turn(replica: usize, replicas: usize, place: usize) -> usize {
    (replica + replicas - place % replicas) % replicas
}

/// This replica's dealings with one validator.
struct Certifier<'a> {
    hub: &'a Hub,
    validator: &'a ValidatorInfo,
    idle: IdleThreads,
    /// How long this replica leaves a new seal to the replicas before it in turn.
    delay: Duration,
    /// The epoch of the last offer. Only an epoch's first may be early.
    early_epoch: Epoch,
    /// The epoch of the newest seal, and how many of its offers failed.
    epoch: Epoch,
    failures: u32,
    /// How many of those failures were offers that ran out of time.
    timeouts: u32,
    /// Whether the validator turned down the last root that it answered for.
    is_refusing: bool,
    next_offer: Instant,
    next_poll: Instant,
    next_refill: Instant,
}

impl<'a> Certifier<'a> {
    fn new(hub: &'a Hub, validator: &'a ValidatorInfo, delay: Duration) -> Self {
        let now = Instant::now();
        Self {
            hub,
            validator,
            idle: IdleThreads::start(hub, 1),
            delay,
            early_epoch: Epoch(0),
            epoch: Epoch(0),
            failures: 0,
            timeouts: 0,
            is_refusing: false,
            next_offer: now,
            next_poll: now,
            next_refill: now,
        }
    }

    async fn run(mut self) -> Infallible {
        loop {
            let next_poll = self.next_poll;
            tokio::select! {
                biased;
                offer = self.next_offer() => self.certify(&offer).await,
                () = sleep_until(next_poll) => self.poll().await,
            }
        }
    }

    /// The root that this validator has still to sign, if there is one.
    fn unsigned_root(&self, head: &Head) -> Option<Root> {
        let root = head.unposted_root(&self.hub.voters())?;
        (!head.epochs.is_signed_by(self.validator.key)).then_some(root)
    }

    /// The epoch for which this replica should make an early offer, if there is one.
    fn early_epoch(&self, head: &Head) -> Option<Epoch> {
        let epoch = head.epochs.seal.epoch;
        let is_unagreed = head.epochs.agreed(&self.hub.voters()).is_none();
        (epoch > self.early_epoch && is_unagreed && !head.has_ended()).then_some(epoch)
    }

    /// The offer to make at `next_offer`, if there is one. A new seal starts the wait for our turn.
    fn plan(&mut self, head: &Head, held: &Held) -> Option<Offer> {
        if head.epochs.seal.epoch != self.epoch {
            self.epoch = head.epochs.seal.epoch;
            self.failures = 0;
            self.timeouts = 0;
            self.next_offer = Instant::now() + self.delay;
        }
        let root = self.unsigned_root(head);
        let changes = match root {
            Some(root) => held.changes(&root),
            None => held.changes_at(self.early_epoch(head)?),
        };
        Some(Offer { changes: changes?, root })
    }

    /// Waits until it is this replica's turn to offer a seal whose changes it holds. Cancel-safe.
    async fn next_offer(&mut self) -> Offer {
        let mut head = self.hub.view.head.subscribe();
        let mut held = self.hub.roots.subscribe();
        let mut status = self.hub.replica.status();
        loop {
            // A replica that is replaying its log would offer roots that landed long ago.
            let is_current = status.borrow_and_update().serving;
            let held_now = held.borrow_and_update().clone();
            let offer =
                is_current.then(|| self.plan(&head.borrow_and_update(), &held_now)).flatten();
            drop(held_now);
            tokio::select! {
                biased;
                () = sleep_until(self.next_offer), if offer.is_some() => {
                    self.early_epoch = self.epoch;
                    return offer.expect("the branch is enabled only with an offer");
                }
                Ok(()) = head.changed() => {}
                Ok(()) = held.changed() => {}
                Ok(()) = status.changed() => {}
            }
        }
    }

    async fn certify(&mut self, offer: &Offer) {
        let key = self.validator.key;
        let epoch = offer.changes.seal.epoch;
        // The offer goes on if this root lands, so that a validator that was not needed for the
        // quorum still gets the epoch. It ends if the next one lands too.
        let is_pointless = self.hub.when(|head| {
            let is_signed = head.epochs.seal.epoch == epoch && head.epochs.is_signed_by(key);
            (is_signed || head.epochs.posted > epoch || head.has_ended()).then_some(())
        });
        let offered = tokio::select! {
            biased;
            offered = offer.make(self.hub, &self.idle, self.validator, self.timeouts) => offered,
            () = is_pointless => return,
            never = self.note_if_slow() => match never {},
        };
        match offered {
            Ok((root, attestation)) => {
                self.is_refusing = false;
                self.note(ValidatorState::Ready, None, String::new());
                // If the signature does not reach the state, the validator is asked for it again.
                let _ = self.hub.propose(Command::Certified { root, attestation }).await;
                self.next_offer = Instant::now() + FIRST_BACKOFF;
            }
            Err(error) => self.back_off(&error),
        }
    }

    /// No refusal is final. The validator's own state may be at fault, or this replica's.
    fn back_off(&mut self, error: &Error) {
        let backoff = FIRST_BACKOFF * (1 << self.failures.min(4));
        self.next_offer = Instant::now() + backoff;
        self.failures += 1;
        match error {
            Error::Refused(Refusal::Refilling { .. }) => self.next_poll = Instant::now(),
            Error::Refused(Refusal::Stale { .. } | Refusal::Frozen)
            | Error::Restoring
            | Error::AlreadySigned => return,
            Error::TooSlow => self.timeouts += 1,
            _ => {}
        }
        self.is_refusing |= error.state() == ValidatorState::Refusing;
        self.note(error.state(), None, error.to_string());
    }

    /// Asks for the validator's status, and refills it if none of its peers can.
    async fn poll(&mut self) {
        let may_refill = Instant::now() >= self.next_refill;
        let mut refill_began = None;
        let polled = tokio::select! {
            biased;
            polled = refill::poll(self.hub, self.validator, may_refill, &mut refill_began) => polled,
            never = self.note_if_slow() => match never {},
        };
        match polled {
            Ok(status) if status.held < status.newest => {
                self.note(ValidatorState::Behind, Some(status.held), String::new());
            }
            Ok(status) => {
                // Another replica may have got a signature since this one was refused.
                self.is_refusing &=
                    !self.hub.view.head.borrow().epochs.is_signed_by(self.validator.key);
                if !self.is_refusing {
                    self.note(ValidatorState::Ready, Some(status.held), String::new());
                }
            }
            Err(error) => self.note(error.state(), None, error.to_string()),
        }
        // A lying validator could ask for refills without end. It gets half of this task's time.
        // A poll that only waited, as during a cut, must not put off the refill that follows it.
        let now = Instant::now();
        if let Some(began) = refill_began {
            self.next_refill = now + (now - began);
        }
        self.next_poll = now + POLL_INTERVAL;
    }

    /// Runs beside an exchange. A validator may send heartbeats for ever, and the exchange must go
    /// on, since checking a large root takes minutes. But the operator should see who is awaited.
    async fn note_if_slow(&self) -> Infallible {
        sleep(SLOW).await;
        self.note(ValidatorState::Behind, None, format!("it has been busy for over {SLOW:?}"));
        std::future::pending().await
    }

    fn note(&self, state: ValidatorState, holds: Option<Epoch>, problem: String) {
        let old = self.hub.validators.status(self.validator);
        let address = &self.validator.address;
        if state != old.state && state != ValidatorState::Ready {
            tracing::warn!(address, ?state, "a validator cannot sign: {problem}");
        }
        let holds = holds.unwrap_or(old.holds);
        let status = ValidatorStatus { state, holds, problem, ..old };
        self.hub.validators.0.lock().insert(status.key, status);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::TestHub;

    #[tokio::test]
    async fn a_poll_that_gets_no_answer_does_not_put_off_the_next_refill() {
        let (test, _seals) = TestHub::new().await;
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let validator = ValidatorInfo {
            key: test.hub.key.public(),
            address: listener.local_addr().unwrap().to_string(),
            proof_address: String::new(),
        };
        let mut certifier = Certifier::new(&test.hub, &validator, Duration::ZERO);
        let stay_silent = async move {
            let _stream = listener.accept().await;
            sleep(Duration::from_secs(1)).await;
        };
        tokio::join!(certifier.poll(), stay_silent);
        assert!(certifier.next_refill <= Instant::now());
    }

    #[tokio::test]
    async fn a_later_replicas_turn_counts_from_the_seal_and_needs_no_agreed_root() {
        let (mut test, seals) = TestHub::new().await;
        let hub = test.hub.clone();
        tokio::spawn(crate::sealer::run(hub.clone(), seals));
        let sealed = Instant::now();
        test.seal_first_epoch();
        let mut held = hub.roots.subscribe();
        let held = held.wait_for(|held| held.changes_at(Epoch(1)).is_some()).await.unwrap();
        let (key, address) = (hub.key.public(), String::new());
        let validator = ValidatorInfo { key, proof_address: address.clone(), address };
        let mut certifier = Certifier::new(&hub, &validator, TURN);
        let offer = certifier.plan(&hub.view.head.borrow(), &held);
        assert!(offer.is_some_and(|offer| offer.root.is_none()));
        assert!((sealed + TURN..=Instant::now() + TURN).contains(&certifier.next_offer));
    }

    #[test]
    fn validators_are_spread_evenly_and_each_replica_has_a_turn_at_each() {
        for (replicas, first_for) in [(1, &[4][..]), (3, &[2, 1, 1]), (5, &[1, 1, 1, 1, 0])] {
            let firsts =
                |replica| (0..4).filter(|&place| turn(replica, replicas, place) == 0).count();
            assert_eq!(Vec::from_iter((0..replicas).map(firsts)), first_for);
            for place in 0..4 {
                let mut turns = Vec::from_iter((0..replicas).map(|id| turn(id, replicas, place)));
                turns.sort();
                assert_eq!(turns, Vec::from_iter(0..replicas));
            }
        }
    }
}
