//! Random histories against a model too simple to be wrong, with checkpoints taken in their midst.

use std::collections::BTreeMap;

use meterline_escrow::Payment;
use meterline_protocol::{
    AccountIndex, AccountLeaf, Amount, Epoch, Node, PairLeaf, ProviderLeaf, Refusal, Root,
    feed::Event,
    hub::{Answer, Step},
};
use proptest::prelude::*;

use crate::{
    Hub, PROVIDERS,
    checkpoints::{Saved, is_restored, restore},
    opened, payment,
};

#[derive(Clone, Copy, Debug)]
pub enum Op {
    Pay(Payment),
    Open(u64),
    Deposit(u32, u64),
    Withdraw(u32, u64),
    Seal,
}

impl Op {
    pub fn raised_by(self, rise: u64) -> Self {
        match self {
            Self::Pay(it) => Self::Pay(Payment { total: it.total + Amount(rise), ..it }),
            other => other,
        }
    }
}

pub fn op() -> impl Strategy<Value = Op> {
    let pay = (0..4u32, 0..=PROVIDERS, 0..40u64, 0..3u64, proptest::option::weighted(0.2, 0..9u64));
    prop_oneof![
        20 => pay.prop_map(|(account, provider, total, attempt, price)| {
            Op::Pay(Payment { price: price.map(Amount), ..payment(account, provider, total, attempt) })
        }),
        1 => (0..60u64).prop_map(Op::Open),
        1 => (0..2u32, 0..30u64).prop_map(|(account, amount)| Op::Deposit(account, amount)),
        1 => (0..2u32, 0..30u64).prop_map(|(account, amount)| Op::Withdraw(account, amount)),
        2 => Just(Op::Seal),
    ]
}

pub fn most_active() -> impl Strategy<Value = u32> {
    proptest::sample::select(&[0, 4, u32::MAX][..])
}

/// Keeps every statement ever made, and adds them up afresh each time.
struct Model {
    /// Deposited and released.
    funds: Vec<(u64, u64)>,
    statements: Vec<(Payment, Step)>,
    epoch: Epoch,
}

impl Model {
    fn totals(&self) -> BTreeMap<(u32, u32), Amount> {
        self.statements
            .iter()
            .map(|(paid, _)| ((paid.provider.0, paid.account.0), paid.total))
            .collect()
    }

    fn leaf(&self, account: u32) -> AccountLeaf {
        let spent =
            self.totals().iter().filter(|(key, _)| key.1 == account).map(|(_, total)| *total).sum();
        let (deposited, released) = self.funds[account as usize];
        AccountLeaf { deposited: Amount(deposited), spent, released: Amount(released) }
    }

    fn pay(&mut self, new: Payment) -> Result<Step, Refusal> {
        self.funds.get(new.account.0 as usize).ok_or(Refusal::UnknownAccount)?;
        let total =
            self.totals().get(&(new.provider.0, new.account.0)).copied().unwrap_or_default();
        let same = |old: &Payment| {
            (old.account, old.provider, old.total) == (new.account, new.provider, new.total)
        };
        let original = self.statements.iter().find(|(old, _)| same(old));
        let available = self.leaf(new.account.0).available();
        match (original, new.price) {
            _ if new.provider.0 >= PROVIDERS => Err(Refusal::UnknownProvider),
            (Some((old, step)), _) if old.total == total || old.attempt == new.attempt => Ok(*step),
            _ if new.total <= total => Err(Refusal::Superseded { total }),
            (_, Some(price)) if new.total > total + price => Err(Refusal::Early { total }),
            (_, Some(price)) if new.total < total + price => Err(Refusal::Underpaid { total }),
            _ if new.total > total + available => Err(Refusal::OverLimit { available }),
            _ => {
                let step = Step { previous: total, epoch: self.epoch, attempt: new.attempt };
                self.statements.push((new, step));
                Ok(step)
            }
        }
    }

    fn trees(&self) -> (Node, Node) {
        let accounts: Vec<_> = (0..self.funds.len() as u32).map(|n| (n, self.leaf(n))).collect();
        let mut pairs = BTreeMap::<u32, Vec<_>>::new();
        for ((provider, account), total) in self.totals() {
            pairs.entry(provider).or_default().push((account, PairLeaf { total }));
        }
        let leaf = |(id, pairs): (u32, Vec<_>)| {
            (id, ProviderLeaf { pairs: Node::root_of(&pairs).unwrap() })
        };
        let providers: Vec<_> = pairs.into_iter().map(leaf).collect();
        (Node::root_of(&accounts).unwrap(), Node::root_of(&providers).unwrap())
    }

