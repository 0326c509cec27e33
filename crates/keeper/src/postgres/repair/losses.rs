//! No checksum shows that a whole row is gone. The books do: more was received than is charged or credit.

use std::{collections::BTreeMap, time::Duration};

use meterline_orders::{Item, Rows, State};
use meterline_protocol::{AccountId, PublicKey};
use parking_lot::Mutex;
use tokio::time::sleep;
use tokio_postgres::Row;

use super::{
    Database, Repair, Result, Shared, Signer, accounts, opening::Opening, signers::read_call,
};
use crate::{
    Error,
    postgres::{Fault, checksum::encode, import::FIRST_DAY_WITH_ROWS, records::IMBALANCE},
};

/// The checks are paced to read this many rows a second.
const ROWS_PER_SECOND: u64 = 20_000;

/// What the books have of one account, or of all of a signer's.
#[derive(Clone, Copy, Default)]
pub struct Trade {
    /// What was taken, less refunds.
    kept: i64,
    pub sold: i64,
    /// The part of that which cannot have come from a conversion, and so had a signer's row.
    sold_with_row: i64,
    /// What was sold before the books' opening, in calls that no row counts.
    uncounted: i64,
}

pub struct Trades {
    pub by_account: BTreeMap<AccountId, Trade>,
    /// A database has none until a gateway of this release has found it sound.
    opening: Option<Opening>,
}

#[derive(Default)]
pub struct Losses {
    /// The signers that are known to have lost a row, with their gaps.
    pub signers: BTreeMap<PublicKey, i64>,
    /// The gaps of the others, which may as well be lost sales.
    pub unexplained: i64,
}

impl Trade {
    /// What was taken and not charged. Less the credit in a signer's row, it is the most that was lost.
    pub fn gap(self) -> i64 {
        self.kept.saturating_sub(self.sold)
    }
}

/// Such a row has dropped no call, so the table has all that it was charged for.
pub fn may_be_new(rows: &Rows) -> bool {
    rows.balance.floor_ms == 0 && rows.refunds.is_none()
}

impl Database {
    /// Fails, and stops every instance, if a row with money is gone. Returns the pause before the next check.
    pub(crate) async fn check_for_lost_rows(&self) -> Result<Duration, Error> {
        self.shared.checked(self.shared.check_for_lost_rows()).await
    }

    /// It ends only if the store fails.
    pub(crate) async fn keep_checking_for_lost_rows(self, mut pause: Duration) {
        while self.shared.check().is_ok() {
            sleep(pause).await;
            pause = self.check_for_lost_rows().await.unwrap_or(pause);
        }
    }
}

impl Shared {
    async fn check_for_lost_rows(&self) -> Result<Duration> {
        let sums = self.scans.query(IMBALANCE, &[]).await?.remove(0);
        if sums.try_get::<_, i64>(0)? > 0 {
            let look = Repair::new(self.target.connect().await?, self.target.head.owner.name);
            let read = async {
                look.db.script("BEGIN ISOLATION LEVEL REPEATABLE READ").await?;
                look.lost_money().await
            };
            if let lost @ 1.. = look.db.unless_lost(&self.target.url, read).await? {
                return Err(Fault::Damaged(format!(
                    "rows of `signer` or `sale` are lost or changed: {lost} that it received is \
                     neither credit nor charged"
                )));
            }
        }
        Ok(Duration::from_secs(1 + sums.try_get::<_, i64>(1)?.cast_unsigned() / ROWS_PER_SECOND))
    }
}

impl Repair {
    /// What the books lack, unless a signer's damaged row may have it. Such a row stops only its signer.
    pub(super) async fn lost_money(&self) -> Result<i64> {
        let lack = self.imbalance().await?;
        Ok(if lack > 0 && self.damaged_signers().await?.is_empty() { lack } else { 0 })
    }

    /// A lost sale leaves the same gap in a signer's books as a lost row does. So a gap counts only
    /// with a trace of that row: a call that no row counts, or a new row whose calls do not explain it.
    pub(super) async fn losses(&self) -> Result<Losses> {
        if self.imbalance().await? <= 0 || !self.damaged_sales().await?.is_empty() {
            return Ok(Losses::default());
        }
        let (trades, calls) = (self.trades().await?, self.calls_by_signer().await?);
        let judge = |Signer { key, rows, calls: counted, .. }| {
            let is_new = may_be_new(&rows);
            let trade = self.trade_of(&trades, key, &Vec::from_iter(rows.pairs.into_keys()));
            let (count, charged) = calls.get(&key).copied().unwrap_or_default();
            let are_sales_known = trades.opening.is_some() && count == counted;
            let has_trace =
                count > counted || (is_new && (are_sales_known || trade.sold_with_row > charged));
            let sold =
                trade.sold.max(charged.saturating_add(if is_new { trade.uncounted } else { 0 }));
            let sold = sold.saturating_add(rows.balance.unspent.0.cast_signed());
            (key, (Trade { sold, ..trade }.gap(), has_trace))
        };
        let with_no_row = self.unlisted.keys().map(|&key| judge(Signer::new(key, Rows::default())));
        let gaps = Mutex::new(BTreeMap::from_iter(with_no_row));
        self.visit("SELECT key, body FROM signer", |row| {
            if let Some((key, it)) = Signer::read_unless_damaged(row.get(0), row.get(1)).map(judge)
            {
                let gaps = &mut gaps.lock();
                _ = if it.0 > 0 { gaps.insert(key, it) } else { gaps.remove(&key) };
            }
        })
        .await?;
        let mut gaps = gaps.into_inner();
        for row in self.damaged_signers().await? {
            gaps.retain(|key, _| encode(key) != row.get::<_, &[u8]>(0));
        }
        let mut losses = Losses::default();
        for (key, (gap, has_trace)) in gaps.into_iter().filter(|it| it.1.0 > 0) {
            if has_trace {
                losses.signers.insert(key, gap);
            } else {
                losses.unexplained = losses.unexplained.saturating_add(gap);
            }
        }
        // The gaps of earlier losses stay, but the books lack them no longer.
        let sql = "SELECT greatest(sum(charged), 0)::int8 FROM sale WHERE route = 'unknown'";
        let booked: i64 = self.db.query(sql, &[]).await?[0].try_get(0)?;
        Ok(Losses { unexplained: (losses.unexplained - booked).max(0), ..losses })
    }

