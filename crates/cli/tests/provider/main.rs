//! A provider's keeper and watcher, against real processes.

mod cap;
mod commands;
mod copies;
mod instances;
mod lost_answers;
mod order;
mod outages;
mod sharing;
mod shop;
mod short_roots;
mod watcher;
