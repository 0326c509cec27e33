//! A command's entries in the books, and the check that they explain what it did to the balance.

use meterline_protocol::Amount;

use super::{Transaction, wide};
use crate::{Balance, Job, Sale};

impl Transaction<'_> {
    /// Moves the difference between the balance and the sales of the day of `unix_ms`. A call is
    /// counted for as long as it is charged anything.
    pub(super) fn change_charge(&mut self, job: &mut Job, unix_ms: u64, old: Amount, new: Amount) {
        if old != new {
            self.rows.balance.unspent = self.rows.balance.unspent + old - new;
            // Doubted credit is charged first, and is doubted again if it comes back.
            let doubted = self.rows.balance.doubted + job.spent_doubt;
            job.spent_doubt = if new > old { doubted } else { job.spent_doubt }.min(new);
            self.rows.balance.doubted = doubted - job.spent_doubt;
            let calls = i32::from(new > Amount::ZERO) - i32::from(old > Amount::ZERO);
            let charged = signed(new) - signed(old);
            self.effects.sales.push(Sale { charged, calls, ..no_sale(job, unix_ms) });
        }
    }

    pub(super) fn write_off(&mut self, job: &Job, unix_ms: u64, written_off: Amount) {
        if written_off > Amount::ZERO {
            self.effects.sales.push(Sale { written_off, ..no_sale(job, unix_ms) });
        }
    }

    /// All that was received must be credit, held, charged or refunded. Anything else is a bug,
    /// which stops the process before a store can save it.
    pub(super) fn check_books(&self, before: Balance) {
        let (after, sales) = (self.rows.balance, &self.effects.sales);
        let spent: i128 = sales.iter().map(|sale| i128::from(sale.charged)).sum();
        assert!(
            wide(after.unspent) - wide(before.unspent) == wide(self.received()) - spent
                && wide(after.held) - wide(before.held) == self.newly_held
                && after.held <= after.unspent,
            "the books do not balance: {before:?} became {after:?} by {:?}",
            self.effects
        );
    }
}

fn no_sale(job: &Job, unix_ms: u64) -> Sale {
    let (item, account) = (job.item.clone(), job.account);
    Sale { unix_ms, item, account, charged: 0, calls: 0, written_off: Amount::ZERO }
}

pub(super) fn signed(amount: Amount) -> i64 {
    amount.0.try_into().unwrap_or(i64::MAX)
}
