//! The charges of which nobody here knows whether their answers left, because the machine went down.
//!
//! A sale has a key in the store from its charge until just after its answer has left. A key that
//! outlives the [list of unsent answers](super::unsent) is therefore in doubt, and only its payer
//! knows the truth. The charge stands unless that payer says that it had no answer.

use meterline_keeper::store::SaleKey;
use meterline_protocol::PublicKey;

use super::book::Book;
use crate::x402::CallId;

/// The most unanswered calls that one payment can name.
const MAX_UNANSWERED: usize = 64;
/// A key begins with its call's id. The rest is random, and is set to zeros if it is in doubt.
const ID_BYTES: usize = size_of::<CallId>();

/// A new key for a call's sale. The payer cannot make it equal to any other.
pub fn key_for(call: Option<CallId>) -> SaleKey {
    let mut key = super::new_key();
    if let Some(CallId(id)) = call {
        key[..ID_BYTES].copy_from_slice(&id);
    }
    key
}

fn in_doubt(key_or_id: &[u8]) -> SaleKey {
    let mut key = SaleKey::default();
    key[..ID_BYTES].copy_from_slice(&key_or_id[..ID_BYTES]);
    key
}

/// Decides the sales that the last process left with their keys. If its list `has_survived`, the
/// unsent ones have been cancelled already, and the others were sent.
pub fn review(book: &Book, has_survived: bool) {
    for key in book.charged_keys().into_iter().filter(|key| *key != in_doubt(key)) {
        if has_survived {
            book.confirm(key);
        } else {
            book.change_key(key, in_doubt(&key));
        }
    }
}

pub fn reclaim(book: &Book, signer: PublicKey, unanswered: &[CallId]) {
    for key in unanswered.iter().take(MAX_UNANSWERED).map(|call| in_doubt(&call.0)) {
        if book.buyer(&key) == Some(signer) {
            book.cancel(key);
        }
    }
}
