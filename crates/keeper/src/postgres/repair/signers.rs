//! Rebuilds damaged rows of `signer` and `call`. No column of a row that fails its check is believed alone.

use std::collections::{BTreeMap, BTreeSet};

use meterline_host::{Os, System};
use meterline_orders::{Balance, Call, CallId, Rows, State};
use meterline_protocol::{Amount, PublicKey};
use tokio_postgres::Row;

use super::{
    Repair, Result,
    losses::{Losses, least_shares},
};
use crate::postgres::{
    checksum::{decode, encode, unseal},
    signer::{self, Signer},
};

/// The credit of a signer whose own row is damaged.
#[derive(Clone, Copy, Default)]
struct Credit {
    amount: Amount,
    is_confirmed: bool,
    /// Whether it may have had some of the money that nobody gets.
    is_least: bool,
}

impl Repair {
    pub(super) async fn damaged_signers(&self) -> Result<Vec<Row>> {
        let is_sound = |row: &Row| {
            let signer = Signer::read_unless_damaged(row.get(0), row.get(1));
            signer.is_some_and(|it| it.rows.balance.unspent.0.cast_signed() == row.get::<_, i64>(2))
        };
        self.find("SELECT key, body, unspent FROM signer", is_sound).await
    }

    pub(super) async fn signers(&mut self) -> Result<()> {
        let mut keys = self.rekey().await?;
        let losses = self.losses().await?;
        let lost = &losses.signers;
        keys.extend(lost.keys());
        let mut rows = self.damaged_signers().await?;
        let calls = "SELECT signer, id, c.body, key FROM call c LEFT JOIN signer ON key = signer";
        let is_sound =
            |row: &Row| read_call(row).is_some() && row.get::<_, Option<&[u8]>>(3).is_some();
        rows.extend(self.find(calls, is_sound).await?);
        for row in rows {
            keys.insert(decode("signer", row.get(0))?);
        }
        // If a row's key is damaged with its body, its signer is among those that have no row.
        let (mut has_stray, mut with_no_row) = (false, BTreeSet::new());
        for key in keys.iter().chain(self.unlisted.keys()) {
            let rows =
                self.db.query("SELECT body FROM signer WHERE key = $1", &[&encode(key)]).await?;
            match rows.first().map(|row| Signer::read(*key, 0, row.get(0))) {
                Some(read) => has_stray |= read.is_err() && !self.unlisted.contains_key(key),
                None => _ = with_no_row.insert(*key),
            }
        }
        keys.extend(with_no_row.into_iter().filter(|_| has_stray));
        let mut columns = BTreeMap::new();
        for key in keys {
            let bytes = encode(&key);
            let sql = "INSERT INTO signer (key) VALUES ($1) ON CONFLICT DO NOTHING";
            self.db.query(sql, &[&bytes]).await?;
            let sql = "SELECT body, unspent FROM signer WHERE key = $1 FOR UPDATE";
            let row = self.db.query(sql, &[&bytes]).await?.remove(0);
            let is_sound = Signer::read(key, 0, row.try_get(0)?).is_ok();
            if is_sound && !lost.contains_key(&key) {
                self.signer(key, Credit::default()).await?;
            } else {
                columns.insert(key, row.try_get(1)?);
            }
            if !is_sound {
                self.db.query("UPDATE signer SET unspent = 0 WHERE key = $1", &[&bytes]).await?;
            }
        }
        for (key, credit) in self.divide(columns, &losses).await? {
            self.signer(key, credit).await?;
        }
        Ok(())
    }

