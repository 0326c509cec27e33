//! One instance of a provider, at one hub.

use std::sync::Arc;

use meterline_client::{
    Client, Identity, Outcome, Provider, Reason, Route,
    link::{Limits, Link, Sent, Sink, Verified},
};
use meterline_protocol::{ProviderId, Refusal, SecretKey, Statement, Submission, hub::Party};
use tokio::sync::oneshot;

/// Whether the submission may have gone out more than once, and its outcome.
type Told = (bool, Result<Statement, Refusal>);

pub enum Till {
    /// A bare link, which says exactly what it sent.
    Link(Link<oneshot::Sender<Told>>),
    /// What applications use. It holds early vouchers back and tries them again.
    Library(Box<Provider>),
}

struct Tell;

impl Sink for Tell {
    type Token = oneshot::Sender<Told>;

    fn deliver(&mut self, sent: Sent<Self::Token>, outcome: Result<Verified<'_>, Refusal>) {
        let _ = sent.token.send((sent.resent, outcome.map(|verified| verified.statement)));
    }
}

impl Till {
    pub fn all(client: &Client, route: &Arc<Route>, id: ProviderId, key: &SecretKey) -> Vec<Self> {
        let identity = Identity::new(Party::Provider(id), key.clone());
        let link =
            || Self::Link(Link::open(route.clone(), identity.clone(), Limits::default(), Tell));
        vec![link(), link(), Self::Library(Provider::new(client, id, key.clone()).into())]
    }

    /// Never gives up.
    pub async fn submit(&self, submission: Submission) -> Told {
        match self {
            Self::Link(link) => {
                let (tell, told) = oneshot::channel();
                assert!(link.submit(submission, tell).is_ok(), "a link queues more than we send");
                told.await.expect("a link delivers all that it takes")
            }
            Self::Library(provider) => loop {
                match provider.submit(submission).await {
                    Outcome::Paid(receipt) | Outcome::Refused(Reason::Replay(receipt)) => {
                        return (true, Ok(receipt.statement));
                    }
                    Outcome::Refused(Reason::Hub(refusal)) => return (true, Err(refusal)),
                    Outcome::Refused(reason) => panic!("a good voucher was turned away: {reason}"),
                    Outcome::Unknown { .. } => {}
                }
            },
        }
    }
}
