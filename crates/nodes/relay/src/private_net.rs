//! Dials a hub replica's private port in place of the address that the ledger lists for it.

use std::{borrow::Cow, collections::BTreeMap, sync::Arc};

use meterline_host::Interceptor;
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

type Table = BTreeMap<String, String>;

/// Maps listed addresses to private ones. Clones share the table, so it can be replaced while the
/// relay runs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Table", into = "Table")]
pub struct PrivateAddresses(Arc<RwLock<Table>>);

impl PrivateAddresses {
    /// Open connections stay as they are. Returns whether the table has changed.
    pub fn replace(&self, new: Self) -> bool {
        let new = Table::from(new);
        std::mem::replace(&mut *self.0.write(), new.clone()) != new
    }
}

impl From<Table> for PrivateAddresses {
    fn from(table: Table) -> Self {
        Self(Arc::new(RwLock::new(table)))
    }
}

impl From<PrivateAddresses> for Table {
    fn from(addresses: PrivateAddresses) -> Self {
        addresses.0.read().clone()
    }
}

impl Interceptor for PrivateAddresses {
    fn redirect<'a>(&'a self, address: &'a str) -> Cow<'a, str> {
        self.0.read().get(address).cloned().map_or(address.into(), Cow::Owned)
    }
}
