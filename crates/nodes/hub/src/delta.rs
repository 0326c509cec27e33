//! Applies a delta to the escrow: one thread finds its chunks, a few read and decode them, and the
//! machine's own thread takes them in order.

use std::io;

use meterline_escrow::{Delta, Escrow, Piece, Sealed};
use meterline_host::{Priority, System};
use meterline_replica::{ChunkReader, UnreadChunk};
use tokio::sync::mpsc;

/// With more, they would only wait for the machine's thread.
const MAX_DECODERS: usize = 4;
/// The chunks that may wait for one decoder, and the pieces that it may have ready.
const AHEAD: usize = 8;

/// Returns what [`Delta::finish`] does.
pub async fn apply(
    system: &dyn System,
    escrow: &mut Escrow,
    chunks: ChunkReader,
) -> io::Result<Vec<Sealed>> {
    let mut delta = Delta::begin(escrow, &chunks.next_chunk()?.unwrap_or_default())?;
    let decoders = (0..system.cores().min(MAX_DECODERS)).map(|_| start_decoder(system));
    let (inputs, mut outputs): (Vec<_>, Vec<_>) = decoders.unzip();
    let read = async move {
        let chunks = std::iter::from_fn(|| chunks.next_unread().transpose());
        for (chunk, input) in chunks.zip(inputs.iter().cycle()) {
            let Ok(()) = input.send(chunk).await else { break };
        }
    };
    system.spawn("restore", Priority::Foreground, Box::pin(read));
    for turn in (0..outputs.len()).cycle() {
        let Some(piece) = outputs[turn].recv().await else { break };
        delta.apply(piece?)?;
    }
    delta.finish()
}

type Decoder = (mpsc::Sender<io::Result<UnreadChunk>>, mpsc::Receiver<io::Result<Piece>>);

fn start_decoder(system: &dyn System) -> Decoder {
    let (input, mut chunks) = mpsc::channel::<io::Result<UnreadChunk>>(AHEAD);
    let (pieces, output) = mpsc::channel(AHEAD);
    let decode = async move {
        while let Some(chunk) = chunks.recv().await
            && pieces.send(chunk.and_then(|chunk| Piece::decode(&chunk.read()?))).await.is_ok()
        {
        }
    };
    system.spawn("restore", Priority::Foreground, Box::pin(decode));
    (input, output)
}
