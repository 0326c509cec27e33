//! The attacks. Each hostile connection starts again whenever it is closed.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use meterline_host::{Os, System};
use tokio::{
    sync::{Semaphore, watch},
    time::{sleep, timeout},
};

use crate::{
    attacker::{Attacker, REDIAL_AFTER},
    rekey,
    world::{FIRST_HOSTILE, Target},
};

/// An attack takes at most this many threads for each target, and at most half of the cores.
const THREADS_A_TARGET: usize = 3;

#[derive(Clone, Copy, Debug)]
pub enum Attack {
    /// Sends TLS key updates between the bytes of its requests.
    Rekey,
    /// Replays a recorded ClientHello, which makes the server sign.
    Hellos,
    /// Pipelines the most expensive query that it may ask.
    Queries,
    /// Says hello as one of a few providers, and then says nothing.
    Squat,
    /// Connects, and says nothing.
    Silent,
    /// Fills its queue once, and then says nothing.
    Bloat,
    /// Sends forged vouchers, with one identity for each connection. At the ledger it sends forged
    /// transactions, and at a validator it asks for another provider's pairs.
    Forged,
    /// As `Forged`, but one voucher in twelve is a true payment to itself.
    SelfPay,
    /// Sends the same true voucher, transaction or request for a proof again and again, with one
    /// identity for each connection.
    Replays,
    /// Sends forgeries in the names of all the honest payers.
    Impersonate,
    /// Sends requests for as long as they are read, and never takes a reply.
    Hoard,
}

pub struct Siege {
    stop: watch::Sender<()>,
    threads: Vec<thread::JoinHandle<()>>,
    shared: Arc<Shared>,
}

pub struct Shared {
    pub client_hello: Vec<u8>,
    /// How many connections have filled their queues. Only a few do so at once.
    pub bloated: AtomicU32,
    pub bloating: Semaphore,
    /// How many connections of each attack got as far as doing their harm.
    pub begun: [AtomicU32; 11],
    attacks: Vec<Attack>,
}

impl Siege {
    pub fn begin(targets: &[Target], attacks: &[(Attack, u32)]) -> Self {
        let shared = Arc::new(Shared {
            client_hello: rekey::client_hello(),
            bloated: AtomicU32::new(0),
            bloating: Semaphore::new(6),
            begun: Default::default(),
            attacks: attacks.iter().map(|(attack, _)| *attack).collect(),
        });
        let mut attackers = Vec::new();
        let mut party = FIRST_HOSTILE;
        for &(attack, connections) in attacks {
            for target in targets {
                for number in 0..connections {
                    let party = party + attack.identity_of(number);
                    let shared = shared.clone();
                    attackers.push(Attacker { attack, target: target.clone(), party, shared });
                }
            }
            party += attack.identity_of(connections) + 1;
        }
        let stop = watch::Sender::new(());
        let count = (THREADS_A_TARGET * targets.len()).min(Os.cores() / 2).max(1);
        let start = |first| {
            let own = Vec::from_iter(attackers.iter().skip(first).step_by(count).cloned());
            let mut stop = stop.subscribe();
            thread::spawn(move || {
                let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
                runtime.unwrap().block_on(async {
                    own.into_iter().for_each(|attacker| drop(tokio::spawn(attacker.persist())));
                    let _ = stop.changed().await;
                });
            })
        };
        let threads = (0..count).map(start).collect();
        Self { stop, threads, shared }
    }

    /// Waits until so many connections of [`Attack::Bloat`] have filled their queues.
    pub async fn until_done(&self, connections: u32) {
        let done = async {
            while self.shared.bloated.load(Relaxed) < connections {
                sleep(REDIAL_AFTER).await;
            }
        };
        timeout(Duration::from_secs(120), done).await.expect("the attack is stuck");
    }

    /// Also checks that each attack took place, so that a broken attacker cannot pass a test.
    pub fn end(self) {
        drop(self.stop);
        self.threads.into_iter().for_each(|thread| thread.join().unwrap());
        for &attack in &self.shared.attacks {
            let begun = self.shared.begun[attack as usize].load(Relaxed);
            println!("{attack:?} began on {begun} connections");
            assert!(begun > 0);
        }
    }
}

impl Attack {
    /// Which of the attack's identities a connection uses.
    fn identity_of(self, connection: u32) -> u32 {
        match self {
            Self::Forged | Self::SelfPay | Self::Replays | Self::Impersonate => connection,
            _ => connection / 200,
        }
    }
}
