//! The connection between the instance that holds a shared count and its members.
//!
//! It is TLS in which both sides prove that they hold the provider's key. A member sends a
//! [`Request`], and the holder answers once all that it has decided is on its disk.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_host::{Incoming, Listener, Net, Stream, Tls, frame};
use meterline_protocol::{Amount, HubId, PublicKey, SecretKey};
use parking_lot::Mutex;
use tokio::{task::JoinSet, time::timeout};

use crate::{
    Error,
    exposure::{Grant, Report},
    hubs::Hubs,
    recovery::{News, Poll, Recoveries, Tally},
};

/// How long either side waits for a handshake, and the holder for its answer to be read.
const TIMEOUT: Duration = Duration::from_secs(3);
/// How long a member waits for an answer, which follows several syncs of the holder's disk.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(20);
/// The holder closes a connection that has been idle for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// The largest message is a member's tally, with 30 bytes for each of its pairs.
const MAX_FRAME: usize = 256 << 20;
const MAX_CONNECTIONS: usize = 4096;

/// It precedes each request, and rises whenever a message changes. The first had no number.
const VERSION: u16 = 6;

type Failure = Box<dyn std::error::Error + Send + Sync>;

/// Every request can safely be sent twice.
#[derive(BorshSerialize, BorshDeserialize)]
enum Request {
    /// It is answered as [`Hubs::grant`] says.
    Report(HubId, Report, Option<Amount>),
    /// It is answered with [`News`].
    Poll(Poll),
    SaveTally {
        instance: u64,
        tally: Tally,
        is_leaving: bool,
    },
    /// It is answered with the [`Tally`] that the holder has saved for this instance.
    ReadTally(u64),
    /// One part of a former holder's recoveries at a hub.
    HandOver {
        instance: u64,
        hub: HubId,
        part: Recoveries,
    },
}

impl Request {
    fn instance(&self) -> u64 {
        match self {
            Self::Report(_, report, _) => report.instance,
            Self::Poll(poll) => poll.instance,
            Self::SaveTally { instance, .. }
            | Self::ReadTally(instance)
            | Self::HandOver { instance, .. } => *instance,
        }
    }
}

/// A member's way to the holder of the count.
pub struct Holder {
    address: String,
    key: SecretKey,
    net: Tls,
    /// Each hub has its own connection, so that a slow answer about one delays no other. One
    /// more is for the requests that are about all hubs.
    idle: Mutex<BTreeMap<Option<HubId>, Stream>>,
    /// Why the last request got no answer, unless it did get one.
    trouble: Mutex<Option<String>>,
    /// Whether a connection has failed, so that another store may have become the holder.
    may_be_new: AtomicBool,
}

impl Holder {
    pub fn new(address: String, key: SecretKey) -> Self {
        Self {
            address,
            key,
            net: Tls::default(),
            idle: Mutex::default(),
            trouble: Mutex::default(),
            may_be_new: AtomicBool::new(false),
        }
    }

    pub fn trouble(&self) -> Option<String> {
        self.trouble.lock().clone()
    }

    /// Whether another store may have become the holder since this was last called.
    pub fn may_have_changed(&self) -> bool {
        self.may_be_new.swap(false, SeqCst)
    }

    pub async fn report(
        &self,
        hub: HubId,
        report: &Report,
        undecided: Option<Amount>,
    ) -> Result<Option<Grant>, Error> {
        self.call(Some(hub), &Request::Report(hub, report.clone(), undecided)).await
    }

    pub async fn poll(&self, poll: Poll) -> Result<News, Error> {
        self.call(None, &Request::Poll(poll)).await
    }

    pub async fn save_tally(
        &self,
        instance: u64,
        tally: Tally,
        is_leaving: bool,
    ) -> Result<(), Error> {
        self.call(None, &Request::SaveTally { instance, tally, is_leaving }).await
    }

    pub async fn read_tally(&self, instance: u64) -> Result<Tally, Error> {
        self.call(None, &Request::ReadTally(instance)).await
    }

    pub async fn hand_over(
        &self,
        instance: u64,
        hub: HubId,
        part: Recoveries,
    ) -> Result<(), Error> {
        self.call(Some(hub), &Request::HandOver { instance, hub, part }).await
    }

    async fn call<T: BorshDeserialize>(
        &self,
        hub: Option<HubId>,
        request: &Request,
    ) -> Result<T, Error> {
        let answer = match timeout(ANSWER_TIMEOUT, self.exchange(hub, request)).await {
            Ok(answer) => answer.map_err(|why| why.to_string()),
            Err(_) => Err("it did not answer in time".to_string()),
        };
        let answer = answer.map_err(|why| Error::Count { address: self.address.clone(), why });
        *self.trouble.lock() = answer.as_ref().err().map(ToString::to_string);
        self.may_be_new.fetch_or(answer.is_err(), SeqCst);
        answer
    }

    async fn exchange<T: BorshDeserialize>(
        &self,
        hub: Option<HubId>,
        request: &Request,
    ) -> Result<T, Failure> {
        let idle = self.idle.lock().remove(&hub);
        // The holder may have closed an idle connection.
        if let Some(stream) = idle {
            if let Ok(answer) = self.ask(stream, hub, request).await {
                return Ok(answer);
            }
            // Polls keep this one in use.
            self.may_be_new.fetch_or(hub.is_none(), SeqCst);
        }
        let dial = self.net.dial(&self.address, self.key.public(), Some(&self.key));
        let stream = timeout(TIMEOUT, dial).await.map_err(|_| "it did not connect in time")??;
        self.ask(stream, hub, request).await
    }

    async fn ask<T: BorshDeserialize>(
        &self,
        mut stream: Stream,
        hub: Option<HubId>,
        request: &Request,
    ) -> Result<T, Failure> {
        frame::send(&mut stream, &(VERSION, borsh::to_vec(request)?)).await?;
        let answer: Result<T, String> = frame::Reader::new(MAX_FRAME).next(&mut stream).await?;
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
        let (version, request): (u16, Vec<u8>) =
            timeout(IDLE_TIMEOUT, reader.next(&mut stream)).await??;
        if version != VERSION {
            let why = format!("the holder speaks version {VERSION}, and this instance {version}");
            return Ok(timeout(TIMEOUT, frame::send(&mut stream, &Err::<(), _>(why))).await??);
        }
        let request: Request = borsh::from_slice(&request)?;
        // A backup that joined while its store was away has that store's name.
        if request.instance() == hubs.store.instance() {
            let why = "this member's store is a backup of the holder's: start it with a new one";
            return Ok(timeout(TIMEOUT, frame::send(&mut stream, &Err::<(), _>(why))).await??);
        }
        match request {
            Request::Report(hub, report, undecided) => {
                reply(&mut stream, hubs.grant(hub, report, undecided).await).await?
            }
            Request::Poll(poll) => reply(&mut stream, Ok(hubs.recovery.answer(poll))).await?,
            Request::SaveTally { instance, tally, is_leaving } => {
                reply(&mut stream, hubs.keep_tally(instance, tally, is_leaving).await).await?;
            }
            Request::ReadTally(instance) => {
                reply(&mut stream, hubs.store.saved_tally(instance).await).await?;
            }
            Request::HandOver { instance, hub, part } => {
                reply(&mut stream, hubs.take_over(instance, hub, part).await).await?;
            }
        }
    }
}

async fn reply(
    stream: &mut Stream,
    answer: Result<impl BorshSerialize, Error>,
) -> Result<(), Failure> {
    let answer = answer.map_err(|error| error.to_string());
    Ok(timeout(TIMEOUT, frame::send(stream, &answer)).await??)
}
