//! Reads what `format-13` wrote differently, which is only the manifest.

use std::{collections::BTreeMap, io};

use bytes::Bytes;

use crate::{
    checkpoint::{Header, Listed, Manifest, Stack},
    membership::Membership,
    raft,
};

pub const NAME: &str = "format-13";
pub const MANIFEST_SALT: u64 = 0;

/// It does not say when each layer was written, so all count as written by this checkpoint.
pub fn manifest(mut body: Bytes) -> io::Result<Manifest> {
    let (last, members, members_since, sessions): (_, Vec<_>, _, _) = raft::take(&mut body)?;
    let members = Membership::of_founders(&members);
    let header = Header { last, members, members_since, sessions, ..Header::default() };
    let layers: BTreeMap<u64, (u64, u64)> = raft::take(&mut body)?;
    let written_at = header.index();
    let listed = |(label, (id, bytes))| (label, Listed { id, bytes, written_at });
    Ok(Manifest { header, layers: Stack::whole(layers.into_iter().map(listed).collect()) })
}