    fn run(&mut self, op: Op) -> Seen {
        match op {
            Op::Pay(new) => {
                return Seen::Answer(self.pay(new).map_or_else(Answer::Refused, Answer::Receipted));
            }
            Op::Open(deposit) => self.funds.push((deposit, 0)),
            Op::Deposit(account, amount) => self.funds[account as usize].0 += amount,
            Op::Withdraw(account, amount) => {
                self.funds[account as usize].1 += amount.min(self.leaf(account).available().0);
            }
            Op::Seal => {
                self.epoch = self.epoch.next();
                return Seen::Trees(self.trees());
            }
        }
        Seen::Nothing
    }
}

#[derive(Debug, PartialEq)]
pub enum Seen {
    Answer(Answer),
    Trees((Node, Node)),
    Nothing,
}

pub fn run(hub: &mut Hub, op: Op, roots: &mut Vec<Root>) -> Seen {
    let event = match op {
        Op::Pay(new) => return Seen::Answer(hub.pay(new)),
        Op::Open(deposit) => opened(hub.escrow.account_count(), deposit),
        Op::Deposit(n, amount) => {
            Event::Deposited { account: AccountIndex(n), amount: Amount(amount) }
        }
        Op::Withdraw(n, amount) => {
            Event::WithdrawalRequested { account: AccountIndex(n), amount: Amount(amount) }
        }
        Op::Seal => {
            let root = hub.seal(0).unwrap();
            roots.push(root);
            hub.post(root);
            return Seen::Trees((root.accounts, root.providers));
        }
    };
    hub.block(vec![event]);
    Seen::Nothing
}

proptest! {
    #[test]
    fn the_escrow_and_its_restored_twin_agree_with_the_model(
        before in proptest::collection::vec(op(), 0..80),
        after in proptest::collection::vec(op(), 0..80),
        pace in 1..20usize,
        backwards in any::<bool>(),
        most_active in most_active(),
    ) {
        let mut hub = Hub { most_active, ..Hub::with_deposits(&[70, 40]) };
        let mut roots = Vec::new();
        let mut model = Model { funds: vec![(70, 0), (40, 0)], statements: Vec::new(), epoch: Epoch(1) };
        let mut saved = Saved::default();
        for (n, op) in before.into_iter().enumerate() {
            prop_assert_eq!(run(&mut hub, op, &mut roots), model.run(op));
            if n % pace == 0 {
                saved.finish(&mut hub);
                saved.begin(&mut hub, true);
            }
            saved.step(&mut hub);
        }
        saved.finish(&mut hub);
        saved.begin(&mut hub, true);
        let two_newest_roots = roots[roots.len().saturating_sub(2)..].to_vec();
        let changed_by_newest = hub.changed.clone();
        let mut seen = Vec::new();
        for ops in after.chunks(pace) {
            for &op in ops {
                seen.push(model.run(op));
                prop_assert_eq!(Some(&run(&mut hub, op, &mut roots)), seen.last());
            }
            saved.step(&mut hub);
        }
        saved.finish(&mut hub);

        let chunks = saved.chunks();
        // A chunk that is this short has no rows.
        for lost in (0..chunks.len()).filter(|lost| chunks[*lost].len() > 8 && is_restored(chunks[*lost])) {
            let rest = [&chunks[..lost], &chunks[lost + 1..]].concat();
            prop_assert!(restore(&rest, backwards).is_err());
        }
        let (mut twin, mut rebuilt) = restore(&chunks, backwards).unwrap();
        prop_assert_eq!(&rebuilt, &two_newest_roots);
        prop_assert_eq!(&twin.changed, &changed_by_newest);
        prop_assert_eq!(after.iter().map(|op| run(&mut twin, *op, &mut rebuilt)).collect::<Vec<_>>(), seen);
        prop_assert_eq!(twin.escrow.head(), hub.escrow.head());
        prop_assert_eq!(twin.all_newest(), hub.all_newest());
    }
}

#[test]
fn a_checkpoint_of_many_chunks_is_of_one_instant() {
    const ACCOUNTS: u32 = 5000;
    let mut hub = Hub::with_deposits(&[1000; ACCOUNTS as usize]);
    let round = |hub: &mut Hub, total| {
        for n in 0..ACCOUNTS * PROVIDERS / total as u32 {
            let n = n * 7919 % (ACCOUNTS * PROVIDERS);
            hub.pay(payment(n / PROVIDERS, n % PROVIDERS, total, total));
        }
    };
    (1..4).for_each(|total| round(&mut hub, total));
    let mut saved = Saved::default();
    saved.begin(&mut hub, true);
    let mut chunks = 0;
    while saved.step(&mut hub).is_some() {
        round(&mut hub, 4 + chunks);
        chunks += 1;
    }
    let (mut twin, _) = restore(&saved.chunks(), false).unwrap();
    (0..chunks).for_each(|n| round(&mut twin, 4 + n));
    assert!(chunks > 10);
    assert_eq!((twin.seal(0), twin.escrow.head()), (hub.seal(0), hub.escrow.head()));
}
