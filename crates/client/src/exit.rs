//! Getting a payer's money out of a hub: by withdrawal while the hub lives, and by refund once it
//! is frozen (R12). The hub is asked only how a payout divides, and no money waits for its answer.
//!
//! Collecting, freezing and refunding can be repeated, and then pay nothing more. A request for a
//! withdrawal and a deposit cannot, so look at [`Error::is_unknown`] before beginning again.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    future::pending,
};

use meterline_protocol::{
    AccountId, AccountLeaf, Amount, Epoch, Height, HubId, Proof, ProviderId, SecretKey,
    feed::{Cursor, Event},
    hub::{Finding, Party, Query, Releases},
    ledger::{AccountInfo, Action, BLOCK_INTERVAL, Effect, Failure, Freeze, HubInfo},
};
use tokio::{
    sync::OnceCell,
    time::{sleep, timeout},
};

use crate::{
    Client, Error, Identity, Inquirer, PATIENCE, ProvenLeaf, Withdrawal, WoundUp, ledger,
    withdrawal::Observed,
};

/// The providers that have reserved a receipt of each account.
pub(crate) type Reservations = BTreeMap<AccountId, Vec<ProviderId>>;

impl Client {
    /// Asks the hub, through the ledger, to release up to `amount`. Returns the request's block.
    pub async fn request_withdrawal(
        &self,
        owner: &SecretKey,
        account: AccountId,
        amount: Amount,
    ) -> Result<Height, Error> {
        Ok(self.send_request(owner, account, amount).await?.0)
    }

    /// Returns the request's block, and its number among the account's requests.
    async fn send_request(
        &self,
        owner: &SecretKey,
        account: AccountId,
        amount: Amount,
    ) -> Result<(Height, u64), Error> {
        let action = Action::RequestWithdrawal { account, amount };
        let executed = self.ledger().submit(owner, action).await?;
        match executed.outcome.map_err(ledger::Error::from)? {
            Effect::WithdrawalRequested { request, .. } => Ok((executed.height, request)),
            _ => Err(ledger::Error::Nonsense.into()),
        }
    }

    /// The hub's record of the account's requests, as soon as it has seen number `request`. It asks
    /// until it is dropped, unless the hub refuses for good.
    async fn releases(
        &self,
        owner: &SecretKey,
        account: AccountId,
        request: u64,
    ) -> Option<Releases> {
        let identity = Identity::new(Party::Payer(account.index), owner.clone());
        let mut hub = Inquirer::new(self.route(account.hub).await.ok()?, identity);
        loop {
            match hub.ask(Query::Releases { account: account.index }, PATIENCE).await {
                Ok(Finding::Releases(found)) if found.requests >= request => return Some(*found),
                Err(trouble) if trouble.is_lasting() => return None,
                _ => sleep(BLOCK_INTERVAL / 10).await,
            }
        }
    }

    /// Has the owner paid what the newest root shows as released and not yet withdrawn. Returns
    /// what that was. Any key that can pay the fee will do.
    pub async fn collect(&self, key: &SecretKey, account: AccountId) -> Result<Amount, Error> {
        let hub = self.hub(account.hub).await?;
        if hub.newest.is_none() || hub.has_paid_out() {
            return Ok(Amount::ZERO);
        }
        let mut proven = self.account_leaves(&hub, &[account.index]).await?;
        self.send_payout(key, account, proven.root.epoch, proven.items.remove(0)).await
    }

    async fn send_payout(
        &self,
        key: &SecretKey,
        account: AccountId,
        epoch: Epoch,
        found: ProvenLeaf<AccountLeaf>,
    ) -> Result<Amount, Error> {
        let withdrawn = self.account(account).await?.withdrawn;
        if found.leaf.is_none_or(|leaf| leaf.released <= withdrawn) {
            return Ok(Amount::ZERO);
        }
        let action = Action::Withdraw { account, epoch, proof: found.proof };
        match self.ledger().execute(key, action).await? {
            Effect::Withdrawn { paid, .. } => Ok(paid),
            _ => Err(ledger::Error::Nonsense.into()),
        }
    }

    /// Waits for a root that has seen every request for a withdrawal from `account` so far. Until
    /// there is one, [`Self::collect`] may pay nothing although money is on its way.
    pub async fn await_requests(&self, account: AccountId) -> Result<(), Error> {
        let first = first_unseen(&self.account(account).await?, &self.hub(account.hub).await?);
        let now = self.ledger().reach(Height(0)).await?;
        if let Some(&(asked, _)) = self.requests(account, first, now).await?.last() {
            self.await_root(account.hub, |root| root.seen >= asked).await?;
        }
        Ok(())
    }

