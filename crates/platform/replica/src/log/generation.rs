//! A folder's generation, which orders the logs that one replica has had.
//!
//! The numbers of segments rise only within one log. After a repair they go on from an earlier
//! number, or from 0, so an old copy of the folder can have higher ones. The generation rises then,
//! and when the replica moves, so that a machine which it has left no longer vouches for the folder.
//! It is the name of an empty file, and is 0 in a folder that has no such file.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_host::Host;

use super::witness::LogEnd;

const PREFIX: &str = "generation-";

/// A place in any of the logs that a replica has had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Extent {
    pub end: LogEnd,
    pub generation: u64,
}

impl Extent {
    /// Whether a log that ends here cannot hold all of one that reached `other`.
    pub fn is_before(self, other: Self) -> bool {
        let order = |it: Self| (it.generation, it.end.number);
        order(self) <= order(other) && !self.end.reaches(other.end)
    }
}

/// The generation of a folder that has these files.
pub fn stored(names: &[String]) -> u64 {
    names.iter().filter_map(|name| named(name)).max().unwrap_or(0)
}

fn named(name: &str) -> Option<u64> {
    name.strip_prefix(PREFIX)?.parse().ok()
}

/// A generation above the folder's and the watermark's. Other machines may have known later ones, so it
/// is at least the date.
pub fn next(host: &Host, watermark: Option<Extent>) -> io::Result<u64> {
    let known = stored(&host.disk.list()?).max(watermark.map_or(0, |mark| mark.generation));
    Ok(host.system.unix_ms().max(known.saturating_add(1)))
}

/// Durably gives the folder that generation.
pub async fn raise(host: &Host, generation: u64) -> io::Result<()> {
    let names = host.disk.list()?;
    host.disk.create(&format!("{PREFIX}{generation}"))?;
    host.disk.sync().await?;
    let is_older = |name: &&String| named(name).is_some_and(|other| other < generation);
    names.iter().filter(is_older).try_for_each(|name| host.disk.remove(name))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn logs_are_ordered_by_their_generation_first() {
        let at = |generation, number, segment, bytes| Extent {
            end: LogEnd { segment, number, bytes },
            generation,
        };
        let watermark = at(5, 20, 7, 100);
        let cases = [
            ("the same log", at(5, 20, 7, 100), false),
            ("the same log without the generation's file", at(0, 20, 7, 100), false),
            ("continued", at(5, 21, 8, 0), false),
            ("repaired since", at(6, 0, 8, 0), false),
            ("rewound within the segment", at(5, 20, 7, 99), true),
            ("rewound to an earlier segment", at(5, 19, 6, 500), true),
            ("from before a repair", at(4, 90, 6, 500), true),
        ];
        for (case, found, is_old) in cases {
            assert_eq!(found.is_before(watermark), is_old, "{case}");
        }
    }
}
