//! Bad input gets a specific error. It changes nothing and stops nothing.

use futures_util::future::try_join_all;
use meterline_client::{Outcome, Reason, ledger::Error};
use meterline_cluster::Group;
use meterline_host::keyfile;
use meterline_protocol::{
    AccountId, Amount, Delegation, Epoch, Height, HubId, LedgerId, Proof, ProviderId, ProviderLeaf,
    Refusal, SecretKey, Submission, VERSION, Voucher, encode,
    hub::{self, Answer, Answers, Goodbye, Hello, MAX_SUBMISSIONS, Party, Reply, Request},
    ledger::{
        Action, BadRow, ClaimRow, Effect, Failure, MAX_LIFETIME, Rejection, Transaction, wire,
    },
};

use crate::rig::{BALANCE, DEPOSIT, FEE, HUB, PRICE, Raw, Rig, account, buy, framed};

fn plain(voucher: Voucher) -> Submission {
    Submission { voucher, attempt: 1.into(), price: None }
}

#[tokio::test]
async fn a_hub_names_what_is_wrong_with_a_voucher() {
    let rig = Rig::start(3).await;
    let (payer, provider) = (rig.payer(0).await, rig.provider(0));
    for _ in 0..2 {
        buy(&payer, &provider).await;
    }
    let (ours, total, available) = (account(0), Amount(20), DEPOSIT - Amount(20));
    let (good, far) = (rig.sign(ours, 0, 30), AccountId { hub: HubId(9), ..ours });
    let foreign = Voucher::sign(&rig.payers[0], LedgerId([9; 8]), ours, good.provider, good.total);
    let priced = |price| Submission { price: Some(Amount(price)), ..plain(good) };
    let cases = [
        (plain(rig.sign(far, 0, 30)), Refusal::WrongHub { this: HubId(0) }),
        (plain(rig.sign(account(77), 0, 30)), Refusal::UnknownAccount),
        (plain(Voucher { total: Amount(31), ..good }), Refusal::BadSignature),
        (plain(rig.sign(account(1), 0, 30)), Refusal::BadSignature),
        (plain(foreign), Refusal::BadSignature),
        (plain(rig.sign(ours, 0, 15)), Refusal::Superseded { total }),
        (plain(rig.sign(ours, 0, 0)), Refusal::Superseded { total }),
        (priced(9), Refusal::Early { total }),
        (priced(u64::MAX), Refusal::Underpaid { total }),
        (plain(rig.sign(ours, 0, DEPOSIT.0 + 1)), Refusal::OverLimit { available }),
        (plain(rig.sign(ours, 1, u64::MAX)), Refusal::OverLimit { available }),
    ];
    let mut raw = rig.greet(Party::Provider(ProviderId(0)), Some(&rig.providers[0])).await;
    let ledger = rig.ledger_id();
    let delegation =
        Delegation::sign(&rig.providers[1], ledger, ProviderId(1), rig.providers[0].public());
    raw.write(&framed(&Request::Delegate(vec![delegation]))).await;
    for (first, (submission, refusal)) in (0..).zip(cases) {
        let answers = vec![Answer::Refused(refusal)];
        let expected = Reply::Answers(Answers { first, resent: false, answers, proof: None });
        assert_eq!(raw.call::<Reply>(&Request::submit(vec![submission])).await, expected);
    }
    for (voucher, reason) in [
        (rig.sign(far, 0, 30), Reason::UnknownHub(HubId(9))),
        (rig.sign(ours, 1, 30), Reason::NotOurs { ours: ProviderId(0) }),
    ] {
        assert_eq!(provider.accept(voucher, None).await, Outcome::Refused(reason));
    }
    assert_eq!(payer.balance().await.unwrap().spent, total);
    buy(&payer, &provider).await;
    rig.assert_paid(total + PRICE).await;
}

