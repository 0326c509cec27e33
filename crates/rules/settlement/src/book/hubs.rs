//! Hubs and their validators: admission, addresses, limits, replacing a validator, and closing (S1, S6).

use alloc::{string::String, vec::Vec};
use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{
    Amount, Epoch, Height, HubId, PublicKey,
    feed::Event,
    ledger::{
        Admission, Cause, Closed, Effect, Failure, MAX_HUBS, Outcome, PairLimit, Replacement,
        ValidatorInfo,
    },
    relay::RelayInfo,
};

use super::Book;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Hub {
    pub key: PublicKey,
    pub owner: PublicKey,
    pub addresses: Vec<String>,
    pub relays: Vec<RelayInfo>,
    pub committee: Committee,
    pub max_pairs: u32,
    pub admitted: Height,
    /// All that was ever deposited here.
    pub deposited: Amount,
    pub pool: Amount,
    pub accounts: u32,
    pub newest: Epoch,
    pub closed: Option<Closed>,
    pub frozen: Option<(Height, Cause)>,
}

/// A hub's validators, and the replacement of one that may be pending.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Committee {
    pub validators: Vec<PublicKey>,
    pub quorum: u8,
    pub pending: Option<Notice>,
    pub replacements: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Notice {
    pub old: PublicKey,
    pub new: PublicKey,
    pub due: Height,
}

impl Committee {
    /// The committee that is in force once a root that `signers` signed lands in block `now`.
    ///
    /// A replacement takes effect only together with a root that a quorum of the new set signed.
    /// If it took effect by time alone, the outgoing validator might be the last honest holder of
    /// the newest root.
    pub fn after_root(&self, signers: &[PublicKey], now: Height) -> Result<Self, Failure> {
        if let Some(Notice { old, new, due }) = self.pending
            && due <= now
        {
            let replaced = |key: &PublicKey| if *key == old { new } else { *key };
            let validators = self.validators.iter().map(replaced).collect();
            let next = Self { validators, pending: None, ..*self };
            if next.check_quorum(signers).is_ok() {
                return Ok(next);
            }
        }
        self.check_quorum(signers)?;
        Ok(self.clone())
    }

    /// Checks that a quorum of the validators is among `signers`. Other signers are ignored, so a
    /// certificate may hold the signatures of both the outgoing and the incoming validator.
    fn check_quorum(&self, signers: &[PublicKey]) -> Result<(), Failure> {
        let signed = self.validators.iter().filter(|key| signers.contains(key)).count() as u8;
        if signed < self.quorum {
            return Err(Failure::NoQuorum { signed, quorum: self.quorum });
        }
        Ok(())
    }
}

impl Hub {
    pub fn take_deposit(&mut self, amount: Amount) {
        self.deposited += amount;
        self.pool += amount;
    }
}

impl Book {
    /// Registers a validator, or changes its addresses. Only the first time costs a fee.
    pub(super) fn register_validator(
        &mut self,
        key: PublicKey,
        address: &str,
        proof_address: &str,
    ) -> Outcome {
        if !self.validators.contains_key(&key) {
            self.charge_registration(key)?;
        }
        let info =
            ValidatorInfo { key, address: address.into(), proof_address: proof_address.into() };
        self.validators.insert(key, info);
        Ok(Effect::ValidatorRegistered)
    }

    pub(super) fn admit_hub(&mut self, sender: PublicKey, admission: &Admission) -> Outcome {
        if self.head.admin != Some(sender) {
            return Err(Failure::NotAdmin);
        }
        if let Some(hub) = self.hub_with_key(admission.key) {
            return Err(Failure::AlreadyHub { hub });
        }
        let (admitted, live) = self.hub_counts();
        if live >= MAX_HUBS {
            return Err(Failure::TooManyHubs);
        }
        // Ids are never reused, so that no voucher or receipt is ever good at a second hub.
        let id = HubId(admitted.try_into().map_err(|_| Failure::TooManyHubs)?);
        for key in &admission.validators {
            self.check_registered(key)?;
        }
        let committee = Committee {
            validators: admission.validators.clone(),
            pending: None,
            quorum: admission.quorum,
            replacements: 0,
        };
        let hub = Hub {
            key: admission.key,
            owner: admission.owner,
            addresses: admission.addresses.clone(),
            relays: admission.relays.clone(),
            committee,
            max_pairs: admission.max_pairs,
            admitted: self.head.now,
            deposited: Amount::ZERO,
            pool: Amount::ZERO,
            accounts: 0,
            newest: Epoch(0),
            closed: None,
            frozen: None,
        };
        self.hubs.insert(id, hub);
        Ok(Effect::HubAdmitted { hub: id })
    }

    pub(super) fn set_addresses(
        &mut self,
        sender: PublicKey,
        hub: HubId,
        addresses: &[String],
    ) -> Outcome {
        self.owned_hub(sender, hub)?;
        self.hubs[&hub].addresses = addresses.to_vec();
        Ok(Effect::HubAddressesSet { hub })
    }

