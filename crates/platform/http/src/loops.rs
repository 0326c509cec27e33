//! One loop for each core. A connection stays on one, with all the tasks that it starts.
//!
//! Threads that share a runtime also share its sockets' events, its timers and its queue, and pass
//! each call's memory from core to core. A process that starts no loops serves on its own runtime.

use std::{
    cell::Cell,
    io,
    sync::{Arc, OnceLock},
};

use tokio::runtime::{Builder, Handle, Runtime};

static LOOPS: OnceLock<Vec<Loop>> = OnceLock::new();

thread_local! {
    /// From 1, or 0 on a thread that is no loop's.
    static NUMBER: Cell<usize> = const { Cell::new(0) };
}

struct Loop {
    runtime: Handle,
    /// Each of its connections holds a clone.
    seats: Arc<()>,
}

/// Starts them, once in a process. They run until their runtimes are dropped.
pub fn start_loops(count: usize) -> io::Result<Vec<Runtime>> {
    let start = |number| {
        // A runtime without workers makes a system call for each task that another thread wakes.
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(1).thread_name("loop").on_thread_start(move || NUMBER.set(number));
        builder.enable_all().build()
    };
    let runtimes: Vec<_> = (1..=count).map(start).collect::<io::Result<_>>()?;
    let new = |it: &Runtime| Loop { runtime: it.handle().clone(), seats: Arc::default() };
    assert!(LOOPS.set(runtimes.iter().map(new).collect()).is_ok(), "loops are started once");
    Ok(runtimes)
}

fn loops() -> &'static [Loop] {
    LOOPS.get().map_or(&[], Vec::as_slice)
}

/// The runtime with the fewest connections, and what a new one must hold.
pub(crate) fn take_seat() -> (Handle, Option<Arc<()>>) {
    match loops().iter().min_by_key(|it| Arc::strong_count(&it.seats)) {
        Some(it) => (it.runtime.clone(), Some(it.seats.clone())),
        None => (Handle::current(), None),
    }
}

/// One value for each loop, and one for all other threads. Make it after the loops have started.
pub struct PerLoop<T>(Vec<Apart<T>>);

/// No two share a line of the cache.
#[repr(align(128))]
struct Apart<T>(T);

impl<T> PerLoop<T> {
    /// What `make` spawns runs on the value's own loop.
    pub fn new(make: impl Fn() -> T) -> Self {
        let on_loop = |it: &Loop| {
            let _entered = it.runtime.enter();
            make()
        };
        Self([make()].into_iter().chain(loops().iter().map(on_loop)).map(Apart).collect())
    }

    pub fn own(&self) -> &T {
        &self.0[NUMBER.get()].0
    }

    pub fn all(&self) -> impl Iterator<Item = &T> {
        self.0.iter().map(|it| &it.0)
    }
}
