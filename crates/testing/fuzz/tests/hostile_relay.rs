//! A provider's link, behind a relay that tampers with the hub's answers and makes up its own.

use std::{
    collections::HashSet,
    io,
    sync::{Arc, Mutex},
    time::Duration,
};

use async_trait::async_trait;
use meterline_client::{
    Client, Identity, Network, Trouble,
    ledger::Remote,
    link::{Limits, Link, Sent, Sink, Verified},
};
use meterline_fuzz::{Dice, cases};
use meterline_host::{Listener, Net, Os, Stream, frame};
use meterline_protocol::{
    Amount, Epoch, Group, Hash, HubId, LedgerId, ProviderId, PublicKey, Receipt, Refusal,
    SecretKey, Submission, Voucher,
    hub::{Answer, Answers, Party, Reply, Request, Step},
    ledger::HubInfo,
    relay::{Envelope, MAX_REQUEST, RelayInfo},
};
use tokio::{
    io::{AsyncWriteExt, DuplexStream, duplex},
    runtime::Builder,
    sync::mpsc,
    time::{sleep, timeout},
};

const LEDGER: LedgerId = LedgerId([7; 8]);
const SUBMISSIONS: u64 = 20;
/// The most memory that one case may hold. The client may reserve room for one longest frame.
const ALLOWANCE: u64 = 4 << 20;

fn key(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}

/// An honest hub, and a relay in front of it that follows a list of tricks.
#[derive(Clone)]
struct World(Arc<Mutex<State>>);

struct State {
    dice: Dice,
    /// The relay is honest once it has played this many more tricks, so that each case ends.
    tricks: usize,
    signed: HashSet<Hash>,
}

impl State {
    fn answer(&mut self, first: u32, submissions: &[Submission], signer: &SecretKey) -> Answers {
        let mut answers = Vec::new();
        let mut hashes = Vec::new();
        for Submission { voucher, attempt, .. } in submissions {
            let step =
                Step { previous: voucher.total - Amount(1), epoch: Epoch(1), attempt: *attempt };
            answers.push(Answer::Receipted(step));
            hashes.push(step.statement(LEDGER, voucher).hash());
        }
        if signer.public() == key(0).public() {
            self.signed.extend(&hashes);
        }
        let proof = Some(Group::sign(&hashes, signer).prove(0..hashes.len()));
        Answers { first, resent: false, answers, proof }
    }

    /// The bytes that the relay sends in answer to `submissions`.
    fn relay(&mut self, channel: u32, first: u32, submissions: &[Submission]) -> Vec<u8> {
        let enveloped = |reply: Reply| {
            let mut bytes = Vec::new();
            frame::put(&mut bytes, &Envelope { channel, message: Some(reply) });
            bytes
        };
        if self.tricks == 0 {
            return enveloped(Reply::Answers(self.answer(first, submissions, &key(0))));
        }
        self.tricks -= 1;
        let trick = self.dice.below(7);
        if trick == 0 {
            return enveloped(Reply::Answers(self.answer(first, submissions, &key(1))));
        }
        let mut answers = self.answer(first, submissions, &key(0));
        let place = self.dice.below(submissions.len());
        match trick {
            1 => return self.dice.spoil(enveloped(Reply::Answers(answers))),
            2 => return enveloped(Reply::Answers(answers)).repeat(2),
            3 => {
                return [enveloped(self.dice.value()), enveloped(Reply::Answers(answers))].concat();
            }
            4 => answers.answers[place] = self.dice.value(),
            5 => answers.answers.rotate_left(place),
            _ => answers.first = self.dice.value(),
        }
        enveloped(Reply::Answers(answers))
    }
}

impl World {
    async fn serve(self, mut stream: DuplexStream, is_relay: bool) -> Result<(), frame::Error> {
        let mut frames = frame::Reader::new(MAX_REQUEST);
        let mut next_number = 0;
        loop {
            let Envelope { channel, message } = match is_relay {
                true => frames.next(&mut stream).await?,
                false => Envelope { channel: 0, message: Some(frames.next(&mut stream).await?) },
            };
            let reply = match message {
                Some(Request::Hello(_)) => {
                    next_number = 0;
                    Reply::Welcome
                }
                Some(Request::Submit(stamped)) => {
                    let submissions = Vec::from_iter(stamped.into_iter().map(|(it, _)| it));
                    let first = next_number;
                    next_number += submissions.len() as u32;
                    if is_relay {
                        let bytes = self.0.lock().unwrap().relay(channel, first, &submissions);
                        stream.write_all(&bytes).await?;
                        continue;
                    }
                    Reply::Answers(self.0.lock().unwrap().answer(first, &submissions, &key(0)))
                }
                _ => Reply::Pong,
            };
            match is_relay {
                true => {
                    frame::send(&mut stream, &Envelope { channel, message: Some(reply) }).await?
                }
                false => frame::send(&mut stream, &reply).await?,
            }
        }
    }
}

