//! What we owe each payer, and the submissions whose outcome we do not know yet.
//!
//! An [`Attempt`] is written down before its voucher leaves. A receipt turns it into [`Funds`],
//! which are owed until they are spent on work. Both are guards, so however a request ends, and
//! even if the process does, a step is work or credit and never both.
//!
//! A refusal ends an attempt only if no copy of it can land later. Otherwise it stays as a *doubt*.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    io,
    path::Path,
    sync::Arc,
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{AccountId, AccountIndex, Amount, HubId, Submission};
use tokio::time::Instant;

use super::log::{Log, State};

const MOST_ATTEMPTS: usize = 16_384;
/// For each hub, since one can make doubts at will. The oldest gives way.
const MOST_DOUBTS: usize = 512;

/// The account, the total and the attempt id. So all attempts at one voucher are neighbours.
type Key = (AccountId, Amount, [u8; 8]);

fn key(Submission { voucher, attempt, .. }: &Submission) -> Key {
    (voucher.account, voucher.total, attempt.0)
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Pages {
    /// Receipted, and not yet worked for.
    owed: BTreeMap<AccountId, Amount>,
    attempts: BTreeMap<Key, Submission>,
    /// The attempts that are doubts, numbered by age within their hub.
    doubts: BTreeMap<Key, u64>,
    /// The part of `owed` that requests under way have set aside. The rest is credit.
    #[borsh(skip)]
    held: BTreeMap<AccountId, Amount>,
    /// The attempts that nobody waits for.
    #[borsh(skip)]
    orphans: BTreeMap<Key, Orphan>,
}

struct Orphan {
    since: Instant,
    begun: Option<Instant>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Change {
    Attempted(Submission),
    Decided { attempt: Key, paid: Amount },
    Spent { account: AccountId, amount: Amount },
    Doubted { attempt: Key, number: u64 },
    Refunded { account: AccountId, amount: Amount },
}

impl State for Pages {
    type Change = Change;

    fn apply(&mut self, change: Change) {
        match change {
            Change::Attempted(submission) => {
                self.attempts.insert(key(&submission), submission);
            }
            Change::Decided { attempt, paid } => {
                self.attempts.remove(&attempt);
                self.doubts.remove(&attempt);
                adjust(&mut self.owed, attempt.0, |owed| owed + paid);
            }
            Change::Spent { account, amount } => {
                adjust(&mut self.owed, account, |owed| owed - amount);
            }
            Change::Refunded { account, amount } => {
                adjust(&mut self.owed, account, |owed| owed + amount);
            }
            Change::Doubted { attempt, number } => {
                self.doubts.insert(attempt, number);
            }
        }
    }
}

impl Pages {
    fn credit(&self, account: AccountId) -> Amount {
        let of = |amounts: &BTreeMap<_, Amount>| amounts.get(&account).copied().unwrap_or_default();
        of(&self.owed) - of(&self.held)
    }

    fn undecided(&self) -> usize {
        self.attempts.len() - self.doubts.len()
    }

    /// Oldest first.
    fn doubts_at(&self, hub: HubId) -> Vec<(u64, Key)> {
        let first = (AccountId { hub, index: AccountIndex(0) }, Amount::ZERO, [0; 8]);
        let doubts = self.doubts.range(first..).take_while(|(key, _)| key.0.hub == hub);
        let mut doubts: Vec<_> = doubts.map(|(&key, &number)| (number, key)).collect();
        doubts.sort_unstable();
        doubts
    }
}

/// Zeros take no room.
fn adjust(amounts: &mut BTreeMap<AccountId, Amount>, at: AccountId, by: impl Fn(Amount) -> Amount) {
    let mut entry = match amounts.entry(at) {
        Entry::Occupied(entry) => entry,
        Entry::Vacant(entry) => entry.insert_entry(Amount::ZERO),
    };
    match by(*entry.get()) {
        Amount::ZERO => entry.remove(),
        amount => entry.insert(amount),
    };
}

#[derive(Clone)]
pub struct Book {
    pub log: Arc<Log<Pages>>,
}

impl Book {
    pub fn open(folder: &Path) -> io::Result<Self> {
        let log = Log::<Pages>::open(folder)?;
        let orphan = |&key| (key, Orphan { since: Instant::now(), begun: None });
        let orphans = log.lock().attempts.keys().map(orphan).collect();
        log.lock().unsaved().orphans = orphans;
        Ok(Self { log: log.into() })
    }

    pub fn credit(&self, account: AccountId) -> Amount {
        self.log.lock().credit(account)
    }

    /// What all payers are owed, how many attempts are undecided, and how many are doubts.
    pub fn totals(&self) -> (Amount, usize, usize) {
        let pages = self.log.lock();
        let owed = pages.owed.values().fold(0, |sum: u64, owed| sum.saturating_add(owed.0));
        (Amount(owed), pages.undecided(), pages.doubts.len())
    }

    /// Takes over an orphan of the same voucher and price, or else writes `fresh` down.
    /// `None` if that cannot be done.
    pub fn attempt(&self, fresh: Submission) -> Option<Attempt> {
        let (mut pages, (account, total, _)) = (self.log.lock(), key(&fresh));
        let orphan = (pages.orphans.range((account, total, [0; 8])..=(account, total, [255; 8])))
            .map(|(key, _)| pages.attempts[key])
            .find(|orphan| (orphan.voucher, orphan.price) == (fresh.voucher, fresh.price));
        let begun = match orphan {
            Some(orphan) => pages.unsaved().orphans.remove(&key(&orphan))?.begun,
            None if pages.undecided() >= MOST_ATTEMPTS => return None,
            None => {
                pages.record(Change::Attempted(fresh));
                Some(Instant::now())
            }
        };
        let attempt = || Attempt { book: self.clone(), submission: orphan.unwrap_or(fresh), begun };
        pages.is_sound().then(attempt)
    }

    /// Takes over the attempts that have been orphans for `age`.
    pub fn adopt(&self, age: Duration) -> Vec<Attempt> {
        let mut pages = self.log.lock();
        let Pages { orphans, attempts, .. } = pages.unsaved();
        let old = orphans.extract_if(.., |_, orphan| orphan.since.elapsed() >= age);
        let heir = |(key, Orphan { begun, .. })| Attempt {
            book: self.clone(),
            submission: attempts[&key],
            begun,
        };
        old.map(heir).collect()
    }
}

/// The sole right to learn one submission's outcome. Dropped undecided, it becomes an orphan.
pub struct Attempt {
    book: Book,
    pub submission: Submission,
    /// `None` if another process began it.
    pub begun: Option<Instant>,
}

impl Attempt {
    pub fn is_doubt(&self) -> bool {
        self.book.log.lock().doubts.contains_key(&key(&self.submission))
    }

    /// It was refused, but a copy may yet be accepted. It stays in the book, as an orphan.
    pub fn doubted(self) {
        let (mut pages, attempt) = (self.book.log.lock(), key(&self.submission));
        if pages.doubts.contains_key(&attempt) {
            return;
        }
        let others = pages.doubts_at(attempt.0.hub);
        let number = others.last().map_or(0, |(newest, _)| newest + 1);
        pages.record(Change::Doubted { attempt, number });
        for &(_, old) in &others[..(others.len() + 1).saturating_sub(MOST_DOUBTS)] {
            // One that is being looked into just now gives way the next time.
            if pages.unsaved().orphans.remove(&old).is_some() {
                tracing::warn!(payer = %old.0, total = %old.1, "too many doubts: dropped one");
                pages.record(Change::Decided { attempt: old, paid: Amount::ZERO });
            }
        }
    }

    pub fn paid(self, amount: Amount) -> Funds {
        let (attempt, account) = (key(&self.submission), self.submission.voucher.account);
        let mut pages = self.book.log.lock();
        pages.record(Change::Decided { attempt, paid: amount });
        adjust(&mut pages.unsaved().held, account, |held| held + amount);
        Funds { book: self.book.clone(), account, amount }
    }

    pub fn refused(self) {
        let attempt = key(&self.submission);
        self.book.log.lock().record(Change::Decided { attempt, paid: Amount::ZERO });
    }
}

impl Drop for Attempt {
    fn drop(&mut self) {
        let (mut pages, key) = (self.book.log.lock(), key(&self.submission));
        if pages.attempts.contains_key(&key) {
            pages
                .unsaved()
                .orphans
                .insert(key, Orphan { since: Instant::now(), begun: self.begun });
        }
    }
}

/// What was sold. This book does not record it.
pub struct Item;

impl Item {
    pub fn new(_route: &str, _model: Option<&str>) -> Self {
        Self
    }
}

/// A payer's money, set aside for one request. What is left when it is dropped is credit.
pub struct Funds {
    book: Book,
    account: AccountId,
    amount: Amount,
}

impl Funds {
    pub fn account(&self) -> AccountId {
        self.account
    }

    pub fn amount(&self) -> Amount {
        self.amount
    }

    /// Takes from the payer's credit until there is `amount`, or no more credit.
    pub fn fill(&mut self, amount: Amount) {
        let mut pages = self.book.log.lock();
        let drawn = amount.saturating_sub(self.amount).min(pages.credit(self.account));
        adjust(&mut pages.unsaved().held, self.account, |held| held + drawn);
        self.amount += drawn;
    }

    pub fn absorb(&mut self, mut other: Self) {
        if self.account == other.account {
            self.amount += std::mem::take(&mut other.amount);
        }
    }

    pub fn charge(&mut self, amount: Amount, _: &Item) {
        self.spend(amount);
    }

    pub fn refund(&mut self, amount: Amount, _: &Item) {
        self.amount += amount;
        let mut pages = self.book.log.lock();
        pages.record(Change::Refunded { account: self.account, amount });
        adjust(&mut pages.unsaved().held, self.account, |held| held + amount);
    }

    pub fn write_off(&mut self, _: Amount, _: &Item) {}

    pub fn spend(&mut self, amount: Amount) {
        if amount > Amount::ZERO {
            self.amount -= amount;
            let mut pages = self.book.log.lock();
            pages.record(Change::Spent { account: self.account, amount });
            adjust(&mut pages.unsaved().held, self.account, |held| held - amount);
        }
    }

    /// Gives back all but `keep`, as credit.
    pub fn trim(&mut self, keep: Amount) {
        let excess = self.amount.saturating_sub(keep);
        self.amount -= excess;
        adjust(&mut self.book.log.lock().unsaved().held, self.account, |held| held - excess);
    }
}

impl Drop for Funds {
    fn drop(&mut self) {
        self.trim(Amount::ZERO);
    }
}

#[cfg(test)]
mod tests {
    use meterline_protocol::{ProviderId, Signature, Voucher};

    use super::*;

    fn payer() -> AccountId {
        "0/1".parse().unwrap()
    }

    fn submission(total: u64, attempt: u64) -> Submission {
        let (provider, signature) = (ProviderId(0), Signature::default());
        let voucher = Voucher { account: payer(), provider, total: Amount(total), signature };
        Submission { voucher, attempt: attempt.into(), price: Some(Amount(10)) }
    }

    #[test]
    fn funds_are_work_or_credit_whichever_way_they_end() {
        let folder = tempfile::tempdir().unwrap();
        let book = Book::open(folder.path()).unwrap();
        let pay = |total| book.attempt(submission(total, total)).unwrap().paid(Amount(10));
        let (mut first, mut second) = (pay(10), pay(20));
        second.fill(Amount(15));
        assert_eq!(second.amount(), Amount(10), "another request's funds are not credit");
        first.spend(Amount(7));
        drop(first);
        assert_eq!(book.credit(payer()), Amount(3));
        second.fill(Amount(15));
        assert_eq!((second.amount(), book.credit(payer())), (Amount(13), Amount(0)));
        second.spend(Amount(1));
        std::mem::forget(second);
        let after_a_crash = Book::open(folder.path()).unwrap();
        assert_eq!(after_a_crash.credit(payer()), Amount(12));
    }

    #[test]
    fn an_undecided_attempt_has_one_heir() {
        let folder = tempfile::tempdir().unwrap();
        let book = Book::open(folder.path()).unwrap();
        let id = |attempt: &Attempt| u64::from_le_bytes(attempt.submission.attempt.0);
        let first = book.attempt(submission(10, 1)).unwrap();
        let copy = book.attempt(submission(10, 2)).unwrap();
        assert_eq!(id(&copy), 2, "an attempt that is waited for is not shared");
        copy.refused();
        drop(first);
        assert!(book.adopt(Duration::from_secs(3600)).is_empty());
        let cheaper = book.attempt(Submission { price: Some(Amount(1)), ..submission(10, 3) });
        let [heir, late] = [4, 5].map(|attempt| book.attempt(submission(10, attempt)).unwrap());
        assert_eq!([id(cheaper.as_ref().unwrap()), id(&heir), id(&late)], [3, 1, 5]);
        cheaper.unwrap().refused();
        late.refused();
        std::mem::forget(heir);
        let after_a_crash = Book::open(folder.path()).unwrap();
        let adopted = after_a_crash.adopt(Duration::ZERO);
        assert_eq!(adopted.iter().map(id).collect::<Vec<_>>(), [1]);
        assert!(after_a_crash.adopt(Duration::ZERO).is_empty());
    }

    #[test]
    fn doubts_outlive_the_process_and_only_their_own_hubs_newer_ones_push_them_out() {
        let folder = tempfile::tempdir().unwrap();
        let book = Book::open(folder.path()).unwrap();
        let mut elsewhere = submission(7777, 0);
        elsewhere.voucher.account.hub = HubId(1);
        let falling = (1..=MOST_DOUBTS as u64 + 2).rev().map(|total| submission(total, total));
        for submission in [elsewhere].into_iter().chain(falling) {
            book.attempt(submission).unwrap().doubted();
        }
        let after_a_crash = Book::open(folder.path()).unwrap();
        assert_eq!(after_a_crash.totals(), (Amount::ZERO, 0, MOST_DOUBTS + 1));
        let kept = after_a_crash.adopt(Duration::ZERO).into_iter();
        let totals = kept.filter(Attempt::is_doubt).map(|doubt| doubt.submission.voucher.total.0);
        assert!(totals.eq((1..=MOST_DOUBTS as u64).chain([7777])));
    }
}
