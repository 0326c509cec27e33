//! A hub cannot take a seal back, so one honest root that validators refuse ends the hub.

use std::{collections::HashMap, thread};

use meterline_odd_signatures::KINDS;
use meterline_protocol::{AccountIndex, Amount, Signature, feed::Event};
use meterline_validator_core::HubState;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{
    HUB, catch_up, check_frames,
    world::{Chain, Hub, LEDGER, posted},
};

const HUBS: u64 = 50_000;
const EPOCHS_PER_HUB: u64 = 10;
const THREADS: u64 = 8;
/// The most accounts, and the most providers, in one hub's life.
const PARTIES: u32 = 4;

/// How often the cases arose that a careless validator would refuse.
#[derive(Debug, Default)]
struct Coverage {
    odd_signatures: u64,
    vouchers_above_their_leaves: u64,
    requests_partly_released: u64,
    seen_behind_the_ledger: u64,
    restarts: u64,
    full_hubs: u64,
    huge_sums: u64,
}

/// One hub's life, in which the ledger, the payers and the hub's reading interleave at random.
struct Life<'a> {
    random: ChaCha8Rng,
    chain: Chain,
    hub: Hub,
    /// What may still be deposited, since the ledger keeps a hub's deposits within 64 bits.
    supply: u64,
    /// Every amount is a multiple of this, so that some lives come close to overflowing.
    unit: u64,
    /// Signing would otherwise take most of the test's time.
    signatures: &'a mut HashMap<(u32, u32, u64, usize), Signature>,
}

impl Life<'_> {
    fn amount(&mut self, most: u64) -> u64 {
        self.random.random_range(0..=most) * self.unit
    }

    fn deposit(&mut self) -> u64 {
        let amount = self.amount(30).min(self.supply);
        self.supply -= amount;
        amount
    }

    fn event(&mut self) -> Event {
        let account = AccountIndex(self.random.random_range(0..self.chain.accounts.max(1)));
        match self.random.random_range(0..10) {
            0 | 1 if self.chain.providers < PARTIES => self.chain.register(),
            choice
                if self.chain.accounts == 0 || (choice == 2 && self.chain.accounts < PARTIES) =>
            {
                let deposit = self.deposit();
                self.chain.open(deposit)
            }
            0..=5 => Event::Deposited { account, amount: Amount(self.deposit()) },
            6 => Event::WithdrawalRequested { account, amount: Amount::MAX },
            _ => Event::WithdrawalRequested { account, amount: Amount(self.amount(15)) },
        }
    }

    fn step(&mut self) {
        match self.random.random_range(0..8) {
            0 | 1 => {
                let events = (0..self.random.random_range(0..4)).map(|_| self.event()).collect();
                self.chain.blocks.push(events);
            }
            2 | 3 => self.hub.follow(&self.chain, self.random.random_range(1..6)),
            _ => self.pay(),
        }
    }

    fn pay(&mut self) {
        let account = self.random.random_range(0..=self.chain.accounts.min(PARTIES - 1));
        let provider = self.random.random_range(0..=self.chain.providers.min(PARTIES - 1));
        let total = self.hub.total(account, provider).saturating_add(self.amount(8));
        let kind = self.random.random_range(0..KINDS);
        let signature = self.signatures.entry((account, provider, total, kind));
        let signature = *signature.or_insert_with(|| self.hub.sign(account, provider, total, kind));
        self.hub.submit(account, provider, total, signature);
    }

    fn steps(&mut self, most: u32) {
        for _ in 0..self.random.random_range(0..=most) {
            self.step();
        }
    }
}

fn live(
    seed: u64,
    signatures: &mut HashMap<(u32, u32, u64, usize), Signature>,
    seen: &mut Coverage,
) {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let max_pairs = random.random_range(1..=PARTIES * PARTIES);
    let unit = if seed.is_multiple_of(4) { 1 << 57 } else { 1 };
    let chain = Chain { blocks: vec![Vec::new()], ..Chain::default() };
    let hub = Hub::new(HUB, max_pairs);
    let mut life = Life { random, chain, hub, supply: u64::MAX, unit, signatures };
    let mut validator = HubState::new(LEDGER, HUB, max_pairs);
    for epoch in 1..=EPOCHS_PER_HUB {
        life.steps(16);
        while life.hub.seal().is_none() {
            life.hub.follow(&life.chain, 1);
        }
        life.steps(6);
        if life.random.random_ratio(1, 20) {
            life.hub.restart();
            seen.restarts += 1;
        }
        let offer = life.hub.offer();
        // The validator reads in pages of its own, and may stop anywhere after `seen`.
        while validator.cursor().height <= offer.root.seen
            || validator.status().newest.0 + 1 < offer.root.epoch.0
        {
            validator.follow(&life.chain.page(validator.cursor(), life.random.random_range(1..9)));
        }
        let frames = offer.frames(life.random.random_range(1..6));
        let result = check_frames(&validator, &offer, frames).and_then(|it| validator.commit(it));
        assert_eq!(result, Ok(()), "seed {seed}, epoch {epoch}");

        for pair in &offer.pairs {
            let usual =
                life.signatures.get(&(pair.account.0, pair.provider.0, pair.signed_total.0, 0));
            seen.odd_signatures += u64::from(usual.is_some_and(|usual| *usual != pair.signature));
            seen.vouchers_above_their_leaves += u64::from(pair.signed_total > pair.total);
        }
        let is_drained =
            |leaf: &meterline_protocol::AccountLeaf| leaf.released.0 > 0 && leaf.available().0 == 0;
        seen.requests_partly_released +=
            offer.accounts.iter().filter(|(_, leaf)| is_drained(leaf)).count() as u64;
        seen.seen_behind_the_ledger += u64::from(validator.status().read > offer.root.seen);
        seen.full_hubs += u64::from(life.hub.escrow.pair_count() == max_pairs);
        seen.huge_sums += u64::from(offer.root.sum() == Some(Amount::MAX));
        life.chain.blocks.push(vec![posted(&offer.root)]);
    }
    catch_up(&mut validator, &life.chain);
    assert_eq!(u64::from(validator.held().epoch().0), EPOCHS_PER_HUB, "seed {seed}");
}

#[test]
fn every_root_that_the_real_escrow_seals_is_accepted() {
    thread::scope(|scope| {
        for first in 0..THREADS {
            scope.spawn(move || {
                let mut signatures = HashMap::new();
                let mut seen = Coverage::default();
                for seed in (first * HUBS / THREADS)..((first + 1) * HUBS / THREADS) {
                    live(seed, &mut signatures, &mut seen);
                }
                println!("{seen:?}");
                let counts = [
                    seen.odd_signatures,
                    seen.vouchers_above_their_leaves,
                    seen.requests_partly_released,
                    seen.seen_behind_the_ledger,
                    seen.restarts,
                    seen.full_hubs,
                    seen.huge_sums,
                ];
                assert!(counts.iter().all(|count| *count > 1000), "too little was tried: {seen:?}");
            });
        }
    });
}
