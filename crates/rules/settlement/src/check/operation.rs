//! Turns an action into an operation: its keys are tested, its signatures are verified against
//! the keys that came with them, and its proofs are reduced.
//!
//! The book later checks that those keys are the registered ones, and that each proof leads to a
//! root that was posted.

use alloc::collections::BTreeSet;
use alloc::{borrow::ToOwned, boxed::Box, string::String, vec::Vec};

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{
    AccountId, AccountLeaf, Amount, Attestation, Certificate, Epoch, HubId, LedgerId, PairProof,
    Proof, ProviderId, PublicKey, Root, Signature,
    ledger::{
        Action, Admission, BadRow, Failure, MAX_VALIDATORS, PairLimit, Repayment, Replacement,
        SignedMove, StorePosition, addresses_fit, move_message, provider_key_message,
    },
    relay::{MAX_RELAYS, RelayInfo},
};

use super::{Earned, Fraud, Presented, Proven, is_weak, proofs};

/// An action that has passed every check that needs no state, or the failure of such a check.
///
/// A transaction that fails here was still signed, so it pays its fee and takes its place in a
/// block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Operation(pub(crate) Result<Op, Failure>);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Op {
    Transfer {
        to: PublicKey,
        amount: Amount,
    },
    RegisterValidator {
        address: String,
        proof_address: String,
    },
    AdmitHub(Box<Admission>),
    SetHubAddresses {
        hub: HubId,
        addresses: Vec<String>,
    },
    SetHubRelays {
        hub: HubId,
        relays: Vec<RelayInfo>,
    },
    /// `signers` are distinct, and each signed the replacement.
    ReplaceValidator {
        replacement: Replacement,
        signers: Vec<PublicKey>,
    },
    CloseHub {
        hub: HubId,
        successor: Option<HubId>,
    },
    RegisterProvider {
        payee: PublicKey,
    },
    SwapProviderKey {
        provider: ProviderId,
        key: PublicKey,
    },
    OpenAccount {
        hub: HubId,
        signer: PublicKey,
        deposit: Amount,
    },
    Deposit {
        account: AccountId,
        amount: Amount,
    },
    BuyPairs {
        account: AccountId,
        pairs: u32,
    },
    RequestWithdrawal {
        account: AccountId,
        amount: Amount,
    },
    /// `signers` are distinct, and they and `hub_key` each signed the root.
    PostRoot {
        root: Box<Root>,
        hub_key: PublicKey,
        signers: Vec<PublicKey>,
    },
    Claim {
        provider: ProviderId,
        rows: Vec<Earned>,
    },
    Withdraw {
        account: AccountId,
        epoch: Epoch,
        leaf: Proven<AccountLeaf>,
    },
    Freeze {
        hub: HubId,
    },
    ProveFraud(Box<Fraud>),
    Present {
        hub: HubId,
        hub_key: PublicKey,
        provider: ProviderId,
        rows: Vec<Result<Presented, BadRow>>,
    },
    Refund {
        account: AccountId,
        leaf: Proven<AccountLeaf>,
    },
    NameStore {
        store: Option<u64>,
    },
    Redeposit {
        from: AccountId,
        since: Amount,
        until: Amount,
        hub: HubId,
        amount: Amount,
    },
    Reserve {
        hub: HubId,
        hub_key: PublicKey,
        provider: ProviderId,
        rows: Vec<Result<Presented, BadRow>>,
    },
    Settle {
        account: AccountId,
        provider: ProviderId,
        rooted: Proven<Amount>,
        leaf: Proven<AccountLeaf>,
    },
    AdvanceStore {
        position: StorePosition,
    },
    CashOut {
        amount: Amount,
    },
    PauseAccounts {
        hub: HubId,
        paused: bool,
    },
    /// `signers` are distinct, and each signed the limit.
    RaiseMaxPairs {
        limit: PairLimit,
        signers: Vec<PublicKey>,
    },
    ReplaceProviderKey {
        provider: ProviderId,
        key: PublicKey,
    },
    OldBeginMove {
        from: AccountId,
        hub: HubId,
        withdrawals: u64,
    },
    OldFinishMove(Box<Arrival<(AccountId, Signature)>>),
    TopUp {
        account: AccountId,
        amount: Amount,
    },
    /// `hot_key` has signed the repayment.
    Repay {
        repayment: Box<Repayment>,
        hot_key: PublicKey,
    },
    BeginMove {
        from: AccountId,
        hub: HubId,
        withdrawals: u64,
        old_moves: u64,
    },
    FinishMove(Box<Arrival>),
    SetFloat {
        provider: ProviderId,
        target: Amount,
    },
    FundFloat {
        provider: ProviderId,
        amount: Amount,
    },
    LockCounts {
        provider: ProviderId,
        is_locked: bool,
    },
    SetRefundCeiling {
        provider: ProviderId,
        ceiling: Amount,
    },
    RepayFromFloat {
        repayment: Box<Repayment>,
        rooted: Option<(Epoch, Proven<Amount>)>,
    },
}

