//! A refused repeat ends the copies that were sent before it.

use meterline_escrow::{Applied, Checked, Command, Payment, Terms};
use meterline_protocol::{
    AccountIndex, Amount, ProviderId, PublicKey, Refusal,
    feed::Event,
    hub::{Answer, Stamp},
};

use crate::{
    Hub,
    checkpoints::{Saved, restore, set_horizon},
    opened, payment,
};

fn stamped(payment: Payment, voids: u64, is_repeat: bool) -> Payment {
    Payment { stamp: Stamp { voids, is_repeat }, ..payment }
}

/// Returns the number of voids that the sender hears with its refusal.
#[track_caller]
fn refuse(hub: &mut Hub, checked: Checked) -> u64 {
    let Applied::Answers(verdicts) = hub.escrow.apply(&Command::Vouchers(vec![checked])) else {
        panic!("vouchers get answers");
    };
    assert!(matches!(verdicts.answers[..], [Answer::Refused(_)]), "{verdicts:?}");
    verdicts.voids
}

fn restarted(hub: &mut Hub) -> Hub {
    let mut saved = Saved::default();
    saved.begin(hub, false);
    saved.finish(hub);
    restore(&saved.chunks(), false).unwrap().0
}

fn top_up(hub: &mut Hub) {
    hub.block(vec![Event::Deposited { account: AccountIndex(0), amount: Amount(1000) }]);
}

#[test]
fn a_copy_that_was_sent_before_a_refusal_is_never_accepted() {
    let over = payment(0, 0, 150, 1);
    let early = Payment { price: Some(Amount(10)), ..payment(0, 0, 20, 1) };
    let unknown = payment(1, 0, 10, 1);
    type Cure = fn(&mut Hub);
    let cases: [(Payment, Checked, Cure); 3] = [
        (over, Checked::Signed(stamped(over, 0, true)), top_up),
        (early, Checked::Signed(stamped(early, 0, true)), |hub| {
            hub.pay(stamped(payment(0, 0, 10, 2), u64::MAX, false));
        }),
        (unknown, Checked::KeyUnknownRepeat((&unknown).into()), |hub| {
            hub.block(vec![opened(1, 100)]);
        }),
    ];
    for (voucher, repeat, cure) in cases {
        // The void is kept, or is the oldest that is kept, or has just become a floor, or long ago.
        for later_voids in [0, 3, 4, 50] {
            for restarts in [false, true] {
                let mut hub = Hub::with_deposits(&[100]);
                set_horizon(&mut hub, 4);
                let heard = refuse(&mut hub, repeat);
                for attempt in 0..later_voids {
                    if restarts {
                        hub = restarted(&mut hub);
                    }
                    let other = stamped(payment(0, 1, 5000, attempt), u64::MAX, true);
                    refuse(&mut hub, Checked::Signed(other));
                }
                cure(&mut hub);
                if restarts {
                    hub = restarted(&mut hub);
                }
                for is_repeat in [false, true] {
                    assert_eq!(hub.pay(stamped(voucher, heard - 1, is_repeat)), Answer::Again);
                }
                let bystander = hub.pay(stamped(payment(0, 2, 1, 1), 0, false));
                assert!(matches!(bystander, Answer::Receipted(_)));
                // Its sender may ask again, once it has heard of the refusal.
                assert!(matches!(hub.pay(stamped(voucher, heard, true)), Answer::Receipted(_)));
            }
        }
    }
}

#[test]
fn only_a_repeat_whose_refusal_may_pass_costs_a_void() {
    let mut hub = Hub::with_deposits(&[100]);
    hub.pay(payment(0, 0, 10, 1));
    for (total, is_repeat, voids) in [(150, false, 0), (5, true, 0), (150, true, 1)] {
        let copy = stamped(payment(0, 0, total, 2), 0, is_repeat);
        assert_eq!(refuse(&mut hub, Checked::Signed(copy)), voids);
    }
    // A void holds up neither a refusal nor the pair's other vouchers.
    let refusal = Answer::Refused(Refusal::OverLimit { available: Amount(90) });
    assert_eq!(hub.pay(stamped(payment(0, 0, 150, 2), 0, false)), refusal);
    assert!(matches!(hub.pay(stamped(payment(0, 0, 20, 3), 0, false)), Answer::Receipted(_)));
}

#[test]
fn a_void_ends_the_earlier_copies_of_every_attempt_at_its_voucher() {
    let mut hub = Hub::with_deposits(&[100]);
    let heard = refuse(&mut hub, Checked::Signed(stamped(payment(0, 0, 150, 1), 0, true)));
    top_up(&mut hub);
    let other = payment(0, 0, 150, 2);
    for hub in [&mut restarted(&mut hub), &mut hub] {
        assert_eq!(hub.pay(stamped(other, heard - 1, false)), Answer::Again);
        assert!(matches!(hub.pay(stamped(other, heard, false)), Answer::Receipted(_)));
    }
}

