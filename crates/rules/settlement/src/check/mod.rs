//! All the checks of a transaction that need no state, and so nearly all of its cost.
//!
//! Decoding is cheap, and yields an [`Envelope`]. A node screens that against the ledger's state,
//! so that it verifies no signature or proof for a transaction that cannot pay its fee (S8).

mod class;
mod operation;
mod proofs;

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{
    Amount, Height, LedgerId, PublicKey,
    ledger::{
        Action, MAX_LIFETIME, MAX_ROWS, MAX_TRANSACTION, Rejection, Transaction, TransactionId,
    },
};

pub use self::operation::Operation;
#[cfg(not(target_arch = "bpf"))]
pub(crate) use self::operation::{check_admission, check_validator};
pub(crate) use self::{
    class::TxClass,
    operation::{Arrival, Op},
    proofs::{Earned, Fraud, Presented, Proven},
};

/// The sender's signature and key, and the one or two more that any action may have.
const BASE_COST: u64 = 4;
/// Hashing this many bytes of proofs takes about as long as checking a signature.
const BYTES_PER_CHECK: u64 = 4096;

/// What the mempool needs to know in order to take a transaction or reject it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Summary {
    pub id: TransactionId,
    pub sender: PublicKey,
    pub expires: Height,
    pub class: TxClass,
    /// Its size as it was sent.
    pub bytes: u32,
    /// What its fee must leave of the sender's balance.
    pub keep: Amount,
}

impl Summary {
    /// Checks that it may follow block `height`. `oldest` is the oldest block that is remembered.
    pub fn check_time(&self, height: Height, oldest: impl Fn() -> Height) -> Result<(), Rejection> {
        // It cannot have been queued before block `earliest` was finished.
        let earliest = Height(self.expires.0.saturating_sub(MAX_LIFETIME));
        if height < earliest {
            return Err(Rejection::TooEarly { height });
        }
        if height >= self.expires {
            let would_know = oldest().0 <= earliest.0 + 1;
            return Err(if would_know { Rejection::Expired } else { Rejection::Forgotten });
        }
        Ok(())
    }
}

/// A well-formed transaction for this ledger, whose signature has not been verified.
#[derive(Debug)]
pub struct Envelope {
    pub(crate) summary: Summary,
    transaction: Transaction,
}

/// A transaction that its sender signed for this ledger, whose action has not been verified.
#[derive(Debug)]
pub struct Authentic(Envelope);

/// A transaction that its sender signed for this ledger.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Checked {
    pub(crate) summary: Summary,
    pub(crate) operation: Operation,
}

impl Envelope {
    /// Decodes a transaction, and checks its size and its ledger (R10).
    pub fn decode(this: LedgerId, bytes: &[u8]) -> Result<Self, Rejection> {
        let envelope = Self::decode_with_vault(this, bytes)?;
        match envelope.action() {
            Action::CashOut { .. } => Err(Rejection::Malformed),
            _ => Ok(envelope),
        }
    }

    /// As [`Self::decode`], for a ledger that holds real tokens, and so can cash them out.
    pub fn decode_with_vault(this: LedgerId, bytes: &[u8]) -> Result<Self, Rejection> {
        if bytes.len() > MAX_TRANSACTION {
            return Err(Rejection::TooLarge);
        }
        let transaction: Transaction =
            borsh::from_slice(bytes).map_err(|_| Rejection::Malformed)?;
        let body = &transaction.body;
        if rows(&body.action) > MAX_ROWS {
            return Err(Rejection::TooLarge);
        }
        if body.ledger != this {
            return Err(Rejection::WrongLedger { this });
        }
        // A value has one encoding, so there is no need to encode the body again.
        let body_bytes = &bytes[..bytes.len() - transaction.signature.0.len()];
        let summary = Summary {
            id: TransactionId::of(body_bytes),
            sender: body.sender,
            expires: body.expires,
            class: TxClass::of(&body.action),
            bytes: bytes.len() as u32,
            keep: match body.action {
                Action::Settle { keep, .. } => keep,
                _ => Amount::ZERO,
            },
        };
        Ok(Self { summary, transaction })
    }

    pub fn id(&self) -> TransactionId {
        self.summary.id
    }

    pub fn sender(&self) -> PublicKey {
        self.summary.sender
    }

