//! Takes connections from fellow replicas, and answers their calls.
//!
//! A stranger gets no further than the handshake. Everything here is bounded by dropping the
//! oldest, so that connections which died in silence, or were opened in bad faith, make way.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use meterline_host::{Incoming, Listener, Stream};
use openraft::raft::TransferLeaderRequest;
use parking_lot::Mutex;
use tokio::{
    io::AsyncReadExt,
    task::{AbortHandle, JoinSet},
    time::Instant,
};

use super::{Call, Link, Purpose, Reply, append, burst, detour, message::Hello, transfer, within};
use crate::{
    ReplicaId,
    config::MAX_STREAMS,
    confirm,
    error::invalid,
    fork::{self, guard},
    lanes::{Item, Origin, merge},
    leadership::election,
    membership::{admin, discovery::Survey, leader},
    node::Node,
    raft::{Batch, Raft, Runtime},
    reads,
    timeouts::LONGEST_TICK,
};

const HANDSHAKES: usize = 256;
/// Links whose streams have not all arrived.
const PARTIAL_LINKS: usize = 32;
/// For each peer. It needs only one link of each other purpose.
const CALL_LINKS: usize = 32;
/// The streams that are passed on for one peer, to all others.
const DETOURS: usize = 128;
const WARN_EVERY: Duration = Duration::from_secs(10);

pub async fn run(node: Arc<Node>, mut listener: Box<dyn Listener>) {
    let (mut greeting, mut handshakes) = (JoinSet::new(), Tasks::default());
    let (mut serving, mut links) = (JoinSet::new(), BTreeMap::<_, Tasks>::new());
    let (mut partial, warnings) = (Partial::default(), Arc::<Warnings>::default());
    loop {
        tokio::select! {
            biased;
            Some(_) = serving.join_next() => {}
            Some(greeted) = greeting.join_next() => {
                let Ok(Ok((peer, hello, stream))) = greeted else { continue };
                let Hello { purpose, .. } = hello;
                if purpose == Purpose::DetourTo {
                    let pass_on = detour::pass_on(node.clone(), peer, stream);
                    let task = serving.spawn(async { drop(pass_on.await) });
                    links.entry((peer, purpose)).or_default().add(task, DETOURS);
                    continue;
                }
                let Some(streams) = partial.add(peer, hello, stream) else { continue };
                let link = node.peers.link_over(peer, purpose, streams);
                let serve = serve(node.clone(), peer, purpose, link);
                let task = serving.spawn(Runtime::scope(node.host.system.random(), serve));
                let is_brief = matches!(purpose, Purpose::Calls | Purpose::Admin);
                let limit = if is_brief { CALL_LINKS } else { 1 };
                links.entry((peer, purpose)).or_default().add(task, limit);
            }
            incoming = listener.accept() => {
                let greet = greet(node.clone(), incoming, warnings.clone());
                handshakes.add(greeting.spawn(greet), HANDSHAKES);
            }
        }
    }
}

#[derive(Default)]
struct Tasks(VecDeque<AbortHandle>);

impl Tasks {
    fn add(&mut self, task: AbortHandle, limit: usize) {
        self.0.retain(|task| !task.is_finished());
        self.0.push_back(task);
        if self.0.len() > limit {
            self.0.pop_front().inspect(AbortHandle::abort);
        }
    }
}

#[derive(Default)]
struct Partial(VecDeque<((ReplicaId, u64), BTreeMap<u8, Stream>)>);

impl Partial {
    /// Returns all streams of the link, if this one completes it.
    fn add(&mut self, peer: ReplicaId, hello: Hello, stream: Stream) -> Option<Vec<Stream>> {
        let id = (peer, hello.link);
        let known = self.0.iter().position(|(other, _)| *other == id);
        let (_, mut streams) = known.and_then(|at| self.0.remove(at)).unwrap_or_default();
        streams.insert(hello.stream, stream);
        if streams.len() == usize::from(hello.streams) {
            return Some(streams.into_values().collect());
        }
        self.0.push_front((id, streams));
        self.0.truncate(PARTIAL_LINKS);
        None
    }
}

