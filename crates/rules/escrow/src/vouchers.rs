//! The verdict on a voucher.

use meterline_protocol::{
    AccountLeaf, Amount, Refusal,
    hub::{Answer, Step},
};

use crate::{
    Attempt, Checked, Escrow, Pair, Payment, Verdicts, checksum::Checksummed, history::Overtaken,
    prefetch,
};

/// This many vouchers are decided between a fetch and its use, which takes longer than a cache miss.
const FETCH_GAP: usize = 4;
/// A voucher needs five fetches, each of which gives the addresses of the next.
const FETCH_AHEAD: usize = 5 * FETCH_GAP;

/// The rows that the fetches have found for the next few vouchers, so that each is looked up once.
#[derive(Default)]
struct Found([Option<u32>; 4 * FETCH_GAP]);

impl Found {
    fn at(&mut self, place: usize) -> &mut Option<u32> {
        &mut self.0[place % (4 * FETCH_GAP)]
    }
}

impl Escrow {
    pub(crate) fn decide_all(
        &mut self,
        batch: &[Checked],
        is_final: fn(&Refusal) -> bool,
    ) -> Verdicts {
        if self.head.foreign_root.is_some() && !self.head.frozen {
            // This state may have forgotten receipts, so even a refusal from it could be false.
            return Verdicts { answers: vec![Answer::Again; batch.len()], ..Verdicts::default() };
        }
        let mut answers = Vec::with_capacity(batch.len());
        let mut repeats = Vec::new();
        let voids_before = self.voids.count();
        let mut rows = Found::default();
        (0..FETCH_AHEAD).for_each(|front| self.warm(batch, front, &mut rows));
        for (place, checked) in batch.iter().enumerate() {
            self.warm(batch, place + FETCH_AHEAD, &mut rows);
            let receipts = self.head.receipts;
            let answer = self.answer(checked, *rows.at(place));
            if matches!(answer, Answer::Refused(refusal) if !is_final(&refusal)) {
                self.void_other_copies(checked);
            }
            self.head.record(summary(&answer));
            if matches!(answer, Answer::Receipted(_)) && self.head.receipts == receipts {
                repeats.push(answers.len());
            }
            answers.push(answer);
        }
        if self.voids.count() > voids_before {
            self.drop_surplus_voids();
        }
        // The digest does not tell all refusals apart, and some of them quote the head.
        if answers.iter().any(|answer| matches!(answer, Answer::Refused(_))) {
            self.head.verified();
        }
        Verdicts { answers, repeats, voids: self.voids.count(), anchors: Vec::new() }
    }

    fn answer(&mut self, checked: &Checked, row: Option<u32>) -> Answer {
        match checked {
            // It is not refused either, or a voucher would be early only because its predecessor was put off.
            Checked::Signed(payment) if self.is_below_floor(payment) => Answer::Again,
            Checked::Signed(payment) => self.decide(payment, row).unwrap_or_else(Answer::Refused),
            Checked::KeyUnknown(account) | Checked::KeyUnknownRepeat(Attempt { account, .. }) => {
                let is_known = account.0 < self.accounts.len();
                if is_known { Answer::Again } else { Answer::Refused(Refusal::UnknownAccount) }
            }
        }
    }

    /// Call it when `checked` has been refused for a reason that may pass.
    fn void_other_copies(&mut self, checked: &Checked) {
        let attempt = match checked {
            Checked::Signed(payment) if payment.stamp.is_repeat => payment.into(),
            Checked::KeyUnknownRepeat(attempt) => *attempt,
            Checked::Signed(_) | Checked::KeyUnknown(_) => return,
        };
        self.void(attempt);
    }

    /// A repeat is recognised before the deposit is looked at, so it is answered alike for ever.
    fn decide(&mut self, payment: &Payment, row: Option<u32>) -> Result<Answer, Refusal> {
        let account = self.accounts.get(payment.account.0).ok_or(Refusal::UnknownAccount)?;
        if self.head.frozen {
            return Err(Refusal::Frozen);
        }
        if payment.provider.0 >= self.providers.len() {
            return Err(Refusal::UnknownProvider);
        }
        // One of the vouchers just before may have made the pair.
        let row = row.or_else(|| account.row_of(payment.provider));
        let total = row.map_or(Amount::ZERO, |row| self.pairs.total(row));
        if payment.total <= total {
            return row
                .and_then(|row| self.original(row, payment))
                .map(Answer::Receipted)
                .ok_or(Refusal::Superseded { total });
        }
        if self.head.last_intake_epoch.is_some() {
            let successor = self.head.closed.and_then(|closed| closed.successor);
            return Err(Refusal::Retired { successor });
        }
        let rise = payment.total - total;
        match payment.price {
            Some(price) if rise > price => return Err(Refusal::Early { total }),
            Some(price) if rise < price => return Err(Refusal::Underpaid { total }),
            _ => {}
        }
        let available = account.leaf.now().available();
        if rise > available {
            return Err(Refusal::OverLimit { available });
        }
        if row.is_none() && self.pairs.len() >= self.head.terms.max_pairs {
            return Err(Refusal::HubFull);
        }
        if row.is_none() && account.pairs.len() >= account.allowance as usize {
            return Err(Refusal::AllowanceUsed { allowance: account.allowance });
        }
        if self.head.rules.unverified().refused_payers.contains(&payment.account) {
            return Err(Refusal::PayerRefused);
        }
        if self.voids.is_void(payment) {
            // If its sender still waits, it sends the voucher again under a newer stamp.
            return Ok(Answer::Again);
        }
        Ok(Answer::Receipted(self.accept(row, payment, rise)))
    }

