//! What the parties of hub 0 can put before the ledger, in a world with short windows.

use std::{cell::RefCell, collections::BTreeMap, sync::LazyLock};

use meterline_protocol::{ledger::*, *};
use meterline_settlement::Book;

use crate::world::*;

pub const HUB: HubId = HubId(0);
pub const SILENCE: u32 = 40;
pub const PRESENTATION: u32 = 4;
pub const ANSWER: u32 = 8;

pub static SHORT: LazyLock<Book> = LazyLock::new(|| Book::new(&short_genesis()).unwrap());

/// Providers 3 to 24 are there to make a listing long.
pub fn short_genesis() -> Genesis {
    let mut genesis = genesis();
    genesis.providers.extend((100..122).map(|n| SecretKey::from_seed([n; 32]).public()));
    genesis.terms = Terms {
        lease_s: 6,
        silence: SILENCE,
        presentation: PRESENTATION,
        backlog: 1,
        answer: ANSWER,
        page_fee: Amount(1),
        ..genesis.terms
    };
    genesis
}

/// Account, provider, total and epoch.
pub type Paid = (u32, u32, u64, u32);

/// The receipt and the voucher's signature. Remembered, since the exhaustive model asks often.
pub fn signed(paid @ (index, provider, total, epoch): Paid) -> (Receipt, Signature) {
    thread_local!(static MADE: RefCell<BTreeMap<Paid, (Receipt, Signature)>> = RefCell::default());
    let make = || {
        let (ledger, account) = (SHORT.ledger(), account(0, index));
        let (provider, total, epoch) = (ProviderId(provider), Amount(total), Epoch(epoch));
        let (previous, attempt) = Default::default();
        let statement = Statement { ledger, account, provider, previous, total, epoch, attempt };
        let proof = Group::sign(&[statement.hash()], &KEYS[HUBS[0]]).prove(0..1);
        let voucher = Voucher::sign(&KEYS[signer(index)], ledger, account, provider, total);
        (Receipt { statement, proof }, voucher.signature)
    };
    MADE.with_borrow_mut(|made| made.entry(paid).or_insert_with(make).clone())
}

/// Accounts after those of genesis are opened by [`RICH`].
pub fn signer(account: u32) -> usize {
    OWNERS[0].get(account as usize).copied().unwrap_or(RICH)
}

pub fn challenge(evidence: Evidence) -> Action {
    Action::Challenge { hub: HUB, evidence: Box::new(evidence) }
}

pub fn demand(epoch: u32, subject: Subject) -> Demand {
    Demand { hub: HUB, epoch: Epoch(epoch), subject }
}

pub fn answer(demand: Demand, page: u32, answer: Answer) -> Action {
    Action::Answer { demand, page, answer: Box::new(answer) }
}

impl Leaves {
    pub fn pair_proof(&self, account: u32, provider: u32) -> PairProof {
        let pair = self.pair_tree(provider).prove(account);
        PairProof { provider: self.provider_tree().prove(provider), pair }
    }

    pub fn shorted(&self, epoch: u32, paid: Paid) -> Action {
        let (receipt, proof) = (signed(paid).0, self.pair_proof(paid.0, paid.1));
        challenge(Evidence::Shorted { hub_key: key(HUBS[0]), receipt, epoch: Epoch(epoch), proof })
    }

    pub fn misstated(&self, epoch: u32, account: u32) -> Action {
        let proof = self.account_tree().prove(account);
        challenge(Evidence::Account { account: AccountIndex(account), epoch: Epoch(epoch), proof })
    }

    /// A page of a listing, with these providers' pairs, each with a voucher for the given total.
    pub fn listing(&self, account: u32, rows: impl IntoIterator<Item = (u32, u64)>) -> Answer {
        let row = |(provider, total)| ListedPair {
            provider: ProviderId(provider),
            signed: Amount(total),
            voucher: signed((account, provider, total, 0)).1,
            proof: self.pair_proof(account, provider),
        };
        let (signer, rows) = (key(signer(account)), rows.into_iter().map(row).collect());
        Answer::Listing { signer, account: self.account_tree().prove(account), rows }
    }

    /// The answer to any demand but a listing.
    pub fn opening(&self, subject: Subject) -> Answer {
        match subject {
            Subject::Accounts { from } => Answer::Accounts(self.account_tree().open(from.0)),
            Subject::Providers { from } => Answer::Providers(self.provider_tree().open(from.0)),
            Subject::Pairs { provider, from } => Answer::Pairs {
                provider: self.provider_tree().prove(provider.0),
                pairs: self.pair_tree(provider.0).open(from.0),
            },
            Subject::Listing { .. } => panic!("a listing needs vouchers"),
        }
    }

    pub fn presented(&self, paid @ (account, provider, ..): Paid) -> PresentedRow {
        let ((receipt, voucher), signer) = (signed(paid), key(signer(account)));
        let pair = self.pair_tree(provider).prove(account);
        PresentedRow { receipt, signer, voucher, pair, account: self.account_tree().prove(account) }
    }

    pub fn present(&self, provider: u32, rows: Vec<PresentedRow>) -> Action {
        let (hub_key, proof) = (key(HUBS[0]), self.provider_tree().prove(provider));
        Action::Present { hub: HUB, hub_key, provider: ProviderId(provider), proof, rows }
    }

    pub fn refund(&self, index: u32) -> Action {
        Action::Refund { account: account(0, index), proof: self.account_tree().prove(index) }
    }
}

/// Charges that each leaf of this pair fell from the first root to the second.
pub fn fell(roots: [(u32, &Leaves); 2], account: u32, provider: u32) -> [Action; 3] {
    let roots = roots.map(|(epoch, leaves)| (Epoch(epoch), leaves));
    let accounts = roots.map(|(epoch, leaves)| (epoch, leaves.account_tree().prove(account)));
    let providers = roots.map(|(epoch, leaves)| (epoch, leaves.provider_tree().prove(provider)));
    let proofs = roots.map(|(epoch, leaves)| (epoch, leaves.pair_proof(account, provider)));
    let (account, provider) = (AccountIndex(account), ProviderId(provider));
    [
        challenge(Evidence::AccountFell { account, proofs: accounts }),
        challenge(Evidence::ProviderFell { provider, proofs: providers }),
        challenge(Evidence::PairFell { account, provider, proofs }),
    ]
}
