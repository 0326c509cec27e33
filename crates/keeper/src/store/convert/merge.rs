//! Adds members' stores to their holder's, as if that had made all the sales. It does no I/O.

use std::collections::{BTreeMap, BTreeSet};

use meterline_protocol::{AccountId, Amount, AttemptId};

use super::format10::{
    Contents, Hub, contradiction,
    records::{Member, Takings},
    replay::Replay,
};
use crate::{
    sales::Day,
    store::{
        db::{Fault, Result},
        state::Kept,
    },
};

/// With `others_are_lost`, it does without the stores that are missing.
pub fn merge(mut all: Contents, members: Vec<Contents>, others_are_lost: bool) -> Result<Contents> {
    let is_merger = !members.is_empty();
    for member in members {
        check_member(&all, &member)?;
        add_member(&mut all, member);
    }
    let missing = missing_members(&all);
    if !others_are_lost {
        check_complete(&all, &missing)?;
    }
    for (&id, hub) in &mut all.hubs {
        // The reports of a lost member stay in the count, or its earnings would make room under the cap.
        let reports = std::mem::take(&mut hub.record.count.members);
        for Member { takings, before, .. } in missing.iter().filter_map(|name| reports.get(name)) {
            hub.add_takings(takings, *before);
        }
        let tallies = missing.iter().filter_map(|name| hub.recoveries.saved.get(name));
        let tallied =
            tallies.flat_map(|it| &it.pairs).map(|(index, (takings, _))| (index, takings));
        for (&index, &takings) in tallied.chain(&hub.recoveries.inherited) {
            all.state.pairs.entry(AccountId { hub: id, index }).or_default().add(takings);
        }
    }
    // This makes an old copy of the holder's files from before, which lack the members' credit.
    all.log_end += u64::from(is_merger);
    credit_decided_attempts(all)
}

fn check_member(all: &Contents, member: &Contents) -> Result<()> {
    let (name, generation) = (member.owner.instance, member.owner.restored);
    if member.names.iter().any(|name| all.names.contains(name)) {
        let why = format!("store {name:016x} was given twice, or beside a copy of itself");
        return Err(Fault::Other(why));
    }
    let is_behind = all.hubs.iter().any(|(id, hub)| {
        let total = member.hubs.get(id).map_or(Amount::ZERO, |it| it.takings.total);
        let known = hub.record.count.members.get(&name).map(|it| (it.restored, it.reported));
        let earlier = hub.record.count.copies.get(&name).map(|it| (*it, Amount::ZERO));
        Some((generation, total)) < known.or(earlier)
    });
    if is_behind && !member.is_backup {
        return Err(Fault::Other(format!(
            "the store of member {name:016x} is an old copy, since its holder has heard of later \
             sales. Give its newest files. If they are lost, give a backup of this copy"
        )));
    }
    Ok(())
}

fn missing_members(all: &Contents) -> BTreeSet<u64> {
    let known = all.hubs.values().flat_map(|Hub { record, recoveries, .. }| {
        record.count.members.keys().chain(record.count.former.keys()).chain(recoveries.saved.keys())
    });
    known.copied().filter(|name| !all.names.contains(name)).collect()
}

fn check_complete(all: &Contents, missing: &BTreeSet<u64>) -> Result<()> {
    let lack = if all.is_member {
        "it is a member's store, which must be merged into its holder's".into()
    } else if !missing.is_empty() {
        let names = Vec::from_iter(missing.iter().map(|name| format!("{name:016x}"))).join(", ");
        format!(
            "these members' stores hold credit and receipts, and must be merged into it: {names}"
        )
    } else {
        return Ok(());
    };
    Err(Fault::Other(format!(
        "{lack}. Stop all instances, and run `meterline migrate-store` with the holder's store as \
         --receipts, and each member's as a --member. Add --lost only if one is lost for good. \
         Nothing was changed"
    )))
}

fn add_member(all: &mut Contents, Contents { owner, names, hubs, state, .. }: Contents) {
    all.names.extend(names);
    let records = BTreeMap::from_iter(hubs.iter().map(|(id, hub)| (*id, hub.record.upgrade())));
    let mut hubs_with_receipts = BTreeSet::new();
    for kept in state.receipts.into_values() {
        let (id, epoch) = (kept.voucher.account.hub, kept.receipt.statement.epoch);
        let Some(record) = records.get(&id) else { continue };
        if record.needs_receipt(epoch, kept.log_id) || record.is_covered(epoch, kept.log_id) {
            // The holder's checks of roots have not seen it, so it is open until the next one.
            Kept { log_id: all.log_end, ..kept }.add_to(&mut all.state.receipts);
            hubs_with_receipts.insert(id);
        }
    }
    for (id, theirs) in hubs {
        let ours = all.hubs.entry(id).or_default();
        ours.add_member(owner.instance, theirs, hubs_with_receipts.contains(&id));
    }
    all.state.signers.extend(state.signers);
    all.state.attempts.extend(state.attempts);
    for (signer, credit) in state.credit {
        *all.state.credit.entry(signer).or_default() += credit;
    }
    for (account, takings) in state.pairs {
        all.state.pairs.entry(account).or_default().add(takings);
    }
    for (day, sales) in state.days {
        all.state.days.entry(day).or_default().merge(sales);
    }
}

impl Hub {
    fn add_member(
        &mut self,
        name: u64,
        Self { mut takings, record, recoveries }: Self,
        is_open: bool,
    ) {
        let count = &self.record.count;
        let report = count.members.get(&name);
        // If it never joined this count, the base holds as much of its takings as a root does.
        let rooted = count.base.and(count.newest).map(|root| takings.upgrade().due(root.epoch));
        let before = report.map(|it| it.before).or(rooted).unwrap_or_default();
        // A backup has less than the member had reported.
        takings.total = takings.total.max(report.map_or(Amount::ZERO, |it| it.takings.total));
        if is_open {
            takings.checked = Amount::ZERO;
            self.record.is_retired = false;
        }
        self.add_takings(&takings, before);
        self.record.lost = self.record.lost.max(record.lost);
        self.recoveries.given.extend(recoveries.given);
        for (index, takings) in recoveries.inherited {
            self.recoveries.inherited.entry(index).or_default().add(takings);
        }
    }

    /// `before` is the part of a member's takings that the count's base holds already.
    fn add_takings(&mut self, theirs: &Takings, before: Amount) {
        let (ours, began) = (&mut self.takings, self.record.count.began);
        let late = |it: &Takings| if it.began == began { it.late } else { Amount::ZERO };
        (ours.late, ours.began) = (late(ours) + late(theirs), began);
        ours.total += theirs.total.saturating_sub(before);
        ours.checked += theirs.checked.saturating_sub(before);
        ours.fence = ours.fence.max(theirs.fence);
        for (&epoch, &amount) in &theirs.by_epoch {
            *ours.by_epoch.entry(epoch).or_default() += amount;
        }
    }
}

/// The holder has counted what it gave an attempt, even if that attempt's store never heard of it.
fn credit_decided_attempts(all: Contents) -> Result<Contents> {
    let mut replay = Replay::new(all.owner.ledger, all.state);
    for (id, &(_, amount)) in all.hubs.values().flat_map(|hub| &hub.recoveries.given) {
        replay.close_paid(AttemptId(*id), Some(amount), Day::today());
    }
    Ok(Contents { state: replay.finish().ok_or_else(contradiction)?, ..all })
}
