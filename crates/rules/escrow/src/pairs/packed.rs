//! An idle pair's statement in about 20 bytes, which are the same in memory and in a checkpoint.

use std::{io, sync::Arc};

use meterline_protocol::{
    AccountIndex, Amount, AttemptId, Epoch, ProviderId, Signature, hub::Step,
};

use crate::{
    Checksummed, Pair, Tracked,
    checkpoint::row::{Row, put_below, take_below},
    checksum::word,
};

/// So many consecutive rows share a block. Their records' offsets must fit in 16 bits.
pub const BLOCK_ROWS: usize = 1024;
/// A block with more dead records than this is packed again before it grows.
const MOST_DEAD: usize = BLOCK_ROWS / 4;
const LONGEST_RECORD: usize = 43;
const USUAL_RECORD: usize = 20;
const _: () = assert!((BLOCK_ROWS + MOST_DEAD) * LONGEST_RECORD <= u16::MAX as usize);

const DAMAGED: &str = "an idle pair does not match its checksum: check this replica's memory";

/// A pair's newest statement.
#[derive(Clone, Copy)]
pub struct Packed {
    pub account: AccountIndex,
    pub provider: ProviderId,
    pub total: Amount,
    pub step: Step,
}

impl Packed {
    pub fn of(pair: &Pair) -> Self {
        let &Pair { account, provider, .. } = pair.verified();
        Self { account, provider, total: pair.total.now(), step: pair.step() }
    }

    /// Only for a pair that has not been paid since the last two seals.
    pub fn unpack(self, signature: Signature) -> Pair {
        let Self { account, provider, total, step: Step { previous, epoch, attempt } } = self;
        let total = Tracked::settled(total, epoch);
        let pair = Pair { total, previous, attempt, account, provider, signature, checksum: 0 };
        Pair { checksum: pair.computed(), ..pair }
    }

    /// A remainder modulo a prime, so it differs whenever up to 15 adjacent bits of a field do.
    pub fn checksum(&self) -> u16 {
        const PRIME: u64 = 65_521;
        let Step { previous, epoch, attempt } = self.step;
        let sum = self.total.0 % PRIME * 3_301
            + previous.0 % PRIME * 12_007
            + u64::from_le_bytes(attempt.0) % PRIME * 27_077
            + word(self.account.0, self.provider.0) % PRIME * 48_611
            + u64::from(epoch.0);
        (sum % PRIME) as u16
    }
}

impl Row for Packed {
    fn put(&self, out: &mut Vec<u8>) {
        self.total.0.put(out);
        put_below(out, self.total, self.step.previous);
        self.step.epoch.0.put(out);
        self.account.0.put(out);
        self.provider.0.put(out);
        self.step.attempt.0.put(out);
    }

    #[inline(always)]
    fn take(bytes: &mut &[u8]) -> io::Result<Self> {
        let total = Amount(Row::take(bytes)?);
        let previous = take_below(bytes, total)?;
        let epoch = Epoch(Row::take(bytes)?);
        let account = AccountIndex(Row::take(bytes)?);
        let provider = ProviderId(Row::take(bytes)?);
        let attempt = AttemptId(Row::take(bytes)?);
        Ok(Self { account, provider, total, step: Step { previous, epoch, attempt } })
    }
}

/// Records, end to end. The record of a pair that has been paid again is dead.
#[derive(Default)]
pub struct Block {
    bytes: Arc<Vec<u8>>,
    dead: usize,
}

/// Where a record is in its block, in the low half, and its checksum.
pub type Locator = u32;

impl Block {
    pub fn append(&mut self, packed: &Packed) -> Locator {
        let bytes = Arc::make_mut(&mut self.bytes);
        let offset = u16::try_from(bytes.len()).expect("a block has few dead records");
        // Nearly every block fills up, and doubling would waste a quarter of the memory.
        if bytes.capacity() - bytes.len() < LONGEST_RECORD {
            let more = if bytes.is_empty() { BLOCK_ROWS * USUAL_RECORD } else { bytes.len() / 8 };
            bytes.reserve_exact(more.max(LONGEST_RECORD));
        }
        packed.put(bytes);
        u32::from(packed.checksum()) << 16 | u32::from(offset)
    }

    pub fn read(&self, locator: Locator) -> Packed {
        let mut record = self.bytes.get(usize::from(locator as u16)..).expect(DAMAGED);
        let packed = Packed::take(&mut record).expect(DAMAGED);
        assert!(packed.checksum() == (locator >> 16) as u16, "{DAMAGED}");
        packed
    }

    pub fn warm(&self, locator: Locator) {
        prefetch_index::prefetch_index(&self.bytes[..], usize::from(locator as u16));
    }

    pub fn note_dead(&mut self) {
        self.dead += 1;
    }

    pub fn is_wasteful(&self) -> bool {
        self.dead > MOST_DEAD
    }

    #[cfg(test)]
    pub fn bytes_mut(&mut self) -> &mut [u8] {
        Arc::make_mut(&mut self.bytes).as_mut_slice()
    }
}

/// The idle pairs at one instant, for the trees. It shares their memory.
#[derive(Default)]
pub struct Snapshot {
    blocks: Vec<Arc<Vec<u8>>>,
    count: u32,
}

impl Snapshot {
    pub fn new<'a>(blocks: impl Iterator<Item = &'a Block>, count: u32) -> Self {
        Self { blocks: blocks.map(|block| block.bytes.clone()).collect(), count }
    }

    pub fn count(&self) -> u32 {
        self.count
    }

    /// Dead records come too, so a pair may come again with a lower total. Nothing is verified,
    /// since a root must add up, and replicas compare it.
    pub fn for_each(&self, mut visit: impl FnMut(Packed)) {
        for block in &self.blocks {
            let mut records = &block[..];
            while !records.is_empty() {
                visit(Packed::take(&mut records).expect(DAMAGED));
            }
        }
    }
}
