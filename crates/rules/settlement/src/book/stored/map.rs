//! A table in a [`Storage`], with those methods of `imbl::OrdMap` that touch one row.

use alloc::{boxed::Box, vec::Vec};
use core::{
    cell::RefCell,
    ops::{Index, IndexMut},
};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Key, Storage};

/// It reads a row when a rule first asks for it, and writes nothing before [`Self::commit`].
pub struct OrdMap<K, V: 'static> {
    pub(super) storage: &'static dyn Storage,
    key: fn(K) -> Key,
    /// The values are leaked, since the heap lasts for only one instruction.
    read: RefCell<Vec<(K, Option<&'static V>)>>,
    changed: Vec<(K, Option<V>)>,
}

pub struct Entry<'a, V>(&'a mut Option<V>);

impl<K: Copy + Eq, V: Clone + BorshSerialize + BorshDeserialize> OrdMap<K, V> {
    pub(super) fn new(storage: &'static dyn Storage, key: fn(K) -> Key) -> Self {
        Self { storage, key, read: RefCell::default(), changed: Vec::new() }
    }

    #[inline(never)]
    fn stored(&self, key: K) -> Option<&'static V> {
        if let Some(row) = self.read.borrow().iter().find(|row| row.0 == key) {
            return row.1;
        }
        let value = super::read(self.storage, (self.key)(key)).map(|it| &*Box::leak(Box::new(it)));
        self.read.borrow_mut().push((key, value));
        value
    }

    #[inline(never)]
    pub fn get(&self, key: &K) -> Option<&V> {
        match self.changed.iter().find(|row| row.0 == *key) {
            Some(row) => row.1.as_ref(),
            None => self.stored(*key),
        }
    }

    #[inline(never)]
    pub fn entry(&mut self, key: K) -> Entry<'_, V> {
        let at = self.changed.iter().position(|row| row.0 == key).unwrap_or_else(|| {
            self.changed.push((key, self.stored(key).cloned()));
            self.changed.len() - 1
        });
        Entry(&mut self.changed[at].1)
    }

    pub fn contains_key(&self, key: &K) -> bool {
        self.get(key).is_some()
    }

    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        self.entry(key).0.replace(value)
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.entry(*key).0.take()
    }

    /// Each row that may have changed, as it was and as it is.
    pub(super) fn changes(&self) -> impl Iterator<Item = (K, Option<&V>, Option<&V>)> {
        self.changed.iter().map(|(key, value)| (*key, self.stored(*key), value.as_ref()))
    }

    #[inline(never)]
    pub(super) fn commit(&self) {
        // The heap frees nothing, so the rows share one buffer.
        let mut bytes = Vec::new();
        for (key, value) in &self.changed {
            bytes.clear();
            if let Some(value) = value {
                value.serialize(&mut bytes).expect("a Vec takes any bytes");
            }
            self.storage.write((self.key)(*key), value.as_ref().map(|_| &bytes[..]));
        }
    }
}

impl<'a, V: Default> Entry<'a, V> {
    pub fn or_default(self) -> &'a mut V {
        self.0.get_or_insert_default()
    }
}

impl<K: Copy + Eq, V: Clone + BorshSerialize + BorshDeserialize> Index<&K> for OrdMap<K, V> {
    type Output = V;

    fn index(&self, key: &K) -> &V {
        self.get(key).expect("the row exists")
    }
}

impl<K: Copy + Eq, V: Clone + BorshSerialize + BorshDeserialize> IndexMut<&K> for OrdMap<K, V> {
    fn index_mut(&mut self, key: &K) -> &mut V {
        self.entry(*key).0.as_mut().expect("the row exists")
    }
}
