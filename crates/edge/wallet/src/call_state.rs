//! What a wallet keeps about one open call.

use std::{sync::Arc, time::Duration};

use meterline_orders::CallId;
use meterline_protocol::AccountId;

use crate::{Day, Fingerprint, Units, books::Spender, messages::Terms};

/// What the wallet knew when it signed an order.
#[derive(Clone, Copy)]
pub struct Sent {
    pub total: Units,
    /// The most that its voucher can pay.
    pub amount: Units,
    pub billed: Units,
    pub version: u64,
}

pub struct CallState {
    pub terms: Terms,
    /// The highest cost that the call can have.
    pub most: Units,
    /// The most that its orders let it be charged.
    pub limit: Units,
    /// The total of its next order.
    pub total: Units,
    /// Since when its program has left its stream unread.
    pub unread_since: Option<Duration>,
    /// Whether the server may queue it behind the streams under way.
    pub may_be_queued: bool,
    /// Whether the server has said that it started the call.
    pub has_begun: bool,
    /// Whether an order may have been acted on, although no reply says so.
    pub is_in_doubt: bool,
    /// Whether a refused call may have a place in the server's queue, or a proxy's copy may have run.
    pub may_be_recorded: bool,
    /// Whether the stream has asked for more, which it does only once the last payment has reached it.
    pub has_next_need: bool,
    pub has_ended: bool,
    /// The longest that the server has said it waits for the call's money.
    pub time_to_pay: Duration,
    /// Whether its answer is still arriving. A break can make it free, so its spender's hold stays.
    pub is_arriving: bool,
    /// What its spender will be counted as charged, and whether that is known.
    pub spenders_charge: Option<(Units, bool)>,
    /// Whether the server has said that it closed the call uncharged.
    pub is_free: bool,
    /// Whether the server has said that it will never answer the call.
    pub is_gone: bool,
    /// Whether its answer has a status below 400.
    pub has_succeeded: bool,
    /// Whether an earlier request began the call.
    pub is_resumed: bool,
    /// What that request held, for as long as no order of this one can have started the call.
    pub earlier_hold: Option<Units>,
    pub fingerprint: Option<Fingerprint>,
    pub id: CallId,
    pub origin: String,
    /// The account that pays, and whether the call has followed a move to it.
    pub account: AccountId,
    pub has_followed: bool,
    pub pair: usize,
    pub site: usize,
    pub spender: Arc<Spender>,
    pub day: Day,
    /// How much of the ceiling the call has used at another provider.
    pub used_elsewhere: Units,
    pub spent_at_start: Units,
    pub highest_limit: Units,
    /// While it is short, its part of the total ends at `need`, and is as large as `last_rise`.
    pub need: Units,
    pub last_rise: Units,
    /// How far it has raised `allowed` beyond the open calls' limits.
    pub extra: Units,
    pub highest_need: Units,
    /// Its part of its spender's waiting holds.
    pub waiting_hold: Units,
    pub seq: u32,
    pub releases_seen: u64,
    pub is_stream: bool,
    /// Whether its answer has begun, as a model's event stream.
    pub is_metered: bool,
    /// While it pays a need: the lowest limit that would let more output through.
    pub least_part: Option<Units>,
    pub is_given_up: bool,
    /// The last order that may have paid, while the environment has not been told of it.
    pub untold: Option<Sent>,
}
