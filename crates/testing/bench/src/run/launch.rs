//! Starts the fleet that a workload asks for, with its payers and providers in the genesis.

use anyhow::Result;
use meterline_cluster::{Fleet, Group, Launch, Layout, Plan};
use meterline_protocol::{
    AccountId, AccountIndex, Amount, HubId,
    ledger::{GenesisAccount, GenesisProvider, Terms},
};
use rayon::prelude::*;

use crate::{
    faults,
    machine::Cores,
    plan::{Payer, Scene},
    workload::Workload,
};

/// What a provider's key, and the key of an owner who will send a transaction, get for fees.
pub const FEE_MONEY: Amount = Amount(100_000_000);

/// Each account's allowance is exactly the pairs that its payer will use.
pub fn populate(mut plan: Plan, scene: &Scene) -> Plan {
    let Scene { workload, keys, payers, .. } = scene;
    plan.epoch_ms = (workload.epoch_s * 1e3).round() as u64;
    // A hub must not run out of lease, or look dead, merely because its epochs are long.
    let times = (workload.epoch_s / 600.0).ceil() as u32;
    plan.terms = Terms::default();
    plan.terms.lease_s *= times;
    plan.terms.silence *= times;
    plan.terms.presentation *= times;
    for key in keys.providers.iter().map(|key| key.public()) {
        plan.providers.push(GenesisProvider { key, payee: key });
        plan.balances.push((key, FEE_MONEY));
    }
    for ((hub, planned), payers) in (0..).map(HubId).zip(&mut plan.hubs).zip(payers) {
        let account = |(index, payer): (usize, &Payer)| {
            let account = AccountId { hub, index: AccountIndex(index as u32) };
            GenesisAccount {
                owner: keys.owner(account).public(),
                signer: keys.signer(account).public(),
                deposit: payer.deposit,
                pairs: payer.pairs,
            }
        };
        planned.accounts = payers.par_iter().enumerate().map(account).collect();
        let pairs = payers.iter().fold(0, |sum: u32, payer| sum.saturating_add(payer.pairs));
        planned.max_pairs = planned.max_pairs.max(pairs);
        for (account, payer) in planned.accounts.iter().zip(payers.iter()) {
            if payer.top_up > Amount::ZERO || payer.withdraws_at.is_some() {
                plan.balances.push((account.owner, payer.top_up + FEE_MONEY));
            }
        }
    }
    plan
}

/// A fleet on loopback, with nobody in it.
pub fn local_plan(workload: &Workload, relays: usize, cores: &Cores) -> Result<Plan> {
    let mut plan = Plan::local(workload.hubs, workload.replicas)?;
    plan.add_local_relays(relays)?;
    let threads = cores.relay_threads(relays) as i64;
    plan.relay_tuning.insert("threads".into(), threads.into());
    // A replica would size itself for the whole machine, and wake one of dozens of threads for each voucher.
    if usize::from(workload.hubs) * usize::from(workload.replicas) > cores.count {
        let threads = [("intake_threads", 1), ("checker_threads", 0), ("sealer_threads", 1)];
        let tuning = toml::Table::from_iter(threads.map(|(key, count)| (key.into(), count.into())));
        plan.hub_tuning.insert("tuning".into(), tuning.into());
    }
    Ok(plan)
}

pub async fn start(workload: &Workload, layout: Layout, cores: &Cores) -> Result<Fleet> {
    let hubs = (0..workload.hubs).map(|hub| Group::Hub(HubId(hub)));
    let hubs = hubs.flat_map(|hub| hub.nodes(workload.replicas.into()));
    let mut launch = Launch::this_program()?.with_local_http(&layout);
    launch.http.retain(|node, _| matches!(node.group, Group::Hub(_)));
    if faults::need_layer(&workload.faults) {
        launch.leading_args.push("faulty-node".into());
    }
    launch.cores.extend(hubs.zip(cores.replicas.iter().cloned()));
    if !cores.replicas.is_empty() {
        let relays = Group::Relays.nodes(layout.relays.len());
        launch.cores.extend(relays.map(|relay| (relay, cores.replicas.concat())));
    }
    // The ledger and the validators stand in for other machines, so their bursts should not take
    // turns from the generator.
    launch.others_give_way = cores.has_leftovers();
    Fleet::start(layout, launch).await
}
