//! Demands: a hub shows part of a root on the ledger by a deadline, or is frozen (R15).
//!
//! No demand is turned away because the hub is busy, or a lying hub would keep itself busy until
//! its root was final. Instead each deadline allows for all the pages that are already owed.
//! Under grace more roots are open, and a hub may have more of its archive to read for each page.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use imbl::OrdMap;
use meterline_protocol::{
    AccountId, AccountIndex, Amount, Epoch, Height, HubId, PAGE, ProviderId, PublicKey,
    ledger::{
        ANSWER_RATE, Answer, BadRow, Demand, DemandInfo, Effect, Failure, LISTED_ROWS, Outcome,
        Subject, wire::MAX_ENTRIES,
    },
};

use super::{Book, Hub};
use crate::{
    check::{Shows, Side},
    table::Table,
};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Demands {
    all: OrdMap<Demand, Progress>,
    /// The open ones, by deadline and then in the order they came.
    open: OrdMap<(HubId, Height, u64), Demand>,
    /// Kept for ever, for anyone to read. The fee paid for that.
    answers: OrdMap<(Demand, u32), Page>,
    /// For each root that was demanded of.
    holds: OrdMap<(HubId, Epoch), Hold>,
    /// The pages that each hub may still have to answer, each times its stretch.
    owed: OrdMap<HubId, u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Progress {
    info: DemandInfo,
    number: u64,
    /// Its hub's, when it was made.
    stretch: u64,
    /// How many pairs a listing has shown so far, and their sum.
    rows: u32,
    sum: Amount,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Page {
    answer: Arc<Answer>,
    /// The first and last provider in a page of a listing.
    span: Option<(ProviderId, ProviderId)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Hold {
    open: u32,
    /// Until the end of this block, the newest answer could still be disputed.
    until: Height,
}

impl Demands {
    /// Whether demands on this root keep it, and every later one, from becoming final as block `now` ends.
    pub fn hold(&self, hub: HubId, epoch: Epoch, now: Height) -> bool {
        self.holds.get(&(hub, epoch)).is_some_and(|hold| hold.open > 0 || now < hold.until)
    }

    /// Whether demands hold the root of `epoch`, or a later one, while block `now` is still open.
    pub fn hold_from(&self, hub: HubId, epoch: Epoch, now: Height) -> bool {
        let mut later = self.holds.range((hub, epoch)..=(hub, Epoch(u32::MAX)));
        later.any(|(_, hold)| hold.open > 0 || now <= hold.until)
    }

    pub fn overdue(&self, hub: HubId, now: Height) -> bool {
        self.open.range((hub, Height(0), 0)..=(hub, now, u64::MAX)).next().is_some()
    }

    pub fn tables(&mut self) -> [&mut dyn Table; 5] {
        [&mut self.all, &mut self.open, &mut self.answers, &mut self.holds, &mut self.owed]
    }
}

impl Book {
    pub(super) fn make_demand(&mut self, sender: PublicKey, demand: Demand, pages: u32) -> Outcome {
        let Demand { hub, epoch, subject } = demand;
        self.check_demandable(hub, epoch)?;
        let most = self.most_pages(sender, hub, subject)?;
        if !(1..=most).contains(&pages) {
            return Err(Failure::BadPages { most });
        }
        if self.demands.all.contains_key(&demand) {
            return Err(Failure::AlreadyDemanded);
        }
        let fee = self.head.terms.page_fee.0.checked_mul(pages.into()).map(Amount);
        let fee = fee.ok_or(Failure::InsufficientFunds { balance: self.balance(&sender) })?;
        self.debit(sender, fee)?;
        self.head.burned += fee;

        let stretch = self.hubs[&hub].grace.stretch(self.head.now, self.head.terms.finality);
        let demands = &mut self.demands;
        let owed = demands.owed.entry(hub).or_default();
        *owed += u64::from(pages) * stretch;
        let allowed = u64::from(self.head.terms.answer) * stretch + *owed / u64::from(ANSWER_RATE);
        // Never before an earlier demand's, so that answering in order of deadline meets them all.
        let last =
            demands.open.get_prev(&(hub, Height(u64::MAX), 0)).filter(|(key, _)| key.0 == hub);
        let deadline =
            Height(self.head.now.0 + allowed).max(last.map_or(Height(0), |(key, _)| key.1));
        let info = DemandInfo { demand, pages, answered: 0, deadline, closed: None };
        let number = demands.all.len() as u64;
        demands.all.insert(demand, Progress { info, number, stretch, rows: 0, sum: Amount::ZERO });
        demands.open.insert((hub, deadline, number), demand);
        demands.holds.entry((hub, epoch)).or_default().open += 1;
        Ok(Effect::Demanded { demand, fee, deadline })
    }

    /// A pending root takes demands until the end of its window. The newest final root takes them
    /// until the end of the next one's. So only a fixed stretch of demands can hold up any root.
    fn check_demandable(&self, hub: HubId, epoch: Epoch) -> Result<(), Failure> {
        let &Hub { newest_final, grace, .. } = self.live_hub(hub)?;
        self.root(hub, epoch).ok_or(Failure::Row { row: BadRow::UnknownRoot })?;
        let held_up = self.root(hub, epoch.max(newest_final.next()));
        let late =
            held_up.is_some_and(|root| grace.extend(self.window_end(root.posted)) < self.head.now);
        if late || epoch < newest_final { Err(Failure::TooLate) } else { Ok(()) }
    }

    fn most_pages(&self, sender: PublicKey, hub: HubId, subject: Subject) -> Result<u32, Failure> {
        let page = |from: u32| from.is_multiple_of(PAGE).then_some(1).ok_or(Failure::NotAPage);
        match subject {
            Subject::Accounts { from } => page(from.0),
            Subject::Providers { from } => page(from.0),
            Subject::Pairs { provider, from } => {
                let key = self.provider_by_id(provider)?.key;
                if key == sender { page(from.0) } else { Err(Failure::NotProvider) }
            }
            Subject::Listing { account: index } => {
                let account = self.accounts.get(&AccountId { hub, index });
                if account.ok_or(Failure::UnknownAccount)?.owner != sender {
                    return Err(Failure::NotOwner);
                }
                Ok(self.provider_count() / LISTED_ROWS as u32 + 1)
            }
        }
    }

    /// Only the hub may answer, or a stranger could use up a listing's pages with short ones.
    pub(super) fn take_answer(
        &mut self,
        sender: PublicKey,
        (demand, page): (Demand, u32),
        shows: &Shows,
        answer: &Arc<Answer>,
    ) -> Outcome {
        if self.live_hub(demand.hub)?.key != sender {
            return Err(Failure::NotHub);
        }
        if self.demands.answers.contains_key(&(demand, page)) {
            return Ok(Effect::Answered { demand, page });
        }
        let wanted =
            |progress: &&Progress| progress.info.closed.is_none() && page < progress.info.pages;
        let mut progress =
            *self.demands.all.get(&demand).filter(wanted).ok_or(Failure::NoDemand)?;
        let (complete, span) = self.weigh(&mut progress, page, shows).ok_or(Failure::BadAnswer)?;

        let (until, demands) = (self.window_end(self.head.now), &mut self.demands);
        let info = &mut progress.info;
        let settled = if complete { info.pages - info.answered } else { 1 };
        demands.owed[&demand.hub] -= u64::from(settled) * progress.stretch;
        info.answered += 1;
        if complete {
            info.closed = Some(self.head.now);
            demands.open.remove(&(demand.hub, info.deadline, progress.number));
            let hold = &mut demands.holds[&(demand.hub, demand.epoch)];
            *hold = Hold { open: hold.open - 1, until };
        }
        demands.all.insert(demand, progress);
        demands.answers.insert((demand, page), Page { answer: answer.clone(), span });
        Ok(Effect::Answered { demand, page })
    }

    /// Whether a sound page completes its answer, and which providers it spans.
    fn weigh(
        &self,
        progress: &mut Progress,
        page: u32,
        shows: &Shows,
    ) -> Option<(bool, Option<(ProviderId, ProviderId)>)> {
        let demand @ Demand { hub, epoch, subject } = progress.info.demand;
        let (signer, leaf, rows) = match shows {
            Shows::Page { side, opened } => {
                return self.read(hub, epoch, *side, opened).ok().map(|()| (true, None));
            }
            Shows::Listing { signer, leaf, rows } => (signer, leaf, rows),
        };
        let Subject::Listing { account } = subject else { return None };
        self.is_signer(hub, account, signer).then_some(())?;
        let spent = self.read(hub, epoch, Side::Accounts, leaf).ok()?.spent;
        for (_, total) in rows {
            let total = self.read(hub, epoch, Side::Providers, total).ok()?;
            progress.sum = progress.sum.checked_add(total).filter(|sum| *sum <= spent)?;
            progress.rows += 1;
        }
        let Some((&(first, _), &(last, _))) = rows.first().zip(rows.last()) else {
            return (spent == Amount::ZERO).then_some((true, None));
        };
        // Pages ascend as their rows do, so no pair counts twice.
        let span = |neighbour: Option<(&(Demand, u32), &Page)>| {
            neighbour.filter(|(key, _)| key.0 == demand).and_then(|(_, page)| page.span)
        };
        let answers = &self.demands.answers;
        let in_order = span(answers.get_prev(&(demand, page))).is_none_or(|(_, end)| end < first)
            && span(answers.get_next(&(demand, page))).is_none_or(|(start, _)| last < start);
        // If every page is full, the owner signed for more providers than it paid to see.
        let used_up = progress.rows == progress.info.pages * LISTED_ROWS as u32;
        in_order.then_some((progress.sum == spent || used_up, Some((first, last))))
    }

    pub(super) fn is_signer(&self, hub: HubId, index: AccountIndex, key: &PublicKey) -> bool {
        self.accounts.get(&AccountId { hub, index }).is_some_and(|account| account.signer == *key)
    }

    /// The most urgent of the demands that a hub has yet to answer.
    pub fn open_demands(&self, hub: HubId) -> Vec<DemandInfo> {
        let open = self.demands.open.range((hub, Height(0), 0)..(hub, Height(u64::MAX), 0));
        let most = if self.live_hub(hub).is_ok() { MAX_ENTRIES } else { 0 };
        open.take(most).map(|(_, demand)| self.demands.all[demand].info).collect()
    }

    pub fn demand(&self, demand: Demand) -> Option<DemandInfo> {
        self.demands.all.get(&demand).map(|progress| progress.info)
    }

    pub fn answer(&self, demand: Demand, page: u32) -> Option<&Answer> {
        self.demands.answers.get(&(demand, page)).map(|page| &*page.answer)
    }
}
