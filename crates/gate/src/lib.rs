//! Charging over HTTP, as `docs/x402.md` specifies.
//!
//! ```text
//! agent --> Gate ---------> the provider's API, unchanged
//!             '---.
//!                 +--> till --> the payer's hub
//!             .---'      '--> a folder: credit, open attempts, receipts
//!         Facilitator <-- x402 middleware in the provider's API <-- agent
//! ```
//!
//! The till turns a payment into funds, exactly once. The [`Gate`] spends them as it releases
//! work, and whatever it does not spend is the payer's credit. The `billing` module works out what
//! a call to a model costs.

mod billing;
mod binding;
mod descriptors;
mod facilitator;
mod failure;
mod gate;
mod http;
mod origin;
mod till;
mod vitals;
pub mod x402;

pub use billing::{Basis, Outcome, Quote, Usage};
pub use binding::Binding;
pub use facilitator::Facilitator;
pub use gate::{Config, Gate};
pub use origin::Origin;
pub use till::Till;
pub use vitals::Vitals;
