//! Refunds whose transactions the ledger holds up, or forgets.

use std::{
    sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    time::Duration,
};

use async_trait::async_trait;
use meterline_client::{
    KEPT_FEES, Outcome, Provider,
    ledger::{Error, Ledger, Undecided},
};
use meterline_host::keyfile;
use meterline_keeper::{Keeper, Location, Policy, refunds::RefundPolicy};
use meterline_orders::{Command, RefundStep};
use meterline_protocol::{Amount, ledger::*};

use crate::{
    faulty::Faults,
    selling::{open_attempt, sweep},
    shop::{Shop, account, until},
};

const CREDIT: u64 = 150_000;
const STUCK: u32 = 0;
const PAID_AND_FORGOTTEN: u32 = 1;
const LOST_AND_FORGOTTEN: u32 = 2;

/// One fault for each payer's refund.
#[derive(Default)]
struct Forgetful {
    is_stuck: AtomicBool,
    has_lost: AtomicBool,
}

#[async_trait]
impl Faults for Forgetful {
    async fn send(&self, real: &dyn Ledger, transaction: &Transaction) -> Result<Executed, Error> {
        let Action::RepayFromFloat { repayment, .. } = &transaction.body.action else {
            return real.send(transaction).await;
        };
        match repayment.account.index.0 {
            STUCK => {
                self.is_stuck.store(true, Relaxed);
                std::future::pending().await
            }
            LOST_AND_FORGOTTEN if !self.has_lost.swap(true, Relaxed) => {}
            _ => drop(real.send(transaction).await?),
        }
        let (transaction, why) = (transaction.clone(), Rejection::Forgotten.into());
        Err(Error::Undecided(Undecided { transaction, why }.into()))
    }
}

async fn start() -> (Shop, RefundPolicy) {
    let shop = Shop::start_with(|plan| {
        plan.hubs[0].accounts.iter_mut().for_each(|it| it.deposit = Amount(CREDIT));
    });
    (shop.await, RefundPolicy { idle: Duration::ZERO })
}

/// Leaves the hot key so much. The rest goes to a payer.
async fn leave_fees(shop: &Shop, amount: Amount) {
    let ledger = shop.fleet.ledger();
    let amount = ledger.balance(shop.key.public()).await.unwrap() - amount - Terms::default().fee;
    ledger
        .execute(&shop.key, Action::Transfer { to: shop.payers[1].public(), amount })
        .await
        .unwrap();
}

async fn open(shop: &Shop, provider: Provider) -> Keeper {
    Keeper::open_to_sell(provider, &Location::File(shop.file()), Policy::default()).await.unwrap()
}

async fn leave_credit(shop: &Shop, keeper: &Keeper, payer: u32) {
    let submission = open_attempt(shop, keeper, payer, CREDIT).await;
    let Outcome::Paid(receipt) = keeper.provider().submit(submission).await else { panic!() };
    sweep(shop, keeper, payer, Some((submission.voucher, receipt))).await;
}

#[tokio::test]
async fn forgotten_refunds_are_paid_once_and_a_stuck_one_holds_up_no_other() {
    let (shop, policy) = start().await;
    let (provider, ledger) = shop.provider_through(Forgetful::default());
    let keeper = open(&shop, provider).await;
    let signer = |payer: u32| shop.payers[payer as usize].public();
    let before = ledger.balance(signer(PAID_AND_FORGOTTEN)).await.unwrap();

    let payers = async {
        for payer in [STUCK, PAID_AND_FORGOTTEN, LOST_AND_FORGOTTEN] {
            leave_credit(&shop, &keeper, payer).await;
            until("the stuck transfer", async || ledger.faults.is_stuck.load(Relaxed)).await;
        }
        for signer in [PAID_AND_FORGOTTEN, LOST_AND_FORGOTTEN].map(signer) {
            until("the refund", async || {
                let rows =
                    keeper.store().accounts().await.unwrap().signers.remove(&signer).unwrap();
                rows.refunds.is_some_and(|it| it.status().paid == Amount(CREDIT))
            })
            .await;
            assert_eq!(
                ledger.balance(signer).await,
                Ok(before + Amount(CREDIT) - Terms::default().fee)
            );
        }
    };
    tokio::select! {
        () = payers => {}
        never = keeper.keep_refunding(&policy) => match never {},
    }
}

/// It counts how often it was asked, which is once in each round of refunds.
struct Rent(AtomicU32);

impl Faults for Rent {
    fn rent(&self) -> Amount {
        self.0.fetch_add(1, Relaxed);
        Amount(1)
    }
}

#[tokio::test]
async fn credit_stays_spendable_while_the_hot_key_lacks_only_the_rent() {
    let (shop, policy) = start().await;
    let (provider, ledger) = shop.provider_through(Rent(0.into()));
    let keeper = open(&shop, provider).await;
    let signer = shop.payers[0].public();
    let credit = async || keeper.store().accounts().await.unwrap().signers[&signer].balance.unspent;
    let fund = Action::FundFloat { provider: keeper.provider().id(), amount: Amount(CREDIT) };
    ledger.execute(&shop.key, fund).await.unwrap();
    leave_fees(&shop, Amount((KEPT_FEES + 1) * Terms::default().fee.0)).await;
    let payer = async {
        leave_credit(&shop, &keeper, 0).await;
        let is_debited = async || credit().await == Amount::ZERO;
        until("eight rounds", async || ledger.faults.0.load(Relaxed) > 8 || is_debited().await)
            .await;
        assert_eq!(credit().await, Amount(CREDIT));
        let rent = Action::Transfer { to: shop.key.public(), amount: Amount(1) };
        ledger.execute(&shop.payers[1], rent).await.unwrap();
        until("the refund", is_debited).await;
    };
    tokio::select! {
        () = payer => {}
        never = keeper.keep_refunding(&policy) => match never {},
    }
}

