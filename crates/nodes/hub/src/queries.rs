//! Queries, and who may make them. Proofs are not among them: validators serve those (S4).

use std::sync::atomic::Ordering::Relaxed;

use meterline_escrow::{Checksummed, Command};
use meterline_protocol::{
    AccountIndex, Amount, Epoch, Group, ProviderId, Receipt,
    anchor::Keep,
    hub::{Denied, Finding, Party, Query, Retirement, Status},
};
use meterline_verify::Verifier;

use crate::{Hub, Phase, anchors, signatures};

const KEYS_A_PAGE: usize = 4096;

fn may_ask(party: Party, query: Query) -> bool {
    match query {
        Query::Status | Query::Traffic | Query::Anchors { token: Some(_), .. } => true,
        Query::Marks { .. } | Query::KeepMark { .. } | Query::MarksWith { .. } => true,
        Query::Balance { account } | Query::Releases { account } => party == Party::Payer(account),
        Query::Pair { account, provider } => {
            [Party::Payer(account), Party::Provider(provider), Party::Relay].contains(&party)
        }
        Query::Anchors { provider, .. } | Query::KeepAnchor(Keep { provider, .. }) => {
            [Party::Provider(provider), Party::Relay].contains(&party)
        }
        Query::Drain | Query::ChangeRule(_) => party == Party::Operator,
        Query::Rules => matches!(party, Party::Operator | Party::Relay),
        Query::Rates { .. } | Query::Keys { .. } => party == Party::Relay,
    }
}

pub async fn answer(hub: &Hub, party: Party, query: Query) -> Result<Finding, Denied> {
    if !may_ask(party, query) {
        return Err(Denied::NotYours);
    }
    match query {
        Query::Status => Ok(Finding::Status(Box::new(status(hub)))),
        Query::Traffic => Ok(Finding::Traffic(Box::new(hub.tally.read()))),
        Query::Rates { from, is_overloaded } => Ok(rates(hub, from, is_overloaded)),
        Query::Keys { from } => {
            let key = |id| hub.view.directory.provider_key(ProviderId(id));
            Ok(Finding::Keys((from.0..=u32::MAX).map_while(key).take(KEYS_A_PAGE).collect()))
        }
        Query::Marks { .. } | Query::KeepMark { .. } | Query::MarksWith { .. } => {
            Ok(Finding::Marks([0; 4]))
        }
        Query::KeepAnchor(keep) => keep_anchor(hub, keep).await,
        // A restored hub has forgotten receipts, so what it would say about a balance is false.
        _ if has_stopped(hub) => Err(Denied::Again),
        Query::Balance { .. } | Query::Releases { .. } if is_frozen_copy(hub) => {
            Err(Denied::Frozen)
        }
        _ if !hub.replica.status().borrow().is_anchored => Err(Denied::Again),
        Query::Balance { account } => {
            let leaf = hub.replica.read(move |machine| machine.escrow.balance(account)).await;
            Ok(Finding::Balance(leaf.map_err(|_| Denied::Again)?.ok_or(Denied::UnknownAccount)?))
        }
        Query::Releases { account } => {
            let found = hub.replica.read(move |machine| machine.escrow.releases(account)).await;
            let releases = found.map_err(|_| Denied::Again)?.ok_or(Denied::UnknownAccount)?;
            Ok(Finding::Releases(Box::new(releases)))
        }
        Query::Pair { account, provider } => pair(hub, account, provider).await,
        Query::Anchors { provider, part, token } => {
            anchors::read(hub, provider, part, token).await.map(Finding::Anchors)
        }
        Query::Drain => drain(hub).await,
        Query::Rules => rules(hub).await,
        Query::ChangeRule(change) => {
            tracing::info!(command = ?query, "an operator's command");
            hub.propose(Command::Rule(change)).await.map_err(|_| Denied::Again)?;
            rules(hub).await
        }
    }
}

/// Every provider sends one a second, and to verify the head takes as long as all the rest. So only a
/// denial does that. Any other answer comes from the log, whose results are compared (R8).
async fn keep_anchor(hub: &Hub, keep: Keep) -> Result<Finding, Denied> {
    if hub.view.head.borrow().has_ended() {
        return Err(if hub.view.verified_head().frozen { Denied::Frozen } else { Denied::Again });
    }
    if !hub.replica.status().borrow().is_anchored {
        return Err(Denied::Again);
    }
    anchors::keep(hub, keep).await.map(Finding::Anchors)
}

async fn rules(hub: &Hub) -> Result<Finding, Denied> {
    let rules = hub.replica.read(|machine| machine.escrow.head().rules.get().clone()).await;
    Ok(Finding::Rules(Box::new(rules.map_err(|_| Denied::Again)?)))
}

fn rates(hub: &Hub, from: ProviderId, relay_is_overloaded: bool) -> Finding {
    let load = &hub.view.load;
    if relay_is_overloaded {
        load.note_overload();
    }
    let page = Box::new(load.rates.page(from));
    Finding::Rates { page, rules_version: load.rates.rules_version() }
}

fn has_stopped(hub: &Hub) -> bool {
    let head = hub.view.verified_head();
    head.foreign_root.is_some() && !head.frozen
}

fn is_frozen_copy(hub: &Hub) -> bool {
    let head = hub.view.verified_head();
    head.foreign_root.is_some() && head.frozen
}

