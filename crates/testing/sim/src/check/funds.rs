//! The money that went into each account or was asked back, the pairs that it bought, and in which
//! block.

use std::collections::BTreeMap;

use meterline_protocol::{AccountId, Amount, Height, HubId, ledger::Effect};

use crate::{record::Closing, scenario::Scenario};

/// Later than every block.
pub const EVER: Height = Height(u64::MAX);

type Moves = BTreeMap<AccountId, Vec<(Height, Amount)>>;

pub struct Funds {
    deposits: Moves,
    requests: Moves,
    /// Each allowance that an account has had, in order.
    allowances: BTreeMap<AccountId, Vec<(Height, u32)>>,
}

impl Funds {
    /// Takes the blocks at their word. [`super::ledger`] holds them against what was sent.
    pub fn read(scenario: &Scenario, closing: &Closing) -> Self {
        let founders =
            scenario.payers.iter().filter_map(|payer| Some((payer.account?, payer.deposit)));
        let mut deposits: Moves = founders.map(|(id, sum)| (id, vec![(Height(0), sum)])).collect();
        let mut requests = Moves::new();
        let founders =
            scenario.payers.iter().filter_map(|payer| Some((payer.account?, payer.pairs)));
        let mut allowances: BTreeMap<_, _> =
            founders.map(|(id, pairs)| (id, vec![(Height(0), pairs)])).collect();
        for block in &closing.blocks {
            for effect in block.entries.iter().filter_map(|entry| entry.outcome.as_ref().ok()) {
                let bought = match *effect {
                    Effect::AccountOpened { account, .. } => {
                        Some((account, scenario.settings.opening_pairs))
                    }
                    Effect::PairsBought { account, pairs } => Some((account, pairs)),
                    _ => None,
                };
                if let Some((account, pairs)) = bought {
                    let history = allowances.entry(account).or_default();
                    let before = history.last().map_or(0, |(_, allowance)| *allowance);
                    history.push((block.header.height, before + pairs));
                }
                let (moves, account, amount) = match *effect {
                    Effect::AccountOpened { account, deposit: amount }
                    | Effect::Deposited { account, amount } => (&mut deposits, account, amount),
                    Effect::WithdrawalRequested { account, amount, .. } => {
                        (&mut requests, account, amount)
                    }
                    _ => continue,
                };
                moves.entry(account).or_default().push((block.header.height, amount));
            }
        }
        Self { deposits, requests, allowances }
    }

    /// The allowances that the account has had up to a block, in rising order.
    pub fn allowances(&self, account: AccountId, by: Height) -> impl Iterator<Item = u32> {
        let history = self.allowances.get(&account).into_iter().flatten();
        history.filter(move |(at, _)| *at <= by).map(|(_, allowance)| *allowance)
    }

    pub fn accounts(&self, hub: HubId, by: Height) -> impl Iterator<Item = AccountId> {
        let open = self.deposits.iter().filter(move |(_, deposits)| deposits[0].0 <= by);
        open.map(|(account, _)| *account).filter(move |account| account.hub == hub)
    }

    pub fn opening(&self, account: AccountId) -> Amount {
        self.deposits.get(&account).map_or(Amount::ZERO, |deposits| deposits[0].1)
    }

    pub fn deposited(&self, account: AccountId, by: Height) -> Amount {
        sum(&self.deposits, account, by)
    }

    pub fn requested(&self, account: AccountId, by: Height) -> Amount {
        sum(&self.requests, account, by)
    }
}

fn sum(moves: &Moves, account: AccountId, by: Height) -> Amount {
    let moves = moves.get(&account).into_iter().flatten();
    moves.filter(|(at, _)| *at <= by).map(|(_, amount)| *amount).sum()
}
