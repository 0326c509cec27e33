//! A thief who takes over a dead hub with its hot key, and a provider's answer to a stolen key.
//!
//! Validators must refuse every false root. The thief can still post a true one that leaves the
//! last receipts out, and those receipts then freeze the hub and are paid (S5).

use anyhow::{Context, ensure};
use meterline_client::{Error, Identity, Inquirer, Trouble};
use meterline_liar::{Books, Thief};
use meterline_protocol::{
    AccountIndex, Amount, Attestation, Height, ProviderId, Root,
    hub::{Goodbye, Party, Query},
    ledger::{Action, provider_key_message},
};

use super::{HUB, Result, Story};
use crate::{dice::Dice, load::PATIENCE, world::Millis};

/// By then the dead hub's last root has landed, if it ever will.
const QUIET: Millis = 5000;
/// The first payer is in the genesis, and has far more than it ever spends.
const VICTIM: AccountIndex = AccountIndex(0);
const FRIEND: ProviderId = ProviderId(0);

/// Ways to falsify true books.
const LIES: [fn(&mut Books); 5] = [
    |books| books.set(VICTIM, FRIEND, books.total(VICTIM, FRIEND) + Amount(1)),
    |books| books.account(VICTIM).deposited += Amount(1),
    |books| books.account(VICTIM).spent += Amount(1),
    |books| books.account(VICTIM).released += Amount(1),
    |books| books.account(AccountIndex(99)).deposited += Amount(1),
];

impl Story {
    pub(super) async fn rob(&self, mut dice: Dice) -> Result<()> {
        let market = &self.market;
        self.replace_a_providers_key(&mut dice).await?;
        self.sleep_until(self.ends_at + QUIET).await;
        let key = market.scenario.hub_keys[0].clone();
        let mut thief = Thief::new(market.client.ledger().clone(), market.net.clone(), HUB, key);
        let newest = market.client.hub(HUB).await?.newest.context("the hub posted no root")?;
        thief.resume(&newest.root, self.read_books(newest.root).await?);
        thief.catch_up().await?;

        let true_books = thief.books.clone();
        dice.pick(&LIES)(&mut thief.books);
        let answers = thief.offer_to_all(thief.root()).await?;
        // A lying validator may sign anything.
        ensure!(answers.iter().flatten().count() <= 1, "false root: it was signed: {answers:?}");
        self.tally("FalseRootRefused");

        // This fails if validators signed the dead hub's last root, since they sign only one.
        thief.books = true_books;
        if thief.post().await.is_err() {
            return Ok(());
        }
        self.tally("ThiefPosted");
        let hub = market.client.hub(HUB).await?;
        for provider in &self.providers {
            let kept = self.kept.borrow().clone();
            let ours = kept.into_iter().filter(|(pair, _)| pair.1 == provider.id());
            match provider.check(&hub, &Vec::from_iter(ours.map(|(_, it)| it.1))).await {
                Ok(()) => {}
                Err(Error::Frozen(_)) => break,
                Err(error) => return Err(error).context("no exit"),
            }
        }
        Ok(())
    }

    /// The leaves of the ledger's root. A real thief would have them from the hub's disk.
    async fn read_books(&self, root: Root) -> Result<Books> {
        let client = &self.market.client;
        let mut books = Books::default();
        for ((account, provider), total) in self.leaves_of(Some(root)).await? {
            if total > Amount::ZERO {
                books.set(account.index, provider, total);
            }
        }
        let hub = client.hub(HUB).await?;
        let indexes = Vec::from_iter((0..hub.accounts).map(AccountIndex));
        for (index, found) in indexes.iter().zip(client.account_leaves(&hub, &indexes).await?.items)
        {
            if let Some(leaf) = found.leaf {
                *books.account(*index) = leaf;
            }
        }
        Ok(books)
    }

    /// A new provider replaces its hot key. The hub must drop the old key's connection (S9).
    async fn replace_a_providers_key(&self, dice: &mut Dice) -> Result<()> {
        let market = &self.market;
        let ledger = market.client.ledger();
        self.sleep_until(market.scenario.settings.calm_at + 10_000).await;
        let old = &market.scenario.stranger;
        let payee = &market.scenario.hub_owners[0];
        let provider = ProviderId(self.providers.len() as u32);
        market.transact(old, Action::RegisterProvider { payee: payee.public() }, 1).await??;
        let connect = |key| {
            Inquirer::new(
                market.routes[&HUB].clone(),
                Identity::new(Party::Provider(provider), key),
            )
        };
        let query = Query::Pair { account: VICTIM, provider };
        let mut stolen = connect(old.clone());
        stolen.ask(query, PATIENCE).await.context("wrong key: the old key was not welcome")?;

        let new = dice.key();
        let new_key = Attestation::sign(&new, &provider_key_message(ledger.id(), provider));
        market.transact(payee, Action::ReplaceProviderKey { provider, new_key }, 1).await??;
        ledger.reach(Height(ledger.reach(Height(0)).await?.0 + 1)).await?;
        let answer = stolen.ask(query, PATIENCE).await;
        let is_dropped = answer == Err(Trouble::Goodbye(Goodbye::WrongKey));
        ensure!(is_dropped, "wrong key: a replaced key got {answer:?}");
        connect(new).ask(query, PATIENCE).await.context("wrong key: the new key is not welcome")?;
        Ok(())
    }
}
