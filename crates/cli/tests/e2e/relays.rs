//! Paying through relays, and the rule that only a voucher's own provider may submit it.

use std::{
    io,
    sync::{Arc, Mutex},
    time::Duration,
};

use async_trait::async_trait;
use futures_util::future::join_all;
use meterline_client::{Client, Identity, Inquirer, Outcome, Payer, Provider};
use meterline_cluster::{Group, Launch, Plan};
use meterline_host::{Listener, Net, Os, Stream, Tls, frame};
use meterline_protocol::{
    Amount, Delegation, HubId, ProviderId, PublicKey, Refusal, SecretKey, Submission,
    hub::{Answer, Denied, Finding, Goodbye, Party, Query, Reply, Request, Stamp},
    ledger::Action,
    relay::{Envelope, MAX_REPLY},
};
use tokio::io::AsyncWriteExt;

use crate::rig::{DEPOSIT, EVER, HUB, PRICE, PROGRAM, Raw, Rig, account, buy, framed};

pub async fn rig_with_relays(hubs: u16, replicas: u8, relays: usize) -> Rig {
    let mut plan = Plan::local(hubs, replicas).unwrap();
    plan.add_local_relays(relays).unwrap();
    Rig::start_with(plan, Launch::new(PROGRAM)).await
}

/// The real network, with a record of the addresses that were dialled, and of those that were prepared.
#[derive(Default)]
struct Recorder(Mutex<Vec<String>>, Mutex<Vec<String>>);

#[async_trait]
impl Net for Recorder {
    async fn listen(&self, _: &str, _: &SecretKey) -> io::Result<Box<dyn Listener>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    async fn dial(&self, to: &str, key: PublicKey, ours: Option<&SecretKey>) -> io::Result<Stream> {
        self.0.lock().unwrap().push(to.into());
        Tls::default().dial(to, key, ours).await
    }

    fn prepare(&self, address: &str) {
        self.1.lock().unwrap().push(address.into());
    }
}

impl Recorder {
    fn dialled(&self) -> Vec<String> {
        self.0.lock().unwrap().clone()
    }
}

fn recorded_provider(rig: &Rig) -> (Provider, Arc<Recorder>) {
    let net = Arc::<Recorder>::default();
    let client = Client::new(net.clone(), Arc::new(Os), rig.fleet.ledger());
    (Provider::new(&client, ProviderId(0), rig.providers[0].clone()), net)
}

/// Otherwise a name would first be looked up in the failover, when the name server may be silent.
#[tokio::test]
async fn every_address_that_a_failover_may_need_is_prepared() {
    let rig = rig_with_relays(1, 3, 2).await;
    let (provider, net) = recorded_provider(&rig);
    buy(&rig.payer(0).await, &provider).await;
    let (layout, prepared) = (rig.fleet.layout(), net.1.lock().unwrap());
    for address in layout.relays.iter().map(|relay| &relay.address).chain(&layout.hubs[0].1) {
        assert!(prepared.contains(address), "{address} is not among {prepared:?}");
    }
}

#[tokio::test]
async fn one_connection_to_a_relay_serves_every_hub_and_a_dead_hub_holds_up_no_other() {
    let rig = rig_with_relays(2, 1, 2).await;
    let first = rig.payer(0).await;
    let second = Payer::open(rig.client(), rig.payers[1].clone(), HubId(1), DEPOSIT).await.unwrap();
    let (provider, net) = recorded_provider(&rig);
    let sibling = provider.sibling(ProviderId(1), rig.providers[1].clone());
    let pairs = [(&first, &provider), (&second, &provider), (&first, &sibling)];
    join_all((0..300).map(|call| buy(pairs[call % 3].0, pairs[call % 3].1))).await;

    let identity = Identity::new(Party::Provider(ProviderId(0)), rig.providers[0].clone());
    let mut inquirer = Inquirer::new(provider.client().route(HubId(0)).await.unwrap(), identity);
    let pair = Query::Pair { account: account(0).index, provider: ProviderId(0) };
    let Ok(Finding::Pair(Some(newest))) = inquirer.ask(pair, EVER).await else { panic!() };
    assert_eq!(newest.0.total, Amount(1000));
    let relays = Vec::from_iter(rig.fleet.layout().relays.iter().map(|relay| &relay.address));
    assert!(matches!(&net.dialled()[..], [only] if relays.contains(&only)), "{:?}", net.dialled());

    let stopped = rig.fleet.members(Group::Hub(HubId(1))).next().unwrap();
    stopped.pause().unwrap();
    let waiting = buy(&second, &provider);
    tokio::pin!(waiting);
    tokio::select! {
        biased;
        _ = &mut waiting => panic!("a paused hub gave a receipt"),
        _ = join_all((0..100).map(|_| buy(&first, &provider))) => {}
    }
    stopped.resume().unwrap();
    waiting.await;
}

