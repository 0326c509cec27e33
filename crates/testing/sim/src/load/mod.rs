//! The customers: payers and providers on the real client library, who write down all they see.

mod closing;
mod committee;
pub mod ending;
mod meddler;
mod operator;
mod payer;
mod relays;
mod till;
mod wiretap;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::ensure;
use futures_util::future::{try_join, try_join_all, try_join4};
use meterline_client::{Client, Error, Route, ledger::Remote};
use meterline_host::{Host, Net, intercept};
use meterline_protocol::{
    Amount, Height, HubId, ProviderId, SecretKey, Voucher,
    ledger::{Action, ClaimRow, Outcome},
};
use tokio::time::sleep;

use self::{meddler::Meddler, payer::Payer, till::Till, wiretap::Wiretap};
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
    let listing = relays::keep_listing(&market);
    let changes = operator::run(&market, market.scenario.genesis.salt);
    let trade = async {
        let (accounts, ..) = try_join4(payers, claims, listing, changes).await?;
        if market.scenario.validator_script.replaced.is_none() {
            return Ok((accounts, None));
        }
        let settled = closing::settle(&market, &accounts).await?;
        market.record.lock().awaits_replacement = true;
        Ok((accounts, Some(settled.pools)))
    };
    let ((accounts, earlier_pools), ()) = tokio::select! {
        traded = try_join(trade, committee::replace(&market)) => traded?,
        intruded = relays::keep_intruding(&market, dice.fork()) => match intruded? {},
        watched = market.watch_blocks() => match watched? {},
    };
    let closing = closing::settle(&market, &accounts).await?;
    let was_paid = earlier_pools.is_none_or(|pools| pools == closing.pools);
    ensure!(was_paid, "wrong payout: some was paid only after the validator's replacement");
    Ok(closing)
}

/// The network as a provider or a relay has it. The report counts its submissions under `tally`.
pub fn net_to_hubs(
    host: &Host,
    scenario: &Scenario,
    record: &Shared,
    tally: &'static str,
) -> Arc<dyn Net> {
    let net = intercept(host.net.clone(), Wiretap { record: record.clone(), tally });
    if !scenario.settings.busy {
        return net;
    }
    intercept(net, Meddler { dice: Dice::new(host.system.random()).into(), record: record.clone() })
}

impl Market {
    async fn open(host: Host, scenario: Arc<Scenario>, record: Shared) -> Result<Self> {
        let network = scenario.network();
        let system = host.system.clone();
        let ledger =
            Remote::with_patience(host.net.clone(), system.clone(), &network, Duration::MAX);
        let net = net_to_hubs(&host, &scenario, &record, "SentDirectly");
        let client = Client::new(net, system, Arc::new(ledger));
        let (routes, tills) = Default::default();
        let mut market = Self { scenario, record, client, net: host.net, routes, tills };
        let mut clients = [(); 3].map(|()| market.client.clone());
        if !market.scenario.relay_script.keys.is_empty() {
            relays::await_start(&market).await;
            // Each instance chooses a relay of its own, and uses it for every hub.
            clients = clients.map(|client| client.independent());
        }
        for hub in market.scenario.settings.hub_ids() {
            market.routes.insert(hub, market.client.route(hub).await?);
            market.open_tills(hub, &clients).await?;
        }
        Ok(market)
    }

    async fn open_tills(&mut self, hub: HubId, clients: &[Client; 3]) -> Result<()> {
        let scenario = &self.scenario;
        for provider in (0..).map(ProviderId).zip(&scenario.providers) {
            let tills = match self.tills.get(&(hub, ProviderId(0))) {
                Some(first) if scenario.relay_script.has_siblings => {
                    first.iter().map(|till| till.sibling(scenario.ledger, provider)).collect()
                }
                _ => Till::all(clients, hub, provider, &self.record).await?,
            };
            self.tills.insert((hub, provider.0), tills);
        }
        Ok(())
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
