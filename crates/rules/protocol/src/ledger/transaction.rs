//! What parties ask the ledger to do.
//!
//! There is no sequence number, so one key can have thousands of transactions on their way. A
//! repeat is known by its id instead, and a transaction expires before the ledger forgets that id.

use alloc::{boxed::Box, string::String, vec::Vec};
use core::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{Admission, FraudProof, PairLimit, PresentedRow, Repayment, Replacement};
use crate::{
    AccountId, AccountLeaf, Amount, Attestation, Certificate, Domain, Epoch, Hash, Height, HubId,
    LedgerId, PairProof, Proof, ProviderId, ProviderLeaf, PublicKey, Root, SecretKey, Signature,
    encode, encode_array, relay::RelayInfo,
};

const TRANSACTION_TAG: u8 = 19;

/// What a transaction does. Anyone may send an action unless its comment names a sender.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Action {
    /// Moves money from the sender's balance to another key's.
    Transfer { to: PublicKey, amount: Amount },
    /// Registers the sender's key as a validator's, or changes the addresses that it registered.
    RegisterValidator { address: String, proof_address: String },
    /// Admits a hub. The sender must be the ledger's admin key.
    AdmitHub(Admission),
    /// Changes where a hub's replicas accept clients. The sender must be the hub's owner.
    SetHubAddresses { hub: HubId, addresses: Vec<String> },
    /// Announces the replacement of a validator, with a notice of twice `silence`. The
    /// sender must be the hub's owner, and a quorum must have signed [`Replacement::message`].
    ReplaceValidator { replacement: Replacement, validators: Vec<Attestation> },
    /// Closes a hub to new accounts and deposits. The sender must be the hub's owner.
    CloseHub { hub: HubId, successor: Option<HubId> },
    /// Registers the sender's key as a provider's hot key. Its earnings go to `payee`.
    RegisterProvider { payee: PublicKey },
    /// As `ReplaceProviderKey`, but the old key can register again. Ledgers' histories hold it.
    SwapProviderKey { provider: ProviderId, new_key: Attestation },
    /// Opens an account that the sender owns, and buys its first allowance of pairs.
    OpenAccount { hub: HubId, signer: PublicKey, deposit: Amount },
    /// Tops up any account from the sender's balance.
    Deposit { account: AccountId, amount: Amount },
    /// Raises an account's allowance of pairs. The sender must be the account's owner.
    BuyPairs { account: AccountId, pairs: u32 },
    /// Asks the hub to release up to `amount` more. The sender must be the account's owner.
    RequestWithdrawal { account: AccountId, amount: Amount },
    /// Posts a certified root, which is final at once. Posting it again succeeds and does nothing.
    PostRoot { root: Box<Root>, certificate: Certificate },
    /// Pays the provider what each row proves that it has earned, less what was paid. That fills
    /// its float, and the rest goes to its payee.
    Claim { provider: ProviderId, rows: Vec<ClaimRow> },
    /// Pays the account's owner what a root shows as released, less what it has withdrawn.
    Withdraw { account: AccountId, epoch: Epoch, proof: Proof<AccountLeaf> },
    /// Freezes a hub. Its owner may do that at any time, and anyone may once the hub is silent.
    Freeze { hub: HubId },
    /// Freezes the hub that the receipt in the fraud proof names.
    ProveFraud(Box<FraudProof>),
    /// Pays receipts that the frozen root lacks, in the window after a freeze (R12). `proof` is
    /// the provider's leaf in that root.
    Present {
        hub: HubId,
        hub_key: PublicKey,
        provider: ProviderId,
        proof: Proof<ProviderLeaf>,
        rows: Vec<PresentedRow>,
    },
    /// Pays the account's owner all that is left, after that window. `proof` is the account's leaf
    /// in the frozen root.
    Refund { account: AccountId, proof: Proof<AccountLeaf> },
    /// Replaces the list of a hub's relays. The sender must be the hub's owner.
    SetHubRelays { hub: HubId, relays: Vec<RelayInfo> },
    /// Names the store that counts all of a provider's payments (S5), unless another is named.
    /// `None` removes the name. The sender must be the provider's hot key.
    NameStore { store: Option<u64> },
    /// Deposits `amount` at `hub`, for the signer of `from`, out of what `from` paid while its
    /// `withdrawn` rose from `since` to `until`. It fails if the account's `moved` is above `since`,
    /// so two moves deposit one payout once. The sender must be the owner of `from`.
    /// Ledgers' histories hold it. It records no successor, so use `BeginMove`.
    Redeposit { from: AccountId, since: Amount, until: Amount, hub: HubId, amount: Amount },
    /// As `Present`, for a provider that can get no proofs. The rows' proofs are not read. Each
    /// receipt stays due after the window, and its account is not refunded until it is settled.
    /// The sender must be the provider's hot key.
    Reserve { hub: HubId, hub_key: PublicKey, provider: ProviderId, rows: Vec<PresentedRow> },
    /// Pays a reserved receipt, at any time. The proofs are of its leaves in the frozen root.
    /// It is rejected, at no cost, if its fee would leave the sender with less than `keep`.
    Settle {
        account: AccountId,
        provider: ProviderId,
        pair: PairProof,
        leaf: Proof<AccountLeaf>,
        keep: Amount,
    },
    /// Records how far the named store has come, unless a later position is recorded. The sender
    /// must be the provider's hot key.
    AdvanceStore { position: super::StorePosition },
    /// Pays `amount` of the sender's balance out of the vault, to the token account at address
    /// `to`. The mock has no vault, and rejects this as malformed.
    CashOut { to: [u8; 32], amount: Amount },
    /// Turns new accounts away from a hub, or takes them again. The sender must be the hub's owner.
    PauseAccounts { hub: HubId, paused: bool },
    /// Raises a hub's `max_pairs`, unless it is that high already. The sender must be the hub's
    /// owner, and a quorum must have signed [`PairLimit::message`].
    RaiseMaxPairs { limit: PairLimit, validators: Vec<Attestation> },
    /// Replaces a provider's hot key, and bars the old one from every other provider. The sender
    /// must be its payee, and the new key must have signed [`provider_key_message`].
    ReplaceProviderKey { provider: ProviderId, new_key: Attestation },
    /// As `BeginMove` with no `old_moves`. Ledgers' histories hold it.
    OldBeginMove { from: AccountId, hub: HubId, withdrawals: u64 },
    /// As `FinishMove`, with a signature that has no expiry, and that no wallet follows. Ledgers'
    /// histories hold it.
    OldFinishMove {
        from: AccountId,
        to: AccountId,
        requests: u64,
        withdrawn: Amount,
        amount: Amount,
        owner: Attestation,
    },
    /// As `Deposit`, but it fails if the account has been cut off, has moved or is moving.
    TopUp { account: AccountId, amount: Amount },
    /// Pays credit back to an account's owner, from the sender's balance, unless the named store has
    /// refunded more than it knows of. The provider's hot key must have signed [`Repayment::message`].
    Repay { repayment: Box<Repayment>, hot_key: Attestation },
    /// Records that `from` is moving to `hub`, and asks its own hub to release everything. The
    /// sender must be its owner, and has collected for that many earlier `withdrawals`. It says
    /// that `old_moves` of those were in truth the requests of moves without a record.
    BeginMove { from: AccountId, hub: HubId, withdrawals: u64, old_moves: u64 },
    /// Deposits up to what `from` has paid since its move began, and makes `to` its successor. It
    /// must still have these `requests` and `withdrawn`. The sender must be the owner of both, and
    /// have signed [`super::move_message`].
    FinishMove {
        from: AccountId,
        to: AccountId,
        requests: u64,
        withdrawn: Amount,
        amount: Amount,
        expires: u32,
        owner: Attestation,
    },
    /// Has payouts fill the provider's float up to `target`, and pays its payee what the float
    /// holds above that. The sender must be the hot key or the payee.
    SetFloat { provider: ProviderId, target: Amount },
    /// Moves money from the sender's balance into a provider's float.
    FundFloat { provider: ProviderId, amount: Amount },
    /// Sets the most that refunds may take from the float in a day. The sender must be the payee.
    SetRefundCeiling { provider: ProviderId, ceiling: Amount },
    /// As `Repay`, but from the float, and never more than the account has paid the provider.
    /// `proof` shows that in a root, and a pair whose receipt was presented needs none. The sender
    /// must be the hot key, and gets its fee back.
    RepayFromFloat { repayment: Box<Repayment>, proof: Option<(Epoch, Box<PairProof>)> },
    /// Sets [`Float::has_locked_counts`](super::Float::has_locked_counts). The hot key may lock them,
    /// and the payee may do either.
    LockCounts { provider: ProviderId, is_locked: bool },
}

