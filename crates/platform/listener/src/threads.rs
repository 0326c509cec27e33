//! Serves one port on several threads.

use std::convert::Infallible;

use meterline_host::{Host, Incoming, Priority};
use tokio::sync::mpsc;

use crate::{Listener, Place, Runner};

/// Three times what 40,000 watchers need of a ledger replica while another is down.
const MAX_THREADS: usize = 4;
/// A thread that has yet to take up so many connections is given no more.
const MAX_HANDED_OVER: usize = 64;

impl Listener {
    /// As [`Self::serve`], but it deals the connections out to this thread and to others of the same
    /// `name`, which end when the future is dropped. Each thread shares its time between callers.
    ///
    /// There is one thread for two cores, so a flood leaves half of them to the node's other work.
    pub async fn serve_on_threads<F: Future + Send + 'static>(
        self,
        host: Host,
        name: &str,
        mut socket: Box<dyn meterline_host::Listener>,
        connection: impl Fn(Box<dyn Incoming>, Place) -> F,
    ) -> Infallible {
        let threads = (host.system.cores() / 2).clamp(1, MAX_THREADS);
        let others = Vec::from_iter((1..threads).map(|_| start_thread(&host, name)));
        let (mut runner, mut turn) = (Runner::start(), 0);
        loop {
            let (incoming, place) = self.accept(&mut *socket).await;
            let task = connection(incoming, place.clone());
            match others.get(turn).and_then(|other| other.try_reserve().ok()) {
                Some(other) => other.send((place, task)),
                None => runner.spawn(place, task),
            }
            turn = (turn + 1) % threads;
        }
    }
}

fn start_thread<F: Future + Send + 'static>(host: &Host, name: &str) -> mpsc::Sender<(Place, F)> {
    let (sender, mut connections) = mpsc::channel(MAX_HANDED_OVER);
    host.spawn(name, Priority::Foreground, async move {
        let mut runner = Runner::start();
        while let Some((place, task)) = connections.recv().await {
            runner.spawn(place, task);
        }
    });
    sender
}