    /// Gives each body whose key is damaged back to the signer under whose key it is sound.
    async fn rekey(&self) -> Result<BTreeSet<PublicKey>> {
        let is_sound = |row: &Row| Signer::read_unless_damaged(row.get(0), row.get(1)).is_some();
        let mut keys = BTreeSet::new();
        for row in self.find("SELECT key, body FROM signer", is_sound).await? {
            let read = |key: &[u8]| Signer::read_unless_damaged(key, row.get(1));
            let known = "SELECT key FROM signer UNION SELECT signer FROM call";
            let known = self.find(known, |it| read(it.get(0)).is_none()).await?;
            let found = known.iter().find_map(|it| read(it.get(0)));
            let found = found.or_else(|| self.unlisted.keys().find_map(|it| read(&encode(it))));
            let Some(mut signer) = found else { continue };
            let sql = "SELECT key, body FROM signer WHERE key = $1 FOR UPDATE";
            for since in self.db.query(sql, &[&encode(&signer.key)]).await? {
                signer.rows = join(signer.rows, Signer::read(signer.key, 0, since.get(1))?.rows);
            }
            keys.insert(signer.key);
            self.db.query("DELETE FROM signer WHERE key = $1", &[&row.get::<_, &[u8]>(0)]).await?;
            self.db.query(signer::REPLACE, &[&vec![signer.write(0, 0)]]).await?;
        }
        Ok(keys)
    }

    /// The books' balance shows what these signers have together. If their columns `unspent` do not
    /// add up to that, each gets only as much as cannot have been another's.
    async fn divide(
        &self,
        columns: BTreeMap<PublicKey, i64>,
        Losses { signers: lost, unexplained }: &Losses,
    ) -> Result<Vec<(PublicKey, Credit)>> {
        let are_sales_sound = self.damaged_sales().await?.is_empty();
        let mut left = if are_sales_sound { self.imbalance().await?.max(0) } else { i64::MAX };
        let do_add_up = columns.values().map(|it| i128::from(*it).abs()).sum::<i128>()
            == left.into()
            && columns.keys().all(|it| self.unlisted.contains_key(it));
        // The books add up just the same if it is a sale that was lost.
        let is_alone = lost.is_empty() && *unexplained == 0;
        let is_confirmed = are_sales_sound && is_alone && (do_add_up || columns.len() == 1);
        let mut gaps = Vec::new();
        if are_sales_sound && !is_confirmed && !columns.is_empty() {
            let trades = self.trades().await?;
            let of_damaged = |key| self.trade_of(&trades, key, &[]).gap();
            gaps.extend(columns.keys().map(|it| lost.get(it).copied().unwrap_or(of_damaged(*it))));
        }
        let shares = least_shares(&gaps, *unexplained, left);
        let has_rest = shares.iter().sum::<i64>() < left;
        let mut credits = Vec::new();
        for (n, (key, column)) in columns.into_iter().enumerate() {
            let (amount, is_least) = match (is_confirmed, are_sales_sound) {
                (true, _) if do_add_up => (column, false),
                (true, _) => (left, false),
                (false, true) => (shares[n], has_rest && shares[n] < gaps[n]),
                (false, false) => (column.min(self.taken_from(key).await?), false),
            };
            let amount = amount.clamp(0, left);
            left -= amount;
            let amount = Amount(amount.cast_unsigned());
            credits.push((key, Credit { amount, is_confirmed, is_least }));
        }
        Ok(credits)
    }

    /// The rows of a signer whose own is damaged or lost, and what must be said of them.
    async fn rebuild(&self, key: PublicKey, credit: Credit, now_ms: u64) -> Result<(Rows, String)> {
        let mut said = String::new();
        let mut rows = Rows::with_credit(credit.amount);
        (rows.balance.pledged, rows.balance.floor_ms) = (credit.amount, now_ms);
        let unsent = self.undo_unsent_refunds(key).await?;
        self.recall(key, &mut rows).await?;
        rows.balance.changed_s = (now_ms / 1000) as u32;
        if !credit.is_confirmed {
            said += " The books do not confirm that, so it buys work and is not refunded.";
        } else if self.ancestors().await?.is_none_or(|it| !it.is_empty()) {
            said += " How much of that a backup brought back is \
                             unknown. So it buys work, and is refunded only after `meterline refunds --release`.";
        } else {
            rows.balance.pledged = Amount::ZERO;
        }
        if unsent > Amount::ZERO {
            rows.balance.unspent += unsent;
            rows.balance.pledged += unsent;
            said += &format!(
                " Of its credit, {unsent} is a refund that the ledger does not count as paid. It \
                         buys work, and is refunded after `meterline refunds --release`."
            );
        }
        rows.balance.doubted = rows.balance.pledged;
        Ok((rows, said))
    }

