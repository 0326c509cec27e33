//! A provider's exposure at one hub, and the cap on it (S5). This module does no I/O.
//!
//! Exposure is all that the provider has taken on the hub's receipts, as work or as credit, less
//! what it has earned in a root on the ledger. Both are running totals, so a hub gains nothing by
//! repeating or backdating a receipt, or by posting empty roots.
//!
//! Instances share one [`Count`] by the escrow method: the instance that holds it grants each
//! member an allowance out of the room under the cap, and members take payments within their
//! allowances without asking. What is granted and what is given back are running totals too, so a
//! lost, repeated or late message does no harm.

mod member;
mod record;
mod takings;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{Amount, Epoch, Height};

use self::member::Member;
pub use self::{
    record::{Checked, HubRecord},
    takings::Takings,
};
use crate::doubt::Released;

/// The default cap is never below 1,000.00.
pub const MIN_DEFAULT_CAP: Amount = Amount(1_000_000_000);
/// The default cap is the takings of this long a time.
const CAP_WINDOW_MS: u64 = 10 * 60 * 1000;
const SAMPLE_INTERVAL_MS: u64 = 10 * 1000;
/// No store takes more than this at one hub, whatever its cap. It keeps all sums far from overflow.
const MAX_LIMIT: Amount = Amount(1 << 55);

/// The provider's leaf in one root.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Earnings {
    pub epoch: Epoch,
    pub earned: Amount,
}

/// What the count allows one store, and what it says about the hub.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Allowance {
    /// The store's [`Takings::used`] may rise to this.
    pub limit: Amount,
    /// How much more a member could be granted just now.
    pub spare: Amount,
    pub cap: Amount,
    /// The exposure of all instances, as far as they have reported.
    pub exposure: Amount,
    pub root: RootCheck,
}

/// How a root's sum for the provider compares with what all its instances took up to that epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RootCheck {
    /// No root has been read yet.
    #[default]
    Unknown,
    /// The root's sum pays for all of it, so those receipts are no longer open.
    Covers(Epoch),
    /// It may not. The receipts must be compared with their pairs' leaves, one by one.
    Suspect(Epoch),
}

/// The count of a provider's exposure at one hub, over this store and its members.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Count {
    pub newest: Option<Earnings>,
    previous: Option<Earnings>,
    /// What the provider had earned before this count began. It is set by the first root read.
    base: Option<Amount>,
    /// The epoch of that root.
    began: Option<Epoch>,
    /// The hub's newest root when the count was restarted. An older one cannot set the base, or all
    /// that was earned in between would become room.
    not_before: Epoch,
    /// If this count follows another in the same store, the part of the base that the old one can
    /// account for. The rest may be steps whose answers were lost.
    explained: Option<Amount>,
    /// The part of that which the old count's members took in each epoch. The base holds only the
    /// epochs up to its own, so the rest is taken off when it is set.
    explained_by_epoch: BTreeMap<Epoch, Amount>,
    /// Whether another store held the count after the old one. Its sales are not explained either.
    is_after_another: bool,
    /// All the earnings that the previous holder's count can account for, once that store has joined.
    pub handover: Option<Handover>,
    /// The prices of the attempts that each instance had open when it began to count here.
    undecided: Amount,
    /// The part of our own total that the base assumes its root to hold.
    assumed: Amount,
    /// What all instances took before they began to count here, and no root held at that time.
    brought: Amount,
    /// The takings of all instances over time, by our own clock, oldest first.
    samples: VecDeque<Sample>,
    members: BTreeMap<u64, Member>,
    /// The last reports of the members of earlier counts, until a root is known to hold their receipts.
    former: BTreeMap<u64, Takings>,
    /// The [`Report::restored`] of the copy that was last in use, for each of those that was restored.
    copies: BTreeMap<u64, u64>,
    /// What those members could take without reporting.
    released: Released,
    /// Whether the hub is known to be frozen.
    is_frozen: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Sample {
    unix_ms: u64,
    taken: Amount,
}

/// What a former holder tells the next one about its count.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Handover {
    /// All the earnings that the count can account for.
    all: Takings,
    /// The part of those that was not taken under that count.
    earlier: Amount,
}

