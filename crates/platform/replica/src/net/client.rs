//! The network as openraft sees it.

use std::{io, sync::Arc};

use futures_util::{Stream, StreamExt, future::BoxFuture, stream::BoxStream};
use openraft::{
    RaftNetworkFactory,
    alias::SnapshotOf,
    errors::{RPCError, ReplicationClosed, StreamingError, Unreachable},
    network::{
        Backoff, NetBackoff, NetSnapshot, NetStreamAppend, NetTransferLeader, NetVote, RPCOption,
    },
    raft::{
        AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest,
        TransferLeaderResponse, VoteRequest, VoteResponse,
    },
};

use super::{Call, Peers, Reply, append::Pipeline, message::Append, transfer};
use crate::{
    ReplicaId,
    apply::Progress,
    checkpoint::{Checkpoint, Checkpoints},
    fork::history::History,
    log::{DiskThreads, Log},
    node::Node,
    raft::{Ballot, RaftNode, Types, Vote, next_index},
};

type Rpc<T> = Result<T, RPCError<Types>>;

#[derive(Clone)]
pub struct Network {
    pub peers: Arc<Peers>,
    pub log: Log,
    pub checkpoints: Arc<Checkpoints>,
    pub disk: DiskThreads,
    pub progress: Arc<Progress>,
}

impl Network {
    pub fn of(node: &Node) -> Self {
        let Node { peers, log, checkpoints, disk, progress, .. } = node;
        Self {
            peers: peers.clone(),
            log: log.clone(),
            checkpoints: checkpoints.clone(),
            disk: disk.clone(),
            progress: progress.clone(),
        }
    }

    pub fn whole_history(&self) -> History {
        History::whole(&self.checkpoints, &self.log)
    }
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Client;

    async fn new_client(&mut self, peer: ReplicaId, _: &RaftNode) -> Client {
        let pipeline = Some(Pipeline::new(self.clone(), peer));
        Client { network: self.clone(), peer, pipeline }
    }

    async fn new_heartbeat_client(&mut self, peer: ReplicaId, _: &RaftNode) -> Client {
        Client { network: self.clone(), peer, pipeline: None }
    }
}

pub struct Client {
    network: Network,
    peer: ReplicaId,
    /// Without one, appends are heartbeats and go as calls, clear of the entries.
    pipeline: Option<Arc<Pipeline>>,
}

impl Client {
    fn history(&self) -> History {
        History::recent(&self.network.checkpoints, &self.network.log)
    }

    async fn call(&self, call: Call) -> Rpc<Reply> {
        self.network.peers.check_not_silent().map_err(unreachable)?;
        self.network.peers.call(self.peer, &call).await.map_err(unreachable)
    }

    async fn heartbeat(&self, request: AppendEntriesRequest<Types>) -> Rpc<AppendResult<Types>> {
        match self.call(Call::Heartbeat(Append::split(request).0, self.history())).await? {
            Reply::Appended(appended) => Ok(appended.into()),
            _ => Err(gated()),
        }
    }

    async fn canvass(&self, call: Call) -> Rpc<VoteResponse<Types>> {
        match self.call(call).await? {
            Reply::Voted { vote, granted, last } => {
                Ok(VoteResponse::new(Vote::from(vote), last.map(Into::into), granted))
            }
            _ => Err(gated()),
        }
    }
}

fn unreachable(error: io::Error) -> RPCError<Types> {
    RPCError::Unreachable(Unreachable::new(&error))
}

fn gated() -> RPCError<Types> {
    unreachable(io::Error::other(
        "the peer is behind its restart barrier, or follows another leader",
    ))
}

impl NetStreamAppend<Types> for Client {
    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        _: RPCOption,
    ) -> BoxFuture<'s, Rpc<BoxStream<'s, Rpc<AppendResult<Types>>>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        let this = &*self;
        let results = match &this.pipeline {
            Some(pipeline) => {
                pipeline.send(requests).map(|result| result.map_err(unreachable)).boxed()
            }
            None => requests.then(|request| this.heartbeat(request)).boxed(),
        };
        Box::pin(async { Ok(results) })
    }
}

impl NetVote<Types> for Client {
    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Rpc<VoteResponse<Types>> {
        self.canvass(Call::Vote(request.into(), self.history())).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Rpc<VoteResponse<Types>> {
        self.canvass(Call::PreVote(request.into(), self.history())).await
    }
}

impl NetTransferLeader<Types> for Client {
    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Rpc<TransferLeaderResponse<Types>> {
        let (from, to) = (Ballot::of(request.from_leader()), *request.to_node_id());
        let last = request.last_log_id().map(|last| (*last).into());
        match self.call(Call::Transfer { from, to, last }).await? {
            Reply::Transferring => Ok(Ok(())),
            _ => Err(gated()),
        }
    }
}

impl NetSnapshot<Types> for Client {
    type SnapshotData = Arc<Checkpoint>;

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: SnapshotOf<Types, Arc<Checkpoint>>,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let log_from = next_index(snapshot.snapshot.header.last);
        let sending = transfer::send(&self.network, self.peer, vote, snapshot.snapshot, log_from);
        tokio::select! {
            biased;
            closed = cancel => Err(StreamingError::Closed(closed)),
            sent = sending => sent
                .map(SnapshotResponse::new)
                .map_err(|error| StreamingError::Unreachable(Unreachable::new(&error))),
        }
    }
}

impl NetBackoff<Types> for Client {
    fn backoff(&self) -> Option<Backoff> {
        None
    }
}
