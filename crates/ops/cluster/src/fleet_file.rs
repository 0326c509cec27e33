//! The text of a fleet file, in which commands record the keys that they make.
//!
//! Anyone can claim any address on the ledger, so the fleet file is the only record of which keys
//! the operator means by its validators and relays.

use std::{fs, path::Path};

use anyhow::{Context, Result};
use meterline_host::{settings, text};
use meterline_protocol::PublicKey;
use serde::de::IgnoredAny;
use toml_edit::{DocumentMut, value};

use crate::{Group, NodeId, founding::write_synced};

/// Keeps the operator's comments and layout.
pub struct FleetFile(DocumentMut);

impl FleetFile {
    pub fn read(path: &Path) -> Result<Self> {
        let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        // The editor's own errors would quote the file.
        settings::parse::<IgnoredAny>(&bytes, &["rpc"])?;
        Ok(Self(text::decode(&bytes).parse()?))
    }

    /// Gives the line of a validator or a relay its `key`. The file must have that line.
    pub fn name(&mut self, node: NodeId, key: PublicKey) {
        let list = if node.group == Group::Relays { "relays" } else { "validators" };
        let line = &mut self.0[list][usize::from(node.replica)];
        line["key"] = value(key.to_string());
        if let Some(table) = line.as_inline_table_mut() {
            table.fmt();
        }
    }

    pub fn sets_term(&self, name: &str) -> bool {
        self.0.get("terms").is_some_and(|terms| terms.get(name).is_some())
    }

    pub fn write(&self, path: &Path) -> Result<()> {
        let draft = path.with_added_extension("new");
        write_synced(&draft, self.0.to_string().as_bytes())?;
        fs::rename(draft, path).with_context(|| format!("cannot write {}", path.display()))
    }
}