/// A member's report to the holder of the count.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Report {
    pub instance: u64,
    /// When its store was restored from a backup, or zero. This tells copies of one store apart.
    pub restored: u64,
    /// If it was adopted, the copy whose newest files its provider says that it has.
    pub adopted_from: Option<u64>,
    /// Whether that copy has taken the place of all earlier ones. If not, it does so for a `need`.
    pub is_in_use: bool,
    pub knows_of_freeze: bool,
    /// Its [`Count::hand_over`], if it has held a count. Only the store that followed it takes that.
    pub handover: Option<Handover>,
    pub takings: Takings,
    /// The step of a receipt that does not fit in its allowance, or zero. A member that is about
    /// to stop sends `None`, and is granted nothing.
    pub need: Option<Amount>,
}

impl Report {
    fn replaces_earlier_copies(&self) -> bool {
        self.is_in_use || self.need > Some(Amount::ZERO)
    }
}

/// The answer to a [`Report`].
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Grant {
    pub allowance: Allowance,
    /// The highest total that this copy has reported. Each was synced first, so only an old copy has less.
    pub reported: Amount,
    /// The most that any copy has ever reported. They matter to a backup.
    pub total: Amount,
    pub set_aside: Amount,
    /// The holder's [`Takings::fence`], which matters to a member that was away when it was raised.
    pub fence: Option<Epoch>,
    pub attempt_fence: Option<Epoch>,
    pub began: Option<Epoch>,
}

impl Count {
    pub fn note_root(&mut self, root: Earnings, own: &Takings) {
        if self.newest.is_none_or(|newest| newest.epoch < root.epoch) {
            self.previous = self.newest.replace(root);
            self.former.retain(|_, takings| takings.may_be_beyond(root.epoch));
        }
        if let (None, Some(root)) = (self.base, self.newest)
            && root.epoch >= self.not_before
        {
            let due = self.due(root.epoch, own);
            self.base = Some(root.earned.saturating_sub(due));
            self.began = Some(root.epoch);
            let unrooted =
                std::mem::take(&mut self.explained_by_epoch).split_off(&root.epoch.next());
            self.explained =
                self.explained.map(|it| it.saturating_sub(sum(unrooted.into_values())));
            self.assumed = own.due(root.epoch);
            self.brought += own.beyond(root.epoch);
        }
    }

    /// Forgets all but the earnings. The count starts afresh at the root of `rooted`, or a later one.
    pub fn restart(&mut self, rooted: Epoch) {
        *self = Self { newest: self.newest, not_before: rooted, ..Self::default() };
    }

    /// The count that follows this one when its store is named anew. `undecided` is what the store's
    /// open attempts come to. The hub's newest root has `seen` that block, and the ledger is at `now`.
    pub fn successor(
        &self,
        rooted: Epoch,
        (seen, now): (Height, Height),
        undecided: Amount,
        own: &Takings,
    ) -> Self {
        let by_members = self.taken(&Takings::default());
        let explained = self.explained_base(own).map(|it| it + by_members).or(self.explained);
        let mut explained_by_epoch = self.explained_by_epoch.clone();
        for member in self.members.values().filter(|_| self.base.is_some()) {
            for (&epoch, &amount) in &member.takings.by_epoch {
                *explained_by_epoch.entry(epoch).or_default() += amount;
            }
        }
        let mut former = self.former.clone();
        let mut copies = self.copies.clone();
        copies.extend(self.members.iter().map(|(&instance, member)| (instance, member.restored)));
        copies.retain(|_, restored| *restored > 0);
        let mut released = self.released.carried_over(seen, now);
        for (&instance, member) in &self.members {
            released.add(
                instance,
                member.restored,
                member.unused(),
                member.forfeited - member.vouched,
            );
            let known = former.entry(instance).or_default();
            if member.takings.total >= known.total {
                *known = member.takings.clone();
            }
        }
        Self {
            not_before: rooted,
            explained,
            explained_by_epoch,
            is_after_another: self.is_after_another && self.base.is_none(),
            undecided,
            former,
            copies,
            released,
            ..Self::default()
        }
    }

    pub fn note_other_holder(&mut self) {
        self.is_after_another = true;
    }

