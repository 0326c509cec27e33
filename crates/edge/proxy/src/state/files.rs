//! The folder's files.
//!
//! A segment, `calls-N.log`, is a run of checksummed frames: the books as they were at its start, and
//! then batches of entries. `head` says how far the log has been synced. Without it, a log that had
//! lost its end would look like one whose last write was torn, and would renew a part of the budgets.
//! It is written after each sync, but is not synced itself, so it is exact after a kill and may be
//! behind after a loss of power.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, anyhow, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use meterline_host::{Folder, Os, System};
use meterline_protocol::PublicKey;
use meterline_wallet::{Books, Entry};

use super::copies::{NewestCopy, START_AFRESH, check_not_outdated, place};

const FORMAT: u32 = 3;
/// Its books end after the spenders' sums, and it has only the first four kinds of entry.
const OLDEST_FORMAT: u32 = 2;
const HEAD: &str = "head";
/// The most segments that are kept for the list of calls. The budgets need only the newest.
pub const SEGMENTS_KEPT: u64 = 64;
/// A segment is full once its entries take this much, and as much as its books.
pub const SEGMENT_BYTES: u64 = 16 << 20;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Head {
    format: u32,
    /// It is random, and all copies of a folder share it.
    id: u64,
    /// It is 0 until the first segment has been made.
    segment: u64,
    synced: u64,
}

/// The checksum, the length and the value.
fn frame(value: &impl BorshSerialize) -> Vec<u8> {
    let mut bytes = vec![0; 8];
    value.serialize(&mut bytes).expect("a vector takes any bytes");
    let length = u32::try_from(bytes.len() - 8).expect("batches and books are bounded");
    bytes[4..8].copy_from_slice(&length.to_le_bytes());
    let checksum = crc32fast::hash(&bytes[4..]);
    bytes[..4].copy_from_slice(&checksum.to_le_bytes());
    bytes
}

/// Takes the first frame off `bytes`, if it is sound.
fn take_frame<T: BorshDeserialize>(bytes: &mut &[u8]) -> Option<T> {
    let (checksum, rest) = bytes.split_first_chunk()?;
    let length = u32::from_le_bytes(*rest.first_chunk()?);
    let (covered, rest) = rest.split_at_checked(4 + length as usize)?;
    let is_sound = crc32fast::hash(covered) == u32::from_le_bytes(*checksum);
    let value = is_sound.then(|| T::try_from_slice(&covered[4..]).ok())??;
    *bytes = rest;
    Some(value)
}

fn take_books(bytes: &mut &[u8]) -> Option<Books> {
    take_frame(bytes).or_else(|| {
        let (calls, signed, pairs, spenders) = take_frame(bytes)?;
        Some(Books { calls, signed, pairs, spenders, ..Books::default() })
    })
}

pub fn segment_path(folder: &Path, number: u64) -> PathBuf {
    folder.join(format!("calls-{number:06}.log"))
}

/// Oldest first.
pub fn segment_numbers(folder: &Path) -> io::Result<Vec<u64>> {
    let mut numbers = Vec::new();
    for file in fs::read_dir(folder)? {
        let name = file?.file_name();
        let digits = name.to_str().and_then(|it| it.strip_prefix("calls-")?.strip_suffix(".log"));
        numbers.extend(digits.and_then(|it| it.parse::<u64>().ok()));
    }
    numbers.sort_unstable();
    Ok(numbers)
}

/// As much of a segment as is sound.
pub struct Segment {
    pub number: u64,
    /// As they are after its entries.
    pub books: Books,
    pub entries: Vec<Entry>,
    pub length: u64,
    /// Where its entries begin.
    books_length: u64,
    /// Whether the file has nothing after that.
    pub is_whole: bool,
}

