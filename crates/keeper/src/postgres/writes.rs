//! The arguments of `save_batch`: all that one commit saves.

use meterline_orders::{CallId, Item};
use meterline_protocol::{AccountId, Amount, Epoch, HubId, PublicKey, Receipt, Voucher};
use postgres_types::ToSql;

use super::{
    checksum::{encode, of_sums, seal},
    saturating_int8,
    signer::{CallWrite, SignerWrite},
};
use crate::{
    recovery::PairTakings,
    sales::{Day, Totals},
    store::Step,
};

#[derive(Default)]
pub struct Writes {
    pub signers: Vec<SignerWrite>,
    pub calls: Vec<CallWrite>,
    pub answers: Vec<AnswerWrite>,
    pub sales: Vec<SaleWrite>,
    pub bounds: Vec<HubBound>,
    pub revenue: Vec<RevenueWrite>,
    pub received: Vec<ReceivedWrite>,
    pub receipts: Vec<ReceiptWrite>,
    pub pairs: Vec<PairWrite>,
    pub steps: Vec<StepWrite>,
}

impl Writes {
    pub fn is_empty(&self) -> bool {
        self.signers.is_empty() && self.bounds.is_empty()
    }
}

#[derive(Debug, ToSql)]
#[postgres(name = "answer_write")]
pub struct AnswerWrite {
    unit: i32,
    call: Vec<u8>,
    signer: Vec<u8>,
    body: Vec<u8>,
    until_ms: i64,
}

impl AnswerWrite {
    pub fn new(unit: i32, key: (PublicKey, CallId), answer: &[u8], until_ms: u64) -> Self {
        let (signer, call, until_ms) = (encode(&key.0), encode(&key.1), saturating_int8(until_ms));
        Self { unit, call, signer, body: seal(key, answer), until_ms }
    }
}

#[derive(Debug, ToSql)]
#[postgres(name = "sale_write")]
pub struct SaleWrite {
    unit: i32,
    day: i32,
    route: String,
    model: String,
    hub: i32,
    account: i64,
    calls: i64,
    charged: i64,
    written_off: i64,
    checksum: i64,
}

impl SaleWrite {
    pub fn new(unit: i32, day: Day, item: &Item, account: AccountId, totals: Totals) -> Self {
        let (route, model) = (&*item.route, item.model.as_deref().unwrap_or_default());
        let (day, hub, account) =
            (day.0.cast_signed(), account.hub.0.into(), account.index.0.into());
        // A model server chooses what is written off, and must not make a sum overflow.
        let sums @ [calls, charged, written_off] =
            [totals.calls.into(), totals.charged, totals.written_off.min(1 << 44).cast_signed()];
        let checksum = of_sums((day, route, model, hub, account), &sums);
        let (route, model) = (route.into(), model.into());
        Self { unit, day, route, model, hub, account, calls, charged, written_off, checksum }
    }
}

/// What the batch decided holds while the hub's total is at most this, and its fence is the same.
#[derive(Debug, ToSql)]
#[postgres(name = "hub_bound")]
pub struct HubBound {
    id: i32,
    total: i64,
    fence: Option<i64>,
}

impl HubBound {
    pub fn new(hub: HubId, total: Amount, fence: Option<Epoch>) -> Self {
        Self {
            id: hub.0.into(),
            total: saturating_int8(total.0),
            fence: fence.map(|it| it.0.into()),
        }
    }
}

#[derive(Debug, ToSql)]
#[postgres(name = "revenue_write")]
pub struct RevenueWrite {
    unit: i32,
    hub: i32,
    epoch: i64,
    amount: i64,
    late: i64,
    checksum: i64,
}

impl RevenueWrite {
    pub fn new(unit: i32, hub: HubId, epoch: Epoch, amount: Amount, late: Amount) -> Self {
        let sums @ [amount, late] = [amount, late].map(|it| it.0.cast_signed());
        let (hub, epoch) = (hub.0.into(), epoch.0.into());
        Self { unit, hub, epoch, amount, late, checksum: of_sums((hub, epoch), &sums) }
    }
}

#[derive(Debug, ToSql)]
#[postgres(name = "received_write")]
pub struct ReceivedWrite {
    unit: i32,
    day: i32,
    hub: i32,
    amount: i64,
    checksum: i64,
}

impl ReceivedWrite {
    pub fn new(unit: i32, day: Day, hub: HubId, amount: Amount) -> Self {
        let (day, hub, amount) = (day.0.cast_signed(), hub.0.into(), amount.0.cast_signed());
        Self { unit, day, hub, amount, checksum: of_sums((day, hub), &[amount]) }
    }
}

#[derive(Debug, ToSql)]
#[postgres(name = "receipt_write")]
pub struct ReceiptWrite {
    unit: i32,
    hub: i32,
    account: i64,
    epoch: i64,
    total: Vec<u8>,
    body: Vec<u8>,
}

impl ReceiptWrite {
    pub fn new(unit: i32, voucher: &Voucher, receipt: &Receipt) -> Self {
        let AccountId { hub, index } = voucher.account;
        let key @ (hub, account, epoch) =
            (hub.0.into(), index.0.into(), receipt.statement.epoch.0.into());
        let total = total_column(voucher.total);
        Self { unit, hub, account, epoch, total, body: seal(key, &(voucher, receipt)) }
    }
}

#[derive(Debug, ToSql)]
#[postgres(name = "pair_write")]
pub struct PairWrite {
    unit: i32,
    hub: i32,
    account: i64,
    epoch: i64,
    taken: i64,
    checksum: i64,
    highest: Vec<u8>,
    start: Option<Vec<u8>>,
}

impl PairWrite {
    pub fn new(unit: i32, account: AccountId, epoch: Epoch, takings: PairTakings) -> Self {
        let key @ (hub, account) = (account.hub.0.into(), account.index.0.into());
        let (epoch, taken) = (epoch.0.into(), takings.taken.0.cast_signed());
        let (highest, start) = (total_column(takings.highest), takings.start.map(total_column));
        Self { unit, hub, account, epoch, taken, checksum: of_sums(key, &[taken]), highest, start }
    }
}

fn total_column(total: Amount) -> Vec<u8> {
    total.0.to_be_bytes().into()
}

#[derive(Debug, ToSql)]
#[postgres(name = "step")]
pub struct StepWrite {
    key: Vec<u8>,
    body: Vec<u8>,
    until_ms: i64,
}

impl StepWrite {
    pub fn new(step: Step, is_recovered: bool, until_ms: u64) -> Self {
        let key = Self::key(step);
        Self { body: seal(&key, &(step, is_recovered)), key, until_ms: saturating_int8(until_ms) }
    }

    /// It begins with the account, so that a pair's or a hub's steps can be found.
    pub fn key((attempt, account, previous, total): Step) -> Vec<u8> {
        encode(&(account, attempt, previous, total))
    }
}
