//! The story of a provider that sells by orders: the real processor and rules, against real hubs.
//!
//! Three instances share a store, and are killed, paused and cut off, while the store fails and the
//! hub has the usual faults. Requests and replies are lost and repeated. A seed also draws whether
//! wallets share accounts, the cap is tight, a second store sells beside the first, or the hub is frozen.

mod check;
mod instance;
mod payer;
mod store;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::{Result, anyhow};
use futures_util::future::{try_join, try_join_all};
use meterline_client::{Client, Provider, ledger::Remote};
use meterline_host::Host;
use meterline_orders::CallId;
use meterline_protocol::{Amount, HubId, ProviderId, ledger::Action};
use parking_lot::Mutex;
use tokio::{sync::mpsc, time::sleep};

use self::{instance::Request, payer::Wallet, store::Database};
use crate::{
    check::FOUNDING,
    dice::Dice,
    record::Shared,
    scenario::Scenario,
    world::{DAWN_UNIX_MS, MachineId, Millis, World},
};

const HUB: HubId = HubId(0);
const PROVIDER: ProviderId = ProviderId(0);
const INSTANCES_PER_STORE: usize = 3;

/// The provider's stores and instances, and what the checks must know of each call.
pub struct Seller {
    scenario: Arc<Scenario>,
    record: Shared,
    wallets_per_account: usize,
    cap: Amount,
    frozen_at: Option<Millis>,
    stores: Vec<Mutex<Database>>,
    /// The way to each instance's present process.
    inboxes: Mutex<BTreeMap<usize, mpsc::UnboundedSender<Request>>>,
    /// By store and call.
    work: Mutex<BTreeMap<(usize, CallId), WorkDone>>,
}

#[derive(Clone, Copy, Debug, Default)]
struct WorkDone {
    runs: u32,
    /// The worth of what has left the provider.
    released: Amount,
    /// The part of that for which it must be paid, whatever has failed.
    earned: Amount,
}

/// The instances' machines, and their faults.
pub struct Instances {
    seller: Arc<Seller>,
    /// Each machine, and when its present fault ends.
    machines: Vec<(MachineId, Millis)>,
    next_fault: Millis,
    dice: Dice,
}

impl Instances {
    pub fn new(
        world: &mut World,
        scenario: &Arc<Scenario>,
        record: &Shared,
        mut dice: Dice,
    ) -> Self {
        let stores = if dice.chance(0.25) { 2 } else { 1 };
        let seller = Arc::new(Seller {
            scenario: scenario.clone(),
            record: record.clone(),
            wallets_per_account: dice.pick(&[1, 4]),
            cap: Amount(dice.pick(&[400, 1 << 40, 1 << 40])),
            frozen_at: dice.chance(0.25).then(|| dice.roll(8000..=scenario.settings.calm_at)),
            stores: (0..stores).map(|_| Mutex::default()).collect(),
            inboxes: Mutex::default(),
            work: Mutex::default(),
        });
        let machine = |index| (world.add(&format!("instance-{index}")), 0);
        let machines = (0..stores * INSTANCES_PER_STORE).map(machine).collect();
        Self { seller, machines, next_fault: FOUNDING, dice }
    }

    pub fn seller(&self) -> Arc<Seller> {
        self.seller.clone()
    }

    pub fn act(&mut self, world: &mut World) {
        let (now, calm_at) = (world.now(), self.seller.scenario.settings.calm_at);
        for (index, &(machine, until)) in self.machines.iter().enumerate() {
            if now >= until.min(calm_at) {
                world.machine(machine).paused = false;
                if !world.machine(machine).is_running() {
                    world.start(machine, |host| instance::run(host, self.seller(), index));
                }
            }
        }
        if (self.next_fault..calm_at).contains(&now) {
            self.next_fault = now + self.dice.roll(200..=3000);
            let fault = self.deal_fault(world);
            self.seller.tally(fault);
        }
    }

    fn deal_fault(&mut self, world: &mut World) -> &'static str {
        let index = self.dice.index(self.machines.len());
        let (machine, until) = &mut self.machines[index];
        *until = world.now() + self.dice.pick(&[100, 1000, 12_000]);
        match self.dice.index(5) {
            0 => {
                world.kill(*machine);
                "InstanceKilled"
            }
            1 => {
                world.cut_power(*machine);
                "InstancePowerLoss"
            }
            2 => {
                world.machine(*machine).paused = true;
                "InstancePaused"
            }
            3 => {
                world.network.lock().lose_calls(*machine);
                "InstanceHungCalls"
            }
            _ => {
                let until = world.now() + self.dice.roll(10..=2000);
                let mut database = self.seller.stores[index / INSTANCES_PER_STORE].lock();
                database.down_until = until;
                database.run += u64::from(self.seller.stores.len() == 1);
                "StoreDown"
            }
        }
    }
}

impl Seller {
    /// Plays the story, and fails with the first promise that was broken.
    pub async fn run(self: Arc<Self>, host: Host) -> Result<()> {
        let (provider, mut dice) = (self.provider(&host), Dice::new(host.system.random()));
        let payers = self.scenario.payers.iter().filter(|payer| payer.account.is_some());
        let copies = payers.flat_map(|payer| std::iter::repeat_n(payer, self.wallets_per_account));
        let wallets = Vec::from_iter(copies.map(|payer| Wallet::new(&self, payer, dice.fork())));
        let freeze = async {
            let Some(at) = self.frozen_at else { return Ok(()) };
            sleep(Duration::from_millis(at.saturating_sub(self.now()))).await;
            let (owner, ledger) = (&self.scenario.hub_owners[0], provider.client().ledger());
            ledger.execute(owner, Action::Freeze { hub: HUB }).await?;
            self.tally("SoldThroughAFreeze");
            Ok(())
        };
        try_join(try_join_all(wallets.iter().map(Wallet::run)), freeze).await?;
        while !self.stores.iter().all(|store| store.lock().is_at_rest()) {
            sleep(Duration::from_millis(100)).await;
        }
        let paid = check::totals(&self, &provider).await?;
        check::everything(&self, &paid).map_err(|violation| anyhow!(violation))
    }

    fn provider(&self, host: &Host) -> Provider {
        let (net, system) = (host.net.clone(), host.system.clone());
        let network = self.scenario.network();
        let ledger = Remote::with_patience(net.clone(), system.clone(), &network, Duration::MAX);
        let client = Client::new(net, system, Arc::new(ledger));
        Provider::new(&client, PROVIDER, self.scenario.providers[0].clone())
    }

    fn now(&self) -> Millis {
        self.record.lock().now.ms
    }

    fn unix_ms(&self) -> u64 {
        DAWN_UNIX_MS + self.now()
    }

    fn is_calm(&self) -> bool {
        self.now() >= self.scenario.settings.calm_at
    }

    fn tally(&self, what: &str) {
        self.record.lock().tally(what.into());
    }

    fn note_work(&self, store: usize, call: CallId, change: impl FnOnce(&mut WorkDone)) {
        change(self.work.lock().entry((store, call)).or_default());
    }
}
