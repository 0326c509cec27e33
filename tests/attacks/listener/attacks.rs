//! The attacks. Each hostile connection starts again whenever it is closed.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use anyhow::{Result, bail, ensure};
use borsh::BorshSerialize;
use meterline_host::{Net, Os, Stream, System, Tls, frame};
use meterline_protocol::{
    AccountIndex, Amount, Epoch, HubId, ProviderId, Submission, VERSION, Voucher,
    hub::{Hello, MAX_REPLY, Party, Query, Reply, Request},
    ledger::wire,
    relay::{ENVELOPE_BYTES, Envelope},
    validator::proofs,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    sync::{Semaphore, watch},
    time::{sleep, timeout},
};

use crate::{
    rekey,
    world::{FIRST_HOSTILE, Kind, Target, account, payer_key, provider_key},
};

const REDIAL_AFTER: Duration = Duration::from_millis(100);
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
    /// Sends forged vouchers, with one identity for each connection.
    Forged,
    /// As `Forged`, but one voucher in twelve is a true payment to itself.
    SelfPay,
}

pub struct Siege {
    stop: watch::Sender<()>,
    threads: Vec<thread::JoinHandle<()>>,
    shared: Arc<Shared>,
}

struct Shared {
    client_hello: Vec<u8>,
    /// How many connections have filled their queues. Only a few do so at once.
    bloated: AtomicU32,
    bloating: Semaphore,
    /// How many connections of each attack got as far as doing their harm.
    begun: [AtomicU32; 8],
    attacks: Vec<Attack>,
}

/// One hostile connection.
#[derive(Clone)]
struct Attacker {
    attack: Attack,
    target: Target,
    party: u32,
    shared: Arc<Shared>,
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
            Self::Forged | Self::SelfPay => connection,
            _ => connection / 200,
        }
    }
}

impl Attacker {
    async fn persist(self) {
        loop {
            let _ = self.run().await;
            sleep(REDIAL_AFTER).await;
        }
    }

    fn note_begun(&self) {
        self.shared.begun[self.attack as usize].fetch_add(1, Relaxed);
    }

    async fn run(&self) -> Result<()> {
        match self.attack {
            Attack::Rekey => {
                let (hello, query) = (self.hello(Party::Anyone), self.query(true));
                rekey::flood(&self.target.address, &hello, &query, || self.note_begun()).await
            }
            Attack::Hellos => loop {
                let mut tcp = TcpStream::connect(&self.target.address).await?;
                tcp.set_zero_linger()?;
                tcp.write_all(&self.shared.client_hello).await?;
                tcp.read_u8().await?;
                self.note_begun();
            },
            Attack::Silent => {
                let mut tcp = TcpStream::connect(&self.target.address).await?;
                self.note_begun();
                Ok(tcp.read_u8().await.map(drop)?)
            }
            Attack::Squat => self.greet().await?.next().await.map(drop),
            Attack::Queries => self.ask().await,
            Attack::Bloat => self.bloat().await,
            Attack::Forged | Attack::SelfPay => self.submit().await,
        }
    }

    async fn ask(&self) -> Result<()> {
        const BURST: usize = 32;
        let mut peer = self.greet().await?;
        if matches!(self.target.kind, Kind::Hub | Kind::Relay) {
            // A query for a pair that exists makes the hub sign.
            peer.write(&self.request(Request::Submit(vec![self.payment(1)]))).await?;
        }
        loop {
            peer.write(&self.query(false).repeat(BURST)).await?;
            for _ in 0..BURST {
                peer.next().await?;
            }
        }
    }

    async fn bloat(&self) -> Result<()> {
        const FRAMES: usize = 18;
        let turn = self.shared.bloating.acquire().await;
        let mut peer = self.greet().await?;
        let mut junk = self.payment(1);
        junk.voucher.account.hub = HubId(1);
        peer.write(&self.request(Request::Submit(vec![junk; 512])).repeat(FRAMES)).await?;
        peer.take_answers(512 * FRAMES).await?;
        self.shared.bloated.fetch_add(1, Relaxed);
        drop(turn);
        peer.next().await.map(drop)
    }