    /// All the earnings that this count can account for, for the store that holds the next one.
    pub fn hand_over(&self, own: &Takings) -> Handover {
        // A count that has read no root has sold nothing, so it passes on what the one before it knew.
        if let (None, Some(explained), false) = (self.base, self.explained, self.is_after_another) {
            let mut by_epoch = self.explained_by_epoch.clone();
            for (&epoch, &amount) in &own.by_epoch {
                *by_epoch.entry(epoch).or_default() += amount;
            }
            let all = Takings { total: explained + own.total, by_epoch, ..Takings::default() };
            return Handover { earlier: all.total, all };
        }
        // If it knows nothing of that either, it vouches for no surplus.
        let base = self.explained_base(own).unwrap_or(Amount::MAX);
        let mut all = Takings { total: base.saturating_add(self.taken(own)), ..Takings::default() };
        for takings in self.members.values().map(|member| &member.takings).chain([own]) {
            for (&epoch, &amount) in &takings.by_epoch {
                *all.by_epoch.entry(epoch).or_default() += amount;
            }
        }
        Handover { all, earlier: sum([base, self.assumed, self.brought]) }
    }

    /// Whether this count, or one that it follows in the same store, has read a root.
    pub fn has_history(&self) -> bool {
        self.base.is_some() || self.explained.is_some()
    }

    /// Whether a handover could bring more for the attempts that were open when this count began.
    pub fn needs_handover(&self) -> bool {
        self.handover.is_none() && self.undecided > Amount::ZERO
    }

    /// What this count could not account for may still be owed, and late steps are in the takings.
    fn explained_base(&self, own: &Takings) -> Option<Amount> {
        self.base.map(|base| base.saturating_sub(self.late(own).max(self.unexplained(base))))
    }

    /// Whether an instance must say what its open attempts come to, before it joins.
    pub fn asks_for_undecided(&self, instance: u64, has_predecessor: bool) -> bool {
        (self.explained.is_some() || has_predecessor) && !self.members.contains_key(&instance)
    }

    pub fn note_undecided(&mut self, amount: Amount) {
        self.undecided = self.undecided.saturating_add(amount);
    }

    pub fn began(&self) -> Option<Epoch> {
        self.began
    }

    /// Samples the takings for the default cap, and forgets the samples that no longer bear on it.
    pub fn note_time(&mut self, unix_ms: u64, own: &Takings) {
        // If the clock has gone back, or this reading is late, no time counts as having passed.
        let back = self.samples.back().map_or(0, |last| last.unix_ms.saturating_sub(unix_ms));
        self.samples.retain(|sample| sample.unix_ms >= back);
        self.samples.iter_mut().for_each(|sample| sample.unix_ms -= back);
        if self.samples.back().is_none_or(|last| unix_ms - last.unix_ms >= SAMPLE_INTERVAL_MS) {
            self.samples.push_back(Sample { unix_ms, taken: self.taken(own) });
        }
        if let Some((start, _)) = self.window() {
            self.samples.retain(|sample| sample.unix_ms >= start.unix_ms);
        }
    }

    /// The allowance of the store that holds the count. `cap` is `None` for the default.
    ///
    /// There is no room until a root has been read. That root could not show whether it pays for
    /// what we took before reading it, so a dishonest hub would keep that much besides the cap.
    pub fn allowance(&self, own: &Takings, cap: Option<Amount>) -> Allowance {
        let cap = cap.unwrap_or_else(|| self.default_cap());
        let limit = match self.base {
            Some(_) => self.earned().min(MAX_LIMIT) + cap.min(MAX_LIMIT),
            None => Amount::ZERO,
        };
        Allowance {
            limit: limit.min(MAX_LIMIT),
            spare: Amount::ZERO,
            cap,
            exposure: self.taken(own).saturating_sub(self.earned()),
            root: self.check(own, own.checked < self.assumed),
        }
    }

    /// Takes a member's report, and grants it what it needs and what its traffic calls for.
    /// `rooted` is the epoch of the hub's newest root.
    pub fn grant(
        &mut self,
        report: &Report,
        own: &mut Takings,
        cap: Option<Amount>,
        rooted: Epoch,
    ) -> Grant {
        // A backup on trial is told how things stand, and changes nothing.
        if report.restored > self.copy_in_use(report.instance) && !report.replaces_earlier_copies()
        {
            return self.clone().take_report(report, &mut own.clone(), cap, rooted);
        }
        self.take_report(report, own, cap, rooted)
    }

