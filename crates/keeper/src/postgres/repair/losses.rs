//! No checksum shows that a whole row is gone. The books do: more was received than is charged or credit.

use std::{collections::BTreeMap, time::Duration};

use meterline_orders::{Item, Rows, State};
use meterline_protocol::{AccountId, PublicKey};
use parking_lot::Mutex;
use tokio::time::sleep;
use tokio_postgres::Row;

use super::{Database, Repair, Result, Shared, Signer, accounts, signers::read_call};
use crate::{
    Error,
    postgres::{
        Fault,
        checksum::{encode, unseal},
        import::FIRST_DAY_WITH_ROWS,
        records::IMBALANCE,
        recovery::bare_pairs_name,
    },
    recovery::BarePairs,
};

/// The checks are paced to read this many rows a second.
const ROWS_PER_SECOND: u64 = 20_000;

/// What the books have of one account, or of all of a signer's.
#[derive(Clone, Copy, Default)]
pub struct Trade {
    /// What was taken, less refunds.
    kept: i64,
    sold: i64,
    /// The part of that which cannot have come from a conversion, and so had a signer's row.
    sold_with_row: i64,
    is_bare: bool,
}

pub type Trades = BTreeMap<AccountId, Trade>;

/// What was taken from a signer and is neither charged nor in its row: the most that it can have lost.
#[derive(Clone, Copy)]
pub struct Gap {
    pub amount: i64,
    /// Whether that may include bare vouchers, which never were credit.
    pub is_bare: bool,
}

#[derive(Default)]
pub struct Losses {
    /// The signers that are known to have lost a row.
    pub signers: BTreeMap<PublicKey, Gap>,
    /// The gaps of the others, which may as well be lost sales.
    pub unexplained: i64,
}

