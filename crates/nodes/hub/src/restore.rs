//! Restores the escrow from a checkpoint on all cores.
//!
//! Most of the time goes on the first touch of gigabytes of fresh memory, which threads do in parallel.

use std::{io, sync::Arc};

use meterline_escrow::{Escrow, Loaded, Restore, Scan, Sealed};
use meterline_host::{Priority, System};
use meterline_replica::ChunkReader;
use tokio::{sync::oneshot, time::Instant};

/// With more, they would only wait for the disk.
const MAX_THREADS: usize = 16;

/// Returns what [`Loaded::finish`] does.
pub async fn restore(
    system: &dyn System,
    salt: u64,
    chunks: ChunkReader,
) -> io::Result<(Escrow, Vec<Sealed>)> {
    let began = Instant::now();
    let threads = system.cores().min(MAX_THREADS) as u32;
    let restore = Restore::new(salt, &chunks.next_chunk()?.unwrap_or_default())?;
    let load = move |restore: &Restore, _| {
        while let Some(chunk) = chunks.next_chunk()? {
            restore.load(&chunk)?;
        }
        Ok(())
    };
    let (restore, _) = on_threads(system, threads, restore, load).await?;
    let loading = began.elapsed();
    let scan = move |loaded: &Loaded, part| loaded.scan(part, threads);
    let scanned = on_threads(system, threads + 1, restore.loaded()?, scan).await?;
    let index =
        move |(loaded, scans): &(Loaded, Vec<Scan>), share| Ok(loaded.index(scans, share, threads));
    let ((loaded, scans), shares) = on_threads(system, threads, scanned, index).await?;
    let restored = loaded.finish(scans, shares)?;
    let idle_pairs = restored.0.idle_pair_count();
    if idle_pairs > 0 {
        meterline_host::note_rare("idle-pairs-restored");
    }
    tracing::info!(idle_pairs, ?loading, indexing = ?began.elapsed() - loading, "restored the escrow");
    Ok(restored)
}

/// Lends `shared` to `threads` threads, each of which runs `job` with its own number.
/// Returns it with their results, in order.
async fn on_threads<S: Send + Sync + 'static, T: Send + 'static>(
    system: &dyn System,
    threads: u32,
    shared: S,
    job: impl Fn(&S, u32) -> io::Result<T> + Clone + Send + 'static,
) -> io::Result<(S, Vec<T>)> {
    let shared = Arc::new(shared);
    let mut pending = Vec::new();
    for number in 0..threads {
        let (shared, job) = (shared.clone(), job.clone());
        let (reply, result) = oneshot::channel();
        let work = async move {
            let outcome = job(&shared, number);
            drop(shared);
            let _ = reply.send(outcome);
        };
        system.spawn("restore", Priority::Foreground, Box::pin(work));
        pending.push(result);
    }
    let mut results = Vec::new();
    for result in pending {
        results.push(result.await.expect("the thread runs to its end"));
    }
    let shared = Arc::into_inner(shared).expect("every thread has let go");
    Ok((shared, results.into_iter().collect::<io::Result<_>>()?))
}
