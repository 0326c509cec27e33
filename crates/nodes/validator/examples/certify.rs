//! Measures one real validator over loopback TLS, with real signatures and a real folder:
//!
//! ```sh
//! cargo run --release -p meterline-validator --example certify -- PAIRS_PER_ACCOUNT CHANGED THREADS
//! ```
//!
//! A hub of 75,000 accounts and 40,000 providers first offers all of its pairs as new. In each of
//! three more epochs, `CHANGED` pairs of each account rise. The validator then restarts from its
//! store, and a second one refills from it. CPU time is that of the whole process, so it includes
//! the sender's TLS.

#![allow(dead_code, reason = "the tests' fixtures have more than this needs")]

#[path = "../tests/validator/harness.rs"]
mod harness;
#[path = "../../../rules/validator-core/tests/rules/world.rs"]
mod world;

use std::{sync::Arc, time::Instant};

use curve25519_dalek::{EdwardsPoint, Scalar, scalar::clamp_integer};
use meterline_protocol::{
    AccountId, AccountIndex, AccountLeaf, Amount, Epoch, Hash, Height, HubId, Node, PairLeaf,
    ProviderId, ProviderLeaf, Root, Signature, Voucher,
    validator::{MAX_ACCOUNTS, PairChange, PairChanges, Request},
};
use rayon::prelude::*;
use sha2::{Digest, Sha512};

