//! The connection between the instance that holds a shared count and its members.
//!
//! It is TLS in which both sides prove that they hold the provider's key. A member sends a hub's
//! id with a [`Report`], and the holder answers with a [`Grant`] once that is on its disk.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use meterline_host::{Incoming, Listener, Net, Stream, Tls, frame};
use meterline_protocol::{HubId, PublicKey, SecretKey};
use parking_lot::Mutex;
use tokio::{task::JoinSet, time::timeout};

use crate::{
    Error,
    exposure::{Grant, Report},
    hubs::Hubs,
};

/// How long a member waits for an answer, and the holder for a handshake.
const TIMEOUT: Duration = Duration::from_secs(3);
/// The holder closes a connection that has been idle for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_FRAME: usize = 64 << 10;
const MAX_CONNECTIONS: usize = 4096;

type Failure = Box<dyn std::error::Error + Send + Sync>;

/// A member's way to the holder of the count.
pub struct Holder {
    address: String,
    key: SecretKey,
    net: Tls,
    /// Each hub has its own connection, so that a slow answer about one delays no other.
    idle: Mutex<BTreeMap<HubId, Stream>>,
    /// Why the last report got no answer, unless it did get one.
    trouble: Mutex<Option<String>>,
}

impl Holder {
    pub fn new(address: String, key: SecretKey) -> Self {
        Self {
            address,
            key,
            net: Tls::default(),
            idle: Mutex::default(),
            trouble: Mutex::default(),
        }
    }

    pub fn trouble(&self) -> Option<String> {
        self.trouble.lock().clone()
    }

    pub async fn report(&self, hub: HubId, report: &Report) -> Result<Grant, Error> {
        let answer = match timeout(TIMEOUT, self.exchange(hub, report)).await {
            Ok(answer) => answer.map_err(|why| why.to_string()),
            Err(_) => Err("it did not answer in time".to_string()),
        };
        let answer = answer.map_err(|why| Error::Count { address: self.address.clone(), why });
        *self.trouble.lock() = answer.as_ref().err().map(ToString::to_string);
        answer
    }

    async fn exchange(&self, hub: HubId, report: &Report) -> Result<Grant, Failure> {
        let idle = self.idle.lock().remove(&hub);
        // The holder may have closed an idle connection. A report can safely be sent twice.
        if let Some(stream) = idle
            && let Ok(grant) = self.ask(stream, hub, report).await
        {
            return Ok(grant);
        }
        let stream = self.net.dial(&self.address, self.key.public(), Some(&self.key)).await?;
        self.ask(stream, hub, report).await
    }

    async fn ask(&self, mut stream: Stream, hub: HubId, report: &Report) -> Result<Grant, Failure> {
        frame::send(&mut stream, &(hub, report)).await?;
        let answer: Result<Grant, String> = frame::Reader::new(MAX_FRAME).next(&mut stream).await?;
        self.idle.lock().insert(hub, stream);
        Ok(answer?)
    }
}

/// Answers the members of the count that this instance holds. It never returns.
pub async fn serve(hubs: Arc<Hubs>, mut listener: Box<dyn Listener>, key: PublicKey) {
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            incoming = listener.accept(), if connections.len() < MAX_CONNECTIONS => {
                connections.spawn(answer(hubs.clone(), incoming, key));
            }
            Some(ended) = connections.join_next() => {
                tracing::debug!(?ended, "a connection to the shared count ended");
            }
        }
    }
}

async fn answer(
    hubs: Arc<Hubs>,
    incoming: Box<dyn Incoming>,
    key: PublicKey,
) -> Result<(), Failure> {
    let (mut stream, caller) = timeout(TIMEOUT, incoming.secure()).await??;
    if caller != Some(key) {
        return Err("the caller does not hold the provider's key".into());
    }
    let mut reader = frame::Reader::new(MAX_FRAME);
    loop {
        let (hub, report) = timeout(IDLE_TIMEOUT, reader.next(&mut stream)).await??;
        let answer = hubs.grant(hub, report).await.map_err(|error| error.to_string());
        timeout(TIMEOUT, frame::send(&mut stream, &answer)).await??;
    }
}
