//! Keeps a refused attempt refused, whatever copies of it a stalled replica or relay still holds.
//!
//! When a sender that may have left such copies is refused, the escrow records a *void*: the voucher,
//! under the next number. Each copy is stamped with the number of voids that its sender had heard
//! of. So all copies that were sent before a void have stamps below its number, and none of those
//! is accepted, whichever attempt it belongs to. Only the newest voids are kept. An older one becomes
//! its provider's *floor*, which stops the same copies and some others, whose senders send them again.

use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{AccountIndex, Amount, ProviderId};

use crate::{Attempt, Checksummed, Escrow, Guarded, Payment, checksum::checksum_of};

/// The most voids that are kept, unless the retry horizon is shorter. Each is saved as 32 bytes.
const MAX_KEPT: usize = 1 << 16;
/// The most of them that are one provider's, so that it cannot push out everyone else's.
const MAX_KEPT_PER_PROVIDER: usize = MAX_KEPT / 8;

type VoucherId = (AccountIndex, ProviderId, Amount);

fn voucher_of(attempt: Attempt) -> VoucherId {
    (attempt.account, attempt.provider, attempt.total)
}

#[derive(Default)]
pub struct Voids {
    saved: SavedVoids,
    /// The number of each voucher's newest kept void.
    newest: BTreeMap<VoucherId, u64>,
    /// The numbers of each provider's kept voids, oldest first.
    by_provider: BTreeMap<ProviderId, VecDeque<u64>>,
    /// The sum of the checksums of the kept voids.
    checksum: u64,
}

impl Checksummed for Voids {
    fn computed(&self) -> u64 {
        self.saved.kept.iter().map(|void| checksum_of(&void)).fold(0, u64::wrapping_add)
    }

    fn stored(&self) -> u64 {
        self.checksum
    }
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct SavedVoids {
    /// How many there have ever been, which is the number of the newest.
    count: Guarded<u64>,
    kept: BTreeMap<u64, Attempt>,
    /// The floor of all providers that the hub has not heard of. A new provider starts with it.
    newcomers_floor: Guarded<u64>,
}

impl Voids {
    pub fn restore(SavedVoids { count, kept, newcomers_floor }: SavedVoids) -> Self {
        let saved = SavedVoids { count, kept: BTreeMap::new(), newcomers_floor };
        let mut voids = Self { saved, ..Self::default() };
        for (number, attempt) in kept {
            voids.keep(number, attempt);
        }
        voids
    }

    pub fn save(&self) -> SavedVoids {
        self.verified().saved.clone()
    }

    pub fn count(&self) -> u64 {
        *self.saved.count.get()
    }

    pub fn newcomers_floor(&self) -> Guarded<u64> {
        self.saved.newcomers_floor.clone()
    }

    /// Whether this copy was sent before a kept void of its voucher.
    pub fn is_void(&self, payment: &Payment) -> bool {
        let heard = payment.stamp.voids;
        heard < self.count()
            && self.newest.get(&voucher_of(payment.into())).is_some_and(|void| heard < *void)
    }

    fn keep(&mut self, number: u64, attempt: Attempt) {
        self.saved.kept.insert(number, attempt);
        self.checksum = self.checksum.wrapping_add(checksum_of(&(number, attempt)));
        self.newest.insert(voucher_of(attempt), number);
        self.by_provider.entry(attempt.provider).or_default().push_back(number);
    }

    /// Drops the provider's oldest void, and returns its number.
    fn drop_oldest(&mut self, provider: ProviderId) -> Option<u64> {
        let numbers = self.by_provider.get_mut(&provider)?;
        let number = numbers.pop_front()?;
        if numbers.is_empty() {
            self.by_provider.remove(&provider);
        }
        let attempt = self.saved.kept.remove(&number)?;
        self.checksum = self.checksum.wrapping_sub(checksum_of(&(number, attempt)));
        let voucher = voucher_of(attempt);
        if self.newest.get(&voucher) == Some(&number) {
            self.newest.remove(&voucher);
        }
        Some(number)
    }
}

impl Escrow {
    /// Ends every copy of `attempt`, and of other attempts at its voucher, that has been sent so far.
    pub(crate) fn void(&mut self, attempt: Attempt) {
        self.voids.saved.count.change(|count| *count += 1);
        self.voids.keep(self.voids.count(), attempt);
        self.head.record([self.voids.count(), u64::from_le_bytes(attempt.id)]);
        while self.voids.by_provider[&attempt.provider].len() > MAX_KEPT_PER_PROVIDER {
            self.raise_floor(attempt.provider);
        }
    }

    /// Call it after each batch. In the midst of one, a new floor would put off all the rest, and a
    /// sender would get only as many refusals in a round trip as the hub keeps voids.
    pub(crate) fn drop_surplus_voids(&mut self) {
        let most = MAX_KEPT.min(self.head.terms.limits.retry_horizon as usize);
        while self.voids.saved.kept.len() > most
            && let Some((_, oldest)) = self.voids.saved.kept.first_key_value()
        {
            self.raise_floor(oldest.provider);
        }
    }

    /// Turns the provider's oldest void into its floor.
    fn raise_floor(&mut self, provider: ProviderId) {
        let number = self.voids.drop_oldest(provider);
        let number = number.expect("a kept void is damaged: check this replica's memory");
        let floor = match provider.0 < self.providers.len() {
            true => &mut self.providers.change(provider.0).floor,
            false => &mut self.voids.saved.newcomers_floor,
        };
        floor.change(|floor| *floor = number.max(*floor));
    }

    /// Whether this copy was sent before a void that is no longer kept, and that may have been its own.
    pub(crate) fn is_below_floor(&self, payment: &Payment) -> bool {
        let heard = payment.stamp.voids;
        heard < self.voids.count()
            && self.providers.get(payment.provider.0).is_some_and(|it| heard < *it.floor.get())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic = "check this replica's memory"]
    fn a_damaged_void_is_never_saved() {
        let (account, provider) = (AccountIndex(1), ProviderId(2));
        let mut voids = Voids::default();
        voids.keep(1, Attempt { account, provider, total: Amount(3), id: [4; 8] });
        voids.saved.kept.get_mut(&1).unwrap().total.0 ^= 1;
        voids.save();
    }
}
