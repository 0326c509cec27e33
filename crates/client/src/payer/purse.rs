//! What a payer has signed, and may still sign. No socket, no clock.
//!
//! A signed voucher stays spendable even after a refusal (R3). So the purse counts each pair's
//! highest signed total, whatever became of it.

use std::collections::BTreeMap;

use meterline_protocol::{AccountLeaf, Amount, ProviderId};

pub struct Purse {
    /// The account as its hub last showed it.
    standing: Option<AccountLeaf>,
    /// Each is a bound on `signed`.
    budget: Amount,
    end_of_run: Amount,
    /// The most that all vouchers together can cost, those of pairs not met yet included.
    signed: Amount,
    pairs: BTreeMap<ProviderId, Pair>,
}

struct Pair {
    /// The next voucher is one step above this.
    last: Amount,
    highest: Amount,
}

impl Purse {
    pub fn new() -> Self {
        Self {
            standing: None,
            budget: Amount::MAX,
            end_of_run: Amount::MAX,
            signed: Amount::ZERO,
            pairs: BTreeMap::new(),
        }
    }

    pub fn standing(&self) -> Option<AccountLeaf> {
        self.standing
    }

    /// What the deposit allows in all.
    fn funds(&self) -> Amount {
        self.standing.map_or(Amount::ZERO, |leaf| leaf.deposited.saturating_sub(leaf.released))
    }

    pub fn left(&self) -> Amount {
        self.funds().min(self.most()).saturating_sub(self.signed)
    }

    fn most(&self) -> Amount {
        self.budget.min(self.end_of_run)
    }

    pub fn budget(&mut self, in_all: Amount) {
        self.budget = in_all;
    }

    /// Allows only `more` from now on, however large the deposit.
    pub fn per_run(&mut self, more: Amount) {
        self.end_of_run = self.signed.checked_add(more).unwrap_or(Amount::MAX);
    }

    pub fn knows(&self, provider: ProviderId) -> bool {
        self.pairs.contains_key(&provider)
    }

    pub fn learn_balance(&mut self, leaf: AccountLeaf) {
        self.standing = Some(leaf);
        self.signed = self.signed.max(leaf.spent);
    }

    /// Makes the pair's next step start from the hub's `total`. A pair met for the first time is
    /// in `signed` already, as part of the account's `spent`.
    pub fn learn_total(&mut self, provider: ProviderId, total: Amount) {
        let pair = self.pairs.entry(provider).or_insert(Pair { last: total, highest: total });
        let unseen = total.saturating_sub(pair.highest);
        self.signed = self.signed.checked_add(unseen).unwrap_or(Amount::MAX);
        *pair = Pair { last: total, highest: pair.highest.max(total) };
    }

    /// Whether the budget allows the pair's next step, and the deposit as last seen does not.
    pub fn needs_funds(&self, provider: ProviderId, price: Amount) -> bool {
        let pair = &self.pairs[&provider];
        let more = pair.last.checked_add(price).map(|total| total.saturating_sub(pair.highest));
        let signed = more.and_then(|more| self.signed.checked_add(more));
        signed.is_some_and(|signed| self.funds() < signed && signed <= self.most())
    }

    /// The pair's next total, if it is affordable. The pair must be known.
    pub fn step(&mut self, provider: ProviderId, price: Amount) -> Option<Amount> {
        let left = self.left();
        let pair = self.pairs.get_mut(&provider).expect("the pair's total was learnt");
        let total = pair.last.checked_add(price)?;
        let more = Some(total.saturating_sub(pair.highest)).filter(|more| *more <= left)?;
        self.signed += more;
        *pair = Pair { last: total, highest: pair.highest.max(total) };
        Some(total)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    enum Then {
        Hub(u32, u64),
        Budget(u64),
        PerRun(u64),
        Sign(u32, u64, Option<u64>),
    }

    #[test]
    fn the_highest_signed_totals_count_against_deposit_and_budget() {
        use Then::*;
        let mut purse = Purse::new();
        let (deposited, spent, released) = (Amount(110), Amount(30), Amount(10));
        purse.learn_balance(AccountLeaf { deposited, spent, released });
        let story = [
            ("an old pair is counted once", Hub(0, 20), 70),
            ("and goes on from its total", Sign(0, 10, Some(30)), 60),
            ("the hub never saw that voucher, but it stays spendable", Hub(0, 20), 60),
            ("so a smaller step costs nothing more", Sign(0, 4, Some(24)), 60),
            ("and a larger one the difference", Sign(0, 10, Some(34)), 56),
            ("a voucher signed elsewhere turns up", Hub(0, 40), 50),
            ("a new pair", Hub(1, 0), 50),
            ("one unit too many", Sign(1, 51, None), 50),
            ("an overflow", Sign(0, u64::MAX, None), 50),
            ("a budget counts what earlier runs have spent", Budget(70), 20),
            ("a limit for this run does not", PerRun(5), 5),
            ("binds", Sign(1, 6, None), 5),
            ("to the unit", Sign(1, 5, Some(5)), 0),
        ];
        for (name, then, left) in story {
            match then {
                Hub(provider, total) => purse.learn_total(ProviderId(provider), Amount(total)),
                Budget(in_all) => purse.budget(Amount(in_all)),
                PerRun(more) => purse.per_run(Amount(more)),
                Sign(provider, price, total) => {
                    let signed = purse.step(ProviderId(provider), Amount(price));
                    assert_eq!(signed, total.map(Amount), "{name}");
                }
            }
            assert_eq!(purse.left(), Amount(left), "{name}");
        }
    }
}
