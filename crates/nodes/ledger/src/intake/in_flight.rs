//! The transactions that some thread is verifying or has proposed.
//!
//! The chain does not know of them yet. Without this record, a repeat of one would be verified
//! again, and a sender with money for one fee could have many verified (S8).

use std::collections::{BTreeMap, BTreeSet};

use meterline_protocol::{PublicKey, ledger::TransactionId};
use meterline_settlement::Envelope;
use tokio::sync::oneshot;

use crate::{copies::Copies, machine::Verdict};

type Asker = oneshot::Sender<Verdict>;

#[derive(Default)]
pub struct InFlight {
    /// Each transaction's sender, and all who wait for its verdict.
    transactions: BTreeMap<TransactionId, (PublicKey, Vec<Asker>)>,
    by_sender: BTreeMap<PublicKey, BTreeSet<TransactionId>>,
}

impl InFlight {
    /// Returns whether the caller is to verify the transaction, and to [`Self::finish`] it. If not,
    /// `asker` has its answer, or gets that of the first copy. The signature must be verified.
    pub fn begin(&mut self, chain: &Copies, envelope: &Envelope, asker: Asker) -> bool {
        let (id, sender) = (envelope.id(), envelope.sender());
        if let Some((_, askers)) = self.transactions.get_mut(&id) {
            if askers.len() == askers.capacity() {
                askers.retain(|asker| !asker.is_closed());
            }
            askers.push(asker);
            return false;
        }
        let verdict = chain.read(|chain| {
            let unfunded = || chain.can_pay_behind(envelope, self.by_sender.get(&sender)?).err();
            chain.screen(envelope).or_else(|| unfunded().map(Err))
        });
        if let Some(verdict) = verdict {
            let _ = asker.send(verdict);
            return false;
        }
        self.transactions.insert(id, (sender, vec![asker]));
        self.by_sender.entry(sender).or_default().insert(id);
        true
    }

    /// Answers all who wait for the transaction. Without a verdict, its outcome is unknown.
    pub fn finish(&mut self, id: TransactionId, verdict: Option<Verdict>) {
        let (sender, askers) = self.transactions.remove(&id).expect("it was begun");
        let others = self.by_sender.get_mut(&sender).expect("it is listed under its sender");
        others.remove(&id);
        if others.is_empty() {
            self.by_sender.remove(&sender);
        }
        let Some(verdict) = verdict else { return };
        for asker in askers {
            let _ = asker.send(verdict.clone());
        }
    }
}

#[cfg(test)]
mod tests {
    use meterline_protocol::{
        Amount, Height, SecretKey, encode,
        ledger::{Action, Genesis, Rejection, Terms, Transaction, wire::Admitted},
    };
    use meterline_settlement::Chain;

    use super::*;

    #[test]
    fn each_fee_pays_for_one_verification() {
        let key = SecretKey::from_seed([1; 32]);
        let fee = Terms::default().fee;
        let balances = vec![(key.public(), fee + fee)];
        let mut chain = Chain::new(&Genesis { balances, ..Genesis::empty(key.public()) }).unwrap();
        let ledger = chain.book().ledger();
        let envelope = |nonce| {
            let action = Action::NameStore { store: None };
            let transaction = Transaction::sign(&key, ledger, Height(9), nonce, action);
            Envelope::decode(ledger, &encode(&transaction)).unwrap()
        };
        let mut in_flight = InFlight::default();
        let mut begin = |chain: &Chain, nonce| {
            let (asker, verdict) = oneshot::channel();
            (in_flight.begin(&Copies::of(chain.clone()), &envelope(nonce), asker), verdict)
        };
        assert!(begin(&chain, 0).0);
        let (is_verified_again, mut repeat) = begin(&chain, 0);
        assert!(!is_verified_again);

        // The first is admitted and not yet finished. Its fee must not count twice.
        let admitted = chain.admit(envelope(0).authenticate().unwrap().verify());
        assert!(begin(&chain, 1).0);
        let (is_verified, mut third) = begin(&chain, 2);
        let unfunded = Err(Rejection::CannotPayFee { balance: Amount::ZERO, fee });
        assert_eq!((is_verified, third.try_recv()), (false, Ok(unfunded)));

        in_flight.finish(envelope(0).id(), Some(admitted));
        assert_eq!(repeat.try_recv(), Ok(Ok(Admitted::Queued { after: Height(0) })));
    }
}
