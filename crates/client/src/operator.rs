//! A hub's operator, who can weight or refuse a party while the hub runs.

use std::sync::Arc;

use meterline_protocol::{
    HubId, SecretKey,
    hub::{Finding, Party, Query},
    rules::{Rule, RuleChange, Rules},
};

use crate::{Error, Identity, Inquirer, PATIENCE, Route};

pub struct Operator {
    hub: HubId,
    inquirer: Inquirer,
}

impl Operator {
    /// `key` is the hub's hot key or its owner's. The `route` may lead to the hub's private ports.
    pub fn new(route: Arc<Route>, key: SecretKey) -> Self {
        let hub = route.hub();
        Self { hub, inquirer: Inquirer::new(route, Identity::new(Party::Operator, key)) }
    }

    pub async fn rules(&mut self) -> Result<Rules, Error> {
        self.ask(Query::Rules).await
    }

    /// Puts each of `wanted` into the hub's log, and returns the rules that the hub then has.
    pub async fn set(&mut self, wanted: &[Rule]) -> Result<Rules, Error> {
        let mut rules = self.rules().await?;
        for &rule in wanted {
            // A change is lost if someone else makes one first.
            while !rules.contains(rule) {
                if !rules.has_room_for(rule) {
                    return Err(Error::TooManyRules(self.hub));
                }
                let change = RuleChange { version: rules.version, rule };
                rules = self.ask(Query::ChangeRule(change)).await?;
            }
        }
        Ok(rules)
    }

    async fn ask(&mut self, query: Query) -> Result<Rules, Error> {
        match self.inquirer.ask(query, PATIENCE).await.map_err(Error::at(self.hub))? {
            Finding::Rules(rules) => Ok(*rules),
            _ => Err(Error::off_topic(self.hub)),
        }
    }
}