/// A proposal can outlive its query, and draining cannot be undone. So a query that arrives while
/// the hub is open proposes nothing, or it could stop intake the moment that the hub is closed.
async fn drain(hub: &Hub) -> Result<Finding, Denied> {
    let head = hub.view.verified_head().clone();
    match head.retirement() {
        Retirement::Drained => {}
        _ if head.frozen => return Err(Denied::Frozen),
        Retirement::Open => {
            // This replica's copy may lag, so only a read can tell that the hub is still open.
            let is_open = hub.replica.read(|it| it.escrow.head().verified().closed.is_none()).await;
            return Err(if is_open == Ok(true) { Denied::NotClosed } else { Denied::Again });
        }
        Retirement::Closed => {
            tracing::info!(command = ?Query::Drain, "an operator's command");
            hub.propose(Command::Drain).await.map_err(|_| Denied::Again)?;
        }
        Retirement::Draining => {}
    }
    Ok(Finding::Status(Box::new(status(hub))))
}

async fn pair(hub: &Hub, account: AccountIndex, provider: ProviderId) -> Result<Finding, Denied> {
    let read = hub.replica.read(move |machine| {
        (machine.escrow.head().verified().frozen, machine.escrow.newest(account, provider))
    });
    let newest = match read.await.map_err(|_| Denied::Again)? {
        (true, _) => return Err(Denied::Frozen),
        (_, None) => return Ok(Finding::Pair(None)),
        (_, Some(newest)) => signatures::read(hub, newest).await,
    };
    let (voucher, step) = newest.filter(|_| hub.holds_lease()).ok_or(Denied::Again)?;
    let statement = step.statement(hub.config.network.ledger, &voucher);
    let proof = Group::sign(&[statement.hash()], &hub.key).prove(0..1);
    Ok(Finding::Pair(Some(Box::new((voucher, Receipt { statement, proof })))))
}

pub fn status(hub: &Hub) -> Status {
    let mut replica = hub.replica.status().borrow().clone();
    let (computed, computed_at_ms) = hub.roots.newest_epoch().unwrap_or((Epoch(0), 0));
    let fees = *hub.fees.lock();
    let head = hub.view.verified_head().clone();
    let id = hub.config.replica.id;
    // A ledger that is being founded goes by this, so only a replica that has caught up says it.
    if replica.serving && head.terms.name.is_none() && head.epochs.posted == Epoch(0) {
        replica.awaited = Some(meterline_protocol::Awaited::Founding);
    }
    Status {
        replica: id.0,
        leader: replica.leader.map(|leader| leader.0),
        serving: *hub.phase.borrow() == Phase::Serving,
        waiting_for: replica.public_waiting_for(id),
        epoch: if replica.has_never_run { Epoch(0) } else { head.epochs.open },
        computed,
        posted: head.epochs.posted,
        sealed_at_ms: head.epochs.seal.at_ms,
        computed_at_ms,
        next_block: head.cursor.height,
        frozen: head.frozen,
        foreign_root: head.foreign_root,
        retirement: head.retirement(),
        accounts: hub.view.directory.account_count(),
        pairs: hub.view.pairs.load(Relaxed),
        pair_limit: head.terms.max_pairs.into(),
        fee_balance: fees.map(|fees| fees.balance),
        root_fee: fees.map_or(Amount::ZERO, |fees| fees.root_fee),
        quorum: head.terms.quorum,
        validators: head.terms.signers().map(|info| hub.validators.status(info)).collect(),
        receipts: hub.view.receipts.load(Relaxed),
        verifier: Verifier::name().into(),
    }
}

#[cfg(test)]
mod tests {
    use meterline_protocol::rules::{Rule, RuleChange};

    use super::*;
    use crate::testing::TestHub;

    #[tokio::test]
    #[should_panic = "check this replica's memory"]
    async fn a_damaged_copy_of_the_head_gives_no_status() {
        let (test, _seals) = TestHub::new().await;
        test.hub.view.head.send_modify(|head| head.frozen = true);
        status(&test.hub);
    }

    #[test]
    fn a_pair_is_shown_only_to_its_parties_and_only_the_operator_drains() {
        let account = AccountIndex(1);
        let provider = ProviderId(2);
        let parties = [
            Party::Payer(account),
            Party::Provider(provider),
            Party::Payer(AccountIndex(2)),
            Party::Provider(ProviderId(1)),
            Party::Anyone,
            Party::Operator,
            Party::Relay,
        ];
        let change = RuleChange { version: 0, rule: Rule::Payer { account, is_refused: true } };
        let rates = Query::Rates { from: provider, is_overloaded: true };
        let (part, anchor) = Default::default();
        let read = |token| Query::Anchors { provider, part, token };
        let keep = Keep { provider, part, anchor, replaces: None };
        for (query, allowed) in [
            (Query::Balance { account }, [true, false, false, false, false, false, false]),
            (Query::Releases { account }, [true, false, false, false, false, false, false]),
            (Query::Pair { account, provider }, [true, true, false, false, false, false, true]),
            (read(None), [false, true, false, false, false, false, true]),
            (read(Some(1)), [true; 7]),
            (Query::KeepAnchor(keep), [false, true, false, false, false, false, true]),
            (Query::Drain, [false, false, false, false, false, true, false]),
            (Query::ChangeRule(change), [false, false, false, false, false, true, false]),
            (Query::Rules, [false, false, false, false, false, true, true]),
            (rates, [false, false, false, false, false, false, true]),
            (Query::Status, [true; 7]),
        ] {
            assert_eq!(parties.map(|party| may_ask(party, query)), allowed, "{query:?}");
        }
    }
}
