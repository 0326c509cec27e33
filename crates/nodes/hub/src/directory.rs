//! Every party's keys, readable from any thread.
//!
//! An account's keys never change and an id is never reused, so vouchers are checked without a
//! lock, and a lagging copy is incomplete but never wrong. Only a provider's key can be replaced.

use std::{
    ops::Range,
    sync::{
        OnceLock,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
};

use meterline_escrow::{AccountKeys, Escrow, Guarded, Head};
use meterline_host::prefetch;
use meterline_protocol::{AccountIndex, ProviderId, PublicKey};
use meterline_verify::{Key, Verifier};
use parking_lot::Mutex;
use tokio::sync::watch;

/// A key's table takes 6 KiB, so accounts beyond these get theirs only if they are used.
const PREPARED_AHEAD: u32 = 200_000;
const SIGNERS_A_PAGE: usize = 256;

/// It is prepared at its first use, and is `None` if it is weak.
type Signer = OnceLock<Option<Key>>;

#[derive(Default)]
pub struct Directory {
    providers: boxcar::Vec<Mutex<Guarded<PublicKey>>>,
    keys_replaced: AtomicU64,
    accounts: boxcar::Vec<Account>,
    /// All that a voucher's check reads. In pages, a signer's address is known without touching it.
    signers: boxcar::Vec<Box<[Signer; SIGNERS_A_PAGE]>>,
    /// Accounts below this are prepared, or about to be.
    prepared: Mutex<u32>,
}

pub struct Account {
    keys: Guarded<AccountKeys>,
}

impl Account {
    pub fn keys(&self) -> &AccountKeys {
        self.keys.get()
    }
}

impl Directory {
    /// Adds the parties that are new. Only the state machine's thread calls it.
    pub fn catch_up(&self, escrow: &Escrow) {
        while let Some(key) = escrow.provider_key(ProviderId(self.providers.count() as u32)) {
            self.providers.push(Mutex::new(Guarded::new(key)));
        }
        while let Some(keys) = escrow.account_keys(AccountIndex(self.accounts.count() as u32)) {
            self.add_account(keys);
        }
    }

    fn add_account(&self, keys: AccountKeys) {
        if self.accounts.count().is_multiple_of(SIGNERS_A_PAGE) {
            self.signers.push(Box::new([const { Signer::new() }; _]));
        }
        self.accounts.push(Account { keys: Guarded::new(keys) });
    }

    /// Copies these providers' keys again, since they may have been replaced (S9).
    pub fn refresh_providers(&self, escrow: &Escrow, providers: impl Iterator<Item = ProviderId>) {
        for provider in providers {
            if let Some(listed) = self.providers.get(provider.0 as usize)
                && let Some(key) = escrow.provider_key(provider)
            {
                // The count rises under the lock, so nobody sees the new key with the old count.
                let mut listed = listed.lock();
                *listed = Guarded::new(key);
                self.keys_replaced.fetch_add(1, SeqCst);
            }
        }
    }

    /// While this stays the same, so does every provider's key.
    pub fn keys_replaced(&self) -> u64 {
        self.keys_replaced.load(SeqCst)
    }

    pub fn provider_count(&self) -> u32 {
        self.providers.count() as u32
    }

    pub fn provider_key(&self, provider: ProviderId) -> Option<PublicKey> {
        Some(*self.providers.get(provider.0 as usize)?.lock().get())
    }

    pub fn account(&self, index: AccountIndex) -> Option<&Account> {
        self.accounts.get(index.0 as usize)
    }

    /// `None` if the account is unknown. Within that, `None` if the key is weak, which only a genesis
    /// file can bring about.
    pub fn signer(&self, index: AccountIndex) -> Option<Option<&Key>> {
        let signer = self.signers_place(index)?;
        // Not `get_or_init`: a receipt must not wait for a background thread that has no core.
        if signer.get().is_none() {
            let _ = signer.set(Key::prepare(&self.account(index)?.keys().signer.0));
        }
        Some(signer.wait().as_ref())
    }

    pub fn prepared_signer(&self, index: AccountIndex) -> Option<&Key> {
        self.signers_place(index)?.get()?.as_ref()
    }

    /// Call it before a voucher is refused for its signature, since no majority compares that (R8).
    pub fn verify_signer(&self, index: AccountIndex) {
        let pair = self.prepared_signer(index).zip(self.account(index));
        let is_sound = pair.is_none_or(|(key, account)| *key.bytes() == account.keys().signer.0);
        assert!(is_sound, "a signer's key has changed: check this replica's memory");
    }

    pub fn prefetch_signer(&self, index: AccountIndex) {
        self.signers_place(index).inspect(|signer| prefetch(*signer));
    }

    fn signers_place(&self, index: AccountIndex) -> Option<&Signer> {
        let index = index.0 as usize;
        Some(&self.signers.get(index / SIGNERS_A_PAGE)?[index % SIGNERS_A_PAGE])
    }

    pub fn account_count(&self) -> u32 {
        self.accounts.count() as u32
    }

    fn take_unprepared(&self) -> Option<Range<u32>> {
        let mut prepared = self.prepared.lock();
        let end = self.account_count().min(PREPARED_AHEAD).min(*prepared + 64);
        Some(std::mem::replace(&mut *prepared, end)..end).filter(|run| !run.is_empty())
    }
}

/// Prepares each signer's key as its account appears. Otherwise a replica that has just started
/// would spend its first seconds on tables, while vouchers pile up.
/// Several threads may share the work.
pub async fn prepare_ahead(directory: &Directory, mut head: watch::Receiver<Head>) {
    let mut verifier = Verifier::new();
    loop {
        let Some(run) = directory.take_unprepared() else {
            head.changed().await.expect("the sender outlives the directory");
            continue;
        };
        let signer = |index| directory.signer(AccountIndex(index))?;
        verifier.warm(&Vec::from_iter(run.filter_map(signer)));
        tokio::task::consume_budget().await;
    }
}

#[cfg(test)]
mod tests {
    use meterline_protocol::SecretKey;

    use super::*;

    #[test]
    #[should_panic = "check this replica's memory"]
    fn a_damaged_copy_of_a_signers_key_refuses_no_voucher() {
        let key = SecretKey::from_seed([1; 32]).public();
        let mut damaged = key.0;
        damaged[3] ^= 1;
        let (directory, index) = (Directory::default(), AccountIndex(0));
        directory.add_account(AccountKeys { owner: key, signer: key });
        directory.signers_place(index).unwrap().set(Some(Key::registered(&damaged))).unwrap();
        directory.verify_signer(index);
    }

    #[test]
    fn each_account_has_its_own_signer_and_the_next_has_none() {
        let key = |index: u32| SecretKey::from_seed([(index % 251) as u8; 32]).public();
        let directory = Directory::default();
        for index in 0..SIGNERS_A_PAGE as u32 + 2 {
            assert!(directory.signer(AccountIndex(index)).is_none());
            directory.add_account(AccountKeys { owner: key(0), signer: key(index) });
            let signer = directory.signer(AccountIndex(index)).flatten();
            assert_eq!(signer.map(Key::bytes), Some(&key(index).0));
        }
    }
}
