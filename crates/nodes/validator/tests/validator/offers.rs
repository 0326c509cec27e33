//! Who may offer a root, and what a signature costs the validator's store first.

use std::{
    os::unix::fs::PermissionsExt,
    sync::{Barrier, atomic::Ordering},
};

use futures_util::future::join_all;
use meterline_host::{Net, Tls};
use meterline_protocol::{
    Epoch, Hash, Height, HubId, Node, Root, Signature,
    validator::{FalseRoot, Refusal, Reply, Request},
};
use meterline_validator::Store;
use tokio::{io::AsyncWriteExt, net::TcpStream, task::spawn_blocking};

use crate::{Fleet, HUB, assert_proves, faulty::Faulty, harness::hot_key, world::signer};

#[tokio::test]
async fn one_root_is_signed_for_an_epoch_through_restarts() {
    let mut fleet = Fleet::started(1).await;
    fleet.land(&[0]).await;
    let offer = fleet.seal(HUB);
    let frames = offer.frames(16);
    // It is as true as the first, since the block that it leaves out has no deposits.
    let rival = Root { seen: Height(offer.root.seen.0 - 1), ..offer.root };
    assert_eq!(fleet.validators[0].offer(offer.root, &frames).await, Ok(true));
    for _ in 0..2 {
        let validator = &mut fleet.validators[0];
        let signed_another = Refusal::SignedAnother { signed: offer.root.id() };
        assert_eq!(validator.offer(rival, &frames).await, Err(signed_another));
        assert_eq!(validator.offer(offer.root, &frames).await, Ok(false));
        assert!(validator.vitals().hubs[0].problem().is_none());
        validator.kill().await;
        fleet.start(0).await;
    }
    // The root lands while the validator is down, and nobody else has its leaves.
    fleet.validators[0].kill().await;
    fleet.ledger.post(offer.root);
    fleet.start(0).await;
    assert_proves(&fleet.validators[0], &offer.root).await;
    for file in fleet.validators[0].files() {
        assert!(
            file.metadata().is_err() || file.metadata().unwrap().permissions().mode() & 0o077 == 0
        );
    }
}

#[tokio::test]
async fn only_the_hot_key_may_offer_and_only_validators_may_refill() {
    let mut fleet = Fleet::started(2).await;
    fleet.land(&[0]).await;
    let root = fleet.seal(HUB).root;
    let offer = Request::Offer(root);
    let early = Request::EarlyOffer((&root).into());
    let refill = Request::Refill { have: Epoch(0) };
    let peer = &fleet.validators[1].key;
    let cases = [
        (HUB, signer(0), &offer, Refusal::WrongKey),
        (HUB, signer(0), &refill, Refusal::WrongKey),
        (HUB, &hot_key(HubId(1)), &offer, Refusal::WrongKey),
        (HubId(1), &hot_key(HubId(1)), &offer, FalseRoot::WrongHub.into()),
        (HubId(1), &hot_key(HubId(1)), &early, FalseRoot::WrongHub.into()),
        (HUB, peer, &offer, Refusal::WrongKey),
        (HUB, peer, &early, Refusal::WrongKey),
        (HUB, peer, &Request::OfferRefill, Refusal::WrongKey),
        (HUB, &hot_key(HUB), &refill, Refusal::WrongKey),
        (HubId(2), &hot_key(HUB), &offer, Refusal::UnknownHub),
    ];
    for (hub, key, request, expected) in cases {
        let mut caller = fleet.validators[0].dial(hub, key).await;
        caller.send(request).await;
        assert_eq!(caller.reply().await, Err(expected), "{key:?} sent {request:?}");
    }
}

#[tokio::test]
async fn another_replica_takes_over_from_one_that_stalls_or_has_a_bad_signature() {
    let mut fleet = Fleet::started(1).await;
    let offer = fleet.seal(HUB);
    let validator = &fleet.validators[0];
    let mut damaged = offer.clone();
    damaged.pairs[0].signature = Signature([1; 64]);
    let refusal = validator.offer(offer.root, &damaged.frames(1)).await.unwrap_err();
    assert!(matches!(refusal, Refusal::FalseRoot(FalseRoot::BadVoucher { .. })));

    let mut stalled = validator.dial(HUB, &hot_key(HUB)).await;
    stalled.send(&Request::Offer(offer.root)).await;
    assert_eq!(stalled.reply().await, Ok(Reply::SendChanges));
    let frames = offer.frames(16);
    let mut answers = join_all([0, 1].map(|_| validator.offer(offer.root, &frames))).await;
    answers.sort_by_key(|answer| answer.clone().ok());
    assert_eq!(answers, [Ok(false), Ok(true)], "the leaves are sent once");
}

