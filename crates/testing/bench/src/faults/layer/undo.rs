//! What it takes to turn a killed node's folder into that of a node that lost power.
//!
//! Killing a process loses nothing, since the kernel still holds its writes. So the layer keeps,
//! beside the folder: a hard link to each file, named after its inode; which inode had which
//! name when the folder was last synced; and for each file, how to undo its unsynced changes.

use std::{
    collections::BTreeMap,
    fs, io,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
};

use borsh::{BorshDeserialize, BorshSerialize};

use super::{beside, publish};

const NAMES: &str = "names.json";
/// A journal opens with the place where its steps end, so that a kill cannot leave half of one.
const HEADER: u64 = 8;

pub struct Shadow {
    data: PathBuf,
    folder: PathBuf,
}

impl Shadow {
    fn of(data: &Path) -> Self {
        Self { data: data.into(), folder: beside(data).join("shadow") }
    }

    /// Carries on from an earlier process, or else takes all that is there as synced.
    pub fn open(data: &Path) -> io::Result<Self> {
        let shadow = Self::of(data);
        fs::create_dir_all(&shadow.folder)?;
        if !shadow.folder.join(NAMES).exists() {
            shadow.folder_synced()?;
        }
        Ok(shadow)
    }

    /// Keeps hold of a file, whatever becomes of its name. Returns its inode.
    pub fn link(&self, name: &str) -> io::Result<u64> {
        let inode = fs::metadata(self.data.join(name))?.ino();
        match fs::hard_link(self.data.join(name), self.folder.join(inode.to_string())) {
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(error),
            _ => Ok(inode),
        }
    }

    pub fn journal(&self, inode: u64) -> io::Result<Journal> {
        let path = self.folder.join(format!("{inode}.undo"));
        let file =
            fs::File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        let mut end = HEADER.to_le_bytes();
        if file.metadata()?.len() < HEADER {
            file.write_all_at(&end, 0)?;
        }
        file.read_exact_at(&mut end, 0)?;
        Ok(Journal { file, end: u64::from_le_bytes(end) })
    }

    pub fn folder_synced(&self) -> io::Result<()> {
        let mut names = BTreeMap::new();
        for entry in fs::read_dir(&self.data)? {
            let name = entry?.file_name().to_string_lossy().into_owned();
            names.insert(self.link(&name)?, name);
        }
        publish(&self.folder.join(NAMES), &names)?;
        for entry in fs::read_dir(&self.folder)? {
            let path = entry?.path();
            let inode = path.file_stem().and_then(|stem| stem.to_str()?.parse().ok());
            if inode.is_some_and(|inode| !names.contains_key(&inode)) {
                fs::remove_file(path)?;
            }
        }
        Ok(())
    }
}

/// How a file stood before one change.
#[derive(BorshSerialize, BorshDeserialize)]
struct Step {
    size: u64,
    offset: u64,
    bytes: Vec<u8>,
}

pub struct Journal {
    file: fs::File,
    end: u64,
}

impl Journal {
    /// Notes the size of `file`, and what it holds in a range that is about to change.
    pub fn note(&mut self, file: &dyn meterline_host::File, from: u64, to: u64) -> io::Result<()> {
        let size = file.size()?;
        let mut bytes = vec![0; to.min(size).saturating_sub(from) as usize];
        file.read_at(&mut bytes, from)?;
        let step = borsh::to_vec(&Step { size, offset: from, bytes })?;
        self.file.write_all_at(&step, self.end)?;
        self.set_end(self.end + step.len() as u64)
    }

    pub fn clear(&mut self) -> io::Result<()> {
        self.set_end(HEADER)
    }

    fn set_end(&mut self, end: u64) -> io::Result<()> {
        self.end = end;
        self.file.write_all_at(&end.to_le_bytes(), 0)
    }

    fn undo(&self, file: &fs::File) -> io::Result<()> {
        let mut bytes = vec![0; (self.end - HEADER) as usize];
        self.file.read_exact_at(&mut bytes, HEADER)?;
        let (mut rest, mut steps) = (&bytes[..], Vec::new());
        while !rest.is_empty() {
            steps.push(Step::deserialize(&mut rest)?);
        }
        steps.iter().rev().try_for_each(|step| {
            file.write_all_at(&step.bytes, step.offset)?;
            file.set_len(step.size)
        })
    }
}

/// Does to a dead node what a loss of power would. It takes out of the folder all that was not
/// synced, and drops what the machine held in memory: the node's memory files and cached pages.
pub fn lose_unsynced(data: &Path) -> io::Result<()> {
    meterline_host::memory::forget(data)?;
    let shadow = Shadow::open(data)?;
    let names: BTreeMap<u64, String> =
        serde_json::from_slice(&fs::read(shadow.folder.join(NAMES))?)?;
    fs::read_dir(data)?.try_for_each(|entry| fs::remove_file(entry?.path()))?;
    for (inode, name) in names {
        fs::hard_link(shadow.folder.join(inode.to_string()), data.join(&name))?;
        let file = fs::File::options().write(true).open(data.join(name))?;
        shadow.journal(inode)?.undo(&file)?;
        // The kernel drops only clean pages.
        file.sync_data()?;
        meterline_host::File::uncache(&file, file.metadata()?.len());
    }
    forget(data)
}

/// Takes whatever a dead node's folder now holds as synced.
pub fn forget(data: &Path) -> io::Result<()> {
    let shadow = Shadow::of(data);
    if shadow.folder.exists() { fs::remove_dir_all(shadow.folder) } else { Ok(()) }
}
