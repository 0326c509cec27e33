//! A shard's life: connect, make the resident pairs, keep the pace, wait for the last answers.

use std::{
    cell::RefCell,
    future::poll_fn,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use anyhow::Result;
use meterline_host::Priority;
use tokio::{
    sync::oneshot,
    task::coop::unconstrained,
    time::{Instant, sleep},
};

use super::{Harvest, Shared, shard::Shard};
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
            let shard = RefCell::new(Shard::new(shared.clone()));
            let ran = tokio::select! {
                // In this order, what `run` has submitted is sent in the same poll.
                biased;
                ran = run(&shared, &shard, senders, ready) => ran,
                // Tokio's cooperative budget is for one socket's task, and not for thousands of sockets.
                never = unconstrained(poll_fn(|cx| shard.borrow_mut().run_links(cx))) => match never {},
                () = done.closed() => Ok(()),
            };
            ran.map(|()| shard.into_inner().harvest())
        });
        let _ = done.send(harvest);
    };
    std::thread::Builder::new().name("load".into()).spawn(thread).expect("cannot start a thread");
    (is_ready, is_done)
}

async fn run(
    shared: &Shared,
    shard: &RefCell<Shard>,
    senders: Vec<Sender>,
    ready: oneshot::Sender<()>,
) -> Result<()> {
    let mut alarm = Alarm::new()?;
    connect(shared, shard, senders).await;
    while shard.borrow_mut().make_residents(RESIDENT_WINDOW) {
        sleep(POLL).await;
    }
    let _ = ready.send(());
    let start = shared.news.clone().wait_for(|news| news.start.is_some()).await?.start;
    let clock = Clock::starting_at(start.expect("the start was waited for"));
    shard.borrow_mut().begin(clock);
    loop {
        let (sent, Some(due)) = shard.borrow_mut().send_due() else { break };
        if sent >= BUSY {
            alarm.next_beat().await?;
            continue;
        }
        let wait = (due / TICK + 1) * TICK - clock.now();
        alarm.sleep(Duration::from_micros(wait.max(0) as u64)).await?;
    }
    // A shard that is done early stays, since closing its connections would disturb the others.
    let end = clock.instant(shared.scene.workload.measured().end);
    while (shard.borrow_mut().is_waiting() || Instant::now() < end)
        && Instant::now() < end + shared.drain()
    {
        sleep(POLL).await;
    }
    Ok(())
}

async fn connect(shared: &Shared, shard: &RefCell<Shard>, senders: Vec<Sender>) {
    let (mut senders, mut opening) = (senders.into_iter(), Vec::new());
    loop {
        let next = senders.by_ref().take(HANDSHAKES - opening.len());
        opening.extend(next.map(|sender| shard.borrow_mut().adopt(sender)));
        if opening.is_empty() {
            return;
        }
        sleep(POLL).await;
        let opened = opening.extract_if(.., |links| shard.borrow().are_connected(links.clone()));
        shared.progress.connected.fetch_add(opened.count() as u64, Relaxed);
    }
}
