//! Checks a hub's signatures on groups of receipts.

use std::cell::RefCell;

use meterline_protocol::{BadReceipt, PublicKey, Signature};
use meterline_verify::{Check, Key, Verifier};
use parking_lot::Mutex;

/// A group's answers all arrive within milliseconds, so few groups need be remembered.
const CACHED_GROUPS: usize = 1024;

/// A group's message and its signature. Both count, because a receipt carries the signature onward.
type Signed = ([u8; 39], Signature);

/// A hub's hot key, with a direct-mapped cache of the signatures that it was found to have made.
///
/// One group's answers reach many connections, and each of them would otherwise check its signature.
pub(crate) struct ReceiptKey {
    pub public: PublicKey,
    /// It is `None` for a weak key, whose signatures mean nothing.
    prepared: Option<Key>,
    checked: Vec<Mutex<Option<Signed>>>,
}

impl ReceiptKey {
    pub fn new(public: PublicKey) -> Self {
        let checked = (0..CACHED_GROUPS).map(|_| Mutex::new(None)).collect();
        Self { public, prepared: Key::prepare(&public.0), checked }
    }

    pub fn check(&self, signed: Signed) -> Result<(), BadReceipt> {
        thread_local!(static VERIFIER: RefCell<(Verifier, Vec<bool>)> = RefCell::default());
        let (message, Signature(signature)) = &signed;
        let [.., a, b] = *message;
        let slot = &self.checked[usize::from(u16::from_le_bytes([a, b])) % CACHED_GROUPS];
        if *slot.lock() == Some(signed) {
            return Ok(());
        }
        let key = self.prepared.as_ref().ok_or(BadReceipt::Signature)?;
        let is_valid = VERIFIER.with_borrow_mut(|(verifier, verdicts)| {
            verifier.verify(&[Check { key, message, signature }], verdicts);
            verdicts[0]
        });
        if !is_valid {
            return Err(BadReceipt::Signature);
        }
        *slot.lock() = Some(signed);
        Ok(())
    }
}
