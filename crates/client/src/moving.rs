//! Moving a deposit to another hub (S6): a withdrawal or a refund, and then a deposit.

use std::future::pending;

use meterline_protocol::{
    AccountId, Amount, HubId, SecretKey,
    ledger::{ALL_FOR_A_MOVE, AccountInfo, Action, Effect, Failure},
};

use crate::{
    Client, Error,
    exit::is_frozen,
    ledger,
    withdrawal::{Division, ForMoves},
};

/// The result of moving a deposit to another hub.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Moved {
    /// What the old hub's pool paid the owner during the move, for this move or for an earlier one,
    /// whoever sent that payout.
    pub recovered: Amount,
    /// The owner's account at the new hub, which has the same signer.
    pub account: AccountId,
    /// What went into that account. It is less than `recovered` if the owner needed some for fees.
    pub deposited: Amount,
    /// What else the old account has paid its owner since it was last moved, such as withdrawals.
    pub left: Amount,
    /// Whether `left` may hold money that a move should have deposited.
    pub is_in_doubt: bool,
    /// Whether [`Error::Overtaken`] holds for a part of this move's money. That is not in `recovered`.
    pub is_overtaken: bool,
    /// Whether an earlier move may have left another's money on the key. That is not in `left`.
    pub may_have_skipped: bool,
}

impl Client {
    /// Takes all that is unspent out of `account`, and deposits it at the hub `to`. It also takes
    /// what an interrupted move has not collected, and leaves withdrawals' money with the owner.
    ///
    /// At a live hub that takes one root. At a frozen hub it waits for the refund. If it is
    /// interrupted, the money is either still in the old account or on the owner's key. Of two
    /// moves that wait for the same payout, one ends with [`Error::Overtaken`].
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
        let for_moves = self.take_out(owner, account, give_up).await?;
        self.redeposit(owner, account, &for_moves, to).await.map_err(|why| match why {
            _ if why.is_unknown() => why,
            _ => Error::NotRedeposited { why: Box::new(why) },
        })
    }

    /// Has the owner paid all that is unspent.
    async fn take_out(
        &self,
        owner: &SecretKey,
        account: AccountId,
        give_up: impl Future<Output = Error>,
    ) -> Result<ForMoves, Error> {
        if self.hub(account.hub).await?.frozen.is_none() {
            match self.observe_withdrawal(owner, account, ALL_FOR_A_MOVE, give_up).await {
                Err(why) if is_frozen(&why) => {}
                observed => return Ok(observed?.for_moves()),
            }
        }
        // A frozen hub pays no withdrawal, so all that it pays from now on is the refund.
        let before = self.account(account).await?;
        let may_be_refunded = self.hub(account.hub).await?.window_closed;
        self.refund(owner, account).await?;
        Ok(ForMoves::all_from(before.withdrawn, before.requests + u64::from(may_be_refunded)))
    }

    async fn redeposit(
        &self,
        owner: &SecretKey,
        account: AccountId,
        for_moves: &ForMoves,
        to: HubId,
    ) -> Result<Moved, Error> {
        // A further turn follows only another move's deposit, which may have covered only a part,
        // or the opening of the new account while this move has nothing to put in it.
        loop {
            let old = self.account(account).await?;
            let division =
                for_moves.divide(old.moved, old.withdrawn).ok_or(Error::Overtaken(account))?;
            match self.deposit_part(owner, &old, division, to).await {
                Err(Error::Ledger(ledger::Error::Failed(
                    Failure::AlreadyMoved | Failure::ZeroAmount,
                ))) => {}
                moved => return moved,
            }
        }
    }

    /// Opens an account like `old` at the hub `to`, or tops up the one that is there.
    async fn deposit_part(
        &self,
        owner: &SecretKey,
        old: &AccountInfo,
        Division { recovered, until, left, is_in_doubt, is_overtaken, may_have_skipped }: Division,
        to: HubId,
    ) -> Result<Moved, Error> {
        let terms = self.terms().await?;
        let owned = self.ledger().accounts_of(old.owner).await?;
        let existing = owned.iter().find(|it| it.id.hub == to && it.signer == old.signer);
        let cost = if existing.is_some() { terms.fee } else { terms.opening_cost() };
        let deposited = recovered.min(self.depositable(old.owner, cost).await?);
        let moved = |account| Moved {
            recovered,
            account,
            deposited,
            left,
            is_in_doubt,
            is_overtaken,
            may_have_skipped,
        };
        if let Some(existing) = existing.filter(|_| deposited == Amount::ZERO) {
            return Ok(moved(existing.id));
        }
        let action =
            Action::Redeposit { from: old.id, since: old.moved, until, hub: to, amount: deposited };
        match self.ledger().execute(owner, action).await? {
            Effect::AccountOpened { account, .. } | Effect::Deposited { account, .. } => {
                Ok(moved(account))
            }
            _ => Err(ledger::Error::Nonsense.into()),
        }
    }
}
