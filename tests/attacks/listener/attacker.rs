//! What one hostile connection sends.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use anyhow::{Result, bail, ensure};
use borsh::BorshSerialize;
use meterline_host::{Net, Os, Stream, System, Tls, frame};
use meterline_protocol::{
    AccountIndex, Amount, Epoch, Height, HubId, ProviderId, Submission, VERSION, Voucher, encode,
    hub::{Hello, MAX_REPLY, Party, Query, Reply, Request},
    ledger::{Action, Transaction, wire},
    relay::{ENVELOPE_BYTES, Envelope},
    validator::proofs,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::sleep,
};

use crate::{
    attacks::{Attack, Shared},
    rekey,
    world::{FIRST_HOSTILE, Kind, Target, account, payer_key, provider_key},
};

pub const REDIAL_AFTER: Duration = Duration::from_millis(100);

/// One hostile connection.
#[derive(Clone)]
pub struct Attacker {
    pub attack: Attack,
    pub target: Target,
    pub party: u32,
    pub shared: Arc<Shared>,
}

impl Attacker {
    pub async fn persist(self) {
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
            Attack::Squat => {
                // The ledger goes on sending its heartbeats.
                let mut peer = self.greet().await?;
                loop {
                    peer.next().await?;
                }
            }
            Attack::Queries => self.ask().await,
            Attack::Bloat => self.bloat().await,
            Attack::Hoard => self.hoard().await,
            Attack::Forged | Attack::SelfPay | Attack::Replays | Attack::Impersonate => {
                match self.target.kind {
                    Kind::Hub | Kind::Relay => self.submit().await,
                    Kind::Validator | Kind::Ledger => self.repeat(&self.costly_request()).await,
                }
            }
        }
    }

    async fn ask(&self) -> Result<()> {
        self.repeat(&self.query(false)).await
    }

    async fn repeat(&self, request: &[u8]) -> Result<()> {
        const BURST: usize = 32;
        let mut peer = self.greet().await?;
        if matches!(self.target.kind, Kind::Hub | Kind::Relay) {
            // A query for a pair that exists makes the hub sign.
            peer.write(&self.request(Request::submit(vec![self.payment(1)]))).await?;
        }
        loop {
            peer.write(&request.repeat(BURST)).await?;
            for _ in 0..BURST {
                peer.next().await?;
            }
        }
    }

    /// What a party with a key can make a validator or the ledger work hardest on.
    fn costly_request(&self) -> Vec<u8> {
        let is_forged = matches!(self.attack, Attack::Forged);
        if self.target.kind == Kind::Validator {
            let provider = ProviderId(if is_forged { 0 } else { self.party });
            let accounts = (0..64).map(AccountIndex).collect();
            return self.proof_request(proofs::Query::Pairs { provider, accounts });
        }
        let key = provider_key(self.party);
        let action = Action::Transfer { to: key.public(), amount: Amount(1) };
        let mut transaction = Transaction::sign(&key, self.target.ledger, Height(50), 0, action);
        transaction.body.nonce += u64::from(is_forged);
        framed(&wire::Request::Submit { id: 0, transaction: encode(&transaction) })
    }

    async fn hoard(&self) -> Result<()> {
        let mut peer = self.greet().await?;
        let requests = match self.target.kind {
            Kind::Hub | Kind::Relay => {
                let submit = self.request(Request::submit(vec![self.payment(1); 512]));
                [self.request(Request::Resume), submit].concat()
            }
            Kind::Validator | Kind::Ledger => self.query(false).repeat(64),
        };
        loop {
            peer.write(&requests).await?;
            tokio::task::yield_now().await;
        }
    }

    async fn bloat(&self) -> Result<()> {
        const FRAMES: usize = 18;
        let turn = self.shared.bloating.acquire().await;
        let mut peer = self.greet().await?;
        let mut junk = self.payment(1);
        junk.voucher.account.hub = HubId(1);
        peer.write(&self.request(Request::submit(vec![junk; 512])).repeat(FRAMES)).await?;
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
        if matches!(self.attack, Attack::Replays) {
            submissions.fill(self.payment(1));
        }
        if matches!(self.attack, Attack::Impersonate) {
            for (submission, payer) in submissions.iter_mut().zip((0..FIRST_HOSTILE).cycle()) {
                submission.voucher.account = account(payer);
            }
        }
        let mut total = Os.unix_ms() % (1 << 30) * 100;
        loop {
            if matches!(self.attack, Attack::SelfPay) {
                for submission in submissions.iter_mut().step_by(12) {
                    total += 1;
                    *submission = self.payment(total);
                }
            }
            let submit = self.request(Request::submit(submissions.clone()));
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
                self.proof_request(if is_cheap { proofs::Query::Status } else { accounts })
            }
            Kind::Ledger => framed(&wire::Request::Status { id: 0 }),
        }
    }

    fn proof_request(&self, query: proofs::Query) -> Vec<u8> {
        let ledger = self.target.ledger;
        framed(&proofs::Request {
            version: VERSION,
            ledger,
            hub: HubId(0),
            at_least: Epoch(0),
            query,
        })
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
