//! Relays and providers whose keys are stolen, and a provider that sends a relay nonsense.

use std::time::Duration;

use meterline_client::Outcome;
use meterline_cluster::Group;
use meterline_fuzz::cases;
use meterline_host::keyfile;
use meterline_protocol::{
    Amount, Attestation, Delegation, HubId, ProviderId, Submission,
    hub::{Answer, Goodbye, Party, Reply, Request},
    ledger::{Action, provider_key_message},
    relay::Envelope,
};
use tokio::{
    io::{AsyncWriteExt, copy_bidirectional},
    net::{TcpListener, TcpStream},
    task::JoinSet,
    time::{sleep, timeout},
};

use crate::{
    relays::{Conversation, rig_with_relays},
    rig::{EVER, FEE, HUB, PRICE, Rig, account, buy, config_of, framed},
};

fn submit(rig: &Rig, provider: u32, total: u64) -> Request {
    let voucher = rig.sign(account(0), provider, total);
    Request::submit(vec![Submission { voucher, attempt: total.into(), price: None }])
}

/// Pings until the server ends the conversation.
async fn await_goodbye(conversation: &mut Conversation) -> Reply {
    let ended = async {
        loop {
            match conversation.call(&[Request::Ping]).await {
                Reply::Pong => sleep(Duration::from_millis(50)).await,
                reply => return reply,
            }
        }
    };
    timeout(EVER / 4, ended).await.expect("the old key is still welcome")
}

#[tokio::test]
async fn a_relay_that_is_taken_off_the_list_is_cut_off_and_its_providers_go_on() {
    let rig = rig_with_relays(1, 1, 1).await;
    let (payer, provider) = (rig.payer(1).await, rig.provider(0));
    buy(&payer, &provider).await;
    let relay = rig.fleet.members(Group::Relays).next().unwrap();
    let stolen = keyfile::read(&relay.folder.join("relay.key")).unwrap();
    let raw = rig.greet(Party::Relay, Some(&stolen)).await;
    let mut thief = Conversation { raw, is_relayed: false };

    let owner = keyfile::read(&relay.folder.join("../cold-keys/hub0-owner.key")).unwrap();
    let ledger = rig.fleet.ledger();
    ledger.execute(&owner, Action::SetHubRelays { hub: HubId(0), relays: vec![] }).await.unwrap();
    assert_eq!(await_goodbye(&mut thief).await, Reply::Goodbye(Goodbye::WrongKey));
    let hello = Request::Hello(rig.hello(Party::Relay));
    let again: Reply = rig.dial(HUB, Some(&stolen)).await.call(&hello).await;
    assert_eq!(again, Reply::Goodbye(Goodbye::WrongKey));
    buy(&payer, &provider).await;
    rig.assert_paid(PRICE + PRICE).await;
}

#[tokio::test]
async fn a_replaced_key_loses_its_channels_and_its_delegations_at_a_relay() {
    let rig = rig_with_relays(1, 1, 1).await;
    let [old, sibling] = &rig.providers;
    let hello = [Request::Hello(rig.hello(Party::Provider(ProviderId(0))))];
    let dial = async |key| Conversation {
        raw: rig.dial(Group::Relays, Some(key)).await,
        is_relayed: true,
    };
    let delegation = Delegation::sign(sibling, rig.ledger_id(), ProviderId(1), old.public());
    let mut thieves = [dial(old).await, dial(old).await];
    for (thief, total) in thieves.iter_mut().zip(1..) {
        assert_eq!(thief.call(&hello).await, Reply::Welcome);
        let reply =
            thief.call(&[Request::Delegate(vec![delegation]), submit(&rig, 1, total)]).await;
        let Reply::Answers(frame) = reply else { panic!("{reply:?}") };
        assert!(matches!(frame.answers[..], [Answer::Receipted(_)]));
    }

    let (ledger, payee, new) = (rig.fleet.ledger(), &rig.payees[0], keyfile::generate());
    let fees = Action::Transfer { to: payee.public(), amount: Amount(200 * FEE.0) };
    ledger.execute(&rig.payers[0], fees).await.unwrap();
    let new_key = Attestation::sign(&new, &provider_key_message(rig.ledger_id(), ProviderId(0)));
    let replace = Action::ReplaceProviderKey { provider: ProviderId(0), new_key };
    ledger.execute(payee, replace).await.unwrap();
    let unknown = Reply::Goodbye(Goodbye::UnknownParty);
    assert_eq!(await_goodbye(&mut thieves[0]).await, unknown);
    assert_eq!(thieves[1].call(&[submit(&rig, 1, 3)]).await, unknown);
    assert_eq!(dial(old).await.call(&hello).await, unknown);
    let mut owner = dial(&new).await;
    assert_eq!(owner.call(&hello).await, Reply::Welcome);
    assert!(matches!(owner.call(&[submit(&rig, 0, 1)]).await, Reply::Answers(_)));
}

