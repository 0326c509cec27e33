//! What commands send to Solana themselves.

use std::sync::{
    Arc,
    atomic::{AtomicU32, Ordering::Relaxed},
};

use meterline_mirror::solana::{Address, Error, Http, Rpc, Wallet, address_of, token_account_of};
use meterline_protocol::{Amount, PublicKey, ledger::Genesis};
use serde_json::{Value, json};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::TcpListener,
};

use crate::world::key;

/// A node that gives `answer` the name of each method that is not about its chain's start or tip.
async fn node(answer: impl Fn(&str) -> Value + Send + 'static) -> Http {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let rpc = Http::local(&format!("http://{}", listener.local_addr().unwrap())).unwrap();
    tokio::spawn(async move {
        loop {
            let mut stream = BufReader::new(listener.accept().await.unwrap().0);
            stream.read_until(b'{', &mut Vec::new()).await.unwrap();
            let mut body = vec![b'{'];
            let request: Value = loop {
                body.push(stream.read_u8().await.unwrap());
                if let Ok(request) = serde_json::from_slice(&body) {
                    break request;
                }
            };
            let hash = Address([7; 32]).to_string();
            let body = match request["method"].as_str().unwrap() {
                "getGenesisHash" => json!({ "result": hash }),
                "getLatestBlockhash" => json!({ "result": { "value": { "blockhash": hash } } }),
                method => answer(method),
            };
            let answer = format!("HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n{body}");
            stream.write_all(answer.as_bytes()).await.unwrap();
        }
    });
    rpc
}

/// Sends a transfer to a node that executes it and refuses it, as it does when a balancer repeats a
/// request. Also returns how often it was sent.
async fn transfer(simulated: Value) -> (Result<(), Error>, u32) {
    let sends = Arc::new(AtomicU32::new(0));
    let counted = sends.clone();
    let rpc = node(move |method| match method {
        "simulateTransaction" => json!({ "result": { "value": { "err": simulated } } }),
        "sendTransaction" => {
            counted.fetch_add(1, Relaxed);
            json!({ "error": { "code": -32002, "message": "Transaction simulation failed" } })
        }
        _ => json!({ "result": { "slot": 5, "transaction": [""], "meta": { "err": null } } }),
    });
    let wallet = Wallet::new(rpc.await, key(1));
    let sent = wallet.send(&[wallet.endow(address_of(&key(2)), 1)], &[]).await;
    (sent.map(drop), sends.load(Relaxed))
}

#[tokio::test]
async fn only_a_transaction_that_was_never_sent_is_reported_as_refused() {
    assert_eq!(transfer(Value::Null).await, (Ok(()), 1));
    assert!(matches!(transfer(json!("AccountNotFound")).await, (Err(Error::Refused(_)), 0)));
}

#[tokio::test]
async fn an_address_that_nobody_can_spend_from_is_no_wallet() {
    let owner = address_of(&key(1));
    let derived = token_account_of(owner, address_of(&key(2)));
    for (address, program, is_wallet) in [
        (owner, None, true),
        (owner, Some(Address::SYSTEM_PROGRAM), true),
        (owner, Some(Address::TOKEN_PROGRAM), false),
        (derived, None, false),
    ] {
        let account =
            program.map(|it| json!({ "owner": it.to_string(), "lamports": 1, "data": [""] }));
        let found = json!({ "result": { "context": { "slot": 1 }, "value": account } });
        assert_eq!(node(move |_| found.clone()).await.is_wallet(address).await, Ok(is_wallet));
    }
}

#[test]
fn a_mistyped_key_is_found_before_a_founding_begins() {
    for (funded, is_sound) in [(key(2).public(), true), (PublicKey([0; 32]), false)] {
        let genesis =
            Genesis { balances: vec![(funded, Amount(1))], ..Genesis::empty(key(1).public()) };
        assert_eq!(meterline_mirror::Founder::new(&genesis, &[]).is_ok(), is_sound);
    }
}
