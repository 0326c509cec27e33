//! One instance of a provider, at one hub.

use std::{collections::BTreeMap, sync::Arc};

use meterline_client::{
    Client, Identity, Outcome, Provider, Reason, Route, Trouble,
    link::{Limits, Link, Sent, Sink, Verified},
};
use meterline_protocol::{
    AccountId, ProviderId, Refusal, SecretKey, Statement, Submission, hub::Party,
};
use tokio::sync::oneshot;

use crate::record::Shared;

/// Whether the submission may have gone out more than once, and its outcome.
type Told = (bool, Result<Statement, Refusal>);

/// The exchange's number, and who waits for it.
type Token = (usize, oneshot::Sender<Told>);

pub enum Till {
    /// A bare link, which says exactly what it sent.
    Link(Link<Token>),
    /// What applications use. It holds early vouchers back and tries them again.
    Library(Box<Provider>),
}

struct Tell {
    record: Shared,
    /// Each payer's exchanges that were delivered, and how often each had been answered "again".
    delivered: BTreeMap<AccountId, BTreeMap<usize, u32>>,
}

impl Sink for Tell {
    type Token = Token;

    fn deliver(&mut self, sent: Sent<Self::Token>, outcome: Result<Verified<'_>, Refusal>) {
        let (number, tell) = sent.token;
        let delivered = self.delivered.entry(sent.submission.voucher.account).or_default();
        // A later one may pass only in a round in which this one was answered "again" and it was not.
        if delivered.range(number..).any(|(_, put_off)| *put_off >= sent.put_off) {
            self.record.lock().violations.push(format!("overtaken: {:?}", sent.submission));
        }
        delivered.insert(number, sent.put_off);
        let _ = tell.send((sent.resent, outcome.map(|verified| verified.statement)));
    }

    /// Answers out of order show like this. The link would carry on elsewhere, and hide it.
    fn trouble(&mut self, trouble: &Trouble) {
        if matches!(trouble, Trouble::BadReceipt(_) | Trouble::Nonsense(_)) {
            self.record.lock().violations.push(format!("wrong answer: {trouble}"));
        }
    }
}

impl Till {
    pub fn all(
        client: &Client,
        route: &Arc<Route>,
        id: ProviderId,
        key: &SecretKey,
        record: &Shared,
    ) -> Vec<Self> {
        let identity = Identity::new(Party::Provider(id), key.clone());
        let tell = || Tell { record: record.clone(), delivered: BTreeMap::new() };
        let link =
            || Self::Link(Link::open(route.clone(), identity.clone(), Limits::default(), tell()));
        vec![link(), link(), Self::Library(Provider::new(client, id, key.clone()).into())]
    }

    /// Never gives up.
    pub async fn submit(&self, submission: Submission, number: usize) -> Told {
        match self {
            Self::Link(link) => {
                let (tell, told) = oneshot::channel();
                assert!(
                    link.submit(submission, (number, tell)).is_ok(),
                    "a link queues more than we send"
                );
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
