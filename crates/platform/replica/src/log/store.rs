//! The log as openraft sees it.

use std::{
    io,
    ops::{Bound, RangeBounds},
};

use bytes::Bytes;
use openraft::{
    LogState, RaftLogReader,
    storage::{IOFlushed, RaftLogStorage},
};

use super::Log;
use crate::{
    lanes::Item,
    raft::{self, Entry, Head, Kind, LogId, Types, Vote, next_index},
};

impl Log {
    /// A leader's blank entry is stored as a batch that names its boot, and does nothing else. So two
    /// runs differ from their first entries on, even if a restore has given them the same ballot.
    fn as_stored(&self, entry: Entry) -> (Head, Bytes) {
        let (head, batch) = Head::split(entry);
        let leader = head.position.leader;
        let is_own_blank = head.kind == Kind::Blank && leader == self.ballot();
        let origin = is_own_blank.then(|| self.shared.state.lock().origin).flatten();
        let Some(origin) = origin.filter(|it| it.replica == leader.candidate) else {
            return (head, batch);
        };
        let mut name = Vec::new();
        raft::put(&mut name, &Item::Floor { origin });
        (Head { kind: Kind::Batch { bytes: name.len() as u32 }, ..head }, name.into())
    }
}

impl RaftLogReader<Types> for Log {
    /// Entries **without their batches**. openraft asks here for ranges of any length, to learn
    /// ids and members or to hand them to our `apply`, and would hold gigabytes after a restart.
    /// The machine's thread reads the batches itself, a little at a time.
    async fn try_get_log_entries<R: RangeBounds<u64>>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        let start = match range.start_bound() {
            Bound::Included(start) => *start,
            Bound::Excluded(start) => start.saturating_add(1),
            Bound::Unbounded => 0,
        };
        let end = match range.end_bound() {
            Bound::Included(end) => end.saturating_add(1),
            Bound::Excluded(end) => *end,
            Bound::Unbounded => u64::MAX,
        };
        Ok(self.with_index(|index| {
            index.slots(start..end).map(|slot| slot.head.join(Bytes::new())).collect()
        }))
    }

    /// Whole entries, for followers.
    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let entries = self.read(start..end).await?;
        Ok(entries.into_iter().map(|(head, batch)| head.join(batch)).collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(*self.shared.vote.borrow())
    }
}

impl RaftLogStorage<Types> for Log {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        Ok(self.with_index(|index| LogState {
            last_purged_log_id: index.purged().map(Into::into),
            last_log_id: index.last().map(Into::into),
        }))
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.store_vote(*vote).await
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry>,
    {
        let entries = entries.into_iter().map(|entry| self.as_stored(entry)).collect();
        self.push(entries, || callback.io_completed(Ok(())));
        Ok(())
    }

    /// It is kept only in memory.
    async fn save_committed(&mut self, committed: Option<LogId>) -> io::Result<()> {
        let known = &mut self.shared.state.lock().committed;
        *known = committed.map(Into::into).max(*known);
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        let from = next_index(last.map(Into::into));
        // The guard has judged the leader before its request waited in Raft's queue.
        if from < next_index(self.committed()) {
            return Err(io::Error::other("a leader of another history would erase a commit"));
        }
        self.truncate(from);
        Ok(())
    }

    async fn purge(&mut self, upto: LogId) -> io::Result<()> {
        self.purge_upto(upto.into());
        Ok(())
    }
}
