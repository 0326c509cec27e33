//! A hub replica whose copies of the payers' signatures are damaged.
//!
//! Replicas do not compare the signatures that they store, so only a validator can notice. It
//! refuses the root, and another replica must offer it again. The damage is done on the way out.

use std::convert::Infallible;

use meterline_host::{Interceptor, Stream, frame};
use meterline_protocol::validator::{MAX_FRAME, PairChanges, Request};
use tokio::io::{AsyncRead, AsyncWrite, copy, duplex, split};

pub struct BitFlips;

impl Interceptor for BitFlips {
    fn wrap(&self, address: &str, stream: Stream) -> Stream {
        if !address.starts_with("validator") {
            return stream;
        }
        let (mut from_validator, to_validator) = split(stream);
        let (near, far) = duplex(4096);
        let (from_hub, mut to_hub) = split(far);
        tokio::spawn(async move {
            tokio::select! {
                biased;
                _ = copy(&mut from_validator, &mut to_hub) => {}
                _ = damage(from_hub, to_validator) => {}
            }
        });
        Box::new(near)
    }
}

async fn damage(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
) -> Result<Infallible, frame::Error> {
    let mut frames = frame::Reader::new(MAX_FRAME);
    loop {
        let mut request = frames.next(&mut from).await?;
        if let Request::Pairs(pairs) = &mut request {
            let mut changes = pairs.unpack().expect("a hub packs its pairs well");
            changes[0].signature.0[40] ^= 1;
            *pairs = PairChanges::default();
            changes.iter().for_each(|change| pairs.push(change));
        }
        frame::send(&mut to, &request).await?;
    }
}
