//! Decides which connection must close when places or bytes run out. This is a pure state machine.
//!
//! A full listener evicts instead of turning a newcomer away, since otherwise idle sockets would
//! lock everyone out. The victim comes from the class that is furthest over its share. So a class
//! can use whatever the others leave, and never loses a connection while it is within its share.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tokio::time::Instant;

use crate::{Caller, Class};

/// A connection is young until it is this old, which is enough for a handshake across an ocean. It
/// then gives way only to a smaller caller, or a burst of callers would evict each other half way through.
pub const MIN_AGE: Duration = Duration::from_millis(400);
/// A connection that has sent nothing at all may go this soon. An honest caller sends its first
/// bytes together with the end of the TCP handshake, however far away it is.
pub const MIN_SILENT_AGE: Duration = Duration::from_millis(50);
/// How many of a caller's connections are examined in search of an idle one.
const IDLE_SEARCH: usize = 16;

pub type Id = u64;

/// `T` is whatever closes a connection.
pub struct Places<T> {
    entries: BTreeMap<Id, Entry<T>>,
    classes: [Members; 4],
    /// The source of ids and of positions.
    counter: u64,
}

struct Entry<T> {
    class: Class,
    caller: Caller,
    opened: Instant,
    /// Its place in its caller's order of eviction.
    position: u64,
    bytes: usize,
    handle: T,
}

#[derive(Default)]
struct Members {
    connections: usize,
    bytes: usize,
    /// Each caller's connections, by position.
    callers: BTreeMap<Caller, BTreeMap<u64, Id>>,
    /// Callers by how many connections they have, and then by how long one has been unexamined.
    by_connections: BTreeSet<(usize, Reverse<u64>, Caller)>,
    /// The connections that hold any bytes, by caller and then by size.
    by_bytes: BTreeSet<(Caller, usize, Reverse<Id>)>,
    /// What each caller that has such connections holds, and those callers in that order.
    bytes_of: BTreeMap<Caller, usize>,
    callers_by_bytes: BTreeSet<(usize, Caller)>,
}

impl Members {
    /// Changes one caller's connections, and keeps the index of callers in step.
    fn edit(&mut self, caller: Caller, change: impl FnOnce(&mut BTreeMap<u64, Id>)) {
        let rank = |theirs: &BTreeMap<u64, Id>| {
            theirs.first_key_value().map(|(position, _)| (theirs.len(), Reverse(*position), caller))
        };
        let theirs = self.callers.entry(caller).or_default();
        if let Some(old) = rank(theirs) {
            self.by_connections.remove(&old);
        }
        change(theirs);
        match rank(theirs) {
            Some(new) => _ = self.by_connections.insert(new),
            None => _ = self.callers.remove(&caller),
        }
    }

    /// One of the caller's connections holds `new` bytes in place of `old`.
    fn set_bytes(&mut self, caller: Caller, id: Id, old: usize, new: usize) {
        if old == new {
            return;
        }
        self.bytes = self.bytes - old + new;
        self.by_bytes.remove(&(caller, old, Reverse(id)));
        self.by_bytes.extend((new > 0).then_some((caller, new, Reverse(id))));
        let before = self.bytes_of.remove(&caller).unwrap_or(0);
        self.callers_by_bytes.remove(&(before, caller));
        let after = before - old + new;
        if after > 0 {
            self.bytes_of.insert(caller, after);
            self.callers_by_bytes.insert((after, caller));
        }
    }
}

/// A connection that has lost its place.
pub struct Evicted<T> {
    pub class: Class,
    pub caller: Caller,
    pub handle: T,
}

/// No place was freed, since the connections that should give way are young.
#[derive(Debug, PartialEq, Eq)]
pub struct NoRoom {
    pub retry_at: Instant,
    /// The newcomer's address has as many of those as any, so a newcomer from another would get in.
    pub is_crowded: bool,
}

impl<T> Default for Places<T> {
    fn default() -> Self {
        Self { entries: BTreeMap::new(), classes: Default::default(), counter: 0 }
    }
}

impl<T> Places<T> {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn bytes(&self) -> usize {
        self.classes.iter().map(|members| members.bytes).sum()
    }

    /// How many connections a class has, and how many bytes they hold.
    pub fn held_by(&self, class: Class) -> (usize, usize) {
        let members = &self.classes[class as usize];
        (members.connections, members.bytes)
    }

    /// Adds an anonymous connection.
    pub fn open(&mut self, now: Instant, handle: T) -> Id {
        self.counter += 1;
        let id = self.counter;
        let (class, caller) = (Class::Anonymous, Caller::Anonymous);
        self.insert(id, Entry { class, caller, opened: now, position: id, bytes: 0, handle });
        id
    }

    /// Like the other methods, this ignores a connection that has been evicted.
    pub fn identify(&mut self, id: Id, class: Class, caller: Caller) {
        if let Some(entry) = self.remove(id) {
            self.insert(id, Entry { class, caller, ..entry });
        }
    }

