//! A hub of three replicas, a relay, four validators and the ledger, with the parties of the tests.

use std::{collections::BTreeMap, env};

use meterline_cluster::{Group, Launch, NodeId, Plan};
use meterline_fixture::{Fixture, Parties, extends_fixture};
pub use meterline_fixture::{account, resident_mib};
use meterline_protocol::{Amount, HubId, LedgerId, PublicKey, SecretKey};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::sync::{Mutex, MutexGuard};

pub const HUB: Group = Group::Hub(HubId(0));
/// There are this many providers and this many accounts. Provider `n` is paid by account `n`.
const PARTIES: u32 = 2000;
/// The parties from this one on are the attacker's.
pub const FIRST_HOSTILE: u32 = 200;
/// A hub's budget of bytes.
pub const BUFFER_MIB: u64 = 64;
/// What the other nodes have by default, and what all have in [`World::with_small_budgets`].
const DEFAULT_BUFFER_MIB: u64 = 512;
const SMALL_BUFFER_MIB: u64 = 16;
/// What a node may grow by besides its buffers: TLS, its places, its log, and what its allocator keeps ready.
const OTHER_GROWTH_MIB: u64 = 256;
/// With this many descriptors, a node has about a thousand places, which a test can fill.
const LIMIT_DESCRIPTORS: &str = r#"ulimit -n 4096 && exec "$0" "$@""#;
const MANY_DESCRIPTORS: &str = r#"ulimit -n 20000 && exec "$0" "$@""#;

pub struct World {
    fixture: Fixture,
    /// The private addresses of the hub's replicas.
    pub private: Vec<String>,
    has_small_budgets: bool,
    _turn: MutexGuard<'static, ()>,
}

extends_fixture!(World);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Hub,
    Relay,
    Validator,
    Ledger,
}

/// One node's public port.
#[derive(Clone)]
pub struct Target {
    pub kind: Kind,
    pub address: String,
    pub key: PublicKey,
    pub ledger: LedgerId,
}

fn key(kind: u8, party: u32) -> SecretKey {
    let mut seed = [kind; 32];
    seed[..4].copy_from_slice(&party.to_le_bytes());
    SecretKey::from_seed(seed)
}

pub fn provider_key(party: u32) -> SecretKey {
    key(1, party)
}

pub fn payer_key(party: u32) -> SecretKey {
    key(2, party)
}

impl World {
    pub async fn start() -> Self {
        Self::start_with(false, LIMIT_DESCRIPTORS, |_| {}).await
    }

    pub async fn with_small_budgets() -> Self {
        Self::start_with(true, LIMIT_DESCRIPTORS, |_| {}).await
    }

    /// The hub and the ledger have one replica each, and all nodes have their default budgets and
    /// 17,000 places. It needs a hard limit of 20,000 descriptors.
    pub async fn with_many_places(epoch_ms: u64) -> Self {
        let adjust = |plan: &mut Plan| {
            plan.epoch_ms = epoch_ms;
            plan.ledger.truncate(1);
            plan.hubs[0].replicas.truncate(1);
            plan.hub_tuning.remove("listener");
        };
        Self::start_with(false, MANY_DESCRIPTORS, adjust).await
    }

    async fn start_with(
        has_small_budgets: bool,
        wrapper: &str,
        adjust: impl FnOnce(&mut Plan),
    ) -> Self {
        // Each test tries to use up the machine, so they take turns.
        static TURNS: Mutex<()> = Mutex::const_new(());
        let turn = TURNS.lock().await;
        let most = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most }).unwrap();

        let mut plan = Plan::local(1, 3).unwrap();
        plan.add_local_relays(1).unwrap();
        plan.add_local_private_ports().unwrap();
        plan.hub_tuning = toml::toml! {
            tuning = { intake_threads = 1, checker_threads = 0 }
            listener = { buffer_mib = (BUFFER_MIB as i64) }
        };
        plan.relay_tuning = toml::toml! { threads = 1 };
        if has_small_budgets {
            let Plan { hub_tuning, relay_tuning, validator_tuning, ledger_tuning, .. } = &mut plan;
            for tuning in [hub_tuning, relay_tuning, validator_tuning, ledger_tuning] {
                tuning
                    .extend(toml::toml! { listener = { buffer_mib = (SMALL_BUFFER_MIB as i64) } });
            }
        }
        for party in 0..PARTIES {
            let (provider, payer) = (provider_key(party), payer_key(party));
            plan.add_provider(&provider, &provider, Amount(1 << 30));
            plan.balances.push((payer.public(), Amount(1 << 30)));
            plan.add_payer(&payer, Amount(1 << 40), 10);
        }
        adjust(&mut plan);

        let program = env::var("METERLINE").unwrap_or(env!("CARGO_BIN_EXE_meterline").into());
        let mut launch = Launch::new("sh");
        launch.leading_args = vec!["-c".into(), wrapper.into(), program];
        let private = plan.hubs[0].replicas.iter().filter_map(|it| it.private.clone()).collect();
        let fixture = Fixture::start(plan, async |layout| launch.with_local_http(layout)).await;
        Self { fixture, private, has_small_budgets, _turn: turn }
    }

    /// The memory of each node that is running.
    pub fn resident_mib(&self) -> BTreeMap<NodeId, u64> {
        let running = self.fleet.nodes().iter().filter(|node| node.pid().is_some());
        running.map(|node| (node.id, resident_mib(node))).collect()
    }

    pub fn most_growth_mib(&self, node: NodeId) -> u64 {
        let budget_mib = match node.group {
            _ if self.has_small_budgets => SMALL_BUFFER_MIB,
            HUB => BUFFER_MIB,
            _ => DEFAULT_BUFFER_MIB,
        };
        budget_mib + OTHER_GROWTH_MIB
    }

    /// The first node of that kind.
    pub fn target(&self, kind: Kind) -> Target {
        self.targets(&[kind]).swap_remove(0)
    }

    pub fn targets(&self, kinds: &[Kind]) -> Vec<Target> {
        let groups = [
            (Kind::Hub, HUB),
            (Kind::Relay, Group::Relays),
            (Kind::Validator, Group::Validators),
            (Kind::Ledger, Group::Ledger),
        ];
        let (ledger, mut targets) = (self.ledger_id(), Vec::new());
        for (kind, group) in groups.into_iter().filter(|(kind, _)| kinds.contains(kind)) {
            for (address, key) in self.public_ports(group) {
                targets.push(Target { kind, address: address.into(), key, ledger });
            }
        }
        targets
    }
}
