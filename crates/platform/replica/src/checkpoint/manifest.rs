//! What a checkpoint consists of, and which of its layers a replica that is behind needs.

use std::{collections::BTreeMap, io};

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_host::Disk;

use super::{FIRST_ON_DEMAND_LABEL, NAME};
use crate::{
    error::invalid,
    fork::lineage::Lineage,
    format,
    lanes::Sessions,
    membership::Membership,
    raft::{self, Position},
    record,
};

/// Each layout of the manifest has its own, so that none can be taken for another.
const SALT: u64 = 14;
/// A machine holds the on-demand layers of a delta in memory until it has saved them itself.
const MOST_ON_DEMAND_IN_DELTAS: u64 = 1 << 30;

/// All replicated state other than the machine's.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Header {
    pub last: Option<Position>,
    pub members: Membership,
    pub members_since: Option<Position>,
    pub sessions: Sessions,
    /// The machine's. It is unknown only in a checkpoint of an older format.
    pub digest: Option<u64>,
    /// A [`Manifest`] stores it.
    #[borsh(skip)]
    pub lineage: Lineage,
}

impl Header {
    /// The index of the last entry.
    pub fn index(&self) -> u64 {
        self.last.map_or(0, |last| last.index)
    }
}

/// On disk, this is one checksummed record.
///
/// The lineage comes last, and only if there is one, since earlier releases wrote none. So nothing
/// may follow a manifest.
#[derive(Clone, Debug)]
pub struct Manifest {
    pub header: Header,
    pub layers: Stack<Listed>,
}

impl BorshSerialize for Manifest {
    fn serialize<W: io::Write>(&self, out: &mut W) -> io::Result<()> {
        (&self.header, &self.layers).serialize(out)?;
        if self.header.lineage.is_empty() { Ok(()) } else { self.header.lineage.serialize(out) }
    }
}

impl BorshDeserialize for Manifest {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (mut header, layers) = <(Header, _)>::deserialize_reader(reader)?;
        let mut rest = Vec::new();
        if reader.read_to_end(&mut rest)? > 0 {
            header.lineage = borsh::from_slice(&rest)?;
        }
        Ok(Self { header, layers })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Listed {
    pub id: u64,
    pub bytes: u64,
    /// The index of the checkpoint that wrote it. It holds no later change.
    pub written_at: u64,
}

impl Manifest {
    pub fn read(disk: &dyn Disk) -> io::Result<Self> {
        let file = disk.open(NAME)?;
        let length = record::length_at(&*file, NAME, 0, file.size()?)?;
        let body = |salt| record::read_at(&*file, NAME, 0, length, salt);
        let decoded = match body(SALT) {
            Ok(mut body) => raft::take(&mut body),
            Err(_) => format::v13::manifest(body(format::v13::MANIFEST_SALT)?),
        };
        decoded.map_err(|error| invalid(format!("{NAME} cannot be decoded: {error}")))
    }

    /// The file that holds a manifest with this encoding.
    pub fn file(encoded: &[u8]) -> Vec<u8> {
        let mut bytes = Vec::new();
        record::put(&mut bytes, SALT, &(), encoded);
        bytes
    }
}

/// A checkpoint's layers, by the machine's labels.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Stack<L> {
    /// A whole state.
    pub base: BTreeMap<u64, L>,
    /// Each is the newest layers of a peer's checkpoint: at least those written after the state
    /// below it. This replica's next checkpoint has none.
    pub deltas: Vec<BTreeMap<u64, L>>,
}

pub trait Written: Clone {
    fn written_at(&self) -> u64;
    fn written_bytes(&self) -> u64;
}

impl Written for Listed {
    fn written_at(&self) -> u64 {
        self.written_at
    }

    fn written_bytes(&self) -> u64 {
        self.bytes
    }
}

impl<L: Written> Stack<L> {
    pub fn whole(base: BTreeMap<u64, L>) -> Self {
        Self { base, deltas: Vec::new() }
    }

    fn parts(&self) -> impl Iterator<Item = &BTreeMap<u64, L>> {
        [&self.base].into_iter().chain(&self.deltas)
    }

    pub fn values(&self) -> impl Iterator<Item = &L> {
        self.parts().flat_map(BTreeMap::values)
    }

    /// Whether the deltas from the state at `index` might not fit in memory.
    pub fn is_too_far_from(&self, index: u64) -> bool {
        let on_demand = self.parts().flat_map(|part| part.range(FIRST_ON_DEMAND_LABEL..));
        let newer = on_demand.filter(|(_, layer)| layer.written_at() > index);
        let bytes = newer.map(|(_, layer)| layer.written_bytes()).fold(0, u64::saturating_add);
        bytes > MOST_ON_DEMAND_IN_DELTAS
    }

    /// The deltas that lead here from the state at `index`. `None` if that would take every layer,
    /// or too much memory.
    pub fn after(&self, index: u64) -> Option<Vec<BTreeMap<u64, L>>> {
        let is_newer = |layer: &L| layer.written_at() > index;
        let mut deltas = Vec::from_iter(self.parts().cloned());
        deltas.iter_mut().for_each(|delta| delta.retain(|_, layer| is_newer(layer)));
        deltas.retain(|delta| !delta.is_empty());
        (!self.base.values().all(is_newer) && !self.is_too_far_from(index)).then_some(deltas)
    }

    pub fn try_map<T, E>(&self, mut map: impl FnMut(&L) -> Result<T, E>) -> Result<Stack<T>, E> {
        let mut part = |part: &BTreeMap<u64, L>| -> Result<BTreeMap<u64, T>, E> {
            part.iter().map(|(label, layer)| Ok((*label, map(layer)?))).collect()
        };
        Ok(Stack {
            base: part(&self.base)?,
            deltas: self.deltas.iter().map(part).collect::<Result<_, E>>()?,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replica_needs_the_layers_that_were_written_after_its_state() {
        let part = |indexes: &[u64]| {
            let layer = |&at: &u64| (at, Listed { id: at, bytes: 1, written_at: at });
            BTreeMap::from_iter(indexes.iter().map(layer))
        };
        let stack = Stack { base: part(&[10, 20, 30]), deltas: vec![part(&[35, 45])] };
        assert_eq!(stack.after(9), None);
        assert_eq!(stack.after(10), Some(vec![part(&[20, 30]), part(&[35, 45])]));
        assert_eq!(stack.after(29), Some(vec![part(&[30]), part(&[35, 45])]));
        assert_eq!(stack.after(40), Some(vec![part(&[45])]));
        assert_eq!(stack.after(45), Some(vec![]));
    }

    #[test]
    fn no_delta_has_more_of_on_demand_layers_than_fits_in_memory() {
        let layer = |at| Listed { id: at, bytes: MOST_ON_DEMAND_IN_DELTAS, written_at: at };
        let stack =
            Stack::whole([1, 2, 3].map(|at| (FIRST_ON_DEMAND_LABEL + at, layer(at))).into());
        assert_eq!([1, 2].map(|index| stack.after(index).is_some()), [false, true]);
    }
}