    fn take_report(
        &mut self,
        report: &Report,
        own: &mut Takings,
        cap: Option<Amount>,
        rooted: Epoch,
    ) -> Grant {
        let restored = self.copy_in_use(report.instance);
        let mut member = match self.members.remove(&report.instance) {
            Some(mut member) => {
                if report.restored > member.restored && report.takings.began != self.began {
                    member.note_earlier_takings(report.takings.due(rooted));
                }
                member
            }
            None => {
                self.brought += report.takings.beyond(rooted);
                Member { before: report.takings.due(rooted), restored, ..Member::default() }
            }
        };
        self.released.note_report(report.instance, report.restored);
        // Files that are behind a report are not the newest, whatever their provider says.
        let former = self.former.get(&report.instance);
        let is_newest = [&member.takings].into_iter().chain(former).all(|known| {
            report.takings.total >= known.total && report.takings.set_aside >= known.set_aside
        });
        if let Some(copy) = report.adopted_from.filter(|_| is_newest) {
            self.released.note_report(report.instance, copy);
        }
        member.has_left &= report.need.is_none();
        member.hear(&report.takings);
        if report.restored > member.restored && report.replaces_earlier_copies() {
            member.replace_copy(report, is_newest);
            // No round of recovery so far has waited for this copy's attempts.
            member.attempt_fence = member.attempt_fence.max(own.fence);
        }
        let is_in_use = report.restored == member.restored;
        let mut reported = Amount::ZERO;
        if is_in_use {
            member.reported = member.reported.max(report.takings.total);
            reported = member.reported;
        }
        let others = sum(self.members.values().map(Member::held));

        let Allowance { limit, cap: whole_cap, .. } = self.allowance(own, cap);
        let mut spare = limit.saturating_sub(own.total + others + member.held());
        // After a freeze there is room only for receipts that were under way, and not for new sales.
        if self.is_frozen && !report.knows_of_freeze {
            spare = Amount::ZERO;
        }
        let unused = member.unused();
        // Allowances that are merely in hand never come to more than half of the cap.
        let fair_share = Amount(whole_cap.0 / 2 / (self.members.len() as u64 + 1));
        let in_hand = match report.knows_of_freeze {
            true => Amount::ZERO,
            false => member.takings.recent().min(fair_share),
        };
        let wanted = match report.need.filter(|_| is_in_use) {
            Some(need) if need <= unused + spare => in_hand + need,
            Some(_) => in_hand,
            None => Amount::ZERO,
        };
        let granted = wanted.saturating_sub(unused).min(spare);
        member.limit += granted;
        spare -= granted;
        own.set_aside = others + member.held();

        let Takings { total, set_aside, .. } = member.takings;
        let attempt_fence = member.attempt_fence;
        let limit = if is_in_use { member.limit - member.forfeited } else { Amount::ZERO };
        let is_assumed = report.takings.checked < member.before;
        self.members.insert(report.instance, member);
        let root = self.check(own, is_assumed);
        Grant {
            allowance: Allowance { limit, spare, root, ..self.allowance(own, cap) },
            reported,
            total,
            set_aside,
            fence: own.fence,
            attempt_fence,
            began: self.began,
        }
    }

    /// The members that have ever reported on this hub.
    pub fn members(&self) -> impl Iterator<Item = u64> {
        self.members.keys().copied()
    }

    pub fn has_left(&self, instance: u64) -> bool {
        self.members.get(&instance).is_some_and(|member| member.has_left)
    }

    /// Notes that a member will take nothing until it next reports.
    pub fn note_leaving(&mut self, instance: u64) {
        if let Some(member) = self.members.get_mut(&instance) {
            member.has_left = true;
        }
    }

    /// Notes whether a member that is leaving has open attempts.
    pub fn note_left_attempts(&mut self, instance: u64, has_any: bool) {
        if let Some(member) = self.members.get_mut(&instance) {
            member.left_attempts = has_any;
        }
    }

    /// Whether a later backup of the reporting store has taken its place.
    pub fn has_replaced(&self, report: &Report) -> bool {
        self.copy_in_use(report.instance) > report.restored
    }

