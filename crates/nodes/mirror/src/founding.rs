//! Founds a ledger on Solana. The program starts empty, so what a genesis holds takes transactions.

use std::{collections::BTreeMap, time::Duration};

use meterline_host::{Os, System};
use meterline_protocol::{
    Amount, Height, HubId, ProviderId, PublicKey, SecretKey,
    ledger::{
        Action, BadGenesis, Body, Genesis, GenesisAccount, MAX_LIFETIME, Transaction, ValidatorInfo,
    },
};
use meterline_settlement::Book;
use meterline_solana_layout::Instruction;
use tokio::time::{Instant, sleep};

use crate::{
    Error, RETRY,
    follower::{Fetched, Follower},
    quorum::Checkers,
    replay::{Finished, Replay, Step},
    solana::{self, Address, Call, Commitment::Confirmed, Rpc, Setup, Wallet, address_of},
};

/// For how long a node may fail to show the program's history.
const PATIENCE: Duration = Duration::from_secs(30);

/// The transactions that are still needed to bring a ledger to the state of a genesis.
pub struct Founder<'a> {
    /// Each key's money at genesis, and what its actions will cost.
    funds: BTreeMap<PublicKey, Amount>,
    actions: Vec<(&'a SecretKey, Action)>,
    /// Their hot keys, in the order of the ids that they must get.
    providers: Vec<PublicKey>,
}

