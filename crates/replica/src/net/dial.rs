//! Opens connections to a peer when some of the paths to it lose everything.
//!
//! A network with several paths picks one for each connection, by a hash of its ports. So a
//! connection that is silent says little about the next one. Both functions here use **hedged
//! requests**: an attempt that is late stays in flight, and another one joins it.
//!
//! A path that is merely congested also makes attempts late, and more attempts would make it
//! worse. So all the extra attempts to one peer come out of a [`HedgeBudget`].

use std::{io, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use meterline_host::note_rare;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// With half of all connections dead, one hedged request in 256 finds none that works.
const MOST_ATTEMPTS: usize = 8;
/// A link makes no new attempts after this many rounds.
const MOST_ROUNDS: usize = 3;

/// A token bucket that limits the extra attempts to one peer, like gRPC's retry throttling.
///
/// Without it, a moment of congestion made every call open eight connections, and those kept the
/// path congested after its cause had gone.
#[derive(Default)]
pub struct HedgeBudget {
    /// When the bucket will be full again, if nothing more is taken.
    full_at: Mutex<Option<Instant>>,
}

impl HedgeBudget {
    /// Enough for one call to make all its attempts. A burst of 32 still swamped a slow path.
    const BURST: u32 = MOST_ATTEMPTS as u32;
    /// The bucket gains one token in this time.
    const INTERVAL: Duration = Duration::from_millis(250);

    /// Takes a token, if there is one.
    fn take(&self) -> bool {
        let now = Instant::now();
        let mut full_at = self.full_at.lock();
        let after_taking = full_at.unwrap_or(now).max(now) + Self::INTERVAL;
        let has_token = after_taking <= now + Self::INTERVAL * Self::BURST;
        if has_token {
            *full_at = Some(after_taking);
        }
        has_token
    }
}

/// Returns the outcome of whichever attempt ends first. A new one starts after every `delay`, if
/// the budget allows.
pub async fn first_of<F: Future>(
    delay: Duration,
    budget: &HedgeBudget,
    attempt: impl Fn() -> F,
) -> F::Output {
    let mut attempts = FuturesUnordered::from_iter([attempt()]);
    loop {
        let hedge_at = Instant::now() + delay;
        tokio::select! {
            biased;
            Some(outcome) = attempts.next() => return outcome,
            () = sleep_until(hedge_at), if attempts.len() < MOST_ATTEMPTS => {}
        }
        if budget.take() {
            note_rare("hedged-call");
            attempts.push(attempt());
        }
    }
}

/// Opens up to `wanted` streams, and at least one. After every `delay` it makes a burst of attempts
/// for those that are missing, if the budget allows, and after the first burst it takes what it has.
/// A refusal fails the whole link, since it comes from the peer and not from a path.
pub async fn up_to<S, F: Future<Output = io::Result<S>>>(
    wanted: usize,
    delay: Duration,
    budget: &HedgeBudget,
    open: impl Fn() -> F,
) -> io::Result<Vec<S>> {
    let mut streams = Vec::new();
    let mut opening = FuturesUnordered::new();
    for round in 1.. {
        let missing = wanted - streams.len();
        let attempts = if round == 1 { wanted } else { (2 * missing).max(MOST_ATTEMPTS / 2) };
        for _ in 0..attempts {
            if round == 1 || (round <= MOST_ROUNDS && budget.take()) {
                opening.push(open());
            }
        }
        let round_end = Instant::now() + delay;
        while streams.len() < wanted {
            tokio::select! {
                biased;
                Some(opened) = opening.next() => streams.push(opened?),
                () = sleep_until(round_end) => break,
            }
        }
        if streams.len() == wanted || (round > 1 && !streams.is_empty()) {
            break;
        }
    }
    if streams.len() < wanted {
        note_rare("link-with-fewer-streams");
    }
    Ok(streams)
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, future::pending};

    use futures_util::future::join;
    use tokio::time::{sleep, timeout};

    use super::*;

    const DELAY: Duration = Duration::from_millis(50);

    /// Attempt `n` takes `paths[n]` ms. One that is not listed, or is listed as 0, never ends.
    async fn connect(paths: &[u64], attempt: usize) -> io::Result<usize> {
        match paths.get(attempt) {
            None | Some(0) => pending().await,
            Some(ms) => sleep(Duration::from_millis(*ms)).await,
        }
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
            let budget = HedgeBudget::default();
            let call = first_of(DELAY, &budget, || connect(paths, made.replace(made.get() + 1)));
            let outcome = timeout(DELAY * 20, call).await.ok().map(Result::unwrap);
            assert_eq!(outcome.map(|it| (it, start.elapsed().as_millis())), expected, "{case}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_link_takes_the_streams_that_open() {
        let cases: [(_, &[_], &[_], _); 4] = [
            ("no trouble", &[1, 2, 3], &[0, 1, 2], 3),
            ("the dead are replaced", &[1, 0, 0, 1, 0, 2], &[0, 3, 5], 52),
            ("one is enough", &[0, 1], &[1], 100),
            ("a slow peer", &[220], &[0], 250),
        ];
        for (case, paths, expected, took_ms) in cases {
            let start = Instant::now();
            let made = Cell::new(0);
            let budget = HedgeBudget::default();
            let link =
                up_to(3, DELAY, &budget, || connect(paths, made.replace(made.get() + 1))).await;
            assert_eq!(link.unwrap(), expected, "{case}");
            assert_eq!(start.elapsed().as_millis(), took_ms, "{case}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_peer_gets_only_the_budget_of_extra_attempts() {
        const SECONDS: usize = 10;
        let budget = HedgeBudget::default();
        let made = Cell::new(0);
        let attempt = || connect(&[], made.replace(made.get() + 1));
        for _ in 0..SECONDS {
            let call = first_of(DELAY, &budget, attempt);
            let link = up_to(6, DELAY, &budget, attempt);
            assert!(timeout(Duration::from_secs(1), join(call, link)).await.is_err());
        }
        let first_attempts = SECONDS * (1 + 6);
        let extra = made.get() - first_attempts;
        assert!((8 + 3 * SECONDS..=8 + 4 * SECONDS).contains(&extra), "{extra}");
    }
}