/// The end of a move. `owner` has made the signature in `signed`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Arrival<S = SignedMove> {
    pub from: AccountId,
    pub signed: S,
    pub owner: PublicKey,
    pub requests: u64,
    pub withdrawn: Amount,
    pub amount: Amount,
}

impl Operation {
    pub fn of(ledger: LedgerId, action: Action) -> Self {
        Self(reduce(ledger, action))
    }
}

#[expect(clippy::too_many_lines, reason = "it has one arm for each action")]
fn reduce(ledger: LedgerId, action: Action) -> Result<Op, Failure> {
    check_arguments(&action)?;
    Ok(match action {
        Action::Transfer { to, amount } => Op::Transfer { to, amount },
        Action::RegisterValidator { address, proof_address } => {
            Op::RegisterValidator { address, proof_address }
        }
        Action::AdmitHub(admission) => Op::AdmitHub(Box::new(admission)),
        Action::SetHubAddresses { hub, addresses } => Op::SetHubAddresses { hub, addresses },
        Action::SetHubRelays { hub, relays } => Op::SetHubRelays { hub, relays },
        Action::ReplaceValidator { replacement, validators } => {
            let signers = signers(&validators, &replacement.message(ledger))?;
            Op::ReplaceValidator { replacement, signers }
        }
        Action::PauseAccounts { hub, paused } => Op::PauseAccounts { hub, paused },
        Action::RaiseMaxPairs { limit, validators } => {
            Op::RaiseMaxPairs { limit, signers: signers(&validators, &limit.message(ledger))? }
        }
        Action::CloseHub { hub, successor } => Op::CloseHub { hub, successor },
        Action::RegisterProvider { payee } => Op::RegisterProvider { payee },
        Action::SwapProviderKey { provider, ref new_key } => {
            Op::SwapProviderKey { provider, key: consenting(ledger, provider, new_key)? }
        }
        Action::ReplaceProviderKey { provider, ref new_key } => {
            Op::ReplaceProviderKey { provider, key: consenting(ledger, provider, new_key)? }
        }
        Action::BeginMove { from, hub, withdrawals, old_moves } => {
            Op::BeginMove { from, hub, withdrawals, old_moves }
        }
        Action::FinishMove { from, to, requests, withdrawn, amount, expires, owner } => {
            let (signed, owner) =
                (SignedMove { to, expires, signature: owner.signature }, owner.key);
            arrival(ledger, Arrival { from, signed, owner, requests, withdrawn, amount })?
        }
        Action::OldBeginMove { from, hub, withdrawals } => {
            Op::OldBeginMove { from, hub, withdrawals }
        }
        Action::OldFinishMove { from, to, requests, withdrawn, amount, owner } => {
            let (signed, owner) = ((to, owner.signature), owner.key);
            old_arrival(ledger, Arrival { from, signed, owner, requests, withdrawn, amount })?
        }
        Action::TopUp { account, amount } => Op::TopUp { account, amount },
        Action::Repay { repayment, ref hot_key } => attested(ledger, repayment, hot_key)?,
        Action::SetFloat { provider, target } => Op::SetFloat { provider, target },
        Action::FundFloat { provider, amount } => Op::FundFloat { provider, amount },
        Action::SetRefundCeiling { provider, ceiling } => {
            Op::SetRefundCeiling { provider, ceiling }
        }
        Action::LockCounts { provider, is_locked } => Op::LockCounts { provider, is_locked },
        Action::RepayFromFloat { repayment, proof } => from_float(repayment, proof),
        Action::CashOut { amount, .. } => Op::CashOut { amount },
        Action::NameStore { store } => Op::NameStore { store },
        Action::AdvanceStore { position } => Op::AdvanceStore { position },
        Action::OpenAccount { hub, signer, deposit } => Op::OpenAccount { hub, signer, deposit },
        Action::Deposit { account, amount } => Op::Deposit { account, amount },
        Action::Redeposit { from, since, until, hub, amount } => {
            Op::Redeposit { from, since, until, hub, amount }
        }
        Action::BuyPairs { account, pairs } => Op::BuyPairs { account, pairs },
        Action::RequestWithdrawal { account, amount } => Op::RequestWithdrawal { account, amount },
        Action::PostRoot { root, certificate } => certified(ledger, root, &certificate)?,
        Action::Claim { provider, rows } => {
            let rows = rows.iter().map(|row| proofs::earned(provider, row)).collect();
            Op::Claim { provider, rows }
        }
        Action::Withdraw { account, epoch, proof } => {
            Op::Withdraw { account, epoch, leaf: proofs::account_leaf(&proof, account.index) }
        }
        Action::Freeze { hub } => Op::Freeze { hub },
        Action::ProveFraud(fraud) => {
            let fraud = proofs::fraud(ledger, &fraud).map_err(|row| Failure::Row { row })?;
            Op::ProveFraud(Box::new(fraud))
        }
        Action::Present { hub, hub_key, provider, proof, rows } => {
            let presenter = proofs::Presenter::new(ledger, hub, hub_key, provider, &proof);
            let rows = rows.iter().map(|row| presenter.row(row)).collect();
            Op::Present { hub, hub_key, provider, rows }
        }
        Action::Reserve { hub, hub_key, provider, rows } => {
            let presenter =
                proofs::Presenter::new(ledger, hub, hub_key, provider, &Proof::default());
            let rows = rows.iter().map(|row| presenter.row(row)).collect();
            Op::Reserve { hub, hub_key, provider, rows }
        }
        Action::Settle { account, provider, pair, leaf, .. } => Op::Settle {
            account,
            provider,
            rooted: proofs::pair_total(&pair, account.index, provider),
            leaf: proofs::account_leaf(&leaf, account.index),
        },
        Action::Refund { account, proof } => {
            Op::Refund { account, leaf: proofs::account_leaf(&proof, account.index) }
        }
    })
}

