//! A workload's `[[fault]]` table.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    /// Counted from the end of the warm-up.
    pub at_s: f64,
    /// Then it is undone: the node is started, woken or reconnected.
    pub for_s: f64,
    pub hub: Scope,
    pub target: Target,
    pub action: Action,
}

/// Which groups of replicas a fault strikes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "toml::Value")]
pub enum Scope {
    Hub(u16),
    AllHubs,
    Ledger,
    /// They have no leader. A follower is any one, and a minority is all but a quorum.
    Validators,
    /// They have no leader either. A minority is all that can be spared. If there are none, a
    /// fault on them does nothing.
    Relays,
}

impl TryFrom<toml::Value> for Scope {
    type Error = String;

    fn try_from(value: toml::Value) -> Result<Self, String> {
        let index = value.as_integer().and_then(|index| index.try_into().ok());
        match (index, value.as_str()) {
            (Some(index), _) => Ok(Self::Hub(index)),
            (_, Some("all")) => Ok(Self::AllHubs),
            (_, Some("ledger")) => Ok(Self::Ledger),
            (_, Some("validators")) => Ok(Self::Validators),
            (_, Some("relays")) => Ok(Self::Relays),
            _ => Err(format!(
                r#"{value} names no hub: write an index, "all", "ledger", "validators" or "relays""#
            )),
        }
    }
}

/// Which replicas of a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Target {
    Leader,
    /// One that no other fault holds, if there is one.
    Follower,
    /// The largest one, with the leader in it.
    Minority,
    All,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Action {
    /// SIGKILL. The disk is kept.
    Kill,
    /// As kill, and writes that were not synced are lost.
    PowerLoss,
    /// SIGSTOP.
    Pause,
    /// Cut off from its fellow replicas, or a relay from the hubs. Clients still reach it.
    Isolate,
    /// Cut off from the ledger.
    CutLedger,
    /// Killed, and returns with an empty disk.
    Wipe,
    /// Killed, and returns with the disk it had at the start of the warm-up.
    Rewind,
    /// Killed, and returns with random bytes flipped in its files.
    Corrupt,
    /// Every sync takes 200 ms.
    SlowDisk,
    /// No sync returns.
    HungDisk,
    /// Connections made to it go silent. Those that it makes still work.
    Deaf,
    /// Its writes of over 1,400 bytes never leave, and hold up all that follows them.
    MtuHole,
    /// Half of its connections, old and new, go silent, as when one of two paths fails.
    HalfFlows,
    /// Every client connection is reset, and so is each new one until the fault ends.
    CutClients,
}

impl Action {
    pub(super) fn kills(self) -> bool {
        matches!(self, Self::Kill | Self::PowerLoss | Self::Wipe | Self::Rewind | Self::Corrupt)
    }

    pub(super) fn loses_disk(self) -> bool {
        matches!(self, Self::Wipe | Self::Rewind | Self::Corrupt)
    }

    /// Whether a replica under this fault still counts towards the majority that must keep serving.
    pub(super) fn leaves_replica_sound(self) -> bool {
        matches!(self, Self::CutClients | Self::CutLedger)
    }

    /// Whether it takes more than signals and the handling of files.
    pub(super) fn needs_layer(self) -> bool {
        !matches!(self, Self::Kill | Self::Pause | Self::Wipe | Self::Rewind | Self::Corrupt)
    }
}

impl Fault {
    /// Says why this fault cannot happen in a run of this shape, if it cannot.
    pub fn check(&self, hubs: u16, replicas: u8, duration_s: f64) -> Result<(), String> {
        let Self { at_s, for_s, hub, target, action } = *self;
        let alone = replicas == 1 && matches!(hub, Scope::Hub(_) | Scope::AllHubs);
        let wrong = if !(0.0..=duration_s).contains(&at_s) {
            format!("at_s must be from 0 to duration_s, which is {duration_s}")
        } else if !(0.0..=86_400.0).contains(&for_s) {
            "for_s must be from 0 to 86400".into()
        } else if matches!(hub, Scope::Hub(index) if index >= hubs) {
            format!("hub must be below {hubs}, the number of hubs")
        } else if hub == Scope::Ledger && action == Action::CutLedger {
            r#"the ledger cannot be cut off from itself: use "isolate" or "cut-clients""#.into()
        } else if matches!(hub, Scope::Validators | Scope::Relays) && target == Target::Leader {
            r#"validators and relays have no leader: use "follower", "minority" or "all""#.into()
        } else if alone && matches!(target, Target::Follower | Target::Minority) {
            "a hub of one replica has no follower and no minority: raise replicas".into()
        } else {
            return Ok(());
        };
        Err(format!("the fault at {at_s} s: {wrong}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fault_that_cannot_happen_is_an_error_that_says_why() {
        let cases = [
            ("1.5", "1", "leader", "power-loss", None),
            ("0", r#""all""#, "all", "cut-ledger", None),
            ("9", r#""ledger""#, "minority", "wipe", None),
            ("9", r#""validators""#, "follower", "rewind", None),
            ("9", r#""validators""#, "leader", "kill", Some("have no leader")),
            ("9", r#""relays""#, "minority", "isolate", None),
            ("9", r#""relays""#, "leader", "kill", Some("have no leader")),
            ("11", "0", "leader", "kill", Some("at_s must be")),
            ("nan", "0", "leader", "kill", Some("at_s must be")),
            ("1", "2", "leader", "kill", Some("hub must be below 2")),
            ("1", "-1", "leader", "kill", Some("names no hub")),
            ("1", "0", "leader", "melt", Some("unknown variant")),
            ("1", "0", "follower", "kill", Some("has no follower")),
            ("1", r#""ledger""#, "all", "cut-ledger", Some("from itself")),
        ];
        for (at_s, hub, target, action, expected) in cases {
            let text =
                format!("at_s={at_s}\nfor_s=1\nhub={hub}\ntarget='{target}'\naction='{action}'");
            let fault = toml::from_str::<Fault>(&text).map_err(|error| error.to_string());
            match (fault.and_then(|fault| fault.check(2, 1, 10.0)), expected) {
                (Ok(()), None) => {}
                (Err(error), Some(expected)) if error.contains(expected) => {}
                (outcome, _) => panic!("{text}\ngave {outcome:?}"),
            }
        }
    }
}
