//! Queries that nobody waits for. However slow the validators are, these use one connection and
//! have one handshake under way.
//!
//! A task sends them, or a caller that gave up would take the connection with it. The newest goes
//! first, or a long queue would serve only those who are about to give up.

use std::{collections::BTreeMap, pin::pin};

use meterline_host::patience::{backoff, timeout};
use meterline_protocol::{PublicKey, ledger::HubInfo, validator::proofs::Request};
use parking_lot::Mutex;
use tokio::{sync::oneshot, task::JoinHandle};

use super::{Answer, REQUEST_TIMEOUT, SILENT};
use crate::{Client, ledger::ProofSource};

/// A set of validators goes by its first one's key.
type Validators = Option<PublicKey>;

#[derive(Default)]
pub struct Queues(Mutex<BTreeMap<Validators, Queue>>);

#[derive(Default)]
struct Queue {
    waiting: Vec<Query>,
    /// It ends when nothing is waiting.
    sender: Option<JoinHandle<()>>,
}

struct Query {
    hub: Box<HubInfo>,
    request: Request,
    /// Gets all the sources. Those after the first that replied have not been asked.
    answers: oneshot::Sender<Vec<(ProofSource, Option<Answer>)>>,
}

impl Queues {
    fn push(&self, client: &Client, query: Query) {
        let (validators, mut queues) =
            (query.hub.validators.first().map(|it| it.key), self.0.lock());
        let queue = queues.entry(validators).or_default();
        queue.waiting.retain(|it| !it.answers.is_closed());
        queue.waiting.push(query);
        if queue.sender.as_ref().is_none_or(JoinHandle::is_finished) {
            queue.sender = Some(tokio::spawn(client.clone().send_queued(validators)));
        }
    }

    fn pop(&self, validators: Validators) -> Option<Query> {
        let mut queues = self.0.lock();
        let queue = queues.get_mut(&validators)?;
        queue.sender.take_if(|_| queue.waiting.is_empty());
        queue.waiting.pop()
    }
}

impl Client {
    /// Returns the first answer that is accepted, or else all the failures. Accepting one may need
    /// the ledger, and that time counts against no validator.
    pub(super) async fn ask_routinely<T, F: Future<Output = Result<T, String>>>(
        &self,
        hub: &HubInfo,
        request: &Request,
        accept: impl Fn(Answer) -> F,
    ) -> Result<T, Vec<String>> {
        let (answers, answered) = oneshot::channel();
        let query = Query { hub: hub.clone().into(), request: request.clone(), answers };
        self.connections.routine.push(self, query);
        let mut failures = Vec::new();
        for (source, mut answer) in answered.await.unwrap_or_default() {
            if answer.is_none() {
                let exchange = Box::pin(self.exchange(&source, None, request));
                answer = timeout(REQUEST_TIMEOUT, exchange).await.ok();
            }
            match accept(answer.unwrap_or_else(|| Err(SILENT.into()))).await {
                Ok(accepted) => return Ok(accepted),
                Err(why) => failures.push(format!("{}: {why}", source.address)),
            }
        }
        Err(failures)
    }

    async fn send_queued(self, validators: Validators) {
        let mut timeouts = 0;
        while let Some(query) = self.connections.routine.pop(validators) {
            let sources = self.proof_sources(&query.hub);
            let count = sources.len();
            let mut answers = Vec::from_iter(sources.into_iter().map(|source| (source, None)));
            for (source, answer) in &mut answers {
                if query.answers.is_closed() {
                    break;
                }
                let exchange = pin!(self.exchange(source, None, &query.request));
                let ended = timeout(REQUEST_TIMEOUT * backoff(timeouts, count), exchange).await;
                timeouts += usize::from(ended.is_err());
                if answer.insert(ended.unwrap_or_else(|_| Err(SILENT.into()))).is_ok() {
                    timeouts = 0;
                    break;
                }
            }
            let _ = query.answers.send(answers);
        }
    }
}