#[tokio::test]
async fn a_provider_outlasts_a_failover_and_the_loss_of_every_relay() {
    let rig = rig_with_relays(1, 3, 2).await;
    let payer = rig.payer(0).await;
    let (provider, net) = recorded_provider(&rig);
    let buy_many = async || drop(join_all((0..200).map(|_| buy(&payer, &provider))).await);
    buy_many().await;
    let leader = rig.fleet.leader(HUB).await.unwrap();
    tokio::join!(buy_many(), async { leader.kill() });

    let mut relays = Vec::from_iter(rig.fleet.members(Group::Relays));
    if rig.fleet.layout().relays[0].address != net.dialled()[0] {
        relays.reverse();
    }
    tokio::join!(buy_many(), async { relays[0].pause().unwrap() });
    tokio::join!(buy_many(), async { relays[1].kill() });
    let replicas = &rig.fleet.layout().hubs[0].1;
    assert!(net.dialled().iter().any(|address| replicas.contains(address)));
    rig.assert_paid(Amount(800 * PRICE.0)).await;
}

/// A raw conversation with hub 0, either straight or on channel 0 of a relay.
pub struct Conversation {
    pub raw: Raw,
    pub is_relayed: bool,
}

impl Conversation {
    pub async fn call(&mut self, requests: &[Request]) -> Reply {
        for request in requests {
            let enveloped = framed(&Envelope { channel: 0, message: Some(request) });
            self.raw.write(&if self.is_relayed { enveloped } else { framed(request) }).await;
        }
        if self.is_relayed {
            self.raw.next::<Envelope<Reply>>().await.unwrap().message.unwrap()
        } else {
            self.raw.next().await.unwrap()
        }
    }

    /// The next answer to a submission.
    async fn answer(&mut self, mut requests: &[Request]) -> Answer {
        loop {
            if let Reply::Answers(frame) = self.call(std::mem::take(&mut requests)).await {
                return frame.answers[0];
            }
        }
    }
}

#[tokio::test]
async fn a_new_providers_backlog_waits_at_the_relay_in_order_while_the_hub_is_away() {
    const BACKLOG: u64 = 30_000;
    let rig = rig_with_relays(1, 1, 1).await;
    let submissions = Vec::from_iter((1..=BACKLOG).map(|total| Submission {
        voucher: rig.sign(account(0), 0, total),
        attempt: total.into(),
        price: None,
    }));
    let raw = rig.dial(Group::Relays, Some(&rig.providers[0])).await;
    let mut conversation = Conversation { raw, is_relayed: true };
    let hello = Request::Hello(rig.hello(Party::Provider(ProviderId(0))));
    assert_eq!(conversation.call(&[hello]).await, Reply::Welcome);

    let hub = rig.fleet.members(HUB).next().unwrap();
    hub.pause().unwrap();
    let mut requests =
        Vec::from_iter(submissions.chunks(100).map(|it| Request::submit(it.to_vec())));
    requests.push(Request::Ping);
    // The relay has read every frame by now, and has put none of them off.
    assert_eq!(conversation.call(&requests).await, Reply::Pong);
    hub.resume().unwrap();

    let mut answered = 0;
    while answered < BACKLOG {
        let Reply::Answers(frame) = conversation.call(&[]).await else { continue };
        assert_eq!(u64::from(frame.first), answered);
        for answer in frame.answers {
            match answer {
                Answer::Receipted(step) => assert_eq!(step.previous, Amount(answered)),
                // On a slow machine the relay's link may have sent it twice.
                Answer::Refused(_) if frame.resent => {}
                other => panic!("voucher {answered}: {other:?}"),
            }
            answered += 1;
        }
    }
    rig.assert_paid(Amount(BACKLOG)).await;
}

#[tokio::test]
async fn a_channel_gets_no_answer_of_an_earlier_one_with_its_number() {
    let rig = rig_with_relays(1, 1, 1).await;
    let raw = rig.dial(Group::Relays, Some(&rig.providers[0])).await;
    let mut conversation = Conversation { raw, is_relayed: true };
    let hello = || Request::Hello(rig.hello(Party::Provider(ProviderId(0))));
    let submit = |total: u64| {
        let voucher = rig.sign(account(0), 0, total);
        Request::submit([Submission { voucher, attempt: total.into(), price: None }])
    };
    assert_eq!(conversation.call(&[hello()]).await, Reply::Welcome);
    let reopening = [Some(submit(1)), None, Some(hello())];
    let frames = reopening.map(|message| framed(&Envelope { channel: 0, message }));
    conversation.raw.write(&frames.concat()).await;
    while conversation.call(&[]).await != Reply::Welcome {}
    let answer = conversation.answer(&[submit(2)]).await;
    assert!(matches!(answer, Answer::Receipted(step) if step.attempt == 2.into()), "{answer:?}");
}

