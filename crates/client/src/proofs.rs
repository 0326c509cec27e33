//! A party's leaf under a root that is on the ledger, with the proof that the ledger will want.

use std::time::Duration;

use meterline_protocol::{
    AccountIndex, AccountLeaf, Proof, ProviderId, ProviderLeaf, Root,
    hub::{Finding, Goodbye, Query},
};

use crate::{Client, Error, Identity, Inquirer, Trouble};

/// How long one hub is waited for. Any replica can answer, so a failover is no excuse.
const PATIENCE: Duration = Duration::from_secs(5);

/// `None` if the leaf is proven absent.
pub type Proven<L> = (Option<L>, Proof<L>);

impl Client {
    /// `identity` is used only if the hub has no room for strangers.
    pub(crate) async fn provider_leaf(
        &self,
        root: &Root,
        provider: ProviderId,
        identity: &Identity,
    ) -> Result<Proven<ProviderLeaf>, Error> {
        let query = Query::ProviderProof { epoch: root.epoch, provider };
        let Finding::ProviderProof(proof) = self.ask(root, query, identity).await? else {
            return Err(Error::off_topic(root.hub));
        };
        let leaf = proof.verify(&root.providers, provider.0);
        Ok((leaf.map_err(|_| Error::nonsense(root.hub, "a false proof"))?.copied(), proof))
    }

    /// `identity` is used only if the hub has no room for strangers.
    pub async fn account_leaf(
        &self,
        root: &Root,
        account: AccountIndex,
        identity: &Identity,
    ) -> Result<Proven<AccountLeaf>, Error> {
        let query = Query::AccountProof { epoch: root.epoch, account };
        let Finding::AccountProof(proof) = self.ask(root, query, identity).await? else {
            return Err(Error::off_topic(root.hub));
        };
        let leaf = proof.verify(&root.accounts, account.0);
        Ok((leaf.map_err(|_| Error::nonsense(root.hub, "a false proof"))?.copied(), proof))
    }

    /// Anyone is let in even where a replica is not serving, but strangers can take all the places
    /// for that. Then we say who we are.
    async fn ask(&self, root: &Root, query: Query, identity: &Identity) -> Result<Finding, Error> {
        let route = self.route(root.hub).await?;
        let ask =
            async |identity| Inquirer::new(route.clone(), identity).ask(query, PATIENCE).await;
        let found = match ask(Identity::ANYONE).await {
            Err(Trouble::Goodbye(Goodbye::Crowded)) => ask(identity.clone()).await,
            found => found,
        };
        found.map_err(Error::at(root.hub))
    }
}
