//! The conversation between a client and a hub, which a [relay](crate::relay) can also carry.
//!
//! The client opens with [`Request::Hello`] and waits for [`Reply::Welcome`]. Submissions are
//! numbered in the order in which they are sent, from 0, and each is answered once. Queries carry
//! an id, and are answered in any order. If the connection ends, every unanswered outcome is
//! unknown: send the same submissions again, in the same order, to any replica.

use borsh::{BorshDeserialize, BorshSerialize, io};
use serde::{Deserialize, Serialize};

use crate::{
    AccountIndex, AccountLeaf, Amount, AttemptId, Delegation, Epoch, GroupProof, Height, HubId,
    LedgerId, ProviderId, PublicKey, Receipt, Refusal, Statement, Submission, Voucher,
    anchor::{Anchor, Keep, Part},
    field,
    rules::{RatesPage, RuleChange, Rules},
};

/// The longest frame that a hub reads.
pub const MAX_REQUEST: usize = 64 << 10;
/// The longest frame that a hub writes.
pub const MAX_REPLY: usize = 1 << 20;
/// The most [`Release`]s that a hub keeps for one account.
pub const MAX_RELEASES: usize = 64;
/// The most submissions in one frame.
pub const MAX_SUBMISSIONS: usize = 512;
/// The most delegations in one frame. Each costs the server a signature check.
pub const MAX_DELEGATIONS: usize = 16;
/// The most queries of a provider's connection that a hub works on at once...
pub const MAX_QUERIES: usize = 32;
/// ...and of a relay's.
pub const MAX_RELAY_QUERIES: usize = 512;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Request {
    Hello(Hello),
    Submit(Vec<(Submission, Stamp)>),
    Ask {
        id: u32,
        query: Query,
    },
    /// Lets this connection submit the vouchers of further providers. It has no answer.
    Delegate(Vec<Delegation>),
    /// Asks for a [`Reply::Pong`], which shows that the connection is alive.
    Ping,
    /// Says that the submissions which were answered [`Answer::Again`] now follow, in their order.
    /// Until then a relay that had no room puts off all later ones, so that none overtakes them.
    Resume,
    /// Shows the hub a receipt that it gave. One that lacks it stops for good, before it reads this
    /// connection's next request. It has no answer.
    Show(Box<Receipt>),
}

/// It has the bytes of a [`Request::Submit`], and leaves the submissions where they are.
pub struct Submit<I>(pub I);

impl<'a, I> BorshSerialize for Submit<I>
where
    I: ExactSizeIterator<Item = (&'a Submission, &'a Stamp)> + Clone,
{
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        const VARIANT: u8 = 1;
        let count = u32::try_from(self.0.len()).map_err(|_| io::ErrorKind::InvalidData)?;
        BorshSerialize::serialize(&(VARIANT, count), writer)?;
        self.0.clone().try_for_each(|stamped| BorshSerialize::serialize(&stamped, writer))
    }
}

impl Request {
    /// Submits first copies, for a sender that has heard of no voids.
    pub fn submit(submissions: impl IntoIterator<Item = Submission>) -> Self {
        Self::Submit(submissions.into_iter().map(|it| (it, Stamp::default())).collect())
    }
}

/// Goes with each copy of a submission as far as the hub's log, so that a copy which a stalled
/// replica or relay has held is not accepted after its sender was refused (R3).
///
/// If the hub refuses a repeat for a reason that is not [final](Refusal::is_final), it records a
/// *void* under the next number. It never accepts a copy of that voucher with a lower stamp.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Stamp {
    /// The sender's last [`Reply::Voids`], or 0. It must have been heard while the outcome was still
    /// awaited. A relay cannot know that, so it never changes this.
    pub voids: u64,
    /// Whether an earlier copy of this attempt may still be on its way, whoever sent it.
    pub is_repeat: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Hello {
    pub version: u16,
    pub ledger: LedgerId,
    pub hub: HubId,
    pub party: Party,
}