impl Trade {
    pub fn gap(self) -> Gap {
        Gap { amount: self.kept.saturating_sub(self.sold), is_bare: self.is_bare }
    }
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
    /// with a trace of that row: a call that no row counts, or a sale that a new row did not make.
    pub(super) async fn losses(&self) -> Result<Losses> {
        if self.imbalance().await? <= 0 || !self.damaged_sales().await?.is_empty() {
            return Ok(Losses::default());
        }
        let (trades, calls) = (self.trades().await?, self.calls_by_signer().await?);
        let judge = |Signer { key, rows, calls: counted, .. }| {
            let trade = self.trade_of(&trades, key, &Vec::from_iter(rows.pairs.into_keys()));
            let (count, charged) = calls.get(&key).copied().unwrap_or_default();
            // Such a row has dropped no call, so the table has all that it was charged for.
            let may_be_new = rows.balance.floor_ms == 0 && rows.refunds.is_none();
            let has_trace = count > counted || (may_be_new && trade.sold_with_row > charged);
            let sold = trade.sold.max(charged).saturating_add(rows.balance.unspent.0.cast_signed());
            (key, (Trade { sold, ..trade }.gap(), has_trace))
        };
        let with_no_row = self.unlisted.keys().map(|&key| judge(Signer::new(key, Rows::default())));
        let gaps = Mutex::new(BTreeMap::from_iter(with_no_row));
        self.visit("SELECT key, body FROM signer", |row| {
            if let Some((key, it)) = Signer::read_unless_damaged(row.get(0), row.get(1)).map(judge)
            {
                let gaps = &mut gaps.lock();
                _ = if it.0.amount > 0 { gaps.insert(key, it) } else { gaps.remove(&key) };
            }
        })
        .await?;
        let mut gaps = gaps.into_inner();
        for row in self.damaged_signers().await? {
            gaps.retain(|key, _| encode(key) != row.get::<_, &[u8]>(0));
        }
        let mut losses = Losses::default();
        for (key, (gap, has_trace)) in gaps.into_iter().filter(|it| it.1.0.amount > 0) {
            if has_trace {
                losses.signers.insert(key, gap);
            } else if !gap.is_bare {
                losses.unexplained = losses.unexplained.saturating_add(gap.amount);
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
        let all = unlisted.chain(listed).filter_map(|it| trades.get(it));
        all.fold(Trade::default(), |sum, it| Trade {
            kept: sum.kept.saturating_add(it.kept),
            sold: sum.sold.saturating_add(it.sold),
            sold_with_row: sum.sold_with_row.saturating_add(it.sold_with_row),
            is_bare: sum.is_bare || it.is_bare,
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
        let (mut trades, mut bare) = (BTreeMap::new(), BTreeMap::new());
        let records = "SELECT name, body FROM record WHERE starts_with(name, 'bare pairs ')";
        for row in self.db.query(records, &[]).await? {
            let name: String = row.try_get(0)?;
            let pairs = unseal::<BarePairs>("record", &name, row.try_get(1)?).ok();
            bare.extend(pairs.map(|it| (name, it)));
        }
        let all = Mutex::new(&mut trades);
        self.visit(&sql, |row| {
            let Some(id) = accounts::id(row) else { return };
            let is_bare =
                bare.get(&bare_pairs_name(id.hub)).is_some_and(|it| it.contains(id.index));
            let [kept, sold, sold_with_row] = [2, 3, 4].map(|it| row.get(it));
            all.lock().insert(id, Trade { kept, sold, sold_with_row, is_bare });
        })
        .await?;
        Ok(trades)
    }

    /// How many calls each signer has in the table, and what those were charged.
    async fn calls_by_signer(&self) -> Result<BTreeMap<PublicKey, (i64, i64)>> {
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

    async fn visit(&self, select: &str, note: impl Fn(&Row)) -> Result<()> {
        let note = |row: &Row| {
            note(row);
            true
        };
        self.find(select, note).await.map(drop)
    }
}

/// The least that each of these signers must have had of `sum`, which is all that the books lack.
///
/// What their gaps have beyond that was paid by bare vouchers, and nothing shows by whose.
pub fn least_shares(gaps: &[Gap], unexplained: i64, sum: i64) -> Vec<i64> {
    let most = |gap: &Gap| i128::from(gap.amount.max(0));
    let excess = gaps.iter().map(most).sum::<i128>() + i128::from(unexplained) - i128::from(sum);
    // An earlier release did not note who has paid by them.
    let are_notes_whole =
        gaps.iter().filter(|it| !it.is_bare).map(most).sum::<i128>() <= sum.into();
    let least = |gap: &Gap| match are_notes_whole && !gap.is_bare {
        true => most(gap),
        false => (most(gap) - excess.max(0)).max(0),
    };
    gaps.iter().map(|it| least(it) as i64).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Three signers have every mix of credit and bare vouchers, and a fourth may have lost a sale.
    #[test]
    fn no_signer_gets_more_than_it_had_and_a_sole_doubt_is_resolved() {
        for (case, is_noted) in (0..3_i64.pow(7)).flat_map(|it| [(it, false), (it, true)]) {
            let digit = |n: usize| case / 3_i64.pow(n as u32) % 3;
            let (credit, bare) = ([0, 1, 2].map(digit), [3, 4, 5].map(digit));
            let sale = if is_noted { digit(6) } else { 0 };
            let gap =
                |n: usize| Gap { amount: credit[n] + bare[n], is_bare: is_noted && bare[n] > 0 };
            let shares = least_shares(&[0, 1, 2].map(gap), sale, credit.iter().sum::<i64>() + sale);
            let is_sole = bare.iter().filter(|it| **it > 0).count() < 2;
            for n in 0..3 {
                assert!((0..=credit[n]).contains(&shares[n]), "{credit:?} {bare:?}");
                if is_noted && (is_sole || bare[n] == 0) {
                    assert_eq!(shares[n], credit[n], "{credit:?} {bare:?}");
                }
            }
        }
    }
}
