//! Runs connections on one thread, each in the turns that the [`Schedule`] gives it.
//!
//! Only input must wait for a turn. If replies did too, a busy thread would go on taking in work whose
//! results nobody hears of. Callers would time out and send it again, which makes the thread busier.
//! So a connection that waits long gets **output turns** meanwhile (see [`Place::only_in_turns`]).

use std::{
    future::poll_fn,
    pin::Pin,
    sync::{Arc, atomic::Ordering::Relaxed},
    task::{Context, Poll, Waker, ready},
    time::Duration,
};

use meterline_host::{prefetch, turn::with_read_limit};
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    task::JoinSet,
    time::{Instant, Sleep, sleep},
};

use crate::{
    Caller, Class, Place, Reason,
    place::Signals,
    schedule::{Schedule, Usage},
};

/// How many bytes one turn may read from the socket. The most expensive bytes that we know of are
/// TLS key updates, which take about 80 ns each.
const fn turn_bytes(class: Class) -> usize {
    match class {
        Class::Operator => 256 << 10,
        Class::Established => 16 << 10,
        Class::Registered | Class::Anonymous => 4 << 10,
    }
}

/// A connection adds its time to the listener's totals once it has gathered this much.
const REPORTED_TIME: Duration = Duration::from_millis(1);
/// Each wait of this long, in one turn or in several, counts once as being throttled.
const THROTTLED_WAIT: Duration = Duration::from_millis(100);
/// A connection gets an output turn once it has waited this long since it last wrote, and then at
/// intervals. Our client leaves 600 ms after a ping that has no answer.
const FIRST_OUTPUT_TURN: Duration = Duration::from_millis(200);
/// This is multiplied by the number of the caller's connections, so opening more of them costs us no more.
const OUTPUT_TURN_INTERVAL: Duration = Duration::from_millis(500);

/// The connections of one thread, from any number of listeners. They end when it is dropped.
pub struct Runner {
    shared: Arc<Shared>,
    tasks: JoinSet<()>,
}

#[derive(Default)]
struct Shared {
    /// Only this thread takes the lock. It is there because a host may only be given `Send` jobs.
    schedule: Mutex<Schedule<Waker>>,
    round_is_due: Notify,
    /// What each turn costs in a simulation, and the sum of that which the next round must wait for.
    simulated_turn: Duration,
    simulated_debt: Mutex<Duration>,
}

impl Runner {
    /// Call this on the thread that is to run the connections.
    pub fn start() -> Self {
        Self::start_charging(Duration::ZERO)
    }

    /// As [`Self::start`], with a [simulated](meterline_host::System::simulated_turn) cost of each turn.
    pub fn start_charging(simulated_turn: Duration) -> Self {
        let shared = Arc::new(Shared { simulated_turn, ..Shared::default() });
        let mut tasks = JoinSet::new();
        tasks.spawn(start_rounds(shared.clone()));
        Self { shared, tasks }
    }

    /// Runs `connection` until it ends or is evicted, and charges its time to `place`.
    pub fn spawn<T>(&mut self, place: Place, connection: impl Future<Output = T> + Send + 'static) {
        while self.tasks.try_join_next().is_some() {}
        let mut meter = self.meter(place);
        let mut connection = Box::pin(connection);
        self.tasks.spawn(poll_fn(move |context| {
            meter.poll(|context| connection.as_mut().poll(context).map(drop), context)
        }));
    }

    /// For a connection that has no task, since one loop runs many.
    pub fn meter(&self, place: Place) -> Meter {
        let (class, caller, weight) = place.time_share();
        let weight = place.part_of(weight);
        Meter {
            shared: self.shared.clone(),
            signals: place.signals().clone(),
            place,
            class,
            caller,
            usage: self.shared.schedule.lock().join(class, caller, weight),
            has_read: false,
            waiting_since: None,
            output_turn: None,
            waited_since_write: Duration::ZERO,
            ran: Duration::ZERO,
            waited: Duration::ZERO,
            waited_since_throttled: Duration::ZERO,
            unpaid: Duration::ZERO,
        }
    }
}

async fn start_rounds(shared: Arc<Shared>) {
    loop {
        if !shared.schedule.lock().has_waiting() {
            shared.round_is_due.notified().await;
        }
        // This resumes after the thread's other tasks have run and its sockets have been polled.
        let began = Instant::now();
        tokio::task::yield_now().await;
        let debt = std::mem::take(&mut *shared.simulated_debt.lock());
        if !debt.is_zero() {
            sleep(debt).await;
        }
        let woken = shared.schedule.lock().next_round(began.elapsed().as_nanos() as u64);
        woken.into_iter().for_each(Waker::wake);
    }
}

/// Times one connection's turns.
pub struct Meter {
    shared: Arc<Shared>,
    place: Place,
    signals: Arc<Signals>,
    /// Who pays for its time.
    class: Class,
    caller: Caller,
    usage: Usage,
    has_read: bool,
    waiting_since: Option<Instant>,
    /// Runs while it waits for a turn.
    output_turn: Option<Pin<Box<Sleep>>>,
    waited_since_write: Duration,
    /// These two have not been reported to the listener yet.
    ran: Duration,
    waited: Duration,
    waited_since_throttled: Duration,
    /// What its writes have taken since its last turn.
    unpaid: Duration,
}

