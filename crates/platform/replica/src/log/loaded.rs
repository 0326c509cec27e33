//! A small file that has been read whole, so that it needs no descriptor. It cannot be written.

use std::io::{self, ErrorKind};

use async_trait::async_trait;
use meterline_host::File;

pub struct Loaded(pub Box<[u8]>);

#[async_trait]
impl File for Loaded {
    fn size(&self) -> io::Result<u64> {
        Ok(self.0.len() as u64)
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        io::Read::read_exact(&mut self.0.get(offset as usize..).unwrap_or_default(), buffer)
    }

    fn resize(&self, _: u64) -> io::Result<()> {
        Err(ErrorKind::Unsupported.into())
    }

    fn write_at(&self, _: &[u8], _: u64) -> io::Result<()> {
        Err(ErrorKind::Unsupported.into())
    }

    async fn sync(&self) -> io::Result<()> {
        Err(ErrorKind::Unsupported.into())
    }
}
