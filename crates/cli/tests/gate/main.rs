//! The gate and the facilitator as processes, between real agents, a real API and a real cluster.

mod facilitator;
mod requests;
mod streams;
mod world;

use world::Shop;

async fn shop(replicas: u8) -> Shop {
    Shop::start(env!("CARGO_BIN_EXE_meterline").into(), replicas, 4).await
}
