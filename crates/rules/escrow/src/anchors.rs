//! The [anchors](meterline_protocol::anchor) of providers' stores, which are kept in their rows.

use std::io;

use borsh::BorshDeserialize;
use meterline_protocol::{
    ProviderId,
    anchor::{Anchor, Keep, MAX_STORES, Part},
};

use crate::{
    Escrow, Guarded, Provider,
    checkpoint::row::{Row, put_borsh},
};

/// In a saved row, this bit of the floor says that anchors follow. No count of voids reaches it.
const HAS_ANCHORS: u64 = 1 << 63;

/// What became of a [`Keep`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kept {
    Yes,
    Instead(Anchor),
    UnknownProvider,
    /// Nobody waits for a hub that has ended, so an anchor there would stop no copy.
    HubEnded,
}

impl Escrow {
    /// The one that was kept last comes last.
    pub fn anchors(&self, provider: ProviderId, part: Part) -> impl Iterator<Item = Anchor> {
        let all = self.providers.get(provider.0).into_iter().flat_map(|it| it.anchors.get());
        all.filter(move |it| it.0 == part).map(|it| it.1)
    }

    pub(crate) fn keep_anchor(&mut self, keep: &Keep) -> Kept {
        let &Keep { provider, part, anchor, .. } = keep;
        if self.head.has_ended() {
            return Kept::HubEnded;
        }
        if provider.0 >= self.providers.len() {
            return Kept::UnknownProvider;
        }
        let held = self.anchors(provider, part).find(|it| it.token == anchor.token);
        let other = held.filter(|it| *it != anchor && !keep.displaces(it));
        self.head.record([provider.0.into(), other.unwrap_or(anchor).tag]);
        if let Some(held) = other {
            return Kept::Instead(held);
        }
        self.providers.change(provider.0).anchors.change(|anchors| {
            anchors.retain(|it| (it.0, it.1.token) != (part, anchor.token));
            let mut others = (0..anchors.len()).rev().filter(|it| anchors[*it].0 == part);
            if let Some(oldest) = others.nth(MAX_STORES - 1) {
                anchors.remove(oldest);
            }
            anchors.reserve_exact(1);
            anchors.push((part, anchor));
        });
        Kept::Yes
    }
}

impl Row for Provider {
    fn put(&self, out: &mut Vec<u8>) {
        let (key, floor, anchors) = (self.key.get(), *self.floor.get(), self.anchors.get());
        match anchors.is_empty() {
            true => put_borsh(out, &(key, floor)),
            false => put_borsh(out, &(key, floor | HAS_ANCHORS, anchors)),
        }
    }

    fn take(bytes: &mut &[u8]) -> io::Result<Self> {
        let (key, floor) = <(_, u64)>::deserialize(bytes)?;
        let anchors = if floor & HAS_ANCHORS == 0 { Vec::new() } else { Vec::deserialize(bytes)? };
        Ok(Self { key, floor: Guarded::new(floor & !HAS_ANCHORS), anchors: Guarded::new(anchors) })
    }
}
