//! Getting out of a hub that is dead or frozen, with no help from it (R12).
//!
//! Every step can be repeated, and then pays nothing more. So after any error, begin again.

use meterline_protocol::{
    AccountId, Amount, Height, HubId, Proof, SecretKey,
    ledger::{Action, Effect, Failure, Freeze},
};

use crate::{Client, Error, Identity, ledger};

impl Client {
    /// Waits out the hub's silence, and freezes it unless another has. Fails if it posts two roots
    /// meanwhile: one may have been on its way when it died. Any key will do.
    pub async fn freeze(&self, key: &SecretKey, hub: HubId) -> Result<Freeze, Error> {
        let ledger = self.ledger();
        let silence = u64::from(ledger.status().await?.terms.silence);
        let newest = async || {
            let root = self.hub(hub).await?.newest.map(|newest| newest.root);
            Ok::<_, Error>(root.map_or((0, 0), |root| (root.epoch.0, root.seen.0)))
        };
        let (epoch, seen) = newest().await?;
        let mut from = Height(seen + silence + 1);
        let mut next = Height(0);
        loop {
            next = Height(ledger.reach(next).await?.0 + 1);
            if let Some(freeze) = ledger.freeze(hub).await? {
                return Ok(freeze);
            } else if newest().await?.0 > epoch + 1 {
                return Err(Error::Alive(hub));
            } else if next >= from
                // A new hub's silence counts from its registration, which only the ledger knows.
                && let Err(Failure::NotSilent { from: later }) =
                    ledger.submit(key, Action::Freeze { hub }).await?.outcome
            {
                from = later;
            }
        }
    }

    /// Waits until a frozen hub's window for receipts has closed, however often that is put off.
    pub(crate) async fn await_closing(&self, hub: HubId) -> Result<(), Error> {
        let mut reached = Height(0);
        while let Some(freeze) = self.ledger().freeze(hub).await?
            && reached < freeze.closes
        {
            reached = self.ledger().reach(freeze.closes).await?;
        }
        Ok(())
    }

    /// Freezes the account's hub if need be, waits while providers present their receipts, and
    /// has the owner paid all that is left. Returns what that was. Any key will do.
    pub async fn refund(&self, key: &SecretKey, account: AccountId) -> Result<Amount, Error> {
        self.ledger().account(account).await?.ok_or(Error::UnknownAccount(account))?;
        let root = self.freeze(key, account.hub).await?.root;
        self.await_closing(account.hub).await?;
        let found = match root {
            Some(root) => self
                .account_leaf(&root, account.index, &Identity::ANYONE)
                .await
                .map(|(_, proof)| proof),
            None => Ok(Proof::default()),
        };
        // An account that is newer than the frozen root needs no proof, so try in any case.
        let proof = found.clone().unwrap_or_default();
        match self.ledger().execute(key, Action::Refund { account, proof }).await {
            Ok(Effect::Refunded { paid, .. }) => Ok(paid),
            Ok(_) => Err(ledger::Error::Nonsense.into()),
            Err(error) => Err(found.err().unwrap_or(error.into())),
        }
    }
}
