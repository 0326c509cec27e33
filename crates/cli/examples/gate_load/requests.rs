//! Requests at a fixed price. Each payer sends its next one as soon as it has its answer.

use hdrhistogram::Histogram;
use serde_json::Value::Null;
use tokio::time::Instant;

use crate::world::{PRICE, Shop};

/// Prints their latency and their rate.
pub async fn run(shop: &Shop, name: &str, origin: &str, payers: u32, requests: u32) {
    let (began, is_paid) = (Instant::now(), name == "gate");
    let tasks = Vec::from_iter((0..payers as usize).map(|payer| {
        let (agent, terms, url) = (shop.agent(payer), shop.terms(PRICE), format!("{origin}/work"));
        tokio::spawn(async move {
            let mut waits = Vec::new();
            for _ in 0..requests {
                let sent = Instant::now();
                let answer = match is_paid {
                    true => agent.buy(&url, &terms, PRICE, &Null).await,
                    false => agent.call(&format!("POST {url}"), None, &Null).await,
                };
                assert_eq!(answer.status(), 200);
                assert_eq!(answer.json().await["target"], "/work");
                waits.push(sent.elapsed().as_micros() as u64);
            }
            waits
        })
    }));
    let mut waits = Histogram::<u64>::new(3).unwrap();
    for task in tasks {
        task.await.unwrap().into_iter().for_each(|wait| waits += wait);
    }
    let rate = waits.len() as f64 / began.elapsed().as_secs_f64();
    crate::print_row(&format!("{name}: {rate:.0} requests a second"), &waits);
}
