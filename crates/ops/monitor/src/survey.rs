//! Asks every replica of the fleet how it is doing, and keeps the picture that the page shows.

use std::{
    collections::{BTreeMap, VecDeque},
    fmt::Display,
    time::Duration,
};

use futures_util::future::{join, join_all};
use meterline_client::{Client, Network, ledger::status_of};
use meterline_host::{Os, System, Tls};
use meterline_metrics::Replica;
use meterline_protocol::{
    Epoch,
    hub::{self, Traffic},
    ledger::{self, HubInfo},
};
use serde::Serialize;
use serde_json::{Value, json};
use tokio::time::{Instant, timeout};

use crate::pulse::{self, Waits};

/// How long any one answer may take.
const PATIENCE: Duration = Duration::from_millis(1500);
/// How many surveys the plots go back.
const HISTORY: usize = 120;
/// How many sealed epochs of each hub are shown.
const EPOCHS: u32 = 4;

pub struct Survey {
    client: Client,
    network: Network,
    net: Tls,
    /// Remembered, so that hubs are still watched while the ledger is away.
    hubs: Vec<Hub>,
    history: VecDeque<Sample>,
}

struct Hub {
    info: HubInfo,
    reading: Vec<Option<(hub::Status, Traffic)>>,
    read_at: Instant,
    ways: BTreeMap<Epoch, Way>,
}

/// How far an epoch has come. The times are known only if a survey fell at the right moment.
#[derive(Default, Serialize)]
struct Way {
    sealed_at_ms: Option<u64>,
    computed: bool,
    computed_at_ms: Option<u64>,
    posted: Option<ledger::PostedRoot>,
}

#[derive(Serialize)]
struct Sample {
    at_ms: u64,
    /// Receipts a second, for each hub.
    rates: Vec<Option<f64>>,
    p50_ms: Option<f64>,
    p99_ms: Option<f64>,
    queued: Option<ledger::Queued>,
}

impl Survey {
    pub fn new(client: Client, network: Network) -> Self {
        Self { client, network, net: Tls::default(), hubs: Vec::new(), history: VecDeque::new() }
    }

    pub async fn take(&mut self) -> Value {
        let (client, network, net) = (&self.client, &self.network, &self.net);
        let ask = async |address: &String| match timeout(PATIENCE, status_of(net, network, address))
            .await
        {
            Ok(answer) => answer.map_err(|error| error.to_string()),
            Err(_) => Err("it does not answer".into()),
        };
        let listed = timeout(PATIENCE, client.ledger().hubs());
        let (answers, listed) = join(join_all(network.addresses.iter().map(ask)), listed).await;
        for (at, info) in listed.into_iter().flatten().flatten().enumerate() {
            match self.hubs.get_mut(at) {
                Some(hub) => hub.info = info,
                None => self.hubs.push(Hub::new(info)),
            }
        }
        let ledger = answers.iter().flatten().max_by_key(|it| (it.serving, it.newest.height));

        let before: Vec<_> =
            self.hubs.iter().map(|hub| (hub.reading.clone(), hub.read_at)).collect();
        let hubs = join_all(self.hubs.iter_mut().map(|hub| hub.visit(client))).await;
        let (mut rates, mut waits) = (Vec::new(), Waits::default());
        for (hub, (before, then)) in self.hubs.iter().zip(before) {
            rates.push(pulse::rate(&before, &hub.reading, (hub.read_at - then).as_secs_f64()));
            waits.add(&before, &hub.reading);
        }
        if self.history.len() == HISTORY {
            self.history.pop_front();
        }
        let [p50_ms, p99_ms] = [0.5, 0.99].map(|share| waits.quantile_ms(share));
        let queued = ledger.map(|status| status.queued);
        self.history.push_back(Sample { at_ms: Os.unix_ms(), rates, p50_ms, p99_ms, queued });

        let replicas: Vec<_> =
            network.addresses.iter().zip(&answers).map(|(at, it)| replica(at, it)).collect();
        let ledger = json!({ "id": network.ledger, "status": ledger, "replicas": replicas });
        json!({ "ledger": ledger, "hubs": hubs, "history": self.history })
    }
}

impl Hub {
    fn new(info: HubInfo) -> Self {
        Self { info, reading: Vec::new(), read_at: Instant::now(), ways: BTreeMap::new() }
    }

    async fn visit(&mut self, client: &Client) -> Value {
        let route = client.route_to(&self.info);
        self.read_at = Instant::now();
        let answers =
            join_all((0..route.addresses().len()).map(|at| route.vitals(at, PATIENCE))).await;
        let replicas: Vec<_> =
            route.addresses().zip(&answers).map(|(at, it)| replica(&at, it)).collect();
        self.reading = answers.into_iter().map(Result::ok).collect();
        let statuses = self.reading.iter().flatten().map(|(status, _)| status);
        let status = statuses.max_by_key(|it| (it.epoch, it.computed, it.receipts)).cloned();
        if let Some(status) = &status {
            self.note_seals(status);
        }
        let _ = timeout(PATIENCE, self.note_roots(client)).await;
        json!({ "info": self.info, "status": status, "replicas": replicas, "ways": self.ways })
    }

    fn note_seals(&mut self, status: &hub::Status) {
        let sealed = status.epoch.0.saturating_sub(1);
        for epoch in (1..=sealed).rev().take(EPOCHS as usize).map(Epoch) {
            let way = self.ways.entry(epoch).or_default();
            way.computed |= epoch <= status.computed;
            if epoch.0 == sealed {
                way.sealed_at_ms = Some(status.sealed_at_ms);
            }
            if epoch == status.computed {
                way.computed_at_ms.get_or_insert(status.computed_at_ms);
            }
        }
    }

    async fn note_roots(&mut self, client: &Client) {
        if let Some(posted) = self.info.newest {
            self.ways.entry(posted.root.epoch).or_default().posted = Some(posted);
        }
        let newest = self.ways.keys().next_back().map_or(0, |epoch| epoch.0);
        self.ways.retain(|&epoch, _| newest - epoch.0 < EPOCHS);
        for (&epoch, way) in &mut self.ways {
            if way.posted.is_none()
                && let Ok(posted) = client.ledger().root(self.info.id, epoch).await
            {
                way.posted = posted;
            }
        }
    }
}

fn replica(address: &str, answer: &Result<impl Replica, impl Display>) -> Value {
    let (role, why) = match answer.as_ref().map(Replica::role) {
        Err(error) => ("down", Some(error.to_string())),
        Ok(role) => match role.hindrance() {
            Some(why) => ("away", Some(why)),
            None if role.leads() => ("leader", None),
            None => ("follower", None),
        },
    };
    json!({ "address": address, "role": role, "why": why })
}
