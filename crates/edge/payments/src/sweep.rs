//! Finishes what requests and dead instances have left. Every instance sweeps, and none is needed.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    sync::Arc,
    time::Duration,
};

use futures_util::future::join_all;
use meterline_orders::{Attempt, AttemptKey, CallId, Command, Finding, Survey};
use meterline_protocol::{AccountId, PublicKey};
use tokio::{task::JoinSet, time::sleep};

use crate::{Processor, Unavailable, processor::Shared};

const INTERVAL: Duration = Duration::from_secs(1);

type PairId = (PublicKey, AccountId);

impl Processor {
    /// Closes the calls that dead instances have left. Call it before serving, so that their funds
    /// are credit from the first request.
    pub async fn recover(&self) -> Result<(), Unavailable> {
        let survey = self.0.survey().await?;
        if self.0.store.is_shared() {
            // Any command takes the lease, without which the others could not see this instance hang.
            let read = self.0.run(PublicKey([0; 32]), Command::Read { call: CallId([0; 16]) });
            let _ = tokio::time::timeout(5 * INTERVAL, read).await;
        }
        self.0.sweep_calls(survey.calls).await
    }

    /// Resolves attempts whose answers were lost, takes money that waited for room under the cap,
    /// and ends the calls whose time or instance has ended.
    pub async fn sweep(&self) -> Infallible {
        // A pair whose hub is silent takes long, and must hold up no other.
        let (mut resolving, mut busy) = (JoinSet::new(), BTreeSet::new());
        loop {
            while let Some(done) = resolving.try_join_next() {
                busy.remove(&done.expect("it is neither aborted nor panics"));
            }
            let Survey { calls, pairs, .. } = self.0.survey().await.unwrap_or_default();
            for (pair, attempts) in pairs.into_iter().filter(|(pair, _)| busy.insert(*pair)) {
                let shared = self.0.clone();
                resolving.spawn(async move {
                    if let Err(why) = shared.resolve(pair, attempts).await {
                        tracing::debug!(account = %pair.1, %why, "a payment stays undecided");
                    }
                    pair
                });
            }
            let has_more = calls.len() >= Survey::MAX_CALLS;
            if self.0.sweep_calls(calls).await.is_err() || !has_more {
                sleep(INTERVAL).await;
            }
        }
    }
}

impl Shared {
    async fn survey(&self) -> Result<Survey, Unavailable> {
        let survey = self.store.survey().await;
        self.note_store(survey.as_ref().err());
        let survey = survey?;
        let mut health = self.health.lock();
        (health.unspent, health.call_rows) = (survey.unspent, survey.call_rows);
        health.attempts.clone_from(&survey.attempts);
        health.overdue_attempts = survey.pairs.values().map(Vec::len).sum();
        // With no attempt left to ask about, nothing would show that the hub is back.
        health.silent_hubs.retain(|hub| survey.attempts.contains_key(hub));
        Ok(survey)
    }

    async fn sweep_calls(&self, calls: Vec<(PublicKey, CallId)>) -> Result<(), Unavailable> {
        let mut by_signer = BTreeMap::<_, Vec<_>>::new();
        for (signer, call) in calls {
            by_signer.entry(signer).or_default().push(call);
        }
        let sweep = |(signer, calls)| self.run(signer, Command::Sweep { calls });
        let swept = join_all(by_signer.into_iter().map(sweep)).await;
        let mut troubles = swept.into_iter().filter_map(Result::err);
        troubles.find(|it| *it != Unavailable::for_one_signer()).map_or(Ok(()), Err)
    }

    async fn resolve(
        self: Arc<Self>,
        (signer, account): PairId,
        mut attempts: Vec<(AttemptKey, Attempt)>,
    ) -> Result<(), Unavailable> {
        let Some(limits) = self.exposure.limits(account.hub).await? else { return Ok(()) };
        self.exposure.expect_news(account.hub).await;
        attempts.retain(|(key, _)| !self.in_flight.lock().contains(key));
        let findings = if attempts.is_empty() {
            Vec::new()
        } else if limits.is_frozen {
            self.at_frozen_hub((signer, account), &attempts).await?
        } else {
            let mut findings = self.fetch(&attempts).await;
            // An attempt is presumed paid only below a receipt, which is what gets it paid.
            if findings.iter().any(|it| matches!(it, Finding::Forgotten(_))) {
                findings.splice(..0, self.newest(account, signer).await.and_then(Result::ok));
            }
            findings
        };
        let limits = self.exposure.limits(account.hub).await?.unwrap_or(limits);
        self.learn((signer, account), findings, limits).await.map(drop)
    }

    async fn at_frozen_hub(
        &self,
        (signer, account): PairId,
        attempts: &[(AttemptKey, Attempt)],
    ) -> Result<Vec<Finding>, Unavailable> {
        // The hub may never have checked these vouchers, and the ledger may have been away.
        Ok(match self.lookup.check_signer(account, signer).await {
            Ok(true) => vec![Finding::Frozen(self.exposure.frozen_total(account).await?)],
            Ok(false) => Vec::new(),
            Err(_) => attempts.iter().map(|(key, _)| Finding::Refused(*key)).collect(),
        })
    }
}
