//! The hub's rules, as tables and against a simple model.

mod anchors;
mod checkpoints;
mod deltas;
mod epochs;
mod format;
mod idle;
mod model;
mod voids;
mod vouchers;

use meterline_escrow::{
    Applied, Checked, Command, Escrow, PairTrees, Payment, PublicTrees, Sealed, SealedPair,
};
use meterline_protocol::{
    AccountIndex, Amount, Height, HubId, LedgerId, ProviderId, PublicKey, Root, Signature, Voucher,
    feed::{Cursor, Event, Page},
    hub::{Answer, Step},
};

const PROVIDERS: u32 = 3;

/// One replica with its trees, and shorthand for driving it.
struct Hub {
    escrow: Escrow,
    pairs: Vec<PairTrees>,
    public: PublicTrees,
    /// The pairs that the newest seal changed.
    changed: Vec<SealedPair>,
    /// With more, pairs turn idle after each seal and each checkpoint.
    most_active: u32,
    /// Whether its checkpoints go on without the signatures that they cannot read.
    may_lose: bool,
}

impl Hub {
    fn around(escrow: Escrow) -> Self {
        Self {
            escrow,
            pairs: PairTrees::shares(2),
            public: PublicTrees::default(),
            changed: Vec::new(),
            most_active: u32::MAX,
            may_lose: false,
        }
    }

    fn with_deposits(deposits: &[u64]) -> Self {
        let mut hub = Self::around(Escrow::new(1));
        let key = PublicKey([1; 32]);
        let providers =
            (0..PROVIDERS).map(|n| Event::ProviderRegistered { provider: ProviderId(n), key });
        hub.block(
            providers.chain((0..).zip(deposits).map(|(n, deposit)| opened(n, *deposit))).collect(),
        );
        hub
    }

    fn next_block(&self, events: Vec<Event>) -> Command {
        let from = self.escrow.head().cursor;
        Command::Ledger(Page {
            from,
            to: Cursor { height: Height(from.height.0 + 1), offset: 0 },
            events,
        })
    }

    fn block(&mut self, events: Vec<Event>) {
        self.escrow.apply(&self.next_block(events));
    }

    fn submit(&mut self, batch: Vec<Checked>) -> Vec<Answer> {
        match self.escrow.apply(&Command::Vouchers(batch)) {
            Applied::Answers(verdicts) => verdicts.answers,
            _ => panic!("vouchers get answers"),
        }
    }

    fn pay(&mut self, payment: Payment) -> Answer {
        self.submit(vec![Checked::Signed(payment)])[0]
    }

    fn seal(&mut self, at_ms: u64) -> Option<Root> {
        match self.escrow.apply(&Command::Seal { epoch: self.escrow.head().epochs.open, at_ms }) {
            Applied::Sealed(sealed) => Some(self.root_of(&sealed)),
            _ => None,
        }
    }

    fn tidy(&mut self) {
        while self.escrow.needs_tidying(self.most_active) {
            self.escrow.tidy(self.most_active);
        }
    }

    fn newest(&self, account: u32, provider: u32) -> Option<(Voucher, Step)> {
        let newest = self.escrow.newest(AccountIndex(account), ProviderId(provider))?;
        Some(newest.read(HubId(0)).unwrap())
    }

    fn all_newest(&self) -> Vec<Option<(Voucher, Step)>> {
        let pairs = 0..self.escrow.account_count() * PROVIDERS;
        pairs.map(|n| self.newest(n / PROVIDERS, n % PROVIDERS)).collect()
    }

    fn root_of(&mut self, sealed: &Sealed) -> Root {
        self.tidy();
        let providers: Vec<_> =
            self.pairs.iter_mut().flat_map(|share| share.seal(sealed)).collect();
        self.changed = sealed.pairs_by_account().flatten().collect();
        self.public.seal(LedgerId::default(), HubId(0), sealed, &providers)
    }

    fn post(&mut self, root: Root) {
        self.escrow.apply(&Command::Computed { replica: 0, root });
        self.block(vec![Event::RootPosted { epoch: root.epoch, id: root.id() }]);
    }
}

fn opened(account: u32, deposit: u64) -> Event {
    let key = PublicKey([2; 32]);
    Event::AccountOpened {
        account: AccountIndex(account),
        owner: key,
        signer: key,
        deposit: Amount(deposit),
        pairs: PROVIDERS,
    }
}

fn payment(account: u32, provider: u32, total: u64, attempt: u64) -> Payment {
    Payment {
        account: AccountIndex(account),
        provider: ProviderId(provider),
        total: Amount(total),
        attempt: attempt.into(),
        price: None,
        signature: Signature([total as u8; 64]),
        stamp: Default::default(),
    }
}
