//! What [`crate::recovery`] needs for bare vouchers: their attempts and steps, and tallies of pairs.

use std::collections::BTreeMap;

use borsh::BorshDeserialize;
use meterline_protocol::{AccountId, AccountIndex, Amount, AttemptId, Epoch, HubId, Submission};
use tokio_postgres::Row;

use super::{
    Database, Result,
    checksum::{check_sums, damaged, decode, encode, seal, unseal},
    connection::Parameters,
    hubs,
    signer::Signer,
    writes::StepWrite,
};
use crate::{
    Error, Request,
    recovery::{PairRecord, PairTakings, Recoveries, Tally},
    store::{Accounts, HubView, Step},
};

/// It is one statement, so that all its parts are of one commit. The first are as [`hubs::view`] reads.
const TALLY: &str = "
    SELECT *, 'hub', NULL::bytea FROM hub_with_revenue WHERE id = $1
    UNION ALL SELECT NULL, account, highest, NULL, NULL, epoch, taken, NULL, checksum, 'pair', start
        FROM pair WHERE hub = $1 AND (account = ANY ($2) OR EXISTS (SELECT FROM signer WHERE is_undecided))
    UNION ALL SELECT NULL, NULL, NULL, NULL, NULL, epoch, sum(taken)::int8, NULL, NULL, 'epoch', NULL
        FROM pair WHERE hub = $1 GROUP BY epoch
    UNION ALL SELECT NULL, NULL, body, NULL, NULL, NULL, NULL, NULL, NULL, 'signer', key
        FROM signer WHERE is_undecided";
const STEPS: &str = "SELECT key, body FROM step WHERE key BETWEEN $1 AND $2";
const ATTEMPTS: &str = "SELECT key, body FROM attempt WHERE key BETWEEN $1 AND $2";
/// Both are remembered for 25 hours, and an attempt for `$3` days more.
const ADD_STEP: &str =
    "INSERT INTO step VALUES ($1, $2, now_ms() + 90000000) ON CONFLICT DO NOTHING";
pub const ADD_ATTEMPT: &str = "
    INSERT INTO attempt VALUES ($1, $2, now_ms() + 90000000 + $3::int8 * 86400000)
    ON CONFLICT (key) DO UPDATE SET until_ms = excluded.until_ms";

impl Database {
    pub(crate) async fn update_recoveries<T>(
        &self,
        hub: HubId,
        change: impl Fn(&mut HubView, &mut Recoveries) -> (T, Amount),
    ) -> Result<T, Error> {
        self.shared.checked(self.shared.update_hub(hub, true, change)).await
    }

    /// Tallies each account in `ceilings` up to its ceiling. It can read all of the hub's pairs.
    pub(crate) async fn tally(
        &self,
        hub: HubId,
        ceilings: BTreeMap<AccountIndex, Amount>,
    ) -> Result<Tally, Error> {
        let read = async {
            let accounts = Vec::from_iter(ceilings.keys().map(|index| i64::from(index.0)));
            let rows = self.shared.scans.query(TALLY, &[&i32::from(hub.0), &accounts]).await?;
            tally(hub, &ceilings, rows)
        };
        self.shared.checked(read).await
    }

    /// Reads the rows of all signers, without their calls.
    pub async fn accounts(&self) -> Result<Accounts, Error> {
        let read = async {
            let mut accounts = Accounts::default();
            let sql = "SELECT key, body FROM signer";
            for row in self.shared.scans.query(sql, &[]).await? {
                let signer = Signer::read_unless_damaged(row.try_get(0)?, row.try_get(1)?);
                accounts.signers.extend(signer.map(|it| (it.key, it.rows)));
            }
            Ok(accounts)
        };
        self.shared.checked(read).await
    }

    pub(crate) async fn steps_of(&self, pair: AccountId) -> Result<Vec<(Step, bool)>, Error> {
        self.rows_of("step", STEPS, encode(&pair)).await
    }

    pub(crate) async fn steps_at(&self, hub: HubId) -> Result<Vec<(Step, bool)>, Error> {
        self.rows_of("step", STEPS, encode(&hub)).await
    }

    pub(crate) async fn attempts_of(&self, pair: AccountId) -> Result<Vec<Submission>, Error> {
        self.rows_of("attempt", ATTEMPTS, encode(&pair)).await
    }

    pub(crate) async fn attempts_at(&self, hub: HubId) -> Result<Vec<Submission>, Error> {
        self.rows_of("attempt", ATTEMPTS, encode(&hub)).await
    }

