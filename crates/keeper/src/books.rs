//! A provider's books: what its store has sold, beside what the ledger has paid or owes.

use std::{collections::BTreeMap, time::Duration};

use futures_util::future::try_join_all;
use meterline_client::{Client, Provider};
use meterline_host::keyfile;
use meterline_protocol::{
    Amount, Height, HubId,
    ledger::{Float, HubInfo, ProviderInfo},
};
use tokio::time::{Instant, sleep};

use crate::{
    Error, Keeper, Location, Storage,
    hubs::Hubs,
    payouts::{Movement, Payouts, Reading, Trail},
    postgres::Database,
    sales::{Day, Trading},
    store::{HubView, Store},
};

/// How often a seller looks at its hot key. It reads the payouts if that has sent or received anything.
const BALANCE_INTERVAL: Duration = Duration::from_secs(10);
/// Anyone may claim for a provider, so the payouts are read at least this often. That also saves how far a
/// seller has looked, so it is well within the time for which the ledger keeps a block.
const PAYOUTS_INTERVAL: Duration = Duration::from_secs(240);
const BLOCKS_AT_ONCE: u64 = 64;

pub struct Books {
    pub trading: Trading,
    pub payouts: Payouts,
    pub hubs: BTreeMap<HubId, AtHub>,
    pub float: Float,
    /// Whether every live hub could be asked for its anchor. If not, it may be an old copy.
    pub is_witnessed: bool,
}

/// Over all time.
#[derive(Clone, Copy, Debug)]
pub struct AtHub {
    pub paid: Amount,
    pub claimable: Amount,
    /// Taken on receipts that a later root, or their presentation, can still pay.
    pub unsealed: Amount,
    /// Taken on receipts that are neither paid nor can still be, by the store's own count.
    pub unpaid: Amount,
}

impl Books {
    /// It needs no key, and the store may be in use.
    pub async fn read(client: &Client, location: Location) -> Result<Self, Error> {
        let id = match &location {
            Location::File(file) => Store::provider_of(file)?,
            Location::Postgres(url) => Database::provider_of(url).await?,
        };
        // All that is asked is public, so any key will do.
        let provider = Provider::new(client, id, keyfile::generate());
        let keeper = Keeper::inspect(provider, location).await?;
        keeper.hubs.check_against_ledger(&keeper.provider().info().await?).await?;
        if let Storage::Postgres(database) = keeper.store() {
            database.check_standby().await?;
        }
        let (hubs, store) = (&keeper.hubs, keeper.store());
        // Each of these is read after all that it must include, so the sums hold while payments go on.
        let (mut payouts, takings) = (store.payouts().await?, store.takings().await?);
        let mut views = BTreeMap::new();
        for &hub in takings.keys() {
            views.extend(store.view(hub).await?.map(|view| (hub, view)));
        }
        let reading = hubs.read_payouts(&payouts, None).await?;
        let us = keeper.provider().info().await?;
        let infos = client.ledger().hubs().await?;
        let is_witnessed = hubs.witnesses.check_by_token(store, &infos).await?;
        let presented = try_join_all(infos.iter().map(|info| hubs.presented(info))).await?;
        let roots = try_join_all(infos.iter().map(|info| hubs.earnings(info))).await?;
        let (float, trading) = (hubs.float().await?, store.trading().await?);
        payouts.note(Day::today(), &reading);
        let at_hubs = infos.iter().zip(roots).zip(presented).map(|((info, root), presented)| {
            let due = takings.get(&info.id).map_or(Amount::ZERO, |it| it.due(root.epoch));
            let taken = trading.taken.get(&info.id).copied().unwrap_or_default();
            let unsealed = taken.saturating_sub(due).saturating_sub(presented);
            let unpaid = views.get(&info.id).map(|HubView { takings, record, .. }| {
                match info.window_closed {
                    true => record.count.unpaid(root, presented, takings).max(record.lost),
                    false => {
                        let for_sealed = presented.saturating_sub(takings.beyond(root.epoch));
                        record.count.shortfall(root, takings).saturating_sub(for_sealed)
                    }
                }
            });
            let at_hub = AtHub {
                unpaid: unpaid.unwrap_or_default(),
                paid: us.paid_by(info.id) + presented,
                claimable: root.earned.saturating_sub(us.paid_by(info.id)),
                unsealed: if info.window_closed { Amount::ZERO } else { unsealed },
            };
            (info.id, at_hub)
        });
        Ok(Self { hubs: at_hubs.collect(), trading, payouts, float, is_witnessed })
    }
}

impl Hubs {
    /// It ends only if the store fails. A reading that is missed is made up for by the next.
    pub async fn keep_noting_payouts(&self) {
        let mut last = None;
        while !self.note_payouts(&mut last).await.is_err_and(|error| error.is_fatal()) {
            sleep(BALANCE_INTERVAL).await;
        }
    }

