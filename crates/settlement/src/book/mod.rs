//! Who has what, and the rules by which that changes.
//!
//! Money is in a balance, a hub's pool or a hub's bond, and only ever moves between them or is
//! burned as a fee. Genesis bounds its sum, so no amount held can overflow. Every rule makes all
//! its checks before its first change.

mod challenges;
mod demands;
mod exits;
mod genesis;
mod grace;
mod lookup;
mod parties;
mod payouts;
mod roots;

use borsh::{BorshDeserialize, BorshSerialize};
use imbl::OrdMap;
use meterline_protocol::{
    AccountId, Amount, Epoch, Height, HubId, LedgerId, ProviderId, PublicKey,
    feed::Event,
    ledger::{Cause, Demand, Effect, Failure, Outcome, PostedRoot, Terms, Told},
};

use self::{
    demands::Demands,
    exits::{Exits, Frozen},
    grace::Grace,
};
use crate::{
    Operation,
    check::Op,
    feed::Feed,
    queue::{Lane, Queue},
    table::{Single, Table},
};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Book {
    head: Head,
    /// Without the empty ones.
    balances: OrdMap<PublicKey, Amount>,
    hubs: OrdMap<HubId, Hub>,
    providers: OrdMap<ProviderId, Provider>,
    provider_ids: OrdMap<PublicKey, ProviderId>,
    accounts: OrdMap<AccountId, Account>,
    /// Each owner's newest account.
    owners: OrdMap<PublicKey, AccountId>,
    /// All that was deposited at a hub, as of each block that added to it.
    deposited: OrdMap<(HubId, Height), Amount>,
    /// Kept for ever, since a claim has no deadline.
    roots: OrdMap<(HubId, Epoch), PostedRoot>,
    /// What claims have been paid. A provider's rows are neighbours, as one claim touches them all.
    paid: OrdMap<(ProviderId, HubId), Amount>,
    /// What had been told of an account before each block that changed that.
    told_before: OrdMap<(AccountId, Height), Told>,
    demands: Demands,
    exits: Exits,
    feed: Feed,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Head {
    ledger: LedgerId,
    terms: Terms,
    /// The block that is being made.
    now: Height,
    burned: Amount,
}

impl Single for Head {}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Hub {
    key: PublicKey,
    addresses: Vec<String>,
    registered: Height,
    bond: Amount,
    pool: Amount,
    accounts: u32,
    newest: Epoch,
    newest_final: Epoch,
    frozen: Option<Frozen>,
    grace: Grace,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Provider {
    key: PublicKey,
    registered: Height,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Account {
    owner: PublicKey,
    signer: PublicKey,
    told: Told,
    withdrawn: Amount,
}

impl Book {
    /// Executes one transaction of the block that is being made. A failure changes nothing.
    pub fn execute(&mut self, sender: PublicKey, operation: &Operation) -> Outcome {
        match operation.0 {
            Op::Doomed(failure) => Err(failure),
            Op::Transfer { to, amount } => self.transfer(sender, to, amount),
            Op::RegisterHub { ref addresses, bond } => self.register_hub(sender, addresses, bond),
            Op::RegisterProvider => self.register_provider(sender),
            Op::OpenAccount { hub, signer, deposit } => self.open(sender, hub, signer, deposit),
            Op::Deposit { account, amount } => self.deposit(sender, account, amount),
            Op::RequestWithdrawal { account, amount } => self.request(sender, account, amount),
            Op::PostRoot(ref root) => self.post_root(sender, root),
            Op::Claim { provider, ref rows } => self.claim(provider, rows),
            Op::Withdraw { account, epoch, ref leaf } => self.withdraw(account, epoch, leaf),
            Op::Freeze { hub } => self.freeze_silent(hub),
            Op::Challenge { hub, ref charge } => self.challenge(hub, charge),
            Op::Demand { demand, pages } => self.make_demand(sender, demand, pages),
            Op::Answer { demand, page, ref shows, ref answer } => {
                self.take_answer(sender, (demand, page), shows, answer)
            }
            Op::Present { hub, hub_key, provider, ref rows } => {
                self.present((hub, hub_key), provider, rows)
            }
            Op::Refund { account, ref leaf } => self.refund(account, leaf),
            Op::Compensate { hub, provider } => self.compensate(hub, provider),
        }
    }

    /// Finishes the block that is being made, and begins the next.
    pub fn end_block(&mut self) {
        for hub in (0..self.hubs.len() as u16).map(HubId) {
            if self.live_hub(hub).is_ok() && self.demands.overdue(hub, self.head.now) {
                self.freeze_hub(hub, Cause::Unanswered);
            }
            self.finalize_roots(hub);
            self.return_bond(hub);
        }
        self.head.now.0 += 1;
    }

    /// Transactions cost nothing, so a place in a lane for disputes takes one that would work now.
    pub(crate) fn lane(&self, sender: &PublicKey, operation: &Operation, queue: &Queue) -> Lane {
        let would_work = || match self.clone().execute(*sender, operation) {
            Ok(Effect::Presented { paid, short, .. }) => paid.max(short) > Amount::ZERO,
            outcome => outcome.is_ok(),
        };
        let is_hub = |hub| self.hubs.get(&hub).is_some_and(|hub| hub.key == *sender);
        match &operation.0 {
            Op::PostRoot(root) if is_hub(root.hub) => Lane::Hub(root.hub),
            Op::Answer { demand, .. } if is_hub(demand.hub) => Lane::Hub(demand.hub),
            Op::Challenge { hub, .. } if would_work() => Lane::Challenge(*hub),
            Op::Demand { demand, pages }
                if would_work() && self.works_after(queue, sender, demand, *pages) =>
            {
                Lane::Demands
            }
            Op::Freeze { .. } | Op::Present { .. } if would_work() => Lane::Disputes,
            Op::Claim { .. } | Op::Withdraw { .. } | Op::Refund { .. } | Op::Compensate { .. } => {
                Lane::Claims
            }
            _ => Lane::Ordinary,
        }
    }

    /// Whether a good demand is still good after those that wait. Nothing that runs before their
    /// lane moves money or freezes a hub, so every place in it is paid for.
    fn works_after(&self, queue: &Queue, sender: &PublicKey, demand: &Demand, pages: u32) -> bool {
        let mut all = u128::from(pages);
        for waiting in queue.waiting_in(Lane::Demands) {
            match &waiting.operation.0 {
                Op::Demand { demand: other, .. } if other == demand => return false,
                Op::Demand { pages, .. } if waiting.sender == *sender => all += u128::from(*pages),
                _ => {}
            }
        }
        all * u128::from(self.head.terms.page_fee.0) <= u128::from(self.balance(sender).0)
    }

    /// A lane for disputes was too full for `operation`.
    pub(crate) fn turned_away(&mut self, operation: &Operation) {
        if let Op::Demand { demand: Demand { hub, .. }, .. } | Op::Present { hub, .. } =
            &operation.0
        {
            self.hubs[hub].grace.grant(self.head.now);
        }
    }

    fn provider_by_id(&self, id: ProviderId) -> Result<Provider, Failure> {
        self.providers.get(&id).copied().ok_or(Failure::UnknownProvider)
    }

    fn live_hub(&self, hub: HubId) -> Result<&Hub, Failure> {
        let hub = self.hubs.get(&hub).ok_or(Failure::UnknownHub)?;
        if hub.frozen.is_some() { Err(Failure::Frozen) } else { Ok(hub) }
    }

    fn debit(&mut self, key: PublicKey, amount: Amount) -> Result<(), Failure> {
        let balance = self.balance(&key);
        match balance.checked_sub(amount).ok_or(Failure::InsufficientFunds { balance })? {
            Amount::ZERO => self.balances.remove(&key),
            left => self.balances.insert(key, left),
        };
        Ok(())
    }

    fn credit(&mut self, key: PublicKey, amount: Amount) {
        if amount > Amount::ZERO {
            *self.balances.entry(key).or_default() += amount;
        }
    }

    fn tell(&mut self, hub: HubId, event: Event) {
        self.feed.tell(Some(hub), self.head.now, event);
    }

    pub(crate) fn tables(&mut self) -> impl Iterator<Item = &mut dyn Table> {
        let tables: [&mut dyn Table; _] = [
            &mut self.head,
            &mut self.balances,
            &mut self.hubs,
            &mut self.providers,
            &mut self.provider_ids,
            &mut self.accounts,
            &mut self.owners,
            &mut self.deposited,
            &mut self.roots,
            &mut self.paid,
            self.feed.table(),
            &mut self.told_before,
        ];
        tables.into_iter().chain(self.demands.tables()).chain(self.exits.tables())
    }
}
