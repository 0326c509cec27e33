//! Only the newest copy of a state folder may pay. An old copy, or an emptied folder, looks sound and
//! would renew the budgets, so the machine keeps two numbers outside the folder.

use std::{io, os::unix::ffi::OsStrExt, path::Path};

use anyhow::{Result, bail, ensure};
use meterline_host::memory::Witnessed;
use meterline_protocol::PublicKey;
use meterline_wallet::Books;
use sha2::{Digest, Sha256};

pub const START_AFRESH: &str = "See what the account has spent with `meterline status`, and start \
                                on a folder with a new name and the budgets that remain";

/// It stands for a signer's folder at this path, on whichever machine.
pub fn place(folder: &Path, signer: PublicKey) -> io::Result<[u8; 32]> {
    Ok(Sha256::digest([&signer.0, folder.canonicalize()?.as_os_str().as_bytes()].concat()).into())
}

/// The provider is the one witness that is not restored or replaced with the machine.
pub fn check_not_outdated(books: &Books) -> Result<()> {
    ensure!(
        !books.is_outdated,
        "the provider has shown a payment that came from a copy of this folder, or from another \
         with the same path, and that this one lacks. So its budgets would start again. Use the \
         newest files, and give each proxy a path of its own. Are they lost? {START_AFRESH}"
    );
    Ok(())
}

pub struct NewestCopy {
    id: u64,
    /// How far any copy of this folder has synced its log. It is found by the folder's id.
    log_end: Witnessed,
    /// As far as this copy has.
    synced: u64,
    /// The id of the folder from which this signer has paid at this path, until it is ours.
    occupant: Option<Witnessed>,
}

impl NewestCopy {
    /// `log_end` is `None` for a folder that is about to be made.
    pub fn check(folder: &Path, signer: PublicKey, id: u64, log_end: Option<u64>) -> Result<Self> {
        let place = place(folder, signer)?;
        let occupant = Witnessed::open(folder, &format!("proxy-at-{}", hex::encode(&place[..16])));
        ensure!(
            occupant.read().is_none_or(|it| it == id),
            "it has been emptied, removed or replaced since a proxy paid from it, so its budgets \
             would start again. Put its newest files back. Are they lost? {START_AFRESH}"
        );
        let mut witnessed = open_log_end(folder, id);
        match (witnessed.read(), log_end) {
            (None, Some(_)) => bail!(
                "it may be an old copy, since this user has no record of it in this machine's \
                 /dev/shm or /var/tmp. Only if the proxy has moved here, and these are its newest \
                 files, run `meterline adopt-state` here (docs/proxy.md)"
            ),
            (newest, _) => check_not_behind(newest, log_end.unwrap_or(0))?,
        }
        witnessed.fill(witnessed.read().unwrap_or(0));
        Ok(Self { id, log_end: witnessed, synced: 0, occupant: Some(occupant) })
    }

    /// Fails once another copy has paid. Both were the newest when they were opened.
    pub fn check_alone(&self) -> io::Result<()> {
        check_not_behind(self.log_end.read(), self.synced).map_err(io::Error::other)
    }

    /// Call it after the log's sync, so that no crash leaves the folder behind its machine.
    pub fn record(&mut self, log_end: u64, has_paid: bool) -> io::Result<()> {
        if let Some(mut occupant) = self.occupant.take_if(|_| has_paid) {
            occupant.fill(self.id);
        }
        self.synced = log_end;
        self.log_end.raise(log_end).and_then(|()| self.log_end.sync()).map_err(|error| {
            io::Error::other(format!("its record in /dev/shm or /var/tmp was not saved: {error}"))
        })
    }

    /// Takes the caller's word for a folder of which this machine has no record.
    pub fn adopt(folder: &Path, id: u64, log_end: u64) -> Result<()> {
        let mut witnessed = open_log_end(folder, id);
        check_not_behind(witnessed.read(), log_end)?;
        witnessed.fill(log_end);
        ensure!(witnessed.is_kept(), "this user can write to neither /dev/shm nor /var/tmp");
        Ok(())
    }
}

fn open_log_end(folder: &Path, id: u64) -> Witnessed {
    Witnessed::open(folder, &format!("proxy-{id:016x}"))
}

fn check_not_behind(newest: Option<u64>, log_end: u64) -> Result<()> {
    ensure!(
        newest <= Some(log_end),
        "it is an old copy, which has forgotten payments that were made on this machine. Use the \
         newest files. Are they lost? {START_AFRESH}"
    );
    Ok(())
}