    pub fn expires(&self) -> Height {
        self.summary.expires
    }

    pub fn action(&self) -> &Action {
        &self.transaction.body.action
    }

    /// About how much work it takes to verify, in checks of a signature. Testing a key costs as
    /// much as one.
    pub fn cost(&self) -> u64 {
        let in_action = match &self.transaction.body.action {
            Action::AdmitHub(admission) => admission.relays.len() + admission.validators.len(),
            Action::SetHubRelays { relays, .. } => relays.len(),
            Action::Present { rows, .. } | Action::Reserve { rows, .. } => 2 * rows.len(),
            Action::PostRoot { certificate, .. } => certificate.validators.len(),
            Action::ReplaceValidator { validators, .. }
            | Action::RaiseMaxPairs { validators, .. } => validators.len(),
            _ => 0,
        };
        BASE_COST + in_action as u64 + u64::from(self.summary.bytes) / BYTES_PER_CHECK
    }

    /// Verifies the sender's signature (R6), and nothing in the action.
    pub fn authenticate(self) -> Result<Authentic, Rejection> {
        self.authenticate_knowing(false, false)
    }

    /// As [`Self::authenticate`] for each, but one equation settles a batch of good signatures.
    /// `is_registered` names keys that the ledger has already found not to be weak.
    #[cfg(not(target_arch = "bpf"))]
    pub fn authenticate_all(
        envelopes: Vec<Self>,
        is_registered: impl Fn(&PublicKey) -> bool,
    ) -> Vec<Result<Authentic, Rejection>> {
        use meterline_verify::{Check, Key, Verifier};
        /// The equation costs about as much as this many single checks.
        const SMALLEST_BATCH: usize = 4;

        let signed = |it: &Self| (Key::registered(&it.sender().0), it.id().message());
        let signed = Vec::from_iter(envelopes.iter().map(signed));
        let checks = Vec::from_iter(signed.iter().zip(&envelopes).map(|((key, message), it)| {
            Check { key, message, signature: &it.transaction.signature.0 }
        }));
        let are_signed = checks.len() >= SMALLEST_BATCH && Verifier::new().all_hold(&checks);
        let authenticate = |it: Self| {
            let is_strong = is_registered(&it.sender());
            it.authenticate_knowing(are_signed, is_strong)
        };
        envelopes.into_iter().map(authenticate).collect()
    }

    fn authenticate_knowing(
        self,
        is_signed: bool,
        is_strong: bool,
    ) -> Result<Authentic, Rejection> {
        let Transaction { body, signature } = &self.transaction;
        if !is_signed && !body.sender.verifies(&self.summary.id.message(), signature) {
            return Err(Rejection::BadSignature);
        }
        if !is_strong && is_weak(&body.sender) {
            return Err(Rejection::WeakKey);
        }
        Ok(Authentic(self))
    }
}

impl Authentic {
    pub fn envelope(&self) -> &Envelope {
        &self.0
    }

    /// Verifies every signature and proof in the action.
    pub fn verify(self) -> Checked {
        let Envelope { summary, transaction: Transaction { body, .. } } = self.0;
        Checked { summary, operation: Operation::of(body.ledger, body.action) }
    }
}

/// Decodes and verifies a transaction in one step.
pub fn check(this: LedgerId, bytes: &[u8]) -> Result<Checked, Rejection> {
    Ok(Envelope::decode(this, bytes)?.authenticate()?.verify())
}

/// How many proofs or signatures an action lists.
fn rows(action: &Action) -> usize {
    match action {
        Action::Claim { rows, .. } => rows.len(),
        Action::Present { rows, .. } | Action::Reserve { rows, .. } => rows.len(),
        Action::PostRoot { certificate, .. } => certificate.validators.len(),
        Action::ReplaceValidator { validators, .. } | Action::RaiseMaxPairs { validators, .. } => {
            validators.len()
        }
        _ => 0,
    }
}

/// Whether a key is anything but the canonical encoding of a point of prime order. Under ZIP-215,
/// anyone can sign for a key of small order.
pub(crate) fn is_weak(key: &PublicKey) -> bool {
    #[cfg(target_arch = "bpf")]
    return meterline_solana_syscalls::is_weak(&key.0);
    #[cfg(not(target_arch = "bpf"))]
    meterline_verify::Key::prepare(&key.0).is_none()
}
