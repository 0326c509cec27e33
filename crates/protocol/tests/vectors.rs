//! Pins the bytes in `docs/protocol.md` and `docs/protocol-disputes.md`. A change of format shows
//! as a change to `docs/vectors.json` or `docs/vectors-disputes.json`, which
//! `UPDATE_VECTORS=1 cargo test` rewrites.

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
            "submit the voucher, attempt 1001, price 100": bytes(&Request::Submit(vec![submission])),
            "answers: statement 1, over limit with 9 left, again, statement 2":
                bytes(&Reply::Answers { answers, proof: Some(group.prove(1..3)) }),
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
struct Disputed {
    root: Root,
    accounts: Tree<AccountLeaf>,
    providers: Tree<ProviderLeaf>,
    pairs: Tree<PairLeaf>,
    voucher: Voucher,
    receipt: Receipt,
    signer: PublicKey,
    hub_key: PublicKey,
}

fn disputed() -> Disputed {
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
    Disputed { root, accounts, providers, pairs, voucher, receipt, signer, hub_key }
}

fn challenges(it: &Disputed) -> Value {
    use ledger::{Action, Evidence};
    let (account, provider, epoch) = (ACCOUNT.index, PROVIDER, it.root.epoch);
    let pair = PairProof { provider: it.providers.prove(7), pair: it.pairs.prove(5) };
    fn twice<P: Clone>(proof: P) -> [(Epoch, P); 2] {
        [(Epoch(3), proof.clone()), (Epoch(4), proof)]
    }
    let action =
        |evidence| bytes(&Action::Challenge { hub: ACCOUNT.hub, evidence: Box::new(evidence) });
    let (hub_key, receipt) = (it.hub_key, it.receipt.clone());
    json!({
        "shorted, by the receipt": action(Evidence::Shorted { hub_key, receipt, epoch, proof: pair.clone() }),
        "account 5": action(Evidence::Account { account, epoch, proof: it.accounts.prove(5) }),
        "account 5 fell, with the same proof for epochs 3 and 4":
            action(Evidence::AccountFell { account, proofs: twice(it.accounts.prove(5)) }),
        "provider 7 fell, likewise":
            action(Evidence::ProviderFell { provider, proofs: twice(it.providers.prove(7)) }),
        "their pair fell, likewise": action(Evidence::PairFell { account, provider, proofs: twice(pair) }),
    })
}

fn demands(it: &Disputed) -> Value {
    use ledger::{Action, Answer, Demand, ListedPair, Subject};
    let exchange = |subject, answer| {
        let demand = Demand { hub: ACCOUNT.hub, epoch: it.root.epoch, subject };
        json!({
            "demand": demand,
            "demand one page": bytes(&Action::Demand { demand, pages: 1 }),
            "answer page 0": bytes(&Action::Answer { demand, page: 0, answer: Box::new(answer) }),
        })
    };
    let accounts = |from| {
        exchange(
            Subject::Accounts { from: AccountIndex(from) },
            Answer::Accounts(it.accounts.open(from)),
        )
    };
    let proof = PairProof { provider: it.providers.prove(7), pair: it.pairs.prove(5) };
    let Voucher { provider, total: signed, signature: voucher, .. } = it.voucher;
    let rows = vec![ListedPair { provider, signed, voucher, proof }];
    json!([
        accounts(0),
        accounts(2 * PAGE),
        exchange(
            Subject::Providers { from: ProviderId(0) },
            Answer::Providers(it.providers.open(0))
        ),
        exchange(
            Subject::Pairs { provider, from: AccountIndex(0) },
            Answer::Pairs { provider: it.providers.prove(7), pairs: it.pairs.open(0) },
        ),
        exchange(
            Subject::Listing { account: ACCOUNT.index },
            Answer::Listing { signer: it.signer, account: it.accounts.prove(5), rows },
        ),
    ])
}

fn disputes() -> Value {
    use {archive::*, ledger::*};
    let (it, hub, provider) = (disputed(), ACCOUNT.hub, PROVIDER);
    let Disputed { root, signer, hub_key, .. } = it;
    let leaf = (ACCOUNT.index.0, PairLeaf { total: Amount(200) });
    let (name, part) = PartName::pack(&[Run::whole(provider, &it.pairs)]).unwrap();
    let index = Index { root: root.id(), complete: true, parts: vec![name] };
    let summary = Summary::new(root, &it.accounts, &it.providers);
    let (pair, account) = (it.pairs.prove(5), it.accounts.prove(5));
    let (receipt, voucher) = (it.receipt.clone(), it.voucher.signature);
    let rows = vec![PresentedRow { receipt, signer, voucher, pair, account: account.clone() }];
    let freeze = Freeze {
        height: Height(20),
        cause: Cause::Shorted,
        root: Some(root),
        closes: Height(1820),
    };
    json!({
        "ledger": LEDGER,
        "signer": signer,
        "hub": hub_key,
        "accounts": summary.accounts,
        "pairs of provider 7": [leaf],
        "root": both(&root),
        "voucher": both(&it.voucher),
        "receipt": both(&it.receipt),
        "challenges": challenges(&it),
        "demands": demands(&it),
        "freeze": both(&freeze),
        "winding up": {
            "freeze hub 2": bytes(&Action::Freeze { hub }),
            "present the receipt":
                bytes(&Action::Present { hub, hub_key, provider, proof: it.providers.prove(7), rows }),
            "refund account 5": bytes(&Action::Refund { account: ACCOUNT, proof: account }),
            "compensate provider 7": bytes(&Action::Compensate { hub, provider }),
        },
        "archive": {
            Summary::path(LEDGER, hub, root.epoch): hex::encode(summary.to_bytes()),
            Index::path(LEDGER, hub, root.epoch): hex::encode(index.to_bytes()),
            name.path(LEDGER, hub, root.epoch): hex::encode(part),
        },
    })
}

#[test]
fn the_published_vectors_are_true() {
    let vectors = json!({ "ledger": LEDGER, "payments": payments(), "trees": trees() });
    for (name, vectors) in [("vectors", vectors), ("vectors-disputes", disputes())] {
        let path = format!("{}/../../docs/{name}.json", env!("CARGO_MANIFEST_DIR"));
        if std::env::var_os("UPDATE_VECTORS").is_some() {
            std::fs::write(&path, format!("{vectors:#}\n")).unwrap();
        }
        let published: Value = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
        assert_eq!(published, vectors);
    }
}
