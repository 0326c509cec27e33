//! A count that follows another finds steps in a pair's total that it never took, and that have bought
//! work elsewhere. So it asks the hub where the pair stands before it sends its first bare voucher.

use std::{
    collections::{BTreeMap, HashSet},
    time::Duration,
};

use futures_util::FutureExt;
use meterline_client::{Error as ClientError, Trouble};
use meterline_protocol::{AccountId, AccountIndex, Amount, HubId, Submission};
use parking_lot::Mutex;
use tokio::{
    sync::oneshot,
    time::{Instant, sleep, timeout_at},
};

use super::{
    Recoveries,
    pair_record::{Baseline, CountId},
    tally::PairTally,
};
use crate::{
    Error, Storage,
    exposure::sum,
    hubs::{Hub, Hubs},
    line::Lines,
};

/// A process forgets a hub's known pairs when it has this many, and reads their records again.
const MAX_KNOWN: usize = 1 << 18;
const RETRY_PAUSE: Duration = Duration::from_millis(100);

type Wanted = (AccountIndex, Amount, oneshot::Sender<Baseline>);

#[derive(Default)]
pub struct Baselines {
    hubs: Mutex<BTreeMap<HubId, Known>>,
    /// By hub, and by the low byte of the account, which bounds their number.
    lines: Lines<(HubId, u8)>,
    /// Pairs with their totals. Those that come during one tally share the next.
    wanted: Mutex<BTreeMap<HubId, Vec<Wanted>>>,
    tallying: tokio::sync::Mutex<()>,
}

struct Known {
    count: CountId,
    /// The pairs whose baselines are saved. A provider's first count at a hub needs none.
    saved: Option<HashSet<AccountIndex>>,
}

impl Hubs {
    fn count_at(&self, hub: &Hub) -> CountId {
        let began = hub.standing.lock().takings.began;
        CountId { store: self.store.instance(), generation: self.store.restored(), began }
    }

    /// What [`Self::later_count`] would return, unless it must read the store.
    pub fn known_count(&self, hub: HubId) -> Option<Option<CountId>> {
        let count = self.count_at(&*self.find(hub)?);
        let hubs = self.recovery.baselines.hubs.lock();
        hubs.get(&hub).filter(|it| it.count == count).map(|it| it.saved.is_some().then_some(count))
    }

    /// The present count at `hub`, unless it is the provider's first.
    pub async fn later_count(&self, hub: HubId) -> Result<Option<CountId>, Error> {
        let count = self.count_at(&*self.get(hub).await?);
        if let Some(known) = self.known_count(hub) {
            return Ok(known);
        }
        let is_later = self.follows_another_count(hub).await?;
        let known = Known { count, saved: is_later.then(HashSet::new) };
        self.recovery.baselines.hubs.lock().insert(hub, known);
        Ok(is_later.then_some(count))
    }

    async fn follows_another_count(&self, hub: HubId) -> Result<bool, Error> {
        if let Storage::Memory(_) = self.store {
            return Ok(false);
        }
        let count = self.store.view(hub).await?.map(|it| it.record.count).unwrap_or_default();
        Ok(count.base > Some(Amount::ZERO)
            || count.explained.is_some()
            || self.store.restored() > 0
            || self.store.predecessor().await?.is_some())
    }

    /// Saves the pair's baseline in `count`, unless it has one. `is_new` says that the submission
    /// cannot have been sent before.
    pub async fn note_baseline(
        &self,
        count: CountId,
        submission: &Submission,
        is_new: bool,
    ) -> Result<(), Error> {
        let Baselines { hubs, lines, .. } = &self.recovery.baselines;
        let AccountId { hub, index } = submission.voucher.account;
        let is_saved = || hubs.lock()[&hub].saved.as_ref().is_some_and(|it| it.contains(&index));
        let deadline = Instant::now() + self.provider.patience();
        let _place = lines.turn((hub, index.0 as u8), is_saved()).await;
        if !is_saved()
            && self.save_baseline(count, submission, is_new, deadline).boxed().await?
            && let Some(known) = hubs.lock().get_mut(&hub).filter(|it| it.count == count)
            && let Some(saved) = &mut known.saved
        {
            if saved.len() >= MAX_KNOWN {
                saved.clear();
            }
            saved.insert(index);
        }
        Ok(())
    }

