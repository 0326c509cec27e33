//! A payment that was charged comes to work or to credit, once.

use std::{ops::Range, time::Duration};

use futures_util::future::join_all;
use meterline_client::Outcome;
use meterline_keeper::{Error, Keeper, Policy, Undivided};
use meterline_protocol::{Amount, Submission, ledger::Terms};
use tokio::time::{sleep, timeout};

use crate::shop::{HUB, Shop, fill_log};

/// Only a hang takes this long. Rounds of recovery are at most 30 s apart.
const EVER: Duration = Duration::from_secs(100);

/// Writes down an attempt at a payer's first step, of 1, as `accept` does.
async fn begin(shop: &Shop, keeper: &Keeper, payer: u32) -> Submission {
    let submission = keeper.provider().attempt(shop.sign(payer, 1), Some(Amount(1)));
    assert_eq!(keeper.objection(&submission).await.unwrap(), None);
    keeper.note_attempt(&submission).await.unwrap();
    submission
}

/// The hub accepts that step, and `keeper` never hears of it.
pub async fn lose_an_answer(shop: &Shop, keeper: &Keeper, payer: u32) -> Submission {
    let submission = begin(shop, keeper, payer).await;
    assert!(matches!(keeper.provider().submit(submission).await, Outcome::Paid(_)));
    submission
}

/// Returns what a submission is owed.
pub async fn recover(keeper: &Keeper, submission: Submission) -> u64 {
    timeout(EVER, keeper.recover(&submission)).await.expect("no decision").unwrap().0
}

#[tokio::test]
async fn a_step_that_was_under_way_when_the_count_began_is_counted_once() {
    let shop = Shop::start(Terms::default()).await;
    let older = shop.provider().attempt(shop.sign(0, 1), Some(Amount(1)));
    assert!(matches!(shop.provider().submit(older).await, Outcome::Paid(_)));
    shop.fleet.client().settled(HUB).await.unwrap();

    let keeper = shop.keeper(Policy::default());
    assert!(matches!(keeper.submit(older).await, Ok(Outcome::Paid(_))));
    assert_eq!(keeper.statement().await.unwrap()[0].trouble, None);
    let lost = lose_an_answer(&shop, &keeper, 1).await;
    assert_eq!(recover(&keeper, lost).await, 1);
}

#[tokio::test]
async fn a_new_count_drops_no_lost_answer_of_the_keepers_that_share_its_store() {
    let shop = Shop::start(Terms::default()).await;
    let open = || [(); 2].map(|()| shop.keeper(Policy::default()));
    let [one, other] = open();
    shop.pay(&other, 2, 1).await;
    let lost = [lose_an_answer(&shop, &one, 0).await, lose_an_answer(&shop, &other, 1).await];
    let replay = begin(&shop, &one, 2).await;
    drop((one, other));
    shop.run("forget-store").await;

    let [one, other] = open();
    assert_eq!(tokio::join!(recover(&one, lost[0]), recover(&other, lost[1])), (1, 1));
    assert_eq!(recover(&one, replay).await, 0);
    assert_eq!(one.statement().await.unwrap()[0].trouble, None);
}

#[tokio::test]
async fn nothing_waits_for_a_stopped_keepers_attempt_and_its_step_is_still_given_once() {
    let shop = Shop::start(Terms::default()).await;
    let keeper = shop.keeper(Policy::default());
    // The payer tries one voucher at two processes, and neither hears an answer.
    let original = lose_an_answer(&shop, &shop.keeper(Policy::default()), 0).await;
    assert_eq!(recover(&keeper, begin(&shop, &keeper, 0).await).await, 1);

    let restarted = shop.keeper(Policy::default());
    let Outcome::Paid(receipt) = restarted.provider().submit(original).await else { panic!() };
    let kept = restarted.add(original.voucher, &receipt).await;
    assert!(matches!(kept, Err(Error::Fenced)), "{kept:?}");
    assert_eq!(recover(&restarted, original).await, 0);
}

