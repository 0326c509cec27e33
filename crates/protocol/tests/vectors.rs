//! Pins the bytes in `docs/protocol.md`. A change of format shows as a change to
//! `docs/vectors.json`, which `UPDATE_VECTORS=1 cargo test` rewrites.

use meterline_protocol::{hub::*, *};
use meterline_sumtree::Tree;
use serde_json::{Value, json};

const LEDGER: LedgerId = LedgerId(*b"ledger01");
const ACCOUNT: AccountId = AccountId { hub: HubId(2), index: AccountIndex(5) };
const PROVIDER: ProviderId = ProviderId(7);

/// A value as JSON, beside its encoding.
fn both<T: serde::Serialize + borsh::BorshSerialize>(value: &T) -> Value {
    json!({ "value": value, "bytes": bytes(value) })
}

fn bytes(value: &impl borsh::BorshSerialize) -> String {
    hex::encode(encode(value))
}

fn keys(key: &SecretKey) -> Value {
    json!({ "seed": hex::encode(key.expose_seed()), "public": key.public() })
}

fn payments() -> Value {
    let (signer, hub) = (SecretKey::from_seed([1; 32]), SecretKey::from_seed([2; 32]));
    let voucher = |n: u64| Voucher::sign(&signer, LEDGER, ACCOUNT, PROVIDER, Amount(100 * (n + 1)));
    let step =
        |n: u64| Step { previous: Amount(100 * n), epoch: Epoch(3), attempt: (1000 + n).into() };
    let statements: Vec<_> = (0..5).map(|n| step(n).statement(LEDGER, &voucher(n))).collect();
    let group = Group::sign(&statements.iter().map(Statement::hash).collect::<Vec<_>>(), &hub);
    let submission =
        Submission { voucher: voucher(1), attempt: step(1).attempt, price: Some(Amount(100)) };
    let refused = Answer::Refused(Refusal::OverLimit { available: Amount(9) });
    let answers =
        vec![Answer::Receipted(step(1)), refused, Answer::Again, Answer::Receipted(step(2))];
    let hello = Hello {
        version: VERSION,
        ledger: LEDGER,
        hub: ACCOUNT.hub,
        party: Party::Provider(PROVIDER),
    };
    json!({
        "signer": keys(&signer),
        "hub": keys(&hub),
        "voucher": both(&voucher(1)),
        "voucher_message": bytes(&Voucher::message(LEDGER, ACCOUNT, PROVIDER, voucher(1).total)),
        "group": statements,
        "group_message": bytes(&group.message()),
        "receipt": both(&Receipt { statement: statements[2], proof: group.prove(2..3) }),
        "messages": {
            "hello as provider 7": bytes(&Request::Hello(hello)),
            "submit the voucher, attempt 1001, price 100": bytes(&Request::Submit(vec![submission])),
            "answers: statement 1, over limit with 9 left, again, statement 2":
                bytes(&Reply::Answers { answers, proof: Some(group.prove(1..3)) }),
            "ask 4: balance of account 5":
                bytes(&Request::Ask { id: 4, query: Query::Balance { account: ACCOUNT.index } }),
            "found 4: not yours": bytes(&Reply::Found { id: 4, result: Err(Denied::NotYours) }),
        },
    })
}

fn trees() -> Value {
    let totals = [(0, 10), (1, 20), (5, 500)]
        .map(|(index, total)| (index, PairLeaf { total: Amount(total) }));
    let standings = totals.map(|(index, PairLeaf { total })| {
        (
            index,
            AccountLeaf { deposited: Amount(1000), spent: total, released: Amount(index.into()) },
        )
    });
    let (mut pairs, mut providers, mut accounts) = (Tree::new(), Tree::new(), Tree::new());
    pairs.update(&totals);
    providers.update(&[(PROVIDER.0, ProviderLeaf { pairs: pairs.root() })]);
    accounts.update(&standings);
    let root = Root {
        ledger: LEDGER,
        hub: ACCOUNT.hub,
        epoch: Epoch(1),
        previous: Hash::default(),
        seen: Height(9),
        accounts: accounts.root(),
        providers: providers.root(),
    };
    json!({
        "pairs of provider 7": totals,
        "accounts": standings,
        "root": both(&root),
        "root_id": root.id(),
        "proof of account 1": bytes(&accounts.prove(1)),
        "proof that account 4 is absent": bytes(&accounts.prove(4)),
        "proof of pair 5, 7": bytes(&PairProof { provider: providers.prove(7), pair: pairs.prove(5) }),
    })
}

#[test]
fn the_published_vectors_are_true() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/vectors.json");
    let vectors = json!({ "ledger": LEDGER, "payments": payments(), "trees": trees() });
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(path, format!("{vectors:#}\n")).unwrap();
    }
    assert_eq!(serde_json::from_slice::<Value>(&std::fs::read(path).unwrap()).unwrap(), vectors);
}
