//! Both ends of the link that carries the log. The leader does not wait for one append to be
//! synced before it sends the next.
//!
//! Followers answer their clients when they apply, so each commit is pushed to them at once. Such
//! a **notice** has no entries and gets no answer, and it rides on the next append if one is ready.

use std::{
    collections::VecDeque,
    io,
    pin::pin,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use futures_util::{FutureExt, Stream, StreamExt, stream};
use meterline_host::note_rare;
use openraft::{
    EntryPayload, LogIdOptionExt,
    raft::{AppendEntriesRequest, AppendResult},
};
use parking_lot::Mutex;
use tokio::{sync::mpsc, task::JoinSet, time::Instant};

use super::{
    Link, Network, Peers, Purpose,
    dedup::Omitted,
    link::Writer,
    message::{Append, Appended},
};
use crate::{
    ReplicaId,
    checkpoint::Checkpoints,
    fork::{guard, history::History},
    log::Log,
    node::Node,
    raft::{Entry, Head, Raft, Types},
    threads::stopping,
};

/// Appends sent and not yet answered. When it is full, the next one gathers more entries.
const WINDOW: usize = 64;
/// It gathers until it is this large, however little each read of the log returns. So the slower a
/// follower answers, the fewer appends and syncs it needs to catch up.
const GATHER_BYTES: usize = 64 << 10;

type Request = AppendEntriesRequest<Types>;
type Answer = io::Result<AppendResult<Types>>;

/// The leader's end.
pub struct Pipeline {
    peers: Arc<Peers>,
    peer: ReplicaId,
    log: Log,
    checkpoints: Arc<Checkpoints>,
    /// Kept between runs of appends, if the last one had all its answers.
    idle: Mutex<Option<Link>>,
}

impl Pipeline {
    pub fn new(Network { peers, log, checkpoints, .. }: Network, peer: ReplicaId) -> Arc<Self> {
        Arc::new(Self { peers, peer, log, checkpoints, idle: Mutex::default() })
    }

    /// The answers, in order, up to the first that is not a success.
    pub fn send<S>(self: &Arc<Self>, requests: S) -> impl Stream<Item = Answer> + use<S>
    where
        S: Stream<Item = Request> + Send + Unpin + 'static,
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
        requests: impl Stream<Item = Request> + Unpin,
        answers: &mpsc::Sender<Answer>,
    ) -> Result<(), Answer> {
        let idle = self.idle.lock().take();
        let Link { mut reader, mut writer } = match idle {
            Some(link) => link,
            None => {
                self.peers.partners.lock().doubt(Instant::now(), self.peer);
                let mut link = self.peers.dial(self.peer, Purpose::Append).await.map_err(Err)?;
                let history = History::whole(&self.checkpoints, &self.log);
                let sent = link.writer.send(&history, &[]);
                self.peers.once_stored(self.peer, sent).await.map_err(Err)?;
                self.peers.received.lock().forget(self.peer);
                link
            }
        };
        let (window, mut unanswered) = mpsc::channel(self.peers.system.threshold(WINDOW));
        let write = async { self.write(requests, &mut writer, window).await.map_err(Err) };
        let read = async {
            while unanswered.recv().await.is_some() {
                let silence = || self.peers.timeouts_for(self.peer).stored_answer();
                let frame = reader.receive_unless_silent(silence).await;
                let (appended, _): (Appended, _) = frame.map_err(Err)?;
                let synced = AppendResult::from(appended).map_err(|refusal| Ok(Err(refusal)))?;
                answers.send(Ok(Ok(synced))).await.map_err(|_| Err(stopping()))?;
            }
            Ok(())
        };
        tokio::try_join!(biased; read, write)?;
        *self.idle.lock() = Some(Link { reader, writer });
        Ok(())
    }

    async fn write(
        &self,
        requests: impl Stream<Item = Request> + Unpin,
        writer: &mut Writer,
        window: mpsc::Sender<()>,
    ) -> io::Result<()> {
        // The first of a run may be a probe, which needs its answer even without entries.
        let (mut requests, mut is_first) = (requests.fuse(), true);
        while let Some(mut request) = requests.next().await {
            if request.entries.is_empty() && !is_first {
                // The commit made room for another entry, which is a few tasks behind.
                tokio::task::yield_now().await;
                request = requests.next().now_or_never().flatten().unwrap_or(request);
            }
            let place = tokio::select! {
                biased;
                place = window.reserve() => place.map_err(|_| stopping())?,
                Err(gap) = gather(&mut request, &mut requests) => return Err(gap),
            };
            self.peers.check_not_silent()?;
            let has_entries = !request.entries.is_empty();
            // Raft would put off purging for as long as a slow follower keeps up a trickle.
            if has_entries && request.prev_log_id.next_index() < self.log.wanted_from() {
                note_rare("follower-too-far-behind");
                return Err(io::Error::other("the follower is too far behind"));
            }
            if has_entries && window.capacity() == 0 {
                note_rare("full-append-window");
            }
            let wants_answer = std::mem::take(&mut is_first) || has_entries;
            let (append, batches) = Append::split(request);
            let bytes = batches.iter().map(|batch| batch.len()).sum();
            let (omitted, parts) = self.peers.received.lock().leave_out(self.peer, batches)?;
            let frame = (wants_answer, append, omitted);
            if wants_answer {
                place.send(());
                writer.send(&frame, &parts).await?;
                self.peers.rest(self.peer, bytes).await;
            } else {
                self.peers.once_stored(self.peer, writer.send(&frame, &[])).await?;
            }
        }
        Ok(())
    }
}

