//! A shared count stays true through freezes, backups and an operator's mistakes.

use std::time::Duration;

use meterline_cluster::Group;
use meterline_keeper::{
    Keeper, Policy, Sharing,
    store::{Attempt, Change, Purpose},
};
use meterline_liar::Thief;
use meterline_protocol::{Amount, Epoch, Statement, ledger::Terms};

use crate::{
    lost_answers::{begin, lose_an_answer, recover},
    shop::{HUB, Shop, until, unused_address},
};

const CAP: u64 = 100;

/// The two roles in one count.
fn roles() -> (Sharing, Sharing) {
    let address = unused_address();
    (Sharing::Hold(address.clone()), Sharing::Join(address))
}

async fn open(shop: &Shop, name: &str, role: &Sharing) -> Keeper {
    let policy = Policy { cap: Some(Amount(CAP)), ..Policy::default() };
    shop.instance(name, policy, role.clone(), &shop.key).await
}

/// Makes a backup of one store under another name, as docs/store.md says.
fn back_up(shop: &Shop, name: &str, copy: &str) {
    let [file, copy] = [name, copy].map(|it| shop.file().with_file_name(it));
    let db = rusqlite::Connection::open(file).unwrap();
    db.execute("VACUUM INTO ?", [copy.to_str().unwrap()]).unwrap();
}

/// Offers a receipt for 1 that no root will pay, and returns how much was served on it.
async fn serve(shop: &Shop, thief: &Thief, keeper: &Keeper) -> u64 {
    let voucher = shop.sign(0, 1);
    let receipt = thief.false_receipt(voucher, Epoch(1));
    keeper.keep(voucher, &receipt, Purpose::Work).await.is_ok().into()
}

/// Kills the validators and sells. With no root, the member keeps an allowance in hand.
async fn gain_an_allowance(shop: &Shop, member: &Keeper) {
    shop.kill(Group::Validators);
    shop.pay(member, 0, 10).await;
    shop.pay(member, 0, 30).await;
}

/// The holder ends, and the member ends too after one more sale.
async fn sell_unreported(shop: &Shop, holder: Keeper, member: Keeper) {
    drop(holder);
    until("the holder to be gone", async || member.sharing_trouble().is_some()).await;
    shop.pay(&member, 1, 1).await;
}

#[tokio::test]
async fn the_named_store_does_not_join_another_count() {
    let shop = Shop::start(Terms::default()).await;
    let (hold, join) = roles();
    shop.pay(&open(&shop, "a", &hold).await, 0, 1).await;
    let file = shop.file().with_file_name("a");
    let joined = Keeper::open_shared(shop.provider(), &file, Policy::default(), &join, &shop.key);
    let refusal = joined.await.err().expect("it would drop its count").to_string();
    assert!(refusal.contains("forget-store"), "{refusal}");
}

#[tokio::test]
async fn a_member_and_its_backup_together_keep_to_the_cap() {
    let (shop, thief) = Shop::with_a_thief(Terms::default()).await;
    let (hold, join) = roles();
    let (_holder, member) = (open(&shop, "a", &hold).await, open(&shop, "b", &join).await);
    until("a sale", async || serve(&shop, &thief, &member).await == 1).await;
    back_up(&shop, "b", "copy");
    let copy = open(&shop, "copy", &join).await;
    until("a sale by the copy", async || serve(&shop, &thief, &copy).await == 1).await;
    let mut served = 2;
    for _ in 0..CAP {
        let (one, other) = tokio::join!(serve(&shop, &thief, &member), serve(&shop, &thief, &copy));
        served += one + other;
    }
    assert!(served <= CAP, "{served}");
}

#[tokio::test]
async fn a_members_store_that_its_backup_has_replaced_still_presents_its_receipts() {
    let (shop, mut thief) = Shop::with_a_thief(Terms::default()).await;
    let (hold, join) = roles();
    let (_holder, member) = (open(&shop, "a", &hold).await, open(&shop, "b", &join).await);
    until("a sale", async || serve(&shop, &thief, &member).await == 1).await;
    back_up(&shop, "b", "copy");
    let voucher = shop.sign(1, 20);
    let receipt = thief.receipt(voucher);
    member.keep(voucher, &receipt, Purpose::Work).await.unwrap();
    drop(member);

    // A replay is no payment, so it does not replace the member.
    let copy = open(&shop, "copy", &join).await;
    let replayed = shop.sign(0, 1);
    copy.keep(replayed, &thief.false_receipt(replayed, Epoch(1)), Purpose::Evidence).await.unwrap();
    drop(open(&shop, "b", &join).await);

    until("a sale by the copy", async || serve(&shop, &thief, &copy).await == 1).await;
    let file = shop.file().with_file_name("b");
    let old = Keeper::resume(shop.provider(), &file, Policy::default()).await.unwrap();
    assert!(old.accept(shop.sign(2, 1), None).await.is_err());
    shop.freeze().await;
    let (code, said) = shop.try_run("exit --hub 0 --receipts b").await;
    assert!(code == 1 && said.contains("old copy"), "{code}: {said}");
    assert_eq!(shop.earnings().await, Amount(21));
}

