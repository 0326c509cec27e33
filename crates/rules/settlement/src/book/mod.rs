//! Who has what, and the rules by which that changes.
//!
//! Money is in a balance, a hub's pool or a provider's float. It only ever moves between those, or
//! is burned as a fee. Genesis or the vault bounds its sum, so no amount that is held can overflow.
//! Every rule makes all of its checks before its first change, so a failure changes nothing.

mod accounts;
mod exits;
mod floats;
#[cfg(not(target_arch = "bpf"))]
pub mod format8;
#[cfg(not(target_arch = "bpf"))]
mod genesis;
mod hubs;
mod keys;
mod lookup;
mod moves;
mod payouts;
mod providers;
mod repayments;
mod reservations;
mod roots;
#[cfg(not(target_arch = "bpf"))]
mod scans;
#[cfg(target_arch = "bpf")]
mod stored;
mod vault;

use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};
#[cfg(not(target_arch = "bpf"))]
use imbl::OrdMap;
use meterline_protocol::{
    AccountId, Amount, Epoch, Height, HubId, LedgerId, ProviderId, PublicKey,
    feed::Event,
    ledger::{
        AccountInfo, Effect, Failure, Moves, Outcome, PostedRoot, Rejection, Repaid, Terms,
        ValidatorInfo,
    },
};

pub use self::keys::{Key, Storage};
#[cfg(target_arch = "bpf")]
use self::stored::{Feed, OrdMap};
use self::{exits::Exits, floats::Floats, hubs::Hub, providers::Provider};
#[cfg(not(target_arch = "bpf"))]
use crate::feed::Feed;
use crate::{Operation, check::Op};

#[cfg_attr(not(target_arch = "bpf"), derive(Clone, Debug, Default, PartialEq, Eq))]
pub struct Book {
    head: Head,
    /// A key with no money has no row.
    balances: OrdMap<PublicKey, Amount>,
    validators: OrdMap<PublicKey, ValidatorInfo>,
    hubs: OrdMap<HubId, Hub>,
    /// The hubs whose owners turn new accounts away.
    paused: OrdMap<HubId, ()>,
    providers: OrdMap<ProviderId, Provider>,
    /// The providers by their hot keys.
    provider_ids: OrdMap<PublicKey, ProviderId>,
    /// The hot keys that have been replaced, and whose they were.
    replaced_keys: OrdMap<PublicKey, ProviderId>,
    accounts: OrdMap<AccountId, AccountInfo>,
    /// Only an account that a move has named has a row.
    moves: OrdMap<AccountId, Moves>,
    /// The accounts by owner, hub and signer.
    account_ids: OrdMap<(PublicKey, HubId, PublicKey), AccountId>,
    /// Each hub's newest roots.
    roots: OrdMap<(HubId, Epoch), PostedRoot>,
    /// What claims have been paid. A provider's rows are neighbours, as one claim touches them all.
    paid: OrdMap<(ProviderId, HubId), Amount>,
    /// Refunds of credit, by provider and signer.
    repaid: OrdMap<(ProviderId, PublicKey), Vec<Repaid>>,
    floats: Floats,
    exits: Exits,
    feed: Feed,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Head {
    ledger: LedgerId,
    /// It is `None` only in an empty book that a checkpoint is about to fill.
    admin: Option<PublicKey>,
    terms: Terms,
    /// The block that is being made.
    now: Height,
    burned: Amount,
}

impl Book {
    /// Burns the fee of one transaction (S8). The ledger does that when it queues a transaction, so
    /// nobody can fill the mempool with transactions that will not pay.
    pub fn charge_fee(&mut self, sender: PublicKey) -> Result<(), Rejection> {
        self.can_pay_fee(&sender, Amount::ZERO)?;
        let fee = self.head.terms.fee;
        self.debit(sender, fee).expect("the balance covers the fee");
        self.head.burned += fee;
        Ok(())
    }

    /// Undoes [`Self::charge_fee`] for the transaction that is being executed.
    fn return_fee(&mut self, sender: PublicKey) {
        let fee = self.head.terms.fee.min(self.head.burned);
        self.head.burned -= fee;
        self.credit(sender, fee);
    }

    /// Checks that the fee can be paid without touching `keep` of the sender's balance.
    pub(crate) fn can_pay_fee(&self, sender: &PublicKey, keep: Amount) -> Result<(), Rejection> {
        let balance = self.balance(sender).saturating_sub(keep);
        let fee = self.head.terms.fee;
        if balance < fee { Err(Rejection::CannotPayFee { balance, fee }) } else { Ok(()) }
    }

