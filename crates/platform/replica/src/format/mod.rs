//! The version of all that is in a replica's folder, its machine's commands and chunks included.
//!
//! It is the name of an empty file, so it can be neither torn nor damaged. It is looked at before
//! anything else, since what another version wrote would pass for damage and be thrown away.
//!
//! A start marks a folder of an older version as its own, by one rename, before it changes any
//! file. The modules here convert the files of older versions, or read them until they are replaced.

pub mod v13;
pub mod v8;

use std::io;

use meterline_host::Disk;

use crate::Error;

const PREFIX: &str = "format-";
/// Raise it, and the version in `Hello`, when a test that pins bytes has to change, or when an old
/// log would replay to another state.
pub const NAME: &str = "format-16";
/// The versions whose files are read as they are. They only lack some of the machines' commands and rows.
const RENAMED: [&str; 3] = [v13::NAME, "format-14", "format-15"];

pub fn check(names: &[String]) -> Result<(), Error> {
    let other = names.iter().find(|name| {
        name.starts_with(PREFIX) && *name != NAME && !RENAMED.contains(&name.as_str())
    });
    other.map_or(Ok(()), |other| Err(Error::Format { found: other.clone(), known: NAME }))
}

/// Says whether it had to make the file. The caller syncs the folder.
pub fn mark(disk: &dyn Disk, names: &[String]) -> io::Result<bool> {
    let is_missing = !names.iter().any(|name| name == NAME);
    if let Some(older) = names.iter().find(|name| RENAMED.contains(&name.as_str())) {
        disk.rename(older, NAME)?;
    } else if is_missing {
        disk.create(NAME)?;
    }
    Ok(is_missing)
}

#[cfg(test)]
mod tests {
    use meterline_protocol::{Hash, PublicKey};

    use super::*;
    use crate::{
        ReplicaId,
        checkpoint::{Header, Listed, Manifest, Stack},
        lanes::{Item, Origin, Sessions, Ticket},
        log::segment::Record,
        membership::{Endpoint, Membership, Role, Seat},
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
        let header = (Some(position), vec![replica], None::<Position>, sessions);
        let old = borsh::to_vec(&(header, vec![[13_u64, 14, 15]])).unwrap();
        record::put(&mut bytes, v13::MANIFEST_SALT, &(), &old);
        assert_eq!(
            (v13::NAME, &*Hash::of(&[&bytes]).to_string()),
            ("format-13", "e4c48ae4dff8f7ccddd61d36dea8eea68048736df8212a827ec1fc43f81bc7d2")
        );

        let Manifest { header, layers: Stack { base, .. } } = v13::manifest(old.into()).unwrap();
        assert_eq!(base, [(13, Listed { id: 14, bytes: 15, written_at: position.index })].into());
        let deltas = vec![[(16, Listed { id: 17, bytes: 18, written_at: 19 })].into()];
        let endpoint = Some(Endpoint { address: "host:21".into(), key: PublicKey([22; 32]) });
        let seats = vec![Seat { id: replica, role: Role::Voter, endpoint }];
        let members = Membership { seats, next_id: ReplicaId(23) };
        raft::put(&mut bytes, &Kind::Membership(Box::new(members.clone())));
        let header = Header { digest: Some(20), members, ..header };
        let manifest = Manifest { header, layers: Stack { base, deltas } };
        bytes.extend(Manifest::file(&borsh::to_vec(&manifest).unwrap()));
        assert_eq!(
            (NAME, &*Hash::of(&[&bytes]).to_string()),
            ("format-16", "1c65bbfef269126998d8caea55ad5099cbc43613662b729f8e6c8f60e8d1afa6")
        );
    }
}
