//! Reaches a peer when some of the paths to it lose everything.
//!
//! A network with several paths picks one for each connection, by a hash of its ports. So a
//! connection that is silent says little about the next one, and we try several.
//!
//! A path that is merely congested makes every connection late, and new ones would make it worse.
//! So a late attempt is never abandoned. It runs until it is answered or times out, and meanwhile
//! it counts against a limit. On a slow path the limit is soon reached, and the connections that
//! were opened are then reused.

use std::{io, sync::Arc, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use meterline_host::note_rare;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, sleep, timeout_at},
};

/// How many connections are tried at once. With half of all paths dead, one such set in 256 has none
/// that works.
const PATHS: usize = 8;

/// Sends **hedged requests** to one peer: an attempt that is late stays in flight, and another one
/// joins it. All calls to the peer share one limit on those extra attempts.
#[derive(Clone)]
pub struct Hedger(Arc<Semaphore>);

impl Default for Hedger {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(PATHS)))
    }
}

impl Hedger {
    /// Returns the outcome of whichever attempt ends first. Another starts after every `delay`, if
    /// the limit allows. The losers run on, so each attempt must have a timeout of its own.
    pub async fn first_of<T, F>(&self, delay: Duration, attempt: impl Fn() -> F) -> io::Result<T>
    where
        T: Send + 'static,
        F: Future<Output = io::Result<T>> + Send + 'static,
    {
        let start = |permit: Option<OwnedSemaphorePermit>| {
            let attempt = attempt();
            tokio::spawn(async move {
                let _permit = permit;
                attempt.await
            })
        };
        let mut attempts = FuturesUnordered::from_iter([start(None)]);
        loop {
            let permission = async {
                sleep(delay).await;
                self.0.clone().acquire_owned().await.ok()
            };
            tokio::select! {
                biased;
                Some(outcome) = attempts.next() => return outcome?,
                permit = permission, if attempts.len() < PATHS => {
                    note_rare("hedged-call");
                    attempts.push(start(permit));
                }
            }
        }
    }
}

/// Opens up to `wanted` streams, and at least one. All attempts start together, and none is repeated.
///
/// The first handshake to finish shows how long one takes on this path now, and the others get as
/// long again, or `grace` if that is more. A refusal fails the whole link, since it comes from the
/// peer and not from a path.
pub async fn up_to<S, F: Future<Output = io::Result<S>>>(
    wanted: usize,
    grace: Duration,
    open: impl Fn() -> F,
) -> io::Result<Vec<S>> {
    let began = Instant::now();
    let mut opening: FuturesUnordered<_> = (0..wanted.max(PATHS)).map(|_| open()).collect();
    let mut streams = vec![opening.next().await.expect("several are opening")?];
    let deadline = Instant::now() + began.elapsed().max(grace);
    while streams.len() < wanted {
        let Ok(Some(opened)) = timeout_at(deadline, opening.next()).await else {
            note_rare("link-with-fewer-streams");
            break;
        };
        streams.push(opened?);
    }
    Ok(streams)
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, future::pending};

    use tokio::time::timeout;

    use super::*;

    const DELAY: Duration = Duration::from_millis(50);
    const TIMEOUT: Duration = Duration::from_secs(1);

    /// Attempt `n` takes `paths[n]` ms. One that is not listed, or is listed as 0, times out.
    async fn connect(paths: &[u64], attempt: usize) -> io::Result<usize> {
        let handshake = async {
            match paths.get(attempt) {
                None | Some(0) => pending().await,
                Some(ms) => sleep(Duration::from_millis(*ms)).await,
            }
        };
        timeout(TIMEOUT, handshake).await?;
        Ok(attempt)
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_takes_the_first_attempt_that_works() {
        let cases: [(_, &[_], _); 4] = [
            ("no trouble", &[1, 1], Some((0, 1))),
            ("two dead paths", &[0, 0, 1], Some((2, 101))),
            ("a slow peer", &[120, 120, 120], Some((0, 120))),
            ("attempts are bounded", &[0, 0, 0, 0, 0, 0, 0, 0, 1], None),
        ];
        for (case, paths, expected) in cases {
            let start = Instant::now();
            let made = Cell::new(0);
            let attempt = || connect(paths, made.replace(made.get() + 1));
            let outcome = Hedger::default().first_of(DELAY, attempt).await.ok();
            assert_eq!(outcome.map(|it| (it, start.elapsed().as_millis())), expected, "{case}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_link_takes_the_streams_that_open() {
        let cases: [(_, &[_], &[_], _); 5] = [
            ("no trouble", &[1, 2, 3], &[0, 1, 2], 3),
            ("the dead are replaced", &[1, 0, 0, 2, 0, 3], &[0, 3, 5], 3),
            ("one is enough", &[0, 1], &[1], 51),
            ("a slow peer", &[220, 300, 400], &[0, 1, 2], 400),
            ("a slow peer with dead paths", &[220], &[0], 440),
        ];
        for (case, paths, expected, took_ms) in cases {
            let start = Instant::now();
            let made = Cell::new(0);
            let link = up_to(3, DELAY, || connect(paths, made.replace(made.get() + 1))).await;
            assert_eq!(link.unwrap(), expected, "{case}");
            assert_eq!(start.elapsed().as_millis(), took_ms, "{case}");
            assert_eq!(made.get(), PATHS, "{case}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn all_calls_to_a_silent_peer_share_the_limit_on_extra_attempts() {
        const CALLS: usize = 20;
        let hedger = Hedger::default();
        let made = Cell::new(0);
        for _ in 0..CALLS {
            let call = hedger.first_of(DELAY / 10, || connect(&[], made.replace(made.get() + 1)));
            assert!(timeout(TIMEOUT / 25, call).await.is_err());
        }
        assert_eq!(made.get(), CALLS + PATHS);
    }
}
