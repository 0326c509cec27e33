//! Moving a deposit to another hub (S6). Each step follows from the ledger's record of the move, so
//! a move that stops anywhere can be run again, from any machine.

use std::future::pending;

use futures_util::FutureExt;
use meterline_protocol::{
    AccountId, Amount, Attestation, HubId, SecretKey,
    ledger::{
        AccountInfo, AccountRecord, Action, Effect, Failure, MOVE_LIFE_S, Moves, PendingMove,
        move_message,
    },
};

use crate::{Client, Error, exit::is_frozen, ledger};

/// The result of moving a deposit to another hub.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Moved {
    /// What the old account has paid for the move, in this run and in interrupted ones. It is zero
    /// if another run has finished the move.
    pub recovered: Amount,
    /// The owner's account at the new hub, which has the same signer.
    pub account: AccountId,
    /// What went into that account. It is less than `recovered` if the owner needed some for fees.
    pub deposited: Amount,
    /// What else the old account has paid its owner since it was last moved, such as withdrawals.
    pub left: Amount,
}

impl Moved {
    /// The result of a move that was finished already.
    pub fn earlier(account: AccountId) -> Self {
        Self { recovered: Amount::ZERO, account, deposited: Amount::ZERO, left: Amount::ZERO }
    }
}

const STALE: Error = Error::Ledger(ledger::Error::Failed(Failure::StaleMove));

