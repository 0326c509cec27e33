//! The signatures of idle pairs, which stay on the disk.
//!
//! Each layer of idle pairs has a twin with their signatures, sorted by row number, in chunks of one
//! size. A restore does not read it. A query searches it, and so does a checkpoint that replaces it.
//!
//! The escrow's thread must not wait for a disk. So it writes only *drafts* of these chunks, which say
//! where each signature is, and the thread that saves them has a [`Completer`] fill them in.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    mem::take,
    ops::Bound::{Excluded, Unbounded},
    sync::{Arc, Mutex},
};

use meterline_protocol::Signature;

use super::{SIGNATURES, TRAILER_BYTES, label, layers::Generation, row::malformed};
use crate::pairs::Kept;

/// Layers of signatures have the labels from this one up, and no other layers do.
pub const FIRST_SIGNATURES_LABEL: u64 = 1 << 63;
/// The size of every chunk of such a layer but its last.
pub const SIGNATURES_CHUNK_BYTES: usize = ENTRIES_A_CHUNK * ENTRY_BYTES + TRAILER_BYTES;

/// Stands for a signature that this replica does not have. No key's signature is this.
pub const LOST: Signature = Signature([0xff; 64]);

const ENTRIES_A_CHUNK: usize = 1024;
/// A row's number and its signature.
const ENTRY_BYTES: usize = 4 + 64;
/// The same, and then the stamp under which the signature is on the disk, or zero if it is here.
const DRAFT_ENTRY_BYTES: usize = ENTRY_BYTES + 4;

type Entry = [u8; ENTRY_BYTES];

fn number_of(entry: &Entry) -> u32 {
    u32::from_le_bytes(*entry.first_chunk().expect("an entry is longer"))
}

fn signature_of(entry: &Entry) -> Signature {
    Signature(*entry.last_chunk().expect("an entry is longer"))
}

/// The rows and signatures in a chunk's body.
pub fn decode(body: &[u8]) -> io::Result<Vec<(u32, Signature)>> {
    let (entries, []) = body.as_chunks() else { return Err(malformed("a signature is cut")) };
    Ok(entries.iter().map(|entry| (number_of(entry), signature_of(entry))).collect())
}

/// A saved layer of signatures, as the escrow's owner keeps it.
pub trait SignatureFile: Send + Sync {
    fn chunk_count(&self) -> u64;

    /// It may block. The chunk must have passed a checksum.
    fn read_chunk(&self, place: u64) -> io::Result<Vec<u8>>;
}

struct Layer {
    file: Box<dyn SignatureFile>,
    /// The place of each chunk that has been read, by its first row. It shortens later searches.
    known: Mutex<BTreeMap<u32, u64>>,
}

impl Layer {
    /// `last_read` is a chunk of this layer or is empty, and saves a read if it has the row.
    fn find(&self, number: u32, last_read: &mut Vec<u8>) -> io::Result<Signature> {
        let search = |chunk: &[u8]| {
            let (entries, _trailer) = chunk.as_chunks();
            let place = entries.binary_search_by_key(&number, number_of).ok()?;
            Some(signature_of(&entries[place]))
        };
        if let Some(signature) = search(last_read) {
            return Ok(signature);
        }
        let known = || self.known.lock().expect("a panic ends the process");
        let start = known().range(..=number).next_back().map_or(0, |(_, place)| *place);
        let end = known().range((Excluded(number), Unbounded)).next().map(|(_, place)| *place);
        let mut places = start..end.unwrap_or(self.file.chunk_count());
        let mut failure = None;
        while !places.is_empty() {
            // A damaged chunk must not hide its neighbours, so the next sound one stands in for it.
            let middle = places.start.midpoint(places.end);
            let sound = (middle..places.end).find_map(|place| {
                let chunk = self.file.read_chunk(place).map_err(|it| failure = Some(it)).ok()?;
                Some((place, number_of(chunk.first_chunk()?), chunk))
            });
            let Some((place, first, chunk)) = sound else {
                places.end = middle;
                continue;
            };
            known().insert(first, place);
            if let Some(signature) = search(&chunk) {
                *last_read = chunk;
                return Ok(signature);
            }
            places = if number < first { places.start..middle } else { place + 1..places.end };
        }
        Err(failure.unwrap_or_else(missing))
    }

    /// After a search for this row has failed: the first row of the next sound chunk.
    fn next_readable(&self, number: u32) -> u32 {
        let known = self.known.lock().expect("a panic ends the process");
        known.range(number..).next().map_or(u32::MAX, |(first, _)| *first)
    }
}

