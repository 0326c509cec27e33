//! Refunds of a provider's credit.

use meterline_protocol::{
    ledger::{wire::*, *},
    *,
};
use meterline_settlement::{Book, Chain, check};

use crate::world::*;

const HOT: usize = PROVIDERS[0];
const PAYER: usize = OWNERS[0][0];

fn name(book: &mut Book, store: u64) {
    for store in [None, Some(store)] {
        act(book, HOT, Action::NameStore { store }).unwrap();
    }
}

fn send(book: &mut Book, signed_by: usize, repayment: Repayment) -> Result<(), Failure> {
    act(book, RICH, repay(book.ledger(), signed_by, repayment)).map(drop)
}

#[test]
fn no_copy_of_a_store_repeats_a_refund_whichever_was_named_in_between() {
    let (mut book, first) = (book(), repayment(0, account(0, 0), 0));
    let open = Action::OpenAccount { hub: HubId(1), signer: key(PAYER), deposit: Amount::ZERO };
    act(&mut book, RICH, open).unwrap();
    name(&mut book, 7);
    assert_eq!(send(&mut book, STRANGER, first), Err(Failure::UnknownProvider));
    let too_much = Repayment { amount: Amount(SUPPLY), ..first };
    assert!(matches!(send(&mut book, HOT, too_much), Err(Failure::InsufficientFunds { .. })));
    send(&mut book, HOT, first).unwrap();
    assert_eq!(book.provider(first.provider).unwrap().last_store, Some(first.position));

    let next = repayment(0, account(0, 0), 5 + book.terms().fee.0);
    name(&mut book, 8);
    assert_eq!(send(&mut book, HOT, next), Err(Failure::OtherStore));
    let position = StorePosition { store: 8, ..first.position };
    assert_eq!(send(&mut book, HOT, Repayment { position, ..first }), Err(Failure::AlreadyRepaid));
    name(&mut book, 7);
    for account in [account(0, 0), account(1, 2)] {
        assert_eq!(
            send(&mut book, HOT, Repayment { account, ..first }),
            Err(Failure::AlreadyRepaid)
        );
    }
    send(&mut book, HOT, next).unwrap();
    assert_eq!((book.balance(&key(PAYER)), money(&book)), (Amount(10), SUPPLY));
}

#[test]
fn a_sender_that_was_away_for_long_still_learns_whether_its_transfer_was_paid() {
    let (mut chain, refund) = (Chain::new(&genesis()).unwrap(), repayment(0, account(0, 0), 0));
    name(chain.book_mut(), 7);
    let ledger = chain.book().ledger();
    let signed =
        Transaction::sign(&KEYS[RICH], ledger, Height(MAX_LIFETIME), 0, repay(ledger, HOT, refund));
    let once = check(ledger, &encode(&signed)).unwrap();
    chain.admit(once.clone()).unwrap();
    while chain.admit(once.clone()) != Err(Rejection::Forgotten) {
        chain.make_block(0);
    }
    let (Repayment { provider, account, totals, .. }, total) =
        (refund, Amount(5) + chain.book().terms().fee);
    let repaid = vec![Repaid { origin: 6, store: 7, total, account, totals }];
    assert!(refund.is_within(&repaid) && !repayment(0, account, total.0).is_within(&repaid));
    assert_eq!(chain.find(Query::Repaid { provider, signer: key(PAYER) }), Finding::Repaid(repaid));
}

#[test]
fn a_signer_with_very_many_accounts_is_refunded_once_for_each() {
    let (mut genesis, signer) = (genesis(), key(SPARE));
    let of = |n: u32| GenesisAccount {
        owner: PublicKey(Hash::of(&[&n.to_le_bytes()]).0),
        signer,
        deposit: Amount::ZERO,
        pairs: 1,
    };
    (genesis.hubs[0].accounts, genesis.hubs[0].admission.max_pairs) =
        ((0..300).map(of).collect(), 300);
    genesis.balances.push((key(RICH), Amount(1500)));
    let mut book = Book::new(&genesis).unwrap();
    name(&mut book, 7);
    for index in 0..300 {
        let counts = book.repaid(ProviderId(0), signer);
        let refund =
            Repayment { seen: Repaid::sum(&counts, 6), ..repayment(0, account(0, index), 0) };
        send(&mut book, HOT, refund).unwrap();
        assert!(
            !refund.is_within(&counts) && refund.is_within(&book.repaid(ProviderId(0), signer))
        );
        assert_eq!(send(&mut book, HOT, refund), Err(Failure::AlreadyRepaid));
    }
}
