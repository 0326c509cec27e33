//! Syncs SQLite's write-ahead log, which is all that its `synchronous = FULL` would add to a
//! commit, and then raises the mark and the witness. A round with a [tail] syncs all three at once.
//!
//! Rounds of that follow each other. While they are slow they overlap, so that no caller first sits out
//! another's round. Each covers all earlier commits, so they may end in any order.

use std::{
    fs::File,
    io,
    path::Path,
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use parking_lot::{Condvar, Mutex};

use super::{
    Shared,
    db::{self, Result},
    mark::Mark,
    tail::{self, Place, Tail},
    writer::Done,
};

/// How many rounds may overlap.
pub const LANES: usize = 6;
/// A commit that nobody waits for is synced within about this long.
const SYNC_INTERVAL: Duration = Duration::from_millis(50);
const SLOW_ROUND: Duration = Duration::from_millis(250);
/// Until a slow round has ended, its length is unknown. The lanes then share 3 s, which is the longest
/// round that lets a call end within 10 s.
const FIRST_SPACING: Duration = Duration::from_millis(3000 / LANES as u64);

/// A commit that has not been synced yet, and the callers that wait for that.
pub struct Unsynced {
    pub commits: u64,
    pub log_end: u64,
    pub tail: Option<Tail>,
    /// If not, its commands changed nothing, and wait only for the commits that they read.
    pub needs_sync: bool,
    /// Whether a payer waits for it.
    pub is_urgent: bool,
    pub replies: Vec<Done>,
}

struct Syncer {
    /// The lane that holds this begins the next round.
    commits: Mutex<mpsc::Receiver<Unsynced>>,
    state: Mutex<State>,
    /// Wakes the spare lanes, when rounds are slow or the store is closed.
    news: Condvar,
    unused: Mutex<Vec<Lane>>,
}

#[derive(Clone, Copy, Default)]
struct State {
    /// When the newest round began, and how long the last to end took.
    began: Option<Instant>,
    took: Duration,
    under_way: usize,
    is_closed: bool,
}

/// Linux reports a failed write once on each descriptor that was open then, so each lane has its own.
struct Lane {
    number: usize,
    wal: File,
    mark: Mark,
    /// The highest that any lane has written to the mark.
    marked: Arc<Mutex<u64>>,
}

/// A thread that syncs one file beside its lane's.
struct Helper<T> {
    jobs: mpsc::Sender<T>,
    results: mpsc::Receiver<io::Result<()>>,
}

/// The first lane's tails. Only a round that begins where its last one ended may have one.
struct Tails {
    synced: Option<u64>,
    turn: u64,
    marker: Helper<()>,
}

pub fn start(shared: &Arc<Shared>, file: &Path, commits: mpsc::Receiver<Unsynced>) -> Result<()> {
    let marked = Arc::<Mutex<u64>>::default();
    let open = |number| {
        // SQLite takes no locks on this file, so our own handle on it cannot release any.
        let wal = File::options().read(true).write(true).open(db::companion(file, "-wal"))?;
        Ok(Lane { number, wal, mark: Mark::open(file)?, marked: marked.clone() })
    };
    let unused = Mutex::new((0..LANES).map(open).collect::<io::Result<_>>()?);
    Arc::new(Syncer {
        commits: commits.into(),
        state: Mutex::default(),
        news: Condvar::new(),
        unused,
    })
    .add_lane(shared)
}

impl Syncer {
    fn add_lane(self: &Arc<Self>, shared: &Arc<Shared>) -> Result<()> {
        let (Some(lane), syncer) = (self.unused.lock().pop(), self.clone()) else { return Ok(()) };
        shared.spawn("store-sync", move |shared| {
            let ended = syncer.run(shared, &lane.into());
            syncer.state.lock().is_closed = true;
            syncer.news.notify_all();
            ended
        })
    }

    /// Waits until a spare lane is needed. Returns false if it never will be.
    fn await_slowness(&self) -> bool {
        let mut state = self.state.lock();
        while !state.is_closed && state.took < SLOW_ROUND {
            let newest = state.began.filter(|_| state.under_way > 0);
            match FIRST_SPACING.checked_sub(newest.map_or(Duration::ZERO, |it| it.elapsed())) {
                Some(left) => _ = self.news.wait_for(&mut state, left),
                None => break,
            }
        }
        !state.is_closed
    }

    fn run(self: &Arc<Self>, shared: &Arc<Shared>, lane: &Arc<Lane>) -> Result<()> {
        let witness = Helper::start(shared, "store-witness", |it, end| it.witness.record(end))?;
        let is_first_lane = lane.number == LANES - 1;
        let mut tails = is_first_lane.then(|| Tails::new(shared, lane.clone())).transpose()?;
        let mut has_spare = false;
        // The first lane to start takes every round while they are quick.
        while is_first_lane || self.await_slowness() {
            let turn = self.commits.lock();
            let Some(mut unsynced) = self.gather(&turn) else { break };
            let began = Instant::now();
            shared.syncing_since.lock()[lane.number] = Some(began);
            let is_first = {
                let mut state = self.state.lock();
                state.under_way += 1;
                state.began.replace(began).is_none()
            };
            // An earlier process may have had a sync fail, after which Linux goes on showing the lost
            // pages and never writes them. Every later commit in the log would be lost with them.
            if is_first {
                db::rewrite_wal(&mut shared.writer.lock(), &lane.wal)?;
            }
            drop(turn);
            if !std::mem::replace(&mut has_spare, true) {
                self.add_lane(shared)?;
            }
            let base = tails.as_mut().and_then(|it| it.write(shared, lane, &unsynced));
            let marker = tails.as_ref().filter(|_| base.is_some()).map(|it| &it.marker);
            let is_witness_due = shared.witness.is_behind(unsynced.log_end);
            // The files may be on different disks, and no sync waits for another that it need not.
            let sync_witness = |end| is_witness_due.then(|| witness.begin(end));
            if let Some((base, marker)) = base.zip(marker) {
                sync_witness(base.log_end);
                marker.begin(());
            }
            lane.wal.sync_data()?;
            lane.raise_mark(unsynced.commits)?;
            // The log alone outlasts a power cut. The rest guards what is confirmed against damage.
            if began.elapsed() >= SLOW_ROUND {
                unsynced.replies.iter_mut().for_each(Done::send_interim);
            }
            if let Some(marker) = marker {
                shared.witness.raise(unsynced.log_end)?;
                marker.wait()?;
            } else {
                sync_witness(unsynced.log_end);
                lane.mark.file.sync_data()?;
            }
            if is_witness_due {
                witness.wait()?;
            }
            shared.syncing_since.lock()[lane.number] = None;
            let mut state = self.state.lock();
            (state.took, state.under_way) = (began.elapsed(), state.under_way - 1);
            if state.took >= SLOW_ROUND {
                self.news.notify_all();
            }
            drop(state);
            unsynced.replies.into_iter().for_each(Done::send);
        }
        Ok(())
    }

    /// The commits of the next round. It is `None` once the store is closed.
    fn gather(&self, commits: &mpsc::Receiver<Unsynced>) -> Option<Unsynced> {
        let mut unsynced = commits.recv().ok()?;
        while !unsynced.needs_sync && self.state.lock().under_way == 0 {
            unsynced.replies.into_iter().for_each(Done::send);
            unsynced = commits.recv().ok()?;
        }
        let (now, State { began, took, .. }) = (Instant::now(), *self.state.lock());
        // Slow rounds are spread out, and the callers that one has just answered can join the next.
        let spaced = began.filter(|_| took >= SLOW_ROUND).map(|it| it + took / LANES as u32);
        let deadline = spaced.unwrap_or(now).max(now + SYNC_INTERVAL);
        loop {
            let can_wait = spaced.is_some() || !unsynced.is_urgent;
            let left = deadline.saturating_duration_since(Instant::now());
            let Ok(later) = commits.recv_timeout(if can_wait { left } else { Duration::ZERO })
            else {
                return Some(unsynced);
            };
            (unsynced.commits, unsynced.log_end) = (later.commits, later.log_end);
            unsynced.tail = unsynced.tail.zip(later.tail).and_then(|(it, later)| it.join(later));
            unsynced.is_urgent |= later.is_urgent;
            unsynced.replies.extend(later.replies);
        }
    }
}

impl<T: Send + 'static> Helper<T> {
    fn start(
        shared: &Arc<Shared>,
        name: &str,
        sync: impl Fn(&Shared, T) -> io::Result<()> + Send + 'static,
    ) -> Result<Self> {
        let ((jobs, begun), (done, results)) = (mpsc::channel(), mpsc::channel());
        shared.spawn(name, move |shared| {
            let _ = begun.iter().try_for_each(|job| done.send(sync(shared, job)));
            Ok(())
        })?;
        Ok(Self { jobs, results })
    }

    fn begin(&self, job: T) {
        let _ = self.jobs.send(job);
    }

    fn wait(&self) -> io::Result<()> {
        self.results.recv().map_err(io::Error::other)?
    }
}

impl Tails {
    fn new(shared: &Arc<Shared>, lane: Arc<Lane>) -> Result<Self> {
        let marker = Helper::start(shared, "store-mark", move |_, ()| lane.mark.file.sync_data())?;
        Ok(Self { synced: None, turn: 0, marker })
    }

    /// Returns the tail's base, if the round has one. A disk that has no room for it does without.
    fn write(&mut self, shared: &Shared, lane: &Lane, round: &Unsynced) -> Option<Place> {
        let synced = self.synced.replace(round.commits);
        let tail = round.tail.as_ref().filter(|it| Some(it.base.commits) == synced)?;
        let sealed = tail.seal()?;
        self.turn += 1;
        tail::write(&lane.mark.file, self.turn, &sealed).ok()?;
        shared.witness.write_tail(self.turn, &sealed).ok().map(|()| tail.base)
    }
}

impl Lane {
    fn raise_mark(&self, commits: u64) -> io::Result<()> {
        let mut marked = self.marked.lock();
        *marked = commits.max(*marked);
        self.mark.write(*marked)
    }
}
