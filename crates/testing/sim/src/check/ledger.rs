//! The ledger never changes its story, and pays each party exactly what it is owed, once.

use std::collections::{BTreeMap, BTreeSet};

use meterline_protocol::{
    AccountId, Amount, Epoch, Height, HubId, ProviderId, PublicKey,
    ledger::{Action, Effect, Executed},
};

use super::{
    Chains, Verdict, fees,
    funds::{EVER, Funds},
    require,
    roots::{Leaves, Sealed},
};
use crate::{
    record::{Closing, Record},
    scenario::{PURSE, Scenario},
};

/// The ledger's books, kept anew from the transactions that clients sent.
struct Books<'a> {
    closing: &'a Closing,
    funds: &'a Funds,
    sealed: &'a Sealed,
    paid: BTreeMap<(ProviderId, HubId), Amount>,
    withdrawn: BTreeMap<AccountId, Amount>,
    requests: BTreeMap<AccountId, u64>,
    /// The account of each payer of the scenario.
    accounts: Vec<Option<AccountId>>,
}

pub fn check(
    scenario: &Scenario,
    record: &Record,
    closing: &Closing,
    chains: &Chains<'_>,
    funds: &Funds,
    sealed: &Sealed,
) -> Verdict {
    for (then, now) in record.blocks.iter().zip(&closing.blocks) {
        require!(then == now, "lost block: {then:?} has become {now:?}");
    }
    let accounts = scenario.payers.iter().map(|payer| payer.account).collect();
    let (paid, withdrawn, requests) = Default::default();
    let mut books = Books { closing, funds, sealed, paid, withdrawn, requests, accounts };

    let (mut sent, mut seen) = (BTreeMap::<_, Vec<_>>::new(), BTreeSet::new());
    for told in &record.transactions {
        sent.entry(told.0.id()).or_default().push(told);
    }
    for block in &closing.blocks {
        for entry in &block.entries {
            require!(seen.insert(entry.id), "executed twice: {entry:?}");
            let executed = Executed { height: block.header.height, outcome: entry.outcome.clone() };
            let told = sent.remove(&entry.id).unwrap_or_default();
            for (_, answer) in &told {
                require!(*answer == executed, "lost block: {answer:?} has become {executed:?}");
            }
            if let Some((transaction, _)) = told.first() {
                let payer = scenario.payers.iter().position(|p| p.owner.public() == entry.sender);
                books.enter(&transaction.body.action, payer, &executed)?;
            }
        }
    }
    require!(sent.is_empty(), "lost block: no block holds {sent:?}");
    books.check_providers(scenario, chains)?;
    books.check_hub_owners(scenario)?;
    books.check_payers(scenario, chains)
}

