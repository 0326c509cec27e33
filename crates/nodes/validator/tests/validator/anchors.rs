//! A validator keeps each group's anchor.

use meterline_protocol::{
    SecretKey, VERSION,
    validator::{Refusal, Reply, Request, anchors::GroupAnchor},
};
use tokio::net::TcpStream;

use crate::{
    Fleet, HUB,
    harness::{Validator, eventually, hot_key},
    world::LEDGER,
};

async fn ask(validator: &Validator, key: &SecretKey, request: Request) -> Result<Reply, Refusal> {
    let hello = Request::AnchorHello { version: VERSION, ledger: LEDGER, hub: HUB };
    let mut peer = validator.greet(key, &hello).await;
    peer.send(&request).await;
    peer.reply().await
}

fn anchor(entry: u8) -> GroupAnchor {
    GroupAnchor::sign(&hot_key(HUB), (LEDGER, Some(HUB)), 0, vec![entry])
}

fn swap(old: Option<u8>, new: u8) -> Request {
    Request::SwapAnchor { old: old.map(anchor), new: anchor(new) }
}

#[tokio::test]
async fn only_its_group_replaces_an_anchor_and_only_the_one_that_it_has_read() {
    let mut fleet = Fleet::new(1);
    fleet.start(0).await;
    let (validator, hub) = (&fleet.validators[0], &hot_key(HUB));
    for (request, held) in [
        (Request::Anchor, None),
        (swap(None, 1), Some(1)),
        (swap(None, 2), Some(1)),
        (swap(Some(1), 3), Some(3)),
    ] {
        assert_eq!(ask(validator, hub, request).await, Ok(Reply::Anchor(held.map(anchor))));
    }
    let stranger = &SecretKey::from_seed([77; 32]);
    assert_eq!(ask(validator, stranger, Request::Anchor).await, Ok(Reply::Anchor(None)));
    assert_eq!(ask(validator, stranger, swap(None, 4)).await, Err(Refusal::UnknownHub));

    fleet.validators[0].kill().await;
    fleet.ledger.0.send_modify(|hubs| hubs[0].0.validators.clear());
    fleet.validators[0].launch(&fleet.ledger).await;
    let address = &fleet.validators[0].info.address;
    eventually("it listens", async || TcpStream::connect(address).await.ok()).await;
    let swapped = ask(&fleet.validators[0], hub, swap(Some(3), 5)).await;
    assert_eq!(swapped, Ok(Reply::Anchor(Some(anchor(5)))), "it knows that key from its store");
}
