//! Freezing a hub, and paying out its pool afterwards (S6, R12).
//!
//! A hub is frozen at its newest root. Providers claim against that root as before. For a fixed
//! window they may also present newer receipts, each of which is paid out of what its own payer
//! has left. After the window, each payer is refunded the rest. A receipt whose proofs cannot
//! be had is [reserved](super::reservations) instead.

use alloc::vec::Vec;

use meterline_protocol::{
    AccountId, AccountLeaf, Amount, Height, HubId, ProviderId, PublicKey, Root,
    feed::Event,
    ledger::{AccountInfo, BadRow, Cause, Effect, Failure, Freeze, Outcome},
};

use super::{Book, OrdMap, reservations::Reservations};
use crate::check::{Fraud, Presented, Proven};

#[cfg_attr(not(target_arch = "bpf"), derive(Clone, Debug, Default, PartialEq, Eq))]
pub(super) struct Exits {
    /// Each pair's highest presented total, where that is above its leaf in the frozen root.
    pub presented: OrdMap<(AccountId, ProviderId), Amount>,
    /// What presented receipts have cost each account.
    pub charged: OrdMap<AccountId, Amount>,
    /// What presented receipts have paid each provider.
    pub recovered: OrdMap<(HubId, ProviderId), Amount>,
    pub reservations: Reservations,
}

/// What one presented receipt came to.
#[derive(Default)]
pub(super) struct Charge {
    paid: Amount,
    /// What was due beyond the account's remainder. Only a hub that lied receipts that much.
    short: Amount,
}

impl Book {
    /// Freezes a hub at its owner's request, or at anyone's once it has been silent.
    ///
    /// Silence counts from the block that the newest root saw, and not from the block that holds
    /// it. Otherwise a hub could post roots for ever and never see a withdrawal request.
    pub(super) fn request_freeze(&mut self, sender: PublicKey, id: HubId) -> Outcome {
        if self.live_hub(id)?.owner == sender {
            return Ok(self.freeze_hub(id, Cause::Owner));
        }
        let hub = &self.hubs[&id];
        let from = self.head.terms.silent_from(hub.admitted, self.root(id, hub.newest));
        if self.head.now < from {
            return Err(Failure::NotSilent { from });
        }
        Ok(self.freeze_hub(id, Cause::Silence))
    }

    pub(super) fn prove_fraud(&mut self, fraud: &Fraud) -> Outcome {
        if self.live_hub(fraud.hub)?.key != fraud.hub_key {
            return Err(Failure::Row { row: BadRow::BadReceipt });
        }
        let root = self.kept_root(fraud.hub, fraud.root_epoch);
        let rooted = root.and_then(|root| fraud.rooted.under(&root.providers));
        let rooted = rooted.map_err(|row| Failure::Row { row })?;
        if fraud.root_epoch < fraud.receipt_epoch || rooted >= fraud.receipted {
            return Err(Failure::NoFraud);
        }
        Ok(self.freeze_hub(fraud.hub, Cause::Fraud))
    }

    /// A freeze also cancels a pending replacement, since the validators in force hold the root.
    fn freeze_hub(&mut self, id: HubId, cause: Cause) -> Effect {
        let hub = &mut self.hubs[&id];
        hub.frozen = Some((self.head.now, cause));
        hub.committee.pending = None;
        self.tell(id, Event::Frozen);
        Effect::Frozen { hub: id, cause }
    }

    pub fn freeze(&self, id: HubId) -> Option<Freeze> {
        let hub = self.hubs.get(&id)?;
        let (height, cause) = hub.frozen?;
        let root = self.kept_root(id, hub.newest).ok().copied();
        let closes = Height(height.0 + u64::from(self.head.terms.presentation));
        Some(Freeze { height, cause, root, closes })
    }

    /// What the provider was paid for the receipts that it presented at the hub.
    pub fn recovered(&self, hub: HubId, provider: ProviderId) -> Amount {
        self.exits.recovered.get(&(hub, provider)).copied().unwrap_or_default()
    }

    /// The highest total that was presented for the pair, if that was above its leaf.
    pub fn presented(&self, account: AccountId, provider: ProviderId) -> Option<Amount> {
        self.exits.presented.get(&(account, provider)).copied()
    }

    pub(super) fn frozen(&self, hub: HubId) -> Result<Freeze, Failure> {
        self.hubs.get(&hub).ok_or(Failure::UnknownHub)?;
        self.freeze(hub).ok_or(Failure::NotFrozen)
    }

