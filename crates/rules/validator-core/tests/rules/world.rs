//! An honest hub, made of the real escrow and trees, and the ledger's feed for it.

use std::{collections::BTreeMap, sync::LazyLock};

use meterline_escrow::{
    Applied, Checked, Command, Escrow, PairTrees, Payment, PublicTrees, Restore, Sealed, Terms,
};
use meterline_protocol::{
    AccountId, AccountIndex, AccountLeaf, Amount, Height, HubId, LedgerId, ProviderId, Root,
    SecretKey, Signature, Voucher,
    feed::{Cursor, Event, Page},
    validator::{PairChange, PairChanges, Request},
};

pub const LEDGER: LedgerId = LedgerId([7; 8]);

pub fn signer(account: u32) -> &'static SecretKey {
    static KEYS: LazyLock<Vec<SecretKey>> =
        LazyLock::new(|| (0..64).map(|n| SecretKey::from_seed([n; 32])).collect());
    &KEYS[account as usize % KEYS.len()]
}

pub fn provider_key(provider: u32) -> &'static SecretKey {
    signer(63 - provider % 8)
}

/// The events of each block, from genesis on.
#[derive(Clone, Default)]
pub struct Chain {
    pub blocks: Vec<Vec<Event>>,
    pub accounts: u32,
    pub providers: u32,
}

impl Chain {
    pub fn register(&mut self) -> Event {
        let provider = ProviderId(self.providers);
        self.providers += 1;
        Event::ProviderRegistered { provider, key: provider_key(provider.0).public() }
    }

    pub fn open(&mut self, deposit: u64) -> Event {
        let account = AccountIndex(self.accounts);
        self.accounts += 1;
        let key = signer(account.0).public();
        Event::AccountOpened {
            account,
            owner: key,
            signer: key,
            deposit: Amount(deposit),
            pairs: u32::MAX,
        }
    }

    /// At most `limit` events, so that a page may end in the middle of a block.
    pub fn page(&self, from: Cursor, limit: usize) -> Page {
        let mut page = Page { from, to: from, events: Vec::new() };
        let mut room = limit;
        while let Some(block) = self.blocks.get(page.to.height.0 as usize) {
            let rest = &block[page.to.offset as usize..];
            let taken = rest.len().min(room);
            if taken > 0 {
                page.events.push(Event::Block { height: page.to.height });
                page.events.extend(&rest[..taken]);
            }
            room -= taken;
            if taken < rest.len() {
                page.to.offset += taken as u32;
                break;
            }
            page.to = Cursor { height: Height(page.to.height.0 + 1), offset: 0 };
        }
        page
    }
}

/// A root with its changed leaves.
#[derive(Clone)]
pub struct Offer {
    pub root: Root,
    pub accounts: Vec<(AccountIndex, AccountLeaf)>,
    pub pairs: Vec<PairChange>,
}

impl Offer {
    /// The frames that follow `SendChanges`, with at most `size` leaves in each.
    pub fn frames(&self, size: usize) -> Vec<Request> {
        let pack = |changes: &[PairChange]| {
            let mut frame = PairChanges::default();
            changes.iter().for_each(|change| frame.push(change));
            Request::Pairs(frame)
        };
        let accounts = self.accounts.chunks(size).map(|frame| Request::Accounts(frame.to_vec()));
        accounts.chain(self.pairs.chunks(size).map(pack)).chain([Request::OfferEnd]).collect()
    }
}

pub struct Hub {
    pub id: HubId,
    pub escrow: Escrow,
    pairs: Vec<PairTrees>,
    public: PublicTrees,
    /// The newest root, and the seals whose changes, in order, are offered with it.
    sealed: Option<(Root, Vec<Sealed>)>,
}

impl Hub {
    pub fn new(id: HubId, max_pairs: u32) -> Self {
        let mut escrow = Escrow::new(1);
        let mut terms = Terms { max_pairs, ..Terms::default() };
        terms.limits.retry_horizon = 16;
        escrow.apply(&Command::Terms(terms));
        Self {
            id,
            escrow,
            pairs: PairTrees::shares(1),
            public: PublicTrees::default(),
            sealed: None,
        }
    }

