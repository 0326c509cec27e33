//! The checksums of rows. Each covers the row's key too, so a sound value in the wrong row fails.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Fault, Result};

/// The checksums of sums are taken modulo this prime, here and in the schema.
const MODULUS: i64 = (1 << 31) - 1;

pub fn encode(value: &(impl BorshSerialize + ?Sized)) -> Vec<u8> {
    borsh::to_vec(value).expect("a vector takes any write")
}

fn crc(key: &impl BorshSerialize, bytes: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&encode(key));
    hasher.update(bytes);
    hasher.finalize()
}

/// A row's body: the value, and then its checksum.
pub fn seal(key: impl BorshSerialize, value: &(impl BorshSerialize + ?Sized)) -> Vec<u8> {
    let mut body = encode(value);
    body.extend(crc(&key, &body).to_le_bytes());
    body
}

pub fn unseal<T: BorshDeserialize>(
    table: &str,
    key: impl BorshSerialize,
    body: &[u8],
) -> Result<T> {
    decode(table, checked_value(key, body).ok_or_else(|| damaged(table))?)
}

pub fn is_sealed(key: impl BorshSerialize, body: &[u8]) -> bool {
    checked_value(key, body).is_some()
}

fn checked_value(key: impl BorshSerialize, body: &[u8]) -> Option<&[u8]> {
    let (value, sum) = body.split_last_chunk()?;
    (crc(&key, value).to_le_bytes() == *sum).then_some(value)
}

pub fn decode<T: BorshDeserialize>(table: &str, bytes: &[u8]) -> Result<T> {
    borsh::from_slice(bytes).map_err(|_| damaged(table))
}

/// The checksum of a row that the database adds to. It is linear, so the database adds it up too.
pub fn of_sums(key: impl BorshSerialize, sums: &[i64]) -> i64 {
    (0..).zip(sums).fold(0, |checksum, (column, sum)| {
        let weight = i64::from(crc(&key, &[column])) % (MODULUS - 1) + 1;
        (checksum + weight * sum.rem_euclid(MODULUS)) % MODULUS
    })
}

pub fn check_sums(table: &str, key: impl BorshSerialize, sums: &[i64], found: i64) -> Result<()> {
    if of_sums(key, sums) == found % MODULUS { Ok(()) } else { Err(damaged(table)) }
}

pub fn damaged(table: &str) -> Fault {
    Fault::Damaged(format!("a row of the table `{table}` fails its check"))
}
