//! Converts the stores of earlier releases. No other module knows their formats.
//!
//! A conversion is one transaction on the file itself, so however it ends, the file is whole in the
//! old format or in the new one. It asks no hub: undecided payments become attempts, which are then
//! decided like any other. A lone store keeps its name and its position, so an old copy, a backup or a
//! store from another machine is afterwards just what it was before.

mod attempts;
mod format1;
mod format10;
mod format11;
mod merge;
mod write;

use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{LedgerId, ProviderId, ledger::StorePosition};
use rusqlite::Connection;

use self::format10::Contents;
use super::{
    db::{self, Fault, Owner, Result, Singleton, Table},
    explain,
    mark::Mark,
    position,
    witness::Witness,
};
use crate::Error;

/// Those from before orders, in which each instance had a store.
const OLD_FORMATS: [u32; 2] = [format1::FORMAT, format10::FORMAT];

/// The names of all the stores that went into this one. A store that was never converted has no such record.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct MergedNames(Vec<u64>);

impl Singleton for MergedNames {
    const ID: u64 = 6;
}

/// Converts a store of an earlier format, unless it shared a count. The caller holds the mark's lock.
pub fn upgrade(
    db: &mut Connection,
    file: &Path,
    mark: &Mark,
    ours: (LedgerId, ProviderId),
) -> Result<()> {
    let from = if db::is_empty(db)? { db::FORMAT } else { db::format(db)? };
    if from == format11::FORMAT {
        Owner::load(db)?.check(ours)?;
        format11::upgrade(db, file, mark)?;
    } else if OLD_FORMATS.contains(&from) {
        let old = read(db, file, mark, ours)?;
        write::write(db, file, merge::merge(old, Vec::new(), false)?)?;
    } else {
        return Ok(());
    }
    tracing::info!(file = %file.display(), from, to = db::FORMAT, "converted the store");
    Ok(())
}

fn read(
    db: &Connection,
    file: &Path,
    mark: &Mark,
    ours: (LedgerId, ProviderId),
) -> Result<Contents> {
    let synced = mark.read()?;
    let old = match db::format(db)? {
        format1::FORMAT => format1::read(db)?,
        _ => format10::read(db, file)?,
    };
    super::mark::check(synced, old.commits)?;
    old.owner.check(ours)?;
    Ok(old)
}

/// The stores that shared one count, and what the ledger says of them.
pub struct Merger {
    pub holder: PathBuf,
    pub members: Vec<PathBuf>,
    pub others_are_lost: bool,
    pub ours: (LedgerId, ProviderId),
    pub named: Option<u64>,
    pub position: Option<StorePosition>,
}

impl Merger {
    /// It changes only the holder's file, and does nothing the second time.
    pub fn run(&self) -> std::result::Result<(), Error> {
        let read = |file: &PathBuf| self.read_member(file).map_err(|it| explain(file, it));
        let members = self.members.iter().map(read).collect::<std::result::Result<_, _>>()?;
        self.merge(members).map_err(|it| explain(&self.holder, it))
    }

    fn read_member(&self, file: &Path) -> Result<Contents> {
        let (db, mark) = open(file)?;
        let format = db::format(&db)?;
        if !OLD_FORMATS.contains(&format) {
            return Err(Fault::Other(format!(
                "it has format {format}, and only a store of an earlier format can be a member's"
            )));
        }
        let member = self.read_newest(&db, file, &mark)?;
        if self.named == Some(member.owner.instance) {
            return Err(Fault::Other("it is the holder's store: give it as --receipts".into()));
        }
        Ok(member)
    }

    fn merge(&self, members: Vec<Contents>) -> Result<()> {
        let (mut db, mark) = open(&self.holder)?;
        if !OLD_FORMATS.contains(&db::format(&db)?) {
            upgrade(&mut db, &self.holder, &mark, self.ours)?;
            db::verify(&db)?;
            return check_merged(&db, &members);
        }
        let holder = self.read_newest(&db, &self.holder, &mark)?;
        let is_replaced = self.named.is_some_and(|named| named != holder.owner.instance);
        if is_replaced && !holder.is_member && !self.others_are_lost {
            let why = "the ledger names another store. Give that as --receipts, or else add --lost";
            return Err(Fault::Other(why.into()));
        }
        write::write(&mut db, &self.holder, merge::merge(holder, members, self.others_are_lost)?)
    }

    /// The command is its provider's word for the files that come from other machines.
    fn read_newest(&self, db: &Connection, file: &Path, mark: &Mark) -> Result<Contents> {
        let old = read(db, file, mark, self.ours)?;
        if !old.is_backup {
            position::check(old.owner.position(old.log_end), self.position)?;
            let witness = Witness::open(file, old.owner, || Ok(old.log_end))?;
            if !witness.needs_word() {
                witness.check()?;
            }
        }
        Ok(old)
    }
}

fn open(file: &Path) -> Result<(Connection, Mark)> {
    if !file.is_file() {
        return Err(Fault::Other(
            "there is no such file. A gateway's is */provider.receipts in its folder".into(),
        ));
    }
    let mark = Mark::open(file)?;
    mark.file.lock()?;
    Ok((db::connect(file)?, mark))
}

fn check_merged(db: &Connection, members: &[Contents]) -> Result<()> {
    let was_converted = db::has(db, Table::Meta, MergedNames::ID)?;
    let merged = if was_converted { MergedNames::load(db)? } else { MergedNames::default() };
    match members.iter().map(|it| it.owner.instance).find(|name| !merged.0.contains(name)) {
        None => Ok(()),
        Some(name) => Err(Fault::Other(format!(
            "it is converted already, and member {name:016x} was not merged into it then"
        ))),
    }
}
