//! Refunds whose transactions the ledger holds up, or forgets.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use async_trait::async_trait;
use meterline_client::{
    Client, Outcome, Provider,
    ledger::{Error, Ledger, Undecided},
};
use meterline_host::{Os, Tls, keyfile};
use meterline_keeper::{Keeper, Location, Policy, refunds::RefundPolicy};
use meterline_protocol::{
    AccountId, Amount, Epoch, Height, HubId, LedgerId, ProviderId, PublicKey, SecretKey,
    feed::{Cursor, Page},
    ledger::*,
};

use crate::{
    selling::{open_attempt, sweep},
    shop::{Shop, until},
};

const CREDIT: u64 = 150_000;
const STUCK: u32 = 0;
const PAID_AND_FORGOTTEN: u32 = 1;
const LOST_AND_FORGOTTEN: u32 = 2;

/// The real ledger, with one fault for each payer's refund.
struct Faulty {
    real: Arc<dyn Ledger>,
    is_stuck: AtomicBool,
    has_lost: AtomicBool,
}

impl Faulty {
    async fn send_refund(&self, transaction: &Transaction) -> Result<Executed, Error> {
        let Action::Repay { repayment, .. } = &transaction.body.action else { panic!() };
        match repayment.account.index.0 {
            STUCK => {
                self.is_stuck.store(true, Relaxed);
                std::future::pending().await
            }
            LOST_AND_FORGOTTEN if !self.has_lost.swap(true, Relaxed) => {}
            _ => drop(self.real.send(transaction).await?),
        }
        let (transaction, why) = (transaction.clone(), Rejection::Forgotten.into());
        Err(Error::Undecided(Undecided { transaction, why }.into()))
    }
}

macro_rules! pass_on {
    ($($name:ident($($argument:ident: $kind:ty),*) -> $found:ty;)*) => {
        #[async_trait]
        impl Ledger for Faulty {
            fn id(&self) -> LedgerId {
                self.real.id()
            }

            async fn send(&self, transaction: &Transaction) -> Result<Executed, Error> {
                self.send_refund(transaction).await
            }

            $(async fn $name(&self, $($argument: $kind),*) -> Result<$found, Error> {
                self.real.$name($($argument),*).await
            })*
        }
    };
}

pass_on! {
    reach(height: Height) -> Height;
    submit(sender: &SecretKey, action: Action) -> Executed;
    sign(sender: &SecretKey, action: Action) -> Transaction;
    block(height: Height) -> Option<Block>;
    feed(hub: HubId, from: Cursor) -> Option<Page>;
    balance(key: PublicKey) -> Amount;
    hub(hub: HubId) -> Option<HubInfo>;
    hubs() -> Vec<HubInfo>;
    hubs_from(from: HubId) -> Vec<HubInfo>;
    paused_hubs() -> Vec<HubId>;
    root(hub: HubId, epoch: Epoch) -> Option<PostedRoot>;
    account(account: AccountId) -> Option<AccountInfo>;
    accounts_of(owner: PublicKey) -> Vec<AccountInfo>;
    record(account: AccountId) -> Option<AccountRecord>;
    records_of(owner: PublicKey) -> Vec<AccountRecord>;
    move_requests(account: AccountId) -> u64;
    provider(provider: ProviderId) -> Option<ProviderInfo>;
    provider_of(key: PublicKey) -> Option<ProviderInfo>;
    first_provider_of(key: PublicKey) -> Option<ProviderId>;
    freeze(hub: HubId) -> Option<Freeze>;
    validator(key: PublicKey) -> Option<ValidatorInfo>;
    recovered(hub: HubId, provider: ProviderId) -> Amount;
    presented(account: AccountId, provider: ProviderId) -> Option<Amount>;
    reserved(hub: HubId, provider: ProviderId) -> Vec<(AccountId, Amount)>;
    repaid(provider: ProviderId, signer: PublicKey) -> Vec<Repaid>;
    status() -> Status;
}

#[tokio::test]
async fn forgotten_refunds_are_paid_once_and_a_stuck_one_holds_up_no_other() {
    let shop = Shop::start_with(|plan| {
        plan.hubs[0].accounts.iter_mut().for_each(|it| it.deposit = Amount(CREDIT));
    })
    .await;
    let (real, policy) =
        (shop.fleet.ledger(), RefundPolicy { key: keyfile::generate(), idle: Duration::ZERO });
    let fund = Action::Transfer { to: policy.key.public(), amount: Amount(5 * CREDIT) };
    real.execute(&shop.key, fund).await.unwrap();
    let ledger = Arc::new(Faulty { real, is_stuck: false.into(), has_lost: false.into() });
    let client = Client::new(Arc::new(Tls::default()), Arc::new(Os), ledger.clone());
    let provider = Provider::new(&client, ProviderId(0), shop.key.clone());
    let keeper = Keeper::open_to_sell(provider, &Location::File(shop.file()), Policy::default())
        .await
        .unwrap();
    let signer = |payer: u32| shop.payers[payer as usize].public();
    let before = ledger.balance(signer(PAID_AND_FORGOTTEN)).await.unwrap();

    let payers = async {
        for payer in [STUCK, PAID_AND_FORGOTTEN, LOST_AND_FORGOTTEN] {
            let submission = open_attempt(&shop, &keeper, payer, CREDIT).await;
            let Outcome::Paid(receipt) = keeper.provider().submit(submission).await else {
                panic!()
            };
            sweep(&shop, &keeper, payer, Some((submission.voucher, receipt))).await;
            until("the stuck transfer", async || ledger.is_stuck.load(Relaxed)).await;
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
