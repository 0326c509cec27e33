//! The hub's rules: one deterministic state machine that decides every voucher in log order.
//!
//! Signatures are checked before a voucher gets here, in parallel, because that needs no
//! balance. What is left takes a fraction of a microsecond, so one thread can do it for all
//! payers, and the hottest payer's escrow is exact without a lock.
//!
//! ```text
//! Command::Vouchers  --> Escrow --> an answer for each
//! Command::Ledger    -->   |
//! Command::Seal      -->   '--> Sealed (what changed) --> Trees --> Root --> validators
//! Command::Computed  <-----------------------------------------------'          |
//! Command::Certified <----------------------------------------------------------'
//! ```
//!
//! Nothing here knows a socket, disk, clock or thread.

mod anchors;
mod changes;
mod checkpoint;
mod checksum;
mod command;
mod epochs;
mod events;
mod history;
mod index;
mod newest;
mod packed;
mod paged;
mod pairs;
mod table;
mod trees;
mod voids;
mod vouchers;

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{
    AccountIndex, AccountLeaf, Amount, AttemptId, Epoch, ProviderId, PublicKey, Refusal, Signature,
    Statement,
    anchor::{Anchor, Part},
    feed::Cursor,
    hub::{Answer, ForeignRoot, Releases, Step},
    ledger::Closed,
    rules::Rules,
};

pub use self::{
    anchors::Kept,
    changes::Changes,
    checkpoint::{
        Delta, Loaded, Piece, Restore, Scan, Share, format8,
        signatures::{Completer, FIRST_SIGNATURES_LABEL, SIGNATURES_CHUNK_BYTES, SignatureFile},
    },
    checksum::{Checksummed, Guarded},
    command::{Attempt, Checked, Command, Limits, Payment, Terms},
    epochs::{Epochs, Seal, Sealed},
    newest::Newest,
    trees::{PairTrees, PublicTrees, Resealed, SealedPair},
};
use self::{
    changes::Tracked,
    checkpoint::{Saving, signatures::Signatures},
    history::History,
    index::PairIndex,
    pairs::Pairs,
    table::Table,
    voids::Voids,
};

/// Everything that a hub's replicas agree on.
pub struct Escrow {
    head: Head,
    providers: Table<Provider>,
    accounts: Table<Account>,
    pairs: Pairs,
    signatures: Signatures,
    history: History,
    voids: Voids,
    changed_accounts: Changes<AccountIndex, AccountLeaf>,
    changed_pairs: Changes<(ProviderId, AccountIndex), Amount>,
    saving: Option<Saving>,
    salt: u64,
}

/// The small part of the state.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Head {
    pub terms: Terms,
    /// The parties that the operator has weighted or refused.
    pub rules: Guarded<Rules>,
    /// How far the ledger has been followed.
    pub cursor: Cursor,
    /// All deposits behind the cursor.
    pub deposited: Amount,
    pub epochs: Epochs,
    /// Set once the ledger takes no more accounts or deposits for this hub (S6).
    pub closed: Option<Closed>,
    /// Set once the operator has stopped intake. No receipt is of a later epoch than this.
    pub last_intake_epoch: Option<Epoch>,
    /// Whether the ledger has frozen the hub.
    pub frozen: bool,
    /// The first root or receipt under its key that this hub has met and lacks, if there is one.
    pub foreign_root: Option<ForeignRoot>,
    /// How many vouchers have raised a total.
    pub receipts: u64,
    /// A rolling hash of all results, for replicas to compare (R8).
    pub digest: u64,
    #[borsh(skip)]
    checksum: u64,
}

/// Who may speak for an account. Neither key ever changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub struct AccountKeys {
    pub owner: PublicKey,
    pub signer: PublicKey,
}