    /// Executes one transaction of the block that is being made. Its fee has been paid.
    pub fn execute(&mut self, sender: PublicKey, operation: &Operation) -> Outcome {
        match *operation.0.as_ref().map_err(|failure| *failure)? {
            Op::Transfer { to, amount } => self.transfer(sender, to, amount),
            Op::CashOut { amount } => self.cash_out(sender, amount),
            Op::RegisterValidator { ref address, ref proof_address } => {
                self.register_validator(sender, address, proof_address)
            }
            Op::AdmitHub(ref admission) => self.admit_hub(sender, admission),
            Op::SetHubAddresses { hub, ref addresses } => {
                self.set_addresses(sender, hub, addresses)
            }
            Op::SetHubRelays { hub, ref relays } => self.set_relays(sender, hub, relays),
            Op::ReplaceValidator { ref replacement, ref signers } => {
                self.replace_validator(sender, replacement, signers)
            }
            Op::PauseAccounts { hub, paused } => self.pause_accounts(sender, hub, paused),
            Op::RaiseMaxPairs { limit, ref signers } => {
                self.raise_max_pairs(sender, limit, signers)
            }
            Op::CloseHub { hub, successor } => self.close_hub(sender, hub, successor),
            Op::RegisterProvider { payee } => self.register_provider(sender, payee),
            Op::ReplaceProviderKey { provider, key } => {
                self.replace_provider_key(sender, provider, key)
            }
            Op::SwapProviderKey { provider, key } => self.swap_provider_key(sender, provider, key),
            Op::NameStore { store } => self.name_store(sender, store),
            Op::AdvanceStore { position } => self.advance_store(sender, position),
            Op::OpenAccount { hub, signer, deposit } => self.open(sender, hub, signer, deposit),
            Op::Deposit { account, amount } => self.deposit(sender, account, amount),
            Op::Redeposit { from, since, until, hub, amount } => {
                self.redeposit(sender, from, since..until, hub, amount)
            }
            Op::BeginMove { from, hub, withdrawals, old_moves } => {
                self.begin_move(sender, from, hub, withdrawals, old_moves)
            }
            Op::FinishMove(ref arrival) => self.finish_move(sender, arrival),
            Op::OldBeginMove { from, hub, withdrawals } => {
                self.begin_move(sender, from, hub, withdrawals, 0)
            }
            Op::OldFinishMove(ref arrival) => self.finish_old_move(sender, arrival),
            Op::TopUp { account, amount } => self.top_up(sender, account, amount),
            Op::Repay { ref repayment, hot_key } => self.repay(sender, repayment, hot_key),
            Op::SetFloat { provider, target } => self.set_float(sender, provider, target),
            Op::FundFloat { provider, amount } => self.fund_float(sender, provider, amount),
            Op::SetRefundCeiling { provider, ceiling } => {
                self.set_ceiling(sender, provider, ceiling)
            }
            Op::LockCounts { provider, is_locked } => self.lock_counts(sender, provider, is_locked),
            Op::RepayFromFloat { ref repayment, ref rooted } => {
                self.repay_from_float(sender, repayment, rooted.as_ref())
            }
            Op::BuyPairs { account, pairs } => self.buy_pairs(sender, account, pairs),
            Op::RequestWithdrawal { account, amount } => self.request(sender, account, amount),
            Op::PostRoot { ref root, hub_key, ref signers } => {
                self.post_root(root, hub_key, signers)
            }
            Op::Claim { provider, ref rows } => self.claim(provider, rows),
            Op::Withdraw { account, epoch, ref leaf } => self.withdraw(account, epoch, leaf),
            Op::Freeze { hub } => self.request_freeze(sender, hub),
            Op::ProveFraud(ref fraud) => self.prove_fraud(fraud),
            Op::Present { hub, hub_key, provider, ref rows } => {
                self.present(hub, hub_key, provider, rows, Self::charge)
            }
            Op::Reserve { hub, hub_key, provider, ref rows } => {
                self.reserve(sender, hub, hub_key, provider, rows)
            }
            Op::Settle { account, provider, rooted, leaf } => {
                self.settle(sender, account, provider, rooted, leaf)
            }
            Op::Refund { account, ref leaf } => self.refund(account, leaf),
        }
    }

    /// Finishes the block that is being made, and begins the next. No rule runs here (S10).
    pub fn end_block(&mut self) {
        self.head.now.0 += 1;
    }

    fn transfer(&mut self, from: PublicKey, to: PublicKey, amount: Amount) -> Outcome {
        positive(amount)?;
        self.debit(from, amount)?;
        self.credit(to, amount);
        Ok(Effect::Transferred { to, amount })
    }

    fn debit(&mut self, key: PublicKey, needed: Amount) -> Result<(), Failure> {
        let balance = self.balance(&key);
        match balance.checked_sub(needed) {
            None => return Err(Failure::InsufficientFunds { balance, needed }),
            Some(Amount::ZERO) => self.balances.remove(&key),
            Some(left) => self.balances.insert(key, left),
        };
        Ok(())
    }

    fn credit(&mut self, key: PublicKey, amount: Amount) {
        if amount > Amount::ZERO {
            *self.balances.entry(key).or_default() += amount;
        }
    }

    /// Burns the fee for state that the ledger, hubs or validators must keep for good.
    fn charge_registration(&mut self, key: PublicKey) -> Result<(), Failure> {
        let fee = self.head.terms.registration_fee;
        self.debit(key, fee)?;
        self.head.burned += fee;
        Ok(())
    }

    /// Appends an event to one hub's feed.
    fn tell(&mut self, hub: HubId, event: Event) {
        self.feed.tell(Some(hub), self.head.now, event);
    }
}

fn positive(amount: Amount) -> Result<(), Failure> {
    if amount == Amount::ZERO { Err(Failure::ZeroAmount) } else { Ok(()) }
}
