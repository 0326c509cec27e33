//! SHA-256, arranged for the short inputs that trees hash by the million.

#[cfg(target_arch = "x86_64")]
mod lanes;
#[cfg(target_arch = "x86_64")]
mod pairs;

use core::fmt;

use borsh::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
#[cfg(not(target_arch = "bpf"))]
use sha2::{Digest, Sha256, block_api::compress256};

/// A SHA-256 digest.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Hash(#[serde(with = "hex")] pub [u8; 32]);

impl Hash {
    /// The digest of `parts`, joined with nothing between them.
    #[inline]
    #[cfg(not(target_arch = "bpf"))]
    pub fn of(parts: &[&[u8]]) -> Hash {
        let mut short = Short::new();
        if parts.iter().all(|part| short.push(part)) {
            return short.finish();
        }
        Hash(parts.iter().fold(Sha256::new(), Digest::chain_update).finalize().into())
    }

    #[cfg(target_arch = "bpf")]
    pub fn of(parts: &[&[u8]]) -> Hash {
        Hash(meterline_solana_syscalls::sha256(parts))
    }

    /// Sets each of `hashes` to the digest of the next input, which has at most 119 bytes. With
    /// AVX-512 that is several times as fast as [`Self::of`].
    #[inline]
    pub fn of_each<const N: usize>(mut inputs: impl Iterator<Item = [u8; N]>, hashes: &mut [Hash]) {
        #[cfg(target_arch = "x86_64")]
        let hashes = {
            let is_many = hashes.len() >= lanes::WORTH_LANES;
            let write = |lane: &mut [u8]| {
                lane.copy_from_slice(&inputs.next().expect("each hash has an input"));
            };
            let done = if is_many { lanes::hash_first(N, write, hashes) } else { 0 };
            &mut hashes[done..]
        };
        for hash in hashes {
            let mut short = Short::new();
            assert!(short.push(&inputs.next().expect("each hash has an input")), "it is short");
            *hash = short.finish();
        }
    }

    /// As [`Self::of_each`], for the borsh encodings of values, which may have any lengths.
    #[cfg(not(target_arch = "bpf"))]
    pub(crate) fn of_each_encoded(
        mut values: impl Iterator<Item: BorshSerialize> + Clone,
        hashes: &mut [Hash],
    ) {
        const ENCODES: &str = "each hash has a value that can be encoded";
        #[cfg(target_arch = "x86_64")]
        let hashes = {
            let mut lengths = values.clone().map(|it| borsh::object_length(&it).expect(ENCODES));
            let short = lengths.next().filter(|length| length + Short::PADDING <= 128);
            let common = short.filter(|length| lengths.all(|other| other == *length));
            let write = |mut lane: &mut [u8]| {
                values.next().and_then(|it| it.serialize(&mut lane).ok()).expect(ENCODES);
            };
            let done = common.map_or(0, |length| lanes::hash_first(length, write, hashes));
            &mut hashes[done..]
        };
        for hash in hashes {
            *hash = values.next().and_then(|it| Hash::of_encoded(&it)).expect(ENCODES);
        }
    }

    /// The digest of a value's borsh encoding.
    #[inline]
    pub(crate) fn of_encoded(value: &impl BorshSerialize) -> Option<Hash> {
        let mut short = Short::new();
        match value.serialize(&mut short) {
            Ok(()) => Some(short.finish()),
            Err(_) => Some(Hash::of(&[&borsh::to_vec(value).ok()?])),
        }
    }
}

impl fmt::Display for Hash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&hex::encode(self.0))
    }
}

impl fmt::Debug for Hash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// An input that fits two blocks with its padding. Where its length is known at compile time,
/// hashing it is a few stores and one call of the compression function.
struct Short {
    bytes: [u8; 128],
    len: usize,
}

impl Short {
    /// The end marker and the length in bits.
    const PADDING: usize = 9;
    /// FIPS 180-4, section 5.3.3.
    const INITIAL_STATE: [u32; 8] = [
        0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab,
        0x5be0cd19,
    ];

    #[inline]
    fn new() -> Short {
        Short { bytes: [0; 128], len: 0 }
    }

    #[cfg(target_arch = "bpf")]
    fn finish(&mut self) -> Hash {
        Hash::of(&[&self.bytes[..self.len]])
    }

    /// False if `part` does not fit.
    #[inline(always)]
    fn push(&mut self, part: &[u8]) -> bool {
        let end = self.len + part.len();
        let fits = end + Self::PADDING <= self.bytes.len();
        if fits {
            self.bytes[self.len..end].copy_from_slice(part);
            self.len = end;
        }
        fits
    }

    #[inline(always)]
    #[cfg(not(target_arch = "bpf"))]
    fn pad(&mut self) -> &[[u8; 64]] {
        let end = (self.len + Self::PADDING).next_multiple_of(64);
        self.bytes[self.len] = 0x80;
        self.bytes[end - 8..end].copy_from_slice(&(self.len as u64 * 8).to_be_bytes());
        self.bytes[..end].as_chunks().0
    }

    #[inline(always)]
    #[cfg(not(target_arch = "bpf"))]
    fn finish(&mut self) -> Hash {
        let mut state = Self::INITIAL_STATE;
        compress256(&mut state, self.pad());
        let mut hash = [0; 32];
        hash.copy_from_slice(state.map(u32::to_be_bytes).as_flattened());
        Hash(hash)
    }
}

impl io::Write for Short {
    #[inline(always)]
    fn write(&mut self, part: &[u8]) -> io::Result<usize> {
        self.write_all(part).map(|()| part.len())
    }

    #[inline(always)]
    fn write_all(&mut self, part: &[u8]) -> io::Result<()> {
        if self.push(part) { Ok(()) } else { Err(io::ErrorKind::WriteZero.into()) }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
