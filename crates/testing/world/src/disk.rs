//! A disk that keeps no more than it promised.
//!
//! When the power fails, each file's unsynced writes are all lost, all kept, or torn: any of
//! their sectors may have been written, in any order. The folder goes back to how it stood at any
//! moment since it was last synced. A sync covers only what was written before it began.

use std::{
    collections::BTreeMap,
    io::{self, ErrorKind},
    sync::Arc,
    time::Duration,
};

use async_trait::async_trait;
use meterline_host::{Disk, File};
use parking_lot::Mutex;

use super::{Millis, memory::MemoryFile};
use crate::dice::Dice;

const SECTOR: usize = 512;

/// What is wrong with a disk just now.
#[derive(Clone, Copy, Debug, Default)]
pub struct Trouble {
    /// A sync takes up to this long.
    pub sync_ms: Millis,
    /// Syncs fail. What a file's sync should have saved can still be read, but never will be saved.
    pub failing: bool,
    /// No sync returns.
    pub hung: bool,
    /// Files cannot grow.
    pub full: bool,
}

/// All that a disk holds, and what of it is not safe yet.
#[derive(Clone, Default)]
pub struct Image {
    names: Names,
    synced_names: Names,
    /// The folder after each change since its last sync, by the change's number.
    unsynced_names: Vec<(u64, Names)>,
    inodes: Vec<Inode>,
    /// The machine's lasting files when this image was taken.
    lasting: MachineFiles,
}

type MachineFiles = BTreeMap<String, Arc<MemoryFile>>;

fn copy_of(files: &MachineFiles) -> MachineFiles {
    files.iter().map(|(name, file)| (name.clone(), Arc::new(file.copy()))).collect()
}

type Names = BTreeMap<String, usize>;

#[derive(Clone, Default)]
struct Inode {
    cached: Vec<u8>,
    synced: Vec<u8>,
    unsynced: Vec<(u64, Change)>,
    /// A read that covers this byte fails.
    bad_sector: Option<usize>,
}

#[derive(Clone)]
enum Change {
    Write { offset: usize, bytes: Vec<u8> },
    Resize(usize),
}

impl Change {
    fn apply(&self, file: &mut Vec<u8>) {
        match self {
            Self::Write { offset, bytes } => {
                let end = offset + bytes.len();
                file.resize(file.len().max(end), 0);
                file[*offset..end].copy_from_slice(bytes);
            }
            Self::Resize(size) => file.resize(*size, 0),
        }
    }

    /// The parts of it that reach the disk whole or not at all.
    fn atoms(self) -> Vec<Self> {
        let Self::Write { offset, bytes } = self else { return vec![self] };
        let (head, rest) = bytes.split_at(bytes.len().min(SECTOR - offset % SECTOR));
        let atom = |next: &mut usize, part: &[u8]| {
            let offset = std::mem::replace(next, *next + part.len());
            Some(Self::Write { offset, bytes: part.to_vec() })
        };
        std::iter::once(head).chain(rest.chunks(SECTOR)).scan(offset, atom).collect()
    }
}

struct State {
    image: Image,
    /// The machine's memory files. They stay when the disk is replaced, and go with the power.
    memory: MachineFiles,
    lasting: MachineFiles,
    /// Without a second disk, the lasting files are replaced with this one, so an old one looks sound.
    has_second_disk: bool,
    changes: u64,
    trouble: Trouble,
    /// Whether a call has failed lately.
    failed_a_call: bool,
    dice: Dice,
    /// How many more changes the power will last for.
    fuse: Option<u64>,
    /// The disk as it was when the fuse blew. The process runs on to the end of its tick, unheard.
    blown: Option<Image>,
    silence: Box<dyn Fn() + Send>,
}

impl State {
    /// Numbers a change that is about to be made.
    fn stamp(&mut self) -> u64 {
        if self.fuse == Some(0) {
            self.blown = Some(self.image.clone());
            self.lasting = copy_of(&self.lasting);
            (self.silence)();
        }
        self.fuse = self.fuse.and_then(|left| left.checked_sub(1));
        self.changes += 1;
        self.changes
    }

    fn change_file(&mut self, inode: usize, change: Change) {
        let (stamp, inode) = (self.stamp(), &mut self.image.inodes[inode]);
        change.apply(&mut inode.cached);
        inode.unsynced.push((stamp, change));
    }

