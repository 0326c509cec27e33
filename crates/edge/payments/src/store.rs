//! What a processor needs of the provider's store, and of its count of exposure.

use async_trait::async_trait;
use bytes::Bytes;
use meterline_orders::{Allowance, CallId, Command, Reply, Survey, Totals};
use meterline_protocol::{AccountId, Amount, Epoch, HubId, PublicKey};

/// Why the store cannot be used just now. It is for the provider's log, and not for a payer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Unavailable(pub String);

impl Unavailable {
    /// The store serves all others as before.
    pub fn for_one_signer() -> Self {
        Self("one of this signer's rows is damaged: run `meterline repair-store`".into())
    }
}

/// Runs the rules of selling, and saves what they change. It supplies their
/// [context](meterline_orders::Context), so it also keeps this instance's id and its lease.
#[async_trait]
pub trait Store: Send + Sync {
    /// Whether other instances can change its rows.
    fn is_shared(&self) -> bool;

    /// Runs a command on a signer's rows, and replies once all that it read or wrote is durable.
    /// After an error the command may have taken effect, or may yet, until that signer's next write.
    ///
    /// `answer` comes only with [`Command::Finish`], and belongs to its commit. It is kept for
    /// [`meterline_orders::RETENTION_MS`], or a due call's time to pay if that is longer, but a store
    /// that is short of room may drop it sooner.
    async fn run(
        &self,
        signer: PublicKey,
        command: Command,
        answer: Option<Bytes>,
    ) -> Result<Reply, Unavailable>;

    async fn answer(&self, signer: PublicKey, call: CallId) -> Result<Option<Bytes>, Unavailable>;

    /// Whether it can keep one more answer of this size until that is delivered. It does no I/O, and may lag.
    fn has_room_for(&self, _bytes: u64) -> bool {
        true
    }

    /// It is asked about once a second.
    async fn survey(&self) -> Result<Survey, Unavailable>;

    /// Exact figures for metrics, from a store that has them in memory.
    fn totals(&self) -> Option<Totals> {
        None
    }
}

/// What the provider may take at one hub just now.
#[derive(Clone, Copy, Debug)]
pub struct HubLimits {
    pub allowance: Allowance,
    /// No root makes room for a payment above this. It is zero while it is not known.
    pub cap: Amount,
    /// Whether the ledger has said so.
    pub is_frozen: bool,
}

/// The provider's money for presenting one pair's receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fee {
    Kept,
    /// It has a fee that no pair needs yet, and that other pairs' first payments may take.
    Spare,
    Lacking,
}

/// The provider's view of the hubs' roots on the ledger (S5).
#[async_trait]
pub trait Exposure: Send + Sync {
    /// It is asked before each commit that can take money. `None` means that there is no such hub.
    async fn limits(&self, hub: HubId) -> Result<Option<HubLimits>, Unavailable>;

    /// Whether the provider could pay for presenting a receipt of this pair. If not, it has no room for one.
    async fn fee_for(&self, _account: AccountId) -> Fee {
        Fee::Kept
    }

    /// Sets a [spare](Fee::Spare) fee aside until the result is dropped, unless others have taken the last.
    fn hold_fee(&self, _account: AccountId) -> Option<Box<dyn Send + Sync>> {
        None
    }

    /// The pair has a receipt, or may get one, so its fee is kept.
    fn note_open_pair(&self, _account: AccountId) {}

    /// A store that was lost or restored may have run any call that is dated no later than this.
    fn floor_ms(&self) -> u64 {
        0
    }

    /// Whether the store can have copies, so that credit buys nothing by itself without [`Self::anchor`].
    fn needs_anchors(&self) -> bool {
        false
    }

    /// Whether this hub has taken an anchor since this process began to use this copy of the store.
    fn has_anchored(&self, _hub: HubId) -> bool {
        true
    }

    /// Tries once to have these hubs stop every copy of the store from before now, for a call of this date.
    async fn anchor(&self, _hubs: &[HubId], _call_ms: u64) -> Result<bool, Unavailable> {
        Ok(true)
    }

    /// Whether the store has taken a receipt of this total or a higher one, if it can lose a signer's row alone.
    async fn has_booked(&self, _account: AccountId, _total: Amount) -> Result<bool, Unavailable> {
        Ok(false)
    }

    /// The name under which the ledger counts the refunds of this store, and of those it was restored from.
    async fn origin(&self) -> Result<u64, Unavailable> {
        Ok(0)
    }

    /// Whether the hub could have reached `epoch`. No other receipt is believed.
    async fn is_plausible(&self, hub: HubId, epoch: Epoch) -> bool;

    /// Has the hub looked up soon, because a payment met the cap or the hub says that it is frozen.
    async fn expect_news(&self, hub: HubId);

    /// The pair's proven total in its frozen hub's last root.
    async fn frozen_total(&self, account: AccountId) -> Result<Amount, Unavailable>;

    /// The same, or the highest that the store has taken, if the hub has paid out and has no validator left.
    async fn last_total(&self, account: AccountId) -> Result<Amount, Unavailable> {
        self.frozen_total(account).await
    }
}
