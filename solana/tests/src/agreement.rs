//! The program against the mock, on random transactions that a hostile carrier delivers.
//!
//! After every transaction the outcomes, all rows and the vault are compared. `SOLANA_SEEDS=a..b`
//! chooses the ledgers, each of which gets a thousand transactions.

use std::{collections::BTreeMap, env, ops::Range, sync::Mutex, thread};

use meterline_protocol::{ledger::*, *};
use meterline_settlement::Book;
use meterline_solana_layout::*;

use crate::{actions::Generator, ledger::*, vm::*, world::*};

const TRANSACTIONS: usize = 1000;
const QUICK: Range<u64> = 0..8;

/// How often each kind of thing happened, by its name.
type Tally = BTreeMap<&'static str, BTreeMap<String, u64>>;

type Next = fn(&mut Generator) -> (usize, Action);

struct Run<'a> {
    ledger: Ledger,
    random: Generator,
    sent: Vec<Call>,
    /// The book as a mirror that lags has it.
    stale: Book,
    tally: &'a Mutex<Tally>,
}

impl<'a> Run<'a> {
    fn new(seed: u64, tally: &'a Mutex<Tally>) -> Self {
        let mut setup = setup();
        match seed % 4 {
            0 => setup.terms.silence = 8,
            1 => setup.terms.fee = Amount::ZERO,
            // Products then overflow 64 bits.
            2 => setup.terms.pair_price = Amount(0x1234_5678_9abc),
            _ => {}
        }
        let ledger = Ledger::new(setup);
        let (random, stale) = (Generator::new(seed), ledger.book().clone());
        let mut run = Self { ledger, random, sent: Vec::new(), stale, tally };
        (0..PARTIES).for_each(|party| run.fund(party));
        run
    }

    fn fund(&mut self, party: usize) {
        self.ledger.fund(key(party), 1000 * self.ledger.book().terms().pair_price.0);
    }

    fn count(&self, kind: &'static str, what: impl std::fmt::Debug) {
        let name =
            format!("{what:?}").trim_matches('"').split([' ', '(']).next().unwrap().to_owned();
        *self.tally.lock().unwrap().entry(kind).or_default().entry(name).or_default() += 1;
    }

    fn step(&mut self, next: Next) {
        self.ledger.pass(self.random.rng.u64(..6));
        self.ledger.carrier = wallet(self.random.rng.usize(..2));
        let anyone = self.random.anyone();
        match self.random.rng.u8(..50) {
            0 => (0..self.ledger.sweep(self.ledger.carrier))
                .for_each(|_| self.count("others", "swept")),
            1 => self.stale = self.ledger.book().clone(),
            2 => self.repeat(),
            _ if self.ledger.book().balance(&key(anyone)) < FEE => self.fund(anyone),
            _ => {}
        }

        let (transaction, call) = self.transaction(next);
        let attack = self.spoil(&transaction, &call).map(|call| self.ledger.vm.send(&call));
        if let Some(Err(refused)) = &attack
            && refused.says(Fault::MISSING_ACCOUNT.0)
        {
            self.count("others", "missing-account");
        }
        // An attack may succeed only by doing exactly what the honest call would.
        let result = attack.filter(Result::is_ok).unwrap_or_else(|| self.ledger.vm.send(&call));
        match self.ledger.compare(&call, &result) {
            Fate::Executed(Ok(effect)) => {
                self.count("succeeded", &transaction.body.action);
                if let Effect::Claimed { bad_rows, .. } | Effect::Presented { bad_rows, .. } =
                    effect
                {
                    bad_rows.iter().for_each(|row| self.count("bad rows", row.1));
                }
            }
            Fate::Executed(Err(failure)) => self.count("failed", failure),
            Fate::Rejected(rejection) => self.count("rejected", rejection),
            Fate::Unpayable => self.count("refused", "Unpayable"),
            Fate::Repeated => panic!("the nonce is new"),
        }
        self.sent.push(call);
        self.ledger.audit();
    }

    fn repeat(&mut self) {
        let old = self.random.rng.choice(&self.sent).map(|call| borsh::from_slice(&call.data[5..]));
        if let Some(Ok(transaction)) = old {
            let fate = self.ledger.execute(&self.ledger.call(&transaction));
            self.count("sent again", fate);
        }
    }

