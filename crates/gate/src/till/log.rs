//! A small state in memory that outlives the process: a snapshot, and the changes since.
//!
//! A change is written before the call returns, so killing the process loses nothing. It is
//! synced a few milliseconds later, off the caller's path; whoever promises that something is
//! saved waits for that. Once the changes outgrow the snapshot, the next file starts with a new one.

use std::{
    fs::{self, File},
    io::{self, Write},
    ops::Deref,
    path::{Path, PathBuf},
    sync::{Arc, Weak},
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::watch;

/// The pause between syncs.
const PACE: Duration = Duration::from_millis(10);
/// A file is replaced at this size, or at twice its snapshot's if that is more.
const ROOM: usize = 8 << 20;
/// A frame's length and checksum.
const HEAD: usize = 8;

pub trait State: Default + BorshSerialize + BorshDeserialize + Send + 'static {
    type Change: BorshSerialize + BorshDeserialize;

    fn apply(&mut self, change: Self::Change);
}

pub struct Log<S> {
    writer: Arc<Mutex<Writer<S>>>,
    progress: watch::Receiver<Progress>,
}

/// How many changes are synced, or why no more will be.
type Progress = Result<u64, String>;

pub struct Writer<S> {
    state: S,
    folder: PathBuf,
    number: u64,
    file: Arc<File>,
    room: usize,
    changes: u64,
    broken: Option<String>,
}

impl<S: State> Log<S> {
    pub fn open(folder: &Path) -> io::Result<Self> {
        fs::create_dir_all(folder)?;
        let (number, state) =
            (numbers(folder)?.last().map_or(0, |last| last + 1), recover(folder)?);
        let (file, room) = begin(folder, number, &state)?;
        retire(folder, number, &file)?;
        let folder = folder.into();
        let writer = Writer { state, folder, number, file, room, changes: 0, broken: None };
        let (writer, (report, progress)) = (Arc::new(Mutex::new(writer)), watch::channel(Ok(0)));
        let weak = Arc::downgrade(&writer);
        std::thread::Builder::new().name("till-sync".into()).spawn(move || {
            if let Err(error) = keep_syncing(&weak, &report) {
                report.send_modify(|progress| *progress = Err(error.to_string()));
            }
        })?;
        Ok(Self { writer, progress })
    }

    pub fn lock(&self) -> MutexGuard<'_, Writer<S>> {
        self.writer.lock()
    }

    /// Waits until every change so far is synced.
    pub async fn synced(&self) -> Result<(), String> {
        let changes = self.lock().changes;
        self.reach(changes).await
    }

    /// Resolves if the disk fails. Nothing is saved after that.
    pub async fn failed(&self) -> String {
        self.reach(u64::MAX).await.expect_err("there are never that many changes")
    }

    async fn reach(&self, changes: u64) -> Result<(), String> {
        let mut progress = self.progress.clone();
        let there = progress.wait_for(|now| !matches!(now, Ok(synced) if *synced < changes)).await;
        there.expect("the syncer reports why it ends").clone().map(drop)
    }
}

impl<S: State> Writer<S> {
    pub fn record(&mut self, change: S::Change) {
        let frame = frame(&change);
        self.state.apply(change);
        self.changes += 1;
        self.room = self.room.saturating_sub(frame.len());
        if self.broken.is_none() {
            self.broken = (&*self.file).write_all(&frame).err().map(|error| error.to_string());
        }
    }

    /// Whether every change so far was written.
    pub fn is_sound(&self) -> bool {
        self.broken.is_none()
    }

    /// For the parts of the state that are not saved.
    pub fn unsaved(&mut self) -> &mut S {
        &mut self.state
    }
}

impl<S> Deref for Writer<S> {
    type Target = S;

    fn deref(&self) -> &S {
        &self.state
    }
}

fn keep_syncing<S: State>(
    writer: &Weak<Mutex<Writer<S>>>,
    report: &watch::Sender<Progress>,
) -> io::Result<()> {
    let mut synced = 0;
    loop {
        std::thread::sleep(PACE);
        let Some(shared) = writer.upgrade() else { return Ok(()) };
        let mut writer = shared.lock();
        if let Some(why) = writer.broken.clone() {
            return Err(io::Error::other(why));
        }
        if writer.changes == synced {
            continue;
        }
        let full = writer.room == 0;
        if full {
            writer.number += 1;
            (writer.file, writer.room) = begin(&writer.folder, writer.number, &writer.state)?;
        }
        let (folder, number, file) = (writer.folder.clone(), writer.number, writer.file.clone());
        synced = writer.changes;
        drop(writer);
        if full { retire(&folder, number, &file) } else { file.sync_data() }?;
        report.send_modify(|progress| *progress = Ok(synced));
    }
}