impl Books<'_> {
    fn leaves(&self, hub: HubId, epoch: Epoch) -> Result<&Leaves, String> {
        self.sealed
            .get(&(hub, epoch))
            .ok_or(format!("lost block: root {epoch} of hub {hub} is gone"))
    }

    fn enter(&mut self, action: &Action, payer: Option<usize>, executed: &Executed) -> Verdict {
        let due = match (action, &executed.outcome, payer) {
            (
                &Action::OpenAccount { deposit, .. },
                &Ok(Effect::AccountOpened { account, .. }),
                Some(payer),
            ) => {
                self.accounts[payer] = Some(account);
                Effect::AccountOpened { account, deposit }
            }
            (&Action::Deposit { account, amount }, ..) => Effect::Deposited { account, amount },
            (&Action::BuyPairs { account, pairs }, ..) => Effect::PairsBought { account, pairs },
            (&Action::SetHubRelays { hub, .. }, ..) => Effect::HubRelaysSet { hub },
            (&Action::SetHubAddresses { hub, .. }, ..) => Effect::HubAddressesSet { hub },
            // The run waits for the replacement to take effect, and it moves no money.
            (Action::ReplaceValidator { .. }, Ok(announced), _) => announced.clone(),
            (&Action::RequestWithdrawal { account, amount }, ..) => {
                let request = self.requests.entry(account).or_default();
                *request += 1;
                Effect::WithdrawalRequested { account, amount, request: *request }
            }
            (&Action::Claim { provider, ref rows }, ..) => {
                let mut paid = Amount::ZERO;
                for row in rows {
                    let earned = self.leaves(row.hub, row.epoch)?.earned(provider);
                    paid += raise(self.paid.entry((provider, row.hub)).or_default(), earned);
                }
                Effect::Claimed { provider, paid, bad_rows: Vec::new() }
            }
            (&Action::Withdraw { account, epoch, .. }, ..) => {
                let released = self.leaves(account.hub, epoch)?.released(account.index);
                let paid = raise(self.withdrawn.entry(account).or_default(), released);
                Effect::Withdrawn { account, paid }
            }
            _ => return Err(format!("wrong payout: {action:?} led to {executed:?}")),
        };
        require!(executed.outcome.as_ref() == Ok(&due), "wrong payout: {executed:?}, not {due:?}");
        Ok(())
    }

    /// What is left of a key's first money after its fees.
    fn purse(&self, scenario: &Scenario, key: PublicKey) -> Amount {
        PURSE - fees::paid_by(&scenario.genesis.terms, &self.closing.blocks, key)
    }

    /// A hub's owner is paid for the pairs that were bought there, outside the pool.
    fn check_hub_owners(&self, scenario: &Scenario) -> Verdict {
        for (hub, key) in scenario.settings.hub_ids().zip(&scenario.hub_owners) {
            let earned = fees::earned_by_owner(&scenario.genesis.terms, &self.closing.blocks, hub);
            let due = self.purse(scenario, key.public()) + earned;
            let held = self.closing.balances[&key.public()];
            require!(held == due, "wrong payout: the owner of hub {hub} has {held}, not {due}");
        }
        Ok(())
    }

    /// Earnings go to the payee, and the hot key only pays fees (S9).
    fn check_providers(&self, scenario: &Scenario, chains: &Chains<'_>) -> Verdict {
        for (provider, key) in (0..).map(ProviderId).zip(&scenario.providers) {
            let pairs = chains.iter().filter(|(pair, _)| pair.1 == provider);
            let receipted: Amount = pairs.map(|(_, chain)| chain.highest()).sum();
            let held = self.closing.balances[&key.public()];
            let due = self.purse(scenario, key.public());
            require!(held == due, "wrong payout: provider {provider}'s key has {held}, not {due}");
            let paid = self.closing.balances[&scenario.payees[provider.0 as usize]];
            require!(
                paid == receipted,
                "wrong payout: provider {provider} has receipts for {receipted}, and got {paid}"
            );
        }
        Ok(())
    }

    /// Each payer has its purse less what is in its account, and the pools hold just the rest.
    fn check_payers(&self, scenario: &Scenario, chains: &Chains<'_>) -> Verdict {
        let mut pools = BTreeMap::<HubId, Amount>::new();
        for (payer, account) in scenario.payers.iter().zip(&self.accounts) {
            let account = account.ok_or("lost block: an account was never opened")?;
            let deposited = self.funds.deposited(account, EVER);
            let withdrawn = self.withdrawn.get(&account).copied().unwrap_or_default();
            let granted = self.funds.deposited(account, Height(0));
            let (due, held) = (
                self.purse(scenario, payer.owner.public()) + granted + withdrawn - deposited,
                self.closing.balances[&payer.owner.public()],
            );
            require!(held == due, "wrong payout: the owner of {account} has {held}, not {due}");
            let pairs = chains.iter().filter(|(pair, _)| pair.0 == account);
            let used = withdrawn + pairs.map(|(_, chain)| chain.highest()).sum();
            require!(used <= deposited, "overdraft: {account} used {used} of {deposited}");
            *pools.entry(account.hub).or_default() += deposited - used;
        }
        let held = &self.closing.pools;
        require!(*held == pools, "wrong payout: the pools hold {held:?}, not {pools:?}");
        Ok(())
    }
}

/// Raises what was paid to what is owed, and returns the difference.
fn raise(paid: &mut Amount, owed: Amount) -> Amount {
    let due = owed.saturating_sub(*paid);
    *paid += due;
    due
}
