//! A hub that lies on request, for tests and the demo. It shares no code with the real one.
//!
//! It has a key and a bond on the ledger, but no replicas and no socket: its caller hands it
//! vouchers, rewrites its [`Books`] at will, and says when to post a root.

mod books;

use std::collections::BTreeMap;

use meterline_client::{Client, Error, ledger};
use meterline_protocol::{
    AccountLeaf, Amount, Epoch, Group, Hash, Height, HubId, Receipt, Root, SecretKey, Statement,
    Voucher,
    archive::Summary,
    feed::{Cursor, Event},
    ledger::{Action, Answer, Effect, Subject},
};

pub use self::books::Books;

pub struct Liar {
    pub id: HubId,
    /// What its next root will show. They are true until the caller changes them.
    pub books: Books,
    /// Whether it stores its roots' leaves.
    pub archives: bool,
    client: Client,
    key: SecretKey,
    cursor: Cursor,
    posted: BTreeMap<Epoch, (Root, Books)>,
}

impl Liar {
    /// Registers as a hub. The bond comes out of the key's balance.
    pub async fn register(client: &Client, key: SecretKey, bond: Amount) -> Result<Self, Error> {
        let action = Action::RegisterHub { addresses: vec!["127.0.0.1:1".into()], bond };
        let Effect::HubRegistered { hub: id } = client.ledger().execute(&key, action).await? else {
            return Err(ledger::Error::Nonsense.into());
        };
        let (books, cursor, posted) = Default::default();
        Ok(Self { id, books, archives: true, client: client.clone(), key, cursor, posted })
    }

    /// Enters the deposits and withdrawal requests of every block so far.
    pub async fn catch_up(&mut self) -> Result<(), Error> {
        let ledger = self.client.ledger();
        let newest = ledger.reach(Height(0)).await?;
        while self.cursor.seen() < Some(newest) {
            let page = ledger.feed(self.id, self.cursor).await?.ok_or(ledger::Error::Nonsense)?;
            for event in page.events {
                match event {
                    Event::AccountOpened { account, deposit: amount, .. }
                    | Event::Deposited { account, amount } => {
                        self.books.account(account).deposited += amount
                    }
                    Event::WithdrawalRequested { account, amount } => {
                        let leaf: &mut AccountLeaf = self.books.account(account);
                        leaf.released += amount.min(leaf.available());
                    }
                    _ => {}
                }
            }
            self.cursor = page.to;
        }
        Ok(())
    }

    /// Enters a voucher and signs for it, whether or not the account can pay.
    pub fn receipt(&mut self, Voucher { account, provider, total, .. }: Voucher) -> Receipt {
        let previous = self.books.set(account.index, provider, total);
        let (ledger, epoch, attempt) = (self.client.ledger().id(), self.open(), total.0.into());
        let statement = Statement { ledger, account, provider, previous, total, epoch, attempt };
        Receipt { statement, proof: Group::sign(&[statement.hash()], &self.key).prove(0..1) }
    }

    /// Posts the root of its books, as they stand.
    pub async fn post(&mut self) -> Result<Root, Error> {
        let trees = self.books.trees();
        let root = Root {
            ledger: self.client.ledger().id(),
            hub: self.id,
            epoch: self.open(),
            previous: self.posted.values().last().map_or(Hash::default(), |(root, _)| root.id()),
            seen: self.cursor.seen().unwrap_or_default(),
            accounts: trees.accounts.root(),
            providers: trees.providers.root(),
        };
        if self.archives {
            let archive = self.client.archive(self.id)?;
            let parts = Vec::from_iter(archive.put_part(root.epoch, &self.books.runs()).await?);
            let summary = Summary::new(root, &trees.accounts, &trees.providers);
            archive.put_root(&summary, parts, true).await?;
        }
        self.client.ledger().execute(&self.key, Action::PostRoot(root)).await?;
        self.posted.insert(root.epoch, (root, self.books.clone()));
        Ok(root)
    }

    /// Opens whatever page is demanded, until it is frozen. It keeps no vouchers, so no listings.
    pub async fn answer(&self) -> Result<(), Error> {
        let (ledger, mut height) = (self.client.ledger(), Height(0));
        while ledger.freeze(self.id).await?.is_none() {
            height = Height(ledger.reach(height).await?.0 + 1);
            for demand in ledger.demands(self.id).await?.into_iter().map(|open| open.demand) {
                let books = &self.posted[&demand.epoch].1;
                let trees = books.trees();
                let answer = Box::new(match demand.subject {
                    Subject::Accounts { from } => Answer::Accounts(trees.accounts.open(from.0)),
                    Subject::Providers { from } => Answer::Providers(trees.providers.open(from.0)),
                    Subject::Pairs { provider, from } => Answer::Pairs {
                        provider: trees.providers.prove(provider.0),
                        pairs: books.pairs_of(provider).open(from.0),
                    },
                    Subject::Listing { .. } => continue,
                });
                ledger.submit(&self.key, Action::Answer { demand, page: 0, answer }).await?;
            }
        }
        Ok(())
    }

    fn open(&self) -> Epoch {
        Epoch(self.posted.len() as u32 + 1)
    }
}
