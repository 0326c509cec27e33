//! QUIC's AES-128-GCM, with all of a key's state in the key itself.
//!
//! A quiet connection's keys have left the cache by its next datagram. rustls's own hide their state
//! behind a pointer, so it cannot be prefetched, and then waiting for it takes longer than the cipher.

#![expect(unsafe_code, reason = "the safe wrapper allocates the state by itself")]

use std::{
    mem::zeroed,
    ptr::{null, null_mut},
};

use aws_lc_sys::{
    EVP_AEAD_CTX, EVP_AEAD_CTX_cleanup, EVP_AEAD_CTX_init, EVP_AEAD_CTX_open_gather,
    EVP_AEAD_CTX_seal_scatter, EVP_aead_aes_128_gcm,
};
use rustls::{
    Error,
    crypto::{
        aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256,
        cipher::{AeadKey, Iv, Nonce},
    },
    quic::{Algorithm, HeaderProtectionKey, PacketKey, Suite, Tag},
};

pub const TAG_BYTES: usize = 16;

/// It derives the same keys as rustls's suite, which make the same bytes.
pub fn suite() -> Suite {
    Suite { quic: &InPlace, ..stock_suite() }
}

fn stock_suite() -> Suite {
    let suite = TLS13_AES_128_GCM_SHA256.tls13().and_then(|suite| suite.quic_suite());
    suite.expect("QUIC requires this suite")
}

struct InPlace;

/// It never leaves its box, since the library does not promise that its state may move.
struct Key {
    state: EVP_AEAD_CTX,
    iv: Iv,
}

// SAFETY: the state belongs to the key alone.
unsafe impl Send for Key {}
// SAFETY: sealing and opening only read it.
unsafe impl Sync for Key {}

impl Algorithm for InPlace {
    fn packet_key(&self, secret: AeadKey, iv: Iv) -> Box<dyn PacketKey> {
        // SAFETY: it consists of integers and raw pointers, and may be cleaned up while it is zero.
        let mut key = Box::new(Key { state: unsafe { zeroed() }, iv });
        let (secret, length) = (secret.as_ref().as_ptr(), secret.as_ref().len());
        // SAFETY: the secret has that length, and is only read.
        let made = unsafe {
            let cipher = EVP_aead_aes_128_gcm();
            EVP_AEAD_CTX_init(&mut key.state, cipher, secret, length, TAG_BYTES, null_mut())
        };
        assert_eq!(made, 1, "the secret has the cipher's length");
        key
    }

    fn header_protection_key(&self, secret: AeadKey) -> Box<dyn HeaderProtectionKey> {
        stock_suite().quic.header_protection_key(secret)
    }

    fn aead_key_len(&self) -> usize {
        stock_suite().quic.aead_key_len()
    }
}

impl PacketKey for Key {
    fn encrypt_in_place(&self, number: u64, header: &[u8], text: &mut [u8]) -> Result<Tag, Error> {
        let (Nonce(nonce), mut tag, mut written) =
            (Nonce::new(&self.iv, number), [0; TAG_BYTES], 0);
        let (length, text) = (text.len(), text.as_mut_ptr());
        // SAFETY: each pointer has the length that goes with it, and the output may be the input.
        #[rustfmt::skip]
        let sealed = unsafe {
            EVP_AEAD_CTX_seal_scatter(
                &self.state, text, tag.as_mut_ptr(), &mut written, tag.len(),
                nonce.as_ptr(), nonce.len(), text, length, null(), 0, header.as_ptr(), header.len(),
            )
        };
        (sealed == 1 && written == TAG_BYTES)
            .then(|| Tag::from(&tag[..]))
            .ok_or(Error::EncryptError)
    }

    fn decrypt_in_place<'a>(
        &self,
        number: u64,
        header: &[u8],
        sealed: &'a mut [u8],
    ) -> Result<&'a [u8], Error> {
        let (message, tag) =
            sealed.split_last_chunk_mut::<TAG_BYTES>().ok_or(Error::DecryptError)?;
        let (Nonce(nonce), length, text) =
            (Nonce::new(&self.iv, number), message.len(), message.as_mut_ptr());
        // SAFETY: as above.
        #[rustfmt::skip]
        let opened = unsafe {
            EVP_AEAD_CTX_open_gather(
                &self.state, text, nonce.as_ptr(), nonce.len(), text, length,
                tag.as_ptr(), tag.len(), header.as_ptr(), header.len(),
            )
        };
        (opened == 1).then_some(&*message).ok_or(Error::DecryptError)
    }

    fn tag_len(&self) -> usize {
        TAG_BYTES
    }

    /// These two are from RFC 9001, 6.6.
    fn confidentiality_limit(&self) -> u64 {
        1 << 23
    }

    fn integrity_limit(&self) -> u64 {
        1 << 52
    }
}

impl Drop for Key {
    fn drop(&mut self) {
        // SAFETY: the state is zero or was made by the library, and is not used again.
        unsafe {
            EVP_AEAD_CTX_cleanup(&mut self.state);
            aws_lc_sys::OPENSSL_cleanse((&raw mut self.state).cast(), size_of_val(&self.state));
        }
    }
}

#[cfg(test)]
mod tests {
    use rustls::{Side, quic::Version};

    use super::*;

    #[test]
    fn it_seals_as_rustls_does_and_opens_nothing_else() {
        let keys = |suite: Suite, side| suite.keys(&[7; 32], side, Version::V1);
        let (ours, theirs) = (keys(suite(), Side::Client), keys(stock_suite(), Side::Client));
        let opening = keys(suite(), Side::Server).remote.packet;
        for length in 0..1200 {
            let (number, text) =
                (length as u64 * 3001, Vec::from_iter((0..length).map(|n| n as u8)));
            let [sealed, expected] = [&ours, &theirs].map(|keys| {
                let mut bytes = text.clone();
                let tag = keys.local.packet.encrypt_in_place(number, b"head", &mut bytes).unwrap();
                [&bytes, tag.as_ref()].concat()
            });
            assert_eq!(sealed, expected);
            let open = |number, header: &[u8], mut bytes: Vec<u8>| {
                opening.decrypt_in_place(number, header, &mut bytes).ok().map(Vec::from)
            };
            let mut altered = sealed.clone();
            altered[length * 7 % sealed.len()] ^= 1;
            assert_eq!(open(number, b"head", sealed.clone()), Some(text));
            assert_eq!(open(number, b"head", altered), None);
            assert_eq!(open(number, b"head", sealed[1..].to_vec()), None);
            assert_eq!(open(number + 1, b"head", sealed.clone()), None);
            assert_eq!(open(number, b"tail", sealed), None);
        }
    }
}
