//! What one caller can do with many connections, at nodes that have as many places as `ulimit -n`
//! allows. Each test comes with a control, which leaves out what once made the attack work.

mod certificates;
mod established;
mod strangers;
mod validators;

use std::{io, sync::Arc, time::Duration};

use async_trait::async_trait;
use meterline_client::{Client, Outcome, Provider};
use meterline_host::{Listener, Net, Os, Stream, Tls};
use meterline_protocol::{Amount, HubId, LedgerId, ProviderId, PublicKey, SecretKey, Voucher};
use tokio::{
    task::JoinSet,
    time::{Instant, interval, timeout},
};

use crate::world::{Kind, World, account, payer_key, provider_key};

const HUB: HubId = HubId(0);
const PROMISE: Duration = Duration::from_secs(10);
const EPOCH_MS: u64 = 2000;

fn voucher(ledger: LedgerId, payer: &SecretKey, party: u32, total: u32) -> Voucher {
    Voucher::sign(payer, ledger, account(party), ProviderId(party), Amount(total.into()))
}

async fn pay(provider: Provider, total: u32) -> bool {
    let party = provider.id().0;
    let voucher = voucher(provider.client().ledger().id(), &payer_key(party), party, total);
    matches!(provider.accept(voucher, None).await, Outcome::Paid(_))
}

/// Makes providers with connections of their own, which can reach only the hub or only the relay.
fn providers(world: &World, kind: Kind) -> impl Fn(u32) -> Provider + Send + use<> {
    let (net, ledger) = (Arc::new(Only(world.target(kind).address)), world.fleet.ledger());
    move |party| {
        let client = Client::new(net.clone(), Arc::new(Os), ledger.clone());
        Provider::new(&client, ProviderId(party), provider_key(party)).with_patience(PROMISE)
    }
}

/// Begins a call after every `gap`, on a thread of its own, so that the attacker cannot delay it.
struct Calls {
    stop: tokio::sync::oneshot::Sender<()>,
    ended: tokio::sync::oneshot::Receiver<Vec<(Instant, Option<Duration>)>>,
}

impl Calls {
    fn every<F: Future<Output = bool> + Send + 'static>(
        gap: Duration,
        mut call: impl FnMut(u32) -> F + Send + 'static,
    ) -> Self {
        let (stop, mut stopped) = tokio::sync::oneshot::channel();
        let (end, ended) = tokio::sync::oneshot::channel();
        let keep_calling = async move {
            let (mut calls, mut ticks) = (JoinSet::new(), interval(gap));
            for turn in 1.. {
                let due = tokio::select! {
                    _ = &mut stopped => break,
                    due = ticks.tick() => due,
                };
                let call = timeout(PROMISE, call(turn));
                calls.spawn(async move { (due, (call.await == Ok(true)).then(|| due.elapsed())) });
            }
            let _ = end.send(calls.join_all().await);
        };
        std::thread::spawn(|| {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            runtime.unwrap().block_on(keep_calling);
        });
        Self { stop, ended }
    }

    /// Waits for the calls under way, and returns how many that began after `since` took over 10 s.
    async fn failures(self, name: &str, since: Instant) -> usize {
        drop(self.stop);
        let calls = self.ended.await.unwrap();
        let describe = |is_after: bool| {
            let ours = Vec::from_iter(calls.iter().filter(|(due, _)| (*due >= since) == is_after));
            let mut waits = Vec::from_iter(ours.iter().filter_map(|(_, wait)| *wait));
            waits.sort();
            let (median, slowest) = (waits.get(waits.len() / 2), waits.last());
            format!(
                "{} of {} served, median {median:.1?}, slowest {slowest:.1?}",
                waits.len(),
                ours.len()
            )
        };
        println!("{name}: before, {}; then {}", describe(false), describe(true));
        calls.iter().filter(|(due, wait)| *due >= since && wait.is_none()).count()
    }
}

/// The real network, with one address.
struct Only(String);

#[async_trait]
impl Net for Only {
    async fn listen(&self, _: &str, _: &SecretKey) -> io::Result<Box<dyn Listener>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    async fn dial(&self, to: &str, key: PublicKey, ours: Option<&SecretKey>) -> io::Result<Stream> {
        if to != self.0 {
            return Err(io::ErrorKind::ConnectionRefused.into());
        }
        Tls::default().dial(to, key, ours).await
    }
}
