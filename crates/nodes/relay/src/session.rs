//! What one provider's connection has proved and asked for. It has no socket.

use std::{
    collections::BTreeSet,
    hint::black_box,
    mem::take,
    ops::ControlFlow,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use futures_util::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use meterline_host::frame;
use meterline_listener::{Place, Rates, Reason, SumOfRates};
use meterline_protocol::{
    Delegation, ProvenProviders, ProviderId, PublicKey, Submission, VERSION,
    anchor::Keep,
    hub::{
        Answers, Denied, Finding, Goodbye, Hello, MAX_DELEGATIONS, MAX_SUBMISSIONS, Party, Query,
        Reply, Request, Stamp,
    },
    relay::{Envelope, MAX_CHANNELS, MAX_REQUEST},
};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    channel::{Channel, ChannelId, Origin},
    channels::Channels,
    directory::Keys,
    hub_links::{LinksByHub, SUBMISSION_BYTES},
    outbox::{Outbox, ReadNumber},
    upstream::Upstream,
    worker::Worker,
};

/// A hello waits this long for a link to its hub, so that an election sends nobody to another relay.
const HUB_TIMEOUT: Duration = Duration::from_millis(600);
const HUB_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The most hellos and queries that one connection may have under way.
const MAX_PENDING: usize = MAX_CHANNELS;
/// About how much memory a channel takes, or a request that is under way.
const REQUEST_BYTES: usize = 512;

/// The end of a request that had to wait.
enum Completion {
    Hello { channel: u32, upstream: Option<Arc<Upstream>> },
    Query { channel: u32, id: u32, result: Result<Finding, Denied> },
}

pub struct Session {
    pub slot: u32,
    pub place: Place,
    pub outbox: Outbox,
    pub channels: Channels,
    /// The key that the handshake proved.
    pub key: Option<PublicKey>,
    pub has_reach_changed: bool,
    /// The provider of its first hello, to which the connection is charged.
    provider: Option<ProviderId>,
    /// The rates of the hub at which that provider's is highest.
    best_rates: Option<Arc<Rates>>,
    /// It is `None` until a hello has proved a provider's key.
    proven: Option<ProvenProviders>,
    /// The channels whose hellos wait.
    opening: BTreeSet<u32>,
    /// It is present only while it holds something.
    pending: Option<FuturesUnordered<BoxFuture<'static, Completion>>>,
    read: ReadNumber,
}

impl Session {
    pub fn new(slot: usize, serial: u64, place: Place) -> Self {
        Self {
            slot: slot.try_into().expect("each connection takes a descriptor"),
            place,
            outbox: Outbox::default(),
            channels: Channels::new(serial),
            key: None,
            has_reach_changed: false,
            provider: None,
            best_rates: None,
            proven: None,
            opening: BTreeSet::new(),
            pending: None,
            read: 0,
        }
    }

    /// Asks for the memory that a frame of submissions will need.
    pub fn prefetch(&self, keys: &Keys) {
        self.channels.prefetch();
        if let (Some(provider), Some(rates)) = (self.provider, &self.best_rates) {
            keys.prefetch(provider);
            black_box(rates.per_second(provider));
        }
    }

    pub fn is_proven(&self) -> bool {
        self.proven.is_some()
    }

    /// About how much memory it takes, beyond what every session does.
    pub fn bytes(&mut self, links: &LinksByHub) -> usize {
        (self.channels.len() + self.opening.len() + self.pending()) * REQUEST_BYTES
            + self.channels.submissions(links) * SUBMISSION_BYTES
            + self.proven.as_ref().map_or(0, ProvenProviders::bytes)
            + self.outbox.len()
    }

    /// Whether replies are still to come, beyond those in the outbox.
    pub fn owes_more(&self) -> bool {
        self.channels.unanswered + self.pending() > 0
    }

    fn pending(&self) -> usize {
        self.pending.as_ref().map_or(0, FuturesUnordered::len)
    }

    /// Takes the whole frames from the front of `bytes`. One that has cost signature checks ends the turn.
    pub fn receive(
        &mut self,
        bytes: &mut &[u8],
        worker: &mut Worker,
    ) -> Result<ControlFlow<()>, frame::Error> {
        while let Some(Envelope { channel, message }) = frame::take(bytes, MAX_REQUEST)? {
            let checks_signatures = matches!(message, Some(Request::Delegate(_)));
            if let Err(goodbye) = self.handle(channel, message, worker) {
                self.close(channel, Some(goodbye), worker);
            }
            if checks_signatures {
                return Ok(ControlFlow::Break(()));
            }
        }
        self.read = self.read.wrapping_add(1);
        Ok(ControlFlow::Continue(()))
    }