    /// How many requests the account has had, and a block at whose end that was so.
    async fn count_requests(&self, account: AccountId) -> Result<(u64, Height), Error> {
        loop {
            let count = self.account(account).await?.requests;
            let now = self.ledger().reach(Height(0)).await?;
            if self.account(account).await?.requests == count {
                return Ok((count, now));
            }
        }
    }

    /// The account's requests, with their blocks, from block `first` to block `last`.
    async fn requests(
        &self,
        account: AccountId,
        first: Height,
        last: Height,
    ) -> Result<Vec<(Height, Amount)>, Error> {
        let request = |block, event| match event {
            Event::WithdrawalRequested { account: index, amount } if index == account.index => {
                (block <= last).then_some((block, amount))
            }
            _ => None,
        };
        self.events(account.hub, first, last, request).await
    }

    /// What `pick` makes of the hub's events in the blocks from `first` to at least `last`.
    pub(crate) async fn events<T>(
        &self,
        hub: HubId,
        first: Height,
        last: Height,
        pick: impl Fn(Height, Event) -> Option<T>,
    ) -> Result<Vec<T>, Error> {
        let mut from = Cursor { height: first, offset: 0 };
        let (mut block, mut picked) = (first, Vec::new());
        while from.height <= last {
            let page = self.ledger().feed(hub, from).await?.ok_or(Error::UnknownHub(hub))?;
            for event in page.events {
                match event {
                    Event::Block { height } => block = height,
                    event => picked.extend(pick(block, event)),
                }
            }
            from = page.to;
        }
        Ok(picked)
    }

    /// Requests a withdrawal, waits for a root that has seen the request, and collects. After
    /// [`Error::Uncollected`], finish with [`Self::await_requests`] and [`Self::collect`].
    pub async fn withdraw(
        &self,
        owner: &SecretKey,
        account: AccountId,
        amount: Amount,
    ) -> Result<Withdrawal, Error> {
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
    ) -> Result<Withdrawal, Error> {
        let observed = self.observe_withdrawal(owner, account, amount, give_up).await?;
        let withdrawal = observed.conclude();
        // Another transaction has paid it. After the window that may have been the refund.
        if withdrawal.collected == Amount::ZERO
            && withdrawal.account_paid > Amount::ZERO
            && self.hub(account.hub).await.map_err(after_request)?.window_closed
        {
            return Err(Error::Uncollected { why: Box::new(Error::Frozen(account.hub)) });
        }
        Ok(withdrawal)
    }

    async fn observe_withdrawal(
        &self,
        owner: &SecretKey,
        account: AccountId,
        amount: Amount,
        give_up: impl Future<Output = Error>,
    ) -> Result<Observed, Error> {
        let (hub, info) = (self.hub(account.hub).await?, self.account(account).await?);
        let mut first = first_unseen(&info, &hub);
        let mut before = hub.newest.is_none().then(AccountLeaf::default);
        let mut earlier = None;
        // The request does not wait for this, because the validators may be away.
        let read_leaf = async {
            if hub.newest.is_some() {
                earlier = self.account_leaves(&hub, &[account.index]).await.ok();
            }
            pending::<Infallible>().await
        };
        let mut releases = None;
        let wait = async {
            let (asked, request) = self.send_request(owner, account, amount).await?;
            // The hub is asked at once, because it may be gone by the time that its root is final.
            let ask_hub = async {
                releases = self.releases(owner, account, request).await;
                pending::<Infallible>().await
            };
            let root = tokio::select! {
                biased;
                root = self.await_root(account.hub, |root| root.seen >= asked) => root.map(drop),
                why = give_up => Err(why),
                never = ask_hub => match never {},
            };
            root.map_err(after_request)?;
            Ok::<_, Error>((asked, request))
        };
        let (asked, request) = tokio::select! {
            biased;
            never = read_leaf => match never {},
            waited = wait => waited?,
        };
        if let Some(earlier) = earlier.filter(|it| it.root.seen < asked) {
            first = first.max(Height(earlier.root.seen.0 + 1));
            before = Some(earlier.items[0].leaf.unwrap_or_default());
        }
        let finish = async {
            let hub = self.hub(account.hub).await?;
            let mut proven = self.account_leaves(&hub, &[account.index]).await?;
            let found = proven.items.remove(0);
            let (count, now) = self.count_requests(account).await?;
            let mut requests = self.requests(account, first, now).await?;
            let place = requests.len().checked_sub(count.saturating_sub(request) as usize + 1);
            requests.retain(|&(block, _)| block <= proven.root.seen);
            Ok(Observed {
                asked: amount,
                request,
                deposited: info.deposited,
                withdrawn: info.withdrawn,
                before,
                after: found.leaf.unwrap_or_default(),
                requests: requests.into_iter().map(|(_, amount)| amount).collect(),
                place,
                releases,
                // This comes last, so that nothing can fail once the money is paid.
                collected: self.send_payout(owner, account, proven.root.epoch, found).await?,
            })
        };
        let mut observed = finish.await.map_err(after_request)?;
        if observed.needs_the_hub() {
            let asked = timeout(PATIENCE, self.releases(owner, account, request)).await;
            observed.releases = asked.ok().flatten();
        }
        Ok(observed)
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
        self.account(account).await?;
        let freeze = self.freeze(key, account.hub).await?;
        self.ledger().reach(freeze.closes).await?;
        let hub = self.hub(account.hub).await?;
        // Someone else has sent every refund.
        if hub.has_paid_out() {
            return Ok(Amount::ZERO);
        }
        let (info, mut found) = (self.account(account).await?, None);
        if freeze.root.is_some_and(|root| info.opened <= root.seen) {
            found = self.account_leaves(&hub, &[account.index]).await?.items.pop();
        }
        Ok(self.send_refund(key, &hub, info, found, &OnceCell::new()).await?.refunded)
    }

