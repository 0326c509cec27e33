//! Which pairs may have paid by bare vouchers. The rules of orders see none of those, so they may
//! presume that such a pair has paid only by a tally.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{AccountId, AccountIndex, Amount, HubId};
use parking_lot::Mutex;

use crate::{Error, exposure::sum, hubs::Hubs, line::Lines, sales::Trading};

const BYTES: usize = 2048;

/// One hub's pairs. Each is noted before its voucher is checked, so they share a fixed number of bits.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BarePairs {
    bits: Box<[u8; BYTES]>,
    /// Whether it has those whose vouchers were taken before the store kept this record.
    has_earlier: bool,
}

impl Default for BarePairs {
    fn default() -> Self {
        Self { bits: Box::new([0; BYTES]), has_earlier: false }
    }
}

impl BarePairs {
    pub fn contains(&self, account: AccountIndex) -> bool {
        let (byte, bit) = place(account);
        self.bits[byte] & bit != 0
    }

    fn insert(&mut self, account: AccountIndex) {
        let (byte, bit) = place(account);
        self.bits[byte] |= bit;
    }

    pub fn add(&mut self, other: &Self) {
        self.bits.iter_mut().zip(other.bits.iter()).for_each(|(ours, theirs)| *ours |= theirs);
        self.has_earlier |= other.has_earlier;
    }
}

fn place(AccountIndex(index): AccountIndex) -> (usize, u8) {
    (index as usize / 8 % BYTES, 1 << (index % 8))
}

/// This process's notes. Those that come during one write share the next.
#[derive(Default)]
pub struct Notes {
    wanted: Mutex<BTreeMap<HubId, BarePairs>>,
    saved: Mutex<BTreeMap<HubId, BarePairs>>,
    /// By hub, and by the low byte of the account, which bounds their number.
    lines: Lines<(HubId, u8)>,
    writing: tokio::sync::Mutex<()>,
}

impl Hubs {
    /// It must have succeeded before a bare voucher of the pair is sent or taken.
    pub async fn note_bare_pair(&self, AccountId { hub, index }: AccountId) -> Result<(), Error> {
        let Notes { wanted, saved, lines, writing } = &self.recovery.bare_pairs;
        let is_saved = || saved.lock().get(&hub).is_some_and(|it| it.contains(index));
        let is_ready = is_saved();
        if !is_ready {
            wanted.lock().entry(hub).or_default().insert(index);
        }
        let _place = lines.turn((hub, index.0 as u8), is_ready).await;
        if is_ready || is_saved() {
            return Ok(());
        }
        let _turn = writing.lock().await;
        if !is_saved() {
            let pairs = wanted.lock()[&hub].clone();
            let all = Box::pin(self.store.add_bare_pairs(hub, pairs)).await?;
            Box::pin(self.store.synced()).await?;
            saved.lock().insert(hub, all);
        }
        Ok(())
    }

    /// Completes the records of a store that an earlier release wrote.
    pub async fn find_earlier_bare_pairs(&self) -> Result<(), Error> {
        let mut hubs = Vec::new();
        for hub in self.store.takings().await?.into_keys() {
            let pairs = self.store.add_bare_pairs(hub, BarePairs::default()).await?;
            hubs.extend((!pairs.has_earlier).then_some(hub));
        }
        if hubs.is_empty() {
            return Ok(());
        }
        let Trading { days, taken, .. } = self.store.trading().await?;
        for hub in hubs {
            let by_orders = sum(days.values().filter_map(|day| day.received.get(&hub).copied()));
            let has_any = taken.get(&hub).is_some_and(|&all| all > by_orders);
            let pairs = if has_any { self.stale_pairs(hub).await? } else { BarePairs::default() };
            self.store.add_bare_pairs(hub, BarePairs { has_earlier: true, ..pairs }).await?;
        }
        Ok(())
    }

    /// A step that was taken already matters only if it can lie in a gap of its pair's row, or above
    /// that row's total.
    async fn stale_pairs(&self, hub: HubId) -> Result<BarePairs, Error> {
        let signers = self.store.accounts().await?.signers;
        let rows = signers.values().flat_map(|rows| &rows.pairs).filter(|it| it.0.hub == hub);
        let rows = Vec::from_iter(rows);
        let ceilings = rows.iter().map(|(account, _)| (account.index, Amount::MAX)).collect();
        let (tally, mut pairs) = (self.store.tally(hub, ceilings).await?, BarePairs::default());
        for (account, row) in rows {
            if tally.pairs[&account.index].takings.highest > row.newest || !row.gaps.is_empty() {
                pairs.insert(account.index);
            }
        }
        Ok(pairs)
    }
}
