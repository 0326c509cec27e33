//! Whose store a database holds, and whether it is the newest copy. Only that may take payments.
//!
//! Three things show a copy that may be old: it is not where the store was made, it is behind the
//! position on the ledger, or it lacks a commit that an instance remembers. Whoever finds one of the
//! last two writes that into the database, so that no other instance uses it either.
//!
//! A copy of the server's files may show none of them. So a store that its provider has had the ledger
//! forget is taken for a backup, unless it is proved to be the original.

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{LedgerId, ProviderId, ledger::StorePosition};

use super::{
    Fault, Result,
    checksum::{decode, seal, unseal},
    connection::Connection,
    convert, position,
    signer::Signer,
};

/// The version of the schema, and of the values in it.
pub const FORMAT: i32 = 3;
/// What the checksum of the table `store` covers in place of a key, in every format.
const KEY: i32 = 1;

/// A standby and a backup of the files keep these. A dump that is restored does not.
const PLACE: &str = "
    SELECT format('%s/%s/%s', system_identifier, d.oid, 'store'::regclass::oid)
    FROM pg_control_system(), pg_database d WHERE datname = current_database()";

/// The record of the names that the store has had, oldest first. A converted store's can have
/// the present one too.
pub const ANCESTORS: &str = "ancestors";
pub const READ_ANCESTORS: &str = "SELECT body FROM record WHERE name = 'ancestors'";

const MOVED: &str = "it was restored from a dump, or upgraded, so it may be an old copy. If it has \
                     every commit of the store, run `meterline adopt-store`. If not, run `meterline \
                     forget-store` to go on from it as from a backup";

const OLD_COPY: &str = "it is an old copy";

pub fn old_copy(why: &str) -> String {
    format!(
        "{OLD_COPY}: {why}. Use the newest. If that is lost, stop all instances, run \
         `meterline forget-store`, and start them again to go on from this one as from a backup"
    )
}

pub const DAMAGED: &str = "it is damaged";
/// The one record that has no checksum.
pub const SERVER_RUN: &str = "server run";

pub fn beyond_repair(why: &str) -> String {
    format!(
        "{DAMAGED} beyond repair: {why}. Stop all instances, restore a backup, run `meterline \
         forget-store`, and start them again"
    )
}