#[tokio::test]
async fn a_lost_answer_is_decided_while_its_payer_pays_on_and_the_log_is_compacted() {
    let shop = Shop::start(Terms::default()).await;
    let keeper = shop.keeper(Policy::default());
    let lost = lose_an_answer(&shop, &keeper, 0).await;
    let other = shop.sign(1, 1);
    let Ok(Outcome::Paid(receipt)) = keeper.accept(other, None).await else { panic!() };
    let keep_paying = async {
        for total in 2.. {
            shop.pay(&keeper, 0, total).await;
            fill_log(&keeper, other, &receipt).await;
            sleep(Duration::from_millis(100)).await;
        }
    };
    let recovered = async {
        sleep(Duration::from_secs(5)).await;
        recover(&keeper, lost).await
    };
    tokio::select! {
        owed = recovered => assert_eq!(owed, 1),
        () = keep_paying => unreachable!(),
    }
}

#[tokio::test]
async fn a_lost_answer_keeps_its_credit_through_two_new_counts() {
    let shop = Shop::start(Terms::default()).await;
    let open = async || shop.instance("a", Policy::default()).await;
    let lost = lose_an_answer(&shop, &open().await, 0).await;
    for _ in 0..2 {
        shop.run("forget-store").await;
        // This begins the count, at a root that holds the step.
        assert_eq!(open().await.objection(&lost).await.unwrap(), None);
    }
    assert_eq!(recover(&open().await, lost).await, 1);
}

#[tokio::test]
async fn a_lost_step_with_no_price_does_not_take_what_a_later_one_is_owed() {
    let shop = Shop::start(Terms::default()).await;
    let keeper = shop.keeper(Policy::default());
    let [first, lower, upper, last] =
        [100, 110, 130, 135].map(|total| keeper.provider().attempt(shop.sign(0, total), None));
    assert!(matches!(keeper.submit_new(first).await, Ok(Outcome::Paid(_))));
    for lost in [lower, upper] {
        assert!(matches!(keeper.provider().submit(lost).await, Outcome::Paid(_)));
    }
    assert!(matches!(keeper.submit_new(last).await, Ok(Outcome::Paid(_))));
    for (lost, step) in [(lower, 10), (upper, 20), (lower, 10)] {
        assert_eq!(timeout(EVER, keeper.recover_work(&lost)).await.unwrap().unwrap(), Amount(step));
    }
}

/// Every one of the attempts must get the same answer, which is returned.
async fn undivided(keeper: &Keeper, asked: &[Submission]) -> Undivided {
    let mut answers = Vec::new();
    for lost in asked {
        match timeout(EVER, keeper.recover_work(lost)).await.unwrap() {
            Err(Error::Undivided(it)) if it.attempts.contains(&lost.attempt) => answers.push(*it),
            other => panic!("{other:?}"),
        }
    }
    answers.dedup();
    assert_eq!(answers.len(), 1, "{answers:?}");
    answers.remove(0)
}

/// The keeper notes all that are `sent`, and hears nothing of those that the hub has `accepted`.
async fn lose(keeper: &Keeper, sent: &[Submission], accepted: &[Submission]) {
    for submission in sent {
        keeper.note_attempt(submission).await.unwrap();
    }
    for &lost in accepted {
        assert!(matches!(keeper.provider().submit(lost).await, Outcome::Paid(_)));
    }
}

#[tokio::test]
async fn the_upper_of_two_lost_steps_with_no_price_is_owed_only_its_own_part() {
    let shop = Shop::start(Terms::default()).await;
    let keeper = shop.keeper(Policy::default());
    let mut owed = Vec::new();
    for (payer, reaches_the_hub) in [(0, true), (1, false)] {
        let [first, lower, upper] =
            [100, 110, 130].map(|total| keeper.provider().attempt(shop.sign(payer, total), None));
        assert!(matches!(keeper.submit_new(first).await, Ok(Outcome::Paid(_))));
        lose(&keeper, &[lower, upper], &[]).await;
        for lost in reaches_the_hub.then_some(lower).into_iter().chain([upper]) {
            assert!(matches!(keeper.provider().submit(lost).await, Outcome::Paid(_)));
        }
        for lost in [upper, lower] {
            owed.push(timeout(EVER, keeper.recover_work(&lost)).await.unwrap().unwrap().0);
        }
    }
    assert_eq!(owed, [20, 10, 30, 0]);
}

