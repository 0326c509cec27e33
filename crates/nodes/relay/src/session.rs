//! One provider's connection, and the channels on it.

use std::{
    collections::BTreeMap, convert::Infallible, io, mem::replace, pin::pin, sync::Arc,
    time::Duration,
};

use futures_util::{
    FutureExt, StreamExt,
    future::BoxFuture,
    stream::{self, FuturesUnordered},
};
use meterline_host::{Incoming, Stream, frame};
use meterline_listener::{Buffer, Place, Rates, SumOfRates};
use meterline_protocol::{
    Delegation, ProvenProviders, ProviderId, PublicKey, Submission, VERSION,
    hub::{
        Denied, Finding, Goodbye, Hello, MAX_DELEGATIONS, MAX_SUBMISSIONS, Party, Query, Reply,
        Request, Stamp,
    },
    relay::{Envelope, MAX_CHANNELS, MAX_REQUEST},
};
use tokio::{
    io::{AsyncWriteExt, ReadHalf, WriteHalf},
    time::{Instant, sleep, sleep_until, timeout},
};

use crate::{
    Relay,
    channel::Conversation,
    outbox::{Outbox, ReadNumber},
    senders::Senders,
    upstream::Upstream,
};

/// A caller that has not proved a provider's key within this time is dropped.
const HELLO_TIMEOUT: Duration = Duration::from_secs(5);
/// A hello waits this long for a link to its hub, so that an election sends nobody to another relay.
const HUB_TIMEOUT: Duration = Duration::from_millis(600);
const HUB_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A provider that takes no bytes for this long is dropped.
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);
/// A buffer that a burst has grown beyond this is not kept.
const KEPT_BUFFER: usize = 16 << 10;
/// The most hellos and queries that one connection may have under way.
const MAX_PENDING: usize = MAX_CHANNELS;
/// About how much memory a channel takes, or a request that is under way.
const REQUEST_BYTES: usize = 512;

/// The end of a request that had to wait.
enum Completion {
    Hello { channel: u32, upstream: Option<Arc<Upstream>> },
    Query { channel: u32, id: u32, result: Result<Finding, Denied> },
}

struct Session {
    relay: Arc<Relay>,
    thread: usize,
    place: Place,
    /// The provider of its first hello, to which the connection is charged.
    provider: Option<ProviderId>,
    /// The rates of the hub at which that provider's is highest.
    best_rates: Option<Arc<Rates>>,
    /// The memory of `proven`, `channels` and `pending`.
    state: Buffer,
    outbox: Arc<Outbox>,
    key: Option<PublicKey>,
    /// It is `None` until a hello has proved a provider's key.
    proven: Option<ProvenProviders>,
    /// A channel maps to `None` while its hello waits.
    channels: BTreeMap<u32, Option<Conversation>>,
    senders: Senders,
    pending: FuturesUnordered<BoxFuture<'static, Completion>>,
    read: ReadNumber,
}

pub async fn run(relay: Arc<Relay>, thread: usize, incoming: Box<dyn Incoming>, place: Place) {
    let hello_deadline = Instant::now() + HELLO_TIMEOUT;
    let Ok(Ok((stream, key))) = timeout(HELLO_TIMEOUT, incoming.secure()).await else { return };
    let outbox = Arc::new(Outbox::charged_to(place.buffer()));
    let mut session = Session {
        relay,
        thread,
        state: place.buffer(),
        place: place.clone(),
        provider: None,
        best_rates: None,
        outbox: outbox.clone(),
        key,
        proven: None,
        channels: BTreeMap::new(),
        senders: Senders::default(),
        pending: FuturesUnordered::new(),
        read: 0,
    };
    let (input, output) = tokio::io::split(stream);
    let reading = pin!(session.read(input, hello_deadline));
    tokio::select! {
        // In this order, a reply leaves in the turn that made it.
        biased;
        _ = place.only_in_turns(reading, || outbox.slow_down()) => {}
        _ = write(&outbox, output, &place) => {}
    }
}

