//! Holds a hub to its roots, and has it frozen if it lies or falls silent (R15, R16).
//!
//! Anyone can [`Auditor::run`] the audit of what is public. What only a party can know, that party
//! checks with [`Auditor::check_receipts`] or [`Auditor::watch_spending`]. Leaves come from the
//! archive, which is free. If they are not there, they are demanded on the ledger, at the
//! auditor's expense. Nothing is saved: an auditor that restarts looks at the pending roots again.

mod demand;
mod leaves;
mod receipts;
mod spending;

use std::collections::{BTreeMap, BTreeSet};

use futures_util::{StreamExt, TryStreamExt, stream};
use meterline_protocol::{
    AccountIndex, Epoch, Height, HubId, Root, SecretKey,
    ledger::{Action, Evidence, Failure, Freeze, HubInfo, Terms},
};
use parking_lot::Mutex;
use tokio::sync::mpsc;

use self::leaves::Public;
use crate::{Client, Error, ledger};

/// Watches one hub.
#[derive(Clone)]
pub struct Auditor {
    client: Client,
    /// Sends its transactions, and pays for its demands.
    key: SecretKey,
    hub: HubId,
}

/// What an auditor has to say of one root.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Sighting {
    /// Every account and provider leaf is as it should be.
    Sound { epoch: Epoch, accounts: usize, providers: usize, demanded: bool },
    /// All that one account has spent is in pairs that it signed for.
    Signed { epoch: Epoch, demanded: bool },
    /// The leaves were not to be had, so this auditor does not vouch for the root.
    Unchecked { epoch: Epoch, why: Error },
}

impl Auditor {
    pub fn new(client: &Client, key: SecretKey, hub: HubId) -> Self {
        Self { client: client.clone(), key, hub }
    }

    /// Checks the newest final root and every later one, until the hub is frozen. After an error,
    /// call it again.
    pub async fn run(&self, tell: impl Fn(Sighting)) -> Result<Freeze, Error> {
        let (trail, (posted, mut epochs)) = (Mutex::default(), mpsc::channel(1));
        // All at once, or a hub could stall on one root until it was too late to demand the next.
        let audits = stream::poll_fn(|context| epochs.poll_recv(context))
            .map(Ok)
            .try_for_each_concurrent(None, |epoch| self.judge(epoch, &trail, &tell));
        tokio::select! {
            biased;
            frozen = self.follow(|epoch| _ = trail.lock().pending.insert(epoch), &posted) => frozen,
            Err(error) = audits => Err(error),
        }
    }

    /// After each block, notes and hands on the new roots, and checks that the hub is alive.
    async fn follow(
        &self,
        note: impl Fn(Epoch),
        posted: &mpsc::Sender<Epoch>,
    ) -> Result<Freeze, Error> {
        let ledger = self.client.ledger();
        let terms = ledger.status().await?.terms;
        let first = self.client.hub(self.hub).await?.newest_final;
        let mut next = first.map_or(Epoch(1), |last| last.root.epoch);
        let (mut height, mut silent_from) = (Height(0), Height(0));
        loop {
            height = Height(ledger.reach(height).await?.0 + 1);
            if let Some(freeze) = ledger.freeze(self.hub).await? {
                return Ok(freeze);
            }
            let info = self.client.hub(self.hub).await?;
            while info.newest.is_some_and(|newest| next <= newest.root.epoch) {
                note(next);
                posted.send(next).await.expect("the audits outlast this");
                next = next.next();
            }
            self.check_pulse(&info, &terms, height, &mut silent_from).await?;
        }
    }

