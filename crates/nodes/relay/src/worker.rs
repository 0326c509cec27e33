//! One thread's loop. It owns its connections and its links, so a frame meets no lock, task or timer.
//!
//! A pass reads the connections that have something, runs the links, and then writes once to each
//! connection that has answers.

use std::{
    future::poll_fn,
    pin::pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use futures_util::{Stream, stream};
use meterline_host::{
    Host, Incoming, Job, Priority,
    datagram::{self, Datagram, DatagramSocket, SharedSocket},
    turn::wake_after_others,
};
use meterline_listener::{Place, Runner};
use tokio::{
    sync::mpsc,
    task::{JoinSet, coop::unconstrained},
};

use crate::{
    Relay,
    connections::Connections,
    directory::Keys,
    hub_links::{HubLinks, LinksByHub, Order},
};

/// A busy thread polls its sockets once in this long, so that one wake-up serves many of them.
const POLL_INTERVAL: Duration = Duration::from_millis(2);
/// The links run at least once for this many turns of connections.
const TURNS_A_PASS: usize = 256;
/// After so many passes for datagrams, the connections are polled, so that no flood can starve them.
const DATAGRAM_PASSES: usize = 4;

/// The relay's threads. They end when all clones are dropped.
#[derive(Clone)]
pub struct Workers(Vec<mpsc::UnboundedSender<Task>>);

pub enum Task {
    Serve(Box<dyn Incoming>, Place),
    OpenLinks(Box<Order>),
    Other(Job),
}

/// What all of one thread's sessions use.
pub struct Worker {
    pub relay: Arc<Relay>,
    /// The providers' keys, as they were when this pass began.
    pub keys: Keys,
    pub links: LinksByHub,
    /// It is `None` if the network has no datagrams.
    pub datagrams: Option<SharedSocket>,
    serials: u64,
}

impl Workers {
    /// The queues need no bound of their own, since each task holds a connection's place or is a hub's.
    pub fn start(
        host: &Host,
        relay: &Arc<Relay>,
        count: usize,
        sockets: Vec<Box<dyn DatagramSocket>>,
    ) -> Self {
        let mut sockets = sockets.into_iter().zip(0..=u8::MAX);
        let start = |_| {
            let datagrams = sockets.next().map(|(socket, place)| SharedSocket::new(socket, place));
            let (sender, tasks) = mpsc::unbounded_channel();
            // The listener's turns limit a pass. Tokio's own budget would cut it short.
            let work = unconstrained(work(relay.clone(), tasks, datagrams));
            // Only a task that wakes itself runs again without the thread's nap.
            let job = async { drop(JoinSet::from_iter([work]).join_all().await) };
            host.spawn("relay", Priority::Coalesced(POLL_INTERVAL), job);
            sender
        };
        Self((0..count).map(start).collect())
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn spawn(&self, thread: usize, job: impl Future<Output = ()> + Send + 'static) {
        self.send(thread, Task::Other(Box::pin(job)));
    }

    pub fn send(&self, thread: usize, task: Task) {
        // A thread ends only when its sender is dropped, so this cannot fail.
        let _ = self.0[thread].send(task);
    }
}

async fn work(
    relay: Arc<Relay>,
    mut tasks: mpsc::UnboundedReceiver<Task>,
    datagrams: Option<SharedSocket>,
) {
    let changes = relay.reach_changed.subscribe();
    let mut reach_changes = pin!(stream::unfold(changes, async |mut changes| {
        changes.changed().await.ok().map(|()| ((), changes))
    }));
    let runner = Runner::start();
    let mut others = JoinSet::new();
    let mut connections = Connections::default();
    let mut worker =
        Worker { relay, keys: Keys::default(), links: LinksByHub::new(), datagrams, serials: 0 };
    let (mut woken, mut batch) = (Vec::new(), vec![Datagram::EMPTY; datagram::BATCH]);
    let passes = poll_fn(|cx| {
        while let Poll::Ready(task) = tasks.poll_recv(cx) {
            match task {
                Some(Task::Serve(incoming, place)) => {
                    connections.open(incoming, place, &runner, worker.next_serial());
                }
                Some(Task::OpenLinks(order)) => {
                    worker.links.insert(order.id, HubLinks::open(*order, &worker.relay));
                }
                Some(Task::Other(job)) => {
                    while others.try_join_next().is_some() {}
                    others.spawn(job);
                }
                None => return Poll::Ready(()),
            }
        }
        while let Poll::Ready(Some(())) = reach_changes.as_mut().poll_next(cx) {
            connections.note_reach_changed();
        }
        connections.take_woken(cx, &mut woken);
        let mut passes = woken.chunks(TURNS_A_PASS);
        for _ in 0..passes.len().max(DATAGRAM_PASSES) {
            let slots = passes.next().unwrap_or_default();
            let may_have_datagrams = worker.pass(slots, &mut batch, &mut connections, cx);
            if !may_have_datagrams && passes.len() == 0 {
                return Poll::Pending;
            }
        }
        wake_after_others(cx);
        Poll::Pending
    });
    passes.await;
}

impl Worker {
    /// A number that no other session or channel of this thread has had.
    pub fn next_serial(&mut self) -> u64 {
        self.serials += 1;
        self.serials
    }

    /// Returns whether it may have left datagrams unread.
    fn pass(
        &mut self,
        slots: &[usize],
        batch: &mut [Datagram],
        connections: &mut Connections,
        cx: &mut Context<'_>,
    ) -> bool {
        self.keys = self.relay.directory.keys();
        connections.give_turns(slots, self);
        let may_have_datagrams = (0..TURNS_A_PASS / batch.len()).all(|_| {
            let received = self.datagrams.as_mut().map(|it| it.socket.poll_receive(cx, batch));
            let Some(Poll::Ready(count)) = received else { return false };
            connections.receive(&mut batch[..count], self);
            true
        });
        self.links.retain(|_, links| links.poll(connections, cx).is_pending());
        connections.write(self, cx);
        self.datagrams.iter_mut().for_each(SharedSocket::flush);
        may_have_datagrams
    }
}
