//! The calls whose orders may have left, and that a retry or the provider may yet need to hear of.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_orders::CallId;
use meterline_protocol::Amount;

use crate::{pair::MAX_REMEMBERED, wallet::Payee};

/// A call that its provider has ended is dropped at this age. Only the provider says whether it
/// still has an answer, so this is far above what a gateway keeps one for.
const KEPT_MS: u64 = 3_600_000;
/// Among many it is this, which is a gateway's usual time for the work and for keeping its answer.
const KEPT_IF_BUSY_MS: u64 = 1_000_000;
const MAX_CALLS: usize = 1 << 20;
/// How many calls pass between two searches for those.
const SWEEP_EVERY: u64 = 256;

/// The hashes of a request that has an idempotency key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Fingerprint {
    /// Of what names a call: the key, who uses it, and what is asked for.
    pub call: [u8; 16],
    /// Of whatever else may change its answer. A retry must have the same.
    pub details: [u8; 16],
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SentCall {
    pub(crate) id: CallId,
    pub(crate) payee: Payee,
    pub(crate) origin: String,
    pub(crate) spender: String,
    pub(crate) day: crate::Day,
    /// What counts against its spender's budget.
    pub(crate) held: Amount,
    pub(crate) fingerprint: Option<Fingerprint>,
    /// How often a retry has taken it over.
    pub(crate) resumptions: u8,
    /// Whether its provider need not be told that it went unanswered.
    pub(crate) has_ended: bool,
}

/// By a call's number, with an index of the newest call that has each [name](Fingerprint::call).
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
#[borsh(init = index)]
pub struct SentCalls(pub(crate) BTreeMap<u64, SentCall>, #[borsh(skip)] BTreeMap<[u8; 16], u64>);

impl PartialEq for SentCalls {
    fn eq(&self, other: &Self) -> bool {
        self.0 == other.0
    }
}

impl Eq for SentCalls {}

impl SentCalls {
    fn index(&mut self) {
        self.1 =
            self.0.iter().filter_map(|(call, it)| Some((it.fingerprint?.call, *call))).collect();
    }

    pub(crate) fn named(&self, fingerprint: Fingerprint) -> Option<(u64, &SentCall)> {
        let call = *self.1.get(&fingerprint.call)?;
        Some((call, self.0.get(&call)?))
    }

    pub(crate) fn put(&mut self, call: u64, sent: &SentCall) {
        if call.is_multiple_of(SWEEP_EVERY) {
            let kept_ms = if self.0.len() > MAX_REMEMBERED { KEPT_IF_BUSY_MS } else { KEPT_MS };
            let ended = self.0.iter().filter(|it| it.1.has_ended);
            let old = ended.take_while(|it| it.1.id.unix_ms() + kept_ms <= sent.id.unix_ms());
            Vec::from_iter(old.map(|it| *it.0)).into_iter().for_each(|it| self.remove(it));
        }
        self.1.extend(sent.fingerprint.map(|it| (it.call, call)));
        if self.0.insert(call, sent.clone()).is_none() && self.0.len() > MAX_CALLS {
            let ended = self.0.iter().take(MAX_REMEMBERED).find(|it| it.1.has_ended);
            let oldest = ended.or(self.0.first_key_value()).map_or(call, |it| *it.0);
            self.remove(oldest);
        }
    }

    pub(crate) fn remove(&mut self, call: u64) {
        let name = self.0.remove(&call).and_then(|it| Some(it.fingerprint?.call));
        if let Some(name) = name.filter(|it| self.1.get(it) == Some(&call)) {
            self.1.remove(&name);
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
            self.remove(call);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_wallet_knows_each_named_call_for_as_long_as_a_gateway_keeps_its_answer() {
        let (mut calls, zeros) = (SentCalls::default(), [0; 256]);
        let blank = SentCall::deserialize(&mut &zeros[..]).unwrap();
        let name =
            |call: u64| Fingerprint { call: u128::from(call).to_le_bytes(), details: [0; 16] };
        for call in 1..=100_000 {
            let (id, fingerprint) = (CallId::new(20 * call, 0), Some(name(call)));
            calls.put(call, &SentCall { id, fingerprint, has_ended: true, ..blank.clone() });
        }
        let calls: SentCalls = borsh::from_slice(&borsh::to_vec(&calls).unwrap()).unwrap();
        let is_known = |minutes_ago: u64| calls.named(name(100_000 - 3000 * minutes_ago)).is_some();
        assert_eq!([0, 15, 30].map(is_known), [true, true, false]);
    }
}