/// The new hot key, if it has agreed to be that.
fn consenting(
    ledger: LedgerId,
    provider: ProviderId,
    new: &Attestation,
) -> Result<PublicKey, Failure> {
    let has_signed = new.verifies(&provider_key_message(ledger, provider));
    if has_signed { Ok(new.key) } else { Err(Failure::NoConsent) }
}

fn arrival(ledger: LedgerId, arrival: Arrival) -> Result<Op, Failure> {
    let Arrival { from, signed, owner, .. } = arrival;
    if !owner.verifies(&move_message(ledger, from, signed.to, signed.expires), &signed.signature) {
        return Err(Failure::BadAttestation { key: owner });
    }
    Ok(Op::FinishMove(Box::new(arrival)))
}

#[inline(never)]
fn old_arrival(ledger: LedgerId, arrival: Arrival<(AccountId, Signature)>) -> Result<Op, Failure> {
    let Arrival { from, signed: (to, signature), owner, .. } = arrival;
    let [without_expiry @ .., _, _, _, _] = move_message(ledger, from, to, 0);
    if !owner.verifies(&without_expiry, &signature) {
        return Err(Failure::BadAttestation { key: owner });
    }
    Ok(Op::OldFinishMove(Box::new(arrival)))
}

fn attested(ledger: LedgerId, repayment: Box<Repayment>, by: &Attestation) -> Result<Op, Failure> {
    if !by.verifies(&repayment.message(ledger)) {
        return Err(Failure::BadAttestation { key: by.key });
    }
    Ok(Op::Repay { repayment, hot_key: by.key })
}

