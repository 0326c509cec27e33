//! One connection to a validator, about this group's anchor.

use std::{io, time::Duration};

use meterline_host::{Stream, frame};
use meterline_protocol::{
    SecretKey, VERSION,
    validator::{
        IDLE_TIMEOUT, Reply, Request,
        anchors::{self, GroupAnchor},
    },
};
use tokio::{io::AsyncWriteExt, time::timeout};

use super::{Keeper, Keepers};
use crate::{error::invalid, fork::Claim, node::Node};

/// After this long, those who have answered decide if they are enough.
pub const DUE_WITHIN: Duration = Duration::from_millis(1500);
pub const RETRY_AFTER: Duration = Duration::from_millis(250);
/// A validator saves an anchor behind whatever else its store is writing.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(15);

pub struct Link<'a> {
    key: &'a SecretKey,
    keepers: &'a Keepers,
    stream: Stream,
    frames: frame::Reader,
    /// What the validator last said that it holds.
    held: Option<GroupAnchor>,
}

impl<'a> Link<'a> {
    /// Connects, and reads the validator's anchor.
    pub async fn open(
        node: &Node,
        key: &'a SecretKey,
        keepers: &'a Keepers,
        (validator, address): &Keeper,
    ) -> io::Result<Self> {
        let open = async {
            let mut stream = node.host.net.dial(address, *validator, Some(key)).await?;
            let (ledger, hub) = (keepers.ledger, keepers.hub.unwrap_or_default());
            let mut hello = Vec::new();
            frame::put(&mut hello, &Request::AnchorHello { version: VERSION, ledger, hub });
            stream.write_all(&hello).await?;
            let frames = frame::Reader::new(anchors::MAX_FRAME);
            let mut this = Self { key, keepers, stream, frames, held: None };
            this.read().await.map(|()| this)
        };
        timeout(IDLE_TIMEOUT, open).await?
    }

    pub async fn read(&mut self) -> io::Result<()> {
        self.ask(&Request::Anchor).await
    }

    /// Its era and its entry. One that the group has not signed is as good as none.
    pub fn held(&self) -> Option<(u64, Claim)> {
        let group = (self.keepers.ledger, self.keepers.hub);
        let held = self.held.as_ref().filter(|it| it.is_signed_by(self.key.public(), group))?;
        Some((held.era, borsh::from_slice(&held.entry).ok()?))
    }

    /// Replaces what the validator held. Returns false if it has another anchor by now.
    pub async fn swap(&mut self, era: u64, entry: Claim) -> io::Result<bool> {
        let group = (self.keepers.ledger, self.keepers.hub);
        let new = GroupAnchor::sign(self.key, group, era, borsh::to_vec(&entry)?);
        let request = match self.held.clone() {
            Some(old) if old == new => Request::Anchor,
            old => Request::SwapAnchor { old, new: new.clone() },
        };
        self.ask(&request).await?;
        Ok(self.held == Some(new))
    }

    async fn ask(&mut self, request: &Request) -> io::Result<()> {
        let exchange = async {
            frame::send(&mut self.stream, request).await?;
            self.frames.next(&mut self.stream).await.map_err(io::Error::other)
        };
        self.held = match timeout(ANSWER_TIMEOUT, exchange).await?? {
            Reply::Anchor(held) => held,
            Reply::Refused(refusal) => return Err(io::Error::other(refusal)),
            _ => return Err(invalid("an answer that is no anchor")),
        };
        Ok(())
    }
}