#[tokio::test]
async fn a_root_that_lands_while_it_is_being_sent_is_kept() {
    let mut fleet = Fleet::started(1).await;
    let offer = fleet.seal(HUB);
    let validator = &fleet.validators[0];
    let mut hub = validator.dial(HUB, &hot_key(HUB)).await;
    hub.send(&Request::Offer(offer.root)).await;
    assert_eq!(hub.reply().await, Ok(Reply::SendChanges));
    fleet.ledger.post(offer.root);
    validator.until("it has read the root", |hub| hub.status.newest == Epoch(1)).await;
    for frame in offer.frames(16) {
        hub.send(&frame).await;
    }
    assert!(matches!(hub.reply().await, Ok(Reply::Signed(_))));
    fleet.validators[0].kill().await;
    fleet.start(0).await;
    assert_proves(&fleet.validators[0], &offer.root).await;
}

#[tokio::test]
async fn an_early_offer_is_signed_only_if_the_root_that_ends_it_is_true() {
    let mut fleet = Fleet::started(1).await;
    fleet.land(&[0]).await;
    let offer = fleet.seal(HUB);
    let root = offer.root;
    let validator = &fleet.validators[0];
    let first = Request::EarlyOffer((&root).into());
    let ending_with = async |end: Request| {
        let mut frames = offer.frames(16);
        *frames.last_mut().unwrap() = end;
        validator.offer_with(first.clone(), root, &frames).await
    };
    let accounts = |node| Root { accounts: node, ..root };
    let false_roots = [
        (Root { seen: Height(root.seen.0 - 1), ..root }, FalseRoot::WrongHeader),
        (Root { epoch: root.epoch.next(), ..root }, FalseRoot::WrongHeader),
        (Root { previous: Hash::default(), ..root }, FalseRoot::WrongHeader),
        (Root { hub: HubId(1), ..root }, FalseRoot::WrongHeader),
        (accounts(Node { hash: Hash::default(), ..root.accounts }), FalseRoot::WrongTrees),
        (
            accounts(Node { sum: 0, ..root.accounts }),
            FalseRoot::WrongSum { expected: root.sum().unwrap() },
        ),
    ];
    for (false_root, expected) in false_roots {
        assert_eq!(ending_with(Request::EarlyOfferEnd(false_root)).await, Err(expected.into()));
    }
    assert!(matches!(ending_with(Request::OfferEnd).await, Err(Refusal::Malformed(_))));
    assert_eq!(ending_with(Request::EarlyOfferEnd(root)).await, Ok(true));

    // It has signed for this epoch, so a second early offer cannot begin.
    let mut hub = validator.dial(HUB, &hot_key(HUB)).await;
    hub.send(&first).await;
    assert!(matches!(hub.reply().await, Ok(Reply::Status(it)) if it.signed == Some(root.id())));
    assert_eq!(validator.offer(root, &[]).await, Ok(false));
}

#[tokio::test]
async fn nothing_is_signed_until_it_is_stored() {
    let folder = tempfile::tempdir().unwrap();
    let store = Faulty::in_folder(folder.path());
    store.is_full.store(true, Ordering::SeqCst);
    let mut fleet = Fleet::new(1);
    fleet.validators[0].store = Some(store.clone());
    fleet.start(0).await;
    let offer = fleet.seal(HUB);
    let validator = &fleet.validators[0];
    for _ in 0..2 {
        let answer = validator.offer(offer.root, &offer.frames(16)).await;
        assert!(matches!(answer, Err(Refusal::Store(_))), "{answer:?}");
    }
    assert!(validator.vitals().hubs[0].problem().unwrap().contains("cannot write"));
    store.is_full.store(false, Ordering::SeqCst);
    assert_eq!(validator.offer(offer.root, &[]).await, Ok(false));
    assert_eq!(store.list("").await.unwrap().len(), 1);
}

