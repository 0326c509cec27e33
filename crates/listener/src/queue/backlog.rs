//! One sender's waiting submissions, and the order in which its payers are served.
//!
//! Submissions that an allowance covers are first in, first out. The rest wait in a queue for each
//! payer, so that a payer's own never change their order. Those queues are served in the order of
//! arrival too, which lets neighbours share one proof, except that *heavy* payers, who hold a large part
//! of the backlog, go behind all the others and take turns there.

use std::collections::{VecDeque, hash_map::Entry};

use foldhash::HashMap;
use meterline_protocol::{AccountIndex, ProviderId, Submission, Voucher};

use crate::rates::Allowances;

/// A payer is heavy if it holds more than one in this many of its sender's uncovered submissions.
const HEAVY_PART: usize = 16;
/// The sender is asked to hold a heavy payer back once this many of its submissions wait.
const HOLD_BACK_AT: usize = 16;
/// An empty backlog keeps room for this many submissions.
const KEPT_ROOM: usize = 32;

/// The provider is given only on a link that many providers share. Anyone can put any payer's name
/// on a forgery, so one provider could otherwise queue junk ahead of another's customer.
type PayerKey = (AccountIndex, Option<ProviderId>);

pub struct Backlog<T> {
    covered: VecDeque<(Submission, T)>,
    payers: HashMap<PayerKey, Payer<T>>,
    uncovered: usize,
    /// Each entry lets that payer's oldest submission go. An entry whose payer has none is skipped.
    light: VecDeque<PayerKey>,
    /// The heavy payers, each once, with the next turn first.
    heavy: VecDeque<PayerKey>,
    /// Whether a second payer has sent anything since the first was left uncovered.
    has_several_payers: bool,
}

struct Payer<T> {
    waiting: VecDeque<(Submission, T)>,
    /// It has at least this many entries in `light`. That is enough for `waiting`, unless it is heavy.
    entries: usize,
    /// It stays so until it has nothing waiting.
    is_heavy: bool,
}

impl<T> Default for Backlog<T> {
    fn default() -> Self {
        Self {
            covered: VecDeque::new(),
            payers: HashMap::default(),
            uncovered: 0,
            light: VecDeque::new(),
            heavy: VecDeque::new(),
            has_several_payers: false,
        }
    }
}

impl<T> Backlog<T> {
    pub fn covered(&self) -> usize {
        self.covered.len()
    }

    pub fn uncovered(&self) -> usize {
        self.uncovered
    }

    pub fn len(&self) -> usize {
        self.covered() + self.uncovered
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        (self.covered.capacity() + 2 * self.uncovered) * size_of::<(Submission, T)>()
            + self.payers.capacity() * size_of::<(PayerKey, Payer<T>)>()
            + (self.light.capacity() + self.heavy.capacity()) * size_of::<PayerKey>()
    }

    /// Queues submissions as covered, without asking any allowance. Nothing uncovered may be waiting.
    pub fn extend_covered(&mut self, items: impl Iterator<Item = (Submission, T)>) {
        assert_eq!(self.uncovered, 0, "they would overtake their payers' earlier submissions");
        self.covered.extend(items);
    }

    /// Queues one submission, unless it is not covered and `max_uncovered` are waiting already.
    /// Returns whether it was queued.
    pub fn push(
        &mut self,
        item: (Submission, T),
        is_shared: bool,
        allowances: Allowances<'_>,
        max_uncovered: usize,
    ) -> bool {
        let Voucher { account, provider, .. } = item.0.voucher;
        let key = (account.index, is_shared.then_some(provider));
        // On a shared link, the next in order may be another provider's, which has no allowance.
        while is_shared && self.spend_on_oldest(key, allowances) {
            self.cover_oldest(key);
        }
        let has_queue = self.payers.contains_key(&key);
        self.has_several_payers |= !has_queue && self.uncovered > 0;
        if !has_queue && allowances.spend(provider) {
            self.covered.push_back(item);
            return true;
        }
        if self.uncovered >= max_uncovered {
            return false;
        }
        let new_payer =
            || Payer { waiting: VecDeque::with_capacity(1), entries: 0, is_heavy: false };
        let payer = self.payers.entry(key).or_insert_with(new_payer);
        let is_heavy = payer.waiting.len() > (self.uncovered / HEAVY_PART).max(1);
        payer.waiting.push_back(item);
        self.uncovered += 1;
        if is_heavy && !payer.is_heavy {
            payer.is_heavy = true;
            self.heavy.push_back(key);
        } else if !is_heavy && payer.entries < payer.waiting.len() {
            payer.entries += 1;
            self.light.push_back(key);
        }
        true
    }

