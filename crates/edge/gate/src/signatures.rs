//! Checks the two signatures of each payment. A processor checks eight for the cost of two, so
//! requests that arrive together share a batch.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use meterline_protocol::{PublicKey, Signature};
use meterline_verify::{Check, Key, Verifier};
use parking_lot::Mutex;
use tokio::{sync::oneshot, task::yield_now};

/// Each signer's table takes 6 KiB.
const MAX_KNOWN_SIGNERS: usize = 8192;
const KNOWN_SIGNERS_LIFETIME: Duration = Duration::from_secs(60);
/// A larger batch would save little, and keep work from other threads.
const MAX_BATCH: usize = 16;

/// Two messages, each with its signature.
type Signed = [(Vec<u8>, Signature); 2];

pub struct Signatures {
    known: Mutex<KnownSigners>,
    waiting: Mutex<Vec<Waiting>>,
}

/// Signers that have paid, each with the table that makes checking its signatures fast.
struct KnownSigners {
    keys: HashMap<PublicKey, Arc<Key>>,
    since: Instant,
}

struct Waiting {
    key: Arc<Key>,
    signed: Signed,
    caller: oneshot::Sender<[bool; 2]>,
}

impl Signatures {
    pub fn new() -> Self {
        let known = KnownSigners { keys: HashMap::new(), since: Instant::now() };
        Self { known: known.into(), waiting: Mutex::default() }
    }

    /// Whether `signer` made each signature. It waits only for the tasks that are ready to run.
    pub async fn check(&self, signer: PublicKey, signed: Signed) -> [bool; 2] {
        let Some(key) = self.known.lock().keys.get(&signer).cloned() else {
            return signed.map(|(message, signature)| signer.verifies(&message, &signature));
        };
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
        let mut waiting = self.waiting.lock();
        waiting.push(payment);
        waiting.len()
    }

    fn check_waiting(&self) {
        let batch = std::mem::take(&mut *self.waiting.lock());
        let checks = Vec::from_iter(batch.iter().flat_map(|Waiting { key, signed, .. }| {
            signed.iter().map(|(message, Signature(signature))| Check { key, message, signature })
        }));
        let mut verdicts = Vec::new();
        Verifier::new().verify(&checks, &mut verdicts);
        for (payment, verdicts) in batch.into_iter().zip(verdicts.as_chunks().0) {
            let _ = payment.caller.send(*verdicts);
        }
    }

    /// Notes a signer that has paid. A table is dear to build, so strangers get none, and a full cache
    /// is emptied now and then instead of replacing an entry for each payment.
    pub fn remember(&self, signer: PublicKey) {
        let mut known = self.known.lock();
        if known.keys.len() >= MAX_KNOWN_SIGNERS {
            if known.since.elapsed() < KNOWN_SIGNERS_LIFETIME {
                return;
            }
            *known = KnownSigners { keys: HashMap::new(), since: Instant::now() };
        }
        known.keys.entry(signer).or_insert_with(|| Key::registered(&signer.0).into());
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
