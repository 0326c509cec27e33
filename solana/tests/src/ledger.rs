//! The program beside a mirror's book and the mock. It checks that all three agree.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
};

use meterline_protocol::{
    ledger::{wire::*, *},
    *,
};
use meterline_settlement::{Book, Chain, Checked, Envelope, Key};
use meterline_solana_layout::{data::Table, *};

use crate::{vm::*, world::*};

pub const SLOTS: u64 = 10;
pub const FEE: Amount = Amount(2);

pub fn setup() -> Setup {
    let terms = Terms { fee: FEE, presentation: 15, ..genesis().terms };
    Setup { cluster: [9; 32], mint: MINT, admin: key(ADMIN), terms, slots_per_height: SLOTS as u32 }
}

pub fn at(seed: Seed) -> Address {
    seed.address(&program())
}

pub struct Ledger {
    pub vm: Vm,
    pub carrier: Address,
    head: Head,
    mirror: Chain,
    /// The entries of the block that is being made.
    entries: Vec<Entry>,
    executed: BTreeSet<TransactionId>,
    swept: BTreeSet<Address>,
    addresses: BTreeMap<Seed, Address>,
    nonce: u64,
}

/// What became of a transaction.
#[derive(Debug, PartialEq)]
pub enum Fate {
    Executed(Outcome),
    Rejected(Rejection),
    Repeated,
    /// It cashes out to what is no token account, so it cannot be executed.
    Unpayable,
}

type Rows = BTreeMap<(Address, u8, u32), Vec<u8>>;

impl Ledger {
    pub fn new(setup: Setup) -> Self {
        Self::on(Vm::new(), setup)
    }

    pub fn on(mut vm: Vm, setup: Setup) -> Self {
        let report =
            vm.send(&Call::initialize(program(), wallet(0), setup)).unwrap().report.unwrap();
        assert_eq!((report.sequence, report.height), (0, Height(1)));
        let head = Head::new(&program(), &setup, vm.slot);
        let mirror = Chain::new(&head.genesis()).unwrap();
        let (entries, executed, swept, addresses) = Default::default();
        Self { vm, carrier: wallet(0), head, mirror, entries, executed, swept, addresses, nonce: 0 }
    }

    /// The program's accounts, its tokens, and the mirror's checkpoint.
    pub fn save(&self) -> Vec<u8> {
        let tokens = [at(Seed::Vault), TOKENS].map(|it| (it, self.vm.account(it)));
        let accounts = self.vm.owned().into_iter().chain(tokens);
        let accounts = accounts.map(|(at, it)| (at, Address(it.owner.to_bytes()), it.data));
        let chunks = Vec::from_iter(self.mirror.save());
        encode(&(self.vm.slot, self.nonce, self.head, Vec::from_iter(accounts), chunks))
    }

    pub fn restore(saved: &[u8]) -> Self {
        type Accounts = Vec<(Address, Address, Vec<u8>)>;
        let (slot, nonce, head, accounts, chunks): (u64, _, _, Accounts, Vec<Vec<u8>>) =
            borsh::from_slice(saved).unwrap();
        let (mut vm, mut mirror) = (Vm::new(), Chain::default());
        vm.pass(slot - vm.slot);
        accounts.into_iter().for_each(|(at, owner, data)| vm.put(at, owner, data));
        chunks.iter().for_each(|chunk| mirror.load(chunk).unwrap());
        let (entries, executed, swept, addresses) = Default::default();
        Self { vm, carrier: wallet(0), head, mirror, entries, executed, swept, addresses, nonce }
    }

    pub fn book(&self) -> &Book {
        self.mirror.book()
    }

    pub fn now(&self) -> Height {
        Height((self.vm.slot - self.head.first_slot) / SLOTS + 1)
    }

    pub fn pass(&mut self, slots: u64) {
        self.vm.pass(slots);
        while self.mirror.newest().height.0 + 1 < self.now().0 {
            self.mirror.finish_block(0, 0, mem::take(&mut self.entries));
        }
    }

    pub fn fund(&mut self, to: PublicKey, amount: u64) -> Done {
        let done =
            self.vm.send(&Call::fund(program(), wallet(0), TOKENS, to, Amount(amount))).unwrap();
        self.mirror.book_mut().fund(to, Amount(amount)).unwrap();
        self.check_report(&done, wallet(0), None, 0);
        done
    }

    pub fn sign(&mut self, sender: &SecretKey, action: Action) -> Transaction {
        self.nonce += 1;
        Transaction::sign(sender, self.head.ledger, Height(self.now().0 + 5), self.nonce, action)
    }

    pub fn call(&self, transaction: &Transaction) -> Call {
        Call::execute(program(), self.carrier, self.book(), transaction)
    }

