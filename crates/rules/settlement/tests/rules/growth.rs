//! What the ledger keeps of transactions that are long settled.

use meterline_protocol::{feed::*, ledger::*, *};

use crate::world::*;

/// The events in a hub's feed, once so many top-ups of one account are older than so many roots.
fn events_kept(top_ups: usize, roots: u32) -> usize {
    let mut book = book();
    for _ in 0..top_ups {
        act(&mut book, RICH, Action::Deposit { account: account(0, 0), amount: Amount(1) })
            .unwrap();
    }
    let mut leaves = Leaves::at_genesis();
    leaves.accounts[0][0] += top_ups as u64;
    for seen in 1..=roots {
        pass(&mut book, 1);
        leaves.post(&mut book, 0, seen.into());
    }
    let (mut from, mut count) = (Cursor::default(), 0);
    while let Some(page) = book.feed(HUB, from).filter(|page| !page.events.is_empty()) {
        count += page.events.iter().filter(|event| !matches!(event, Event::Block { .. })).count();
        from = page.to;
    }
    count
}

#[test]
fn a_feed_grows_by_one_event_for_each_fee_and_not_with_time() {
    assert_eq!(events_kept(100, KEPT_ROOT_IDS + 50), events_kept(0, KEPT_ROOT_IDS + 2) + 100);
}

#[test]
#[ignore = "known bug: journal/bugs/ledger/ledger-keeps-every-deposit.md"]
fn top_ups_that_every_kept_root_holds_leave_the_feed() {
    assert_eq!(events_kept(100, KEPT_ROOT_IDS + 50), events_kept(1, KEPT_ROOT_IDS + 50));
}