async fn write(
    outbox: &Outbox,
    mut output: WriteHalf<Stream>,
    place: &Place,
) -> io::Result<Infallible> {
    let mut bytes = Vec::new();
    let mut unsent = place.buffer();
    loop {
        outbox.take(&mut bytes).await;
        unsent.set(bytes.len());
        let send = async {
            output.write_all(&bytes).await?;
            output.flush().await
        };
        timeout(WRITE_TIMEOUT, send).await??;
        place.note_written();
        unsent.set(0);
        bytes.clear();
        bytes.shrink_to(KEPT_BUFFER);
    }
}

impl Session {
    async fn read(
        &mut self,
        mut input: ReadHalf<Stream>,
        hello_deadline: Instant,
    ) -> Result<(), frame::Error> {
        let mut frames = self.place.frames(MAX_REQUEST);
        let changes = self.relay.reach_changed.subscribe();
        let mut reach_changes = pin!(stream::unfold(changes, async |mut changes| {
            changes.changed().await.ok().map(|()| ((), changes))
        }));
        loop {
            while let Some(Envelope { channel, message }) = frames.buffered()? {
                let checks_signatures = matches!(message, Some(Request::Delegate(_)));
                if let Err(goodbye) = self.handle(channel, message) {
                    self.close(channel, goodbye);
                }
                if checks_signatures {
                    tokio::task::yield_now().await;
                }
            }
            self.read += 1;
            self.charge();
            self.outbox.room().await;
            tokio::select! {
                biased;
                () = async { sleep_until(hello_deadline).await }, if self.proven.is_none() => return Ok(()),
                Some(completion) = self.pending.next() => self.complete(completion),
                Some(()) = reach_changes.next() => self.report_reach(),
                filled = frames.fill(&mut input) => filled?,
            }
        }
    }

    /// Charges the connection for its channels, its requests under way and its delegations.
    fn charge(&mut self) {
        let delegated = self.proven.as_ref().map_or(0, ProvenProviders::bytes);
        self.state.set((self.channels.len() + self.pending.len()) * REQUEST_BYTES + delegated);
    }

    /// Puts the connection in the class that its provider has at the hub where its rate is highest.
    /// It looks at one `upstream` at a time, so that a connection to many hubs costs no more.
    fn identify(&mut self, upstream: &Upstream) {
        let Some(provider) = self.provider else { return };
        let best = self.best_rates.get_or_insert_with(|| upstream.rates.clone());
        if upstream.rates.per_second(provider) > best.per_second(provider) {
            *best = upstream.rates.clone();
        }
        self.place.identify_provider(provider, best);
    }

    /// Sends `CutOff` on each channel whose hub has become unreachable, and `Pong` once it is back.
    fn report_reach(&mut self) {
        for (&channel, conversation) in &mut self.channels {
            let Some(conversation) = conversation else { continue };
            let is_cut_off = conversation.upstream.is_unreachable();
            if replace(&mut conversation.was_told_cut_off, is_cut_off) != is_cut_off {
                self.outbox.reply(channel, if is_cut_off { &Reply::CutOff } else { &Reply::Pong });
            }
        }
    }

    fn close(&mut self, channel: u32, goodbye: Goodbye) {
        self.channels.remove(&channel);
        self.outbox.reply(channel, &Reply::Goodbye(goodbye));
    }

    fn handle(&mut self, channel: u32, request: Option<Request>) -> Result<(), Goodbye> {
        let Some(request) = request else {
            self.channels.remove(&channel);
            return Ok(());
        };
        match request {
            Request::Hello(hello) => self.open(channel, hello),
            // The request was on its way when we closed the channel.
            _ if !self.channels.contains_key(&channel) => Ok(()),
            // The hub is left to say that a key is wrong, since our copy may only have expired.
            _ if self.has_lost_its_key() => Err(Goodbye::UnknownParty),
            Request::Submit(submissions) => self.submit(channel, submissions),
            Request::Delegate(delegations) => self.delegate(channel, &delegations),
            Request::Ask { id, query } => self.ask(channel, id, query),
            Request::Ping => {
                let reply = self.conversation(channel).map_or(Reply::Pong, |it| it.answer_ping());
                self.outbox.reply(channel, &reply);
                Ok(())
            }
            Request::Resume => {
                self.conversation(channel)?.resume();
                Ok(())
            }
        }
    }