/// Adds the requests that follow to this one. It may be dropped at any time.
async fn gather(
    request: &mut Request,
    requests: &mut (impl Stream<Item = Request> + Unpin),
) -> io::Result<()> {
    let mut bytes = size_of_entries(request);
    while bytes < GATHER_BYTES
        && let Some(next) = requests.next().await
    {
        let last = request.entries.last().map(|entry| entry.log_id).or(request.prev_log_id);
        if next.prev_log_id != last {
            return Err(io::Error::other("a run of appends has a gap"));
        }
        bytes += size_of_entries(&next);
        request.leader_commit = next.leader_commit;
        request.entries.extend(next.entries);
    }
    Ok(())
}

fn size_of_entries(request: &Request) -> usize {
    let size = |entry: &Entry| match &entry.payload {
        EntryPayload::Normal(batch) => size_of::<Head>() + batch.0.len(),
        EntryPayload::Blank | EntryPayload::Membership(_) => size_of::<Head>(),
    };
    request.entries.iter().map(size).sum()
}

/// The follower's end.
pub async fn receive(node: &Node, raft: &Raft, link: Link) -> io::Result<()> {
    let Link { mut reader, mut writer } = link;
    let mut unjudged: Option<History> = Some(reader.receive().await?.0);
    let (requests, mut received) = mpsc::channel(1);
    let answers_wanted = Mutex::new(VecDeque::new());
    let read = async {
        let note = |took, bytes| {
            node.peers.note_receive_time(took);
            node.entry_bytes.fetch_add(bytes as u64, Relaxed);
        };
        while let Ok((frame, sent)) = reader.receive_timed(note).await {
            let (wants_answer, append, omitted): (bool, Append, Omitted) = frame;
            if let Some(theirs) = unjudged.take() {
                guard::admit_entries(node, append.leader(), &theirs)?;
            }
            let batches = node.inbox.put_back(&node.peers, &omitted, sent.clone()).await?;
            // A leader under which commands are late sends those pieces too (see `partners`).
            node.entry_bytes.fetch_add((batches.len() - sent.len()) as u64, Relaxed);
            if append.has_uncommitted_demotion(node.config.id, &node.members.current()) {
                return Err(io::Error::other("this replica's demotion is not committed yet"));
            }
            // After a refusal nobody takes these. We read on until the leader hangs up, since
            // closing first could reset the connection before the refusal has reached it.
            if let Ok(place) = requests.reserve().await {
                answers_wanted.lock().push_back(wants_answer);
                place.send(append.join(batches, node.is_well_formed)?);
            }
        }
        io::Result::<()>::Err(io::ErrorKind::ConnectionAborted.into())
    };
    let write = async {
        let requests = stream::poll_fn(move |context| received.poll_recv(context));
        let mut results = pin!(raft.stream_append(requests));
        while let Some(result) = results.next().await {
            let result = result.map_err(|_| stopping())?;
            if answers_wanted.lock().pop_front() == Some(true) || result.is_err() {
                writer.send(&Appended::from(result), &[]).await?;
            }
        }
        Ok(())
    };
    let ((), ()) = tokio::try_join!(biased; write, read)?;
    Ok(())
}