/// The replies are more than the sockets hold, so the relay must stop reading, and later go on.
#[tokio::test]
async fn a_provider_that_starts_to_read_late_gets_every_reply() {
    const PINGS: usize = 1_000_000;
    let rig = rig_with_relays(1, 1, 1).await;
    let (net, relay) = (Tls::default(), &rig.fleet.layout().relays[0]);
    let stream = net.dial(&relay.address, relay.key, Some(&rig.providers[0])).await.unwrap();
    let (mut input, mut output) = tokio::io::split(stream);
    let hello = Request::Hello(rig.hello(Party::Provider(ProviderId(0))));
    let [hello, ping] =
        [hello, Request::Ping].map(|it| framed(&Envelope { channel: 0, message: Some(it) }));
    let write = async {
        output.write_all(&[hello, ping.repeat(PINGS)].concat()).await.unwrap();
        output.flush().await.unwrap();
    };
    let read = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        let (mut frames, mut pongs) = (frame::Reader::new(MAX_REPLY), 0);
        while pongs < PINGS {
            match frames.next::<Envelope<Reply>>(&mut input).await.unwrap().message.unwrap() {
                Reply::Pong => pongs += 1,
                Reply::Welcome | Reply::SlowDown => {}
                other => panic!("{other:?}"),
            }
        }
    };
    tokio::time::timeout(EVER, async { tokio::join!(write, read) }).await.unwrap();
}