    fn transaction(&mut self, next: Next) -> (Transaction, Call) {
        let (random, now) = (&mut self.random, self.ledger.now().0);
        (random.book, random.now) = (self.ledger.book().clone(), Height(now));
        let (sender, action) = next(random);
        let edges = [now - 1, now, now + MAX_LIFETIME - 1, now + MAX_LIFETIME];
        let expires = Height(edges.get(random.rng.usize(..150)).copied().unwrap_or(now + 9));
        let (ledger, nonce) = (random.book.ledger(), random.rng.u64(..));
        let is_weak = random.one_in(200);
        let body = Body {
            ledger,
            sender: if is_weak { WEAK } else { key(sender) },
            expires,
            nonce,
            action,
        };
        let mut bytes = encode(&body);
        if random.one_in(15) {
            let at = random.rng.usize(..bytes.len());
            bytes[at] ^= 1 << random.rng.u8(..8);
        }
        let message = TransactionId::of(&bytes).message();
        bytes.extend(if is_weak { [0; 64] } else { random.sign(sender, &message).0 });
        let transaction = borsh::from_slice(&bytes)
            .unwrap_or(Transaction { body, signature: Signature::default() });
        let call =
            Call { data: encode(&Instruction::Execute(bytes)), ..self.ledger.call(&transaction) };
        (transaction, call)
    }

    /// The call as a hostile or lagging carrier might send it.
    fn spoil(&mut self, transaction: &Transaction, honest: &Call) -> Option<Call> {
        let (rng, mut call) = (&mut self.random.rng, honest.clone());
        let place = rng.usize(1..call.accounts.len());
        match rng.u8(..12) {
            0 => drop(call.accounts.remove(place)),
            1 => call.accounts[place].address = rng.choice(self.ledger.vm.owned())?.0,
            2 => call.accounts[place].is_writable = false,
            3 => rng.shuffle(&mut call.accounts[1..]),
            4 => {
                call.accounts =
                    Call::execute(program(), self.ledger.carrier, &self.stale, transaction).accounts
            }
            5 if call.accounts[place].is_writable => {
                self.ledger
                    .vm
                    .give_lamports(call.accounts[place].address, rng.u64(900_000..3_000_000));
            }
            _ => return None,
        }
        Some(call)
    }
}

#[test]
fn the_program_agrees_with_the_mock() {
    let seeds = env::var("SOLANA_SEEDS").map_or(QUICK, |text| {
        let (first, end) = text.split_once("..").expect("write the seeds as 0..100");
        first.parse().unwrap()..end.parse().unwrap()
    });
    let (left, tally) = (Mutex::new(seeds.clone()), Mutex::default());
    let next = || left.lock().unwrap().next();
    let run = |seed| {
        let mut run = Run::new(seed, &tally);
        (0..TRANSACTIONS).for_each(|_| run.step(Generator::next));
        (0..TRANSACTIONS / 5).for_each(|_| run.step(Generator::next_of_moves));
        (0..TRANSACTIONS / 20).for_each(|_| run.step(Generator::next_of_refunds));
        (0..TRANSACTIONS / 4).for_each(|_| run.step(Generator::next_of_floats));
    };
    thread::scope(|scope| {
        for _ in 0..thread::available_parallelism().unwrap().get() {
            scope.spawn(|| {
                while let Some(seed) = next() {
                    assert!(std::panic::catch_unwind(|| run(seed)).is_ok(), "seed {seed} failed");
                }
            });
        }
    });
    let tally = tally.into_inner().unwrap();
    for (kind, counts) in &tally {
        println!("{kind}: {} of {} kinds, {counts:?}", counts.values().sum::<u64>(), counts.len());
    }
    if seeds.start == QUICK.start && seeds.end >= QUICK.end {
        // All but `TooManyHubs` and `TooLarge`, which are in `sizes`, and the mock's `QueueFull`.
        let kinds =
            ["succeeded", "failed", "bad rows", "rejected", "others"].map(|kind| tally[kind].len());
        assert_eq!(kinds, [38, 54, 5, 7, 2], "some kind of action or answer never came up");
    }
}
