//! Pay through Meterline's hubs, and get paid.
//!
//! A [`Payer`] locks a deposit and signs vouchers against it. A [`Provider`] turns each voucher
//! into a receipt before it serves, and claims its earnings whenever it likes. Both find their
//! hubs on the ledger, follow failovers, and believe nothing that they have not verified.
//! Their proofs come from the hub's validators, so they can leave a hub that has died.
//!
//! ```no_run
//! use meterline_client::{Client, Network, Outcome, Payer, Provider, keyfile};
//! use meterline_client::protocol::{Amount, HubId};
//!
//! # async fn example() -> Result<(), Box<dyn std::error::Error>> {
//! let client = Client::connect(&Network::read("network.toml")?);
//! let payee = keyfile::read("payee.key".as_ref())?.public();
//! let key = keyfile::read("provider.key".as_ref())?;
//! let provider = Provider::register(&client, key, payee).await?;
//! let key = keyfile::read("payer.key".as_ref())?;
//! let payer = Payer::open(&client, key, HubId(0), Amount(1_000_000)).await?;
//!
//! let price = Amount(250);
//! let voucher = payer.pay(provider.id(), price).await?;
//! match provider.accept(voucher, Some(price)).await {
//!     Outcome::Paid(receipt) => {
//!         println!("do the work");
//!         client.root_holding(HubId(0), receipt.statement.epoch).await?;
//!         assert_eq!(provider.claim().await?.paid, price);
//!     }
//!     Outcome::Refused(reason) => println!("no work: {reason}"),
//!     Outcome::Unknown { submission, .. } => println!("submit {submission:?} again later"),
//! }
//! # Ok(())
//! # }
//! ```
//!
//! Beneath them are the [`link`] that carries vouchers to one hub, the [`Inquirer`] that asks it
//! questions, and the [`Ledger`] interface.

mod client;
mod courier;
mod error;
mod exit;
mod fixed_stamps;
mod identity;
mod inquirer;
pub mod link;
mod moving;
mod operator;
mod owned;
mod payer;
mod placement;
mod proofs;
mod provider;
mod receipt_key;
mod retire;
mod route;
mod trouble;
mod way;
mod withdrawal;

pub use client::Client;
pub use courier::{Outcome, Reason};
pub use error::Error;
pub use identity::Identity;
pub use inquirer::Inquirer;
pub use ledger::{Ledger, Network};
pub use meterline_host::keyfile;
pub use meterline_ledger_client as ledger;
pub use meterline_protocol as protocol;
pub use moving::Moved;
pub use operator::Operator;
pub use owned::Owned;
pub use payer::{Keys, Payer};
pub use proofs::{Proven, ProvenLeaf, ProvenPair};
pub use protocol::validator::proofs::MAX_KEYS as MAX_PROOFS;
pub use provider::{
    Claim, Earnings, Exit, ExitProof, Inclusion, KEPT_FEES, NO_STORE, PreparedClaim, Provider,
};
pub use retire::WoundUp;
pub use route::Route;
pub use trouble::Trouble;
pub use way::LinkCounts;
pub use withdrawal::Withdrawal;

/// How long a hub is waited for. A failover may take 10 s.
const PATIENCE: std::time::Duration = std::time::Duration::from_secs(15);

/// When one hub comes to owe a provider, how long a claim waits for the others to. Roots that are
/// a block apart would otherwise cost two transactions, and double a flood.
pub const STRAGGLERS: std::time::Duration = std::time::Duration::from_secs(8);
