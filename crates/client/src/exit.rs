//! Getting a payer's money out of a hub: by withdrawal while the hub lives, and by refund once it
//! is frozen (R12). None of this contacts the hub.
//!
//! Collecting, freezing and refunding can be repeated, and then pay nothing more. A request for a
//! withdrawal and a deposit cannot, so look at [`Error::is_unknown`] before beginning again.

use std::future::pending;

use meterline_protocol::{
    AccountId, AccountLeaf, Amount, Height, HubId, Proof, SecretKey,
    feed::{Cursor, Event},
    ledger::{AccountInfo, Action, Effect, Failure, Freeze, HubInfo, TransactionId},
};

use crate::{Client, Error, ledger};

/// The result of moving a deposit to another hub.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Moved {
    /// What the old hub's pool paid the owner during the move, whoever sent that payout.
    pub recovered: Amount,
    /// The owner's account at the new hub, which has the same signer.
    pub account: AccountId,
    /// What went into that account. It is less than `recovered` if the owner needed some for fees.
    pub deposited: Amount,
}

/// A request for a withdrawal that is in a block.
struct Request {
    id: TransactionId,
    height: Height,
}

impl Client {
    /// Asks the hub, through the ledger, to release up to `amount`. Returns the request's block.
    pub async fn request_withdrawal(
        &self,
        owner: &SecretKey,
        account: AccountId,
        amount: Amount,
    ) -> Result<Height, Error> {
        Ok(self.request(owner, account, amount).await?.height)
    }

    async fn request(
        &self,
        owner: &SecretKey,
        account: AccountId,
        amount: Amount,
    ) -> Result<Request, Error> {
        let action = Action::RequestWithdrawal { account, amount };
        let (id, executed) = self.ledger().submit_with_id(owner, action).await?;
        executed.outcome.map_err(ledger::Error::from)?;
        Ok(Request { id, height: executed.height })
    }

    /// Has the owner paid what the newest root shows as released and not yet withdrawn. Returns
    /// what that was. Any key that can pay the fee will do.
    pub async fn collect(&self, key: &SecretKey, account: AccountId) -> Result<Amount, Error> {
        let hub = self.hub(account.hub).await?;
        if hub.newest.is_none() {
            return Ok(Amount::ZERO);
        }
        let mut proven = self.account_leaves(&hub, &[account.index]).await?;
        let found = proven.items.remove(0);
        let withdrawn = self.account(account).await?.withdrawn;
        if found.leaf.is_none_or(|leaf| leaf.released <= withdrawn) {
            return Ok(Amount::ZERO);
        }
        let action = Action::Withdraw { account, epoch: proven.root.epoch, proof: found.proof };
        match self.ledger().execute(key, action).await? {
            Effect::Withdrawn { paid, .. } => Ok(paid),
            _ => Err(ledger::Error::Nonsense.into()),
        }
    }

    /// Waits for a root that has seen every request for a withdrawal from `account` so far. Until
    /// there is one, [`Self::collect`] may pay nothing although money is on its way.
    pub async fn await_requests(&self, account: AccountId) -> Result<(), Error> {
        let opened = self.account(account).await?.opened;
        let seen = self.hub(account.hub).await?.newest.map_or(Height(0), |it| it.root.seen);
        let now = self.ledger().reach(Height(0)).await?;
        let requests = self.requests(account, opened.max(Height(seen.0 + 1)), now).await?;
        if let Some(&(asked, _)) = requests.last() {
            self.await_root(account.hub, |root| root.seen >= asked).await?;
        }
        Ok(())
    }

