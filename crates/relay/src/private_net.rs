//! Dials a hub replica's private port in place of the address that the ledger lists for it.

use std::collections::BTreeMap;

use meterline_host::Interceptor;

/// Maps listed addresses to private ones.
pub struct PrivateNet(pub BTreeMap<String, String>);

impl Interceptor for PrivateNet {
    fn redirect<'a>(&'a self, address: &'a str) -> &'a str {
        self.0.get(address).map_or(address, String::as_str)
    }
}
