//! Dials a hub replica's private port in place of the address that the ledger lists for it.

use std::{collections::BTreeMap, io, sync::Arc};

use async_trait::async_trait;
use meterline_host::{Listener, Net, Stream};
use meterline_protocol::{PublicKey, SecretKey};

pub struct PrivateNet {
    pub net: Arc<dyn Net>,
    pub private_addresses: BTreeMap<String, String>,
}

#[async_trait]
impl Net for PrivateNet {
    async fn listen(&self, address: &str, key: &SecretKey) -> io::Result<Box<dyn Listener>> {
        self.net.listen(address, key).await
    }

    async fn dial(
        &self,
        address: &str,
        theirs: PublicKey,
        ours: Option<&SecretKey>,
    ) -> io::Result<Stream> {
        let address = self.private_addresses.get(address).map_or(address, String::as_str);
        self.net.dial(address, theirs, ours).await
    }
}
