//! Compares the hub's state with what others know of it, since its machines may have been restored
//! from snapshots (R7).
//!
//! The ledger and the validators know its roots, and are asked before it serves. Only providers and
//! relays know the receipts since the newest root, and each shows one whenever it connects.

use std::time::Duration;

use futures_util::{FutureExt, StreamExt, stream::FuturesUnordered};
use meterline_escrow::{Command, Head};
use meterline_ledger_client::Ledger;
use meterline_protocol::{
    Epoch, Hash, Receipt, hub::Goodbye, ledger::ValidatorInfo, validator::Status,
};
use meterline_replica::Corroboration;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    Hub,
    certifier::{self, NoStatus},
    machine::Machine,
    steward,
};

/// How long those who have not answered may still object, once enough have agreed.
pub const GRACE: Duration = Duration::from_secs(1);
/// The same for validators that run but have yet to read the ledger, which may have only just started.
const STARTING_GRACE: Duration = Duration::from_secs(20);
const LOOK_EVERY: Duration = Duration::from_millis(100);
const COMPLAIN_EVERY: Duration = Duration::from_secs(10);

/// Stops the hub for good if it gave this receipt and has lost it. A receipt is signed only after
/// its voucher is committed, so a sound hub has it by the time that the log decides.
pub async fn check_shown(hub: &Hub, receipt: &Receipt) -> Result<(), Goodbye> {
    let statement = receipt.statement;
    let is_ours = statement.ledger == hub.config.network.ledger
        && statement.account.hub == hub.config.hub
        && receipt.verify(&hub.key.public()).is_ok();
    let is_news = move |it: &Machine| !it.escrow.head().has_ended() && it.escrow.lacks(&statement);
    if is_ours && hub.replica.peek(is_news).await.map_err(|_| Goodbye::Elsewhere)? {
        hub.propose(Command::Shown(statement)).await.map_err(|_| Goodbye::Elsewhere)?;
    }
    // After a signature check, other connections go next.
    tokio::task::yield_now().await;
    Ok(())
}

/// Returns once the ledger or the validators have shown that the hub lacks no root.
pub async fn compare(hub: &Hub, ledger: &dyn Ledger) {
    let began = Instant::now();
    let mut complain_at = began + GRACE * 3;
    let mut heard = Heard { was_contradicted: hub.replica.was_contradicted(), ..Heard::default() };
    let mut asked = Vec::new();
    let (mut agreed, mut starting) = (None, 0);
    let newest = steward::admission(hub, ledger).map(|info| Answer::Ledger(info.newest_epoch()));
    let mut answers = FuturesUnordered::from_iter([newest.boxed()]);
    loop {
        let head = hub.view.verified_head().clone();
        for validator in &head.terms.validators {
            if !asked.contains(&validator.key) {
                asked.push(validator.key);
                answers.push(ask(hub, validator.clone(), false).boxed());
            }
        }
        let known = Known::of(&head);
        if began.elapsed() >= GRACE && !heard.has_objection(&known) {
            hub.replica.note_no_objection();
        }
        match heard.judge(&known) {
            Corroboration::Given => {
                let agreed = *agreed.get_or_insert_with(Instant::now);
                let could_object = |more| known.is_too_many(heard.objections(&known) + more);
                let deadline = match () {
                    () if could_object(starting) => agreed + STARTING_GRACE,
                    () if could_object(answers.len()) => agreed + GRACE,
                    () => began + GRACE,
                };
                if answers.is_empty() || known.has_ended || Instant::now() >= deadline {
                    break;
                }
            }
            found if Instant::now() >= complain_at => {
                complain_at += COMPLAIN_EVERY;
                hub.replica.note_corroboration(found);
                complain(found);
            }
            _ => {}
        }
        match timeout(LOOK_EVERY, answers.next()).await {
            Ok(Some(Answer::Ledger(newest))) => heard.ledger = Some(newest),
            Ok(Some(Answer::Starting(validator))) => {
                starting += 1;
                answers.push(ask(hub, validator, true).boxed());
            }
            Ok(Some(Answer::Validator { status, was_starting })) => {
                starting -= usize::from(was_starting);
                heard.validators.push(status);
            }
            Ok(None) => sleep(LOOK_EVERY).await,
            Err(_) => {}
        }
    }
    hub.replica.note_corroboration(Corroboration::Given);
}

/// Returns once a quorum has signed a root that no copy from before this start has.
pub async fn record_move(hub: &Hub) {
    let epoch = hub.view.verified_head().epochs.open;
    let seal = async {
        loop {
            let is_due = |head: &Head| head.epochs.open == epoch && head.can_seal();
            let last = hub.when(|head| is_due(head).then_some(head.epochs.seal)).await;
            // The lease runs from this date, so a follower's clock has no say in it.
            let is_leading = hub.replica.status().borrow().leading;
            let at_ms = if is_leading { hub.host.system.unix_ms() } else { last.at_ms };
            let _ = hub.propose(Command::Seal { epoch, at_ms }).await;
            sleep(LOOK_EVERY).await;
        }
    };
    let complain = async {
        sleep(GRACE * 3).await;
        loop {
            if !hub.replica.status().borrow().is_corroborated {
                tracing::warn!(
                    "most of this hub's folders have moved, or have another /var/tmp. It serves \
                     once its validators have signed a new root: start those and the ledger. If \
                     you are sure that no older copy will be started, run `member adopt` at each"
                );
            }
            sleep(COMPLAIN_EVERY).await;
        }
    };
    let is_recorded = |head: &Head| head.has_ended() || Known::of(head).certified >= epoch;
    tokio::select! {
        biased;
        () = hub.when(|head| is_recorded(head).then_some(())) => {}
        () = seal => {}
        () = complain => {}
    }
}

