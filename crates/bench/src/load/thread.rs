//! A shard's life: connect, make the resident pairs, keep the pace, wait for the last answers.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use anyhow::Result;
use meterline_client::{
    Identity, Trouble,
    link::{Limits, Link, Sent, Sink, Verified},
};
use meterline_host::Priority;
use meterline_protocol::{Refusal, hub::Party};
use parking_lot::Mutex;
use tokio::{
    sync::oneshot,
    time::{Instant, sleep},
};

use super::{
    Harvest, Scene,
    alarm::Alarm,
    shard::{Shard, Token},
};
use crate::{plan::Line, time::Micros};

/// Vouchers that fall due within one tick go out together, half a tick late on average.
const TICK: Micros = 200;
/// A busy shard works once in this long, which adds about as much to each wait that it measures.
const BEAT: Duration = Duration::from_micros(500);
/// After so many vouchers in one round, more are due by the next beat.
const BUSY: usize = 16;
/// How many handshakes a shard has under way. Thousands at once would time each other out.
const HANDSHAKES: usize = 16;
/// How many resident pairs a shard has on their way.
const RESIDENT_WINDOW: u64 = 16_384;
const POLL: Duration = Duration::from_millis(1);

pub fn spawn(
    scene: Arc<Scene>,
    lines: Vec<Line>,
    cores: Vec<usize>,
) -> (oneshot::Receiver<()>, oneshot::Receiver<Result<Harvest>>) {
    let ((ready, is_ready), (mut done, is_done)) = (oneshot::channel(), oneshot::channel());
    let thread = move || {
        if !cores.is_empty() {
            meterline_host::cores::pin(&cores).expect("these cores were allowed");
        }
        let harvest = meterline_host::thread::run(Priority::Coalesced(BEAT), async {
            let shard = Arc::new(Mutex::new(Shard::new(scene.clone())));
            let ran = tokio::select! {
                ran = run(&scene, &shard, lines, ready) => ran,
                () = done.closed() => Ok(()),
            };
            // This also drops the links, whose sinks hold the shard.
            let harvest = shard.lock().harvest();
            ran.map(|()| harvest)
        });
        let _ = done.send(harvest);
    };
    std::thread::Builder::new().name("load".into()).spawn(thread).expect("cannot start a thread");
    (is_ready, is_done)
}

async fn run(
    scene: &Scene,
    shard: &Arc<Mutex<Shard>>,
    lines: Vec<Line>,
    ready: oneshot::Sender<()>,
) -> Result<()> {
    let mut alarm = Alarm::new()?;
    connect(scene, shard, lines).await;
    while shard.lock().make_residents(RESIDENT_WINDOW) {
        sleep(POLL).await;
    }
    let _ = ready.send(());
    let clock = scene.news.clone().wait_for(|news| news.clock.is_some()).await?.clock;
    let clock = clock.expect("the clock was waited for");
    shard.lock().begin(clock);
    loop {
        let (sent, Some(due)) = shard.lock().send_due() else { break };
        if sent >= BUSY {
            alarm.next_beat().await?;
            continue;
        }
        let wait = (due / TICK + 1) * TICK - clock.now();
        alarm.sleep(Duration::from_micros(wait.max(0) as u64)).await?;
    }
    // A shard that is done early stays, since closing its connections would disturb the others.
    let end = clock.instant(scene.workload.measured().end);
    while (shard.lock().is_waiting() || Instant::now() < end) && Instant::now() < end + scene.drain
    {
        sleep(POLL).await;
    }
    Ok(())
}

async fn connect(scene: &Scene, shard: &Arc<Mutex<Shard>>, lines: Vec<Line>) {
    let mut opening = Vec::new();
    let mut lines = lines.into_iter().peekable();
    while lines.peek().is_some() || !opening.is_empty() {
        for line in lines.by_ref().take(HANDSHAKES - opening.len()) {
            let route = scene.routes[usize::from(line.hub.0)].clone();
            let key = scene.keys.providers[line.sender.0 as usize].clone();
            let identity = Identity::new(Party::Provider(line.sender), key);
            let mut providers = std::collections::BTreeSet::new();
            for pair in line.sources.iter().flat_map(|source| &source.pairs) {
                let key = &scene.keys.providers[pair.provider.0 as usize];
                if providers.insert(pair.provider) {
                    identity.add_provider(route.ledger(), pair.provider, key);
                }
            }
            let link = Link::open(route, identity, limits(scene, &line), Inbox(shard.clone()));
            opening.push((link, line));
        }
        sleep(POLL).await;
        for (link, line) in opening.extract_if(.., |(link, _)| link.connection().is_ok()) {
            shard.lock().adopt(link, line);
            scene.progress.connected.fetch_add(1, Relaxed);
        }
    }
}

/// A stream's own connection is one client, and sheds what the library would. A shared one
/// stands for many, so it has room for what they would queue through the longest outage promised.
fn limits(scene: &Scene, line: &Line) -> Limits {
    let Limits { window, queue } = Limits::default();
    let rate = if line.sender.0 < scene.workload.providers { line.rate() as usize } else { 0 };
    Limits { window: scene.window.unwrap_or(window).max(rate / 20), queue: queue.max(rate * 12) }
}

/// The lock is never contended: a shard's links run on its own thread.
struct Inbox(Arc<Mutex<Shard>>);

impl Sink for Inbox {
    type Token = Token;

    fn deliver(&mut self, sent: Sent<Token>, outcome: Result<Verified<'_>, Refusal>) {
        self.0.lock().receive(&sent, outcome.map(|verified| verified.statement));
    }

    fn trouble(&mut self, trouble: &Trouble) {
        self.0.lock().trouble(trouble);
    }

    fn slow_down(&mut self) {
        self.0.lock().slow_downs += 1;
    }
}
