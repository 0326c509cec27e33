//! A local proxy that pays for any HTTP client's calls, as `docs/proxy.md` describes.
//!
//! ```text
//! client --API key--> Proxy --voucher and order--> a provider's gateway
//!                       '--> the state folder: each call's limit and voucher, synced first
//! ```
//!
//! `meterline_wallet` decides what is paid. This crate is its I/O: who may call, the connections to
//! the provider, and the log that makes the budgets outlast the process.

mod access;
mod api_keys;
mod bodies;
pub mod input;
mod lengths;
mod redirects;
mod refund;
mod retries;
mod rpc_streams;
mod server;
mod silence;
mod state;
mod tool_calls;
mod upstream;

pub use api_keys::ApiKeys;
pub use refund::RefundRoute;
pub use server::{Proxy, Settings};
pub use state::{CallRecord, History, adopt};