#[tokio::test]
async fn of_lost_steps_that_overlap_only_those_that_the_hub_accepted_are_owed() {
    let shop = Shop::start(Terms::default()).await;
    let keeper = shop.keeper(Policy::default());
    let mut owed = Vec::new();
    for (payer, accepted) in [(0, 0..2), (1, 2..3)] {
        let steps = [(10, 10), (30, 20), (30, 30)].map(|(total, price)| {
            keeper.provider().attempt(shop.sign(payer, total), Some(Amount(price)))
        });
        assert_eq!(keeper.objection(&steps[0]).await.unwrap(), None);
        lose(&keeper, &steps, &[]).await;
        for &lost in &steps[accepted] {
            assert!(matches!(keeper.provider().submit(lost).await, Outcome::Paid(_)));
        }
        for lost in steps {
            owed.push(timeout(EVER, keeper.recover_work(&lost)).await.unwrap().unwrap().0);
        }
    }
    assert_eq!(owed, [10, 20, 0, 0, 0, 30]);
}

/// The two payers' pairs look alike in the root and in the store, so any division is wrong for one.
#[tokio::test]
async fn two_lost_steps_with_no_price_are_owed_their_sum_once_and_a_later_one_its_own() {
    let shop = Shop::start(Terms::default()).await;
    let keeper = shop.keeper(Policy::default());
    let story = async |payer, first_accepted| {
        let [first, lower, upper, hiding, later] = [100, 110, 130, 131, 138]
            .map(|total| keeper.provider().attempt(shop.sign(payer, total), None));
        assert!(matches!(keeper.submit_new(first).await, Ok(Outcome::Paid(_))));
        lose(&keeper, &[lower, upper], &[lower, upper][first_accepted..]).await;
        assert!(matches!(keeper.submit_new(hiding).await, Ok(Outcome::Paid(_))));
        let both = undivided(&keeper, &[upper, lower]).await;
        assert_eq!((both.sum, both.attempts.len()), (Amount(30), 2));
        lose(&keeper, &[later], &[later]).await;
        assert_eq!(timeout(EVER, keeper.recover_work(&later)).await.unwrap().unwrap(), Amount(7));
        assert_eq!(undivided(&keeper, &[lower]).await, both);
    };
    tokio::join!(story(0, 0), story(1, 1));
}

#[tokio::test]
async fn a_voucher_that_a_receipted_step_overlaps_gets_nothing_of_a_lost_one() {
    let shop = Shop::start(Terms::default()).await;
    let keeper = shop.keeper(Policy::default());
    let step = |from: u64, to| keeper.provider().attempt(shop.sign(0, to), Some(Amount(to - from)));
    for paid in [step(0, 100), step(100, 130)] {
        assert!(matches!(keeper.submit_new(paid).await, Ok(Outcome::Paid(_))));
    }
    let lost = step(130, 200);
    assert!(matches!(keeper.provider().submit(lost).await, Outcome::Paid(_)));
    assert!(matches!(keeper.submit_new(step(200, 205)).await, Ok(Outcome::Paid(_))));
    // The hub never saw the first three.
    let unpriced = Submission { price: None, ..step(100, 120) };
    for (asked, owed) in [(step(100, 110), 0), (unpriced, 0), (step(100, 140), 0), (lost, 70)] {
        assert_eq!(timeout(EVER, keeper.recover_work(&asked)).await.unwrap().unwrap().0, owed);
    }
}

/// The two payers' pairs look alike here too.
#[tokio::test]
async fn lost_steps_that_overlap_are_owed_their_sum_and_none_of_the_next_one() {
    let shop = Shop::start(Terms::default()).await;
    let keeper = shop.keeper(Policy::default());
    let story = async |payer, accepted: Range<usize>| {
        let [steps @ .., next] = [(10, 10), (30, 20), (30, 30), (40, 10)].map(|(total, price)| {
            keeper.provider().attempt(shop.sign(payer, total), Some(Amount(price)))
        });
        lose(&keeper, &steps, &steps[accepted]).await;
        lose(&keeper, &[next], &[next]).await;
        assert_eq!(undivided(&keeper, &steps).await.sum, Amount(30));
        assert_eq!(timeout(EVER, keeper.recover_work(&next)).await.unwrap().unwrap(), Amount(10));
    };
    tokio::join!(story(0, 0..2), story(1, 2..3));
}

#[tokio::test]
async fn a_pairs_vouchers_stay_in_order_while_their_baseline_and_their_notes_are_saved() {
    let shop = Shop::start(Terms::default()).await;
    let keeper = after_a_lost_store(&shop).await;
    let pay = |total| keeper.submit_new(keeper.provider().attempt(shop.sign(0, total), None));
    for outcome in join_all((101..=120).map(pay)).await {
        assert!(matches!(outcome, Ok(Outcome::Paid(_))), "{outcome:?}");
    }
}

