//! Where a provider's store is.

use std::{
    fmt,
    path::{Path, PathBuf},
    str::FromStr,
};

use crate::postgres::Url;

/// It never shows a password.
#[derive(Clone, Debug)]
pub enum Location {
    /// The embedded store, on this machine's disk.
    File(PathBuf),
    Postgres(Url),
}

impl FromStr for Location {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        // A mistyped URL must not pass for a file, whose name would be shown with the password in it.
        match text.contains("://") || text.contains("password=") {
            true => text.parse().map(Self::Postgres),
            false => Ok(Self::File(text.into())),
        }
    }
}

impl From<&Path> for Location {
    fn from(file: &Path) -> Self {
        Self::File(file.into())
    }
}

impl From<&PathBuf> for Location {
    fn from(file: &PathBuf) -> Self {
        Self::File(file.into())
    }
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::File(file) => file.display().fmt(f),
            Self::Postgres(url) => url.fmt(f),
        }
    }
}