    /// Returns false for an account that does not exist, so that a forgery takes no room.
    async fn save_baseline(
        &self,
        count: CountId,
        submission: &Submission,
        is_new: bool,
        deadline: Instant,
    ) -> Result<bool, Error> {
        let account = submission.voucher.account;
        if self.store.pair_record(account).await?.floor_in(count).is_none() {
            let Ok(total) = timeout_at(deadline, self.ask_total(account)).await else {
                return Err(ClientError::Hub { hub: account.hub, trouble: Trouble::Silent }.into());
            };
            let mut baseline = Baseline { count, floor: total, elsewhere: total };
            if total > Amount::ZERO {
                baseline = self.tally_baseline(count, account, total).await?;
            } else if self.lookup.is_unknown(account).await {
                return Ok(false);
            }
            if !is_new && submission.voucher.total <= total {
                baseline.elsewhere = baseline.elsewhere.saturating_sub(most(submission));
            }
            self.store.update_pair(account, move |record| record.begin(baseline)).await?;
        }
        self.store.synced().await.map(|()| true)
    }

    async fn ask_total(&self, account: AccountId) -> Amount {
        loop {
            if let Some(total) = self.lookup.total(account).await {
                return total;
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn tally_baseline(
        &self,
        count: CountId,
        AccountId { hub, index }: AccountId,
        total: Amount,
    ) -> Result<Baseline, Error> {
        let Baselines { wanted, tallying, .. } = &self.recovery.baselines;
        // It repeats only if the payment that took this pair into its tally failed, or was dropped.
        loop {
            let (caller, mut answer) = oneshot::channel();
            wanted.lock().entry(hub).or_default().push((index, total, caller));
            let _turn = tallying.lock().await;
            if let Ok(baseline) = answer.try_recv() {
                return Ok(baseline);
            }
            let batch = wanted.lock().remove(&hub).unwrap_or_default();
            // In this order, a step that is taken meanwhile is counted twice, which favours its payer.
            let unanswered = self.store.unanswered_at(hub).await?;
            let tally =
                self.store.tally(hub, batch.iter().map(|it| (it.0, it.1)).collect()).await?;
            let recoveries = self.store.recoveries(hub).await?;
            for (index, total, caller) in batch {
                let pair = (index, &tally.pairs[&index]);
                let _ = caller.send(baseline(count, total, pair, &unanswered, &recoveries));
            }
            if let Ok(baseline) = answer.try_recv() {
                return Ok(baseline);
            }
        }
    }
}

/// The most that an attempt can have been charged.
pub fn most(submission: &Submission) -> Amount {
    submission.price.unwrap_or(submission.voucher.total)
}

fn baseline(
    count: CountId,
    total: Amount,
    (index, pair): (AccountIndex, &PairTally),
    unanswered: &[Submission],
    recoveries: &Recoveries,
) -> Baseline {
    let undecided = unanswered.iter().filter(|it| {
        it.voucher.account.index == index
            && it.voucher.total <= total
            && !recoveries.given.contains_key(&it.attempt.0)
    });
    let lowest = undecided.clone().map(|it| it.voucher.total.saturating_sub(most(it)));
    let open = pair.open.iter().map(|&(_, most)| most).chain(undecided.map(most));
    let own = sum(open.chain([pair.takings.taken, recoveries.given_to(index)]));
    Baseline {
        count,
        floor: lowest.fold(total, Amount::min),
        elsewhere: total.max(pair.takings.highest).saturating_sub(own),
    }
}

#[cfg(test)]
mod tests {
    use meterline_protocol::{AttemptId, LedgerId, ProviderId, SecretKey, Voucher};

    use super::*;
    use crate::recovery::PairTakings;

    #[test]
    fn what_the_store_took_recovered_or_left_undecided_was_not_paid_elsewhere() {
        let account = AccountId { hub: HubId(0), index: AccountIndex(3) };
        let (key, ledger) = (SecretKey::from_seed([1; 32]), LedgerId::default());
        let attempt = |id, total| Submission {
            voucher: Voucher::sign(&key, ledger, account, ProviderId(0), Amount(total)),
            attempt: AttemptId([id; 8]),
            price: Some(Amount(10)),
        };
        let takings = PairTakings::of_step(Amount(30), Amount(30));
        let pair = PairTally { takings, ..PairTally::default() };
        let recoveries = Recoveries { given: [([1; 8], (account.index, Amount(10)))].into() };
        let count = CountId { store: 1, generation: 0, began: None };
        for (unanswered, floor, elsewhere) in [
            (vec![], 100, 60),
            (vec![attempt(1, 40), attempt(3, 110)], 100, 60),
            (vec![attempt(2, 50)], 40, 50),
        ] {
            let it = baseline(count, Amount(100), (account.index, &pair), &unanswered, &recoveries);
            assert_eq!((it.floor.0, it.elsewhere.0), (floor, elsewhere));
        }
    }
}
