//! Measures the paying proxy. Start each part as a process, with `meterline proxy` between them.
//!
//! ```text
//! proxy_load serve ADDRESS                     a stand-in gateway, with `/paid` and `/free`
//! proxy_load call URL KEY-FILE RATE SECONDS    calls at a fixed rate, and prints the waits
//! ```
//!
//! For many providers, add their number to both lines. `serve` then takes a port for each, and prints
//! the file for `--providers`. `call` puts a provider's name in place of `NAME` in the URL, by Zipf's law.
//!
//! The stand-in keeps a balance, and refuses an order that it does not cover. It checks no signature
//! and has no hub or disk, so that what is measured is the proxy.

use std::{
    future::pending,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Result, bail, ensure};
use http_body_util::BodyExt;
use hyper::{StatusCode, Uri};
use meterline_gate::{
    shared::{Lines, Reuse, connector},
    x402::{self, JsonVoucher, Payment, Requirements, Settlement, Standing, Text},
};
use meterline_http::{Request, Response, full, typed};
use meterline_protocol::{Amount, LedgerId, ProviderId};
use parking_lot::Mutex;
use tokio::{net::TcpListener, sync::Semaphore};

const PRICE: Amount = Amount(1);
/// A call that is due while so many are under way waits, and that counts.
const CONNECTIONS: usize = 512;

#[derive(Default)]
struct Balance {
    newest: Option<JsonVoucher>,
    charged: Amount,
}

fn answer(request: &Request, provider: ProviderId, balance: &Mutex<Balance>) -> Response {
    let mut response = typed(StatusCode::OK, "text/plain", "work");
    if request.uri().path() == "/free" {
        return response;
    }
    let (name, header, is_paid) = match request.headers().get(x402::SIGNATURE) {
        Some(header) => {
            let payment: Payment = x402::from_header(header).expect("the proxy wrote it");
            let settlement = settle(payment.payload.voucher, &mut balance.lock());
            (x402::RESPONSE, x402::to_header(&settlement), settlement.success)
        }
        None => {
            let terms = Requirements::new(LedgerId::default(), provider, PRICE, None);
            (x402::REQUIRED, x402::to_header(&serde_json::json!({"accepts": [terms]})), false)
        }
    };
    response.headers_mut().insert(name, header);
    *response.status_mut() = if is_paid { StatusCode::OK } else { StatusCode::PAYMENT_REQUIRED };
    response
}

fn settle(voucher: JsonVoucher, balance: &mut Balance) -> Settlement {
    let newest = balance.newest.filter(|it| it.total.0 > voucher.total.0).unwrap_or(voucher);
    let need = balance.charged + PRICE;
    let success = newest.total.0 >= need;
    *balance =
        Balance { newest: Some(newest), charged: if success { need } else { balance.charged } };
    let extra = Standing {
        total: Some(newest.total),
        voucher: Some(newest),
        standing: Some(Text(balance.charged.0.into())),
        need: (!success).then_some(Text(need)),
        ..Standing::default()
    };
    let error_reason = (!success).then(|| "meterline_short".into());
    Settlement { success, error_reason, extra, ..Settlement::default() }
}

async fn get(lines: &Lines, url: &Uri, key: &str) -> Result<()> {
    let request = hyper::Request::get(url.path_and_query().map_or("/", |it| it.as_str()));
    let request = request.header("host", url.authority().map_or("", |it| it.as_str()));
    let response =
        lines.send(request.header("x-api-key", key).body(full(""))?, Reuse::Allowed).await?;
    let body = response.into_body().collect().await?.to_bytes();
    ensure!(body == "work", "a wrong answer: {body:?}");
    Ok(())
}

/// A wait is counted from when the call was due. The first second is left out.
async fn call(url: &str, key: String, rate: u32, seconds: u32, providers: u32) -> Result<()> {
    let urls = (0..providers).map(|it| url.replace("NAME", &it.to_string()).parse());
    let urls: Vec<Uri> = urls.collect::<Result<_, _>>()?;
    let lines = Lines::new(connector(&urls[0], None)?, urls[0].clone(), 2 * CONNECTIONS);
    let shared = Arc::new((lines, urls, key, Semaphore::new(CONNECTIONS)));
    let (start, mut calls) = (Instant::now(), Vec::new());
    for number in 0..rate * (1 + seconds) {
        let (due, shared) = (start + Duration::from_secs(number.into()) / rate, shared.clone());
        std::thread::sleep(due.saturating_duration_since(Instant::now()));
        calls.push(tokio::spawn(async move {
            let (lines, urls, key, connections) = &*shared;
            let share = f64::from(number.wrapping_mul(0x9e37_79b9)) / 2f64.powi(32);
            let url = &urls[f64::from(providers + 1).powf(share) as usize - 1];
            let _connection = connections.acquire().await?;
            get(lines, url, key).await.map(|()| due.elapsed())
        }));
    }
    let mut waits = Vec::new();
    for call in calls {
        waits.push(call.await??);
    }
    let served = waits.len() as f64 / start.elapsed().as_secs_f64();
    let waits = &mut waits[rate as usize..];
    waits.sort_unstable();
    let [p50, p99, most] = [50, 99, 100].map(|it| waits[(waits.len() - 1) * it / 100]);
    println!("{served:.0} calls a second, p50 {p50:.2?}, p99 {p99:.2?}, at most {most:.2?}");
    Ok(())
}

async fn serve(first: SocketAddr, providers: u32) -> Result<()> {
    for provider in (0..providers).map(ProviderId) {
        let address = SocketAddr::new(first.ip(), first.port() + u16::try_from(provider.0)?);
        let (listener, balance) = (TcpListener::bind(address).await?, Arc::new(Mutex::default()));
        let answer = move |request| std::future::ready(answer(&request, provider, &balance));
        tokio::spawn(meterline_http::serve(listener, 8 * CONNECTIONS, answer, pending()));
        println!("{provider} http://{address}");
    }
    pending().await
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let count = |rest: &[&str]| rest.first().map_or(Ok(1), |it| it.parse());
    match Vec::from_iter(arguments.iter().map(String::as_str))[..] {
        ["serve", address, ref rest @ ..] => serve(address.parse()?, count(rest)?).await,
        ["call", url, key_file, rate, seconds, ref rest @ ..] => {
            let key = std::fs::read_to_string(key_file)?.trim().into();
            call(url, key, rate.parse()?, seconds.parse()?, count(rest)?).await
        }
        _ => bail!("write `serve ADDRESS`, or `call URL KEY-FILE RATE SECONDS`"),
    }
}
