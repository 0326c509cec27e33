//! Reads the log back after a restart, and tells a torn tail from damage.
//!
//! The log ends at its first unsound record. If a [`Record::Synced`] follows anywhere, that record
//! had been synced, and perhaps acknowledged: the log is damaged. If none does, the write was cut
//! short and nobody was told of it.

use std::{io, sync::Arc};

use meterline_host::Disk;

use super::{
    generation::{self, Extent},
    index::{Index, Place},
    loaded::Loaded,
    segment::{self, Record, Segment},
    witness::LogEnd,
    writer::{Ended, Filled},
};
use crate::{
    error::unreadable,
    quarantine::Quarantine,
    raft::{Ballot, Head, Position, next_index},
    record,
};

/// Each start adds a segment, even one that fails, and only a checkpoint removes any. So once this
/// many are open, small ones are kept in memory instead.
const MOST_OPEN: usize = 16;
const SMALL_BYTES: usize = 64 << 10;

/// The sound part of the log on disk.
#[derive(Default)]
pub struct Found {
    pub(super) index: Index,
    pub(super) vote: Option<Ballot>,
    pub(super) segments: Vec<Filled>,
    /// The number of the first segment on disk, sound or not. If none is sound, the log starts
    /// again from this number, so an operator can tell new segments from those that were kept.
    pub(super) first_number: Option<u64>,
    pub(super) generation: u64,
    /// The last segment's offset and bytes, from its last mark to the end of its sound records.
    tail: (u64, Vec<u8>),
    /// The length of the last segment's sound records, without its [`Record::End`].
    bytes_before_end: u64,
    /// The same for each sound segment.
    ends: Vec<LogEnd>,
    /// The index of the last truncation. If no entry is found, those below it were in older segments.
    truncated_from: u64,
    /// Whether the last segment lacks its [`Record::End`].
    unfinished: bool,
    /// Whether a mark follows that `End`, which says that the next segment has been synced.
    is_continued: bool,
    /// Segments past the end of the sound part.
    beyond: Vec<String>,
    /// Set if something that had been synced is not in the sound part.
    pub damage: Option<String>,
}

/// Changes nothing on disk.
pub fn scan(disk: &dyn Disk) -> io::Result<Found> {
    let names = disk.list()?;
    let mut found = Found { generation: generation::stored(&names), ..Found::default() };
    // Touching fresh memory takes longer than reading into it, so all segments share one buffer.
    let mut buffer = Vec::new();
    for name in names.iter().cloned() {
        let Some((number, salt)) = segment::parse(&name) else { continue };
        found.first_number.get_or_insert(number);
        let mut file = disk.open(&name)?;
        let size = file.size()? as usize;
        buffer.resize(size.max(buffer.len()), 0);
        let bytes = &mut buffer[..size];
        if let Err(error) = file.read_at(bytes, 0) {
            found.damage.get_or_insert(unreadable(&name, &error).to_string());
            found.beyond.push(name);
            continue;
        }
        if found.segments.len() >= MOST_OPEN && size <= SMALL_BYTES {
            file = Arc::new(Loaded(Box::from(&*bytes)));
        }
        let segment = Arc::new(Segment { number, salt, file });
        // Only its opening mark shows that the segment before it was synced. Without one, that
        // segment is the tail, even if it has its `End`, and must be synced before it is trusted.
        let is_begun = bytes.starts_with(&segment::mark(salt));
        let follows =
            found.segments.last().is_none_or(|last| is_begun && last.segment.number + 1 == number);
        let unread = if follows && !found.unfinished && found.beyond.is_empty() {
            found.replay(segment, bytes)
        } else {
            found.beyond.push(name.clone());
            &*bytes
        };
        if memchr::memmem::find(unread, &segment::mark(salt)).is_some() {
            let offset = bytes.len() - unread.len();
            found.damage.get_or_insert(format!("the log breaks off at byte {offset} of {name}"));
        }
    }
    if let Some(Filled { segment, .. }) = found.segments.last().filter(|_| !found.unfinished) {
        let mut numbers = names.iter().filter_map(|name| Some(segment::parse(name)?.0));
        if !numbers.any(|number| number == segment.number + 1) {
            found.damage.get_or_insert(format!("the log file after {} is missing", segment.name()));
        } else if found.is_continued {
            found.damage.get_or_insert(format!("the log file after {} is unsound", segment.name()));
        }
    }
    Ok(found)
}