/// Whom a connection speaks for. Its TLS certificate must hold that party's registered key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize)]
pub enum Party {
    /// May only ask what is public. Welcome even at a replica that is not serving.
    Anyone,
    /// By the provider's hot key. It may submit its own vouchers.
    Provider(ProviderId),
    /// By the account's owner key or its signer key. It may only ask.
    Payer(AccountIndex),
    /// The hub's operator, by the hub's hot key or its owner's key.
    Operator,
    /// One of the relays that the ledger lists for the hub. It may act for any provider.
    Relay,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Reply {
    Welcome,
    /// The hub's last words on this connection.
    Goodbye(Goodbye),
    Answers(Answers),
    Found {
        id: u32,
        result: Result<Finding, Denied>,
    },
    /// The client's submissions wait their turn behind others, which the server is answering. It is
    /// also the answer to a ping meanwhile.
    SlowDown,
    /// This payer has a large part of what the client has waiting. The client does its
    /// other payers a favour if it sends none of this one's vouchers for `ms`.
    HoldBack {
        account: AccountIndex,
        ms: u16,
    },
    Pong,
    /// A relay's answer to a ping while it cannot reach the hub. It keeps trying, and it keeps the
    /// submissions, but the client should look for another way meanwhile. A relay also sends it
    /// unasked when it loses the hub, and then a `Pong` when it has the hub again.
    CutOff,
    /// How many voids the hub has recorded, for the client's next [`Stamp`]s. It goes ahead of
    /// answers when the number has risen.
    Voids(u64),
}

/// The answers to a run of submissions with consecutive numbers.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Answers {
    /// The number of the first. Numbers wrap around.
    pub first: u32,
    /// Whether a relay sent these submissions to the hub more than once. If it did, an earlier copy
    /// may have been accepted, which [some refusals](Refusal::may_hide_a_receipt) do not show. After
    /// [`Answer::Again`] such a copy may still be on its way.
    pub resent: bool,
    pub answers: Vec<Answer>,
    /// Covers the statements of those that are receipted, in order. It is absent if there are none.
    pub proof: Option<GroupProof>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Goodbye {
    #[error("this replica is not serving: try another")]
    Elsewhere,
    #[error("the hub speaks version {speaks} of the protocol: use a client that does")]
    Version { speaks: u16 },
    #[error("this is hub {hub} of ledger {ledger}: check the address")]
    WrongHub { ledger: LedgerId, hub: HubId },
    #[error("the hub knows no such party: register on the ledger, and wait for the next block")]
    UnknownParty,
    #[error("the connection's key is not the one registered for that party")]
    WrongKey,
    #[error("{0}")]
    Malformed(String),
    #[error("too many connections, in all or of this party: close some, or try another replica")]
    Crowded,
    #[error(
        "this connection has not proved the current key of provider {provider}: only that provider may submit its vouchers"
    )]
    NotYours { provider: ProviderId },
    #[error("the hub's operator refuses the vouchers of provider {provider}: ask the operator why")]
    Refused { provider: ProviderId },
}

/// The outcome of one submission (R3).
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Answer {
    Receipted(Step),
    Refused(Refusal),
    /// The outcome is unknown: it may have been accepted, with no lease to say so, or its stamp is
    /// too old. Send the same submission again, after a pause.
    Again,
}

/// The part of a statement that its voucher does not already say.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Step {
    pub previous: Amount,
    pub epoch: Epoch,
    pub attempt: AttemptId,
}

/// As one record, like a [`Submission`].
impl BorshDeserialize for Step {
    #[inline]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let bytes = <[u8; 20]>::deserialize_reader(reader)?;
        Ok(Self {
            previous: Amount(u64::from_le_bytes(field(&bytes, 0))),
            epoch: Epoch(u32::from_le_bytes(field(&bytes, 8))),
            attempt: AttemptId(field(&bytes, 12)),
        })
    }
}