    pub fn set_bytes(&mut self, id: Id, bytes: usize) {
        let Some(entry) = self.entries.get_mut(&id) else { return };
        self.classes[entry.class as usize].set_bytes(entry.caller, id, entry.bytes, bytes);
        entry.bytes = bytes;
    }

    pub fn close(&mut self, id: Id) {
        self.remove(id);
    }

    /// Frees a place for `newcomer`. It takes an idle connection from the caller that has the most, by
    /// the second-chance algorithm: `was_used` says whether one was used since it was last asked about.
    pub fn evict_for_place(
        &mut self,
        newcomer: Caller,
        now: Instant,
        was_used: impl Fn(&T) -> bool,
        is_silent: impl Fn(&T) -> bool,
    ) -> Result<Evicted<T>, NoRoom> {
        let class = self.furthest_over_share(|members| members.connections);
        let members = &self.classes[class as usize];
        let &(count, _, caller) = members.by_connections.last().expect("the listener is full");
        let newcomers = members.callers.get(&newcomer).map_or(0, BTreeMap::len);
        let candidates =
            Vec::from_iter(members.callers[&caller].values().take(IDLE_SEARCH).copied());
        let mut first_spared = None;
        // A young connection may soon turn out to be silent, or move to another class.
        let mut retry_at = now + MIN_SILENT_AGE;
        for &id in &candidates {
            let entry = &self.entries[&id];
            let min_age = if is_silent(&entry.handle) { MIN_SILENT_AGE } else { MIN_AGE };
            if now < entry.opened + min_age {
                retry_at = retry_at.min(entry.opened + min_age);
                continue;
            }
            if !was_used(&entry.handle) {
                return Ok(self.evict(id));
            }
            first_spared.get_or_insert(id);
            self.counter += 1;
            let entry = self.remove(id).expect("it was just found");
            self.insert(id, Entry { position: self.counter, ..entry });
        }
        match first_spared {
            Some(id) => Ok(self.evict(id)),
            // `Caller::Anonymous` stands for any number of callers.
            None if count == 1 || caller == Caller::Anonymous => {
                Err(NoRoom { retry_at, is_crowded: false })
            }
            None if newcomers + 1 >= count => Err(NoRoom { retry_at, is_crowded: true }),
            None => Ok(self.evict(candidates[0])),
        }
    }

    /// Frees the first place in a caller's order of eviction, if it has more than `most`.
    pub fn evict_beyond(
        &mut self,
        class: Class,
        caller: Caller,
        most: usize,
    ) -> Option<Evicted<T>> {
        let theirs = self.classes[class as usize].callers.get(&caller)?;
        let (_, &id) = theirs.first_key_value().filter(|_| theirs.len() > most)?;
        Some(self.evict(id))
    }

    /// Frees the largest connection of the caller that holds the most. Some connection must hold bytes.
    pub fn evict_for_bytes(&mut self) -> Evicted<T> {
        let class = self.furthest_over_share(|members| members.bytes);
        let members = &self.classes[class as usize];
        let &(_, caller) = members.callers_by_bytes.last().expect("the budget is spent");
        let largest = members.by_bytes.range(..=(caller, usize::MAX, Reverse(0))).next_back();
        let &(_, _, Reverse(id)) = largest.expect("a listed caller holds bytes");
        self.evict(id)
    }

    /// A tie goes against the less trusted class.
    fn furthest_over_share(&self, held: impl Fn(&Members) -> usize) -> Class {
        let fullness = |class: &Class| held(&self.classes[*class as usize]) * 8 / class.eighths();
        Class::ALL.into_iter().max_by_key(fullness).expect("there are classes")
    }

    fn evict(&mut self, id: Id) -> Evicted<T> {
        let Entry { class, caller, handle, .. } = self.remove(id).expect("it was just found");
        Evicted { class, caller, handle }
    }

    fn insert(&mut self, id: Id, entry: Entry<T>) {
        let members = &mut self.classes[entry.class as usize];
        members.connections += 1;
        members.edit(entry.caller, |theirs| _ = theirs.insert(entry.position, id));
        let bytes = entry.bytes;
        self.entries.insert(id, Entry { bytes: 0, ..entry });
        self.set_bytes(id, bytes);
    }

    fn remove(&mut self, id: Id) -> Option<Entry<T>> {
        let entry = self.entries.remove(&id)?;
        let members = &mut self.classes[entry.class as usize];
        members.connections -= 1;
        members.set_bytes(entry.caller, id, entry.bytes, 0);
        members.edit(entry.caller, |theirs| _ = theirs.remove(&entry.position));
        Some(entry)
    }
}

#[cfg(test)]
mod tests {
    use meterline_protocol::ProviderId;

    use super::*;
    use crate::Class::*;

    /// A class, a caller's number, and how many connections it has or how many bytes one holds.
    type Holder = (Class, u32, usize);

    fn add(places: &mut Places<usize>, now: Instant, class: Class, caller: u32) -> Id {
        let id = places.open(now, places.len());
        places.identify(id, class, Caller::Provider(ProviderId(caller)));
        id
    }

