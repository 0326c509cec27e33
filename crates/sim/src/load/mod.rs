//! The customers: payers and providers on the real client library, who write down all they see.

mod closing;
pub mod dead_hub;
mod meddler;
mod payer;
mod till;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures_util::future::{try_join, try_join_all};
use meterline_client::{Client, Identity, Inquirer, Route, ledger::Remote};
use meterline_host::Host;
use meterline_protocol::{
    Epoch, Height, HubId, ProviderId, SecretKey,
    hub::{Finding, Query},
    ledger::{Action, ClaimRow, Outcome},
};
use tokio::time::sleep;

use self::{meddler::Meddler, payer::Payer, till::Till};
use crate::{
    dice::Dice,
    record::{Closing, Shared},
    scenario::Scenario,
    world::Millis,
};

/// Customers carry on for this long after the last fault.
const ENCORE: Millis = 2000;
/// For one question to a hub.
const PATIENCE: Duration = Duration::from_secs(3);

/// An error here is one that a client with endless patience should never see.
type Result<T> = anyhow::Result<T>;

struct Market {
    scenario: Arc<Scenario>,
    record: Shared,
    client: Client,
    routes: BTreeMap<HubId, Arc<Route>>,
    /// Each provider has several instances at each hub, which share nothing.
    tills: BTreeMap<(HubId, ProviderId), Vec<Till>>,
}

/// Trades until the faults are over, and then settles everything.
pub async fn run(host: Host, scenario: Arc<Scenario>, record: Shared) -> Result<Closing> {
    let mut dice = Dice::new(host.system.random());
    let market = Market::open(host, scenario, record).await?;
    let payer = |keys| Payer::new(&market, keys, dice.fork()).run();
    let payers = try_join_all(market.scenario.payers.iter().map(payer));
    let claims = try_join_all(market.providers().map(|id| market.keep_claiming(id, dice.fork())));
    let (accounts, _) = tokio::select! {
        traded = try_join(payers, claims) => traded?,
        watched = market.watch_blocks() => match watched? {},
    };
    closing::settle(&market, &accounts).await
}

impl Market {
    async fn open(host: Host, scenario: Arc<Scenario>, record: Shared) -> Result<Self> {
        let (mut net, system) = (host.net, host.system);
        let network = scenario.network();
        let ledger = Remote::with_patience(net.clone(), system.clone(), &network, Duration::MAX);
        if scenario.settings.busy {
            let dice = Dice::new(system.random()).into();
            net = Arc::new(Meddler { net, dice, record: record.clone() });
        }
        let client =
            Client::new(net, system, Arc::new(ledger)).with_archive(scenario.archive.clone());
        let (mut routes, mut tills) = (BTreeMap::new(), BTreeMap::new());
        for hub in scenario.settings.hub_ids() {
            let route = client.route(hub).await?;
            for (id, key) in (0..).map(ProviderId).zip(&scenario.providers) {
                tills.insert((hub, id), Till::all(&client, &route, id, key, &record));
            }
            routes.insert(hub, route);
        }
        Ok(Self { scenario, record, client, routes, tills })
    }

    fn is_open(&self) -> bool {
        self.record.lock().now.ms < self.scenario.settings.calm_at + ENCORE
    }

    fn providers(&self) -> impl Iterator<Item = ProviderId> + use<> {
        (0..self.scenario.providers.len() as u32).map(ProviderId)
    }

    fn provider_key(&self, provider: ProviderId) -> &SecretKey {
        &self.scenario.providers[provider.0 as usize]
    }

    /// Sends one transaction `copies` times at once.
    async fn transact(&self, sender: &SecretKey, action: Action, copies: u64) -> Result<Outcome> {
        let ledger = self.client.ledger();
        let transaction = ledger.sign(sender, action).await?;
        let told = try_join_all((0..copies).map(|_| ledger.send(&transaction))).await?;
        let entries = told.iter().map(|executed| (transaction.clone(), executed.clone()));
        self.record.lock().transactions.extend(entries);
        Ok(told[0].outcome.clone())
    }

    async fn watch_blocks(&self) -> Result<std::convert::Infallible> {
        loop {
            let next = Height(self.record.lock().blocks.len() as u64 + 1);
            let block = self.client.ledger().block(next).await?;
            self.record.lock().blocks.push(block.ok_or(anyhow::anyhow!("block {next} is gone"))?);
        }
    }

    /// Asks a hub about its newest final root. `None` if there is none, or the hub will not say.
    async fn prove(
        &self,
        hub: HubId,
        query: impl FnOnce(Epoch) -> Query,
    ) -> Result<Option<(Epoch, Finding)>> {
        let Some(posted) = self.client.hub(hub).await?.newest_final else { return Ok(None) };
        let mut inquirer = Inquirer::new(self.routes[&hub].clone(), Identity::ANYONE);
        let finding = inquirer.ask(query(posted.root.epoch), PATIENCE).await;
        Ok(finding.ok().map(|finding| (posted.root.epoch, finding)))
    }

    /// A row for each hub where the provider has earned, and how many hubs gave no proof.
    async fn claim_rows(&self, provider: ProviderId) -> Result<(Vec<ClaimRow>, usize)> {
        let (mut rows, mut missing) = (Vec::new(), 0);
        for &hub in self.routes.keys() {
            match self.prove(hub, |epoch| Query::ProviderProof { epoch, provider }).await? {
                Some((epoch, Finding::ProviderProof(proof))) => {
                    let row = ClaimRow { hub, epoch, proof };
                    rows.extend(self.shows_earnings(&row, provider).await?.then_some(row));
                }
                _ => missing += 1,
            }
        }
        Ok((rows, missing))
    }

    async fn shows_earnings(&self, row: &ClaimRow, provider: ProviderId) -> Result<bool> {
        let posted = self.client.ledger().root(row.hub, row.epoch).await?;
        let root = posted.ok_or(anyhow::anyhow!("the root of {row:?} is gone"))?.root;
        Ok(row.proof.verify(&root.providers, provider.0)?.is_some())
    }

    /// Claims now and then: twice over, and against old roots too.
    async fn keep_claiming(&self, provider: ProviderId, mut dice: Dice) -> Result<()> {
        let mut stale = Vec::new();
        while self.is_open() {
            sleep(Duration::from_millis(dice.roll(0..=4000))).await;
            let (fresh, _) = self.claim_rows(provider).await?;
            let mut rows = fresh.clone();
            if dice.chance(0.3) {
                rows.append(&mut stale);
            }
            stale = fresh;
            if !rows.is_empty() {
                let claim = Action::Claim { provider, rows };
                let (key, copies) = (self.provider_key(provider), dice.roll(1..=2));
                let send = |_| self.transact(key, claim.clone(), copies);
                try_join_all((0..dice.roll(1..=2)).map(send)).await?;
            }
        }
        Ok(())
    }
}
