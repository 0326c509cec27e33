//! The witness: a record of where the synced log ends, kept in the machine's memory.
//!
//! It lets a replica skip the restart barrier (R7) after an ordinary restart. The record is updated
//! after each sync and before anything in that sync is acknowledged. So if the log on disk reaches
//! the recorded place, it holds every vote and entry that this replica has acknowledged.
//!
//! The record is not on the disk, so a disk that is rewound does not take the record back with it.
//! A loss of power erases the record, and the replica then waits at the barrier.
//!
//! The record speaks only for this machine. `incarnation` covers a replica that has run elsewhere.

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_host::File;

use super::generation::Extent;
use crate::{
    ReplicaId,
    incarnation::{Answers, Incarnation, Incarnations, Introduction, Renewal},
    record,
};

/// A place in the log's files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct LogEnd {
    /// The segment's random salt. Every start opens a new segment, so two logs that share a salt
    /// were written by the same process, and one is a prefix of the other.
    pub segment: u64,
    /// The segment's number. A log that goes on from this one has higher ones.
    pub number: u64,
    /// The length of its records. The closing `End` record does not count, because recovery adds
    /// one to whatever log it finds, and that must not make an old log look longer.
    pub bytes: u64,
}

impl LogEnd {
    pub fn reaches(self, end: Self) -> bool {
        self.segment == end.segment && self.bytes >= end.bytes
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct WitnessRecord {
    /// `None` until something is synced to an empty disk.
    pub synced: Option<LogEnd>,
    /// The salt of the segment that the writer is about to begin, if it is about to begin one.
    pub next_segment: Option<u64>,
}

impl WitnessRecord {
    /// Whether a log whose sound part ends at `found` is the one that this record describes.
    ///
    /// A log that goes on in an unknown segment does not match. Some other process has written to
    /// it, perhaps on another machine, and we cannot know how much that process acknowledged.
    fn matches(&self, found: LogEnd) -> bool {
        self.synced.is_some_and(|end| found.reaches(end))
            || self.next_segment == Some(found.segment)
    }
}

/// Decides what the memory should hold. It does no I/O, so that the model checker can drive it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Witness {
    latest: WitnessRecord,
    /// Whether the disk is known to hold all that this replica has ever acknowledged.
    disk_is_current: bool,
}

impl Witness {
    /// `previous` is what the memory held at this start, and `found` is where the sound part of the
    /// log ends. The writer will carry on in `next_segment`.
    pub fn at_start(
        previous: Option<WitnessRecord>,
        found: Option<LogEnd>,
        lost_data: bool,
        next_segment: u64,
    ) -> Self {
        let matches = previous.zip(found).is_some_and(|(record, found)| record.matches(found));
        let latest = WitnessRecord { synced: found, next_segment: Some(next_segment) };
        Self { latest, disk_is_current: matches && !lost_data }
    }

    pub fn disk_is_current(&self) -> bool {
        self.disk_is_current
    }

    pub fn synced(&mut self, end: LogEnd, next_segment: Option<u64>) {
        self.latest = WitnessRecord { synced: Some(end), next_segment };
    }

    pub fn barrier_passed(&mut self) {
        self.disk_is_current = true;
    }

    /// A replica behind the barrier keeps no record, or a second restart would let it through.
    pub fn record(&self) -> Option<WitnessRecord> {
        self.disk_is_current.then_some(self.latest)
    }
}

/// A [`Witness`], the incarnations that this replica knows, and the memory file that holds both.
pub struct WitnessFile {
    witness: Witness,
    incarnations: Incarnations,
    /// The folder's generation, which is saved with them for the watermark.
    generation: u64,
    /// `None` if this machine offers no such memory. Every start then waits at the barrier.
    file: Option<Arc<dyn File>>,
}

impl WitnessFile {
    /// Compares the previous record with the disk, and then replaces or erases it.
    pub fn open(
        file: Option<Arc<dyn File>>,
        found: Option<LogEnd>,
        generation: u64,
        lost_data: bool,
        next_segment: u64,
    ) -> io::Result<Self> {
        let previous = file.as_deref().and_then(read);
        let record = previous.map(|(record, ..)| record);
        let witness = Witness::at_start(record, found, lost_data, next_segment);
        match (witness.disk_is_current(), record) {
            (true, _) => {}
            (false, None) => tracing::info!(
                "this machine's memory has no record of this replica, so it takes the restart \
                 barrier. That is usual after a reboot, or in a container with its own /dev/shm"
            ),
            (false, Some(record)) => tracing::warn!(
                ?record,
                ?found,
                "this disk is not as this machine last wrote it, so it takes the restart barrier"
            ),
        }
        let incarnations = match previous {
            Some((_, known, _)) if witness.disk_is_current() => known.restarted(next_segment),
            // A segment's salt is random, so it can also name a new incarnation.
            _ => Incarnations::new(next_segment),
        };
        let mut this = Self { witness, incarnations, generation, file };
        this.save()?;
        Ok(this)
    }