#[tokio::test]
async fn after_a_lost_store_neither_a_replay_nor_a_step_with_no_price_takes_anothers_credit() {
    let shop = Shop::start(Terms::default()).await;
    let keeper = after_a_lost_store(&shop).await;
    let [replay, next, other] = [(0, 100), (0, 103), (1, 50)]
        .map(|(payer, total)| keeper.provider().attempt(shop.sign(payer, total), None));
    lose(&keeper, &[replay, next, other], &[next, other]).await;
    shop.fleet.client().settled(HUB).await.unwrap();
    assert_eq!(recover(&keeper, replay).await, 0);
    for (lost, owed) in [(next, 3), (other, 50)] {
        assert_eq!(timeout(EVER, keeper.recover_work(&lost)).await.unwrap().unwrap().0, owed);
    }
    assert_eq!(keeper.recover_work(&replay).await.unwrap(), Amount::ZERO);
    let retry = keeper.provider().attempt(shop.sign(0, 100), None);
    assert!(matches!(keeper.submit(retry).await, Ok(Outcome::Unknown { .. })));
    assert!(matches!(keeper.recover_work(&retry).await, Err(Error::EarlierStore)));
}

#[tokio::test]
async fn a_recovery_ends_if_its_store_has_been_replaced() {
    let shop = Shop::start(Terms::default()).await;
    let keeper = shop.instance("replaced", Policy::default()).await;
    let lost = lose_an_answer(&shop, &keeper, 0).await;
    shop.run("forget-store --lost").await;
    shop.pay(&shop.instance("new", Policy::default()).await, 1, 1).await;
    let decision = timeout(EVER, keeper.recover(&lost)).await.expect("no decision");
    assert!(matches!(decision, Err(Error::OtherStore { .. })), "{decision:?}");
}

/// A store serves payer 0 up to 100 and is lost. Returns the keeper of the store that follows it.
async fn after_a_lost_store(shop: &Shop) -> Keeper {
    let open = async |name| shop.instance(name, Policy::default()).await;
    shop.pay(&open("lost").await, 0, 100).await;
    shop.run("forget-store --lost").await;
    open("new").await
}

#[tokio::test]
async fn after_a_lost_store_a_replay_gets_nothing_of_another_payers_unanswered_attempt() {
    let shop = Shop::start(Terms::default()).await;
    let keeper = after_a_lost_store(&shop).await;
    let lost = lose_an_answer(&shop, &keeper, 1).await;
    shop.fleet.client().settled(HUB).await.unwrap();
    let replay = begin(&shop, &keeper, 0).await;
    assert_eq!([recover(&keeper, replay).await, recover(&keeper, lost).await], [0, 1]);
}

#[tokio::test]
async fn after_a_lost_store_a_voucher_that_was_never_accepted_gets_nothing_of_a_lost_answer() {
    let shop = Shop::start(Terms::default()).await;
    let keeper = after_a_lost_store(&shop).await;
    let unsent = keeper.provider().attempt(shop.sign(0, 101), Some(Amount(1)));
    shop.pay(&keeper, 0, 110).await;
    let lost = keeper.provider().attempt(shop.sign(1, 1), Some(Amount(1)));
    assert!(matches!(keeper.provider().submit(lost).await, Outcome::Paid(_)));
    shop.fleet.client().settled(HUB).await.unwrap();
    for (asked, owed) in [(unsent, 0), (lost, 1)] {
        assert_eq!(timeout(EVER, keeper.recover(&asked)).await.unwrap().unwrap().0, owed);
    }
}

#[tokio::test]
async fn a_lost_answer_does_not_wait_for_other_attempts_that_can_take_nothing_of_the_root() {
    let shop = Shop::start(Terms::default()).await;
    let keeper = shop.instance("gate", Policy::default()).await;
    shop.pay(&keeper, 1, 1).await;
    // One is a replay, and the other has not reached the hub. Both stay unanswered.
    for payer in [1, 2] {
        begin(&shop, &keeper, payer).await;
    }
    let lost = lose_an_answer(&shop, &keeper, 0).await;
    assert_eq!(recover(&keeper, lost).await, 1);
}