#[tokio::test]
async fn a_hub_names_what_is_wrong_with_a_frame() {
    let rig = Rig::start(1).await;
    let (party, key) = (Party::Provider(ProviderId(0)), Some(&rig.providers[0]));
    let hello = |hello| framed(&Request::Hello(hello));
    let good = rig.hello(party);
    let submit = |count| framed(&Request::submit(vec![plain(rig.sign(account(0), 0, 5)); count]));
    let cases = [
        (false, u32::MAX.to_le_bytes().to_vec(), "over the limit"),
        (false, framed(&[0xff_u8; 9]), "malformed"),
        (false, submit(1), "hello"),
        (false, hello(Hello { version: 999, ..good }), "speaks version"),
        (false, hello(Hello { hub: HubId(1), ..good }), "check the address"),
        (false, hello(Hello { ledger: LedgerId([9; 8]), ..good }), "check the address"),
        (false, hello(rig.hello(Party::Provider(ProviderId(77)))), "no such party"),
        (true, (hub::MAX_REQUEST as u32 + 1).to_le_bytes().to_vec(), "over the limit"),
        (true, framed(&(1_u8, u32::MAX)), "malformed"),
        (true, submit(MAX_SUBMISSIONS + 1), "512"),
        (true, hello(good), "hello"),
    ];
    for (greeted, bytes, words) in cases {
        let mut raw = if greeted { rig.greet(party, key).await } else { rig.dial(HUB, key).await };
        raw.write(&bytes).await;
        let reply = raw.next().await.unwrap();
        let Reply::Goodbye(goodbye) = reply else { panic!("{words}: {reply:?}") };
        assert!(Goodbye::to_string(&goodbye).to_lowercase().contains(words), "{words}: {goodbye}");
        assert!(raw.next::<Reply>().await.is_err(), "it hangs up");
    }
    buy(&rig.payer(0).await, &rig.provider(0)).await;
    rig.assert_paid(PRICE).await;
}

/// The next reply that is not a mere sign of life.
async fn ledger_reply(raw: &mut Raw, bytes: &[u8]) -> wire::Reply {
    raw.write(bytes).await;
    loop {
        match raw.next().await.unwrap() {
            wire::Reply::Tip { .. } => {}
            reply => return reply,
        }
    }
}

#[tokio::test]
async fn a_ledger_replica_that_is_behind_does_not_reject_a_sender_that_has_been_funded() {
    let rig = Rig::start(3).await;
    let (ledger, funder) = (rig.fleet.ledger(), &rig.payers[0]);
    let transfer = |to: &SecretKey, amount| Action::Transfer { to: to.public(), amount };
    let senders = [(); 12].map(|()| keyfile::generate());
    // A third of them have one fee, so that only their later transactions lack one.
    let prefund = senders.iter().step_by(3).map(|it| ledger.execute(funder, transfer(it, FEE)));
    try_join_all(prefund).await.unwrap();
    // `dial` reaches the first replica. It may catch up before it reads, so there are several turns.
    let behind = rig.fleet.members(Group::Ledger).next().unwrap();
    for (turn, sender) in senders.iter().enumerate() {
        let hello = framed(&wire::Request::Hello { version: VERSION, ledger: rig.ledger_id() });
        let (mut raw, height) = loop {
            rig.fleet.ready().await.unwrap();
            let mut raw = rig.dial(Group::Ledger, None).await;
            if let wire::Reply::Welcome { height } = ledger_reply(&mut raw, &hello).await {
                break (raw, height);
            }
        };
        behind.pause().unwrap();
        let funded = ledger.submit(funder, transfer(sender, Amount(10 * FEE.0))).await.unwrap();
        // Another third use the latest expiry, which is too far ahead for a replica that is behind.
        let expires = if turn % 3 == 1 { funded.height.0 + MAX_LIFETIME } else { height.0 + 100 };
        let submit = |id: u32| {
            let (expires, action) = (Height(expires), transfer(funder, PRICE));
            let signed = Transaction::sign(sender, rig.ledger_id(), expires, id.into(), action);
            framed(&wire::Request::Submit { id, transaction: encode(&signed) })
        };
        raw.write(&[0, 1, 2].map(submit).concat()).await;
        behind.resume().unwrap();
        for _ in 0..3 {
            match ledger_reply(&mut raw, &[]).await {
                wire::Reply::Submitted { result: Err(rejection), .. } => panic!("{rejection:?}"),
                wire::Reply::Goodbye(_) => break,
                _ => {}
            }
        }
    }
}

