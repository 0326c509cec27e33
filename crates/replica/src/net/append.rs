//! Both ends of the link that carries the log. The leader does not wait for one append to be
//! synced before it sends the next.

use std::{io, pin::pin, sync::Arc};

use futures_util::{Stream, StreamExt, stream};
use openraft::{
    LogIdOptionExt,
    raft::{AppendEntriesRequest, AppendResult},
};
use parking_lot::Mutex;
use tokio::{sync::mpsc, task::JoinSet};

use super::{
    Link, Peers, Purpose,
    message::{Append, Appended},
    within,
};
use crate::{
    ReplicaId,
    log::Log,
    raft::{Raft, Types},
    threads::stopping,
};

/// Appends sent and not yet answered. When it is full, the next one gathers more entries.
const WINDOW: usize = 64;

type Answer = io::Result<AppendResult<Types>>;

/// The leader's end.
pub struct Pipeline {
    peers: Arc<Peers>,
    peer: ReplicaId,
    log: Log,
    /// Kept between runs of appends, if the last one had all its answers.
    idle: Mutex<Option<Link>>,
}

impl Pipeline {
    pub fn new(peers: Arc<Peers>, peer: ReplicaId, log: Log) -> Arc<Self> {
        Arc::new(Self { peers, peer, log, idle: Mutex::default() })
    }

    /// The answers, in order, up to the first that is not a success.
    pub fn send<S>(self: &Arc<Self>, requests: S) -> impl Stream<Item = Answer> + use<S>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        let (answers, mut received) = mpsc::channel(WINDOW);
        let (this, mut task) = (self.clone(), JoinSet::new());
        task.spawn(async move {
            if let Err(last) = this.run(requests, &answers).await {
                let _ = answers.send(last).await;
            }
        });
        stream::poll_fn(move |context| {
            let _ends_with_the_stream = &task;
            received.poll_recv(context)
        })
    }

    async fn run(
        &self,
        mut requests: impl Stream<Item = AppendEntriesRequest<Types>> + Unpin,
        answers: &mpsc::Sender<Answer>,
    ) -> Result<(), Answer> {
        let idle = self.idle.lock().take();
        let Link { mut reader, mut writer } = match idle {
            Some(link) => link,
            None => self.peers.dial(self.peer, Purpose::Append).await.map_err(Err)?,
        };
        let (window, mut unanswered) = mpsc::channel(WINDOW);
        let send = async {
            let window = window;
            while let Ok(place) = window.reserve().await
                && let Some(request) = requests.next().await
            {
                // Raft would put off purging for as long as a slow follower keeps up a trickle.
                if !request.entries.is_empty()
                    && request.prev_log_id.next_index() < self.log.wanted_from()
                {
                    return Err(Err(io::Error::other("the follower is too far behind")));
                }
                place.send(());
                let (append, batches) = Append::split(request);
                writer.send(&append, &batches).await.map_err(Err)?;
            }
            Ok(())
        };
        let receive = async {
            while unanswered.recv().await.is_some() {
                let frame = within(self.peers.config.tuning.patience(), reader.receive()).await;
                let (appended, _): (Appended, _) = frame.map_err(Err)?;
                let synced = AppendResult::from(appended).map_err(|refusal| Ok(Err(refusal)))?;
                answers.send(Ok(Ok(synced))).await.map_err(|_| Err(stopping()))?;
            }
            Ok(())
        };
        tokio::try_join!(biased; receive, send)?;
        *self.idle.lock() = Some(Link { reader, writer });
        Ok(())
    }
}

/// The follower's end.
pub async fn receive(raft: &Raft, link: Link) -> io::Result<()> {
    let Link { mut reader, mut writer } = link;
    let (requests, mut received) = mpsc::channel(1);
    let read = async {
        loop {
            let (append, batches) = match reader.receive::<Append>().await {
                Ok(frame) => frame,
                Err(error) => return io::Result::<()>::Err(error),
            };
            // After a refusal nobody takes these. We read on until the leader hangs up, since
            // closing first could reset the connection before the refusal has reached it.
            let _ = requests.send(append.join(batches)?).await;
        }
    };
    let write = async {
        let requests = stream::poll_fn(move |context| received.poll_recv(context));
        let mut results = pin!(raft.stream_append(requests));
        while let Some(result) = results.next().await {
            writer.send(&Appended::from(result.map_err(|_| stopping())?), &[]).await?;
        }
        Ok(())
    };
    let ((), ()) = tokio::try_join!(biased; write, read)?;
    Ok(())
}
