//! Whether a peer's log holds an entry that is committed here. The rule does no I/O.

use borsh::{BorshDeserialize, BorshSerialize};

use super::lineage::{Lineage, Traits};
use crate::{
    checkpoint::Checkpoints,
    log::Log,
    raft::{Ballot, Position},
};

/// A frequent message shows this many runs, which is enough for a peer that is not far behind.
const RECENT_RUNS: usize = 4;

/// A log's runs, up to its end. They need not go back to its beginning.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct History {
    runs: Lineage,
    last: Option<Position>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Holds,
    /// Its runs do not reach back to that entry.
    Unknown,
    /// It is not fit yet, or no longer. That shows no other history.
    Early,
    /// It lacks that entry, or has other entries at positions that are ours.
    Other,
}

impl History {
    pub fn whole(checkpoints: &Checkpoints, log: &Log) -> Self {
        Self::since(checkpoints, log, 0)
    }

    pub fn recent(checkpoints: &Checkpoints, log: &Log) -> Self {
        let Self { runs, last } = Self::of(checkpoints, log, |saved| saved.newest(RECENT_RUNS));
        Self { runs: runs.newest(RECENT_RUNS), last }
    }

    /// It tells as much as the whole one of this entry, and of all later ones.
    pub fn since(checkpoints: &Checkpoints, log: &Log, index: u64) -> Self {
        Self::of(checkpoints, log, |saved| saved.since(index))
    }

    fn of(checkpoints: &Checkpoints, log: &Log, cut: impl FnOnce(&Lineage) -> Lineage) -> Self {
        let checkpoint = checkpoints.current();
        let saved = checkpoint.as_ref().and_then(|it| it.header.last);
        let earlier = checkpoint.map(|it| cut(&it.header.lineage)).unwrap_or_default();
        log.with_index(|log| {
            let last = log.last().max(saved);
            let runs = last.map(|last| earlier.continued(saved, log, last));
            Self { runs: runs.unwrap_or_default(), last }
        })
    }

    pub fn runs(&self) -> &Lineage {
        &self.runs
    }

    /// Whether this log is known not to hold that entry. One that leads may have written it since.
    pub fn lacks(&self, position: Position, run: Traits, sender: Ballot) -> bool {
        let is_short = self.last.unwrap_or_default().index < position.index;
        is_short && position.leader != sender || self.runs.excludes(position, run)
    }

    /// Judges the history of the leader or candidate with ballot `sender`. This history is ours, and
    /// holds `committed`. A leader may have added to its own run since it spoke.
    pub fn judge(&self, committed: Position, sender: Ballot, theirs: &Self) -> Verdict {
        let is_senders = |last: Option<Position>| last.is_some_and(|it| it.leader == sender);
        if self.runs.contradicts(&theirs.runs) {
            return Verdict::Other;
        }
        if is_senders(self.last) && !is_senders(theirs.last) {
            return Verdict::Early;
        }
        let end = theirs.last.unwrap_or_default().index;
        if committed.index > end && committed.leader != sender {
            return Verdict::Other;
        }
        let has = |it: Position| self.runs.leader_at(it.index) == Some(it.leader);
        match (theirs.runs.leader_at(committed.index), theirs.runs.first()) {
            (Some(leader), _) if leader == committed.leader => Verdict::Holds,
            (Some(_), _) => Verdict::Other,
            // All histories begin with the founding.
            (None, _) if committed.index == 0 => Verdict::Holds,
            (None, Some(first)) if first.leader < committed.leader => Verdict::Other,
            // Logs that share an entry share all before it.
            (None, Some(first)) if has(first) && Some(first) <= self.last => Verdict::Holds,
            (None, _) => Verdict::Unknown,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{Verdict::*, *};
    use crate::ReplicaId;

    fn ballot(term: u64) -> Ballot {
        Ballot { term, candidate: ReplicaId(1) }
    }

    /// Each entry is a digit for its term, and a letter for the boot of its leader.
    fn history(entries: &str, known_from: u64) -> History {
        let mut this = History::default();
        for (index, entry) in (1..).zip(entries.split(' ').map(str::as_bytes)) {
            let position = Position { leader: ballot((entry[0] - b'0').into()), index };
            if index >= known_from {
                this.runs.note(position, Some(entry[1].into()));
            }
            this.last = Some(position);
        }
        this
    }

    #[test]
    fn only_a_log_that_holds_the_committed_entry_may_replace_ours() {
        let ours = history("1a 1a 2a 2a 3a", 0);
        let committed = Position { leader: ballot(2), index: 4 };
        for (case, theirs, known_from, sender, verdict) in [
            ("our leader", "1a 1a 2a 2a 3a 3a", 0, 3, Holds),
            ("it drops what was never committed", "1a 1a 2a 2a 4a", 0, 4, Holds),
            ("a later term on an old log", "1a 1a 2a 7a 7a", 0, 7, Other),
            ("a candidate with a short log", "1a 5a", 0, 7, Other),
            ("the same terms, by other boots", "1a 1a 2b 2b 4a", 0, 4, Other),
            ("another first entry of our leader", "1a 1a 2a 2a 3b", 0, 3, Other),
            ("the same term began elsewhere", "1a 2a 2a 2a 4a", 0, 4, Other),
            ("our leader, before its first entry", "1a 1a 2a 2a", 0, 3, Early),
            ("its runs begin in our log", "1a 1a 2a 2a 3a 4a", 5, 4, Holds),
            ("they begin after it", "1a 1a 2a 2a 3a 3a 4a", 6, 4, Unknown),
            ("they begin later, in an earlier term", "1a 1a 1a 1a 1a 1a 4a", 6, 4, Other),
        ] {
            let theirs = history(theirs, known_from);
            assert_eq!(ours.judge(committed, ballot(sender), &theirs), verdict, "{case}");
        }
    }

    #[test]
    fn a_leaders_word_covers_what_it_has_written_since() {
        let committed = Position { leader: ballot(2), index: 4 };
        let (ours, then) = (history("1a 2a 2a 2a", 0), history("1a 2a", 0));
        assert_eq!([2, 3].map(|it| ours.judge(committed, ballot(it), &then)), [Holds, Other]);
    }
}
