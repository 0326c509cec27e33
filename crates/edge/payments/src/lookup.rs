//! What is asked of others besides receipts: an account's signer, and a pair's newest voucher.

use std::{collections::BTreeMap, time::Duration};

use meterline_client::{Client, Identity, Inquirer, Reason};
use meterline_orders::Finding;
use meterline_protocol::{
    AccountId, Amount, HubId, ProviderId, PublicKey, Receipt, Refusal, Voucher,
    hub::{self, Query},
};
use parking_lot::Mutex;
use tokio::{
    sync::{mpsc, oneshot},
    time::timeout,
};

const MAX_QUERIES: usize = 1024;
const LEDGER_TIMEOUT: Duration = Duration::from_secs(1);
const QUERY_TIMEOUT: Duration = Duration::from_secs(4);

type Question = (Query, oneshot::Sender<hub::Finding>);

pub struct Lookup {
    client: Client,
    identity: Identity,
    provider: ProviderId,
    hubs: Mutex<BTreeMap<HubId, mpsc::Sender<Question>>>,
}

impl Lookup {
    pub fn new(client: Client, identity: Identity, provider: ProviderId) -> Self {
        Self { client, identity, provider, hubs: Mutex::default() }
    }

    /// Checks that `key` is the account's signer, because the hub would hold a forgery against us.
    /// Returns whether it could tell: payments must go on while the ledger is away.
    pub async fn check_signer(&self, account: AccountId, key: PublicKey) -> Result<bool, Refusal> {
        match timeout(LEDGER_TIMEOUT, self.client.ledger().account(account)).await {
            Ok(Ok(Some(info))) if info.signer == key => Ok(true),
            Ok(Ok(Some(_))) => Err(Refusal::BadSignature),
            Ok(Ok(None)) => Err(Refusal::UnknownAccount),
            Ok(Err(_)) | Err(_) => Ok(false),
        }
    }

    /// Whether the ledger says that there is no such account.
    pub async fn is_unknown(&self, account: AccountId) -> bool {
        matches!(timeout(LEDGER_TIMEOUT, self.client.ledger().account(account)).await, Ok(Ok(None)))
    }

    /// The pair's total. `None` means that the hub did not say.
    pub async fn total(&self, account: AccountId) -> Option<Amount> {
        Some(self.receipted(account).await?.map_or(Amount::ZERO, |pair| pair.0.total))
    }

    /// The pair's newest receipt, verified, or that it has none. `None` means that the hub did not say.
    pub async fn newest(
        &self,
        account: AccountId,
        signer: PublicKey,
    ) -> Option<Result<Finding, Reason>> {
        let Some(pair) = self.receipted(account).await? else {
            return Some(Ok(Finding::NoReceipt));
        };
        Some(match pair.0.is_signed_by(&signer, pair.1.statement.ledger) {
            true => Ok(Finding::Receipt(pair)),
            false => Err(Reason::Hub(Refusal::BadSignature)),
        })
    }

    /// As [`Self::newest`], with no check of the voucher's signature.
    pub async fn receipted(&self, account: AccountId) -> Option<Option<Box<(Voucher, Receipt)>>> {
        let route = self.client.route(account.hub).await.ok()?;
        let start = || {
            let (questions, queue) = mpsc::channel(MAX_QUERIES);
            tokio::spawn(keep_asking(Inquirer::new(route.clone(), self.identity.clone()), queue));
            questions
        };
        let query = Query::Pair { account: account.index, provider: self.provider };
        let (reply, found) = oneshot::channel();
        self.hubs.lock().entry(account.hub).or_insert_with(start).try_send((query, reply)).ok()?;
        let hub::Finding::Pair(pair) = timeout(QUERY_TIMEOUT, found).await.ok()?.ok()? else {
            return None;
        };
        let Some(pair) = pair else { return Some(None) };
        let (voucher, said) = (&pair.0, &pair.1.statement);
        let ours = (route.ledger(), account, self.provider, voucher.total);
        let is_ours = (said.ledger, said.account, said.provider, said.total) == ours
            && (voucher.account, voucher.provider) == (account, self.provider);
        (is_ours && pair.1.verify(&route.key()).is_ok()).then_some(Some(pair))
    }
}

/// Asks together whatever has queued up, so that a burst of new pairs shares its round trips.
async fn keep_asking(mut inquirer: Inquirer, mut queue: mpsc::Receiver<Question>) {
    let mut batch = Vec::new();
    while queue.recv_many(&mut batch, MAX_QUERIES).await > 0 {
        let (queries, replies): (Vec<_>, Vec<_>) = batch.drain(..).unzip();
        let findings = inquirer.ask_all(&queries, QUERY_TIMEOUT).await.unwrap_or_default();
        for (reply, finding) in replies.into_iter().zip(findings) {
            let _ = reply.send(finding);
        }
    }
}
