//! Collects the records of the API, the store and the hubs, by their public interfaces.

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, future::try_join_all, stream};
use hyper::{HeaderMap, Method};
use meterline_billing::x402::{self, Payload, Payment, Requirements, Settlement, Text};
use meterline_client::MAX_PROOFS;
use meterline_host::{Os, System};
use meterline_orders::CallId;
use meterline_protocol::{AccountId, Amount, HubId, LedgerId, ProviderId, Voucher};
use meterline_wallet::Content;
use rustix::process::Signal;
use serde::{Deserialize, de::DeserializeOwned};
use tokio::time::{Duration, Instant, sleep, timeout};

use super::{
    api::{RUNS, WORK},
    balancer::Balancer,
    records::{Run, Standing},
    site::Site,
    spec::CALL_PRICE,
    wallets::{ORIGIN, account_of, payer_key},
};
use crate::{run::PATIENCE, seed::Seed};

const INQUIRIES_AT_ONCE: usize = 256;

pub async fn runs(site: &Site) -> Result<Vec<Run>> {
    let api = Balancer::before([&site.api]);
    match api.send(Method::GET, RUNS, HeaderMap::new(), Bytes::new()).await?.body() {
        Content::Whole(runs) => Ok(borsh::from_slice(runs)?),
        Content::Arriving(_) => bail!("the API sent a stream"),
    }
}

/// Of every payer. The store is asked for the credit of those in `active`, and others have none.
pub async fn standings(site: &Site, seed: Seed, active: &[bool]) -> Result<Vec<Standing>> {
    let hubs = site.fleet.layout().hubs.len();
    let mut all = vec![Standing::default(); active.len()];
    let (gateways, ledger) = (Balancer::before(&site.gateways), site.fleet.network().ledger);
    let inquiries = (0..).zip(active).filter(|it| *it.1).map(|(payer, _)| {
        tokio::spawn(inquire(gateways.clone(), ledger, seed, payer, account_of(payer, hubs)))
    });
    let inquiries = stream::iter(inquiries).buffer_unordered(INQUIRIES_AT_ONCE).map(|it| it?);
    let leaves = try_join_all((0..hubs).map(|hub| leaves(site, hub, active.len())));
    let (told, leaves): (Vec<_>, _) = tokio::try_join!(inquiries.try_collect(), leaves)?;
    for (payer, total, credit) in told {
        (all[payer as usize].total, all[payer as usize].credit) = (total, credit);
    }
    for (payer, receipted, deposited) in leaves.into_iter().flatten() {
        (all[payer].receipted, all[payer].deposited) = (receipted, deposited);
    }
    let Sales { sold, refunded } = ask(site, &["sales"])?;
    let place = |it: AccountId| it.index.0 as usize * hubs + usize::from(it.hub.0);
    for Sold { payer, calls, charged } in sold {
        let standing = all.get_mut(place(payer)).context("the store has sold to a stranger")?;
        standing.calls += calls;
        standing.charged += charged.0.0;
    }
    for Refunded { payer, amount } in refunded {
        all.get_mut(place(payer)).context("the store refunded a stranger")?.refunded += amount.0.0;
    }
    Ok(all)
}

/// The payer, and its total and its credit by the store.
async fn inquire(
    gateways: Balancer,
    ledger: LedgerId,
    seed: Seed,
    payer: u32,
    account: AccountId,
) -> Result<(u32, u64, u64)> {
    let (key, deadline) = (payer_key(seed, payer), Instant::now() + PATIENCE);
    let voucher = Voucher::sign(&key, ledger, account, ProviderId(0), Amount::ZERO);
    loop {
        let call = CallId::new(Os.unix_ms(), rand::random());
        let payment = Payment {
            x402_version: x402::VERSION,
            accepted: Requirements::new(ledger, ProviderId(0), Amount(CALL_PRICE), None),
            payload: Payload::for_new_call(&key, ledger, call, voucher, Amount::ZERO, ORIGIN),
        };
        let headers = HeaderMap::from_iter([(x402::SIGNATURE, x402::to_header(&payment))]);
        let answer = gateways.send(Method::POST, WORK, headers, Bytes::new()).await.ok();
        let header = answer.as_ref().and_then(|it| it.headers().get(x402::RESPONSE));
        let said: Settlement = header.and_then(|it| x402::from_header(it).ok()).unwrap_or_default();
        match said.extra.total.zip(said.extra.credit) {
            Some((total, credit)) => return Ok((payer, total.0.0, credit.0.0)),
            None if Instant::now() < deadline => sleep(Duration::from_millis(250)).await,
            None => bail!("no gateway tells the credit of {account}: {:?}", said.error_message),
        }
    }
}

/// Each payer of a hub, with what it has paid and deposited by a root that holds every receipt.
async fn leaves(site: &Site, hub: usize, payers: usize) -> Result<Vec<(usize, u64, u64)>> {
    let (client, id) = (site.fleet.client(), HubId(hub as u16));
    timeout(PATIENCE, client.settled(id)).await.context("a hub posts no root")??;
    let (info, hubs) = (client.hub(id).await?, site.fleet.layout().hubs.len());
    let mut all = Vec::new();
    for payers in Vec::from_iter((hub..payers).step_by(hubs)).chunks(MAX_PROOFS) {
        let accounts = Vec::from_iter(payers.iter().map(|it| account_of(*it as u32, hubs).index));
        let proven = client.account_leaves(&info, &accounts).await?;
        for (payer, leaf) in payers.iter().zip(proven.items) {
            all.extend(leaf.leaf.map(|it| (*payer, it.spent.0, it.deposited.0)));
        }
    }
    Ok(all)
}

/// Stops the gateways, claims, and gives what the ledger has paid and what is wrong with the books.
pub fn claim(site: &Site) -> Result<(u64, Vec<String>)> {
    site.gateways.iter().for_each(|it| it.stop(Signal::TERM));
    super::server::run(&mut site.command(&["claim"]))?;
    let Books { all_time, troubles } = ask(site, &["books"])?;
    Ok((all_time.paid.0.0, troubles))
}

/// A command that finds something wrong prints its result all the same.
fn ask<T: DeserializeOwned>(site: &Site, words: &[&str]) -> Result<T> {
    let output = site.command(words).output()?;
    serde_json::from_slice(&output.stdout).with_context(|| {
        let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        format!("`meterline {}` failed: {said:.1000}", words.join(" "))
    })
}

#[derive(Deserialize)]
struct Sales {
    sold: Vec<Sold>,
    refunded: Vec<Refunded>,
}

#[derive(Deserialize)]
struct Sold {
    payer: AccountId,
    calls: u64,
    charged: Text<Amount>,
}

#[derive(Deserialize)]
struct Refunded {
    payer: AccountId,
    amount: Text<Amount>,
}

#[derive(Deserialize)]
struct Books {
    all_time: AllTime,
    troubles: Vec<String>,
}

#[derive(Deserialize)]
struct AllTime {
    paid: Text<Amount>,
}
