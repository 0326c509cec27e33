//! Random transactions, sound and unsound, against the plainest reading of the rules.

use std::collections::BTreeMap;

use meterline_protocol::{
    ledger::{wire::*, *},
    *,
};
use meterline_settlement::{Chain, check};
use proptest::prelude::*;

use crate::world::*;

#[derive(Clone, Debug)]
enum Step {
    Block,
    Restore,
    /// Sends an earlier transaction again.
    Repeat(prop::sample::Index),
    Transfer {
        from: usize,
        to: usize,
        amount: u64,
    },
    Deposit {
        from: usize,
        account: (u16, u32),
        amount: u64,
    },
    /// A hub receipts a payment and releases some money, as far as the deposit goes.
    Spend {
        account: (u16, u32),
        provider: u32,
        amount: u64,
        release: u64,
    },
    /// A root that this many validators signed.
    Post {
        hub: u16,
        signers: usize,
    },
    /// Each row's proof is from the root of its first epoch, and names its second.
    Claim {
        provider: u32,
        rows: Vec<(u16, u32, u32)>,
    },
    Withdraw {
        account: (u16, u32),
        epoch: u32,
    },
}

fn step() -> impl Strategy<Value = Step> {
    let (party, account, amount) = (|| 5..11usize, || (0..2u16, 0..2u32), || 0..80u64);
    let row = (0..2u16, 1..4u32, prop::bool::weighted(0.2));
    let row = row.prop_map(|(hub, epoch, off)| (hub, epoch, epoch + u32::from(off)));
    prop_oneof![
        6 => Just(Step::Block),
        1 => Just(Step::Restore),
        2 => any::<prop::sample::Index>().prop_map(Step::Repeat),
        2 => (party(), party(), amount()).prop_map(|(from, to, amount)| Step::Transfer { from, to, amount }),
        2 => (party(), account(), amount())
            .prop_map(|(from, account, amount)| Step::Deposit { from, account, amount }),
        6 => (account(), 0..3u32, 1..30u64, 0..9u64).prop_map(|(account, provider, amount, release)| {
            Step::Spend { account, provider, amount, release }
        }),
        3 => (0..2u16, 2..=4usize).prop_map(|(hub, signers)| Step::Post { hub, signers }),
        4 => (0..3u32, prop::collection::vec(row, 0..4))
            .prop_map(|(provider, rows)| Step::Claim { provider, rows }),
        2 => (account(), 1..4u32).prop_map(|(account, epoch)| Step::Withdraw { account, epoch }),
    ]
}

/// Executes each transaction at once, as of the next block. That agrees with the chain, since a
/// block is made whenever the next transaction could overtake a queued one.
#[derive(Default)]
struct Model {
    height: u64,
    balances: [u64; PARTIES],
    /// What each hub would seal now, and the deposits that it has not seen yet.
    hubs: [Leaves; 2],
    unseen: Vec<((u16, u32), u64)>,
    roots: BTreeMap<(u16, u32), Leaves>,
    paid: BTreeMap<(u32, u16), u64>,
    withdrawn: BTreeMap<(u16, u32), u64>,
}

impl Model {
    fn debit(&mut self, from: usize, amount: u64) -> bool {
        let covered = (1..=self.balances[from]).contains(&amount);
        self.balances[from] -= if covered { amount } else { 0 };
        covered
    }

    fn leaves(&self, hub: u16, epoch: u32) -> Leaves {
        self.roots.get(&(hub, epoch)).cloned().unwrap_or_default()
    }

    fn is_posted(&self, hub: u16, epoch: u32) -> bool {
        self.roots.contains_key(&(hub, epoch))
    }

    fn claim(&mut self, provider: u32, (hub, from, named): (u16, u32, u32)) -> ClaimRow {
        let (shown, real) = (self.leaves(hub, from), self.leaves(hub, named));
        if self.is_posted(hub, named) && shown.pairs == real.pairs {
            let paid = self.paid.entry((provider, hub)).or_default();
            let due = real.earned(provider).saturating_sub(*paid);
            *paid += due;
            self.balances[PAYEES[provider as usize]] += due;
        }
        shown.row(hub, named, provider)
    }

    fn withdraw(&mut self, (hub, index): (u16, u32), epoch: u32) -> (Action, bool) {
        let (leaves, succeeds) = (self.leaves(hub, epoch), self.is_posted(hub, epoch));
        if succeeds {
            let withdrawn = self.withdrawn.entry((hub, index)).or_default();
            let due = leaves.accounts[index as usize][2].saturating_sub(*withdrawn);
            *withdrawn += due;
            self.balances[OWNERS[usize::from(hub)][index as usize]] += due;
        }
        (leaves.withdrawal(account(hub, index), epoch), succeeds)
    }
}

struct Run {
    chain: Chain,
    model: Model,
    /// Every transaction, and whether it should succeed.
    sent: Vec<(Transaction, bool)>,
}

impl Run {
    fn offer(&mut self, transaction: &Transaction) -> Admitted {
        self.chain.admit(check(transaction.body.ledger, &encode(transaction)).unwrap()).unwrap()
    }