    /// Answers the requests that have waited, and passes on any news of its hubs.
    pub fn follow_up(&mut self, worker: &mut Worker, cx: &mut Context<'_>) {
        while let Some(Poll::Ready(next)) = self.pending.as_mut().map(|it| it.poll_next_unpin(cx)) {
            match next {
                Some(completion) => self.complete(completion, worker),
                None => self.pending = None,
            }
        }
        if take(&mut self.has_reach_changed) {
            self.channels.iter_mut().for_each(|channel| channel.report_reach(&mut self.outbox));
        }
    }

    /// Tells every channel that the connection is waiting to be read.
    pub fn slow_down(&mut self) {
        for channel in self.channels.iter_mut() {
            self.outbox.reply(channel.id.number, &Reply::SlowDown);
        }
    }

    /// See [`Channel::tell_voids`].
    pub fn tell_voids(&mut self, first: Origin, voids: u64) {
        if let Some(channel) = self.channels.get_mut(first.channel.number) {
            channel.tell_voids(first.read, voids, &mut self.outbox);
        }
    }

    /// Answers a run of an open channel's submissions.
    pub fn answer(&mut self, first: Origin, answers: Answers) {
        let (number, count) = (first.channel.number, answers.answers.len());
        self.channels.get_mut(number).expect("it is open").unanswered -= count;
        self.channels.unanswered -= count;
        self.outbox.answer(number, &Reply::Answers(answers), first.read, count);
    }

    /// Answers "again" to `count` submissions of an open channel, which found no room.
    pub fn put_off(&mut self, first: Origin, count: usize) {
        let channel = self.channels.get_mut(first.channel.number).expect("it is open");
        let answers = channel.put_off(first.number, count);
        self.answer(first, answers);
    }

    /// Puts the connection in the class that its provider has at the hub where its rate is highest.
    /// It looks at one hub's `rates` at a time, so that a connection to many hubs costs no more.
    fn identify(&mut self, rates: &Arc<Rates>) {
        if let Some(provider) = self.provider.filter(|_| self.are_best(rates)) {
            self.place.identify_provider(provider, self.best_rates.insert(rates.clone()));
        }
    }

    fn are_best(&self, rates: &Arc<Rates>) -> bool {
        self.provider.zip(self.best_rates.as_ref()).is_none_or(|(provider, best)| {
            !Arc::ptr_eq(best, rates) && rates.per_second(provider) > best.per_second(provider)
        })
    }

    fn close(&mut self, channel: u32, goodbye: Option<Goodbye>, worker: &mut Worker) {
        self.opening.remove(&channel);
        self.channels.close(channel, &mut worker.links);
        if let Some(goodbye) = goodbye {
            self.outbox.reply(channel, &Reply::Goodbye(goodbye));
        }
    }

    fn handle(
        &mut self,
        channel: u32,
        request: Option<Request>,
        worker: &mut Worker,
    ) -> Result<(), Goodbye> {
        let Some(request) = request else {
            self.close(channel, None, worker);
            return Ok(());
        };
        match request {
            Request::Hello(hello) => self.open(channel, hello, worker),
            // The request was on its way when we closed the channel.
            _ if !self.has_channel(channel) => Ok(()),
            // The hub is left to say that a key is wrong, since our copy may only have expired.
            _ if self.has_lost_its_key(&worker.keys) => Err(Goodbye::UnknownParty),
            Request::Submit(submissions) => self.submit(channel, &submissions, worker),
            Request::Delegate(delegations) => self.delegate(channel, &delegations, &worker.keys),
            Request::Ask { id, query } => self.ask(channel, id, query, &worker.keys),
            Request::Ping => {
                let answer = |it: &Channel| it.answer_ping(&worker.links[&it.upstream.id]);
                let reply = self.channels.get(channel).map_or(Reply::Pong, answer);
                self.outbox.reply(channel, &reply);
                Ok(())
            }
            // The provider is starting over with the submissions that were put off.
            Request::Resume => {
                self.channels.get_mut(channel).ok_or_else(not_welcomed)?.awaits_resume = false;
                Ok(())
            }
            Request::Show(receipt) => {
                self.proven.as_ref().ok_or_else(|| malformed("say hello as a provider"))?;
                let channel = self.channels.get(channel).ok_or_else(not_welcomed)?;
                let links = worker.links.get_mut(&channel.upstream.id);
                links.expect("a channel keeps its hub's links").show(channel.sender, *receipt);
                Ok(())
            }
        }
    }

