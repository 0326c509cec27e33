//! What a hub's operator has decided about single parties, and the rates that a hub tells its relays.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::{AccountIndex, ProviderId};

/// The most parties that one hub's rules may name.
pub const MAX_RULES: usize = 4096;
/// The most providers in one [`RatesPage`].
pub const MAX_RATES_IN_PAGE: usize = 2048;

/// The operator's rules. They are part of the hub's replicated state.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Rules {
    /// How many changes have been made.
    pub version: u64,
    pub providers: BTreeMap<ProviderId, ProviderRule>,
    /// The accounts whose new vouchers are refused.
    pub refused_payers: BTreeSet<AccountIndex>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ProviderRule {
    /// The provider counts as established at this many vouchers a second, whatever it has been
    /// served. At 0 it is never established.
    Weight(u32),
    /// The provider may not submit vouchers. It may still ask about its pairs, and claim.
    Refuse,
}

/// One party, and the rule that it is to have from now on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Rule {
    Provider { provider: ProviderId, rule: Option<ProviderRule> },
    Payer { account: AccountIndex, is_refused: bool },
}

/// A compare-and-set on the rules. It does nothing unless they are still at `version`, so a copy
/// that was delayed cannot undo a later change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RuleChange {
    pub version: u64,
    pub rule: Rule,
}

impl Rules {
    pub fn contains(&self, rule: Rule) -> bool {
        match rule {
            Rule::Provider { provider, rule } => self.providers.get(&provider).copied() == rule,
            Rule::Payer { account, is_refused } => {
                self.refused_payers.contains(&account) == is_refused
            }
        }
    }

    pub fn has_room_for(&self, rule: Rule) -> bool {
        let names_another_party = match rule {
            Rule::Provider { provider, rule } => {
                rule.is_some() && !self.providers.contains_key(&provider)
            }
            Rule::Payer { account, is_refused } => {
                is_refused && !self.refused_payers.contains(&account)
            }
        };
        !names_another_party || self.providers.len() + self.refused_payers.len() < MAX_RULES
    }

    pub fn apply(&mut self, RuleChange { version, rule }: RuleChange) {
        if version != self.version || !self.has_room_for(rule) {
            return;
        }
        self.version += 1;
        match rule {
            Rule::Provider { provider, rule: Some(rule) } => {
                _ = self.providers.insert(provider, rule)
            }
            Rule::Provider { provider, rule: None } => _ = self.providers.remove(&provider),
            Rule::Payer { account, is_refused: true } => _ = self.refused_payers.insert(account),
            Rule::Payer { account, is_refused: false } => _ = self.refused_payers.remove(&account),
        }
    }
}

/// The rates that a range of providers have earned at one hub.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RatesPage {
    pub from: ProviderId,
    /// Where the next page begins. It is `None` if this one covers all the remaining providers.
    pub next: Option<ProviderId>,
    /// Vouchers a second, in the order of the ids. A provider that is left out has no rate.
    pub rates: Vec<(ProviderId, u32)>,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn refuse(account: usize, is_refused: bool) -> Rule {
        Rule::Payer { account: AccountIndex(account as u32), is_refused }
    }

    #[test]
    fn a_delayed_change_cannot_undo_a_later_one() {
        let mut rules = Rules::default();
        let first = RuleChange { version: 0, rule: refuse(1, true) };
        rules.apply(first);
        assert!(rules.contains(refuse(1, true)));
        rules.apply(RuleChange { version: 1, rule: refuse(1, false) });
        rules.apply(first);
        assert_eq!(rules, Rules { version: 2, ..Rules::default() });
    }

    #[test]
    fn full_rules_take_no_new_party_until_one_is_removed() {
        let mut rules = Rules::default();
        let mut set = |rule| {
            rules.apply(RuleChange { version: rules.version, rule });
            rules.contains(rule)
        };
        assert!((0..MAX_RULES).all(|account| set(refuse(account, true))));
        let weight = |rate| Rule::Provider {
            provider: ProviderId(0),
            rule: Some(ProviderRule::Weight(rate)),
        };
        assert!(!set(weight(5)));
        assert!(set(refuse(0, false)));
        assert!(set(weight(5)));
        assert!(set(weight(6)));
    }
}
