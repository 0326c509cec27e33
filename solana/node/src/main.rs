//! `meterline-solana-node PORT SLOT_MS` is a Solana JSON-RPC node on loopback: Surfpool, around
//! Solana's own VM. It contacts no network, and keeps everything in memory.
//!
//! It prints its URL once it listens. Port 0 takes any that is free.

use std::{
    error::Error,
    net::{TcpListener, TcpStream},
    thread,
    time::Duration,
};

use surfpool_core::{
    runloops::start_local_surfnet_runloop,
    surfnet::{
        locker::SurfnetSvmLocker,
        svm::{SurfnetSvm, SurfnetSvmConfig},
    },
};
use surfpool_types::{BlockProductionMode, RpcConfig, SimnetConfig, SurfpoolConfig};

const HOST: &str = "127.0.0.1";

fn main() -> Result<(), Box<dyn Error>> {
    let numbers = [1, 2].map(|place| std::env::args().nth(place)?.parse::<u16>().ok());
    let [Some(port), Some(slot_ms @ 1..)] = numbers else {
        return Err("usage: meterline-solana-node PORT SLOT_MS".into());
    };
    let (bind_port, ws_port) = {
        let (http, websocket) = (TcpListener::bind((HOST, port))?, TcpListener::bind((HOST, 0))?);
        (http.local_addr()?.port(), websocket.local_addr()?.port())
    };
    let simnet = SimnetConfig {
        offline_mode: true,
        remote_rpc_url: None,
        slot_time: slot_ms.into(),
        block_production_mode: BlockProductionMode::Clock,
        instruction_profiling_enabled: false,
        ..Default::default()
    };
    let rpc = RpcConfig { bind_host: HOST.into(), bind_port, ws_port, ..Default::default() };
    let config = SurfpoolConfig { simnets: vec![simnet], rpc, ..Default::default() };
    let (vm, events, geyser) = SurfnetSvm::new(SurfnetSvmConfig {
        slot_time: slot_ms.into(),
        instruction_profiling_enabled: false,
        ..Default::default()
    })?;
    thread::spawn(move || while events.recv().is_ok() {});
    thread::spawn(move || {
        while TcpStream::connect((HOST, bind_port)).is_err() {
            thread::sleep(Duration::from_millis(50));
        }
        println!("http://{HOST}:{bind_port}");
    });
    let (commands, received) = crossbeam_channel::unbounded();
    let vm = SurfnetSvmLocker::new(vm);
    let run = start_local_surfnet_runloop(vm, config, commands, received, geyser);
    hiro_system_kit::nestable_block_on(run)
}