    fn has_channel(&self, channel: u32) -> bool {
        self.channels.contains(channel) || self.opening.contains(&channel)
    }

    /// Whether the key that this connection has proved is no longer known to be its provider's (S9).
    fn has_lost_its_key(&self, keys: &Keys) -> bool {
        self.provider.is_some_and(|provider| keys.get(provider) != self.key)
    }

    fn upstream(&self, channel: u32) -> Result<&Arc<Upstream>, Goodbye> {
        Ok(&self.channels.get(channel).ok_or_else(not_welcomed)?.upstream)
    }

    fn open(&mut self, channel: u32, hello: Hello, worker: &Worker) -> Result<(), Goodbye> {
        let ledger = worker.relay.client.ledger().id();
        if hello.version != VERSION {
            return Err(Goodbye::Version { speaks: VERSION });
        }
        if hello.ledger != ledger {
            return Err(Goodbye::WrongHub { ledger, hub: hello.hub });
        }
        if self.has_channel(channel) {
            return Err(malformed("say hello only once on each channel"));
        }
        if self.channels.len() + self.opening.len() >= MAX_CHANNELS || self.pending() >= MAX_PENDING
        {
            return Err(Goodbye::Crowded);
        }
        if !worker.keys.are_current() {
            return Err(Goodbye::Elsewhere);
        }
        match (hello.party, self.key) {
            (Party::Anyone, _) => {}
            (Party::Provider(provider), Some(key)) if worker.keys.get(provider) == Some(key) => {
                self.proven.get_or_insert_with(|| ProvenProviders::new(ledger, key));
                self.provider.get_or_insert(provider);
            }
            // Our copy of the key may lag, so it is left to the hub to say that a key is wrong.
            (Party::Provider(_), _) => return Err(Goodbye::UnknownParty),
            _ => return Err(malformed("a relay serves only providers: connect to the hub")),
        }
        self.opening.insert(channel);
        // A known provider must not be evicted as a stranger while it waits for an election.
        let upstream = worker.relay.hubs.read().get(&hello.hub).cloned();
        if let Some(upstream) = upstream {
            self.identify(&upstream.rates);
        }
        let relay = worker.relay.clone();
        let connected = async move {
            loop {
                let upstream = relay.hubs.read().get(&hello.hub).cloned();
                match upstream {
                    Some(upstream) if upstream.may_welcome() => {
                        return upstream;
                    }
                    Some(_) => {}
                    None => relay.hub_is_missing.notify_one(),
                }
                sleep(HUB_POLL_INTERVAL).await;
            }
        };
        let upstream = timeout(HUB_TIMEOUT, connected).map(Result::ok);
        let hello = upstream.map(move |upstream| Completion::Hello { channel, upstream });
        self.pending.get_or_insert_default().push(hello.boxed());
        Ok(())
    }

    fn complete(&mut self, completion: Completion, worker: &mut Worker) {
        match completion {
            Completion::Hello { channel, upstream: Some(upstream) } => {
                self.welcome(channel, upstream, worker)
            }
            Completion::Hello { channel, upstream: None } => {
                self.close(channel, Some(Goodbye::Elsewhere), worker)
            }
            Completion::Query { channel, id, result } => {
                self.outbox.reply(channel, &Reply::Found { id, result });
            }
        }
    }

    fn welcome(&mut self, number: u32, upstream: Arc<Upstream>, worker: &mut Worker) {
        self.identify(&upstream.rates);
        if self.opening.remove(&number) {
            let id = ChannelId { slot: self.slot, number, serial: worker.next_serial() };
            let is_open = self.channels.open(id, upstream, &mut worker.links);
            let reply = if is_open { Reply::Welcome } else { Reply::Goodbye(Goodbye::Elsewhere) };
            self.outbox.reply(number, &reply);
        }
    }

    /// Checks that this connection has proved the current key of `provider`.
    fn check_provider(&self, provider: ProviderId, keys: &Keys) -> Result<(), Goodbye> {
        let proven = self.proven.as_ref().ok_or(Goodbye::NotYours { provider })?;
        let key = keys.get(provider).ok_or(Goodbye::UnknownParty)?;
        proven.check(provider, Some(key))
    }

