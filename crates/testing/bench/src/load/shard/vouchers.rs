//! What a shard does with an arrival: it signs the voucher, and hands it to the sender.

use std::collections::{VecDeque, hash_map::Entry};

use meterline_protocol::{AccountId, Amount, Submission};
use rand::{Rng, RngExt};

use super::{BEFORE, Flow, Shard, Token};
use crate::{
    load::Shared,
    sign::Unsigned,
    time::Micros,
    traffic::{Arrival, Kind},
};

/// How many earlier vouchers a source keeps for replays. Each is about twice as old as the one
/// before, so replays range from those still in flight to those long since sealed.
const EARLIER: usize = 16;

/// A good voucher that may be replayed.
#[derive(Clone, Copy)]
pub(super) struct Earlier {
    pub pair: u32,
    pub total: Amount,
    price: Amount,
}

/// An arrival whose pair is settled.
#[derive(Clone, Copy)]
pub(super) struct Order {
    pub arrival: Arrival,
    /// For a replayed or lowered voucher, the total of the earlier one that it is made from.
    pub model: Amount,
}

/// A voucher whose total is settled.
pub(super) struct Draft {
    voucher: Unsigned,
    price: Option<Amount>,
    link: usize,
    token: Token,
}

impl Shard {
    pub(super) fn arrive(&mut self, index: u32, mut arrival: Arrival) {
        let Flow { earlier, held, .. } = &mut self.flows[index as usize];
        let mut model = Amount::ZERO;
        if matches!(arrival.kind, Kind::Replayed | Kind::Lowered) {
            if earlier.is_empty() {
                return;
            }
            let chosen = earlier[self.draws.random_range(0..earlier.len())];
            arrival.pair = chosen.pair;
            arrival.amount = chosen.price;
            model = chosen.total;
        }
        let order = Order { arrival, model };
        match held.as_mut().map(|held| held.entry(arrival.pair)) {
            None => self.send(index, order),
            Some(Entry::Occupied(mut behind)) => behind.get_mut().push_back(order),
            Some(Entry::Vacant(idle)) => {
                idle.insert([order].into());
                self.release(index, arrival.pair, arrival.at);
            }
        }
    }

    /// Sends a waiting pair's next voucher, planned for no earlier than `now`.
    pub(super) fn release(&mut self, index: u32, pair: u32, now: Micros) {
        let ended = now >= self.tally.measured.end;
        let Some(held) = &mut self.flows[index as usize].held else { return };
        let next = held.get_mut(&pair).filter(|_| !ended).and_then(VecDeque::pop_front);
        let Some(mut next) = next else {
            held.remove(&pair);
            return;
        };
        next.arrival.at = next.arrival.at.max(now);
        self.send(index, next);
    }

    /// Drafts a voucher. It leaves with the next [`Self::submit_drafts`].
    pub(super) fn send(&mut self, index: u32, order: Order) {
        if self.hold_at_cap(index, order) {
            return;
        }
        let Arrival { at, pair: place, kind, amount } = order.arrival;
        let total = self.total(index, order);
        let Flow { link, source, is_priced, .. } = &self.flows[index as usize];
        let pair = &source.pairs[place as usize];
        let account = AccountId { hub: source.hub, index: pair.account };
        let voucher = Unsigned { account, provider: pair.provider, total };
        let price = is_priced.then_some(amount);
        let may_be_early = *is_priced && total > pair.total() + amount;
        let token = Token {
            flow: index,
            pair: place,
            planned: at,
            kind,
            serial: self.next_serial,
            receipted_before: may_be_early.then_some(pair.total()),
        };
        self.next_serial += 1;
        self.drafts.push(Draft { voucher, price, link: *link, token });
        self.count(token, price.is_some());
        self.in_flight += 1;
        self.sent += 1;
    }

    /// Signs the drafts together, and hands them to their senders.
    pub(super) fn submit_drafts(&mut self) {
        // A voucher that is shed lets the next of a waiting pair be drafted.
        while !self.drafts.is_empty() {
            let Shared { signer, scene, .. } = &*self.shared;
            let vouchers = signer.sign(self.drafts.iter().map(|draft| match draft.token.kind {
                Kind::Forged => (signer.forger(), draft.voucher),
                _ => (scene.keys.signer(draft.voucher.account), draft.voucher),
            }));
            let mut shed = Vec::new();
            for (voucher, &Draft { price, link, token, .. }) in vouchers.zip(&self.drafts) {
                let attempt = self.draws.next_u64().into();
                if !self.outlets.submit(link, Submission { voucher, attempt, price }, token) {
                    shed.push(token);
                }
            }
            self.drafts.clear();
            for token in shed {
                self.shed(token);
                self.close(token, self.now());
            }
        }
    }

    /// The total that a voucher names. A good one moves its payer's total.
    fn total(&mut self, index: u32, Order { arrival, model }: Order) -> Amount {
        let Flow { source, earlier, restarts, .. } = &mut self.flows[index as usize];
        let pair = &mut source.pairs[arrival.pair as usize];
        let restarted = restarts.total(arrival.pair);
        let next = restarted.as_deref().copied().unwrap_or(pair.signed) + arrival.amount;
        match arrival.kind {
            Kind::Good => {
                // A resident pair's first total counts as signed from the start.
                let total = if arrival.at == BEFORE { pair.signed } else { next };
                pair.signed = pair.signed.max(total);
                if let Some(restarted) = restarted {
                    *restarted = total;
                }
                let newest = Earlier { pair: arrival.pair, total, price: arrival.amount };
                let age = self.draws.next_u32().trailing_zeros() as usize;
                match earlier.get_mut(age.min(EARLIER - 1)) {
                    Some(older) => *older = newest,
                    None => earlier.push(newest),
                }
                total
            }
            Kind::Replayed => model,
            Kind::Lowered => {
                let above = if pair.total() > Amount::ZERO { pair.total() } else { model };
                Amount(self.draws.random_range(0..above.min(model).0))
            }
            Kind::Forged => next,
        }
    }

    fn count(&mut self, token: Token, is_priced: bool) {
        let place = self.place(token);
        let is_good = token.kind == Kind::Good;
        if is_good && token.planned != BEFORE {
            self.tally.due(place);
        }
        if let Some(counts) = self.tally.counts(place) {
            counts.bad += u64::from(!is_good);
            counts.priced += u64::from(is_good && is_priced);
        }
    }
}
