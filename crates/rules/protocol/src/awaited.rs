//! What a replica waits for, other than its peers. Its status tells that in `waiting_for`.

/// No replica has this id, or the one before it.
const NOBODY: u8 = u8::MAX;

/// Whose word a group needs before it serves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Awaited {
    /// No majority of the group's disks is known to be current.
    Operator,
    /// By its own folders the group is new. A hub waits to hear from the ledger, and the ledger from a hub.
    Founding,
    /// Most of the group's replicas have restarted, perhaps from snapshots, so it asks for its anchor.
    Validators,
}

impl Awaited {
    /// How replica `me` says this in `waiting_for`.
    pub fn as_waiting_for(self, me: u8) -> [u8; 1] {
        match self {
            Self::Operator => [me],
            Self::Founding => [NOBODY],
            Self::Validators => [NOBODY - 1],
        }
    }

    /// Reads the `waiting_for` of replica `me`.
    pub fn of(me: u8, waiting_for: &[u8]) -> Option<Self> {
        [Self::Operator, Self::Founding, Self::Validators]
            .into_iter()
            .find(|it| it.as_waiting_for(me) == waiting_for)
    }
}

impl core::fmt::Display for Awaited {
    fn fmt(&self, formatter: &mut core::fmt::Formatter) -> core::fmt::Result {
        formatter.write_str(match self {
            Self::Operator => {
                "waits for its operator: most disks of its group are lost or may be old"
            }
            Self::Founding => {
                "waits for the founding: a new hub needs the ledger, and a new ledger a hub"
            }
            Self::Validators => "checks that its state is not old: it needs a quorum of validators",
        })
    }
}