    /// The account's requests from block `first` on, with their blocks, at least up to `last`.
    async fn requests(
        &self,
        account: AccountId,
        first: Height,
        last: Height,
    ) -> Result<Vec<(Height, Amount)>, Error> {
        let mut from = Cursor { height: first, offset: 0 };
        let (mut block, mut requests) = (first, Vec::new());
        while from.height <= last {
            let page = self.ledger().feed(account.hub, from).await?;
            let page = page.ok_or(Error::UnknownHub(account.hub))?;
            for event in page.events {
                match event {
                    Event::Block { height } => block = height,
                    Event::WithdrawalRequested { account: index, amount }
                        if index == account.index =>
                    {
                        requests.push((block, amount));
                    }
                    _ => {}
                }
            }
            from = page.to;
        }
        Ok(requests)
    }

    /// Requests a withdrawal, waits for a root that has seen the request, and collects. Returns what
    /// the account has paid out meanwhile, up to `amount`. After [`Error::Uncollected`], finish with
    /// [`Self::await_requests`] and [`Self::collect`].
    pub async fn withdraw(
        &self,
        owner: &SecretKey,
        account: AccountId,
        amount: Amount,
    ) -> Result<Amount, Error> {
        self.withdraw_until(owner, account, amount, pending()).await
    }

    /// As [`Self::withdraw`], but it stops waiting for the root once `give_up` resolves, such as
    /// [`Self::outage`]. Dropping the call instead would lose track of what it has sent.
    pub async fn withdraw_until(
        &self,
        owner: &SecretKey,
        account: AccountId,
        amount: Amount,
        give_up: impl Future<Output = Error>,
    ) -> Result<Amount, Error> {
        Ok(self.request_and_collect(owner, account, amount, give_up).await?.1)
    }

    /// As [`Self::withdraw_until`], but it leaves out what was released for earlier requests, so
    /// that withdrawals which overlap never report more than was paid. That takes a few more
    /// lookups. A request for [`Amount::MAX`] is for all that is left, and so includes them.
    pub async fn withdraw_own_part(
        &self,
        owner: &SecretKey,
        account: AccountId,
        amount: Amount,
        give_up: impl Future<Output = Error>,
    ) -> Result<Amount, Error> {
        if amount == Amount::MAX {
            return self.withdraw_until(owner, account, amount, give_up).await;
        }
        let (before, hub) = (self.account(account).await?, self.hub(account.hub).await?);
        let mut proven = None;
        let prove = async {
            proven = self.account_leaves(&hub, &[account.index]).await.ok();
            pending().await
        };
        let (request, paid) = tokio::select! {
            biased;
            done = self.request_and_collect(owner, account, amount, give_up) => done?,
            () = prove => unreachable!("it never ends"),
        };
        let (seen, released) = match proven.filter(|it| it.root.seen < request.height) {
            Some(it) => (it.root.seen, it.items[0].leaf.unwrap_or_default().released),
            None => (hub.newest.map_or(Height(0), |it| it.root.seen), before.withdrawn),
        };
        let own_part = async {
            let first = before.opened.max(Height(seen.0 + 1));
            let ahead = self.asked_before(account, first, &request).await?;
            let withdrawn = self.account(account).await?.withdrawn;
            Ok::<_, Error>(withdrawn.saturating_sub(released).saturating_sub(ahead))
        };
        // The money has been paid, so a lookup that fails now must not fail the withdrawal.
        Ok(own_part.await.map_or(paid, |own_part| own_part.min(paid)))
    }

    /// What the account's requests come to, from block `first` up to just before `ours`.
    async fn asked_before(
        &self,
        account: AccountId,
        first: Height,
        ours: &Request,
    ) -> Result<Amount, Error> {
        let requests = self.requests(account, first, ours.height).await?;
        let earlier = requests.iter().filter(|(block, _)| *block < ours.height).map(|it| it.1);
        let block = self.ledger().block(ours.height).await?.ok_or(ledger::Error::Nonsense)?;
        let entries = block.entries.iter().take_while(|entry| entry.id != ours.id);
        let beside = entries.filter_map(|entry| match entry.outcome {
            Ok(Effect::WithdrawalRequested { account: it, amount }) if it == account => {
                Some(amount)
            }
            _ => None,
        });
        Ok(earlier.chain(beside).fold(Amount::ZERO, Amount::saturating_add))
    }

