//! Copies the providers' rates and the operator's rules from one hub, and its [keys](crate::hub_keys) if need be.
//!
//! A relay counts no rates itself. So a provider is established at a relay that has just started,
//! and at the relay that it moves to when its own fails.
//!
//! While vouchers wait at the relay, it also asks whether they wait at the hub.

use std::{
    sync::{Arc, Weak, atomic::Ordering::Relaxed},
    time::Duration,
};

use meterline_client::{Inquirer, Trouble};
use meterline_listener::Rates;
use meterline_protocol::{
    ProviderId,
    hub::{Finding, Query},
};
use tokio::{sync::Notify, time::sleep};

use crate::{directory::Directory, upstream::Upstream};

/// How often the links' queues are looked at. They are overloaded if they are in use twice in a row.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
pub const QUERY_TIMEOUT: Duration = Duration::from_secs(3);

/// Asks for all pages at once when it starts, and then for one at a time. It ends when the relay
/// drops the hub.
pub async fn follow(
    upstream: Weak<Upstream>,
    directory: Arc<Directory>,
    mut inquirer: Inquirer,
    hub_is_missing: Arc<Notify>,
) -> Option<()> {
    let rates = upstream.upgrade()?.rates.clone();
    let keys = upstream.upgrade()?.keys.clone();
    let mut from = ProviderId(0);
    let mut has_all_pages = false;
    let mut is_overloaded = false;
    // A rule holds only for a provider that has a rate.
    let mut knows_providers = false;
    loop {
        knows_providers |= directory.is_current();
        rates.grow_to(directory.provider_count());
        let decided = upstream.upgrade()?.decided();
        let copied = copy(&mut inquirer, &rates, from, is_overloaded).await;
        let has_failed = matches!(copied, Err(Trouble::Silent | Trouble::Unreachable(_)));
        note_silence(&*upstream.upgrade()?, has_failed, decided);
        if let Ok(next) = copied {
            upstream.upgrade()?.has_rules.store(knows_providers, Relaxed);
            from = next.unwrap_or_default();
            has_all_pages |= next.is_none() && directory.is_current();
            if next.is_some() && !has_all_pages {
                continue;
            }
        } else {
            // A hub hangs up on a relay that it no longer lists.
            hub_is_missing.notify_one();
        }
        // If it fails, the next round asks for the same page.
        let _ = keys.update(&directory, &mut inquirer).await;
        if is_overloaded && inquirer.finds_a_queue().await {
            upstream.upgrade()?.note_queue_at_hub();
        }
        is_overloaded = true;
        for _ in 0..2 {
            sleep(SAMPLE_INTERVAL).await;
            is_overloaded &= upstream.upgrade()?.statuses().any(|status| status.is_backlogged);
        }
    }
}

fn note_silence(upstream: &Upstream, has_failed: bool, decided_before: u64) {
    let is_silent = has_failed && upstream.is_connected() && upstream.decided() == decided_before;
    upstream.is_silent.store(is_silent, Relaxed);
}

/// Copies one page of rates, and the rules if they have changed. Returns where the next page begins.
async fn copy(
    inquirer: &mut Inquirer,
    rates: &Rates,
    from: ProviderId,
    is_overloaded: bool,
) -> Result<Option<ProviderId>, Trouble> {
    let off_topic = || Trouble::Nonsense("an answer to another question".into());
    let found = inquirer.ask(Query::Rates { from, is_overloaded }, QUERY_TIMEOUT).await?;
    let Finding::Rates { page, rules_version } = found else { return Err(off_topic()) };
    rates.copy(&page);
    if rules_version > rates.rules_version() {
        let found = inquirer.ask(Query::Rules, QUERY_TIMEOUT).await?;
        let Finding::Rules(rules) = found else { return Err(off_topic()) };
        rates.follow(&rules);
    }
    Ok(page.next)
}
