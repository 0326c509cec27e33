//! The state folder: a log of the wallet's entries, from which come the budgets and the list of calls.

mod copies;
mod files;
mod history;
mod log;
#[cfg(test)]
mod tests;

pub use files::adopt;
pub use history::{CallRecord, History};
pub use log::{Log, Writer};
