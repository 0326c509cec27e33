//! The same behaviour from a folder, and from the bucket that `METERLINE_TEST_STORE` names, if any.
//! `tests/s3/run` points that at an S3 server.

use std::{io, os::unix::fs::PermissionsExt, sync::Arc};

use bytes::Bytes;
use meterline_host::Host;
use meterline_validator::{Store, store};
use tempfile::TempDir;

use crate::{Fleet, assert_proves};

/// The stores to try, each empty. The folder must outlive them.
fn stores(name: &str) -> (TempDir, Vec<Arc<dyn Store>>) {
    let folder = tempfile::tempdir().unwrap();
    let mut stores = vec![store::on_disk(&Host::os(folder.path()).unwrap())];
    if let Ok(url) = std::env::var("METERLINE_TEST_STORE") {
        stores.push(store::s3(&format!("{url}/{name}")).unwrap());
    }
    (folder, stores)
}

#[tokio::test]
async fn a_store_puts_gets_lists_and_removes() {
    let (_folder, stores) = stores("objects");
    for store in stores {
        assert_eq!(store.get("b-1").await.unwrap_err().kind(), io::ErrorKind::NotFound);
        for name in ["c-1", "b-2", "b-1", "a-1", "b-3"] {
            store.put(name, Bytes::from_static(b"a first version")).await.unwrap();
        }
        store.put("b-1", Bytes::from_static(b"second")).await.unwrap();
        assert_eq!(store.get("b-1").await.unwrap(), "second");
        for _ in 0..2 {
            store.remove("b-3").await.unwrap();
        }
        assert_eq!(store.list("b-").await.unwrap(), ["b-1", "b-2"]);
        assert!(store.list("d-").await.unwrap().is_empty());
    }
}

#[tokio::test]
async fn a_validator_restarts_from_its_store() {
    let (_folder, stores) = stores("validator");
    for store in stores {
        let mut fleet = Fleet::new(1);
        fleet.validators[0].store = Some(store);
        fleet.start(0).await;
        for _ in 0..10 {
            fleet.land(&[0]).await;
        }
        let root = fleet.land(&[0]).await;
        fleet.validators[0].kill().await;
        fleet.start(0).await;
        assert_proves(&fleet.validators[0], &root).await;
    }
}

#[tokio::test]
async fn only_its_owner_can_read_a_validators_files() {
    let mut fleet = Fleet::started(1).await;
    fleet.land(&[0]).await;
    let files = fleet.validators[0].files();
    assert!(!files.is_empty());
    for file in files {
        assert_eq!(file.metadata().unwrap().permissions().mode() & 0o077, 0, "{file:?}");
    }
}
