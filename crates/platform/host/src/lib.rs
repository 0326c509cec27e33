//! The edge of a node: everything that is not deterministic.
//!
//! Nodes and clients reach the network, the disk, other threads, the date and randomness only
//! through a [`Host`], and measure time only with `tokio::time`. So the same code runs on a real
//! machine, under injected faults, and in a seeded simulation.

pub mod address;
pub mod cores;
mod count;
pub mod datagram;
pub mod deadlines;
mod disk;
pub mod frame;
mod intercept;
pub mod keyfile;
pub mod memory;
mod net;
pub mod patience;
mod prefetch;
mod probe;
pub mod ready;
pub mod secrets;
pub mod settings;
mod system;
pub mod text;
pub mod thread;
mod tls;
pub mod turn;

use std::{io, path::Path, sync::Arc};

pub use count::count_sent;
pub use disk::{Disk, File, Folder};
pub use intercept::{Interceptor, intercept};
pub use net::{Incoming, Listener, Net, Socket, Stream};
pub use prefetch::{prefetch, prefetch_back};
pub use probe::Probe;
pub use system::{Job, Os, Priority, RARE_TARGET, System, note_rare};
pub use tls::{Tls, connect, keep_alive, look_up, reserve};

/// What a node runs on.
#[derive(Clone)]
pub struct Host {
    pub net: Arc<dyn Net>,
    /// The node's own folder.
    pub disk: Arc<dyn Disk>,
    pub system: Arc<dyn System>,
}

impl Host {
    /// This machine, with `folder` as the disk. Fails if another process holds that folder.
    pub fn os(folder: &Path) -> io::Result<Self> {
        let disk = Arc::new(Folder::open(folder)?);
        Ok(Self { net: Arc::new(Tls::default()), disk, system: Arc::new(Os) })
    }

    /// Runs `job` on a thread of its own, where it may compute at length and use the disk.
    /// It may start tasks there with `tokio::spawn`; they must end when it does.
    pub fn spawn(
        &self,
        name: &str,
        priority: Priority,
        job: impl Future<Output = ()> + Send + 'static,
    ) {
        self.system.spawn(name, priority, Box::pin(job));
    }
}

/// Makes a broken invariant on any thread stop the process, however it was built. Call it first.
pub fn abort_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort()
    }));
}
