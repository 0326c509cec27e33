//! A hub whose replicas are far apart.

use std::{collections::BTreeSet, fs, time::Duration};

use meterline_cluster::{Group, Node};
use meterline_protocol::{
    AccountIndex, ProviderId,
    hub::{Party, Query, Reply, Request},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    sync::mpsc,
    time::{Instant, sleep, sleep_until},
};

use crate::{
    relays::{Conversation, rig_with_relays},
    rig::{HUB, buy, config_of},
};

const ONE_WAY: Duration = Duration::from_millis(50);

async fn delay(mut from: OwnedReadHalf, mut to: OwnedWriteHalf) {
    let (sender, mut on_their_way) = mpsc::unbounded_channel();
    tokio::spawn(async move {
        let mut buffer = vec![0; 64 << 10];
        while let Ok(count @ 1..) = from.read(&mut buffer).await {
            let _ = sender.send((Instant::now() + ONE_WAY, buffer[..count].to_vec()));
        }
    });
    while let Some((due, bytes)) = on_their_way.recv().await {
        sleep_until(due).await;
        if to.write_all(&bytes).await.is_err() {
            return;
        }
    }
}

/// Moves a stopped replica's port for its peers, and puts a slow proxy in its place.
async fn set_apart(node: &Node) {
    let mut config = config_of(node);
    let listen = &mut config["replica"]["listen"];
    let proxy = TcpListener::bind(listen.as_str().unwrap()).await.unwrap();
    let free = TcpListener::bind((proxy.local_addr().unwrap().ip(), 0)).await.unwrap();
    let replica = free.local_addr().unwrap();
    *listen = replica.to_string().into();
    fs::write(&node.config, config.to_string()).unwrap();
    tokio::spawn(async move {
        while let Ok((near, _)) = proxy.accept().await {
            let Ok(far) = TcpStream::connect(replica).await else { continue };
            near.set_nodelay(true).and(far.set_nodelay(true)).unwrap();
            let (near, far) = (near.into_split(), far.into_split());
            tokio::spawn(delay(near.0, far.1));
            tokio::spawn(delay(far.0, near.1));
        }
    });
}

/// With a round trip between the replicas for each, these queries would take 20 s.
#[tokio::test]
async fn queries_through_a_relay_share_their_round_trips_between_the_replicas() {
    let rig = rig_with_relays(1, 3, 1).await;
    for node in rig.fleet.members(HUB) {
        node.stop().await.unwrap();
        set_apart(node).await;
    }
    rig.fleet.members(HUB).try_for_each(Node::start).unwrap();
    buy(&rig.payer(0).await, &rig.provider(0)).await;
    let raw = rig.dial(Group::Relays, Some(&rig.providers[0])).await;
    let mut conversation = Conversation { raw, is_relayed: true };
    let provider = ProviderId(0);
    let hello = [Request::Hello(rig.hello(Party::Provider(provider)))];
    while conversation.call(&hello).await != Reply::Welcome {}

    let began = Instant::now();
    let mut open = BTreeSet::from_iter(0..200);
    while !open.is_empty() {
        assert!(began.elapsed() < Duration::from_secs(10), "{} are unanswered", open.len());
        let ask =
            |&id| Request::Ask { id, query: Query::Pair { account: AccountIndex(id), provider } };
        let mut requests = Vec::from_iter(open.iter().map(ask));
        let mut awaited = open.len();
        while awaited > 0 {
            let reply = conversation.call(&std::mem::take(&mut requests)).await;
            let Reply::Found { id, result } = reply else { continue };
            awaited -= 1;
            if result.is_ok() {
                open.remove(&id);
            }
        }
        sleep(Duration::from_millis(10)).await;
    }
}