#[tokio::test]
async fn a_refund_that_the_earlier_release_made_enters_the_ledgers_count() {
    let (shop, policy) = start().await;
    let (keeper, ledger) = (open(&shop, shop.provider()).await, shop.fleet.ledger());
    let (signer, amount, fee) = (shop.payers[0].public(), Amount(CREDIT), Terms::default().fee);
    leave_credit(&shop, &keeper, 0).await;
    let step = async |step| keeper.orders().run(signer, Command::Refund(step), None).await.unwrap();
    step(RefundStep::RequestIfIdle { since_s: u32::MAX }).await;
    let plain = Action::Transfer { to: signer, amount: amount - fee };
    let plain = ledger.sign(&shop.key, plain).await.unwrap();
    let (version, transaction) =
        (keeper.open_refunds().await.unwrap()[0].1.row.version, plain.clone().into());
    step(RefundStep::Begin { version, account: account(0), amount, transaction }).await;
    ledger.send(&plain).await.unwrap();
    step(RefundStep::End { transaction: plain.id(), is_paid: true }).await;

    // That release locked no counts.
    let fund = Action::Transfer { to: shop.payee.public(), amount: fee };
    let (provider, before) = (keeper.provider().id(), ledger.balance(signer).await);
    ledger.execute(&shop.key, fund).await.unwrap();
    ledger.execute(&shop.payee, Action::LockCounts { provider, is_locked: false }).await.unwrap();
    keeper.leave().await.unwrap();
    drop(keeper);
    let keeper = open(&shop, shop.provider()).await;
    tokio::select! {
        () = until("the lock", async || keeper.float().await.unwrap().has_locked_counts) => {}
        never = keeper.keep_refunding(&policy) => match never {},
    }
    let counts = ledger.repaid(provider, signer).await.unwrap();
    assert_eq!(Vec::from_iter(counts.iter().map(|it| it.total)), [amount]);
    assert_eq!(ledger.balance(signer).await, before);
}

#[tokio::test]
async fn a_transfer_that_a_refund_key_had_signed_is_paid_once_whether_or_not_that_key_was_emptied()
{
    let (shop, policy) = start().await;
    let (keeper, ledger) = (open(&shop, shop.provider()).await, shop.fleet.ledger());
    let (amount, fee) = (Amount(CREDIT), Terms::default().fee);
    let mut owners = Vec::new();
    for (payer, money) in [(0, amount), (1, fee)] {
        let (signer, key) = (shop.payers[payer as usize].public(), keyfile::generate());
        let fund = Action::Transfer { to: key.public(), amount: money };
        ledger.execute(&shop.key, fund).await.unwrap();
        leave_credit(&shop, &keeper, payer).await;
        let step =
            async |step| keeper.orders().run(signer, Command::Refund(step), None).await.unwrap();
        step(RefundStep::RequestIfIdle { since_s: u32::MAX }).await;
        let store = keeper.store().instance();
        let repay = keeper.provider().repay(Repayment {
            provider: keeper.provider().id(),
            position: StorePosition { store, generation: 0, records: 0 },
            origin: store,
            account: account(payer),
            amount: amount - fee,
            before: Amount::ZERO,
            seen: Amount::ZERO,
            totals: amount,
        });
        let transaction = ledger.sign(&key, repay).await.unwrap().into();
        let open = keeper.open_refunds().await.unwrap();
        let version = open.iter().find(|it| it.0 == signer).unwrap().1.row.version;
        step(RefundStep::Begin { version, account: account(payer), amount, transaction }).await;
        owners.push((signer, ledger.balance(signer).await.unwrap()));
    }
    tokio::select! {
        () = until("both refunds", async || keeper.open_refunds().await.unwrap().is_empty()) => {}
        never = keeper.keep_refunding(&policy) => match never {},
    }
    for (owner, before) in owners {
        assert_eq!(ledger.balance(owner).await, Ok(before + amount - fee));
    }
    assert_eq!(keeper.float().await.unwrap().refunded, amount, "only the second is the float's");
}

#[tokio::test]
async fn a_thief_of_the_hot_key_has_no_refund_counted_that_was_never_paid() {
    let (shop, policy) = start().await;
    let (keeper, ledger) = (open(&shop, shop.provider()).await, shop.fleet.ledger());
    let (owner, store) = (shop.payers[0].public(), keeper.store().instance());
    let theft = keeper.provider().repay(Repayment {
        provider: keeper.provider().id(),
        position: StorePosition { store, generation: 0, records: 0 },
        origin: store,
        account: account(0),
        amount: Amount::ZERO,
        before: Amount(1 << 60),
        seen: Amount::ZERO,
        totals: Amount::MAX,
    });
    let stolen = ledger.execute(&shop.key, theft).await;
    assert!(matches!(stolen, Err(Error::Failed(Failure::CountsLocked))), "{stolen:?}");
    let paid = ledger.balance(owner).await.unwrap() + Amount(CREDIT) - Terms::default().fee;
    leave_credit(&shop, &keeper, 0).await;
    tokio::select! {
        () = until("the refund", async || ledger.balance(owner).await == Ok(paid)) => {}
        never = keeper.keep_refunding(&policy) => match never {},
    }
}