#[tokio::test]
async fn the_ledger_names_what_is_wrong_with_a_frame_or_a_transaction() {
    let rig = Rig::start(1).await;
    let (ledger, key, this) = (rig.fleet.ledger(), &rig.payers[0], rig.ledger_id());
    let hello = |version, ledger| framed(&wire::Request::Hello { version, ledger });
    for (bytes, words) in [
        (u32::MAX.to_le_bytes().to_vec(), "over the limit"),
        (framed(&[0xff_u8; 9]), "malformed"),
        (hello(999, this), "speaks version"),
        (hello(VERSION, LedgerId([9; 8])), "check the address"),
    ] {
        let reply = ledger_reply(&mut rig.dial(Group::Ledger, None).await, &bytes).await;
        let wire::Reply::Goodbye(goodbye) = reply else { panic!("{words}: {reply:?}") };
        assert!(goodbye.to_string().contains(words), "{goodbye}");
    }

    let deposit = |account, amount| Action::Deposit { account, amount };
    let good = ledger.sign(key, deposit(account(0), PRICE)).await.unwrap();
    let (mut forged, body) = (good.clone(), good.body.clone());
    forged.body.sender = rig.payers[1].public();
    let foreign = Transaction::sign(key, LedgerId([9; 8]), body.expires, 0, body.action);
    let unfunded = ledger.sign(&rig.payees[0], deposit(account(0), PRICE)).await.unwrap();
    let mut raw = rig.dial(Group::Ledger, None).await;
    ledger_reply(&mut raw, &hello(VERSION, this)).await;
    for (transaction, rejection) in [
        (vec![1, 2, 3], Rejection::Malformed),
        (vec![0; 40_000], Rejection::TooLarge),
        (encode(&forged), Rejection::BadSignature),
        (encode(&foreign), Rejection::WrongLedger { this }),
        (encode(&unfunded), Rejection::CannotPayFee { balance: Amount::ZERO, fee: FEE }),
    ] {
        let request = framed(&wire::Request::Submit { id: 1, transaction });
        let reply = ledger_reply(&mut raw, &request);
        assert_eq!(reply.await, wire::Reply::Submitted { id: 1, result: Err(rejection) });
    }

    let open = Action::OpenAccount { hub: HubId(0), signer: key.public(), deposit: PRICE };
    let cases = [
        (deposit(account(0), Amount::MAX), Failure::Overflow),
        (deposit(account(0), Amount::ZERO), Failure::ZeroAmount),
        (deposit(account(77), PRICE), Failure::UnknownAccount),
        (open, Failure::AlreadyOpen { account: account(0) }),
    ];
    let check = async |(action, failure): (Action, Failure)| {
        assert_eq!(ledger.execute(key, action).await, Err(Error::Failed(failure)));
    };
    futures_util::future::join_all(cases.map(check)).await;
    let balance = BALANCE - Amount(5 * FEE.0);
    check((deposit(account(0), BALANCE), Failure::InsufficientFunds { balance, needed: BALANCE }))
        .await;
    assert_eq!(ledger.balance(key.public()).await, Ok(balance), "each failure cost only its fee");

    let first = ledger.send(&good).await.unwrap();
    assert_eq!(ledger.send(&good).await, Ok(first), "a repeat does nothing");
    assert_eq!(ledger.balance(key.public()).await, Ok(balance - FEE - PRICE));
}

/// Pays provider 0 once, and fetches the proof of it, as anyone can.
pub async fn earn(rig: &Rig) -> ClaimRow {
    let (hub, provider) = (HubId(0), ProviderId(0));
    let receipt = buy(&rig.payer(0).await, &rig.provider(0)).await;
    rig.client().root_holding(hub, receipt.statement.epoch).await.unwrap();
    let info = rig.client().hub(hub).await.unwrap();
    let mut proven = rig.client().provider_leaves(&info, &[provider]).await.unwrap();
    ClaimRow { hub, epoch: proven.root.epoch, proof: proven.items.remove(0).proof }
}

#[tokio::test]
async fn a_false_or_stolen_proof_pays_nothing() {
    let rig = Rig::start(1).await;
    let (row, ledger) = (earn(&rig).await, rig.fleet.ledger());
    // A proof ends with its leaf's sum.
    let mut bytes = encode(&row.proof);
    *bytes.last_chunk_mut().unwrap() = DEPOSIT.0.to_le_bytes();
    let inflated: Proof<ProviderLeaf> = borsh::from_slice(&bytes).unwrap();
    let cases = [
        (0, ClaimRow { proof: inflated, ..row.clone() }, BadRow::BadProof),
        (0, ClaimRow { epoch: Epoch(1), ..row.clone() }, BadRow::BadProof),
        (0, ClaimRow { epoch: Epoch(9999), ..row.clone() }, BadRow::UnknownRoot),
        (0, ClaimRow { hub: HubId(9), ..row.clone() }, BadRow::UnknownRoot),
        (1, row, BadRow::BadProof),
    ];
    let check = async |(claimant, row, bad): (u32, ClaimRow, BadRow)| {
        let (provider, key) = (ProviderId(claimant), &rig.providers[claimant as usize]);
        let effect = ledger.execute(key, Action::Claim { provider, rows: vec![row] }).await;
        assert_eq!(
            effect,
            Ok(Effect::Claimed { provider, paid: Amount::ZERO, bad_rows: vec![(0, bad)] })
        );
    };
    futures_util::future::join_all(cases.map(check)).await;
    rig.assert_paid(PRICE).await;
}