    /// The statement that a voucher already has: the pair's newest for anyone, and an older one
    /// only for the attempt that earned it (R4).
    fn original(&self, row: u32, payment: &Payment) -> Option<Step> {
        if payment.total == self.pairs.total(row) {
            let unpacked = self.pairs.unpacked(row);
            return Some(unpacked.map_or_else(|| self.pairs.read(row).0.step, Pair::step));
        }
        self.history.find(row, payment.total).filter(|step| step.attempt == payment.attempt)
    }

    fn accept(&mut self, row: Option<u32>, payment: &Payment, rise: Amount) -> Step {
        let &Payment { account: index, provider, total, attempt, signature, .. } = payment;
        let epoch = self.head.epochs.open;
        let account = self.accounts.change(index.0);
        let leaf = account.verified().leaf.now();
        let leaf = AccountLeaf { spent: leaf.spent + rise, ..leaf };
        account.leaf.set(leaf, index, epoch, &mut self.changed_accounts);
        account.checksum = account.computed();
        let pair = match row {
            Some(row) => {
                let pair = self.pairs.change(row);
                self.history.push(Overtaken::new(row, pair.verified().total.now(), pair.step()));
                pair
            }
            None => {
                account.pairs.insert(provider, self.pairs.len(), self.salt);
                self.pairs.push(Pair { account: index, provider, ..Pair::default() })
            }
        };
        // To read this back from the row would stall until all earlier stores have reached the cache.
        let step = Step { previous: pair.total.now(), epoch, attempt };
        (pair.previous, pair.attempt, pair.signature) = (step.previous, attempt, signature);
        pair.total.set(total, (provider, index), epoch, &mut self.changed_pairs);
        pair.checksum = pair.computed();
        self.head.count_receipt();
        self.head.record([total.0, leaf.spent.0]);
        step
    }

    /// Takes five vouchers one fetch further, from the one at `front` backwards. Their cache misses
    /// overlap with each other and with the deciding.
    fn warm(&self, batch: &[Checked], front: usize, rows: &mut Found) {
        let behind = |gaps: usize| match batch.get(front.checked_sub(gaps * FETCH_GAP)?)? {
            Checked::Signed(payment) => Some((self.accounts.get(payment.account.0)?, payment)),
            _ => None,
        };
        if let Some((account, payment)) = behind(0) {
            prefetch(&account.pairs);
            prefetch(&account.checksum);
            self.accounts.warm(payment.account.0);
        }
        if let Some((account, payment)) = behind(1) {
            account.pairs.warm(payment.provider);
            account.leaf.warm(&self.changed_accounts);
        }
        let found = behind(2).and_then(|(account, payment)| account.row_of(payment.provider));
        let place = |gaps: usize| front.wrapping_sub(gaps * FETCH_GAP);
        *rows.at(place(2)) = found;
        if let Some(row) = found {
            self.pairs.warm_entry(row);
        }
        if let Some(row) = *rows.at(place(3)) {
            self.pairs.warm_row(row);
        }
        if let Some(row) = *rows.at(place(4))
            && let Some(Pair { total, .. }) = self.pairs.unpacked(row)
        {
            self.history.warm(row, total.now());
            total.warm(&self.changed_pairs);
        }
    }
}

fn summary(answer: &Answer) -> [u64; 2] {
    use Refusal::*;
    match *answer {
        Answer::Receipted(Step { previous, epoch, attempt }) => {
            [previous.0, u64::from_le_bytes(attempt.0) ^ u64::from(epoch.0)]
        }
        Answer::Refused(Superseded { total } | Early { total } | Underpaid { total }) => {
            [1, total.0]
        }
        Answer::Refused(OverLimit { available }) => [2, available.0],
        Answer::Refused(_) => [3, 0],
        Answer::Again => [4, 0],
    }
}