async fn greet(
    node: Arc<Node>,
    incoming: Box<dyn Incoming>,
    warnings: Arc<Warnings>,
) -> io::Result<(ReplicaId, Hello, Stream)> {
    let config = &node.config;
    // A peer that has never been measured may be far away.
    within(config.tuning.patience() * LONGEST_TICK, async {
        let (mut stream, key) = incoming.secure().await?;
        let peer = key.and_then(|key| node.members.holder_of(key));
        let peer = peer.ok_or(io::ErrorKind::PermissionDenied)?;
        let hello = read_hello(&node, peer, &mut stream, &warnings).await?;
        if hello.purpose != Purpose::DetourFrom {
            return Ok((peer, hello, stream));
        }
        let peer = detour::far_end(&node, peer, &mut stream).await?;
        let hello = read_hello(&node, peer, &mut stream, &warnings).await?;
        Ok((peer, hello, stream))
    })
    .await
}

async fn read_hello(
    node: &Node,
    peer: ReplicaId,
    stream: &mut Stream,
    warnings: &Warnings,
) -> io::Result<Hello> {
    let config = &node.config;
    let mut hello = [0; Hello::BYTES];
    // Another version's greeting may have another length.
    stream.read_exact(&mut hello[..1]).await?;
    if hello[0] != Hello::VERSION {
        warnings.give(peer, "speaks another version: run the same one on all");
        return Err(invalid("another version"));
    }
    stream.read_exact(&mut hello[1..]).await?;
    let hello: Hello = borsh::from_slice(&hello)?;
    if hello.group != config.group_hash() {
        let advice = format!("is not of {}: check its configuration and ours", config.group);
        warnings.give(peer, &advice);
        return Err(invalid("another group"));
    }
    // A replica that was removed may still ask what has become of it.
    let is_barred = node.members.is_removed(peer) && hello.purpose != Purpose::Calls;
    if is_barred || (peer == config.id) != (hello.purpose == Purpose::Admin) {
        return Err(io::ErrorKind::PermissionDenied.into());
    }
    if hello.stream >= hello.streams || hello.streams > MAX_STREAMS {
        return Err(invalid("too many streams"));
    }
    Ok(hello)
}

/// When we last warned that each peer is of another version or group. Such a peer dials many times a second.
#[derive(Default)]
struct Warnings(Mutex<BTreeMap<ReplicaId, Instant>>);

impl Warnings {
    fn give(&self, peer: ReplicaId, what: &str) {
        let mut warned_at = self.0.lock();
        if warned_at.get(&peer).is_none_or(|at| at.elapsed() >= WARN_EVERY) {
            warned_at.insert(peer, Instant::now());
            tracing::warn!(%peer, "a replica {what}");
        }
    }
}

async fn serve(node: Arc<Node>, peer: ReplicaId, purpose: Purpose, link: Link) {
    let served = match (purpose, node.raft.get()) {
        (Purpose::Calls, _) => answer_calls(&node, peer, link).await,
        (Purpose::Admin, _) => admin::serve(&node, link).await,
        (Purpose::Digests, _) => confirm::send(&node, link).await,
        (Purpose::Burst, _) => burst::receive(link).await,
        (Purpose::DetourTo | Purpose::DetourFrom, _) | (_, None) => Ok(()),
        (Purpose::Append, Some(raft)) => append::receive(&node, raft, link).await,
        (Purpose::Forward, Some(_)) => merge::receive(&node, peer, link).await,
        (Purpose::Share, Some(_)) => node.inbox.receive(peer, link).await,
        (Purpose::Checkpoint, Some(raft)) => transfer::receive(&node, raft, link).await,
    };
    if let Err(error) = served {
        tracing::debug!(%peer, ?purpose, %error, "a link ended");
    }
}

