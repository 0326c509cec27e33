//! SHA-256 (FIPS 180-4) of sixteen short inputs side by side, on AVX-512, or else in [`pairs`].

use std::arch::x86_64::*;

use bytemuck::must_cast as cast;

use super::{Hash, Short, pairs};

const LANES: usize = 16;
/// Fewer inputs than this are sooner hashed one by one.
pub const WORTH_LANES: usize = 5;

#[rustfmt::skip]
pub const ROUND_CONSTANTS: [[u32; 16]; 4] = [
    [0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5,
     0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174],
    [0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da,
     0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967],
    [0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85,
     0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070],
    [0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
     0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2],
];

/// Hashes as many of the first inputs as are worth it on this processor, and returns how many.
/// Each has this `length`, and `write` puts the next one in its place.
#[inline]
pub fn hash_first(length: usize, mut write: impl FnMut(&mut [u8]), hashes: &mut [Hash]) -> usize {
    let is_wide = is_x86_feature_detected!("avx512bw");
    let has_pairs = is_x86_feature_detected!("sha") && is_x86_feature_detected!("ssse3");
    if !is_wide && !has_pairs {
        return 0;
    }
    let mut padded = Short::new();
    assert!(padded.push(&[0; 128][..length]), "an input fits two blocks");
    let blocks = padded.pad().len();
    let (mut lanes, mut done) = ([padded.bytes; LANES], 0);
    for hashes in hashes.chunks_mut(LANES).filter(|group| group.len() >= WORTH_LANES) {
        for lane in &mut lanes[..hashes.len()] {
            write(&mut lane[..length]);
        }
        #[expect(unsafe_code)]
        // SAFETY: the processor has the features that the chosen way needs.
        let digests = unsafe {
            match is_wide {
                true => digests(&lanes, blocks),
                false => {
                    let mut digests = [[0; 32]; LANES];
                    let inputs = &lanes.as_chunks().0[..hashes.len().div_ceil(2)];
                    for (two, inputs) in digests.as_chunks_mut().0.iter_mut().zip(inputs) {
                        *two = pairs::digests(inputs, blocks);
                    }
                    digests
                }
            }
        };
        hashes.iter_mut().zip(digests).for_each(|(hash, digest)| *hash = Hash(digest));
        done += hashes.len();
    }
    done
}

/// Repeats a statement, written out: in a loop the words would not stay in registers.
macro_rules! sixteen {
    (|$i:ident| $step:expr) => { sixteen!($i in 0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15, $step) };
    ($i:ident in $($n:literal)*, $step:expr) => { [$({ let $i: usize = $n; $step }),*] };
}

#[target_feature(enable = "avx512bw")]
fn digests(lanes: &[[u8; 128]; LANES], blocks: usize) -> [[u8; 32]; LANES] {
    let order = cast([[0x0001_0203_u32, 0x0405_0607, 0x0809_0a0b, 0x0c0d_0e0f]; 4]);
    let mut state = Short::INITIAL_STATE.map(|word| cast([word; LANES]));
    for block in 0..blocks {
        let block = |lane: usize| cast(lanes[lane].as_chunks::<64>().0[block]);
        let mut words = transposed(sixteen!(|lane| _mm512_shuffle_epi8(block(lane), order)));
        let mut working = state;
        for (pass, constants) in ROUND_CONSTANTS.iter().enumerate() {
            if pass > 0 {
                sixteen!(|i| extend(&mut words, i));
            }
            sixteen!(|i| working = round(working, add(words[i], cast([constants[i]; LANES]))));
        }
        for (word, more) in state.iter_mut().zip(working) {
            *word = add(*word, more);
        }
    }
    for word in &mut state {
        *word = _mm512_shuffle_epi8(*word, order);
    }
    cast(transposed(state))
}

/// Rows of sixteen words become sixteen rows, laid end to end. It is a perfect shuffle for each bit
/// of a row's number.
#[inline]
#[target_feature(enable = "avx512bw")]
fn transposed<const ROWS: usize>(mut rows: [__m512i; ROWS]) -> [__m512i; ROWS] {
    let low = cast([0_u32, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23]);
    let high = add(low, cast([8_u32; LANES]));
    for _ in 0..ROWS.ilog2() {
        let old = rows;
        for i in 0..ROWS / 2 {
            rows[2 * i] = _mm512_permutex2var_epi32(old[i], low, old[i + ROWS / 2]);
            rows[2 * i + 1] = _mm512_permutex2var_epi32(old[i], high, old[i + ROWS / 2]);
        }
    }
    rows
}

/// Replaces word `i` of the last sixteen with the next.
#[inline]
#[target_feature(enable = "avx512bw")]
fn extend(w: &mut [__m512i; 16], i: usize) {
    let (x, y) = (w[(i + 1) % 16], w[(i + 14) % 16]);
    let s0 = xor(_mm512_ror_epi32::<7>(x), _mm512_ror_epi32::<18>(x), _mm512_srli_epi32::<3>(x));
    let s1 = xor(_mm512_ror_epi32::<17>(y), _mm512_ror_epi32::<19>(y), _mm512_srli_epi32::<10>(y));
    w[i] = add(add(w[i], s0), add(w[(i + 9) % 16], s1));
}

#[inline]
#[target_feature(enable = "avx512bw")]
fn round([a, b, c, d, e, f, g, h]: [__m512i; 8], input: __m512i) -> [__m512i; 8] {
    let s0 = xor(_mm512_ror_epi32::<2>(a), _mm512_ror_epi32::<13>(a), _mm512_ror_epi32::<22>(a));
    let s1 = xor(_mm512_ror_epi32::<6>(e), _mm512_ror_epi32::<11>(e), _mm512_ror_epi32::<25>(e));
    let choice = _mm512_ternarylogic_epi32::<0xca>(e, f, g);
    let majority = _mm512_ternarylogic_epi32::<0xe8>(a, b, c);
    let t = add(add(h, input), add(choice, s1));
    [add(t, add(s0, majority)), a, b, c, add(d, t), e, f, g]
}

#[inline]
#[target_feature(enable = "avx512bw")]
fn add(a: __m512i, b: __m512i) -> __m512i {
    _mm512_add_epi32(a, b)
}

#[inline]
#[target_feature(enable = "avx512bw")]
fn xor(a: __m512i, b: __m512i, c: __m512i) -> __m512i {
    _mm512_ternarylogic_epi32::<0x96>(a, b, c)
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use sha2::{Digest, Sha256};

    use super::*;

    fn check<const N: usize>() {
        let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(0);
        for count in 0..=3 * LANES {
            let inputs = Vec::from_iter((0..count).map(|_| [(); N].map(|()| rng.random::<u8>())));
            let mut hashes = vec![Hash::default(); count];
            Hash::of_each(inputs.iter().copied(), &mut hashes);
            let expected = inputs.iter().map(|input| Hash(Sha256::digest(input).into()));
            assert_eq!(hashes, Vec::from_iter(expected), "{count} inputs of {N} bytes");
        }
    }

    #[test]
    fn any_number_of_inputs_have_the_librarys_hashes_on_both_sides_of_a_blocks_end() {
        [check::<0>, check::<47>, check::<55>, check::<56>, check::<65>, check::<119>]
            .iter()
            .for_each(|check| check());
    }
}
