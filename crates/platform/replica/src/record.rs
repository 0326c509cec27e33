//! The unit of everything on disk: a `u32` length, a CRC-32, then that many bytes.
//!
//! The checksum covers the length and a salt, which is not stored beside it. So a record is valid
//! only where it was meant to be, and what a reused file held before is not.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use meterline_host::File;

use crate::{
    MAX_CHUNK_BYTES,
    error::{invalid, unreadable},
};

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

/// The record at the start of a small file, whose salt is 0.
///
/// Each such record ends with a generation. Earlier programs wrote none, and that reads as 0.
pub fn read_file<T: BorshDeserialize>(file: &dyn File) -> Option<T> {
    let body = read_body(file).filter(|body| !crate::format::v8::is_witness(body))?;
    T::deserialize_reader(&mut io::Read::chain(&body[..], &[0; 32][..])).ok()
}

/// The same record's bytes.
pub fn read_body(file: &dyn File) -> Option<Vec<u8>> {
    let mut bytes = vec![0; file.size().ok()? as usize];
    file.read_at(&mut bytes, 0).ok()?;
    body(&bytes, 0).map(Vec::from)
}

/// The length of the record at `offset`, which must end by `end`.
///
/// Any failure here or in [`read_at`] is damage.
pub fn length_at(file: &dyn File, name: &str, offset: u64, end: u64) -> io::Result<u64> {
    let fits = |length: u64| offset.checked_add(length).is_some_and(|after| after <= end);
    if !fits(PREFIX_BYTES as u64) {
        return Err(breaks_off(name, offset));
    }
    let mut prefix = [0; PREFIX_BYTES];
    file.read_at(&mut prefix, offset).map_err(|error| unreadable(name, &error))?;
    let length = self::length(&prefix).filter(|length| *length <= 2 * MAX_CHUNK_BYTES);
    let length = length.map(|length| length as u64).filter(|length| fits(*length));
    length.ok_or_else(|| breaks_off(name, offset))
}

/// What the record at `offset` holds.
pub fn read_at(
    file: &dyn File,
    name: &str,
    offset: u64,
    length: u64,
    salt: u64,
) -> io::Result<Bytes> {
    Ok(read_whole_at(file, name, offset, length, salt)?.slice(PREFIX_BYTES..))
}

/// The same, with its length and checksum.
pub fn read_whole_at(
    file: &dyn File,
    name: &str,
    offset: u64,
    length: u64,
    salt: u64,
) -> io::Result<Bytes> {
    let mut bytes = vec![0; length as usize];
    file.read_at(&mut bytes, offset).map_err(|error| unreadable(name, &error))?;
    let body = self::body(&bytes, salt).ok_or_else(|| breaks_off(name, offset))?;
    bytes.truncate(PREFIX_BYTES + body.len());
    Ok(bytes.into())
}

fn breaks_off(name: &str, offset: u64) -> io::Error {
    invalid(format!("{name} breaks off at byte {offset}"))
}

fn checksum(salt: u64, body: &[u8]) -> [u8; 4] {
    let mut crc = crc32fast::Hasher::new();
    crc.update(&salt.to_le_bytes());
    crc.update(&(body.len() as u64).to_le_bytes());
    crc.update(body);
    crc.finalize().to_le_bytes()
}
