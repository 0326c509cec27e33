//! Which vouchers are owed a receipt within 10 s, and by when an outage must be over.
//!
//! The promise covers a voucher that was planned between a fault's start and 10 s after its end, if
//! a majority of its hub was sound throughout its first 10 s. A replica is sound if it is running,
//! has served since its last start, and is under no fault but `cut-clients` or `cut-ledger`.

use std::{collections::BTreeSet, ops::Range};

use crate::{tally::PROMISED, time::Micros};

/// A fault, as it concerns one hub.
pub struct Disturbance {
    pub lasted: Range<Micros>,
    /// The replicas that were not sound from its start, and until when.
    pub impaired: Vec<(u8, Micros)>,
}

/// Whether the promise covers every voucher that was planned within `planned`.
pub fn is_promised(replicas: u8, faults: &[Disturbance], planned: &Range<Micros>) -> bool {
    let is_near = |fault: &Disturbance| {
        fault.lasted.start <= planned.start && planned.end <= fault.lasted.end + PROMISED
    };
    let has_majority = |at| has_majority(replicas, faults, at);
    // A majority can be lost only at a moment when a fault begins.
    let waiting = planned.start..planned.end + PROMISED;
    let starts = faults.iter().map(|fault| fault.lasted.start).filter(|at| waiting.contains(at));
    faults.iter().any(is_near) && starts.chain([planned.start]).all(has_majority)
}

/// The first time from `from` on at which a majority is sound, if there is one.
pub fn majority_returns(replicas: u8, faults: &[Disturbance], from: Micros) -> Option<Micros> {
    let returns = faults.iter().flat_map(|fault| &fault.impaired).map(|(_, until)| *until);
    let times = returns.filter(|at| (from..Micros::MAX).contains(at)).chain([from]);
    times.filter(|at| has_majority(replicas, faults, *at)).min()
}

fn has_majority(replicas: u8, faults: &[Disturbance], at: Micros) -> bool {
    let begun = faults.iter().filter(|fault| fault.lasted.start <= at);
    let impaired = begun.flat_map(|fault| &fault.impaired).filter(|(_, until)| at < *until);
    let impaired: BTreeSet<_> = impaired.map(|(replica, _)| replica).collect();
    impaired.len() <= usize::from(replicas / 2)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::SECOND;

    /// From and until these seconds, on these replicas, which are sound again at `sound_at`.
    fn fault(from: Micros, until: Micros, replicas: &[u8], sound_at: Micros) -> Disturbance {
        let impaired = replicas.iter().map(|replica| (*replica, sound_at * SECOND)).collect();
        Disturbance { lasted: from * SECOND..until * SECOND, impaired }
    }

    #[test]
    fn a_majority_returns_with_the_replica_that_completes_it() {
        for (case, sound_at, expected) in [
            ("it was never lost", &[30 * SECOND][..], Some(21 * SECOND)),
            ("a blackout", &[25 * SECOND, Micros::MAX, 27 * SECOND], Some(27 * SECOND)),
            ("two stay away", &[25 * SECOND, Micros::MAX, Micros::MAX], None),
        ] {
            let impaired = (0..).zip(sound_at.iter().copied()).collect();
            let faults = [Disturbance { lasted: 20 * SECOND..21 * SECOND, impaired }];
            assert_eq!(majority_returns(3, &faults, 21 * SECOND), expected, "{case}");
        }
    }

    #[test]
    #[expect(clippy::single_range_in_vec_init, reason = "each case lists its ranges")]
    fn the_promise_covers_vouchers_near_a_fault_while_a_majority_is_sound() {
        let one = || fault(20, 40, &[0], 40);
        // The seconds, of the first 100, at which a voucher is covered.
        let cases: [(_, u8, _, &[Range<Micros>]); 7] = [
            ("no fault", 3, vec![], &[]),
            ("one replica of three", 3, vec![one()], &[20..50]),
            ("the ledger, or only its clients", 3, vec![fault(20, 40, &[], 0)], &[20..50]),
            ("the same replica twice", 3, vec![one(), fault(35, 45, &[0], 45)], &[20..55]),
            (
                "a second is slow to return",
                3,
                vec![one(), fault(35, 36, &[1], 38)],
                &[20..25, 38..50],
            ),
            ("two of five", 5, vec![one(), fault(35, 36, &[1], 38)], &[20..50]),
            ("a hub of one", 1, vec![fault(20, 40, &[0], 43)], &[43..50]),
        ];
        for (case, replicas, faults, expected) in cases {
            let is_covered = |second: &Micros| {
                is_promised(replicas, &faults, &(second * SECOND..second * SECOND + 1))
            };
            let expected = expected.iter().cloned().flatten();
            assert!((0..100).filter(is_covered).eq(expected), "{case}");
        }
    }
}
