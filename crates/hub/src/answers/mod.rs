//! Answers every demand by its deadline, so that nobody can freeze this hub while it is up (R15).
//!
//! The ledger is the only record of what is owed and the archive the source of every leaf, so a
//! new leader needs no hand-over, even if all replicas have just restarted.
//!
//! ```text
//! open demands, by deadline --> a batch of pages --> one walk of the archive --> queue --> ledger
//! ```

mod pages;

use std::{collections::BTreeMap, convert::Infallible, sync::Arc};

use futures_util::{StreamExt, stream};
use meterline_client::ledger::{self, Ledger};
use meterline_protocol::{
    Height,
    ledger::{ANSWER_RATE, Action, Demand, Failure},
};
use tokio::sync::mpsc;

use crate::{Hub, steward::complain};

/// The pages that share a walk. The next walk goes on while they are sent, so deadlines are met if
/// one takes two minutes. With fewer, a heap of demands would have the archive read more often.
const BATCH: usize = 1024;
/// More than deadlines count on in each block, and few enough to leave room in the lane for a root.
const IN_FLIGHT: usize = ANSWER_RATE as usize * 3 / 2;

/// For each open demand, how many of its pages are on the ledger or on their way.
type Taken = BTreeMap<Demand, u32>;

pub async fn run(hub: &Arc<Hub>, ledger: &dyn Ledger) -> Infallible {
    let (queue, mut ready) = mpsc::channel(BATCH);
    let ready = stream::poll_fn(|context| ready.poll_recv(context));
    tokio::select! {
        biased;
        never = prepare(hub, ledger, &queue) => never,
        () = ready.for_each_concurrent(IN_FLIGHT, |answer| send(hub, ledger, answer)) => {
            unreachable!("the queue stays open")
        }
    }
}

async fn prepare(hub: &Arc<Hub>, ledger: &dyn Ledger, queue: &mpsc::Sender<Action>) -> Infallible {
    let mut taken = Taken::new();
    loop {
        let (batch, then) = match next_batch(hub, ledger, &taken).await {
            Ok(next) => next,
            Err(error) => {
                complain(error).await;
                continue;
            }
        };
        match hub.aside("answers", pages::write(hub.clone(), batch)).await {
            Ok(answers) => {
                taken = then;
                for answer in answers {
                    queue.send(answer).await.expect("the queue stays open");
                }
            }
            Err(error) => complain(format!("cannot answer a demand, and must: {error}")).await,
        }
    }
}

/// Waits for pages that are owed and not taken. Returns the most urgent, and what is taken then.
async fn next_batch(
    hub: &Hub,
    ledger: &dyn Ledger,
    taken: &Taken,
) -> Result<(Vec<(Demand, u32)>, Taken), ledger::Error> {
    let mut height = Height(0);
    loop {
        height = Height(ledger.reach(height).await?.0 + 1);
        let (mut batch, mut then) = (Vec::new(), Taken::new());
        for open in ledger.demands(hub.config.hub).await? {
            let mut page = taken.get(&open.demand).copied().unwrap_or(0);
            while page < open.pages && batch.len() < BATCH {
                // An earlier leader may have sent any of them.
                if open.answered == 0 || ledger.answer(open.demand, page).await?.is_none() {
                    batch.push((open.demand, page));
                }
                page += 1;
            }
            then.insert(open.demand, page);
        }
        if !batch.is_empty() {
            return Ok((batch, then));
        }
    }
}

async fn send(hub: &Hub, ledger: &dyn Ledger, answer: Action) {
    loop {
        match ledger.submit(&hub.key, answer.clone()).await.map(|executed| executed.outcome) {
            Ok(Ok(_) | Err(Failure::NoDemand)) => return,
            Ok(Err(failure)) => return tracing::error!("the ledger refused an answer: {failure}"),
            Err(error) => complain(format!("cannot send an answer: {error}")).await,
        }
    }
}