impl Segment {
    /// It is `None` if the file is missing, or not even its books are sound.
    pub fn read(folder: &Path, number: u64) -> io::Result<Option<Self>> {
        let Some(file) = read_if_present(&segment_path(folder, number))? else { return Ok(None) };
        let mut rest = &file[..];
        let Some(mut books) = take_books(&mut rest) else { return Ok(None) };
        let books_length = (file.len() - rest.len()) as u64;
        let batches = std::iter::from_fn(|| take_frame::<Vec<Entry>>(&mut rest));
        let entries = Vec::from_iter(batches.flatten());
        entries.iter().for_each(|entry| books.apply(entry));
        let length = (file.len() - rest.len()) as u64;
        Ok(Some(Self { number, books, entries, length, books_length, is_whole: rest.is_empty() }))
    }

    /// The newest, unless the folder is new. It fails if any of it that was synced is gone.
    pub fn newest(folder: &Path) -> Result<Option<Self>> {
        let Some(head) = read_head(folder)? else {
            ensure!(segment_numbers(folder)?.is_empty(), damaged("`head` is missing"));
            return Ok(None);
        };
        // The head may not name a new segment yet.
        if let Some(next) = Self::read(folder, head.segment + 1)? {
            return Ok(Some(next));
        }
        let segment = Self::read(folder, head.segment)?;
        let (sound, synced) = (segment.as_ref().map_or(0, |it| it.length), head.synced);
        let path = segment_path(folder, head.segment);
        let lack = format!("{} has {sound} sound bytes of {synced}", path.display());
        ensure!(sound >= synced, damaged(&lack));
        Ok(segment)
    }
}

fn read_if_present(path: &Path) -> io::Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        read => read.map(Some),
    }
}

fn read_head(folder: &Path) -> Result<Option<Head>> {
    // A running proxy may be writing it just now.
    for _ in 0..5 {
        let newest = segment_numbers(folder)?.pop().unwrap_or(0);
        let Some(bytes) = read_if_present(&folder.join(HEAD))? else { return Ok(None) };
        if let Some(head) = take_frame::<Head>(&mut &bytes[..]) {
            ensure!(
                (OLDEST_FORMAT..=FORMAT).contains(&head.format),
                "its format is {}, and this program's is {FORMAT}",
                head.format
            );
            ensure!(newest <= head.segment + 1, damaged("`head` is older than the log"));
            return Ok(Some(head));
        }
    }
    Err(anyhow!(damaged("`head` fails its checksum")))
}

fn damaged(why: &str) -> String {
    format!("it is damaged, so what is left of the budgets is unknown: {why}. {START_AFRESH}")
}

/// It rises with every write.
fn log_end(segment: u64, length: u64) -> u64 {
    (segment << 32) + length
}

fn lock(folder: &Path) -> Result<Folder> {
    Folder::open(folder).map_err(|error| match error.kind() {
        ErrorKind::ResourceBusy => anyhow!("another proxy is using it: give each its own"),
        _ => error.into(),
    })
}

/// Lets a folder that has come from another machine pay on this one. The caller vouches that these
/// are its newest files. It still refuses a copy that is known to be old.
pub fn adopt(folder: &Path) -> Result<()> {
    let adopt = || {
        let head = read_head(folder)?.context("no proxy has used it")?;
        let _lock = lock(folder)?;
        let newest = Segment::newest(folder)?.context("no proxy has used it")?;
        File::open(segment_path(folder, newest.number))?.sync_data()?;
        NewestCopy::adopt(folder, head.id, log_end(newest.number, newest.length))
    };
    adopt().with_context(|| format!("cannot adopt the state folder {}", folder.display()))
}

/// The end of the log, in a folder that is locked against other proxies.
pub struct Appender {
    folder: PathBuf,
    _lock: Folder,
    id: u64,
    copy: NewestCopy,
    head: File,
    file: File,
    number: u64,
    length: u64,
    books_length: u64,
    segment_bytes: u64,
    pub books: Books,
}