    /// Adds up the accounts that a signer's row has `listed`, and those of its own that no row has.
    pub(super) fn trade_of(&self, trades: &Trades, key: PublicKey, listed: &[AccountId]) -> Trade {
        let unlisted = self.unlisted.get(&key).into_iter().flatten().map(|it| &it.0);
        let accounts = Vec::from_iter(unlisted.chain(listed).copied());
        let earlier = trades.opening.as_ref().map(|it| it.of(key, &accounts)).unwrap_or_default();
        let first = Trade { kept: -earlier.bare, uncounted: earlier.sold, ..Trade::default() };
        accounts.iter().filter_map(|it| trades.by_account.get(it)).fold(first, |sum, it| Trade {
            kept: sum.kept.saturating_add(it.kept),
            sold: sum.sold.saturating_add(it.sold),
            sold_with_row: sum.sold_with_row.saturating_add(it.sold_with_row),
            ..sum
        })
    }

    pub(super) async fn trades(&self) -> Result<Trades> {
        let sql = format!(
            "SELECT hub, account, sum(kept)::int8, sum(sold)::int8, coalesce(sum(sold) FILTER (
                WHERE day >= coalesce(({FIRST_DAY_WITH_ROWS}), 0)), 0)::int8 FROM (
                SELECT hub, account, taken AS kept, 0 AS sold, 0 AS day FROM pair
                UNION ALL SELECT hub, account, -charged, 0, day FROM sale WHERE route = '{0}'
                UNION ALL SELECT hub, account, 0, charged, day FROM sale WHERE route <> '{0}') t GROUP BY 1, 2",
            Item::refund().route
        );
        let all = Mutex::new(BTreeMap::new());
        self.visit(&sql, |row| {
            let Some(id) = accounts::id(row) else { return };
            let [kept, sold, sold_with_row] = [2, 3, 4].map(|it| row.get(it));
            all.lock().insert(id, Trade { kept, sold, sold_with_row, uncounted: 0 });
        })
        .await?;
        Ok(Trades { by_account: all.into_inner(), opening: self.opening().await? })
    }

    /// How many calls each signer has in the table, and what those were charged.
    pub(super) async fn calls_by_signer(&self) -> Result<BTreeMap<PublicKey, (i64, i64)>> {
        let all = Mutex::new(BTreeMap::<_, (i64, i64)>::new());
        self.visit("SELECT signer, id, body FROM call", |row| {
            let (Ok(key), Some((_, call))) = (borsh::from_slice(row.get(0)), read_call(row)) else {
                return;
            };
            let all = &mut all.lock();
            let (count, charged) = all.entry(key).or_default();
            *count += 1;
            if let State::Closed { closed, .. } = call.state {
                *charged += closed.charge.0.cast_signed();
            }
        })
        .await?;
        Ok(all.into_inner())
    }

    pub(super) async fn visit(&self, select: &str, note: impl Fn(&Row)) -> Result<()> {
        let note = |row: &Row| {
            note(row);
            true
        };
        self.find(select, note).await.map(drop)
    }
}

/// The least that each of these signers must have had of `sum`, which is all that the books lack.
///
/// In books with no opening, their gaps can have more than that, and nothing shows whose it was.
pub fn least_shares(gaps: &[i64], unexplained: i64, sum: i64) -> Vec<i64> {
    let most = |&gap: &i64| i128::from(gap.max(0));
    let excess = gaps.iter().map(most).sum::<i128>() + i128::from(unexplained) - i128::from(sum);
    gaps.iter().map(|it| (most(it) - excess.max(0)).max(0) as i64).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Three signers have every mix of credit and unbooked bare vouchers, and a fourth may have lost a sale.
    #[test]
    fn no_signer_gets_more_than_it_had_and_each_gets_all_if_the_gaps_are_exact() {
        for case in 0..3_i64.pow(7) {
            let digit = |n: usize| case / 3_i64.pow(n as u32) % 3;
            let (credit, bare, sale) = ([0, 1, 2].map(digit), [3, 4, 5].map(digit), digit(6));
            let gaps = [0, 1, 2].map(|n| credit[n] + bare[n]);
            let shares = least_shares(&gaps, sale, credit.iter().sum::<i64>() + sale);
            for n in 0..3 {
                assert!((0..=credit[n]).contains(&shares[n]), "{credit:?} {bare:?}");
                if bare.iter().sum::<i64>() == bare[n] {
                    assert_eq!(shares[n], credit[n], "{credit:?} {bare:?}");
                }
            }
        }
    }
}
