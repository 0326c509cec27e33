//! Says who keeps the ledger's anchor (R7): its hubs, and their validators.

use std::{io, sync::Once};

use meterline_host::Host;
use meterline_protocol::{Height, HubId, SecretKey, ledger::HubInfo};
use meterline_replica::{Anchoring, Committee, Keepers, founding_date};

use crate::machine::View;

/// A quorum of any one is enough for a start, so a few are enough.
const MOST_COMMITTEES: usize = 16;
/// Two foundings from the same files cannot see each other, and have the same id. A real one follows
/// soon on the writing, while a copy is usually made later.
const FOUND_WITHIN_MS: u64 = 24 * 3_600_000;
const TOO_OLD: &str = "these founding folders are over a day old. If they were ever started \
    elsewhere, each network would take the other's vouchers. Run `fleet write` again for a new \
    network, or `member adopt` if they never were";

/// Whether this folder is too old to found a ledger without an operator's word.
pub fn is_too_old_to_found(host: &Host) -> io::Result<bool> {
    let age_ms = |date| host.system.unix_ms().saturating_sub(date);
    Ok(founding_date::read(host)?.is_some_and(|date| age_ms(date) > FOUND_WITHIN_MS))
}

pub fn of(key: SecretKey, view: View, is_too_old: bool) -> Anchoring {
    let complaint = Once::new();
    let keepers = move || {
        let latest = view.latest();
        let needs_adoption = is_too_old && latest.height() == Height(0);
        if needs_adoption {
            complaint.call_once(|| tracing::error!("{TOO_OLD}"));
        }
        let (ledger, hubs) = latest
            .read(|chain| (chain.book().ledger(), Vec::from_iter(chain.book().hubs(HubId(0)))));
        // A hub may have been frozen because its key was stolen, or because it is gone.
        let live = hubs.iter().filter(|hub| hub.frozen.is_none()).take(MOST_COMMITTEES);
        let replicas = live.map(|hub| Committee::of_replicas(hub.key, &hub.addresses));
        let committees = [replicas.collect(), validators_of(hubs)].concat();
        Keepers { ledger, hub: None, committees, needs_adoption }
    };
    Anchoring { key, keepers: Box::new(keepers) }
}

/// Those of hubs that have run come first, and of those the ones that are not frozen.
fn validators_of(mut hubs: Vec<HubInfo>) -> Vec<Committee> {
    hubs.sort_by_key(|hub| (hub.newest.is_none(), hub.frozen.is_some()));
    let mut committees = Vec::new();
    for hub in hubs {
        let committee = Committee::new(&hub.validators, hub.quorum, hub.newest.is_some());
        if committees.len() < MOST_COMMITTEES && !committees.contains(&committee) {
            committees.push(committee);
        }
    }
    committees
}
