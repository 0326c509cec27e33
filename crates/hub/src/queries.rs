//! Questions, and who may ask them. Account and provider leaves are public; a pair is not.

use std::sync::atomic::Ordering::Relaxed;

use meterline_protocol::{
    AccountIndex, Epoch, Group, ProviderId, Receipt,
    hub::{Denied, Finding, Party, Query, Status},
};
use meterline_verify::Verifier;

use crate::{Hub, Phase, recall};

fn may_ask(party: Party, query: Query) -> bool {
    match query {
        Query::Status
        | Query::Traffic
        | Query::AccountProof { .. }
        | Query::ProviderProof { .. } => true,
        Query::Balance { account } => party == Party::Payer(account),
        Query::Pair { account, provider } => {
            party == Party::Payer(account) || party == Party::Provider(provider)
        }
        Query::PairProof { provider, .. } => party == Party::Provider(provider),
    }
}

pub async fn answer(hub: &Hub, party: Party, query: Query) -> Result<Finding, Denied> {
    if !may_ask(party, query) {
        return Err(Denied::NotYours);
    }
    let trees = |epoch| recall::root(hub, epoch);
    Ok(match query {
        Query::Status => Finding::Status(status(hub)),
        Query::Traffic => Finding::Traffic(Box::new(hub.tally.read())),
        Query::Balance { account } => {
            let leaf = hub.replica.read(move |machine| machine.escrow.balance(account)).await;
            Finding::Balance(leaf.map_err(|_| Denied::Again)?.ok_or(Denied::UnknownAccount)?)
        }
        Query::Pair { account, provider } => pair(hub, account, provider).await?,
        Query::AccountProof { epoch, account } => {
            Finding::AccountProof(trees(epoch).await?.trees.accounts.prove(account.0))
        }
        Query::ProviderProof { epoch, provider } => {
            Finding::ProviderProof(trees(epoch).await?.trees.providers.prove(provider.0))
        }
        Query::PairProof { account, provider } => Finding::PairProof(Box::new(
            hub.roots.prove_pair(account, provider).ok_or(Denied::Again)?,
        )),
    })
}

async fn pair(hub: &Hub, account: AccountIndex, provider: ProviderId) -> Result<Finding, Denied> {
    let id = hub.config.hub;
    let read = hub.replica.read(move |machine| {
        (machine.escrow.head().frozen, machine.escrow.newest(id, account, provider))
    });
    match read.await.map_err(|_| Denied::Again)? {
        (true, _) => Err(Denied::Frozen),
        (_, None) => Ok(Finding::Pair(None)),
        _ if !hub.holds_lease() => Err(Denied::Again),
        (_, Some((voucher, step))) => {
            let statement = step.statement(hub.config.network.ledger, &voucher);
            let proof = Group::sign(&[statement.hash()], &hub.key).prove(0..1);
            Ok(Finding::Pair(Some(Box::new((voucher, Receipt { statement, proof })))))
        }
    }
}

pub fn status(hub: &Hub) -> Status {
    let replica = hub.replica.status().borrow().clone();
    let newest =
        hub.roots.newest.borrow().as_ref().map(|computed| (computed.root.epoch, computed.at_ms));
    let (computed, computed_at_ms) = newest.unwrap_or((Epoch(0), 0));
    let head = hub.view.head.borrow().clone();
    Status {
        replica: hub.config.replica.id.0,
        leader: replica.leader.map(|leader| leader.0),
        serving: *hub.phase.borrow() == Phase::Serving,
        waiting_for: replica.waiting_for.iter().map(|replica| replica.0).collect(),
        epoch: head.epochs.open,
        computed,
        posted: head.epochs.posted,
        sealed_at_ms: head.epochs.seal.at_ms,
        computed_at_ms,
        next_block: head.cursor.height,
        frozen: head.frozen,
        accounts: hub.view.directory.account_count(),
        pairs: hub.view.pairs.load(Relaxed),
        receipts: hub.view.receipts.load(Relaxed),
        verifier: Verifier::name().into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pair_is_shown_only_to_its_parties() {
        let (account, provider, epoch) = (AccountIndex(1), ProviderId(2), Epoch(1));
        let parties = [
            Party::Payer(account),
            Party::Provider(provider),
            Party::Payer(AccountIndex(2)),
            Party::Provider(ProviderId(1)),
            Party::Anyone,
        ];
        for (query, allowed) in [
            (Query::Balance { account }, [true, false, false, false, false]),
            (Query::Pair { account, provider }, [true, true, false, false, false]),
            (Query::PairProof { account, provider }, [false, true, false, false, false]),
            (Query::AccountProof { epoch, account }, [true; 5]),
            (Query::ProviderProof { epoch, provider }, [true; 5]),
        ] {
            assert_eq!(parties.map(|party| may_ask(party, query)), allowed, "{query:?}");
        }
    }
}
