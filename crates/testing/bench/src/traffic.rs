//! When vouchers are due, and of what kind: Poisson arrivals that the seed alone decides.

use std::{collections::VecDeque, ops::RangeInclusive};

use meterline_protocol::Amount;
use rand::{Rng, RngExt};
use rand_distr::Exp1;

use crate::{
    alias::AliasTable,
    seed::Draws,
    time::{Micros, Tempo},
    workload::Stream,
};

/// So many pairs of one rate are paid in turn. Drawn at random, a third of them would still be
/// unpaid after a voucher each. Fewer are drawn, so that one pair's vouchers sometimes crowd.
const MANY: u32 = 4096;
/// A prime above any count, so steps of this size pass every pair, in a scattered order.
const STEP: u64 = 11_400_714_819_323_198_549;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Raises its pair's total.
    Good,
    Replayed,
    Lowered,
    Forged,
}

#[derive(Clone, Copy, Debug)]
pub struct Arrival {
    pub at: Micros,
    /// Its place among the source's pairs.
    pub pair: u32,
    pub kind: Kind,
    pub amount: Amount,
}

/// An arrival. If it has a coin, its pair is as yet a column of an alias table.
#[derive(Clone, Copy)]
pub struct Draw {
    arrival: Arrival,
    coin: Option<u32>,
}

/// One source's arrivals, in the order of time. A clone yields the same again.
#[derive(Clone)]
pub struct Traffic {
    draws: Draws,
    tempo: Tempo,
    rate: f64,
    load_time: f64,
    /// When the next voucher for a regular pair is due.
    regular: Option<Micros>,
    pick: Pick,
    amounts: RangeInclusive<u64>,
    /// A uniform draw below the first is a replay, below the second lowered, below the third forged.
    bad: [f64; 3],
    new: VecDeque<(Micros, u32)>,
    /// When the first of those is due.
    next_new: Option<Micros>,
}

#[derive(Clone)]
enum Pick {
    Even(u32),
    /// Needs no table, which matters when there are fifty million pairs.
    InTurn {
        count: u32,
        last: u32,
    },
    Skewed(AliasTable),
}

impl Traffic {
    /// `rates` are the regular pairs'. `new` says when each new pair is paid, in order.
    pub fn new(
        stream: &Stream,
        tempo: Tempo,
        rates: Vec<f64>,
        new: VecDeque<(Micros, u32)>,
        draws: Draws,
    ) -> Self {
        let rate = rates.iter().sum();
        let pick = if rates.iter().all(|rate| *rate == rates[0]) {
            match rates.len() as u32 {
                count @ ..MANY => Pick::Even(count),
                count => Pick::InTurn { count, last: 0 },
            }
        } else {
            Pick::Skewed(AliasTable::new(rates))
        };
        let bad = [stream.replayed, stream.replayed + stream.lowered, stream.bad()];
        let bad = bad.map(|share| share / (1.0 - stream.new_pairs).max(f64::MIN_POSITIVE));
        let amounts = stream.amount[0]..=stream.amount[1];
        let next_new = new.front().map(|(at, _)| *at);
        let mut traffic = Self {
            draws,
            tempo,
            rate,
            load_time: 0.0,
            regular: None,
            pick,
            amounts,
            bad,
            new,
            next_new,
        };
        traffic.draw_gap();
        traffic
    }

    /// Vouchers a second, bursts aside.
    pub fn rate(&self) -> f64 {
        self.rate + self.new.len() as f64 / self.tempo.length().max(f64::MIN_POSITIVE)
    }

    /// When the next arrival is.
    pub fn due(&self) -> Option<Micros> {
        self.regular.into_iter().chain(self.next_new).min()
    }

    fn draw_gap(&mut self) {
        if self.rate > 0.0 {
            self.load_time += self.draws.sample::<f64, _>(Exp1) / self.rate;
            self.regular = self.tempo.time(self.load_time);
        }
    }

    /// The next arrival, which [`Self::resolve`] completes.
    pub fn draw(&mut self) -> Option<Draw> {
        let at = self.due()?;
        let amount = Amount(self.draws.random_range(self.amounts.clone()));
        if self.next_new == Some(at) {
            let (_, pair) = self.new.pop_front()?;
            self.next_new = self.new.front().map(|(at, _)| *at);
            return Some(Draw {
                arrival: Arrival { at, pair, kind: Kind::Good, amount },
                coin: None,
            });
        }
        let pair = match &mut self.pick {
            Pick::Even(count) => self.draws.random_range(0..*count),
            Pick::InTurn { count, last } => {
                *last = ((u64::from(*last) + STEP) % u64::from(*count)) as u32;
                *last
            }
            Pick::Skewed(table) => table.column(self.draws.next_u32()),
        };
        let kind = match self.draws.random::<f64>() {
            draw if draw >= self.bad[2] => Kind::Good,
            draw if draw >= self.bad[1] => Kind::Forged,
            draw if draw >= self.bad[0] => Kind::Lowered,
            _ => Kind::Replayed,
        };
        self.draw_gap();
        let coin = matches!(self.pick, Pick::Skewed(_)).then(|| self.draws.next_u32());
        Some(Draw { arrival: Arrival { at, pair, kind, amount }, coin })
    }

    pub fn resolve(&self, Draw { arrival, coin }: Draw) -> Arrival {
        match (&self.pick, coin) {
            (Pick::Skewed(table), Some(coin)) => {
                Arrival { pair: table.resolve(arrival.pair, coin), ..arrival }
            }
            _ => arrival,
        }
    }
}

impl Iterator for Traffic {
    type Item = Arrival;

    fn next(&mut self) -> Option<Arrival> {
        self.draw().map(|draw| self.resolve(draw))
    }
}