    /// It keeps the calls that have ended, so that their answers can be fetched. The others cost nothing.
    async fn signer(&mut self, key: PublicKey, credit: Credit) -> Result<()> {
        let (db, bytes) = (&self.db, encode(&key));
        let sql = "SELECT body, is_undecided, now_ms(), is_refunding FROM signer
                   WHERE key = $1 FOR UPDATE";
        let row = db.query(sql, &[&bytes]).await?.remove(0);
        let now_ms = row.try_get::<_, i64>(2)?.cast_unsigned();
        let mut said = String::new();
        let mut rows = match Signer::read(key, 0, row.try_get(0)?) {
            Ok(Signer { mut rows, .. }) => {
                let lost = credit.amount;
                if lost > Amount::ZERO || credit.is_least {
                    // So no later repair takes it for a new row again.
                    rows.balance.floor_ms = rows.balance.floor_ms.max(now_ms);
                }
                if lost > Amount::ZERO {
                    rows.balance.unspent += lost;
                    rows.balance.pledged += lost;
                    rows.balance.doubted += lost;
                    said = format!(
                        " Of that, {lost} was in a lost row, and whether as credit or as sales is unknown. \
                         So it buys work, and is refunded only after `meterline refunds --release`."
                    );
                }
                rows
            }
            Err(_) => {
                let rows;
                (rows, said) = self.rebuild(key, credit, now_ms).await?;
                let is_unsent = self.unsent.keys().any(|it| it.0 == key);
                if row.try_get(1)? || (!is_unsent && row.try_get(3)?) {
                    said += " A payment or a refund was under way, whose outcome is unknown.";
                }
                rows
            }
        };
        if credit.is_least {
            said += " Whether it had more is unknown.";
        }
        let unspent = rows.balance.unspent;
        let (held, due, reserved, unconfirmed, unused_rows) = Default::default();
        rows.balance = Balance { held, due, reserved, unconfirmed, unused_rows, ..rows.balance };
        rows.queue.clear();
        for row in
            db.query("SELECT signer, id, body FROM call WHERE signer = $1", &[&bytes]).await?
        {
            let id: &[u8] = row.try_get(1)?;
            match read_call(&row).filter(|it| matches!(it.1.state, State::Closed { .. })) {
                Some((id, call)) => {
                    rows.balance.unconfirmed += call.state.unconfirmed();
                    rows.calls.insert(id, call);
                }
                None => {
                    let dated_ms = decode("call", id).map_or(0, CallId::unix_ms);
                    let most = now_ms + meterline_orders::MAX_AHEAD_MS;
                    rows.balance.floor_ms = rows.balance.floor_ms.max(dated_ms.clamp(now_ms, most));
                    db.query("DELETE FROM call WHERE (id, signer) = ($1, $2)", &[&id, &bytes])
                        .await?;
                }
            }
        }
        db.query(signer::REPLACE, &[&vec![Signer::new(key, rows).write(0, 0)]]).await?;
        let version = Os.random().cast_signed() | 1 << 62;
        db.query("UPDATE signer SET version = $2 WHERE key = $1", &[&bytes, &version]).await?;
        self.done.push(format!("Signer {key} is served again, with {unspent} of credit.{said}"));
        Ok(())
    }
}

/// The row has its signer, its id and its body.
pub fn read_call(row: &Row) -> Option<(CallId, Box<Call>)> {
    let key: (PublicKey, CallId) =
        (decode("call", row.get(0)).ok()?, decode("call", row.get(1)).ok()?);
    Some((key.1, unseal("call", key, row.get(2)).ok()?))
}

/// `since` are the rows that a signer has had while its `old` ones were under another key.
fn join(old: Rows, mut since: Rows) -> Rows {
    since.balance.unspent += old.balance.unspent;
    since.balance.pledged += old.balance.pledged;
    since.balance.doubted += old.balance.doubted;
    since.balance.floor_ms = since.balance.floor_ms.max(old.balance.floor_ms);
    since.refunds = since.refunds.or(old.refunds);
    let is_missing = |account| !since.pairs.contains_key(&account);
    since.attempts.extend(old.attempts.into_iter().filter(|it| is_missing(it.0.account)));
    since.pairs = old.pairs.into_iter().chain(since.pairs).collect();
    since
}
