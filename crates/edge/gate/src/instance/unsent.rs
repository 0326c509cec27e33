//! The calls whose charges may be saved, and whose answers are not known by the store to have left.
//!
//! An instance that ends with an answer unsent has charged for nothing, so that charge is taken
//! back: by the instance itself if it is stopped, and by the next process if it is killed. The list
//! cannot be on the disk, where a power cut could bring back an entry whose answer did leave. So it
//! is in a file in the machine's memory, which outlives a process and is either current or gone. If
//! it is gone, or the store is shared and so has no next process, the payer's word decides.

use std::{
    os::unix::fs::{FileExt, MetadataExt},
    path::Path,
    sync::Arc,
};

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::future::try_join_all;
use meterline_host::memory;
use meterline_orders::{CallId, Standing};
use meterline_payments::{Processor, Unavailable, Unconfirmed};
use meterline_protocol::{Amount, LedgerId, ProviderId, PublicKey};
use parking_lot::Mutex;

/// A slot's first byte says whether it holds a note.
const SLOT_BYTES: usize = 64;

#[derive(Default)]
pub struct Unsent {
    /// A copy of the slots, and its name.
    file: Option<(memory::Record, String)>,
    slots: Mutex<Slots>,
}

/// Each one in use belongs to a request, so the limit on connections bounds them.
#[derive(Default)]
struct Slots {
    notes: Vec<Option<Note>>,
    free: Vec<usize>,
    is_closed: bool,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Note {
    signer: PublicKey,
    call: CallId,
    has_left: bool,
}

/// A call's place on the list. Dropping it says that no charge was made.
pub struct Entry {
    list: Arc<Unsent>,
    slot: usize,
}

/// A charge that is saved, and whose answer has yet to leave.
pub struct Delivery {
    entry: Entry,
    charge: Unconfirmed,
}

impl Unsent {
    /// Acts on the list that the last process in `folder` left. The caller has the folder's lock.
    pub async fn recover(folder: &Path, owner: &str, processor: &Processor) -> Result<Self> {
        let name = file_name(folder, owner)?;
        let file = match memory::open(folder, &name) {
            Ok(file) => file,
            Err(error) => {
                tracing::warn!(%error, "without /dev/shm, a kill can leave unanswered calls charged");
                return Ok(Self::default());
            }
        };
        report(processor, &read_notes(&file)?).await?;
        file.set_len(0)?;
        Ok(Self { file: Some((file, name)), ..Self::default() })
    }

    /// Call it before any commit that can charge the call.
    pub fn add(self: &Arc<Self>, signer: PublicKey, call: CallId) -> Entry {
        let mut slots = self.slots.lock();
        let slot = slots.free.pop().unwrap_or_else(|| {
            slots.notes.push(None);
            slots.notes.len() - 1
        });
        self.write(&mut slots, slot, Some(Note { signer, call, has_left: false }));
        Entry { list: self.clone(), slot }
    }

    /// Keeps the entries of the requests that are about to be cut off.
    pub fn close(&self) {
        self.slots.lock().is_closed = true;
    }

    /// Takes back the charges of those requests, once they have ended.
    pub async fn take_back(&self, processor: &Processor) -> Result<(), Unavailable> {
        let notes = self.slots.lock().notes.clone();
        report(processor, &notes).await?;
        self.remove_file();
        Ok(())
    }

    fn write(&self, slots: &mut Slots, slot: usize, note: Option<Note>) {
        slots.notes[slot] = note;
        let Some((file, _)) = &self.file else { return };
        let mut bytes = [0; SLOT_BYTES];
        note.serialize(&mut &mut bytes[..]).expect("a note fits its slot");
        // A kill leaves the old note or the new: one replaces only an empty slot, or itself but for one byte.
        let (start, (is_used, rest)) = (slot * SLOT_BYTES, bytes.split_at(1));
        let filled = if note.is_some() { file.store(rest, start + 1) } else { Ok(()) };
        if filled.and_then(|()| file.store(is_used, start)).is_err() {
            // A list that is out of date is worse than none.
            self.remove_file();
        }
    }

    fn remove_file(&self) {
        if let Some((_, name)) = &self.file {
            let _ = memory::remove(name);
        }
    }
}

fn file_name(folder: &Path, owner: &str) -> Result<String> {
    Ok(format!("unsent-{owner}-{}", folder.metadata()?.ino()))
}

fn read_notes(file: &memory::Record) -> Result<Vec<Option<Note>>> {
    let mut bytes = vec![0; file.metadata()?.len().try_into()?];
    file.read_exact_at(&mut bytes, 0)?;
    let notes = bytes.chunks(SLOT_BYTES).map(|mut slot| Option::<Note>::deserialize(&mut slot));
    Ok(notes.collect::<Result<_, _>>()?)
}

/// Whether a killed process has left charges for the next one in a store's `folder` to take back.
pub fn has_unsent_answers(folder: &Path, ledger: LedgerId, provider: ProviderId) -> bool {
    let owner = super::identity::owner_name(ledger, provider);
    let notes = || read_notes(&memory::open(folder, &file_name(folder, &owner)?)?);
    notes().is_ok_and(|all| all.iter().flatten().any(|it| !it.has_left))
}

/// A call is listed once for each of its requests, and one answer that left is enough for its charge.
async fn report(processor: &Processor, notes: &[Option<Note>]) -> Result<(), Unavailable> {
    for has_left in [true, false] {
        let notes = Vec::from_iter(notes.iter().flatten().filter(|it| it.has_left == has_left));
        let reports =
            notes.iter().map(|it| processor.report_delivery(it.signer, it.call, has_left));
        try_join_all(Vec::from_iter(reports)).await?;
    }
    Ok(())
}

impl Entry {
    pub fn charged(self, charge: Unconfirmed) -> Delivery {
        Delivery { entry: self, charge }
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        let mut slots = self.list.slots.lock();
        if !slots.is_closed {
            self.list.write(&mut slots, self.slot, None);
            slots.free.push(self.slot);
        }
    }
}

impl Delivery {
    /// The answer's last bytes are leaving, or its payer is to blame that they are not, so the charge stands.
    pub fn confirm(self) {
        let Self { entry, charge } = self;
        let note = Note { signer: charge.signer(), call: charge.id(), has_left: true };
        entry.list.write(&mut entry.list.slots.lock(), entry.slot, Some(note));
        charge.confirm_then(|| drop(entry));
    }

    /// Has the charge lowered to `part`, unless a retry can fetch the answer.
    pub fn break_off(self, part: Amount) {
        let Self { entry, charge } = self;
        charge.break_off_then(part, || drop(entry));
    }

    /// Has the charge lowered to `part`, and gives what the store has made of that.
    pub async fn refund_to(self, part: Amount) -> Result<(Amount, Standing), Unavailable> {
        self.charge.break_off(part).await
    }
}
