//! The disk under the signatures of idle pairs. Neither the machine's thread nor an intake thread waits for it.

use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, OnceLock},
    time::Duration,
};

use meterline_escrow::{
    Escrow, FIRST_SIGNATURES_LABEL, Newest, SIGNATURES_CHUNK_BYTES, SignatureFile,
};
use meterline_host::{Priority, note_rare};
use meterline_protocol::{LedgerId, Voucher, hub::Step};
use meterline_replica::{Completer, FIRST_ON_DEMAND_LABEL, OnDemandLayer};
use tokio::{
    sync::{Mutex, mpsc, oneshot},
    time::timeout,
};

use crate::{Hub, directory::Directory};

const _: () = assert!(FIRST_SIGNATURES_LABEL == FIRST_ON_DEMAND_LABEL);

/// This bounds the share of the disk that queries can take from the log.
const READERS: usize = 2;

struct File(OnDemandLayer);

impl SignatureFile for File {
    fn chunk_count(&self) -> u64 {
        self.0.chunk_count(SIGNATURES_CHUNK_BYTES)
    }

    fn read_chunk(&self, place: u64) -> io::Result<Vec<u8>> {
        self.0.read_chunk(place, SIGNATURES_CHUNK_BYTES).map(Vec::from)
    }
}

pub fn note_saved(escrow: &mut Escrow, layers: BTreeMap<u64, OnDemandLayer>) {
    escrow.note_saved(layers.into_iter().map(|(label, layer)| (label, Box::new(File(layer)) as _)));
}

pub fn completer(escrow: &Escrow, may_lose: bool) -> Completer {
    let mut completer = escrow.completer(may_lose);
    Box::new(move |draft| {
        let (chunk, lost) = completer.complete(&draft)?;
        if lost > 0 {
            tracing::error!(lost, "idle pairs' signatures are lost: check this replica's disk");
        }
        Ok(chunk.into())
    })
}

type Read = (Newest, oneshot::Sender<Option<(Voucher, Step)>>);

/// The threads that read for queries. A hub without idle pairs never starts them.
#[derive(Default)]
pub struct Readers(OnceLock<mpsc::Sender<Read>>);

/// `None` if this replica's disk does not yield the signature in time.
pub async fn read(hub: &Hub, newest: Newest) -> Option<(Voucher, Step)> {
    if !newest.is_on_disk() {
        return newest.read(hub.config.hub).ok();
    }
    note_rare("idle-pair-read");
    let (reply, voucher) = oneshot::channel();
    let read = async {
        hub.readers.0.get_or_init(|| start_readers(hub)).send((newest, reply)).await.ok()?;
        voucher.await.ok()?
    };
    timeout(Duration::from_millis(hub.config.replica.tuning.deadline_ms), read).await.ok()?
}

/// No majority compares which layer a signature is taken from (R8).
fn is_genuine(voucher: &Voucher, directory: &Directory, ledger: LedgerId) -> bool {
    let account = directory.account(voucher.account.index);
    let is_genuine = account.is_some_and(|it| voucher.is_signed_by(&it.keys().signer, ledger));
    if !is_genuine {
        tracing::error!("an idle pair has another's signature: check this replica's memory");
    }
    is_genuine
}

fn start_readers(hub: &Hub) -> mpsc::Sender<Read> {
    let (reads, queue) = mpsc::channel::<Read>(READERS);
    let (id, ledger) = (hub.config.hub, hub.config.network.ledger);
    let queue = Arc::new(Mutex::new(queue));
    for _ in 0..READERS {
        let (queue, view) = (queue.clone(), hub.view.clone());
        hub.spawn("signatures", Priority::Normal, async move {
            loop {
                let Some((newest, reply)) = queue.lock().await.recv().await else { return };
                if !reply.is_closed() {
                    let found = newest.read(id).ok();
                    let _ =
                        reply.send(found.filter(|(it, _)| is_genuine(it, &view.directory, ledger)));
                }
            }
        });
    }
    reads
}
