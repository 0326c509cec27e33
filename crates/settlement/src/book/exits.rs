//! Winding up a frozen hub (R12, R16).
//!
//! Providers claim against its last final root as before, and for a while may present newer
//! receipts, each paid out of what its own payer has left. Payers then take the rest. Only a hub
//! that lied can have receipted more than that, and its bond is shared among those it shorted.

use borsh::{BorshDeserialize, BorshSerialize};
use imbl::OrdMap;
use meterline_protocol::{
    AccountId, AccountLeaf, Amount, Height, HubId, ProviderId, PublicKey,
    feed::Event,
    ledger::{BadRow, Cause, Effect, Failure, Freeze, Outcome, Recovered},
};

use super::Book;
use crate::{
    check::{Presented, Shown, Side},
    table::Table,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Frozen {
    pub height: Height,
    cause: Cause,
    /// The bond at the freeze, and the sum of all providers' shortfalls.
    bond: Amount,
    short: u128,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Exits {
    /// Each pair's highest presented total, where that is above its frozen leaf.
    presented: OrdMap<(AccountId, ProviderId), Amount>,
    /// What those have cost each account.
    charged: OrdMap<AccountId, Amount>,
    recovered: OrdMap<(HubId, ProviderId), Recovered>,
}

impl Exits {
    pub fn tables(&mut self) -> [&mut dyn Table; 3] {
        [&mut self.presented, &mut self.charged, &mut self.recovered]
    }
}

impl Book {
    pub(super) fn freeze_hub(&mut self, id: HubId, cause: Cause) -> Effect {
        let hub = &mut self.hubs[&id];
        hub.frozen = Some(Frozen { height: self.head.now, cause, bond: hub.bond, short: 0 });
        self.tell(id, Event::Frozen);
        Effect::Frozen { hub: id, cause }
    }

    pub fn freeze(&self, id: HubId) -> Option<Freeze> {
        let hub = self.hubs.get(&id)?;
        let Frozen { height, cause, .. } = hub.frozen?;
        let root = self.root(id, hub.newest_final).map(|posted| posted.root);
        let closes = hub.grace.extend(Height(height.0 + u64::from(self.head.terms.presentation)));
        Some(Freeze { height, cause, root, closes })
    }

    pub fn recovered(&self, hub: HubId, provider: ProviderId) -> Recovered {
        self.exits.recovered.get(&(hub, provider)).copied().unwrap_or_default()
    }

    fn frozen(&self, hub: HubId) -> Result<Freeze, Failure> {
        self.hubs.get(&hub).ok_or(Failure::UnknownHub)?;
        self.freeze(hub).ok_or(Failure::NotFrozen)
    }

    fn wound_up(&self, hub: HubId) -> Result<Freeze, Failure> {
        let freeze @ Freeze { closes, .. } = self.frozen(hub)?;
        if self.head.now <= closes { Err(Failure::WindowOpen { closes }) } else { Ok(freeze) }
    }

    pub(super) fn present(
        &mut self,
        (hub, hub_key): (HubId, PublicKey),
        provider: ProviderId,
        rows: &[Result<Presented, BadRow>],
    ) -> Outcome {
        let freeze @ Freeze { closes, .. } = self.frozen(hub)?;
        if closes < self.head.now {
            return Err(Failure::WindowClosed { closes });
        }
        let payee = self.provider_by_id(provider)?.key;
        if hub_key != self.hubs[&hub].key {
            return Err(Failure::Row { row: BadRow::BadReceipt });
        }
        let (mut paid, mut short, mut bad_rows) = (Amount::ZERO, Amount::ZERO, Vec::new());
        let mut recovered = self.recovered(hub, provider);
        for (place, row) in (0..=u8::MAX).zip(rows) {
            let row = row.as_ref().map_err(|bad| *bad);
            match row.and_then(|row| self.charge(hub, &freeze, provider, row)) {
                Ok((charged, unpaid)) => {
                    paid += charged;
                    // A hub and a payer can sign any total between them.
                    short += unpaid.min(Amount::MAX - recovered.short - short);
                }
                Err(bad) => bad_rows.push((place, bad)),
            }
        }
        if (paid, short) != (Amount::ZERO, Amount::ZERO) {
            recovered.paid += paid;
            recovered.short += short;
            self.exits.recovered.insert((hub, provider), recovered);
            self.hubs[&hub].frozen.as_mut().expect("it is frozen").short += u128::from(short.0);
            self.credit(payee, paid);
        }
        Ok(Effect::Presented { provider, paid, short, bad_rows })
    }

    /// Takes what is due on one receipt from its account. Returns that, and what was not there.
    fn charge(
        &mut self,
        hub: HubId,
        freeze: &Freeze,
        provider: ProviderId,
        row: &Presented,
    ) -> Result<(Amount, Amount), BadRow> {
        if !self.is_signer(hub, row.account, &row.signer) {
            return Err(BadRow::BadVoucher);
        }
        let account = AccountId { hub, index: row.account };
        let sealed = self.read_frozen(freeze, account, Side::Providers, &row.sealed)?;
        let left = self.remainder(freeze, account, &row.leaf)?;
        let before = self.exits.presented.get(&(account, provider)).copied().unwrap_or(sealed);
        let due = row.total.saturating_sub(before);
        let charged = self.draw(hub, due.min(left));
        if due > Amount::ZERO {
            self.exits.presented.insert((account, provider), row.total);
            *self.exits.charged.entry(account).or_default() += charged;
        }
        Ok((charged, due - charged))
    }

    /// All its deposits on the ledger, less the frozen leaf's `spent`, payouts and charges (R12).
    fn remainder(
        &self,
        freeze: &Freeze,
        id: AccountId,
        leaf: &Shown<AccountLeaf>,
    ) -> Result<Amount, BadRow> {
        let spent = self.read_frozen(freeze, id, Side::Accounts, leaf)?.spent;
        let (account, charged) = (&self.accounts[&id], self.exits.charged.get(&id).copied());
        let gone = [spent, account.withdrawn, charged.unwrap_or_default()];
        Ok(gone.into_iter().fold(account.told.deposited, Amount::saturating_sub))
    }

    /// An account that had no money when the frozen root was sealed needs no proof from it.
    fn read_frozen<T: Copy + Default>(
        &self,
        freeze: &Freeze,
        account: AccountId,
        side: Side,
        shown: &Shown<T>,
    ) -> Result<T, BadRow> {
        match freeze.root.filter(|root| self.told_by(account, root.seen).deposited > Amount::ZERO) {
            Some(root) => shown.under(side.of(&root)).ok_or(BadRow::BadProof),
            None => Ok(T::default()),
        }
    }

    pub(super) fn refund(&mut self, id: AccountId, leaf: &Shown<AccountLeaf>) -> Outcome {
        let owner = self.accounts.get(&id).ok_or(Failure::UnknownAccount)?.owner;
        let left = self.remainder(&self.wound_up(id.hub)?, id, leaf);
        let paid = self.draw(id.hub, left.map_err(|row| Failure::Row { row })?);
        self.accounts[&id].withdrawn += paid;
        self.credit(owner, paid);
        Ok(Effect::Refunded { account: id, paid })
    }

    pub(super) fn compensate(&mut self, hub: HubId, provider: ProviderId) -> Outcome {
        self.wound_up(hub)?;
        let payee = self.provider_by_id(provider)?.key;
        let Frozen { bond, short: all, .. } = self.hubs[&hub].frozen.expect("it is frozen");
        let Recovered { short, compensated, .. } = self.recovered(hub, provider);
        let share = (u128::from(short.0) * u128::from(bond.0)).checked_div(all).unwrap_or(0);
        let paid = short.min(u64::try_from(share).map_or(Amount::MAX, Amount)) - compensated;
        if paid > Amount::ZERO {
            self.exits.recovered[&(hub, provider)].compensated += paid;
            self.hubs[&hub].bond -= paid;
            self.credit(payee, paid);
        }
        Ok(Effect::Compensated { provider, paid })
    }

    /// A hub that only fell silent, and shorted nobody, gets its bond back. Any other forfeits it.
    pub(super) fn return_bond(&mut self, id: HubId) {
        let closing = self.freeze(id).is_some_and(|freeze| freeze.closes == self.head.now);
        if closing
            && let Some(Frozen { cause: Cause::Silence, short: 0, .. }) = self.hubs[&id].frozen
        {
            let bond = std::mem::take(&mut self.hubs[&id].bond);
            self.credit(self.hubs[&id].key, bond);
        }
    }
}
