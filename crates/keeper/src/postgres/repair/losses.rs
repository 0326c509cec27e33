//! No checksum shows that a whole row is gone. The books do: more was received than is charged or credit.

use std::{collections::BTreeMap, time::Duration};

use meterline_orders::{Item, State};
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
        records::IMBALANCE,
        recovery::bare_pairs_name,
    },
    recovery::BarePairs,
};

/// The checks are paced to read this many rows a second.
const ROWS_PER_SECOND: u64 = 20_000;

/// What the books have of one account, or of all of a signer's.
#[derive(Clone, Copy, Default)]
struct Trade {
    /// What was taken, less refunds.
    kept: i64,
    sold: i64,
    is_bare: bool,
}

/// The credit that the books show of a signer whose row was lost, beyond what a new row has.
#[derive(Clone, Copy)]
pub struct Lost {
    pub credit: i64,
    /// Whether that may include bare vouchers, and so is only the most that it can have had.
    pub is_bound: bool,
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
            let look = Repair::new(self.target.connect().await?);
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

    /// The signers whose rows were lost, each with the credit that its accounts' books show.
    ///
    /// One that has come back since has a new row. A lost sale would leave the same gap in its books, so
    /// a row counts only if it may be new: it has dropped no call and had no refund, or it lacks some calls.
    pub(super) async fn lost_signers(&self) -> Result<BTreeMap<PublicKey, Lost>> {
        if self.imbalance().await? <= 0 || !self.damaged_sales().await?.is_empty() {
            return Ok(BTreeMap::new());
        }
        let (trades, calls) = (self.trades().await?, self.calls_by_signer().await?);
        let trade_of = |key, listed: &[AccountId]| {
            let unlisted = self.unlisted.get(&key).into_iter().flatten().map(|it| &it.0);
            let all = unlisted.chain(listed).filter_map(|it| trades.get(it));
            all.fold(Trade::default(), |sum, it| Trade {
                kept: sum.kept.saturating_add(it.kept),
                sold: sum.sold.saturating_add(it.sold),
                is_bare: sum.is_bare || it.is_bare,
            })
        };
        let credit =
            |it: Trade| Lost { credit: it.kept.saturating_sub(it.sold), is_bound: it.is_bare };
        let unlisted = self.unlisted.keys().map(|&key| (key, credit(trade_of(key, &[]))));
        let lost = Mutex::new(BTreeMap::from_iter(unlisted.filter(|it| it.1.credit > 0)));
        let damaged = self.damaged_signers().await?;
        self.visit("SELECT key, body FROM signer", |row| {
            let Some(signer) = Signer::read_unless_damaged(row.get(0), row.get(1)) else { return };
            let trade = trade_of(signer.key, &Vec::from_iter(signer.rows.pairs.into_keys()));
            let (count, charged) = calls.get(&signer.key).copied().unwrap_or_default();
            let may_be_new = signer.rows.balance.floor_ms == 0 && signer.rows.refunds.is_none();
            let shown = credit(Trade { sold: trade.sold.max(charged), ..trade });
            let rest = shown.credit.saturating_sub(signer.rows.balance.unspent.0.cast_signed());
            let is_explained = shown.is_bound || !damaged.is_empty();
            if (may_be_new || count > signer.calls) && rest > 0 && !is_explained {
                lost.lock().insert(signer.key, Lost { credit: rest, ..shown });
            } else {
                lost.lock().remove(&signer.key);
            }
        })
        .await?;
        let mut lost = lost.into_inner();
        for row in damaged {
            lost.retain(|key, _| encode(key) != row.get::<_, &[u8]>(0));
        }
        Ok(lost)
    }

    /// It leaves out the accounts that may have paid only by bare vouchers, which never become credit.
    async fn trades(&self) -> Result<BTreeMap<AccountId, Trade>> {
        let sql = format!(
            "SELECT hub, account, sum(kept)::int8, sum(sold)::int8 FROM (
                SELECT hub, account, taken AS kept, NULL::int8 AS sold FROM pair
                UNION ALL SELECT hub, account, -charged, 0 FROM sale WHERE route = '{0}'
                UNION ALL SELECT hub, account, 0, charged FROM sale WHERE route <> '{0}') t GROUP BY 1, 2",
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
            let (Some(id), sold) = (accounts::id(row), row.get::<_, Option<i64>>(3)) else {
                return;
            };
            let is_bare =
                bare.get(&bare_pairs_name(id.hub)).is_some_and(|it| it.contains(id.index));
            if sold.is_some() || !is_bare {
                all.lock().insert(id, Trade { kept: row.get(2), sold: sold.unwrap_or(0), is_bare });
            }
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