fn missing() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "no layer has an idle pair's signature")
}

/// The layers of signatures in the newest durable checkpoint.
#[derive(Clone, Default)]
pub struct Signatures(Arc<BTreeMap<u64, Arc<Layer>>>);

impl Signatures {
    /// Those of the next checkpoint, by their labels.
    pub fn succeed(&mut self, files: impl Iterator<Item = (u64, Box<dyn SignatureFile>)>) {
        let layers = files.map(|(label, file)| {
            let kept = self.0.get(&label).cloned();
            (label, kept.unwrap_or_else(|| Arc::new(Layer { file, known: Mutex::default() })))
        });
        self.0 = Arc::new(layers.collect());
    }

    pub fn read(&self, number: u32, stamp: Generation) -> io::Result<Signature> {
        match self.layer(stamp)?.1.find(number, &mut Vec::new())? {
            LOST => Err(io::Error::other("this signature was lost with a damaged file")),
            signature => Ok(signature),
        }
    }

    fn layer(&self, stamp: Generation) -> io::Result<(&u64, &Arc<Layer>)> {
        self.0.range(label(SIGNATURES, stamp)..).next().ok_or_else(missing)
    }

    pub fn completer(&self, may_lose: bool) -> Completer {
        Completer { signatures: self.clone(), may_lose, cursors: BTreeMap::new() }
    }
}

/// The drafts of a new layer that have not been handed out yet.
pub struct Drafts {
    generation: Generation,
    full: VecDeque<Vec<u8>>,
    filling: Vec<u8>,
}

impl Drafts {
    pub fn new(generation: Generation) -> Self {
        Self { generation, full: VecDeque::new(), filling: Vec::new() }
    }

    /// Rows must come in the order of their numbers.
    pub fn push(&mut self, number: u32, kept: Kept) {
        const FULL: usize = ENTRIES_A_CHUNK * DRAFT_ENTRY_BYTES;
        if self.filling.len() == FULL {
            self.end();
            self.filling.reserve(FULL + TRAILER_BYTES);
        }
        let (signature, stamp) = match kept {
            Kept::InMemory(signature) => (signature, 0),
            Kept::OnDisk(stamp) => (LOST, stamp),
        };
        self.filling.extend_from_slice(&number.to_le_bytes());
        self.filling.extend_from_slice(&signature.0);
        self.filling.extend_from_slice(&stamp.to_le_bytes());
    }

    /// Ends a chunk, even an empty one, so that every layer has a file.
    pub fn end(&mut self) {
        self.full.push_back(take(&mut self.filling));
    }

    pub fn pop(&mut self) -> Option<(Generation, Vec<u8>)> {
        Some((self.generation, self.full.pop_front()?))
    }
}

/// Turns one checkpoint's drafts into chunks. It reads the checkpoint before, so it may block.
pub struct Completer {
    signatures: Signatures,
    may_lose: bool,
    /// For each old layer. Rows come in order, so each of its chunks serves many.
    cursors: BTreeMap<u64, Cursor>,
}

#[derive(Default)]
struct Cursor {
    last_read: Vec<u8>,
    /// Rows below this one are in the damaged chunks that the last failed search has met.
    readable_from: u32,
}

impl Completer {
    /// Returns the chunk, and how many of its signatures could not be read.
    pub fn complete(&mut self, draft: &[u8]) -> io::Result<(Vec<u8>, usize)> {
        let (entries, trailer) = draft.as_chunks::<DRAFT_ENTRY_BYTES>();
        let (mut chunk, mut lost) = (Vec::with_capacity(draft.len()), 0);
        for &[ref entry @ .., a, b, c, d] in entries {
            let (number, mut signature) = (number_of(entry), signature_of(entry));
            if let stamp @ 1.. = Generation::from_le_bytes([a, b, c, d]) {
                let (label, layer) = self.signatures.layer(stamp)?;
                let Cursor { last_read, readable_from } = self.cursors.entry(*label).or_default();
                match (number >= *readable_from).then(|| layer.find(number, last_read)) {
                    Some(Ok(found)) => signature = found,
                    Some(Err(error)) if !self.may_lose => return Err(error),
                    _ => (*readable_from, lost) = (layer.next_readable(number), lost + 1),
                }
            }
            chunk.extend_from_slice(&number.to_le_bytes());
            chunk.extend_from_slice(&signature.0);
        }
        chunk.extend_from_slice(trailer);
        Ok((chunk, lost))
    }
}
