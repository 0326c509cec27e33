//! A validator that lies. It reads no ledger and keeps no leaves.
//!
//! To a hub it tells one of several [`Lie`]s. To a validator that asks for a refill it sends false
//! leaves, and to a client false proofs, both under the real root that it was last offered.

use std::{collections::BTreeMap, convert::Infallible, io, sync::Arc};

use meterline_host::{Incoming, Net, Stream, frame};
use meterline_protocol::{
    AccountIndex, AccountLeaf, Amount, Epoch, HubId, ProviderId, Root, SecretKey,
    validator::{
        FalseRoot, HEARTBEAT, Leaves, MAX_FRAME, PairTotals, Refusal, Reply, Request, Stage,
        Status,
        proofs::{self, Denied, Finding, Query},
    },
};
use meterline_sumtree::Tree;
use parking_lot::Mutex;
use tokio::{task::JoinSet, time::sleep};

/// What it does with one connection to its peer listener.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lie {
    /// It takes the connection, and never says a word.
    Silence,
    /// It says for ever that it is checking.
    Stall,
    /// It calls every root false.
    Refuse,
    /// It answers with a signature of something else.
    FalseSignature,
    /// It signs any root unread, and keeps nothing.
    SignUnchecked,
    /// It always needs a refill.
    BegForRefill,
}

impl Lie {
    pub const ALL: [Self; 6] = [
        Self::Silence,
        Self::Stall,
        Self::Refuse,
        Self::FalseSignature,
        Self::SignUnchecked,
        Self::BegForRefill,
    ];
}

struct Liar {
    key: SecretKey,
    /// The root that each hub offered last.
    offered: Mutex<BTreeMap<HubId, Root>>,
}

/// Listens at a validator's two addresses with its key. `choose` picks each connection's lie.
pub async fn run(
    net: &dyn Net,
    key: SecretKey,
    address: &str,
    proof_address: &str,
    mut choose: impl FnMut() -> Lie,
) -> io::Result<Infallible> {
    let mut peers = net.listen(address, &key).await?;
    let mut clients = net.listen(proof_address, &key).await?;
    let liar = Arc::new(Liar { key, offered: Mutex::default() });
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            biased;
            Some(_) = connections.join_next() => {}
            peer = peers.accept() => drop(connections.spawn(liar.clone().serve_peer(peer, choose()))),
            client = clients.accept() => drop(connections.spawn(liar.clone().serve_client(client))),
        }
    }
}

impl Liar {
    async fn serve_peer(
        self: Arc<Self>,
        peer: Box<dyn Incoming>,
        lie: Lie,
    ) -> Result<(), frame::Error> {
        let (mut stream, _) = peer.secure().await?;
        let mut frames = frame::Reader::new(MAX_FRAME);
        let Request::Hello { hub, .. } = frames.next(&mut stream).await? else { return Ok(()) };
        loop {
            let request = frames.next(&mut stream).await?;
            if let Request::Offer(root) = request {
                self.offered.lock().insert(hub, root);
            }
            let reply = match (lie, request) {
                (Lie::Silence, _) => continue,
                (Lie::Stall, _) => return stall(stream).await,
                (Lie::Refuse, Request::Offer(_)) => Reply::Refused(FalseRoot::WrongTrees.into()),
                (Lie::FalseSignature, Request::Offer(_)) => Reply::Signed(self.key.sign(b"a lie")),
                (Lie::BegForRefill, Request::Offer(_)) => {
                    Reply::Refused(Refusal::Refilling { held: Epoch(0) })
                }
                (_, Request::Offer(root)) => Reply::Signed(self.key.sign(&root.message())),
                (Lie::BegForRefill, Request::OfferRefill) => Reply::SendRefill { have: Epoch(0) },
                (_, Request::RefillEnd(_)) => Reply::Refilled,
                (_, Request::Status | Request::OfferRefill | Request::EarlyOffer(_)) => {
                    Reply::Status(self.status(hub))
                }
                (_, Request::Refill { .. }) => {
                    let Some(root) = self.offered.lock().get(&hub).copied() else { return Ok(()) };
                    for leaves in false_leaves() {
                        frame::send(&mut stream, &Reply::Leaves(leaves)).await?;
                    }
                    Reply::RefillEnd(root)
                }
                _ => continue,
            };
            frame::send(&mut stream, &reply).await?;
        }
    }

    /// Proves that whatever is asked for is absent.
    async fn serve_client(self: Arc<Self>, client: Box<dyn Incoming>) -> Result<(), frame::Error> {
        let (mut stream, _) = client.secure().await?;
        let mut frames = frame::Reader::new(proofs::MAX_REQUEST);
        loop {
            let request: proofs::Request = frames.next(&mut stream).await?;
            let root = self.offered.lock().get(&request.hub).copied();
            let reply: proofs::Reply = match (request.query, root) {
                (Query::Status, _) => Ok(Finding::Status(self.status(request.hub))),
                (_, None) => Err(Denied::UnknownHub),
                (Query::Accounts(keys), Some(root)) => {
                    Ok(Finding::Accounts { root, proofs: vec![Tree::new().prove(0); keys.len()] })
                }
                (Query::Providers(keys), Some(root)) => {
                    Ok(Finding::Providers { root, proofs: vec![Tree::new().prove(0); keys.len()] })
                }
                (Query::Pairs { accounts, .. }, Some(root)) => Ok(Finding::Pairs {
                    root,
                    provider: Tree::new().prove(0),
                    proofs: vec![Tree::new().prove(0); accounts.len()],
                }),
            };
            frame::send(&mut stream, &reply).await?;
        }
    }

    /// It claims to hold the root that it was last offered.
    fn status(&self, hub: HubId) -> Status {
        let epoch = self.offered.lock().get(&hub).map_or(Epoch(0), |root| root.epoch);
        Status { hub, newest: epoch, held: epoch, ..Status::default() }
    }
}

async fn stall(mut stream: Stream) -> Result<(), frame::Error> {
    loop {
        frame::send(&mut stream, &Reply::Working(Stage::Checking)).await?;
        sleep(HEARTBEAT).await;
    }
}

/// A refill keeps the highest value of each leaf, so these would stick if they were believed.
/// Their sums overflow too.
fn false_leaves() -> [Leaves; 2] {
    let rich = AccountLeaf { deposited: Amount::MAX, ..AccountLeaf::default() };
    let mut pairs = PairTotals::default();
    for account in [0, 1].map(AccountIndex) {
        pairs.push(ProviderId(0), account, Amount::MAX);
    }
    [Leaves::Accounts(vec![(AccountIndex(0), rich)]), Leaves::Pairs(pairs)]
}
