//! Parallel orders of one signer, in every order in which the hub and the store can see them.

use meterline_orders::*;
use meterline_protocol::Amount;

use crate::store::{Store, receipt, wholly};

const PRICE: u64 = 10;
const CALLS: u64 = 3;

#[derive(Clone)]
enum Stage {
    AtHub(AttemptKey),
    AtStore,
    Served,
    Short(Amount),
}

#[derive(Clone)]
struct Race {
    store: Store,
    requests: Vec<(Take, Stage)>,
    /// What the hub has accepted, each with the total before it.
    accepted: Vec<(u64, AttemptKey)>,
}

impl Race {
    fn paid(&self) -> u64 {
        self.accepted.last().map_or(0, |(_, key)| key.total.0)
    }

    /// Takes one request a step further. `payment` is what the hub says, if it is the hub's turn.
    fn step(&mut self, request: usize, payment: Payment) {
        let paid = self.paid();
        let (take, stage) = &mut self.requests[request];
        if let Stage::AtHub(key) = *stage {
            if payment == Payment::Reached && key.total.0 > paid {
                self.accepted.push((paid, key));
                take.findings.push(receipt(paid, key));
            }
            take.findings.extend((payment != Payment::Delayed).then_some(Finding::Refused(key)));
            (take.payment, *stage) = (payment, Stage::AtStore);
            return;
        }
        let proof = |&(previous, key): &(u64, AttemptKey)| receipt(previous, key);
        let fetch =
            |key| self.accepted.iter().find(|it| it.1 == key).map_or(Finding::Refused(key), proof);
        match self.store.take(take) {
            Verdict::Started(_) => *stage = Stage::Served,
            Verdict::Short { need, .. } => *stage = Stage::Short(need),
            Verdict::AskNewest => take.findings = Vec::from_iter(self.accepted.last().map(proof)),
            Verdict::Fetch(open) => take.findings = open.iter().map(|it| fetch(it.0)).collect(),
            other => panic!("{other:?}"),
        }
    }

    /// Checks every way in which it can go on. Returns in how many a call that has paid is left short.
    fn explore(&self) -> usize {
        let moves = self.requests.iter().enumerate().flat_map(|(request, (take, stage))| {
            let payments = match stage {
                Stage::AtHub(_) => vec![Payment::Reached, Payment::Refused, Payment::Delayed],
                Stage::AtStore => vec![take.payment],
                Stage::Served | Stage::Short(_) => vec![],
            };
            payments.into_iter().map(move |payment| (request, payment))
        });
        let counts = moves.map(|(request, payment)| {
            let mut next = self.clone();
            next.step(request, payment);
            next.explore()
        });
        counts.reduce(|sum, count| sum + count).unwrap_or_else(|| self.check().into())
    }

    fn check(&self) -> bool {
        let (mut served, mut unpaid_and_served, mut paid_and_short) = (0, 0, 0);
        for (take, stage) in &self.requests {
            let has_paid = take.payment == Payment::Reached;
            if let Stage::Short(need) = stage {
                assert!(need.0 <= CALLS * PRICE, "it must sign {need}, which nobody has yet");
                paid_and_short += u64::from(has_paid);
            } else {
                served += 1;
                unpaid_and_served += u64::from(!has_paid);
            }
        }
        assert!(paid_and_short <= unpaid_and_served);
        assert_eq!(served * PRICE + self.store.credit(), self.paid());
        assert!(paid_and_short == 0 || self.store.credit() == 0, "its money has bought nothing");
        paid_and_short > 0
    }
}

#[test]
fn an_unpaid_order_that_gets_anothers_credit_only_changes_places_with_it() {
    let mut store = Store::with_credit(0);
    let requests = Vec::from_iter((1..=CALLS).map(|number| {
        let (key, call) = (store.attempt(number * PRICE), store.new_call());
        let mut take = store.order(call, 1, PRICE, wholly(PRICE));
        take.order.voucher.total = key.total;
        (take, Stage::AtHub(key))
    }));
    assert!(Race { store, requests, accepted: Vec::new() }.explore() > 0);
}
