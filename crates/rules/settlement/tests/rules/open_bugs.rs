//! What money alone, or a hub with its quorum, can still do.

use meterline_protocol::{ledger::*, *};
use meterline_settlement::Book;

use crate::world::*;

#[test]
#[ignore = "known bug: journal/bugs/hubs/paid-floods.md"]
fn a_stranger_cannot_buy_all_of_a_hubs_pairs() {
    let mut genesis = genesis();
    genesis.hubs[0].admission.max_pairs = 5;
    let mut book = Book::new(&genesis).unwrap();
    let open = |signer| Action::OpenAccount { hub: HUB, signer: key(signer), deposit: Amount(1) };
    for signer in [RICH, STRANGER, SPARE] {
        let _ = act(&mut book, RICH, open(signer));
    }
    assert_ne!(act(&mut book, ADMIN, open(ADMIN)), Err(Failure::HubFull));
}

#[test]
#[ignore = "known bug: journal/bugs/hubs/false-root-is-paid-at-once.md"]
fn a_root_that_takes_every_deposit_is_not_paid_at_once() {
    let (mut book, theft) = (book(), Leaves::at_genesis().pay(0, 0, DEPOSIT).pay(1, 0, DEPOSIT));
    theft.post(&mut book, 0, 0);
    let claim = Action::Claim { provider: ProviderId(0), rows: vec![theft.row(0, 1, 0)] };
    let _ = act(&mut book, RICH, claim);
    assert_ne!(book.hub(HUB).unwrap().pool, Amount::ZERO);
}