impl Appender {
    /// It changes nothing in a folder that is damaged, or is not the newest copy.
    pub fn open(folder: &Path, signer: PublicKey, segment_bytes: u64) -> Result<Self> {
        let _lock = lock(folder)?;
        let newest = Segment::newest(folder)?;
        let id = read_head(folder)?.map_or_else(|| Os.random(), |head| head.id);
        let end = newest.as_ref().map(|it| log_end(it.number, it.length));
        let copy = NewestCopy::check(folder, signer, id, end)?;
        let (number, books, length, books_length, file) = match newest {
            Some(Segment { number, mut books, length, books_length, .. }) => {
                check_not_outdated(&books)?;
                if books.mark == [0; 32] {
                    books.mark = place(folder, signer)?;
                }
                let file =
                    File::options().read(true).write(true).open(segment_path(folder, number))?;
                // After a failed sync, the kernel shows bytes that it will never write by itself.
                let mut bytes = vec![0; length as usize];
                file.read_exact_at(&mut bytes, 0)?;
                file.write_all_at(&bytes, 0)?;
                file.set_len(length)?;
                File::open(folder)?.sync_all()?;
                (number, books, length, books_length, file)
            }
            None => {
                create(&folder.join(HEAD), &Head { format: FORMAT, id, segment: 0, synced: 0 })?;
                let books = Books { mark: place(folder, signer)?, ..Books::default() };
                let (file, length) = create(&segment_path(folder, 1), &books)?;
                (1, books, length, length, file)
            }
        };
        let head = File::options().write(true).open(folder.join(HEAD)).context("`head`")?;
        let folder = folder.into();
        let mut this = Self {
            folder,
            _lock,
            id,
            copy,
            head,
            file,
            number,
            length,
            books_length,
            segment_bytes,
            books,
        };
        this.sync_with_head()?;
        Ok(this)
    }

    pub fn append(&mut self, entries: &[Entry]) -> io::Result<()> {
        self.copy.check_alone()?;
        if self.length - self.books_length >= self.segment_bytes.max(self.books_length) {
            self.start_segment()?;
        }
        let bytes = frame(&entries);
        self.file.write_all_at(&bytes, self.length)?;
        self.length += bytes.len() as u64;
        entries.iter().for_each(|entry| self.books.apply(entry));
        check_not_outdated(&self.books).map_err(io::Error::other)
    }

    pub fn sync(&mut self) -> io::Result<()> {
        self.file.sync_data()?;
        let head = Head { format: FORMAT, id: self.id, segment: self.number, synced: self.length };
        self.head.write_all_at(&frame(&head), 0)?;
        self.copy.record(log_end(self.number, self.length), self.books.calls > 0)
    }

    pub fn sync_with_head(&mut self) -> io::Result<()> {
        self.sync()?;
        self.head.sync_data()
    }

    fn start_segment(&mut self) -> io::Result<()> {
        self.sync()?;
        self.number += 1;
        (self.file, self.length) = create(&segment_path(&self.folder, self.number), &self.books)?;
        self.books_length = self.length;
        self.sync_with_head()?;
        self.remove_old_segments()
    }

    /// Entries are at least half of each full segment. So where the books are large, fewer segments
    /// hold as many calls as [`SEGMENTS_KEPT`] do otherwise.
    fn remove_old_segments(&self) -> io::Result<()> {
        let (mut kept, enough) = (0, 2 * SEGMENTS_KEPT * self.segment_bytes);
        let full = segment_numbers(&self.folder)?.into_iter().filter(|it| *it < self.number);
        for number in full.rev() {
            let path = segment_path(&self.folder, number);
            if kept >= enough || number + SEGMENTS_KEPT <= self.number {
                fs::remove_file(path)?;
            } else {
                kept += fs::metadata(path)?.len();
            }
        }
        Ok(())
    }
}

/// Makes a file of one frame, whole or not at all. Returns it and its length.
fn create(path: &Path, value: &impl BorshSerialize) -> io::Result<(File, u64)> {
    let (draft, bytes) = (path.with_extension("new"), frame(value));
    let file = File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
    file.write_all_at(&bytes, 0)?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    File::open(path.parent().expect("it is in the folder"))?.sync_all()?;
    Ok((file, bytes.len() as u64))
}
