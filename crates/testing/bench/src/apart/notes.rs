//! The file that each part of a run leaves.

use std::{
    fs::File,
    io::{BufReader, BufWriter, Write},
    path::Path,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{Hash, ledger::Block};

use super::Share;
use crate::{check::Chain, load::Harvest, machine::Usage, noise::Noise, observe::Seals};

const MAGIC: [u8; 16] = *b"meterline part 4";

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Notes {
    /// Of the script.
    pub digest: Hash,
    pub start: u32,
    /// Of the node that was watched, or else of the part itself.
    pub name: String,
    pub usage: Usage,
    pub processor: Option<String>,
    pub cores: usize,
    pub noise: Noise,
    pub seen: Seen,
}

#[derive(BorshSerialize, BorshDeserialize)]
#[expect(clippy::large_enum_variant, reason = "there is one for each machine")]
pub enum Seen {
    Load { share: Share, harvest: Harvest },
    Ledger(Settlement),
    Node { file_system: Option<String> },
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Settlement {
    /// By hub.
    pub seals: Vec<Seals>,
    pub blocks: Vec<Block>,
    pub verifier: String,
    /// The ledger once everyone is paid, and how many seconds the last claims took.
    pub settled: Result<(Chain, f64), String>,
}

impl Settlement {
    pub fn final_claims(&self) -> Option<Duration> {
        self.settled.as_ref().ok().map(|(_, took)| Duration::from_secs_f64(*took))
    }
}

impl Notes {
    pub fn write(&self, file: File) -> Result<()> {
        let mut file = BufWriter::with_capacity(1 << 20, file);
        (MAGIC, self).serialize(&mut file)?;
        Ok(file.flush()?)
    }

    pub fn read(path: &Path) -> Result<Self> {
        let read = || {
            let mut file = BufReader::with_capacity(1 << 20, File::open(path)?);
            let magic = <[u8; 16]>::deserialize_reader(&mut file)?;
            ensure!(magic == MAGIC, "it was not written by this version of `bench-part`");
            Ok(Self::try_from_reader(&mut file)?)
        };
        read().with_context(|| format!("cannot read {}: did its part finish?", path.display()))
    }
}
