//! The conversation between a provider and a relay.
//!
//! One connection carries many *channels*. Each channel is one conversation with one hub, exactly
//! as [`crate::hub`] describes it, so a provider needs only one connection for the whole fleet.
//! The provider opens a channel by sending a hello on a number that it has not used before.

use alloc::string::String;
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::PublicKey;
#[cfg(not(target_arch = "bpf"))]
use crate::hub;

/// The most relays that one hub may list.
pub const MAX_RELAYS: usize = 256;
/// The most channels that may be open on one connection. It allows four for each live hub.
pub const MAX_CHANNELS: usize = 1024;
/// The bytes that an [`Envelope`] adds to its message.
pub const ENVELOPE_BYTES: usize = 5;
/// The longest frame that a relay reads.
#[cfg(not(target_arch = "bpf"))]
pub const MAX_REQUEST: usize = hub::MAX_REQUEST + ENVELOPE_BYTES;
/// The longest frame that a relay writes.
#[cfg(not(target_arch = "bpf"))]
pub const MAX_REPLY: usize = hub::MAX_REPLY + ENVELOPE_BYTES;

/// One frame on a connection to a relay: a [`hub::Request`] or a [`hub::Reply`], and its channel.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Envelope<T> {
    pub channel: u32,
    /// A provider sends `None` to close the channel. A relay closes one with a goodbye.
    pub message: Option<T>,
}

/// A relay, as a hub's owner lists it on the ledger.
///
/// A relay cannot forge a receipt. It can read pairs, invent refusals and spend a voucher on
/// nothing, so it is trusted as far as the hub's operator is.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct RelayInfo {
    /// Its TLS key, towards both providers and hubs.
    pub key: PublicKey,
    /// Where it accepts providers, as `host:port`.
    pub address: String,
}