enum Answer {
    Ledger(Epoch),
    Starting(ValidatorInfo),
    Validator { status: Status, was_starting: bool },
}

async fn ask(hub: &Hub, validator: ValidatorInfo, was_starting: bool) -> Answer {
    loop {
        match certifier::status(hub, &validator).await {
            Ok(status) => return Answer::Validator { status, was_starting },
            Err(NoStatus::Starting) if !was_starting => return Answer::Starting(validator),
            Err(_) => sleep(LOOK_EVERY * 3).await,
        }
    }
}

fn complain(found: Corroboration) {
    if found == Corroboration::Contradicted {
        tracing::error!(
            "validators have signed a root that this hub lacks, so its machines seem to have been \
             restored. See \"Never restore a hub\" in docs/operations.md"
        );
    } else {
        tracing::warn!(
            "most of this hub's machines have restarted. It serves once the ledger or a quorum of \
             its validators shows that it lacks no root: start those. If you are sure that the \
             machines were not restored, run `member adopt` at each"
        );
    }
}

/// What the hub's own state says of its roots.
struct Known {
    has_ended: bool,
    /// The newest epoch for which a quorum has signed the hub's own root.
    certified: Epoch,
    /// The roots that its replicas have computed for the newest seal.
    computed: Vec<Hash>,
    validators: usize,
    quorum: usize,
}

impl Known {
    fn of(head: &Head) -> Self {
        let is_certified = head.quorum_signatures().is_some();
        Self {
            has_ended: head.has_ended(),
            certified: if is_certified { head.epochs.seal.epoch } else { head.epochs.posted },
            computed: head.epochs.computed().map(|root| root.id()).collect(),
            validators: head.terms.validators.len(),
            quorum: head.terms.quorum.into(),
        }
    }

    /// Fewer may be lying. So many could stop its roots anyway.
    fn is_too_many(&self, objections: usize) -> bool {
        objections > self.validators.saturating_sub(self.quorum)
    }

    fn covers(&self, theirs: &Status) -> bool {
        let is_ours = theirs.signed.is_none_or(|id| self.computed.contains(&id));
        theirs.newest < self.certified || (theirs.newest == self.certified && is_ours)
    }
}

/// Each has answered once since this start. Any later root of a sound hub is in its log anyway.
#[derive(Default)]
struct Heard {
    ledger: Option<Epoch>,
    validators: Vec<Status>,
    /// Validators objected at an earlier start, perhaps for a root that the ledger has never seen.
    was_contradicted: bool,
}

impl Heard {
    fn objections(&self, known: &Known) -> usize {
        self.validators.iter().filter(|it| !known.covers(it)).count()
    }

    fn has_objection(&self, known: &Known) -> bool {
        self.ledger > Some(known.certified) || self.judge(known) == Corroboration::Contradicted
    }

    fn judge(&self, known: &Known) -> Corroboration {
        let objections = self.objections(known);
        // One that counts as faulty has read the ledger since it started, so its word is as good as
        // the ledger's was then, and it knows what it has signed since.
        let assents = self.validators.len() - objections;
        match self.ledger {
            // It gives no receipt again, and must be able to say so.
            _ if known.has_ended => Corroboration::Given,
            _ if known.is_too_many(objections) => Corroboration::Contradicted,
            _ if self.was_contradicted && assents < known.quorum => Corroboration::Contradicted,
            Some(newest) if newest <= known.certified => Corroboration::Given,
            None if assents >= known.quorum => Corroboration::Given,
            // The feed will tell whose a later root is.
            _ => Corroboration::Unknown,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{Corroboration::*, *};

    #[test]
    #[ignore = "known bug: journal/bugs/validators/lying-validators-hold-a-hub.md"]
    fn two_validators_cannot_invent_a_root_on_the_ledger() {
        let (certified, computed) = (Epoch(5), Vec::new());
        let known = Known { has_ended: false, certified, computed, validators: 4, quorum: 3 };
        let at = |newest| Status { newest: Epoch(newest), ..Status::default() };
        let heard = Heard {
            ledger: Some(certified),
            validators: [5, 5, 99, 99].map(at).into(),
            ..Heard::default()
        };
        assert_eq!(heard.judge(&known), Given);
    }

    #[test]
    fn the_ledger_or_a_quorum_must_agree_and_one_validator_cannot_object() {
        let [ours, other] = [1, 2].map(|byte| Hash([byte; 32]));
        let computed = vec![ours];
        let known =
            Known { has_ended: false, certified: Epoch(5), computed, validators: 4, quorum: 3 };
        let at = |newest, signed| Status { newest: Epoch(newest), signed, ..Status::default() };
        let (level, behind, signer) = (at(5, None), at(4, Some(other)), at(5, Some(ours)));
        let (ahead, foreign) = (at(6, None), at(5, Some(other)));
        let forgetful = Status { faulty: true, ..level };
        for (ledger, validators, expected) in [
            (None, vec![], Unknown),
            (Some(5), vec![], Given),
            (Some(6), vec![level; 4], Unknown),
            (None, vec![level, behind, signer], Given),
            (None, vec![level, level, forgetful], Given),
            (None, vec![level, forgetful], Unknown),
            (None, vec![level, level, Status { faulty: true, ..ahead }], Unknown),
            (None, vec![level, level, level, ahead], Given),
            (Some(5), vec![foreign], Given),
            (Some(5), vec![foreign, ahead], Contradicted),
        ] {
            let heard = Heard { ledger: ledger.map(Epoch), validators, ..Heard::default() };
            assert_eq!(heard.judge(&known), expected, "{ledger:?} {:?}", heard.validators);
        }
    }
}
