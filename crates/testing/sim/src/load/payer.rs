//! An agent that pays, misbehaves a little, runs dry, tops up and withdraws.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{bail, ensure};
use futures_util::future::{join_all, try_join3};
use meterline_client::{Identity, Inquirer};
use meterline_protocol::{
    AccountId, Amount, ProviderId, Refusal, Submission,
    hub::{Finding, Party, Query},
    ledger::{Action, Effect},
};
use tokio::time::sleep;

use super::{Market, PATIENCE, Result, Till, closing::withdraw};
use crate::{dice::Dice, scenario};

pub struct Payer<'a> {
    market: &'a Market,
    keys: &'a scenario::Payer,
    dice: Dice,
    /// Each pair's total, as far as the answers have told.
    totals: BTreeMap<ProviderId, Amount>,
    /// What the last refusal said was left.
    available: Option<Amount>,
    /// Whether a refusal has said that its allowance of pairs is used up.
    needs_pairs: bool,
    genuine: Vec<Submission>,
}

/// A submission, and whether it is a forgery.
type Move = (Submission, bool);

impl<'a> Payer<'a> {
    pub fn new(market: &'a Market, keys: &'a scenario::Payer, dice: Dice) -> Self {
        Self {
            market,
            keys,
            dice,
            totals: BTreeMap::new(),
            available: None,
            needs_pairs: false,
            genuine: Vec::new(),
        }
    }

    pub async fn run(mut self) -> Result<AccountId> {
        let account = self.open().await?;
        let banking = bank(self.market, self.keys, account, self.dice.fork());
        let reading = read(self.market, self.keys, account, self.dice.fork());
        let paying = async {
            let pace = self.dice.pick(&[200, 600, 1500]);
            loop {
                sleep(Duration::from_millis(self.dice.roll(0..=pace))).await;
                let last = !self.market.is_open();
                self.shop(account).await;
                if std::mem::take(&mut self.needs_pairs) && self.dice.chance(0.3) {
                    let buy = Action::BuyPairs { account, pairs: 1 };
                    self.market.transact(&self.keys.owner, buy, 1).await??;
                }
                if last {
                    return Ok(account);
                }
            }
        };
        Ok(try_join3(paying, banking, reading).await?.0)
    }

    async fn open(&mut self) -> Result<AccountId> {
        let scenario::Payer { ref owner, ref signer, hub, deposit, account, .. } = *self.keys;
        let open = Action::OpenAccount { hub, signer: signer.public(), deposit };
        let account = match account {
            Some(account) => account,
            None => {
                sleep(Duration::from_millis(self.dice.roll(0..=10_000))).await;
                match self.market.transact(owner, open, 2).await? {
                    Ok(Effect::AccountOpened { account, .. }) => account,
                    outcome => bail!("opening an account led to {outcome:?}"),
                }
            }
        };
        self.market.record.lock().offered.insert(account, deposit);
        Ok(account)
    }

    /// Sends a few vouchers to one provider at once, through one instance or several.
    async fn shop(&mut self, account: AccountId) {
        let provider = ProviderId(self.dice.index(self.market.scenario.providers.len()) as u32);
        let (moves, scattered) = (self.moves(account, provider), self.dice.chance(0.3));
        let (market, mut till) = (self.market, self.dice.index(3));
        // Vouchers that leave together share a batch, and only separate batches can pass each other.
        let gap = if market.scenario.settings.busy { self.dice.pick(&[0, 1, 10, 10]) } else { 0 };
        let exchanges = moves.into_iter().zip(0..).map(|((submission, forged), turn)| {
            let tills = &market.tills[&(account.hub, submission.voucher.provider)];
            till += usize::from(scattered);
            let place = till % tills.len();
            let till = &tills[place];
            let link = matches!(till, Till::Link(_)).then_some(place);
            async move {
                if gap * turn > 0 {
                    sleep(Duration::from_millis(gap * turn)).await;
                }
                let number = market.record.lock().sent(submission, forged, link);
                let told = till.submit(submission, number).await;
                let outcome = told.outcome;
                market.record.lock().answered(number, told);
                (submission.voucher.provider, outcome)
            }
        });
        for (provider, outcome) in join_all(exchanges).await {
            let known = self.totals.entry(provider).or_default();
            match outcome {
                Ok(statement) => *known = statement.total.max(*known),
                Err(
                    Refusal::Superseded { total }
                    | Refusal::Early { total }
                    | Refusal::Underpaid { total },
                ) => *known = total.max(*known),
                Err(Refusal::OverLimit { available }) => self.available = Some(available),
                Err(Refusal::AllowanceUsed { .. }) => self.needs_pairs = true,
                Err(_) => {}
            }
        }
    }

