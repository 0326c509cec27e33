//! A store in the node's own folder, with one file for each object.

use std::{io, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use meterline_host::{Disk, Host};
use meterline_protocol::HubId;

use super::{MAX_OBJECT, Store};
use crate::pool::Pool;

/// The store in `host`'s folder. Only their owner can read its files, which show who pays whom.
pub fn on_disk(host: &Host) -> Arc<dyn Store> {
    Arc::new(OnDisk { disk: host.disk.clone(), thread: Pool::start(host, "store", 1) })
}

struct OnDisk {
    disk: Arc<dyn Disk>,
    /// A disk blocks its caller, so it has a thread to itself.
    thread: Pool,
}

impl OnDisk {
    /// Each caller waits for one operation before it starts the next, so a single queue is fair.
    async fn queue<T: Send + 'static>(&self, job: impl Future<Output = T> + Send + 'static) -> T {
        self.thread.run(HubId(0), job).await
    }
}

#[async_trait]
impl Store for OnDisk {
    async fn get(&self, name: &str) -> io::Result<Bytes> {
        self.queue(read(self.disk.clone(), name.into())).await
    }

    async fn put(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.queue(write(self.disk.clone(), name.into(), bytes)).await
    }

    async fn list(&self, prefix: &str) -> io::Result<Vec<String>> {
        self.queue(list(self.disk.clone(), prefix.into())).await
    }

    async fn remove(&self, name: &str) -> io::Result<()> {
        self.queue(remove(self.disk.clone(), name.into())).await
    }
}

async fn read(disk: Arc<dyn Disk>, name: String) -> io::Result<Bytes> {
    let file = disk.open_to_read(&name)?;
    let size = file.size()?;
    if size > MAX_OBJECT {
        return Err(io::ErrorKind::FileTooLarge.into());
    }
    let mut bytes = vec![0; size as usize];
    file.read_at(&mut bytes, 0)?;
    Ok(bytes.into())
}

/// A crash may leave the temporary file behind. It is listed, so that it can be removed.
async fn write(disk: Arc<dyn Disk>, name: String, bytes: Bytes) -> io::Result<()> {
    let temporary = format!("{name}.tmp");
    let file = disk.create(&temporary)?;
    let written = async {
        file.write_at(&bytes, 0)?;
        file.sync().await
    };
    if let Err(error) = written.await {
        // It may have taken all the room that was left.
        let _ = disk.remove(&temporary);
        return Err(error);
    }
    // A later read must show what is on the device, since its purpose is to find damage.
    file.uncache(bytes.len() as u64);
    disk.rename(&temporary, &name)?;
    disk.sync().await
}

async fn list(disk: Arc<dyn Disk>, prefix: String) -> io::Result<Vec<String>> {
    Ok(disk.list()?.into_iter().filter(|name| name.starts_with(&prefix)).collect())
}

async fn remove(disk: Arc<dyn Disk>, name: String) -> io::Result<()> {
    match disk.remove(&name) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}
