//! Sales that can still be cancelled, because their buyers may never have heard of them.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use meterline_protocol::{AccountId, Amount};

use crate::sales::{Day, Item};

/// Beyond these, the oldest key is forgotten, and its sale stands.
const MAX_KEYS: usize = 1 << 18;

/// A random number. Whoever knows it can cancel its sale, so no payer may learn or choose
/// all of it.
pub type SaleKey = [u8; 16];

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum KeyedSale {
    Charged {
        day: Day,
        item: Item,
        account: AccountId,
        amount: Amount,
    },
    /// The cancellation may have overtaken its sale, which must then not be made.
    Cancelled,
}

#[derive(Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyedSales {
    /// Each sale, with its place in `order`.
    sales: HashMap<SaleKey, (u64, KeyedSale)>,
    order: BTreeMap<u64, SaleKey>,
}

impl KeyedSales {
    pub fn contains(&self, key: &SaleKey) -> bool {
        self.sales.contains_key(key)
    }

    pub fn get(&self, key: &SaleKey) -> Option<&KeyedSale> {
        self.sales.get(key).map(|(_, sale)| sale)
    }

    /// The keys of the sales that have not been cancelled, oldest first.
    pub fn charged(&self) -> impl Iterator<Item = &SaleKey> {
        self.order.values().filter(|key| self.get(key) != Some(&KeyedSale::Cancelled))
    }

    /// `None` forgets the key. Returns what the key had before.
    pub fn set(&mut self, key: SaleKey, sale: Option<KeyedSale>) -> Option<KeyedSale> {
        let before = self.sales.remove(&key).map(|(place, sale)| {
            self.order.remove(&place);
            sale
        });
        if let Some(sale) = sale {
            let place = self.order.last_key_value().map_or(0, |(last, _)| last + 1);
            self.order.insert(place, key);
            self.sales.insert(key, (place, sale));
        }
        if self.order.len() > MAX_KEYS
            && let Some((_, oldest)) = self.order.pop_first()
        {
            self.sales.remove(&oldest);
        }
        before
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_newest_keys_are_kept() {
        let key = |number: usize| (number as u128).to_le_bytes();
        let mut sales = KeyedSales::default();
        for number in (0..MAX_KEYS).chain([0, MAX_KEYS]) {
            sales.set(key(number), Some(KeyedSale::Cancelled));
        }
        assert_eq!([0, 1, 2].map(|number| sales.contains(&key(number))), [true, false, true]);
        assert_eq!(sales.set(key(2), None), Some(KeyedSale::Cancelled));
        assert_eq!((sales.sales.len(), sales.order.len()), (MAX_KEYS - 1, MAX_KEYS - 1));
    }
}