    /// Reads at most `limit` more events.
    pub fn follow(&mut self, chain: &Chain, limit: usize) {
        self.escrow.apply(&Command::Ledger(chain.page(self.escrow.head().cursor, limit)));
    }

    pub fn total(&self, account: u32, provider: u32) -> u64 {
        let newest = self.escrow.newest(AccountIndex(account), ProviderId(provider));
        let newest = newest.map(|it| it.read(self.id).unwrap());
        newest.map_or(0, |(voucher, _)| voucher.total.0)
    }

    /// Signs a voucher in one of the 22 valid ways.
    pub fn sign(&self, account: u32, provider: u32, total: u64, kind: usize) -> Signature {
        let id = AccountId { hub: self.id, index: AccountIndex(account) };
        let message = Voucher::message(LEDGER, id, ProviderId(provider), Amount(total));
        meterline_odd_signatures::sign(signer(account), &message, kind)
    }

    pub fn pay(&mut self, account: u32, provider: u32, total: u64) {
        self.submit(account, provider, total, self.sign(account, provider, total, 0));
    }

    /// The escrow may refuse it.
    pub fn submit(&mut self, account: u32, provider: u32, total: u64, signature: Signature) {
        self.escrow.apply(&Command::Vouchers(vec![Checked::Signed(Payment {
            account: AccountIndex(account),
            provider: ProviderId(provider),
            total: Amount(total),
            attempt: total.into(),
            price: None,
            signature,
            stamp: Default::default(),
        })]));
    }

    /// `None` if the hub has not read its last root on the ledger, or is in the middle of a block.
    pub fn seal(&mut self) -> Option<Root> {
        let seal = Command::Seal { epoch: self.escrow.head().epochs.open, at_ms: 0 };
        let Applied::Sealed(sealed) = self.escrow.apply(&seal) else { return None };
        let providers = self.pairs[0].seal(&sealed);
        let root = self.public.seal(LEDGER, self.id, &sealed, &providers);
        self.escrow.apply(&Command::Computed { replica: 0, root });
        self.sealed = Some((root, vec![*sealed]));
        Some(root)
    }

    /// Restarts from a checkpoint, and from then on offers unchanged leaves too.
    pub fn restart(&mut self) {
        self.escrow.begin_checkpoint(false);
        let chunks = std::iter::from_fn(|| self.escrow.next_chunk()).map(|(_, chunk)| chunk);
        let (escrow, sealed) = Restore::in_one_go(2, &Vec::from_iter(chunks), 1).unwrap();
        self.escrow = escrow;
        self.sealed = self.sealed.take().map(|(root, _)| (root, sealed));
    }

    /// The newest seal, with the vouchers that the hub holds now, which may be for more.
    pub fn offer(&self) -> Offer {
        let (root, sealed) = self.sealed.as_ref().unwrap();
        let accounts = BTreeMap::from_iter(sealed.iter().flat_map(|seal| seal.accounts.iter()));
        let pairs = sealed.iter().flat_map(|seal| seal.pairs_by_account().flatten());
        let pairs = BTreeMap::from_iter(
            pairs.map(|(account, provider, total)| ((account, provider), total)),
        );
        let with_voucher = |((account, provider), total)| {
            let (voucher, _) =
                self.escrow.newest(account, provider).unwrap().read(self.id).unwrap();
            let Voucher { total: signed_total, signature, .. } = voucher;
            PairChange { account, provider, total, signed_total, signature }
        };
        let pairs = pairs.into_iter().map(with_voucher).collect();
        Offer { root: *root, accounts: accounts.into_iter().collect(), pairs }
    }
}

pub fn posted(root: &Root) -> Event {
    Event::RootPosted { epoch: root.epoch, id: root.id() }
}
