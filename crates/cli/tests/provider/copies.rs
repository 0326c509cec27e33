//! A store can move to another machine, and no copy that it leaves behind takes payments.

use std::{os::unix::fs::FileExt, time::Duration};

use meterline_client::{Outcome, Provider, Reason};
use meterline_host::memory;
use meterline_keeper::{Keeper, Policy};
use meterline_protocol::{Amount, ledger::Terms};

use crate::{
    cap::{assert_no_old_books, copy_store},
    lost_answers::{lose_an_answer, recover},
    selling::open_attempt,
    shop::{HUB, Shop, until},
};

/// What a machine's disk says of a store that was made on it.
struct Machine {
    name: String,
    record: [u8; 16],
}

impl Machine {
    fn snapshot(shop: &Shop, keeper: &Keeper) -> Self {
        let name = format!("store-{:016x}-0", keeper.store().instance());
        let mut machine = Self { name, record: [0; 16] };
        machine.file(shop).read_exact_at(&mut machine.record, 0).unwrap();
        machine
    }

    fn restore(&self, shop: &Shop) {
        change_machines(shop);
        self.file(shop).write_all_at(&self.record, 0).unwrap();
    }

    fn file(&self, shop: &Shop) -> memory::Record {
        memory::open_lasting(shop.file().parent().unwrap(), &self.name).unwrap()
    }
}

fn change_machines(shop: &Shop) {
    memory::forget(shop.file().parent().unwrap()).unwrap();
    memory::forget_lasting(shop.file().parent().unwrap()).unwrap();
}

#[tokio::test]
async fn an_adopted_store_keeps_the_open_attempts_of_its_orders() {
    let shop = Shop::start(Terms::default()).await;
    let keeper = shop.instance("shop.receipts", Policy::default()).await;
    open_attempt(&shop, &keeper, 3, 1).await;
    let moved = copy_store(&shop, "moved");
    drop(keeper);
    change_machines(&shop);
    shop.run("adopt-store --receipts moved").await;
    let keeper = Keeper::open(shop.provider(), &moved, Policy::default()).unwrap();
    let signers = keeper.store().accounts().await.unwrap().signers;
    assert_eq!(signers[&shop.payers[3].public()].attempts.len(), 1);
}

#[tokio::test]
async fn an_adopted_store_keeps_its_books_and_the_one_left_behind_is_refused() {
    let shop = Shop::start(Terms::default()).await;
    let keeper = shop.instance("shop.receipts", Policy::default()).await;
    shop.pay(&keeper, 0, 1).await;
    let lost = lose_an_answer(&shop, &keeper, 1).await;
    keeper.await_witness().await;
    let first = Machine::snapshot(&shop, &keeper);
    let moved = copy_store(&shop, "moved");
    drop(keeper);

    change_machines(&shop);
    let (code, said) = shop.try_run("statement --receipts moved").await;
    assert!(code == 1 && said.contains("adopt-store"), "{code}: {said}");
    for _ in 0..2 {
        shop.run("adopt-store --receipts moved").await;
    }
    let keeper = Keeper::open(shop.provider(), &moved, Policy::default()).unwrap();
    assert_eq!(recover(&keeper, lost).await, 1);
    shop.pay(&keeper, 2, 499).await;
    assert_eq!(keeper.statement().await.unwrap()[0].receipted, Amount(501));
    drop(keeper);

    first.restore(&shop);
    assert_no_old_books(&shop, &shop.file()).await;
    change_machines(&shop);
    let (code, said) = shop.try_run("adopt-store").await;
    assert!(code == 1 && said.contains("it is an old copy"), "{code}: {said}");
}

#[tokio::test]
async fn a_store_that_is_in_use_is_not_adopted() {
    let shop = Shop::start(Terms::default()).await;
    let keeper = shop.keeper(Policy::default());
    shop.pay(&keeper, 0, 1).await;
    // Like one in another container, the command has the files and not their records.
    change_machines(&shop);
    let (code, said) = shop.try_run("adopt-store").await;
    assert!(code == 1 && said.contains("another process has it open"), "{code}: {said}");
    keeper.check_store().await.unwrap();
    shop.pay(&keeper, 0, 2).await;
}

/// Restores a whole machine to a moment before a sale of 500.
async fn restore_a_machine(records_the_sale: bool) {
    let shop = Shop::start(Terms::default()).await;
    let policy = Policy { position_interval: Duration::from_secs(1), ..Policy::default() };
    let keeper = shop.keeper(policy);
    let await_position = async || {
        let position = async || shop.provider().info().await.unwrap().last_store;
        let before = position().await;
        tokio::select! {
            error = keeper.watch() => panic!("{error}"),
            () = until("a position", async || position().await > before) => {}
        }
    };
    shop.pay(&keeper, 0, 1).await;
    await_position().await;
    let (machine, copy) = (Machine::snapshot(&shop, &keeper), copy_store(&shop, "copy"));
    shop.pay(&keeper, 1, 500).await;
    if records_the_sale {
        await_position().await;
    } else {
        keeper.await_witness().await;
    }
    drop(keeper);
    shop.fleet.client().settled(HUB).await.unwrap();
    machine.restore(&shop);
    assert_no_old_books(&shop, &copy).await;
    shop.pay(&shop.keeper(policy), 2, 1).await;
}

#[tokio::test]
async fn a_machine_that_is_restored_to_before_the_ledgers_position_refuses_its_store() {
    restore_a_machine(true).await;
}

#[tokio::test]
async fn a_machine_that_is_restored_to_after_the_ledgers_position_refuses_its_store() {
    restore_a_machine(false).await;
}

#[tokio::test]
async fn a_bare_provider_takes_nothing_once_a_store_is_named() {
    let shop = Shop::start(Terms::default()).await;
    shop.pay(&shop.keeper(Policy::default()), 0, 1).await;
    let bare = Provider::resume(shop.fleet.client(), shop.provider().key()).await.unwrap();
    assert_eq!(bare.accept(shop.sign(0, 2), None).await, Outcome::Refused(Reason::HasStore));
}
