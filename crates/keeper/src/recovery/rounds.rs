//! Recovery works in rounds, each for all of a hub's payments, because a tally replays the log.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    time::Duration,
};

use futures_util::future::join_all;
use meterline_client::MAX_PROOFS;
use meterline_protocol::{
    AccountId, AccountIndex, Amount, Height, HubId,
    ledger::{BLOCK_INTERVAL, HubInfo},
};
use tokio::time::{sleep, timeout};

use super::{
    Tally,
    rules::{Facts, Frozen, Round, Unanswered},
};
use crate::{Error, exposure::Earnings, hubs::Hubs, outage::outlast, store::HubView};

/// The longest that a round waits for the ledger and a hub's validators.
const FACTS_TIMEOUT: Duration = Duration::from_secs(20);
/// Rounds that decide nothing back off exponentially, up to this pause.
const MAX_PAUSE: Duration = Duration::from_secs(30);

impl Hubs {
    /// Runs rounds whenever there are unanswered payments.
    pub async fn keep_deciding(&self) -> Infallible {
        let mut pause = BLOCK_INTERVAL / 2;
        loop {
            sleep(pause).await;
            let unanswered = self.recovery.unanswered();
            let mut has_progressed = unanswered.is_empty();
            let rounds = unanswered.into_iter().map(|(hub, it)| self.run_round(hub, it));
            for round in join_all(rounds).await {
                has_progressed |= matches!(round, Ok(1..));
                let lasting = match round {
                    Err(why @ Error::OtherStore { .. }) => Err(why),
                    round => outlast("recover payments", round.map(drop)).await,
                };
                lasting.unwrap_or_else(|why| self.recovery.give_up(&why));
            }
            pause = if has_progressed { BLOCK_INTERVAL / 2 } else { (pause * 2).min(MAX_PAUSE) };
        }
    }

    /// Returns how many payments it decided.
    async fn run_round(&self, hub: HubId, mut payments: Vec<Unanswered>) -> Result<usize, Error> {
        let accounts = BTreeSet::from_iter(payments.iter().map(|it| it.account.index));
        let prepare = async {
            self.check_store(&self.provider.info().await?).await?;
            // A count needs a first root before it has a surplus.
            self.get(hub).await?;
            self.read_facts(hub, &Vec::from_iter(accounts)).await
        };
        let Ok(facts) = timeout(FACTS_TIMEOUT, prepare).await else {
            tracing::warn!(%hub, "recovering payments waits for a validator");
            return Ok(0);
        };
        let facts = facts?;
        payments.retain(|it| facts.leaves.contains_key(&it.account.index));

        let fence = Some(facts.last_epoch());
        let raise = move |view: &mut HubView| view.takings.fence = view.takings.fence.max(fence);
        self.store.update_hub(hub, raise).await?;
        let ceilings = facts.leaves.keys().map(|&index| (index, facts.ceiling(index))).collect();
        let mut tally = self.store.tally(hub, ceilings).await?;
        for (&index, pair) in tally.pairs.iter_mut().filter(|it| facts.leaves.contains_key(it.0)) {
            pair.baseline = self.store.pair_record(AccountId { hub, index }).await?.baseline;
        }
        // At a frozen hub every open attempt counts, since a presented receipt may pay for it.
        let mut pending = tally.open(&BTreeMap::new());
        if facts.freeze.is_none() {
            let info = self.look_up(hub).await?.standing.lock().info.clone();
            pending = self.pending(&info, &facts, &tally).await?;
            // A root that leaves out one of our receipts would take that much from what is owed. This
            // comes after the tally, which is of no use once a later root has been checked.
            if info.frozen.is_none() {
                self.compare(&info).await?;
            }
            // If the hub is frozen by now, the receipts that are presented will count.
            if self.look_up(hub).await?.is_frozen() {
                return Ok(0);
            }
        }

        let cap = self.cap;
        let decide = self.store.update_recoveries(hub, move |view, recoveries| {
            let count = &mut view.record.count;
            count.note_root(facts.root, &view.takings);
            let limit = count.allowance(&view.takings, cap).limit;
            let round = Round { facts: &facts, count, tally: &tally, limit, pending };
            (round.decide(&payments, &mut view.takings, recoveries), round.max_takings())
        });
        let decided = decide.await?;
        self.store.witnessed().await?;
        let count = decided.len();
        self.recovery.announce(decided);
        Ok(count)
    }

    /// [`Round::pending`] at a live hub. Most open attempts of a busy gateway are newer than its
    /// root, which their pairs' leaves show.
    async fn pending(&self, info: &HubInfo, facts: &Facts, tally: &Tally) -> Result<Amount, Error> {
        let read = self.read_leaves(info, &tally.open_accounts()).await.ok();
        let leaves = read.filter(|(root, _)| root.epoch >= facts.root.epoch).unwrap_or_default().1;
        let backdated = tally.backdated(facts.root.epoch);
        if backdated > Amount::ZERO {
            self.store.postpone_compaction().await?;
        }
        Ok(tally.open(&leaves).saturating_add(backdated))
    }

    async fn read_facts(&self, hub: HubId, accounts: &[AccountIndex]) -> Result<Facts, Error> {
        let client = self.provider.client();
        let info = self.look_up(hub).await?.standing.lock().info.clone();
        let mut freeze = None;
        if info.frozen.is_some() {
            let closes = self.provider.freeze(hub).await?.closes;
            // A reserved receipt is still paid after the window.
            let is_window_open = client.ledger().reach(Height(0)).await? < closes
                || !client.ledger().reserved(hub, self.provider.id()).await?.is_empty();
            let presented = client.ledger().recovered(hub, self.provider.id()).await?;
            freeze = Some(Frozen { presented, is_window_open });
        }
        let (root, leaves) = self.read_leaves(&info, accounts).await?;
        Ok(Facts { root, leaves, freeze })
    }

    /// Reads our earnings and the pairs' totals, under one root. If the hub posts another root
    /// meanwhile, the remaining accounts are left for the next round.
    pub async fn read_leaves(
        &self,
        info: &HubInfo,
        accounts: &[AccountIndex],
    ) -> Result<(Earnings, BTreeMap<AccountIndex, Amount>), Error> {
        if info.newest.is_none() {
            return Ok((
                Earnings::default(),
                accounts.iter().map(|&it| (it, Amount::ZERO)).collect(),
            ));
        }
        let mut earnings = None;
        let mut leaves = BTreeMap::new();
        for batch in accounts.chunks(MAX_PROOFS) {
            let proven = self.provider.pair_leaves(info, batch).await?;
            let ours =
                proven.items[0].proof.provider.verify(&proven.root.providers, self.provider.id().0);
            let earned = ours.ok().flatten().map_or(Amount::ZERO, |leaf| leaf.earned());
            let root = Earnings { epoch: proven.root.epoch, earned };
            if *earnings.get_or_insert(root) != root {
                break;
            }
            leaves.extend(batch.iter().copied().zip(proven.items.iter().map(|pair| pair.total)));
        }
        Ok((earnings.unwrap_or_default(), leaves))
    }
}
