//! A shard's life: connect, make the resident pairs, keep the pace, wait for the last answers.

use std::{
    convert::Infallible,
    future::poll_fn,
    sync::{Arc, atomic::Ordering::Relaxed},
    task::Poll,
    time::Duration,
};

use anyhow::Result;
use futures_util::{
    StreamExt,
    stream::{self, FuturesUnordered},
};
use meterline_client::{
    Trouble,
    link::{Sent, Sink, Verified},
};
use meterline_host::Priority;
use meterline_protocol::Refusal;
use parking_lot::Mutex;
use tokio::{
    sync::oneshot,
    task::coop::unconstrained,
    time::{Instant, sleep},
};

use super::{
    Harvest, Shared,
    outlet::{Call, Outlet},
    shard::{Shard, Token},
};
use crate::{
    alarm::Alarm,
    machine::Seat,
    plan::Sender,
    time::{Clock, Micros},
};

/// Vouchers that fall due within one tick go out together, half a tick late on average.
const TICK: Micros = 200;
/// A busy shard works once in this long, which adds about as much to each wait that it measures.
const BEAT: Duration = Duration::from_micros(500);
/// After so many vouchers in one round, more are due by the next beat.
const BUSY: usize = 16;
/// How many of a shard's senders connect at a time. Thousands at once would time each other out.
const HANDSHAKES: usize = 16;
/// How many resident pairs a shard has on their way.
const RESIDENT_WINDOW: u64 = 16_384;
const POLL: Duration = Duration::from_millis(1);

pub fn spawn(
    shared: &Arc<Shared>,
    senders: Vec<Sender>,
    seat: &Seat,
) -> (oneshot::Receiver<()>, oneshot::Receiver<Result<Harvest>>) {
    let ((ready, is_ready), (mut done, is_done)) = (oneshot::channel(), oneshot::channel());
    let shared = shared.clone();
    let cores = seat.cores.clone();
    let thread = move || {
        if !cores.is_empty() {
            meterline_host::cores::pin(&cores).expect("these cores were allowed");
        }
        let harvest = meterline_host::thread::run(Priority::Coalesced(BEAT), async {
            let shard = Arc::new(Mutex::new(Shard::new(shared.clone())));
            let ran = tokio::select! {
                // In this order, the calls that `run` has prepared are made in the same poll.
                biased;
                ran = run(&shared, &shard, senders, ready) => ran,
                never = make_calls(&shard) => match never {},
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
    shared: &Shared,
    shard: &Arc<Mutex<Shard>>,
    senders: Vec<Sender>,
    ready: oneshot::Sender<()>,
) -> Result<()> {
    let mut alarm = Alarm::new()?;
    connect(shared, shard, senders).await?;
    while shard.lock().make_residents(RESIDENT_WINDOW) {
        sleep(POLL).await;
    }
    let _ = ready.send(());
    let start = shared.news.clone().wait_for(|news| news.start.is_some()).await?.start;
    let clock = Clock::starting_at(start.expect("the start was waited for"));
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
    let end = clock.instant(shared.scene.workload.measured().end);
    while (shard.lock().is_waiting() || Instant::now() < end)
        && Instant::now() < end + shared.drain()
    {
        sleep(POLL).await;
    }
    Ok(())
}

async fn connect(shared: &Shared, shard: &Arc<Mutex<Shard>>, senders: Vec<Sender>) -> Result<()> {
    let open = async |sender: Sender| {
        let outlet = Outlet::open(shared, &sender, Inbox(shard.clone())).await?;
        anyhow::Ok((outlet, sender))
    };
    let mut opening = stream::iter(senders).map(open).buffer_unordered(HANDSHAKES);
    while let Some(opened) = opening.next().await {
        let (outlet, sender) = opened?;
        shard.lock().adopt(outlet, sender.sources);
        shared.progress.connected.fetch_add(1, Relaxed);
    }
    Ok(())
}

/// Makes the calls that the shard has prepared, and hands it their outcomes.
///
/// `FuturesUnordered` polls in the order of waking, so the checker sees answers in the order in
/// which they arrived. Tokio's cooperative budget would upset that order, so it is turned off.
async fn make_calls(shard: &Mutex<Shard>) -> Infallible {
    let mut calls = FuturesUnordered::new();
    let poll = poll_fn(|cx| {
        let mut shard = shard.lock();
        loop {
            calls.extend(shard.calls.drain(..).map(Call::make));
            match calls.poll_next_unpin(cx) {
                Poll::Ready(Some(returned)) => shard.finish_call(returned),
                Poll::Ready(None) | Poll::Pending => return Poll::Pending,
            }
        }
    });
    unconstrained(poll).await
}

/// The lock is never contended: a shard's links run on its own thread.
#[derive(Clone)]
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