/// It also says so unasked, but only once.
#[tokio::test]
async fn a_relay_that_has_lost_its_hub_says_so_to_every_ping() {
    let rig = rig_with_relays(1, 1, 1).await;
    let raw = rig.dial(Group::Relays, Some(&rig.providers[0])).await;
    let mut conversation = Conversation { raw, is_relayed: true };
    let hello = Request::Hello(rig.hello(Party::Provider(ProviderId(0))));
    assert_eq!(conversation.call(&[hello]).await, Reply::Welcome);
    rig.fleet.members(HUB).next().unwrap().kill();
    // Each of the relay's links notices for itself.
    let (began, mut in_a_row) = (std::time::Instant::now(), 0);
    while in_a_row < 5 {
        assert!(began.elapsed() < Duration::from_secs(10), "it answers as if all were well");
        let is_cut_off = conversation.call(&[Request::Ping]).await == Reply::CutOff;
        in_a_row = if is_cut_off { in_a_row + 1 } else { 0 };
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

#[tokio::test]
async fn a_relay_that_has_passed_on_an_answer_no_longer_says_that_it_is_cut_off() {
    let rig = rig_with_relays(1, 1, 1).await;
    let raw = rig.dial(Group::Relays, Some(&rig.providers[0])).await;
    let mut conversation = Conversation { raw, is_relayed: true };
    let hello = Request::Hello(rig.hello(Party::Provider(ProviderId(0))));
    assert_eq!(conversation.call(&[hello]).await, Reply::Welcome);
    let hub = rig.fleet.members(HUB).next().unwrap();
    hub.kill();
    while conversation.call(&[]).await != Reply::CutOff {}
    let voucher = rig.sign(account(0), 0, 1);
    let submit = Request::submit(vec![Submission { voucher, attempt: 1.into(), price: None }]);
    hub.start().unwrap();
    conversation.answer(&[submit]).await;
    assert_eq!(conversation.call(&[Request::Ping]).await, Reply::Pong);
}

/// The relay cannot know whether the copy's sender still waits for it.
#[tokio::test]
async fn a_relay_does_not_renew_the_stamp_of_a_copy_that_it_sends_again() {
    let rig = rig_with_relays(1, 1, 1).await;
    let voucher = rig.sign(account(0), 0, DEPOSIT.0 + 1);
    let submission = Submission { voucher, attempt: 1.into(), price: None };
    let copy = |voids, is_repeat| Request::Submit(vec![(submission, Stamp { voids, is_repeat })]);
    let raw = rig.dial(Group::Relays, Some(&rig.providers[0])).await;
    let mut conversation = Conversation { raw, is_relayed: true };
    let hello = Request::Hello(rig.hello(Party::Provider(ProviderId(0))));
    assert_eq!(conversation.call(&[hello]).await, Reply::Welcome);
    let Reply::Voids(heard) = conversation.call(&[copy(0, true)]).await else { panic!() };
    assert!(matches!(conversation.answer(&[]).await, Answer::Refused(Refusal::OverLimit { .. })));
    let top_up = Action::Deposit { account: account(0), amount: DEPOSIT };
    rig.client().ledger().execute(&rig.payers[0], top_up).await.unwrap();
    rig.client().settled(HubId(0)).await.unwrap();

    let hub = rig.fleet.members(HUB).next().unwrap();
    hub.kill();
    let mut requests = vec![copy(0, false), Request::Ping];
    while conversation.call(&requests).await != Reply::CutOff {
        requests = vec![Request::Ping];
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    hub.start().unwrap();
    assert_eq!(conversation.answer(&[]).await, Answer::Again);
    // It was put off for its stamp alone.
    let mut renewed = conversation.answer(&[Request::Resume, copy(heard, true)]).await;
    while renewed == Answer::Again {
        renewed = conversation.answer(&[Request::Resume, copy(heard, true)]).await;
    }
    assert!(matches!(renewed, Answer::Receipted(_)), "{renewed:?}");
}

#[tokio::test]
async fn calls_that_wait_for_their_hub_to_be_looked_up_keep_their_order() {
    let rig = rig_with_relays(1, 1, 1).await;
    let vouchers = Vec::from_iter((1..=3000).map(|total| rig.sign(account(0), 0, total)));
    let client = Client::connect(rig.fleet.network());
    let provider = Provider::new(&client, ProviderId(0), rig.providers[0].clone());
    let mut calls = tokio::task::JoinSet::new();
    for voucher in vouchers {
        let provider = provider.clone();
        calls.spawn(async move { provider.accept(voucher, None).await });
        tokio::task::yield_now().await;
    }
    for outcome in calls.join_all().await {
        assert!(matches!(outcome, Outcome::Paid(_)), "{outcome:?}");
    }
}

#[tokio::test]
async fn nobody_but_its_provider_can_submit_a_voucher() {
    let rig = rig_with_relays(1, 1, 1).await;
    let provider = ProviderId(0);
    let voucher = rig.sign(account(0), 0, PRICE.0);
    let submit = Request::submit(vec![Submission { voucher, attempt: 1.into(), price: None }]);
    let [victim, thief] = &rig.providers;
    let delegate = |by: &SecretKey, to: &SecretKey| {
        Request::Delegate(vec![Delegation::sign(by, rig.ledger_id(), provider, to.public())])
    };
    let read = Request::Ask { id: 0, query: Query::Pair { account: account(0).index, provider } };
    let not_yours = Reply::Goodbye(Goodbye::NotYours { provider });
    let denied = Reply::Found { id: 0, result: Err(Denied::NotYours) };
    let hello = |party| Request::Hello(rig.hello(party));
    for group in [HUB, Group::Relays] {
        let is_relayed = group == Group::Relays;
        let dial = async |key| Conversation { raw: rig.dial(group, Some(key)).await, is_relayed };
        for (requests, expected) in [
            (vec![submit.clone()], not_yours.clone()),
            (vec![delegate(thief, thief), submit.clone()], not_yours.clone()),
            (vec![delegate(victim, &rig.payers[0]), submit.clone()], not_yours.clone()),
            (vec![read.clone()], denied.clone()),
            (vec![delegate(victim, thief), read.clone()], denied.clone()),
        ] {
            let mut conversation = dial(thief).await;
            let welcome = conversation.call(&[hello(Party::Provider(ProviderId(1)))]).await;
            assert_eq!(welcome, Reply::Welcome);
            assert_eq!(conversation.call(&requests).await, expected, "{group}: {requests:?}");
        }
        for (key, party) in [
            (thief, Party::Provider(provider)),
            (thief, Party::Relay),
            (thief, Party::Anyone),
            (&rig.payers[0], Party::Payer(account(0).index)),
        ] {
            let mut conversation = dial(key).await;
            let mut reply = conversation.call(&[hello(party)]).await;
            if reply == Reply::Welcome {
                reply = conversation.call(std::slice::from_ref(&submit)).await;
            }
            assert!(matches!(reply, Reply::Goodbye(_)), "{group} as {party:?}: {reply:?}");
        }
    }
    assert!(matches!(rig.provider(0).accept(voucher, Some(PRICE)).await, Outcome::Paid(_)));
}