impl Client {
    /// Takes all that is unspent out of `account`, and deposits it at the hub `to`. The money of
    /// earlier withdrawals stays with the owner. If `to` would not take the account, nothing moves.
    ///
    /// At a live hub that takes one root. At a frozen hub it waits for the refund. After an
    /// interruption or [`Error::MovePending`], call it again, with the same hub or another.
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
        if self.account(account).await?.owner != owner.public() {
            return Err(ledger::Error::Failed(Failure::NotOwner).into());
        }
        let target = self.hub(to).await?;
        if to == account.hub || target.closed.is_some() || target.frozen.is_some() {
            return Err(ledger::Error::Failed(Failure::BadSuccessor).into());
        }
        let give_up = give_up.shared();
        // Each further turn of these loops follows another transaction of the owner, or a payout.
        let old = loop {
            match self.begin_move(owner, account, to, give_up.clone()).await {
                Err(why) if why == STALE => {}
                begun => break begun?,
            }
        };
        let finish = async {
            // This holds a place at the new hub, unless only the payout can pay for it.
            let cost = self.terms().await?.opening_cost();
            if self.depositable(owner.public(), cost).await? > Amount::ZERO {
                self.find_or_open(owner, &old, to).await?;
            }
            loop {
                match self.finish_move(owner, &old, to, give_up.clone()).await {
                    Err(why) if why == STALE => {}
                    moved => return moved,
                }
            }
        };
        finish.await.map_err(|why| match why {
            Error::Overtaken(_) | Error::Ledger(ledger::Error::Undecided(_)) => why,
            _ => Error::MovePending { why: Box::new(why) },
        })
    }

    /// Returns the account as it was before, but with its earlier moves counted.
    async fn begin_move(
        &self,
        owner: &SecretKey,
        from: AccountId,
        hub: HubId,
        give_up: impl Future<Output = Error>,
    ) -> Result<AccountRecord, Error> {
        let old @ AccountRecord { info, moves } = self.record(from).await?;
        match moves.pending {
            Some(begun) if begun.hub == hub && moves.emptied == info.deposited => return Ok(old),
            None if info.requests > 0 => match self.pay_requests(owner, from, give_up).await {
                Err(why) if is_frozen(&why) => {}
                paid => paid?,
            },
            _ => {}
        }
        // A move by release 0.2.0 was a plain request, which must not cut the successor off.
        let (withdrawals, asked) = (old.withdrawals(), self.ledger().move_requests(from).await?);
        let old_moves = asked.saturating_sub(moves.requests).min(withdrawals);
        if self.account(from).await?.requests != info.requests {
            return Err(STALE);
        }
        self.ledger()
            .execute(owner, Action::BeginMove { from, hub, withdrawals, old_moves })
            .await?;
        Ok(AccountRecord { info, moves: Moves { requests: moves.requests + old_moves, ..moves } })
    }

    /// Has the owner paid for all of the account's requests so far, unless its hub is frozen.
    async fn pay_requests(
        &self,
        owner: &SecretKey,
        account: AccountId,
        give_up: impl Future<Output = Error>,
    ) -> Result<(), Error> {
        if self.hub(account.hub).await?.frozen.is_some() {
            return Err(Error::Frozen(account.hub));
        }
        let waited = tokio::select! {
            biased;
            waited = self.await_requests(account) => waited,
            why = give_up => Err(why),
        };
        match waited {
            Err(Error::Down { .. }) if self.is_emptied(account).await.unwrap_or(false) => {}
            waited => waited?,
        }
        self.collect(owner, account).await.map(drop)
    }

    /// Whether the newest root leaves nothing to release for the account's requests so far.
    async fn is_emptied(&self, account: AccountId) -> Result<bool, Error> {
        let (hub, info) = (self.hub(account.hub).await?, self.account(account).await?);
        let leaf = self.account_leaves(&hub, &[account.index]).await?.items[0].leaf;
        Ok(leaf.is_some_and(|leaf| leaf.spent.saturating_add(leaf.released) >= info.deposited))
    }

    async fn finish_move(
        &self,
        owner: &SecretKey,
        before: &AccountRecord,
        hub: HubId,
        give_up: impl Future<Output = Error>,
    ) -> Result<Moved, Error> {
        let from = before.info.id;
        // This is read first, so that it counts no request that is still to be paid.
        let requests = self.account(from).await?.requests;
        match self.pay_requests(owner, from, give_up).await {
            Err(why) if is_frozen(&why) => self.refund(owner, from).await.map(drop)?,
            paid => paid?,
        }
        let old = self.record(from).await?;
        let is_called_off = old.withdrawals() != before.withdrawals();
        let since = match (old.moves.pending, old.signed_move()) {
            _ if is_called_off => return Err(Error::Overtaken(from)),
            (Some(PendingMove { hub: goal, since }), _) if goal == hub => since,
            (None, Some(done)) if done.to.hub == hub => return Ok(Moved::earlier(done.to)),
            _ => return Err(Error::Overtaken(from)),
        };
        let to = self.find_or_open(owner, &old, hub).await?;
        let AccountInfo { withdrawn, moved, .. } = old.info;
        let recovered = withdrawn.saturating_sub(since);
        let fee = self.terms().await?.fee;
        let amount = recovered.min(self.depositable(owner.public(), fee).await?);
        let expires = ((self.system.unix_ms() / 1000) as u32).saturating_add(MOVE_LIFE_S);
        let signed = Attestation::sign(owner, &move_message(self.ledger().id(), from, to, expires));
        let action =
            Action::FinishMove { from, to, requests, withdrawn, amount, expires, owner: signed };
        self.ledger().execute(owner, action).await?;
        Ok(Moved { recovered, account: to, deposited: amount, left: since.saturating_sub(moved) })
    }

    /// The owner's account at `hub` that has the signer of `old`. A new one is empty.
    async fn find_or_open(
        &self,
        owner: &SecretKey,
        old: &AccountRecord,
        hub: HubId,
    ) -> Result<AccountId, Error> {
        let (owned, signer) = (self.ledger().accounts_of(old.info.owner).await?, old.info.signer);
        if let Some(found) = owned.iter().find(|it| it.id.hub == hub && it.signer == signer) {
            return Ok(found.id);
        }
        let action = Action::OpenAccount { hub, signer, deposit: Amount::ZERO };
        match self.ledger().execute(owner, action).await {
            Ok(Effect::AccountOpened { account, .. })
            | Err(ledger::Error::Failed(Failure::AlreadyOpen { account })) => Ok(account),
            Ok(_) => Err(ledger::Error::Nonsense.into()),
            Err(why) => Err(why.into()),
        }
    }
}
