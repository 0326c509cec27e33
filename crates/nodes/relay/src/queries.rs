//! Passes providers' queries on to one hub, over one connection.

use std::{iter, time::Duration};

use meterline_client::{Inquirer, Trouble};
use meterline_protocol::hub::{Denied, Finding, MAX_RELAY_QUERIES, Query};
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, timeout},
};

/// A provider that is denied connects to the next relay, which costs far more than a query. Each sends
/// an anchor a second, so this holds those of a relay's providers for as long as they may wait.
const MAX_COVERED: usize = 32 * TURN;
const MAX_OTHERS: usize = 2 * TURN;
/// An older query is denied when its turn comes. Otherwise a long queue would have every query asked
/// just before its timeout, and none answered.
const LONGEST_QUEUED: Duration = Duration::from_secs(1);
/// The most queries of one queue that are asked together. The other queue then has its turn.
const TURN: usize = MAX_RELAY_QUERIES;
/// A provider leaves a relay that keeps a query for 2 s, so the relay gives up before that.
const QUERY_TIMEOUT: Duration = Duration::from_millis(1500);

type QueryResult = Result<Finding, Denied>;
type Queue = mpsc::Receiver<Question>;

struct Question {
    query: Query,
    since: Instant,
    /// To drop it denies the query.
    reply: oneshot::Sender<QueryResult>,
}

/// The queries that an allowance covers have a queue of their own, which a flood cannot fill.
pub struct Queries {
    covered: mpsc::Sender<Question>,
    others: mpsc::Sender<Question>,
}

impl Queries {
    /// Also returns the task that does the asking. It ends when this is dropped.
    pub fn start(inquirer: Inquirer) -> (Self, impl Future<Output = ()>) {
        let (this, queues) = Self::new();
        (this, keep_asking(inquirer, queues))
    }

    fn new() -> (Self, [Queue; 2]) {
        let (covered, covered_queue) = mpsc::channel(MAX_COVERED);
        let (others, others_queue) = mpsc::channel(MAX_OTHERS);
        (Self { covered, others }, [covered_queue, others_queue])
    }

    pub async fn ask(&self, query: Query, is_covered: bool) -> QueryResult {
        let (reply, found) = oneshot::channel();
        let queue = if is_covered { &self.covered } else { &self.others };
        queue
            .try_send(Question { query, since: Instant::now(), reply })
            .map_err(|_| Denied::Again)?;
        match timeout(QUERY_TIMEOUT, found).await {
            Ok(Ok(result)) => result,
            Ok(Err(_)) | Err(_) => Err(Denied::Again),
        }
    }
}

/// Asks together whatever has queued up, so that a burst of queries shares its round trips.
async fn keep_asking(mut inquirer: Inquirer, mut queues: [Queue; 2]) {
    while let Some(turn) = next_turn(&mut queues).await {
        let queries = Vec::from_iter(turn.iter().map(|it| it.query));
        // The inquirer needs longer than one query's timeout to notice a silent replica.
        let results = match inquirer.ask_all(&queries, QUERY_TIMEOUT * 2).await {
            Ok(findings) => findings.into_iter().map(Ok).collect(),
            Err(Trouble::Denied(denied)) => vec![Err(denied); queries.len()],
            Err(_) => vec![Err(Denied::Again); queries.len()],
        };
        for (question, result) in turn.into_iter().zip(results) {
            let _ = question.reply.send(result);
        }
    }
}

/// What is to be asked next, of the queue whose turn it is or else of the other.
async fn next_turn(queues: &mut [Queue; 2]) -> Option<Vec<Question>> {
    let is_wanted = |it: &Question| it.since.elapsed() < LONGEST_QUEUED && !it.reply.is_closed();
    let [first, second] = queues;
    let (oldest, queue) = tokio::select! {
        biased;
        question = first.recv() => (question?, first),
        question = second.recv() => (question?, second),
    };
    let waiting = iter::once(oldest).chain(iter::from_fn(|| queue.try_recv().ok()));
    let turn = waiting.filter(is_wanted).take(TURN).collect();
    queues.reverse();
    Some(turn)
}

#[cfg(test)]
mod tests {
    use tokio::{task::JoinSet, time::sleep};

    use super::*;

    /// How many of ten thousand queries a second are answered in `seconds`, if the hub takes `first_ms`
    /// over its first turn and `later_ms` over each other.
    async fn answered(seconds: u64, first_ms: u64, later_ms: u64) -> usize {
        let (queries, mut queues) = Queries::new();
        tokio::spawn(async move {
            let mut ms = first_ms;
            while let Some(turn) = next_turn(&mut queues).await {
                sleep(Duration::from_millis(std::mem::replace(&mut ms, later_ms))).await;
                turn.into_iter().for_each(|it| _ = it.reply.send(Ok(Finding::Anchors(Vec::new()))));
            }
        });
        let (queries, mut asked) = (std::sync::Arc::new(queries), JoinSet::new());
        for _ in 0..1000 * seconds {
            for queries in iter::repeat_n(queries.clone(), 10) {
                asked.spawn(async move { queries.ask(Query::Status, true).await.is_ok() });
            }
            sleep(Duration::from_millis(1)).await;
        }
        asked.join_all().await.into_iter().filter(|is_answered| *is_answered).count()
    }

    #[tokio::test(start_paused = true)]
    async fn a_failover_of_the_hub_denies_no_provider_its_anchor() {
        assert_eq!(answered(2, 700, 15).await, 20_000);
    }

    #[tokio::test(start_paused = true)]
    async fn a_hub_that_is_too_far_for_all_queries_still_answers_full_turns() {
        assert!(answered(5, 200, 200).await >= 25 * TURN);
    }
}