    pub fn call_for(&mut self, sender: usize, action: Action) -> Call {
        let transaction = self.sign(&KEYS[sender], action);
        self.call(&transaction)
    }

    #[track_caller]
    pub fn act(&mut self, sender: usize, action: Action) -> Outcome {
        let call = self.call_for(sender, action);
        match self.execute(&call) {
            Fate::Executed(outcome) => outcome,
            fate => panic!("{fate:?}"),
        }
    }

    /// Has the sender pay for its new accounts, of which there must be `rented`.
    #[track_caller]
    pub fn act_for_rent(
        &mut self,
        sender: usize,
        action: Action,
        rented: u8,
    ) -> Result<(), Refused> {
        let transaction = self.sign(&KEYS[sender], action);
        let done = self.vm.send(&self.call(&transaction).for_rent(&transaction))?;
        let Ok(Fate::Executed(outcome)) = self.replay(&encode(&transaction)) else { panic!() };
        self.mirror.book_mut().charge_rent(key(sender), PublicKey(self.carrier.0), rented).unwrap();
        self.check_report(&done, self.carrier, Some(outcome), rented);
        self.audit();
        Ok(())
    }

    pub fn execute(&mut self, call: &Call) -> Fate {
        let result = self.vm.send(call);
        self.compare(call, &result)
    }

    /// Gives the mirror and the mock the `Execute` to which the program answered with `result`.
    pub fn compare(&mut self, call: &Call, result: &Result<Done, Refused>) -> Fate {
        let Ok(Instruction::Execute(bytes)) = borsh::from_slice(&call.data) else { panic!() };
        let fate = self.replay(&bytes).unwrap_or_else(Fate::Rejected);
        match (&fate, result) {
            (Fate::Executed(outcome), Ok(done)) => {
                self.check_report(done, self.carrier, Some(outcome.clone()), 0)
            }
            (Fate::Unpayable, Err(refused)) if refused.says(Fault::WRONG_OWNER.0) => {}
            (Fate::Repeated, Err(refused)) if refused.says(Fault::EXECUTED.0) => {}
            (Fate::Rejected(why), Err(refused))
                if refused.says(&format!("Custom({})", Fault::code(why))) => {}
            // The decoder believes a false length for long enough to ask for that much memory.
            (Fate::Rejected(Rejection::Malformed), Err(refused))
                if refused.says("heap is used up") => {}
            _ => panic!("the mock says {fate:?}, and the program {result:?}"),
        }
        fate
    }

    fn replay(&mut self, bytes: &[u8]) -> Result<Fate, Rejection> {
        let envelope = Envelope::decode_with_vault(self.head.ledger, bytes)?;
        let (id, sender) = (envelope.id(), envelope.sender());
        if self.executed.contains(&id) {
            let is_swept = self.swept.contains(&at(Seed::Mark(id)));
            return if is_swept { Err(Rejection::Forgotten) } else { Ok(Fate::Repeated) };
        }
        let is_astray = matches!(envelope.action(), Action::CashOut { to, .. } if *to != TOKENS.0);
        let checked = envelope.authenticate()?.verify();
        let (on_the_mock, book) = self.on_the_mock(id, checked.clone());
        if is_astray && matches!(on_the_mock, Ok(Ok(_))) {
            return Ok(Fate::Unpayable);
        }
        let outcome = self.mirror.book_mut().carry(PublicKey(self.carrier.0), &checked);
        assert_eq!(outcome, on_the_mock);
        assert!(book.rows().eq(self.book().rows()), "the mock and the mirror differ");
        let outcome = outcome?;
        self.executed.insert(id);
        self.entries.push(Entry { id, sender, outcome: outcome.clone() });
        Ok(Fate::Executed(outcome))
    }

    /// Passes the transaction through the mock's mempool and block, and then shares out what
    /// the mock has burned.
    fn on_the_mock(
        &self,
        id: TransactionId,
        checked: Checked,
    ) -> (Result<Outcome, Rejection>, Book) {
        let mut mock = self.mirror.clone();
        let admitted = mock.admit(checked);
        mock.make_block(0);
        let outcome = match (admitted, mock.find(Query::Outcome(id))) {
            (Ok(_), Finding::Outcome(Some(executed))) => Ok(executed.outcome),
            // The program keeps no history, so it cannot say that a transaction was never executed.
            (Err(Rejection::Expired), _) => Err(Rejection::Forgotten),
            (admitted, _) => Err(admitted.unwrap_err()),
        };
        let mut book = mock.book().clone();
        let is_new_key = matches!(outcome, Ok(Ok(Effect::ProviderKeyReplaced { .. })));
        let admins = if is_new_key { book.terms().registration_fee } else { Amount::ZERO };
        let shares = [(key(ADMIN), admins), (PublicKey(self.carrier.0), book.burned() - admins)];
        for (to, share) in shares.into_iter().filter(|it| it.1 > Amount::ZERO) {
            book.fund(to, share).unwrap();
        }
        (outcome, book)
    }

