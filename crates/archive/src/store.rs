//! Where an archive's objects are kept.

use std::{collections::BTreeMap, io, path::Path, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use object_store::{
    ObjectStore, ObjectStoreExt,
    aws::{AmazonS3Builder, AmazonS3ConfigKey},
    client::ClientConfigKey,
    local::LocalFileSystem,
    prefix::PrefixStore,
};
use parking_lot::Mutex;

/// A summary of thirty million accounts. Whoever writes the archive may be lying.
const MAX_OBJECT: u64 = 1 << 30;

#[async_trait]
pub trait Store: Send + Sync {
    /// `None` if there is no such object.
    async fn get(&self, path: &str) -> io::Result<Option<Bytes>>;
    /// Replaces the object in one step. Once this returns, it is durable.
    async fn put(&self, path: &str, bytes: Bytes) -> io::Result<()>;
    /// The paths of the objects in a folder.
    async fn list(&self, folder: &str) -> io::Result<Vec<String>>;
    /// Succeeds if there is no such object, too.
    async fn remove(&self, path: &str) -> io::Result<()>;
}

/// Opens a folder, or `s3://bucket/prefix`, without touching it yet. S3's endpoint, region and
/// credentials come from the usual `AWS_*` variables, so that no file holds a secret.
pub fn open(location: &str) -> io::Result<Arc<dyn Store>> {
    let store: Box<dyn ObjectStore> = match location.split_once("://") {
        None => {
            let folder = object_store::path::Path::from_absolute_path(resolve(location.as_ref())?);
            let disk = LocalFileSystem::new().with_fsync(true);
            Box::new(PrefixStore::new(disk, folder.map_err(io::Error::other)?))
        }
        Some(("s3", rest)) => {
            let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
            // A kept connection would die with the thread that opened it, under another's feet.
            let kept = AmazonS3ConfigKey::Client(ClientConfigKey::PoolMaxIdlePerHost);
            let s3 = AmazonS3Builder::from_env().with_bucket_name(bucket).with_config(kept, "0");
            Box::new(PrefixStore::new(s3.build()?, prefix))
        }
        Some(_) => {
            let rule = format!("the archive {location} must be a folder, or s3://bucket/prefix");
            return Err(io::Error::new(io::ErrorKind::InvalidInput, rule));
        }
    };
    Ok(Arc::new(Objects(store)))
}

/// The real path of a folder that need not exist yet.
fn resolve(folder: &Path) -> io::Result<std::path::PathBuf> {
    let folder = std::path::absolute(folder)?;
    match (folder.canonicalize(), folder.parent().zip(folder.file_name())) {
        (Err(_), Some((parent, name))) => Ok(resolve(parent)?.join(name)),
        (found, _) => found,
    }
}

struct Objects(Box<dyn ObjectStore>);

#[async_trait]
impl Store for Objects {
    async fn get(&self, path: &str) -> io::Result<Option<Bytes>> {
        match self.0.get(&path.into()).await {
            Ok(found) if found.meta.size > MAX_OBJECT => Err(io::ErrorKind::FileTooLarge.into()),
            Ok(found) => Ok(Some(found.bytes().await?)),
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    async fn put(&self, path: &str, bytes: Bytes) -> io::Result<()> {
        Ok(self.0.put(&path.into(), bytes.into()).await.map(drop)?)
    }

    async fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        let found = self.0.list_with_delimiter(Some(&folder.into())).await?;
        Ok(found.objects.into_iter().map(|object| object.location.into()).collect())
    }

    async fn remove(&self, path: &str) -> io::Result<()> {
        match self.0.delete(&path.into()).await {
            Err(object_store::Error::NotFound { .. }) => Ok(()),
            removed => Ok(removed?),
        }
    }
}

/// Reads `source` through a copy of its own, so that a hub cannot take back what it has shown.
pub struct Copying {
    pub source: Arc<dyn Store>,
    pub copy: Arc<dyn Store>,
}

#[async_trait]
impl Store for Copying {
    async fn get(&self, path: &str) -> io::Result<Option<Bytes>> {
        if let Some(bytes) = self.copy.get(path).await? {
            return Ok(Some(bytes));
        }
        let Some(bytes) = self.source.get(path).await? else { return Ok(None) };
        self.copy.put(path, bytes.clone()).await?;
        Ok(Some(bytes))
    }

    async fn put(&self, path: &str, bytes: Bytes) -> io::Result<()> {
        self.copy.put(path, bytes).await
    }

    async fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        self.copy.list(folder).await
    }

    async fn remove(&self, path: &str) -> io::Result<()> {
        self.copy.remove(path).await
    }
}

/// A store for tests and the simulation.
#[derive(Default)]
pub struct Memory(Mutex<BTreeMap<String, Bytes>>);

#[async_trait]
impl Store for Memory {
    async fn get(&self, path: &str) -> io::Result<Option<Bytes>> {
        Ok(self.0.lock().get(path).cloned())
    }

    async fn put(&self, path: &str, bytes: Bytes) -> io::Result<()> {
        self.0.lock().insert(path.into(), bytes);
        Ok(())
    }

    async fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        let inside = |path: &&String| path.rsplit_once('/').is_some_and(|(of, _)| of == folder);
        Ok(self.0.lock().keys().filter(inside).cloned().collect())
    }

    async fn remove(&self, path: &str) -> io::Result<()> {
        self.0.lock().remove(path);
        Ok(())
    }
}
