//! A fleet's status page. `docs/monitoring.md` says how to use it.
//!
//! ```text
//! fleet <--public queries-- survey --> picture --> page   anywhere; it holds no key
//! ```

mod leaf;
mod page;
mod pulse;
mod survey;

pub use page::serve_page;
