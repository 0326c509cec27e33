//! Starts the fleet that a workload asks for, with its payers and providers in the genesis.

use std::{path::Path, sync::Arc};

use anyhow::Result;
use meterline_cluster::{Fleet, Group, Launch, NodeId, Plan};
use meterline_protocol::{
    AccountId, AccountIndex, Amount, HubId,
    ledger::{GenesisAccount, Terms},
};
use rayon::prelude::*;

use crate::{faults, keys::Keys, machine::Cores, plan::Payer, workload::Workload};

/// `payers` are by hub.
pub fn populate(mut plan: Plan, workload: &Workload, keys: &Keys, payers: &[Arc<[Payer]>]) -> Plan {
    plan.terms = Terms::local();
    plan.epoch_ms = (workload.epoch_s * 1e3).round() as u64;
    // A hub must not run out of lease, or look dead, merely because its epochs are long.
    let (terms, times) = (&mut plan.terms, (workload.epoch_s / 120.0).ceil() as u32);
    terms.lease_s *= times;
    terms.silence *= times;
    terms.presentation *= times;
    plan.providers = keys.providers.iter().map(|key| key.public()).collect();
    for ((hub, planned), payers) in (0..).map(HubId).zip(&mut plan.hubs).zip(payers) {
        let account = |(index, payer): (usize, &Payer)| {
            let account = AccountId { hub, index: AccountIndex(index as u32) };
            let (owner, signer) = (keys.owner(account).public(), keys.signer(account).public());
            GenesisAccount { owner, signer, deposit: payer.deposit }
        };
        planned.accounts = payers.par_iter().enumerate().map(account).collect();
        let spare = planned.accounts.iter().zip(payers.iter()).map(|(a, p)| (a.owner, p.top_up));
        plan.balances.extend(spare.filter(|(_, top_up)| *top_up > Amount::ZERO));
    }
    plan
}

pub async fn start(workload: &Workload, plan: Plan, cores: &Cores, folder: &Path) -> Result<Fleet> {
    let group = |group, count| (0..count).map(move |replica| NodeId { group, replica });
    let hubs = (0..workload.hubs).flat_map(|hub| group(Group::Hub(HubId(hub)), workload.replicas));
    let mut launch = Launch::this_program()?;
    if faults::need_layer(&workload.faults) {
        launch.leading_args.push("faulty-node".into());
    }
    launch.cores.extend(hubs.zip(cores.replicas.iter().cloned()));
    // It stands in for other machines, so its bursts should not take turns from the generator.
    launch.ledger_gives_way = cores.has_leftovers();
    Fleet::start(plan.write(folder).await?, launch).await
}
