//! The rent that the mirror's wallet pays for new accounts: limiting it, and getting it back.

use std::{convert::Infallible, time::Duration};

use meterline_ledger::server::View;
use meterline_protocol::{
    Amount, SecretKey,
    ledger::{Action, Body},
};
use meterline_settlement::{Book, Operation};
use meterline_solana_layout::{Address, Call, MAX_TRANSACTION_ADDRESSES, Rent};
use tokio::time::{Instant, sleep};

use crate::{
    solana::{self, Rpc, address_of, wire},
    sync::Freshness,
};

const HOUR: Duration = Duration::from_secs(3600);
const SWEEP_EVERY: Duration = Duration::from_secs(60);
/// A sweep also names the program, its head and the wallet.
const SWEPT_TOGETHER: usize = MAX_TRANSACTION_ADDRESSES - 3;
/// With this many bytes of addresses, a validator takes no more rent than a provider does.
const USUAL_ADDRESSES: usize = 160;
/// One SOL, which pays the rent of several hundred accounts.
const LOW_LAMPORTS: u64 = 1_000_000_000;

/// Limits the actions that make an account for the price of a fee, which is far below its rent.
/// Beyond it, their senders pay.
pub struct Budget {
    per_hour: u32,
    /// When all that was taken will have been earned back.
    whole_at: Instant,
}

impl Budget {
    pub fn new(per_hour: u32) -> Self {
        Self { per_hour, whole_at: Instant::now() }
    }

    /// Other accounts follow from a registration fee, or return their rent when they are swept.
    /// So nothing that has a deadline is ever held up.
    pub fn covers(book: &Book, action: &Action) -> bool {
        // A validator chooses the length of its addresses, and can lengthen them for one fee.
        book.unpaid_accounts(action) > 0
            || matches!(action, Action::RegisterValidator { address, proof_address }
                if address.len() + proof_address.len() > USUAL_ADDRESSES)
    }

    /// Whether there was room for one more.
    pub fn take(&mut self, now: Instant) -> bool {
        self.whole_after_one_more(now).map(|at| self.whole_at = at).is_some()
    }

    pub fn has_room(&self, now: Instant) -> bool {
        self.whole_after_one_more(now).is_some()
    }

    fn whole_after_one_more(&self, now: Instant) -> Option<Instant> {
        let whole_at = HOUR.checked_div(self.per_hour).map(|each| self.whole_at.max(now) + each);
        whole_at.filter(|at| *at <= now + HOUR)
    }
}

/// What a sender pays for so many new accounts, beyond the [`Budget`].
pub fn rent_of(book: &Book, accounts: u8) -> Amount {
    Amount(book.terms().registration_fee.0.saturating_mul(accounts.into()))
}

/// Whether the transaction would leave its sender enough to pay for its new accounts.
pub fn can_pay_rent(book: &Book, body: &Body) -> bool {
    let (accounts, sender, mut after) =
        (book.unpaid_accounts(&body.action), body.sender, book.clone());
    let is_charged = after.charge_fee(sender).is_ok();
    let _ = after.execute(sender, &Operation::of(body.ledger, body.action.clone()));
    accounts > 0 && is_charged && after.balance(&sender) >= rent_of(book, accounts)
}

/// Closes the wallet's expired marks and finished pairs, which returns their rent.
pub struct Sweeper<'a> {
    pub program: Address,
    pub wallet: &'a SecretKey,
    pub view: &'a View,
}

impl Sweeper<'_> {
    pub async fn run(self, freshness: &Freshness) -> Infallible {
        let mut attempt = 0;
        loop {
            sleep(SWEEP_EVERY).await;
            if let Err(error) = self.sweep(freshness.node(attempt)).await {
                tracing::warn!(%error, "cannot take back rent");
            }
            attempt += 1;
        }
    }

    /// The chain is the only record of what is due, so whatever is lost is found again.
    async fn sweep(&self, rpc: &dyn Rpc) -> solana::Result<()> {
        let (wallet, now) = (address_of(self.wallet), self.view.height());
        let lamports = rpc.lamports(wallet).await?;
        if lamports < LOW_LAMPORTS {
            tracing::warn!(%wallet, lamports, "the mirror's wallet is low: send it SOL");
        }
        let rented = rpc.rented(self.program, wallet).await?.into_iter();
        let due = rented.filter(|(_, account)| Rent::due_to(&account.data, now) == Some(wallet));
        for accounts in Vec::from_iter(due.map(|(address, _)| address)).chunks(SWEPT_TOGETHER) {
            let call = Call::sweep(self.program, wallet, accounts);
            rpc.send(&wire::sign(&[call], &[self.wallet], rpc.blockhash().await?).bytes).await?;
        }
        Ok(())
    }
}
