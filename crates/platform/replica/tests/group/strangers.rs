//! Only members get a word in.

use meterline_host::{Net, Tls, keyfile};
use meterline_protocol::{Hash, SecretKey};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use crate::harness::{Group, soon};

/// This version, for calls, link 0, stream 0 of 1. A hash of the group's name follows.
const HELLO: [u8; 12] = [meterline_replica::PROTOCOL, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1];
const POLL: [u8; 5] = [1, 0, 0, 0, 0];

/// Whether replica 0 answers, rather than hanging up.
async fn is_answered(group: &Group, key: Option<&SecretKey>, frame: &[u8]) -> bool {
    is_answered_after(HELLO, group, key, frame).await
}

async fn is_answered_after(
    hello: [u8; 12],
    group: &Group,
    key: Option<&SecretKey>,
    frame: &[u8],
) -> bool {
    let member = &group.nodes[0].config.members[0];
    let name = Hash::of(&[group.nodes[0].config.group.as_bytes()]);
    let exchange = async {
        let mut stream = Tls::default().dial(&member.address, member.key, key).await?;
        stream.write_all(&[&hello, &name.0[..8], frame].concat()).await?;
        stream.flush().await?;
        stream.read_u8().await
    };
    soon("an answer or a hang-up", exchange).await.is_ok()
}

#[tokio::test]
async fn only_a_fellow_member_with_a_sound_frame_is_answered() {
    let group = Group::serving(3).await;
    let (stranger, member) = (keyfile::generate(), &group.nodes[1].key);
    let cases: [(&str, Option<&SecretKey>, &[u8], bool); 6] = [
        ("a member", Some(member), &POLL, true),
        ("no key", None, &POLL, false),
        ("an unknown key", Some(&stranger), &POLL, false),
        ("its own key", Some(&group.nodes[0].key), &POLL, false),
        ("an unknown call", Some(member), &[1, 0, 0, 0, 99], false),
        ("a frame of 4 GiB", Some(member), &[255; 4], false),
    ];
    for (case, key, frame, answered) in cases {
        assert_eq!(is_answered(&group, key, frame).await, answered, "{case}");
    }
    group.write(0, 1, 0..1).await;
}

#[tokio::test]
async fn silent_connections_are_dropped_and_keep_nobody_out() {
    let mut group = Group::created(3).await;
    group.start([0]).await;
    let mut silent = Vec::new();
    for _ in 0..300 {
        silent.push(TcpStream::connect(&group.nodes[0].config.listen).await.unwrap());
    }
    group.start([1, 2]).await;
    group.write(0, 1, 0..1).await;
    for mut stream in silent {
        assert!(soon("a hang-up", stream.read_u8()).await.is_err());
    }
}

#[tokio::test]
#[ignore = "known bug: journal/bugs/replicas/upgrade-stops-a-whole-group.md"]
async fn a_member_that_runs_the_last_release_is_answered() {
    let (group, mut hello) = (Group::serving(3).await, HELLO);
    hello[0] = 22;
    assert!(is_answered_after(hello, &group, Some(&group.nodes[1].key), &POLL).await);
}
