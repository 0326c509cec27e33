//! Where an owner has moved an account, so that its wallet can follow.
//!
//! The ledger shows that an account was moved, but not where to. A move keeps the owner and the
//! signer, and empties the old account, so the money is in another account of those two.

use std::sync::Arc;

use futures_util::future::join_all;
use meterline_client::Client;
use meterline_protocol::{AccountId, Amount, PublicKey, ledger::AccountInfo};
use tokio::time::{Instant, timeout_at};

use crate::cache::Cache;

#[derive(Default)]
pub struct Moves {
    destinations: Cache<AccountId, Option<AccountId>, 16_384>,
    /// By owner. One owner may move thousands of accounts at once, and they share one reading.
    owned: Cache<PublicKey, Option<Arc<[AccountInfo]>>, 64>,
}

impl Moves {
    pub async fn destination(&self, client: &Client, account: AccountId) -> Option<AccountId> {
        self.destinations.get(account, |deadline| self.look_up(client, account, deadline)).await
    }

    async fn look_up(
        &self,
        client: &Client,
        account: AccountId,
        deadline: Instant,
    ) -> Option<AccountId> {
        let old = by(deadline, client.ledger().account(account)).await??;
        if old.moved == Amount::ZERO {
            return None;
        }
        let list = |deadline| async move {
            by(deadline, client.ledger().accounts_of(old.owner)).await.map(Arc::from)
        };
        let owned = self.owned.get(old.owner, list).await?;
        let mut balances = Vec::new();
        for it in owned.iter().filter(|it| it.signer == old.signer) {
            balances.push(async move { (available(client, it, deadline).await, it.id) });
        }
        // An account that its owner has moved back to has more than the others.
        let (most, richest) = join_all(balances).await.into_iter().max()?;
        (most > Some(Amount::ZERO) && richest != account).then_some(richest)
    }
}

/// What an account at a live hub can spend, as far as the ledger and the newest root show.
async fn available(client: &Client, account: &AccountInfo, deadline: Instant) -> Option<Amount> {
    let hub = by(deadline, client.hub(account.id.hub)).await.filter(|it| it.frozen.is_none())?;
    let proven = by(deadline, client.account_leaves(&hub, &[account.id.index])).await;
    let leaf = proven.and_then(|it| it.items[0].leaf);
    // With no leaf, only an account that was never moved is known to have its money.
    let leaf = leaf.or((account.moved == Amount::ZERO).then(Default::default))?;
    let gone = leaf.spent.saturating_add(leaf.released.max(account.withdrawn));
    Some(account.deposited.saturating_sub(gone))
}

async fn by<T, E>(deadline: Instant, answer: impl Future<Output = Result<T, E>>) -> Option<T> {
    timeout_at(deadline, answer).await.ok()?.ok()
}