#[derive(Default)]
struct Provider {
    /// Its hot key.
    key: Guarded<[u8; 32]>,
    /// The number of its newest void that is no longer kept.
    floor: Guarded<u64>,
    anchors: Guarded<Vec<(Part, Anchor)>>,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
#[repr(C, align(64))] // What a voucher reads comes first, so that it shares cache lines.
struct Account {
    /// A table for each account keeps every table small, so none stalls the hub when it grows.
    #[borsh(skip)]
    pairs: PairIndex,
    leaf: Tracked<AccountLeaf>,
    #[borsh(skip)]
    checksum: u64,
    /// The most pairs that it may have (S8).
    allowance: u32,
    /// Its owner's and its signer's.
    keys: Guarded<[[u8; 32]; 2]>,
    releases: Guarded<Releases>,
}

/// A pair's newest statement, and the payer's signature that earned it.
#[derive(Default)]
#[repr(C, align(64))]
struct Pair {
    total: Tracked<Amount>,
    previous: Amount,
    attempt: AttemptId,
    account: AccountIndex,
    provider: ProviderId,
    signature: Signature,
    /// It is not saved, since a checkpoint has checksums of its own.
    checksum: u64,
}

#[derive(Debug, Default)]
pub struct Verdicts {
    /// One for each voucher, in order.
    pub answers: Vec<Answer>,
    /// The places of the receipts that had been given before.
    pub repeats: Vec<usize>,
    /// How many voids there have ever been, these verdicts' included.
    pub voids: u64,
    /// One for each anchor, in order.
    pub anchors: Vec<Kept>,
}

/// What a command led to.
pub enum Applied {
    Answers(Verdicts),
    Sealed(Box<Sealed>),
    /// The head, or the parties, may have changed.
    Noted,
}

impl Escrow {
    /// A hub that has seen nothing. `salt` must be secret, since it scatters hash tables whose
    /// keys payers choose. No result depends on it.
    pub fn new(salt: u64) -> Self {
        let mut head = Head::default();
        head.update_checksum();
        Self {
            history: History::new(salt, head.terms.limits.retry_horizon),
            head,
            providers: Table::default(),
            accounts: Table::default(),
            pairs: Pairs::default(),
            signatures: Signatures::default(),
            voids: Voids::default(),
            changed_accounts: Changes::default(),
            changed_pairs: Changes::default(),
            saving: None,
            salt,
        }
    }

    pub fn apply(&mut self, command: &Command) -> Applied {
        // Vouchers keep the head's checksum right by themselves.
        if matches!(command, Command::Vouchers(_) | Command::Format14Vouchers(_)) {
            return self.execute(command);
        }
        self.head.verified();
        let applied = self.execute(command);
        self.head.update_checksum();
        applied
    }

    fn execute(&mut self, command: &Command) -> Applied {
        match command {
            Command::Vouchers(batch) => {
                return Applied::Answers(self.decide_all(batch, Refusal::is_final));
            }
            Command::Format14Vouchers(batch) => {
                let was_final = |it: &Refusal| it.is_final() || *it == Refusal::HubFull;
                return Applied::Answers(self.decide_all(batch, was_final));
            }
            Command::Anchors(keeps) => {
                let anchors = keeps.iter().map(|keep| self.keep_anchor(keep)).collect();
                return Applied::Answers(Verdicts { anchors, ..Verdicts::default() });
            }
            Command::Seal { epoch, at_ms } => {
                if let Some(sealed) = self.seal(*epoch, *at_ms) {
                    return Applied::Sealed(Box::new(sealed));
                }
            }
            Command::Ledger(page) => self.follow(page),
            Command::Computed { replica, root } => self.head.epochs.attest(*replica, root),
            Command::Terms(terms) => {
                self.head.terms = terms.clone();
                self.head.epochs.follow_validators(terms);
                self.history.set_horizon(terms.limits.retry_horizon);
            }
            Command::Certified { root, attestation } => {
                self.head.epochs.certify(&self.head.terms, root, attestation);
            }
            Command::Shown(statement) if self.lacks(statement) => {
                self.head.foreign_root.get_or_insert(ForeignRoot { epoch: statement.epoch });
                self.head.record([statement.epoch.0.into(), statement.total.0]);
            }
            Command::Drain => self.drain(),
            Command::Rule(change) => self.head.rules.change(|rules| rules.apply(*change)),
            Command::Overloaded | Command::Rates(_) | Command::Shown(_) => {}
        }
        Applied::Noted
    }

