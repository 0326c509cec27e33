//! A store in an S3 bucket.

use std::{future::ready, io, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use futures_util::TryStreamExt;
use object_store::{
    ObjectStore, ObjectStoreExt,
    aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey},
    client::ClientConfigKey,
    prefix::PrefixStore,
};

use super::{MAX_OBJECT, Store};

/// Opens `s3://bucket/prefix`, without touching it yet. The endpoint, region and credentials come
/// from the usual `AWS_*` variables, so that no file holds a secret.
pub fn s3(url: &str) -> io::Result<Arc<dyn Store>> {
    let Some(path) = url.strip_prefix("s3://") else {
        let rule = format!("the store {url} must be written as s3://bucket/prefix");
        return Err(io::Error::new(io::ErrorKind::InvalidInput, rule));
    };
    let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
    // A pooled connection would die with the thread that opened it, while another thread used it.
    let pooled = AmazonS3ConfigKey::Client(ClientConfigKey::PoolMaxIdlePerHost);
    let client = AmazonS3Builder::from_env().with_bucket_name(bucket).with_config(pooled, "0");
    Ok(Arc::new(Bucket(PrefixStore::new(client.build()?, prefix))))
}

struct Bucket(PrefixStore<AmazonS3>);

#[async_trait]
impl Store for Bucket {
    async fn get(&self, name: &str) -> io::Result<Bytes> {
        let found = self.0.get(&name.into()).await?;
        if found.meta.size > MAX_OBJECT {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        Ok(found.bytes().await?)
    }

    async fn put(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.0.put(&name.into(), bytes.into()).await?;
        Ok(())
    }

    async fn list(&self, prefix: &str) -> io::Result<Vec<String>> {
        // S3 lists in ascending order, so the names wanted are the first that follow the prefix.
        let objects = self.0.list_with_offset(None, &prefix.into());
        let names = objects.map_ok(|object| String::from(object.location));
        let wanted = names.try_take_while(|name| ready(Ok(name.starts_with(prefix))));
        Ok(wanted.try_collect().await?)
    }

    async fn remove(&self, name: &str) -> io::Result<()> {
        match self.0.delete(&name.into()).await {
            Err(object_store::Error::NotFound { .. }) => Ok(()),
            removed => Ok(removed?),
        }
    }
}
