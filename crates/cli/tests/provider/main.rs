//! A provider's keeper and watcher, against real processes.

mod cap;
mod commands;
mod copies;
mod earlier_release;
mod instances;
mod lost_answers;
mod names;
mod order;
mod outages;
mod refunds;
mod requests;
mod selling;
mod shop;
mod short_roots;
mod watcher;
