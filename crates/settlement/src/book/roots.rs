//! A hub's chain of roots. Each must account for every unit deposited, exactly once.

use meterline_protocol::{
    Amount, Epoch, Hash, Height, HubId, PublicKey, Root,
    feed::Event,
    ledger::{BadRow, Effect, Failure, Outcome, PostedRoot},
};

use super::Book;

impl Book {
    pub(super) fn post_root(&mut self, sender: PublicKey, root: &Root) -> Outcome {
        let (hub, epoch) = (root.hub, root.epoch);
        if self.live_hub(hub)?.key != sender {
            return Err(Failure::NotHub);
        }
        // A new leader cannot know whether the old one posted it.
        if self.root(hub, epoch).is_none_or(|posted| posted.root != *root) {
            self.check_next_root(root)?;
            let posted = PostedRoot { root: *root, posted: self.head.now, finalized: None };
            self.roots.insert((hub, epoch), posted);
            self.hubs[&hub].newest = epoch;
            self.tell(hub, Event::RootPosted { epoch, id: root.id() });
        }
        Ok(Effect::RootPosted { hub, epoch })
    }

    fn check_next_root(&self, root: &Root) -> Result<(), Failure> {
        let newest = self.hubs[&root.hub].newest;
        let before = self.root(root.hub, newest).map(|posted| posted.root);
        let least = before.map_or(Height(0), |before| before.seen);
        let earned = Amount(before.map_or(0, |before| before.providers.sum));
        let deposited = self.deposited_by(root.hub, root.seen);
        let from = self.next_root_from(root.hub);
        let rules = [
            (root.ledger == self.head.ledger, Failure::ForeignRoot),
            (root.epoch == newest.next(), Failure::WrongEpoch { expected: newest.next() }),
            (
                root.previous == before.as_ref().map_or(Hash::default(), Root::id),
                Failure::WrongPrevious,
            ),
            ((least..self.head.now).contains(&root.seen), Failure::WrongSeen { least }),
            (root.sum() == Some(deposited), Failure::WrongSum { deposited }),
            (root.providers.sum >= earned.0, Failure::EarningsFell { earned }),
            (from <= self.head.now, Failure::TooSoon { from }),
        ];
        rules.into_iter().try_for_each(|(kept, failure)| if kept { Ok(()) } else { Err(failure) })
    }

    /// A root that is withheld costs its auditors a fee for every page, and the hub nothing. So roots
    /// keep their distance, and a wider one once something had to be demanded.
    fn next_root_from(&self, id: HubId) -> Height {
        let hub = &self.hubs[&id];
        let held = self.demands.hold_from(id, hub.newest_final, self.head.now);
        let terms = &self.head.terms;
        let gap = u64::from(if held { terms.held_root_gap() } else { terms.root_gap });
        self.root(id, hub.newest).map_or(Height(0), |last| Height(last.posted.0 + gap))
    }

    /// All that was deposited at the hub, up to and including block `height`.
    pub(super) fn deposited_by(&self, hub: HubId, height: Height) -> Amount {
        let last = self.deposited.get_prev(&(hub, height)).filter(|((of, _), _)| *of == hub);
        last.map_or(Amount::ZERO, |(_, amount)| *amount)
    }

    /// Each root has a window of its own, so a newer one restarts no timer.
    pub(super) fn finalize_roots(&mut self, hub: HubId) {
        while let Ok(epoch) = self.live_hub(hub).map(|hub| hub.newest_final.next())
            && let Some(pending) = self.root(hub, epoch)
            && self.hubs[&hub].grace.extend(self.window_end(pending.posted)) <= self.head.now
            && !self.demands.hold(hub, Epoch(epoch.0 - 1), self.head.now)
            && !self.demands.hold(hub, epoch, self.head.now)
        {
            self.roots[&(hub, epoch)].finalized = Some(self.head.now);
            self.hubs[&hub].newest_final = epoch;
            self.tell(hub, Event::RootFinal { epoch });
        }
    }

    /// The last block in which something that was shown in block `shown` can still be stopped.
    pub(super) fn window_end(&self, shown: Height) -> Height {
        Height(shown.0 + u64::from(self.head.terms.finality))
    }

    pub(super) fn final_root(&self, hub: HubId, epoch: Epoch) -> Result<&Root, BadRow> {
        let posted = self.roots.get(&(hub, epoch)).ok_or(BadRow::UnknownRoot)?;
        posted.finalized.map(|_| &posted.root).ok_or(BadRow::NotFinal)
    }
}
