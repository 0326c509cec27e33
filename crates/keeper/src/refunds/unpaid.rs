//! Whose payments a frozen hub may have left unpaid. Its validators could tell, but need not outlast it.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{AccountIndex, HubId, ledger::HubInfo};
use tokio::time::timeout;

use crate::{Error, hubs::Hubs, storage::Memo};

/// With more at one hub, none is noted, and so all count.
const MAX_ACCOUNTS: usize = 1 << 16;
const PATIENCE: Duration = Duration::from_secs(30);

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Unrooted(BTreeMap<HubId, BTreeSet<AccountIndex>>);

impl Memo for Unrooted {
    const NAME: &str = "unrooted accounts";
    const ID: u64 = 21;
}

impl Hubs {
    /// It must come before the hub is retired, which drops its receipts.
    pub async fn note_unrooted_accounts(&self, info: &HubInfo) -> Result<(), Error> {
        // A store in memory has no memos.
        if self.store.progress().is_none() {
            return Ok(());
        }
        let hub = info.id;
        let mut receipts =
            [self.store.receipts(hub).await?, self.store.covered_receipts(hub).await?].concat();
        let all = Vec::from_iter(receipts.iter().map(|it| it.0.account.index));
        // Saved proofs let a hub be retired with no validator.
        let Ok(Ok((_, leaves))) = timeout(PATIENCE, self.read_leaves(info, &all)).await else {
            return Ok(());
        };
        receipts.retain(|(it, _)| leaves.get(&it.account.index) < Some(&it.total));
        let accounts = BTreeSet::from_iter(receipts.iter().map(|it| it.0.account.index));
        // Another instance may have dropped some of them meanwhile.
        let is_whole = self.store.view(hub).await?.is_some_and(|it| !it.record.is_retired);
        if !is_whole || accounts.len() > MAX_ACCOUNTS {
            return Ok(());
        }
        self.store
            .update(move |it: &mut Unrooted| it.0.entry(hub).or_default().extend(&accounts))
            .await
    }

    /// The accounts with receipts that the hub's last root lacks, if they are known.
    pub(super) async fn unrooted_accounts(
        &self,
        hub: HubId,
    ) -> Result<Option<BTreeSet<AccountIndex>>, Error> {
        let noted = self.store.update(move |it: &mut Unrooted| it.0.get(&hub).cloned()).await?;
        Ok(noted.filter(|it| !it.is_empty()))
    }
}
