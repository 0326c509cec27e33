//! The real ledger, with faults that only a mirror or a long outage would give it.

use std::sync::Arc;

use async_trait::async_trait;
use meterline_client::{
    Client, Provider,
    ledger::{Error, Ledger},
};
use meterline_host::{Os, Tls};
use meterline_protocol::{
    AccountId, Amount, Epoch, Height, HubId, LedgerId, ProviderId, PublicKey, SecretKey,
    feed::{Cursor, Page},
    ledger::*,
};

use crate::shop::Shop;

#[async_trait]
pub trait Faults: Send + Sync + 'static {
    async fn send(&self, real: &dyn Ledger, transaction: &Transaction) -> Result<Executed, Error> {
        real.send(transaction).await
    }

    fn screen(&self, _: &Action) -> Result<(), Rejection> {
        Ok(())
    }

    fn rent(&self) -> Amount {
        Amount::ZERO
    }
}

pub struct Faulty<F> {
    real: Arc<dyn Ledger>,
    pub faults: F,
}

impl Shop {
    pub fn provider_through<F: Faults>(&self, faults: F) -> (Provider, Arc<Faulty<F>>) {
        let ledger = Arc::new(Faulty { real: self.fleet.ledger(), faults });
        let client = Client::new(Arc::new(Tls::default()), Arc::new(Os), ledger.clone());
        (Provider::new(&client, ProviderId(0), self.key.clone()), ledger)
    }
}

macro_rules! pass_on {
    ($($name:ident($($argument:ident: $kind:ty),*) -> $found:ty;)*) => {
        #[async_trait]
        impl<F: Faults> Ledger for Faulty<F> {
            fn id(&self) -> LedgerId {
                self.real.id()
            }

            async fn send(&self, transaction: &Transaction) -> Result<Executed, Error> {
                self.faults.send(&*self.real, transaction).await
            }

            async fn submit(&self, sender: &SecretKey, action: Action) -> Result<Executed, Error> {
                self.faults.screen(&action)?;
                self.real.submit(sender, action).await
            }

            async fn repay_rent(&self, _: ProviderId, _: AccountId) -> Result<Amount, Error> {
                Ok(self.faults.rent())
            }

            $(async fn $name(&self, $($argument: $kind),*) -> Result<$found, Error> {
                self.real.$name($($argument),*).await
            })*
        }
    };
}

pass_on! {
    reach(height: Height) -> Height;
    sign(sender: &SecretKey, action: Action) -> Transaction;
    block(height: Height) -> Option<Block>;
    feed(hub: HubId, from: Cursor) -> Option<Page>;
    balance(key: PublicKey) -> Amount;
    last_sent(key: PublicKey) -> Height;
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
    refunded(provider: ProviderId, account: AccountId) -> Amount;
    float(provider: ProviderId) -> Option<Float>;
    program() -> Option<[u8; 32]>;
    status() -> Status;
}
