//! Charging over HTTP, as `docs/x402.md` specifies.
//!
//! ```text
//! agent --> Gate -------------> the provider's API, unchanged
//!             '---.
//!                 +--> instance --> the payer's hub
//!             .---'          '--> the store: balances, calls, answers, receipts
//!         Facilitator <-- x402 middleware in the provider's API <-- agent
//! ```
//!
//! Each request carries a signed order, which `meterline_payments` takes through the store and the
//! hub. The [`Gate`] does the work that an order has funded, and charges for what it releases. The
//! `meterline_billing` crate works out what a call to a model costs.

mod descriptors;
mod facilitator;
mod failure;
mod gate;
mod http;
mod instance;
mod metrics;
mod settlement;
mod signatures;
mod verifier;
mod vitals;

pub use facilitator::Facilitator;
pub use gate::{Config, Gate};
pub use instance::{
    REFUND_KEY_UPGRADE, SHARED_COUNT_UPGRADE, SLOW_PAYMENT_MS, Settings, has_unsent_answers,
};
use meterline_billing as billing;
pub use meterline_billing::{Basis, Origin, Outcome, Quote, Usage, x402};
pub use vitals::Vitals;

/// What the payer's side, a wallet or a paying proxy, does exactly as the gateway does.
pub mod shared {
    pub use crate::{
        billing::{Money, PriceTable, Priced, RpcError, RpcRequest, Splitter, dollars, event_data},
        descriptors::fit_connections,
        gate::{Answer, KEY_HEADERS, Lines, Reuse, connector, key_lines, remove_if, strip_hop},
        http::{error, json},
    };
}