impl Step {
    pub fn statement(self, ledger: LedgerId, voucher: &Voucher) -> Statement {
        let (Self { previous, epoch, attempt }, &Voucher { account, provider, total, .. }) =
            (self, voucher);
        Statement { ledger, account, provider, previous, total, epoch, attempt }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Query {
    /// Public. How this replica is doing.
    Status,
    /// For its payer. An account's standing, no older than the query.
    Balance {
        account: AccountIndex,
    },
    /// For its two parties. A pair's newest voucher and receipt, no older than the query.
    Pair {
        account: AccountIndex,
        provider: ProviderId,
    },
    /// Public. What this replica has answered since it started.
    Traffic,
    /// For the operator of a hub that is closed on the ledger. It stops intake for good, and is
    /// answered with the status once that is in the hub's log. Asking again does nothing, so ask
    /// until the status says [`Retirement::Drained`].
    Drain,
    /// For the operator and its relays. The operator's rules, no older than the query.
    Rules,
    /// For the operator. It is answered with the rules as they are after the change was tried.
    ChangeRule(RuleChange),
    /// For a relay. One page of the providers' rates. The relay also says whether vouchers for this
    /// hub are queueing there, since no rate may be earned meanwhile.
    Rates {
        from: ProviderId,
        is_overloaded: bool,
    },
    /// For a relay that cannot read the ledger. The hot keys of the next providers, in order.
    Keys {
        from: ProviderId,
    },
    /// For its payer. What was released for each of an account's recent requests for a withdrawal.
    Releases {
        account: AccountIndex,
    },
    /// Retired, like the next two. Whoever asks is told that there are [none](Finding::Marks).
    Marks {
        provider: ProviderId,
    },
    KeepMark {
        provider: ProviderId,
        mark: [u8; 152],
    },
    MarksWith {
        provider: ProviderId,
        token: u64,
    },
    /// For its provider, or with a [token](Anchor::token), which selects one. The anchors of its stores,
    /// no older than the query.
    Anchors {
        provider: ProviderId,
        part: Part,
        token: Option<u64>,
    },
    /// For its provider. It is answered once it is in the log, with the anchor that is held instead,
    /// if any.
    KeepAnchor(Keep),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Finding {
    Status(Box<Status>),
    Balance(AccountLeaf),
    Pair(Option<Box<(Voucher, Receipt)>>),
    Traffic(Box<Traffic>),
    Rules(Box<Rules>),
    /// `rules_version` tells a relay when to ask for the rules again.
    Rates {
        page: Box<RatesPage>,
        rules_version: u64,
    },
    Keys(Vec<PublicKey>),
    Releases(Box<Releases>),
    /// An empty list.
    Marks([u8; 4]),
    Anchors(Vec<Anchor>),
}

/// How an account's `released` divides among its requests, which no root shows.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Releases {
    /// How many of the account's requests the hub has seen.
    pub requests: u64,
    /// The newest [`MAX_RELEASES`] of those that released anything, oldest first.
    pub newest: Vec<Release>,
}

/// One request raised its account's `released` from `from` to `to`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Release {
    /// Its number among the account's requests, from 1.
    pub request: u64,
    pub asked: Amount,
    pub from: Amount,
    pub to: Amount,
}

impl Releases {
    /// Notes the account's next request.
    pub fn note(&mut self, asked: Amount, from: Amount, to: Amount) {
        self.requests += 1;
        if from < to {
            if self.newest.len() >= MAX_RELEASES {
                self.newest.remove(0);
            }
            self.newest.push(Release { request: self.requests, asked, from, to });
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Denied {
    #[error("the replica could not answer just now: ask again, or ask another")]
    Again,
    #[error("that is not this connection's to see: connect as the party it belongs to")]
    NotYours,
    #[error("the hub knows no such account: open it on the ledger, and wait for the next block")]
    UnknownAccount,
    #[error("the hub is not closed: have its owner close it on the ledger, and wait for a block")]
    NotClosed,
    #[error("the hub is frozen: present receipts and take refunds on the ledger")]
    Frozen,
}

/// The upper bounds of [`Traffic::waits`], whose last bucket has none.
pub const WAIT_BOUNDS_US: [u64; 15] = [
    500, 1_000, 2_000, 3_000, 5_000, 7_500, 10_000, 15_000, 20_000, 30_000, 50_000, 100_000,
    250_000, 1_000_000, 3_000_000,
];

/// One replica's answers to submissions since it started, retries included.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Traffic {
    pub receipted: u64,
    pub refused: u64,
    pub again: u64,
    /// How many took how long, from entering a batch until their answer was signed.
    pub waits: [u64; WAIT_BOUNDS_US.len() + 1],
    pub waited_us: u64,
}

/// One replica's view of its hub. It may lag.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Status {
    pub replica: u8,
    pub leader: Option<u8>,
    pub serving: bool,
    /// The replicas that it waits for at the restart barrier (R7).
    pub waiting_for: Vec<u8>,
    /// The epoch that new receipts go into.
    pub epoch: Epoch,
    /// The newest epoch whose root this replica has computed.
    pub computed: Epoch,
    /// The newest epoch whose root it has seen in a block.
    pub posted: Epoch,
    /// When the newest seal was made, and when this replica had its root: Unix milliseconds.
    pub sealed_at_ms: u64,
    pub computed_at_ms: u64,
    /// The next block that it will apply.
    pub next_block: Height,
    pub frozen: bool,
    /// Set once the hub has met a root or a receipt that it lacks. It has then stopped for good.
    pub foreign_root: Option<ForeignRoot>,
    pub retirement: Retirement,
    pub accounts: u32,
    pub pairs: u64,
    /// The most pairs that the ledger lets this hub hold.
    pub pair_limit: u64,
    /// The hot key's balance on the ledger, which pays the fee of each root. It is `None` until
    /// this replica has reached the ledger.
    pub fee_balance: Option<Amount>,
    /// What the ledger charges for one root.
    pub root_fee: Amount,
    pub quorum: u8,
    pub validators: Vec<ValidatorStatus>,
    /// How many vouchers have ever raised a total.
    pub receipts: u64,
    /// How this replica checks signatures.
    pub verifier: String,
}

/// What a replica tells its own process, for metrics and health checks. It is no message.
pub struct Vitals {
    /// What anyone may ask for.
    pub public: (Status, Traffic),
    pub epoch_ms: u64,
    /// It is 0 until the hub has read the ledger.
    pub lease_ms: u64,
    /// The newest block that this replica has heard of.
    pub ledger_height: Height,
    /// What it has sent to its fellow replicas since it started.
    pub replication_sent_bytes: u64,
    /// The same, for providers, relays and all others that connect to it.
    pub client_sent_bytes: u64,
    /// How many voters serve beyond a majority. A group of one has no such figure.
    pub spare_replicas: Option<usize>,
}

/// A root or a receipt under the hub's key, of which the hub has no record. Either the hub was
/// restored from a backup and has forgotten receipts, or someone else holds its hot key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[error(
    "this hub has no record of a root or a receipt that its key signed for epoch {epoch}, so it has \
     stopped for good. It was restored from a backup, or its hot key is stolen. Have its owner freeze it"
)]
pub struct ForeignRoot {
    pub epoch: Epoch,
}