    fn check_report(&mut self, done: &Done, payer: Address, outcome: Option<Outcome>, rented: u8) {
        self.head.sequence += 1;
        self.head.last_slot = self.vm.slot;
        let (sequence, carrier) = (self.head.sequence, PublicKey(payer.0));
        assert_eq!(
            done.report,
            Some(Report { sequence, height: self.now(), carrier, outcome, rented })
        );
    }

    /// Offers `Sweep` every account of the program, and the vault. Returns how many it closed.
    pub fn sweep(&mut self, payer: Address) -> usize {
        let (before, lamports) = (self.vm.owned(), self.vm.account(payer).lamports);
        let all = Vec::from_iter(before.iter().map(|it| it.0).chain([at(Seed::Vault)]));
        for some in all.chunks(60) {
            self.vm.send(&Call::sweep(program(), payer, some)).unwrap();
        }
        let closed = Vec::from_iter(before.iter().filter(|it| self.vm.account(it.0) != it.1));
        let rent: u64 = closed.iter().map(|it| it.1.lamports).sum();
        assert_eq!(self.vm.account(payer).lamports, lamports + rent);
        for (address, account) in &closed {
            assert_eq!(data::read::<Rent>(&account.data, Table::Rent).unwrap().payer, payer);
            assert_eq!(self.vm.account(*address), Default::default());
            self.swept.insert(*address);
        }
        closed.len()
    }

    /// The accounts must hold exactly the book's rows, and the vault exactly its money.
    pub fn audit(&mut self) {
        let (stored, expected) = (self.stored_rows(), self.expected_rows());
        for place in stored.keys().chain(expected.keys()) {
            assert_eq!(stored.get(place), expected.get(place), "stored and expected at {place:?}");
        }
        let (head, vault) = (self.address(Seed::Head), self.address(Seed::Vault));
        assert_eq!(Head::read(&self.vm.account(head).data), Some(self.head));
        let balances = stored.iter().filter(|(place, _)| place.1 == Table::Balance as u8);
        let balances = balances.map(|(_, value)| borsh::from_slice::<Amount>(value).unwrap());
        let floats = stored.iter().filter(|(place, _)| place.1 == Table::Float as u8);
        let floats = floats.map(|(_, value)| borsh::from_slice::<Float>(value).unwrap().held);
        let pools = self.book().hubs(HUB).map(|hub| hub.pool);
        let money: Amount = balances.chain(floats).chain(pools).sum();
        assert_eq!(self.vm.tokens(vault), money.0, "the vault, and balances, floats and pools");
        assert_eq!(self.vm.tokens(TOKENS), u64::MAX - money.0);
    }

    /// It does not use the program's reader.
    fn stored_rows(&self) -> Rows {
        let mut rows = Rows::new();
        for (address, account) in self.vm.owned() {
            let mut rest = &account.data[..];
            assert!(account.lamports >= self.vm.svm.minimum_balance_for_rent_exemption(rest.len()));
            while let Some(header) = rest.split_off(..7) {
                let (table, width, count): (u8, u16, u32) = borsh::from_slice(header).unwrap();
                for _ in 0..count {
                    let number = borsh::from_slice(rest.split_off(..4).unwrap()).unwrap();
                    let value = rest.split_off(..width.into()).unwrap().to_vec();
                    assert!(rows.insert((address, table, number), value).is_none());
                }
            }
            assert!(rest.is_empty());
        }
        rows.retain(|place, _| place.1 > Table::Rent as u8);
        rows
    }

    fn expected_rows(&mut self) -> Rows {
        let (book, mut rows) = (self.book().clone(), Rows::new());
        for (key, value) in book.rows() {
            let Place { holder, table, number } = Place::of(key);
            let address = self.address(match holder {
                Holder::Seed(seed) => seed,
                Holder::Account(id) => {
                    let AccountInfo { owner, signer, .. } = book.account(id).unwrap();
                    Seed::Account { owner, hub: id.hub, signer }
                }
            });
            let is_closed = |id: AccountId| book.hub(id.hub).unwrap().window_closed;
            if !matches!(key, Key::Presented((id, _)) if self.swept.contains(&address) && is_closed(id))
            {
                assert!(rows.insert((address, table as u8, number), value).is_none(), "{key:?}");
            }
        }
        rows
    }

    fn address(&mut self, seed: Seed) -> Address {
        *self.addresses.entry(seed).or_insert_with(|| at(seed))
    }
}