    fn change_names(&mut self, change: impl FnOnce(&mut Names)) {
        let stamp = self.stamp();
        change(&mut self.image.names);
        self.image.unsynced_names.push((stamp, self.image.names.clone()));
    }

    /// How a sync ends.
    fn synced(&mut self) -> io::Result<()> {
        self.failed_a_call |= self.trouble.failing;
        if self.trouble.failing { Err(io::Error::other("input/output error")) } else { Ok(()) }
    }

    fn find(&self, name: &str) -> io::Result<usize> {
        self.image.names.get(name).copied().ok_or(ErrorKind::NotFound.into())
    }
}

#[derive(Clone)]
pub struct Drive(Arc<Mutex<State>>);

impl Drive {
    /// `silence` takes the machine off the network.
    pub(super) fn new(dice: Dice, silence: impl Fn() + Send + 'static) -> Self {
        let (image, trouble, silence) = (Image::default(), Trouble::default(), Box::new(silence));
        let state = State {
            image,
            memory: BTreeMap::new(),
            lasting: BTreeMap::new(),
            has_second_disk: false,
            changes: 0,
            trouble,
            failed_a_call: false,
            dice,
            fuse: None,
            blown: None,
            silence,
        };
        Self(Arc::new(Mutex::new(state)))
    }

    pub fn trouble(&self, change: impl FnOnce(&mut Trouble)) {
        change(&mut self.0.lock().trouble);
    }

    pub fn keep_lasting_files_apart(&self) {
        self.0.lock().has_second_disk = true;
    }

    pub fn has_failed_a_call(&self) -> bool {
        self.0.lock().failed_a_call
    }

    pub fn forget_failures(&self) {
        self.0.lock().failed_a_call = false;
    }

    pub fn image(&self) -> Image {
        let state = self.0.lock();
        Image { lasting: copy_of(&state.lasting), ..state.image.clone() }
    }

    /// Swaps in an old or empty disk. No process may be running.
    pub fn replace(&self, image: Image) {
        let mut state = self.0.lock();
        if !state.has_second_disk {
            state.lasting = copy_of(&image.lasting);
        }
        state.image = image;
    }

    /// Makes the power fail after this many more changes: between any two calls, that is, and not
    /// only while the process waits. `None` puts the fuse out.
    pub fn light_fuse(&self, changes: Option<u64>) {
        self.0.lock().fuse = changes;
    }

    pub(super) fn has_blown(&self) -> bool {
        self.0.lock().blown.is_some()
    }

    pub(super) fn lose_power(&self) {
        let State { image, memory, dice, fuse, blown, .. } = &mut *self.0.lock();
        memory.clear();
        *fuse = None;
        if let Some(then) = blown.take() {
            *image = then;
        }
        let kept = dice.index(image.unsynced_names.len() + 1);
        if let Some((_, names)) = image.unsynced_names.drain(..).take(kept).next_back() {
            image.synced_names = names;
        }
        image.names = image.synced_names.clone();
        for inode in image.inodes.iter_mut().filter(|inode| inode.cached != inode.synced) {
            let luck = dice.pick(&[0.0, 0.0, 0.5, 0.9, 1.0]);
            let atoms = inode.unsynced.drain(..).flat_map(|(_, change)| change.atoms());
            atoms.filter(|_| dice.chance(luck)).for_each(|atom| atom.apply(&mut inode.synced));
            inode.cached = inode.synced.clone();
        }
        image.inodes.iter_mut().for_each(|inode| inode.unsynced.clear());
    }

    /// Changes one byte of one file, behind the program's back.
    pub fn flip_byte(&self) {
        self.spoil_a_byte(|inode, place, dice| {
            let mask = dice.roll(1..=255) as u8;
            inode.cached[place] ^= mask;
            inode.synced.get_mut(place).into_iter().for_each(|byte| *byte ^= mask);
        });
    }

    /// Spoils a byte under a running program, which may stop if it comes to need that byte.
    pub fn rot(&self) {
        let is_unreadable = self.0.lock().dice.chance(0.3);
        if is_unreadable {
            self.break_sector()
        } else {
            self.flip_byte()
        }
        self.0.lock().failed_a_call = true;
    }

    /// Makes every read of one byte of one file fail from now on.
    pub fn break_sector(&self) {
        self.spoil_a_byte(|inode, place, _| inode.bad_sector = Some(place));
    }

