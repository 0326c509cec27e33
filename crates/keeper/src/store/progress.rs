//! The file's [marks](crate::marks). It has one writer, whose commits are the records of its log.

use std::sync::atomic::Ordering::SeqCst;

use meterline_protocol::mark::Mark;

use super::{
    Store,
    db::{Head, Singleton},
    explain,
    witness::old_copy,
};
use crate::{
    Error,
    marks::{Business, LACKS_A_SALE, Progress},
};

impl Store {
    pub(crate) fn progress(&self) -> &Progress {
        &self.shared.progress
    }

    pub(super) fn note(&self, business: Business) {
        let (store, generation) = (self.instance(), self.restored());
        let commit = self.shared.synced_log_end.load(SeqCst);
        self.progress().note(Mark { store, generation, commit, ..Mark::default() }, business);
    }

    /// Fails if it lacks a commit that one of these shows.
    pub(crate) async fn check_marks(&self, marks: &[Mark]) -> Result<(), Error> {
        let log_end = self.blocking(|it| Ok(Head::load(&it.writer.lock())?.log_end)).await?;
        let ours = (self.instance(), self.restored());
        if marks.iter().any(|it| (it.store, it.generation) == ours && it.commit > log_end) {
            return Err(explain(self.file(), old_copy(LACKS_A_SALE)));
        }
        Ok(())
    }

    pub(crate) fn stop(&self, error: Error) {
        self.shared.stop(error);
    }
}