async fn answer_calls(node: &Node, peer: ReplicaId, mut link: Link) -> io::Result<()> {
    loop {
        let (call, _): (Call, _) = link.reader.receive().await?;
        let padding = call.padding();
        let reply = match (call, node.raft.get()) {
            (Call::Survey, _) => Some(Reply::Survey(Box::new(Survey::of(node)))),
            (Call::Propose(mut proposal), Some(raft)) => {
                // It learns that its own removal is done, and changes nothing.
                proposal.since.take_if(|_| node.members.is_removed(peer));
                leader::advance(node, raft, &proposal).await.map(Reply::Proposed)
            }
            _ if node.members.is_removed(peer) => None,
            (Call::DeclareLost { boot, lost }, _) => (boot == node.boot).then(|| {
                admin::accept_declaration(node, &lost);
                Reply::Report(node.report())
            }),
            (Call::Poll, _) => Some(Reply::Report(node.report())),
            (Call::Introduce(introduction), _) => {
                let accepted = node.log.witness().accept(peer, introduction);
                node.disk.alarm.check(accepted)?;
                Some(Reply::Report(node.report()))
            }
            (Call::Compare(claim), _) => {
                Some(Reply::Compared(Box::new(fork::answer(node, claim).await)))
            }
            (Call::Probe, _) => Some(Reply::Probed),
            (call, Some(raft)) => answer(node, raft, peer, call).await,
            (_, None) => None,
        };
        link.writer.send(&reply.unwrap_or(Reply::Unable), &[padding]).await?;
    }
}

async fn answer(node: &Node, raft: &Raft, peer: ReplicaId, call: Call) -> Option<Reply> {
    if let Call::PreVote(candidacy, theirs) | Call::Vote(candidacy, theirs) = &call
        && !(guard::admits_candidate(node, candidacy, theirs)
            && election::admits(node, raft, candidacy).await)
    {
        return None;
    }
    let may_vote_for = |last| node.barrier.lock().may_vote_for(last);
    Some(match call {
        Call::Heartbeat(append, theirs)
            if guard::admits_heartbeat(node, append.leader(), &theirs) =>
        {
            let request = append.join(Bytes::new(), node.is_well_formed).ok()?;
            Reply::Appended(raft.append_entries(request).await.ok()?.into())
        }
        Call::PreVote(candidacy, _) if may_vote_for(candidacy.last) => {
            raft.pre_vote(candidacy.into()).await.ok()?.into()
        }
        Call::Vote(candidacy, _) if may_vote_for(candidacy.last) => {
            raft.vote(candidacy.into()).await.ok()?.into()
        }
        Call::Transfer { from, to, last } if election::may_stand(node) => {
            election::note_resignation(node, from);
            let request = TransferLeaderRequest::new(from.vote(true), to, last.map(Into::into));
            raft.handle_transfer_leader(request).await.ok()?.ok()?;
            Reply::Transferring
        }
        Call::Floor { boot } => {
            let item = Item::Floor { origin: Origin { replica: peer, boot } };
            let batch = Batch(borsh::to_vec(&item).ok()?.into());
            Reply::Floor(raft.client_write(batch).await.ok()?.log_id.into())
        }
        Call::ReadIndex => Reply::ReadIndex(reads::index_as_leader(raft).await?),
        Call::Digest { index } => {
            Reply::Digest(node.progress.digest_at(index)?, fork::entry_at(node, index))
        }
        Call::Poll
        | Call::Introduce(_)
        | Call::Probe
        | Call::Survey
        | Call::Compare(_)
        | Call::Propose(_)
        | Call::DeclareLost { .. }
        | Call::Heartbeat(..)
        | Call::PreVote(..)
        | Call::Vote(..)
        | Call::Transfer { .. } => {
            return None;
        }
    })
}