#[test]
fn a_second_void_of_an_attempt_outlasts_the_first() {
    let mut hub = Hub::with_deposits(&[100]);
    set_horizon(&mut hub, 2);
    let voucher = payment(0, 0, 150, 1);
    for copy in [voucher, voucher, payment(0, 1, 150, 2)] {
        refuse(&mut hub, Checked::Signed(stamped(copy, u64::MAX, true)));
    }
    top_up(&mut hub);
    for hub in [&mut restarted(&mut hub), &mut hub] {
        assert_eq!(hub.pay(stamped(voucher, 1, false)), Answer::Again);
    }
}

#[test]
fn one_providers_voids_do_not_push_out_anothers() {
    let mut hub = Hub::with_deposits(&[100]);
    let voucher = payment(0, 0, 150, 1);
    refuse(&mut hub, Checked::Signed(stamped(voucher, 0, true)));
    let flood = (0..70_000).map(|attempt| stamped(payment(0, 1, 150, attempt), u64::MAX, true));
    hub.submit(flood.map(Checked::Signed).collect());
    top_up(&mut hub);
    for hub in [&mut restarted(&mut hub), &mut hub] {
        // The first provider has no floor, and the flooder has one.
        assert!(matches!(hub.pay(stamped(payment(0, 0, 10, 2), 0, false)), Answer::Receipted(_)));
        assert_eq!(hub.pay(stamped(voucher, 0, false)), Answer::Again);
        assert_eq!(hub.pay(stamped(payment(0, 1, 150, 0), 1, false)), Answer::Again);
    }
}

#[test]
fn the_refusals_in_a_batch_do_not_put_off_the_rest_of_it() {
    let mut hub = Hub::with_deposits(&[100]);
    set_horizon(&mut hub, 2);
    let repeats = (0..45).map(|attempt| stamped(payment(0, 0, 150, attempt), 0, true));
    let answers = hub.submit(repeats.map(Checked::Signed).collect());
    assert_eq!(answers.iter().filter(|answer| **answer == Answer::Again).count(), 0);
}

#[test]
fn a_provider_that_was_refused_as_unknown_has_its_floor_once_it_is_known() {
    let mut hub = Hub::with_deposits(&[100]);
    set_horizon(&mut hub, 1);
    let is_new = |id: &u32| hub.escrow.provider_key(ProviderId(*id)).is_none();
    let newcomer = (0..).find(is_new).unwrap();
    let voucher = payment(0, newcomer, 10, 1);
    let heard = refuse(&mut hub, Checked::Signed(stamped(voucher, 0, true)));
    refuse(&mut hub, Checked::Signed(stamped(payment(0, 0, 150, 2), heard, true)));
    let mut hub = restarted(&mut hub);
    let (provider, key) = (ProviderId(newcomer), PublicKey([7; 32]));
    hub.block(vec![Event::ProviderRegistered { provider, key }]);
    assert_eq!(hub.pay(stamped(voucher, 0, false)), Answer::Again);
    assert!(matches!(hub.pay(stamped(voucher, heard, true)), Answer::Receipted(_)));
}

#[test]
fn a_copy_that_a_full_hub_refused_is_not_accepted_once_it_has_room() {
    let mut hub = Hub::with_deposits(&[100]);
    let voucher = payment(0, 0, 10, 1);
    hub.escrow.apply(&Command::Terms(Terms { max_pairs: 0, ..Terms::default() }));
    refuse(&mut hub, Checked::Signed(stamped(voucher, 0, true)));
    hub.escrow.apply(&Command::Terms(Terms::default()));
    assert_eq!(hub.pay(stamped(voucher, 0, false)), Answer::Again);
}

/// That release gave a receipt for the copy, so its log must yield one again.
#[test]
fn a_log_of_format_14_replays_without_a_void_for_a_full_hubs_refusal() {
    let mut hub = Hub::with_deposits(&[100]);
    for (max_pairs, is_repeat) in [(0, true), (1, false)] {
        hub.escrow.apply(&Command::Terms(Terms { max_pairs, ..Terms::default() }));
        let copy = Checked::Signed(stamped(payment(0, 0, 10, 1), 0, is_repeat));
        let logged = meterline_protocol::encode(&(0_u8, vec![copy]));
        hub.escrow.apply(&Command::decode(&logged).unwrap());
        assert_eq!(hub.escrow.pair_count(), max_pairs);
    }
}

#[test]
fn a_retry_that_comes_too_late_is_neither_charged_nor_surely_refused() {
    for is_frozen in [false, true] {
        let mut hub = Hub::with_deposits(&[100]);
        set_horizon(&mut hub, 2);
        let attempts = Vec::from_iter((1..=20).map(|total| payment(0, 0, total, total)));
        let answers = Vec::from_iter(attempts.iter().map(|it| hub.pay(*it)));
        hub.block(Vec::from_iter(is_frozen.then_some(Event::Frozen)));
        for (attempt, first) in attempts.into_iter().zip(answers) {
            match hub.pay(stamped(attempt, 0, true)) {
                Answer::Refused(refusal) => {
                    assert!(
                        refusal.may_hide_a_receipt() && (is_frozen || attempt.total < Amount(18))
                    );
                }
                answer => assert_eq!(answer, first),
            }
        }
        assert_eq!(hub.escrow.balance(AccountIndex(0)).unwrap().spent, Amount(20));
    }
}
