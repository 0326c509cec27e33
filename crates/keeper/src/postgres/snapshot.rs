//! All that one batch needs from the database, read by one statement.

use std::collections::{BTreeMap, BTreeSet};

use meterline_orders::{CallId, InstanceId, Rows};
use meterline_protocol::{HubId, PublicKey};
use tokio_postgres::Row;

use super::{
    Result,
    checksum::{decode, encode, unseal},
    hubs,
    session::Turn,
    signer::Signer,
    writes::StepWrite,
};
use crate::{exposure::Takings, store::Step};

const READ: &str = "
    SELECT 'now', NULL::bytea, NULL::bytea, selling_now_ms(), NULL::int4
    UNION ALL SELECT 'start', NULL, NULL, (extract(epoch FROM pg_postmaster_start_time()) * 1e6)::int8, NULL
    UNION ALL SELECT 'lease', NULL, NULL, instance, NULL FROM lease WHERE until_ms > least($1, now_ms())
    UNION ALL SELECT 'signer', key, body, version, NULL FROM signer WHERE key = ANY ($2)
    UNION ALL SELECT 'call', signer || id, body, NULL, NULL
        FROM unnest($3::bytea[], $4::bytea[]) AS wanted (signer, id) JOIN call USING (signer, id)
    UNION ALL SELECT 'hub', NULL, body, total, id FROM hub WHERE id = ANY ($5)
    UNION ALL SELECT 'step', key, body, NULL, NULL FROM step WHERE key = ANY ($6)";

#[derive(Default)]
pub struct Wanted {
    pub signers: BTreeSet<PublicKey>,
    pub calls: BTreeSet<(PublicKey, CallId)>,
    pub hubs: BTreeSet<HubId>,
    pub steps: Vec<Step>,
}

#[derive(Default)]
pub struct Snapshot {
    pub now_ms: u64,
    /// When the server started, in microseconds.
    pub started_us: u64,
    pub alive: BTreeSet<InstanceId>,
    /// These two have an entry for all that was wanted.
    pub signers: BTreeMap<PublicKey, Signer>,
    pub takings: BTreeMap<HubId, Takings>,
    /// The signers of which a row has failed its check.
    pub set_aside: BTreeSet<PublicKey>,
    /// Whether each step that was taken before was recovered, by its key.
    pub steps: BTreeMap<Vec<u8>, bool>,
}

impl Snapshot {
    /// The horizon is that of the [leases](super::lease::Lease::horizon_ms).
    pub async fn read(turn: &mut Turn<'_>, wanted: Wanted, horizon_ms: i64) -> Result<Self> {
        let signers = Vec::from_iter(wanted.signers.iter().map(encode));
        let (callers, calls): (Vec<_>, Vec<_>) =
            wanted.calls.iter().map(|(signer, call)| (encode(signer), encode(call))).unzip();
        let hubs = Vec::from_iter(wanted.hubs.iter().map(|hub| i32::from(hub.0)));
        let steps = Vec::from_iter(wanted.steps.into_iter().map(StepWrite::key));
        let new_signer = |key| (key, Signer::new(key, Rows::default()));
        let mut snapshot = Self {
            signers: wanted.signers.into_iter().map(new_signer).collect(),
            takings: wanted.hubs.into_iter().map(|hub| (hub, Takings::default())).collect(),
            ..Self::default()
        };
        let mut rows =
            turn.query(READ, &[&horizon_ms, &signers, &callers, &calls, &hubs, &steps]).await?;
        rows.sort_by_key(|row| row.get::<_, &str>(0) == "call");
        rows.iter().try_for_each(|row| snapshot.add(row))?;
        Ok(snapshot)
    }

    fn add(&mut self, row: &Row) -> Result<()> {
        let (table, key, body) = (row.try_get(0)?, || row.try_get(1), || row.try_get(2));
        let number = || row.try_get::<_, i64>(3);
        match table {
            "now" => self.now_ms = number()?.cast_unsigned(),
            "start" => self.started_us = number()?.cast_unsigned(),
            "lease" => drop(self.alive.insert(InstanceId(number()?.cast_unsigned()))),
            "signer" => {
                let key = decode(table, key()?)?;
                match Signer::read(key, number()?, body()?) {
                    Ok(signer) => drop(self.signers.insert(key, signer)),
                    Err(_) => drop(self.set_aside.insert(key)),
                }
            }
            "call" => {
                let key @ (signer, id): (PublicKey, CallId) = decode(table, key()?)?;
                let owner = self.signers.get_mut(&signer).filter(|it| it.calls > 0);
                match owner.zip(unseal(table, key, body()?).ok()) {
                    Some((owner, call)) => drop(owner.rows.calls.insert(id, call)),
                    None => drop(self.set_aside.insert(signer)),
                }
            }
            "hub" => {
                let hub = hubs::id(row.try_get(4)?)?;
                self.takings.insert(hub, hubs::for_adding(hub, row.try_get(2)?, number()?)?);
            }
            _ => {
                let (_, is_recovered): (Step, _) = unseal(table, key()?, body()?)?;
                self.steps.insert(key()?.into(), is_recovered);
            }
        }
        Ok(())
    }
}