    pub fn disk_is_current(&self) -> bool {
        self.witness.disk_is_current()
    }

    /// It is `None` until the replica is past the barrier.
    pub fn extent(&self) -> Option<Extent> {
        self.synced_extent().filter(|_| self.disk_is_current())
    }

    pub fn synced_extent(&self) -> Option<Extent> {
        Some(Extent { end: self.witness.latest.synced?, generation: self.generation })
    }

    /// The folder must have it durably, or a sound disk could be taken for an old one.
    pub fn set_generation(&mut self, generation: u64) -> io::Result<()> {
        self.generation = generation;
        self.save()
    }

    pub fn incarnations(&self) -> Incarnations {
        self.incarnations
    }

    pub fn accept(&mut self, from: ReplicaId, introduction: Introduction) -> io::Result<()> {
        self.incarnations.accept(from, introduction);
        self.save()
    }

    /// Gives up the record, with all that it said about the peers, since it may be outdated.
    pub fn begin_incarnation(&mut self, incarnation: Incarnation) -> io::Result<()> {
        self.witness.disk_is_current = false;
        self.incarnations = Incarnations::new(incarnation);
        self.save()
    }

    /// Makes a change, and saves the record that results.
    pub fn update(&mut self, change: impl FnOnce(&mut Witness)) -> io::Result<()> {
        change(&mut self.witness);
        self.save()
    }

    /// Returns the record for the machine's disk.
    pub fn require_renewal_at(&mut self, peers: &Answers) -> io::Result<Vec<u8>> {
        let for_disk = self.incarnations.require_renewal_at(peers);
        self.save()?;
        Ok(self.bytes(for_disk).unwrap_or_default())
    }

    pub fn end_renewal(&mut self) -> io::Result<()> {
        self.incarnations.renewal = None;
        self.save()
    }

    fn bytes(&self, incarnations: Incarnations) -> Option<Vec<u8>> {
        let (latest, mut bytes) = (self.witness.record()?, Vec::new());
        let Incarnations { own, peers: [a, b, c, d, e, later @ ..], renewal } = incarnations;
        let stored: Stored = (latest, own, [a, b, c, d, e], self.generation, later, false, renewal);
        record::put(&mut bytes, 0, &stored, &[]);
        Some(bytes)
    }

    /// Fails only if an outdated record may remain, since that could vouch for an old disk.
    fn save(&mut self) -> io::Result<()> {
        let Some(file) = &self.file else { return Ok(()) };
        let Some(bytes) = self.bytes(self.incarnations) else { return file.resize(0) };
        if let Err(error) = file.write_at(&bytes, 0) {
            tracing::warn!(%error, "cannot write to memory: the next start will wait for peers");
            file.resize(0)?;
            self.file = None;
        }
        Ok(())
    }
}

/// The record in the file. Fields are added at its end, and read as zeros where they are missing.
type Stored = (
    WitnessRecord,
    Incarnation,
    [Option<Incarnation>; 5],
    u64,
    [Option<Incarnation>; 3],
    // No longer used.
    bool,
    Option<Renewal>,
);

fn read(file: &dyn File) -> Option<(WitnessRecord, Incarnations, u64)> {
    let (record, own, [a, b, c, d, e], generation, [f, g, h], _, renewal): Stored =
        record::read_file(file)?;
    Some((record, Incarnations { own, peers: [a, b, c, d, e, f, g, h], renewal }, generation))
}

/// Where the synced log ends, by the record in this memory file.
pub fn extent(file: &dyn File) -> Option<Extent> {
    let (record, _, generation) = read(file)?;
    Some(Extent { end: record.synced?, generation })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn end(segment: u64, bytes: u64) -> Option<LogEnd> {
        Some(LogEnd { segment, number: segment, bytes })
    }

    #[test]
    fn only_the_log_that_was_last_written_is_current() {
        let record = Some(WitnessRecord { synced: end(7, 100), next_segment: Some(8) });
        let cases = [
            ("the same log", record, end(7, 100), false, true),
            ("with a write that was not acknowledged", record, end(7, 150), false, true),
            ("with the next segment begun", record, end(8, 20), false, true),
            ("rewound within the segment", record, end(7, 99), false, false),
            ("rewound to an earlier segment", record, end(6, 500), false, false),
            ("continued by another process", record, end(9, 500), false, false),
            ("wiped", record, None, true, false),
            ("with damage elsewhere", record, end(7, 100), true, false),
            ("after a loss of power", None, end(7, 100), false, false),
        ];
        for (case, previous, found, lost_data, is_current) in cases {
            let witness = Witness::at_start(previous, found, lost_data, 10);
            assert_eq!(witness.disk_is_current(), is_current, "{case}");
            assert_eq!(witness.record().is_some(), is_current, "{case}");
        }
    }
}
