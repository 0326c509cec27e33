//! Compares a store's receipts with their pairs' leaves.
//!
//! Usually a root's sum is enough. But that sum also pays for steps that nobody has taken yet, such
//! as one whose answer was lost, and those can hide as much that the root leaves out. That costs
//! nothing until such a step is taken, or until the time for presenting ends. So each pair's highest
//! receipt is kept, and is compared when a sum falls short, before a round of recovery, and at a freeze.

use std::collections::BTreeSet;

use meterline_client::Error as ClientError;
use meterline_protocol::{Height, Receipt, Voucher, ledger::HubInfo};

use crate::{Error, exposure::Checked, hubs::Hubs, store::HubView};

/// Covered receipts are reserved only in this many blocks at the end of the window, which is six hours.
/// The root holds nearly all of them, and each costs a fee to settle.
const LAST_BLOCKS: u64 = 10_800;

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

    /// As [`Self::left_out`]. If that fails near the end of the window, any covered receipt may be
    /// left out, so this reserves them before it fails. The caller presents the `open` ones.
    pub async fn left_out_or_reserve(
        &self,
        info: &HubInfo,
        open: &[(Voucher, Receipt)],
    ) -> Result<Vec<(Voucher, Receipt)>, Error> {
        let Self { provider, store, .. } = self;
        let left_out = self.left_out(info).await;
        if let Err(Error::Client(_)) = left_out {
            let closes = provider.freeze(info.id).await?.closes;
            if is_near_the_end(provider.client().ledger().reach(Height(0)).await?, closes) {
                let open = BTreeSet::from_iter(open.iter().map(|(it, _)| (it.account, it.total)));
                let mut covered = store.covered_receipts(info.id).await?;
                covered.retain(|(voucher, _)| {
                    let next = open.range((voucher.account, voucher.total)..).next();
                    next.is_none_or(|(account, _)| *account != voucher.account)
                });
                provider.reserve_all(info, &covered).await?;
            }
        }
        left_out
    }
}

fn is_near_the_end(now: Height, closes: Height) -> bool {
    now < closes && closes.0 - now.0 <= LAST_BLOCKS
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn covered_receipts_are_reserved_only_in_the_last_six_hours_of_the_window() {
        let is_near = |now| is_near_the_end(Height(now), Height(129_600));
        assert_eq!([0, 118_799, 129_600, 129_601].map(is_near), [false; 4]);
        assert_eq!([118_800, 129_599].map(is_near), [true; 2]);
    }
}
