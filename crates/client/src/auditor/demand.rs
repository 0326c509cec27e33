//! The two ways to a root's leaves: the archive, and failing that a demand.

use meterline_archive::{self as archive, Archive};
use meterline_protocol::{
    Epoch, Height,
    ledger::{Action, Answer, BLOCK_INTERVAL, Demand, DemandInfo, Failure, Subject},
};
use tokio::time::timeout;

use super::Auditor;
use crate::{Error, ledger};

/// With the shortest windows, a busy machine must not be reason enough to pay for a demand.
const LEAST_PATIENCE: std::time::Duration = BLOCK_INTERVAL.saturating_mul(2);

impl Auditor {
    /// `None` if the archive fails, or takes so long that it might get too late to demand.
    pub(super) async fn try_archive<T, F>(
        &self,
        read: impl FnOnce(Archive) -> F,
    ) -> Result<Option<T>, Error>
    where
        F: Future<Output = Result<T, archive::Error>>,
    {
        let window = BLOCK_INTERVAL * self.client.ledger().status().await?.terms.finality;
        let read = async { read(self.client.archive(self.hub)?).await };
        let late = |_| Err(archive::Error::Store("it is too slow".into()));
        let found = timeout((window / 4).max(LEAST_PATIENCE), read).await.unwrap_or_else(late);
        Ok(found.inspect_err(|error| tracing::warn!(hub = %self.hub, "{error}")).ok())
    }

    /// One page, which the ledger has checked.
    pub(super) async fn demand(&self, epoch: Epoch, subject: Subject) -> Result<Answer, Error> {
        let demand = Demand { hub: self.hub, epoch, subject };
        self.await_answer(demand, 1).await?;
        Ok(self.client.ledger().answer(demand, 0).await?.ok_or(ledger::Error::Nonsense)?)
    }

    /// Makes the demand, and waits for all of its answer. Fails with [`Error::Frozen`] if the hub
    /// does not give it.
    pub(super) async fn await_answer(
        &self,
        demand: Demand,
        pages: u32,
    ) -> Result<DemandInfo, Error> {
        let (ledger, mut height, mut failure) = (self.client.ledger(), Height(0), None);
        if ledger.demand(demand).await?.is_none() {
            // Another may have just made it, whose answer is as good. Ours then fails, or waits in
            // a lane that anyone can keep full.
            failure = tokio::select! {
                biased;
                sent = ledger.submit(&self.key, Action::Demand { demand, pages }) => sent?.outcome.err(),
                made = self.until_made(demand) => made.map(|()| None)?,
            };
        }
        loop {
            height = Height(ledger.reach(height).await?.0 + 1);
            let info = ledger.demand(demand).await?;
            if let Some(info) = info.filter(|info| info.closed.is_some()) {
                return Ok(info);
            }
            if ledger.freeze(self.hub).await?.is_some() {
                return Err(Error::Frozen(self.hub));
            }
            if info.is_none() {
                return Err(ledger::Error::Failed(failure.unwrap_or(Failure::NoDemand)).into());
            }
        }
    }

    async fn until_made(&self, demand: Demand) -> Result<(), Error> {
        let (ledger, mut height) = (self.client.ledger(), Height(0));
        while ledger.demand(demand).await?.is_none() {
            height = Height(ledger.reach(height).await?.0 + 1);
        }
        Ok(())
    }
}
