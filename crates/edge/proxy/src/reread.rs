//! Notices that a file of settings has changed.

use std::{
    fs,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use anyhow::{Error, Result};
use parking_lot::Mutex;

pub const LOOK_EVERY: Duration = Duration::from_millis(500);

/// A file's text and its mode, or why it cannot be read.
type Look = Result<(String, u32), String>;

pub struct Watched {
    pub path: PathBuf,
    /// The last look that was acted on, and the last of all.
    looks: Mutex<[Look; 2]>,
    is_refused: AtomicBool,
}

impl Watched {
    /// Make it before the file is first read, so that no change is missed.
    pub fn new(path: &Path) -> Self {
        let first = look(path);
        Self { path: path.into(), looks: [first.clone(), first].into(), is_refused: false.into() }
    }

    /// Whether the file's present text is not in force.
    pub fn is_refused(&self) -> bool {
        self.is_refused.load(Relaxed)
    }

    /// Hands a new text over once two looks in a row have found it. Half of a line may be valid, and
    /// lack the budget that was to follow.
    pub fn poll(&self, take: impl FnOnce(&str) -> Result<()>) {
        let (now, [taken, last]) = (look(&self.path), &mut *self.looks.lock());
        if std::mem::replace(last, now.clone()) != now || *taken == now {
            return;
        }
        *taken = now.clone();
        let (outcome, file) =
            (now.map_err(Error::msg).and_then(|it| take(&it.0)), self.path.display());
        self.is_refused.store(outcome.is_err(), Relaxed);
        match outcome {
            Ok(()) => tracing::info!(%file, "read the changed file"),
            Err(error) => {
                tracing::error!(%file, error = format!("{error:#}"), "cannot use the changed file");
            }
        }
    }
}

/// A pipe can be read only once, and is left to the start.
fn look(path: &Path) -> Look {
    let metadata = fs::metadata(path).map_err(|it| it.to_string())?;
    if !metadata.is_file() {
        return Err("it is not a regular file".into());
    }
    let bytes = fs::read(path).map_err(|it| it.to_string())?;
    Ok((meterline_host::text::decode(&bytes).into(), metadata.permissions().mode()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_text_is_taken_once_and_only_when_it_has_stopped_changing() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let (watched, mut taken) = (Watched::new(file.path()), Vec::new());
        for text in ["", "key", "key budget=1", "key budget=1", "key budget=1"] {
            fs::write(file.path(), text).unwrap();
            watched.poll(|it| {
                taken.push(it.to_string());
                Ok(())
            });
        }
        assert_eq!(taken, ["key budget=1"]);
    }
}
