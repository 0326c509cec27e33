//! SHA-256 of two short inputs side by side, by the processor's own instructions for it. Each round
//! waits for the last, so a second input fills the gaps.

use std::arch::x86_64::*;

use bytemuck::{must_cast as cast, must_cast_ref as cast_ref};

use super::{Short, lanes::ROUND_CONSTANTS};

/// The digests of the first `blocks` of each padded input.
#[target_feature(enable = "sha,ssse3")]
pub fn digests(inputs: &[[u8; 128]; 2], blocks: usize) -> [[u8; 32]; 2] {
    let order = cast([0x0001_0203_u32, 0x0405_0607, 0x0809_0a0b, 0x0c0d_0e0f]);
    let constants: &[__m128i; 16] = &cast(ROUND_CONSTANTS);
    let [a, b, c, d, e, f, g, h] = Short::INITIAL_STATE;
    // That is how the instructions want the state.
    let mut states: [[__m128i; 2]; 2] = [cast([f, e, b, a, h, g, d, c]); 2];
    for block in 0..blocks {
        let bytes = |input: usize| cast_ref::<_, [[u8; 64]; 2]>(&inputs[input])[block];
        let (mut words, mut working) = (cast::<_, [[__m128i; 4]; 2]>([bytes(0), bytes(1)]), states);
        words.as_flattened_mut().iter_mut().for_each(|it| *it = _mm_shuffle_epi8(*it, order));
        // Written out, so that the words stay in registers.
        macro_rules! four_rounds {
            ($($step:literal)*) => {$(
                for (w, [abef, cdgh]) in words.iter_mut().zip(&mut working) {
                    let [w0, w1, w2, w3] = *w;
                    let sum = _mm_add_epi32(w0, constants[$step]);
                    *cdgh = _mm_sha256rnds2_epu32(*cdgh, *abef, sum);
                    *abef = _mm_sha256rnds2_epu32(*abef, *cdgh, _mm_shuffle_epi32::<0x0e>(sum));
                    let early = _mm_add_epi32(_mm_sha256msg1_epu32(w0, w1), _mm_alignr_epi8::<4>(w3, w2));
                    *w = [w1, w2, w3, _mm_sha256msg2_epu32(early, w3)];
                }
            )*};
        }
        four_rounds!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
        for (half, more) in states.as_flattened_mut().iter_mut().zip(working.as_flattened()) {
            *half = _mm_add_epi32(*half, *more);
        }
    }
    let reversed = cast([0x0c0d_0e0f_u32, 0x0809_0a0b, 0x0405_0607, 0x0001_0203]);
    for [abef, cdgh] in &mut states {
        let halves = [_mm_unpackhi_epi64(*cdgh, *abef), _mm_unpacklo_epi64(*cdgh, *abef)];
        (*abef, *cdgh) =
            (_mm_shuffle_epi8(halves[0], reversed), _mm_shuffle_epi8(halves[1], reversed));
    }
    cast(states)
}

#[cfg(test)]
mod tests {
    use sha2::{Digest, Sha256};

    use super::*;

    /// A processor with AVX-512 takes this way for nothing else.
    #[test]
    fn each_digest_is_sha256_at_every_length() {
        let bytes = Vec::from_iter((0..=255_u8).map(|it| it.wrapping_mul(167)));
        for length in (0..=119).filter(|_| is_x86_feature_detected!("sha")) {
            let inputs = [&bytes[..length], &bytes[128..][..length]];
            let mut shorts = [Short::new(), Short::new()];
            let mut blocks = 0;
            for (short, input) in shorts.iter_mut().zip(inputs) {
                assert!(short.push(input));
                blocks = short.pad().len();
            }
            #[expect(unsafe_code)]
            // SAFETY: every processor with these instructions for SHA has SSSE3.
            let digests = unsafe { digests(&shorts.map(|it| it.bytes), blocks) };
            assert_eq!(digests, inputs.map(|it| Sha256::digest(it).0), "{length} bytes");
        }
    }
}
