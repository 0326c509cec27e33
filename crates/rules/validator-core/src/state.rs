//! A validator's state for one hub: what the ledger says, what it holds, and what it has signed.

use std::sync::Arc;

use meterline_protocol::{
    Epoch, Hash, Height, HubId, LedgerId, ProviderId, PublicKey, Root,
    feed::{Cursor, Page},
    validator::{
        FalseRoot, Refusal, RootHeader, Status,
        proofs::{Denied, Finding, MAX_KEYS, Query},
    },
};
use meterline_sumtree::Tree;

use crate::{OfferCheck, Snapshot, TreeBuilder, VoucherChecker, builder::Bounds, feed::Feed};

pub struct HubState {
    ledger: LedgerId,
    hub: HubId,
    max_pairs: u32,
    feed: Feed,
    /// The newest root on the ledger whose leaves are here.
    held: Arc<Snapshot>,
    signed: Option<Signed>,
    /// The epoch for which a forgotten signature may exist.
    doubtful: Option<Epoch>,
}

/// The only root that the validator will sign for the epoch after the ledger's newest.
#[derive(Clone)]
pub struct Signed {
    pub epoch: Epoch,
    pub id: Hash,
    /// `None` if the store names the root but has lost its leaves.
    pub leaves: Option<Arc<Snapshot>>,
}

/// What to do about an offer that is not refused outright.
pub enum Decision {
    /// The root has been checked before. Sign it once these leaves are in the store.
    Checked(Arc<Snapshot>),
    /// Ask for its changed leaves.
    Unchecked,
}

impl HubState {
    pub fn new(ledger: LedgerId, hub: HubId, max_pairs: u32) -> Self {
        let feed = Feed::default();
        Self { ledger, hub, max_pairs, feed, held: Arc::default(), signed: None, doubtful: None }
    }

    /// Follows the ledger's record of the hub. Checks that are under way keep the old limit.
    pub fn set_max_pairs(&mut self, max_pairs: u32) {
        self.max_pairs = max_pairs;
    }

    /// Where the next page of the feed must start.
    pub fn cursor(&self) -> Cursor {
        self.feed.cursor
    }

    pub fn held(&self) -> &Arc<Snapshot> {
        &self.held
    }

    pub fn signed(&self) -> Option<&Signed> {
        self.signed.as_ref()
    }

    /// Whether it lacks the leaves of the ledger's newest root.
    pub fn needs_refill(&self) -> bool {
        self.held.epoch() < self.feed.newest
    }

    /// The id of the ledger's root of that epoch, if it has landed and is not very old.
    pub fn root_id(&self, epoch: Epoch) -> Option<Hash> {
        self.feed.root_id(epoch)
    }

    pub fn status(&self) -> Status {
        Status {
            hub: self.hub,
            read: Height(self.feed.cursor.height.0.saturating_sub(1)),
            newest: self.feed.newest,
            held: self.held.epoch(),
            signed: self.signed.as_ref().map(|signed| signed.id),
            faulty: !self.feed.frozen && self.doubtful > Some(self.feed.newest),
            frozen: self.feed.frozen,
        }
    }

    /// Applies the next page of the hub's feed.
    pub fn follow(&mut self, page: &Page) {
        self.feed.follow(page);
        let decided = self.signed.take_if(|it| it.epoch <= self.feed.newest || self.feed.frozen);
        if let Some(leaves) = decided.and_then(|signed| signed.leaves) {
            self.adopt(leaves);
        }
    }

    /// Frees the events that a root on the ledger has seen. Call it with the newest root before
    /// replaying a long feed, so that the replay takes no memory for them.
    pub fn forget_events_of(&mut self, landed: &Root) {
        self.feed.forget_through(landed.seen);
    }

    /// Holds these leaves from now on, if their root is on the ledger and newer than the one held.
    /// Returns whether it is on the ledger.
    pub fn adopt(&mut self, leaves: Arc<Snapshot>) -> bool {
        let has_landed = self.root_id(leaves.epoch()) == Some(leaves.id());
        if let Some(root) = leaves.root()
            && has_landed
            && root.epoch > self.held.epoch()
        {
            self.feed.forget_through(root.seen);
            self.held = leaves;
        }
        has_landed
    }

    /// Restores what the store held at a start. The feed must have been read up to date, and not
    /// have moved since `held` and `signed` were chosen by it.
    ///
    /// A store that has been rewound to just before a signature looks like one that never had it.
    /// So if an earlier run may have served this hub, the validator counts as faulty, unless the
    /// store has the leaves of the one root that it could have signed.
    pub fn restore(&mut self, held: Arc<Snapshot>, signed: Option<Signed>, may_have_served: bool) {
        let has_signed_leaves = signed.as_ref().is_some_and(|signed| signed.leaves.is_some());
        self.held = held;
        self.signed = signed.filter(|_| !self.feed.frozen);
        if self.needs_refill() || (may_have_served && !has_signed_leaves) {
            self.doubtful = Some(self.feed.newest.next());
        }
    }

    /// Decides whether `root` may be signed, as far as that can be told without its leaves.
    pub fn consider(&self, root: &Root) -> Result<Decision, Refusal> {
        self.consider_header(&root.into())?;
        let Some(signed) = &self.signed else { return Ok(Decision::Unchecked) };
        if signed.id != root.id() {
            return Err(Refusal::SignedAnother { signed: signed.id });
        }
        Ok(signed.leaves.clone().map_or(Decision::Unchecked, Decision::Checked))
    }

