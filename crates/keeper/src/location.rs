//! Where a provider's store is.

use std::{convert::Infallible, fmt, path::PathBuf, str::FromStr};

#[derive(Clone, Debug)]
pub enum Location {
    /// The embedded store, on this machine's disk.
    File(PathBuf),
}

impl FromStr for Location {
    type Err = Infallible;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Ok(Self::File(text.into()))
    }
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self::File(file) = self;
        file.display().fmt(f)
    }
}
