//! One signer's rows, as they are read from and written to the tables `signer` and `call`.

use meterline_orders::{Call, CallId, Rows};
use meterline_protocol::PublicKey;
use postgres_types::ToSql;

use super::{
    Result,
    checksum::{decode, encode, seal, unseal},
};

/// Saves signers whatever their versions, while no instance can be selling.
pub const REPLACE: &str = "
    INSERT INTO signer SELECT key, 1, body, unspent, calls, is_undecided, is_refunding, idle_since_s
    FROM unnest($1::signer_write[])
    ON CONFLICT (key) DO UPDATE SET version = 1, body = excluded.body, unspent = excluded.unspent,
        calls = excluded.calls, is_undecided = excluded.is_undecided,
        is_refunding = excluded.is_refunding, idle_since_s = excluded.idle_since_s";

pub struct Signer {
    pub key: PublicKey,
    version: i64,
    /// Of its calls they hold only those that were asked for.
    pub rows: Rows,
    /// How many calls it has in all.
    pub calls: i64,
}

#[derive(Debug, ToSql)]
#[postgres(name = "signer_write")]
pub struct SignerWrite {
    unit: i32,
    key: Vec<u8>,
    version: i64,
    body: Vec<u8>,
    unspent: i64,
    calls: i64,
    is_undecided: bool,
    is_refunding: bool,
    idle_since_s: Option<i64>,
    is_empty: bool,
    losses: i32,
}

#[derive(Debug, ToSql)]
#[postgres(name = "call_write")]
pub struct CallWrite {
    unit: i32,
    id: Vec<u8>,
    signer: Vec<u8>,
    body: Option<Vec<u8>>,
    deadline_ms: Option<i64>,
    instance: Option<i64>,
}

impl Signer {
    /// One that the database does not hold.
    pub fn new(key: PublicKey, rows: Rows) -> Self {
        Self { key, version: 0, calls: rows.calls.len() as i64, rows }
    }

    pub fn read(key: PublicKey, version: i64, body: &[u8]) -> Result<Self> {
        let (rows, calls) = unseal("signer", key, body)?;
        Ok(Self { key, version, rows, calls })
    }

    /// For those who go through many signers. A damaged one is [set aside](super::repair).
    pub fn read_unless_damaged(key: &[u8], body: &[u8]) -> Option<Self> {
        Self::read(decode("signer", key).ok()?, 0, body).ok()
    }

    /// `losses` counts this write too, in case it is lost.
    pub fn write(mut self, unit: i32, losses: i32) -> SignerWrite {
        self.rows.calls.clear();
        let Self { key, version, rows, calls } = self;
        SignerWrite {
            unit,
            key: encode(&key),
            version,
            body: seal(key, &(&rows, calls)),
            unspent: rows.balance.unspent.0.cast_signed(),
            calls,
            is_undecided: rows.undecided().next().is_some(),
            is_refunding: rows.has_open_refund(),
            idle_since_s: rows.idle_since_s().map(Into::into),
            is_empty: rows.is_empty() && calls == 0,
            losses,
        }
    }

    pub fn write_call(&self, unit: i32, id: CallId) -> CallWrite {
        let call = self.rows.calls.get(&id).map(Box::as_ref);
        CallWrite {
            unit,
            id: encode(&id),
            signer: encode(&self.key),
            body: call.map(|call| seal((self.key, id), call)),
            deadline_ms: call.and_then(Call::deadline_ms).map(super::saturating_int8),
            instance: call.and_then(Call::instance).map(|it| it.0.cast_signed()),
        }
    }
}
