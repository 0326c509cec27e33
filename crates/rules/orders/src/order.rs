//! What a payer signs to spend its balance.

use std::{cmp::Ordering, fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{Amount, Domain, LedgerId, PublicKey, Voucher, encode};
use serde::{Deserialize, Serialize};

/// The most calls that one order may list as unanswered.
pub const MAX_UNANSWERED: usize = 64;

/// An inquiry with this `seq` asks for a refund.
pub const REFUND_SEQ: u32 = u32::MAX;
/// An inquiry with this `seq` also asks what is left of the deposit.
pub const BALANCE_SEQ: u32 = u32::MAX - 1;

/// Six bytes of Unix milliseconds, big-endian, and ten random ones. Its payer chooses it.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct CallId(#[serde(with = "hex")] pub [u8; 16]);

impl CallId {
    pub fn new(unix_ms: u64, random: u128) -> Self {
        Self((u128::from(unix_ms) << 80 | random & ((1 << 80) - 1)).to_be_bytes())
    }

    pub fn unix_ms(self) -> u64 {
        (u128::from_be_bytes(self.0) >> 80) as u64
    }
}

/// The order of its bytes, with no call to `memcmp`.
impl Ord for CallId {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        u128::from_be_bytes(self.0).cmp(&u128::from_be_bytes(other.0))
    }
}

impl PartialOrd for CallId {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl fmt::Display for CallId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&hex::encode(self.0))
    }
}

impl fmt::Debug for CallId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl FromStr for CallId {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::FromHex::from_hex(text).map(Self)
    }
}

/// An order, and the voucher that came with it. The rules trust their caller to have checked the
/// origin, and that `signer` made the signatures of both.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Order {
    pub signer: PublicKey,
    pub voucher: Voucher,
    pub call: CallId,
    /// It rises with each request of the call, so a used header is worth nothing. A payer that will
    /// not ask again sends 0, and is given no place in the queue for money.
    pub seq: u32,
    /// The most that the call may be charged. Zero makes the order an inquiry.
    pub limit: Amount,
    /// Calls that the payer has given up without an answer. At most [`MAX_UNANSWERED`].
    pub unanswered: Vec<CallId>,
    /// For a stream, the highest limit that its payer would go to, and zero for any other call.
    /// An order without it is never [queued](crate::Verdict::Queued). It moves no money, so it is not signed.
    pub reserve: Option<Amount>,
}

impl Order {
    /// What the signer signs, to spend at `origin`.
    pub fn message(&self, ledger: LedgerId, origin: &str) -> Vec<u8> {
        let Voucher { account, provider, total, .. } = self.voucher;
        let voucher = (Domain::Order.prefix(), ledger, account, provider, total);
        let count = u8::try_from(self.unanswered.len()).expect("the list is bounded");
        let mut bytes = encode(&(voucher, self.call, self.seq, self.limit, count));
        bytes.extend(self.unanswered.iter().flat_map(|id| id.0));
        bytes.extend(origin.as_bytes());
        bytes
    }

    pub fn is_inquiry(&self) -> bool {
        self.limit == Amount::ZERO
    }

    pub fn asks_for_balance(&self) -> bool {
        self.is_inquiry() && self.seq == BALANCE_SEQ
    }

    pub fn asks_for_refund(&self) -> bool {
        self.is_inquiry() && self.seq == REFUND_SEQ
    }
}