pub fn damage(why: &str) -> String {
    format!("{DAMAGED}: {why}. Run `meterline repair-store`, and start the instances again")
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Owner {
    pub ledger: LedgerId,
    pub provider: ProviderId,
    /// The store's name on the ledger, and how often it has been adopted.
    pub name: u64,
    pub generation: u64,
}

#[derive(Debug)]
pub struct Head {
    pub owner: Owner,
    format: i32,
    /// Where the store was made or adopted, and where it is.
    home: String,
    place: String,
    refusal: Option<String>,
    /// Whether its encoding has every character.
    pub takes_any_text: bool,
    pub server_run: String,
}

impl Head {
    /// `last` is the store's position on the ledger. With `may_make`, an empty database gets a store
    /// with the `new` owner, and an old copy becomes one.
    pub async fn open(
        db: &Connection,
        new: Owner,
        last: Option<StorePosition>,
        may_make: bool,
    ) -> Result<Option<Self>> {
        let mut found = Self::read(db).await?;
        if let Some(head) = &mut found {
            let Owner { ledger, provider, .. } = head.owner;
            if (ledger, provider) != (new.ledger, new.provider) {
                return Err(Fault::Refused(format!(
                    "it belongs to provider {provider} of ledger {ledger}: use another database"
                )));
            }
            if head.format < FORMAT {
                convert::upgrade(db, head.format).await?;
            }
            if head.refusal.is_none() {
                head.refusal = head.refuse_if_behind(db, last).await?;
            }
        }
        let is_sound = match &found {
            Some(head) if head.objection().is_none() => last.is_none() || is_original(db).await?,
            _ => false,
        };
        if !may_make || is_sound {
            return Ok(found);
        }
        // Of instances that start together, only the first finds it unchanged.
        begin_alone(db).await?;
        match (found, Self::read(db).await?) {
            (None, None) => create(db, &new, 0).await?,
            (Some(found), Some(now)) if found.owner == now.owner => {
                restore(db, now.owner.name, &new).await?
            }
            _ => {}
        }
        db.script("COMMIT").await?;
        Self::read(db).await
    }

    /// Returns `None` if the database holds no store.
    pub async fn read(db: &Connection) -> Result<Option<Self>> {
        let find = "SELECT FROM pg_tables WHERE (schemaname, tablename) = ('meterline', 'store')";
        if db.query(find, &[]).await?.is_empty() {
            return Ok(None);
        }
        let sql = "SELECT format, body, refusal, getdatabaseencoding() IN ('UTF8', 'SQL_ASCII')
                   FROM meterline.store";
        let rows = db.query(sql, &[]).await?;
        let damaged = || Fault::Refused(beyond_repair("the table `store` fails its check"));
        let [row] = &rows[..] else { return Err(damaged()) };
        let format: i32 = row.try_get(0)?;
        if !(1..=FORMAT).contains(&format) {
            return Err(Fault::Refused(format!(
                "it has format {format}, and this release reads none above {FORMAT}: use a later release"
            )));
        }
        let (owner, home) = unseal("store", KEY, row.try_get(1)?).map_err(|_| damaged())?;
        Ok(Some(Self {
            owner,
            format,
            home,
            place: place(db).await?,
            refusal: row.try_get(2)?,
            takes_any_text: row.try_get(3)?,
            server_run: db.run.clone(),
        }))
    }

    /// Why it may take no payments, if so.
    pub fn objection(&self) -> Option<&str> {
        self.refusal.as_deref().or((self.home != self.place).then_some(MOVED))
    }

    pub fn is_old_copy(&self) -> bool {
        self.refusal.as_ref().is_some_and(|why| why.starts_with(OLD_COPY))
    }

    /// Fails unless a new connection has reached the same copy of the same store. Returns its head as it is now.
    pub async fn check_unchanged(&self, db: &Connection) -> Result<Self> {
        match Self::read(db).await? {
            None => Err(Fault::Unavailable("the database has lost the store's tables".into())),
            Some(now) if now.owner != self.owner => Err(Fault::Refused(
                "it has been replaced, restored or adopted since it was opened: start again".into(),
            )),
            Some(now) if now.place != self.place => Err(Fault::Unavailable(MOVED.into())),
            Some(now) => Ok(now),
        }
    }

    pub fn position(&self, records: i64) -> StorePosition {
        let Owner { name: store, generation, .. } = self.owner;
        StorePosition { store, generation, records: records.cast_unsigned() }
    }

    /// Returns the refusal, if the database is behind the position `last` on the ledger.
    pub async fn refuse_if_behind(
        &self,
        db: &Connection,
        last: Option<StorePosition>,
    ) -> Result<Option<String>> {
        let ours = position::read(self, &db.query(position::READ, &[]).await?)?;
        if !ours.is_behind(last) {
            return Ok(None);
        }
        let why = old_copy("the ledger shows that another copy has come further");
        refuse(db, &why).await.map(|()| Some(why))
    }

    /// Takes its provider's word that a store which has moved is the newest copy.
    pub async fn adopt(&self, db: &Connection) -> Result<()> {
        if let Some(why) = &self.refusal {
            return Err(Fault::Refused(why.clone()));
        }
        let owner = Owner { generation: self.owner.generation + 1, ..self.owner };
        if self.home == self.place { note_original(db).await } else { set_owner(db, &owner).await }
    }
}

/// Stops every instance from taking payments on this database.
pub async fn refuse(db: &Connection, why: &str) -> Result<()> {
    db.query("UPDATE store SET refusal = $1 WHERE refusal IS NULL", &[&why]).await.map(drop)
}

/// Begins a transaction that waits for any other which makes, fills or restores the store.
pub async fn begin_alone(db: &Connection) -> Result<()> {
    db.script(
        "BEGIN; SET LOCAL lock_timeout = 0; SELECT pg_advisory_xact_lock(hashtext('meterline'))",
    )
    .await
}

/// The caller has [begun](begin_alone) a transaction, and found no store.
pub async fn create(db: &Connection, owner: &Owner, records: u64) -> Result<()> {
    // `IF NOT EXISTS` would need the right to create a schema even if there is one.
    if db.query("SELECT FROM pg_namespace WHERE nspname = 'meterline'", &[]).await?.is_empty() {
        db.script("CREATE SCHEMA meterline").await?;
    }
    db.script(concat!(include_str!("tables.sql"), include_str!("functions.sql"))).await?;
    let insert = "INSERT INTO store (format, body, records) VALUES ($1, '', $2)";
    db.query(insert, &[&FORMAT, &records.cast_signed()]).await?;
    set_owner(db, owner).await
}

async fn place(db: &Connection) -> Result<String> {
    Ok(db.query(PLACE, &[]).await?[0].try_get(0)?)
}

async fn set_owner(db: &Connection, owner: &Owner) -> Result<()> {
    let body = seal(KEY, &(owner, place(db).await?));
    db.query("UPDATE store SET body = $1, refusal = NULL", &[&body]).await?;
    note_original(db).await
}

async fn note_original(db: &Connection) -> Result<()> {
    let sql = "INSERT INTO record VALUES ('server run', 1, $1) ON CONFLICT (name) DO UPDATE SET body = $1";
    db.query(sql, &[&db.run.as_bytes()]).await.map(drop)
}

/// Whether the server has run without a break since the store was made, restored or adopted on it.
async fn is_original(db: &Connection) -> Result<bool> {
    let sql = "SELECT FROM record WHERE (name, body) = ('server run', $1)";
    Ok(!db.query(sql, &[&db.run.as_bytes()]).await?.is_empty())
}

/// What [`READ_ANCESTORS`] has found, without the store's `own` name.
pub fn ancestors(rows: &[tokio_postgres::Row], own: u64) -> Result<Vec<u64>> {
    let read = |row: &tokio_postgres::Row| unseal("record", ANCESTORS, row.try_get(0)?);
    let names: Vec<u64> = rows.first().map_or(Ok(Vec::new()), read)?;
    Ok(names.into_iter().filter(|name| *name != own).collect())
}

/// Makes a new store of an old copy.
async fn restore(db: &Connection, old_name: u64, owner: &Owner) -> Result<()> {
    tracing::warn!("restoring a backup, without its calls and its undecided payments");
    db.script("DELETE FROM session; DELETE FROM lease; TRUNCATE call, answer").await?;
    let earlier = ancestors(&db.query(READ_ANCESTORS, &[]).await?, old_name)?;
    let names = [earlier, vec![old_name]].concat();
    let sql = "INSERT INTO record VALUES ($1, 1, $2) ON CONFLICT (name) DO UPDATE SET body = $2";
    db.query(sql, &[&ANCESTORS, &seal(ANCESTORS, &names)]).await?;
    let page = "SELECT key, body, now_ms() FROM signer WHERE key > $1 ORDER BY key LIMIT 4096";
    let mut last = Vec::<u8>::new();
    loop {
        let mut writes = Vec::new();
        for row in db.query(page, &[&last]).await? {
            last = row.try_get(0)?;
            let mut signer = Signer::read(decode("signer", &last)?, 0, row.try_get(1)?)?;
            signer.rows.restore(row.try_get::<_, i64>(2)?.cast_unsigned());
            signer.calls = 0;
            writes.push(signer.write(0, 0));
        }
        if writes.is_empty() {
            return set_owner(db, owner).await;
        }
        db.query(super::signer::REPLACE, &[&writes]).await?;
    }
}
