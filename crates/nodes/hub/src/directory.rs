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

#[derive(Default)]
pub struct Directory {
    providers: boxcar::Vec<Mutex<Guarded<PublicKey>>>,
    keys_replaced: AtomicU64,
    accounts: boxcar::Vec<Account>,
    /// Accounts below this are prepared, or about to be.
    prepared: Mutex<u32>,
}

pub struct Account {
    keys: Guarded<AccountKeys>,
    signer: OnceLock<Option<Key>>,
}

impl Account {
    pub fn keys(&self) -> &AccountKeys {
        self.keys.get()
    }

    /// Call it before a voucher is refused for its signature, since no majority compares that (R8).
    pub fn verify_signer(&self) {
        let is_sound = self.signer().is_none_or(|key| *key.bytes() == self.keys().signer.0);
        assert!(is_sound, "a signer's key has changed: check this replica's memory");
    }

    /// `None` if the key is weak, which only a genesis file can bring about.
    pub fn signer(&self) -> Option<&Key> {
        // Not `get_or_init`: a receipt must not wait for a background thread that has no core.
        if self.signer.get().is_none() {
            let _ = self.signer.set(Key::prepare(&self.keys().signer.0));
        }
        self.signer.wait().as_ref()
    }

    pub fn prepared_signer(&self) -> Option<&Key> {
        self.signer.get()?.as_ref()
    }
}

impl Directory {
    /// Adds the parties that are new. Only the state machine's thread calls it.
    pub fn catch_up(&self, escrow: &Escrow) {
        while let Some(key) = escrow.provider_key(ProviderId(self.providers.count() as u32)) {
            self.providers.push(Mutex::new(Guarded::new(key)));
        }
        while let Some(keys) = escrow.account_keys(AccountIndex(self.accounts.count() as u32)) {
            self.accounts.push(Account { keys: Guarded::new(keys), signer: OnceLock::new() });
        }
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

    pub fn prefetch_signer(&self, index: AccountIndex) {
        self.account(index).inspect(|account| prefetch(&account.signer));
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
        let signer = |index| directory.account(AccountIndex(index))?.signer();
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
        let keys = Guarded::new(AccountKeys { owner: key, signer: key });
        Account { keys, signer: Some(Key::registered(&damaged)).into() }.verify_signer();
    }
}
