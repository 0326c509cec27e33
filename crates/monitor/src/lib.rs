//! What an operator sees. `docs/monitoring.md` says how to use it.
//!
//! ```text
//! node <--probe-- expose: /metrics, /healthz, /readyz, /throttled     in each node's own process
//!
//! fleet <--public queries-- survey --> picture --> page   anywhere; it holds no key
//! ```

mod leaf;
mod listener;
mod metrics;
mod node;
mod page;
mod process;
mod pulse;
mod relay;
mod survey;
mod validator;

pub use listener::Throttled;
pub use metrics::{Sheet, Vitals};
pub use node::expose;
pub use page::serve_page;
pub use process::Process;
