//! Runs a batch of requests on a snapshot, and gathers what they write. This module does no I/O.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use meterline_orders::{
    CallId, Change, Command, Context, Effects, InstanceId, Item, Reply, Revenue,
};
use meterline_protocol::{
    Amount, Epoch, HubId, ProviderId, PublicKey, Receipt, Statement, Voucher,
};
use percent_encoding::{CONTROLS, utf8_percent_encode};
use tokio::sync::oneshot;

use super::{
    head::Head,
    signer::Signer,
    snapshot::{Snapshot, Wanted},
    writes::{
        AnswerWrite, HubBound, PairWrite, ReceiptWrite, ReceivedWrite, RevenueWrite, SaleWrite,
        StepWrite, Writes,
    },
};
use crate::{
    Error,
    anchors::Business,
    exposure::Takings,
    recovery::PairTakings,
    retention::answer_expiry_ms,
    sales::{Day, Totals},
    store::{Deposit, Purpose, Verdict, is_step_taken},
};

const HOUR_MS: u64 = 3600 * 1000;
/// Deposits belong to no signer, and are never lost by themselves.
const DEPOSITS: i32 = 0;

pub enum Work {
    Command { signer: PublicKey, command: Command, answer: Option<Bytes> },
    Deposit(Box<Deposit>),
}

#[expect(clippy::large_enum_variant, reason = "a box would cost every call an allocation")]
pub enum Outcome {
    Reply(Reply),
    Verdict(Verdict),
    /// The command was not run, since its signer has a damaged row.
    SetAside,
}

pub struct Request {
    pub work: Work,
    /// How often another instance has changed its rows first.
    pub losses: i32,
    pub caller: oneshot::Sender<Result<Outcome, Error>>,
}

impl Request {
    pub fn reply(self, outcome: Result<Outcome, Error>) {
        let _ = self.caller.send(outcome);
    }

    pub fn business(&self, outcome: &Outcome) -> Option<Business> {
        match (&self.work, outcome) {
            (Work::Command { command, .. }, Outcome::Reply(reply)) => Business::of(command)(reply),
            (Work::Deposit(deposit), Outcome::Verdict(verdict)) if verdict.is_taken => {
                Some(Business::at(deposit.voucher.account.hub))
            }
            _ => None,
        }
    }

    pub fn answer_len(&self) -> usize {
        match &self.work {
            Work::Command { answer: Some(answer), .. } => answer.len(),
            _ => 0,
        }
    }
}

pub fn wanted(requests: &[Request]) -> Wanted {
    let mut wanted = Wanted::default();
    for request in requests {
        match &request.work {
            Work::Command { signer, command, .. } => {
                wanted.signers.insert(*signer);
                wanted.calls.extend(command.calls().into_iter().map(|call| (*signer, call)));
                wanted.hubs.extend(command.hub().map(|(hub, _)| hub));
            }
            Work::Deposit(deposit) => {
                wanted.hubs.insert(deposit.voucher.account.hub);
                wanted.steps.push(deposit.step());
            }
        }
    }
    wanted
}

pub struct Batch {
    snapshot: Snapshot,
    provider: ProviderId,
    takes_any_text: bool,
    instance: InstanceId,
    /// A new server, and a dump that is adopted or restored on the same one, each begin another.
    run: u64,
    attempts: BTreeMap<HubId, usize>,
    writes: Writes,
    /// How much others may have taken at each hub since the snapshot, with all of ours still fitting.
    slack: BTreeMap<HubId, Amount>,
}

/// One signer's part of a batch.
struct Unit {
    number: i32,
    signer: Signer,
    /// How many of its calls were read.
    calls_read: usize,
    changed_calls: BTreeSet<CallId>,
    has_effects: bool,
    losses: i32,
}

