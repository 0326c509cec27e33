//! One sender's waiting submissions, and the order in which its payers are served.
//!
//! Submissions that an allowance [covers](super::covered) keep each provider's order. The rest wait in a queue for each
//! payer, so that a payer's own never change their order. Those queues are served in the order of
//! arrival too, which lets neighbours share one proof, except that *heavy* payers, who hold a large part
//! of the backlog, take turns in a small share of their own.

use std::collections::{VecDeque, hash_map::Entry};

use foldhash::HashMap;
use meterline_protocol::{AccountIndex, ProviderId, Submission, Voucher};

use super::covered::Covered;
use crate::rates::Allowances;

/// A payer is heavy if it holds more than one in this many of its sender's uncovered submissions.
const HEAVY_PART: usize = 16;
/// While both kinds wait, one in this many submissions is a heavy payer's.
const HEAVY_TURN: usize = 4;
/// The sender is asked to hold its heaviest payer back once this many uncovered submissions wait. That
/// is a little less than the number at which a crowded hub stops reading it.
const HOLD_BACK_AT: usize = 48;

/// The provider is given only on a link that many providers share. Anyone can put any payer's name
/// on a forgery, so one provider could otherwise queue junk ahead of another's customer.
type PayerKey = (AccountIndex, Option<ProviderId>);

pub struct Backlog<T> {
    covered: Covered<T>,
    payers: HashMap<PayerKey, Payer<T>>,
    uncovered: usize,
    /// Each entry lets that payer's oldest submission go. An entry whose payer has none is skipped.
    light: VecDeque<PayerKey>,
    /// The heavy payers, each once, with the next turn first.
    heavy: VecDeque<PayerKey>,
    /// How many light entries have been used since a heavy payer had a turn.
    light_turns: usize,
}

struct Payer<T> {
    waiting: VecDeque<(Submission, T)>,
    /// It has at least this many entries in `light`. That is enough for `waiting`, unless it is heavy.
    entries: usize,
    /// It stays so until it has nothing waiting.
    is_heavy: bool,
    /// Its submissions in `covered` all have lower numbers than this.
    follows: u64,
}

impl<T> Default for Backlog<T> {
    fn default() -> Self {
        Self {
            covered: Covered::default(),
            payers: HashMap::default(),
            uncovered: 0,
            light: VecDeque::new(),
            heavy: VecDeque::new(),
            light_turns: 0,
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
        self.covered.bytes()
            + 2 * self.uncovered * size_of::<(Submission, T)>()
            + self.payers.capacity() * size_of::<(PayerKey, Payer<T>)>()
            + (self.light.capacity() + self.heavy.capacity()) * size_of::<PayerKey>()
    }

    /// Queues submissions as covered, without asking any allowance. Nothing uncovered may be waiting.
    pub fn extend_covered(&mut self, items: impl Iterator<Item = (Submission, T)>) {
        assert_eq!(self.uncovered, 0, "they would overtake their payers' earlier submissions");
        self.covered.extend(items);
    }

    /// Queues one submission, unless it is not covered and `max_uncovered` are waiting already.
    /// Returns whether it was queued. `sorts` says whether covered ones now go by provider.
    pub fn push(
        &mut self,
        item: (Submission, T),
        is_shared: bool,
        sorts: bool,
        allowances: Allowances<'_>,
        max_uncovered: usize,
    ) -> bool {
        self.covered.sorts = sorts;
        let Voucher { account, provider, .. } = item.0.voucher;
        let key = (account.index, is_shared.then_some(provider));
        // On a shared link, the next in order may be another provider's, which has no allowance.
        while is_shared && self.spend_on_oldest(key, allowances) {
            self.cover_oldest(key, allowances);
        }
        if !self.payers.contains_key(&key) && allowances.spend(provider) {
            self.covered.push(item, allowances);
            return true;
        }
        if self.uncovered >= max_uncovered {
            return false;
        }
        let follows = self.covered.next_number();
        let new_payer =
            || Payer { waiting: VecDeque::with_capacity(1), entries: 0, is_heavy: false, follows };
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

    /// A payer that the sender should hold back, so that it does not fill the sender's window. That
    /// goes for the only payer here too, since others may be stuck behind it at the sender.
    pub fn payer_to_hold_back(&self) -> Option<AccountIndex> {
        let waiting = |key: &&PayerKey| self.payers[*key].waiting.len();
        let heaviest = self.heavy.iter().take(HEAVY_PART).max_by_key(waiting)?;
        let is_needed = self.uncovered >= HOLD_BACK_AT;
        (is_needed && waiting(&heaviest) > self.uncovered / HEAVY_PART).then_some(heaviest.0)
    }

    /// Covers the submissions that are next in order, as far as allowances have grown back.
    pub fn cover(&mut self, allowances: Allowances<'_>) {
        while let Some(key) = self.next_payer()
            && self.spend_on_oldest(key, allowances)
        {
            self.use_turn();
            self.cover_oldest(key, allowances);
        }
    }

    /// Takes up to `most` covered submissions.
    pub fn take_covered(&mut self, most: usize, out: &mut Vec<(Submission, T)>) {
        self.covered.take(most, out);
    }

    /// Takes up to `most` of any kind. Uncovered ones go first, as far as each payer's order allows.
    pub fn take(&mut self, most: usize, out: &mut Vec<(Submission, T)>) {
        for _ in 0..most.min(self.len()) {
            match self.next_payer() {
                Some(key) if !self.covered.has_earlier(self.payers[&key].follows, key.1) => {
                    self.use_turn();
                    out.push(self.pop_oldest(key));
                }
                _ => self.take_covered(1, out),
            }
        }
    }

    fn is_heavy_turn(&self) -> bool {
        !self.heavy.is_empty() && (self.light.is_empty() || self.light_turns + 1 >= HEAVY_TURN)
    }

    fn next_payer(&mut self) -> Option<PayerKey> {
        while self.light.front().is_some_and(|key| !self.payers.contains_key(key)) {
            self.light.pop_front();
        }
        if self.is_heavy_turn() { self.heavy.front() } else { self.light.front() }.copied()
    }

    /// Uses up the turn that [`Self::next_payer`] has just named.
    fn use_turn(&mut self) {
        if self.is_heavy_turn() {
            self.heavy.rotate_left(1);
            self.light_turns = 0;
        } else if let Some(key) = self.light.pop_front() {
            let payer = self.payers.get_mut(&key).expect("it was just named");
            payer.entries = payer.entries.saturating_sub(1);
            self.light_turns += 1;
        }
    }

    /// Spends the allowance for the payer's oldest submission, if there is one of each.
    fn spend_on_oldest(&self, key: PayerKey, allowances: Allowances<'_>) -> bool {
        let payer = self.payers.get(&key);
        payer.is_some_and(|payer| allowances.spend(payer.waiting[0].0.voucher.provider))
    }

    fn cover_oldest(&mut self, key: PayerKey, allowances: Allowances<'_>) {
        let item = self.pop_oldest(key);
        self.covered.push(item, allowances);
        let follows = self.covered.next_number();
        if let Some(payer) = self.payers.get_mut(&key) {
            payer.follows = follows;
        }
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