/// How far a hub has come towards being retired (S6).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Retirement {
    #[default]
    Open,
    /// The ledger takes no new accounts or deposits for the hub, which still takes vouchers.
    Closed,
    /// The hub takes no new vouchers, but some of its receipts are not in a root on the ledger yet.
    Draining,
    /// Every receipt is in a root on the ledger, so the owner can freeze the hub at no one's cost.
    Drained,
}

/// What one replica knows about one of its hub's validators.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ValidatorStatus {
    pub key: PublicKey,
    pub address: String,
    pub state: ValidatorState,
    /// The newest epoch whose leaves the validator said that it holds.
    pub holds: Epoch,
    /// What went wrong in the latest exchange, if anything.
    pub problem: String,
}

/// The outcome of a replica's latest exchange with a validator.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ValidatorState {
    #[default]
    Unreachable,
    /// It lacks the leaves of the ledger's newest root, or is taking long over an offer or a refill.
    Behind,
    /// It refused the hub's root, or answered with a signature that the ledger would not accept.
    Refusing,
    Ready,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{AccountId, Signature, encode};

    #[test]
    fn records_have_the_bytes_of_their_fields_and_no_others() {
        let account = AccountId { hub: HubId(0x0102), index: AccountIndex(0x0304_0506) };
        let (provider, total) = (ProviderId(0x0708_090a), Amount(0x0b0c_0d0e_0f10_1112));
        let signature = Signature(core::array::from_fn(|place| 100 + place as u8));
        let (voucher, attempt) =
            (Voucher { account, provider, total, signature }, AttemptId(*b"attempt!"));
        let stamped = [None, Some(Amount(u64::MAX - 1))].map(|price| {
            let (submission, bytes) =
                (Submission { voucher, attempt, price }, encode(&(voucher, attempt, price)));
            assert_eq!(encode(&submission), bytes);
            assert_eq!(Submission::try_from_slice(&bytes).unwrap(), submission);
            assert!((0..bytes.len()).all(|end| Submission::try_from_slice(&bytes[..end]).is_err()));
            (submission, Stamp { voids: 9, is_repeat: price.is_some() })
        });
        assert!(Submission::try_from_slice(&encode(&(voucher, attempt, 2u8, total))).is_err());
        let borrowed = Submit(stamped.iter().map(|(submission, stamp)| (submission, stamp)));
        assert_eq!(encode(&borrowed), encode(&Request::Submit(stamped.into())));
        let step = Step { previous: total, epoch: Epoch(0x2122_2324), attempt };
        assert_eq!(Step::try_from_slice(&encode(&step)).unwrap(), step);
    }
}