    #[test]
    fn a_place_is_taken_from_the_largest_caller_of_the_class_furthest_over_its_share() {
        let cases: [(&[Holder], u32); 5] = [
            (&[(Registered, 1, 2), (Registered, 2, 9), (Registered, 3, 5)], 2),
            (&[(Registered, 1, 1), (Registered, 2, 1)], 1),
            (&[(Established, 1, 11), (Registered, 2, 3), (Anonymous, 3, 2)], 2),
            (&[(Established, 1, 13), (Registered, 2, 1), (Anonymous, 3, 2)], 1),
            (&[(Operator, 1, 4), (Established, 2, 8), (Registered, 3, 2), (Anonymous, 4, 2)], 4),
        ];
        for (holders, victim) in cases {
            let mut places = Places::default();
            let now = Instant::now();
            for &(class, caller, count) in holders {
                for _ in 0..count {
                    add(&mut places, now, class, caller);
                }
            }
            let evicted = places
                .evict_for_place(Caller::Anonymous, now + MIN_AGE, |_| false, |_| false)
                .unwrap();
            assert_eq!(evicted.caller, Caller::Provider(ProviderId(victim)), "{holders:?}");
        }
    }

    #[test]
    fn an_idle_connection_goes_before_a_used_one_and_none_goes_too_young() {
        let cases: [(&[usize], usize); 3] = [(&[], 0), (&[0, 1], 2), (&[0, 1, 2], 0)];
        for (used, victim) in cases {
            let mut places = Places::default();
            let now = Instant::now();
            for _ in 0..3 {
                places.open(now, places.len());
            }
            assert!(
                places
                    .evict_for_place(Caller::Anonymous, now + MIN_AGE / 2, |_| false, |_| false)
                    .is_err()
            );
            assert!(
                places
                    .evict_for_place(
                        Caller::Anonymous,
                        now + MIN_SILENT_AGE / 2,
                        |_| false,
                        |_| true
                    )
                    .is_err()
            );
            let evicted = places
                .evict_for_place(
                    Caller::Anonymous,
                    now + MIN_AGE,
                    |it| used.contains(it),
                    |_| false,
                )
                .unwrap();
            assert_eq!(evicted.handle, victim);
        }
    }

    #[test]
    fn young_connections_from_a_few_addresses_hold_up_no_newcomer() {
        let at = |address| Caller::at([192, 0, 2, address].into());
        let now = Instant::now();
        // The addresses of the young connections, the newcomer's, and the victim's or whether it is crowded.
        let cases: [(&[u8], u8, _); 5] = [
            (&[1, 1, 1, 2], 3, Ok(1)),
            (&[1, 1, 1, 2], 2, Ok(1)),
            (&[1, 1, 1, 2], 1, Err(true)),
            (&[1, 1, 1, 2, 2], 2, Err(true)),
            (&[1, 2, 3], 4, Err(false)),
        ];
        for (holders, newcomer, victim) in cases {
            let mut places = Places::default();
            for &address in holders {
                let id = places.open(now, address);
                places.identify(id, Anonymous, at(address));
            }
            let evicted = places.evict_for_place(at(newcomer), now, |_| true, |_| false);
            assert_eq!(
                evicted.map(|it| it.handle).map_err(|it| it.is_crowded),
                victim,
                "{holders:?} and {newcomer}"
            );
        }
    }

    #[test]
    fn a_young_connection_at_the_front_does_not_shield_older_ones() {
        let mut places = Places::default();
        let now = Instant::now();
        for opened in [now + MIN_AGE, now] {
            places.open(opened, places.len());
        }
        let evicted = places.evict_for_place(Caller::Anonymous, now + MIN_AGE, |_| true, |_| false);
        assert_eq!(evicted.unwrap().handle, 1);
    }

    #[test]
    fn bytes_are_taken_from_the_largest_holder_of_the_class_furthest_over_its_share() {
        let cases: [(&[Holder], u32); 4] = [
            (&[(Operator, 1, 25), (Operator, 2, 50), (Operator, 1, 25), (Operator, 1, 25)], 1),
            (&[(Registered, 1, 10), (Registered, 2, 30), (Anonymous, 3, 35)], 2),
            (&[(Established, 1, 70), (Anonymous, 2, 20)], 2),
            (&[(Established, 1, 90), (Anonymous, 2, 20), (Anonymous, 3, 0)], 1),
        ];
        for (holders, victim) in cases {
            let mut places = Places::default();
            let mut ids = Vec::new();
            for &(class, caller, bytes) in holders {
                let id = add(&mut places, Instant::now(), class, caller);
                places.set_bytes(id, bytes);
                ids.push(id);
            }
            assert_eq!(places.evict_for_bytes().caller, Caller::Provider(ProviderId(victim)));
            for id in ids {
                places.close(id);
            }
            assert_eq!((places.len(), places.bytes()), (0, 0));
            assert!(places.classes.iter().all(|members| members.callers.is_empty()));
        }
    }
}
