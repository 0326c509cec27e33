//! The keys of a run's payers and providers.

use meterline_protocol::{AccountId, ProviderId, SecretKey};
use rayon::prelude::*;

use crate::{seed::Seed, sign::Secret, workload::Workload};

pub struct Keys {
    seed: Seed,
    pub providers: Vec<SecretKey>,
    /// By hub, then by account.
    signers: Vec<Vec<Secret>>,
}

impl Keys {
    pub fn new(workload: &Workload, seed: Seed) -> Self {
        let providers = (0..workload.all_providers()).into_par_iter();
        let providers = providers.map(|id| seed.key("provider", &[id])).collect();
        let signers = |hub| {
            let accounts = (0..workload.payers() as u32).into_par_iter();
            accounts.map(|index| Secret::new(seed.bytes("signer", &[hub, index]))).collect()
        };
        Self { seed, providers, signers: (0..workload.hubs.into()).map(signers).collect() }
    }

    pub fn provider(&self, id: ProviderId) -> &SecretKey {
        &self.providers[id.0 as usize]
    }

    pub fn signer(&self, account: AccountId) -> &Secret {
        &self.signers[usize::from(account.hub.0)][account.index.0 as usize]
    }

    /// Made on demand: there may be millions, and few ever sign anything.
    pub fn owner(&self, account: AccountId) -> SecretKey {
        self.seed.key("owner", &[account.hub.0.into(), account.index.0])
    }
}
