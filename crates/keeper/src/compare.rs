//! Compares a store's receipts with their pairs' leaves.
//!
//! Usually a root's sum is enough. But that sum also pays for steps that nobody has taken yet, such
//! as one whose answer was lost, and those can hide as much that the root leaves out. That costs
//! nothing until such a step is taken, or until the time for presenting ends. So each pair's highest
//! receipt is kept, and is compared when a sum falls short, before a round of recovery, and at a freeze.

use meterline_client::Error as ClientError;
use meterline_protocol::{Receipt, Voucher, ledger::HubInfo};

use crate::{Error, exposure::Checked, hubs::Hubs, store::HubView};

impl Hubs {
    /// Compares each open or covered receipt with its pair's leaf. One that is short freezes the hub.
    pub async fn compare(&self, info: &HubInfo) -> Result<(), Error> {
        let Self { provider, store, .. } = self;
        let epoch = info.newest_epoch();
        let view = store.update_hub(info.id, |view| view.clone()).await?;
        let check = Checked { epoch, log_end: view.log_end, due: view.takings.due(epoch) };
        if check.due <= view.takings.checked && !view.record.has_covered() {
            return Ok(());
        }
        let kept = store.uncompared_receipts(info.id).await?;
        match provider.check(info, &Vec::from_iter(kept.into_iter().map(|it| it.1))).await {
            Err(ClientError::Frozen(hub)) => {
                tracing::warn!(%hub, %epoch, "a root left a receipt out, and that froze the hub");
                self.look_up(hub).await.map(drop)
            }
            Err(error) => Err(error.into()),
            Ok(()) => {
                let note =
                    move |view: &mut HubView| view.record.note_compared(&mut view.takings, check);
                store.update_hub(info.id, note).await
            }
        }
    }

    /// The covered receipts that a frozen hub's root leaves out. After the window they are a loss.
    /// Read the open receipts first, since one of those can become covered at any time.
    pub async fn left_out(&self, info: &HubInfo) -> Result<Vec<(Voucher, Receipt)>, Error> {
        let mut kept = self.store.covered_receipts(info.id).await?;
        let accounts = Vec::from_iter(kept.iter().map(|(voucher, _)| voucher.account.index));
        let (_, leaves) = self.read_leaves(info, &accounts).await?;
        kept.retain(|(voucher, _)| leaves.get(&voucher.account.index) < Some(&voucher.total));
        Ok(kept)
    }
}
