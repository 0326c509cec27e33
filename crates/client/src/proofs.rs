//! A party's leaf under a root that is on the ledger, with the proof that the ledger will want.
//!
//! The hub is asked first, since its answer is small. The archive, and the hub's answers to past
//! demands, are there when the hub is not (R13).

use std::{pin::pin, time::Duration};

use meterline_protocol::{
    AccountIndex, AccountLeaf, PAGE, Proof, ProviderId, ProviderLeaf, Root,
    hub::{Finding, Goodbye, Query},
    ledger::{Answer, Demand, Subject},
};
use tokio::time::sleep;

use crate::{Client, Error, Identity, Inquirer, Trouble};

/// How long one hub is waited for. Any replica can answer, so a failover is no excuse.
const PATIENCE: Duration = Duration::from_secs(5);
/// How long before the archive is read as well.
const HEAD_START: Duration = Duration::from_secs(1);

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
        let from_hub = async {
            match self
                .ask(root, Query::ProviderProof { epoch: root.epoch, provider }, identity)
                .await?
            {
                Finding::ProviderProof(proof) => Ok(proof),
                _ => Err(Error::off_topic(root.hub)),
            }
        };
        let elsewhere = async {
            let archived = async { self.archive(root.hub)?.trees(root).await };
            if let Ok(trees) = archived.await {
                return Some(trees.providers.prove(provider.0));
            }
            let from = ProviderId(page_of(provider.0));
            match self.answered(root, Subject::Providers { from }).await? {
                Answer::Providers(page) => page.prove(provider.0).ok(),
                _ => None,
            }
        };
        let leaf =
            |proof: &Proof<_>| Some(proof.verify(&root.providers, provider.0).ok()?.copied());
        first_true(root, from_hub, elsewhere, leaf).await
    }

    /// `identity` is used only if the hub has no room for strangers.
    pub async fn account_leaf(
        &self,
        root: &Root,
        account: AccountIndex,
        identity: &Identity,
    ) -> Result<Proven<AccountLeaf>, Error> {
        let from_hub = async {
            match self
                .ask(root, Query::AccountProof { epoch: root.epoch, account }, identity)
                .await?
            {
                Finding::AccountProof(proof) => Ok(proof),
                _ => Err(Error::off_topic(root.hub)),
            }
        };
        let elsewhere = async {
            match async { self.archive(root.hub)?.trees(root).await }.await {
                Ok(trees) => Some(trees.accounts.prove(account.0)),
                Err(_) => self.demanded_account(root, account).await,
            }
        };
        let leaf = |proof: &Proof<_>| Some(proof.verify(&root.accounts, account.0).ok()?.copied());
        first_true(root, from_hub, elsewhere, leaf).await
    }

    pub(crate) async fn demanded_account(
        &self,
        root: &Root,
        account: AccountIndex,
    ) -> Option<Proof<AccountLeaf>> {
        let from = AccountIndex(page_of(account.0));
        match self.answered(root, Subject::Accounts { from }).await? {
            Answer::Accounts(page) => page.prove(account.0).ok(),
            _ => None,
        }
    }

    /// What the hub answered, if anyone ever demanded that.
    pub(crate) async fn answered(&self, root: &Root, subject: Subject) -> Option<Answer> {
        self.ledger().answer(Demand { hub: root.hub, epoch: root.epoch, subject }, 0).await.ok()?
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

pub(crate) fn page_of(key: u32) -> u32 {
    key / PAGE * PAGE
}

/// The first proof in which `leaf` finds one. If there is none, the error is the hub's.
async fn first_true<L>(
    root: &Root,
    from_hub: impl Future<Output = Result<Proof<L>, Error>>,
    elsewhere: impl Future<Output = Option<Proof<L>>>,
    leaf: impl Fn(&Proof<L>) -> Option<Option<L>>,
) -> Result<Proven<L>, Error> {
    let check = |proof| Some((leaf(&proof)?, proof));
    let mut from_hub = pin!(async {
        check(from_hub.await?).ok_or_else(|| Error::nonsense(root.hub, "a false proof"))
    });
    let mut elsewhere = pin!(async {
        sleep(HEAD_START).await;
        elsewhere.await.and_then(check)
    });
    tokio::select! {
        biased;
        answer = &mut from_hub => match answer {
            Ok(proven) => Ok(proven),
            Err(error) => elsewhere.await.ok_or(error),
        },
        found = &mut elsewhere => match found {
            Some(proven) => Ok(proven),
            None => from_hub.await,
        },
    }
}
