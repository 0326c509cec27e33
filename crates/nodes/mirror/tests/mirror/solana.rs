//! A model of Solana with the program on it, and RPC nodes that misbehave.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use async_trait::async_trait;
use meterline_mirror::solana::{Account, Commitment, Error, Landed, Listed, Result, Rpc, wire};
use meterline_protocol::{PublicKey, SecretKey, Signature, encode};
use meterline_settlement::{Chain, Envelope};
use meterline_solana_layout::{
    Address, Call, Head, Holder, Instruction, Place, Rent, Report, Seed, Setup,
    data::{self, Table},
};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use tokio::time::{Instant, sleep};

pub const PROGRAM: Address = Address([9; 32]);
const SLOT_MS: u64 = 200;
const FINALITY: u64 = 32;
const BLOCKHASH_LIFE: u64 = 150;
/// Few enough for every test to turn pages.
const PAGE: usize = 20;

#[derive(Clone)]
pub struct State {
    pub head: Head,
    pub chain: Chain,
    pub marks: Vec<(Address, Rent)>,
}

pub struct Solana {
    born: Instant,
    first: State,
    /// Every transaction that has landed, with the state that it left.
    pub log: Mutex<Vec<(Landed, State)>>,
}

impl State {
    /// Returns the return data, or `None` if the program aborts.
    fn execute(&mut self, slot: u64, transaction: &[u8]) -> Option<Vec<u8>> {
        let addresses = transaction[42..].as_chunks().0.iter().take(transaction[41].into());
        let addresses = Vec::from_iter(addresses.copied().map(Address));
        let (payer, height) = (addresses[0], self.head.height_at(slot));
        while self.chain.newest().height.0 + 1 < height.0 {
            self.chain.finish_block(0, 0, Vec::new());
        }
        let (book, carrier) = (self.chain.book_mut(), PublicKey(payer.0));
        let instruction = borsh::from_slice(wire::last_instruction(transaction)?).ok()?;
        let (is_for_rent, mut rented) = (matches!(instruction, Instruction::ExecuteForRent(_)), 0);
        let outcome = match instruction {
            Instruction::Initialize(_) => return None,
            Instruction::Fund { to, amount, .. } => book.fund(to, amount).map(|()| None).ok()?,
            Instruction::Execute(bytes) | Instruction::ExecuteForRent(bytes) => {
                let envelope = Envelope::decode_with_vault(self.head.ledger, &bytes).ok()?;
                let mark = Seed::Mark(envelope.id()).address(&PROGRAM);
                self.marks.iter().all(|(known, _)| *known != mark).then_some(())?;
                self.marks.push((mark, Rent { payer, until: envelope.expires() }));
                let (sender, accounts) =
                    (envelope.sender(), book.unpaid_accounts(envelope.action()));
                let outcome = book.carry(carrier, &envelope.authenticate().ok()?.verify()).ok()?;
                rented = if is_for_rent && outcome.is_ok() { accounts } else { 0 };
                book.charge_rent(sender, carrier, rented).ok()?;
                Some(outcome)
            }
            Instruction::Sweep => {
                let is_due = |rent: &Rent| rent.payer == payer && rent.until < height;
                self.marks.retain(|(mark, rent)| !(is_due(rent) && addresses.contains(mark)));
                return Some(Vec::new());
            }
        };
        (self.head.sequence, self.head.last_slot) = (self.head.sequence + 1, slot);
        Some(encode(&Report { sequence: self.head.sequence, height, carrier, outcome, rented }))
    }
}

impl Solana {
    pub fn new(setup: &Setup) -> Arc<Self> {
        let head = Head::new(&PROGRAM, setup, 3);
        let first = State { head, chain: Chain::new(&head.genesis()).unwrap(), marks: Vec::new() };
        Arc::new(Self { born: Instant::now(), first, log: Mutex::default() })
    }

    fn slot(&self) -> u64 {
        100 + self.born.elapsed().as_millis() as u64 / SLOT_MS
    }

    pub fn finalized(&self) -> u64 {
        self.slot() - FINALITY
    }

    pub fn state_at(&self, slot: u64) -> State {
        let log = self.log.lock();
        log.iter().rfind(|(landed, _)| landed.slot <= slot).map_or(&self.first, |it| &it.1).clone()
    }

    /// Puts a transaction into the newest slot, unless its blockhash is too old or it is there.
    pub fn land(&self, bytes: &[u8]) {
        let (slot, signature) = (self.slot(), Signature(*bytes.last_chunk().unwrap()));
        if !self.is_fresh(bytes) || self.log.lock().iter().any(|it| it.0.signature == signature) {
            return;
        }
        let mut state = self.state_at(slot);
        let returned = state.execute(slot, bytes);
        let failure = returned.is_none().then(|| "aborted".into());
        let state = if failure.is_some() { self.state_at(slot) } else { state };
        let returned = returned.filter(|data| !data.is_empty()).map(|data| (PROGRAM, data));
        let landed = Landed {
            signature,
            slot,
            unix_s: Some(slot as u32),
            bytes: bytes.into(),
            failure,
            returned,
        };
        self.log.lock().push((landed, state));
    }

