//! An agent's key and limits, and all that its calls share.

use std::{hash::Hash, sync::Arc, time::Duration};

use foldhash::{HashMap, HashSet};
use meterline_billing::Origin;
use meterline_protocol::{AccountId, Amount, LedgerId, ProviderId, PublicKey, SecretKey};
use parking_lot::{Mutex, RwLock};

use crate::{
    Books, Budget, Entry, PairId, PaymentError, Units,
    call_state::CallState,
    mark::MarkedSigner,
    messages::Offer,
    pair::{Pair, Site, Spending},
    units,
};

/// 1.00 of the currency.
pub const DEFAULT_CEILING: Amount = Amount(1_000_000);
/// The most routes whose offers are remembered.
const MAX_ROUTES: usize = 2 * MAX_SITES;
/// The most pairs, and the most combinations of a pair and an origin. A site can name any provider.
const MAX_SITES: usize = 4096;

pub struct Options {
    /// The most that the wallet will sign away.
    pub budget: Budget,
    /// Whether the total budget also counts what providers show that the key has signed outside these
    /// books, so that to lose them renews little. Without it, the books are a grant of their own.
    pub counts_all: bool,
    pub per_provider: Amount,
    pub per_call: Amount,
    /// With these, it pays at no other origin.
    pub origins: Option<Vec<Origin>>,
    /// It signs for no other ledger than this, or by default than the first that takes a payment.
    pub ledger: Option<LedgerId>,
    /// The account's owner, if that is not the signer. It follows only moves that this key signed.
    pub owner: Option<PublicKey>,
    /// Whether no other wallet signs for the account. A call whose ceiling has no room for a wasted
    /// payment then pays without asking first, which saves one request. It is off because such a call
    /// fails, uncharged, if another wallet has paid meanwhile. See `journal/decisions/wallet-orders.md`.
    pub exclusive: bool,
}

