//! One instance of a provider, at one hub.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use meterline_client::{
    Client, Error, Identity, Outcome, Provider, Reason, Trouble,
    link::{Limits, Link, Sent, Sink, Verified},
};
use meterline_protocol::{
    AccountId, HubId, LedgerId, ProviderId, Refusal, SecretKey, Submission, hub::Party,
};
use tokio::{sync::oneshot, time::sleep};

use crate::record::{Shared, Told};

/// How long a till waits when the library has no room for its voucher.
const BACKLOG_BACKOFF: Duration = Duration::from_millis(50);

/// The exchange's number, and who waits for it.
type Token = (usize, oneshot::Sender<Told>);

pub enum Till {
    /// A bare link, which says exactly what it sent.
    Link(Arc<(Link<Token>, Identity)>),
    /// What applications use. It holds early vouchers back and tries them again.
    Library(Box<Provider>),
}

struct Tell {
    record: Shared,
    /// The exchanges whose newest copy was answered "again".
    put_off: RefCell<BTreeSet<usize>>,
    /// Each payer's exchanges that were delivered, and the earlier ones that were put off just then.
    delivered: BTreeMap<AccountId, BTreeMap<usize, Vec<usize>>>,
}

impl Sink for Tell {
    type Token = Token;

    fn deliver(&mut self, sent: Sent<Self::Token>, outcome: Result<Verified<'_>, Refusal>) {
        let is_inconclusive = outcome.is_err_and(|refusal| sent.is_inconclusive(refusal));
        let (number, tell) = sent.token;
        let delivered = self.delivered.entry(sent.submission.voucher.account).or_default();
        // A later one may pass only in a round in which this one was answered "again" and it was not.
        if delivered.range(number..).any(|(_, put_off)| !put_off.contains(&number)) {
            self.record.lock().violations.push(format!("overtaken: {:?}", sent.submission));
        }
        delivered.insert(number, self.put_off.get_mut().range(..number).copied().collect());
        let outcome = outcome.map(|verified| verified.statement);
        let _ = tell.send(Told { outcome, resent: sent.resent, is_inconclusive });
    }

    fn again(&mut self, sent: Sent<Token>) -> Option<Sent<Token>> {
        self.put_off.get_mut().insert(sent.token.0);
        Some(sent)
    }

    /// A new round begins.
    fn wants(&self, (number, _): &Token) -> bool {
        self.put_off.borrow_mut().remove(number);
        true
    }

    /// An answer with the wrong number shows like this. The link would carry on elsewhere, and hide it.
    fn trouble(&mut self, trouble: &Trouble) {
        if matches!(trouble, Trouble::BadReceipt(_) | Trouble::Nonsense(_)) {
            self.record.lock().violations.push(format!("wrong answer: {trouble}"));
        }
    }
}

impl Till {
    /// A provider's instances at one hub. Each uses one of the `clients`.
    pub async fn all(
        clients: &[Client; 3],
        hub: HubId,
        (id, key): (ProviderId, &SecretKey),
        record: &Shared,
    ) -> Result<Vec<Self>, Error> {
        let mut tills = Vec::new();
        for client in &clients[..2] {
            let identity = Identity::new(Party::Provider(id), key.clone());
            let tell = Tell {
                record: record.clone(),
                put_off: RefCell::default(),
                delivered: BTreeMap::new(),
            };
            let link =
                Link::open(client.route(hub).await?, identity.clone(), Limits::default(), tell);
            tills.push(Self::Link(Arc::new((link, identity))));
        }
        tills.push(Self::Library(Provider::new(&clients[2], id, key.clone()).into()));
        Ok(tills)
    }

    /// An instance of another provider that shares this one's link.
    pub fn sibling(&self, ledger: LedgerId, (id, key): (ProviderId, &SecretKey)) -> Self {
        match self {
            Self::Link(link) => {
                link.1.add_provider(ledger, id, key);
                Self::Link(link.clone())
            }
            Self::Library(provider) => Self::Library(provider.sibling(id, key.clone()).into()),
        }
    }

    /// Never gives up.
    pub async fn submit(&self, submission: Submission, number: usize) -> Told {
        match self {
            Self::Link(link) => {
                let (tell, told) = oneshot::channel();
                assert!(
                    link.0.submit(submission, (number, tell)).is_ok(),
                    "a link queues more than we send"
                );
                told.await.expect("a link delivers all that it takes")
            }
            Self::Library(provider) => {
                // A caller need not know that an attempt is new.
                let mut is_new = number.is_multiple_of(2);
                let (outcome, is_inconclusive) = loop {
                    let outcome = match std::mem::take(&mut is_new) {
                        true => provider.submit_new(submission).await,
                        false => provider.submit(submission).await,
                    };
                    match outcome {
                        Outcome::Paid(receipt) | Outcome::Refused(Reason::Replay(receipt)) => {
                            break (Ok(receipt.statement), false);
                        }
                        Outcome::Refused(Reason::Hub(refusal)) => break (Err(refusal), false),
                        Outcome::Unknown { why: Error::Inconclusive { refusal, .. }, .. } => {
                            break (Err(refusal), true);
                        }
                        Outcome::Refused(reason) => {
                            panic!("a good voucher was turned away: {reason}")
                        }
                        // This comes at once, so a retry without a backoff would stop the clock.
                        Outcome::Unknown {
                            why: Error::Hub { trouble: Trouble::Backlog, .. },
                            ..
                        } => sleep(BACKLOG_BACKOFF).await,
                        Outcome::Unknown { .. } => {}
                    }
                };
                Told { outcome, resent: false, is_inconclusive }
            }
        }
    }
}