#[tokio::test]
async fn a_holder_does_not_vouch_for_a_member_that_can_still_take_a_receipt() {
    let (shop, thief) = Shop::with_a_thief(Terms::default()).await;
    let (hold, join) = roles();
    let (holder, member) = (open(&shop, "a", &hold).await, open(&shop, "b", &join).await);
    for _ in 0..10 {
        until("a sale", async || serve(&shop, &thief, &member).await == 1).await;
    }
    let voucher = shop.sign(1, 1);
    let submission = member.provider().attempt(voucher, Some(Amount(1)));
    member.store().append(Change::Signer(voucher.account, shop.payers[1].public()));
    member.store().append(Change::Attempted(Attempt { submission, signer: None }));
    shop.freeze().await;
    let frozen = shop.fleet.client().hub(HUB).await.unwrap();
    let unpaid = async |holder: &Keeper| holder.unpaid(&frozen).await.unwrap().unwrap();
    until("the member's report", async || unpaid(&holder).await.unreported == Amount::ZERO).await;

    // The answer to that attempt arrives while the holder is away.
    drop(holder);
    until("the holder to be gone", async || member.sharing_trouble().is_some()).await;
    let statement = thief.false_receipt(voucher, Epoch(1)).statement;
    let receipt = thief.sign(Statement { attempt: submission.attempt, ..statement });
    let taken = 10 + u64::from(member.keep(voucher, &receipt, Purpose::Credit).await.is_ok());
    let file = shop.file().with_file_name("a");
    let told = unpaid(&Keeper::inspect(shop.provider(), &file).await.unwrap()).await;
    assert!(told.amount + told.unreported >= Amount(taken), "{taken} was taken: {told}");
}

#[tokio::test]
async fn a_new_count_reports_the_open_receipts_of_a_member_that_has_not_joined_it() {
    let (shop, mut thief) = Shop::with_a_thief(Terms::default()).await;
    let (hold, join) = roles();
    let (holder, member) = (open(&shop, "a", &hold).await, open(&shop, "b", &join).await);
    let voucher = shop.sign(1, 20);
    let receipt = thief.receipt(voucher);
    until("a sale", async || member.keep(voucher, &receipt, Purpose::Work).await.is_ok()).await;
    member.leave().await.unwrap();
    drop((holder, member));
    shop.freeze().await;

    for _ in 0..2 {
        shop.run("forget-store --lost").await;
        let holder = open(&shop, "a", &Sharing::Alone).await;
        assert_eq!(shop.provider().info().await.unwrap().store, Some(holder.store().instance()));
        drop(holder);
        let (code, said) = shop.try_run("exit --hub 0 --receipts a").await;
        assert!(code == 1 && said.contains("20 is unpaid"), "{code}: {said}");
    }
    shop.run("exit --hub 0 --receipts b").await;
    assert_eq!(shop.earnings().await, Amount(20));
    shop.run("exit --hub 0 --receipts a").await;
}

#[tokio::test]
async fn a_new_count_does_not_vouch_for_a_member_that_was_killed_before_it_reported() {
    let shop = Shop::start(Terms::default()).await;
    let (hold, join) = roles();
    let (holder, member) = (open(&shop, "a", &hold).await, open(&shop, "b", &join).await);
    gain_an_allowance(&shop, &member).await;
    sell_unreported(&shop, holder, member).await;
    shop.kill(Group::Hub(HUB));
    shop.restart(Group::Validators);
    shop.freeze().await;
    shop.run("forget-store --lost").await;
    drop(open(&shop, "a", &Sharing::Alone).await);

    let (_, said) = shop.try_run("exit --hub 0 --receipts a").await;
    assert!(said.contains("members have not reported"), "{said}");
}