    /// Notes that a copy which was replaced is running. It may be spending what it had in hand.
    pub fn note_old_copy(&mut self, instance: u64) {
        if let Some(member) = self.members.get_mut(&instance) {
            member.vouched = Amount::ZERO;
        }
    }

    fn copy_in_use(&self, instance: u64) -> u64 {
        let present = self.members.get(&instance).map(|member| &member.restored);
        present.or(self.copies.get(&instance)).copied().unwrap_or(0)
    }

    /// A member's newest report to this count.
    pub fn report_of(&self, instance: u64) -> Option<&Takings> {
        self.members.get(&instance).map(|member| &member.takings)
    }

    pub fn note_freeze(&mut self) {
        self.is_frozen = true;
    }

    /// The most that members can have taken beyond what they have reported, or can yet take.
    pub fn unreported(&self) -> Amount {
        sum(self
            .members
            .values()
            .map(|member| member.limit.saturating_sub(member.takings.used() + member.vouched)))
    }

    /// The same for the members of earlier counts, beyond a root that has `seen` that block.
    pub fn released(&self, seen: Height) -> Amount {
        self.released.beyond(seen)
    }

    /// Whether a member may have receipts that the root of `epoch` does not hold.
    pub fn has_members_beyond(&self, epoch: Epoch) -> bool {
        let is_beyond = |member: &Member| member.takings.beyond(epoch) > Amount::ZERO;
        self.unreported() > Amount::ZERO
            || self.members.values().any(is_beyond)
            || self.left_behind(epoch) > Amount::ZERO
    }

    /// The last reports of the present and former members whose receipts the root of `epoch` may lack.
    pub fn open_reports(&self, epoch: Epoch) -> BTreeMap<u64, &Takings> {
        let present = self.members.iter().map(|(instance, member)| (instance, &member.takings));
        let mut all = Vec::from_iter(self.former.iter().chain(present));
        all.retain(|(_, it)| it.may_be_beyond(epoch));
        all.sort_by_key(|(_, it)| it.total);
        all.into_iter().map(|(&instance, takings)| (instance, takings)).collect()
    }

    /// What members took beyond the root of `epoch` in earlier counts, and have not reported here.
    fn left_behind(&self, epoch: Epoch) -> Amount {
        sum(self.former.iter().map(|(instance, takings)| {
            let reported = self.members.get(instance).map(|member| member.takings.beyond(epoch));
            takings.beyond(epoch).saturating_sub(reported.unwrap_or_default())
        }))
    }

    /// Notes that the steps up to `epoch` may be given as credit without the members that have
    /// left. Such a member has no allowance, so it hears of this before it can take a receipt.
    pub fn fence_those_that_left(&mut self, epoch: Epoch) {
        for member in self.members.values_mut().filter(|member| member.has_left) {
            member.attempt_fence = member.attempt_fence.max(Some(epoch));
        }
    }

    /// The part of an instance's takings that was earned before it joined this count.
    pub fn taken_before_joining(&self, instance: u64) -> Amount {
        self.members.get(&instance).map_or(Amount::ZERO, |member| member.before)
    }

    /// The part of all earnings that is for this count's payments, unless no root has been read yet.
    ///
    /// That includes the payments that were under way when it began, although its base holds them.
    /// The cap makes no such allowance, because a dishonest hub could have it by backdating.
    pub fn earned_for(&self, earned: Amount, own: &Takings) -> Option<Amount> {
        let base = self.base?;
        let under_way = self.late(own).max(self.undecided.min(self.unexplained(base)));
        Some(earned.saturating_sub(base.saturating_sub(under_way)))
    }

    /// The [`Takings::late`] of all instances.
    fn late(&self, own: &Takings) -> Amount {
        let all = self.members.values().map(|member| &member.takings).chain([own]);
        sum(all.filter(|it| it.began == self.began).map(|it| it.late))
    }

