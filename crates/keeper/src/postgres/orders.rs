//! The database as a processor's store: commands, stored answers, and the survey for sweeps.

use std::{collections::BTreeMap, sync::atomic::Ordering::SeqCst, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use meterline_orders::{CallId, Command, OpenRefund, Reply, Survey};
use meterline_payments::Unavailable;
use meterline_protocol::{AccountId, Amount, HubId, PublicKey};
use tokio::time::Instant;

use super::{
    Database, Result, Shared,
    batch::{Outcome, Work},
    checksum::{decode, encode, unseal},
    lease::{LEASE, RENEWAL_INTERVAL},
    signer::Signer,
};
use crate::Error;

/// The sums over all signers are paced to read this many rows a second.
const SIGNERS_PER_SECOND: u64 = 20_000;

const SURVEY: &str = "
    SELECT NULL::bytea, NULL::bytea, NULL::bytea, selling_now_ms()
    UNION ALL SELECT key, NULL, body, now_ms() FROM signer WHERE is_undecided
    UNION ALL (SELECT signer, id, NULL, 0 FROM call WHERE deadline_ms <= (SELECT least($4, now_ms()))
        ORDER BY deadline_ms LIMIT $1)
    UNION ALL (SELECT signer, id, NULL, 0 FROM call WHERE instance <> $2
        AND instance <> ALL (ARRAY(SELECT instance FROM lease WHERE until_ms > least($3, now_ms()))) LIMIT $1)";
const SUMS: &str =
    "SELECT coalesce(sum(unspent), 0)::int8, coalesce(sum(calls), 0)::int8, count(*) FROM signer";

/// What the last survey and the last batch found.
#[derive(Default)]
pub struct Figures {
    pub attempts: BTreeMap<HubId, usize>,
    pub taken: BTreeMap<HubId, Amount>,
    unspent: Amount,
    call_rows: usize,
    next_sums: Option<Instant>,
    pub warned_of_damage: Option<Instant>,
}

#[async_trait]
impl meterline_payments::Store for Database {
    fn is_shared(&self) -> bool {
        true
    }

    async fn run(
        &self,
        signer: PublicKey,
        command: Command,
        answer: Option<Bytes>,
    ) -> Result<Reply, Unavailable> {
        self.shared.is_selling.store(true, SeqCst);
        if let Some(answer) = &answer {
            self.shared.answers.admit(answer.len()).await;
        }
        match self.request(Work::Command { signer, command, answer }).await? {
            Outcome::Reply(reply) => Ok(reply),
            Outcome::SetAside => {
                self.shared.note_set_aside(signer);
                Err(Unavailable::for_one_signer())
            }
            Outcome::Verdict(_) => unreachable!("only a deposit has a verdict"),
        }
    }

    async fn answer(&self, signer: PublicKey, call: CallId) -> Result<Option<Bytes>, Unavailable> {
        let read = async {
            let sql = "SELECT body FROM answer WHERE (call, signer) = ($1, $2)";
            let rows = self.shared.records.query(sql, &[&encode(&call), &encode(&signer)]).await?;
            let Some(row) = rows.first() else { return Ok(None) };
            // As in a file, a damaged answer counts as dropped. No sum of money rests on it.
            let answer = unseal::<Vec<u8>>("answer", (signer, call), row.try_get(0)?);
            let warn =
                |_: &_| tracing::warn!(%call, "a stored answer is damaged, and is not served");
            Ok(answer.inspect_err(warn).ok().map(Bytes::from))
        };
        Ok(self.shared.checked(read).await?)
    }

    fn has_room_for(&self, bytes: u64) -> bool {
        self.shared.answers.has_room_for(bytes)
    }

    async fn survey(&self) -> Result<Survey, Unavailable> {
        self.shared.is_selling.store(true, SeqCst);
        self.check()?;
        Ok(self.shared.checked(self.shared.survey()).await?)
    }
}

impl Database {
    /// Whether an instance has missed a renewal of its lease, and has not stopped in good order.
    pub async fn has_silent_instance(&self) -> Result<bool, Error> {
        let sql = "SELECT FROM lease WHERE until_ms < now_ms() + $1 LIMIT 1";
        let left_ms = (LEASE - 2 * RENEWAL_INTERVAL).as_millis() as i64;
        Ok(!self.shared.checked(self.shared.records.query(sql, &[&left_ms])).await?.is_empty())
    }

    pub(crate) async fn has_booked(
        &self,
        account: AccountId,
        total: Amount,
    ) -> Result<bool, Error> {
        let sql = "SELECT FROM pair WHERE (hub, account) = ($1, $2) AND highest >= $3 LIMIT 1";
        let (hub, index) = (i32::from(account.hub.0), i64::from(account.index.0));
        let total = total.0.to_be_bytes().to_vec();
        let rows =
            self.shared.checked(self.shared.records.query(sql, &[&hub, &index, &total])).await?;
        Ok(!rows.is_empty())
    }

    pub(crate) async fn open_refunds(
        &self,
        after: Option<PublicKey>,
        most: usize,
    ) -> Result<Vec<(PublicKey, OpenRefund)>, Error> {
        let sql =
            "SELECT key, body FROM signer WHERE is_refunding AND key > $1 ORDER BY key LIMIT $2";
        let (after, most) = (after.as_ref().map(encode).unwrap_or_default(), most as i64);
        let read = async {
            let mut open = Vec::new();
            for row in self.shared.reads.query(sql, &[&after, &most]).await? {
                let signer = Signer::read_unless_damaged(row.try_get(0)?, row.try_get(1)?);
                open.extend(signer.and_then(|it| Some((it.key, it.rows.open_refund()?))));
            }
            Ok(open)
        };
        self.shared.checked(read).await
    }

    pub(crate) async fn idle_signers(
        &self,
        since_s: u32,
        after: Option<PublicKey>,
        most: usize,
    ) -> Result<Vec<PublicKey>, Error> {
        let sql =
            "SELECT key FROM signer WHERE idle_since_s <= $1 AND key > $2 ORDER BY key LIMIT $3";
        let (after, most) = (after.as_ref().map(encode).unwrap_or_default(), most as i64);
        let read = async {
            let rows = self.shared.scans.query(sql, &[&i64::from(since_s), &after, &most]).await?;
            rows.iter().map(|row| decode("signer", row.try_get(0)?)).collect()
        };
        self.shared.checked(read).await
    }
}

impl Shared {
    async fn survey(&self) -> Result<Survey> {
        let mut survey = Survey::default();
        let horizon_ms = self.lease.lock().horizon_ms(Instant::now());
        let (most, us) = (Survey::MAX_CALLS as i64, self.orders.id());
        let (asked, expiry_ms) = (std::time::Instant::now(), self.expiry_ms());
        for row in self.records.query(SURVEY, &[&most, &us, &horizon_ms, &expiry_ms]).await? {
            let Some(signer) = row.try_get(0)? else {
                self.clock.lock().note(asked, row.try_get::<_, i64>(3)?.cast_unsigned());
                continue;
            };
            let signer = decode("signer", signer)?;
            if let Some(call) = row.try_get(1)? {
                survey.calls.push((signer, decode("call", call)?));
            } else if let Ok(Signer { rows, .. }) = Signer::read(signer, 0, row.try_get(2)?) {
                survey.add_pairs(signer, &rows, row.try_get::<_, i64>(3)?.cast_unsigned());
            } else {
                self.note_set_aside(signer);
            }
        }
        self.update_sums().await?;
        let mut figures = self.figures.lock();
        figures.attempts.clone_from(&survey.attempts);
        Ok(Survey { unspent: figures.unspent, call_rows: figures.call_rows, ..survey })
    }

    async fn update_sums(&self) -> Result<()> {
        if self.figures.lock().next_sums.is_some_and(|next| Instant::now() < next) {
            return Ok(());
        }
        let row = self.records.query(SUMS, &[]).await?.remove(0);
        let sum = |column| row.try_get::<usize, i64>(column).map(i64::cast_unsigned);
        let mut figures = self.figures.lock();
        (figures.unspent, figures.call_rows) = (Amount(sum(0)?), sum(1)? as usize);
        figures.next_sums =
            Some(Instant::now() + Duration::from_secs(sum(2)? / SIGNERS_PER_SECOND));
        Ok(())
    }
}
