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

const MOST_SIGNERS: usize = 1 << 18;
const MOST_QUESTIONS: usize = 1024;
const LEDGER_PATIENCE: Duration = Duration::from_secs(1);
const HUB_PATIENCE: Duration = Duration::from_secs(4);

type Question = (Query, oneshot::Sender<Finding>);

pub struct Lookup {
    client: Client,
    identity: Identity,
    /// A signer never changes, so this is never stale.
    signers: Mutex<BTreeMap<AccountId, PublicKey>>,
    hubs: Mutex<BTreeMap<HubId, mpsc::Sender<Question>>>,
}

impl Lookup {
    pub fn new(client: Client, identity: Identity) -> Self {
        Self { client, identity, signers: Mutex::default(), hubs: Mutex::default() }
    }

    /// Stops forgeries here, since the hub would hold them against us. Says whether it could
    /// tell: payments must go on while the ledger is away, and the hub checks every one anyway.
    pub async fn screen(&self, voucher: &Voucher) -> Result<bool, Refusal> {
        let (ledger, account) = (self.client.ledger(), voucher.account);
        let known = self.signers.lock().get(&account).copied();
        let signer = match known {
            Some(signer) => signer,
            None => {
                let Ok(Ok(info)) = timeout(LEDGER_PATIENCE, ledger.account(account)).await else {
                    return Ok(false);
                };
                let signer = info.ok_or(Refusal::UnknownAccount)?.signer;
                let mut signers = self.signers.lock();
                if signers.len() >= MOST_SIGNERS {
                    signers.clear();
                }
                *signers.entry(account).or_insert(signer)
            }
        };
        voucher.is_signed_by(&signer, ledger.id()).then_some(true).ok_or(Refusal::BadSignature)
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
