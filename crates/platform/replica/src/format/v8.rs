//! Converts a folder of `format-8`. Its files are laid out as those of `format-13`, but its
//! machine's commands and chunks differ.
//!
//! Only the group knows which entries are committed, so the log is rewritten and not replayed. Each
//! new file is written beside its old one, under a name that the earlier release clears away. One
//! rename of the format's mark commits them all, and then each takes its old file's place.

use std::io;

use bytes::Bytes;
use meterline_host::{Disk, File};

use crate::{
    ChunkReader, Config, Error, Machine,
    checkpoint::{self, Checkpoint, Folder, Manifest},
    error::invalid,
    identity,
    lanes::Item,
    log::{
        self,
        generation::Extent,
        segment::{self, Record},
        witness::LogEnd,
    },
    raft::{self, Head, Kind},
    record,
};

const NAME: &str = "format-8";
const COMMITTED: &str = "format-8-to-14";
const NEW_PREFIX: &str = "unfinished-conversion-";
const QUARANTINE_PREFIX: &str = "damaged-";

/// Takes the names in a folder of any format, and returns those that it has afterwards.
pub async fn convert<M: Machine>(
    folder: &Folder,
    config: &Config,
    names: Vec<String>,
) -> Result<Vec<String>, Error> {
    let disk = &*folder.disk;
    if names.iter().any(|name| name == NAME) {
        identity::check(config, &names, false)?;
        for_each_new_file(disk, |new, _| disk.remove(new))?;
        if let Err(error) = write_new_files::<M>(folder, &names).await {
            for_each_new_file(disk, |new, _| disk.remove(new))?;
            return Err(match error.kind() {
                io::ErrorKind::InvalidData => Error::Unconvertible(error.to_string()),
                _ => error.into(),
            });
        }
        identity::mark(disk, config, &names)?;
        disk.sync().await?;
        disk.rename(NAME, COMMITTED)?;
    } else if !names.iter().any(|name| name == COMMITTED) {
        return Ok(names);
    }
    disk.sync().await?;
    for_each_new_file(disk, |new, old| disk.rename(new, old))?;
    disk.sync().await?;
    disk.rename(COMMITTED, super::NAME)?;
    disk.sync().await?;
    tracing::info!(from = NAME, to = super::NAME, "converted the folder");
    Ok(disk.list()?)
}

/// That release's record: the synced segment's salt and length, the next one's salt, and incarnations.
type Witness = (Option<[u64; 2]>, Option<u64>, u64, [Option<u64>; 5]);

/// Whether this is a witness's record of that release. It has no segment's number, so it is no watermark.
pub fn is_witness(body: &[u8]) -> bool {
    borsh::from_slice::<Witness>(body).is_ok()
}

/// A first watermark, if such a record shows the folder to be the one that this machine last wrote.
/// It is the start of the last segment, since the conversion changes lengths.
pub fn watermark(disk: &dyn Disk, memory: &dyn File) -> Option<Extent> {
    let (synced, next, ..): Witness = borsh::from_slice(&record::read_body(memory)?).ok()?;
    let found = log::scan(disk).ok()?.extent()?;
    let reaches =
        |[segment, bytes]: [u64; 2]| found.end.reaches(LogEnd { segment, bytes, ..found.end });
    (synced.is_some_and(reaches) || next == Some(found.end.segment))
        .then_some(Extent { end: LogEnd { bytes: 0, ..found.end }, ..found })
}

fn for_each_new_file(
    disk: &dyn Disk,
    act: impl Fn(&str, &str) -> io::Result<()>,
) -> io::Result<()> {
    let act = |new: &String| new.strip_prefix(NEW_PREFIX).map_or(Ok(()), |old| act(new, old));
    disk.list()?.iter().try_for_each(act)
}

async fn write_new_file(disk: &dyn Disk, old: &str, bytes: &[u8]) -> io::Result<()> {
    let file = disk.create(&format!("{NEW_PREFIX}{old}"))?;
    file.write_at(bytes, 0)?;
    file.sync().await
}

async fn write_new_files<M: Machine>(folder: &Folder, names: &[String]) -> io::Result<()> {
    let disk = &*folder.disk;
    // An operator may put such a file back, and it would then be read in the wrong format.
    if let Some(name) = names.iter().find(|name| name.starts_with(QUARANTINE_PREFIX)) {
        return Err(invalid(format!("{name} waits for a repair")));
    }
    if let Some(damage) = log::scan(disk)?.damage {
        return Err(invalid(damage));
    }
    for name in names {
        let Some((_, salt)) = segment::parse(name) else { continue };
        let file = disk.open(name)?;
        let mut old = vec![0; file.size()? as usize];
        file.read_at(&mut old, 0)?;
        write_new_file(disk, name, &convert_segment::<M>(old.into(), salt)?).await?;
    }
    let Some(checkpoint) = Checkpoint::find(folder)? else { return Ok(()) };
    let mut manifest = checkpoint.manifest();
    for (&label, listed) in &mut manifest.layers.base {
        let layer = &checkpoint.layers.base[&label];
        let old = ChunkReader::new(&[(label, layer.clone())].into());
        let Some(chunks) = M::layer_from_format_8(label, old)? else { continue };
        let mut bytes = Vec::new();
        for chunk in chunks {
            let salt = layer.salt(bytes.len() as u64);
            record::put(&mut bytes, salt, &(), &chunk);
        }
        listed.bytes = bytes.len() as u64;
        write_new_file(disk, &layer.name(), &bytes).await?;
    }
    write_new_file(disk, checkpoint::NAME, &Manifest::file(&borsh::to_vec(&manifest)?)).await
}

/// It leaves out a torn tail, and what a reused file held before.
fn convert_segment<M: Machine>(mut old: Bytes, salt: u64) -> io::Result<Vec<u8>> {
    let mut new = Vec::new();
    while let Some(body) = record::body(&old, salt) {
        let mut body = old.slice_ref(body);
        old = old.slice(record::PREFIX_BYTES + body.len()..);
        let (mut head, mut batch) = (raft::take(&mut body)?, Vec::new());
        if let Record::Entry(Head { kind: Kind::Batch { bytes }, .. }) = &mut head {
            batch = convert_batch::<M>(body)?;
            *bytes = batch.len() as u32;
        }
        record::put(&mut new, salt, &head, &batch);
    }
    Ok(new)
}

fn convert_batch<M: Machine>(mut old: Bytes) -> io::Result<Vec<u8>> {
    let mut new = Vec::new();
    while !old.is_empty() {
        let (mut item, mut command) = Item::take(&mut old)?;
        if let Item::Command { bytes, .. } = &mut item {
            command = M::command_from_format_8(&command)?.into();
            *bytes = command.len() as u32;
        }
        raft::put(&mut new, &item);
        new.extend_from_slice(&command);
    }
    Ok(new)
}