impl<'a> Founder<'a> {
    /// `keys` must have the admin's, and those of the providers, validators and accounts' owners.
    pub fn new(genesis: &Genesis, keys: &[&'a SecretKey]) -> Result<Self, Error> {
        let providers = genesis.providers.iter().map(|provider| provider.key).collect();
        let mut founder = Self { funds: BTreeMap::new(), actions: Vec::new(), providers };
        genesis.balances.iter().for_each(|&(key, amount)| founder.fund(key, amount));
        let terms = genesis.terms;
        let mut add = |sender: PublicKey, cost: Amount, action| {
            let key = keys.iter().find(|key| key.public() == sender).ok_or(Error::NoKey(sender))?;
            founder.fund(sender, cost);
            founder.actions.push((key, action));
            Ok::<_, Error>(())
        };
        let registration = terms.fee.saturating_add(terms.registration_fee);
        for provider in &genesis.providers {
            add(provider.key, registration, Action::RegisterProvider { payee: provider.payee })?;
        }
        for ValidatorInfo { key, address, proof_address } in genesis.validators.clone() {
            add(key, registration, Action::RegisterValidator { address, proof_address })?;
        }
        for (hub, founded) in (0..).map(HubId).zip(&genesis.hubs) {
            add(genesis.admin, terms.fee, Action::AdmitHub(founded.admission.clone()))?;
            for &GenesisAccount { owner, signer, deposit, .. } in &founded.accounts {
                let cost = deposit.saturating_add(terms.opening_cost());
                add(owner, cost, Action::OpenAccount { hub, signer, deposit })?;
            }
        }
        for (&key, &amount) in &founder.funds {
            Book::default()
                .fund(key, amount)
                .map_err(|failure| BadGenesis::Entry { key, failure })?;
        }
        Ok(founder)
    }

    fn fund(&mut self, key: PublicKey, amount: Amount) {
        if amount > Amount::ZERO {
            let funds = self.funds.entry(key).or_default();
            *funds = funds.saturating_add(amount);
        }
    }

    /// How many tokens it takes from the wallet.
    pub fn tokens(&self) -> Amount {
        self.funds.values().copied().fold(Amount::ZERO, Amount::saturating_add)
    }

    /// Founds the ledger in a program that is deployed, and waits until all of that is final. It
    /// leaves out what the program's history has, so it can be repeated after [`Wallet::outwait`].
    pub async fn found(
        mut self,
        wallet: &Wallet,
        key: &SecretKey,
        setup: Setup,
    ) -> Result<(), Error> {
        let program = address_of(key);
        let mut last = match wallet.rpc.head(program, Confirmed).await {
            Err(solana::Error::Refused(_)) => {
                let initialize = Call::initialize(program, wallet.address(), setup);
                Some(wallet.send(&[initialize], &[key]).await?)
            }
            found => found.map(|_| None)?,
        };
        let (mut slot, head) = wallet.rpc.head(program, Confirmed).await?;
        let mut replay = Replay::resume(head, Finished::genesis(&head)?);
        if head.sequence > 0 {
            self.catch_up(wallet, program, &mut replay, head.last_slot).await?;
        }
        while let Some(call) = self.next(wallet, program, &replay, slot) {
            let refused = |why: String| Error::from(solana::Error::Refused(why));
            let landed = last.insert(wallet.send(&[call], &[]).await?).clone();
            let step = Step::of(program, landed).ok_or_else(|| refused("no report".into()))?;
            if let Some(Err(failure)) = step.report.outcome {
                return Err(refused(failure.to_string()));
            }
            slot = step.slot;
            if step.report.sequence == replay.sequence() + 1 {
                replay.apply(&step, 0)?;
                self.strike_off(&step);
            } else {
                self.catch_up(wallet, program, &mut replay, slot).await?;
            }
        }
        wallet.await_block(&head, slot).await?;
        if let Some(last) = last {
            wallet.check_final(&last).await?;
        }
        self.check_providers(&replay)
    }

    fn next(&self, wallet: &Wallet, program: Address, replay: &Replay, slot: u64) -> Option<Call> {
        let (head, chain) = (replay.head(), replay.latest());
        if let Some((&to, &amount)) = self.funds.first_key_value() {
            return Some(wallet.fund(program, head.mint, to, amount));
        }
        let (sender, action) = self.actions.first()?.clone();
        let expires = Height(head.height_at(slot).0 + MAX_LIFETIME / 2);
        let signed = Transaction::sign(sender, head.ledger, expires, Os.random(), action);
        Some(chain.read(|chain| Call::execute(program, wallet.address(), chain.book(), &signed)))
    }

    fn strike_off(&mut self, Step { instruction, report, .. }: &Step) {
        match instruction {
            Instruction::Fund { to, amount, .. } if self.funds.get(to) == Some(amount) => {
                self.funds.remove(to);
            }
            Instruction::Execute(bytes) if matches!(report.outcome, Some(Ok(_))) => {
                let Transaction { body: Body { sender, action, .. }, .. } =
                    borsh::from_slice(bytes).expect("it has been replayed");
                self.actions.retain(|(key, ours)| (key.public(), ours) != (sender, &action));
            }
            _ => {}
        }
    }

    /// Replays all up to `slot`, once that is final, whoever sent it.
    async fn catch_up(
        &mut self,
        wallet: &Wallet,
        program: Address,
        replay: &mut Replay,
        slot: u64,
    ) -> Result<(), Error> {
        wallet.await_block(replay.head(), slot).await?;
        let (began, applied) = (Instant::now(), &mut |step: &Step| self.strike_off(step));
        let (fetched, checkers) = (&mut Fetched::new(), &Checkers::default());
        let mut follower =
            Follower { program, rpc: &wallet.rpc, checkers, system: &Os, replay, fetched, applied };
        loop {
            let why = match follower.catch_up().await {
                Ok(finalized) if finalized >= slot => return Ok(()),
                Ok(_) => "it has fallen behind".into(),
                Err(trouble) => trouble.to_string(),
            };
            if began.elapsed() > PATIENCE {
                return Err(solana::Error::NoAnswer(why).into());
            }
            sleep(RETRY).await;
        }
    }

    /// Payers know a provider by its id, and would pay whoever had taken it.
    fn check_providers(&self, replay: &Replay) -> Result<(), Error> {
        let key_of = |id| replay.latest().read(|it| it.book().provider(id)).map(|it| it.key);
        let mut ids = (0..).map(ProviderId).zip(&self.providers);
        ids.find(|&(id, key)| key_of(id) != Some(*key))
            .map_or(Ok(()), |it| Err(Error::IdTaken(it.0)))
    }
}