/// An hour passes for this process, and none for the fleet.
async fn skip_an_hour() {
    tokio::time::pause();
    tokio::time::advance(Duration::from_secs(3600)).await;
    tokio::time::resume();
}

#[tokio::test]
async fn a_forgotten_holder_and_its_member_stop_selling_within_an_hour() {
    let (shop, thief) = Shop::with_a_thief(Terms::default()).await;
    let (hold, join) = roles();
    let (holder, member) = (open(&shop, "a", &hold).await, open(&shop, "b", &join).await);
    let sell = async |keeper| serve(&shop, &thief, keeper).await == 1;
    for keeper in [&holder, &member, &member, &member] {
        until("a sale", async || sell(keeper).await).await;
    }
    // While the name stands, both go on.
    skip_an_hour().await;
    for keeper in [&holder, &member] {
        until("a sale", async || sell(keeper).await).await;
    }

    shop.provider().name_store(None).await.unwrap();
    shop.provider().name_store(Some(7)).await.unwrap();
    assert!(sell(&holder).await, "it has no watcher, and so has not noticed");
    skip_an_hour().await;
    assert_eq!((sell(&holder).await, sell(&member).await), (false, false));
}

#[tokio::test]
async fn a_holder_that_stops_with_open_receipts_does_not_stay_forgotten() {
    let shop = Shop::start(Terms::default()).await;
    let holder = open(&shop, "a", &Sharing::Alone).await;
    shop.pay(&holder, 0, 1).await;
    shop.run("forget-store").await;
    shop.kill(Group::Validators);
    shop.pay(&holder, 0, 2).await;
    holder.leave().await.unwrap();
    assert_eq!(shop.provider().info().await.unwrap().store, Some(holder.store().instance()));
}

#[tokio::test]
async fn a_replay_of_a_step_that_a_members_backup_lacks_gets_no_credit() {
    let shop = Shop::start(Terms::default()).await;
    let (hold, join) = roles();
    let (holder, member) = (open(&shop, "a", &hold).await, open(&shop, "b", &join).await);
    shop.pay(&member, 0, 1).await;
    back_up(&shop, "b", "copy");
    shop.pay(&member, 1, 1).await;
    until("no open receipt", async || member.store().receipts(HUB).await.unwrap().is_empty()).await;
    drop(member);
    let restored = open(&shop, "copy", &join).await;
    shop.pay(&restored, 0, 2).await;
    let lost = lose_an_answer(&shop, &holder, 2).await;
    shop.fleet.client().settled(HUB).await.unwrap();
    let replay = begin(&shop, &holder, 1).await;
    assert_eq!((recover(&holder, replay).await, recover(&holder, lost).await), (0, 1));
}

#[tokio::test]
async fn a_replay_of_a_lost_members_step_gets_no_credit_after_forget_store() {
    let shop = Shop::start(Terms::default()).await;
    let (hold, join) = roles();
    let (holder, member) = (open(&shop, "a", &hold).await, open(&shop, "b", &join).await);
    shop.pay(&member, 1, 1).await;
    until("no open receipt", async || member.store().receipts(HUB).await.unwrap().is_empty()).await;
    let lost = lose_an_answer(&shop, &holder, 2).await;
    drop((holder, member));
    shop.run("forget-store").await;
    let holder = open(&shop, "a", &Sharing::Alone).await;
    let replay = begin(&shop, &holder, 1).await;
    assert_eq!((recover(&holder, replay).await, recover(&holder, lost).await), (0, 1));
}

#[tokio::test]
#[ignore = "known bug: journal/bug-new-replay-of-a-step-that-the-holder-never-saw.md"]
async fn a_replay_of_a_step_that_only_a_lost_store_knew_of_gets_no_credit() {
    let shop = Shop::start(Terms::default()).await;
    let (hold, join) = roles();
    let (holder, member) = (open(&shop, "a", &hold).await, open(&shop, "b", &join).await);
    gain_an_allowance(&shop, &member).await;
    back_up(&shop, "b", "copy");
    sell_unreported(&shop, holder, member).await;
    shop.restart(Group::Validators);

    let (holder, restored) = (open(&shop, "a", &hold).await, open(&shop, "copy", &join).await);
    shop.pay(&restored, 0, 31).await;
    let lost = lose_an_answer(&shop, &holder, 2).await;
    shop.fleet.client().settled(HUB).await.unwrap();
    let replay = begin(&shop, &holder, 1).await;
    assert_eq!((recover(&holder, replay).await, recover(&holder, lost).await), (0, 1));
}
