//! A provider's keeper and watcher, against real processes.

mod cap;
mod commands;
mod outages;
mod shop;
mod watcher;
