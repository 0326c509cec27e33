//! Whether a group may go on, by what has been heard of its anchors. This module does no I/O.

use std::collections::BTreeMap;

use super::{Committee, Keeper};

/// What one validator has said. One that is not listed has yet to answer or fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Word {
    Away,
    /// The newest log holds its anchor. One with no anchor agrees in era 0.
    Agrees {
        era: u64,
    },
    Objects {
        era: u64,
    },
}

#[derive(Clone, Copy, Debug)]
pub struct Evidence<'a> {
    /// How many other voters are past their barriers, and whether the newest log holds all that they
    /// know to be committed.
    pub running: usize,
    pub holds_their_commits: bool,
    pub majority: usize,
    pub committees: &'a [Committee],
    pub words: &'a BTreeMap<Keeper, Word>,
    /// Those who have said nothing have had their time.
    pub is_overdue: bool,
    /// The highest that is known otherwise.
    pub era: u64,
    pub is_waived: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decision {
    Go,
    Wait,
    /// An anchor of this era is lacking, and only an operator can void it.
    Refuse {
        era: u64,
    },
}

impl Evidence<'_> {
    pub fn newest_era(&self) -> u64 {
        let eras = self.words.values().filter_map(|word| match *word {
            Word::Agrees { era } | Word::Objects { era } => Some(era),
            Word::Away => None,
        });
        eras.fold(self.era, u64::max)
    }
}

pub fn decide(evidence: &Evidence) -> Decision {
    let Evidence { committees, words, .. } = *evidence;
    if evidence.running >= evidence.majority {
        return if evidence.holds_their_commits { Decision::Go } else { Decision::Wait };
    }
    let has_quorum = |committee: &Committee| {
        committee.has_quorum(|it| words.get(it).is_some_and(|word| *word != Word::Away))
    };
    let is_heard = |committee: &Committee| {
        has_quorum(committee) || committee.members.iter().all(|key| words.contains_key(key))
    };
    // The first answer alone could be a void anchor, or hide what another committee knows.
    if !evidence.is_overdue && !committees.iter().all(is_heard) {
        return Decision::Wait;
    }
    let era = evidence.newest_era();
    if words.values().any(|word| *word == Word::Objects { era }) {
        return Decision::Refuse { era };
    }
    let mut awaited = committees.iter().filter(|it| it.has_signed).peekable();
    match evidence.is_waived || awaited.peek().is_none() || awaited.any(has_quorum) {
        true => Decision::Go,
        false => Decision::Wait,
    }
}

#[cfg(test)]
mod tests {
    use meterline_protocol::PublicKey;

    use super::{Decision::*, Word::*, *};

    /// Each committee has four validators, of whom these have spoken.
    fn decision(committees: &[(bool, &[Word])], change: impl FnOnce(&mut Evidence)) -> Decision {
        let key = |committee: usize, place: usize| {
            (PublicKey([(4 * committee + place) as u8; 32]), String::new())
        };
        let (mut sets, mut words) = (Vec::new(), BTreeMap::new());
        for (at, &(has_signed, said)) in committees.iter().enumerate() {
            let members = (0..4).map(|place| key(at, place)).collect();
            sets.push(Committee { members, quorum: 3, has_signed });
            words.extend(said.iter().enumerate().map(|(place, word)| (key(at, place), *word)));
        }
        let mut evidence = Evidence {
            running: 1,
            holds_their_commits: true,
            majority: 2,
            committees: &sets,
            words: &words,
            is_overdue: false,
            era: 0,
            is_waived: false,
        };
        change(&mut evidence);
        decide(&evidence)
    }

    const YES: Word = Agrees { era: 0 };
    const NO: Word = Objects { era: 0 };

    #[test]
    fn a_quorum_must_answer_and_one_anchor_that_is_lacking_is_enough_to_refuse() {
        let later = Agrees { era: 1 };
        let cases: [(&[Word], _, _); 7] = [
            (&[YES; 3], Go, Go),
            (&[YES; 2], Wait, Wait),
            (&[YES, YES, Away, Away], Wait, Wait),
            (&[YES, YES, NO], Refuse { era: 0 }, Refuse { era: 0 }),
            (&[NO], Wait, Refuse { era: 0 }),
            (&[NO, YES, later], Go, Go),
            (&[Objects { era: 1 }, later, later], Refuse { era: 1 }, Refuse { era: 1 }),
        ];
        for (words, at_once, later) in cases {
            let outcomes =
                [false, true].map(|is| decision(&[(true, words)], |it| it.is_overdue = is));
            assert_eq!(outcomes, [at_once, later], "{words:?}");
        }
    }

    #[test]
    fn a_running_majority_needs_no_validator() {
        for (holds, expected) in [(true, Go), (false, Wait)] {
            let runs = |it: &mut Evidence| (it.running, it.holds_their_commits) = (2, holds);
            assert_eq!(decision(&[(true, &[])], runs), expected);
        }
    }

    #[test]
    fn an_operator_waives_silence_and_voids_only_earlier_eras() {
        for (words, era, expected) in
            [([Away; 4], 0, Go), ([NO; 4], 0, Refuse { era: 0 }), ([NO; 4], 1, Go)]
        {
            assert_eq!(
                decision(&[(true, &words)], |it| (it.is_waived, it.era) = (true, era)),
                expected
            );
        }
    }

    #[test]
    fn any_committee_that_has_signed_will_do_and_any_can_object() {
        let (away, agrees, objects) = (&[Away; 4][..], &[YES; 3][..], &[NO; 3][..]);
        for (committees, expected) in [
            ([(true, away), (true, agrees)], Go),
            ([(true, &[]), (true, agrees)], Wait),
            ([(true, away), (false, agrees)], Wait),
            ([(false, away), (false, away)], Go),
            ([(true, agrees), (false, objects)], Refuse { era: 0 }),
        ] {
            assert_eq!(decision(&committees, |_| ()), expected, "{committees:?}");
        }
    }
}
