//! One sender's submissions that allowances cover.
//!
//! Allowances are twice the providers' rates, so together they may not fit. On a link that many
//! providers share, each therefore has a queue of its own, and they take turns in proportion to their
//! rates. A provider that uses all of its allowance then lengthens only its own queue.

use std::collections::VecDeque;

use foldhash::HashMap;
use meterline_protocol::{ProviderId, Submission};

use super::{
    SenderId,
    line::{Line, Position},
    reserved_turn,
};
use crate::rates::Allowances;

/// An empty queue keeps its room if that is for no more submissions than this.
const KEPT_ROOM: usize = 32;

pub struct Covered<T> {
    /// Whether [`Self::push`] gives each provider a queue of its own.
    pub sorts: bool,
    /// These are first in, first out, and newer than all that are in `sorted`.
    unsorted: VecDeque<(Submission, T)>,
    /// Submissions are numbered as they come.
    next_number: u64,
    /// It is present only while it holds something.
    sorted: Option<Box<Sorted<T>>>,
}

struct Sorted<T> {
    providers: HashMap<ProviderId, Provider<T>>,
    line: Line,
    len: usize,
}

struct Provider<T> {
    waiting: VecDeque<(u64, (Submission, T))>,
    rate: f64,
    position: Position,
}

impl<T> Default for Covered<T> {
    fn default() -> Self {
        Self { sorts: false, unsorted: VecDeque::new(), next_number: 0, sorted: None }
    }
}

impl<T> Covered<T> {
    pub fn len(&self) -> usize {
        self.unsorted.len() + self.sorted.as_ref().map_or(0, |sorted| sorted.len)
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        let sorted = self.sorted.as_ref();
        let (len, providers) = sorted.map_or((0, 0), |it| (it.len, it.providers.capacity()));
        (self.unsorted.capacity() + 2 * len) * size_of::<(Submission, T)>()
            + providers * size_of::<(ProviderId, Provider<T>)>()
    }

    pub fn next_number(&self) -> u64 {
        self.next_number
    }

    /// Whether a submission that came before `number` still waits, and may be this provider's.
    pub fn has_earlier(&self, number: u64, provider: Option<ProviderId>) -> bool {
        let own = self.sorted.as_ref().zip(provider).and_then(|(it, id)| it.providers.get(&id));
        (!self.unsorted.is_empty() && self.first_unsorted() < number)
            || own.and_then(|it| it.waiting.front()).is_some_and(|(first, _)| *first < number)
    }

    fn first_unsorted(&self) -> u64 {
        self.next_number - self.unsorted.len() as u64
    }

    /// Queues submissions in their order, behind all others.
    pub fn extend(&mut self, items: impl Iterator<Item = (Submission, T)>) {
        let first = self.first_unsorted();
        self.unsorted.extend(items);
        self.next_number = first + self.unsorted.len() as u64;
    }

    pub fn push(&mut self, item: (Submission, T), allowances: Allowances<'_>) {
        let first = self.first_unsorted();
        self.next_number += 1;
        if !self.sorts {
            return self.unsorted.push_back(item);
        }
        let empty = || Sorted { providers: HashMap::default(), line: Line::default(), len: 0 };
        let sorted = self.sorted.get_or_insert_with(|| Box::new(empty()));
        for numbered in (first..).zip(self.unsorted.drain(..).chain([item])) {
            sorted.push(numbered, allowances);
        }
    }

    /// Takes up to `most`.
    pub fn take(&mut self, most: usize, out: &mut Vec<(Submission, T)>) {
        let before = out.len();
        if let Some(sorted) = &mut self.sorted {
            sorted.take(most, out);
        }
        self.sorted.take_if(|sorted| sorted.len == 0);
        let count = (most - (out.len() - before)).min(self.unsorted.len());
        out.extend(self.unsorted.drain(..count));
        if self.unsorted.is_empty() && self.unsorted.capacity() > KEPT_ROOM {
            // Shrinking it would copy it, and so would its next growth.
            self.unsorted = VecDeque::new();
        }
    }
}

impl<T> Sorted<T> {
    fn push(&mut self, (number, item): (u64, (Submission, T)), allowances: Allowances<'_>) {
        let id = item.0.voucher.provider;
        let provider = self.providers.entry(id).or_insert_with(|| Provider {
            waiting: VecDeque::with_capacity(1),
            rate: f64::from(allowances.rate(id).max(1)),
            position: Position::default(),
        });
        provider.waiting.push_back((number, item));
        self.line.set(SenderId::from(id.0), &mut provider.position, true);
        self.len += 1;
    }

    fn take(&mut self, mut most: usize, out: &mut Vec<(Submission, T)>) {
        while most > 0
            && let Some(id) = self.line.pop()
        {
            let provider = self.providers.get_mut(&ProviderId(id as u32)).expect("it is in line");
            let count = most.min(provider.waiting.len()).min(reserved_turn(provider.rate));
            out.extend(provider.waiting.drain(..count).map(|(_, item)| item));
            if provider.waiting.is_empty() {
                provider.waiting = VecDeque::new();
            }
            self.line.charge(&mut provider.position, count, provider.rate);
            self.line.set(id, &mut provider.position, !provider.waiting.is_empty());
            self.len -= count;
            most -= count;
        }
    }
}
