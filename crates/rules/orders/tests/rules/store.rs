//! One signer's rows, with a clock and two instances.

use meterline_orders::*;
use meterline_protocol::{
    AccountId, AccountIndex, Amount, AttemptId, Epoch, Group, HubId, LedgerId, ProviderId, Receipt,
    SecretKey, Signature, Voucher, hub::Step,
};

pub const ACCOUNT: AccountId = AccountId { hub: HubId(0), index: AccountIndex(0) };
const START_MS: u64 = 1_800_000_000_000;

#[derive(Clone)]
pub struct Store {
    pub rows: Rows,
    pub now_ms: u64,
    pub limit: u64,
    /// The only instance that is alive.
    pub instance: u64,
    /// In run 0, every pair counts as asked about.
    pub run: u64,
    pub figure_key: FigureKey,
    pub evidence: usize,
    pub hub_attempts: usize,
    pub calls_sold: i32,
    taken: Amount,
    count: u64,
}

impl Store {
    pub fn with_credit(credit: u64) -> Self {
        let rows = Rows::with_credit(Amount(credit));
        let (evidence, calls_sold, taken, count) = Default::default();
        Self {
            rows,
            now_ms: START_MS,
            limit: 1 << 50,
            instance: 0,
            run: 0,
            figure_key: FigureKey::new(&key()),
            hub_attempts: 0,
            evidence,
            calls_sold,
            taken,
            count,
        }
    }

    /// Runs the command twice, as a store may.
    pub fn run(&mut self, command: Command) -> Reply {
        let mut once = || {
            let (now_ms, instance, taken) = (self.now_ms, InstanceId(self.instance), self.taken);
            let context = Context {
                now_ms,
                instance,
                run: self.run,
                is_alive: &|_| false,
                taken,
                hub_attempts: self.hub_attempts,
            };
            let (reply, effects) = self.rows.run(ProviderId(0), &command, &context);
            self.taken += reply.received;
            self.evidence += effects.receipts.len();
            self.calls_sold += effects.sales.iter().map(|sale| sale.calls).sum::<i32>();
            (reply, self.rows.balance)
        };
        let ((reply, balance), (repeat, same)) = (once(), once());
        assert_eq!(balance, same, "{command:?}");
        assert!(
            reply.verdict == repeat.verdict || repeat.verdict == Verdict::Expired,
            "{repeat:?}"
        );
        reply
    }

    pub fn new_call(&mut self) -> CallId {
        self.count += 1;
        CallId::new(self.now_ms, self.count.into())
    }

    /// An order whose voucher raises no total.
    pub fn order(&mut self, call: CallId, seq: u32, limit: u64, purpose: Purpose) -> Take {
        self.count += 1;
        let (signer, limit) = (key().public(), Amount(limit));
        Take {
            order: Order {
                signer,
                voucher: voucher(0),
                call,
                seq,
                limit,
                unanswered: Vec::new(),
                reserve: None,
            },
            purpose,
            token: u128::from(self.count).to_le_bytes(),
            payment: Payment::Reached,
            is_signer_known: true,
            findings: Vec::new(),
            allowance: self.allowance(),
            figure_key: self.figure_key,
        }
    }

    pub fn take(&mut self, take: &Take) -> Verdict {
        self.run(Command::Take(take.clone().into())).verdict
    }

    pub fn buy(&mut self, call: CallId, seq: u32, limit: u64, purpose: Purpose) -> Verdict {
        let take = self.order(call, seq, limit, purpose);
        self.take(&take)
    }

    /// Starts a call that may cost more than its funds.
    pub fn start(&mut self, funds: u64) -> Option<CallId> {
        let call = self.new_call();
        matches!(self.buy(call, 0, funds, partly(funds)), Verdict::Started(_)).then_some(call)
    }

    pub fn finish(&mut self, call: CallId, cost: u64, has_answer: bool) -> Verdict {
        let work = Work { cost: Amount(cost), time_to_pay_ms: 60_000, ..Work::default() };
        self.run(Command::Finish { call, work, has_answer }).verdict
    }

    /// Returns whether the call has ended.
    pub fn give_up(&mut self, call: CallId) -> bool {
        let mut inquiry = self.order(call, 0, 0, Purpose::Resume);
        inquiry.order.unanswered.push(call);
        self.run(Command::Take(inquiry.into())).ended == [call]
    }

    pub fn wait(&mut self, ms: u64) {
        self.now_ms += ms;
        self.run(Command::Sweep { calls: self.rows.calls.keys().copied().collect() });
    }

    /// An order whose voucher must be sent to its hub.
    pub fn payment(&mut self, total: u64) -> Take {
        let call = self.new_call();
        let mut take = self.order(call, 0, 1 << 60, wholly(1 << 60));
        take.order.voucher = voucher(total);
        take.payment = Payment::Unsent(self.count.to_le_bytes());
        take.findings.push(Finding::NoReceipt);
        take
    }

    pub fn offer(&mut self, total: u64) -> Verdict {
        let take = self.payment(total);
        self.take(&take)
    }

    pub fn attempt(&mut self, total: u64) -> AttemptKey {
        let Verdict::Send(key) = self.offer(total) else { panic!("{total} was not sent") };
        key
    }

    pub fn learn(&mut self, findings: impl Into<Vec<Finding>>) -> u64 {
        let (findings, allowance, figure_key) =
            (findings.into(), self.allowance(), self.figure_key);
        self.run(Command::Learn { account: ACCOUNT, findings, allowance, figure_key }).received.0
    }

    pub fn credit(&self) -> u64 {
        (self.rows.balance.unspent - self.rows.balance.held).0
    }

    fn allowance(&self) -> Allowance {
        Allowance { limit: Amount(self.limit), rooted: Epoch(0) }
    }
}

pub fn wholly(funds: u64) -> Purpose {
    Purpose::Start { item: Item::new("/", None), funds: Amount(funds), is_whole: true }
}

pub fn partly(funds: u64) -> Purpose {
    Purpose::Start { item: Item::new("/", None), funds: Amount(funds), is_whole: false }
}

pub fn receipt(previous: u64, attempt: AttemptKey) -> Finding {
    let voucher = voucher(attempt.total.0);
    let step = Step { previous: Amount(previous), epoch: Epoch(1), attempt: AttemptId(attempt.id) };
    let statement = step.statement(LedgerId::default(), &voucher);
    let proof = Group::sign(&[statement.hash()], &key()).prove(0..1);
    Finding::Receipt((voucher, Receipt { statement, proof }).into())
}

fn voucher(total: u64) -> Voucher {
    let signature = Signature::default();
    Voucher { account: ACCOUNT, provider: ProviderId(0), total: Amount(total), signature }
}

fn key() -> SecretKey {
    SecretKey::from_seed([1; 32])
}