    /// Fees count from a store's first reading, so that must come before the watcher spends any.
    pub async fn note_first_reading(&self) -> Result<(), Error> {
        if self.store.payouts().await?.last().is_none() {
            self.note_payouts(&mut None).await?;
        }
        Ok(())
    }

    async fn note_payouts(&self, last: &mut Option<(Reading, Instant)>) -> Result<(), Error> {
        if let Some((last, at)) = last
            && at.elapsed() < PAYOUTS_INTERVAL
            && last.key == self.provider.key().public()
            && let (height, balance) = self.balance_of(&self.provider.info().await?, false).await?
            && balance == last.balance
            && self.provider.client().ledger().last_sent(last.key).await? <= last.heights.1
        {
            last.heights.1 = height;
            return Ok(());
        }
        let unchanged = last.as_ref().map(|(last, _)| last);
        let reading = self.read_payouts(&self.store.payouts().await?, unchanged).await?;
        self.store.note_payouts(Day::today(), reading.clone()).await?;
        *last = Some((reading, Instant::now()));
        Ok(())
    }

    /// It reads the blocks since what is `noted`. Up to `unchanged`, the hot key sent and received nothing.
    async fn read_payouts(
        &self,
        noted: &Payouts,
        unchanged: Option<&Reading>,
    ) -> Result<Reading, Error> {
        let ledger = self.provider.client().ledger();
        let first = ledger.reach(Height(0)).await?;
        let us = self.provider.info().await?;
        let mut paid = BTreeMap::new();
        for info in ledger.hubs().await? {
            let sum = us.paid_by(info.id) + self.presented(&info).await?;
            paid.extend((sum > Amount::ZERO).then_some((info.id, sum)));
        }
        let (height, balance) = self.balance_of(&us, noted.last().is_none()).await?;
        let (heights, (movements, lacks_blocks)) = ((first, height), Default::default());
        let mut reading = Reading { heights, key: us.key, balance, paid, movements, lacks_blocks };
        if let Some(last) = noted.last().filter(|last| first >= last.heights.1) {
            // Somebody else's claim leaves the hot key's balance as it is.
            let unchanged = unchanged.filter(|it| [it.key, last.key] == [us.key; 2]);
            let after = match (reading.paid_since(last), unchanged) {
                (Amount::ZERO, Some(unchanged)) => last.heights.1.max(unchanged.heights.1),
                _ => last.heights.1,
            };
            let trail = Trail::new(&us, last.key);
            (reading.movements, reading.lacks_blocks) =
                self.movements(trail, after, height).await?;
        }
        Ok(reading)
    }

    /// The hot key's [balance](Reading::balance), and the last block that it includes. A start waits
    /// for the reading that `is_first`, so that one waits for no block.
    async fn balance_of(
        &self,
        us: &ProviderInfo,
        is_first: bool,
    ) -> Result<(Height, Amount), Error> {
        let ledger = self.provider.client().ledger();
        let read = async || {
            let float = if us.payee == us.key { ledger.float(us.id).await? } else { None };
            let in_float = float.map_or(Amount::ZERO, |it| it.held.saturating_add(it.refunded));
            Ok::<_, Error>(ledger.balance(us.key).await?.saturating_add(in_float))
        };
        let mut height = ledger.reach(Height(0)).await?;
        let mut balance = read().await?;
        // It reads again only once, since a slow link may never fit between two blocks.
        let has_moved = match is_first {
            true => ledger.reach(Height(0)).await? > height,
            false => ledger.block(Height(height.0 + 1)).await?.is_some(),
        };
        if has_moved {
            height = ledger.reach(Height(height.0 + 1)).await?;
            balance = read().await?;
        }
        Ok((height, balance))
    }

    /// Ours in the blocks `(after, last]`, and whether some may be missing.
    async fn movements(
        &self,
        mut trail: Trail,
        after: Height,
        mut last: Height,
    ) -> Result<(Vec<Movement>, bool), Error> {
        let client = self.provider.client();
        let (terms, mut movements) = (client.terms().await?, Vec::new());
        while last > after {
            let before = last.0.saturating_sub(BLOCKS_AT_ONCE).max(after.0);
            let reads = (before + 1..=last.0).map(|it| client.ledger().block(Height(it)));
            let blocks = try_join_all(Vec::from_iter(reads)).await?;
            let newer = movements.len();
            for block in blocks.iter().flatten().rev() {
                let ours = |entry| trail.read(entry, &block.header, &terms);
                movements.extend(block.entries.iter().rev().filter_map(ours));
            }
            movements[newer..].reverse();
            if blocks[0].is_none() {
                return Ok((movements, true));
            }
            last = Height(before);
        }
        Ok((movements, trail.may_hide_fees()))
    }

    /// What our presented receipts have been paid.
    async fn presented(&self, info: &HubInfo) -> Result<Amount, Error> {
        if info.frozen.is_none() {
            return Ok(Amount::ZERO);
        }
        Ok(self.provider.client().ledger().recovered(info.id, self.provider.id()).await?)
    }
}