    pub(crate) async fn remember_attempt(
        &self,
        submission: Submission,
        more_days: u32,
    ) -> Result<(), Error> {
        let key = attempt_key(submission);
        self.execute(ADD_ATTEMPT, &[&key, &seal(&key, &submission), &i64::from(more_days)]).await
    }

    pub(crate) async fn forget_attempt(&self, submission: Submission) -> Result<(), Error> {
        self.execute("DELETE FROM attempt WHERE key = $1", &[&attempt_key(submission)]).await
    }

    pub(crate) async fn update_request<T>(
        &self,
        attempt: AttemptId,
        change: impl Fn(&mut Request) -> T,
    ) -> Result<T, Error> {
        self.shared.checked(self.shared.update_record(&request_name(attempt), change)).await
    }

    pub(crate) async fn update_pair<T>(
        &self,
        account: AccountId,
        change: impl Fn(&mut PairRecord) -> T,
    ) -> Result<T, Error> {
        self.shared.checked(self.shared.update_record(&pair_name(account), change)).await
    }

    /// Remembers a step that was recovered.
    pub(crate) async fn remember_step(&self, step: Step) -> Result<(), Error> {
        let key = StepWrite::key(step);
        self.execute(ADD_STEP, &[&key, &seal(&key, &(step, true))]).await
    }

    async fn execute(&self, sql: &'static str, parameters: Parameters<'_>) -> Result<(), Error> {
        self.shared.checked(self.shared.records.query(sql, parameters)).await.map(drop)
    }

    async fn rows_of<T: BorshDeserialize>(
        &self,
        table: &str,
        sql: &'static str,
        prefix: Vec<u8>,
    ) -> Result<Vec<T>, Error> {
        let read = async {
            let last = [&prefix[..], &[u8::MAX; 256]].concat();
            let rows = self.shared.scans.query(sql, &[&prefix, &last]).await?;
            let value = |row: &Row| unseal(table, row.try_get::<_, &[u8]>(0)?, row.try_get(1)?);
            rows.iter().map(value).collect()
        };
        self.shared.checked(read).await
    }
}

pub fn pair_name(account: AccountId) -> String {
    format!("pair {account}")
}

pub fn request_name(attempt: AttemptId) -> String {
    format!("request {attempt}")
}

pub fn attempt_key(submission: Submission) -> Vec<u8> {
    encode(&(submission.voucher.account, submission))
}

fn tally(hub: HubId, ceilings: &BTreeMap<AccountIndex, Amount>, rows: Vec<Row>) -> Result<Tally> {
    let mut parts = BTreeMap::<String, Vec<Row>>::new();
    for row in rows {
        parts.entry(row.try_get(9)?).or_default().push(row);
    }
    let part = |name: &str| parts.get(name).into_iter().flatten();
    let view = parts.get("hub").map(|rows| hubs::view(rows)).transpose()?.unwrap_or_default().1.0;
    let mut tally = Tally {
        takings: view.takings,
        checked_epoch: view.record.checked_epoch,
        pairs: ceilings.keys().map(|&index| (index, Default::default())).collect(),
        logged: BTreeMap::new(),
    };
    let number = |row: &Row, column: usize| row.try_get::<_, i64>(column);
    for row in part("epoch") {
        tally.logged.insert(Epoch(number(row, 5)? as u32), Amount(number(row, 6)?.cast_unsigned()));
    }
    for row in part("signer") {
        let signer = Signer::read(decode("signer", row.try_get(10)?)?, 0, row.try_get(2)?)?;
        tally.note_undecided(hub, &signer.rows);
    }
    for row in part("pair") {
        let (account, taken) = (number(row, 1)?, number(row, 6)?);
        check_sums("pair", (i32::from(hub.0), account), &[taken], number(row, 8)?)?;
        let (index, highest) = (AccountIndex(account as u32), total(row.try_get(2)?)?);
        let start = row.try_get::<_, Option<_>>(10)?.map(total).transpose()?;
        if let Some(pair) = tally.pairs.get_mut(&index)
            && ceilings.get(&index).is_none_or(|&ceiling| highest <= ceiling || is_merged(row))
        {
            pair.takings.add(PairTakings { taken: Amount(taken.cast_unsigned()), highest, start });
        }
    }
    Ok(tally)
}

/// Such a row may lie on both sides of a ceiling. The tally is then incomplete, and recovery waits.
fn is_merged(row: &Row) -> bool {
    row.get::<_, i64>(5) == 0
}

fn total(column: &[u8]) -> Result<Amount> {
    column.try_into().map(|it| Amount(u64::from_be_bytes(it))).map_err(|_| damaged("pair"))
}