    fn unexplained(&self, base: Amount) -> Amount {
        let ours = self.explained.map_or(Amount::ZERO, |explained| base.saturating_sub(explained));
        match self.handover.as_ref().zip(self.began) {
            Some((Handover { all, earlier }, began)) => {
                // Our old count knows nothing of what was taken under the one that followed it.
                let taken_since = all.due(began).saturating_sub(*earlier);
                let ours =
                    if self.is_after_another { ours.saturating_sub(taken_since) } else { ours };
                ours.max((base + self.assumed).saturating_sub(all.due(began)))
            }
            None if self.is_after_another => Amount::ZERO,
            None => ours,
        }
    }

    /// By how much a root falls short of what all instances took up to its epoch.
    pub fn shortfall(&self, root: Earnings, own: &Takings) -> Amount {
        let earned = self.earned_for(root.earned, own).unwrap_or(root.earned);
        self.due(root.epoch, own).saturating_sub(earned)
    }

    /// What all instances have taken beyond a frozen root's earnings and the presented receipts.
    pub fn unpaid(&self, root: Earnings, presented: Amount, own: &Takings) -> Amount {
        let earned = self.earned_for(root.earned, own).unwrap_or(root.earned);
        let owed = self.taken(own).saturating_sub(earned) + self.left_behind(root.epoch);
        owed.saturating_sub(presented)
    }

    fn taken(&self, own: &Takings) -> Amount {
        let members = self.members.values();
        own.total + sum(members.map(|member| member.takings.total.saturating_sub(member.before)))
    }

    fn due(&self, epoch: Epoch, own: &Takings) -> Amount {
        let due = |member: &Member| member.takings.due(epoch).saturating_sub(member.before);
        own.due(epoch) + sum(self.members.values().map(due))
    }

    /// What the provider has earned since the count began.
    fn earned(&self) -> Amount {
        match (self.newest, self.base) {
            (Some(newest), Some(base)) => newest.earned.saturating_sub(base),
            _ => Amount::ZERO,
        }
    }

    /// The sums say nothing of the receipts that an instance had before it began to count here. If
    /// one of those `is_assumed` to be in a root, that instance must compare it itself.
    fn check(&self, own: &Takings, is_assumed: bool) -> RootCheck {
        // Members report a moment late. With the root before the newest, all reports are in.
        let root = if self.members.is_empty() { self.newest } else { self.previous };
        let (Some(root), Some(base)) = (root, self.base) else { return RootCheck::Unknown };
        let is_short = root.earned.saturating_sub(base) < self.due(root.epoch, own);
        // What a root pays for a step that nobody has taken can hide a receipt that it leaves out.
        let may_hide_one = self.members.values().any(|it| it.has_left && it.left_attempts);
        if is_short || is_assumed || may_hide_one {
            RootCheck::Suspect(root.epoch)
        } else {
            RootCheck::Covers(root.epoch)
        }
    }

    /// No sum is trusted while a member is neither `present` nor has left. The root may pay for
    /// steps that it has not reported, and it may stay away until the payers have withdrawn.
    pub fn allow_for_absence(&self, check: RootCheck, present: &BTreeSet<u64>) -> RootCheck {
        let is_absent = |instance| !present.contains(&instance) && !self.has_left(instance);
        match check {
            RootCheck::Covers(epoch) if self.members().any(is_absent) => RootCheck::Suspect(epoch),
            check => check,
        }
    }

    /// The last ten minutes of takings that the newest root pays for. They are timed by our own
    /// clock, because the hub chooses when its roots land and what they say of the time.
    ///
    /// There is no ceiling, since any ceiling stops some steady provider. A dishonest hub can raise
    /// the cap only by first paying us that much, in earnest and within ten minutes.
    fn default_cap(&self) -> Amount {
        let earned = self.window().map_or(Amount::ZERO, |(start, end)| end.taken - start.taken);
        earned.max(MIN_DEFAULT_CAP)
    }

    fn window(&self) -> Option<(Sample, Sample)> {
        let earned = self.earned();
        let end = self.samples.iter().rfind(|sample| sample.taken <= earned)?;
        let start = self.samples.iter().find(|it| it.unix_ms + CAP_WINDOW_MS >= end.unix_ms)?;
        Some((*start, *end))
    }
}

pub fn sum(amounts: impl IntoIterator<Item = Amount>) -> Amount {
    Amount(amounts.into_iter().fold(0, |sum, amount| amount.0.saturating_add(sum)))
}

#[cfg(test)]
mod tests;