    /// Whether the key that this connection has proved is no longer known to be its provider's (S9).
    fn has_lost_its_key(&self) -> bool {
        self.provider.is_some_and(|provider| self.relay.directory.key(provider) != self.key)
    }

    fn conversation(&mut self, channel: u32) -> Result<&mut Conversation, Goodbye> {
        let conversation = self.channels.get_mut(&channel).and_then(Option::as_mut);
        conversation.ok_or_else(not_welcomed)
    }

    fn open(&mut self, channel: u32, hello: Hello) -> Result<(), Goodbye> {
        let ledger = self.relay.client.ledger().id();
        if hello.version != VERSION {
            return Err(Goodbye::Version { speaks: VERSION });
        }
        if hello.ledger != ledger {
            return Err(Goodbye::WrongHub { ledger, hub: hello.hub });
        }
        if self.channels.contains_key(&channel) {
            return Err(malformed("say hello only once on each channel"));
        }
        if self.channels.len() >= MAX_CHANNELS || self.pending.len() >= MAX_PENDING {
            return Err(Goodbye::Crowded);
        }
        if !self.relay.directory.is_current() {
            return Err(Goodbye::Elsewhere);
        }
        match (hello.party, self.key) {
            (Party::Anyone, _) => {}
            (Party::Provider(provider), Some(key))
                if self.relay.directory.key(provider) == Some(key) =>
            {
                self.proven.get_or_insert_with(|| ProvenProviders::new(ledger, key));
                self.provider.get_or_insert(provider);
            }
            // Our copy of the key may lag, so it is left to the hub to say that a key is wrong.
            (Party::Provider(_), _) => return Err(Goodbye::UnknownParty),
            _ => return Err(malformed("a relay serves only providers: connect to the hub")),
        }
        self.channels.insert(channel, None);
        // A known provider must not be evicted as a stranger while it waits for an election.
        let upstream = self.relay.hubs.read().get(&hello.hub).cloned();
        if let Some(upstream) = upstream {
            self.identify(&upstream);
        }
        let relay = self.relay.clone();
        let connected = async move {
            loop {
                let upstream = relay.hubs.read().get(&hello.hub).cloned();
                match upstream {
                    Some(upstream) if upstream.is_connected() => return upstream,
                    Some(_) => {}
                    None => relay.hub_is_missing.notify_one(),
                }
                sleep(HUB_POLL_INTERVAL).await;
            }
        };
        let upstream = timeout(HUB_TIMEOUT, connected).map(Result::ok);
        self.pending
            .push(upstream.map(move |upstream| Completion::Hello { channel, upstream }).boxed());
        Ok(())
    }

    fn complete(&mut self, completion: Completion) {
        match completion {
            Completion::Hello { channel, upstream: Some(upstream) } => {
                self.welcome(channel, upstream)
            }
            Completion::Hello { channel, upstream: None } => {
                self.close(channel, Goodbye::Elsewhere)
            }
            Completion::Query { channel, id, result } => {
                self.outbox.reply(channel, &Reply::Found { id, result });
            }
        }
    }

    fn welcome(&mut self, number: u32, upstream: Arc<Upstream>) {
        self.identify(&upstream);
        let Some(waiting @ None) = self.channels.get_mut(&number) else { return };
        *waiting = Some(Conversation::welcome(
            number,
            upstream,
            self.thread,
            &self.outbox,
            &self.place,
            &mut self.senders,
        ));
    }

    /// Checks that this connection has proved the current key of `provider`.
    fn check_provider(&self, provider: ProviderId) -> Result<(), Goodbye> {
        let proven = self.proven.as_ref().ok_or(Goodbye::NotYours { provider })?;
        let key = self.relay.directory.key(provider).ok_or(Goodbye::UnknownParty)?;
        proven.check(provider, Some(key))
    }