    fn delegate(
        &mut self,
        channel: u32,
        delegations: &[Delegation],
        keys: &Keys,
    ) -> Result<(), Goodbye> {
        if delegations.len() > MAX_DELEGATIONS {
            return Err(malformed(format!(
                "a frame may hold {MAX_DELEGATIONS} delegations at most"
            )));
        }
        let proven = self.proven.as_mut().ok_or_else(|| malformed("say hello as a provider"))?;
        for delegation in delegations {
            proven.add(delegation, keys.get(delegation.provider))?;
        }
        if let Some(channel) = self.channels.get_mut(channel) {
            channel.rates = SumOfRates::default();
        }
        Ok(())
    }

    fn submit(
        &mut self,
        channel: u32,
        submissions: &[(Submission, Stamp)],
        worker: &mut Worker,
    ) -> Result<(), Goodbye> {
        let count = submissions.len();
        if count > MAX_SUBMISSIONS {
            return Err(malformed(format!(
                "a frame may hold {MAX_SUBMISSIONS} submissions at most"
            )));
        }
        let rates = &self.upstream(channel)?.rates;
        // Since its hello, the provider's rate may have become highest at this hub.
        if self.are_best(rates) {
            self.identify(&rates.clone());
        }
        let (upstream, keys) = (self.upstream(channel)?, &worker.keys);
        self.provider.map_or(Ok(()), |own| check_with_hub(own, upstream, keys))?;
        for run in submissions.chunk_by(|(a, _), (b, _)| a.voucher.provider == b.voucher.provider) {
            let provider = run[0].0.voucher.provider;
            self.check_provider(provider, keys)?;
            check_with_hub(provider, upstream, keys)?;
            self.place.check_not_refused(provider, run, &upstream.rates)?;
        }
        let links = worker.links.get_mut(&upstream.id).expect("a channel keeps its hub's links");
        if self.channels.len() + self.opening.len() > 1 {
            self.outbox.expect(self.read, count);
        }
        self.channels.unanswered += count;
        let channel = self.channels.get_mut(channel).expect("it has an upstream");
        let first = channel.take_on(self.read, count);
        let delegated = self.proven.iter().flat_map(ProvenProviders::delegated);
        let providers = delegated.chain(self.provider);
        let pushed = links.submit((channel, first), submissions, &self.place, providers);
        if pushed.taken < count {
            self.put_off(first.after(pushed.taken), count - pushed.taken);
        }
        if pushed.taken < count || pushed.is_over_share {
            self.place.note_throttled(Reason::Vouchers);
        }
        Ok(())
    }

    fn ask(&mut self, channel: u32, id: u32, query: Query, keys: &Keys) -> Result<(), Goodbye> {
        let upstream = self.upstream(channel)?.clone();
        self.provider.map_or(Ok(()), |own| check_with_hub(own, &upstream, keys))?;
        let is_allowed = match query {
            Query::Status | Query::Traffic => self.proven.is_some(),
            Query::Marks { .. } | Query::KeepMark { .. } | Query::MarksWith { .. } => true,
            Query::Anchors { token: Some(_), .. } => true,
            // As at a hub, a delegation lets a connection submit, and not read.
            Query::Pair { provider, .. }
            | Query::Anchors { provider, .. }
            | Query::KeepAnchor(Keep { provider, .. }) => self.provider == Some(provider),
            Query::Balance { .. } | Query::Releases { .. } | Query::Drain => false,
            Query::Rules | Query::ChangeRule(_) | Query::Rates { .. } | Query::Keys { .. } => false,
        };
        if !is_allowed {
            self.outbox.reply(channel, &Reply::Found { id, result: Err(Denied::NotYours) });
        } else if self.pending() >= MAX_PENDING {
            self.outbox.reply(channel, &Reply::Found { id, result: Err(Denied::Again) });
        } else {
            let allowances = upstream.rates.allowances(Instant::now());
            let is_covered = self.provider.is_some_and(|it| allowances.spend(it));
            let asked = async move {
                let result = upstream.queries.ask(query, is_covered).await;
                Completion::Query { channel, id, result }
            };
            self.pending.get_or_insert_default().push(asked.boxed());
        }
        Ok(())
    }
}

/// Checks that the hub has not read of a key for `provider` that we have missed.
fn check_with_hub(provider: ProviderId, upstream: &Upstream, keys: &Keys) -> Result<(), Goodbye> {
    match upstream.keys.get(provider) {
        Some(key) if keys.get(provider) != Some(key) => Err(Goodbye::UnknownParty),
        _ => Ok(()),
    }
}

fn not_welcomed() -> Goodbye {
    malformed("wait for the welcome")
}

fn malformed(rule: impl Into<String>) -> Goodbye {
    Goodbye::Malformed(rule.into())
}
