//! All that a store keeps about one signer.

use std::{collections::BTreeMap, ops::Bound};

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{AccountId, Amount, Epoch, Signature};

use crate::{
    Call, CallId, Refunds,
    refund::{MAYBE_REFUNDED, RESTORED},
};

/// One signer's rows. A command needs all of them, but of `calls` only [those that it
/// names](crate::Command::calls).
///
/// The rows that last are boxed, because a map's smallest node has room for eleven.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Rows {
    pub balance: Balance,
    pub queue: Vec<Waiter>,
    /// An account that is missing has paid nothing, or its newest total must be asked of its hub.
    pub pairs: BTreeMap<AccountId, Box<Pair>>,
    pub attempts: BTreeMap<AttemptKey, Attempt>,
    pub calls: BTreeMap<CallId, Box<Call>>,
    pub refunds: Option<Box<Refunds>>,
}

/// A signer's money. It belongs to the key and not to one account, so it outlives a hub.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Balance {
    /// All that it has paid, less all that it was charged.
    pub unspent: Amount,
    /// The funds of its running calls.
    pub held: Amount,
    /// What is left of its due calls' funds. Once the deposit is spent, any call may use all of it.
    pub due: Amount,
    /// Credit that answers for unpaid work, or that a backup has brought back. It buys any work that is
    /// paid in full. Until [the pledge ends](crate::PLEDGE_MS) it is not refunded, and cannot make the
    /// provider work ahead of its money a second time.
    pub pledged: Amount,
    /// The part of its pledged credit that another copy of the store may have sold or refunded.
    /// That pledge never ends by itself.
    pub doubted: Amount,
    /// What it should have pledged, and had no credit for. No call starts while there is any.
    pub unbacked: Amount,
    /// The part of its charges that may yet come back, since their answers are not known to have left.
    pub unconfirmed: Amount,
    /// How far its running streams' reserves are above their funds.
    pub reserved: Amount,
    /// How many of its calls' rows have never run.
    pub unused_rows: u32,
    /// A call with no row has expired if its id is no later than this.
    pub floor_ms: u64,
    /// When `unspent` last changed, in Unix seconds.
    pub changed_s: u32,
    /// When it last made a pledge, or used pledged credit, in Unix seconds.
    pub pledged_s: u32,
    /// Whether it has asked for a refund that a pledge held back, and has begun no call since.
    pub awaits_pledge: bool,
}

/// A call that was short of money. Later calls leave `amount` for it, so that wallets on one account
/// cannot starve each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Waiter {
    pub call: CallId,
    pub amount: Amount,
    pub has_started: bool,
    pub until_ms: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pair {
    /// The highest proven total, whoever was paid by it, and its voucher's signature.
    pub newest: Amount,
    pub signature: Option<Signature>,
    /// The latest epoch on any of its receipts.
    pub epoch: Epoch,
    /// In rising order. Each ends at an open attempt.
    pub gaps: Vec<Gap>,
    /// What it has paid that does not fit under the cap yet.
    pub over_cap: Amount,
    /// Its hub is frozen and its attempts are decided, so later receipts are ignored.
    pub is_final: bool,
    /// The run of the store in which its hub was last asked for its total.
    pub run: u64,
    /// What the ledger counts as refunded to the account, beyond what the signer's row of refunds has.
    pub repaid_before: Amount,
    /// Paid attempts whose calls' rows do not name them yet, oldest first.
    pub unclaimed: Vec<Unclaimed>,
}

/// An attempt that was found paid by a command about another call, or about none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Unclaimed {
    pub call: CallId,
    pub attempt: AttemptKey,
    pub until_ms: u64,
}

impl Pair {
    /// Whether it is known to have paid, under this signer's key.
    pub(crate) fn has_paid(&self) -> bool {
        self.signature.is_some() || self.newest > Amount::ZERO
    }

    /// Whether its total cannot be shown to its payer, since a conversion found no voucher for it.
    pub(crate) fn lacks_proof(&self) -> bool {
        self.signature.is_none() && self.newest > Amount::ZERO && !self.is_final
    }

    fn restore(&mut self) {
        let Self { newest, signature, epoch, is_final, repaid_before, .. } = *self;
        *self = Self { newest, signature, epoch, is_final, repaid_before, ..Self::default() };
    }

    /// Notes that the total has reached this voucher. The rise is a gap until it is explained.
    pub(crate) fn raise(&mut self, total: Amount, signature: Signature) {
        if total > self.newest {
            self.gaps.push(Gap { from: self.newest, to: total });
            (self.newest, self.signature) = (total, Some(signature));
        } else if total == self.newest {
            self.signature.get_or_insert(signature);
        }
    }
}

/// The totals in `(from, to]` are below the pair's newest, and no receipt for them has been seen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Gap {
    pub from: Amount,
    pub to: Amount,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize)]
