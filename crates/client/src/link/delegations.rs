//! Which providers' delegations a connection has been sent.

use foldhash::HashSet;
use meterline_host::frame;
use meterline_protocol::{
    ProviderId,
    hub::{MAX_DELEGATIONS, Party, Request},
};

use crate::Identity;

pub struct Delegations {
    /// The identity's. Most links need no more of it than this.
    party: Party,
    identity: Box<Identity>,
    sent: HashSet<ProviderId>,
}

impl Delegations {
    pub fn new(identity: Identity) -> Self {
        Self { party: identity.party, identity: Box::new(identity), sent: HashSet::default() }
    }

    pub fn start_connection(&mut self) {
        self.sent.clear();
    }

    /// Appends the frames that must go ahead of these providers' vouchers.
    pub fn send(&mut self, providers: impl Iterator<Item = ProviderId>, out: &mut Vec<u8>) {
        let Party::Provider(own) = self.party else { return };
        let mut delegations = Vec::new();
        for provider in providers.filter(|provider| *provider != own) {
            if !self.sent.contains(&provider)
                && let Some(delegation) = self.identity.delegation(provider)
            {
                self.sent.insert(provider);
                delegations.push(delegation);
            }
        }
        for delegations in delegations.chunks(MAX_DELEGATIONS) {
            frame::put(out, &Request::Delegate(delegations.to_vec()));
        }
    }
}
