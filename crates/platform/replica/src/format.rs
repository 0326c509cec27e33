//! The version of all that is in a replica's folder, its machine's commands and chunks included.
//!
//! It is the name of an empty file, so it can be neither torn nor damaged. It is looked at before
//! anything else, since what another version wrote would pass for damage and be thrown away.

use std::io;

use meterline_host::Disk;

use crate::Error;

const PREFIX: &str = "format-";
/// Raise it, and the version in `Hello`, when a test that pins bytes has to change, or when an old
/// log would replay to another state.
pub const NAME: &str = "format-13";

pub fn check(names: &[String]) -> Result<(), Error> {
    let other = names.iter().find(|name| name.starts_with(PREFIX) && *name != NAME);
    other.map_or(Ok(()), |other| Err(Error::Format { found: other.clone(), known: NAME }))
}

/// Says whether it had to make the file. The caller syncs the folder.
pub fn mark(disk: &dyn Disk, names: &[String]) -> io::Result<bool> {
    let is_missing = !names.iter().any(|name| name == NAME);
    if is_missing {
        disk.create(NAME)?;
    }
    Ok(is_missing)
}

#[cfg(test)]
mod tests {
    use meterline_protocol::Hash;

    use super::*;
    use crate::{
        ReplicaId,
        checkpoint::{Header, Listed, Manifest},
        lanes::{Item, Origin, Sessions, Ticket},
        log::segment::Record,
        raft::{self, Ballot, Head, Kind, Position},
        record,
    };

    #[test]
    fn the_bytes_of_this_version_never_change() {
        let (replica, mut bytes) = (ReplicaId(2), Vec::new());
        let position = Position { leader: Ballot { term: 3, candidate: replica }, index: 4 };
        let kinds = [Kind::Blank, Kind::Batch { bytes: 4 }, Kind::Members(vec![replica])];
        let entries = kinds.map(|kind| Record::Entry(Head { position, kind }));
        let others = [
            Record::Vote(position.leader),
            Record::Truncate(5),
            Record::Purge(position),
            Record::Synced(6),
            Record::End,
        ];
        entries.iter().chain(&others).for_each(|it| record::put(&mut bytes, 7, it, b"tail"));

        let origin = Origin { replica, boot: 8 };
        let ticket = Ticket { slot: 9, lane: 10, sequence: 0 };
        let items = [
            Item::Open { origin, generation: 11 },
            Item::Command { origin, ticket, bytes: 12 },
            Item::Floor { origin },
        ];
        items.iter().for_each(|item| raft::put(&mut bytes, item));

        let mut sessions = Sessions::default();
        sessions.open(origin, 11);
        assert!(sessions.admit(origin, ticket));
        let header =
            Header { last: Some(position), members: vec![replica], members_since: None, sessions };
        let layers = [(13, Listed { id: 14, bytes: 15 })].into();
        record::put(&mut bytes, 0, &Manifest { header, layers }, &[]);
        assert_eq!(
            (NAME, &*Hash::of(&[&bytes]).to_string()),
            ("format-13", "e4c48ae4dff8f7ccddd61d36dea8eea68048736df8212a827ec1fc43f81bc7d2")
        );
    }
}
