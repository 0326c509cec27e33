//! Only a signer's row lists its accounts. So those of a damaged one are found from the books and the ledger.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::{StreamExt, TryStreamExt, stream};
use meterline_client::Provider;
use meterline_orders::{Finding, Pair, Rows};
use meterline_payments::Lookup;
use meterline_protocol::{AccountId, AccountIndex, Amount, PublicKey};
use parking_lot::Mutex;
use tokio_postgres::Row;

use super::{Repair, Result, Signer, hubs};
use crate::Error;

const LOOKUPS_AT_ONCE: usize = 256;

/// Accounts that are in no sound row of a signer, each with its pair's row if its hub has told of it.
pub type Unlisted = BTreeMap<PublicKey, Vec<(AccountId, Option<Pair>)>>;

impl Repair {
    /// The accounts that have paid and are in no sound row, if any row is damaged or lost.
    pub(super) async fn unlisted_accounts(&self) -> Result<Vec<AccountId>> {
        let listed = Mutex::new(BTreeSet::new());
        let note = |row: &Row| {
            let signer = Signer::read_unless_damaged(row.get(0), row.get(1));
            signer.map(|it| listed.lock().extend(it.rows.pairs.into_keys())).is_some()
        };
        self.db.script("BEGIN").await?;
        let mut accounts = Vec::new();
        if !self.find("SELECT key, body FROM signer", note).await?.is_empty()
            || self.imbalance().await? > 0
        {
            let sql = "SELECT hub, account FROM pair UNION SELECT hub, account FROM sale";
            let is_listed = |row: &Row| id(row).is_none_or(|it| listed.lock().contains(&it));
            accounts.extend(self.find(sql, is_listed).await?.iter().filter_map(id));
        }
        self.db.script("COMMIT").await.map(|()| accounts)
    }

    /// All that was taken from a damaged signer's accounts.
    pub(super) async fn taken_from(&self, signer: PublicKey) -> Result<i64> {
        let sql = "SELECT coalesce(sum(taken), 0)::int8 FROM pair WHERE (hub, account) = ($1, $2)";
        let mut taken = 0_i64;
        for (account, _) in self.unlisted.get(&signer).into_iter().flatten() {
            let (hub, index) = (i32::from(account.hub.0), i64::from(account.index.0));
            taken = taken.saturating_add(self.db.query(sql, &[&hub, &index]).await?[0].try_get(0)?);
        }
        Ok(taken)
    }

    /// Gives rebuilt rows their pairs, and the refunds that the books show.
    pub(super) async fn recall(&self, signer: PublicKey, rows: &mut Rows) -> Result<()> {
        for (account, pair) in self.unlisted.get(&signer).into_iter().flatten() {
            if let (paid @ Amount(1..), _) = self.refunds_of(*account).await? {
                rows.refunds.get_or_insert_default().paid.insert(*account, paid);
            }
            rows.pairs.extend(pair.clone().map(|it| (*account, it.into())));
        }
        Ok(())
    }
}

/// The row begins with a hub and an account.
pub fn id(row: &Row) -> Option<AccountId> {
    let index = AccountIndex(row.get::<_, i64>(1) as u32);
    Some(AccountId { hub: hubs::id(row.get(0)).ok()?, index })
}

pub async fn look_up(provider: &Provider, accounts: Vec<AccountId>) -> Result<Unlisted, Error> {
    let client = provider.client();
    let lookup = &Lookup::new(client.clone(), provider.identity().clone(), provider.id());
    let look_up = |account| async move {
        let Some(info) = client.ledger().account(account).await? else { return Ok(None) };
        let pair = match lookup.newest(account, info.signer).await {
            Some(Ok(Finding::Receipt(newest))) => Some(Pair {
                newest: newest.0.total,
                signature: Some(newest.0.signature),
                epoch: newest.1.statement.epoch,
                ..Pair::default()
            }),
            _ => None,
        };
        Ok::<_, Error>(Some((info.signer, (account, pair))))
    };
    let mut found = stream::iter(accounts).map(look_up).buffer_unordered(LOOKUPS_AT_ONCE);
    let mut unlisted = Unlisted::new();
    while let Some(found) = found.try_next().await? {
        found.into_iter().for_each(|(signer, it)| unlisted.entry(signer).or_default().push(it));
    }
    Ok(unlisted)
}
