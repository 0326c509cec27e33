//! All that clients sent and got back. The checker sees nothing of a node but this.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use meterline_protocol::{
    AccountId, Amount, Epoch, HubId, ProviderId, PublicKey, Refusal, Root, Statement, Submission,
    ledger::{Block, Executed, Transaction},
};
use parking_lot::Mutex;

use crate::{lease::Lease, world::Millis};

pub type Shared = Arc<Mutex<Record>>;
pub type Pair = (AccountId, ProviderId);

/// Moments are in the order that things truly happened, even within one millisecond.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment {
    pub ms: Millis,
    pub order: u64,
}

#[derive(Clone, Debug, Default)]
pub struct Record {
    /// The first hub's machines, in a run in which an operator changes its members.
    pub setups: Vec<crate::fleet::Setup>,
    pub now: Moment,
    pub exchanges: Vec<Exchange>,
    /// What providers and relays wrote to hubs.
    pub transmissions: BTreeMap<SubmissionId, Transmissions>,
    /// What hubs said, when asked for a pair's newest statement.
    pub readings: Vec<Statement>,
    pub transactions: Vec<(Transaction, Executed)>,
    /// The blocks as they were seen while they were new.
    pub blocks: Vec<Block>,
    /// All the money that each account's payer has so much as tried to deposit.
    pub offered: BTreeMap<AccountId, Amount>,
    /// The replicas that were seen to lead each hub once it served.
    pub leaders: BTreeMap<HubId, BTreeSet<u8>>,
    pub leases: BTreeMap<HubId, Lease>,
    /// Everyone has been paid, and only the notice of a validator's replacement is still running.
    pub awaits_replacement: bool,
    /// What was wrong at first sight.
    pub violations: Vec<String>,
    highest: BTreeMap<Pair, Amount>,
    tallies: BTreeMap<String, u64>,
}

/// What all copies of a submission have in common: its pair, its total and its attempt.
pub type SubmissionId = (Pair, Amount, [u8; 8]);

pub fn identify(submission: &Submission) -> SubmissionId {
    let voucher = &submission.voucher;
    ((voucher.account, voucher.provider), voucher.total, submission.attempt.0)
}

/// How often one submission was written to a hub, and when that first happened.
#[derive(Clone, Copy, Debug)]
pub struct Transmissions {
    pub first: Moment,
    pub copies: usize,
}

/// One submission, and what became of it.
#[derive(Clone, Copy, Debug)]
pub struct Exchange {
    pub submission: Submission,
    pub forged: bool,
    /// Which of its provider's bare links carried it, unless the library did.
    pub link: Option<usize>,
    pub sent: Moment,
    /// The pair's highest total that any client had a receipt for by then.
    pub floor: Amount,
    pub answer: Option<Answer>,
}

#[derive(Clone, Copy, Debug)]
pub struct Answer {
    pub at: Moment,
    pub outcome: Result<Statement, Refusal>,
    /// Whether a bare link said that it went out more than once.
    pub resent: bool,
    /// Whether the client said that the refusal leaves the outcome unknown. Nothing else excuses a
    /// charge without a receipt.
    pub is_inconclusive: bool,
}

/// What a till says of a submission.
pub struct Told {
    pub outcome: Result<Statement, Refusal>,
    pub resent: bool,
    pub is_inconclusive: bool,
}

impl Exchange {
    pub fn pair(&self) -> Pair {
        (self.submission.voucher.account, self.submission.voucher.provider)
    }

    pub fn total(&self) -> Amount {
        self.submission.voucher.total
    }

    /// Whether its caller was told that it is not charged.
    pub fn was_refused(&self) -> bool {
        self.answer.is_some_and(|answer| answer.outcome.is_err() && !answer.is_inconclusive)
    }

    pub fn statement(&self) -> Option<Statement> {
        self.answer?.outcome.ok()
    }
}

/// How things stood when all was settled.
#[derive(Clone, Debug, Default)]
pub struct Closing {
    /// Every block after genesis, read afresh.
    pub blocks: Vec<Block>,
    pub balances: BTreeMap<PublicKey, Amount>,
    /// Each pair's newest statement, by its hub's word.
    pub newest: BTreeMap<Pair, Statement>,
    pub pools: BTreeMap<HubId, Amount>,
    pub roots: BTreeMap<(HubId, Epoch), Root>,
}

impl Record {
    fn tick(&mut self) -> Moment {
        self.now.order += 1;
        self.now
    }

    /// Counts something that no answer or block shows.
    pub fn tally(&mut self, kind: String) {
        *self.tallies.entry(kind).or_default() += 1;
    }

    pub fn saw_leader(&mut self, hub: HubId, replica: u8) {
        self.leaders.entry(hub).or_default().insert(replica);
    }

    /// How many answers there were of each kind.
    pub fn counts(&self) -> BTreeMap<String, u64> {
        let mut counts = BTreeMap::from([("seconds".into(), self.now.ms / 1000)]);
        counts.extend(self.tallies.clone());
        counts.insert("Read".into(), self.readings.len() as u64);
        let variant = |debug: String| debug.split(' ').next().unwrap_or_default().to_owned();
        let answers = self.exchanges.iter().filter_map(|exchange| exchange.answer).map(|answer| {
            answer.outcome.map_or_else(|refusal| format!("{refusal:?}"), |_| "Receipted".into())
        });
        let effects = self.blocks.iter().flat_map(|block| &block.entries).map(|entry| {
            entry.outcome.as_ref().map_or("Failed".into(), |effect| format!("{effect:?}"))
        });
        answers.chain(effects).for_each(|kind| *counts.entry(variant(kind)).or_default() += 1);
        counts
    }

    /// The pair's highest total that any client has a receipt for.
    pub fn floor(&self, pair: Pair) -> Amount {
        self.highest.get(&pair).copied().unwrap_or_default()
    }

    /// Returns the exchange's number.
    pub fn sent(&mut self, submission: Submission, forged: bool, link: Option<usize>) -> usize {
        let pair = (submission.voucher.account, submission.voucher.provider);
        let (floor, sent) = (self.floor(pair), self.tick());
        self.exchanges.push(Exchange { submission, forged, link, sent, floor, answer: None });
        self.exchanges.len() - 1
    }

    pub fn transmitted(&mut self, submission: &Submission) {
        let first = self.tick();
        let entry = self.transmissions.entry(identify(submission));
        entry.or_insert(Transmissions { first, copies: 0 }).copies += 1;
    }

    /// An overdraft is caught here and now, since a hub would not survive sealing one.
    pub fn answered(&mut self, exchange: usize, Told { outcome, resent, is_inconclusive }: Told) {
        let answer = Answer { at: self.tick(), outcome, resent, is_inconclusive };
        self.exchanges[exchange].answer = Some(answer);
        let asked = &self.exchanges[exchange];
        let ((account, provider), total) = (asked.pair(), asked.total());
        let said = outcome.map(|statement| statement.epoch);
        tracing::debug!(sent = asked.sent.ms, %account, %provider, %total, resent, "{said:?}");
        let Ok(Statement { account, provider, total, .. }) = outcome else { return };
        let highest = self.highest.entry((account, provider)).or_default();
        *highest = total.max(*highest);
        let pairs = (account, ProviderId(0))..=(account, ProviderId(u32::MAX));
        let receipted: Amount = self.highest.range(pairs).map(|(_, total)| *total).sum();
        let deposited = self.offered.get(&account).copied().unwrap_or_default();
        if receipted > deposited {
            self.violations.push(format!(
                "overdraft: account {account} has receipts for {receipted} of its {deposited}"
            ));
        }
    }
}