impl Batch {
    pub fn new(
        snapshot: Snapshot,
        head: &Head,
        instance: InstanceId,
        attempts: BTreeMap<HubId, usize>,
    ) -> Self {
        let run = snapshot.started_us ^ head.owner.name ^ head.owner.generation.rotate_right(16);
        let (writes, slack) = Default::default();
        let (provider, takes_any_text) = (head.owner.provider, head.takes_any_text);
        Self { run, snapshot, provider, takes_any_text, instance, attempts, writes, slack }
    }

    /// Each request's outcome holds once the unit beside it has been saved.
    pub fn run(mut self, requests: &[Request]) -> (Writes, Vec<(i32, Outcome)>) {
        let totals =
            BTreeMap::from_iter(self.snapshot.takings.iter().map(|it| (*it.0, it.1.total)));
        let signers = (DEPOSITS + 1..).zip(std::mem::take(&mut self.snapshot.signers));
        let mut units = BTreeMap::from_iter(signers.map(|(number, (key, signer))| {
            let (calls_read, changed_calls) = (signer.rows.calls.len(), BTreeSet::new());
            (key, Unit { number, signer, calls_read, changed_calls, has_effects: false, losses: 0 })
        }));
        let outcomes = Vec::from_iter(requests.iter().map(|request| match &request.work {
            Work::Command { signer, .. } if self.snapshot.set_aside.contains(signer) => {
                (units[signer].number, Outcome::SetAside)
            }
            Work::Command { signer, command, answer } => {
                let unit = units.get_mut(signer).expect("it was wanted");
                unit.losses = unit.losses.max(request.losses);
                (unit.number, Outcome::Reply(self.command(unit, command, answer.as_deref())))
            }
            Work::Deposit(deposit) => (DEPOSITS, Outcome::Verdict(self.deposit(deposit))),
        }));

        let mut writes = self.writes;
        for unit in units.into_values().filter(|unit| unit.has_effects) {
            let Unit { number, mut signer, calls_read, changed_calls, losses, .. } = unit;
            writes.calls.extend(changed_calls.into_iter().map(|id| signer.write_call(number, id)));
            signer.calls += signer.rows.calls.len() as i64 - calls_read as i64;
            writes.signers.push(signer.write(number, losses + 1));
        }
        for (hub, slack) in self.slack {
            let fence = self.snapshot.takings[&hub].fence;
            writes.bounds.push(HubBound::new(hub, totals[&hub].saturating_add(slack), fence));
        }
        (writes, outcomes)
    }

    fn command(&mut self, unit: &mut Unit, command: &Command, answer: Option<&[u8]>) -> Reply {
        let (hub, allowance) = command.hub().unwrap_or_default();
        let Snapshot { now_ms, ref alive, ref takings, .. } = self.snapshot;
        let context = Context {
            now_ms,
            instance: self.instance,
            run: self.run,
            is_alive: &|instance| alive.contains(&instance),
            taken: takings.get(&hub).map_or(Amount::ZERO, |it| it.total),
            hub_attempts: self.attempts.get(&hub).copied().unwrap_or_default(),
        };
        let (reply, effects) = unit.signer.rows.run(self.provider, command, &context);
        if effects.is_empty() {
            return reply;
        }
        if let (Command::Finish { call, work, .. }, Some(answer)) = (command, answer) {
            let until_ms = answer_expiry_ms(work, &reply.verdict, now_ms);
            let key = (unit.signer.key, *call);
            self.writes.answers.push(AnswerWrite::new(unit.number, key, answer, until_ms));
        }
        self.save(unit, effects, allowance.limit);
        reply
    }

