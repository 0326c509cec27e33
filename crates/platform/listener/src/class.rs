//! Who callers are, and what share of a listener each kind is guaranteed.

use std::{
    fmt,
    net::{IpAddr, Ipv6Addr},
};

use meterline_protocol::{AccountIndex, ProviderId, PublicKey};

/// Callers in one class divide one share, so making more identities gains nothing from the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    /// The operator's own keys: relays, hubs and validators.
    Operator,
    /// Providers that were being served before any overload began, or that the operator named.
    Established,
    /// Every other party that has proved a key which the ledger knows.
    Registered,
    /// Callers who have proved no such key, which includes every handshake.
    Anonymous,
}

impl Class {
    pub const ALL: [Self; 4] =
        [Self::Operator, Self::Established, Self::Registered, Self::Anonymous];

    /// The class's reserved share of places, time and bytes, in eighths.
    pub const fn eighths(self) -> usize {
        match self {
            Self::Operator => 2,
            Self::Established => 4,
            Self::Registered | Self::Anonymous => 1,
        }
    }

    pub const fn name(self) -> &'static str {
        match self {
            Self::Operator => "operator",
            Self::Established => "established",
            Self::Registered => "registered",
            Self::Anonymous => "anonymous",
        }
    }
}

/// Whom a connection's costs are charged to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Caller {
    /// The anonymous connections of a network that has no addresses, such as the simulator's.
    Anonymous,
    /// The anonymous connections from one address, or in IPv6 from one prefix of 64 bits.
    Source(IpAddr),
    Provider(ProviderId),
    Payer(AccountIndex),
    /// Anyone can make a key, so use this only for one that the ledger knows.
    Key(PublicKey),
}

impl Caller {
    pub(crate) fn at(address: IpAddr) -> Self {
        Self::Source(match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        })
    }
}

impl fmt::Display for Caller {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Anonymous => f.write_str("anonymous"),
            Self::Source(address) => write!(f, "anonymous at {address}"),
            Self::Provider(provider) => write!(f, "provider {}", provider.0),
            Self::Payer(account) => write!(f, "payer {}", account.0),
            Self::Key(key) => write!(f, "key {key}"),
        }
    }
}