    fn moves(&mut self, account: AccountId, provider: ProviderId) -> Vec<Move> {
        let mut total = self.totals.get(&provider).copied().unwrap_or_default();
        if let Some(left) = self.available.take() {
            // One unit more than is left, and then exactly what is left.
            let totals = [total + left + Amount(1), total + left];
            let wanted = totals.into_iter().filter(|wanted| *wanted > total);
            return wanted.map(|total| self.sign(account, provider, total, None)).collect();
        }
        let (priced, mut moves) = (self.dice.chance(0.5), Vec::new());
        for _ in 0..self.dice.roll(1..=5) {
            let price = Amount(self.dice.roll(1..=100));
            total += price;
            let named = if self.dice.chance(0.03) { price + Amount(1) } else { price };
            moves.push(self.sign(account, provider, total, priced.then_some(named)));
            moves.extend(self.mischief());
        }
        moves
    }

    fn sign(
        &mut self,
        id: AccountId,
        to: ProviderId,
        total: Amount,
        price: Option<Amount>,
    ) -> Move {
        let voucher = self.market.sign(&self.keys.signer, (id, to), total, &mut self.dice);
        let submission = Submission { voucher, attempt: self.dice.any().into(), price };
        self.genuine.push(submission);
        (submission, false)
    }

    /// Now and then: a retry, a replay under a new attempt, or a forgery, of a voucher new or old.
    fn mischief(&mut self) -> Option<Move> {
        let reach = self.genuine.len().min(self.dice.pick(&[1, 8, usize::MAX]));
        let mut copy = self.genuine[self.genuine.len() - 1 - self.dice.index(reach)];
        match self.dice.roll(0..=19) {
            0 | 1 => {}
            2 | 3 => copy.attempt = self.dice.any().into(),
            4 => copy.voucher.total += Amount(1),
            _ => return None,
        }
        Some((copy, !self.genuine.iter().any(|genuine| genuine.voucher == copy.voucher)))
    }
}

/// Moves money in and out through the ledger. Half of all payers never do, so that what is left
/// of their deposits is known to the unit.
async fn bank(
    market: &Market,
    keys: &scenario::Payer,
    account: AccountId,
    mut dice: Dice,
) -> Result<()> {
    let banks = dice.chance(0.5);
    while banks && market.is_open() {
        sleep(Duration::from_millis(dice.roll(0..=5000))).await;
        let amount = Amount(dice.roll(1..=2000));
        let action = match dice.roll(0..=3) {
            0 if keys.withdraws => Action::RequestWithdrawal { account, amount },
            1 => {
                withdraw(market, keys, account).await?;
                continue;
            }
            _ => {
                *market.record.lock().offered.entry(account).or_default() += amount;
                Action::Deposit { account, amount }
            }
        };
        // The checker judges the outcome.
        let _ = market.transact(&keys.owner, action, dice.roll(1..=2)).await?;
    }
    Ok(())
}

/// Asks after its pairs, over a connection that may lead to a replica which has fallen behind.
async fn read(
    market: &Market,
    keys: &scenario::Payer,
    account: AccountId,
    mut dice: Dice,
) -> Result<()> {
    let identity = Identity::new(Party::Payer(account.index), keys.signer.clone());
    let mut inquirer = Inquirer::new(market.routes[&account.hub].clone(), identity);
    while market.is_open() {
        sleep(Duration::from_millis(dice.roll(0..=1000))).await;
        let provider = ProviderId(dice.index(market.scenario.providers.len()) as u32);
        let floor = market.record.lock().floor((account, provider));
        let asked = inquirer.ask(Query::Pair { account: account.index, provider }, PATIENCE).await;
        if let Ok(Finding::Pair(pair)) = asked {
            if let Some((voucher, _)) = pair.as_deref() {
                let is_signed = voucher.is_signed_by(&keys.signer.public(), market.scenario.ledger);
                ensure!(is_signed, "forged read: the payer never signed {voucher:?}");
            }
            let newest = pair.map(|pair| pair.1.statement);
            let total = newest.map_or(Amount::ZERO, |statement| statement.total);
            ensure!(total >= floor, "stale read: {newest:?}, after a receipt for {floor}");
            market.record.lock().readings.extend(newest);
        }
    }
    Ok(())
}