    fn save(&mut self, unit: &mut Unit, effects: Effects, limit: Amount) {
        let (number, today) = (unit.number, Day::of(self.snapshot.now_ms));
        unit.has_effects = true;
        if let Some(first) = effects.revenue.first() {
            self.take(number, first.account.hub, limit, |takings| {
                takings.add_revenue(&effects.revenue, effects.receipts.iter().map(|it| &it.1))
            });
        }
        let Effects { changes, receipts, revenue, sales } = effects;
        let mut revenue = &revenue[..];
        for change in changes {
            if let Change::Call(id, _) = change {
                unit.changed_calls.insert(id);
            }
        }
        for Revenue { account, amount, .. } in revenue {
            self.writes.received.push(ReceivedWrite::new(number, today, account.hub, *amount));
        }
        for (voucher, receipt) in &receipts {
            self.keep(number, voucher, receipt, is_step_taken(&receipt.statement, &mut revenue));
        }
        for &Revenue { account, amount, start, .. } in revenue {
            let newest = unit.signer.rows.pairs.get(&account).map_or(Amount::ZERO, |it| it.newest);
            let takings = PairTakings::between(amount, start, newest);
            self.writes.pairs.push(PairWrite::new(number, account, Epoch(0), takings));
        }
        for sale in sales {
            let (day, totals) = (Day::of(sale.unix_ms), Totals::from(&sale));
            let item = if self.takes_any_text { sale.item } else { in_ascii(&sale.item) };
            self.writes.sales.push(SaleWrite::new(number, day, &item, sale.account, totals));
        }
    }

    fn deposit(&mut self, deposit: &Deposit) -> Verdict {
        let (hub, step) = (deposit.voucher.account.hub, StepWrite::key(deposit.step()));
        let known = self.snapshot.steps.get(&step).copied();
        let known = known.filter(|_| deposit.purpose == Purpose::RetriedWork);
        let decision = self.take(DEPOSITS, hub, deposit.limit, |it| deposit.decide(it, known));
        // Any step is remembered for a while, since its caller must repeat it if this commit fails.
        if decision.is_step_taken && self.snapshot.steps.insert(step, false).is_none() {
            let hours = if deposit.purpose == Purpose::Work { 1 } else { 25 };
            let until_ms = self.snapshot.now_ms + hours * HOUR_MS;
            self.writes.steps.push(StepWrite::new(deposit.step(), false, until_ms));
        }
        if decision.is_kept {
            self.keep(DEPOSITS, &deposit.voucher, &deposit.receipt, decision.is_step_taken);
        }
        decision.verdict
    }

    fn keep(&mut self, unit: i32, voucher: &Voucher, receipt: &Receipt, is_step_taken: bool) {
        let Statement { account, previous, total, epoch, .. } = receipt.statement;
        let step = if is_step_taken { total.saturating_sub(previous) } else { Amount::ZERO };
        self.slack.entry(account.hub).or_insert(Amount::MAX);
        self.writes.receipts.push(ReceiptWrite::new(unit, voucher, receipt));
        self.writes.pairs.push(PairWrite::new(
            unit,
            account,
            epoch,
            PairTakings::of_step(step, total),
        ));
    }

    /// Saves what `add` adds to a hub's takings.
    fn take<T>(
        &mut self,
        unit: i32,
        hub: HubId,
        limit: Amount,
        add: impl FnOnce(&mut Takings) -> T,
    ) -> T {
        let takings = self.snapshot.takings.get_mut(&hub).expect("it was wanted");
        (takings.by_epoch, takings.late) = Default::default();
        let result = add(takings);
        while let Some((epoch, amount)) = takings.by_epoch.pop_first() {
            let late = std::mem::take(&mut takings.late);
            self.writes.revenue.push(RevenueWrite::new(unit, hub, epoch, amount, late));
            let slack = self.slack.entry(hub).or_insert(Amount::MAX);
            *slack = limit.saturating_sub(takings.total).min(*slack);
        }
        result
    }
}

/// A character that the database's encoding lacks would fail the whole batch.
pub fn in_ascii(item: &Item) -> Item {
    let escape = |name| utf8_percent_encode(name, CONTROLS).to_string();
    Item::new(&escape(&item.route), item.model.as_deref().map(escape).as_deref())
}