impl Meter {
    /// Asks for the memory that a turn needs, beside the meter's own.
    pub fn prefetch(&self) {
        self.place.prefetch();
        prefetch(&*self.signals);
    }

    /// Something was sent to the caller outside a turn. The next turn pays for the time that it `took`.
    pub fn note_write(&mut self, took: Duration) {
        self.unpaid += took;
        self.waited_since_write = Duration::ZERO;
    }

    /// Polls `connection` if it may run now, and otherwise has it woken for its turn. It is ready once
    /// the connection has ended or was evicted.
    pub fn poll(
        &mut self,
        connection: impl FnOnce(&mut Context<'_>) -> Poll<()>,
        context: &mut Context<'_>,
    ) -> Poll<()> {
        let signals = &self.signals;
        signals.task.register(context.waker());
        if signals.is_evicted.load(Relaxed) {
            return Poll::Ready(());
        }
        signals.is_silent.store(false, Relaxed);
        let mut schedule = self.shared.schedule.lock();
        // A weight matters only in a wait. It must be today's, or names could earn a rate one after
        // another, fall silent, and all return with it.
        if !schedule.may_run(&self.usage) {
            self.usage.set_weight(self.place.part_of(self.place.time_share().2));
        }
        let may_run = schedule.request_turn(&mut self.usage, || context.waker().clone());
        drop(schedule);
        if !may_run {
            self.waiting_since.get_or_insert_with(Instant::now);
            self.shared.round_is_due.notify_one();
            return self.poll_output(connection, context);
        }
        self.output_turn = None;

        let began = Instant::now();
        let limit = turn_bytes(self.class);
        let (polled, bytes_read) = with_read_limit(limit, || connection(context));
        let took = began.elapsed() + std::mem::take(&mut self.unpaid) + self.shared.simulated_turn;
        if !self.shared.simulated_turn.is_zero() {
            *self.shared.simulated_debt.lock() += self.shared.simulated_turn;
        }
        if bytes_read > 0 {
            signals.was_used.store(true, Relaxed);
            self.has_read = true;
        }
        signals.is_silent.store(!self.has_read, Relaxed);

        let (class, caller, weight) = self.place.time_share();
        let part = self.waiting_since.map_or(1.0, |_| self.place.part_of(weight));
        if self.shared.schedule.lock().charge(&mut self.usage, took.as_nanos() as u64, part) {
            self.shared.round_is_due.notify_one();
        }
        self.record(began, took);
        if (class, caller) != (self.class, self.caller) {
            self.report();
            let mut schedule = self.shared.schedule.lock();
            schedule.leave(&mut self.usage);
            self.usage = schedule.join(class, caller, self.place.part_of(weight));
            (self.class, self.caller) = (class, caller);
        }
        polled
    }

    /// Gives a connection that must wait for its turn an output turn, if one is due.
    fn poll_output(
        &mut self,
        connection: impl FnOnce(&mut Context<'_>) -> Poll<()>,
        context: &mut Context<'_>,
    ) -> Poll<()> {
        let signals = &self.signals;
        if self.class == Class::Anonymous || !signals.takes_output_turns.load(Relaxed) {
            return Poll::Pending;
        }
        let first = || Box::pin(sleep(FIRST_OUTPUT_TURN.saturating_sub(self.waited_since_write)));
        let timer = self.output_turn.get_or_insert_with(first);
        ready!(timer.as_mut().poll(context));
        timer.set(sleep(OUTPUT_TURN_INTERVAL * self.place.connections() as u32));
        let _ = timer.as_mut().poll(context);

        let began = Instant::now();
        signals.is_output_turn.store(true, Relaxed);
        let polled = connection(context);
        signals.is_output_turn.store(false, Relaxed);
        self.ran += began.elapsed();
        polled
    }

    fn record(&mut self, began: Instant, took: Duration) {
        self.ran += took;
        if let Some(since) = self.waiting_since.take() {
            self.waited += began - since;
            self.waited_since_throttled += began - since;
            self.waited_since_write += began - since;
        }
        if self.signals.has_written.swap(false, Relaxed) {
            self.waited_since_write = Duration::ZERO;
        }
        if self.waited_since_throttled >= THROTTLED_WAIT {
            self.waited_since_throttled = Duration::ZERO;
            self.place.note_throttled(Reason::Time);
        }
        if self.ran + self.waited >= REPORTED_TIME {
            self.report();
        }
    }

    fn report(&mut self) {
        let mut state = self.place.listener().0.state.lock();
        let totals = &mut state.report.classes[self.class as usize];
        totals.ran += std::mem::take(&mut self.ran);
        totals.waited += std::mem::take(&mut self.waited);
    }
}

impl Drop for Meter {
    fn drop(&mut self) {
        self.shared.schedule.lock().leave(&mut self.usage);
        self.report();
    }
}
