//! An operator's commands. They go to any replica's port for peers, under that replica's own key.

use std::{io, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::future::join_all;
use meterline_host::Net;
use meterline_protocol::{PublicKey, SecretKey};
use serde::Serialize;
use tokio::{
    io::AsyncWriteExt,
    time::{Instant, sleep, timeout},
};

use super::{
    Endpoint, Membership,
    change::{Change, Refusal},
    discovery::{self, Survey},
    leader::{self, Proposal},
};
use crate::{
    Config, ReplicaId,
    barrier::Round,
    net::{Call, Link, Purpose, Reply, Report, message::Hello},
    node::Node,
};

/// How long a replica works on a command. It outlasts a failover.
const DEADLINE: Duration = Duration::from_secs(15);
/// How long it waits for a leader's list, or for replicas that are a moment behind.
const GRACE: Duration = Duration::from_secs(3);

/// Each is safe to repeat.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Command {
    List,
    Change(Change),
    /// The replicas that now wait at the restart barrier go on without these, which must have stopped.
    /// They count as replicas with empty disks.
    DeclareLost(Vec<ReplicaId>),
    /// The operator's word that this replica's disk is the last that it wrote, on whatever machine.
    /// It names the present start, so that it cannot be left in a script. A refusal tells that name.
    Adopt {
        start: Option<u64>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Listing {
    /// Without one, this is only what the replica that was asked has in its log.
    pub leader: Option<ReplicaId>,
    pub members: Vec<Listed>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Listed {
    pub id: ReplicaId,
    pub address: String,
    pub key: PublicKey,
    pub is_voter: bool,
    pub state: State,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    Unreachable,
    AtBarrier,
    NotServing,
    Serving,
}

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("cannot reach the replica: {0}")]
    Unreachable(io::Error),
    #[error(transparent)]
    Refused(Refusal),
    #[error("the group did not answer in time")]
    Unknown,
}

impl Listing {
    pub(super) fn new(
        node: &Node,
        membership: &Membership,
        reports: &[(ReplicaId, Report)],
        leader: Option<ReplicaId>,
    ) -> Self {
        let list = |id| {
            let Endpoint { address, key } = node.members.endpoint(id)?;
            let state = match reports.iter().find(|(other, _)| *other == id) {
                None => State::Unreachable,
                Some((_, report)) if report.serving && report.refused_in.is_none() => {
                    State::Serving
                }
                Some((_, report)) if report.is_voter => State::NotServing,
                Some(_) => State::AtBarrier,
            };
            Some(Listed { id, address, key, is_voter: membership.is_voter(id), state })
        };
        Self { leader, members: membership.ids().filter_map(list).collect() }
    }
}

/// Gives a command to the running replica that has this configuration and key.
pub async fn send(
    net: &dyn Net,
    config: &Config,
    key: &SecretKey,
    command: &Command,
) -> Result<Listing, Failure> {
    let dial = async {
        config.check_with(key).map_err(io::Error::other)?;
        let Endpoint { address, .. } = config.own_endpoint();
        let mut stream = timeout(DEADLINE, net.dial(&address, key.public(), Some(key))).await??;
        stream.write_all(&borsh::to_vec(&Hello::new(config, Purpose::Admin, 0))?).await?;
        Ok(Link::new(stream))
    };
    let mut link = dial.await.map_err(Failure::Unreachable)?;
    let exchange = async {
        link.writer.send(command, &[]).await?;
        link.reader.receive::<Outcome>().await
    };
    match timeout(DEADLINE + GRACE, exchange).await {
        Ok(Ok((Some(outcome), _))) => outcome.map_err(Failure::Refused),
        _ => Err(Failure::Unknown),
    }
}

/// `None` if it is unknown.
type Outcome = Option<Result<Listing, Refusal>>;

pub(crate) async fn serve(node: &Node, mut link: Link) -> io::Result<()> {
    let (command, _): (Command, _) = link.reader.receive().await?;
    if command != Command::List {
        tracing::info!(?command, "an operator's command");
    }
    let outcome = timeout(DEADLINE, carry_out(node, &command)).await.ok();
    if command != Command::List {
        match &outcome {
            Some(Ok(_)) => tracing::info!(?command, "the operator's command is done"),
            Some(Err(why)) => tracing::warn!(?command, "the operator's command is refused: {why}"),
            None => tracing::warn!(?command, "the outcome of the operator's command is unknown"),
        }
    }
    link.writer.send(&outcome, &[]).await
}

async fn carry_out(node: &Node, command: &Command) -> Result<Listing, Refusal> {
    match command {
        Command::Change(change) => return make_change(node, change).await,
        Command::DeclareLost(lost) => declare_lost(node, lost).await?,
        Command::Adopt { start } => adopt(node, *start)?,
        Command::List => {}
    }
    match timeout(GRACE, ask_leader(node, None)).await {
        Ok(listing) => listing,
        Err(_) => Ok(Listing::new(node, &node.membership(), &leader::poll_all(node).await, None)),
    }
}

/// A refusal never leaves a member staging, since the restart barrier would wait for it. A promotion
/// that stops halfway is undone. A removal is tried until the deadline, and its outcome is then unknown.
async fn make_change(node: &Node, change: &Change) -> Result<Listing, Refusal> {
    loop {
        let outcome = ask_leader(node, Some(change)).await;
        let members = node.membership();
        let is_staging = |id| members.is_awaited(id) && !members.is_voter(id);
        let is_halfway = match (&outcome, change) {
            (Err(Refusal::NotReady(_) | Refusal::NoMajority), &Change::Promote(id)) => {
                is_staging(id) && ask_leader(node, Some(&Change::Unstage(id))).await.is_err()
            }
            (Err(_), &Change::Remove(id)) => is_staging(id),
            _ => false,
        };
        if !is_halfway {
            return outcome;
        }
    }
}

async fn ask_leader(node: &Node, change: Option<&Change>) -> Result<Listing, Refusal> {
    let mut unready_since = None;
    loop {
        let proposal = Proposal { change: change.cloned(), since: node.membership().since };
        match propose(node, proposal).await {
            Some(Err(Refusal::NotReady(_) | Refusal::NoMajority))
                if unready_since.get_or_insert_with(Instant::now).elapsed() < GRACE => {}
            Some(outcome) => return outcome,
            None => {}
        }
        sleep(node.config.tuning.heartbeats(1)).await;
    }
}

async fn propose(node: &Node, proposal: Proposal) -> Outcome {
    let leader = node.log.leader()?;
    if leader == node.config.id {
        let advance = leader::advance(node, node.raft.get()?, &proposal);
        return timeout(node.peers.timeouts().stored_answer(), advance).await.ok()?;
    }
    match node.peers.call(leader, &Call::Propose(Box::new(proposal))).await {
        Ok(Reply::Proposed(outcome)) => Some(outcome),
        _ => None,
    }
}

fn adopt(node: &Node, start: Option<u64>) -> Result<(), Refusal> {
    let report = node.report();
    if report.lost_data {
        return Err(Refusal::LostData);
    }
    // A replica whose peers were refused first waits at its barrier, and never gets to ask.
    let old_peers = node.reports().into_iter().filter(|(_, it)| it.is_old && !report.is_voter);
    let peers_refused_in = old_peers.filter_map(|(_, it)| it.refused_in).max();
    let is_unanchored =
        peers_refused_in.is_some() || node.standing.lock().awaited(report.serving).is_some();
    if report.is_on_new_machine {
        let entry = report.last.unwrap_or_default().index;
        if start != Some(node.boot) {
            return Err(Refusal::NameTheStart { entry, start: node.boot });
        }
        tracing::warn!(
            entry,
            "an operator says that this disk is the last that this replica wrote"
        );
        node.adoption.lock().is_adopted = true;
    } else if (report.keeps_apart || is_unanchored) && start != Some(node.boot) {
        if node.adoption.lock().has_forked {
            return Err(Refusal::Forked);
        }
        // It has another number, so that an adoption which is repeated or late does not waive this.
        let number = !node.boot;
        if start != Some(number) {
            return Err(Refusal::Unanchored { start: number });
        }
        tracing::warn!("an operator says that this group's state is current");
        node.standing.lock().adopt(peers_refused_in);
    }
    Ok(())
}

async fn declare_lost(node: &Node, named: &[ReplicaId]) -> Result<(), Refusal> {
    loop {
        let (answers, own) = (discovery::survey_all(node).await, Survey::of(node));
        let round = Round::of_surveys(&node.config, &own, &answers);
        let earlier = node.barrier.lock().declared_lost().to_vec();
        let still_lost = round.silent().filter(|id| earlier.contains(id) && !named.contains(id));
        let lost = &Vec::from_iter(still_lost.chain(named.iter().copied()))[..];
        round.check_declaration(lost)?;
        accept_declaration(node, lost);
        let tell = async |(peer, survey): &(ReplicaId, Survey)| {
            let call = Call::DeclareLost { boot: survey.report.boot, lost: lost.into() };
            matches!(node.peers.call(*peer, &call).await, Ok(Reply::Report(_)))
        };
        if join_all(answers.iter().map(tell)).await.into_iter().all(|is_told| is_told) {
            return Ok(());
        }
        sleep(node.config.tuning.heartbeats(1)).await;
    }
}

pub(crate) fn accept_declaration(node: &Node, lost: &[ReplicaId]) {
    let ids = Vec::from_iter(lost.iter().map(|id| id.0));
    tracing::warn!("an operator has declared replicas {ids:?} lost");
    node.barrier.lock().declare_lost(lost);
}
