//! A thief with a hub's hot key.
//!
//! It has no replicas and takes no connections. Its caller hands it vouchers, rewrites its
//! [`Books`] at will, and says when to offer a root to the hub's real validators and to post it.

use std::{sync::Arc, time::Duration};

use futures_util::future::join_all;
use meterline_client::ledger::{self, Ledger};
use meterline_host::{Net, frame};
use meterline_protocol::{
    Attestation, Certificate, Epoch, Group, Hash, Height, HubId, Receipt, Root, SecretKey,
    Statement, VERSION, Voucher,
    feed::{Cursor, Event},
    ledger::{Action, HubInfo, ValidatorInfo},
    validator::{MAX_FRAME, Refusal, Reply, Request},
};
use tokio::time::{sleep, timeout};

use crate::Books;

/// How long one validator may take over an offer, including the time to catch up with the ledger.
const OFFER_TIMEOUT: Duration = Duration::from_secs(20);
const BACKOFF: Duration = Duration::from_millis(250);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Ledger(#[from] ledger::Error),
    #[error("the ledger knows no such hub")]
    UnknownHub,
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error("the validator gave no answer: {0}")]
    Unreachable(String),
}

pub struct Thief {
    pub hub: HubId,
    /// What its next root will show. They hold the vouchers that it was handed, and the ledger's
    /// deposits as of [`Self::catch_up`]. They are true until the caller changes them.
    pub books: Books,
    ledger: Arc<dyn Ledger>,
    net: Arc<dyn Net>,
    key: SecretKey,
    cursor: Cursor,
    /// The epoch and the id of the newest root that it knows to be on the ledger.
    newest: (Epoch, Hash),
}

impl Thief {
    /// `key` is the hot key of `hub`. It needs some money on the ledger, to pay for its roots.
    pub fn new(ledger: Arc<dyn Ledger>, net: Arc<dyn Net>, hub: HubId, key: SecretKey) -> Self {
        let newest = (Epoch(0), Hash::default());
        Self { hub, books: Books::default(), ledger, net, key, cursor: Cursor::default(), newest }
    }

    /// Takes over a hub that has posted roots. `books` are the leaves of its newest, `root`.
    pub fn resume(&mut self, root: &Root, books: Books) {
        self.books = books;
        self.cursor = Cursor { height: Height(root.seen.0 + 1), offset: 0 };
        self.newest = (root.epoch, root.id());
    }

    /// Enters the deposits, withdrawal requests and roots of every block so far.
    pub async fn catch_up(&mut self) -> Result<(), Error> {
        let newest = self.ledger.reach(Height(0)).await?;
        while self.cursor.seen() < Some(newest) {
            let page = self.ledger.feed(self.hub, self.cursor).await?.ok_or(Error::UnknownHub)?;
            for event in page.events {
                match event {
                    Event::AccountOpened { account, deposit: amount, .. }
                    | Event::Deposited { account, amount } => {
                        self.books.account(account).deposited += amount;
                    }
                    Event::WithdrawalRequested { account, amount } => {
                        let leaf = self.books.account(account);
                        leaf.released += amount.min(leaf.available());
                    }
                    Event::RootPosted { epoch, id } => self.newest = self.newest.max((epoch, id)),
                    _ => {}
                }
            }
            self.cursor = page.to;
        }
        Ok(())
    }

    /// The epoch of its next root.
    pub fn open_epoch(&self) -> Epoch {
        self.newest.0.next()
    }

    /// Enters a voucher in its books and signs a receipt, whether or not the account can pay.
    pub fn receipt(&mut self, voucher: Voucher) -> Receipt {
        let receipt = self.false_receipt(voucher, self.open_epoch());
        self.books.enter(&voucher);
        receipt
    }

    /// Signs a receipt that its roots will leave out. With the open epoch, the next root makes it
    /// a fraud proof. With an epoch far ahead, it proves nothing for a long time.
    pub fn false_receipt(&self, voucher: Voucher, epoch: Epoch) -> Receipt {
        let Voucher { account, provider, total, .. } = voucher;
        let statement = Statement {
            ledger: self.ledger.id(),
            account,
            provider,
            previous: self.books.total(account.index, provider),
            total,
            epoch,
            attempt: total.0.into(),
        };
        self.sign(statement)
    }