#[tokio::test]
async fn a_relay_that_has_lost_the_ledger_learns_of_a_replaced_key_from_the_hub() {
    let rig = rig_with_relays(1, 1, 1).await;
    let relay = rig.fleet.members(Group::Relays).next().unwrap();
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut config = config_of(relay);
    config["network"]["addresses"] = vec![proxy.local_addr().unwrap().to_string()].into();
    relay.stop().await.unwrap();
    std::fs::write(&relay.config, config.to_string()).unwrap();
    relay.start().unwrap();
    let ledger_address = rig.door(Group::Ledger).0.to_owned();
    let way_to_ledger = tokio::spawn(async move {
        let mut connections = JoinSet::new();
        while let Ok((mut near, _)) = proxy.accept().await {
            let mut far = TcpStream::connect(&ledger_address).await.unwrap();
            connections.spawn(async move { copy_bidirectional(&mut near, &mut far).await });
        }
    });
    rig.fleet.ready().await.unwrap();
    let open = async |provider: u32| {
        let raw = rig.dial(Group::Relays, Some(&rig.providers[provider as usize])).await;
        let mut conversation = Conversation { raw, is_relayed: true };
        let hello = [Request::Hello(rig.hello(Party::Provider(ProviderId(provider))))];
        while conversation.call(&hello).await != Reply::Welcome {}
        conversation
    };
    let (mut thief, mut bystander) = (open(0).await, open(1).await);
    way_to_ledger.abort();

    let (ledger, payee, new) = (rig.fleet.ledger(), &rig.payees[0], keyfile::generate());
    let fees = Action::Transfer { to: payee.public(), amount: Amount(200 * FEE.0) };
    ledger.execute(&rig.payers[0], fees).await.unwrap();
    let new_key = Attestation::sign(&new, &provider_key_message(rig.ledger_id(), ProviderId(0)));
    let replace = Action::ReplaceProviderKey { provider: ProviderId(0), new_key };
    ledger.execute(payee, replace).await.unwrap();
    let shut_out = async {
        while thief.call(&[submit(&rig, 0, 1)]).await != Reply::Goodbye(Goodbye::UnknownParty) {
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(EVER / 4, shut_out).await.expect("the old key is still welcome");
    assert!(matches!(bystander.call(&[submit(&rig, 1, 1)]).await, Reply::Answers(_)));
}

#[tokio::test]
async fn hostile_envelopes_harm_neither_a_relay_nor_its_other_providers() {
    let rig = rig_with_relays(1, 1, 1).await;
    let hello = Request::Hello(rig.hello(Party::Provider(ProviderId(1))));
    let mut scripts = Vec::new();
    cases(150, |dice| {
        let mut frames = Vec::new();
        for _ in 0..200 {
            let message = match dice.below(6) {
                0 => Some(hello.clone()),
                1 => Some(submit(&rig, dice.below(2) as u32, dice.value())),
                _ => dice.value(),
            };
            frames.extend(framed(&Envelope { channel: dice.below(4) as u32, message }));
        }
        frames.extend(dice.spoil(frames.clone()));
        scripts.push(frames);
    });
    let (payer, provider) = (rig.payer(1).await, rig.provider(0));
    for script in &scripts {
        let mut raw = rig.dial(Group::Relays, Some(&rig.providers[1])).await;
        for channel in 0..4 {
            let welcome: Envelope<Reply> =
                raw.call(&Envelope { channel, message: Some(&hello) }).await;
            assert_eq!(welcome.message, Some(Reply::Welcome));
        }
        // The relay hangs up at the first frame that it cannot decode.
        let _ = raw.stream.write_all(script).await;
        let _ = raw.stream.flush().await;
        let voucher = payer.pay(provider.id(), PRICE).await.unwrap();
        assert!(matches!(provider.accept(voucher, Some(PRICE)).await, Outcome::Paid(_)));
    }
    // None of the vouchers for provider 0 that the other provider sent has been taken.
    rig.assert_paid(Amount(PRICE.0 * scripts.len() as u64)).await;
}

#[tokio::test]
async fn a_sibling_whose_key_is_wrong_holds_up_no_other() {
    let rig = rig_with_relays(1, 1, 1).await;
    let payer = rig.payer(1).await;
    let provider = rig.provider(0).with_patience(Duration::from_secs(10));
    let sibling = provider.sibling(ProviderId(1), keyfile::generate()).with_patience(EVER);
    let keep_failing = async {
        loop {
            let outcome = sibling.accept(rig.sign(account(0), 1, 1), None).await;
            assert!(matches!(outcome, Outcome::Unknown { .. }), "{outcome:?}");
        }
    };
    let keep_buying = async {
        for _ in 0..20 {
            sleep(Duration::from_millis(200)).await;
            buy(&payer, &provider).await;
        }
    };
    tokio::select! {
        biased;
        () = keep_failing => {}
        () = keep_buying => {}
    }
}
