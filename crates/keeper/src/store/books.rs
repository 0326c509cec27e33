//! What a provider's books need of the file.

use std::path::Path;

use borsh::BorshDeserialize;
use meterline_protocol::{LedgerId, ProviderId};
use rusqlite::Connection;

use super::{
    Store,
    db::{self, Owner, Singleton, Table},
    explain, state,
};
use crate::{
    Error,
    exposure::sum,
    payouts::{EarlierPayouts, Payouts, Reading},
    sales::{Day, Trading},
};

impl Singleton for EarlierPayouts {
    const ID: u64 = 7;
}

impl Singleton for Option<Payouts> {
    const ID: u64 = 10;
}

fn load_payouts(db: &Connection) -> db::Result<Payouts> {
    let earlier = || EarlierPayouts::load_or_default(db).map(Into::into);
    Option::<Payouts>::load_or_default(db)?.map_or_else(earlier, Ok)
}

impl Store {
    pub(crate) fn provider_of(file: &Path) -> Result<ProviderId, Error> {
        // The store may not be converted yet, and every format's owner begins alike.
        let read = || -> db::Result<(LedgerId, ProviderId)> {
            file.metadata()?;
            let owner = db::get_bytes(&db::connect(file)?, Table::Meta, Owner::ID)?;
            Ok(BorshDeserialize::deserialize(&mut &owner[..])?)
        };
        read().map(|(_, provider)| provider).map_err(|fault| explain(file, fault))
    }

    pub(crate) async fn trading(&self) -> Result<Trading, Error> {
        self.read(|db| {
            let state::Loaded { state, head, manifest, .. } = state::load(db, |_| false)?;
            let mut days = state.days;
            for (day, segments) in manifest.days {
                days.entry(day).or_default().merge(state::read_segments(db, segments)?);
            }
            let credit = sum(state.accounts.signers.values().map(|rows| rows.balance.unspent));
            let taken = head.takings.iter().map(|(hub, it)| (*hub, it.total)).collect();
            Ok(Trading { days, credit, taken })
        })
        .await
    }

    pub(crate) async fn payouts(&self) -> Result<Payouts, Error> {
        self.read(load_payouts).await
    }

    /// Only the one process that sells calls this.
    pub(crate) async fn note_payouts(&self, day: Day, reading: Reading) -> Result<(), Error> {
        self.blocking(move |shared| {
            let db = shared.writer.lock();
            let before = load_payouts(&db)?;
            let mut payouts = before.clone();
            payouts.note(day, &reading);
            if payouts == before { Ok(()) } else { Some(payouts).save(&db) }
        })
        .await
    }
}
