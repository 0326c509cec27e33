//! How a shard's senders reach the hubs: through the client library's links, each with connections of
//! its own, and with the lobby in which a provider's early vouchers wait.

use std::{
    ops::Range,
    sync::{Arc, atomic::AtomicU64},
    task::{Context, Poll},
};

use meterline_client::{
    Identity, Inquirer, Trouble,
    link::{Decision, Full, LAST_TRY, Limits, Links, Lobby, Sent, Sink, Verified, Waiter, is_paid},
};
use meterline_host::prefetch;
use meterline_protocol::{
    HubId, Refusal, Statement, Submission,
    hub::{Party, Stamp},
};
use tokio::{sync::Notify, task::JoinSet, time::Instant};

use super::{Shared, anchors, shard::Token};
use crate::{
    check::{Promise, Violations},
    plan::{Providers, Sender, Share},
    time::Clock,
    watchers::Watchers,
};

#[derive(Default)]
pub struct Outlets {
    links: Links<Waiter<Token>>,
    /// By link.
    lobbies: Vec<Lobby<Token>>,
    /// By link, if the senders anchor. Each hears that its link has had a receipt.
    sales: Vec<Arc<Notify>>,
    anchoring: JoinSet<()>,
    batch: Vec<usize>,
    pub inbox: Inbox,
}

/// What the links have told.
#[derive(Default)]
pub struct Inbox {
    /// In the order in which they came.
    pub answers: Vec<Answered>,
    pub reconnections: u64,
    pub slow_downs: u64,
    pub anchors: Arc<AtomicU64>,
    pub violations: Violations,
    watchers: Option<Arc<Watchers>>,
}

pub struct Answered {
    pub submission: Submission,
    pub token: Token,
    /// A statement has been verified.
    pub answer: Result<Statement, Refusal>,
    pub is_inconclusive: bool,
}

impl Outlets {
    pub fn new(shared: &Shared) -> Self {
        let inbox = Inbox { watchers: shared.watchers.clone(), ..Inbox::default() };
        Self { inbox, ..Self::default() }
    }

    /// Starts connecting a sender, and returns its links, which are by hub.
    pub fn open(&mut self, shared: &Shared, sender: &Sender) -> Range<usize> {
        let relay = first_relay(&shared.manner.share, shared.hubs[0].relays.len(), rand::random());
        let client = shared.client.preferring_relay(relay);
        let (identity, first) = (identity(shared, sender.providers), self.lobbies.len());
        for hub in &shared.hubs {
            self.links.add(client.route_to(hub), identity.clone(), limits(shared, sender, hub.id));
            self.lobbies.push(Lobby::default());
            if let Some(provider) =
                sender.providers.iter().next().filter(|_| shared.scene.workload.anchors)
            {
                let (inquirer, sold) =
                    (Inquirer::new(client.route_to(hub), identity.clone()), Arc::default());
                self.sales.push(Arc::clone(&sold));
                self.anchoring.spawn(anchors::run(
                    inquirer,
                    provider,
                    sold,
                    self.inbox.anchors.clone(),
                ));
            }
        }
        first..self.lobbies.len()
    }

    pub fn links(&self) -> usize {
        self.lobbies.len()
    }

    pub fn are_connected(&self, mut links: Range<usize>) -> bool {
        links.all(|link| self.links.connection(link).is_ok())
    }

    pub fn prefetch(&self, links: impl Iterator<Item = usize> + Clone) {
        self.links.prefetch(links);
    }

    /// Returns false if the voucher is shed.
    pub fn submit(&mut self, link: usize, submission: Submission, token: Token) -> bool {
        self.links.submit(link, submission, Waiter::Caller(token)).is_ok()
    }

    pub fn poll_ready(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        self.links.poll_ready(cx)
    }

    /// Runs a few of the links that have work. Returns false if there were none.
    pub fn run_some(&mut self, clock: Option<Clock>) -> bool {
        let Self { links, lobbies, sales, batch, inbox, .. } = self;
        links.take_ready(batch);
        batch.iter().for_each(|link| prefetch(&lobbies[*link]));
        for &link in &*batch {
            let before = inbox.answers.len();
            links.run(link, &mut Outlet { lobby: &mut lobbies[link], inbox, clock });
            if let Some(sold) = sales.get(link)
                && inbox.answers[before..].iter().any(|it| it.answer.is_ok())
            {
                sold.notify_one();
            }
        }
        !batch.is_empty()
    }
}