/// Starts a file with a snapshot. Returns it, and the room in it for changes.
fn begin<S: State>(folder: &Path, number: u64, state: &S) -> io::Result<(Arc<File>, usize)> {
    let (mut file, snapshot) = (File::create_new(folder.join(number.to_string()))?, frame(state));
    file.write_all(&snapshot)?;
    Ok((file.into(), ROOM.max(snapshot.len())))
}

/// Makes the newest file safe, and only then removes the others.
fn retire(folder: &Path, newest: u64, file: &File) -> io::Result<()> {
    file.sync_all()?;
    File::open(folder)?.sync_all()?;
    let mut older = numbers(folder)?.into_iter().filter(|&number| number < newest);
    older.try_for_each(|number| fs::remove_file(folder.join(number.to_string())))
}

/// The newest whole snapshot, with the changes up to the first that is torn.
fn recover<S: State>(folder: &Path) -> io::Result<S> {
    let numbers = numbers(folder)?;
    for number in numbers.iter().rev() {
        let bytes = fs::read(folder.join(number.to_string()))?;
        let mut frames = frames(&bytes);
        let Some(snapshot) = frames.next() else { continue };
        let mut state: S = borsh::from_slice(snapshot)?;
        for change in frames {
            state.apply(borsh::from_slice(change)?);
        }
        return Ok(state);
    }
    // Only the very first file can be torn with none before it.
    if numbers.first().is_some_and(|&first| first > 0) {
        return Err(io::Error::other("it is damaged: restore it, or remove it to start afresh"));
    }
    Ok(S::default())
}

fn numbers(folder: &Path) -> io::Result<Vec<u64>> {
    let mut numbers = Vec::new();
    for entry in fs::read_dir(folder)? {
        numbers.extend(entry?.file_name().to_str().and_then(|name| name.parse::<u64>().ok()));
    }
    numbers.sort_unstable();
    Ok(numbers)
}

fn frame(value: &impl BorshSerialize) -> Vec<u8> {
    let body = meterline_protocol::encode(value);
    let length = u32::try_from(body.len()).expect("a snapshot is far below 4 GiB");
    [&length.to_le_bytes()[..], &crc32fast::hash(&body).to_le_bytes(), &body].concat()
}

fn frames(mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let (head, rest) = bytes.split_at_checked(HEAD)?;
        let (length, checksum): (u32, u32) = borsh::from_slice(head).ok()?;
        let (body, rest) = rest.split_at_checked(length as usize)?;
        bytes = rest;
        // Zeros, which a cut in power can leave, would pass as an empty frame.
        (length > 0 && crc32fast::hash(body) == checksum).then_some(body)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Default, BorshSerialize, BorshDeserialize)]
    struct Count(u64);

    impl State for Count {
        type Change = Vec<u8>;

        fn apply(&mut self, change: Vec<u8>) {
            self.0 += change.len() as u64;
        }
    }

    #[test]
    fn a_crash_costs_only_what_was_torn() {
        let whole = [frame(&Count(100)), frame(&vec![0u8; 20]), frame(&vec![0u8; 3])].concat();
        let cut = |by: usize| whole[..whole.len() - by].to_vec();
        let cases = [
            ("nothing torn", vec![(4, cut(0))], Some(123)),
            ("the last change torn", vec![(4, cut(1))], Some(120)),
            ("zeros at the end", vec![(4, [cut(0), vec![0; 64]].concat())], Some(123)),
            ("a wrong byte", vec![(4, [cut(1), vec![9]].concat())], Some(120)),
            ("a torn new snapshot", vec![(9, cut(0)), (10, whole[..11].into())], Some(123)),
            ("a whole new snapshot", vec![(9, cut(0)), (10, frame(&Count(7)))], Some(7)),
            ("the first start torn", vec![(0, vec![])], Some(0)),
            ("the only snapshot damaged", vec![(4, whole[..11].into())], None),
        ];
        for (name, files, count) in cases {
            let folder = tempfile::tempdir().unwrap();
            for (number, bytes) in files {
                fs::write(folder.path().join(format!("{number}")), bytes).unwrap();
            }
            for _ in 0..2 {
                let log = Log::<Count>::open(folder.path());
                assert_eq!(log.ok().map(|log| log.lock().0), count, "{name}");
            }
        }
    }

    #[tokio::test]
    async fn the_folder_stays_small_and_loses_nothing() {
        let folder = tempfile::tempdir().unwrap();
        let log = Log::<Count>::open(folder.path()).unwrap();
        for _ in 0..5 {
            log.lock().record(vec![0; ROOM / 2]);
            log.synced().await.unwrap();
        }
        drop(log);
        assert_eq!(numbers(folder.path()).unwrap(), [2]);
        assert_eq!(Log::<Count>::open(folder.path()).unwrap().lock().0, 5 * ROOM as u64 / 2);
    }
}
