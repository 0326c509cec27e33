//! Bounds the descriptors that a process spends on handshakes, beyond one socket for each link.
//!
//! While a hub is silent, each link would try all of its endpoints at once. The limit on descriptors
//! belongs to the process, so these counts do too, however many clients it has.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use meterline_host::System;

/// Overdue handshakes of links that have no connection.
pub static OVERDUE: Budget = Budget::one_in(4);
/// Handshakes of links that have one. They have their own budget, since a dead hub's links can use
/// up the other for as long as it is dead.
pub static VISITS: Budget = Budget::one_in(8);

pub struct Budget {
    parts: usize,
    used: AtomicUsize,
}

/// One descriptor of a budget, until it is dropped.
pub struct Permit(&'static Budget);

impl Budget {
    const fn one_in(parts: usize) -> Self {
        Self { parts, used: AtomicUsize::new(0) }
    }

    pub fn try_acquire(&'static self, system: &dyn System) -> Option<Permit> {
        let most = system.descriptors() / self.parts;
        self.used.try_update(Relaxed, Relaxed, |used| (used < most).then_some(used + 1)).ok()?;
        Some(Permit(self))
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.0.used.fetch_sub(1, Relaxed);
    }
}
