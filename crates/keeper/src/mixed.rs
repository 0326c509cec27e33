//! Makes a store of orders out of one in which an earlier release has also taken bare vouchers.
//!
//! Each pair's row is brought up to all that the store has taken from it. After that, only orders
//! can have raised a total. Any number of instances may do this at once, and it can be repeated.

use std::collections::BTreeMap;

use meterline_orders::{Allowance, BareTakings, Command, Finding, Rows};
use meterline_protocol::{AccountId, Amount, HubId, PublicKey, Submission};

use crate::{Error, Keeper, exposure::sum, sales::Trading};

/// As they were before anything else was read.
type Signers<'a> = BTreeMap<&'a PublicKey, &'a Rows>;
/// A pair's signer, and the bare attempts whose answers it never got.
type Payer = (PublicKey, Vec<Submission>);

impl Keeper {
    pub(crate) async fn convert_bare_vouchers(&self) -> Result<(), Error> {
        let store = self.store();
        let hubs = store.takings().await?;
        if hubs.is_empty() {
            return Ok(());
        }
        let Trading { days, taken, .. } = store.trading().await?;
        for hub in hubs.into_keys() {
            let by_orders = sum(days.values().filter_map(|day| day.received.get(&hub).copied()));
            let unanswered = store.unanswered_at(hub).await?;
            let is_mixed =
                taken.get(&hub).is_some_and(|&all| all > by_orders) || !unanswered.is_empty();
            // A finding is ignored if its signer's rows have changed, so only a pass that changes
            // nothing shows that all is done.
            let mut before = None;
            while is_mixed && !self.is_converted().await? {
                let signers = store.accounts().await?.signers;
                if before.as_ref() == Some(&signers) {
                    break;
                }
                self.convert_at(hub, signers.iter().collect(), &unanswered).await?;
                before = Some(signers);
            }
            for attempt in unanswered {
                store.forget_attempt(attempt).await?;
            }
        }
        Ok(())
    }

    async fn convert_at(
        &self,
        hub: HubId,
        signers: Signers<'_>,
        unanswered: &[Submission],
    ) -> Result<(), Error> {
        let store = self.store();
        let payers = self.payers_at(hub, &signers, unanswered).await?;
        let tally =
            store.tally(hub, payers.keys().map(|it| (it.index, Amount::MAX)).collect()).await?;
        let recoveries = store.recoveries(hub).await?;
        let mut receipts = store.receipts(hub).await?;
        receipts.sort_by_key(|(voucher, _)| voucher.total);
        let receipts = BTreeMap::from_iter(receipts.into_iter().map(|it| (it.0.account, it)));
        let standing = self.hubs.get(hub).await?.standing.lock().clone();
        let allowance = Allowance { limit: standing.limit_for_orders(), rooted: standing.rooted() };
        for (account, (signer, unanswered)) in payers {
            let rows = signers.get(&signer);
            let seen = rows.and_then(|it| it.pairs.get(&account)).map(|it| (**it).clone());
            let takings = tally.pairs[&account.index].takings;
            let has_attempts = rows.is_some_and(|it| it.attempts_of(account).next().is_some());
            let given = recoveries.given_to(account.index);
            let is_level = seen.as_ref().is_some_and(|it| takings.highest <= it.newest);
            if is_level && !has_attempts && unanswered.is_empty() && given == Amount::ZERO {
                continue;
            }
            let steps = store.steps_of(account).await?.into_iter().map(|((.., total), _)| total);
            let baseline = store.pair_record(account).await?.baseline;
            let receipt = receipts.get(&account);
            let found = BareTakings {
                seen: (seen, rows.map(|it| it.balance.unspent).unwrap_or_default()),
                highest: steps.fold(takings.highest, Amount::max),
                newest_kept: receipt.map(|(voucher, it)| (*voucher, it.statement.epoch)),
                taken: takings.taken,
                start: takings.start.unwrap_or(Amount::MAX),
                besides: given.saturating_add(baseline.map_or(Amount::ZERO, |it| it.elsewhere)),
                unanswered,
            };
            let findings = vec![Finding::BareTakings(found.into())];
            let learnt = self
                .orders()
                .run(
                    signer,
                    Command::Learn { account, findings, allowance, figure_key: Default::default() },
                    None,
                )
                .await;
            learnt.map_err(|why| store.check().err().unwrap_or(Error::Unconverted(why.0)))?;
        }
        Ok(())
    }

    /// The pairs that have a row, or an attempt that their payer has signed.
    async fn payers_at(
        &self,
        hub: HubId,
        signers: &Signers<'_>,
        unanswered: &[Submission],
    ) -> Result<BTreeMap<AccountId, Payer>, Error> {
        let (mut payers, ledger) = (BTreeMap::<_, Payer>::new(), self.client().ledger());
        for (&&signer, rows) in signers {
            for (&account, pair) in rows.pairs.iter().filter(|(account, _)| account.hub == hub) {
                // Any key can open an attempt for an account, but only its own signer can have paid.
                if pair.newest > Amount::ZERO
                    || ledger.account(account).await?.is_some_and(|it| it.signer == signer)
                {
                    payers.insert(account, (signer, Vec::new()));
                }
            }
        }
        for attempt in unanswered.iter().filter(|it| it.voucher.provider == self.provider().id()) {
            let account = attempt.voucher.account;
            if let Some(info) = ledger.account(account).await?
                && attempt.voucher.is_signed_by(&info.signer, ledger.id())
            {
                payers.entry(account).or_insert((info.signer, Vec::new())).1.push(*attempt);
            }
        }
        Ok(payers)
    }
}
