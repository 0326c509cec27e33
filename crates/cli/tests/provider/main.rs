//! A provider's keeper and watcher, against real processes.

mod bare;
mod cap;
mod commands;
mod copies;
mod earlier_release;
mod faulty;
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
mod split_claim;
mod watcher;