/// What a move asks for, where a withdrawal of everything asks for [`Amount::MAX`]. No rule treats
/// it specially.
pub const ALL_FOR_A_MOVE: Amount = Amount(u64::MAX - 1);

/// What a key signs to agree to become the hot key of `provider`.
///
/// Without this signature, a payee could claim a stranger's key before the stranger registers it,
/// and so collect the stranger's earnings.
pub fn provider_key_message(ledger: LedgerId, provider: ProviderId) -> [u8; 17] {
    encode_array(&(Domain::ProviderKey.prefix(), ledger, provider))
}

/// A provider's leaf in one of a hub's recent roots.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ClaimRow {
    pub hub: HubId,
    pub epoch: Epoch,
    pub proof: Proof<ProviderLeaf>,
}

/// All of a transaction but its signature.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Body {
    pub ledger: LedgerId,
    pub sender: PublicKey,
    /// The ledger queues it only while its newest block is below this height.
    pub expires: Height,
    /// Tells apart two transactions that are meant to do the same thing twice.
    pub nonce: u64,
    pub action: Action,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Transaction {
    pub body: Body,
    pub signature: Signature,
}

/// The hash of a body. It leaves out the signature, so signing again makes no new transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(transparent)]
pub struct TransactionId(pub Hash);

impl TransactionId {
    /// The id of the body that is encoded as `body`.
    pub fn of(body: &[u8]) -> Self {
        Self(Hash::of(&[&[TRANSACTION_TAG], body]))
    }

    /// What the sender signs.
    pub fn message(self) -> [u8; 37] {
        encode_array(&(Domain::Transaction.prefix(), self))
    }
}

impl fmt::Display for TransactionId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl Transaction {
    pub fn sign(
        sender: &SecretKey,
        ledger: LedgerId,
        expires: Height,
        nonce: u64,
        action: Action,
    ) -> Self {
        let body = Body { ledger, sender: sender.public(), expires, nonce, action };
        let signature = sender.sign(&TransactionId::of(&encode(&body)).message());
        Self { body, signature }
    }

    pub fn id(&self) -> TransactionId {
        TransactionId::of(&encode(&self.body))
    }
}
