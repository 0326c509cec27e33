//! The entries of a hub's log. A stale or repeated one does nothing.

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{
    AccountIndex, Amount, AttemptId, Attestation, Epoch, HubId, LedgerId, ProviderId, PublicKey,
    Root, Signature, Statement, Submission,
    anchor::Keep,
    feed::Page,
    hub::Stamp,
    ledger::{PendingReplacement, ValidatorInfo},
    rules::{RatesPage, RuleChange},
};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Command {
    /// [`Self::Vouchers`] in logs up to `format-14`, where a refusal as `HubFull` made no void.
    Format14Vouchers(Vec<Checked>),
    /// The next events from the ledger.
    Ledger(Page),
    /// Ends `epoch`. `at_ms` is the proposer's date, from which the lease will run (R14).
    Seal {
        epoch: Epoch,
        at_ms: u64,
    },
    /// A replica's word on the root of the newest seal (R8).
    Computed {
        replica: u8,
        root: Root,
    },
    /// Settings go through the log, so that replicas configured apart still decide alike.
    Terms(Terms),
    /// A validator's signature on the root of the newest seal. Any replica may collect one, and
    /// the log carries it to whichever replica leads when there is a quorum (S3).
    Certified {
        root: Root,
        attestation: Attestation,
    },
    /// Stops intake for good, if the ledger has closed the hub (S6).
    Drain,
    /// Changes one of the operator's rules.
    Rule(RuleChange),
    /// Says that a replica or a relay is overloaded. This and the next command change nothing in the
    /// escrow. They are in the log so that all replicas count the providers' rates alike.
    Overloaded,
    /// Some of the rates that the leader has counted, for replicas that have just started.
    Rates(RatesPage),
    Vouchers(Vec<Checked>),
    /// A client has shown this statement under the hub's signature. A hub that lacks it stops (R7).
    Shown(Statement),
    /// Anchors of providers' stores.
    Anchors(Vec<Keep>),
}

/// A submission, after a replica has tried its signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Checked {
    /// The account's signer signed it (R1).
    Signed(Payment),
    /// The replica had no key for the account. Its copy may lag, so only the log can say
    /// whether the account exists (R3).
    KeyUnknown(AccountIndex),
    /// The same for a [repeat](Stamp::is_repeat), whose refusal must void its other copies.
    KeyUnknownRepeat(Attempt),
}

/// What all copies of one submission have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Attempt {
    pub id: [u8; 8],
    pub account: AccountIndex,
    pub provider: ProviderId,
    pub total: Amount,
}

impl From<&Payment> for Attempt {
    fn from(&Payment { account, provider, total, attempt, .. }: &Payment) -> Self {
        Self { id: attempt.0, account, provider, total }
    }
}

/// A submission without its hub, which the log implies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Payment {
    pub account: AccountIndex,
    pub provider: ProviderId,
    pub total: Amount,
    pub attempt: AttemptId,
    pub price: Option<Amount>,
    pub signature: Signature,
    pub stamp: Stamp,
}

impl From<&Submission> for Payment {
    fn from(&Submission { voucher, attempt, price }: &Submission) -> Self {
        let (provider, total, signature) = (voucher.provider, voucher.total, voucher.signature);
        let (account, stamp) = (voucher.account.index, Stamp::default());
        Self { account, provider, total, attempt, price, signature, stamp }
    }
}

/// The hub's settings: the leader's own `limits`, and a copy of what the ledger says about the hub.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Terms {
    pub limits: Limits,
    /// How long the hub may return receipts after the seal of its newest posted root (R14).
    pub lease_ms: u64,
    /// Whose state this is, once the ledger has confirmed it. Each replica checks its own
    /// configuration against this.
    pub name: Option<(LedgerId, HubId)>,
    /// The hub's cold key.
    pub owner: Option<PublicKey>,
    /// The keys of the relays that may submit any provider's vouchers.
    pub relays: Vec<PublicKey>,
    /// The most pairs that the hub may hold. Validators refuse a root with more (S1).
    pub max_pairs: u32,
    /// The validators whose signatures the ledger counts, and how many of them must sign a root.
    pub validators: Vec<ValidatorInfo>,
    pub quorum: u8,
    /// The announced replacement of one of those. It takes effect with the first root after its
    /// notice that a quorum of the new set has signed, so the incoming validator is asked too.
    pub replacement: Option<PendingReplacement>,
}

impl Default for Terms {
    /// The terms of a hub that has not read the ledger yet, and so has no accounts and no lease.
    fn default() -> Self {
        Self {
            // A stored log is replayed from these terms, so they do not follow the setting's default.
            limits: Limits { retry_horizon: 1 << 24 },
            lease_ms: 0,
            name: None,
            owner: None,
            relays: Vec::new(),
            max_pairs: u32::MAX,
            validators: Vec::new(),
            quorum: u8::MAX,
            replacement: None,
        }
    }
}

impl Terms {
    /// The validators that are asked to sign, the incoming one included.
    pub fn signers(&self) -> impl Iterator<Item = &ValidatorInfo> {
        self.validators.iter().chain(self.replacement.as_ref().map(|pending| &pending.new))
    }

    pub(crate) fn has_signer(&self, key: PublicKey) -> bool {
        self.signers().any(|validator| validator.key == key)
    }
}

/// The limits on memory that a hub's operator chooses. The limit on pairs is on the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// How many overtaken statements are kept for retries (R4), at 36 bytes each. Size it to
    /// outlast a failover at the hub's peak rate.
    pub retry_horizon: u32,
}

impl Default for Limits {
    /// That is 21 s at 2,500,000 a second. Only the index, of 32 MiB, is allocated before it is used.
    fn default() -> Self {
        Self { retry_horizon: 50 << 20 }
    }
}
