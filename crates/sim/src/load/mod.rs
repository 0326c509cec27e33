//! The customers: payers and providers on the real client library, who write down all they see.

mod closing;
mod committee;
pub mod ending;
mod meddler;
mod payer;
mod till;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures_util::future::{try_join_all, try_join3};
use meterline_client::{Client, Error, Route, ledger::Remote};
use meterline_host::{Host, Net};
use meterline_protocol::{
    Amount, Height, HubId, ProviderId, SecretKey, Voucher,
    ledger::{Action, ClaimRow, Outcome},
};
use tokio::time::sleep;

use self::{meddler::Meddler, payer::Payer, till::Till};
use crate::{
    dice::Dice,
    record::{Closing, Pair, Shared},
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
    net: Arc<dyn Net>,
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
    let (accounts, ..) = tokio::select! {
        traded = try_join3(payers, claims, committee::replace(&market)) => traded?,
        watched = market.watch_blocks() => match watched? {},
    };
    closing::settle(&market, &accounts).await
}

impl Market {
    async fn open(host: Host, scenario: Arc<Scenario>, record: Shared) -> Result<Self> {
        let mut net = host.net.clone();
        let system = host.system;
        let network = scenario.network();
        let ledger = Remote::with_patience(net.clone(), system.clone(), &network, Duration::MAX);
        if scenario.settings.busy {
            let dice = Dice::new(system.random()).into();
            net = Arc::new(Meddler { net, dice, record: record.clone() });
        }
        let client = Client::new(net, system, Arc::new(ledger));
        let (mut routes, mut tills) = (BTreeMap::new(), BTreeMap::new());
        for hub in scenario.settings.hub_ids() {
            let route = client.route(hub).await?;
            for (id, key) in (0..).map(ProviderId).zip(&scenario.providers) {
                tills.insert((hub, id), Till::all(&client, &route, id, key, &record));
            }
            routes.insert(hub, route);
        }
        Ok(Self { scenario, record, client, net: host.net, routes, tills })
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

    /// One voucher in five has a signature of the kinds that most libraries refuse. The hub
    /// receipts those, so a validator that refused them would end it.
    fn sign(&self, signer: &SecretKey, pair: Pair, total: Amount, dice: &mut Dice) -> Voucher {
        let (account, provider) = pair;
        if dice.chance(0.8) {
            return Voucher::sign(signer, self.scenario.ledger, account, provider, total);
        }
        self.record.lock().tally("OddSignature".into());
        let kind = 1 + dice.index(meterline_odd_signatures::KINDS - 1);
        meterline_odd_signatures::voucher(
            signer,
            self.scenario.ledger,
            account,
            provider,
            total,
            kind,
        )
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

    /// A row for each hub where the provider has earned, and how many hubs gave no proof.
    async fn claim_rows(&self, provider: ProviderId) -> Result<(Vec<ClaimRow>, usize)> {
        let mut rows = Vec::new();
        let mut missing = 0;
        for &hub in self.routes.keys() {
            match self.client.provider_leaves(&self.client.hub(hub).await?, &[provider]).await {
                Ok(mut proven) => {
                    let found = proven.items.remove(0);
                    if found.leaf.is_some() {
                        rows.push(ClaimRow { hub, epoch: proven.root.epoch, proof: found.proof });
                    }
                }
                Err(Error::NoRoot(_) | Error::NoProof { .. }) => missing += 1,
                Err(error) => return Err(error.into()),
            }
        }
        Ok((rows, missing))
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
