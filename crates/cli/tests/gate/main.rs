//! The gate and the facilitator as processes, between real agents, a real API and a real cluster.

mod answers;
mod endings;
mod facilitator;
mod places;
mod relays;
mod requests;
mod retries;
mod streams;
#[allow(dead_code, reason = "the attacks on lost answers use the rest")]
mod world;

use world::Shop;

const PROGRAM: &str = env!("CARGO_BIN_EXE_meterline");

async fn shop(replicas: u8) -> Shop {
    Shop::start(PROGRAM.into(), replicas, 4).await
}
