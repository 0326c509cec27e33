//! How many relays and generator processes a run needs. Both are limited by their sockets.

/// Up to this many senders, a hub's replicas take them directly. That suits one machine, where packets
/// are cheap. On separate machines, a hub at its full rate needs relays from about 1,000 senders.
const MAX_DIRECT: u32 = 8_000;
/// The most senders on one relay. It leaves room under a limit of 20,000 descriptors.
const SENDERS_A_RELAY: u32 = 17_000;
const MIN_RELAYS: usize = 4;

/// The fewest relays that can hold all the senders.
pub fn relays_needed(senders: u32) -> usize {
    senders.div_ceil(SENDERS_A_RELAY) as usize
}

/// The fewest that the documents allow: none for a small deployment, and otherwise one to spare.
pub fn recommended_relays(senders: u32) -> usize {
    if senders <= MAX_DIRECT { 0 } else { MIN_RELAYS.max(relays_needed(senders) + 1) }
}

/// Each process uses at most half of its `descriptors`, because a sender that is changing its
/// replica or relay holds two sockets for a moment.
pub fn generators(sockets: usize, descriptors: usize) -> usize {
    sockets.div_ceil((descriptors / 2).max(1)).max(1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn relays_are_deployed_above_8_000_senders_and_one_may_die() {
        for (senders, relays) in [(1, 0), (8_000, 0), (8_001, 4), (51_000, 4), (51_001, 5)] {
            assert_eq!(recommended_relays(senders), relays, "{senders}");
        }
    }
}
