//! The calls whose orders may have left, and that a retry or the provider may yet need to hear of.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_orders::CallId;
use meterline_protocol::Amount;

use crate::{pair::MAX_REMEMBERED, wallet::Payee};

/// A call that its provider has ended is dropped at this age. Only the provider says whether it
/// still has an answer, so this is far above what a gateway keeps one for.
const KEPT_MS: u64 = 3_600_000;
/// How many calls pass between two searches for those.
const SWEEP_EVERY: u64 = 256;

/// The hash of a request that has an idempotency key, and of who makes it.
pub type Fingerprint = [u8; 32];

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SentCall {
    pub(crate) id: CallId,
    pub(crate) payee: Payee,
    pub(crate) origin: String,
    pub(crate) spender: String,
    pub(crate) day: crate::Day,
    /// What counts against its spender's budget.
    pub(crate) held: Amount,
    /// A stream has none, since it cannot be fetched again.
    pub(crate) fingerprint: Option<Fingerprint>,
    /// How often a retry has taken it over.
    pub(crate) resumptions: u8,
    /// Whether its provider need not be told that it went unanswered.
    pub(crate) has_ended: bool,
}

/// By a call's number.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SentCalls(pub(crate) BTreeMap<u64, SentCall>);

impl SentCalls {
    pub(crate) fn put(&mut self, call: u64, sent: &SentCall) {
        if call.is_multiple_of(SWEEP_EVERY) {
            self.0.retain(|_, it| !it.has_ended || it.id.unix_ms() + KEPT_MS > sent.id.unix_ms());
        }
        if self.0.insert(call, sent.clone()).is_none() && self.0.len() > MAX_REMEMBERED {
            match self.0.iter().find(|it| it.1.has_ended) {
                Some((&ended, _)) => _ = self.0.remove(&ended),
                None => _ = self.0.pop_first(),
            }
        }
    }

    pub(crate) fn hold(&mut self, call: u64, amount: Amount) {
        self.0.entry(call).and_modify(|it| it.held = it.held.saturating_add(amount));
    }

    pub(crate) fn end(&mut self, call: u64, released: Amount, is_known: bool) {
        let Some(sent) = self.0.get_mut(&call) else { return };
        sent.held = sent.held.saturating_sub(released);
        sent.has_ended |= is_known;
        if is_known && !(sent.fingerprint.is_some() && sent.held > Amount::ZERO) {
            self.0.remove(&call);
        }
    }
}
