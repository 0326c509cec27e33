//! A store takes orders or bare vouchers, never both, and its first payment decides which.
//!
//! The rules of orders see no bare voucher. They would take its step for a payment whose answer was
//! lost, and give it again as credit.

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::Amount;
use tokio::sync::OnceCell;

use crate::{Error, Keeper, Storage, storage::Memo};

/// If this record is lost, what the store holds decides again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Door {
    /// The store is new, or an earlier release wrote it.
    #[default]
    Undecided,
    Bare,
    /// No more bare vouchers are taken, and no orders yet.
    Converting,
    Orders,
}

impl Memo for Door {
    const NAME: &str = "door";
    const ID: u64 = 40;
}

/// The door that this process has found open. A store's never changes.
#[derive(Default)]
pub(crate) struct Entered {
    bare: OnceCell<()>,
    orders: OnceCell<()>,
}

impl Keeper {
    /// Makes this a store of bare vouchers, or fails with [`Error::TakesOrders`]. Its first bare
    /// voucher does so too.
    pub async fn choose_bare_vouchers(&self) -> Result<(), Error> {
        let choose = async || {
            let store = self.store();
            if matches!(store, Storage::Memory(_)) {
                return Ok(());
            }
            let mut door = decide(store, Door::Undecided).await?;
            if door == Door::Undecided && !has_orders(store).await? {
                door = decide(store, Door::Bare).await?;
            }
            if door == Door::Bare { Ok(()) } else { Err(Error::TakesOrders(store.location())) }
        };
        self.hubs.entered.bare.get_or_try_init(|| Box::pin(choose())).await.copied()
    }

    /// Makes this a store of orders, or fails with [`Error::TakesBareVouchers`]. Its first order does
    /// so too. One in which an earlier release has taken both is converted.
    pub async fn choose_orders(&self) -> Result<(), Error> {
        let choose = async || {
            let store = self.store();
            match decide(store, Door::Converting).await? {
                Door::Bare => return Err(Error::TakesBareVouchers(store.location())),
                Door::Orders => {}
                Door::Undecided | Door::Converting => {
                    self.convert_bare_vouchers().await?;
                    store.update(|door| *door = Door::Orders).await?;
                }
            }
            match store {
                Storage::Postgres(database) => database.note_opening().await,
                _ => Ok(()),
            }
        };
        self.hubs.entered.orders.get_or_try_init(|| Box::pin(choose())).await.copied()
    }

    /// Whether some instance has finished the conversion, and may be selling.
    pub(crate) async fn is_converted(&self) -> Result<bool, Error> {
        Ok(decide(self.store(), Door::Undecided).await? == Door::Orders)
    }
}

/// Returns the store's door, which is `wanted` if it had none.
async fn decide(store: &Storage, wanted: Door) -> Result<Door, Error> {
    let decide = move |door: &mut Door| {
        if *door == Door::Undecided {
            *door = wanted;
        }
        *door
    };
    store.update(decide).await
}

async fn has_orders(store: &Storage) -> Result<bool, Error> {
    let trading = store.trading().await?;
    Ok(!trading.days.is_empty()
        || trading.credit > Amount::ZERO
        || !store.accounts().await?.signers.is_empty())
}
