//! What a deployment keeps in its fleet's folder until it has finished, so that it can be repeated.
//!
//! ```text
//! unfinished/seed.key    every key of the fleet follows from this one
//! unfinished/genesis.bin of a ledger whose folders are written, and that is to draw its id
//! unfinished/draft/      nodes' folders are written here, and moved out whole
//! ```

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
};

use anyhow::{Result, ensure};
use meterline_host::keyfile;
use meterline_protocol::{Hash, SecretKey, encode};

use crate::layout::{GENESIS, NETWORK};

const FOLDER: &str = "unfinished";
const SEED: &str = "seed.key";

/// The seed of a deployment into `folder` that has not finished.
pub fn seed(folder: &Path) -> Result<Option<SecretKey>> {
    let file = folder.join(FOLDER).join(SEED);
    Ok(file.try_exists()?.then(|| keyfile::read(&file)).transpose()?)
}

pub fn derive(seed: &SecretKey, name: &str) -> SecretKey {
    SecretKey::from_seed(Hash::of(&[&encode(&(seed.expose_seed(), name))]).0)
}

pub struct Unfinished<'a> {
    fleet: &'a Path,
    pub draft: PathBuf,
    pub is_resumed: bool,
    /// The fleet's folder. Two deployments at once would each pay in its money.
    locked: File,
}

impl<'a> Unfinished<'a> {
    /// Its draft is empty.
    pub fn open(fleet: &'a Path) -> Result<Self> {
        fs::create_dir_all(fleet)?;
        let (locked, draft) = (File::open(fleet)?, fleet.join(FOLDER).join("draft"));
        ensure!(locked.try_lock().is_ok(), "{} is being deployed already", fleet.display());
        let is_resumed = seed(fleet)?.is_some();
        let is_free = is_resumed || !fleet.join(NETWORK).exists();
        ensure!(is_free, "{} holds a fleet already: choose another folder", fleet.display());
        if draft.exists() {
            fs::remove_dir_all(&draft)?;
        }
        fs::create_dir_all(&draft)?;
        Ok(Self { fleet, draft, is_resumed, locked })
    }

    /// Saves `seed`, and gives the fleet's folder what it lacks of the draft. Nothing is replaced,
    /// since a node may be running already.
    pub fn publish(&self, seed: &SecretKey) -> Result<()> {
        let names = fs::read_dir(&self.draft)?.map(|entry| Ok(entry?.file_name()));
        let names = names.collect::<Result<Vec<_>>>()?;
        let (old, new): (Vec<_>, Vec<_>) =
            names.iter().partition(|it| self.fleet.join(it).exists());
        if !self.is_resumed {
            ensure!(old.is_empty(), "{} has {old:?}: choose another folder", self.fleet.display());
            keyfile::write(&self.draft.join(SEED), seed)?;
            fs::rename(self.draft.join(SEED), self.fleet.join(FOLDER).join(SEED))?;
            File::open(self.fleet.join(FOLDER))?.sync_all()?;
        }
        let telling = [NETWORK, &format!("ledger-0/{GENESIS}")];
        for file in telling.into_iter().filter(|it| self.draft.join(it).exists()) {
            let wanted = fs::read(self.draft.join(file))?;
            ensure!(
                !fs::read(self.fleet.join(file)).is_ok_and(|found| found != wanted),
                "{} was begun with another fleet file, program, network or options: give the same again",
                self.fleet.display()
            );
        }
        for name in new {
            fs::rename(self.draft.join(name), self.fleet.join(name))?;
        }
        Ok(self.locked.sync_all()?)
    }

    pub fn genesis_file(&self) -> PathBuf {
        self.fleet.join(FOLDER).join(GENESIS)
    }

    /// The seed must not outlast the deployment, since the cold keys follow from it too.
    pub fn finish(self) -> Result<()> {
        fs::remove_dir_all(&self.draft)?;
        Ok(fs::remove_dir_all(self.fleet.join(FOLDER))?)
    }
}