    /// A relay faces the public, so it may not hold a key that signs receipts or roots.
    pub(super) fn set_relays(
        &mut self,
        sender: PublicKey,
        id: HubId,
        relays: &[RelayInfo],
    ) -> Outcome {
        self.owned_hub(sender, id)?;
        let hub = &mut self.hubs[&id];
        let is_taken =
            |key| key == hub.key || key == hub.owner || self.validators.contains_key(&key);
        if relays.iter().any(|relay| is_taken(relay.key)) {
            return Err(Failure::RepeatedKey);
        }
        hub.relays = relays.to_vec();
        Ok(Effect::HubRelaysSet { hub: id })
    }

    /// Announces a replacement. The notice lets a payer who distrusts the new validator withdraw
    /// first, or freeze a hub that will not let it.
    pub(super) fn replace_validator(
        &mut self,
        sender: PublicKey,
        replacement: &Replacement,
        signers: &[PublicKey],
    ) -> Outcome {
        let &Replacement { hub: id, old, new, earlier, expires } = replacement;
        let hub = self.owned_hub(sender, id)?;
        if let Some(Notice { due, .. }) = hub.committee.pending {
            return Err(Failure::ReplacementPending { due });
        }
        if earlier != hub.committee.replacements {
            return Err(Failure::StaleReplacement { earlier: hub.committee.replacements });
        }
        if self.head.now > expires {
            return Err(Failure::ApprovalExpired);
        }
        if !hub.committee.validators.contains(&old) {
            return Err(Failure::NotValidator);
        }
        if new == hub.key || new == hub.owner || hub.committee.validators.contains(&new) {
            return Err(Failure::RepeatedKey);
        }
        self.check_registered(&new)?;
        hub.committee.check_quorum(signers)?;

        let due = Height(self.head.now.0 + self.head.terms.notice() + 1);
        let committee = &mut self.hubs[&id].committee;
        committee.pending = Some(Notice { old, new, due });
        committee.replacements += 1;
        Ok(Effect::ReplacementAnnounced { hub: id, due })
    }

    /// The limit never falls, so an approval that is used again changes nothing.
    pub(super) fn raise_max_pairs(
        &mut self,
        sender: PublicKey,
        PairLimit { hub: id, max_pairs, expires }: PairLimit,
        signers: &[PublicKey],
    ) -> Outcome {
        let hub = self.owned_hub(sender, id)?;
        if self.head.now > expires {
            return Err(Failure::ApprovalExpired);
        }
        hub.committee.check_quorum(signers)?;
        let max_pairs = max_pairs.max(hub.max_pairs);
        self.hubs[&id].max_pairs = max_pairs;
        Ok(Effect::MaxPairsRaised { hub: id, max_pairs })
    }

    pub(super) fn pause_accounts(
        &mut self,
        sender: PublicKey,
        hub: HubId,
        paused: bool,
    ) -> Outcome {
        self.owned_hub(sender, hub)?;
        match paused {
            true => self.paused.insert(hub, ()),
            false => self.paused.remove(&hub),
        };
        Ok(Effect::AccountsPaused { hub, paused })
    }

    /// Closes a hub for good. Closing it again only names another successor.
    pub(super) fn close_hub(
        &mut self,
        sender: PublicKey,
        hub: HubId,
        successor: Option<HubId>,
    ) -> Outcome {
        self.owned_hub(sender, hub)?;
        if let Some(successor) = successor
            && (successor == hub || self.hub_taking(successor, Amount::ZERO).is_err())
        {
            return Err(Failure::BadSuccessor);
        }
        self.hubs[&hub].closed = Some(Closed { successor });
        self.tell(hub, Event::Closed { successor });
        Ok(Effect::HubClosed { hub, successor })
    }

    fn check_registered(&self, key: &PublicKey) -> Result<(), Failure> {
        if self.validators.contains_key(key) {
            Ok(())
        } else {
            Err(Failure::UnknownValidator { key: *key })
        }
    }

    /// The hub, unless it is frozen.
    pub(super) fn live_hub(&self, id: HubId) -> Result<&Hub, Failure> {
        let hub = self.hubs.get(&id).ok_or(Failure::UnknownHub)?;
        if hub.frozen.is_some() { Err(Failure::Frozen) } else { Ok(hub) }
    }

    fn owned_hub(&self, sender: PublicKey, id: HubId) -> Result<&Hub, Failure> {
        let hub = self.live_hub(id)?;
        if hub.owner == sender { Ok(hub) } else { Err(Failure::NotOwner) }
    }

    /// The hub, if it can take a deposit of `amount`.
    pub(super) fn hub_taking(&self, id: HubId, amount: Amount) -> Result<&Hub, Failure> {
        let hub = self.live_hub(id)?;
        if let Some(Closed { successor }) = hub.closed {
            return Err(Failure::Closed { successor });
        }
        // The same money can be deposited again and again, so the supply does not bound this sum.
        hub.deposited.checked_add(amount).ok_or(Failure::Overflow)?;
        Ok(hub)
    }
}
