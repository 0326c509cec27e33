//! A second note that an answer has left, in the store's folder.
//!
//! A container's own `/dev/shm` ends with its process, and a payer could then disown an answer that
//! it had. This file is never synced, so it is written at once, and the kernel keeps it through a kill.
//! It holds only what stays true, so an old or partial copy does no harm.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::Path,
    sync::mpsc::{SyncSender, sync_channel},
};

use meterline_orders::CallId;
use meterline_protocol::{PublicKey, encode};

const FILE: &str = "answered";
/// Only the answers of the last sync or two matter.
const MAX_NOTES: usize = 16_384;

type Note = (PublicKey, CallId);

/// A disk can stall, so a thread of its own does the writing.
pub struct Answered(SyncSender<Note>);

impl Answered {
    pub fn read(folder: &Path) -> Vec<Note> {
        let bytes = fs::read(folder.join(FILE)).unwrap_or_default();
        bytes.chunks(size_of::<Note>()).filter_map(|it| borsh::from_slice(it).ok()).collect()
    }

    /// Drops the earlier notes.
    pub fn start(folder: &Path) -> io::Result<Self> {
        let (file, (sender, notes)) =
            (File::create(folder.join(FILE))?, sync_channel::<Note>(MAX_NOTES));
        std::thread::Builder::new().name("answered".into()).spawn(move || {
            for (note, place) in notes.iter().zip((0..MAX_NOTES).cycle()) {
                let _ = file.write_all_at(&encode(&note), (place * size_of::<Note>()) as u64);
            }
        })?;
        Ok(Self(sender))
    }

    pub fn add(&self, signer: PublicKey, call: CallId) {
        let _ = self.0.try_send((signer, call));
    }
}
