//! A provider's rules of selling, against any payer, and an honest hub whose answers come in any order.

use std::{collections::BTreeSet, sync::LazyLock};

use meterline_orders::{
    Allowance, AttemptKey, CallId, Command, Context, Finding, InstanceId, Item, Order, Payment,
    Purpose, Rows, Take, Verdict, Work,
};
use meterline_protocol::{
    AccountId, AccountIndex, Amount, AttemptId, Epoch, Group, Hash, HubId, LedgerId, ProviderId,
    PublicKey, Receipt, SecretKey, Signature, Voucher, hub::Step,
};

use crate::Dice;

const ACCOUNT: AccountId = AccountId { hub: HubId(0), index: AccountIndex(0) };
/// The rules take receipts as verified, so one proof does for all.
static GROUP: LazyLock<Group> =
    LazyLock::new(|| Group::sign(&[Hash::default()], &SecretKey::from_seed([1; 32])));

/// Every unit that the hub has receipted is received at most once, and is then credit or a charge.
/// No call's work is started twice, and what a store saves is what the rules hold. Returns the charges.
pub fn run(input: &[u8]) -> u64 {
    let mut world = World {
        dice: Dice::new(input, 0),
        now_ms: 1_800_000_000_000,
        count: 0,
        calls: Vec::new(),
        total: Amount::ZERO,
        answers: Vec::new(),
    };
    let (mut rows, mut saved, mut started) = (Rows::default(), Rows::default(), BTreeSet::new());
    let (mut taken, mut charged) = (Amount::ZERO, 0);
    while world.dice.has_input() {
        let command = world.command();
        let (instance, are_alive) =
            (InstanceId(world.dice.below(2) as u64), world.dice.below(4) > 0);
        let context = Context {
            now_ms: world.now_ms,
            instance,
            run: 0,
            is_alive: &|_| are_alive,
            taken,
            hub_attempts: 0,
        };
        let (reply, effects) = rows.run(ProviderId(0), &command, &context);
        taken += reply.received;
        charged += effects.sales.iter().map(|sale| sale.charged).sum::<i64>();
        effects.changes.into_iter().for_each(|change| saved.apply(change));
        assert_eq!(saved, rows, "{command:?}");
        assert!(taken <= world.total && rows.balance.held <= rows.balance.unspent, "{command:?}");
        assert_eq!(Ok((taken - rows.balance.unspent).0), u64::try_from(charged), "{command:?}");
        match (reply.verdict, &command) {
            (Verdict::Send(attempt), _) => world.decide(attempt),
            (Verdict::Started(_), Command::Take(take)) => {
                assert!(started.insert(take.order.call), "{command:?}")
            }
            _ => {}
        }
    }
    charged.unsigned_abs()
}

struct World {
    dice: Dice,
    now_ms: u64,
    /// Of commands so far, which makes each id new.
    count: u64,
    calls: Vec<CallId>,
    /// The pair's total at the hub.
    total: Amount,
    answers: Vec<Finding>,
}

impl World {
    fn command(&mut self) -> Command {
        self.count += 1;
        if self.calls.is_empty() || self.dice.below(4) == 0 {
            self.calls.insert(0, CallId::new(self.now_ms, self.count.into()));
            self.calls.truncate(4);
        }
        let call = self.call();
        match self.dice.below(16) {
            0 => {
                self.now_ms += 1 << self.dice.below(24);
                Command::Sweep { calls: self.calls.clone() }
            }
            1 => Command::Checkpoint { call, charge: self.amount() },
            2 | 3 => {
                let work = Work {
                    cost: self.amount(),
                    pledge: if self.dice.below(4) == 0 { self.amount() } else { Amount::ZERO },
                    time_to_pay_ms: 60_000,
                    ..Work::default()
                };
                Command::Finish { call, work, has_answer: self.dice.below(2) == 0 }
            }
            4 => Command::Confirm { call },
            5 => Command::BreakOff { call, released: self.amount() },
            6 => Command::TakeBack { call },
            7..=9 => Command::Learn {
                figure_key: Default::default(),
                account: ACCOUNT,
                findings: self.findings(),
                allowance: self.allowance(),
            },
            _ => Command::Take(self.take(call).into()),
        }
    }

    fn take(&mut self, call: CallId) -> Take {
        let item = Item::new("/", None);
        let order = Order {
            signer: PublicKey([1; 32]),
            voucher: voucher(
                (self.total + self.amount() + self.amount()).saturating_sub(self.amount()),
            ),
            call,
            seq: self.dice.below(4) as u32,
            limit: self.amount(),
            unanswered: (0..self.dice.below(4) / 3).map(|_| self.call()).collect(),
            reserve: (self.dice.below(4) == 0).then(|| self.amount()),
        };
        let purpose = match self.dice.below(8) {
            0 => Purpose::Resume,
            1 => Purpose::TopUp(self.call()),
            2 => Purpose::Decline,
            3 => Purpose::Settle { item, price: self.amount(), keep_ms: 60_000 },
            kind => Purpose::Start { item, funds: self.amount(), is_whole: kind < 6 },
        };
        let (token, payment) =
            (u128::from(self.count).to_le_bytes(), Payment::Unsent(self.count.to_le_bytes()));
        Take {
            order,
            purpose,
            token,
            payment,
            is_signer_known: true,
            figure_key: Default::default(),
            findings: self.findings(),
            allowance: self.allowance(),
        }
    }

    fn decide(&mut self, attempt: AttemptKey) {
        if attempt.total <= self.total || self.dice.below(8) == 0 {
            return self.answers.push(Finding::Refused(attempt));
        }
        let (step, voucher) = (
            Step { previous: self.total, epoch: Epoch(1), attempt: AttemptId(attempt.id) },
            voucher(attempt.total),
        );
        let receipt = Receipt {
            statement: step.statement(LedgerId::default(), &voucher),
            proof: GROUP.prove(0..1),
        };
        self.total = attempt.total;
        self.answers.push(Finding::Receipt((voucher, receipt).into()));
    }

    /// One of the hub's last answers, which may have been seen before.
    fn findings(&mut self) -> Vec<Finding> {
        let answer = self.answers.iter().nth_back(self.dice.below(4)).cloned();
        answer.or((self.total == Amount::ZERO).then_some(Finding::NoReceipt)).into_iter().collect()
    }

    fn allowance(&mut self) -> Allowance {
        Allowance {
            limit: if self.dice.below(8) == 0 { self.amount() } else { Amount(1 << 50) },
            rooted: Epoch(0),
        }
    }

    fn call(&mut self) -> CallId {
        self.calls[self.dice.below(self.calls.len())]
    }

    fn amount(&mut self) -> Amount {
        Amount(self.dice.below(8) as u64)
    }
}

fn voucher(total: Amount) -> Voucher {
    Voucher { account: ACCOUNT, provider: ProviderId(0), total, signature: Signature::default() }
}
