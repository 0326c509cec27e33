//! Pay through Meterline's hubs, and get paid.

mod inquirer;
pub mod ledger;
pub mod link;
mod route;
mod trouble;

pub use inquirer::Inquirer;
pub use ledger::{Ledger, Network};
pub use route::{Identity, Route};
pub use trouble::Trouble;
