//! What the rules need from Solana's VM: SHA-256, ZIP-215 and the test for weak keys. On any other
//! target this crate is empty.

#![no_std]
#![cfg(target_arch = "bpf")]
#![allow(unsafe_code)]

use curve25519_dalek::Scalar;
use sha2::{Digest, Sha512};

type Bytes = [u8; 32];

const BASE: Bytes = starting(0x58, 0x66);
const IDENTITY: Bytes = starting(1, 0);
/// The order of the group, less one. The syscalls refuse the order itself as a scalar.
const MINUS_ONE: Bytes = *b"\xec\xd3\xf5\x5c\x1a\x63\x12\x58\xd6\x9c\xf7\xa2\xde\xf9\xde\x14\
    \0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\x10";
const EDWARDS: u64 = 0;
const ADD: u64 = 0;
const SUBTRACT: u64 = 1;
const MULTIPLY: u64 = 2;

const fn starting(first: u8, rest: u8) -> Bytes {
    let mut bytes = [rest; 32];
    bytes[0] = first;
    bytes
}

/// A syscall's number is the Murmur3 hash of its name.
pub const fn number(name: &[u8]) -> usize {
    const fn mix(word: u32) -> u32 {
        word.wrapping_mul(0xcc9e2d51).rotate_left(15).wrapping_mul(0x1b873593)
    }
    let (mut hash, mut at, mut word) = (0u32, 0, 0);
    while at < name.len() {
        word |= (name[at] as u32) << (8 * (at % 4));
        at += 1;
        if at % 4 == 0 {
            hash = (hash ^ mix(word)).rotate_left(13).wrapping_mul(5).wrapping_add(0xe6546b64);
            word = 0;
        }
    }
    hash ^= mix(word) ^ name.len() as u32;
    hash = (hash ^ hash >> 16).wrapping_mul(0x85ebca6b);
    hash = (hash ^ hash >> 13).wrapping_mul(0xc2b2ae35);
    (hash ^ hash >> 16) as usize
}

/// Makes a syscall. A pointer among the arguments must be good for all that the syscall writes.
#[macro_export]
macro_rules! syscall {
    ($name:literal $(, $arg:expr)*) => {{
        const AT: usize = $crate::number($name.as_bytes());
        type Call = extern "C" fn($($crate::syscall!(@ $arg)),*) -> u64;
        // SAFETY: SBPF v3 takes a call of this number for the syscall, with arguments in registers.
        let call = unsafe { core::mem::transmute::<usize, Call>(AT) };
        call($($arg as u64),*)
    }};
    (@ $arg:expr) => { u64 };
}

pub fn sha256(parts: &[&[u8]]) -> Bytes {
    let mut out = [0; 32];
    syscall!("sol_sha256", parts.as_ptr(), parts.len(), out.as_mut_ptr());
    out
}

/// `None` if a point is not on the curve, or a scalar is not below the order.
fn group(op: u64, left: &Bytes, right: &Bytes) -> Option<Bytes> {
    let mut out = [0; 32];
    let (left, right) = (left.as_ptr(), right.as_ptr());
    (syscall!("sol_curve_group_op", EDWARDS, op, left, right, out.as_mut_ptr()) == 0).then_some(out)
}

/// ZIP-215: 8(sB - kA - R) is the identity. Solana's own Ed25519 precompile is stricter.
#[inline(never)]
pub fn verifies(key: &Bytes, message: &[u8], signature: &[u8; 64]) -> bool {
    let [r, s] = signature.as_chunks().0 else { return false };
    let digest = Sha512::new().chain_update(r).chain_update(key).chain_update(message).finalize();
    let mut negated = *key;
    negated[31] ^= 0x80;
    let scalars = [*s, Scalar::from_bytes_mod_order_wide(&digest.into()).to_bytes()];
    let (points, mut sum) = ([BASE, negated], [0; 32]);
    let (scalars, points) = (scalars.as_ptr(), points.as_ptr());
    if syscall!("sol_curve_multiscalar_mul", EDWARDS, scalars, points, 2, sum.as_mut_ptr()) != 0 {
        return false;
    }
    let times_eight = |point| (0..3).try_fold(point, |point, _| group(ADD, &point, &point));
    group(SUBTRACT, &sum, r).and_then(times_eight) == Some(IDENTITY)
}

/// Whether a key is anything but the canonical encoding of a point of prime order.
#[inline(never)]
pub fn is_weak(key: &Bytes) -> bool {
    let mut negated = *key;
    negated[31] ^= 0x80;
    // Results are canonical, and (order - 1)A is -A only if A has no part of small order.
    negated == IDENTITY || group(MULTIPLY, &MINUS_ONE, key) != Some(negated)
}

pub fn is_on_curve(point: &Bytes) -> bool {
    syscall!("sol_curve_validate_point", EDWARDS, point.as_ptr()) == 0
}
