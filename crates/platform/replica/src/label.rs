//! Small facts that a replica's owner keeps in its folder, each as the name of an empty file.

use std::{fmt::Display, io, str::FromStr};

use meterline_host::Host;

/// The prefix of the names. A change is durable after the folder's next sync.
pub struct Label(pub &'static str);

impl Label {
    pub fn add(&self, host: &Host, value: impl Display) -> io::Result<()> {
        host.disk.create(&format!("{}{value}", self.0)).map(drop)
    }

    pub fn values<T: FromStr>(&self, host: &Host) -> io::Result<Vec<T>> {
        let names = host.disk.list()?;
        Ok(names.iter().filter_map(|name| name.strip_prefix(self.0)?.parse().ok()).collect())
    }

    pub fn clear(&self, host: &Host) -> io::Result<()> {
        let names = host.disk.list()?;
        names.iter().filter(|it| it.starts_with(self.0)).try_for_each(|it| host.disk.remove(it))
    }
}