    /// Sends a refund, and first settles each receipt of the account that a provider has reserved.
    /// It spends no fee on an account that has nothing left, since another may need that fee.
    pub(crate) async fn send_refund(
        &self,
        key: &SecretKey,
        hub: &HubInfo,
        info: AccountInfo,
        found: Option<ProvenLeaf<AccountLeaf>>,
        reservations: &OnceCell<Reservations>,
    ) -> Result<WoundUp, Error> {
        let spent = found.as_ref().and_then(|it| it.leaf).unwrap_or_default().spent;
        if info.deposited.saturating_sub(spent) <= info.withdrawn {
            return Ok(WoundUp::default());
        }
        let (account, leaf) = (info.id, found.map_or_else(Proof::default, |it| it.proof));
        let mut claimed = Amount::ZERO;
        let refund = Action::Refund { account, proof: leaf.clone() };
        let mut outcome = self.ledger().execute(key, refund.clone()).await;
        if let Err(ledger::Error::Failed(Failure::Reserved { .. })) = outcome {
            let all = reservations.get_or_try_init(|| self.reservations(hub.id)).await?;
            for &provider in all.get(&account).into_iter().flatten() {
                claimed += self.settle(key, hub, account, provider, &leaf).await?;
            }
            outcome = self.ledger().execute(key, refund).await;
        }
        match outcome? {
            Effect::Refunded { paid, .. } => Ok(WoundUp { claimed, refunded: paid }),
            _ => Err(ledger::Error::Nonsense.into()),
        }
    }

    /// Finds a hub's open reservations by its feed, because each refund that fails costs a fee.
    async fn reservations(&self, hub: HubId) -> Result<Reservations, Error> {
        let freeze = self.ledger().freeze(hub).await?.ok_or(ledger::Error::Nonsense)?;
        let reserver = |_, event| match event {
            Event::Reserved { provider, .. } => Some(provider),
            _ => None,
        };
        let providers = self.events(hub, freeze.height, freeze.closes, reserver).await?;
        let mut reservations = Reservations::new();
        for provider in BTreeSet::from_iter(providers) {
            for (account, _) in self.ledger().reserved(hub, provider).await? {
                reservations.entry(account).or_default().push(provider);
            }
        }
        Ok(reservations)
    }

    /// Returns what the provider was paid. After the window it costs the account's owner nothing.
    async fn settle(
        &self,
        key: &SecretKey,
        hub: &HubInfo,
        account: AccountId,
        provider: ProviderId,
        leaf: &Proof<AccountLeaf>,
    ) -> Result<Amount, Error> {
        let pair =
            self.pair_leaves(hub, provider, key, &[account.index]).await?.items.remove(0).proof;
        let settle =
            Action::Settle { account, provider, pair, leaf: leaf.clone(), keep: Amount::ZERO };
        match self.ledger().execute(key, settle).await? {
            Effect::Presented { paid, .. } => Ok(paid),
            _ => Err(ledger::Error::Nonsense.into()),
        }
    }
}

/// The first block that can hold a request of the account which the hub's newest root has not seen.
fn first_unseen(account: &AccountInfo, hub: &HubInfo) -> Height {
    let seen = hub.newest.map_or(Height(0), |newest| newest.root.seen);
    account.opened.max(Height(seen.0 + 1))
}

fn after_request(why: Error) -> Error {
    // A frozen hub pays no withdrawal, so this one has failed for good.
    if is_frozen(&why) { why } else { Error::Uncollected { why: Box::new(why) } }
}

pub(crate) fn is_frozen(error: &Error) -> bool {
    matches!(error, Error::Frozen(_) | Error::Ledger(ledger::Error::Failed(Failure::Frozen)))
}