    async fn request_and_collect(
        &self,
        owner: &SecretKey,
        account: AccountId,
        amount: Amount,
        give_up: impl Future<Output = Error>,
    ) -> Result<(Request, Amount), Error> {
        let before = self.account(account).await?.withdrawn;
        let request = self.request(owner, account, amount).await?;
        let asked = request.height;
        let collected = async {
            tokio::select! {
                biased;
                root = self.await_root(account.hub, |root| root.seen >= asked) => root?,
                why = give_up => return Err(why),
            };
            let own = self.collect(owner, account).await?;
            // Anyone may send the payout, and one payout may cover several requests.
            match self.account(account).await {
                Ok(after) => Ok(amount.min(after.withdrawn - before)),
                Err(_) if own > Amount::ZERO => Ok(amount.min(own)),
                Err(error) => Err(error),
            }
        };
        collected.await.map(|paid| (request, paid)).map_err(|why| match why {
            // A frozen hub pays no withdrawal, so this one has failed for good.
            _ if is_frozen(&why) => why,
            _ => Error::Uncollected { why: Box::new(why) },
        })
    }

    /// Waits until the hub is silent, and freezes it unless someone else has. It fails if the hub
    /// posts two roots meanwhile; one may have been on its way when the hub died. Any key that can
    /// pay the fee will do.
    pub async fn freeze(&self, key: &SecretKey, hub: HubId) -> Result<Freeze, Error> {
        let ledger = self.ledger();
        let terms = self.terms().await?;
        let first_epoch = self.hub(hub).await?.newest_epoch();
        let mut next = Height(0);
        loop {
            next = Height(ledger.reach(next).await?.0 + 1);
            if let Some(freeze) = ledger.freeze(hub).await? {
                return Ok(freeze);
            }
            let info = self.hub(hub).await?;
            if info.newest_epoch() > first_epoch.next() {
                return Err(Error::Alive(hub));
            }
            if next >= info.silent_from(&terms) {
                // If this fails, a root or another freeze came first, and the next turn sees it.
                ledger.submit(key, Action::Freeze { hub }).await?;
            }
        }
    }

    /// Freezes the account's hub if need be, waits while providers present their receipts, and has
    /// the owner paid all that is left. Returns what that was. Any key that can pay the fee will do.
    pub async fn refund(&self, key: &SecretKey, account: AccountId) -> Result<Amount, Error> {
        let opened = self.account(account).await?.opened;
        let freeze = self.freeze(key, account.hub).await?;
        self.ledger().reach(freeze.closes).await?;
        let hub = self.hub(account.hub).await?;
        // Someone else has sent every refund.
        if hub.has_paid_out() {
            return Ok(Amount::ZERO);
        }
        let mut proof = Proof::default();
        if freeze.root.is_some_and(|root| opened <= root.seen) {
            proof = self.account_leaves(&hub, &[account.index]).await?.items.remove(0).proof;
        }
        self.send_refund(key, &hub, account, proof).await
    }

    /// Sends a refund, and first settles each receipt of the account that a provider has reserved.
    pub(crate) async fn send_refund(
        &self,
        key: &SecretKey,
        hub: &HubInfo,
        account: AccountId,
        leaf: Proof<AccountLeaf>,
    ) -> Result<Amount, Error> {
        loop {
            let refund = Action::Refund { account, proof: leaf.clone() };
            let provider = match self.ledger().execute(key, refund).await {
                Ok(Effect::Refunded { paid, .. }) => return Ok(paid),
                Ok(_) => return Err(ledger::Error::Nonsense.into()),
                Err(ledger::Error::Failed(Failure::Reserved { provider })) => provider,
                Err(error) => return Err(error.into()),
            };
            let mut pairs = self.pair_leaves(hub, provider, key, &[account.index]).await?.items;
            let pair = pairs.remove(0).proof;
            let settle = Action::Settle { account, provider, pair, leaf: leaf.clone() };
            self.ledger().execute(key, settle).await?;
        }
    }