#[inline(never)]
fn from_float(repayment: Box<Repayment>, proof: Option<(Epoch, Box<PairProof>)>) -> Op {
    let Repayment { account, provider, .. } = *repayment;
    let rooted = proof.map(|(epoch, it)| (epoch, proofs::pair_total(&it, account.index, provider)));
    Op::RepayFromFloat { repayment, rooted }
}

/// Checks the keys and addresses that an action names. The sender's key was tested already.
fn check_arguments(action: &Action) -> Result<(), Failure> {
    match action {
        Action::Transfer { to: key, .. }
        | Action::RegisterProvider { payee: key }
        | Action::ReplaceProviderKey { new_key: Attestation { key, .. }, .. }
        | Action::SwapProviderKey { new_key: Attestation { key, .. }, .. }
        | Action::ReplaceValidator { replacement: Replacement { new: key, .. }, .. }
        | Action::OpenAccount { signer: key, .. } => check_key(key),
        Action::RegisterValidator { address, proof_address } => {
            check_validator(address, proof_address)
        }
        Action::AdmitHub(admission) => check_admission(admission),
        Action::SetHubAddresses { addresses, .. } => check_addresses(addresses),
        Action::SetHubRelays { relays, .. } => check_relays(relays),
        _ => Ok(()),
    }
}

fn check_key(key: &PublicKey) -> Result<(), Failure> {
    if is_weak(key) { Err(Failure::WeakKey) } else { Ok(()) }
}

fn check_addresses(addresses: &[String]) -> Result<(), Failure> {
    if addresses_fit(addresses) { Ok(()) } else { Err(Failure::BadAddresses) }
}

pub(crate) fn check_validator(address: &str, proof_address: &str) -> Result<(), Failure> {
    check_addresses(&[address.to_owned(), proof_address.to_owned()])
}

fn check_relays(relays: &[RelayInfo]) -> Result<(), Failure> {
    let address_fits = |relay: &RelayInfo| addresses_fit(core::slice::from_ref(&relay.address));
    if relays.len() > MAX_RELAYS || !relays.iter().all(address_fits) {
        return Err(Failure::BadRelays);
    }
    check_distinct_keys(relays.iter().map(|relay| &relay.key))
}

fn check_distinct_keys<'a>(keys: impl Iterator<Item = &'a PublicKey>) -> Result<(), Failure> {
    let mut seen = BTreeSet::new();
    for key in keys {
        check_key(key)?;
        if !seen.insert(key) {
            return Err(Failure::RepeatedKey);
        }
    }
    Ok(())
}

/// Checks a hub's addresses, its quorum, and that its keys are strong and all differ (S1).
pub(crate) fn check_admission(admission: &Admission) -> Result<(), Failure> {
    check_addresses(&admission.addresses)?;
    let validators = admission.validators.len();
    let majorities = validators / 2 + 1..=validators;
    if validators > MAX_VALIDATORS || !majorities.contains(&usize::from(admission.quorum)) {
        return Err(Failure::BadQuorum);
    }
    check_relays(&admission.relays)?;
    let others = || [&admission.key, &admission.owner].into_iter().chain(&admission.validators);
    check_distinct_keys(others())?;
    let is_repeated = |relay: &RelayInfo| others().any(|key| *key == relay.key);
    if admission.relays.iter().any(is_repeated) { Err(Failure::RepeatedKey) } else { Ok(()) }
}

fn certified(ledger: LedgerId, root: Box<Root>, certificate: &Certificate) -> Result<Op, Failure> {
    if root.ledger != ledger {
        return Err(Failure::ForeignRoot);
    }
    let message = root.message();
    if !certificate.hub.verifies(&message) {
        return Err(Failure::NotHub);
    }
    let signers = signers(&certificate.validators, &message)?;
    Ok(Op::PostRoot { root, hub_key: certificate.hub.key, signers })
}

/// The keys that signed `message`. One false or repeated attestation fails them all.
fn signers(attestations: &[Attestation], message: &[u8]) -> Result<Vec<PublicKey>, Failure> {
    let mut signers = Vec::new();
    for attestation in attestations {
        let key = attestation.key;
        if signers.contains(&key) {
            return Err(Failure::RepeatedSigner { key });
        }
        if !attestation.verifies(message) {
            return Err(Failure::BadAttestation { key });
        }
        signers.push(key);
    }
    Ok(signers)
}
