//! Passes providers' queries on to one hub, over one connection.

use std::time::Duration;

use meterline_client::{Inquirer, Trouble};
use meterline_protocol::hub::{Denied, Finding, MAX_RELAY_QUERIES, Query};
use tokio::{
    sync::{mpsc, oneshot},
    time::timeout,
};

/// A longer queue would keep every query past its timeout, if the replicas are far apart.
const MAX_QUEUED: usize = 2 * TURN;
/// The most queries of one queue that are asked together. The other queue then has its turn.
const TURN: usize = MAX_RELAY_QUERIES;
/// A provider leaves a relay that keeps a query for 2 s, so the relay gives up before that.
const QUERY_TIMEOUT: Duration = Duration::from_millis(1500);

type QueryResult = Result<Finding, Denied>;
type Question = (Query, oneshot::Sender<QueryResult>);

/// The queries that an allowance covers have a queue of their own, which a flood cannot fill.
pub struct Queries {
    covered: mpsc::Sender<Question>,
    others: mpsc::Sender<Question>,
}

impl Queries {
    /// Also returns the task that does the asking. It ends when this is dropped.
    pub fn start(inquirer: Inquirer) -> (Self, impl Future<Output = ()>) {
        let (covered, covered_queue) = mpsc::channel(MAX_QUEUED);
        let (others, others_queue) = mpsc::channel(MAX_QUEUED);
        (Self { covered, others }, keep_asking(inquirer, [covered_queue, others_queue]))
    }

    pub async fn ask(&self, query: Query, is_covered: bool) -> QueryResult {
        let (reply, found) = oneshot::channel();
        let queue = if is_covered { &self.covered } else { &self.others };
        queue.try_send((query, reply)).map_err(|_| Denied::Again)?;
        match timeout(QUERY_TIMEOUT, found).await {
            Ok(Ok(result)) => result,
            Ok(Err(_)) | Err(_) => Err(Denied::Again),
        }
    }
}

/// Asks together whatever has queued up, so that a burst of queries shares its round trips.
async fn keep_asking(mut inquirer: Inquirer, mut queues: [mpsc::Receiver<Question>; 2]) {
    let mut batch = Vec::new();
    loop {
        let [first, second] = &mut queues;
        let mut other_batch = Vec::new();
        let count = tokio::select! {
            biased;
            count = first.recv_many(&mut batch, TURN) => count,
            count = second.recv_many(&mut other_batch, TURN) => count,
        };
        if count == 0 {
            return;
        }
        queues.reverse();
        let wanted = batch.drain(..).chain(other_batch).filter(|(_, reply)| !reply.is_closed());
        let (queries, replies): (Vec<_>, Vec<_>) = wanted.unzip();
        // The inquirer needs longer than one query's timeout to notice a silent replica.
        let results = match inquirer.ask_all(&queries, QUERY_TIMEOUT * 2).await {
            Ok(findings) => findings.into_iter().map(Ok).collect(),
            Err(Trouble::Denied(denied)) => vec![Err(denied); queries.len()],
            Err(_) => vec![Err(Denied::Again); queries.len()],
        };
        for (reply, result) in replies.into_iter().zip(results) {
            let _ = reply.send(result);
        }
    }
}
