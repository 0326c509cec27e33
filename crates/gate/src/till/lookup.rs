//! What the till asks of others besides receipts: an account's signer, and a pair's newest voucher.

use std::{collections::BTreeMap, time::Duration};

use meterline_client::{Client, Identity, Inquirer};
use meterline_protocol::{
    AccountId, HubId, ProviderId, PublicKey, Refusal, Voucher,
    hub::{Finding, Query},
};
use parking_lot::Mutex;
use tokio::{
    sync::{mpsc, oneshot},
    time::timeout,
};

const MOST_QUESTIONS: usize = 1024;
const LEDGER_PATIENCE: Duration = Duration::from_secs(1);
const HUB_PATIENCE: Duration = Duration::from_secs(4);

type Question = (Query, oneshot::Sender<Finding>);

pub struct Lookup {
    client: Client,
    identity: Identity,
    hubs: Mutex<BTreeMap<HubId, mpsc::Sender<Question>>>,
}

impl Lookup {
    pub fn new(client: Client, identity: Identity) -> Self {
        Self { client, identity, hubs: Mutex::default() }
    }

    /// The account's signer, or `None` if the ledger did not answer in time.
    pub async fn signer(&self, account: AccountId) -> Result<Option<PublicKey>, Refusal> {
        match timeout(LEDGER_PATIENCE, self.client.ledger().account(account)).await {
            Ok(Ok(Some(info))) => Ok(Some(info.signer)),
            Ok(Ok(None)) => Err(Refusal::UnknownAccount),
            Ok(Err(_)) | Err(_) => Ok(None),
        }
    }

    /// Whether the ledger says in time that the hub is frozen, and so may never answer again.
    pub async fn is_frozen(&self, hub: HubId) -> bool {
        let info = timeout(LEDGER_PATIENCE, self.client.hub(hub)).await;
        matches!(info, Ok(Ok(info)) if info.frozen.is_some())
    }

    /// The pair's newest voucher, if it has one. The outer `None` means that the hub did not say.
    pub async fn newest(&self, account: AccountId, to: ProviderId) -> Option<Option<Voucher>> {
        let route = self.client.route(account.hub).await.ok()?;
        let start = || {
            let (questions, queue) = mpsc::channel(MOST_QUESTIONS);
            tokio::spawn(keep_asking(Inquirer::new(route, self.identity.clone()), queue));
            questions
        };
        let (query, (reply, found)) =
            (Query::Pair { account: account.index, provider: to }, oneshot::channel());
        self.hubs.lock().entry(account.hub).or_insert_with(start).try_send((query, reply)).ok()?;
        match timeout(HUB_PATIENCE, found).await {
            Ok(Ok(Finding::Pair(pair))) => Some(pair.map(|pair| pair.0)),
            _ => None,
        }
    }
}

/// Asks together whatever has queued up, so that a burst of corrections shares its round trips.
async fn keep_asking(mut inquirer: Inquirer, mut queue: mpsc::Receiver<Question>) {
    let mut batch = Vec::new();
    while queue.recv_many(&mut batch, MOST_QUESTIONS).await > 0 {
        let (queries, replies): (Vec<_>, Vec<_>) = batch.drain(..).unzip();
        let findings = inquirer.ask_all(&queries, HUB_PATIENCE).await.unwrap_or_default();
        for (reply, finding) in replies.into_iter().zip(findings) {
            let _ = reply.send(finding);
        }
    }
}
