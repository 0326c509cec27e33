//! Pushes a request for money through a hop that holds bytes back until its buffer is full.

use std::{sync::LazyLock, time::Duration};

use base64::{Engine, prelude::BASE64_STANDARD};
use sha2::{Digest, Sha256};

use crate::x402::Note;

/// A stream that waits for money is padded once its request has gone unanswered for this long.
pub const PAD_AFTER: Duration = Duration::from_secs(1);

/// It is 64 KiB, which is more than the buffers of proxies and of deflate, and it does not compress.
pub static PADDING: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let mut notes = Vec::new();
    for note in 0..64 {
        let noise = Vec::from_iter((0..24).flat_map(|part| Sha256::digest([note, part])));
        Note::Padding(BASE64_STANDARD.encode(noise)).write(&mut notes);
    }
    notes
});
