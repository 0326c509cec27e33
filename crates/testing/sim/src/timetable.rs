//! The faults of a set of like nodes, each of which begins and ends at a fixed time.

use std::{collections::BTreeMap, fmt::Debug};

use crate::world::Millis;

#[derive(Clone, Copy, Debug)]
pub struct Fault<H> {
    pub from: Millis,
    pub until: Millis,
    /// The victim's index in its set.
    pub node: usize,
    pub harm: H,
}

pub struct Timetable<H> {
    /// The kind of node. The report counts each harm under this prefix.
    kind: &'static str,
    coming: Vec<Fault<H>>,
    active: Vec<Fault<H>>,
    pub dealt: BTreeMap<String, u64>,
}

impl<H: Copy + Debug + PartialEq> Timetable<H> {
    pub fn new(kind: &'static str, faults: &[Fault<H>]) -> Self {
        Self { kind, coming: faults.to_vec(), active: Vec::new(), dealt: BTreeMap::new() }
    }

    /// Makes one fault that is due active, and returns it.
    pub fn begin_next(&mut self, now: Millis) -> Option<Fault<H>> {
        let due = self.coming.iter().position(|fault| fault.from <= now)?;
        let fault = self.coming.remove(due);
        tracing::info!(now, "{} {fault:?}", self.kind);
        *self.dealt.entry(format!("{}{:?}", self.kind, fault.harm)).or_default() += 1;
        self.active.push(fault);
        Some(fault)
    }

    /// Removes and returns the active faults whose time is up.
    pub fn end_due(&mut self, now: Millis) -> Vec<Fault<H>> {
        self.active.extract_if(.., |fault| fault.until <= now).collect()
    }

    /// When this harm to this node began, if it is active. That time is as good as a random draw.
    pub fn began(&self, node: usize, harm: H) -> Option<Millis> {
        let fault = self.active.iter().find(|fault| fault.node == node && fault.harm == harm)?;
        Some(fault.from)
    }

    /// Whether any of these harms is active on this node.
    pub fn suffers(&self, node: usize, harms: &[H]) -> bool {
        harms.iter().any(|&harm| self.began(node, harm).is_some())
    }
}
