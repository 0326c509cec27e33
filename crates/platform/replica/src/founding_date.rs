//! When a founding folder was written, in Unix milliseconds. It is the name of an empty file.

use std::io;

use meterline_host::Host;

use crate::Label;

const FOUNDED: Label = Label("founded-");

pub async fn write(host: &Host) -> io::Result<()> {
    FOUNDED.add(host, host.system.unix_ms())?;
    host.disk.sync().await
}

pub fn read(host: &Host) -> io::Result<Option<u64>> {
    Ok(FOUNDED.values(host)?.into_iter().min())
}