use self::{
    harness::{ScriptedLedger, Validator},
    world::{Chain, LEDGER, signer},
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const HUB: HubId = HubId(0);
const ACCOUNTS: u32 = 75_000;
const PROVIDERS: u32 = 40_000;
const DEPOSIT: u64 = 1 << 40;

#[derive(Clone, Copy)]
struct Traffic {
    pairs: u32,
    changed: u32,
}

impl Traffic {
    /// The account's pairs, by provider: each with its total, and whether that rose in `epoch`.
    fn pairs_of(self, account: u32, epoch: u32) -> Vec<(u32, u64, bool)> {
        let first = account.wrapping_mul(0x9e37_79b9) % PROVIDERS;
        let pair = |n: u32| {
            let is_active = n < self.changed;
            let total = 3_000_000 * u64::from(if is_active { epoch } else { 1 }) + u64::from(n);
            // The step is coprime to the number of providers, so none comes twice.
            ((first + n * 7919) % PROVIDERS, total, is_active || epoch == 1)
        };
        let mut pairs: Vec<_> = (0..self.pairs).map(pair).collect();
        pairs.sort_unstable();
        pairs
    }

    fn offer(self, epoch: u32, previous: Hash) -> (Root, Vec<Request>) {
        let mut accounts = Vec::new();
        let mut trees = vec![Vec::new(); PROVIDERS as usize];
        for account in 0..ACCOUNTS {
            let mut leaf = AccountLeaf { deposited: Amount(DEPOSIT), ..AccountLeaf::default() };
            for (provider, total, _) in self.pairs_of(account, epoch) {
                leaf.spent.0 += total;
                trees[provider as usize].push((account, PairLeaf { total: Amount(total) }));
            }
            accounts.push((account, leaf));
        }
        let earning = trees.into_par_iter().enumerate().filter(|(_, pairs)| !pairs.is_empty());
        let leaf = |pairs: Vec<_>| ProviderLeaf { pairs: Node::root_of(&pairs).unwrap() };
        let providers: Vec<_> = earning.map(|(id, pairs)| (id as u32, leaf(pairs))).collect();
        let root = Root {
            ledger: LEDGER,
            hub: HUB,
            epoch: Epoch(epoch),
            previous,
            seen: Height(0),
            accounts: Node::root_of(&accounts).unwrap(),
            providers: Node::root_of(&providers).unwrap(),
        };
        let accounts: Vec<_> =
            accounts.iter().map(|(index, leaf)| (AccountIndex(*index), *leaf)).collect();
        let mut frames: Vec<_> =
            accounts.chunks(MAX_ACCOUNTS).map(|it| Request::Accounts(it.to_vec())).collect();
        let indexes = Vec::from_iter(0..ACCOUNTS);
        frames.par_extend(indexes.par_chunks(1000).flat_map_iter(|it| self.vouchers(it, epoch)));
        frames.push(Request::OfferEnd);
        (root, frames)
    }

    fn vouchers(self, accounts: &[u32], epoch: u32) -> Vec<Request> {
        let mut frames = vec![PairChanges::default()];
        for &index in accounts {
            let sign = quick_signer(index);
            let account = AccountIndex(index);
            for (provider, total, _) in
                self.pairs_of(index, epoch).into_iter().filter(|pair| pair.2)
            {
                let (provider, total) = (ProviderId(provider), Amount(total));
                let id = AccountId { hub: HUB, index: account };
                let signature = sign(&Voucher::message(LEDGER, id, provider, total));
                if frames.last().unwrap().is_full() {
                    frames.push(PairChanges::default());
                }
                let change =
                    PairChange { account, provider, total, signed_total: total, signature };
                frames.last_mut().unwrap().push(&change);
            }
        }
        frames.into_iter().map(Request::Pairs).collect()
    }
}

/// Signs with one nonce for all messages. That gives the key away, but it is twenty times as fast,
/// and the signatures cost the same to verify.
fn quick_signer(account: u32) -> impl Fn(&[u8]) -> Signature {
    let key = signer(account);
    let expanded = Sha512::digest(key.expose_seed());
    let secret = Scalar::from_bytes_mod_order(clamp_integer(expanded[..32].try_into().unwrap()));
    let nonce = Scalar::from(account + 1);
    let commitment = EdwardsPoint::mul_base(&nonce).compress().0;
    let prefix = Sha512::new().chain_update(commitment).chain_update(key.public().0);
    move |message| {
        let hash = prefix.clone().chain_update(message).finalize();
        let response = nonce + Scalar::from_bytes_mod_order_wide(&hash.into()) * secret;
        Signature([commitment, response.to_bytes()].concat().try_into().unwrap())
    }
}

/// The process's CPU seconds and resident megabytes.
fn usage() -> (f64, f64) {
    let stat = std::fs::read_to_string("/proc/self/stat").unwrap();
    let field = |n: usize| stat.split(' ').nth(n).unwrap().parse::<f64>().unwrap();
    ((field(13) + field(14)) / 100.0, field(23) * 4096.0 / 1e6)
}

async fn measure(name: &str, work: impl Future) {
    let began = Instant::now();
    let (cpu_before, memory_before) = usage();
    work.await;
    let (cpu, memory) = usage();
    let (cpu, grown) = (cpu - cpu_before, memory - memory_before);
    println!("{name}: {:.2?}, {cpu:.1} core-seconds, {grown:+.0} MB resident", began.elapsed());
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let arguments: Vec<u32> = std::env::args().skip(1).map(|it| it.parse().unwrap()).collect();
    let [pairs, changed, threads] = arguments[..] else { panic!("see the top of this file") };
    let mut chain = Chain::default();
    let mut genesis: Vec<_> = (0..PROVIDERS).map(|_| chain.register()).collect();
    genesis.extend((0..ACCOUNTS).map(|_| chain.open(DEPOSIT)));
    chain.blocks.push(genesis);
    let [mut first, mut second] = [0, 1].map(Validator::new);
    first.config.threads = Some(threads as usize);
    second.config.threads = Some(threads as usize);
    let ledger = Arc::new(ScriptedLedger::default());
    ledger.admit(chain, vec![first.info.clone(), second.info.clone()], u32::MAX);
    first.start(&ledger).await;

    let mut previous = Hash::default();
    for epoch in 1..=4 {
        let (root, frames) = Traffic { pairs, changed }.offer(epoch, previous);
        let name =
            format!("epoch {epoch}, {} pairs", ACCOUNTS * if epoch == 1 { pairs } else { changed });
        measure(&name, async { first.offer(root, &frames).await.unwrap() }).await;
        ledger.post(root);
        let hub = first.until_it_holds(&root).await;
        let (received, stored) = (hub.counters.bytes_received >> 20, hub.store_bytes >> 20);
        println!("  so far: {received} MiB received, {stored} MiB stored");
        previous = root.id();
    }
    first.kill().await;
    measure("a restart", first.start(&ledger)).await;
    measure("a refill, with its source", async {
        second.start(&ledger).await;
        second.until("it has refilled", |hub| hub.status.held == Epoch(4)).await
    })
    .await;
}
