//! The client library believes nothing that it has not verified.

use std::{io, sync::Arc, time::Duration};

use async_trait::async_trait;
use meterline_client::{Client, Error, Outcome, Payer, Provider, Trouble};
use meterline_host::{Listener, Net, Os, Stream, Tls, frame};
use meterline_protocol::{
    Amount, BadReceipt, Epoch, ProviderId, PublicKey, SecretKey, encode,
    hub::{Answer, Finding, MAX_REPLY, Reply},
};

use crate::{
    bad_input::earn,
    rig::{DEPOSIT, PRICE, Rig, account},
};

/// The real hub, with its replies altered on the way.
struct Liar;

fn alter(reply: &mut Reply) {
    match reply {
        Reply::Answers { answers, .. } => {
            if let Some(Answer::Receipted(step)) = answers.first_mut() {
                step.epoch = Epoch(9999);
            }
        }
        Reply::Found { result: Ok(Finding::Pair(Some(pair))), .. } => pair.0.total = Amount(500),
        Reply::Found { result: Ok(Finding::PairProof(found)), .. } => found.0.seen.0 += 1,
        Reply::Found { result: Ok(Finding::ProviderProof(proof)), .. } => {
            let mut bytes = encode(proof);
            *bytes.last_chunk_mut().unwrap() = DEPOSIT.0.to_le_bytes();
            *proof = borsh::from_slice(&bytes).unwrap();
        }
        _ => {}
    }
}

#[async_trait]
impl Net for Liar {
    async fn listen(&self, _: &str, _: &SecretKey) -> io::Result<Box<dyn Listener>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    async fn dial(&self, to: &str, hub: PublicKey, ours: Option<&SecretKey>) -> io::Result<Stream> {
        let (mut from_hub, mut to_hub) =
            tokio::io::split(Tls::default().dial(to, hub, ours).await?);
        let (near, far) = tokio::io::duplex(MAX_REPLY);
        let (mut from_client, mut to_client) = tokio::io::split(far);
        tokio::spawn(async move { tokio::io::copy(&mut from_client, &mut to_hub).await });
        tokio::spawn(async move {
            let mut reader = frame::Reader::new(MAX_REPLY);
            while let Ok(mut reply) = reader.next(&mut from_hub).await {
                alter(&mut reply);
                let _ = frame::send(&mut to_client, &reply).await;
            }
        });
        Ok(Box::new(near))
    }
}

#[tokio::test]
async fn a_false_total_proof_root_or_receipt_is_not_believed() {
    let rig = Rig::start(1).await;
    earn(&rig).await;
    let client = Client::new(Arc::new(Liar), Arc::new(Os), rig.fleet.ledger());
    let payer = Payer::resume(&client, rig.payers[0].clone()).await.unwrap();
    let provider = Provider::resume(&client, rig.providers[0].clone()).await.unwrap();

    let claim = provider.claim().await.unwrap();
    for (error, words) in [
        (payer.pay(ProviderId(0), PRICE).await.unwrap_err(), "a voucher that we never signed"),
        (provider.prove(account(0)).await.unwrap_err(), "a root that is not the ledger's"),
        (claim.missed[0].1.clone(), "a false proof"),
    ] {
        assert!(error.to_string().contains(words), "{error}");
    }

    let provider = provider.with_patience(Duration::from_secs(5));
    let outcome = provider.accept(rig.sign(account(0), 0, 20), Some(PRICE)).await;
    let Outcome::Unknown { why: Error::Hub { trouble, .. }, .. } = outcome else {
        panic!("{outcome:?}");
    };
    assert_eq!(trouble, Trouble::BadReceipt(BadReceipt::Signature));
}
