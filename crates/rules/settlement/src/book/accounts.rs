//! Accounts: opening one, topping it up, buying pairs for it, and asking for its money back.

use core::ops::Range;

use meterline_protocol::{
    AccountId, AccountIndex, Amount, HubId, PublicKey,
    feed::Event,
    ledger::{AccountInfo, Effect, Failure, Outcome},
};

use super::{Book, positive};

impl Book {
    /// Opens an account. Besides the deposit, the owner pays the registration fee, and pays the
    /// hub's owner for the first allowance of pairs (S8).
    pub(super) fn open(
        &mut self,
        owner: PublicKey,
        hub: HubId,
        signer: PublicKey,
        deposit: Amount,
    ) -> Outcome {
        self.check_new_account(owner, hub, signer, deposit)?;
        let terms = self.head.terms;
        let price = terms.price_of_pairs(terms.opening_pairs);
        let cost = terms.registration_fee.checked_add(price);
        let needed = cost.and_then(|cost| cost.checked_add(deposit)).ok_or(Failure::Overflow)?;
        self.debit(owner, needed)?;
        self.head.burned += terms.registration_fee;
        self.credit(self.hubs[&hub].owner, price);
        let account = self.add_account(owner, hub, signer, deposit, terms.opening_pairs);
        Ok(Effect::AccountOpened { account, deposit })
    }

    pub(super) fn check_new_account(
        &self,
        owner: PublicKey,
        id: HubId,
        signer: PublicKey,
        deposit: Amount,
    ) -> Result<(), Failure> {
        let hub = self.hub_taking(id, deposit)?;
        if let Some(&account) = self.account_ids.get(&(owner, id, signer)) {
            return Err(Failure::AlreadyOpen { account });
        }
        // With this rule, a hub's limit on pairs bounds all that its validators must store.
        let is_full = hub.accounts >= hub.max_pairs;
        if is_full || self.paused.contains_key(&id) {
            return Err(Failure::HubFull);
        }
        Ok(())
    }

    /// Records an account whose deposit and allowance have been paid for.
    pub(super) fn add_account(
        &mut self,
        owner: PublicKey,
        hub: HubId,
        signer: PublicKey,
        deposit: Amount,
        pairs: u32,
    ) -> AccountId {
        let id = AccountId { hub, index: AccountIndex(self.hubs[&hub].accounts) };
        let account = AccountInfo {
            id,
            owner,
            signer,
            opened: self.head.now,
            deposited: deposit,
            withdrawn: Amount::ZERO,
            pairs,
            requests: 0,
            moved: Amount::ZERO,
        };
        self.accounts.insert(id, account);
        self.account_ids.insert((owner, hub, signer), id);
        self.hubs[&hub].accounts += 1;
        self.hubs[&hub].take_deposit(deposit);
        self.tell(hub, Event::AccountOpened { account: id.index, owner, signer, deposit, pairs });
        id
    }

    pub(super) fn deposit(&mut self, from: PublicKey, id: AccountId, amount: Amount) -> Outcome {
        self.live_account(id)?;
        self.hub_taking(id.hub, amount)?;
        positive(amount)?;
        self.debit(from, amount)?;
        self.hubs[&id.hub].take_deposit(amount);
        self.accounts[&id].deposited += amount;
        self.tell(id.hub, Event::Deposited { account: id.index, amount });
        Ok(Effect::Deposited { account: id, amount })
    }

    /// Tops up the owner's account at `hub` that has the signer of `from`, or opens one.
    pub(super) fn redeposit(
        &mut self,
        sender: PublicKey,
        from: AccountId,
        payout: Range<Amount>,
        hub: HubId,
        amount: Amount,
    ) -> Outcome {
        let &AccountInfo { owner, signer, withdrawn, moved, .. } =
            self.accounts.get(&from).ok_or(Failure::UnknownAccount)?;
        if owner != sender {
            return Err(Failure::NotOwner);
        }
        if moved > payout.start {
            return Err(Failure::AlreadyMoved);
        }
        let effect = match self.account_ids.get(&(owner, hub, signer)) {
            Some(&account) => self.deposit(owner, account, amount)?,
            None => self.open(owner, hub, signer, amount)?,
        };
        // A move that found nothing to deposit must not stop one that has.
        if amount > Amount::ZERO {
            self.accounts[&from].moved = payout.end.min(withdrawn).max(moved);
        }
        Ok(effect)
    }

    /// Raises an account's allowance. The price goes to the hub's owner, outside the pool.
    pub(super) fn buy_pairs(&mut self, from: PublicKey, id: AccountId, pairs: u32) -> Outcome {
        let allowance = self.owned_account(from, id)?.pairs;
        if pairs == 0 {
            return Err(Failure::ZeroAmount);
        }
        let allowance = allowance.checked_add(pairs).ok_or(Failure::Overflow)?;
        let price = self.head.terms.price_of_pairs(pairs);
        self.debit(from, price)?;
        self.credit(self.hubs[&id.hub].owner, price);
        self.accounts[&id].pairs = allowance;
        self.tell(id.hub, Event::PairsBought { account: id.index, pairs });
        Ok(Effect::PairsBought { account: id, pairs })
    }

    /// Asks the hub to release money. Nothing moves until a root shows how much it released.
    pub(super) fn request(&mut self, from: PublicKey, id: AccountId, amount: Amount) -> Outcome {
        self.owned_account(from, id)?;
        positive(amount)?;
        self.call_off_move(id, amount)?;
        Ok(self.add_request(id, amount))
    }

    /// A frozen hub is told nothing, since a refund pays all that it could release.
    pub(super) fn add_request(&mut self, id: AccountId, amount: Amount) -> Effect {
        if self.live_hub(id.hub).is_ok() {
            self.tell(id.hub, Event::WithdrawalRequested { account: id.index, amount });
        }
        self.accounts[&id].requests += 1;
        Effect::WithdrawalRequested { account: id, amount, request: self.accounts[&id].requests }
    }

    pub(super) fn live_account(&self, id: AccountId) -> Result<&AccountInfo, Failure> {
        let account = self.accounts.get(&id).ok_or(Failure::UnknownAccount)?;
        self.live_hub(id.hub)?;
        Ok(account)
    }

    fn owned_account(&self, sender: PublicKey, id: AccountId) -> Result<&AccountInfo, Failure> {
        let account = self.live_account(id)?;
        if account.owner == sender { Ok(account) } else { Err(Failure::NotOwner) }
    }
}
