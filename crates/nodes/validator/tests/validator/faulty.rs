//! A store that fails on demand.

use std::{
    io,
    path::Path,
    sync::{
        Arc, Barrier,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
};

use async_trait::async_trait;
use bytes::Bytes;
use meterline_host::Host;
use meterline_validator::{Store, store};
use parking_lot::Mutex;

/// Its reads fail while `is_unreadable` is set, and its writes while `is_full` is. It loses nothing.
pub struct Faulty {
    inner: Arc<dyn Store>,
    pub is_unreadable: AtomicBool,
    pub is_full: AtomicBool,
    /// If it is set, the next listing blocks its thread between two meetings at this barrier.
    pub stall: Mutex<Option<Arc<Barrier>>>,
}

impl Faulty {
    pub fn in_folder(folder: &Path) -> Arc<Self> {
        let inner = store::on_disk(&Host::os(folder).unwrap());
        Arc::new(Self {
            inner,
            is_unreadable: false.into(),
            is_full: false.into(),
            stall: None.into(),
        })
    }
}

#[async_trait]
impl Store for Faulty {
    async fn get(&self, name: &str) -> io::Result<Bytes> {
        if self.is_unreadable.load(SeqCst) {
            return Err(io::ErrorKind::ConnectionReset.into());
        }
        self.inner.get(name).await
    }

    async fn put(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        if self.is_full.load(SeqCst) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.inner.put(name, bytes).await
    }

    async fn list(&self, prefix: &str) -> io::Result<Vec<String>> {
        if let Some(barrier) = self.stall.lock().take() {
            barrier.wait();
            barrier.wait();
        }
        self.inner.list(prefix).await
    }

    async fn remove(&self, name: &str) -> io::Result<()> {
        self.inner.remove(name).await
    }
}