    async fn judge(
        &self,
        epoch: Epoch,
        trail: &Mutex<Trail>,
        tell: &impl Fn(Sighting),
    ) -> Result<(), Error> {
        let evidence = match self.audit(epoch).await {
            Ok((public, fault)) => trail.lock().add(public, fault),
            Err(why @ Error::Ledger(ledger::Error::Failed(_))) => {
                trail.lock().untold.insert(epoch, Sighting::Unchecked { epoch, why });
                None
            }
            Err(Error::Frozen(_)) => return Ok(()),
            Err(error) => return Err(error),
        };
        let sightings = trail.lock().finish(epoch);
        sightings.into_values().for_each(tell);
        match evidence {
            Some(evidence) => self.challenge(evidence).await,
            None => Ok(()),
        }
    }

    async fn root(&self, epoch: Epoch) -> Result<Root, Error> {
        Ok(self.client.ledger().root(self.hub, epoch).await?.ok_or(ledger::Error::Nonsense)?.root)
    }

    /// A root's leaves, and the first account whose leaf is not what the ledger told the hub.
    async fn audit(&self, epoch: Epoch) -> Result<(Public, Option<Evidence>), Error> {
        let (ledger, root) = (self.client.ledger(), self.root(epoch).await?);
        let (public, mut told) = (self.leaves(&root).await?, Vec::new());
        while let more = ledger.told(self.hub, root.seen, AccountIndex(told.len() as u32)).await?
            && !more.is_empty()
        {
            told.extend(more);
        }
        let fault = public.misstated(&told);
        Ok((public, fault))
    }

    /// Freezes the hub if it will have been silent for too long in block `next`.
    async fn check_pulse(
        &self,
        info: &HubInfo,
        terms: &Terms,
        next: Height,
        from: &mut Height,
    ) -> Result<(), Error> {
        let seen = info.newest.map_or(0, |newest| newest.root.seen.0);
        if next.0 > seen + u64::from(terms.silence) && next >= *from {
            let freeze = self.client.ledger().submit(&self.key, Action::Freeze { hub: self.hub });
            // A new hub's silence counts from its registration, which only the ledger knows.
            if let Err(Failure::NotSilent { from: later }) = freeze.await?.outcome {
                *from = later;
            }
        }
        Ok(())
    }

    /// Once this succeeds, the hub is frozen.
    async fn challenge(&self, evidence: Evidence) -> Result<(), Error> {
        let action = Action::Challenge { hub: self.hub, evidence: Box::new(evidence) };
        match self.client.ledger().execute(&self.key, action).await {
            Ok(_) | Err(ledger::Error::Failed(Failure::Frozen)) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }
}

/// Audits end in any order, but a root is sound only once it is compared with the one before.
#[derive(Default)]
struct Trail {
    pending: BTreeSet<Epoch>,
    /// The audited roots that some other root has yet to be compared with.
    held: BTreeMap<Epoch, Public>,
    untold: BTreeMap<Epoch, Sighting>,
}

impl Trail {
    /// Returns the root's own `fault`, or else a leaf that fell between it and a neighbour.
    fn add(&mut self, public: Public, fault: Option<Evidence>) -> Option<Evidence> {
        let epoch = public.epoch;
        let before = self.held.range(..epoch).next_back();
        let ours = fault.or_else(|| before?.1.fell(&public));
        if ours.is_none() {
            self.untold.insert(epoch, public.sighting());
        }
        // A later root that no longer counts as sound has been challenged already.
        let theirs = self.held.range(epoch..).next().and_then(|(later, leaves)| {
            public.fell(leaves).filter(|_| self.untold.remove(later).is_some())
        });
        self.held.insert(epoch, public);
        ours.or(theirs)
    }

    /// Ends a root's audit, and returns what can now be told.
    fn finish(&mut self, epoch: Epoch) -> BTreeMap<Epoch, Sighting> {
        self.pending.remove(&epoch);
        let epochs = Vec::from_iter([Epoch(0)].into_iter().chain(self.held.keys().copied()));
        for &[before, middle, after] in epochs.array_windows() {
            if self.pending.range(before..after).next().is_none() {
                self.held.remove(&middle);
            }
        }
        let later = self.pending.first().map(|first| self.untold.split_off(first));
        std::mem::replace(&mut self.untold, later.unwrap_or_default())
    }
}
