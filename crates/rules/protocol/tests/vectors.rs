//! Pins the bytes in `docs/protocol.md` and `docs/protocol-ledger.md`. A change of format shows
//! as a change to `docs/vectors.json` or `docs/vectors-exits.json`, which
//! `UPDATE_VECTORS=1 cargo test` rewrites.

use meterline_protocol::{hub::*, relay::Envelope, *};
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

/// One voucher under every kind of signature that ZIP-215 accepts, and under five that it refuses.
fn odd_vouchers(signer: &SecretKey, usual: Voucher) -> Value {
    let message = Voucher::message(LEDGER, usual.account, usual.provider, usual.total);
    let voucher = |signature, is_valid| {
        let voucher = Voucher { signature, ..usual };
        assert_eq!(voucher.is_signed_by(&signer.public(), LEDGER), is_valid, "{signature}");
        bytes(&voucher)
    };
    let valid = (0..meterline_odd_signatures::KINDS)
        .map(|kind| voucher(meterline_odd_signatures::sign(signer, &message, kind), true));
    let invalid = meterline_odd_signatures::invalid(signer, &message)
        .map(|(flaw, signature)| (flaw, voucher(signature, false)));
    json!({ "valid": Value::from_iter(valid), "invalid": Value::from_iter(invalid) })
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
        "odd_vouchers": odd_vouchers(&signer, voucher(1)),
        "voucher_message": bytes(&Voucher::message(LEDGER, ACCOUNT, PROVIDER, voucher(1).total)),
        "group": statements,
        "group_message": bytes(&group.message()),
        "receipt": both(&Receipt { statement: statements[2], proof: group.prove(2..3) }),
        "messages": {
            "hello as provider 7": bytes(&Request::Hello(hello)),
            "submit the voucher, attempt 1001, price 100, a repeat after 9 voids":
                bytes(&Request::Submit(vec![(submission, Stamp { voids: 9, is_repeat: true })])),
            "10 voids": bytes(&Reply::Voids(10)),
            "answers from 6: statement 1, over limit with 9 left, again, statement 2":
                bytes(&Reply::Answers(Answers { first: 6, resent: false, answers, proof: Some(group.prove(1..3)) })),
            "delegate: provider 7, whose hot key is the signer's here, to the hub's key":
                bytes(&Request::Delegate(vec![Delegation::sign(&signer, LEDGER, PROVIDER, hub.public())])),
            "to a relay: ping on channel 2": bytes(&Envelope { channel: 2, message: Some(Request::Ping) }),
            "hold back account 5 for 40 ms": bytes(&Reply::HoldBack { account: ACCOUNT.index, ms: 40 }),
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

/// Account 5 has a receipt for 300 to provider 7, and the root shows 200.
struct Shorted {
    root: Root,
    accounts: Tree<AccountLeaf>,
    providers: Tree<ProviderLeaf>,
    pairs: Tree<PairLeaf>,
    voucher: Voucher,
    receipt: Receipt,
    signer: PublicKey,
    hub_key: PublicKey,
}

fn shorted() -> Shorted {
    let (signer, hub) = (SecretKey::from_seed([1; 32]), SecretKey::from_seed([2; 32]));
    let (mut pairs, mut providers, mut accounts) = (Tree::new(), Tree::new(), Tree::new());
    let leaf = |spent| AccountLeaf { deposited: Amount(1000), spent, released: Amount::ZERO };
    accounts.update(&[(5, leaf(Amount(200))), (512, leaf(Amount::ZERO))]);
    pairs.update(&[(5, PairLeaf { total: Amount(200) })]);
    providers.update(&[(PROVIDER.0, ProviderLeaf { pairs: pairs.root() })]);
    let root = Root {
        ledger: LEDGER,
        hub: ACCOUNT.hub,
        epoch: Epoch(3),
        previous: Hash::default(),
        seen: Height(9),
        accounts: accounts.root(),
        providers: providers.root(),
    };
    let voucher = Voucher::sign(&signer, LEDGER, ACCOUNT, PROVIDER, Amount(300));
    let step = Step { previous: Amount(200), epoch: root.epoch, attempt: 1002.into() };
    let statement = step.statement(LEDGER, &voucher);
    let receipt = Receipt { statement, proof: Group::sign(&[statement.hash()], &hub).prove(0..1) };
    let (signer, hub_key) = (signer.public(), hub.public());
    Shorted { root, accounts, providers, pairs, voucher, receipt, signer, hub_key }
}

fn exits() -> Value {
    use ledger::*;
    let it = shorted();
    let Shorted { root, signer, hub_key, .. } = it;
    let hub = ACCOUNT.hub;
    let above = it.providers.prove(PROVIDER.0);
    let pair = it.pairs.prove(ACCOUNT.index.0);
    let account = it.accounts.prove(ACCOUNT.index.0);
    let fraud = FraudProof {
        hub_key,
        receipt: it.receipt.clone(),
        epoch: root.epoch,
        proof: PairProof { provider: above.clone(), pair: pair.clone() },
    };
    let rows = vec![PresentedRow {
        receipt: it.receipt.clone(),
        signer,
        voucher: it.voucher.signature,
        pair,
        account: account.clone(),
    }];
    let unproven =
        PresentedRow { pair: Default::default(), account: Default::default(), ..rows[0].clone() };
    let reserve = Action::Reserve { hub, hub_key, provider: PROVIDER, rows: vec![unproven] };
    let (pair, leaf) = (fraud.proof.clone(), account.clone());
    let settle =
        Action::Settle { account: ACCOUNT, provider: PROVIDER, pair, leaf, keep: Amount(50) };
    let freeze =
        Freeze { height: Height(20), cause: Cause::Fraud, root: Some(root), closes: Height(1820) };
    json!({
        "ledger": LEDGER,
        "signer": signer,
        "hub": hub_key,
        "accounts": Vec::from_iter(it.accounts.iter()),
        "pairs of provider 7": Vec::from_iter(it.pairs.iter()),
        "root": both(&root),
        "voucher": both(&it.voucher),
        "receipt": both(&it.receipt),
        "freeze": both(&freeze),
        "actions": {
            "close hub 2, with successor 3": bytes(&Action::CloseHub { hub, successor: Some(HubId(3)) }),
            "freeze hub 2": bytes(&Action::Freeze { hub }),
            "prove fraud by the receipt": bytes(&Action::ProveFraud(Box::new(fraud))),
            "present the receipt":
                bytes(&Action::Present { hub, hub_key, provider: PROVIDER, proof: above, rows }),
            "reserve the receipt": bytes(&reserve),
            "settle the receipt": bytes(&settle),
            "refund account 5": bytes(&Action::Refund { account: ACCOUNT, proof: account }),
        },
    })
}

#[test]
fn the_published_vectors_are_true() {
    let vectors = json!({ "ledger": LEDGER, "payments": payments(), "trees": trees() });
    for (name, vectors) in [("vectors", vectors), ("vectors-exits", exits())] {
        let path = format!("{}/../../../docs/{name}.json", env!("CARGO_MANIFEST_DIR"));
        if std::env::var_os("UPDATE_VECTORS").is_some() {
            std::fs::write(&path, format!("{vectors:#}\n")).unwrap();
        }
        let published: Value = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
        assert_eq!(published, vectors);
    }
}
