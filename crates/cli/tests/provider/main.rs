//! A provider's keeper and watcher, against real processes.

mod cap;
mod shop;
mod watcher;
