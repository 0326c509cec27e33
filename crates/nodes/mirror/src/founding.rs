//! Founds a ledger on Solana. The program starts empty, so what a genesis holds takes transactions.

use std::collections::BTreeMap;

use meterline_protocol::{
    Amount, Height, HubId, PublicKey, SecretKey,
    ledger::{Action, Genesis, GenesisAccount, MAX_LIFETIME, Transaction, ValidatorInfo},
};

use crate::{
    Error,
    replay::{Finished, Replay, Step},
    solana::{self, Call, Commitment::Confirmed, Rpc, Setup, Wallet, address_of},
};

/// The transactions that bring an empty ledger to the state of a genesis.
pub struct Founder<'a> {
    /// Each key's money at genesis, and what its actions will cost.
    funds: BTreeMap<PublicKey, Amount>,
    actions: Vec<(&'a SecretKey, Action)>,
}

impl<'a> Founder<'a> {
    /// `keys` must have the admin's, and those of the providers, validators and accounts' owners.
    pub fn new(genesis: &Genesis, keys: &[&'a SecretKey]) -> Result<Self, Error> {
        let mut founder = Self { funds: BTreeMap::new(), actions: Vec::new() };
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

    /// Founds the ledger in a program that is deployed, and waits until all of that is final.
    pub async fn found(self, wallet: &Wallet, key: &SecretKey, setup: Setup) -> Result<(), Error> {
        let program = address_of(key);
        let initialize = Call::initialize(program, wallet.address(), setup);
        let mut slot = wallet.send(&[initialize], &[key]).await?.slot;
        let (_, head) = wallet.rpc.head(program, Confirmed).await?;
        let mut replay = Replay::resume(head, Finished::genesis(&head)?);
        let send = async |call, replay: &mut Replay| {
            let refused = |why: String| Error::from(solana::Error::Refused(why));
            let step = Step::of(program, wallet.send(&[call], &[]).await?)
                .filter(|step| step.report.sequence == replay.sequence() + 1)
                .ok_or_else(|| refused("someone else has used the new ledger".into()))?;
            replay.apply(&step, 0)?;
            match step.report.outcome {
                Some(Err(failure)) => Err(refused(failure.to_string())),
                _ => Ok(step.slot),
            }
        };
        for (to, amount) in self.funds {
            slot = send(wallet.fund(program, setup.mint, to, amount), &mut replay).await?;
        }
        for (nonce, (sender, action)) in (0..).zip(self.actions) {
            let expires = Height(head.height_at(slot).0 + MAX_LIFETIME / 2);
            let transaction = Transaction::sign(sender, head.ledger, expires, nonce, action);
            let call = replay
                .latest()
                .read(|chain| Call::execute(program, wallet.address(), chain.book(), &transaction));
            slot = send(call, &mut replay).await?;
        }
        Ok(wallet.await_block(&head, slot).await?)
    }
}