    fn spoil_a_byte(&self, spoil: impl FnOnce(&mut Inode, usize, &mut Dice)) {
        let State { image, dice, .. } = &mut *self.0.lock();
        let mut files: Vec<usize> = image.names.values().copied().collect();
        files.retain(|&inode| !image.inodes[inode].cached.is_empty());
        if files.is_empty() {
            return;
        }
        let inode = &mut image.inodes[dice.pick(&files)];
        let place = dice.index(inode.cached.len());
        spoil(inode, place, dice);
    }

    /// Waits as long as a sync takes. Returns the number of the last change that it covers.
    async fn spin(&self) -> u64 {
        let (covered, time) = {
            let State { changes, dice, trouble, .. } = &mut *self.0.lock();
            (*changes, dice.roll(trouble.sync_ms / 4..=trouble.sync_ms))
        };
        tokio::time::sleep(Duration::from_millis(time)).await;
        while self.0.lock().trouble.hung {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        self.0.lock().stamp();
        covered
    }
}

#[async_trait]
impl Disk for Drive {
    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.0.lock().image.names.keys().cloned().collect())
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let mut state = self.0.lock();
        let inode = state.find(name).unwrap_or_else(|_| {
            let inode = state.image.inodes.len();
            state.image.inodes.push(Inode::default());
            state.change_names(|names| names.extend([(name.into(), inode)]));
            inode
        });
        state.change_file(inode, Change::Resize(0));
        Ok(Arc::new(Handle { drive: self.clone(), inode }))
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(Handle { drive: self.clone(), inode: self.0.lock().find(name)? }))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.0.lock();
        let inode = state.find(from)?;
        state.change_names(|names| {
            names.remove(from);
            names.insert(to.into(), inode);
        });
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut state = self.0.lock();
        state.find(name)?;
        state.change_names(|names| names.retain(|other, _| other != name));
        Ok(())
    }

    async fn sync(&self) -> io::Result<()> {
        let covered = self.spin().await;
        let mut state = self.0.lock();
        state.synced()?;
        let image = &mut state.image;
        let safe = image.unsynced_names.extract_if(.., |(stamp, _)| *stamp <= covered);
        if let Some((_, names)) = safe.last() {
            image.synced_names = names;
        }
        Ok(())
    }

    fn memory_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.0.lock().memory.entry(name.into()).or_default().clone())
    }

    fn lasting_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.0.lock().lasting.entry(name.into()).or_default().clone())
    }
}

struct Handle {
    drive: Drive,
    inode: usize,
}

#[async_trait]
impl File for Handle {
    fn size(&self) -> io::Result<u64> {
        Ok(self.drive.0.lock().image.inodes[self.inode].cached.len() as u64)
    }

    fn resize(&self, size: u64) -> io::Result<()> {
        self.drive.0.lock().change_file(self.inode, Change::Resize(size as usize));
        Ok(())
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let mut state = self.drive.0.lock();
        let range = offset as usize..offset as usize + buffer.len();
        if state.image.inodes[self.inode].bad_sector.is_some_and(|place| range.contains(&place)) {
            state.failed_a_call = true;
            return Err(io::Error::other("input/output error"));
        }
        let bytes = state.image.inodes[self.inode].cached.get(range);
        buffer.copy_from_slice(bytes.ok_or(ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let (mut state, offset) = (self.drive.0.lock(), offset as usize);
        let last_sector_ends = state.image.inodes[self.inode].cached.len().next_multiple_of(SECTOR);
        let room = if state.trouble.full { last_sector_ends } else { usize::MAX };
        let fits = bytes.len().min(room.saturating_sub(offset));
        if fits > 0 {
            state.change_file(self.inode, Change::Write { offset, bytes: bytes[..fits].to_vec() });
        }
        state.failed_a_call |= fits < bytes.len();
        if fits < bytes.len() { Err(ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    async fn sync(&self) -> io::Result<()> {
        let covered = self.drive.spin().await;
        let mut state = self.drive.0.lock();
        let outcome = state.synced();
        let Inode { synced, unsynced, .. } = &mut state.image.inodes[self.inode];
        let due = unsynced.extract_if(.., |(stamp, _)| *stamp <= covered);
        due.filter(|_| outcome.is_ok()).for_each(|(_, change)| change.apply(synced));
        outcome
    }
}
