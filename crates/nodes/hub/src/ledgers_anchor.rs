//! Keeps the ledger's anchor, as validators do (R7). Otherwise a ledger that is restored while they
//! are away, or with them, could serve without blocks that this hub has read.
//!
//! The ledger proves its key at a client port, and speaks as to a validator. It waits for no hub, so an
//! answer need not wait for the disk.

use std::{io, sync::Arc};

use meterline_host::{Disk, Stream, frame};
use meterline_listener::Frames;
use meterline_protocol::{
    encode,
    validator::{
        IDLE_TIMEOUT, Reply, Request,
        anchors::{GroupAnchor, MAX_FRAME},
    },
};
use tokio::{sync::watch, time::timeout};

use crate::Hub;

const NAME: &str = "ledger-anchor";

pub type Held = watch::Sender<Option<GroupAnchor>>;

/// A damaged one is as good as none, since the ledger checks its signature.
pub fn load(disk: &dyn Disk) -> Held {
    let read = || {
        let file = disk.open_to_read(NAME).ok()?;
        let mut bytes = vec![0; file.size().ok()?.min(MAX_FRAME as u64) as usize];
        file.read_at(&mut bytes, 0).ok()?;
        borsh::from_slice(&bytes).ok()
    };
    Held::new(read())
}

pub async fn keep_saved(hub: Arc<Hub>, mut held: watch::Receiver<Option<GroupAnchor>>) {
    while held.changed().await.is_ok() {
        let Some(anchor) = held.borrow_and_update().clone() else { continue };
        // A disk that fails is the log's to report.
        let _ = save(&*hub.host.disk, &anchor).await;
    }
}

async fn save(disk: &dyn Disk, anchor: &GroupAnchor) -> io::Result<()> {
    let draft = format!("unfinished-{NAME}");
    let file = disk.create(&draft)?;
    file.write_at(&encode(anchor), 0)?;
    file.sync().await?;
    disk.rename(&draft, NAME)?;
    disk.sync().await
}

/// Serves the ledger until its connection ends.
pub async fn converse(hub: &Hub, mut stream: Stream, mut frames: Frames) -> Option<()> {
    loop {
        match timeout(IDLE_TIMEOUT, frames.next(&mut stream)).await.ok()?.ok()? {
            Request::AnchorHello { ledger, .. } if ledger == hub.config.network.ledger => continue,
            Request::Anchor => {}
            Request::SwapAnchor { old, new } => {
                hub.ledgers_anchor.send_if_modified(|held| {
                    let is_swapped = *held == old;
                    if is_swapped {
                        *held = Some(new);
                    }
                    is_swapped
                });
            }
            _ => return None,
        }
        let reply = Reply::Anchor(hub.ledgers_anchor.borrow().clone());
        timeout(IDLE_TIMEOUT, frame::send(&mut stream, &reply)).await.ok()?.ok()?;
    }
}
