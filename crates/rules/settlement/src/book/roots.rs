//! A hub's chain of certified roots (S3, S10).
//!
//! The ledger checks a root's signatures, its place in the chain, and that the block it saw is
//! past. It leaves the root's contents to the validators who signed it.

use meterline_protocol::{
    Epoch, Hash, Height, HubId, PublicKey, Root,
    feed::Event,
    ledger::{BadRow, Effect, Failure, KEPT_ROOTS, Outcome, PostedRoot},
};

use super::Book;

impl Book {
    pub(super) fn post_root(
        &mut self,
        root: &Root,
        hub_key: PublicKey,
        signers: &[PublicKey],
    ) -> Outcome {
        let &Root { hub: id, epoch, .. } = root;
        let hub = self.live_hub(id)?;
        if hub.key != hub_key {
            return Err(Failure::NotHub);
        }
        // A new leader cannot know whether the old one posted this root.
        if self.kept_root(id, epoch) == Ok(root) {
            return Ok(Effect::RootPosted { hub: id, epoch });
        }
        let committee = hub.committee.after_root(signers, self.head.now)?;
        self.check_next_root(root)?;

        self.roots.insert((id, epoch), PostedRoot { root: *root, posted: self.head.now });
        if let Some(oldest) = epoch.0.checked_sub(KEPT_ROOTS) {
            self.roots.remove(&(id, Epoch(oldest)));
        }
        self.hubs[&id].newest = epoch;
        self.hubs[&id].committee = committee;
        self.tell(id, Event::RootPosted { epoch, id: root.id() });
        Ok(Effect::RootPosted { hub: id, epoch })
    }

    fn check_next_root(&self, root: &Root) -> Result<(), Failure> {
        let newest = self.hubs[&root.hub].newest;
        if root.epoch != newest.next() {
            return Err(Failure::WrongEpoch { expected: newest.next() });
        }
        let before = self.kept_root(root.hub, newest).ok();
        if root.previous != before.map_or(Hash::default(), Root::id) {
            return Err(Failure::WrongPrevious);
        }
        let least = before.map_or(Height(0), |before| before.seen);
        if !(least..self.head.now).contains(&root.seen) {
            return Err(Failure::WrongSeen { least });
        }
        Ok(())
    }

    pub(super) fn kept_root(&self, hub: HubId, epoch: Epoch) -> Result<&Root, BadRow> {
        self.roots.get(&(hub, epoch)).map(|posted| &posted.root).ok_or(BadRow::UnknownRoot)
    }
}
