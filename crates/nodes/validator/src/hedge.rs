//! Decides which sources a validator asks for a refill, by hedged requests.
//!
//! A refill can be checked only when it is complete. Until then, a source that sends leaves may be
//! lying just as well as one that is silent, so nothing that a source sends may keep others from
//! being asked. One peer is asked first, which is enough for nearly every refill. If the validator is
//! still behind after [`HEDGE_DELAY`], it keeps one more source sending than may be faulty. One of
//! those is then honest.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use meterline_protocol::PublicKey;
use tokio::time::Instant;

/// How long the first peer is the only source, and how long a silent peer counts as a source.
const HEDGE_DELAY: Duration = Duration::from_secs(3);
/// How long after a request has ended the same peer may be asked again.
pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(500);

/// What a peer last did, and when.
#[derive(Clone, Copy)]
pub(crate) enum Progress {
    Asked(Instant),
    /// The validator is hashing or storing its leaves, so the peer is not the one to wait for.
    Hashing,
    SentLeaves(Instant),
    /// Its request failed, or ended at a root that is no longer the newest.
    Ended(Instant),
}

/// The requests made since the validator fell behind.
pub(crate) struct Hedge {
    began: Instant,
    /// How many of the hub's validators may be faulty without stopping its roots.
    may_be_faulty: usize,
    peers: BTreeMap<PublicKey, Progress>,
    /// Whether each peer has been asked in vain.
    have_all_failed: bool,
    /// The peers whose last answer was that they hold no newer root.
    pub as_far_behind: BTreeSet<PublicKey>,
}

impl Progress {
    fn is_sending(self, now: Instant) -> bool {
        match self {
            Self::Hashing => true,
            Self::SentLeaves(at) => now < at + HEDGE_DELAY,
            Self::Asked(_) | Self::Ended(_) => false,
        }
    }

    fn is_about_to_send(self, now: Instant) -> bool {
        matches!(self, Self::Asked(at) if now < at + HEDGE_DELAY)
    }

    fn ended_at(self) -> Option<Instant> {
        if let Self::Ended(at) = self { Some(at) } else { None }
    }
}

impl Hedge {
    pub fn new(now: Instant, may_be_faulty: usize) -> Self {
        // A hub that needs every validator's signature can still have one that lies to its peers.
        let may_be_faulty = may_be_faulty.max(1);
        let (peers, as_far_behind) = Default::default();
        Self { began: now, may_be_faulty, peers, have_all_failed: false, as_far_behind }
    }

    pub fn note(&mut self, peer: PublicKey, progress: Progress) {
        self.peers.insert(peer, progress);
    }

    /// Returns the place in `peers` of one to ask now, if another source is wanted, and notes that it
    /// is asked.
    ///
    /// Peers that have not been asked come first, in their order, and then the one whose request
    /// ended longest ago. So a liar gains nothing by giving one old root at a time.
    pub fn ask_next(&mut self, peers: &[PublicKey], now: Instant) -> Option<usize> {
        let progress = |place: usize| self.peers.get(&peers[place]).copied();
        let ended = (0..peers.len()).filter_map(|it| Some((progress(it)?.ended_at()?, it)));
        self.have_all_failed |= ended.clone().count() == peers.len();

        let is_source = |it: &&Progress| it.is_sending(now) || it.is_about_to_send(now);
        if self.peers.values().filter(is_source).count() >= self.sources_wanted(now) {
            return None;
        }
        let unasked = (0..peers.len()).find(|&place| progress(place).is_none());
        let rested = ended.min().filter(|(at, _)| now >= *at + RETRY_DELAY);
        let place = unasked.or(rested.map(|(_, place)| place))?;
        self.note(peers[place], Progress::Asked(now));
        Some(place)
    }

    /// Whether to take a refill that the hub offers. It is the last resort, as it has receipts to give.
    pub fn needs_hub(&self, now: Instant) -> bool {
        let has_waited = self.have_all_failed || now >= self.began + HEDGE_DELAY;
        let sending = self.peers.values().filter(|it| it.is_sending(now)).count();
        has_waited && sending < self.sources_wanted(now)
    }

    fn sources_wanted(&self, now: Instant) -> usize {
        if now < self.began + HEDGE_DELAY { 1 } else { self.may_be_faulty + 1 }
    }
}

#[cfg(test)]
mod tests {
    use super::{Progress::*, *};

    #[test]
    fn sources_are_added_until_one_of_them_must_be_honest() {
        let began = Instant::now();
        let at = |seconds| began + Duration::from_secs(seconds);
        let peers = [1, 2, 3].map(|byte| PublicKey([byte; 32]));
        /// A name, the second, what the first peers have done, who is asked then, and whether the hub is.
        type Case<'a> = (&'a str, u64, &'a [Progress], &'a [usize], bool);
        let cases: [Case; 9] = [
            ("at first one is asked", 0, &[], &[0], false),
            ("it gets time to finish", 2, &[Asked(at(0))], &[], false),
            ("one that fails is replaced", 1, &[Ended(at(1))], &[1], false),
            ("one is silent", 3, &[Asked(at(0))], &[1, 2], true),
            ("one trickles", 3, &[SentLeaves(at(3))], &[1], true),
            ("two sources are enough", 9, &[SentLeaves(at(8)), Hashing], &[], false),
            ("one of the two stalls", 9, &[SentLeaves(at(6)), Hashing], &[2], true),
            ("all have failed", 1, &[Ended(at(1)); 3], &[], true),
            ("they take turns", 2, &[Ended(at(1)), Ended(at(0)), Ended(at(1))], &[1], true),
        ];
        for (name, second, progress, asked, needs_hub) in cases {
            let mut hedge = Hedge::new(began, 1);
            for (peer, progress) in peers.iter().zip(progress) {
                hedge.note(*peer, *progress);
            }
            let asks = std::iter::from_fn(|| hedge.ask_next(&peers, at(second)));
            assert_eq!(Vec::from_iter(asks), asked, "{name}");
            assert_eq!(hedge.needs_hub(at(second)), needs_hub, "{name}");
        }
    }
}
