//! From a description of a fleet to running processes.
//!
//! A [`Plan`] says what there is to be. Writing it gives a [`Layout`]: a folder for each node,
//! complete enough to be copied to its machine. A [`Fleet`] runs a layout on this machine, each
//! node as a process of its own, and leaves none behind.
//!
//! ```text
//! network.toml                 all that a client needs
//! cold-keys/                   the admin's and the hubs' owners' keys, which go on no node
//! ledger-0/  hub0-0/  ...      node.toml, its keys, and once it runs, log
//!     data/                    the node's disk, and nothing else
//! ```

mod drawing;
mod fleet;
mod fleet_file;
mod founding;
mod layout;
mod node;
mod plan;
mod solana;
mod unfinished;

pub use drawing::Written;
pub use fleet::Fleet;
pub use fleet_file::FleetFile;
pub use founding::{Founding, found};
pub use layout::{Group, Layout, NodeId};
pub use node::{Launch, Node};
pub use plan::{
    HubPlan, LEDGER_REPLICAS, LedgerSite, Plan, RelaySite, Site, VALIDATORS, ValidatorSite,
    free_addresses,
};
pub use solana::Solana;
