//! A client believes that it has come to the wrong hub or ledger only if most replicas say so.

use std::{io, sync::Arc, time::Duration};

use async_trait::async_trait;
use meterline_client::{Identity, Inquirer, Ledger, Network, ledger::Remote};
use meterline_host::{Listener, Net, Os, Stream, frame};
use meterline_protocol::{
    Height, LedgerId, PublicKey, SecretKey,
    hub::Query,
    ledger::wire::{Goodbye, Reply},
};
use tokio::time::{Instant, sleep};

use crate::scripted::{self, Hub, LEDGER, Mood};

const PATIENCE: Duration = Duration::from_secs(10);
/// Each client begins at a replica of its own choosing.
const CLIENTS: usize = 50;

#[tokio::test(start_paused = true)]
async fn a_minority_of_replicas_of_another_hub_fails_no_question() {
    for wrong in [1, 3] {
        let hub = Hub::default();
        hub.0.lock().moods[..wrong].fill(Mood::Misconfigured);
        for _ in 0..CLIENTS {
            let (mut inquirer, began) =
                (Inquirer::new(hub.route(), Identity::anyone()), Instant::now());
            let found = inquirer.ask(Query::Status, PATIENCE).await;
            assert_eq!(found.is_ok(), wrong == 1, "{wrong}: {found:?}");
            assert!(began.elapsed() < Duration::from_secs(1));
        }
    }
}

/// The replicas below this number have another genesis.
struct Ledgers(usize);

#[async_trait]
impl Net for Ledgers {
    async fn listen(&self, _: &str, _: &SecretKey) -> io::Result<Box<dyn Listener>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    async fn dial(&self, address: &str, _: PublicKey, _: Option<&SecretKey>) -> io::Result<Stream> {
        let reply = match address.parse::<usize>().unwrap() < self.0 {
            true => Reply::Goodbye(Goodbye::WrongLedger { ledger: LedgerId([8; 8]) }),
            false => Reply::Welcome { height: Height(1) },
        };
        let (ours, mut theirs) = tokio::io::duplex(1000);
        tokio::spawn(async move {
            frame::send(&mut theirs, &reply).await.unwrap();
            sleep(PATIENCE).await;
        });
        Ok(Box::new(ours))
    }
}

#[tokio::test(start_paused = true)]
async fn a_minority_of_replicas_of_another_ledger_fails_no_call() {
    let network = Network {
        ledger: LEDGER,
        key: scripted::key().public(),
        addresses: ["0", "1", "2"].map(String::from).into(),
        proof_sources: Vec::new(),
    };
    for wrong in [1, 3] {
        for _ in 0..CLIENTS {
            let ledger = Remote::connect(Arc::new(Ledgers(wrong)), Arc::new(Os), &network);
            let began = Instant::now();
            let reached = ledger.reach(Height(1)).await;
            assert_eq!(reached.is_ok(), wrong == 1, "{wrong}: {reached:?}");
            assert!(began.elapsed() < Duration::from_secs(1));
        }
    }
}