    fn send(&mut self, sender: usize, action: Action, succeeds: bool) {
        let (ledger, nonce) = (self.chain.book().ledger(), self.sent.len() as u64);
        let expires = Height(self.model.height + MAX_LIFETIME);
        let transaction = Transaction::sign(&KEYS[sender], ledger, expires, nonce, action);
        self.offer(&transaction);
        self.sent.push((transaction, succeeds));
    }

    fn block(&mut self) {
        self.chain.make_block(0);
        self.model.height += 1;
        for ((hub, index), amount) in self.model.unseen.drain(..) {
            self.model.hubs[usize::from(hub)].accounts[index as usize][0] += amount;
        }
        let book = self.chain.book();
        assert_eq!(std::array::from_fn(|n| book.balance(&key(n)).0), self.model.balances);
        assert_eq!(money(book), SUPPLY);
    }

    fn take(&mut self, step: Step) {
        let Queued { roots, ordinary, claims, .. } = self.chain.queued();
        let could_overtake = match step {
            Step::Transfer { .. } | Step::Deposit { .. } => claims > 0,
            Step::Claim { .. } | Step::Withdraw { .. } => ordinary > 0,
            Step::Post { .. } => roots + claims > 0,
            _ => false,
        };
        if could_overtake {
            self.block();
        }
        let model = &mut self.model;
        match step {
            Step::Block => self.block(),
            Step::Restore => {
                let mut restored = Chain::default();
                self.chain.save().for_each(|chunk| restored.load(&chunk).unwrap());
                assert_eq!(restored, self.chain);
                self.chain = restored;
            }
            Step::Repeat(_) if self.sent.is_empty() => {}
            Step::Repeat(which) => drop(self.offer(&which.get(&self.sent).0.clone())),
            Step::Transfer { from, to, amount } => {
                let covered = model.debit(from, amount);
                model.balances[to] += if covered { amount } else { 0 };
                self.send(from, Action::Transfer { to: key(to), amount: Amount(amount) }, covered);
            }
            Step::Deposit { from, account: to, amount } => {
                let covered = model.debit(from, amount);
                model.unseen.extend(covered.then_some((to, amount)));
                let (account, amount) = (account(to.0, to.1), Amount(amount));
                self.send(from, Action::Deposit { account, amount }, covered);
            }
            Step::Spend { account: (hub, index), provider, amount, release } => {
                let leaves = &mut model.hubs[usize::from(hub)];
                let [deposited, spent, released] = leaves.accounts[index as usize];
                if spent + released + amount + release <= deposited {
                    *leaves = leaves.clone().pay(index, provider, amount).release(index, release);
                }
            }
            Step::Post { hub, signers } => self.post(hub, signers),
            Step::Claim { provider, rows } => {
                let rows = rows.into_iter().map(|row| model.claim(provider, row)).collect();
                self.send(STRANGER, Action::Claim { provider: ProviderId(provider), rows }, true);
            }
            Step::Withdraw { account, epoch } => {
                let (action, succeeds) = model.withdraw(account, epoch);
                self.send(STRANGER, action, succeeds);
            }
        }
    }

    fn post(&mut self, hub: u16, signers: usize) {
        let leaves = self.model.hubs[usize::from(hub)].clone();
        let root = leaves.root(self.chain.book(), hub, self.model.height);
        let has_quorum = signers >= 3;
        if has_quorum {
            self.model.roots.insert((hub, root.epoch.0), leaves);
        }
        self.send(hub.into(), signed_by(root, hub.into(), &VALIDATORS[..signers]), has_quorum);
    }
}

proptest! {
    #[test]
    fn the_chain_agrees_with_a_simple_model(steps in prop::collection::vec(step(), 0..120)) {
        let mut model = Model { hubs: [(); 2].map(|()| Leaves::at_genesis()), ..Model::default() };
        model.balances[RICH] = BALANCE;
        let mut run = Run { chain: Chain::new(&genesis()).unwrap(), model, sent: Vec::new() };
        steps.into_iter().for_each(|step| run.take(step));
        run.block();
        for (transaction, succeeds) in run.sent.clone() {
            let Admitted::Executed(executed) = run.offer(&transaction) else { panic!("still queued") };
            prop_assert_eq!(executed.outcome.is_ok(), succeeds, "{:?}: {:?}", transaction, executed);
        }
    }

    #[test]
    fn no_bytes_stop_the_ledger(action in prop::collection::vec(0..19u8, 0..200)) {
        let mut chain = Chain::new(&genesis()).unwrap();
        let ledger = chain.book().ledger();
        prop_assert!(check(ledger, &action).is_err());
        let _ = chain.clone().load(&action);
        if let Ok(action) = borsh::BorshDeserialize::deserialize(&mut &action[..]) {
            let transaction = Transaction::sign(&KEYS[RICH], ledger, Height(1), 0, action);
            chain.admit(check(ledger, &encode(&transaction)).unwrap()).unwrap();
            chain.make_block(0);
        }
    }
}
