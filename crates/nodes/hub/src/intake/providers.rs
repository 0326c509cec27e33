//! Remembers which providers a connection may act for, since looking up a key for each voucher is slow.

use foldhash::HashSet;
use meterline_protocol::{ProvenProviders, ProviderId, hub::Goodbye};

use crate::directory::Directory;

/// The providers that have passed [`ProvenProviders::check`] since any key was last replaced.
#[derive(Default)]
pub struct CheckedProviders {
    keys_replaced: u64,
    providers: HashSet<ProviderId>,
}

impl CheckedProviders {
    pub fn check(
        &mut self,
        provider: ProviderId,
        proven: &ProvenProviders,
        directory: &Directory,
    ) -> Result<(), Goodbye> {
        let keys_replaced = directory.keys_replaced();
        if std::mem::replace(&mut self.keys_replaced, keys_replaced) != keys_replaced {
            self.providers.clear();
        }
        if !self.providers.contains(&provider) {
            proven.check(provider, directory.provider_key(provider))?;
            self.providers.insert(provider);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use meterline_escrow::Command;
    use meterline_protocol::{
        Height, PublicKey,
        feed::{Cursor, Event, Page},
    };

    use super::*;
    use crate::testing::TestHub;

    #[tokio::test]
    async fn a_provider_that_has_passed_fails_once_its_key_is_replaced() {
        let (mut test, _seals) = TestHub::new().await;
        let (view, provider) = (test.hub.view.clone(), ProviderId(1));
        let key = view.directory.provider_key(provider).unwrap();
        let proven = ProvenProviders::new(test.hub.config.network.ledger, key);
        let mut checked = CheckedProviders::default();
        let mut check = || checked.check(provider, &proven, &view.directory).is_ok();
        assert_eq!([check(), check()], [true; 2]);

        let [from, to] = [1, 2].map(|height| Cursor { height: Height(height), offset: 0 });
        let events = vec![Event::ProviderKeyReplaced { provider, key: PublicKey([7; 32]) }];
        test.apply(&Command::Ledger(Page { from, to, events }));
        assert_eq!([check(), check()], [false; 2]);
    }
}
