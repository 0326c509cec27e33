//! A store that is empty or behind takes a signer's credit from the [figure](AttemptKey::figure) of the
//! pair's newest receipt.
//!
//! It does so only until the pair's hub has been asked once in the store's present run. After that it
//! credits only its own attempts, or two live copies would sell every payment twice.

use meterline_protocol::{AccountId, Amount, Receipt, Voucher, ledger::Repaid};

use super::{Transaction, books::signed, wide};
use crate::{
    AttemptKey, Item, Pair, Rooted, Sale,
    refund::{RESTORED, RESTORED_BEFORE},
};

impl Transaction<'_> {
    /// The figure for a voucher with this total. Held funds count, and so do charges that may come back.
    pub(super) fn figure_at(&self, account: AccountId, pair: &Pair, total: Amount) -> Amount {
        let more = [total - pair.newest, self.rows.balance.unconfirmed, self.repaid(account, pair)];
        let figure = self.paid_and_unspent(pair) + more.into_iter().map(wide).sum::<i128>();
        u64::try_from(figure).map_or(Amount::MAX, Amount)
    }

    /// All that the account has had back, as far as we know, and what is on its way.
    fn repaid(&self, account: AccountId, pair: &Pair) -> Amount {
        let Some(row) = &self.rows.refunds else { return pair.repaid_before };
        let leaving = row.transfer.iter().filter(|it| it.account == account).map(|it| it.amount);
        leaving.chain([row.paid_for(account)]).fold(pair.repaid_before, Amount::saturating_add)
    }

    /// The receipt's figure, if it shows a payment that this store has missed.
    pub(super) fn missed_figure(
        &self,
        pair: &Pair,
        (voucher, receipt): &(Voucher, Receipt),
    ) -> Option<Amount> {
        let (account, said) = (voucher.account, &receipt.statement);
        let key = AttemptKey { account, total: said.total, id: said.attempt.0 };
        let is_missed = pair.run != self.context.run
            && key.total > pair.newest
            && !self.rows.attempts.contains_key(&key);
        is_missed.then(|| key.figure(self.figure_key))?
    }

    pub(super) fn catch_up_with(&mut self, pair: &mut Pair, rooted: &Rooted, figure: Amount) {
        let Rooted { proof: (voucher, receipt), refunded, counts, since_ms, .. } = rooted;
        let (account, total) = (voucher.account, receipt.statement.total);
        let is_alone = self.rows.pairs.keys().all(|it| *it == account);
        let unknown_refunds = self.note_refunds(account, pair, rooted);
        pair.epoch = pair.epoch.max(receipt.statement.epoch);
        pair.raise(total, voucher.signature);
        let missed = self.explain(account, pair, Amount::ZERO, total);
        let missed = missed.saturating_add(std::mem::take(&mut pair.over_cap));

        let (before, left) = (self.rows.balance, wide(figure) - wide(*refunded));
        let unseen = wide(missed) - wide(unknown_refunds);
        // The figure may be older than what another account has paid, so there it cannot replace the balance.
        let unspent = match is_alone {
            true => left.min(wide(before.unspent) + unseen),
            false => wide(before.unspent) + left.max(0).min(unseen),
        };
        // Only a backup's credit can fall, since the figure may be a twin's that lacked ours.
        let least = before.unspent.saturating_sub(before.doubted).max(before.held + before.due);
        let unspent = u64::try_from(unspent.max(wide(least))).map_or(Amount::MAX, Amount);

        let (now_ms, balance) = (self.context.now_ms, &mut self.rows.balance);
        let fall = before.unspent.saturating_sub(unspent);
        (balance.unspent, balance.doubted) = (unspent, before.doubted - fall);
        balance.pledged = before.pledged.saturating_sub(fall);
        // The other store's orders must not run again.
        balance.floor_ms = balance.floor_ms.max(now_ms.min(*since_ms));
        // It may have been spent since that voucher, so it must not become cash.
        let gain = unspent.saturating_sub(before.unspent);
        self.doubt(gain);
        // Or it may have gone back to another of the signer's accounts, and then no release may free it.
        let maybe_refunded = gain.min(sum(counts.iter().filter(|it| it.account != account)));
        if maybe_refunded > Amount::ZERO {
            let row = self.refunds();
            row.uncounted = row.uncounted.saturating_add(maybe_refunded);
        }
        // Those refunds are debited now, so they must not come out of a backup's credit again.
        if unknown_refunds > Amount::ZERO && self.rows.refunds.is_some() {
            let row = self.refunds();
            let [all, earlier] = [RESTORED, RESTORED_BEFORE].map(|it| row.paid_for(it));
            row.set_restored(all.saturating_sub(unknown_refunds), earlier);
        }
        if unspent != before.unspent {
            let (item, charged) = (Item::caught_up(), signed(before.unspent) - signed(unspent));
            let (unix_ms, calls, written_off) = (now_ms, 0, Amount::ZERO);
            self.effects.sales.push(Sale { unix_ms, item, account, charged, calls, written_off });
        }
    }

    /// Returns what the account has had back without our knowing. What our own origin paid goes into
    /// the row of refunds, or the ledger's counts would bring it a second time.
    fn note_refunds(&mut self, account: AccountId, pair: &mut Pair, rooted: &Rooted) -> Amount {
        let known = self.repaid(account, pair);
        let unknown = rooted.refunded.saturating_sub(known);
        let is_ours = |it: &&Repaid| (it.origin, it.account) == (rooted.origin, account);
        let by_ancestors = sum(rooted.counts.iter().filter(is_ours));
        let news = by_ancestors.saturating_sub(known - pair.repaid_before).min(unknown);
        if news > Amount::ZERO {
            self.note_paid_elsewhere(account, news, Amount::ZERO);
        }
        pair.repaid_before += unknown - news;
        unknown
    }
}

fn sum<'a>(counts: impl Iterator<Item = &'a Repaid>) -> Amount {
    counts.map(|it| it.total).fold(Amount::ZERO, Amount::saturating_add)
}