    /// Checks that the hub has not read of a key for `provider` that we have missed.
    fn check_with_hub(&self, provider: ProviderId, upstream: &Upstream) -> Result<(), Goodbye> {
        match upstream.keys.get(provider) {
            Some(key) if self.relay.directory.key(provider) != Some(key) => {
                Err(Goodbye::UnknownParty)
            }
            _ => Ok(()),
        }
    }

    fn delegate(&mut self, channel: u32, delegations: &[Delegation]) -> Result<(), Goodbye> {
        if delegations.len() > MAX_DELEGATIONS {
            return Err(malformed(format!(
                "a frame may hold {MAX_DELEGATIONS} delegations at most"
            )));
        }
        let proven = self.proven.as_mut().ok_or_else(|| malformed("say hello as a provider"))?;
        for delegation in delegations {
            proven.add(delegation, self.relay.directory.key(delegation.provider))?;
        }
        if let Ok(conversation) = self.conversation(channel) {
            conversation.rates = SumOfRates::default();
        }
        Ok(())
    }

    fn submit(
        &mut self,
        channel: u32,
        submissions: Vec<(Submission, Stamp)>,
    ) -> Result<(), Goodbye> {
        let count = submissions.len();
        if count > MAX_SUBMISSIONS {
            return Err(malformed(format!(
                "a frame may hold {MAX_SUBMISSIONS} submissions at most"
            )));
        }
        let upstream = self.conversation(channel)?.upstream.clone();
        // The provider may have become established since its hello, or ceased to be.
        self.identify(&upstream);
        self.provider.map_or(Ok(()), |own| self.check_with_hub(own, &upstream))?;
        for run in submissions.chunk_by(|(a, _), (b, _)| a.voucher.provider == b.voucher.provider) {
            let provider = run[0].0.voucher.provider;
            self.check_provider(provider)?;
            self.check_with_hub(provider, &upstream)?;
            self.place.check_not_refused(provider, &upstream.rates)?;
        }
        let read = self.read;
        if self.channels.len() > 1 {
            self.outbox.expect(read, count);
        }
        let conversation = self.channels.get_mut(&channel).and_then(Option::as_mut);
        let delegated = self.proven.iter().flat_map(ProvenProviders::delegated);
        let providers = delegated.chain(self.provider);
        conversation.ok_or_else(not_welcomed)?.submit(submissions, read, providers);
        Ok(())
    }

    fn ask(&mut self, channel: u32, id: u32, query: Query) -> Result<(), Goodbye> {
        let upstream = self.conversation(channel)?.upstream.clone();
        self.provider.map_or(Ok(()), |own| self.check_with_hub(own, &upstream))?;
        let is_allowed = match query {
            Query::Status | Query::Traffic => self.proven.is_some(),
            // As at a hub, a delegation lets a connection submit, and not read.
            Query::Pair { provider, .. } => self.provider == Some(provider),
            Query::Balance { .. } | Query::Releases { .. } | Query::Drain => false,
            Query::Rules | Query::ChangeRule(_) | Query::Rates { .. } | Query::Keys { .. } => false,
        };
        if !is_allowed {
            self.complete(Completion::Query { channel, id, result: Err(Denied::NotYours) });
        } else if self.pending.len() >= MAX_PENDING {
            self.complete(Completion::Query { channel, id, result: Err(Denied::Again) });
        } else {
            let allowances = upstream.rates.allowances(Instant::now());
            let is_covered = self.provider.is_some_and(|provider| allowances.spend(provider));
            let asked = async move {
                let result = upstream.queries.ask(query, is_covered).await;
                Completion::Query { channel, id, result }
            };
            self.pending.push(asked.boxed());
        }
        Ok(())
    }
}

fn not_welcomed() -> Goodbye {
    malformed("wait for the welcome")
}

fn malformed(rule: impl Into<String>) -> Goodbye {
    Goodbye::Malformed(rule.into())
}
