//! A layout's nodes, running on this machine.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, bail};
use futures_util::{StreamExt, stream::FuturesUnordered};
use meterline_client::{Client, Ledger, Network, Route, ledger};
use meterline_host::{Os, Tls};
use meterline_protocol::{Awaited, HubId, ledger::HubInfo};
use tokio::time::{Instant, sleep, timeout};

use crate::{Group, Launch, Layout, Node, NodeId};

/// Generous, since a genesis of millions of accounts must reach every hub first.
const READY: Duration = Duration::from_secs(180);
const ELECTION: Duration = Duration::from_secs(30);
const ANSWER: Duration = Duration::from_secs(1);
const POLL: Duration = Duration::from_millis(50);

/// Dropping it kills every node. Its folder stays.
pub struct Fleet {
    layout: Layout,
    nodes: Vec<Node>,
    client: Client,
    routes: Vec<Arc<Route>>,
}

struct Standing {
    leading: bool,
    serving: bool,
    awaits_operator: bool,
}

impl Fleet {
    /// Starts every node, and returns once all of them serve.
    pub async fn start(layout: Layout, launch: Launch) -> Result<Self> {
        let fleet = Self::spawn(layout, launch)?;
        fleet.ready().await?;
        Ok(fleet)
    }

    /// Starts every node, and waits for none.
    pub fn spawn(layout: Layout, launch: Launch) -> Result<Self> {
        let node = |&id| Node::new(id, &layout, launch.clone());
        let nodes: Vec<Node> = layout.nodes.iter().map(node).collect();
        nodes.iter().try_for_each(Node::start)?;
        let route = |(hub, (key, addresses))| {
            let (net, ledger) = (Arc::new(Tls::default()), layout.network.ledger);
            Route::new(net, Arc::new(Os), ledger, HubId(hub), key, addresses)
        };
        let routes = (0..).zip(layout.hubs.clone()).map(route).collect();
        Ok(Self { client: Client::connect(&layout.network), routes, layout, nodes })
    }

    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    pub fn network(&self) -> &Network {
        &self.layout.network
    }

    /// Its connections live on the runtime that started the fleet.
    pub fn client(&self) -> &Client {
        &self.client
    }

    pub fn ledger(&self) -> Arc<dyn Ledger> {
        self.client.ledger().clone()
    }

    pub fn route(&self, hub: HubId) -> Arc<Route> {
        self.routes[usize::from(hub.0)].clone()
    }

    /// The ledger's replicas, the validators, each hub's replicas, and then the relays.
    pub fn nodes(&self) -> &[Node] {
        &self.nodes
    }

    pub fn members(&self, group: Group) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(move |node| node.id.group == group)
    }

    pub fn node(&self, id: NodeId) -> &Node {
        self.nodes.iter().find(|node| node.id == id).expect("the fleet has this node")
    }

    /// Fails if any node has exited unasked.
    pub fn crashed(&self) -> Result<()> {
        self.nodes.iter().try_for_each(Node::crashed)
    }

    /// Waits until every node that is started serves.
    pub async fn ready(&self) -> Result<()> {
        let deadline = Instant::now() + READY;
        for node in self.nodes.iter().filter(|node| node.pid().is_some()) {
            while !self.serves(node.id).await {
                self.crashed()?;
                if Instant::now() > deadline {
                    bail!("{} is not serving after {READY:?}{}", node.id, node.last_words());
                }
                sleep(POLL).await;
            }
        }
        Ok(())
    }

    /// Whether the node says that it serves.
    pub async fn serves(&self, node: NodeId) -> bool {
        self.standing(node).await.is_some_and(|standing| standing.serving)
    }

    /// Whether the node says that its group waits for an operator.
    pub async fn awaits_operator(&self, node: NodeId) -> bool {
        self.standing(node).await.is_some_and(|standing| standing.awaits_operator)
    }

    /// Waits until a member of the group says that it leads and serves.
    pub async fn leader(&self, group: Group) -> Result<&Node> {
        let look = |node: &Node| {
            let id = node.id;
            async move {
                while !self.standing(id).await.is_some_and(|it| it.leading && it.serving) {
                    sleep(POLL).await;
                }
                id
            }
        };
        let mut looks: FuturesUnordered<_> = self.members(group).map(look).collect();
        let leader = timeout(ELECTION, looks.next()).await.ok().flatten();
        self.crashed()?;
        Ok(self.node(leader.with_context(|| format!("{group} has no leader after {ELECTION:?}"))?))
    }

    /// This fleet's hubs, as the ledger has them.
    async fn hubs(&self) -> Option<impl Iterator<Item = HubInfo>> {
        let all = timeout(ANSWER, self.client.ledger().hubs()).await.ok()?.ok()?;
        Some(all.into_iter().take(self.routes.len()))
    }

    async fn standing(&self, NodeId { group, replica }: NodeId) -> Option<Standing> {
        let mut waiting_for = Vec::new();
        let (leader, serving) = match group {
            Group::Ledger => {
                let (net, address) =
                    (Tls::default(), &self.network().addresses[usize::from(replica)]);
                let status = ledger::status_of(&net, self.network(), address);
                let status = timeout(ANSWER, status).await.ok()?.ok()?;
                waiting_for = status.waiting_for;
                (status.leader, status.serving)
            }
            Group::Validators => {
                // A validator serves once it holds the newest root of every hub that has money left.
                let validator = &self.layout.validators[usize::from(replica)];
                for hub in self.hubs().await?.filter(|hub| !hub.has_paid_out()) {
                    let status = self.client.validator_status(validator, hub.id);
                    let status = timeout(ANSWER, status).await.ok()?.ok()?;
                    if status.held < status.newest {
                        return Some(Standing {
                            leading: false,
                            serving: false,
                            awaits_operator: false,
                        });
                    }
                }
                (None, true)
            }
            Group::Relays => {
                // A relay serves once it reaches every hub that is not frozen.
                let relay = &self.layout.relays[usize::from(replica)];
                for hub in self.hubs().await?.filter(|hub| hub.frozen.is_none()) {
                    timeout(ANSWER, self.client.check_relay(relay, hub.id)).await.ok()?.ok()?;
                }
                (None, true)
            }
            Group::Hub(hub) => {
                let status = self.route(hub).status(replica.into(), ANSWER).await.ok()?;
                waiting_for = status.waiting_for;
                (status.leader, status.serving)
            }
        };
        let awaits_operator = Awaited::of(replica, &waiting_for) == Some(Awaited::Operator);
        Some(Standing { leading: leader == Some(replica), serving, awaits_operator })
    }
}
