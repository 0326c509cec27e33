//! Tells a ledger's first start from a second use of its founding folders, by asking its first hubs.

use std::{collections::BTreeMap, convert::Infallible, time::Duration};

use futures_util::future::join_all;
use meterline_client::Route;
use meterline_host::Host;
use meterline_protocol::{
    Awaited, Epoch, Height, HubId, LedgerId, PublicKey,
    ledger::{Admission, BadGenesis, Failure},
};
use meterline_replica::Replica;
use tokio::time::sleep;

use crate::machine::{Mock, View};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
const ASK_EVERY: Duration = Duration::from_millis(250);

/// It has run if any hub has posted a root. Otherwise it is new once each hub that answers says that
/// it has never heard from it. Silence shows neither, and without a hub nobody can tell.
pub async fn has_never_run(host: &Host, ledger: LedgerId, hubs: Vec<Admission>) -> bool {
    let mut replicas = Vec::new();
    for (id, Admission { key, addresses, .. }) in (0..).map(HubId).zip(hubs) {
        let places = 0..addresses.len();
        let route = Route::new(host.net.clone(), host.system.clone(), ledger, id, key, addresses);
        replicas.extend(places.map(|place| (route.clone(), place)));
    }
    if replicas.is_empty() {
        return false;
    }
    loop {
        let asked = replicas.iter().map(|(route, place)| route.status(*place, ANSWER_TIMEOUT));
        let answers = join_all(asked).await.into_iter().zip(&replicas);
        let answers =
            Vec::from_iter(answers.filter_map(|(it, (route, _))| Some((route.hub(), it.ok()?))));
        if answers.iter().any(|(_, it)| it.posted > Epoch(0)) {
            return false;
        }
        let mut is_new = BTreeMap::<HubId, bool>::new();
        // A replica that has never run knows no more than a silent one.
        for (hub, it) in answers.into_iter().filter(|(_, it)| it.epoch > Epoch(0)) {
            *is_new.entry(hub).or_default() |=
                Awaited::of(it.replica, &it.waiting_for) == Some(Awaited::Founding);
        }
        if !is_new.is_empty() && is_new.values().all(|it| *it) {
            return true;
        }
        sleep(ASK_EVERY).await;
    }
}

/// An operator whose own machine cannot reach the ledger reads its id here.
pub async fn announce_id(mut view: View) -> Infallible {
    while view.ledger().is_none() && view.tip.changed().await.is_ok() {}
    if let Some(ledger) = view.ledger() {
        tracing::info!(%ledger, "the ledger has its id");
    }
    std::future::pending().await
}

/// A genesis with a key that anyone can sign for gets no first block. A ledger that has one goes on.
pub async fn refuse_if_new(
    replica: &Replica<Mock>,
    view: &View,
    key: PublicKey,
) -> Result<(), BadGenesis> {
    while replica.read(|_| ()).await.is_err() {
        sleep(ASK_EVERY).await;
    }
    if view.latest().height() == Height(0) {
        return Err(BadGenesis::Entry { key, failure: Failure::WeakKey });
    }
    tracing::error!(%key, "anyone can sign for this key of an account in the genesis file");
    Ok(())
}
