//! Joining the ledger, and putting money in.

use meterline_protocol::{
    AccountId, AccountIndex, Amount, Epoch, HubId, ProviderId, PublicKey,
    feed::Event,
    ledger::{Effect, Failure, MAX_HUBS, Outcome},
};

use super::{Account, Book, Hub, Provider, Told};

fn positive(amount: Amount) -> Result<(), Failure> {
    if amount == Amount::ZERO { Err(Failure::ZeroAmount) } else { Ok(()) }
}

impl Book {
    pub(super) fn transfer(&mut self, from: PublicKey, to: PublicKey, amount: Amount) -> Outcome {
        positive(amount)?;
        self.debit(from, amount)?;
        self.credit(to, amount);
        Ok(Effect::Transferred { to, amount })
    }

    pub(super) fn register_hub(
        &mut self,
        key: PublicKey,
        addresses: &[String],
        bond: Amount,
    ) -> Outcome {
        if let Some((&hub, _)) = self.hubs.iter().find(|(_, hub)| hub.key == key) {
            return Err(Failure::AlreadyHub { hub });
        }
        if self.hubs.len() == MAX_HUBS {
            return Err(Failure::TooManyHubs);
        }
        if bond < self.head.terms.bond {
            return Err(Failure::SmallBond { least: self.head.terms.bond });
        }
        self.debit(key, bond)?;
        let id = HubId(self.hubs.len() as u16);
        let hub = Hub {
            key,
            addresses: addresses.to_vec(),
            registered: self.head.now,
            bond,
            pool: Amount::ZERO,
            accounts: 0,
            newest: Epoch(0),
            newest_final: Epoch(0),
            frozen: None,
            grace: Default::default(),
        };
        self.hubs.insert(id, hub);
        Ok(Effect::HubRegistered { hub: id })
    }

    pub(super) fn register_provider(&mut self, key: PublicKey) -> Outcome {
        if let Some(&provider) = self.provider_ids.get(&key) {
            return Err(Failure::AlreadyProvider { provider });
        }
        let provider = ProviderId(self.provider_count());
        self.providers.insert(provider, Provider { key, registered: self.head.now });
        self.provider_ids.insert(key, provider);
        self.feed.tell(None, self.head.now, Event::ProviderRegistered { provider, key });
        Ok(Effect::ProviderRegistered { provider })
    }

    pub(super) fn open(
        &mut self,
        owner: PublicKey,
        hub: HubId,
        signer: PublicKey,
        deposit: Amount,
    ) -> Outcome {
        let index = AccountIndex(self.live_hub(hub)?.accounts);
        // An account at a frozen hub is closed, so its owner may move to another.
        if let Some(&account) = self.owners.get(&owner).filter(|old| self.live_hub(old.hub).is_ok())
        {
            return Err(Failure::AlreadyOpen { account });
        }
        self.fill_pool(owner, hub, deposit)?;
        let account = AccountId { hub, index };
        self.hubs[&hub].accounts += 1;
        self.accounts.insert(
            account,
            Account { owner, signer, told: Told::default(), withdrawn: Amount::ZERO },
        );
        self.amend(account, |told| told.deposited = deposit);
        self.owners.insert(owner, account);
        self.tell(hub, Event::AccountOpened { account: index, owner, signer, deposit });
        Ok(Effect::AccountOpened { account, deposit })
    }

    pub(super) fn deposit(
        &mut self,
        from: PublicKey,
        account: AccountId,
        amount: Amount,
    ) -> Outcome {
        self.live_account(account)?;
        positive(amount)?;
        self.fill_pool(from, account.hub, amount)?;
        self.amend(account, |told| told.deposited += amount);
        self.tell(account.hub, Event::Deposited { account: account.index, amount });
        Ok(Effect::Deposited { account, amount })
    }

    /// Moves no money: the hub answers with a root that shows how much it released.
    pub(super) fn request(
        &mut self,
        from: PublicKey,
        account: AccountId,
        amount: Amount,
    ) -> Outcome {
        if self.live_account(account)?.owner != from {
            return Err(Failure::NotOwner);
        }
        positive(amount)?;
        self.amend(account, |told| told.request(amount));
        self.tell(account.hub, Event::WithdrawalRequested { account: account.index, amount });
        Ok(Effect::WithdrawalRequested { account, amount })
    }

    pub(super) fn live_account(&self, id: AccountId) -> Result<&Account, Failure> {
        let account = self.accounts.get(&id).ok_or(Failure::UnknownAccount)?;
        self.live_hub(id.hub).map(|_| account)
    }

    fn fill_pool(&mut self, from: PublicKey, hub: HubId, amount: Amount) -> Result<(), Failure> {
        // The same money can be deposited again and again, so the supply does not bound this.
        let ever = self.deposited_by(hub, self.head.now).checked_add(amount);
        let ever = ever.ok_or(Failure::Overflow)?;
        self.debit(from, amount)?;
        self.deposited.insert((hub, self.head.now), ever);
        self.hubs[&hub].pool += amount;
        Ok(())
    }
}
