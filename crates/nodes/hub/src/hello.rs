//! Decides on a connection's hello, and tells the listener whom to charge for the connection.

use std::time::Duration;

use meterline_host::note_rare;
use meterline_listener::{Caller, Class, Place};
use meterline_protocol::{
    PublicKey, VERSION,
    hub::{Goodbye, Hello, Party},
};

use crate::{Hub, Phase};

/// How long a hello is held at a replica that is not serving. During an election none is, and
/// turning clients away at once would only have them shake hands with each in turn.
const PATIENCE: Duration = Duration::from_millis(300);
/// How often a client that waits for the start is told so. It may leave after 400 ms of silence.
const REMINDER_INTERVAL: Duration = Duration::from_millis(300);

/// When a client's requests may be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admitted {
    Now,
    /// Once [`wait_for_start`] has returned. Until then the replica's keys and rules are old ones.
    AfterStart,
}

/// The port that a connection came to.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Port {
    Public,
    /// It serves only the hub's relays and its operator.
    Private,
}

/// Decides on a hello from the holder of `key`.
pub async fn admit(
    hub: &Hub,
    port: Port,
    place: &Place,
    hello: Hello,
    key: Option<PublicKey>,
) -> Result<Admitted, Goodbye> {
    let (ledger, id, party) = (hub.config.network.ledger, hub.config.hub, hello.party);
    if hello.version != VERSION {
        return Err(Goodbye::Version { speaks: VERSION });
    }
    if (hello.ledger, hello.hub) != (ledger, id) {
        return Err(Goodbye::WrongHub { ledger, hub: id });
    }
    if port == Port::Private && !matches!(party, Party::Relay | Party::Operator) {
        return Err(Goodbye::Malformed("this port is only for relays and the operator".into()));
    }
    // A known party must not be evicted as a stranger while it waits for an election.
    if speaks_for(hub, key, party) == Some(true) {
        identify(hub, place, party, key);
    }
    let needs_service = !matches!(party, Party::Anyone | Party::Operator);
    let is_welcome = |phase| match phase {
        Phase::Starting => may_submit(party) && speaks_for(hub, key, party) == Some(true),
        phase => phase == Phase::Serving,
    };
    if needs_service
        && hub.phase_within(PATIENCE, is_welcome).await.ok_or(Goodbye::Elsewhere)?
            == Phase::Starting
    {
        identify(hub, place, party, key);
        return Ok(Admitted::AfterStart);
    }
    if speaks_for(hub, key, party) != Some(true) {
        // Our copy may lag. After a read it has all that the hub knew when the hello came (R3).
        hub.replica.read(|_| ()).await.map_err(|_| Goodbye::Elsewhere)?;
    }
    match speaks_for(hub, key, party) {
        None => Err(Goodbye::UnknownParty),
        Some(false) => Err(Goodbye::WrongKey),
        Some(true) => {
            identify(hub, place, party, key);
            Ok(Admitted::Now)
        }
    }
}

/// Returns once the replica serves, or no longer expects to. Meanwhile it calls `remind` at intervals.
pub async fn wait_for_start(hub: &Hub, remind: impl Fn()) {
    note_rare("waited-for-start");
    while hub.phase_within(REMINDER_INTERVAL, |phase| phase != Phase::Starting).await.is_none() {
        remind();
    }
    // The same news opens this thread's desk.
    tokio::task::yield_now().await;
}

/// Puts a connection in the class of its party, which must have been proved.
fn identify(hub: &Hub, place: &Place, party: Party, key: Option<PublicKey>) {
    match (party, key) {
        (Party::Provider(provider), _) => place.identify_provider(provider, &hub.view.load.rates),
        (Party::Payer(account), _) => place.identify(Class::Registered, Caller::Payer(account)),
        (Party::Relay | Party::Operator, Some(key)) => {
            place.identify(Class::Operator, Caller::Key(key))
        }
        (Party::Anyone, _) | (_, None) => {}
    }
}

pub fn may_submit(party: Party) -> bool {
    matches!(party, Party::Provider(_) | Party::Relay)
}

/// Whether `key` speaks for `party`, or `None` if this replica does not know the party.
pub fn speaks_for(hub: &Hub, key: Option<PublicKey>, party: Party) -> Option<bool> {
    let directory = &hub.view.directory;
    Some(match party {
        Party::Anyone => true,
        Party::Provider(provider) => key == Some(directory.provider_key(provider)?),
        Party::Payer(index) => {
            let keys = directory.account(index)?.keys();
            key == Some(keys.owner) || key == Some(keys.signer)
        }
        Party::Relay => key.is_some_and(|key| hub.view.verified_head().terms.relays.contains(&key)),
        Party::Operator => {
            let owner = hub.view.verified_head().terms.owner;
            key.is_some_and(|key| key == hub.key.public() || Some(key) == owner)
        }
    })
}