#[async_trait]
impl Net for World {
    async fn listen(&self, _: &str, _: &SecretKey) -> io::Result<Box<dyn Listener>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    async fn dial(&self, address: &str, _: PublicKey, _: Option<&SecretKey>) -> io::Result<Stream> {
        if address == "ledger" {
            return std::future::pending().await;
        }
        let (near, far) = duplex(64 << 10);
        tokio::spawn(self.clone().serve(far, address == "relay"));
        Ok(Box::new(near))
    }
}

enum Event {
    Outcome(Submission, Result<Box<Receipt>, Refusal>),
    Misconduct,
}

struct Events(mpsc::UnboundedSender<Event>);

impl Sink for Events {
    type Token = ();

    fn deliver(&mut self, sent: Sent<()>, outcome: Result<Verified<'_>, Refusal>) {
        let _ = self.0.send(Event::Outcome(sent.submission, outcome.map(|it| it.receipt().into())));
    }

    fn trouble(&mut self, trouble: &Trouble) {
        if trouble.is_misconduct() {
            let _ = self.0.send(Event::Misconduct);
        }
    }
}

/// Returns how often the link caught the relay.
async fn pay_through(world: World, mut hub: HubInfo) -> usize {
    let net = Arc::new(world.clone());
    let addresses = vec!["ledger".into()];
    let network = Network { ledger: LEDGER, key: hub.key, addresses, proof_sources: Vec::new() };
    let ledger = Arc::new(Remote::connect(net.clone(), Arc::new(Os), &network));
    hub.id = HubId(0);
    hub.key = key(0).public();
    hub.addresses = vec!["hub".into()];
    hub.relays = vec![RelayInfo { key: key(1).public(), address: "relay".into() }];
    let route = Client::new(net, Arc::new(Os), ledger).route_to(&hub);
    let identity = Identity::new(Party::Provider(ProviderId(0)), key(2));
    let (sink, mut events) = mpsc::unbounded_channel();
    let link = Link::open(route, identity, Limits::default(), Events(sink));
    let account = "0/0".parse().unwrap();
    for total in 1..=SUBMISSIONS {
        let voucher = Voucher::sign(&key(3), LEDGER, account, ProviderId(0), Amount(total));
        let submission = Submission { voucher, attempt: total.into(), price: None };
        // The relay may have had the payer held back, for about a minute at most.
        while link.submit(submission, ()).is_err() {
            sleep(Duration::from_secs(1)).await;
        }
        if total % 4 == 0 {
            // By then a link that went to the hub has returned to the relay.
            sleep(Duration::from_secs(30)).await;
        }
    }
    let mut totals = Vec::new();
    let mut caught = 0;
    while let Ok(Some(event)) = timeout(Duration::from_secs(200), events.recv()).await {
        let Event::Outcome(submission, outcome) = event else {
            caught += 1;
            continue;
        };
        totals.push(submission.voucher.total.0);
        if let Ok(receipt) = outcome {
            assert!(world.0.lock().unwrap().signed.contains(&receipt.statement.hash()));
            assert_eq!(receipt.statement.total, submission.voucher.total);
            receipt.verify(&hub.key).unwrap();
        }
    }
    totals.sort_unstable();
    assert_eq!(totals, Vec::from_iter(1..=SUBMISSIONS));
    caught
}

#[test]
fn a_relay_can_forge_no_receipt_and_each_voucher_has_one_outcome() {
    let mut caught = 0;
    cases(300, |dice| {
        let state = State { dice: dice.fork(), tricks: 5, signed: HashSet::new() };
        let paying = pay_through(World(Arc::new(Mutex::new(state))), dice.value());
        let runtime =
            Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
        let used = allocation_counter::measure(|| caught += runtime.block_on(paying));
        assert!(used.bytes_max < ALLOWANCE, "{used:?}");
    });
    assert!(caught > 300, "the relay was caught only {caught} times");
}