    /// A payer that the sender should hold back, so that it does not fill the sender's window. A
    /// sender's only payer keeps nobody waiting.
    pub fn payer_to_hold_back(&self) -> Option<AccountIndex> {
        let waiting = |key: &&PayerKey| self.payers[*key].waiting.len();
        let heaviest = self.heavy.iter().take(HEAVY_PART).max_by_key(waiting)?;
        let least = HOLD_BACK_AT.max(self.uncovered / HEAVY_PART);
        (self.has_several_payers && waiting(&heaviest) >= least).then_some(heaviest.0)
    }

    /// Covers the submissions that are next in order, as far as allowances have grown back.
    pub fn cover(&mut self, allowances: Allowances<'_>) {
        while let Some(key) = self.next_payer()
            && self.spend_on_oldest(key, allowances)
        {
            self.use_turn();
            self.cover_oldest(key);
        }
    }

    /// Takes up to `most` covered submissions.
    pub fn take_covered(&mut self, most: usize, out: &mut Vec<(Submission, T)>) {
        out.extend(self.covered.drain(..most.min(self.covered.len())));
        if self.covered.is_empty() {
            self.covered.shrink_to(KEPT_ROOM);
        }
    }

    /// Takes up to `most` of any kind. Covered ones go first, since they are their payers' oldest.
    pub fn take(&mut self, most: usize, out: &mut Vec<(Submission, T)>) {
        let end = out.len() + most.min(self.len());
        self.take_covered(most, out);
        while out.len() < end {
            let key = self.next_payer().expect("each uncovered submission has an entry");
            self.use_turn();
            out.push(self.pop_oldest(key));
        }
    }

    fn next_payer(&mut self) -> Option<PayerKey> {
        loop {
            let key = *self.light.front().or(self.heavy.front())?;
            if self.payers.contains_key(&key) {
                return Some(key);
            }
            self.use_turn();
        }
    }

    fn use_turn(&mut self) {
        match self.light.pop_front() {
            Some(key) => {
                if let Some(payer) = self.payers.get_mut(&key) {
                    payer.entries = payer.entries.saturating_sub(1);
                }
            }
            None => self.heavy.rotate_left(1),
        }
    }

    /// Spends the allowance for the payer's oldest submission, if there is one of each.
    fn spend_on_oldest(&self, key: PayerKey, allowances: Allowances<'_>) -> bool {
        let payer = self.payers.get(&key);
        payer.is_some_and(|payer| allowances.spend(payer.waiting[0].0.voucher.provider))
    }

    fn cover_oldest(&mut self, key: PayerKey) {
        let item = self.pop_oldest(key);
        self.covered.push_back(item);
    }

    fn pop_oldest(&mut self, key: PayerKey) -> (Submission, T) {
        let Entry::Occupied(mut payer) = self.payers.entry(key) else {
            unreachable!("the caller has just found this payer");
        };
        let item = payer.get_mut().waiting.pop_front().expect("a listed payer has a submission");
        if payer.get().waiting.is_empty() {
            let was_heavy = payer.remove().is_heavy;
            if was_heavy {
                self.heavy.retain(|other| *other != key);
            }
        }
        self.uncovered -= 1;
        if self.uncovered == 0 {
            *self = Self { covered: std::mem::take(&mut self.covered), ..Self::default() };
        }
        item
    }
}
