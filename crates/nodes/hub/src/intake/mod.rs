//! Voucher in, receipt out.
//!
//! Each intake thread is a whole pipeline for its own connections, and shares nothing with the
//! others but the log, and the `checkers` that it lends large batches to:
//!
//! ```text
//! connection --> desk --> batch: check signatures --> lane --> (log, escrow)
//!     ^        (in turn)                                            |
//!     '------------------ batch: sign receipts <------- lane <------'
//! ```
//!
//! The desk keeps each pair's vouchers in order, and every later step is first in, first out. So
//! one pair's vouchers cannot overtake each other. In an overload, a connection may move to another
//! thread's desk (see `balance`).

mod balance;
mod batch;
mod checkers;
mod connection;
mod desk;
mod ports;
mod providers;

use std::{collections::VecDeque, sync::Arc, time::Duration};

use meterline_host::Priority;
use meterline_listener::{BURST_TIME, Runner};
use meterline_protocol::hub::Goodbye;
use meterline_replica::MAX_IN_FLIGHT;
use meterline_verify::Verifier;
use tokio::{sync::mpsc, task::JoinSet, time::Instant};

pub use self::ports::Ports;
use self::{
    batch::Batch,
    checkers::{Checkers, Checking},
    desk::Desk,
    ports::Arrival,
};
use crate::{Hub, Phase};

/// A busy thread works once in this long. That is what makes batches, and small ones are dear:
/// each costs a wake-up, a signature, and a check of that at the client.
const BEAT: Duration = Duration::from_millis(1);

/// Starts the intake threads, and the threads that accept connections for them.
pub fn start(hub: &Arc<Hub>, ports: Ports) {
    let checkers = Checkers::start(hub);
    let count = hub.config.tuning.intake_threads(&hub.host);
    let desks = Arc::from_iter((0..count).map(|_| Desk::new(hub.config.tuning.window)));
    let start = |index| {
        let (thread, arrivals) = mpsc::channel(ports::MAX_ARRIVALS);
        hub.spawn(
            "intake",
            Priority::Coalesced(BEAT),
            serve(hub.clone(), checkers.clone(), Arc::clone(&desks), index, arrivals),
        );
        thread
    };
    let threads: Vec<_> = (0..count).map(start).collect();
    ports.accept_for(hub, &threads);
}

async fn serve(
    hub: Arc<Hub>,
    checkers: Arc<Checkers>,
    desks: Arc<[Desk]>,
    own: usize,
    mut arrivals: mpsc::Receiver<Arrival>,
) {
    let mut tasks = JoinSet::new();
    tasks.spawn(work(hub.clone(), checkers, desks.clone(), own));
    let mut runner = Runner::start_charging(hub.host.system.simulated_turn());
    while let Some(arrival) = arrivals.recv().await {
        let place = arrival.place.clone();
        runner.spawn(place, connection::run(hub.clone(), desks.clone(), own, arrival));
    }
}

/// Works for as long as the replica serves, and then sends its clients elsewhere.
async fn work(hub: Arc<Hub>, checkers: Arc<Checkers>, desks: Arc<[Desk]>, own: usize) {
    let desk = &desks[own];
    let mut phase = hub.phase.subscribe();
    loop {
        let _ = phase.wait_for(|phase| *phase == Phase::Serving).await;
        desk.open();
        tokio::select! {
            biased;
            _ = phase.changed() => {}
            () = pump(&hub, &checkers, desk) => {}
        }
        desk.close(&Goodbye::Elsewhere);
    }
}

/// Returns if the lane breaks. What was in flight is then unknown, and clients will resend it.
async fn pump(hub: &Hub, checkers: &Checkers, desk: &Desk) {
    let (mut lane, mut verifier) = (hub.replica.lane(), Verifier::new());
    let (mut checking, mut in_flight) = (Checking::default(), VecDeque::<Batch>::new());
    let mut kept_up_at = Instant::now();
    loop {
        let ahead = checking.len() + in_flight.len();
        tokio::select! {
            biased;
            verdicts = lane.all_ready() => {
                let Ok(verdicts) = verdicts else { return };
                Batch::answer_all(hub, desk, in_flight.drain(..verdicts.len()).zip(verdicts));
            }
            Some(checked) = checking.next() => {
                let Ok((batch, command)) = checked else { return };
                if lane.propose(command).is_err() {
                    return;
                }
                in_flight.push_back(batch);
            }
            () = desk.has_waiting(Batch::least(ahead)), if ahead < MAX_IN_FLIGHT => {
                let batch = Batch::gather(hub, desk);
                let was_full = batch.is_full(hub);
                if !desk.has_long_queue() {
                    kept_up_at = Instant::now();
                } else if kept_up_at.elapsed() > BURST_TIME {
                    hub.view.load.note_overload();
                }
                let simulated_work = hub.host.system.charge_checks(batch.len());
                checking.push(checkers.check(hub, batch, &mut verifier));
                if !simulated_work.is_zero() {
                    tokio::time::sleep(simulated_work).await;
                } else if was_full {
                    // Lets the sockets be read and written before the next batch is cut.
                    tokio::task::yield_now().await;
                }
            }
        }
    }
}
