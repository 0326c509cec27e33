//! A local proxy that pays for any HTTP client's calls, as `docs/proxy.md` describes.
//!
//! ```text
//! client --API key--> Proxy --voucher and order--> providers' gateways
//!                       '--> the state folder: each call's limit and voucher, synced first
//! ```
//!
//! `meterline_wallet` decides what is paid. This crate is its I/O: who may call, the connections to
//! the providers, and the log that makes the budgets outlast the process.

mod access;
mod api_keys;
mod bodies;
mod cookies;
pub mod input;
mod lengths;
mod metrics;
mod providers;
mod redirects;
mod refund;
mod reread;
mod retries;
mod rpc_streams;
mod server;
mod silence;
mod state;
mod tool_calls;
mod upstream;

pub use api_keys::ApiKeys;
pub use metrics::ProxyVitals;
pub use providers::Providers;
pub use refund::RefundRoute;
pub use server::{Proxy, Settings};
pub use state::{CallRecord, History, adopt};
