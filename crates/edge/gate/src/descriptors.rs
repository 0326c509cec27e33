//! Fits a server to its limit on open files.
//!
//! A server that ran out of descriptors first would never find itself full, and so would close no
//! idle connection. It could not reach a hub again either.

use meterline_host::{Os, System};

/// These are kept for the store, the hubs, the ledger and the port for metrics.
const RESERVED: usize = 512;

/// How many descriptors may go to clients and to the API.
pub fn spare() -> usize {
    let limit = Os.descriptors();
    limit.saturating_sub(RESERVED).max(limit / 4)
}

/// How many of the `wanted` connections the limit allows, if each takes `each` descriptors.
pub fn fit_connections(wanted: usize, each: usize) -> usize {
    let most = (spare() / each).max(1);
    if most < wanted {
        let needed = wanted.saturating_mul(each).saturating_add(RESERVED);
        tracing::warn!(
            most,
            wanted,
            needed,
            "`ulimit -n` is too low, so fewer connections are taken"
        );
    }
    most.min(wanted)
}
