//! Makes one load's calls, on some threads: on a schedule, or each as soon as the last has ended.

use std::{
    cell::RefCell,
    ops::Range,
    rc::Rc,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::Result;
use futures_util::future::try_join_all;
use rand::RngExt;
use rand_distr::{Exp1, Zipf};
use tokio::{
    sync::{Semaphore, oneshot},
    task::{JoinSet, LocalSet},
};

use super::{
    balancer::Balancer,
    records::CallRecord,
    spec::{Load, Shop},
    wallets::{Wallets, Wish},
};
use crate::{
    alarm::Alarm,
    seed::{Draws, Seed},
    tally::Waits,
    time::{Clock, Micros, SECOND, micros},
};

/// The most calls under way at one gateway, which takes 8,192 connections. Further ones wait.
const MAX_OPEN: usize = 6000;
/// Calls that have not begun by this long after the load's end are never made.
const GRACE: Micros = 2 * SECOND;

#[derive(Clone)]
pub enum Payers {
    /// The calls are not paid for.
    Nobody,
    Drawn,
    /// Each calls once, and then the load is over. This is the next one.
    InTurn(Arc<AtomicU32>),
}

#[derive(Clone)]
pub struct Play {
    pub shop: Arc<Shop>,
    pub load: Arc<Load>,
    pub wallets: Arc<Wallets>,
    pub payers: Payers,
    pub balancer: Balancer,
    pub clock: Clock,
    pub measured: Range<Micros>,
    pub seed: Seed,
    pub threads: usize,
}

pub struct Played {
    pub calls: Vec<CallRecord>,
    /// From the making of each token to its arrival, for those that came in the measured time.
    pub token_delays: Waits,
    /// The calls that were due in the measured time, and never made.
    pub unmade: u64,
}

impl Played {
    fn new() -> Self {
        Self { calls: Vec::new(), token_delays: Waits::new(3), unmade: 0 }
    }
}

impl Play {
    /// Returns once every call has ended.
    pub async fn run(&self) -> Result<Played> {
        let start = |number| {
            let (play, (sender, result)) = (self.clone(), oneshot::channel());
            std::thread::spawn(move || sender.send(play.on_thread(number)).is_ok());
            result
        };
        let mut all = Played::new();
        for played in try_join_all((0..self.threads).map(start)).await? {
            let Played { calls, token_delays, unmade } = played?;
            all.calls.extend(calls);
            all.token_delays.merge(&token_delays);
            all.unmade += unmade;
        }
        Ok(all)
    }

    fn on_thread(mut self, number: usize) -> Result<Played> {
        self.balancer = self.balancer.independent();
        let draws = RefCell::new(self.seed.draws("calls", &[number as u32]));
        let thread = Rc::new(Thread { play: self, draws, played: Played::new().into() });
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        LocalSet::new().block_on(&runtime, async {
            let Play { load, threads, .. } = &thread.play;
            let mut calls = JoinSet::new();
            for _ in (number..load.callers).step_by(*threads) {
                calls.spawn_local(thread.clone().keep_calling());
            }
            if load.rate > 0.0 {
                thread.keep_schedule(&mut calls).await?;
            }
            calls.join_all().await;
            Ok(thread.played.replace(Played::new()))
        })
    }
}

struct Thread {
    play: Play,
    draws: RefCell<Draws>,
    played: RefCell<Played>,
}

impl Thread {
    async fn keep_calling(self: Rc<Self>) {
        let Play { clock, measured, .. } = &self.play;
        while let Some(wish) = self.wish(clock.now()).filter(|it| it.due < measured.end) {
            self.call(wish).await;
        }
    }

    /// Calls arrive independently of each other, and a wait counts from when its call was due.
    async fn keep_schedule(self: &Rc<Self>, calls: &mut JoinSet<()>) -> Result<()> {
        let Play { shop, load, clock, measured, threads, .. } = &self.play;
        let room = Arc::new(Semaphore::new(MAX_OPEN * shop.gateways.min(2) / threads));
        let (mut alarm, gap) = (Alarm::new()?, 1e6 * *threads as f64 / load.rate);
        let mut due = (measured.start - micros(load.warmup_s)) as f64;
        loop {
            due += gap * self.draws.borrow_mut().sample::<f64, _>(Exp1);
            let Some(wish) = self.wish(due as Micros).filter(|it| it.due < measured.end) else {
                return Ok(());
            };
            let now = clock.now();
            if now > measured.end + GRACE {
                self.played.borrow_mut().unmade += u64::from(measured.contains(&wish.due));
                continue;
            }
            if wish.due > now {
                alarm.sleep(Duration::from_micros((wish.due - now) as u64)).await?;
            }
            let (place, thread) = (room.clone().acquire_owned().await?, self.clone());
            calls.spawn_local(async move {
                thread.call(wish).await;
                drop(place);
            });
            while calls.try_join_next().is_some() {}
        }
    }

    fn wish(&self, due: Micros) -> Option<Wish> {
        let (Play { shop, load, payers, .. }, mut draws) = (&self.play, self.draws.borrow_mut());
        let ranks = Zipf::new(f64::from(shop.payers), shop.payer_skew).expect("both were checked");
        let drawn = draws.sample(ranks) as u32 - 1;
        let payer = match payers {
            Payers::Nobody => None,
            Payers::Drawn => Some(drawn),
            Payers::InTurn(next) => {
                Some(Some(next.fetch_add(1, Relaxed)).filter(|it| *it < shop.payers)?)
            }
        };
        let streams = draws.random_bool(load.stream_share);
        let tokens = if streams { draws.random_range(load.tokens[0]..=load.tokens[1]) } else { 0 };
        Some(Wish { payer, due, tokens })
    }

    async fn call(&self, wish: Wish) {
        let Play { load, wallets, balancer, measured, .. } = &self.play;
        let on_token = |made, came| {
            if measured.contains(&came) {
                self.played.borrow_mut().token_delays.record(came - made);
            }
        };
        let record = wallets.call(balancer, load, wish, on_token).await;
        self.played.borrow_mut().calls.push(record);
    }
}
