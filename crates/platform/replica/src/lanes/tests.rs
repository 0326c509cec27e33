//! The rules that make a lane exactly-once, without a network.

use futures_util::FutureExt;

use super::*;
use crate::ReplicaId;

const ME: Origin = Origin { replica: ReplicaId(0), boot: 10 };
const MY_LAST_BOOT: Origin = Origin { boot: 9, ..ME };
const PEER: Origin = Origin { replica: ReplicaId(1), ..ME };

enum Step {
    Opens(Origin, u64),
    /// The lane, its sequence number, and whether it is let through. All share one slot.
    Sends(Origin, u64, u64, bool),
}

#[test]
fn a_command_is_let_through_once_and_only_in_its_turn() {
    use Step::*;
    let first = || Sends(ME, 1, 0, true);
    let cases = [
        ("a repeat", vec![first(), Sends(ME, 1, 1, true), Sends(ME, 1, 1, false)]),
        ("a gap", vec![first(), Sends(ME, 1, 2, false), Sends(ME, 1, 1, true)]),
        ("a new lane starts at 0", vec![first(), Sends(ME, 2, 1, false), Sends(ME, 2, 0, true)]),
        ("and ends the old", vec![Sends(ME, 2, 0, true), Sends(ME, 1, 0, false)]),
        ("no session", vec![Sends(PEER, 1, 0, false), Opens(PEER, 1), Sends(PEER, 1, 0, true)]),
        ("an earlier boot", vec![Sends(MY_LAST_BOOT, 1, 0, false)]),
        ("its late opening", vec![Opens(MY_LAST_BOOT, 2), first()]),
        ("our own opening again", vec![first(), Opens(ME, 3), Sends(ME, 1, 0, false)]),
        (
            "a later boot",
            vec![first(), Opens(Origin { boot: 11, ..ME }, 3), Sends(ME, 1, 1, false)],
        ),
    ];
    for (case, steps) in cases {
        let mut sessions = Sessions::default();
        sessions.open(ME, 2);
        for step in steps {
            match step {
                Opens(origin, generation) => sessions.open(origin, generation),
                Sends(origin, lane, sequence, passes) => {
                    let ticket = Ticket { slot: 0, lane, sequence };
                    assert_eq!(sessions.admit(origin, ticket), passes, "{case}");
                }
            }
        }
    }
}

fn session(origin: Origin, generation: u64, slots: &[(u16, (u64, u64))]) -> Session {
    Session { generation, boot: origin.boot, slots: slots.iter().copied().collect() }
}

fn open_lanes() -> Arc<Lanes<u8>> {
    let lanes = Arc::new(Lanes::new(ME, |_| true));
    lanes.follow(&session(ME, 1, &[]));
    lanes
}

fn unsent(lanes: &Lanes<u8>) -> Vec<Ticket> {
    let ticket =
        |(item, _)| if let Item::Command { ticket, .. } = item { ticket } else { panic!() };
    lanes.take_unsent().into_iter().map(ticket).collect()
}

#[test]
fn commands_wait_for_the_session_which_outbids_earlier_boots() {
    let lanes = Arc::new(Lanes::<u8>::new(ME, |_| true));
    let mut lane = lanes.lane();
    lane.propose(Bytes::new()).unwrap();
    let opening = |generation| [(Item::Open { origin: ME, generation }, Bytes::new())];
    assert_eq!(lanes.take_unsent(), opening(1));
    lanes.follow(&session(MY_LAST_BOOT, 4, &[(0, (1, 7))]));
    assert_eq!(lanes.take_unsent(), opening(5));
    lanes.follow(&session(ME, 5, &[]));
    assert_eq!(unsent(&lanes), [Ticket { slot: 0, lane: 1, sequence: 0 }]);
}

#[test]
fn all_that_is_not_applied_is_sent_again() {
    let lanes = open_lanes();
    let mut lane = lanes.lane();
    (0..3).for_each(|_| lane.propose(Bytes::new()).unwrap());
    let sent = unsent(&lanes);
    assert_eq!((sent.len(), unsent(&lanes).len()), (3, 0));
    lanes.note_applied(sent[0]);
    lanes.deliver(sent[0], 42);
    lanes.rewind();
    assert_eq!(unsent(&lanes), sent[1..]);
    assert_eq!(lane.next().now_or_never(), Some(Ok(42)));
    assert_eq!(lane.next().now_or_never(), None);
}

#[test]
fn a_slot_is_reused_and_its_new_lane_gets_none_of_the_old_outputs() {
    let lanes = open_lanes();
    let mut old = lanes.lane();
    old.propose(Bytes::new()).unwrap();
    let abandoned = unsent(&lanes)[0];
    drop(old);
    assert_eq!(lanes.progress(), None);
    let mut new = lanes.lane();
    new.propose(Bytes::new()).unwrap();
    assert_eq!(unsent(&lanes), [Ticket { lane: abandoned.lane + 1, ..abandoned }]);
    lanes.note_applied(abandoned);
    lanes.deliver(abandoned, 1);
    lanes.abandon(abandoned);
    assert_eq!(new.next().now_or_never(), None);
}

#[test]
fn a_checkpoint_breaks_just_the_lanes_whose_outputs_it_skipped() {
    let lanes = open_lanes();
    let (mut skipped, mut waiting) = (lanes.lane(), lanes.lane());
    skipped.propose(Bytes::new()).unwrap();
    waiting.propose(Bytes::new()).unwrap();
    lanes.follow(&session(ME, 1, &[(0, (1, 1))]));
    assert_eq!(skipped.next().now_or_never(), Some(Err(Broken)));
    assert_eq!(waiting.next().now_or_never(), None);

    // The broken lane's slot is another's by the time that it is dropped.
    let mut heir = lanes.lane();
    drop(skipped);
    assert_eq!(heir.next().now_or_never(), None);
}