    fn is_fresh(&self, transaction: &[u8]) -> bool {
        u64::from_le_bytes(*transaction[8..].first_chunk().unwrap()) + BLOCKHASH_LIFE >= self.slot()
    }

    /// Loses every transaction that is not final, and says how many those were.
    pub fn fork(&self) -> usize {
        self.log.lock().extract_if(.., |(landed, _)| landed.slot > self.finalized()).count()
    }
}

#[derive(Clone, Default)]
pub struct Faults {
    /// The chance of each of the faults that pass: an error, a delay, a loss, a repeat, an omission.
    pub chance: f64,
    /// It shows its newest slot where the finalized one is asked for, except by `finalized_slot`.
    pub ignores_finality: bool,
    pub drops_sends: bool,
    /// It shows every transaction as confirmed, as it could on a fork that is never final.
    pub confirms_all: bool,
    /// It drops what offers a lower priority fee.
    pub least_bid: u64,
    /// This key carries each transaction itself, between its simulation and its landing.
    pub outrun_by: Option<SecretKey>,
    pub hidden: BTreeSet<[u8; 64]>,
    /// It knows no later slot than this.
    pub stuck_at: Option<u64>,
    /// It is this many slots behind.
    pub lag: u64,
    /// It names this slot, whichever it has.
    pub claimed_slot: Option<u64>,
    /// Each answer takes this much longer.
    pub latency: Duration,
    /// It has no transaction from before this slot.
    pub pruned_to: u64,
    /// It fails any further request for a transaction in the same second.
    pub fetches_a_second: Option<u32>,
}

pub struct Node {
    solana: Arc<Solana>,
    pub faults: Mutex<Faults>,
    rng: Mutex<ChaCha8Rng>,
    /// A second, and the requests for transactions in it.
    fetches: Mutex<(u64, u32)>,
}

impl Node {
    pub fn new(solana: &Arc<Solana>, seed: u64, faults: Faults) -> Arc<Self> {
        let rng = ChaCha8Rng::seed_from_u64(seed).into();
        Arc::new(Self {
            solana: solana.clone(),
            faults: faults.into(),
            rng,
            fetches: Mutex::default(),
        })
    }

    fn happens(&self) -> bool {
        self.rng.lock().random_bool(self.faults.lock().chance)
    }

    fn count_fetch(&self) -> u32 {
        let (mut fetches, second) = (self.fetches.lock(), self.solana.born.elapsed().as_secs());
        *fetches = (second, if fetches.0 == second { fetches.1 + 1 } else { 1 });
        fetches.1
    }

    fn delay(&self, most_ms: u64) -> Duration {
        let most_ms = if self.happens() { most_ms } else { 10 };
        Duration::from_millis(self.rng.lock().random_range(1..most_ms))
    }

    /// The answer was true when the call began.
    async fn answer<T>(&self, answer: T) -> Result<T> {
        let latency = self.faults.lock().latency;
        sleep(self.delay(1000) + latency).await;
        if self.happens() { Err(Error::NoAnswer("timed out".into())) } else { Ok(answer) }
    }

    fn slot(&self, at: Commitment) -> u64 {
        let faults = self.faults.lock();
        let is_final = at == Commitment::Finalized && !faults.ignores_finality;
        let slot = if is_final { self.solana.finalized() } else { self.solana.slot() };
        (slot - faults.lag).min(faults.stuck_at.unwrap_or(u64::MAX))
    }

    fn shown(&self, at: Commitment, wanted: impl Fn(&Landed) -> bool) -> Vec<Landed> {
        let (newest, Faults { hidden, pruned_to, .. }) =
            (self.slot(at), self.faults.lock().clone());
        let is_shown = |it: &&Landed| {
            (pruned_to..=newest).contains(&it.slot)
                && !hidden.contains(&it.signature.0)
                && wanted(it)
        };
        self.solana.log.lock().iter().map(|it| &it.0).filter(is_shown).cloned().collect()
    }
}

pub fn bid(transaction: &[u8]) -> u64 {
    let settings = &transaction[42 + 32 * usize::from(transaction[41])..];
    u64::from_le_bytes(*settings.first_chunk().unwrap())
}

fn account(table: Table, value: &impl borsh::BorshSerialize) -> Account {
    let data = encode(&(table as u8, encode(value).len() as u16, 1_u32, 0_u32, value));
    Account { owner: PROGRAM, lamports: 1, data }
}

#[async_trait]
impl Rpc for Node {
    async fn finalized_slot(&self) -> Result<u64> {
        let slot = self.solana.finalized().min(self.slot(Commitment::Finalized));
        let slot = self.faults.lock().claimed_slot.unwrap_or(slot);
        self.answer(slot).await
    }

