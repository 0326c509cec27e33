//! Checks the two signatures of each payment. A processor checks eight for the cost of two, so
//! requests that arrive together share a batch.

mod signers;

use std::sync::Arc;

use meterline_protocol::{PublicKey, Signature};
use meterline_verify::{Check, Key, Verifier};
use parking_lot::Mutex;
use tokio::{sync::oneshot, task::yield_now};

use self::signers::Signers;
use crate::http::PerLoop;

/// A larger batch would save little, and keep work from other threads.
const MAX_BATCH: usize = 32;

/// Two messages, each with its signature.
type Signed = [(Vec<u8>, Signature); 2];

pub struct Signatures {
    signers: Signers,
    waiting: PerLoop<Mutex<Vec<Waiting>>>,
}

struct Waiting {
    key: Arc<Key>,
    signed: Signed,
    caller: oneshot::Sender<[bool; 2]>,
}

impl Waiting {
    fn checks(&self) -> [Check<'_>; 2] {
        let key = &*self.key;
        self.signed.each_ref().map(|(message, Signature(signature))| Check {
            key,
            message,
            signature,
        })
    }
}

impl Signatures {
    pub fn new() -> Self {
        Self { signers: Signers::new(), waiting: PerLoop::new(Mutex::default) }
    }

    /// Whether `signer` made each signature. It waits only for the tasks that are ready to run.
    pub async fn check(&self, signer: PublicKey, signed: Signed) -> [bool; 2] {
        // Strangers' tables are built side by side too, and are then thrown away.
        let key = self.signers.get(signer).unwrap_or_else(|| Key::registered(&signer.0).into());
        let (caller, verdicts) = oneshot::channel();
        if self.join(Waiting { key, signed, caller }) < MAX_BATCH {
            yield_now().await;
        }
        if verdicts.is_empty() {
            self.check_waiting();
        }
        verdicts.await.expect("whoever takes a batch answers all of it")
    }

    /// Returns how many are waiting.
    fn join(&self, payment: Waiting) -> usize {
        let mut waiting = self.waiting.own().lock();
        waiting.push(payment);
        waiting.len()
    }

    fn check_waiting(&self) {
        let (batch, mut verdicts) = (std::mem::take(&mut *self.waiting.own().lock()), Vec::new());
        let checks = Vec::from_iter(batch.iter().flat_map(Waiting::checks));
        Verifier::new().verify(&checks, &mut verdicts);
        for (payment, verdicts) in batch.into_iter().zip(verdicts.as_chunks().0) {
            let _ = payment.caller.send(*verdicts);
        }
    }

    /// Notes a signer that has paid. A stranger's key takes no other's place.
    pub fn remember(&self, signer: PublicKey) {
        self.signers.note_payment(signer);
    }
}

#[cfg(test)]
mod tests {
    use futures_util::{FutureExt, future::join_all};
    use meterline_protocol::SecretKey;

    use super::*;

    #[tokio::test]
    async fn each_payment_of_a_batch_gets_its_own_verdicts_although_another_has_hung_up() {
        let (signatures, keys) =
            (Signatures::new(), [1, 2, 3].map(|it| SecretKey::from_seed([it; 32])));
        keys[..2].iter().for_each(|key| signatures.remember(key.public()));
        let check = async |number: usize| {
            let (key, are_valid) = (&keys[number % 3], [number & 1 == 0, number & 2 == 0]);
            let signed =
                are_valid.map(|it| (vec![number as u8, 1], key.sign(&[number as u8, it.into()])));
            assert_eq!(signatures.check(key.public(), signed).await, are_valid, "{number}");
        };
        assert!(check(0).now_or_never().is_none());
        join_all((1..5 * MAX_BATCH).map(check)).await;
    }
}