    /// Decides whether a root with this header would be the next one, and could be checked now.
    pub fn consider_header(&self, root: &RootHeader) -> Result<(), Refusal> {
        let newest = self.feed.newest;
        let ledger_behind = Refusal::LedgerBehind { read: self.status().read };
        if (root.ledger, root.hub) != (self.ledger, self.hub) {
            return Err(FalseRoot::WrongHub.into());
        }
        if self.feed.frozen {
            return Err(Refusal::Frozen);
        }
        if root.epoch <= newest {
            return Err(Refusal::Stale { newest });
        }
        if root.epoch > newest.next() || !self.feed.has_read(root.seen) {
            return Err(ledger_behind);
        }
        if root.previous != self.root_id(newest).unwrap_or_default() {
            return Err(FalseRoot::WrongPrevious.into());
        }
        if self.needs_refill() {
            return Err(Refusal::Refilling { held: self.held.epoch() });
        }
        let previous_seen = self.held.root().map(|previous| previous.seen);
        if let Some(previous) = previous_seen.filter(|previous| root.seen < *previous) {
            return Err(FalseRoot::SeenFell { previous }.into());
        }
        // The events are gone only if a later root has landed, which the feed has yet to show.
        if !self.feed.remembers_after(previous_seen) {
            return Err(ledger_behind);
        }
        Ok(())
    }

    /// Starts to check the leaves of `root` against the ledger's newest root.
    pub fn begin_check(&self, root: &Root) -> Result<OfferCheck, Refusal> {
        self.consider(root)?;
        let check = self.begin_early_check(&root.into())?;
        check.check_root(root)?;
        Ok(check)
    }

    /// As [`Self::begin_check`], for a root of which only the header is known yet.
    pub fn begin_early_check(&self, header: &RootHeader) -> Result<OfferCheck, Refusal> {
        self.consider_header(header)?;
        let facts = self.feed.facts(self.held.root().map(|previous| previous.seen), header.seen);
        let bounds =
            Bounds { accounts: facts.accounts, providers: facts.providers, ..self.bounds() };
        let base = self.held.clone();
        let checker =
            VoucherChecker { header: *header, base, signers: self.feed.signers.clone(), bounds };
        Ok(OfferCheck::new(checker, facts.deposited, facts.movements))
    }

    /// Makes a root that has passed its [`OfferCheck`] the only one that may be signed for its
    /// epoch. The caller may sign it once the leaves are durable in the store.
    ///
    /// A root that has landed during its check is adopted instead, and signing it adds nothing.
    pub fn commit(&mut self, leaves: Arc<Snapshot>) -> Result<(), Refusal> {
        let root = *leaves.root().ok_or(FalseRoot::WrongTrees)?;
        if self.adopt(leaves.clone()) {
            return Ok(());
        }
        self.consider(&root)?;
        self.signed = Some(Signed { epoch: root.epoch, id: root.id(), leaves: Some(leaves) });
        Ok(())
    }

    /// Starts to build a later root from `base`, with leaves from a refill or from the store.
    pub fn begin_refill(&self, base: &Snapshot) -> TreeBuilder {
        TreeBuilder::new(base, self.bounds())
    }

    /// Lets a long refill include the accounts and providers that have appeared since it began.
    pub fn extend_refill(&self, refill: &mut TreeBuilder) {
        refill.set_bounds(self.bounds());
    }

    fn bounds(&self) -> Bounds {
        Bounds {
            accounts: self.feed.signers.len() as u32,
            providers: self.feed.provider_keys.len() as u32,
            pairs: self.max_pairs.into(),
        }
    }

    pub fn is_key_of(&self, provider: ProviderId, key: PublicKey) -> bool {
        self.feed.provider_keys.get(provider.0 as usize) == Some(&key)
    }

    /// Answers a query of the proof listener, from a caller who has proved the key `caller` (S4).
    pub fn answer(
        &self,
        caller: Option<PublicKey>,
        at_least: Epoch,
        query: &Query,
    ) -> Result<Finding, Denied> {
        let held = &self.held;
        let root_for = |keys: usize| match held.root {
            _ if keys > MAX_KEYS => Err(Denied::TooManyKeys),
            Some(root) if root.epoch >= at_least => Ok(root),
            _ => Err(Denied::Behind { held: held.epoch() }),
        };
        Ok(match query {
            Query::Status => Finding::Status(self.status()),
            Query::Accounts(accounts) => Finding::Accounts {
                root: root_for(accounts.len())?,
                proofs: accounts.iter().map(|account| held.accounts.prove(account.0)).collect(),
            },
            Query::Providers(providers) => Finding::Providers {
                root: root_for(providers.len())?,
                proofs: providers.iter().map(|provider| held.providers.prove(provider.0)).collect(),
            },
            Query::Pairs { provider, accounts } => {
                let is_reserved = |account: &_| self.feed.reserved.contains(&(*provider, *account));
                let is_public = !accounts.is_empty() && accounts.iter().all(is_reserved);
                if !is_public && !caller.is_some_and(|key| self.is_key_of(*provider, key)) {
                    return Err(Denied::WrongKey);
                }
                let empty = Tree::new();
                let pairs = held.pairs_of(*provider).unwrap_or(&empty);
                Finding::Pairs {
                    root: root_for(accounts.len())?,
                    provider: held.providers.prove(provider.0),
                    proofs: accounts.iter().map(|account| pairs.prove(account.0)).collect(),
                }
            }
        })
    }
}
