//! Moves of accounts between hubs, and the top-ups that must respect them.
//!
//! A move's money passes through its owner's balance. The record says how much that is, so whoever
//! comes back to an unfinished move knows what to deposit.

use meterline_protocol::{
    AccountId, Amount, HubId, PublicKey, Signature,
    ledger::{
        ALL_FOR_A_MOVE, AccountRecord, Effect, Failure, Moves, Outcome, PendingMove, SignedMove,
        Successor,
    },
};

use super::Book;
use crate::check::Arrival;

impl Book {
    pub fn record(&self, id: AccountId) -> Option<AccountRecord> {
        let info = self.account(id)?;
        let moves = self.moves.get(&id).copied().unwrap_or_else(|| Moves::initial(&info));
        Some(AccountRecord { info, moves })
    }

    /// A second beginning changes the move's hub, and adds what was deposited since the first.
    #[inline(never)]
    pub(super) fn begin_move(
        &mut self,
        sender: PublicKey,
        from: AccountId,
        hub: HubId,
        withdrawals: u64,
        old_moves: u64,
    ) -> Outcome {
        let old @ AccountRecord { info, moves } = self.owned_record(sender, from)?;
        if hub == from.hub {
            return Err(Failure::BadSuccessor);
        }
        match self.check_new_account(sender, hub, info.signer, Amount::ZERO) {
            Ok(()) | Err(Failure::AlreadyOpen { .. }) => {}
            Err(failure) => return Err(failure),
        }
        // The payout of a withdrawal that the sender has not collected would pass for the move's.
        if withdrawals != old.withdrawals() || old_moves > withdrawals {
            return Err(Failure::StaleMove);
        }
        let since = moves.pending.map_or(info.withdrawn, |begun| begun.since);
        let (pending, requests) =
            (Some(PendingMove { hub, since }), moves.requests + old_moves + 1);
        self.moves.insert(from, Moves { pending, requests, emptied: info.deposited, ..moves });
        Ok(self.add_request(from, ALL_FOR_A_MOVE))
    }

    #[inline(never)]
    pub(super) fn finish_move(&mut self, sender: PublicKey, arrival: &Arrival) -> Outcome {
        let &Arrival { from, signed, owner, requests, withdrawn, amount } = arrival;
        let (old, new) = (self.owned_record(sender, from)?, self.owned_record(sender, signed.to)?);
        if owner != sender {
            return Err(Failure::NotOwner);
        }
        let fits = |PendingMove { hub, since }| {
            (hub, old.info.signer) == (signed.to.hub, new.info.signer)
                && (requests, withdrawn) == (old.info.requests, old.info.withdrawn)
                && amount <= withdrawn - since
        };
        if !old.moves.pending.is_some_and(fits) {
            return Err(Failure::StaleMove);
        }
        self.hub_taking(signed.to.hub, amount)?;
        if amount > Amount::ZERO {
            self.deposit(sender, signed.to, amount)?;
        }
        self.accounts[&from].moved = withdrawn;
        let successor = Successor::Signed(signed);
        self.moves.insert(from, Moves { pending: None, successor, ..old.moves });
        let arrived = Moves {
            successor: Successor::None,
            received: new.moves.received + amount,
            inherits_cut_off: new.moves.inherits_cut_off || old.is_cut_off(),
            ..new.moves
        };
        self.moves.insert(signed.to, arrived);
        Ok(Effect::Deposited { account: signed.to, amount })
    }

    #[inline(never)]
    pub(super) fn finish_old_move(
        &mut self,
        sender: PublicKey,
        arrival: &Arrival<(AccountId, Signature)>,
    ) -> Outcome {
        let &Arrival { from, signed: (to, signature), owner, requests, withdrawn, amount } =
            arrival;
        let signed = SignedMove { to, expires: 0, signature };
        let effect = self
            .finish_move(sender, &Arrival { from, signed, owner, requests, withdrawn, amount })?;
        self.moves[&from].successor = Successor::Undated(to, signature);
        Ok(effect)
    }

    /// A withdrawal of everything calls a pending move off. A smaller one would share its payout.
    #[inline(never)]
    pub(super) fn call_off_move(&mut self, id: AccountId, asked: Amount) -> Result<(), Failure> {
        if let Some(PendingMove { hub, .. }) = self.moves.get(&id).and_then(|it| it.pending) {
            if asked != Amount::MAX {
                return Err(Failure::Moving { hub });
            }
            self.moves[&id].pending = None;
        }
        Ok(())
    }

    #[inline(never)]
    pub(super) fn top_up(&mut self, from: PublicKey, id: AccountId, amount: Amount) -> Outcome {
        if !self.record(id).ok_or(Failure::UnknownAccount)?.takes_top_ups() {
            return Err(Failure::CutOff);
        }
        self.deposit(from, id, amount)
    }

    fn owned_record(&self, sender: PublicKey, id: AccountId) -> Result<AccountRecord, Failure> {
        let record = self.record(id).ok_or(Failure::UnknownAccount)?;
        if record.info.owner == sender { Ok(record) } else { Err(Failure::NotOwner) }
    }
}
