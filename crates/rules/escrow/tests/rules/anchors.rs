//! A store's anchor rises within its run, and passes to another run only by compare-and-swap.

use meterline_escrow::{Applied, Command, Delta, Kept, Restore};
use meterline_protocol::{
    ProviderId,
    anchor::{Anchor, Keep, MAX_STORES, Part},
    feed::Event,
};

use crate::{Hub, PROVIDERS, checkpoints::Saved};

fn anchor(run: u64, count: u64) -> Anchor {
    Anchor { run, count, tag: 100 * run + count, ..Anchor::default() }
}

fn keep(hub: &mut Hub, (provider, part): (u32, u8), new: Anchor, old: Option<Anchor>) -> Kept {
    let (provider, part, replaces) = (ProviderId(provider), Part(part), old.map(|it| it.tag));
    match hub.escrow.apply(&Command::Anchors(vec![Keep { provider, part, anchor: new, replaces }]))
    {
        Applied::Answers(verdicts) => verdicts.anchors[0],
        _ => panic!("anchors get answers"),
    }
}

#[test]
fn only_a_run_that_has_read_the_present_anchor_replaces_it() {
    let mut hub = Hub::with_deposits(&[]);
    for (why, new, old, kept) in [
        ("the first", anchor(1, 1), None, Kept::Yes),
        ("a repeat", anchor(1, 1), None, Kept::Yes),
        ("a rise", anchor(1, 3), None, Kept::Yes),
        ("a late copy", anchor(1, 2), None, Kept::Instead(anchor(1, 3))),
        ("another run", anchor(2, 9), None, Kept::Instead(anchor(1, 3))),
        ("a stale reading", anchor(2, 9), Some(anchor(1, 1)), Kept::Instead(anchor(1, 3))),
        ("a swap", anchor(2, 4), Some(anchor(1, 3)), Kept::Yes),
        ("its rival", anchor(3, 4), Some(anchor(1, 3)), Kept::Instead(anchor(2, 4))),
        ("the fenced run", anchor(1, 9), None, Kept::Instead(anchor(2, 4))),
    ] {
        assert_eq!(keep(&mut hub, (0, 0), new, old), kept, "{why}");
    }
    assert_eq!(keep(&mut hub, (PROVIDERS, 0), anchor(1, 1), None), Kept::UnknownProvider);
}

#[test]
fn an_anchor_that_follows_a_freeze_in_the_log_is_not_kept() {
    let mut hub = Hub::with_deposits(&[]);
    assert_eq!(keep(&mut hub, (0, 0), anchor(1, 1), None), Kept::Yes);
    hub.block(vec![Event::Frozen]);
    assert_eq!(keep(&mut hub, (0, 0), anchor(1, 2), None), Kept::HubEnded);
    assert_eq!(hub.escrow.anchors(ProviderId(0), Part(0)).last(), Some(anchor(1, 1)));
}

#[test]
fn a_providers_stores_leave_each_others_anchors_alone_until_the_idlest_must_make_room() {
    let mut hub = Hub::with_deposits(&[]);
    for token in (0..MAX_STORES as u64).chain([0, 9]) {
        assert_eq!(keep(&mut hub, (0, 0), Anchor { token, ..anchor(token, 1) }, None), Kept::Yes);
    }
    let kept = hub.escrow.anchors(ProviderId(0), Part(0)).map(|it| it.token);
    assert_eq!(Vec::from_iter(kept), [2, 3, 0, 9]);
}

#[test]
fn parts_and_providers_have_their_own_anchors_which_checkpoints_and_deltas_keep() {
    let (mut hub, mut behind) = (Hub::with_deposits(&[]), Hub::with_deposits(&[]));
    let places = [(0, 0), (0, 1), (2, 0), (1, 0)];
    for (run, place) in (1..=3).zip(places) {
        assert_eq!(keep(&mut hub, place, anchor(run, 1), None), Kept::Yes);
    }
    assert_ne!(hub.escrow.head().digest, behind.escrow.head().digest);
    let mut saved = Saved::default();
    saved.begin(&mut hub, true);
    keep(&mut hub, places[0], anchor(1, 2), None);
    saved.finish(&mut hub);
    let chunks = Vec::from_iter(saved.0.values().flatten().map(Vec::as_slice));
    Delta::in_one_go(&mut behind.escrow, &chunks).unwrap();
    for escrow in [Restore::in_one_go(2, &chunks, 1).unwrap().0, behind.escrow] {
        assert_eq!(
            places.map(|(provider, part)| escrow.anchors(ProviderId(provider), Part(part)).last()),
            [Some(anchor(1, 1)), Some(anchor(2, 1)), Some(anchor(3, 1)), None]
        );
    }
}