#[tokio::test]
async fn a_hostile_hub_and_idle_strangers_do_not_stop_another_hub() {
    const HOSTILE: HubId = HubId(1);
    let mut fleet = Fleet::started(1).await;
    let mut false_offer = fleet.seal(HOSTILE);
    false_offer.root.accounts.hash = Default::default();
    let target = fleet.validators[0].info.clone();
    let attack = async |frames: Vec<u8>| loop {
        let dialled =
            Tls::default().dial(&target.address, target.key, Some(&hot_key(HOSTILE))).await;
        if let Ok(mut stream) = dialled {
            let _ = stream.write_all(&frames).await;
            let _ = stream.flush().await;
            let _ = tokio::io::copy(&mut stream, &mut tokio::io::sink()).await;
        }
    };
    let script = |requests: Vec<Request>| {
        let hello = Request::Hello { version: crate::VERSION, ledger: crate::LEDGER, hub: HOSTILE };
        let mut bytes = Vec::new();
        [hello].iter().chain(&requests).for_each(|it| meterline_host::frame::put(&mut bytes, it));
        bytes
    };
    let offer = vec![Request::Offer(false_offer.root)];
    let scripts = [
        script([offer.clone(), false_offer.frames(1)].concat()),
        script(offer),
        script(vec![Request::Status; 10_000]),
        [script(Vec::new()), vec![0xff; 64]].concat(),
    ];
    let attacks = join_all(scripts.iter().cycle().take(48).cloned().map(&attack));
    let honest = async {
        let idle = join_all((0..300).map(|_| TcpStream::connect(&target.address))).await;
        for _ in 0..20 {
            let root = fleet.land(&[0]).await;
            assert_proves(&fleet.validators[0], &root).await;
        }
        drop(idle);
    };
    tokio::select! {
        _ = attacks => unreachable!(),
        () = honest => {}
    }
    let hostile = &fleet.validators[0].vitals().hubs[1];
    assert!(hostile.counters.bytes_received > 0);
    assert_eq!((hostile.status.signed, hostile.store_bytes), (None, 0));
}

#[tokio::test]
async fn a_validators_many_connections_do_not_keep_the_hubs_from_a_busy_thread() {
    let mut fleet = Fleet::new(2);
    let folder = tempfile::tempdir().unwrap();
    let store = Faulty::in_folder(folder.path());
    let stall = store.stall.lock().insert(Barrier::new(2).into()).clone();
    fleet.validators[0].store = Some(store);
    fleet.ledger.0.send_modify(|hubs| hubs.truncate(1));
    fleet.validators[0].launch(&fleet.ledger).await;
    let stall = spawn_blocking(|| (stall.wait(), stall).1).await.unwrap();

    let (victim, liar) = (&fleet.validators[0], &fleet.validators[1].key);
    let _flood = join_all((0..100).map(|_| victim.dial(HUB, liar))).await;
    let mut hub = victim.dial(HUB, &hot_key(HUB)).await;
    hub.send(&Request::Status).await;
    // The peer thread answers this by itself, after it has dealt with the others.
    assert_eq!(victim.dial(HubId(1), liar).await.reply().await, Err(Refusal::UnknownHub));
    stall.wait();
    assert!(matches!(hub.reply().await, Ok(Reply::Status(_))));
}

#[tokio::test]
async fn a_root_is_not_called_false_for_a_limit_that_the_ledger_has_raised() {
    let mut fleet = Fleet::new(1);
    fleet.ledger.0.send_modify(|hubs| hubs[0].0.max_pairs = 1);
    fleet.start(0).await;
    let offer = fleet.seal(HUB);
    let (frames, validator) = (offer.frames(16), &fleet.validators[0]);
    let too_many = Err(FalseRoot::TooManyPairs { limit: 1 }.into());
    assert_eq!(validator.offer(offer.root, &frames).await, too_many);
    // Without a new block, the validator does not list the hubs again.
    fleet.ledger.0.send_modify(|hubs| hubs[0].0.max_pairs = crate::MAX_PAIRS);
    assert_ne!(validator.offer(offer.root, &frames).await, too_many);
    fleet.ledger.block(HUB, |_, _| Vec::new());
    let offer_again = async || validator.offer(offer.root, &frames).await.ok();
    crate::harness::eventually("it signs", offer_again).await;
}
