//! When a founding folder was written, in Unix milliseconds. It is the name of an empty file.

use std::io;

use meterline_host::Host;

const PREFIX: &str = "founded-";

pub async fn write(host: &Host) -> io::Result<()> {
    host.disk.create(&format!("{PREFIX}{}", host.system.unix_ms()))?;
    host.disk.sync().await
}

pub fn read(host: &Host) -> io::Result<Option<u64>> {
    Ok(host.disk.list()?.iter().filter_map(|name| name.strip_prefix(PREFIX)?.parse().ok()).min())
}
