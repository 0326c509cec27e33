//! A layer's parity, in memory: the exclusive or of all stripes of its file. This module does no I/O.
//!
//! A damaged checkpoint is usually replaced from memory. That needs a majority's results, which the
//! only peer may be able to give only once it has this very checkpoint. Parity breaks that circle.

use std::collections::BTreeMap;

const STRIPE_BYTES: usize = 64 << 10;
/// Damage is mended if it spans at most a stripe less one of these.
pub const BLOCK_BYTES: usize = 4 << 10;

#[derive(Clone, Default)]
pub struct Stripe(Vec<u8>);

impl Stripe {
    /// Takes in bytes that lie at `offset` in the file. Taking the same again takes them out.
    pub fn fold(&mut self, offset: u64, mut bytes: &[u8]) {
        let mut at = (offset % STRIPE_BYTES as u64) as usize;
        self.0.resize((at + bytes.len()).clamp(self.0.len(), STRIPE_BYTES), 0);
        while !bytes.is_empty() {
            let (part, rest) = bytes.split_at(bytes.len().min(STRIPE_BYTES - at));
            xor(&mut self.0[at..at + part.len()], part);
            (at, bytes) = (0, rest);
        }
    }

    /// For a parity from which the damaged file has been taken out, so that only the errors are left.
    /// Tries them at each place of a `record` that lies at `offset`.
    pub fn mend(
        &self,
        offset: u64,
        record: &[u8],
        is_sound: impl Fn(&[u8]) -> bool,
    ) -> Option<Vec<u8>> {
        let (start, mut record) = (offset as usize, record.to_vec());
        let end = start + record.len();
        let flip = |record: &mut [u8], from: usize| {
            for at in from.max(start)..end.min(from + STRIPE_BYTES) {
                record[at - start] ^= self.0[at % STRIPE_BYTES];
            }
        };
        // The damage may begin in an earlier record, or miss this one.
        let first = (start - start % BLOCK_BYTES).saturating_sub(STRIPE_BYTES);
        for from in (first..end + BLOCK_BYTES).step_by(BLOCK_BYTES) {
            flip(&mut record, from);
            if is_sound(&record) {
                return Some(record);
            }
            flip(&mut record, from);
        }
        None
    }
}

fn xor(into: &mut [u8], bytes: &[u8]) {
    let ((our_words, our_rest), (words, rest)) = (into.as_chunks_mut(), bytes.as_chunks());
    for (ours, word) in our_words.iter_mut().zip(words) {
        *ours = (u128::from_ne_bytes(*ours) ^ u128::from_ne_bytes(*word)).to_ne_bytes();
    }
    our_rest.iter_mut().zip(rest).for_each(|(ours, byte)| *ours ^= byte);
}

#[derive(Default)]
pub struct Parity {
    stripe: Stripe,
    /// The length of each record that it covers, by its offset.
    lengths: BTreeMap<u64, usize>,
}

impl Parity {
    /// Takes a sound record, in any order and any number of times.
    pub fn cover(&mut self, offset: u64, record: &[u8]) {
        if self.lengths.insert(offset, record.len()).is_none() {
            self.stripe.fold(offset, record);
        }
    }

    /// The parity, if it covers all of a file of this size.
    pub fn of_whole(&self, bytes: u64) -> Option<Stripe> {
        (self.lengths.values().sum::<usize>() as u64 == bytes).then(|| self.stripe.clone())
    }

    pub fn length_at(&self, offset: u64) -> Option<usize> {
        self.lengths.get(&offset).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_stretch_of_damage_is_mended_wherever_it_lies() {
        let sound = Vec::from_iter((0..400_000_u32).map(|at| (at % 251) as u8));
        let records = [0..100, 100..300_001, 300_001..sound.len()];
        let mut parity = Parity::default();
        for record in records.iter().rev().chain(&records) {
            parity.cover(record.start as u64, &sound[record.clone()]);
        }
        for (damage, is_mended) in [
            (0..8, true),
            (90..110, true),
            (290_000..310_000, true),
            (65_000..70_000, true),
            (270_001..270_001 + STRIPE_BYTES - BLOCK_BYTES, true),
            (399_999..400_000, true),
            (1000..1001 + STRIPE_BYTES, false),
        ] {
            let mut file = sound.clone();
            file[damage.clone()].fill(255);
            let mut errors = parity.of_whole(file.len() as u64).unwrap();
            errors.fold(0, &file);
            let mends = |it: &std::ops::Range<usize>| {
                let is_sound = |mended: &[u8]| *mended == sound[it.clone()];
                errors.mend(it.start as u64, &file[it.clone()], is_sound).is_some()
            };
            assert_eq!(records.iter().all(mends), is_mended, "{damage:?}");
        }
    }
}
