//! The book of a program on a chain, whose tables are in a [`Storage`].

mod map;

use alloc::boxed::Box;

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{
    AccountId, Amount, Height, HubId, LedgerId, ProviderId, PublicKey, encode, feed::Event,
    ledger::Terms,
};

pub(super) use self::map::OrdMap;
use super::{Book, Exits, Floats, Head, Hub, Key, Storage, reservations::Reservations};

/// A chain stores no feed. Each mirror's book rebuilds it.
pub(super) struct Feed;

impl Feed {
    pub fn tell(&mut self, _: Option<HubId>, _: Height, _: Event) {}
}

#[derive(Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Counts {
    hubs: u32,
    live_hubs: u32,
    providers: u32,
}

fn read<V: BorshDeserialize>(storage: &dyn Storage, key: Key) -> Option<V> {
    if matches!(key, Key::Account(id) if !storage.reaches(id) && !is_open(storage, id)) {
        return None;
    }
    Some(borsh::from_slice(&storage.read(key)?).expect("a stored row decodes"))
}

/// An account's place does not follow from its id, so only its hub's count can show it absent.
#[inline(never)]
fn is_open(storage: &dyn Storage, id: AccountId) -> bool {
    read(storage, Key::Hub(id.hub)).is_some_and(|hub: Hub| id.index.0 < hub.accounts)
}

impl Book {
    /// The book in `storage`, making block `now`. It is boxed because a stack frame holds 4 KiB.
    #[inline(never)]
    pub fn over(
        storage: &'static dyn Storage,
        ledger: LedgerId,
        admin: PublicKey,
        terms: Terms,
        now: Height,
    ) -> Box<Self> {
        Box::new(Self {
            head: Head { ledger, admin: Some(admin), terms, now, burned: Amount::ZERO },
            balances: OrdMap::new(storage, Key::Balance),
            validators: OrdMap::new(storage, Key::Validator),
            hubs: OrdMap::new(storage, Key::Hub),
            paused: OrdMap::new(storage, Key::Paused),
            providers: OrdMap::new(storage, Key::Provider),
            provider_ids: OrdMap::new(storage, Key::ProviderId),
            replaced_keys: OrdMap::new(storage, Key::ReplacedKey),
            accounts: OrdMap::new(storage, Key::Account),
            moves: OrdMap::new(storage, Key::Moves),
            account_ids: OrdMap::new(storage, Key::AccountId),
            roots: OrdMap::new(storage, Key::Root),
            paid: OrdMap::new(storage, Key::Paid),
            repaid: OrdMap::new(storage, Key::Repaid),
            floats: Floats {
                all: OrdMap::new(storage, Key::Float),
                refunded: OrdMap::new(storage, Key::Refunded),
                secured: OrdMap::new(storage, Key::Secured),
            },
            exits: Exits {
                presented: OrdMap::new(storage, Key::Presented),
                charged: OrdMap::new(storage, Key::Charged),
                recovered: OrdMap::new(storage, Key::Recovered),
                reservations: Reservations {
                    totals: OrdMap::new(storage, Key::Reserved),
                    by_account: OrdMap::new(storage, Key::Reserving),
                    free_to_settle: OrdMap::new(storage, Key::FreeToSettle),
                },
            },
            feed: Feed,
        })
    }

    /// Writes what has changed to the storage.
    #[inline(never)]
    pub fn commit(self: Box<Self>) {
        self.commit_indexes();
        // Every field is named, so that a new table cannot be forgotten.
        let Self {
            head: _,
            balances,
            validators,
            hubs,
            paused,
            providers,
            provider_ids,
            replaced_keys,
            accounts,
            moves,
            account_ids,
            roots,
            paid,
            repaid,
            floats: Floats { all: floats, refunded, secured },
            exits,
            feed: _,
        } = &*self;
        let Exits { presented, charged, recovered, reservations } = exits;
        let Reservations { totals, by_account, free_to_settle } = reservations;
        balances.commit();
        validators.commit();
        hubs.commit();
        paused.commit();
        providers.commit();
        provider_ids.commit();
        replaced_keys.commit();
        account_ids.commit();
        accounts.commit();
        moves.commit();
        roots.commit();
        paid.commit();
        repaid.commit();
        floats.commit();
        refunded.commit();
        secured.commit();
        presented.commit();
        charged.commit();
        recovered.commit();
        totals.commit();
        by_account.commit();
        free_to_settle.commit();
    }

    fn commit_indexes(&self) {
        let mut counts = self.counts();
        let live = |hub: Option<&Hub>| u32::from(hub.is_some_and(|hub| hub.frozen.is_none()));
        for (id, before, after) in self.hubs.changes() {
            if let (None, Some(hub)) = (before, after) {
                counts.hubs += 1;
                self.storage().write(Key::HubId(hub.key), Some(&encode(&id)));
            }
            counts.live_hubs = counts.live_hubs + live(after) - live(before);
        }
        counts.providers += self.providers.changes().filter(|row| row.1.is_none()).count() as u32;
        if counts != self.counts() {
            self.storage().write(Key::Counts, Some(&encode(&counts)));
        }
    }

    fn storage(&self) -> &dyn Storage {
        self.hubs.storage
    }

    fn counts(&self) -> Counts {
        read(self.storage(), Key::Counts).unwrap_or_default()
    }

    pub(super) fn hub_counts(&self) -> (usize, usize) {
        let counts = self.counts();
        (counts.hubs as usize, counts.live_hubs as usize)
    }

    pub(super) fn hub_with_key(&self, key: PublicKey) -> Option<HubId> {
        read(self.storage(), Key::HubId(key))
    }

    pub(super) fn first_reserving(&self, account: AccountId) -> Option<ProviderId> {
        self.storage().first_reserving(account)
    }

    pub(super) fn provider_count(&self) -> u32 {
        self.counts().providers
    }
}
