//! Decides whose connections are safe when the gateway has as many as it may.
//!
//! A connection is protected from eviction while it carries paid work. But a payer can hold work open
//! cheaply, for example by stalling its uploads. So half of the places are kept for each signer's first
//! few connections, and a signer's further ones get protection only while that half is free.

use std::{collections::HashMap, sync::Arc};

use meterline_protocol::PublicKey;
use parking_lot::Mutex;

use crate::http::{Connection, Protection};

/// How many of a signer's connections are always protected.
const RESERVED_PER_SIGNER: usize = 8;

pub struct Fairness {
    max_connections: usize,
    counts: Arc<Mutex<Counts>>,
}

#[derive(Default)]
struct Counts {
    total: usize,
    by_signer: HashMap<PublicKey, usize>,
}

/// A protected connection, which counts against its signer until this is dropped.
pub struct PaidConnection {
    _protection: Protection,
    signer: PublicKey,
    counts: Arc<Mutex<Counts>>,
}

impl Fairness {
    pub fn new(max_connections: usize) -> Self {
        Self { max_connections, counts: Arc::default() }
    }

    /// Notes a payment on a connection. Even one that stays unprotected is evicted after all that
    /// have never paid.
    pub fn protect(&self, connection: &Connection, signer: PublicKey) -> Option<PaidConnection> {
        let protection = connection.protect();
        let mut counts = self.counts.lock();
        let held = counts.by_signer.get(&signer).copied().unwrap_or(0);
        if held >= RESERVED_PER_SIGNER && counts.total >= self.max_connections / 2 {
            return None;
        }
        counts.total += 1;
        counts.by_signer.insert(signer, held + 1);
        Some(PaidConnection { _protection: protection, signer, counts: self.counts.clone() })
    }
}

impl Drop for PaidConnection {
    fn drop(&mut self) {
        let mut counts = self.counts.lock();
        counts.total -= 1;
        let held = counts.by_signer.get_mut(&self.signer).expect("this connection was counted");
        *held -= 1;
        if *held == 0 {
            counts.by_signer.remove(&self.signer);
        }
    }
}
