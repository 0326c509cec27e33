//! Who keeps a group's anchor. A start needs that before any state is applied, so the folder has a note.

use std::{collections::BTreeSet, io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_host::Disk;
use meterline_protocol::{HubId, LedgerId, PublicKey, ledger::ValidatorInfo};

use crate::{checkpoint::UNFINISHED_PREFIX, record};

const NAME: &str = "keepers";

/// A key, and an address at which it listens. A hub's replicas share their key.
pub type Keeper = (PublicKey, String);

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Keepers {
    pub ledger: LedgerId,
    /// `None` for the ledger's own group.
    pub hub: Option<HubId>,
    pub committees: Vec<Committee>,
    /// The state itself shows that only an operator may let the group answer.
    #[borsh(skip)]
    pub needs_adoption: bool,
}

/// One hub's validators, or its replicas. Any two quorums of them share an honest one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Committee {
    pub(super) members: BTreeSet<Keeper>,
    pub(super) quorum: u8,
    /// One that has never signed a root may not run yet. It can object, and is not waited for.
    pub(super) has_signed: bool,
}

impl Committee {
    pub fn new(validators: &[ValidatorInfo], quorum: u8, has_signed: bool) -> Self {
        let members = validators.iter().map(|it| (it.key, it.address.clone())).collect();
        Self { members, quorum, has_signed }
    }

    /// A hub's replicas. A dead hub must not keep its payers from their exit, so none is waited for.
    pub fn of_replicas(key: PublicKey, addresses: &[String]) -> Self {
        let members = addresses.iter().map(|address| (key, address.clone())).collect();
        Self { members, quorum: (addresses.len() / 2 + 1) as u8, has_signed: false }
    }

    pub(super) fn has_quorum(&self, counts: impl Fn(&Keeper) -> bool) -> bool {
        self.members.iter().filter(|it| counts(it)).count() >= self.quorum.into()
    }
}

impl Keepers {
    pub(super) fn members(&self) -> BTreeSet<&Keeper> {
        self.committees.iter().flat_map(|it| &it.members).collect()
    }

    /// Without a sound note, the group's leader still finds any anchor that it lacks before it answers.
    pub(super) fn recall(disk: &dyn Disk) -> Option<Self> {
        borsh::from_slice(&record::read_body(&*disk.open_to_read(NAME).ok()?)?).ok()
    }

    pub(super) async fn note(self, disk: Arc<dyn Disk>) -> io::Result<()> {
        let (draft, mut bytes) = (format!("{UNFINISHED_PREFIX}{NAME}"), Vec::new());
        record::put(&mut bytes, 0, &self, &[]);
        let file = disk.create(&draft)?;
        file.write_at(&bytes, 0)?;
        file.sync().await?;
        disk.rename(&draft, NAME)?;
        disk.sync().await
    }
}