    /// Does `take` with each row of a `Present` or a `Reserve`.
    pub(super) fn present(
        &mut self,
        hub: HubId,
        hub_key: PublicKey,
        provider: ProviderId,
        rows: &[Result<Presented, BadRow>],
        take: fn(&mut Self, HubId, &Freeze, ProviderId, &Presented) -> Result<Charge, BadRow>,
    ) -> Outcome {
        let freeze = self.frozen(hub)?;
        if self.head.now > freeze.closes {
            return Err(Failure::WindowClosed { closes: freeze.closes });
        }
        self.known_provider(provider)?;
        if hub_key != self.hubs[&hub].key {
            return Err(Failure::Row { row: BadRow::BadReceipt });
        }
        let mut paid = Amount::ZERO;
        let mut short = Amount::ZERO;
        let mut bad_rows = Vec::new();
        for (place, row) in (0..=u8::MAX).zip(rows) {
            let charge = match row {
                Ok(row) => take(self, hub, &freeze, provider, row),
                Err(bad) => Err(*bad),
            };
            match charge {
                Ok(charge) => {
                    paid += charge.paid;
                    // A hub and a payer can sign any total between them.
                    short = short.saturating_add(charge.short);
                }
                Err(bad) => bad_rows.push((place, bad)),
            }
        }
        self.pay_for_receipts(hub, provider, Charge { paid, short }, bad_rows)
    }

    pub(super) fn pay_for_receipts(
        &mut self,
        hub: HubId,
        provider: ProviderId,
        Charge { paid, short }: Charge,
        bad_rows: Vec<(u8, BadRow)>,
    ) -> Outcome {
        let payee = self.known_provider(provider)?.payee;
        if paid > Amount::ZERO {
            *self.exits.recovered.entry((hub, provider)).or_default() += paid;
            self.pay_provider(provider, payee, paid);
        }
        Ok(Effect::Presented { provider, paid, short, bad_rows })
    }

    /// Takes what is due on one receipt from its account's remainder.
    pub(super) fn charge(
        &mut self,
        hub: HubId,
        freeze: &Freeze,
        provider: ProviderId,
        row: &Presented,
    ) -> Result<Charge, BadRow> {
        let id = AccountId { hub, index: row.account };
        let account = self.accounts.get(&id).filter(|account| account.signer == row.signer);
        let account = account.ok_or(BadRow::BadVoucher)?;
        let rooted = match root_holding(freeze, account) {
            Some(root) => row.rooted.under(&root.providers)?,
            None => Amount::ZERO,
        };
        let remainder = self.remainder(freeze, account, &row.leaf)?;
        let before = self.exits.presented.get(&(id, provider)).copied().unwrap_or(rooted);
        let due = row.total.saturating_sub(before);
        let paid = self.draw(hub, due.min(remainder));
        if due > Amount::ZERO {
            self.exits.presented.insert((id, provider), row.total);
            *self.exits.charged.entry(id).or_default() += paid;
            self.note_presented(id, provider, rooted, paid);
        }
        self.exits.reservations.release(id, provider, row.total.max(before));
        Ok(Charge { paid, short: due - paid })
    }

    pub(super) fn refund(&mut self, id: AccountId, leaf: &Proven<AccountLeaf>) -> Outcome {
        let account = self.accounts.get(&id).ok_or(Failure::UnknownAccount)?;
        let freeze = self.frozen(id.hub)?;
        if self.head.now <= freeze.closes {
            return Err(Failure::WindowOpen { closes: freeze.closes });
        }
        if let Some(provider) = self.first_reserving(id) {
            return Err(Failure::Reserved { provider });
        }
        let remainder =
            self.remainder(&freeze, account, leaf).map_err(|row| Failure::Row { row })?;
        let paid = self.pay_owner(id, remainder);
        Ok(Effect::Refunded { account: id, paid })
    }

    /// An account's deposits, less what the frozen root shows it spent, what its owner was paid
    /// back, and what presented receipts have cost it.
    fn remainder(
        &self,
        freeze: &Freeze,
        account: &AccountInfo,
        leaf: &Proven<AccountLeaf>,
    ) -> Result<Amount, BadRow> {
        let spent = match root_holding(freeze, account) {
            Some(root) => leaf.under(&root.accounts)?.spent,
            None => Amount::ZERO,
        };
        let charged = self.exits.charged.get(&account.id).copied().unwrap_or_default();
        let gone = [spent, account.withdrawn, charged];
        Ok(gone.into_iter().fold(account.deposited, Amount::saturating_sub))
    }
}

/// The frozen root, if it had seen the account open. A newer account needs no proofs.
pub(super) fn root_holding<'a>(freeze: &'a Freeze, account: &AccountInfo) -> Option<&'a Root> {
    freeze.root.as_ref().filter(|root| account.opened <= root.seen)
}