    async fn account(&self, address: Address, at: Commitment) -> Result<(u64, Option<Account>)> {
        let slot = self.slot(at);
        let State { head, marks, .. } = self.solana.state_at(slot);
        let head = (address == Seed::Head.address(&PROGRAM)).then(|| account(Table::Head, &head));
        let mark = marks.iter().find(|it| it.0 == address).map(|it| account(Table::Rent, &it.1));
        let Faults { claimed_slot, confirms_all, .. } = *self.faults.lock();
        let invented = account(Table::Rent, &Rent { payer: PROGRAM, until: Default::default() });
        let mark = mark.or(confirms_all.then_some(invented));
        self.answer((claimed_slot.unwrap_or(slot), head.or(mark))).await
    }

    async fn history(
        &self,
        _: Address,
        before: Option<Signature>,
        limit: usize,
    ) -> Result<Vec<Listed>> {
        let mut all = self.shown(Commitment::Finalized, |_| true);
        if let Some(before) = before {
            all.truncate(all.iter().position(|it| it.signature == before).unwrap_or(0));
        }
        let mut page = Vec::new();
        for Landed { signature, slot, failure, .. } in all.into_iter().rev().take(limit.min(PAGE)) {
            let copies = usize::from(!self.happens()) + usize::from(self.happens());
            page.extend([Listed { signature, slot, has_failed: failure.is_some() }].repeat(copies));
        }
        if self.happens() {
            page.shuffle(&mut *self.rng.lock());
            page.sort_by_key(|listed| !listed.slot);
        }
        self.answer(page).await
    }

    async fn transaction(&self, signature: Signature, at: Commitment) -> Result<Option<Landed>> {
        if self.faults.lock().fetches_a_second.is_some_and(|most| self.count_fetch() > most) {
            return Err(Error::NoAnswer("too many requests".into()));
        }
        let found = self.shown(at, |landed| landed.signature == signature).pop();
        self.answer(found.filter(|_| !self.happens())).await
    }

    async fn blockhash(&self) -> Result<[u8; 32]> {
        let hash = encode(&[self.slot(Commitment::Confirmed); 4]);
        self.answer(hash.try_into().unwrap()).await
    }

    async fn send(&self, transaction: &[u8]) -> Result<()> {
        let slot = self.slot(Commitment::Confirmed);
        let simulated = self.solana.state_at(slot).execute(slot, transaction);
        if simulated.is_none() || !self.solana.is_fresh(transaction) {
            return Err(Error::Refused("the simulation failed".into()));
        }
        let Faults { drops_sends, least_bid, outrun_by, .. } = self.faults.lock().clone();
        if let Some(rival) = outrun_by {
            let data = wire::last_instruction(transaction).unwrap().into();
            let call = Call { program: PROGRAM, accounts: Vec::new(), data };
            let blockhash = *transaction[8..].first_chunk().unwrap();
            self.solana.land(&wire::sign(&[call], &[&rival], blockhash).bytes);
        }
        if !drops_sends && bid(transaction) >= least_bid && !self.happens() {
            let (solana, bytes, delay) =
                (self.solana.clone(), transaction.to_vec(), self.delay(40_000));
            tokio::spawn(async move {
                sleep(delay).await;
                solana.land(&bytes);
            });
        }
        self.answer(()).await
    }

    async fn accounts(&self, _: Address) -> Result<Vec<(Address, Account)>> {
        let State { head, chain, .. } = self.solana.state_at(self.slot(Commitment::Finalized));
        let mut all = BTreeMap::from([(Seed::Head, account(Table::Head, &head))]);
        for (key, value) in chain.book().rows() {
            let Place { holder, table, number } = Place::of(key);
            let seed = match holder {
                Holder::Seed(seed) => seed,
                Holder::Account(id) => {
                    let it = chain.book().account(id).unwrap();
                    Seed::Account { owner: it.owner, hub: id.hub, signer: it.signer }
                }
            };
            let bytes = &mut all
                .entry(seed)
                .or_insert(Account { owner: PROGRAM, lamports: 1, data: Vec::new() })
                .data;
            for (range, new) in data::edits(bytes, table, number, Some(&value)) {
                bytes.splice(range, new);
            }
        }
        let all = Vec::from_iter(all.into_iter().map(|(seed, it)| (seed.address(&PROGRAM), it)));
        self.answer(all).await
    }

    async fn rented(&self, _: Address, payer: Address) -> Result<Vec<(Address, Account)>> {
        let marks = self.solana.state_at(self.slot(Commitment::Confirmed)).marks.into_iter();
        let own = marks.filter(|it| it.1.payer == payer);
        self.answer(own.map(|(mark, rent)| (mark, account(Table::Rent, &rent))).collect()).await
    }
}