impl Found {
    /// Takes in a segment's sound records. Returns what follows them, if they do not end it.
    fn replay<'a>(&mut self, segment: Arc<Segment>, bytes: &'a [u8]) -> &'a [u8] {
        let (mut offset, mut marked, mut below) = (0, 0, 0);
        self.unfinished = true;
        self.bytes_before_end = 0;
        while self.unfinished
            && let Some(mut body) = record::body(&bytes[offset..], segment.salt)
        {
            let length = record::PREFIX_BYTES + body.len();
            match borsh::BorshDeserialize::deserialize(&mut body) {
                Ok(Record::Entry(head)) => {
                    below = below.max(next_index(Some(head.position)));
                    let place = Place { segment: segment.clone(), offset: offset as u64, length };
                    if head.batch_bytes() != body.len() || !self.index.push_found(head, body, place)
                    {
                        break;
                    }
                }
                Ok(Record::Vote(vote)) => self.vote = Some(vote),
                Ok(Record::Truncate(from)) => {
                    self.index.truncate(from);
                    self.truncated_from = from;
                }
                Ok(Record::Purge(upto)) => self.index.purge(upto),
                Ok(Record::Synced(_)) => marked = offset,
                Ok(Record::End) => self.unfinished = false,
                Err(_) => break,
            }
            offset += length;
            if self.unfinished {
                self.bytes_before_end = offset as u64;
            }
        }
        self.is_continued = bytes[offset..].starts_with(&segment::mark(segment.salt));
        self.tail = (marked as u64, bytes[marked..offset].to_vec());
        self.segments.push(Filled { segment, below });
        self.ends.extend(self.end());
        if self.unfinished { &bytes[offset..] } else { &[] }
    }

    /// What is left if no part of this log can be used.
    pub fn emptied(self) -> Self {
        Self { first_number: self.first_number, generation: self.generation, ..Self::default() }
    }

    pub fn first(&self) -> Option<&Head> {
        self.index.first()
    }

    pub fn index(&self) -> &Index {
        &self.index
    }

    pub fn is_empty(&self) -> bool {
        self.index.last().is_none()
    }

    /// Whether the log goes back far enough to carry on from `checkpoint`.
    pub fn reaches(&self, checkpoint: Option<Position>) -> bool {
        let first = self.first().map_or(self.truncated_from, |head| head.position.index);
        first.max(next_index(self.index.purged())) <= next_index(checkpoint)
    }

    /// Where the sound part ends.
    pub fn end(&self) -> Option<LogEnd> {
        let Segment { salt, number, .. } = *self.segments.last()?.segment;
        Some(LogEnd { segment: salt, number, bytes: self.bytes_before_end })
    }

    pub fn extent(&self) -> Option<Extent> {
        Some(Extent { end: self.end()?, generation: self.generation })
    }

    /// Whether it lacks a part of the log that reached `mark`. Each start adds a segment, even one that
    /// never passes the barrier, so an old copy may have higher numbers and yet have branched off.
    pub fn is_older_than(&self, mark: Extent) -> bool {
        let namesake = self.ends.iter().find(|end| end.number == mark.end.number);
        let branches_off = namesake.is_some_and(|end| !end.reaches(mark.end));
        self.extent().is_some_and(|found| found.is_before(mark))
            || (self.generation == mark.generation && branches_off)
    }

    /// Puts in quarantine all that [`Found::close`] would otherwise cut off.
    pub async fn set_aside_damage(
        &mut self,
        disk: &dyn Disk,
        quarantine: &Quarantine,
    ) -> io::Result<()> {
        if let Some(last) = self.segments.last().filter(|_| self.unfinished) {
            quarantine.take_copy(disk, &last.segment.name()).await?;
        }
        for name in self.beyond.drain(..) {
            quarantine.take(disk, &name)?;
        }
        Ok(())
    }

    /// Cuts off all but the sound part, and makes that durable. Returns its last segment.
    pub(super) async fn close(&mut self, disk: &dyn Disk) -> io::Result<Option<Ended>> {
        for name in &self.beyond {
            disk.remove(name)?;
        }
        disk.sync().await?;
        let Some(Filled { segment, .. }) = self.segments.last() else { return Ok(None) };
        let segment = Arc::new(Segment { file: disk.open(&segment.name())?, ..**segment });
        // Written again, not just synced: after a failed sync the kernel may still show us
        // bytes that it has given up writing.
        let (offset, mut tail) = std::mem::take(&mut self.tail);
        if self.unfinished {
            record::put(&mut tail, segment.salt, &Record::End, &[]);
        }
        segment.file.write_at(&tail, offset)?;
        let bytes = offset + tail.len() as u64;
        segment.file.resize(bytes)?;
        segment.file.sync().await?;
        Ok(Some(Ended { segment, bytes }))
    }
}