impl Options {
    pub fn new(budget: Budget) -> Self {
        let (per_provider, per_call) = (Amount::MAX, DEFAULT_CEILING);
        Self {
            budget,
            counts_all: true,
            per_provider,
            per_call,
            origins: None,
            ledger: None,
            owner: None,
            exclusive: false,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Payment {
    pub provider: ProviderId,
    /// The receipt's amount if it is paid, and otherwise the most that the voucher could have paid.
    pub amount: Amount,
    pub status: Status,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    Paid,
    Refused,
    Unknown,
}

/// The world around a wallet. The wallet calls it under a lock, so it must be quick and not call back.
pub trait Environment: Send + Sync {
    /// The time since any fixed moment. It never goes back.
    fn now(&self) -> Duration;
    fn unix_ms(&self) -> u64;
    /// It must be unguessable.
    fn random(&self) -> u128;
    /// It is given each change to the books, in order.
    fn record(&self, entry: Entry);
    /// It is told of each payment, once its outcome is known or the wallet has given up on it.
    fn on_payment(&self, payment: Payment);
}

/// Signs an account's payments within its owner's limits. Share one among all threads and tasks.
pub struct Wallet {
    pub(crate) signer: SecretKey,
    pub(crate) voucher_signer: MarkedSigner,
    pub(crate) account: AccountId,
    pub(crate) options: Options,
    pub(crate) environment: Arc<dyn Environment>,
    pub(crate) shared: Mutex<Shared>,
    /// By a route's method and URL.
    offers: RwLock<HashMap<String, Arc<Offer>>>,
}

/// A ledger, and a provider on it.
pub(crate) type Payee = ([u8; 8], ProviderId);

#[derive(Default)]
pub(crate) struct Shared {
    pub books: Books,
    pub pairs: Vec<Pair>,
    pub sites: Vec<Site>,
    pub spending: HashMap<Payee, Spending>,
    pub calls: HashMap<u64, Box<CallState>>,
    /// The streams that have a limit and have not ended, at all providers.
    pub streams: HashSet<u64>,
    /// By a spender's name.
    pub holds: HashMap<String, Holds>,
    /// The sum of the totals of all pairs in the books.
    all_totals: Units,
    pair_places: HashMap<PairId, usize>,
    site_places: HashMap<(Payee, String), usize>,
}

/// The limits of one spender's open calls.
#[derive(Clone, Copy, Default)]
pub(crate) struct Holds {
    pub all: Units,
    /// Those of the calls that wait for room in the spender's budget.
    pub waiting: Units,
}

impl Shared {
    /// What the total budget has counted.
    pub fn spent(&self, options: &Options) -> Amount {
        match options.counts_all {
            true => self.all_totals.try_into().map_or(Amount::MAX, Amount),
            false => self.books.signed.total,
        }
    }

    pub fn place_of_pair(&mut self, id: PairId) -> Result<usize, PaymentError> {
        place(&mut self.pair_places, &mut self.pairs, id)
    }

    pub fn place_of_site(&mut self, payee: Payee, origin: &str) -> Result<usize, PaymentError> {
        place(&mut self.site_places, &mut self.sites, (payee, origin.to_string()))
    }
}

/// The place of a key's item, which is added if it is new.
fn place<K: Eq + Hash, T: Default>(
    places: &mut HashMap<K, usize>,
    items: &mut Vec<T>,
    key: K,
) -> Result<usize, PaymentError> {
    if items.len() >= MAX_SITES && !places.contains_key(&key) {
        let message = format!("the wallet deals with {MAX_SITES} providers already");
        return Err(PaymentError::new("unsupported_terms", message));
    }
    Ok(*places.entry(key).or_insert_with(|| {
        items.push(T::default());
        items.len() - 1
    }))
}

impl Wallet {
    /// What `books` holds is gone from the budgets already.
    pub fn new(
        signer: SecretKey,
        account: AccountId,
        options: Options,
        books: Books,
        environment: Arc<dyn Environment>,
    ) -> Self {
        let mut shared = Shared::default();
        for (id, signed) in &books.pairs {
            shared.all_totals += units(signed.total);
            shared.pair_places.insert(*id, shared.pairs.len());
            shared.pairs.push(Pair { allowed: units(signed.total), ..Pair::default() });
            shared.spending.entry((id.ledger, id.provider)).or_default().total +=
                units(signed.amount);
        }
        for sent in books.sent.0.values().filter(|it| !it.has_ended) {
            let Ok(site) = shared.place_of_site(sent.payee, &sent.origin) else { continue };
            // To list a model's call would drop its due answer, which a retry would have made again.
            let is_recent =
                environment.unix_ms() < sent.id.unix_ms() + 2 * meterline_orders::RETENTION_MS;
            if sent.fingerprint.is_some() && is_recent {
                shared.sites[site].give_up_later(sent.id, environment.now());
            } else {
                shared.sites[site].give_up(sent.id);
            }
        }
        let voucher_signer = MarkedSigner::new(&signer, books.mark);
        let shared = Mutex::new(Shared { books, ..shared });
        let offers = RwLock::default();
        Self { signer, voucher_signer, account, options, environment, shared, offers }
    }

    pub fn books(&self) -> Books {
        self.shared.lock().books.clone()
    }

    /// Every call waits meanwhile, so `read` must be quick.
    pub fn read_books<T>(&self, read: impl FnOnce(&Books) -> T) -> T {
        read(&self.shared.lock().books)
    }

    /// How much of the total budget is gone.
    pub fn spent(&self) -> Amount {
        self.shared.lock().spent(&self.options)
    }

    pub(crate) fn check_origin(&self, origin: &Origin) -> Result<(), PaymentError> {
        if self.options.origins.as_ref().is_some_and(|allowed| !allowed.contains(origin)) {
            let message = format!("{origin} asks for payment, and is not in the wallet's origins");
            return Err(PaymentError::new("origin_not_allowed", message));
        }
        if let Some((call, fault)) = self.shared.lock().books.false_bills.get(&origin.to_string()) {
            let message = format!(
                "{origin} is paid no more, since it sent a false bill for call {call}: {fault}"
            );
            return Err(PaymentError::new("false_bill", message));
        }
        Ok(())
    }

    /// Pays again where that call got a false bill. Any other number changes nothing.
    pub fn forgive(&self, call: u64) {
        let mut shared = self.shared.lock();
        if shared.books.false_bills.values().any(|it| it.0 == call) {
            self.record(&mut shared, Entry::Forgiven { call });
        }
    }

    /// The only ledger on which it pays, if that is decided.
    pub(crate) fn ledger(&self) -> Option<LedgerId> {
        self.options.ledger.or_else(|| self.shared.lock().books.ledger.map(LedgerId))
    }

    pub(crate) fn record(&self, shared: &mut Shared, entry: Entry) {
        if let Entry::Signed { pair, total, .. } = &entry {
            let before = shared.books.pairs.get(pair).map_or(0, |it| units(it.total));
            shared.all_totals += units(*total) - before;
        }
        shared.books.apply(&entry);
        self.environment.record(entry);
    }

    pub(crate) fn offer(&self, route: &str) -> Option<Arc<Offer>> {
        self.offers.read().get(route).cloned()
    }

    /// Remembering an offer saves the route's later calls the 402.
    pub(crate) fn remember(&self, route: &str, offer: Offer) {
        let mut offers = self.offers.write();
        if offers.len() >= MAX_ROUTES {
            offers.clear();
        }
        offers.insert(route.into(), offer.into());
    }

    pub(crate) fn forget(&self, route: &str) {
        self.offers.write().remove(route);
    }
}
