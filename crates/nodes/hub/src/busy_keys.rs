//! Gives the verifier's large tables to the signers that this replica checks most often.

use std::time::Duration;

use meterline_host::note_rare;
use meterline_protocol::AccountIndex;
use meterline_verify::{Key, Verifier};
use tokio::time::sleep;

use crate::directory::Directory;

/// Their tables take 384 MiB.
const MOST_KEYS: usize = 8192;
const PERIOD: Duration = Duration::from_secs(1);
/// A key's score is its count of true signatures, which fades by this factor in each period.
const FADE: f32 = 31.0 / 32.0;
/// About as many checks as pay for building a table.
const LEAST_SCORE: f32 = 64.0;

pub async fn run(directory: &Directory) {
    let (mut verifier, mut ranking) = (Verifier::new(), Ranking::default());
    let key = |index| directory.prepared_signer(AccountIndex(index));
    loop {
        sleep(PERIOD).await;
        let uses = (0..directory.account_count()).map(|index| key(index).map_or(0, Key::take_uses));
        let Change { dropped, added } = ranking.end_period(uses, MOST_KEYS);
        dropped.into_iter().filter_map(key).for_each(Key::shrink);
        for keys in Vec::from_iter(added.into_iter().filter_map(key)).chunks(64) {
            note_rare("large-key-table");
            verifier.enlarge(keys);
            tokio::task::yield_now().await;
        }
    }
}

/// A row for each account.
#[derive(Default)]
struct Ranking(Vec<Row>);

#[derive(Clone, Copy, Default)]
struct Row {
    score: f32,
    is_chosen: bool,
}

impl Row {
    /// A chosen key counts double, so that keys of about equal scores do not keep trading places.
    fn rank(self) -> f32 {
        if self.is_chosen { 2.0 * self.score } else { self.score }
    }
}

#[derive(Debug, PartialEq)]
struct Change {
    dropped: Vec<u32>,
    /// The busiest come first.
    added: Vec<u32>,
}

impl Ranking {
    fn end_period(&mut self, uses: impl ExactSizeIterator<Item = u32>, most: usize) -> Change {
        self.0.resize(uses.len(), Row::default());
        let mut contenders = Vec::new();
        for ((index, row), uses) in (0..).zip(&mut self.0).zip(uses) {
            // Without the floor an idle key's score would become subnormal, which is slow.
            row.score = (row.score * FADE).max(1.0) + uses as f32;
            if row.is_chosen || row.score >= LEAST_SCORE {
                contenders.push((index, row));
            }
        }
        contenders.sort_by(|(_, a), (_, b)| b.rank().total_cmp(&a.rank()));
        let mut change = Change { dropped: Vec::new(), added: Vec::new() };
        for (place, (index, row)) in contenders.into_iter().enumerate() {
            let is_chosen = place < most && row.rank() >= LEAST_SCORE;
            match (row.is_chosen, is_chosen) {
                (false, true) => change.added.push(index),
                (true, false) => change.dropped.push(index),
                _ => {}
            }
            row.is_chosen = is_chosen;
        }
        change
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// All that changes in 200 periods of these uses, with room for two keys.
    fn changes(ranking: &mut Ranking, uses: [u32; 4]) -> (Vec<u32>, Vec<u32>) {
        let (mut dropped, mut added) = (Vec::new(), Vec::new());
        for _ in 0..200 {
            let change = ranking.end_period(uses.into_iter(), 2);
            dropped.extend(change.dropped);
            added.extend(change.added);
        }
        (dropped, added)
    }

    #[test]
    fn the_tables_follow_the_busiest_keys_but_not_small_differences() {
        let ranking = &mut Ranking::default();
        assert_eq!(changes(ranking, [1, 100, 300, 90]), (vec![], vec![2, 1]));
        assert_eq!(changes(ranking, [1, 100, 300, 150]), (vec![], vec![]));
        assert_eq!(changes(ranking, [1, 100, 300, 250]), (vec![1], vec![3]));
        assert_eq!(changes(ranking, [1, 0, 300, 0]), (vec![3], vec![]));
    }
}
