//! The test vectors of `docs/protocol-ledger.md` are what the code produces.

use meterline_protocol::{
    feed::Cursor,
    ledger::{wire::*, *},
    *,
};
use meterline_settlement::{Chain, check};

use crate::world::*;

const DOCUMENT: &str = include_str!("../../../../../docs/protocol-ledger.md");

fn vectors() -> Vec<(&'static str, Vec<u8>)> {
    let mut genesis = genesis();
    genesis.hubs.truncate(1);
    let (ledger, mut chain) = (genesis.id(), Chain::new(&genesis).unwrap());
    let sign =
        |sender: usize, action| Transaction::sign(&KEYS[sender], ledger, Height(9), 1, action);
    let leaves = Leaves::at_genesis().pay(0, 0, 10).pay(1, 2, 5);
    let deposit = sign(RICH, Action::Deposit { account: account(0, 1), amount: Amount(25) });
    let root = sign(HUBS[0], certified(leaves.root(chain.book(), 0, 0)));
    let rows = vec![leaves.row(0, 1, 2), leaves.row(0, 2, 2)];
    let claim = sign(STRANGER, Action::Claim { provider: ProviderId(2), rows });
    for block in [vec![&deposit, &root], vec![], vec![], vec![&claim]] {
        for transaction in block {
            chain.admit(check(ledger, &encode(transaction)).unwrap()).unwrap();
        }
        chain.make_block(0);
    }
    let replacement = Replacement {
        hub: HUB,
        old: key(VALIDATORS[0]),
        new: key(SPARE),
        earlier: 0,
        expires: Height(9),
    };
    let found =
        |query| encode(&Reply::Found { id: 7, height: Height(4), finding: chain.find(query) });
    let feed = Query::Feed { hub: HubId(0), from: Cursor { height: Height(1), offset: 0 } };
    vec![
        ("genesis", genesis.to_bytes()),
        ("ledger id", encode(&ledger)),
        ("hello", encode(&Request::Hello { version: VERSION, ledger })),
        ("deposit", encode(&deposit)),
        ("deposit id", encode(&deposit.id())),
        ("root", encode(&root)),
        ("replacement message", replacement.message(ledger).into()),
        ("claim", encode(&claim)),
        ("found outcome of claim", found(Query::Outcome(claim.id()))),
        ("ask feed", encode(&Request::Ask { id: 7, at_least: Height(4), query: feed })),
        ("found feed", found(feed)),
        ("found hub", found(Query::Hub(HubId(0)))),
        ("found provider", found(Query::Provider(ProviderId(2)))),
    ]
}

#[test]
fn the_document_holds_the_vectors() {
    let mut text = String::new();
    for (name, bytes) in vectors() {
        text += &format!("{name}:\n");
        text.extend(bytes.chunks(48).map(|line| format!("  {}\n", hex::encode(line))));
    }
    assert!(DOCUMENT.contains(&text), "the vectors are now:\n{text}");
}
