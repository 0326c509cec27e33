//! How far a payer's deposit reaches, by public data: the ledger, and its hub's newest root.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use meterline_client::{Error, Provider};
use meterline_protocol::{AccountId, Amount};
use parking_lot::Mutex;
use tokio::{
    sync::OnceCell,
    time::{Instant, timeout_at},
};

const TIMEOUT: Duration = Duration::from_secs(3);
/// How long an answer is used. A top-up is noticed within this time.
const KEEP: Duration = Duration::from_secs(2);
/// The same after a timeout, so that an outage of the ledger or the validators delays few calls.
const KEEP_AFTER_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_ACCOUNTS: usize = 16_384;

/// A total, whether it is more than a guess, and until when it is used.
type Entry = Arc<OnceCell<((Amount, bool), Instant)>>;

#[derive(Default)]
pub struct Deposits(Mutex<BTreeMap<AccountId, Entry>>);

impl Deposits {
    /// The highest total that the account's pair can reach. What cannot be learnt counts in the
    /// payer's favour, since payments must go on while the ledger or the validators are away.
    pub async fn highest_total(&self, provider: &Provider, account: AccountId) -> Amount {
        self.read(provider, account).await.0
    }

    /// The same, if all could be learnt.
    pub async fn known_highest_total(
        &self,
        provider: &Provider,
        account: AccountId,
    ) -> Option<Amount> {
        let (total, is_known) = self.read(provider, account).await;
        is_known.then_some(total)
    }

    async fn read(&self, provider: &Provider, account: AccountId) -> (Amount, bool) {
        let look_up = async || {
            let deadline = Instant::now() + TIMEOUT;
            let (info, elsewhere) = tokio::join!(
                timeout_at(deadline, provider.client().ledger().account(account)),
                timeout_at(deadline, gone_elsewhere(provider, account)),
            );
            let info = info.ok().and_then(Result::ok).flatten();
            let elsewhere = elsewhere.ok().and_then(Result::ok);
            let is_known = info.is_some() && elsewhere.is_some();
            let elsewhere = elsewhere.unwrap_or_default();
            let total = info.map_or(Amount::MAX, |it| it.deposited.saturating_sub(elsewhere));
            let now = Instant::now();
            ((total, is_known), now + if now < deadline { KEEP } else { KEEP_AFTER_TIMEOUT })
        };
        self.entry(account).get_or_init(look_up).await.0
    }

    fn entry(&self, account: AccountId) -> Entry {
        let mut entries = self.0.lock();
        if entries.len() >= MAX_ACCOUNTS {
            entries.clear();
        }
        let entry = entries.entry(account).or_default();
        if entry.get().is_some_and(|(_, until)| *until <= Instant::now()) {
            *entry = Entry::default();
        }
        entry.clone()
    }
}

/// What the newest root shows as paid to other providers, or as released to the owner.
async fn gone_elsewhere(provider: &Provider, account: AccountId) -> Result<Amount, Error> {
    let client = provider.client();
    loop {
        let ours = provider.prove(account).await?;
        let hub = client.hub(account.hub).await?;
        let proven = client.account_leaves(&hub, &[account.index]).await?;
        if proven.root == ours.root {
            let leaf = proven.items[0].leaf.unwrap_or_default();
            return Ok(leaf.spent.saturating_sub(ours.total).saturating_add(leaf.released));
        }
    }
}
