//! The unit of everything on disk: a `u32` length, a CRC-32, then that many bytes.
//!
//! The checksum covers the length and a salt, which is not stored beside it. So a record is valid
//! only where it was meant to be, and what a reused file held before is not.

use borsh::BorshSerialize;

pub const PREFIX_BYTES: usize = 8;

/// Appends a record that holds `head`, then `tail`.
pub fn put(out: &mut Vec<u8>, salt: u64, head: &impl BorshSerialize, tail: &[u8]) {
    let start = out.len();
    out.extend_from_slice(&[0; PREFIX_BYTES]);
    crate::raft::put(out, head);
    out.extend_from_slice(tail);
    let (prefix, body) = out[start..].split_at_mut(PREFIX_BYTES);
    let length = u32::try_from(body.len()).expect("records are bounded");
    prefix[..4].copy_from_slice(&length.to_le_bytes());
    prefix[4..].copy_from_slice(&checksum(salt, body));
}

/// The whole length that the record at the front of `bytes` claims to have.
pub fn length(bytes: &[u8]) -> Option<usize> {
    Some(PREFIX_BYTES + u32::from_le_bytes(*bytes.first_chunk()?) as usize)
}

/// What the record at the front of `bytes` holds, if it is whole and sound.
pub fn body(bytes: &[u8], salt: u64) -> Option<&[u8]> {
    let body = bytes.get(PREFIX_BYTES..length(bytes)?)?;
    (bytes[4..PREFIX_BYTES] == checksum(salt, body)).then_some(body)
}

fn checksum(salt: u64, body: &[u8]) -> [u8; 4] {
    let mut crc = crc32fast::Hasher::new();
    crc.update(&salt.to_le_bytes());
    crc.update(&(body.len() as u64).to_le_bytes());
    crc.update(body);
    crc.finalize().to_le_bytes()
}