    /// Whoever answers a query from it must call [`Checksummed::verified`].
    pub fn head(&self) -> &Head {
        &self.head
    }

    pub fn account_count(&self) -> u32 {
        self.accounts.len()
    }

    pub fn pair_count(&self) -> u32 {
        self.pairs.len()
    }

    /// How many pairs have their signatures only on the disk.
    pub fn idle_pair_count(&self) -> u32 {
        self.pairs.idle_count()
    }

    /// How many more wait to turn idle.
    pub fn leaving_pair_count(&self) -> u32 {
        self.pairs.leaving_count()
    }

    /// How many of those need a checkpoint that has not begun yet.
    pub fn unsaved_leaving_pair_count(&self) -> u32 {
        self.pairs.unsaved_leaving_count()
    }

    pub fn provider_key(&self, provider: ProviderId) -> Option<PublicKey> {
        self.providers.get(provider.0).map(|provider| PublicKey(*provider.key.get()))
    }

    pub fn account_keys(&self, account: AccountIndex) -> Option<AccountKeys> {
        let [owner, signer] = self.accounts.get(account.0)?.keys.get().map(PublicKey);
        Some(AccountKeys { owner, signer })
    }

    pub fn balance(&self, account: AccountIndex) -> Option<AccountLeaf> {
        Some(self.accounts.get(account.0)?.verified().leaf.now())
    }

    /// Whether the statement's pair has yet to reach its total.
    pub fn lacks(&self, statement: &Statement) -> bool {
        let account = self.accounts.get(statement.account.index.0);
        let row = account.and_then(|account| account.row_of(statement.provider));
        row.map_or(Amount::ZERO, |row| self.pairs.total(row)) < statement.total
    }

    pub fn releases(&self, account: AccountIndex) -> Option<Releases> {
        let releases = self.accounts.get(account.0)?.releases.get();
        Some(if releases.requests == format8::UNCOUNTED {
            Releases::default()
        } else {
            releases.clone()
        })
    }

    /// Whether [`Self::tidy`] has work to do.
    pub fn needs_tidying(&self, most_active: u32) -> bool {
        self.pairs.needs_tidying(most_active)
    }

    /// Works briefly at turning pairs idle, which changes no result. That begins when there are over
    /// `most_active` pairs, and spares those that were paid in the open epoch or the one before.
    pub fn tidy(&mut self, most_active: u32) {
        self.pairs.tidy(most_active, self.head.epochs.seal_before.epoch);
    }
}

impl Head {
    /// Folds a result into the digest. It detects accidents, not attacks.
    fn record(&mut self, words: [u64; 2]) {
        self.digest = words.into_iter().fold(self.digest, fold);
    }
}

fn fold(hash: u64, word: u64) -> u64 {
    (hash.rotate_left(23) ^ word).wrapping_mul(GOLDEN)
}

/// Unlike a read, this does not hold up later instructions while the line is fetched.
fn prefetch<T>(value: &T) {
    prefetch_index::prefetch_index(std::slice::from_ref(value), 0);
}

/// 2^64 divided by the golden ratio: odd, and it spreads neighbouring numbers apart.
const GOLDEN: u64 = 0x9e37_79b9_7f4a_7c15;

impl Account {
    fn row_of(&self, provider: ProviderId) -> Option<u32> {
        self.pairs.row_of(provider)
    }
}

impl Pair {
    fn step(&self) -> Step {
        Step { previous: self.previous, epoch: self.total.changed_in(), attempt: self.attempt }
    }
}
