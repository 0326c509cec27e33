//! A way to the hubs on which their answers come with advice to hold payers back.
//!
//! It takes tens of thousands of vouchers a second to strain a hub, which no seed can afford. But
//! `HoldBack` decides nothing and may come at any time, so it is made up here.

use std::convert::Infallible;

use meterline_host::{Interceptor, Stream, frame};
use meterline_protocol::{
    AccountIndex,
    hub::{MAX_REPLY, Reply},
};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, copy, duplex, split};

use crate::{dice::Dice, record::Shared};

pub struct Meddler {
    pub dice: Mutex<Dice>,
    pub record: Shared,
}

impl Interceptor for Meddler {
    fn wrap(&self, address: &str, stream: Stream) -> Stream {
        if !address.starts_with("hub") {
            return stream;
        }
        let (from_hub, mut to_hub) = split(stream);
        let (near, far) = duplex(4096);
        let (mut from_client, to_client) = split(far);
        let replies = meddle(from_hub, to_client, self.dice.lock().fork(), self.record.clone());
        tokio::spawn(async move {
            tokio::select! {
                biased;
                _ = replies => {}
                _ = copy(&mut from_client, &mut to_hub) => {}
            }
        });
        Box::new(near)
    }
}

async fn meddle(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    mut dice: Dice,
    record: Shared,
) -> Result<Infallible, frame::Error> {
    let mut frames = frame::Reader::new(MAX_REPLY);
    loop {
        let reply = frames.next(&mut from).await?;
        while matches!(reply, Reply::Answers(_)) && dice.chance(0.6) {
            let (account, ms) = (AccountIndex(dice.index(5) as u32), dice.pick(&[0, 20, 300]));
            frame::send(&mut to, &Reply::HoldBack { account, ms }).await?;
            record.lock().tally("HoldBack".into());
        }
        frame::send(&mut to, &reply).await?;
    }
}
