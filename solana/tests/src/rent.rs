//! What a carrier can charge a sender for rent.

use meterline_protocol::{ledger::*, *};
use meterline_solana_layout::*;

use crate::{ledger::*, story::*, world::*};

#[test]
fn a_sender_pays_only_for_accounts_that_were_really_made() {
    let mut ledger = Ledger::new(setup());
    let Terms { fee, registration_fee, .. } = ledger.book().terms();
    let pay = |to, amount| Action::Transfer { to: key(to), amount: Amount(amount) };
    ledger.fund(key(RICH), 1000);
    ledger.act_for_rent(RICH, pay(STRANGER, 2000), 0).unwrap();
    ledger.act_for_rent(RICH, pay(STRANGER, 100), 1).unwrap();
    ledger.act_for_rent(STRANGER, pay(SPARE, 101 - fee.0 - registration_fee.0), 1).unwrap_err();
    ledger.act_for_rent(STRANGER, pay(RICH, 100 - fee.0), 0).unwrap();
    ledger.act_for_rent(RICH, pay(STRANGER, 100), 0).unwrap();
    ledger.act_for_rent(RICH, Action::RegisterProvider { payee: key(RICH) }, 0).unwrap();
}

fn pairs_lamports(ledger: &Ledger) -> Vec<u64> {
    let pair = |index| ledger.vm.account(at(Seed::Pair(account(0, index), PROVIDER))).lamports;
    (0..5).map(pair).collect()
}

#[test]
fn a_reservation_locks_one_pairs_rent_once_and_only_within_a_frozen_hubs_window() {
    let mut send = honestly;
    let mut story = Story::new(USUAL, &mut send);
    let reserve = |story: &mut Story, accounts, total| {
        let outcome = story.ledger.act(PROVIDERS[0], story.reserve(accounts, total));
        (outcome.is_ok(), pairs_lamports(&story.ledger))
    };
    story.before_the_roots();
    assert_eq!(reserve(&mut story, 4, 31), (false, vec![0; 5]));
    story.roots();
    let (_, locked) = reserve(&mut story, 4, 31);
    assert!(locked[..4].iter().all(|it| (1..=1_500_000).contains(it)), "{locked:?}");
    assert_eq!(reserve(&mut story, 4, 32), (true, locked.clone()));
    story.ledger.pass(16 * SLOTS);
    assert_eq!(reserve(&mut story, 5, 33), (false, locked));

    story.ledger.act(PAYER, story.settle()).unwrap();
    let pair = story.ledger.vm.account(at(Seed::Pair(account(0, 0), PROVIDER)));
    story.ledger.sweep(Rent::due_to(&pair.data, story.ledger.now()).unwrap());
    assert_eq!(pairs_lamports(&story.ledger)[0], 0);
}

#[test]
fn credit_that_a_presented_receipt_paid_goes_back_after_its_pair_is_swept() {
    let mut send = honestly;
    let mut story = Story::new(USUAL, &mut send);
    story.all();
    story.ledger.sweep(story.ledger.carrier);
    assert_eq!(pairs_lamports(&story.ledger)[0], 0);
    // It has paid 31, of which the root holds 1, and 22 have gone back.
    let outcome = story.ledger.act(PROVIDERS[0], story.repay_from_float(22, 8));
    assert_eq!(outcome, Err(Failure::NeverPaid { left: Amount(9) }));
    story.ledger.act_for_rent(PROVIDERS[0], story.repay_from_float(22, 7), 0).unwrap();
    assert_eq!(story.ledger.book().refunded(PROVIDER, account(0, 0)), Amount(31));
}

#[test]
fn all_providers_ids_cost_over_2500_sol_that_never_come_back() {
    let mut ledger = Ledger::new(setup());
    ledger.fund(key(RICH), 1000);
    ledger.act(RICH, Action::RegisterProvider { payee: key(RICH) }).unwrap();
    let made = [Seed::Provider(PROVIDER), Seed::ProviderName(key(RICH))];
    let made = made.map(|seed| ledger.vm.account(at(seed)));
    assert!(made.iter().all(|it| Rent::due_to(&it.data, Height(u64::MAX)).is_none()));
    let all = u64::from(MAX_PROVIDERS) * (made[0].lamports + made[1].lamports);
    assert!(all > 2500 * 1_000_000_000, "{all}");
}
