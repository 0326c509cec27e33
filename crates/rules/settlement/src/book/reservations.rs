//! Receipts that were shown within the window, but without their proofs (R12).
//!
//! Only validators have the proofs, and they may all be away. So a provider may reserve a receipt
//! with its two signatures alone. That pays nothing yet, and holds up the account's refund. Anyone
//! may settle it once the proofs can be had, and validators give them to anyone, so the provider
//! cannot hold the refund up for longer than they are away. Nor can it use up the fees of the
//! account's owner, who gets the fee for settling back.

use alloc::vec::Vec;

use meterline_protocol::{
    AccountId, AccountLeaf, Amount, HubId, ProviderId, PublicKey,
    feed::Event,
    ledger::{AccountInfo, BadRow, Failure, Freeze, Outcome},
};

use super::{
    Book, OrdMap,
    exits::{Charge, root_holding},
};
use crate::check::{Presented, Proven};

#[cfg_attr(not(target_arch = "bpf"), derive(Clone, Debug, Default, PartialEq, Eq))]
pub(super) struct Reservations {
    /// Each pair's highest reserved total, until that is settled.
    pub totals: OrdMap<(ProviderId, AccountId), Amount>,
    /// The same pairs, by account.
    pub by_account: OrdMap<(AccountId, ProviderId), ()>,
    /// The pairs that were ever reserved, and whose owner has not had its free `Settle`. A pair
    /// stays here if somebody else settles it, so the owner loses nothing by coming second.
    pub free_to_settle: OrdMap<(AccountId, ProviderId), ()>,
}

impl Reservations {
    /// Ends the pair's reservation, unless it is for more than `settled`.
    pub fn release(&mut self, account: AccountId, provider: ProviderId, settled: Amount) {
        if self.totals.get(&(provider, account)).is_some_and(|total| *total <= settled) {
            self.totals.remove(&(provider, account));
            self.by_account.remove(&(account, provider));
        }
    }
}

impl Book {
    /// Only the provider may reserve, because a pair's proof shows sums of its other pairs.
    pub(super) fn reserve(
        &mut self,
        sender: PublicKey,
        hub: HubId,
        hub_key: PublicKey,
        provider: ProviderId,
        rows: &[Result<Presented, BadRow>],
    ) -> Outcome {
        if self.provider_ids.get(&sender) != Some(&provider) {
            return Err(Failure::UnknownProvider);
        }
        self.present(hub, hub_key, provider, rows, Self::reserve_row)
    }

    /// A receipt that needs no proofs is paid at once.
    fn reserve_row(
        &mut self,
        hub: HubId,
        freeze: &Freeze,
        provider: ProviderId,
        row: &Presented,
    ) -> Result<Charge, BadRow> {
        let id = AccountId { hub, index: row.account };
        let account = self.accounts.get(&id).filter(|account| account.signer == row.signer);
        if root_holding(freeze, account.ok_or(BadRow::BadVoucher)?).is_none() {
            return self.charge(hub, freeze, provider, row);
        }
        if Some(row.total) > self.presented(id, provider) {
            let Reservations { totals, by_account, free_to_settle } = &mut self.exits.reservations;
            free_to_settle.insert((id, provider), ());
            let total = totals.entry((provider, id)).or_default();
            *total = row.total.max(*total);
            if by_account.insert((id, provider), ()).is_none() {
                self.tell(hub, Event::Reserved { account: id.index, provider });
            }
        }
        Ok(Charge::default())
    }

    /// Pays a reserved receipt as if it were presented. With none reserved, it pays nothing.
    pub(super) fn settle(
        &mut self,
        sender: PublicKey,
        id: AccountId,
        provider: ProviderId,
        rooted: Proven<Amount>,
        leaf: Proven<AccountLeaf>,
    ) -> Outcome {
        let AccountInfo { owner, signer, .. } =
            *self.accounts.get(&id).ok_or(Failure::UnknownAccount)?;
        let freeze = self.frozen(id.hub)?;
        let mut charge = Charge::default();
        if let Some(&total) = self.exits.reservations.totals.get(&(provider, id)) {
            let row = Presented { account: id.index, signer, total, rooted, leaf };
            charge =
                self.charge(id.hub, &freeze, provider, &row).map_err(|row| Failure::Row { row })?;
        }
        // Nothing can be reserved after the window, so each pair is free at most once.
        let may_be_free = sender == owner && self.head.now > freeze.closes;
        if may_be_free && self.exits.reservations.free_to_settle.remove(&(id, provider)).is_some() {
            self.return_fee(sender);
        }
        self.pay_for_receipts(id.hub, provider, charge, Vec::new())
    }
}