    /// Takes all that is unspent out of `account`, and deposits it at the hub `to` (S6).
    ///
    /// At a live hub that takes one root. At a frozen hub it waits for the refund. If it is
    /// interrupted, the money is either still in the old account or on the owner's key. Of two
    /// moves that wait for the same payout, one fails with [`Failure::AlreadyMoved`].
    pub async fn move_account(
        &self,
        owner: &SecretKey,
        account: AccountId,
        to: HubId,
    ) -> Result<Moved, Error> {
        self.move_account_until(owner, account, to, pending()).await
    }

    /// As [`Self::move_account`], with the `give_up` of [`Self::withdraw_until`].
    pub async fn move_account_until(
        &self,
        owner: &SecretKey,
        account: AccountId,
        to: HubId,
        give_up: impl Future<Output = Error>,
    ) -> Result<Moved, Error> {
        let old = self.account(account).await?;
        if old.owner != owner.public() {
            return Err(ledger::Error::Failed(Failure::NotOwner).into());
        }
        let target = self.hub(to).await?;
        if to == account.hub || target.closed.is_some() || target.frozen.is_some() {
            return Err(ledger::Error::Failed(Failure::BadSuccessor).into());
        }
        match self.withdraw_until(owner, account, Amount::MAX, give_up).await {
            Err(why) if is_frozen(&why) => self.refund(owner, account).await?,
            withdrawn => withdrawn?,
        };
        self.redeposit(owner, &old, to).await.map_err(|why| match why {
            Error::Ledger(ledger::Error::Failed(Failure::AlreadyMoved)) => why,
            _ if why.is_unknown() => why,
            _ => Error::NotRedeposited { why: Box::new(why) },
        })
    }

    /// Whether a move has deposited the last payout of `account`, or it has had none. `to` is a hub
    /// at which the owner has an account with the same signer.
    ///
    /// The ledger tells this only to a `Redeposit`, so this sends one of nothing, for a fee.
    pub async fn is_moved(
        &self,
        owner: &SecretKey,
        account: AccountId,
        to: HubId,
    ) -> Result<bool, Error> {
        let Some(since) = self.account(account).await?.withdrawn.0.checked_sub(1) else {
            return Ok(true);
        };
        let action = Action::Redeposit {
            from: account,
            since: Amount(since),
            hub: to,
            amount: Amount::ZERO,
        };
        Ok(self.ledger().submit(owner, action).await?.outcome == Err(Failure::AlreadyMoved))
    }

    /// Opens an account like `old` at the hub `to`, or tops up the one that is there.
    async fn redeposit(
        &self,
        owner: &SecretKey,
        old: &AccountInfo,
        to: HubId,
    ) -> Result<Moved, Error> {
        // Anyone may send the payout, so our own transaction need not be the one that paid.
        let recovered = self.account(old.id).await?.withdrawn - old.withdrawn;
        let terms = self.terms().await?;
        let owned = self.ledger().accounts_of(old.owner).await?;
        let existing = owned.iter().find(|it| it.id.hub == to && it.signer == old.signer);
        let cost = if existing.is_some() { terms.fee } else { terms.opening_cost() };
        let deposited = recovered.min(self.depositable(old.owner, cost).await?);
        if let Some(existing) = existing.filter(|_| deposited == Amount::ZERO) {
            return Ok(Moved { recovered, account: existing.id, deposited });
        }
        let action =
            Action::Redeposit { from: old.id, since: old.withdrawn, hub: to, amount: deposited };
        match self.ledger().execute(owner, action).await? {
            Effect::AccountOpened { account, .. } | Effect::Deposited { account, .. } => {
                Ok(Moved { recovered, account, deposited })
            }
            _ => Err(ledger::Error::Nonsense.into()),
        }
    }
}

fn is_frozen(error: &Error) -> bool {
    matches!(error, Error::Frozen(_) | Error::Ledger(ledger::Error::Failed(Failure::Frozen)))
}
