//! The threads on which a command's tasks run.

use std::io;

use meterline_host::{Os, System};
use tokio::runtime::{Builder, Runtime};

/// A loop takes four descriptors. All take at most this share of the limit, and half of those that a
/// server keeps in reserve.
const DESCRIPTORS_PER_LOOP: usize = 64;
const MAX_LOOPS: usize = 64;

pub struct Runtimes {
    /// They end first, since their tasks wait for those of `main`.
    _loops: Vec<Runtime>,
    pub main: Runtime,
}

impl Runtimes {
    pub fn single() -> io::Result<Self> {
        Ok(Self { _loops: Vec::new(), main: Builder::new_current_thread().enable_all().build()? })
    }

    /// A thread for each core, any of which may run any task.
    pub fn shared() -> io::Result<Self> {
        Self::of_server(&mut Builder::new_multi_thread(), 0)
    }

    /// A loop for each core, which serves connections, and a few threads for all else.
    pub fn with_loops() -> io::Result<Self> {
        let cores = std::thread::available_parallelism().map_or(1, Into::into);
        match cores.min(Os.descriptors() / DESCRIPTORS_PER_LOOP).min(MAX_LOOPS) {
            ..=1 => Self::shared(),
            loops => {
                Self::of_server(Builder::new_multi_thread().worker_threads(1 + loops / 4), loops)
            }
        }
    }

    fn of_server(main: &mut Builder, loops: usize) -> io::Result<Self> {
        let (main, loops) = (main.enable_all().build()?, meterline_http::start_loops(loops)?);
        loops.iter().chain([&main]).for_each(|it| drop(it.spawn(keep_a_blocking_thread())));
        Ok(Self { _loops: loops, main })
    }
}

/// If the system refuses a thread, `spawn_blocking` waits for one that it has, and panics if it has
/// none. It ends those that are idle for 10 s.
async fn keep_a_blocking_thread() {
    while tokio::task::spawn_blocking(|| ()).await.is_ok() {
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    }
}
