//! Where a validator keeps its objects: a folder, or an S3 bucket.
//!
//! Names are flat and the same in both, so a plain copy of either is a store of the other kind.

mod disk;
mod s3;

use std::io;

use async_trait::async_trait;
use bytes::Bytes;

pub use self::{disk::on_disk, s3::s3};

/// No object that a validator writes is larger, even for a hub with 30 million accounts. A copy of
/// a store may have come from anyone.
const MAX_OBJECT: u64 = 2 << 30;

/// An object store that belongs to one validator.
#[async_trait]
pub trait Store: Send + Sync {
    /// Fails with [`io::ErrorKind::NotFound`] if there is no such object.
    async fn get(&self, name: &str) -> io::Result<Bytes>;
    /// Replaces the object in one step. Once this returns, it is durable.
    async fn put(&self, name: &str, bytes: Bytes) -> io::Result<()>;
    /// The names that start with `prefix`, in ascending order.
    async fn list(&self, prefix: &str) -> io::Result<Vec<String>>;
    /// Succeeds if there is no such object, too.
    async fn remove(&self, name: &str) -> io::Result<()>;
}
