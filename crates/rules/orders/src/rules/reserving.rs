//! Keeps enough of the deposit for the streams that are under way.
//!
//! A stream is paid as it goes, and is charged for its part if the money runs out. So no call of the
//! same signer, from whichever wallet, may take what the running streams can still need.

use meterline_protocol::Amount;

use super::{Transaction, wide};
use crate::{Balance, Finding, State, Take, Verdict};

impl Transaction<'_> {
    /// Succeeds if the call can have `amount`, and its own reserve, at no running stream's cost.
    pub(super) fn check_reserves(&mut self, take: &Take, amount: Amount) -> Result<(), Verdict> {
        let Balance { held, due, reserved, .. } = self.rows.balance;
        let Some(reserve) = take.order.reserve.filter(|_| reserved > Amount::ZERO) else {
            return Ok(());
        };
        let pair = self.pair(take.order.voucher.account);
        let credit = self.paid_and_unspent(&pair) - wide(held) - wide(due);
        let wanted = wide(reserved) + wide(amount.max(reserve));
        if credit >= wanted || matches!(self.state(take.target()), State::Running { .. }) {
            return Ok(());
        }
        let highest = take.findings.iter().find_map(|finding| match *finding {
            Finding::HighestTotal(total) => Some(total),
            _ => None,
        });
        let money = credit + wide(highest.ok_or(Verdict::AskDeposit)?.saturating_sub(pair.newest));
        // Only a stream that began alone can reserve more than there is. It would hold up every
        // call for as long as it runs, so it holds up only those that could be cut short with it.
        let may_pass = reserve <= amount && money < wide(reserved);
        if money >= wanted || may_pass {
            return Ok(());
        }
        self.leave_queue(take.target());
        Err(Verdict::Queued)
    }
}
