//! What a proxy has paid. It takes no lock, so the proxy may be running.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use meterline_protocol::{Amount, ProviderId};
use meterline_wallet::{Books, Entry};

use super::files::{Segment, segment_numbers, segment_path};

/// This bounds the memory for calls that have cost nothing.
const MAX_FREE: usize = 1 << 20;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CallRecord {
    pub unix_ms: u64,
    /// The name of its API key.
    pub spender: String,
    pub provider: ProviderId,
    pub request: String,
    /// Unless it `is_known`, this is the most that the call can have been charged.
    pub charged: Amount,
    pub is_known: bool,
    /// How far it raised the total that is signed for its provider.
    pub signed: Amount,
}

pub struct History {
    pub books: Books,
    /// The newest calls that have cost anything, oldest first.
    pub calls: Vec<CallRecord>,
    /// Older files whose calls are missing from that, in part or in all. The books do not need them.
    pub damaged: Vec<PathBuf>,
}

impl History {
    pub fn read(folder: &Path, most_calls: usize) -> Result<Self> {
        let read = || {
            let newest = Segment::newest(folder)?.context("no proxy has used it")?;
            let (mut calls, mut damaged) =
                (Calls { most: most_calls, ..Calls::default() }, Vec::new());
            for number in segment_numbers(folder)?.into_iter().filter(|it| *it < newest.number) {
                let (segment, path) =
                    (Segment::read(folder, number)?, segment_path(folder, number));
                if !segment.as_ref().is_some_and(|it| it.is_whole) && path.exists() {
                    damaged.push(path);
                }
                segment.into_iter().flat_map(|it| it.entries).for_each(|it| _ = calls.add(it));
            }
            newest.entries.into_iter().for_each(|it| _ = calls.add(it));
            anyhow::Ok(Self { books: newest.books, calls: calls.finish(), damaged })
        };
        read().with_context(|| format!("cannot read the state folder {}", folder.display()))
    }
}

/// The maps are by a call's number.
#[derive(Default)]
struct Calls {
    open: BTreeMap<u64, CallRecord>,
    kept: BTreeMap<u64, CallRecord>,
    /// These are not listed, but a retry may still make one cost something.
    free: BTreeMap<u64, CallRecord>,
    /// The charges of those that a retry has opened again.
    known: BTreeMap<u64, Amount>,
    most: usize,
}

impl Calls {
    /// It is `None` if the entry's call began in a segment that is gone.
    fn add(&mut self, entry: Entry) -> Option<()> {
        match entry {
            Entry::Opened { call, unix_ms, spender, provider, request } => {
                let (charged, signed, is_known) = Default::default();
                let record =
                    CallRecord { unix_ms, spender, provider, request, charged, is_known, signed };
                self.open.insert(call, record);
            }
            Entry::Held { call, amount, .. } => self.open.get_mut(&call)?.charged += amount,
            Entry::Signed { call, amount, .. } => self.open.get_mut(&call)?.signed += amount,
            Entry::Ended { call, released, is_known, .. } => {
                let record = self.open.remove(&call)?;
                let charged = record.charged.saturating_sub(released);
                let is_known = self.known.remove(&call) == Some(charged) || is_known;
                self.keep(call, CallRecord { charged, is_known, ..record });
            }
            // A retry may be taking it over.
            Entry::Sent { call, .. } => {
                let record = self.kept.remove(&call).or_else(|| self.free.remove(&call))?;
                self.known.extend(record.is_known.then_some((call, record.charged)));
                self.open.insert(call, CallRecord { is_known: false, ..record });
            }
            Entry::Gone { .. }
            | Entry::FalseBill { .. }
            | Entry::Forgiven { .. }
            | Entry::PaidOn { .. }
            | Entry::Outdated => {}
        }
        Some(())
    }

    fn keep(&mut self, call: u64, record: CallRecord) {
        if record.charged.max(record.signed) > Amount::ZERO {
            self.kept.insert(call, record);
        } else {
            self.free.insert(call, record);
        }
        if self.free.len() > MAX_FREE {
            self.free.pop_first();
        }
        if self.kept.len() > self.most {
            self.kept.pop_first();
        }
    }

    fn finish(mut self) -> Vec<CallRecord> {
        for (call, record) in std::mem::take(&mut self.open) {
            self.keep(call, record);
        }
        self.kept.into_values().collect()
    }
}
