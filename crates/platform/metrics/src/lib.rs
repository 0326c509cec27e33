//! Serves a process's `/metrics`, `/healthz`, `/readyz` and `/throttled`.
//! `docs/monitoring.md` says how to use them.

mod listener;
mod metrics;
mod node;
mod process;

pub use listener::{Throttled, measure as measure_listeners};
pub use metrics::{Replica, Sheet, Vitals};
pub use node::expose;
pub use process::Process;
