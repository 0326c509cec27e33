//! The file's [history](crate::anchors). Each process that has it open is a writer of its own.

use meterline_protocol::anchor::Anchor;
use tokio::sync::oneshot;

use super::{Store, explain, witness::old_copy, writer::Done};
use crate::{
    Error,
    anchors::{Evidence, History, LACKS_A_SALE, Progress, Step, Verdict},
    storage::Memo,
};

/// A file that has lost it lacks every anchor, and is refused.
impl Memo for History {
    const NAME: &str = "history";
    const ID: u64 = 14;
}

impl Store {
    pub(crate) fn progress(&self) -> &Progress {
        &self.shared.progress
    }

    pub(crate) async fn update_history<T: Send + 'static>(
        &self,
        change: impl Fn(&mut History) -> T + Send + 'static,
    ) -> Result<T, Error> {
        self.update_memo(change).await
    }

    /// As [`History::advance`]. It is durable after [`Self::log_synced`].
    pub(crate) async fn advance(&self, step: Step) -> Result<Anchor, Error> {
        let writer = format!("process {:016x}", self.shared.opening);
        self.update_history(move |it| it.advance(&writer, step)).await
    }

    /// As [`Self::synced`], but on a slow disk it does not wait for the guards against damage.
    pub(crate) async fn log_synced(&self) -> Result<(), Error> {
        let (reply, synced) = oneshot::channel();
        self.shared.enqueue(|jobs| jobs.syncs.push(Done::LogSync(Some(reply))));
        self.wait(synced).await
    }

    /// Fails if it lacks one of these anchors.
    pub(crate) async fn check_anchors(&self, evidence: &Evidence) -> Result<(), Error> {
        let history = self.update_history(|it| it.clone()).await?;
        if evidence.shows(Verdict::Lacking, &history) {
            return Err(explain(self.file(), old_copy(LACKS_A_SALE)));
        }
        Ok(())
    }

    pub(crate) fn stop(&self, error: Error) {
        self.shared.stop(error);
    }
}