impl Inbox {
    fn push(&mut self, submission: Submission, token: Token, decision: Decision<'_>) {
        if let (Some(watchers), Decision::Receipted(verified)) = (&self.watchers, &decision)
            && is_paid(&submission, &verified.statement)
        {
            watchers.keep(&submission.voucher, || verified.receipt());
        }
        let (answer, is_inconclusive) = match decision {
            Decision::Receipted(verified) => (Ok(verified.statement), false),
            Decision::Refused(refusal) => (Err(refusal), false),
            Decision::Inconclusive(refusal) => (Err(refusal), true),
        };
        self.answers.push(Answered { submission, token, answer, is_inconclusive });
    }
}

/// One link's sink. Its callers wait for ever.
struct Outlet<'a> {
    lobby: &'a mut Lobby<Token>,
    inbox: &'a mut Inbox,
    clock: Option<Clock>,
}

impl Sink for Outlet<'_> {
    type Token = Waiter<Token>;

    fn deliver(&mut self, sent: Sent<Self::Token>, outcome: Result<Verified<'_>, Refusal>) {
        let submission = sent.submission;
        let last_try = |token: &Token| {
            self.clock.map_or_else(Instant::now, |clock| clock.instant(token.planned)) + LAST_TRY
        };
        if let Some((token, decision)) = self.lobby.hear(sent, outcome, Instant::now, last_try) {
            self.inbox.push(submission, token, decision);
        }
    }

    fn next_resend(&mut self, now: Instant) -> Option<Instant> {
        self.lobby.tidy(
            now,
            |_| true,
            |sent, token, decision| self.inbox.push(sent, token, decision),
        )
    }

    fn resend(
        &mut self,
        now: Instant,
        stamp: Stamp,
        mut submit: impl FnMut(Submission, Stamp, Self::Token) -> Result<(), Full<Self::Token>>,
    ) {
        self.lobby.send(now, |_| true, |copy, waiter| submit(copy, stamp, waiter).is_ok());
    }

    fn wants(&self, waiter: &Self::Token) -> bool {
        self.lobby.caller(waiter).is_some()
    }

    fn trouble(&mut self, trouble: &Trouble) {
        self.inbox.reconnections += 1;
        if trouble.is_misconduct() {
            self.inbox.violations.add(Promise::ReceiptsVerify, trouble);
        }
    }

    fn slow_down(&mut self) {
        self.inbox.slow_downs += 1;
    }
}

/// Which of so many `relays` a sender tries first, by a `draw` from 0 to 1. Senders on one relay get the
/// same hub signatures, so a generator's senders use as few relays as leaves those evenly loaded: with
/// as many equal generators as relays, just one.
fn first_relay(Share { index, weights }: &Share, relays: usize, draw: f64) -> usize {
    let before = weights[..*index].iter().sum::<f64>() + draw * weights[*index];
    (before * relays as f64 / weights.iter().sum::<f64>()) as usize
}

fn identity(shared: &Shared, providers: Providers) -> Identity {
    let keys = &shared.scene.keys;
    let mut providers = providers.iter();
    let first = providers.next().expect("a sender speaks for some provider");
    let identity = Identity::new(Party::Provider(first), keys.provider(first).clone());
    for id in providers {
        identity.add_provider(shared.client.ledger().id(), id, keys.provider(id));
    }
    identity
}

/// A sender of priced vouchers has a `Provider`'s limits. Of the others, a dedicated sender is one
/// client, and sheds what the library would. Any other stands for many,
/// so it has room for what they would queue through the longest outage that is promised.
fn limits(shared: &Shared, sender: &Sender, hub: HubId) -> Limits {
    if sender.sources.iter().any(|source| shared.scene.workload.streams[source.stream].priced) {
        return Limits::of_provider();
    }
    let Limits { window, queue } = Limits::default();
    let sources = sender.sources.iter().filter(|source| source.hub == hub && !sender.is_dedicated);
    let rate = sources.map(|source| source.traffic.rate()).sum::<f64>() as usize;
    let window = shared.manner.window.unwrap_or(window);
    Limits { window: window.max(rate / 20), queue: queue.max(rate * 12) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn relays_are_evenly_loaded_by_unequal_generators() {
        let (weights, mut senders) = (vec![4.0, 4.0, 3.0, 3.0], [0; 4]);
        for (index, count) in [400, 400, 300, 300].into_iter().enumerate() {
            let share = Share { index, weights: weights.clone() };
            for draw in (0..count).map(|it| (f64::from(it) + 0.5) / f64::from(count)) {
                senders[first_relay(&share, 4, draw)] += 1;
            }
        }
        assert_eq!(senders, [350; 4]);
    }
}
