//! A store in an S3 bucket.

use std::{io, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use object_store::{
    ClientOptions, ObjectStoreExt,
    aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey},
    client::{
        ClientConfigKey, DnsFuture, DnsResolver, HttpClient, HttpConnector, ReqwestConnector,
    },
    list::{PaginatedListOptions, PaginatedListStore},
    path::Path,
};

use super::{MAX_OBJECT, Store};

/// Opens `s3://bucket/prefix`, without touching it yet. The endpoint, region and credentials come
/// from the usual `AWS_*` variables, so that no file holds a secret.
pub fn s3(url: &str) -> io::Result<Arc<dyn Store>> {
    open(AmazonS3Builder::from_env(), url)
}

fn open(settings: AmazonS3Builder, url: &str) -> io::Result<Arc<dyn Store>> {
    let Some(path) = url.strip_prefix("s3://") else {
        let rule = format!("the store {url} must be written as s3://bucket/prefix");
        return Err(io::Error::new(io::ErrorKind::InvalidInput, rule));
    };
    let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
    // A pooled connection would die with the thread that opened it, while another thread used it.
    let pooled = AmazonS3ConfigKey::Client(ClientConfigKey::PoolMaxIdlePerHost);
    let client = settings.with_bucket_name(bucket).with_config(pooled, "0");
    // Objects are deleted one at a time, and some compatible stores lack the call for many.
    let client = client.with_disable_bulk_delete(true).with_http_connector(OwnLookups).build()?;
    let is_directory_bucket = ["--x-s3", "--xa-s3"].iter().any(|end| bucket.ends_with(end));
    Ok(Arc::new(Bucket { client, folder: prefix.into(), is_directory_bucket }))
}

#[derive(Debug)]
struct OwnLookups;

impl HttpConnector for OwnLookups {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        ReqwestConnector {}.connect(&options.clone().with_dns_resolver(Arc::new(Self)))
    }
}

impl DnsResolver for OwnLookups {
    fn resolve(&self, host: &str) -> DnsFuture {
        let address = format!("{host}:0");
        Box::pin(async move {
            Ok(meterline_host::look_up(&address).await?.iter().map(|it| it.ip()).collect())
        })
    }
}

struct Bucket {
    client: AmazonS3,
    folder: Path,
    /// Such a bucket (S3 Express) lists only whole folders.
    is_directory_bucket: bool,
}

impl Bucket {
    fn path(&self, name: &str) -> Path {
        self.folder.clone().join(name)
    }
}

#[async_trait]
impl Store for Bucket {
    async fn get(&self, name: &str) -> io::Result<Bytes> {
        let found = self.client.get(&self.path(name)).await?;
        if found.meta.size > MAX_OBJECT {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        Ok(found.bytes().await?)
    }

    async fn put(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.client.put(&self.path(name), bytes.into()).await?;
        Ok(())
    }

    async fn list(&self, prefix: &str) -> io::Result<Vec<String>> {
        let folder = String::from_iter(self.folder.parts().map(|it| format!("{}/", it.as_ref())));
        let asked = format!("{folder}{}", if self.is_directory_bucket { "" } else { prefix });
        let (mut names, mut page_token) = (Vec::new(), None);
        // No order is promised, so every page is read.
        loop {
            let options = PaginatedListOptions { page_token, ..Default::default() };
            let page = self.client.list_paginated(Some(&asked), options).await?;
            let paths = page.result.objects.iter().map(|object| object.location.as_ref());
            let listed = paths.filter_map(|path| path.strip_prefix(&folder));
            names.extend(listed.filter(|name| name.starts_with(prefix)).map(String::from));
            page_token = page.page_token;
            if page_token.is_none() {
                names.sort_unstable();
                return Ok(names);
            }
        }
    }

    async fn remove(&self, name: &str) -> io::Result<()> {
        match self.client.delete(&self.path(name)).await {
            Err(object_store::Error::NotFound { .. }) => Ok(()),
            removed => Ok(removed?),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn looking_a_bucket_up_needs_no_thread_whose_lack_is_a_panic() {
        // No thread of this runtime's own can be started.
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .thread_stack_size(1 << 60)
            .build();
        runtime.unwrap().block_on(async {
            let server = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let url = format!("http://localhost:{}", server.local_addr().unwrap().port());
            let settings = AmazonS3Builder::new()
                .with_endpoint(&url)
                .with_allow_http(true)
                .with_access_key_id("test")
                .with_secret_access_key("test");
            // This overrides any proxy of the environment.
            let store = open(settings.with_proxy_url(url), "s3://bucket").unwrap();
            tokio::select! {
                biased;
                accepted = server.accept() => drop(accepted.unwrap()),
                answer = store.get("object") => panic!("it never connected: {answer:?}"),
            }
        });
    }
}