    async fn submit(&self) -> Result<()> {
        const BURST: usize = 256;
        let mut peer = self.greet().await?;
        let mut forged = self.payment(1);
        forged.voucher.total = Amount(2);
        let mut submissions = vec![forged; BURST];
        let mut total = Os.unix_ms() % (1 << 30) * 100;
        loop {
            if matches!(self.attack, Attack::SelfPay) {
                for submission in submissions.iter_mut().step_by(12) {
                    total += 1;
                    *submission = self.payment(total);
                }
            }
            let submit = self.request(Request::Submit(submissions.clone()));
            peer.write(&[self.request(Request::Resume), submit].concat()).await?;
            peer.take_answers(BURST).await?;
        }
    }

    fn payment(&self, total: u64) -> Submission {
        let (key, provider) = (payer_key(self.party), ProviderId(self.party));
        let voucher =
            Voucher::sign(&key, self.target.ledger, account(self.party), provider, Amount(total));
        Submission { voucher, attempt: 0.into(), price: None }
    }

    /// Connects as a provider.
    async fn greet(&self) -> Result<Peer> {
        let key = provider_key(self.party);
        let stream = Tls::default().dial(&self.target.address, self.target.key, Some(&key)).await?;
        let mut peer =
            Peer { kind: self.target.kind, stream, frames: frame::Reader::new(MAX_REPLY) };
        peer.write(&self.hello(Party::Provider(ProviderId(self.party)))).await?;
        let reply = peer.next().await?;
        if matches!(self.target.kind, Kind::Hub | Kind::Relay) {
            ensure!(borsh::from_slice::<Reply>(&reply)? == Reply::Welcome);
        }
        self.note_begun();
        Ok(peer)
    }

    /// A first request, which is answered. Only hubs and relays are told the party.
    fn hello(&self, party: Party) -> Vec<u8> {
        let ledger = self.target.ledger;
        match self.target.kind {
            Kind::Hub | Kind::Relay => self.request(Request::Hello(Hello {
                version: VERSION,
                ledger,
                hub: HubId(0),
                party,
            })),
            Kind::Validator => self.query(true),
            Kind::Ledger => framed(&wire::Request::Hello { version: VERSION, ledger }),
        }
    }

    fn query(&self, is_cheap: bool) -> Vec<u8> {
        match self.target.kind {
            Kind::Hub | Kind::Relay => {
                let pair = Query::Pair {
                    account: AccountIndex(self.party),
                    provider: ProviderId(self.party),
                };
                self.request(Request::Ask {
                    id: 0,
                    query: if is_cheap { Query::Status } else { pair },
                })
            }
            Kind::Validator => {
                let accounts = proofs::Query::Accounts((0..64).map(AccountIndex).collect());
                framed(&proofs::Request {
                    version: VERSION,
                    ledger: self.target.ledger,
                    hub: HubId(0),
                    at_least: Epoch(0),
                    query: if is_cheap { proofs::Query::Status } else { accounts },
                })
            }
            Kind::Ledger => framed(&wire::Request::Status { id: 0 }),
        }
    }

    fn request(&self, request: Request) -> Vec<u8> {
        match self.target.kind {
            Kind::Relay => framed(&Envelope { channel: 0, message: Some(request) }),
            _ => framed(&request),
        }
    }
}

struct Peer {
    kind: Kind,
    stream: Stream,
    frames: frame::Reader,
}

impl Peer {
    async fn write(&mut self, bytes: &[u8]) -> Result<()> {
        self.stream.write_all(bytes).await?;
        Ok(self.stream.flush().await?)
    }

    async fn next(&mut self) -> Result<bytes::Bytes> {
        let frame = self.frames.next_bytes(&mut self.stream).await?;
        Ok(if self.kind == Kind::Relay { frame.slice(ENVELOPE_BYTES..) } else { frame })
    }

    async fn take_answers(&mut self, mut owed: usize) -> Result<()> {
        while owed > 0 {
            match borsh::from_slice(&self.next().await?)? {
                Reply::Answers(answers) => owed -= answers.answers.len(),
                Reply::Goodbye(goodbye) => bail!(goodbye),
                _ => {}
            }
        }
        Ok(())
    }
}

fn framed(message: &impl BorshSerialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    frame::put(&mut bytes, message);
    bytes
}