    /// Signs any statement at all.
    pub fn sign(&self, statement: Statement) -> Receipt {
        Receipt { statement, proof: Group::sign(&[statement.hash()], &self.key).prove(0..1) }
    }

    /// The root of its books as they stand.
    pub fn root(&self) -> Root {
        Root {
            ledger: self.ledger.id(),
            hub: self.hub,
            epoch: self.open_epoch(),
            previous: self.newest.1,
            seen: self.cursor.seen().unwrap_or_default(),
            accounts: self.books.account_tree().root(),
            providers: self.books.provider_tree().root(),
        }
    }

    /// Has the root of its books certified, and posts it. If too few validators sign, the error
    /// is the first refusal.
    pub async fn post(&mut self) -> Result<Root, Error> {
        let root = self.root();
        let answers = self.offer_to_all(root).await?;
        let signatures: Vec<_> = answers.iter().flatten().copied().collect();
        if signatures.len() < self.info().await?.quorum.into() {
            let errors = answers.into_iter().filter_map(Result::err);
            let first = errors.min_by_key(|error| !matches!(error, Error::Refused(_)));
            return Err(first.expect("a validator that did not sign gave an error"));
        }
        self.post_with(root, signatures).await?;
        Ok(root)
    }

    /// Sends the ledger any root with any signatures, beside its own.
    pub async fn post_with(
        &mut self,
        root: Root,
        validators: Vec<Attestation>,
    ) -> Result<(), Error> {
        let hub = Attestation::sign(&self.key, &root.message());
        let certificate = Certificate { hub, validators };
        let action = Action::PostRoot { root: Box::new(root), certificate };
        self.ledger.execute(&self.key, action).await?;
        self.newest = (root.epoch, root.id());
        Ok(())
    }

    /// Each validator's answer to [`Self::offer`], in the ledger's order.
    pub async fn offer_to_all(&self, root: Root) -> Result<Vec<Result<Attestation, Error>>, Error> {
        let validators = self.info().await?.validators;
        Ok(join_all(validators.iter().map(|validator| self.offer(root, validator))).await)
    }

    /// Offers any root to one validator, with the leaves of its books. It asks again while the
    /// validator is only catching up.
    pub async fn offer(&self, root: Root, validator: &ValidatorInfo) -> Result<Attestation, Error> {
        let mut last = Error::Unreachable("timed out".into());
        let tries = async {
            loop {
                last = match self.offer_once(root, validator).await {
                    Ok(Reply::Signed(signature)) => {
                        return Ok(Attestation { key: validator.key, signature });
                    }
                    Ok(Reply::Refused(
                        refusal @ (Refusal::UnknownHub
                        | Refusal::LedgerBehind { .. }
                        | Refusal::Refilling { .. }),
                    )) => refusal.into(),
                    Ok(Reply::Refused(refusal)) => return Err(refusal.into()),
                    Ok(reply) => return Err(Error::Unreachable(format!("it said {reply:?}"))),
                    Err(error) => return Err(Error::Unreachable(error.to_string())),
                };
                sleep(BACKOFF).await;
            }
        };
        timeout(OFFER_TIMEOUT, tries).await.unwrap_or(Err(last))
    }

    async fn offer_once(
        &self,
        root: Root,
        validator: &ValidatorInfo,
    ) -> Result<Reply, frame::Error> {
        let mut stream = self.net.dial(&validator.address, validator.key, Some(&self.key)).await?;
        let hello = Request::Hello { version: VERSION, ledger: self.ledger.id(), hub: self.hub };
        let mut to_send = vec![hello, Request::Offer(root)];
        let mut frames = frame::Reader::new(MAX_FRAME);
        loop {
            for request in to_send.drain(..) {
                // A validator that refuses closes the connection, and its reason can still be read.
                if frame::send(&mut stream, &request).await.is_err() {
                    break;
                }
            }
            match frames.next(&mut stream).await? {
                Reply::Working(_) => {}
                Reply::SendChanges => to_send = self.books.frames(),
                reply => return Ok(reply),
            }
        }
    }

    async fn info(&self) -> Result<HubInfo, Error> {
        self.ledger.hub(self.hub).await?.ok_or(Error::UnknownHub)
    }
}
