//! The client library believes nothing that it has not verified.

use std::{io, sync::Arc, time::Duration};

use async_trait::async_trait;
use borsh::{BorshDeserialize, BorshSerialize};
use meterline_client::{Client, Error, Outcome, Payer, Provider, Trouble};
use meterline_host::{Listener, Net, Os, Stream, Tls, frame};
use meterline_protocol::{
    Amount, BadReceipt, Epoch, ProviderId, PublicKey, SecretKey, encode,
    hub::{Answer, Answers, Finding, MAX_REPLY, Reply},
    validator::proofs,
};
use tokio::io::{AsyncRead, AsyncWrite};

use crate::{
    bad_input::earn,
    rig::{DEPOSIT, HUB, PRICE, Rig, account},
};

/// The real hub and validators, with their replies altered on the way.
struct Liar {
    hub: PublicKey,
}

fn alter(reply: &mut Reply) {
    match reply {
        Reply::Answers(Answers { answers, .. }) => {
            if let Some(Answer::Receipted(step)) = answers.first_mut() {
                step.epoch = Epoch(9999);
            }
        }
        Reply::Found { result: Ok(Finding::Pair(Some(pair))), .. } => pair.0.total = Amount(500),
        _ => {}
    }
}

fn alter_proofs(reply: &mut proofs::Reply) {
    match reply {
        Ok(proofs::Finding::Pairs { root, .. }) => root.seen.0 += 1,
        Ok(proofs::Finding::Providers { proofs, .. }) => {
            let mut bytes = encode(&proofs[0]);
            *bytes.last_chunk_mut().unwrap() = DEPOSIT.0.to_le_bytes();
            proofs[0] = borsh::from_slice(&bytes).unwrap();
        }
        _ => {}
    }
}

/// Passes replies on, after `alter` has had each.
async fn relay<R: BorshSerialize + BorshDeserialize>(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    alter: fn(&mut R),
) {
    let mut reader = frame::Reader::new(MAX_REPLY);
    while let Ok(mut reply) = reader.next(&mut from).await {
        alter(&mut reply);
        let _ = frame::send(&mut to, &reply).await;
    }
}

#[async_trait]
impl Net for Liar {
    async fn listen(&self, _: &str, _: &SecretKey) -> io::Result<Box<dyn Listener>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    async fn dial(&self, to: &str, key: PublicKey, ours: Option<&SecretKey>) -> io::Result<Stream> {
        let (from_node, mut to_node) = tokio::io::split(Tls::default().dial(to, key, ours).await?);
        let (near, far) = tokio::io::duplex(MAX_REPLY);
        let (mut from_client, to_client) = tokio::io::split(far);
        tokio::spawn(async move { tokio::io::copy(&mut from_client, &mut to_node).await });
        if key == self.hub {
            tokio::spawn(relay(from_node, to_client, alter));
        } else {
            tokio::spawn(relay(from_node, to_client, alter_proofs));
        }
        Ok(Box::new(near))
    }
}

#[tokio::test]
async fn a_false_total_proof_root_or_receipt_is_not_believed() {
    let rig = Rig::start(1).await;
    earn(&rig).await;
    let client =
        Client::new(Arc::new(Liar { hub: rig.door(HUB).1 }), Arc::new(Os), rig.fleet.ledger());
    let payer = Payer::resume(&client, rig.payers[0].clone()).await.unwrap();
    let provider = Provider::resume(&client, rig.providers[0].clone()).await.unwrap();

    let (claim, proven) = tokio::join!(provider.claim(), provider.prove(account(0)));
    for (error, words) in [
        (payer.pay(ProviderId(0), PRICE).await.unwrap_err(), "a voucher that we never signed"),
        (proven.unwrap_err(), "its root is not the ledger's"),
        (claim.unwrap().missed[0].1.clone(), "a false proof"),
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
