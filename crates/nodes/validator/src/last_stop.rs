//! What a validator knew when it last stopped in order, kept on the machine and outside its store.
//!
//! A store that was rewound may lack a signed root that can still land. But if the validator had no
//! such root when it stopped, no store can lack one, and it does not count as faulty (S2).

use std::{collections::BTreeMap, io, sync::Arc};

use meterline_host::{File, Host};
use meterline_protocol::{Epoch, HubId, LedgerId, PublicKey, encode, validator::Status};

pub struct LastStop {
    file: Arc<dyn File>,
    hubs: BTreeMap<HubId, Status>,
}

impl LastStop {
    /// Reads the record, and durably erases it, since this run may sign more.
    pub async fn take(host: &Host, ledger: LedgerId, key: PublicKey) -> io::Result<Option<Self>> {
        let Ok(file) = host.disk.lasting_file(&format!("{key}-{ledger}")) else { return Ok(None) };
        let mut bytes = vec![0; file.size()? as usize];
        if !bytes.is_empty() {
            file.read_at(&mut bytes, 0)?;
            file.resize(0)?;
            file.sync().await?;
        }
        Ok(Some(Self { file, hubs: borsh::from_slice(&bytes).unwrap_or_default() }))
    }

    /// Whether the last run signed no root after the hub's `newest`. If the hub has gone on for longer
    /// since, so may this validator have, on another machine.
    pub fn signed_nothing_after(&self, hub: HubId, newest: Epoch) -> bool {
        self.hubs.get(&hub).is_some_and(|then| {
            newest == then.newest.next()
                || (newest == then.newest && then.signed.is_none() && !then.faulty)
        })
    }

    /// Call it once nothing more can be signed.
    pub async fn leave(&self, hubs: BTreeMap<HubId, Status>) -> io::Result<()> {
        self.file.write_at(&encode(&hubs), 0)?;
        self.file.sync().await
    }
}