pub struct AttemptKey {
    pub account: AccountId,
    pub total: Amount,
    pub id: [u8; 8],
}

/// A voucher that may have been sent to its hub, and whose outcome is not known.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attempt {
    pub signature: Signature,
    pub opened_ms: u64,
    /// Only totals above this can be presumed paid by it. It is zero unless its step had a price.
    pub low: Amount,
    /// The call whose order brought the voucher.
    pub call: Option<CallId>,
}

/// A row's new value. `None` removes the row.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Change {
    Balance(Balance),
    Queue(Vec<Waiter>),
    Pair(AccountId, Option<Pair>),
    Attempt(AttemptKey, Option<Attempt>),
    Call(CallId, Option<Call>),
    Refunds(Option<Box<Refunds>>),
}

impl Rows {
    /// The rows of a signer that has only credit.
    pub fn with_credit(unspent: Amount) -> Self {
        Self { balance: Balance { unspent, ..Balance::default() }, ..Self::default() }
    }

    /// Whether a store need not keep them.
    pub fn is_empty(&self) -> bool {
        self.pairs.is_empty() && *self == Self::default()
    }

    pub fn apply(&mut self, change: Change) {
        match change {
            Change::Balance(balance) => self.balance = balance,
            Change::Queue(queue) => self.queue = queue,
            Change::Pair(account, pair) => set(&mut self.pairs, account, pair.map(Box::new)),
            Change::Attempt(key, attempt) => set(&mut self.attempts, key, attempt),
            Change::Call(id, call) => set(&mut self.calls, id, call.map(Box::new)),
            Change::Refunds(refunds) => self.refunds = refunds,
        }
    }

    /// What a restored backup keeps: the credit, and the totals from which it catches up. The store that
    /// it was made from went on to decide its attempts and to take orders, so every earlier order expires.
    /// It may have sold or refunded any of the credit, so that is pledged, and cannot become cash again.
    pub fn restore(&mut self, now_ms: u64) {
        let Balance { unspent, pledged, floor_ms, .. } = self.balance;
        if unspent > Amount::ZERO || self.refunds.is_some() {
            let row = self.refunds.get_or_insert_default();
            // A transfer that fails becomes credit again.
            let all = unspent + row.transfer.as_ref().map_or(Amount::ZERO, |it| it.amount);
            // Pledged credit with no note may be an earlier backup's, whose row was repaired since.
            if !row.paid.contains_key(&RESTORED) {
                row.paid.insert(MAYBE_REFUNDED, pledged);
            }
            row.set_restored(all, row.paid_for(RESTORED).min(pledged));
        }
        let refunds = self.refunds.take().map(|it| Refunds { request: None, ..*it }.into());
        let mut pairs = std::mem::take(&mut self.pairs);
        pairs.retain(|_, pair| pair.has_paid());
        pairs.values_mut().for_each(|pair| pair.restore());
        *self = Self { refunds, pairs, ..Self::with_credit(unspent) };
        (self.balance.pledged, self.balance.doubted) = (unspent, unspent);
        self.balance.floor_ms = floor_ms.max(now_ms);
        self.balance.changed_s = (now_ms / 1000) as u32;
    }

    /// The accounts that a sweep must look at, since they have open attempts or money over the cap.
    pub fn undecided(&self) -> impl Iterator<Item = AccountId> {
        let is_undecided = |account, pair: &Pair| {
            pair.over_cap > Amount::ZERO || self.attempts_of(account).next().is_some()
        };
        self.pairs
            .iter()
            .filter(move |(account, pair)| is_undecided(**account, pair))
            .map(|it| *it.0)
    }

    /// An account's open attempts, lowest first.
    pub fn attempts_of(&self, account: AccountId) -> impl Iterator<Item = (AttemptKey, Attempt)> {
        self.attempts_within(account, Amount::ZERO, Amount::MAX)
    }

    /// Those with totals in `(from, to]`.
    pub(crate) fn attempts_within(
        &self,
        account: AccountId,
        from: Amount,
        to: Amount,
    ) -> impl DoubleEndedIterator<Item = (AttemptKey, Attempt)> {
        let last_at = |total| AttemptKey { account, total, id: [u8::MAX; 8] };
        let range = (Bound::Excluded(last_at(from)), Bound::Included(last_at(to.max(from))));
        self.attempts.range(range).map(|(key, attempt)| (*key, *attempt))
    }
}

fn set<K: Ord, V>(map: &mut BTreeMap<K, V>, key: K, value: Option<V>) {
    match value {
        Some(value) => drop(map.insert(key, value)),
        None => drop(map.remove(&key)),
    }
    if map.is_empty() {
        // This frees the last node, which every idle signer would otherwise keep.
        map.clear();
    }
}
